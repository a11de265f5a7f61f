//! A process's access to the log, for both reading and writing.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use parking_lot::{Mutex, MutexGuard};
use sv_model::{Batch, Checkpoint, DecodeError, Epoch, Mark, Position};
use sv_ports::{
    Anchor, Conflict, Log, LogEnd, LogError, LogEvent, LogWriter, Outage, Publisher, ResumePoint, SavedLog,
    SharedReading, SourceServer, watch,
};
use tokio::task::JoinSet;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::appender::End;
use crate::bookmark::Bookmark;
use crate::disk::DiskRecords;
use crate::follower::Follower;
use crate::format::{Assembler, Broadcast, Claimant, Envelope, Summary, Tip, seal, unseal};
use crate::heard::{Arrival, RecentBroadcasts};
use crate::holes::Hole;
use crate::last_end::{self, LastEnd, ReadCatalog};
use crate::pace::{Pace, PacedLog};
use crate::publisher::BatchPublisher;
use crate::vetting::SavedHistory;
use crate::{Freshness, Network, Records, replay};

/// Reading the epoch fetches a whole record, and all the clients of a dead node may ask for it at once.
const EPOCH_READING_INTERVAL: Duration = Duration::from_millis(100);
/// A failure is reported for this long. It exceeds the time that one attempt takes to fail, so a lasting outage is
/// reported without a break.
const OUTAGE_MEMORY: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct Config {
    /// How much of the log is kept for replay. A follower that misses more than this must start afresh.
    pub max_age: Duration,
    pub max_bytes: u64,
    /// The least time between two appends, unless a whole record's worth is waiting. Followers do not wait for
    /// appends.
    pub save_interval: Duration,
    /// Identifies this process in its broadcasts, and seeds the random part of the epochs that it begins.
    pub seed: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            max_age: Duration::from_secs(3600),
            max_bytes: 2 << 30,
            save_interval: Duration::from_millis(50),
            seed: rand::random(),
        }
    }
}

pub struct LogContext {
    pub config: Config,
    pub records: Arc<dyn Records>,
    pub network: Option<Arc<dyn Network>>,
    pub heard: watch::Sender<RecentBroadcasts>,
    /// Only an ingester keeps a bookmark.
    pub bookmark: Arc<OnceLock<Bookmark>>,
    /// What this process records of itself when it leads.
    pub claimant: Mutex<Claimant>,
    /// The epoch and the server of the last batch that a follower in this process accepted.
    pub followed: Mutex<Option<(Epoch, SourceServer)>>,
    /// What the saved log last showed of its history to a follower in this process.
    pub saved_history: Mutex<Option<SavedHistory>>,
    pub hole: Mutex<Option<Hole>>,
    pub last_end: Mutex<Option<LastEnd>>,
    pub pace: Mutex<Pace>,
    /// When the network last delivered anything. It also delivers what this process sends.
    pub last_message: Arc<Mutex<Instant>>,
    /// The latest failure to read or save the log. It is renewed for as long as the attempts go on failing.
    outage: Mutex<Option<(Instant, Outage)>>,
    keepalives: Arc<AtomicU64>,
    current_writer: SharedReading<Result<Option<(Epoch, SourceServer)>, LogError>>,
    _listener: JoinSet<()>,
}

impl LogContext {
    fn new(records: Arc<dyn Records>, network: Option<Arc<dyn Network>>, config: Config) -> LogContext {
        let (heard, keepalives) =
            (watch::Sender::new(RecentBroadcasts::new(network.is_none())), Arc::<AtomicU64>::default());
        let (bookmark, mut listener) = (Arc::<OnceLock<Bookmark>>::default(), JoinSet::new());
        let last_message = Arc::new(Mutex::new(Instant::now()));
        if let Some(network) = &network {
            let noted = last_message.clone();
            listener.spawn(listen(
                network.listen().inspect(move |_| *noted.lock() = Instant::now()).boxed(),
                config.seed,
                heard.clone(),
                keepalives.clone(),
                bookmark.clone(),
            ));
        }
        let current_writer = SharedReading::new(EPOCH_READING_INTERVAL);
        LogContext {
            config,
            records,
            network,
            heard,
            bookmark,
            claimant: Mutex::default(),
            followed: Mutex::default(),
            saved_history: Mutex::default(),
            hole: Mutex::default(),
            last_end: Mutex::default(),
            pace: Mutex::default(),
            last_message,
            outage: Mutex::default(),
            keepalives,
            current_writer,
            _listener: listener,
        }
    }

    pub fn id(&self) -> u64 {
        self.config.seed
    }

    pub fn report_outage(&self, outage: Outage) {
        *self.outage.lock() = Some((Instant::now(), outage));
    }

    pub fn report_fork(&self, epoch: Epoch) {
        self.heard.send_modify(|heard| heard.forked = Some(epoch));
        if let Some(network) = &self.network {
            network.broadcast(seal(&Broadcast::Forked(epoch)));
        }
    }
}

/// The log, as one process sees it. However many followers the process has, it receives and decodes each batch once.
pub struct BatchLog(Arc<LogContext>);

impl BatchLog {
    /// Without a network, only followers in this process receive what it publishes.
    pub fn new(
        records: Arc<dyn Records>,
        network: Option<Arc<dyn Network>>,
        config: Config,
    ) -> Arc<BatchLog> {
        Arc::new(BatchLog(Arc::new(LogContext::new(records, network, config))))
    }

    /// The log of a process that runs alone, kept in a directory of its own.
    pub fn on_disk(directory: impl AsRef<Path>, config: Config) -> io::Result<Arc<BatchLog>> {
        let records = DiskRecords::open(directory.as_ref(), config.max_bytes)?;
        // After a power cut, no other node remembers what was broadcast and not saved. So each batch is saved at
        // once.
        let chain =
            BatchLog::new(Arc::new(records), None, Config { save_interval: Duration::ZERO, ..config });
        chain.keep_bookmark(directory.as_ref())?;
        Ok(chain)
    }

    /// The log for the one reader that saving waits for, so that it never misses more than the log keeps.
    pub fn paced(self: &Arc<Self>) -> Arc<dyn Log> {
        Arc::new(PacedLog(self.clone()))
    }

    pub(crate) fn pace(&self) -> MutexGuard<'_, Pace> {
        self.0.pace.lock()
    }

    /// The failure that has lately kept this process from reading or saving the log, if there is one.
    pub fn outage(&self) -> Option<Outage> {
        self.0.outage.lock().clone().filter(|(at, _)| at.elapsed() < OUTAGE_MEMORY).map(|(_, outage)| outage)
    }

    /// Makes an ingester record in this directory how far the broadcasts have come, and loads what it recorded
    /// before.
    pub fn keep_bookmark(&self, directory: &Path) -> io::Result<()> {
        let (bookmark, found) = Bookmark::open(directory)?;
        if let Some((tip, is_memory)) = found {
            self.0.heard.send_modify(|heard| {
                heard.note(tip);
                heard.remembered = is_memory.then_some(tip.epoch);
            });
        }
        self.0.bookmark.get_or_init(|| bookmark);
        Ok(())
    }
}

async fn listen(
    mut messages: BoxStream<'static, Bytes>,
    own_id: u64,
    heard: watch::Sender<RecentBroadcasts>,
    keepalives: Arc<AtomicU64>,
    bookmark: Arc<OnceLock<Bookmark>>,
) {
    let mut assembler = Assembler::default();
    let mut take = |broadcast| {
        match broadcast {
            Broadcast::Pulse { sender } | Broadcast::Envelopes { sender, .. } if sender == own_id => {}
            Broadcast::Pulse { .. } => _ = keepalives.fetch_add(1, Ordering::Relaxed),
            Broadcast::Forked(epoch) => heard.send_modify(|heard| heard.forked = Some(epoch)),
            Broadcast::Envelopes { tip, part, .. } => {
                let mut envelopes: Result<Vec<Envelope>, _> =
                    assembler.push(&part).map(Option::unwrap_or_default);
                heard.send_modify(|heard| {
                    heard.note(tip);
                    let envelopes = envelopes.iter_mut().flat_map(std::mem::take);
                    envelopes.for_each(|envelope| heard.push(Arrival::new(envelope, None)));
                });
                if let Some(bookmark) = bookmark.get() {
                    let furthest = heard.borrow().tip(tip.epoch);
                    bookmark.write(furthest.unwrap_or(tip));
                }
                envelopes?;
            }
            Broadcast::Repair(part) => {
                let envelopes: Vec<Envelope> = Assembler::default().push(&part)?.unwrap_or_default();
                heard.send_modify(|heard| heard.repairs.add(&envelopes));
            }
        }
        Ok(())
    };
    let mut unreadable = 0u64;
    while let Some(message) = messages.next().await {
        if let Err(error) = unseal(&message).and_then(&mut take) {
            // A leader whose broadcasts this build cannot read is still at work, so it must not be evicted.
            keepalives.fetch_add((error != DecodeError::Damaged).into(), Ordering::Relaxed);
            if unreadable.is_multiple_of(1024) {
                tracing::error!(%error, "cannot read a broadcast");
            }
            unreadable += 1;
        }
    }
}

#[async_trait]
impl Log for BatchLog {
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
        let next = |mut follower: Follower| async move { Some((follower.next().await, follower)) };
        stream::unfold(Follower::new(self.0.clone(), from), next).boxed()
    }

    fn before(&self, place: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        replay::before(self.0.records.clone(), place).try_flatten_stream().boxed()
    }

    fn newest(&self, epoch: Epoch) -> Option<Position> {
        self.0.heard.borrow().latest().filter(|tip| tip.epoch == epoch).map(|tip| tip.to.frontier())
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        let Some((epoch, server)) = self.current_writer().await? else { return Ok(None) };
        if self.0.followed.lock().is_some_and(|followed| followed.0 == epoch && followed.1 != server) {
            return Err(Outage::Stale.into());
        }
        Ok(Some(epoch))
    }
}

#[async_trait]
impl LogWriter for BatchLog {
    async fn tail(&self) -> Result<LogEnd, LogError> {
        let end = LastEnd::read(&self.0, ReadCatalog::Always).await?;
        Ok(end.with_broadcasts(&self.0.heard.borrow()))
    }

    fn remembered_tail(&self) -> Option<(LogEnd, Instant)> {
        let end = self.0.last_end.lock().clone().filter(|end| end.at.elapsed() < last_end::MAX_AGE)?;
        let at = end.at;
        Some((end.with_broadcasts(&self.0.heard.borrow()), at))
    }

    async fn refresh_tail(&self) -> Result<(), LogError> {
        LastEnd::read(&self.0, ReadCatalog::IfChanged).await.map(drop)
    }

    async fn current_writer(&self) -> Result<Option<(Epoch, SourceServer)>, LogError> {
        let records = self.0.records.clone();
        let read = async move {
            let (_, summary) = replay::end(&*records, Freshness::Latest).await?;
            Ok(summary.map(|summary| (summary.tip.epoch, summary.server)))
        };
        self.0.current_writer.get(read).await
    }

    fn set_claim(&self, addresses: Vec<u64>, deployment: Option<u64>) {
        *self.0.claimant.lock() = Claimant { addresses, deployment };
    }

    async fn begin_epoch(
        &self,
        revision: u64,
        source: String,
        server: SourceServer,
        anchor: Anchor,
    ) -> Result<SavedLog, LogError> {
        let (_, previous) = replay::end(&*self.0.records, Freshness::Latest).await?;
        let saved_number = previous.map_or(0, |summary| summary.tip.epoch.number);
        let number = saved_number.max(self.0.heard.borrow().highest_epoch_number()).wrapping_add(1);
        let epoch = Epoch { number, nonce: xxh3_64_with_seed(&seal(&(number, anchor)), self.0.config.seed) };
        let tip = Tip { epoch, to: Mark::whole(anchor.position), anchor };
        let (catalog, addresses, former_addresses, deployment, clock) = Default::default();
        let summary = Summary {
            tip,
            source: source.clone(),
            server,
            catalog,
            addresses,
            former_addresses,
            deployment,
            clock,
        };
        let summary = summary.claimed_by(&self.0.claimant.lock());
        let mut end = End { sequence: revision, summary: summary.clone() };
        end.append_summary(&*self.0.records, summary).await?;
        let checkpoint = Checkpoint { epoch, position: anchor.position, catalog: Arc::default() };
        Ok(SavedLog {
            checkpoint,
            clock,
            source,
            server,
            anchor,
            broadcast: anchor.position,
            was_heard: true,
        })
    }

    async fn change_server(&self, revision: u64, server: SourceServer) -> Result<(), LogError> {
        let records = &*self.0.records;
        let (sequence, summary) = replay::end(records, Freshness::Latest).await?;
        let summary = summary.filter(|_| sequence == revision);
        let summary = summary.ok_or(LogError::Superseded(Conflict::LostRace))?;
        let changed = Summary { server, ..summary.clone() }.claimed_by(&self.0.claimant.lock());
        End { sequence, summary }.append_summary(records, changed).await
    }

    fn resume(&self, saved: &SavedLog, source_head: Position) -> Box<dyn Publisher> {
        // An epoch that this process has not read is one that it has just begun.
        let read_at = self.0.last_end.lock().as_ref().and_then(|end| end.time_of(saved.checkpoint.epoch));
        Box::new(BatchPublisher::start(
            self.0.clone(),
            saved,
            source_head,
            read_at.unwrap_or_else(Instant::now),
        ))
    }

    fn send_keepalive(&self) {
        if let Some(network) = &self.0.network {
            network.broadcast(seal(&Broadcast::Pulse { sender: self.0.id() }));
        }
    }

    fn keepalives_heard(&self) -> u64 {
        self.0.keepalives.load(Ordering::Relaxed)
    }

    fn batches_heard(&self) -> u64 {
        self.0.heard.borrow().count()
    }
}
