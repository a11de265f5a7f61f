//! The serve role. It keeps nothing that matters: a subscription's stream is a function of its query and
//! the log, and there are two ways to compute it.
//!
//! - `catch_up` *pulls* any stretch of it from the store's history. It is always right, at any size.
//! - `live` has routing *push* each batch to the subscriptions that it concerns. It is only a short cut,
//!   and whenever something is unusual it drops the subscription, whose clients then pull.
//!
//! Both end in the same decision, and leave their events in the subscription's short `tail`. A client is
//! a [`Feed`]: a position, and nothing else. `hearing` decides whether it would be better off on another node.

mod admission;
mod catch_up;
mod delays;
mod event;
mod feed;
mod first_sync;
mod follower;
mod hearing;
mod held;
mod live;
mod load;
mod moved;
mod node;
mod pulled;
mod rolled;
mod route;
mod snapshot;
mod state;
mod subscription;
mod tail;
mod upkeep;

use std::time::Duration;

pub use admission::{Handle, Received, Rejection, Resumption, admit};
pub use event::{Candidate, Chunk, Event};
pub use feed::Feed;
pub use first_sync::SyncPage;
pub use node::{Serve, Status};
pub use snapshot::Snapshot;
pub use subscription::{Identity, Subscription};
pub use sv_engine::Operation;
use sv_ports::{IngestError, LogError, Outage};
use sv_query::QueryError;

#[derive(Clone, Debug)]
pub struct Config {
    /// The rows in one page of a first sync or a catch-up.
    pub page_bytes: usize,
    /// All views together. At the bound no more are loaded, and their history may take a quarter of it.
    /// Subscriptions' constants may take half as much again.
    pub view_bytes: usize,
    /// Recent events, and likewise the rows of moves under way. Past the bound clients pull instead.
    pub buffer_bytes: usize,
    pub max_subscriptions: usize,
    /// How long a subscription outlives its last client.
    pub linger: Duration,
    /// How long views keep their history, and how long a hold may keep them from trimming it. A live
    /// client waits for the store for one lease in a move, and for two more in the pull that follows.
    pub lease: Duration,
    /// How long the store keeps history. Arrangements in use are renewed well within it.
    pub retention: Duration,
    /// After this long without a batch, the node takes itself to be cut off from the log. Its clients stay
    /// while the store hears nothing either, and this much longer.
    pub silence: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            page_bytes: 1 << 20,
            view_bytes: 2 << 30,
            buffer_bytes: 64 << 20,
            max_subscriptions: 1_000_000,
            linger: Duration::from_secs(60),
            lease: Duration::from_secs(30),
            retention: Duration::from_secs(24 * 3600),
            silence: Duration::from_secs(6),
        }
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
    /// Try again, here or elsewhere. The text is a constant, so that it cannot show a client the name of a role,
    /// a host or a file.
    #[error("{0}")]
    Unavailable(&'static str),
}

impl Refusal {
    fn invalid(parameter: &'static str, message: impl Into<String>) -> Refusal {
        Refusal::Invalid(QueryError { parameter, message: message.into() })
    }

    fn unavailable(reason: &'static str) -> Refusal {
        Refusal::Unavailable(reason)
    }
}

impl From<IngestError> for Refusal {
    fn from(error: IngestError) -> Refusal {
        match error {
            IngestError::Invalid(message) => Refusal::invalid("table", message),
            IngestError::Unavailable(outage) => outage.into(),
            IngestError::NotLeader => Outage::NoLeader.into(),
        }
    }
}

impl From<LogError> for Refusal {
    fn from(error: LogError) -> Refusal {
        Outage::Log(error.to_string()).into()
    }
}

impl From<Outage> for Refusal {
    fn from(outage: Outage) -> Refusal {
        tracing::debug!(%outage, "refusing a request");
        Refusal::Unavailable(outage.summary())
    }
}
