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
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

/// So many queries are admitted in one round, which takes a few milliseconds.
const TURNS: usize = 128;
/// So many may be on their way from the edges, which is enough to keep a worker busy while an edge takes 20 ms to answer.
/// A client that is waiting queues behind them.
const INVITED: usize = 512;
/// So many of those may be in no hurry.
const SPARE: usize = 256;
/// A new query is about as much work as this many that resume.
const OPENING: usize = 4;
/// One that has waited this long for its turn gives way to those that came later.
const OPENING_PATIENCE: Duration = Duration::from_millis(500);

pub struct Arrivals {
    turns: Queue,
    invited: Queue,
    spare: Queue,
    /// How long the last turn was waited for.
    last_wait: Mutex<Duration>,
    expected: Arc<AtomicUsize>,
}

/// So many queries count towards their worker's load until this is dropped.
pub struct Expected(Arc<AtomicUsize>, usize);

impl Drop for Expected {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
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
        Arrivals {
            turns: Queue::new(TURNS),
            invited: Queue::new(INVITED),
            spare: Queue::new(SPARE),
            last_wait: Mutex::default(),
            expected: Arc::default(),
        }
    }

    /// Returns when so many queries may be admitted. Call it on the worker.
    pub async fn take_turn(&self, queries: usize) {
        let (began, places) = (Instant::now(), self.turns.enter(queries).await);
        *self.last_wait.lock() = began.elapsed();
        tokio::spawn(async move {
            yield_now().await;
            drop(places);
        });
    }

    /// The same for a new query. If more come than the worker can open, a plain queue would make them all late. So only the
    /// excess waits for long, and its users have often gone on to another screen by then.
    pub async fn take_turn_to_open(&self) {
        if timeout(OPENING_PATIENCE, self.take_turn(OPENING)).await.is_err() {
            let _invitation = self.invite_when_idle(OPENING).await;
            self.take_turn(OPENING).await;
        }
    }

    /// For queries that may come all at once. Their users are placed before that, and the workers must have room then.
    pub fn expect(&self, queries: usize) -> Expected {
        self.expected.fetch_add(queries, Relaxed);
        Expected(self.expected.clone(), queries)
    }

    pub(super) fn expected(&self) -> usize {
        self.expected.load(Relaxed)
    }

    pub(crate) fn queue_time(&self) -> Duration {
        if self.turns.0.available_permits() == 0 { *self.last_wait.lock() } else { Duration::ZERO }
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
    use futures::FutureExt;
    use tokio::task::JoinSet;

    use super::*;

    /// Each query takes a millisecond to open, and three come in each.
    #[tokio::test(start_paused = true)]
    async fn under_overload_nearly_as_many_queries_open_in_time_as_the_worker_can_open() {
        let (arrivals, waits) = (Arc::new(Arrivals::new()), Arc::new(Mutex::new(Vec::new())));
        let (mut tasks, start) = (JoinSet::new(), Instant::now());
        while start.elapsed() < Duration::from_secs(20) {
            while tasks.len() <= 3 * start.elapsed().as_millis() as usize {
                let (arrivals, waits, began) = (arrivals.clone(), waits.clone(), Instant::now());
                tasks.spawn(async move {
                    arrivals.take_turn_to_open().await;
                    // The first poll moves the clock, and the rest would only yield.
                    tokio::time::advance(Duration::from_millis(1)).now_or_never();
                    waits.lock().push(began.elapsed());
                });
            }
            yield_now().await;
        }
        let in_time = waits.lock().iter().filter(|wait| **wait < Duration::from_secs(1)).count();
        assert!(in_time > 17_000, "{in_time}");
    }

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
