//! How long a task goes on trying a read that fails.

use std::time::Duration;

use sv_model::Priority;

use crate::catch_up::CatchUps;
use crate::context::{Context, LIVE_PATIENCE};
use crate::ids::CohortId;
use crate::interface::ReadFailure;
use crate::scheduler::{Job, Task};

/// A client's own retry starts after a second, so it is cheaper to wait out a short outage of the store here.
const SHORT_OUTAGE: Duration = Duration::from_secs(3);

/// It counts from the start of the read. A client that has been live here waits out the store, unless another node might
/// reach it. If it were sent away it would only take the same work to that node, and its views too.
pub fn patience(context: &Context, catch_ups: &CatchUps, task: Task, failure: ReadFailure) -> Duration {
    let lease = context.shared.limits.lease;
    match task.job {
        _ if failure == ReadFailure::Unreachable => SHORT_OUTAGE,
        // It holds a turn that other first syncs need.
        Job::FirstSync(_) if failure == ReadFailure::HistoryAway => Duration::from_millis(100),
        Job::Locate | Job::Move(_) | Job::Deliver { .. } => lease,
        _ if gives_way(catch_ups, task, failure).is_some() => SHORT_OUTAGE,
        Job::CatchUp(id) if failure == ReadFailure::Unavailable && catch_ups.was_live(id) => {
            live_patience(context)
        }
        Job::CatchUp(id) if catch_ups.priority_of(id) == Some(Priority::Move) => 2 * lease,
        _ => SHORT_OUTAGE,
    }
}

/// For a catch-up of a subscription that was live. Live delivery may have waited for a lease, or not at all. The length
/// of the outage tells which.
pub fn live_patience(context: &Context) -> Duration {
    let (lease, since) = (context.shared.limits.lease, context.worker.reads.unanswered_since);
    let whole = LIVE_PATIENCE * lease;
    if since.is_some_and(|since| context.worker.now - since >= whole) { whole - lease } else { whole }
}

/// The task's cohort, if it is to wait out the store without its pages. The store may be able to answer those behind it.
pub fn gives_way(catch_ups: &CatchUps, task: Task, failure: ReadFailure) -> Option<CohortId> {
    let Job::CatchUp(id) = task.job else { return None };
    (failure == ReadFailure::Unavailable && catch_ups.holds_up_others(id)).then_some(id)
}
