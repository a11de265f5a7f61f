//! The log, as its readers and its one writer see it.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use sv_log::{Batch, Checkpoint, Epoch, Mark, Position, Xid};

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
    Unavailable(String),
    /// The writer must stop, and begin again from [`LogWriter::saved`].
    #[error("the log is not where this writer left it: {0}")]
    Superseded(String),
}

#[async_trait]
pub trait Log: Send + Sync + 'static {
    /// An endless stream without gaps or overlap. It resumes after `from` if it can, and otherwise opens
    /// with a [`LogEvent::Start`] near the head. A slow reader delays nobody else.
    fn follow(&self, from: Option<(Epoch, Mark)>) -> BoxStream<'static, LogEvent>;

    /// Asks the authority, since this node may not have heard of the newest epoch yet.
    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError>;
}

/// A transaction that a source must stream again, unchanged, to prove that it continues the same history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub position: Position,
    pub xid: Xid,
    pub committed_at: i64,
}

/// Where a new leader takes over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    /// The log is durable and unbroken up to here.
    pub checkpoint: Checkpoint,
    /// What the source called itself when the epoch began.
    pub source: String,
    /// The newest transaction that is known to have been broadcast, durable or not.
    pub anchor: Option<Anchor>,
}

#[async_trait]
pub trait LogWriter: Send + Sync + 'static {
    /// `None` if the log is empty, or has lost so much that only a new epoch will do.
    async fn saved(&self) -> Result<Option<Saved>, LogError>;

    /// Numbers a new epoch by compare-and-swap. It starts at `position` with an empty catalog.
    async fn begin_epoch(&self, source: String, position: Position) -> Result<Saved, LogError>;

    /// Broadcasts the batch before it returns. The future resolves once this batch and all before it
    /// are durable, and waits out an outage. The caller bounds how much is outstanding.
    fn publish(&self, batch: Arc<Batch>) -> BoxFuture<'static, Result<(), LogError>>;
}
