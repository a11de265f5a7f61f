//! The log, as its readers and its one writer see it.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use serde::{Deserialize, Serialize};
use sv_model::{Batch, Catalog, Checkpoint, DecodeError, Epoch, Mark, Position, Transaction, Xid};

use crate::Outage;

#[derive(Clone, Debug)]
pub enum LogEvent {
    /// Forget everything and start from here: the reader is new, the epoch changed, or it missed more
    /// than the log keeps.
    Start(Checkpoint),
    /// Begins exactly where the last event ended. While ingest hears from the source, one arrives at
    /// least twice a second, so silence means that the reader is cut off.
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
    #[error("another epoch has begun")]
    NewEpoch,
    #[error("the saved log has been emptied or damaged")]
    Emptied,
    #[error("the saved log has lost its end")]
    Truncated,
    #[error("the task that saves the log has stopped")]
    WriterStopped,
}

/// How far a reader has come, and by which history.
#[derive(Clone, Debug)]
pub struct ResumePoint {
    pub epoch: Epoch,
    pub mark: Mark,
    /// The last one that the reader was given. Its lineage names the history.
    pub catalog: Arc<Catalog>,
    /// The last transaction at or before the mark, if the reader knows it.
    pub last: Option<Anchor>,
}

impl ResumePoint {
    /// The place of a reader that has been given no catalog and no transaction.
    pub fn new(epoch: Epoch, mark: Mark) -> ResumePoint {
        ResumePoint { epoch, mark, catalog: Arc::default(), last: None }
    }
}

#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// An endless stream without gaps or overlap. It resumes after `from` if it can, and otherwise opens
    /// with a [`LogEvent::Start`]: of a new epoch from its beginning, or else near the head. A slow reader delays nobody else.
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent>;

    /// A stretch of the saved log that leads up to a place, oldest first. It may have holes, and is empty if
    /// nothing from before there is kept. Asking again from where it began gives one that is twice as long.
    fn before(&self, _: ResumePoint) -> BoxStream<'static, Result<Batch, LogError>> {
        Box::pin(stream::empty())
    }

    /// Asks the authority, since this node may not have heard of the newest epoch yet.
    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError>;
}

/// One small value that is saved beside the log.
#[async_trait]
pub trait Register: Send + Sync + 'static {
    /// The authority's revision and value, which at first are zero and empty.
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

/// Where a new leader takes over.
#[derive(Clone, Debug, PartialEq)]
pub struct SavedLog {
    /// The log is durable up to here.
    pub checkpoint: Checkpoint,
    /// What the source called itself when the epoch began.
    pub source: String,
    /// The newest transaction that is known to have been broadcast, durable or not.
    pub anchor: Anchor,
    /// Readers may have been told that nothing committed after the anchor, up to here.
    pub broadcast: Position,
    /// Whether this ingester has heard the epoch being broadcast since its machine started. If not, all of the
    /// above is from a disk, which may have been put back.
    pub was_heard: bool,
}

impl SavedLog {
    /// A restore to any earlier position would keep the anchor from streaming again. One to here or later
    /// would not, even if that is behind the checkpoint.
    pub fn proven_through(&self) -> Position {
        self.checkpoint.position.min(self.anchor.position)
    }
}

/// The end of the durable log.
#[derive(Clone, Debug, PartialEq)]
pub struct LogEnd {
    /// Changes with every write.
    pub revision: u64,
    /// `None` if the log is empty, or has lost so much that only a new epoch will do.
    pub saved: Option<SavedLog>,
}

#[async_trait]
pub trait LogWriter: Send + Sync + 'static {
    async fn tail(&self) -> Result<LogEnd, LogError>;

    /// Numbers a new epoch by compare-and-swap: it fails unless the log is still at `revision`. The epoch
    /// starts just after `anchor`, with an empty catalog.
    async fn begin_epoch(&self, revision: u64, source: String, anchor: Anchor) -> Result<SavedLog, LogError>;

    /// Goes on from the checkpoint. What is not yet durable when the result is dropped may never be.
    /// `source_head` is where the source's log ends now, which no reader is past unless the source was restored.
    fn resume(&self, saved: &SavedLog, source_head: Position) -> Box<dyn Publisher>;

    /// Tells the other ingesters that this one is at work, even if it has nothing to publish yet.
    fn send_keepalive(&self);

    /// How many keepalives have come from the others.
    fn keepalives_heard(&self) -> u64;
}

#[async_trait]
pub trait Publisher: Send + Sync {
    /// Broadcasts the batch at once, and saves it alongside, waiting out any outage.
    fn publish(&mut self, batch: Arc<Batch>);

    /// The size of what is not durable yet. It is for the caller to bound.
    fn backlog_bytes(&self) -> usize;

    /// Waits until more is durable, and returns the position through which the source may forget its
    /// log. That is always before the anchor that a successor would find. Safe to cancel.
    async fn released(&mut self) -> Result<Position, LogError>;
}
