//! Whether the node has more work than it can do, so that its clients would be better off on another.
//!
//! Hearing the log does not show that. The engine takes in a batch at once, and queues the work of delivering it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::Position;
use tokio::time::Instant;

use crate::state::{Punctuality, State};

/// The node is overloaded when it is this far behind.
const LIMIT: Duration = Duration::from_secs(5);
/// How many subscriptions are looked at in a tick, and only while the engine is never idle.
const SAMPLE: usize = 256;

/// Why a node is not keeping up. The text is for the operator.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Overload {
    #[error("this node is overloaded: for {0} s its engine has been too busy to get to the end of the log")]
    LogUnread(u64),
    #[error("this node is overloaded: {late} of {sampled} sampled subscriptions are over {LIMIT:?} behind")]
    DeliveriesLate { late: usize, sampled: usize },
}

/// It has a lock of its own, since it must answer while the engine's is held.
pub(crate) struct OverloadWatch(Mutex<Observations>);

struct Observations {
    log_drained: Instant,
    /// The frontier at each tick since the engine last had nothing to do, as far back as the limit.
    busy_ticks: VecDeque<(Instant, Position)>,
    late_deliveries: Option<Overload>,
}

impl OverloadWatch {
    pub fn new() -> OverloadWatch {
        let (busy_ticks, late_deliveries) = Default::default();
        OverloadWatch(Mutex::new(Observations { log_drained: Instant::now(), busy_ticks, late_deliveries }))
    }

    pub fn verdict(&self) -> Option<Overload> {
        let observations = self.0.lock();
        let unread = observations.log_drained.elapsed();
        (unread > LIMIT).then_some(Overload::LogUnread(unread.as_secs())).or(observations.late_deliveries)
    }

    /// The driver has asked the log for more, and there was none. An idle driver does that after every tick.
    pub fn note_log_drained(&self) {
        self.0.lock().log_drained = Instant::now();
    }

    /// An engine with time to spare is not overloaded, even if its subscriptions are waiting for a locked table.
    pub fn tick(&self, state: &State, now: Instant) {
        let frontier = state.engine.has_work().then(|| state.engine.mark().frontier());
        let due = self.0.lock().due_position(now, frontier);
        let found = due.map(|due| state.sample_punctuality(SAMPLE, due, now - LIMIT)).filter(is_widely_late);
        self.0.lock().late_deliveries =
            found.map(|Punctuality { late, sampled, .. }| Overload::DeliveriesLate { late, sampled });
    }
}

impl Observations {
    /// Notes a tick, with the frontier if the engine has work. If it has had some at every tick for the limit,
    /// returns the frontier as it was that long ago.
    fn due_position(&mut self, now: Instant, frontier: Option<Position>) -> Option<Position> {
        match frontier {
            Some(frontier) => self.busy_ticks.push_back((now, frontier)),
            None => self.busy_ticks.clear(),
        }
        let is_old = |(then, _): &(Instant, Position)| now - *then >= LIMIT;
        while self.busy_ticks.get(1).is_some_and(is_old) {
            self.busy_ticks.pop_front();
        }
        self.busy_ticks.front().filter(|tick| is_old(tick)).map(|(_, frontier)| *frontier)
    }
}

/// A few slow subscriptions are their own problem. A subscription that no change concerns is never late, so the late
/// ones are weighed mainly against those that were served.
fn is_widely_late(Punctuality { sampled, late, served }: &Punctuality) -> bool {
    *late > (*served).max(sampled / 10).max(1)
}
