//! How long ago the node reached a position, which tells a client that has been away from one that is a little behind.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::TICK;
use sv_model::Position;

/// The node's frontier at each recent tick. It counts ticks and not time, so a pause of the node ages nothing.
pub(crate) struct RecentFrontiers {
    ticks_of_grace: usize,
    frontiers: Mutex<VecDeque<Position>>,
    /// For how many ticks on end it could have served everybody.
    good_ticks: AtomicUsize,
}

impl RecentFrontiers {
    pub fn new(grace: Duration) -> RecentFrontiers {
        let ticks_of_grace = grace.as_nanos().div_ceil(TICK.as_nanos()) as usize;
        RecentFrontiers { ticks_of_grace, frontiers: Mutex::default(), good_ticks: 0.into() }
    }

    pub fn tick(&self, frontier: Position) {
        let mut frontiers = self.frontiers.lock();
        if frontiers.len() > self.ticks_of_grace {
            frontiers.pop_front();
        }
        frontiers.push_back(frontier);
        self.good_ticks.fetch_add(1, Relaxed);
    }

    /// Starts the grace period again for everybody, because clients may have fallen behind through a fault.
    pub fn forget(&self) {
        self.good_ticks.store(0, Relaxed);
    }

    /// The same, when the positions that follow need not continue those before.
    pub fn clear(&self) {
        self.forget();
        self.frontiers.lock().clear();
    }

    /// The frontier of so many ticks ago, or zero.
    pub fn ticks_ago(&self, ticks: usize) -> Position {
        self.frontiers.lock().iter().nth_back(ticks).copied().unwrap_or_default()
    }

    /// How many ticks ago the node reached the position, unless that is the whole grace period.
    pub fn ticks_since(&self, position: Position) -> Option<usize> {
        let frontiers = self.frontiers.lock();
        Some(frontiers.len() - frontiers.partition_point(|it| *it < position))
            .filter(|it| *it <= self.ticks_of_grace)
    }

    /// Whether the node had reached the position a whole grace period ago.
    pub fn is_old(&self, position: Position) -> bool {
        self.good_ticks.load(Relaxed) > self.ticks_of_grace && self.ticks_since(position).is_none()
    }
}
