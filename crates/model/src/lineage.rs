//! Which part of the log belongs to which incarnation of the source.
//!
//! If Postgres is restored from a snapshot, it uses the same positions again for different commits. A
//! position alone may therefore name two states. So the engine begins a new incarnation whenever a restore
//! could have gone unnoticed, and a position together with an [`Incarnation`] names one state.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Position};

/// How many past incarnations are remembered. A client or node that was away for more must refetch.
const MAX_ENDED: usize = 256;

/// The name of a period in which Postgres never stopped, and each leading ingester heard the one before it.
/// The default value names the first incarnation of an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// Names one history of the source. Together with a position, it names one state of the database.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceHistory {
    pub epoch: Epoch,
    pub incarnation: Incarnation,
}

/// The incarnations that led up to a point in the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    current: Incarnation,
    /// The earlier incarnations, oldest first, each with the last of its positions that is part of this
    /// history.
    ended: Vec<(Incarnation, Position)>,
}

impl Lineage {
    pub fn current(&self) -> Incarnation {
        self.current
    }

    /// Whether the incarnation is the current one, or an earlier one that is still remembered.
    pub fn knows(&self, incarnation: Incarnation) -> bool {
        self.includes(incarnation, Position::default())
    }

    /// Whether what was seen through `position` during `incarnation` is part of this history.
    pub fn includes(&self, incarnation: Incarnation, position: Position) -> bool {
        incarnation == self.current
            || self.ended.iter().any(|(ended, last)| *ended == incarnation && position <= *last)
    }

    /// This lineage as it was during one of its incarnations.
    pub fn during(&self, incarnation: Incarnation) -> Option<Lineage> {
        let earlier = self.ended.iter().take_while(|(ended, _)| *ended != incarnation);
        self.knows(incarnation).then(|| Lineage { current: incarnation, ended: earlier.copied().collect() })
    }

    /// Returns the lineage in which the current incarnation ends at `last`, and `next` follows it.
    pub fn followed_by(&self, last: Position, next: Incarnation) -> Lineage {
        let kept = &self.ended[self.ended.len().saturating_sub(MAX_ENDED - 1)..];
        Lineage { current: next, ended: [kept, &[(self.current, last)]].concat() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_incarnation_is_included_only_as_far_as_it_was_inherited() {
        let first = Lineage::default();
        let [second, sibling] = [1, 2].map(|name| first.followed_by(Position(10), Incarnation(name)));
        assert!(second.includes(first.current(), Position(10)));
        assert!(!second.includes(first.current(), Position(11)));
        assert!(second.includes(second.current(), Position(5)));
        assert!(!second.knows(sibling.current()) && !first.knows(second.current()));
    }

    #[test]
    fn the_oldest_incarnations_are_forgotten() {
        let after = |incarnations| {
            (1..=incarnations as u64)
                .fold(Lineage::default(), |it, n| it.followed_by(Position(9), Incarnation(n)))
        };
        assert!(after(MAX_ENDED).knows(Incarnation::default()));
        assert!(!after(MAX_ENDED + 1).knows(Incarnation::default()));
    }
}
