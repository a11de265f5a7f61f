//! How long a task goes on trying a read that fails.

use std::time::Duration;

use sv_model::Priority;

use crate::catch_up::CatchUps;
use crate::ids::CohortId;
use crate::interface::ReadFailure;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::worker::Worker;

/// Whether it is no use to try a task's read again. `asker` is the first task to need the read.
pub fn is_hopeless(task: Task, asker: Task, failure: ReadFailure) -> bool {
    match failure {
        ReadFailure::TooOld | ReadFailure::Invalid => true,
        // Live delivery has no client to send the refusal to, and needs only recent history.
        ReadFailure::HistoryAway => {
            !matches!(
                asker.job,
                Job::Locate | Job::Move(_) | Job::Deliver { .. } | Job::Related(_, Priority::Move)
            ) && !matches!(task.job, Job::FirstSync { .. })
        }
        ReadFailure::Unavailable | ReadFailure::Unreachable | ReadFailure::Locked => false,
    }
}

/// Whether a task goes on waiting, so long after the start of the read. A client that has been live here waits out the
/// store, unless another node might reach it. If it were sent away it would only take the same work to that node, and its
/// views too.
pub fn is_patient(
    shared: &Shared,
    worker: &Worker,
    catch_ups: &CatchUps,
    task: Task,
    (failure, waited): (ReadFailure, Duration),
) -> bool {
    let (tuning, lease) = (&shared.tuning, shared.tuning.limits.lease);
    let is_short = || !tuning.short_outage.is_reached_by(waited);
    match task.job {
        Job::Locate | Job::Move(_) | Job::Deliver { .. } | Job::Related(_, Priority::Move) => {
            is_live_patient(shared, failure, waited)
        }
        _ if failure == ReadFailure::Unreachable => is_short(),
        Job::FirstSync { .. } if failure == ReadFailure::HistoryAway => {
            !tuning.history_outage.is_reached_by(waited)
        }
        _ if gives_way(catch_ups, task, failure).is_some() => is_short(),
        Job::CatchUp(id) if failure == ReadFailure::Unavailable && catch_ups.was_live(id) => {
            waited < live_patience(shared, worker)
        }
        Job::CatchUp(id) if catch_ups.priority_of(id) == Some(Priority::Move) => waited < 2 * lease,
        _ => is_short(),
    }
}

/// The same for a task of live delivery.
pub fn is_live_patient(Shared { tuning, .. }: &Shared, failure: ReadFailure, waited: Duration) -> bool {
    match failure {
        ReadFailure::Unreachable => !tuning.short_outage.is_reached_by(waited),
        _ => waited < tuning.limits.lease,
    }
}

/// For a catch-up of a subscription that was live. Live delivery may have waited for a lease, or not at all. The length
/// of the outage tells which.
pub fn live_patience(shared: &Shared, worker: &Worker) -> Duration {
    let (lease, since) = (shared.tuning.limits.lease, worker.reads.unanswered_since);
    let whole = shared.tuning.limits.live_patience();
    if since.is_some_and(|since| worker.now - since >= whole) { whole - lease } else { whole }
}

/// The task's cohort, if it is to wait out the store without its pages. The store may be able to answer those behind it.
pub fn gives_way(catch_ups: &CatchUps, task: Task, failure: ReadFailure) -> Option<CohortId> {
    let Job::CatchUp(id) = task.job else { return None };
    (failure == ReadFailure::Unavailable && catch_ups.holds_up_others(id)).then_some(id)
}
