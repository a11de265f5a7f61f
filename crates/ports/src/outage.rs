//! Why a valid request cannot be answered at the moment.

use serde::{Deserialize, Serialize};
use sv_model::TableName;

/// A failure that is not the client's fault. The caller's next move is always to try again later.
///
/// It has two texts. `Display` is for the operator, and may name roles, hosts and files. A client is given
/// only [`Outage::summary`], which is a constant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Outage {
    /// It lasts until an operator changes something, such as a password or a grant. The text has the fix.
    #[error("{0}")]
    Misconfigured(String),
    /// The database is unreachable, or failed a statement.
    #[error("{0}")]
    Source(String),
    /// The database is connected and answers, but its commits are held up, as behind a very large transaction.
    #[error("{0}")]
    Delayed(String),
    /// The saved log is unreachable, or failed a request.
    #[error("{0}")]
    Log(String),
    /// Another node is unreachable, or its reply makes no sense.
    #[error("{0}")]
    Peer(String),
    /// This node's disk failed.
    #[error("{0}")]
    Disk(String),
    #[error("no ingest node leads")]
    NoLeader,
    #[error("{0} is locked by a long transaction")]
    TableLocked(TableName),
    #[error("too many requests are waiting for the database")]
    Overloaded,
    /// The position that the request names did not arrive in time.
    #[error("the log has not reached that position")]
    Behind,
    /// The request was made for an epoch, an incarnation, a schema version or an arrangement that is not the
    /// current one.
    #[error("the database or its schema changed during the request")]
    Stale,
    /// This store node does not have the shard or the rows, or its disk is not open.
    #[error("the store node does not have those rows")]
    NotResident,
    /// The caller went away, or did not take its rows in time.
    #[error("the rows were not read in time")]
    Abandoned,
    /// The leader has ended its session with the database on purpose, and nothing has failed.
    #[error("{0}")]
    Reconnecting(String),
}

impl Outage {
    /// What a client is told.
    pub fn summary(&self) -> &'static str {
        match self {
            Outage::Misconfigured(_) | Outage::Source(_) | Outage::NoLeader | Outage::Reconnecting(_) => {
                "the database is unavailable"
            }
            Outage::Delayed(_) => "changes from the database are delayed",
            Outage::Log(_) => "the log is unavailable",
            Outage::Peer(_) => "another node is unavailable",
            Outage::Disk(_) | Outage::NotResident | Outage::Abandoned => "the store is unavailable",
            Outage::TableLocked(_) => "the table is locked by a long transaction",
            Outage::Overloaded => "too many requests are waiting for the database",
            Outage::Behind => "this node or its store is behind the log",
            Outage::Stale => "the database or its schema changed during the request",
        }
    }
}
