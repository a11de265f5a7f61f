//! What the other roles may ask of the leading ingester.

use async_trait::async_trait;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, ColumnId, Key, KeyScan, Position, Priority, Row, ScannedKeys, ShapesVersion, SourceHistory,
    Table, TableId, TableName, Xid,
};

use crate::{Health, Outage};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum IngestError {
    /// The request is at fault, so asking again will not help. The message is for the client.
    #[error("{0}")]
    Invalid(String),
    #[error(transparent)]
    Unavailable(#[from] Outage),
    /// The caller should ask another ingester.
    #[error("this ingester does not lead")]
    NotLeader,
}

impl IngestError {
    pub(crate) fn no_snapshots() -> IngestError {
        IngestError::Invalid("this source has no snapshots".into())
    }

    pub(crate) fn no_descriptions() -> IngestError {
        Outage::Source("it describes only the tables that have joined".into()).into()
    }

    pub(crate) fn no_collations() -> IngestError {
        IngestError::Invalid("this source orders text only by its bytes".into())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FillRequest {
    /// Only the source's present history can be read.
    pub history: SourceHistory,
    pub arrangement: Arrangement,
    pub keys: Vec<Key>,
    pub priority: Priority,
}

impl FillRequest {
    /// How many keys one request should have at most, if they are not plain values. Postgres has to be given a test for
    /// each such key, and whenever it checks a row again, as after a lossy bitmap, it tries every test.
    pub const MOST_DERIVED_KEYS: usize = 32;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FillPart {
    /// About a megabyte of rows of the requested groups, in no order. With none, it says that the read is advancing.
    Rows(Vec<Row>),
    /// The last part. A Postgres snapshot does not correspond to one position. Each row reflects every transaction up
    /// to `visible_through`, none after `watermark`, and any subset of those in between. Applying the changes after
    /// `visible_through` to them gives the exact groups at `watermark` or any later position.
    End { visible_through: Position, watermark: Position },
}

/// The rows must be discarded unless the stream reaches [`FillPart::End`].
pub type Fill = BoxStream<'static, Result<FillPart, IngestError>>;

/// Every transaction below `next` had ended, except those that were `running`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceSnapshot {
    pub next: Xid,
    /// The upper half of the full id that `next` is. It is `None` until ids have wrapped around.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wraparounds: Option<u32>,
    pub running: Vec<Xid>,
    /// None of those that had ended committed after this.
    pub position: Position,
}

/// The least average time between the new connections that [`Ingest::head_of_primary`] makes to each of the source's hosts.
pub const PRIMARY_CHECK_INTERVAL: std::time::Duration = std::time::Duration::from_millis(50);

/// The calls that change the catalog are idempotent. Each returns a position at which the change is in the catalog.
#[async_trait]
pub trait Ingest: Send + Sync + 'static {
    /// For a table that has joined already, it brings the unique keys up to date.
    async fn join(&self, table: TableName) -> Result<Position, IngestError>;

    /// Begins those of the arrangements that have not begun, and records that all of them are still in use.
    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError>;

    /// Records that queries use the columns, and restores any that are [omitted](sv_model::Column::is_omitted). None is
    /// omitted after the position that it returns, until they have gone unused for longer than the retention.
    async fn use_columns(&self, _columns: Vec<ColumnId>) -> Result<Position, IngestError> {
        Ok(Position::default())
    }

    /// Makes one shape's clients refetch, or with `None` those of every shape on the table.
    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError>;

    /// Puts a version of the named shapes in the catalog, unless that has a later one.
    async fn change_shapes(&self, _: ShapesVersion) -> Result<Position, IngestError> {
        Err(IngestError::Invalid("this source keeps no named shapes".into()))
    }

    /// The table as it would be if it joined now. It gives `Invalid` if the table could not join.
    async fn describe(&self, _: TableName) -> Result<Table, IngestError> {
        Err(IngestError::no_descriptions())
    }

    /// How the source sorts text in a collation. Only its present history can be asked about.
    async fn collation(
        &self,
        _history: SourceHistory,
        _id: CollationId,
    ) -> Result<CollationReport, IngestError> {
        Err(IngestError::no_collations())
    }

    /// The end of the source's log, which may be ahead of what has been streamed. It covers every commit that was
    /// visible at the call, and the leader broadcasts it as soon as it can.
    async fn head(&self) -> Result<Position, IngestError>;

    /// The end of the source's durable log, from a leader that has then found in the saved log that it has not been
    /// replaced. One on an old primary would give a position of another history.
    async fn confirmed_head(&self) -> Result<Position, IngestError> {
        self.head().await
    }

    /// The earliest and the latest time that the source's clock would show now, had it kept any setting that it has had
    /// within the past `age`. They are in microseconds since 1970, and are `None` if the source has no clock that runs.
    async fn clock_range(&self, _age: std::time::Duration) -> Result<Option<[i64; 2]>, IngestError> {
        Ok(None)
    }

    /// [`Ingest::head`], from a leader that has [confirmed](crate::SourceSession::confirm_primary) its primary since the call.
    /// It comes with its history, if the leader says that: a node that is still in another can be past the same position.
    async fn head_of_primary(&self) -> Result<(Position, Option<SourceHistory>), IngestError> {
        Ok((self.head().await?, None))
    }

    /// Which transactions have ended, as the source sees it now.
    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        Err(IngestError::no_snapshots())
    }

    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError>;

    /// It gives `Invalid` if the keys are not plain values, are too many, or take too long to find.
    async fn scan_keys(&self, _: KeyScan) -> Result<ScannedKeys, IngestError> {
        Err(IngestError::Invalid("this source cannot scan keys".into()))
    }

    /// Whether commits are reaching the log and rows can be read. It asks nothing of the source.
    async fn health(&self) -> Health {
        Health::default()
    }
}
