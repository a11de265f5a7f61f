//! Keeps the positions that PGlite is shown from going back, when Postgres's do.
//!
//! A restore, or a move to another server, can put the end of the log before a position that a client has seen.
//! `pglite-sync` saves the last `lsn` that it applied, and after a restart applies nothing below that, even once it has
//! refetched. So the 409 puts a *lift* in the new handle, and every position on that stream is then shown as
//! `lift + position / 8`, until the true one is greater. Commit records are aligned to 8 bytes, so no two commits are
//! shown alike. Growing more slowly lets the stream return to true positions, which the client's other shapes may have.

use serde::{Deserialize, Serialize};
use sv_model::Position;
use sv_serve::Handle;

use crate::stream::handle;

const ALIGNMENT: u64 = 8;

/// The default shows every position as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lift(u64);

impl Lift {
    /// The lift that shows the head as no less than what the client has `seen`. It is rounded up, so that shapes whose
    /// offsets are close together usually get the same one.
    pub fn over(seen: Position, head: Position) -> Lift {
        if seen <= head {
            return Lift::default();
        }
        let step = (seen.0 - head.0).checked_next_power_of_two().unwrap_or(1);
        Lift((seen.0 - head.0 / ALIGNMENT).checked_next_multiple_of(step).unwrap_or(u64::MAX))
    }

    /// Keeps this lift if it is enough, since the client's other shapes have it too.
    pub fn or_over(self, seen: Position, head: Position) -> Lift {
        if self.shown(head) >= seen { self } else { Lift::over(seen, head) }
    }

    pub fn in_handle(text: &str) -> Lift {
        Lift(handle::lift(text))
    }

    pub fn is_none(self) -> bool {
        self.0 == 0
    }

    pub fn handle_text(self, handle: Handle) -> String {
        if self.is_none() { handle::text(handle) } else { handle::lifted_text(handle, self.0) }
    }

    pub fn shown(self, position: Position) -> Position {
        position.max(Position(self.0.saturating_add(position.0 / ALIGNMENT)))
    }

    /// Returns a position with the same rows as the one that was shown so, and the lift if it is still needed there.
    pub fn read(self, shown: Position) -> (Position, Lift) {
        match shown.0.checked_sub(self.0).map(|steps| Position(steps.saturating_mul(ALIGNMENT))) {
            Some(position) if position < shown && !self.is_none() => (position, self),
            _ => (shown, Lift::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that knows no lifts ignores the note, and would skip the changes before a lifted offset.
    #[test]
    fn a_lifted_handle_does_not_begin_as_a_plain_one() {
        let plain = handle::parse(&format!("Aw{}", "A".repeat(80))).unwrap();
        let lifted = Lift(1000).handle_text(plain);
        assert!(!lifted.starts_with(&handle::text(plain)));
        assert_eq!((handle::parse(&lifted), Lift::in_handle(&lifted)), (Some(plain), Lift(1000)));
    }

    #[test]
    fn shown_positions_begin_after_what_was_seen_keep_commits_apart_and_become_true() {
        for (seen, head) in [(1001, 1000), (1500, 1007), (9000, 64)] {
            let lift = Lift::over(Position(seen), Position(head));
            assert!(lift.shown(Position(head)) >= Position(seen));
            for position in (head..4 * seen).map(Position) {
                let (shown, next_commit) =
                    (lift.shown(position), (position.0 + 1).next_multiple_of(ALIGNMENT));
                assert!(shown < lift.shown(Position(next_commit)));
                assert_eq!(lift.read(shown).0.0 / ALIGNMENT, position.0 / ALIGNMENT);
            }
            assert_eq!(lift.read(lift.shown(Position(4 * seen))), (Position(4 * seen), Lift::default()));
        }
    }
}
