//! The two things that the log needs from the world.

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use sv_ports::LogError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// Any replica will do, even one that is behind. This works during an election.
    Any,
    /// Only the authority will do: a record that it lacks is gone.
    Latest,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Stored {
    /// Counts up from one.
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
}

pub type Answerer = Box<dyn Fn(&[u8]) -> Bytes + Send + Sync>;

/// Messages between processes, with no guarantees.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    fn max_message_bytes(&self) -> usize;

    /// Never waits: what cannot be sent is dropped.
    fn broadcast(&self, message: Bytes);

    fn listen(&self) -> BoxStream<'static, Bytes>;

    /// Asks whoever is answering. It may never return.
    async fn ask(&self, question: Bytes) -> Option<Bytes>;

    /// Answers questions until the future is dropped.
    fn answer(&self, answerer: Answerer) -> BoxFuture<'static, ()>;
}
