//! The database, as ingest sees it. Postgres implements this, and so do the simulation and the log producer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{fmt, io};

use async_trait::async_trait;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, ArrangementId, Catalog, Change, Column, ColumnId, ColumnStatistics, Epoch, Incarnation, Key,
    Position, ShapesVersion, Slot, Table, TableId, TableName,
};

use crate::{Anchor, Fill, IngestError, Outage, Priority, SavedLog, SourceHealth, SourceSnapshot};

/// Something that all nodes must agree on. It travels through the source's own log, so that every
/// ingester finds it at the same position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogEvent {
    /// From here on the table's changes are all streamed. Ingest fills in the schema versions.
    Joined(Table),
    /// The definition after a migration. It is ignored for a table that has not joined.
    Altered(Table, Rewritten),
    Truncated(TableId),
    /// The table was dropped, or can no longer be followed. It may join again.
    Left(TableId),
    Arranged(Vec<Arrangement>),
    Abandoned(Vec<ArrangementId>),
    /// It has a query's hash, or [`Table::EVERY_SHAPE`]. Earlier releases wrote `None`, which restarts the table.
    ShapeDeleted(TableId, Option<u64>),
    /// New statistics for some columns. They change access paths, and no result.
    Revised(Vec<(TableId, Slot, ColumnStatistics)>),
    /// These columns are [left out](Column::is_omitted) of the log from here on.
    Omitted(Vec<ColumnId>),
    Restored(Vec<ColumnId>),
    /// It changes nothing. An earlier release wrote it, so Postgres's log may still have one.
    SigningBegan,
    ShapesChanged(ShapesVersion),
    /// Sets [`sv_model::Catalog::zone`].
    ZoneChanged(Option<String>),
    /// Sets [`sv_model::Catalog::policies`].
    PoliciesChanged(Arc<sv_model::Policies>),
    /// It changes nothing. An earlier release's triggers wrote it, so Postgres's log may still have one.
    PoliciesTouched(Vec<u32>),
    /// [Sets](sv_model::Skews::set) the skew of the source's clock.
    SkewChanged {
        skew: i64,
        now: u32,
    },
    /// Sets [`sv_model::Catalog::terms_since`], unless it is set.
    TermsBegan(u32),
    /// Sets [`sv_model::Catalog::replicated`].
    ReplicatedChanged(BTreeSet<TableId>),
    /// Updates [`sv_model::Catalog::meanings`].
    NamesSeen(sv_model::NamesSeen),
}

/// What a migration changed without streaming it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rewritten {
    /// Often none.
    Columns(Vec<Slot>),
    Everything,
}

#[derive(Clone, Debug)]
pub enum SourceEvent {
    /// Every transaction that the source streams is reported, even one that holds only a watermark.
    Begin(Anchor),
    /// It comes just before the `Begin` of a transaction that was applied from another database, and has that one's time.
    Replicated,
    /// As it happened, with whole rows: not netted, and an update may change the primary key. The position is
    /// where in the log it was written, which can be long before its transaction commits.
    Change(Change, Position),
    CatalogEvent(CatalogEvent),
    /// All the changes of a large transaction, in place of its [`SourceEvent::Change`]s. Only its commit follows.
    Sorted(Arc<dyn SortedChanges>),
    Commit,
    /// Nothing more will come at or before this position. Sent between transactions, and at least twice
    /// a second while the source is idle but known to be alive.
    Progress(Position),
    /// What the source's clock said when it sent what follows, in the unit of [`Anchor::committed_at`]. It is sent
    /// between transactions, whenever the clock has moved by a good part of a second.
    Clock(i64),
    /// It may come anywhere, and concerns all that follows.
    Found(Finding),
}

/// Something that the source's log does not say. It enters the catalog with the next transaction. Two ingesters may find it
/// at different positions, so it may only make nodes refuse more, and must change no stream.
#[derive(Clone, Debug)]
pub enum Finding {
    /// The premises of imported shapes as they were at some time after the commits that follow, up to the next such finding.
    Policies(Arc<sv_model::PolicyStamps>),
    Unwatched(sv_model::UnwatchedCommits),
}

/// A transaction's changes, which the source has sorted while the transaction was in progress.
pub trait SortedChanges: fmt::Debug + Send + Sync {
    /// For each table, where in the log the first of its changes was written.
    fn first_writes(&self) -> &BTreeMap<TableId, Position>;

    /// The changes, a part at a time. They are in order of table and primary key, and then as they happened. They are
    /// not netted, but an update that changes the primary key is given as a delete and an insert.
    fn read(self: Arc<Self>) -> BoxStream<'static, io::Result<Vec<Change>>>;
}

/// Where an incarnation begins. It enters the catalog with the first transaction after that.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct IncarnationStart {
    /// The last position of the incarnation before.
    pub after: Position,
    pub incarnation: Incarnation,
}

/// What earlier leaders recorded in the source, so that a new one can tell whether the source was restarted or
/// restored. A restore rolls the record back too, so it always describes the history that the source has now.
#[derive(Default)]
pub struct RestartRecord {
    /// The incarnations of this epoch, in order. Those that the slot has passed may be missing.
    pub starts: Vec<IncarnationStart>,
    /// No leader broadcast anything of this history past here. A crash loses the record, and this is then the
    /// position of the crash, if the source can find it.
    pub broadcast_limit: Option<Position>,
    /// Whether the source has run without a stop since that limit was recorded.
    pub is_same_run: bool,
}

/// One run of one of the source's servers. A slot is a lock only on its own server, so after a promotion the old
/// primary and the new one can each have a leader. The saved log accepts only the server that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceServer {
    /// Postgres's timeline, which every promotion raises.
    pub timeline: u32,
    /// When the server started, in microseconds. It tells apart two servers that are on timelines of one number.
    pub started_at: i64,
}

/// What a source knows of how the server that it has opened is related to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kinship {
    /// The address that led to the other server now leads to this one, as after a restart or a change of DNS.
    SameAddress,
    /// The source's addresses include both.
    Replica,
    /// This one was a standby that copied the slot, which is still unused. It may have been promoted to serve as a copy.
    Promoted,
    Unknown,
}

/// What a standby sees of the stream that another ingester is reading.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct HeldStream {
    /// It differs for each stream.
    pub walsender: u64,
    /// The end of the source's log.
    pub head: Position,
    /// Whether the source was waiting, either for its reader or for more to send.
    pub is_idle: bool,
}

pub struct OpenedSource {
    /// Differs whenever the source knows that it is another history, as with another system id. The part
    /// before any comma names the database, and stays the same through a failover.
    pub identity: String,
    pub server: SourceServer,
    /// The stream holds every transaction after this position, which is at or behind what was last
    /// acknowledged. It is for ingest to drop what it has already published, and to notice a gap.
    pub start: Position,
    /// Several events at a time. Ingest broadcasts the commits of each item at once, so it is for the source to
    /// gather them at a [`Pace`](crate::Pace). An error, or the stream's end, ends the session.
    pub events: BoxStream<'static, Result<Vec<SourceEvent>, IngestError>>,
    pub session: Arc<dyn SourceSession>,
}

impl OpenedSource {
    pub fn is_same_database(&self, identity: &str) -> bool {
        database_of(&self.identity) == database_of(identity)
    }
}

/// The part of an [`OpenedSource::identity`] that names the database.
pub fn database_of(identity: &str) -> &str {
    identity.split_once(',').map_or(identity, |(database, _)| database)
}

#[async_trait]
pub trait Source: Send + Sync + 'static {
    /// Takes the slot, which is the leader lock: [`IngestError::NotLeader`] if another ingester has it.
    /// With `evict`, that ingester's stream is ended first, unless the previous call was refused because of another.
    /// Dropping the result gives the slot up.
    async fn open(&self, evict: bool) -> Result<OpenedSource, IngestError>;

    /// What [`OpenedSource::start`] would have been, when `open` last found that another ingester had the slot.
    fn held_slot_start(&self) -> Option<Position> {
        None
    }

    /// The stream from that slot, if the source can see it.
    fn held_stream(&self) -> Option<HeldStream> {
        None
    }

    /// The [database](database_of) of that slot, if the source can tell.
    fn held_slot_database(&self) -> Option<String> {
        None
    }

    /// Whether that slot was still held for this source's own last session, whose end the server has yet to notice.
    fn is_held_slot_own(&self) -> bool {
        false
    }

    /// How the server that `open` last reached is related to this one.
    fn kinship(&self, _: SourceServer) -> Kinship {
        Kinship::SameAddress
    }

    /// A hash of each address at which the operator has said that the database is.
    fn addresses(&self) -> Vec<u64> {
        Vec::new()
    }

    /// A hash of the nodes' secret. Nothing else tells a physical copy at its original's address from that original.
    fn deployment(&self) -> Option<u64> {
        None
    }

    /// Whether `open` chooses among several servers. If not, the operator has said which one is the primary.
    fn has_several_servers(&self) -> bool {
        false
    }

    /// What the source has lately observed of its open session, or of the attempt to open one.
    fn health(&self) -> SourceHealth {
        SourceHealth::default()
    }
}

#[async_trait]
pub trait SourceSession: Send + Sync + 'static {
    /// Tells the source which tables are followed: once before `events` is first polled, and again on
    /// every change. The source checks that they are still as described, and emits catalog events where not.
    fn follow(&self, catalog: Arc<Catalog>);

    /// Takes the place of the first call of `follow`, for a catalog that is the result of the log up to `position`. The
    /// stream may start long before that. Of the transactions up to there, the source need give only the anchors.
    fn resume(&self, catalog: Arc<Catalog>, _position: Position) {
        self.follow(catalog);
    }

    /// Lets the source forget its log up to and including `position`.
    fn acknowledge(&self, position: Position);

    /// Publishes the table and commits a [`CatalogEvent::Joined`].
    async fn join(&self, table: TableName) -> Result<(), IngestError>;

    /// Commits the catalog event to the source's log. With `None` it commits an empty transaction, as an anchor.
    async fn emit(&self, catalog_event: Option<CatalogEvent>) -> Result<(), IngestError>;

    /// Commits catalog events for what has changed, while nobody led, in what decides which queries are refused. From then
    /// on the source does so by itself.
    async fn announce_rules(&self) -> Result<(), IngestError> {
        Ok(())
    }

    /// The [`database_of`] the source's identity.
    fn database(&self) -> &str {
        ""
    }

    /// Whether the session that kept the shapes had none of this one's [addresses](Source::addresses), or was another
    /// [deployment](Source::deployment)'s. Nothing else tells a physical copy from its original.
    async fn were_shapes_kept_elsewhere(&self) -> Result<bool, IngestError> {
        Ok(false)
    }

    /// What was last given to [`SourceSession::keep_shapes`], by any session.
    async fn kept_shapes(&self) -> Result<Vec<Arc<ShapesVersion>>, IngestError> {
        Ok(Vec::new())
    }

    /// Stores the versions of the named shapes outside the source's log.
    async fn keep_shapes(&self, _: &[Arc<ShapesVersion>]) -> Result<(), IngestError> {
        Ok(())
    }

    /// Stores the time in the source's present history, at least until the slot has passed its transaction. Returns whether
    /// it did, and every standby that could be promoted has it.
    async fn keep_time(&self, _: ReplicatedTime) -> Result<bool, IngestError> {
        Ok(false)
    }

    /// What any session has given to [`SourceSession::keep_time`].
    async fn kept_times(&self) -> Result<Vec<ReplicatedTime>, IngestError> {
        Ok(Vec::new())
    }

    /// [`Ingest::describe`](crate::Ingest::describe).
    async fn describe(&self, _: TableName) -> Result<Table, IngestError> {
        Err(IngestError::no_descriptions())
    }

    /// The table's columns with their present indexes and statistics. A source that keeps none returns no columns.
    async fn statistics(&self, _table: TableId) -> Result<Vec<Column>, IngestError> {
        Ok(Vec::new())
    }

    /// Has the source sort the [sample](sv_model::collation::sample) in a collation.
    async fn collation(&self, _id: CollationId) -> Result<CollationReport, IngestError> {
        Err(IngestError::no_collations())
    }

    async fn head(&self) -> Result<Position, IngestError>;

    /// No transaction that is visible now committed after this. It is beyond [`SourceSession::head`] if the source makes
    /// commits visible before they are durable, and the stream may then not reach it until something else commits.
    async fn visible_head(&self) -> Result<Position, IngestError> {
        self.head().await
    }

    /// Fails if new connections show that another server has become the primary. The old one may have no sign of that.
    async fn confirm_primary(&self) -> Result<(), IngestError> {
        Ok(())
    }

    /// The time now, as in [`SourceEvent::Clock`], if the source has a clock that runs.
    async fn clock(&self) -> Result<Option<i64>, IngestError> {
        Ok(None)
    }

    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        Err(IngestError::no_snapshots())
    }

    async fn restart_record(&self, saved: &SavedLog) -> Result<RestartRecord, IngestError>;

    /// Commits an [`IncarnationStart`] with a name that no other history has. It fails if the slot has been lost.
    async fn begin_incarnation(&self, epoch: Epoch, after: Position) -> Result<Incarnation, IngestError>;

    /// Makes [`RestartRecord::broadcast_limit`] cover every event of this session, past and future. The leader calls
    /// it after it has verified the source, and before its first broadcast.
    async fn record_broadcast_limit(&self) -> Result<(), IngestError>;

    /// Reads groups through the bounded pool, once the priority has a turn there.
    async fn read(
        &self,
        table: Arc<Table>,
        arrangement: Arrangement,
        keys: KeysToRead<'_>,
        priority: Priority,
    ) -> Result<Fill, IngestError>;

    /// Reads at least one row for each key of the arrangement, which is plain. The rows need only the key's columns.
    async fn scan_keys(&self, _: Arc<Table>, _: Arrangement) -> Result<Fill, IngestError> {
        Err(IngestError::Invalid("this source cannot scan keys".into()))
    }
}

/// Names the groups of a read. The source calls it only when it has a connection, so that everybody who has asked
/// by then can share the read. It fails if nobody wants the rows any more.
pub type KeysToRead<'a> = Box<dyn FnOnce() -> Result<Vec<Key>, Outage> + Send + 'a>;

/// The time that the log gives a replicated transaction, which depends on the commits before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicatedTime {
    /// The transaction with its publisher's time.
    pub sent: Anchor,
    pub logged: i64,
    /// The time of the source's last own commit before it.
    pub last_local: i64,
}
