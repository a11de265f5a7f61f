//! A store node's main loop: open the disk, follow the log, and start again if either fails.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, FuturesUnordered, Peekable};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_model::{Checkpoint, Mark};
use sv_ports::{LogEvent, Priority, Shard, watch, with_backlog};
use tokio::time::{Instant, sleep};

use super::session::StoreSession;
use super::{NodeContext, backfill, directories, fill, handover, mirror};
use crate::DiskError;
use crate::replica::Replica;

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// If reads of the disk still fail this long after the first, it is taken to be damaged.
const UNREADABLE_PATIENCE: Duration = Duration::from_secs(10);
/// A failed read is forgotten after this long without another.
const UNREADABLE_MEMORY: Duration = Duration::from_secs(600);
/// The pause between two steps of the sweep, which keeps it to a small share of a core.
const SWEEP_PAUSE: Duration = Duration::from_millis(10);
/// A node that is stopping spends this long on the groups that only its memory has.
const LAST_WRITES: Duration = Duration::from_secs(3);
/// Batches are gathered for this long while nobody needs them, since each application has a fixed cost.
const GATHERING: Duration = Duration::from_millis(8);
/// They are gathered for longer while an application has so few transactions that a read hardly waits for it.
const LONG_GATHERING: Duration = Duration::from_millis(48);
const FEW_TRANSACTIONS: usize = 32;

type Events = Peekable<BoxStream<'static, LogEvent>>;

enum SessionEnd {
    Stopped,
    Failed(DiskError),
    /// The log cannot continue from what is on the disk. The node must start empty at the checkpoint, which the
    /// events follow.
    Outdated(Checkpoint, Events),
}

pub async fn recover(context: &NodeContext) -> Result<Option<Replica>, DiskError> {
    let (disk, config) = (context.disk.clone(), context.config.clone());
    let began = Instant::now();
    let recovered = context.blocking(move || Replica::recover(disk.open()?, &config)).await?;
    tracing::info!(took = ?began.elapsed(), "the store has opened its disk");
    Ok(recovered)
}

async fn create(context: &NodeContext, start: Checkpoint) -> Result<Replica, DiskError> {
    tracing::info!(epoch = %start.epoch, position = %start.position, "the store starts empty");
    let (disk, config) = (context.disk.clone(), context.config.clone());
    let shards = context.shards.get().unwrap_or_default();
    context
        .blocking(move || disk.wipe().and_then(|()| Replica::create(disk.open()?, &config, start, shards)))
        .await
}

pub struct Supervisor {
    pub context: Arc<NodeContext>,
    pub current: watch::Sender<Option<Arc<StoreSession>>>,
    /// Why the disk was last closed, until it is open again.
    pub disk_error: Mutex<Option<DiskError>>,
    /// The first and the latest of the recent failed reads.
    unreadable: Mutex<Option<[Instant; 2]>>,
    stopping: watch::Sender<bool>,
    ended: watch::Sender<bool>,
}

impl Supervisor {
    pub fn new(context: Arc<NodeContext>) -> Supervisor {
        Supervisor {
            context,
            current: watch::Sender::default(),
            disk_error: Mutex::default(),
            unreadable: Mutex::default(),
            stopping: watch::Sender::default(),
            ended: watch::Sender::default(),
        }
    }

    pub async fn run(self: Arc<Self>, recovered: Result<Option<Replica>, DiskError>) {
        let mut ending = self.resume(recovered).await;
        loop {
            ending = match ending {
                SessionEnd::Stopped => return self.ended.send_modify(|ended| *ended = true),
                SessionEnd::Outdated(start, events) => match create(&self.context, start.clone()).await {
                    Ok(replica) => self.serve(replica, events).await,
                    // The node keeps the stream of events while it waits for its disk, since the other copy may lack
                    // what comes meanwhile.
                    Err(error) => self.repair(error, async { SessionEnd::Outdated(start, events) }).await,
                },
                SessionEnd::Failed(error) => {
                    self.repair(error, async { self.resume(recover(&self.context).await).await }).await
                }
            };
        }
    }

    pub async fn stop(&self) {
        self.stopping.send_replace(true);
        self.ended.until(|ended| ended.then_some(())).await;
    }

    async fn stopped(&self) -> SessionEnd {
        self.stopping.until(|stopping| stopping.then_some(SessionEnd::Stopped)).await
    }

    async fn resume(&self, recovered: Result<Option<Replica>, DiskError>) -> SessionEnd {
        match recovered {
            Ok(Some(replica)) => {
                let events = self.context.log.follow(Some(replica.place())).peekable();
                self.serve(replica, events).await
            }
            Ok(None) => {
                let mut events = self.context.log.follow(None).peekable();
                tokio::select! {
                    biased;
                    ending = self.stopped() => ending,
                    Some(LogEvent::Start(start)) = events.next() => SessionEnd::Outdated(start, events),
                }
            }
            Err(error) => {
                // Room is made once for each time that the disk fills. A session that ends for that reason has made it.
                if error == DiskError::Full && *self.disk_error.lock() != Some(DiskError::Full) {
                    self.shed().await;
                }
                SessionEnd::Failed(error)
            }
        }
    }

    async fn shed(&self) {
        let (disk, config) = (self.context.disk.clone(), self.context.config.clone());
        if let Err(error) = self.context.blocking(move || Replica::shed_unopened(disk.open()?, &config)).await
        {
            tracing::error!(%error, "old history could not be removed from the full disk");
        }
    }

    /// Notes a failed read, and returns whether they have gone on for too long to be a passing failure.
    fn stays_unreadable(&self) -> bool {
        let (mut failures, now) = (self.unreadable.lock(), Instant::now());
        let recent = failures.filter(|[_, latest]| now - *latest < UNREADABLE_MEMORY);
        let first = recent.map_or(now, |[first, _]| first);
        *failures = Some([first, now]).filter(|_| now - first < UNREADABLE_PATIENCE);
        failures.is_none()
    }

    /// Waits before the disk is opened again, and first empties it if it is damaged. As after a crash, what was only
    /// in memory is forgotten, and the log replays it.
    async fn repair(&self, error: DiskError, then: impl Future<Output = SessionEnd>) -> SessionEnd {
        tracing::error!(%error, "the store is out of service until its disk works again");
        metrics::counter!("sharedview_store_disk_failures_total").increment(1);
        *self.disk_error.lock() = Some(error.clone());
        let is_damaged = match error {
            DiskError::Corrupt(_) => true,
            DiskError::Unreadable(_) => self.stays_unreadable(),
            _ => false,
        };
        if is_damaged {
            let disk = self.context.disk.clone();
            if let Err(error) = self.context.blocking(move || disk.wipe()).await {
                tracing::error!(%error, "the damaged disk could not be emptied");
            }
        }
        tokio::select! {
            biased;
            ending = self.stopped() => ending,
            () = sleep(RETRY_DELAY) => then.await,
        }
    }

    async fn serve(&self, replica: Replica, events: Events) -> SessionEnd {
        let (session, closer) = StoreSession::new(self.context.clone(), replica);
        handover::gain(&session).await;
        *self.disk_error.lock() = None;
        self.current.send_replace(Some(session.clone()));
        // Each batch wakes this task, which then polls only those of the chores that have been woken too.
        let mut chores = FuturesUnordered::from_iter([
            handover::run(&session).boxed(),
            handover::catch_up(&session).boxed(),
            fill::run(&session).boxed(),
            directories::run(&session).boxed(),
            backfill::run(&session).boxed(),
            mirror::run(&session).boxed(),
            save(&session).boxed(),
            sweep(&session).boxed(),
            repeat_wide_reads(&session).boxed(),
        ]);
        let ending = tokio::select! {
            biased;
            error = session.failed() => SessionEnd::Failed(error),
            ending = self.stopped() => ending,
            ending = follow(&session, events) => ending,
            Some(never) = chores.next() => match never {},
        };
        drop(chores);
        // Unless the cluster has assigned shards, the next session keeps the same ones as this, even in a new epoch.
        let kept = session.status().kept;
        self.context.shards.send_modify(|shards| _ = shards.get_or_insert(kept));
        self.current.send_replace(None);
        if let SessionEnd::Stopped = ending {
            let deadline = Instant::now() + LAST_WRITES;
            let finish = move |replica: &Replica| {
                Shard::all().try_for_each(|shard| replica.write_back(shard, || Instant::now() < deadline))?;
                replica.save(Duration::ZERO)
            };
            let _ = session.work(finish).await;
        }
        closer.close(session).await;
        ending
    }
}

async fn follow(session: &Arc<StoreSession>, mut events: Events) -> SessionEnd {
    let mut gathering = GATHERING;
    loop {
        let (epoch, mark) = (session.replica.epoch, session.replica.coverage().mark);
        let continues = match events.next().await {
            // The saved log has lost its end. This node already has that part, and skips it when it comes again.
            Some(LogEvent::Start(start)) if start.epoch == epoch && Mark::whole(start.position) <= mark => {
                true
            }
            Some(LogEvent::Start(start)) => return SessionEnd::Outdated(start, events),
            Some(LogEvent::Batch(batch)) => {
                if Pin::new(&mut events).peek().now_or_never().is_none() && batch.to.is_whole() {
                    session.until_awaited(gathering).await;
                }
                let batch = with_backlog(batch, &mut events, session.context.config.chunk_bytes);
                gathering =
                    if batch.transactions.len() < FEW_TRANSACTIONS { LONG_GATHERING } else { GATHERING };
                session.work(move |replica| replica.apply(&batch)).await == Ok(true)
            }
            None => false,
        };
        session.announce_mark();
        if !continues {
            sleep(RETRY_DELAY).await;
            events = session.context.log.follow(Some(session.replica.place())).peekable();
        }
    }
}

async fn save(session: &Arc<StoreSession>) -> Infallible {
    let mut last = Instant::now();
    loop {
        sleep(session.context.config.save_interval).await;
        let elapsed = last.elapsed();
        last += elapsed;
        let _ = session.work(move |replica| replica.save(elapsed)).await;
        let (status, copying) =
            (session.status(), session.replica.coverage().shards(|range| !range.complete));
        metrics::gauge!("sharedview_store_position").set(status.frontier.map_or(0, |(_, at)| at.0) as f64);
        metrics::gauge!("sharedview_store_shards").set(status.kept.len() as f64);
        metrics::gauge!("sharedview_store_shards_copying").set(copying.len() as f64);
        metrics::gauge!("sharedview_store_resident_groups").set(status.resident_groups as f64);
        metrics::gauge!("sharedview_store_resident_bytes").set(status.resident_bytes as f64);
        metrics::gauge!("sharedview_store_history_bytes").set(status.history_bytes as f64);
    }
}

async fn sweep(session: &Arc<StoreSession>) -> Infallible {
    loop {
        let more = session.work(Replica::sweep).await == Ok(true);
        sleep(if more { SWEEP_PAUSE } else { session.context.config.save_interval }).await;
    }
}

/// It takes at most a quarter of one thread.
async fn repeat_wide_reads(session: &Arc<StoreSession>) -> Infallible {
    loop {
        sleep(2 * session.context.config.save_interval).await;
        if !session.wide_reads.is_empty() {
            let (own, began) = (session.clone(), Instant::now());
            let _ =
                session.work_at(Priority::Background, move |replica| own.wide_reads.repeat(replica)).await;
            sleep(3 * began.elapsed()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sv_fixtures::sample;
    use sv_model::Batch;
    use sv_model::{Position, Transaction};

    use super::*;

    /// The one transaction at the position.
    fn batch(position: u64, has_catalog: bool) -> Arc<Batch> {
        let (from, position) = (Mark::whole(Position(position - 1)), Position(position));
        let (catalog, changes) =
            (has_catalog.then(sample::catalog), [sample::change()].into_iter().collect());
        let transactions = vec![Transaction { position, xid: 1, committed_at: 0, catalog, changes }];
        Arc::new(Batch { epoch: sample::EPOCH, from, to: Mark::whole(position), transactions })
    }

    #[test]
    fn a_backlog_is_applied_together_up_to_a_gap_a_catalog_or_the_limit() {
        let batches = [1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12, 13].map(|position| batch(position, position == 7));
        let limit_bytes = 4 * batches[0].bytes();
        let mut events = futures::stream::iter(batches.map(LogEvent::Batch)).boxed().peekable();
        let mut applied = Vec::new();
        while let Some(Some(LogEvent::Batch(first))) = events.next().now_or_never() {
            let joined = with_backlog(first, &mut events, limit_bytes);
            applied.push((joined.from.position.0, joined.transactions.len(), joined.to.position.0));
        }
        assert_eq!(applied, [(0, 3, 3), (4, 2, 6), (6, 1, 7), (7, 4, 11), (11, 2, 13)]);
    }
}
