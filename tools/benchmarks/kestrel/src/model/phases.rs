//! The phases that `--phases` puts before the measured run. Each has only one part of the load, at its usual rate, so the
//! CPU that it takes beyond a quieter phase is the cost of that part.

use serde::{Deserialize, Serialize};

use super::profile::{Profile, SECOND};
use super::traffic::WARM_UP;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    /// The log begins to move.
    Settling,
    Idle,
    /// Edits of tasks that nobody can see.
    Commits,
    /// As many edits, with the usual share reaching clients.
    Deliveries,
    Openings,
    /// Clients leave, and others connect.
    Reconnections,
}

impl Phase {
    pub const SECONDS: u32 = 10;
    /// A phase's first seconds are not measured, since the one before may still have work under way.
    pub const UNMEASURED: u32 = 3;
    /// The other phases have so many commits a second, which keeps the log moving.
    const FEW_COMMITS: u32 = 2;

    /// Its commits a second, and the share of those that reach a client.
    pub fn writes(self, profile: &Profile) -> (u32, f64) {
        match self {
            Phase::Commits => (profile.commits_per_second, 0.0),
            Phase::Deliveries => (profile.commits_per_second, profile.concerned),
            _ => (Self::FEW_COMMITS, 0.0),
        }
    }
}

impl Profile {
    pub fn phases(&self) -> &'static [Phase] {
        use Phase::*;
        match (self.has_phases, self.mix.screens) {
            (false, _) => &[],
            (true, false) => &[Settling, Idle, Commits, Deliveries, Reconnections],
            (true, true) => &[Settling, Idle, Commits, Deliveries, Openings, Reconnections],
        }
    }

    /// The phase that is on, so many seconds after the first write.
    pub fn phase_at(&self, second: u32) -> Option<Phase> {
        self.phases().get((second / Phase::SECONDS) as usize).copied()
    }

    /// The microseconds from the first write to the start of the measured run.
    pub fn lead_in(&self) -> i64 {
        self.phases().len() as i64 * i64::from(Phase::SECONDS) * SECOND + WARM_UP
    }
}
