//! Numbers that order an enum's labels, and leave room for more.
//!
//! An aggregate's client keeps the sort keys of the labels that it has been sent. If those were the labels' places in the
//! enum, a label that is added before another would move them, and the client would have to refetch.

use serde::{Deserialize, Serialize};

/// So there is room for 32 labels that are each added in the gap that the last has left.
const SPACING: i64 = 1 << 32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ranks {
    /// One for each label, ascending.
    ranks: Vec<i64>,
    /// How many labels there were when the ranks were given out afresh. Theirs are the first so many multiples of [`SPACING`].
    original: usize,
}

impl Ranks {
    pub fn spaced(labels: usize) -> Ranks {
        Ranks { ranks: (0..labels as i64).map(|place| place * SPACING).collect(), original: labels }
    }

    /// The ranks of the `new` labels, in which each of the `old` keeps its own. It is `None` if that cannot be.
    pub fn extended(&self, old: &[String], new: &[String]) -> Option<Ranks> {
        let (mut kept, mut ranks) = (old.iter().zip(&self.ranks).peekable(), Vec::<i64>::new());
        for label in new {
            let rank = match (ranks.last(), kept.peek()) {
                (_, Some((own, _))) if *own == label => *kept.next()?.1,
                (Some(before), Some((_, after))) => {
                    Some(before.midpoint(**after)).filter(|it| it > before && it < after)?
                }
                (None, Some((_, after))) => *after - SPACING,
                (before, None) => before.map_or(0, |before| before + SPACING),
            };
            ranks.push(rank);
        }
        kept.peek().is_none().then_some(Ranks { ranks, original: self.original })
    }

    pub fn of(&self, labels: &[String]) -> Vec<(String, i64)> {
        labels.iter().cloned().zip(self.ranks.iter().copied()).collect()
    }

    /// Whether the rank was given out with the others. Those labels tell one series of ranks from the next.
    pub fn is_original(&self, rank: i64) -> bool {
        rank % SPACING == 0 && (0..self.original as i64).contains(&(rank / SPACING))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_labels_move_no_rank_until_a_gap_is_full() {
        for is_crowded in [false, true] {
            let (mut labels, mut ranks) = (["a", "b", "c"].map(String::from).to_vec(), Ranks::spaced(3));
            for count in 0..100 {
                let (old, place) =
                    (labels.clone(), if is_crowded { 1 } else { count * 7919 % 1009 % (labels.len() + 1) });
                labels.insert(place, count.to_string());
                let Some(new) = ranks.extended(&old, &labels) else { break };
                assert!(new.ranks.is_sorted_by(|one, other| one < other));
                assert!(ranks.of(&old).iter().all(|it| new.of(&labels).contains(it)));
                let original = new.of(&labels).into_iter().filter(|it| new.is_original(it.1));
                assert!(original.map(|it| it.0).eq(["a", "b", "c"]));
                ranks = new;
            }
            assert_eq!(ranks.ranks.len(), 3 + if is_crowded { 32 } else { 100 });
        }
    }

    #[test]
    fn labels_that_are_renamed_or_swapped_cannot_keep_their_ranks() {
        let labels = |text: &str| Vec::from_iter(text.chars().map(String::from));
        for new in ["ba", "ac", "cab"] {
            let extended = Ranks::spaced(2).extended(&labels("ab"), &labels(new));
            assert_eq!(extended.is_some(), new == "cab");
        }
    }
}
