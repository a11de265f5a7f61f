//! Which run of the source wrote which stretch of its log.
//!
//! A disk can be put back only while the source is down, so a history can fork only at a restart. A position
//! alone may therefore name two states, but a position and a [`Life`] name one.

use serde::{Deserialize, Serialize};

use crate::Position;

/// Whoever slept through more restarts than this must start again.
const MAX_ENDED: usize = 64;

/// One run of the source, from a start to a stop or a crash. The default is the one in which the epoch began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Life(pub u64);

/// The lives that led up to a point in the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    current: Life,
    /// Oldest first, each with the last position that the next one inherited from it.
    ended: Vec<(Life, Position)>,
}

impl Lineage {
    pub fn current(&self) -> Life {
        self.current
    }

    pub fn knows(&self, life: Life) -> bool {
        self.includes(life, Position::default())
    }

    /// Whether what was seen through `position` during `life` is part of this history.
    pub fn includes(&self, life: Life, position: Position) -> bool {
        life == self.current || self.ended.iter().any(|(ended, last)| *ended == life && position <= *last)
    }

    /// Ends the current life at `last`. Two lives that follow the same one must differ in their `birthmark`.
    pub fn restarted(&self, last: Position, birthmark: &impl Serialize) -> Lineage {
        let hash =
            blake3::hash(&postcard::to_stdvec(&(self.current, birthmark)).expect("plain data encodes"));
        let kept = &self.ended[self.ended.len().saturating_sub(MAX_ENDED - 1)..];
        Lineage {
            current: Life(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))),
            ended: [kept, &[(self.current, last)]].concat(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_is_included_only_as_far_as_it_was_inherited() {
        let first = Lineage::default();
        let [second, sibling] = [1, 2].map(|birthmark| first.restarted(Position(10), &birthmark));
        assert!(second.includes(first.current(), Position(10)));
        assert!(!second.includes(first.current(), Position(11)));
        assert!(second.includes(second.current(), Position(5)));
        assert!(!second.knows(sibling.current()) && !first.knows(second.current()));
    }

    #[test]
    fn the_oldest_lives_are_forgotten() {
        let after = |restarts| (0..restarts).fold(Lineage::default(), |it, n| it.restarted(Position(9), &n));
        assert!(after(MAX_ENDED).knows(Life::default()));
        assert!(!after(MAX_ENDED + 1).knows(Life::default()));
    }
}
