//! Which stretch of the log was broadcast in which incarnation.
//!
//! A source that is put back in time uses positions again, and a new incarnation begins wherever that may have gone
//! unnoticed. A position alone may therefore name two states, but a position and a [`Incarnation`] name one.

use serde::{Deserialize, Serialize};

use crate::Position;

/// Whoever slept through more incarnations than this must start again.
const MAX_ENDED: usize = 256;

/// A stretch in which the source never stopped, and each leader heard the one before.
/// The default is the one in which the epoch began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// The incarnations that led up to a point in the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    current: Incarnation,
    /// Oldest first, each with the last position that the next one inherited from it.
    ended: Vec<(Incarnation, Position)>,
}

impl Lineage {
    pub fn current(&self) -> Incarnation {
        self.current
    }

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

    /// Ends the current incarnation at `last`.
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
