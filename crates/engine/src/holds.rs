//! Readers' claims on positions. Each is a lease: compaction may revoke it, and its reader finds out on
//! its next read.

use std::collections::BTreeMap;

use sv_model::Position;

/// While it is in force, no view loses a version that a read at its position needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hold {
    pub position: Position,
    serial: u64,
}

#[derive(Default)]
pub(crate) struct Holds {
    /// Each hold, and the frontier when it was taken, which is its age.
    taken_at: BTreeMap<Hold, Position>,
    serial: u64,
}

impl Holds {
    pub fn take(&mut self, position: Position, frontier: Position) -> Hold {
        self.serial += 1;
        let hold = Hold { position, serial: self.serial };
        self.taken_at.insert(hold, frontier);
        hold
    }

    pub fn release(&mut self, hold: Hold) {
        self.taken_at.remove(&hold);
    }

    pub fn in_force(&self, hold: Hold) -> bool {
        self.taken_at.contains_key(&hold)
    }

    pub fn oldest(&self) -> Option<Position> {
        self.taken_at.keys().next().map(|hold| hold.position)
    }

    /// Revokes the oldest holds for as long as they were taken before `frontier`, and counts them.
    pub fn revoke_taken_before(&mut self, frontier: Position) -> u64 {
        let mut revoked = 0;
        while let Some(oldest) = self.taken_at.first_entry().filter(|oldest| *oldest.get() < frontier) {
            oldest.remove();
            revoked += 1;
        }
        revoked
    }
}
