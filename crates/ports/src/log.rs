//! The log, as its readers and its one writer see it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use serde::{Deserialize, Serialize};
use sv_model::{Batch, Catalog, Checkpoint, DecodeError, Epoch, Mark, Position, Transaction, Xid};
use tokio::time::Instant;

use crate::{Outage, SourceServer};

#[derive(Clone, Debug)]
pub enum LogEvent {
    /// The reader must forget what it has and start from this checkpoint. It is new, or the epoch has changed, or it
    /// has missed more than the log keeps.
    Start(Checkpoint),
    /// The batch begins exactly where the last event ended. While the source is alive, one arrives at least twice a
    /// second, so silence means that the reader is cut off.
    Batch(Arc<Batch>),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum LogError {
    #[error("the log is unavailable: {0}")]
    Unavailable(#[from] Outage),
    /// The writer must stop, and begin again from [`LogWriter::tail`].
    #[error("the log is not where this writer left it: {0}")]
    Superseded(Conflict),
}

impl From<DecodeError> for LogError {
    fn from(error: DecodeError) -> LogError {
        Outage::Misconfigured(error.to_string()).into()
    }
}

/// What a writer found in place of its own last record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    #[error("another record was written first")]
    LostRace,
    #[error("a reader was given another history by an earlier leader")]
    Forked,
    #[error("another leader has saved a transaction that the source lacks")]
    OtherHistory,
    #[error("another epoch has begun")]
    NewEpoch,
    #[error("a leader on another of the source's servers has taken the log over")]
    OtherServer,
    #[error("the saved log has been emptied or damaged")]
    Emptied,
    #[error("the saved log has lost its end")]
    Truncated,
    #[error("the task that saves the log has stopped")]
    WriterStopped,
}

/// How far a reader has followed the log, and in which history of the source.
#[derive(Clone, Debug)]
pub struct ResumePoint {
    pub epoch: Epoch,
    pub mark: Mark,
    /// The last catalog that the reader was given. Its lineage identifies the history.
    pub catalog: Arc<Catalog>,
    /// The last transaction at or before the mark, if the reader knows it.
    pub last: Option<Anchor>,
}

impl ResumePoint {
    /// For a reader that has been given no catalog and no transaction.
    pub fn new(epoch: Epoch, mark: Mark) -> ResumePoint {
        ResumePoint { epoch, mark, catalog: Arc::default(), last: None }
    }
}

#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// An endless stream without gaps or overlap. It resumes after `from` if it can. Otherwise it opens with a
    /// [`LogEvent::Start`], which is at the beginning of a new epoch or else near the end of the log. A slow reader
    /// delays no other.
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent>;

    /// Some saved batches that lead up to a point, oldest first. There may be gaps among them, and there are none if
    /// nothing from before the point is kept. Asking again from where they began gives about twice as many.
    fn before(&self, _: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        Box::pin(stream::empty())
    }

    /// The frontier of the latest broadcast that this process has received, if that is of the epoch. It only tells a
    /// reader how far behind it is.
    fn newest(&self, _: Epoch) -> Option<Position> {
        None
    }

    /// Reads the saved log, since this node may not have received a broadcast of the newest epoch yet. It fails while
    /// this process follows a leader whose server the saved log has replaced, since its history may be a dead one.
    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError>;
}

/// One small value that is saved beside the log, and changed by compare-and-swap.
#[async_trait]
pub trait Register: Send + Sync + 'static {
    /// The current revision and value. Before the first write they are zero and empty.
    async fn read(&self) -> Result<(u64, Bytes), LogError>;

    /// Fails with [`LogError::Superseded`] unless the value is still at `revision`.
    async fn swap(&self, revision: u64, value: Bytes) -> Result<(), LogError>;
}

/// A transaction that a source must stream again, unchanged, to prove that it continues the same history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub position: Position,
    pub xid: Xid,
    pub committed_at: i64,
}

impl Anchor {
    pub fn of(transaction: &Transaction) -> Anchor {
        let Transaction { position, xid, committed_at, .. } = *transaction;
        Anchor { position, xid, committed_at }
    }
}

/// What a new leader needs to take over.
#[derive(Clone, Debug, PartialEq)]
pub struct SavedLog {
    /// The log is durable up to here.
    pub checkpoint: Checkpoint,
    /// As it is at the checkpoint.
    pub clock: sv_model::Clock,
    /// How the source identified itself when the epoch began.
    pub source: String,
    /// Only a leader that follows this server can add to the saved log.
    pub server: SourceServer,
    /// The newest transaction that is known to have been broadcast, durable or not.
    pub anchor: Anchor,
    /// Readers may have been told that nothing committed after the anchor, up to here.
    pub broadcast: Position,
    /// Whether this ingester has received a broadcast of the epoch since its machine started. If not, all the other
    /// fields come from a disk, which may have been restored from a backup.
    pub was_heard: bool,
}

impl SavedLog {
    /// Streaming the anchor again proves that the source's history is intact up to here. A restore to an earlier
    /// position would remove the anchor. A restore to a later one would not, even if it is before the checkpoint.
    pub fn proven_through(&self) -> Position {
        self.checkpoint.position.min(self.anchor.position)
    }
}

/// The end of the durable log.
#[derive(Clone, Debug, PartialEq)]
pub struct LogEnd {
    /// It changes with every write.
    pub revision: u64,
    /// It is `None` if the log is empty, or has lost so much that a new epoch must begin.
    pub saved: Option<SavedLog>,
    /// [`SavedLog::source`] and [`SavedLog::server`], which are known even if the epoch must end.
    pub followed: Option<(String, SourceServer)>,
    /// The [addresses](crate::Source::addresses) that the last leader was given.
    pub addresses: Vec<u64>,
    /// Those that only earlier leaders of the epoch were given.
    pub former_addresses: Vec<u64>,
    /// The last leader's [deployment](crate::Source::deployment). Earlier releases recorded none.
    pub deployment: Option<u64>,
}

/// How often a standby calls [`LogWriter::refresh_tail`].
pub const TAIL_REFRESH_INTERVAL: Duration = Duration::from_millis(500);

/// Tells an ingester whether it or the leader is the one that is cut off.
pub trait Majority: std::fmt::Debug + Send + Sync + 'static {
    /// Whether this node still hears at least half of the nodes that it heard at that time.
    fn is_heard(&self, since: Instant) -> bool;

    /// Whether most of the other nodes have just said that they can call this node, and not the leader.
    fn reaches_only_standby(&self) -> bool {
        false
    }
}

#[async_trait]
pub trait LogWriter: Send + Sync + 'static {
    async fn tail(&self) -> Result<LogEnd, LogError>;

    /// The saved log as this process last read it, with all that has been broadcast since, and when that reading began.
    /// It is `None` if that was too long ago to lead from. A publisher that resumes from it counts its lease from then.
    fn remembered_tail(&self) -> Option<(LogEnd, Instant)>;

    /// Brings [`LogWriter::remembered_tail`] up to date, for less than [`LogWriter::tail`] costs.
    async fn refresh_tail(&self) -> Result<(), LogError>;

    /// The epoch and the server that the saved log names now. Any other leader has been replaced.
    async fn current_writer(&self) -> Result<Option<(Epoch, SourceServer)>, LogError>;

    /// Has this process record these as [`LogEnd::addresses`] and [`LogEnd::deployment`] whenever it leads.
    fn set_claim(&self, addresses: Vec<u64>, deployment: Option<u64>);

    /// Begins a new epoch, provided that the log is still at `revision`. The epoch starts just after `anchor`, with
    /// an empty catalog.
    async fn begin_epoch(
        &self,
        revision: u64,
        source: String,
        server: SourceServer,
        anchor: Anchor,
    ) -> Result<SavedLog, LogError>;

    /// Changes [`SavedLog::server`], provided that the log is still at `revision`. Every publisher of another server
    /// then fails before it has saved anything more.
    async fn change_server(&self, revision: u64, server: SourceServer) -> Result<(), LogError>;

    /// Starts to publish from the checkpoint. Whatever is not durable when the publisher is dropped may be lost.
    /// `source_head` is where the source's log ends now. No reader can be past that unless the source was restored.
    fn resume(&self, saved: &SavedLog, source_head: Position) -> Box<dyn Publisher>;

    /// Tells the other ingesters that this one is at work, even if it has nothing to publish yet.
    fn send_keepalive(&self);

    /// How many keepalives have come from other ingesters.
    fn keepalives_heard(&self) -> u64;

    /// How many batches this process has heard. Unlike keepalives, they show that a leader's source is alive.
    fn batches_heard(&self) -> u64;
}

#[async_trait]
pub trait Publisher: Send + Sync {
    /// Broadcasts the batch at once, and saves it in the background, for however long the saved log is unavailable.
    fn publish(&mut self, batch: Arc<Batch>);

    /// The size of the batches that are not durable yet. The caller must bound it.
    fn backlog_bytes(&self) -> usize;

    /// Whether the saved log has been out of reach for so long that a leader on another server may have taken it
    /// over. Meanwhile batches are not broadcast, and readers get them only once they have been saved.
    fn is_in_doubt(&self) -> bool;

    /// Waits until more is durable, and returns the position through which the source may discard its log. That is
    /// always before the anchor that the next leader would find. It is safe to cancel.
    async fn released(&mut self) -> Result<Position, LogError>;
}
