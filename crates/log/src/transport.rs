//! The two services that the log is built on: durable records, and unreliable messages between processes.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use sv_ports::LogError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// Any replica may answer, even one that is behind. This works while NATS is electing a leader.
    Any,
    /// Only the stream's leader may answer, so a record that is not found is really gone.
    Latest,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    /// Sequence numbers start at one.
    pub sequence: u64,
    pub bytes: Bytes,
}

/// A durable sequence of records, which drops its oldest when it is full. Every call returns within a
/// few seconds.
#[async_trait]
pub trait Records: Send + Sync + 'static {
    fn max_record_bytes(&self) -> usize;

    /// Returns the record's sequence once it is durable, or [`LogError::Superseded`] unless the last
    /// record is `after` (zero for none). After any other error, it may or may not have been written.
    async fn append(&self, after: u64, record: Bytes) -> Result<u64, LogError>;

    async fn last(&self, freshness: Freshness) -> Result<Option<Stored>, LogError>;

    /// The first record at or after `sequence`.
    async fn first_from(&self, sequence: u64, freshness: Freshness) -> Result<Option<Stored>, LogError>;

    /// Allows the records before `sequence` to be dropped.
    async fn trim(&self, sequence: u64) -> Result<(), LogError>;

    /// The name of the replica that answers with [`Freshness::Latest`], if another could take its place.
    async fn replaceable_leader(&self) -> Result<Option<String>, LogError> {
        Ok(None)
    }

    /// Has another replica lead.
    async fn replace_leader(&self) -> Result<(), LogError> {
        Ok(())
    }
}

pub type Answerer = Box<dyn Fn(&[u8]) -> Bytes + Send + Sync>;

/// Messages between processes, with no guarantees.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    fn max_message_bytes(&self) -> usize;

    /// Sends to every process. It never waits, and drops a message that cannot be sent.
    fn broadcast(&self, message: Bytes);

    fn listen(&self) -> BoxStream<'static, Bytes>;

    /// Sends a request to whichever process is in [`Network::answer`]. If there is none, it may never return.
    async fn ask(&self, question: Bytes) -> Option<Bytes>;

    /// Answers requests until the future is dropped.
    fn answer(&self, answerer: Answerer) -> BoxFuture<'static, ()>;
}
