//! Runs the engine's reads of the store. The engine decides whether and when a failed read is tried again.

use std::sync::Arc;
use std::time::Duration;

use sv_engine::{Engine, Map, ReadFailure, ReadId, ReadRequest, SubscriptionId};
use sv_model::{Page, Priority, SourceHistory};
use sv_ports::{Outage, Read, SharedReading, Store, StoreError, Turn, Turns};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

/// How long a first sync's read waits for its turn before the client is told to try again.
const QUEUE_TIME: Duration = Duration::from_secs(10);
/// A read that has been failing for this long asks whether only this node cannot reach the store.
const ASK_AFTER: Duration = Duration::from_secs(2);

/// What the engine has asked for.
pub(crate) enum Order {
    Start { read: ReadId, request: ReadRequest, delay: Duration },
    Cancel(ReadId),
}

pub(crate) struct Finished {
    pub read: ReadId,
    pub asker: Option<SubscriptionId>,
    pub outcome: Result<Page, (ReadFailure, StoreError)>,
}

/// The store, with a bound on the reads of each priority that it is asked at once. Reads wait their turn here,
/// and not at a store that is trying to catch up.
struct Gateway {
    store: Arc<dyn Store>,
    turns: Turns,
    is_out_of_reach: SharedReading<bool>,
}

pub(crate) struct Reads {
    gateway: Arc<Gateway>,
    tasks: JoinSet<Finished>,
    /// Each read's task, and when its first attempt began.
    running: Map<ReadId, (AbortHandle, Instant)>,
}

impl Reads {
    pub fn new(store: Arc<dyn Store>) -> Reads {
        let turns = Turns::new(|priority| match priority {
            Priority::Move => 256,
            Priority::Resume | Priority::FirstSync => 128,
            Priority::Scan | Priority::Background => 16,
        });
        let is_out_of_reach = SharedReading::new(Duration::from_millis(250));
        let gateway = Arc::new(Gateway { store, turns, is_out_of_reach });
        Reads { gateway, tasks: JoinSet::new(), running: Map::default() }
    }

    pub fn carry_out(&mut self, order: Order, engine: &Engine) {
        let (id, request, delay) = match order {
            Order::Start { read, request, delay } => (read, request, delay),
            Order::Cancel(read) => {
                return self.running.remove(&read).into_iter().for_each(|(task, _)| task.abort());
            }
        };
        let ReadRequest { groups, want, after, limit_bytes, priority, asker } = request;
        // The engine has ended every subscription that a migration up to here has made wrong.
        let (epoch, heard, incarnation) =
            (engine.epoch(), engine.mark().frontier(), engine.catalog().lineage.current());
        let (gateway, began) =
            (self.gateway.clone(), self.running.get(&id).map_or(Instant::now(), |(_, began)| *began));
        let task = self.tasks.spawn(async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let read = Read {
                history: SourceHistory { epoch, incarnation },
                groups: groups.to_vec(),
                want,
                heard,
                after,
                limit_bytes,
                priority,
                may_cut_copies: true,
            };
            let outcome = match gateway.read(read).await {
                Ok(page) => Ok(page),
                Err(error) => Err((gateway.classify(&error, began).await, error)),
            };
            Finished { read: id, asker, outcome }
        });
        self.running.insert(id, (task, began));
    }

    /// Waits for a read to finish. It is cancel-safe.
    pub async fn next(&mut self) -> Finished {
        loop {
            match self.tasks.join_next().await {
                Some(Ok(finished)) => {
                    // After a failure the engine either retries the read or cancels it.
                    if finished.outcome.is_ok() {
                        self.running.remove(&finished.read);
                    }
                    return finished;
                }
                Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                Some(Err(_cancelled)) => {}
                None => std::future::pending().await,
            }
        }
    }
}

impl Gateway {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let _turn = self.turn(&read).await?;
        self.store.read(read).await
    }

    async fn turn(&self, read: &Read) -> Result<Turn, Outage> {
        let turn = self.turns.take(read.turn_priority());
        // Other clients wait for as long as the queue moves. Sent away, they would bring the same work to another node.
        match read.priority {
            Priority::FirstSync => timeout(QUEUE_TIME, turn).await.map_err(|_| Outage::Overloaded),
            _ => Ok(turn.await),
        }
    }

    async fn classify(&self, error: &StoreError, began: Instant) -> ReadFailure {
        let store = self.store.clone();
        let is_out_of_reach = self.is_out_of_reach.get(async move { store.is_out_of_reach().await });
        match error {
            StoreError::TooOld => ReadFailure::TooOld,
            StoreError::Invalid(_) => ReadFailure::Invalid,
            StoreError::Awaited => ReadFailure::HistoryAway,
            StoreError::Unavailable(Outage::TableLocked(_)) => ReadFailure::Locked,
            StoreError::Unavailable(_) if began.elapsed() > ASK_AFTER && is_out_of_reach.await => {
                ReadFailure::Unreachable
            }
            StoreError::Unavailable(_) => ReadFailure::Unavailable,
        }
    }
}
