//! The store's one question: these groups at a position, or their changes between two.

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use sv_model::{Cursor, Epoch, Group, Incarnation, Lineage, Page, Position, Priority, Want};

use crate::{Health, Outage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub epoch: Epoch,
    /// The reader's. After a restore, it and the store may hold different histories for a moment.
    pub incarnation: Incarnation,
    /// Ascending and distinct, and no key has a NULL. There may be tens of thousands.
    #[serde(with = "sv_model::format::packed")]
    pub groups: Vec<Group>,
    pub want: Want,
    /// How far the reader has followed the log, if that is past what it wants. Old rows are made from new
    /// ones, so a column that was migrated since is wrong in them, and a reader must have heard of that.
    pub heard: Position,
    /// Only items after this one. Its group need not be among `groups`.
    pub after: Option<Cursor>,
    /// The page ends once its rows pass this size.
    pub limit_bytes: usize,
    pub priority: Priority,
}

impl Read {
    /// Whether all that the reader has heard and wants is part of this history.
    pub fn is_within(&self, lineage: &Lineage) -> bool {
        lineage.includes(self.incarnation, self.heard.max(self.want.span().1))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// The history is gone for good, so the reader must refetch. It is never said on a guess.
    #[error("the history does not reach back that far")]
    TooOld,
    /// The query is at fault, as when a group is beyond the size limit. The message is for the client.
    #[error("{0}")]
    Invalid(String),
    /// Try again. This includes another epoch, and a position that did not arrive in time.
    #[error(transparent)]
    Unavailable(#[from] Outage),
    /// The copies that answer lack the history, and a node that is away may have it. That can take as long
    /// as the cluster's patience, so the reader must not wait for it while it has a turn that others need.
    #[error("a store node that may have that history is away")]
    Awaited,
}

#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// A position that is too new is waited for. Nothing is ever rounded.
    async fn read(&self, read: Read) -> Result<Page, StoreError>;

    /// Whether any store node is following the log and answers.
    async fn health(&self) -> Health {
        Health::default()
    }

    /// Whether most store nodes, or else all ingesters, say that they hear nothing, and no store node hears the
    /// log. Then probably no serve node does.
    async fn is_log_silent(&self) -> bool {
        false
    }

    /// Whether store nodes say that they are up, and none of them answers. Another serve node may fare better.
    async fn is_out_of_reach(&self) -> bool {
        false
    }
}
