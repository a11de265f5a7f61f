//! How long ago the node reached a position, which tells a client that has been away from one that is a little behind.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::TICK;
use sv_model::Position;

/// The node's frontier at each recent tick. It counts ticks and not time, so a pause of the node ages nothing.
pub(crate) struct RecentFrontiers {
    ticks_of_grace: usize,
    frontiers: Mutex<VecDeque<Position>>,
}

impl RecentFrontiers {
    pub fn new(grace: Duration) -> RecentFrontiers {
        let ticks_of_grace = grace.as_nanos().div_ceil(TICK.as_nanos()) as usize;
        RecentFrontiers { ticks_of_grace, frontiers: Mutex::default() }
    }

    pub fn tick(&self, frontier: Position) {
        let mut frontiers = self.frontiers.lock();
        if frontiers.len() > self.ticks_of_grace {
            frontiers.pop_front();
        }
        frontiers.push_back(frontier);
    }

    /// Starts the grace period again for everybody, because clients may have fallen behind through a fault.
    pub fn forget(&self) {
        self.frontiers.lock().clear();
    }

    /// Whether the node had reached the position a whole grace period ago.
    pub fn is_old(&self, position: Position) -> bool {
        let frontiers = self.frontiers.lock();
        frontiers.len() > self.ticks_of_grace && position <= frontiers[0]
    }
}
