//! The serve role. This file is its interface, ahead of the implementation.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use sv_log::{Epoch, Position, Row, Xid};
use sv_ports::{Cursor, Ingest, Log, Store};
use sv_query::{Plan, QueryError, Shape};

#[derive(Clone, Debug)]
pub struct Config {
    /// The rows in one page of a first sync or a catch-up.
    pub page_bytes: usize,
    /// All views together. At the bound, new subscriptions are refused.
    pub view_bytes: usize,
    pub max_subscriptions: usize,
    /// How long a subscription outlives its last client.
    pub linger: Duration,
    /// How long the store keeps history. Arrangements in use are renewed well within it.
    pub retention: Duration,
    /// After this long without a batch, the node takes itself to be cut off from the log.
    pub silence: Duration,
}

impl Default for Config {
    fn default() -> Config {
        todo!()
    }
}

/// Why there is no answer, by what the client should do next.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// Change the request.
    #[error(transparent)]
    Invalid(#[from] QueryError),
    /// Start again from nothing. The reason is a short label, fit for a metric.
    #[error("must refetch: {0}")]
    Refetch(&'static str),
    /// Try again, here or elsewhere.
    #[error("{0}")]
    Unavailable(String),
}

#[derive(Clone, Debug)]
pub struct Status {
    pub epoch: Option<Epoch>,
    pub frontier: Position,
    /// The source's commit time of the newest transaction, in microseconds since 1970.
    pub committed_at: i64,
    pub subscriptions: usize,
    pub view_bytes: usize,
}

#[derive(Clone)]
pub struct Serve {}

impl Serve {
    /// Spawns the task that follows the log. It ends when the last clone is dropped.
    pub fn start(
        _config: Config,
        _log: Arc<dyn Log>,
        _store: Arc<dyn Store>,
        _ingest: Arc<dyn Ingest>,
    ) -> Serve {
        todo!()
    }

    /// `Err` with the reason while the node is starting or cut off from the log.
    pub fn health(&self) -> Result<(), Refusal> {
        todo!()
    }

    pub fn status(&self) -> Status {
        todo!()
    }

    /// Waits until this node has reached a position that a client brought. Call it before `subscribe`,
    /// so that a lagging node does not judge a handle by an older catalog. A dead epoch is a refetch, a
    /// position beyond the source's log is invalid, and a node that stays behind is unavailable.
    pub async fn reach(&self, _epoch: Epoch, _position: Position) -> Result<(), Refusal> {
        todo!()
    }

    /// Finds or makes the subscription, joining tables and beginning arrangements as needed.
    pub async fn subscribe(&self, _shape: &Shape) -> Result<Subscription, Refusal> {
        todo!()
    }
}

/// What a handle must carry. If any of it differs from what a client brought, its rows are no good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub epoch: Epoch,
    /// [`sv_query::Query::hash`]. A handle with another belongs to another query.
    pub query: u64,
    /// Changes with a migration that matters to the query, a `TRUNCATE`, or the shape's deletion.
    pub version: u64,
    /// The position at which this version began.
    pub since: Position,
}

/// A client's reference to a subscription, which all clients of one query share.
#[derive(Clone)]
pub struct Subscription {}

impl Subscription {
    pub fn plan(&self) -> &Arc<Plan> {
        todo!()
    }

    pub fn identity(&self) -> Identity {
        todo!()
    }

    /// The node's frontier, from which a first sync or `offset=now` can start.
    pub fn head(&self) -> Position {
        todo!()
    }

    /// One page of the rows at a position. The order depends on the query alone, so any node can go on
    /// from `after`, which it treats as untrusted. A page may be empty and still have `more`.
    pub async fn first_sync(&self, _at: Position, _after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        todo!()
    }

    /// The changes after a position.
    pub fn follow(&self, _after: Position) -> Feed {
        todo!()
    }
}

pub struct SyncPage {
    pub rows: Vec<Row>,
    pub more: Option<Cursor>,
}

/// One client's place in a subscription's stream. It pins nothing while the client is not reading.
pub struct Feed {}

impl Feed {
    /// Returns at once while there is anything to catch up on, and in any case until it has returned a
    /// chunk that is `current`. After that it waits for changes. It is cancel-safe. An error ends the feed.
    pub async fn next(&mut self) -> Result<Chunk, Refusal> {
        todo!()
    }

    /// Like `next`, but never waits for changes: an idle feed gives an empty chunk at the node's frontier.
    /// It fails if the node is cut off from the log.
    pub async fn now(&mut self) -> Result<Chunk, Refusal> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Chunk {
    /// In log order.
    pub events: Arc<[Event]>,
    /// With these events the client has everything up to here. `None` means that the chunk ends inside a
    /// large transaction, so the response must go on. The chunk that finishes it may have no events.
    pub through: Option<Position>,
    /// Whether the client has caught up with the node. It implies `through`.
    pub current: bool,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub candidate: Arc<Candidate>,
}

/// An insert sends the candidate's `after`, a delete its `before`, and an update is made from both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert,
    Update,
    Delete,
}

/// A row that a transaction changed or may have moved. The subscriptions of one plan share it.
#[derive(Debug)]
pub struct Candidate {
    pub position: Position,
    pub xid: Xid,
    pub before: Option<Row>,
    pub after: Option<Row>,
    /// For the protocol to encode the row once, indexed by `Operation as usize`.
    pub encoded: [OnceLock<Box<[u8]>>; 3],
}
