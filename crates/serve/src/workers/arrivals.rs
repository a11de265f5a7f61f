//! The pace at which a worker takes on clients, when many come at once.
//!
//! A worker's tasks run in order. If thousands of channels were admitted together, each step of another client's change
//! would wait behind them all. So they queue here, and each round of the worker's tasks admits only a few.
//!
//! ```text
//!  no hurry ──► spare ──┐
//!  has missed changes ──┴─► invited ──┐
//!  its client is waiting ─────────────┴─► turns
//! ```
//!
//! Each queue lets only so many queries into the next, so those who join further down overtake the rest. A caller that is
//! dropped leaves its queue. See `journal/takeover.md`.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;

/// So many queries are admitted in one round, which takes a few milliseconds.
const TURNS: usize = 128;
/// So many may be on their way from the edges, which is enough to keep a worker busy while an edge takes 20 ms to answer.
const INVITED: usize = 1024;
/// So many of those may be in no hurry.
const SPARE: usize = 256;

pub struct Arrivals {
    turns: Queue,
    invited: Queue,
    spare: Queue,
}

/// It keeps others waiting until it is dropped.
pub struct Invitation {
    _places: [Option<OwnedSemaphorePermit>; 2],
}

struct Queue(Arc<Semaphore>, usize);

impl Queue {
    fn new(size: usize) -> Queue {
        Queue(Arc::new(Semaphore::new(size)), size)
    }

    async fn enter(&self, queries: usize) -> OwnedSemaphorePermit {
        let places = self.0.clone().acquire_many_owned(queries.clamp(1, self.1) as u32);
        places.await.expect("it is never closed")
    }
}

impl Arrivals {
    pub(super) fn new() -> Arrivals {
        Arrivals { turns: Queue::new(TURNS), invited: Queue::new(INVITED), spare: Queue::new(SPARE) }
    }

    /// Returns when so many queries may be admitted. Call it on the worker.
    pub async fn take_turn(&self, queries: usize) {
        let places = self.turns.enter(queries).await;
        tokio::spawn(async move {
            yield_now().await;
            drop(places);
        });
    }

    /// Returns when the worker should ask for so many queries, whose client lacks changes until it has them.
    pub async fn invite(&self, queries: usize) -> Invitation {
        Invitation { _places: [Some(self.invited.enter(queries).await), None] }
    }

    /// The same for work that nobody is waiting for.
    pub async fn invite_when_idle(&self, queries: usize) -> Invitation {
        let spare = self.spare.enter(queries).await;
        Invitation { _places: [Some(self.invited.enter(queries).await), Some(spare)] }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn a_round_admits_few_and_those_who_wait_overtake_those_who_do_not() {
        let (arrivals, order) = (Arc::new(Arrivals::new()), Arc::new(Mutex::new(Vec::new())));
        let mut tasks = JoinSet::new();
        for kind in [["idle"; 1000], ["late"; 1000], ["waiting"; 1000]].into_iter().flatten() {
            let (arrivals, order) = (arrivals.clone(), order.clone());
            tasks.spawn(async move {
                let _invitation = match kind {
                    "idle" => Some(arrivals.invite_when_idle(16).await),
                    "late" => Some(arrivals.invite(16).await),
                    _ => None,
                };
                arrivals.take_turn(16).await;
                order.lock().push(kind);
            });
        }
        let mut admitted = 0;
        while admitted < 3000 {
            yield_now().await;
            let former = std::mem::replace(&mut admitted, order.lock().len());
            assert!(admitted - former <= 2 * TURNS / 16, "{} in a round", admitted - former);
        }
        let order = order.lock();
        let last = |kind| order.iter().rposition(|it| *it == kind).unwrap();
        assert!(last("waiting") < 1200 && last("late") < 2200);
    }
}
