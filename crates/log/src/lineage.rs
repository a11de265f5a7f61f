//! Which stretch of the log was broadcast in which life.
//!
//! A source that is put back in time uses positions again, and a new life begins wherever that may have gone
//! unnoticed. A position alone may therefore name two states, but a position and a [`Life`] name one.

use serde::{Deserialize, Serialize};

use crate::Position;

/// Whoever slept through more lives than this must start again.
const MAX_ENDED: usize = 256;

/// A stretch in which the source never stopped, and each leader heard the one before.
/// The default is the one in which the epoch began.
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

    /// Ends the current life at `last`.
    pub fn followed_by(&self, last: Position, next: Life) -> Lineage {
        let kept = &self.ended[self.ended.len().saturating_sub(MAX_ENDED - 1)..];
        Lineage { current: next, ended: [kept, &[(self.current, last)]].concat() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_is_included_only_as_far_as_it_was_inherited() {
        let first = Lineage::default();
        let [second, sibling] = [1, 2].map(|name| first.followed_by(Position(10), Life(name)));
        assert!(second.includes(first.current(), Position(10)));
        assert!(!second.includes(first.current(), Position(11)));
        assert!(second.includes(second.current(), Position(5)));
        assert!(!second.knows(sibling.current()) && !first.knows(second.current()));
    }

    #[test]
    fn the_oldest_lives_are_forgotten() {
        let after =
            |lives| (1..=lives as u64).fold(Lineage::default(), |it, n| it.followed_by(Position(9), Life(n)));
        assert!(after(MAX_ENDED).knows(Life::default()));
        assert!(!after(MAX_ENDED + 1).knows(Life::default()));
    }
}
