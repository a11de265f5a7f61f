//! The requests that a leader answers, and its periodic work.
//!
//! A request that changes the catalog commits a catalog event to the source, and waits until that has come back
//! through the stream and been broadcast. Everything here is given up when the leader loses the slot.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, ArrangementId, Catalog, Clock, ColumnId, ColumnStatistics, Epoch, Position, Slot,
    SourceHistory, Table, TableId, TableName,
};
use sv_ports::{
    CatalogEvent, IncarnationStart, IngestError, Outage, PRIMARY_CHECK_INTERVAL, SavedLog, SharedReading,
    SingleFlight, SourceServer, SourceSession, SourceSnapshot, watch,
};
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use crate::Config;
use crate::catalog_events::{MAX_DELETED_SHAPES, earliest_start};
use crate::fills::Fills;
use crate::incarnations::MISSING_ANCHORS;
use crate::named_shapes::KeptShapes;
use crate::omissions::Omissions;
use crate::published::Published;

/// How long a request waits for its commit to come back through the stream.
const BROADCAST_TIMEOUT: Duration = Duration::from_secs(30);
/// This many joins may start in each turn, which bounds what clients can make the source do by naming tables that
/// it lacks. A join does not keep its turn, since it may wait long for the application's transactions.
const JOINS_PER_TURN: usize = 4;
const JOIN_TURN: Duration = Duration::from_millis(20);
/// Refused requests may have a table's unique keys read this many times in a row, and then once in each interval.
const KEY_REVISIONS_AT_ONCE: u32 = 10;
const KEY_REVISION_INTERVAL: Duration = Duration::from_secs(1);
/// A join has nearly always come back through the stream after this long.
const USUAL_JOIN_DELAY: Duration = Duration::from_millis(100);
/// After this long without progress, the leader reports that it is not delivering.
const STANDSTILL: Duration = Duration::from_millis(1500);
const HEAD_INTERVAL: Duration = Duration::from_millis(10);
/// New streams wait for the visible head, so it is read more often than that while fewer nodes than this want it.
const HEAD_CROWD: u32 = 10;
/// People sign in in waves, and the requests of one screen come a moment apart. So the interval holds only on average, over
/// half a minute.
const PRIMARY_CHECK_BURST: u32 = 600;
/// The stream has this long to reach a head by itself.
const HEAD_PATIENCE: Duration = Duration::from_millis(500);
/// The same for the visible head.
const VISIBLE_HEAD_PATIENCE: Duration = Duration::from_millis(15);

#[derive(Default)]
struct Usage {
    /// When each arrangement was last asked for. One that a new leader inherits counts as used when the leader
    /// first checks.
    last_used: BTreeMap<ArrangementId, Instant>,
    /// The arrangements whose `Abandoned` event is still on its way through the source. A request for one must
    /// wait, and then begin it again.
    abandoning: BTreeSet<ArrangementId>,
}

/// One ingester's period as the leader.
pub struct Leadership {
    pub epoch: Epoch,
    pub server: SourceServer,
    /// Where the source's present incarnation begins, if the log had not passed it when this leader
    /// started.
    last_start: Option<IncarnationStart>,
    pub session: Arc<dyn SourceSession>,
    pub fills: Mutex<Fills>,
    pub has_fills: tokio::sync::Notify,
    pub omissions: Omissions,
    pub shapes: KeptShapes,
    config: Arc<Config>,
    pub(crate) published: watch::Receiver<Published>,
    flush_through: watch::Sender<Position>,
    joins: SingleFlight<TableName, Result<Position, IngestError>>,
    key_revisions: SingleFlight<TableId, Result<Position, IngestError>>,
    /// Each revision of a table's keys puts its time off by an interval.
    keys_revised_until: Mutex<BTreeMap<TableId, Instant>>,
    joining: Semaphore,
    arrangings: SingleFlight<Vec<Arrangement>, Result<Position, IngestError>>,
    deletions: SingleFlight<(TableId, u64), Result<Option<Position>, IngestError>>,
    /// The lock is held while the source sorts the sample, so that clients can make it do only one at a time.
    collations: tokio::sync::Mutex<BTreeMap<CollationId, CollationReport>>,
    usage: Mutex<Usage>,
    head: SharedReading<Result<Position, IngestError>>,
    visible_head: SharedReading<Result<Position, IngestError>>,
    primary_check: SharedReading<Result<(), IngestError>>,
    snapshot: SharedReading<Result<SourceSnapshot, IngestError>>,
    /// The latest head that anybody was given.
    given_head: watch::Sender<Position>,
    given_visible_head: watch::Sender<Position>,
}

impl Leadership {
    pub fn new(
        config: Arc<Config>,
        saved: &SavedLog,
        last_start: Option<IncarnationStart>,
        session: Arc<dyn SourceSession>,
        published: watch::Receiver<Published>,
    ) -> Arc<Leadership> {
        Arc::new(Leadership {
            fills: Mutex::default(),
            has_fills: Default::default(),
            omissions: Omissions::default(),
            shapes: KeptShapes::default(),
            flush_through: watch::Sender::default(),
            joins: SingleFlight::default(),
            key_revisions: SingleFlight::default(),
            keys_revised_until: Mutex::default(),
            joining: Semaphore::new(JOINS_PER_TURN),
            arrangings: SingleFlight::default(),
            deletions: SingleFlight::default(),
            collations: Default::default(),
            usage: Mutex::default(),
            head: SharedReading::new(HEAD_INTERVAL),
            visible_head: SharedReading::for_crowd(HEAD_INTERVAL, HEAD_CROWD),
            primary_check: SharedReading::with_bursts(PRIMARY_CHECK_INTERVAL, PRIMARY_CHECK_BURST),
            snapshot: SharedReading::new(HEAD_INTERVAL),
            given_head: watch::Sender::default(),
            given_visible_head: watch::Sender::default(),
            epoch: saved.checkpoint.epoch,
            server: saved.server,
            last_start,
            session,
            config,
            published,
        })
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.published.borrow().catalog.clone()
    }

    /// Whether commits are getting through. Heartbeats alone show that only if the source has nothing to send.
    pub fn is_delivering(&self, source_is_idle: bool) -> bool {
        let published = self.published.borrow();
        let latest = if source_is_idle { published.published_at } else { published.advanced_at };
        !published.is_withheld && latest.is_some_and(|at| at.elapsed() < STANDSTILL)
    }

    /// Whether it has yet to broadcast some of what was committed before it began to lead.
    pub fn is_catching_up(&self) -> bool {
        let published = self.published.borrow();
        published.frontier < published.took_over_at
    }

    pub fn frontier(&self) -> Position {
        self.published.borrow().frontier
    }

    /// When this leader last got further, unless it has yet to pass the leaders before it.
    pub fn advanced_at(&self) -> Option<Instant> {
        self.published.borrow().advanced_at
    }

    /// The source's present history. It is `None` until the log has reached it, and until then no fill can be
    /// used.
    pub fn source_history(&self) -> Option<SourceHistory> {
        let published = self.published.borrow();
        (Some(published.frontier) > self.last_start.map(|it| it.after))
            .then(|| SourceHistory { epoch: self.epoch, incarnation: published.catalog.lineage.current() })
    }

    /// Asks the leader to broadcast this position as soon as it has it, even if no transaction has come with it.
    pub fn request_flush(&self, position: Position) {
        let frontier = self.published.borrow().frontier;
        self.flush_through.send_modify(|flush_through| {
            if *flush_through <= frontier || (frontier < position && position < *flush_through) {
                *flush_through = position;
            }
        });
    }

    pub fn flush_requests(&self) -> watch::Receiver<Position> {
        self.flush_through.subscribe()
    }

    /// Abandons the work if the leadership ends first.
    pub async fn while_leading<T>(
        &self,
        work: impl Future<Output = Result<T, IngestError>>,
    ) -> Result<T, IngestError> {
        // The channel closes when the leader stops. Polling for that avoids being woken for every batch.
        let ended = async {
            while self.published.has_changed().is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            () = ended => Err(IngestError::NotLeader),
            outcome = work => outcome,
        }
    }

    /// Waits until what has been broadcast passes the test, and returns the catalog's position.
    pub async fn until(&self, test: impl Fn(&Published) -> bool) -> Result<Position, IngestError> {
        let mut published = self.published.clone();
        match timeout(BROADCAST_TIMEOUT, published.wait_for(test)).await {
            Ok(Ok(published)) => Ok(published.catalog_at),
            Ok(Err(_)) => Err(IngestError::NotLeader),
            Err(_) => Err(Outage::Behind.into()),
        }
    }

    pub async fn join(self: Arc<Self>, name: TableName) -> Result<Position, IngestError> {
        if let Some(table) = self.catalog().table_named(&name) {
            return self
                .key_revisions
                .share(table.id, self.clone().revise_unique_keys(table.clone()))
                .await?;
        }
        let leadership = self.clone();
        let key = name.clone();
        let work = async move {
            let permit = leadership.joining.acquire().await;
            let turn = sleep(JOIN_TURN).map(|()| drop(permit));
            let joining = match name == Clock::name() {
                true => leadership.session.emit(Some(CatalogEvent::Joined(Clock::table()))),
                false => leadership.session.join(name.clone()),
            };
            join(turn, leadership.while_leading(joining)).await.1?;
            leadership.until_joined(&name).await
        };
        self.joins.share(key, work).await?
    }

    fn may_revise_keys(&self, table: TableId) -> bool {
        let (mut times, now) = (self.keys_revised_until.lock(), Instant::now());
        times.retain(|_, until| *until > now);
        let until = times.entry(table).or_insert(now);
        let may = *until + KEY_REVISION_INTERVAL <= now + KEY_REVISION_INTERVAL * KEY_REVISIONS_AT_ONCE;
        *until += KEY_REVISION_INTERVAL * u32::from(may);
        may
    }

    /// Does not wait for the next round of [`Leadership::revise_statistics`], since unique keys decide what is refused.
    async fn revise_unique_keys(self: Arc<Self>, table: Arc<Table>) -> Result<Position, IngestError> {
        if !self.may_revise_keys(table.id) {
            return self.until(|_| true).await;
        }
        let turn = self.joining.acquire().await;
        let mut revised = self.while_leading(self.revisions_of(&table).map(Ok)).await?;
        drop(turn);
        revised.retain(|(_, slot, new)| {
            table.column(*slot).is_some_and(|old| old.hints.unique_keys != new.hints.unique_keys)
        });
        if revised.is_empty() {
            return self.until(|_| true).await;
        }
        self.while_leading(self.session.emit(Some(CatalogEvent::Revised(revised)))).await?;
        let head = self.clone().head().await?;
        self.until(|published| published.frontier >= head).await
    }

    /// Waits for a join that has committed. A migration can undo it before it is ever seen in the catalog.
    async fn until_joined(self: Arc<Self>, name: &TableName) -> Result<Position, IngestError> {
        let is_joined = |published: &Published| published.catalog.table_named(name).is_some();
        if let Ok(outcome) = timeout(USUAL_JOIN_DELAY, self.until(is_joined)).await {
            return outcome;
        }
        let head = self.clone().head().await?;
        let position = self.until(|published| is_joined(published) || published.frontier >= head).await?;
        self.catalog().table_named(name).map(|_| position).ok_or(Outage::Stale.into())
    }

    pub async fn arrange(self: Arc<Self>, wanted: Vec<Arrangement>) -> Result<Position, IngestError> {
        {
            let (mut usage, catalog) = (self.usage.lock(), self.catalog());
            for id in wanted.iter().map(Arrangement::id).filter(|id| catalog.arrangements.contains_key(id)) {
                if usage.abandoning.contains(&id) {
                    return Err(Outage::Stale.into());
                }
                usage.last_used.insert(id, Instant::now());
            }
        }
        let new = missing(&self.catalog(), &wanted)?;
        if new.is_empty() {
            return self.until(|_| true).await;
        }
        let leadership = self.clone();
        let key = new.clone();
        let arrange = async move {
            leadership
                .while_leading(leadership.session.emit(Some(CatalogEvent::Arranged(new.clone()))))
                .await?;
            let settled = |it: &Published| !missing(&it.catalog, &new).is_ok_and(|left| !left.is_empty());
            let position = leadership.until(settled).await?;
            missing(&leadership.catalog(), &new).map(|_| position)
        };
        self.arrangings.share(key, arrange).await?
    }

    pub async fn use_columns(&self, mut columns: Vec<ColumnId>) -> Result<Position, IngestError> {
        let turn = timeout(BROADCAST_TIMEOUT, self.omissions.deciding.lock()).await;
        let _turn = turn.map_err(|_| Outage::Behind)?;
        // The turn also comes when the leader stops, with whatever it was waiting for still on its way.
        self.published.has_changed().map_err(|_| IngestError::NotLeader)?;
        let is_omitted = |catalog: &Catalog, id| catalog.column(id).is_some_and(|column| column.is_omitted);
        let catalog = self.catalog();
        self.omissions.note_use(columns.iter().copied().filter(|id| catalog.column(*id).is_some()));
        columns.retain(|id| is_omitted(&catalog, *id));
        if !columns.is_empty() {
            tracing::info!(?columns, "restoring omitted columns, which a query needs");
            self.while_leading(self.session.emit(Some(CatalogEvent::Restored(columns.clone())))).await?;
        }
        self.until(|published| !columns.iter().any(|id| is_omitted(&published.catalog, *id))).await
    }

    pub async fn delete_shape(
        self: Arc<Self>,
        id: TableId,
        query: Option<u64>,
    ) -> Result<Position, IngestError> {
        if let Some(query) = query
            && let Some(position) = self.clone().list_as_deleted(id, query).await?
        {
            return Ok(position);
        }
        Ok(self.list_as_deleted(id, Table::EVERY_SHAPE).await?.expect("it replaces the whole list"))
    }

    /// Whether the table's list of deleted shapes can take all the deletions that are under way.
    fn has_room_for_deletions(&self, id: TableId) -> bool {
        // They are read before the catalog, which has any that has finished since.
        let under_way = self.deletions.keys().into_iter().filter(|(table, _)| *table == id);
        self.catalog().tables.get(&id).is_none_or(|table| {
            let unlisted = under_way.filter(|(_, query)| !table.deleted_shapes.contains_key(query));
            table.deleted_shapes.len() + unlisted.count() <= MAX_DELETED_SHAPES
        })
    }

    /// It is `None` if the table's list is full.
    async fn list_as_deleted(
        self: Arc<Self>,
        id: TableId,
        query: u64,
    ) -> Result<Option<Position>, IngestError> {
        let before = self.published.borrow().last_transaction;
        let deleted = move |published: &Published| {
            let table = published.catalog.tables.get(&id);
            table.is_none_or(|table| table.schema_version.max(table.deleted_at(query)) > before)
        };
        let leadership = self.clone();
        let delete = async move {
            if query != Table::EVERY_SHAPE && !leadership.has_room_for_deletions(id) {
                return Ok(None);
            }
            if leadership.catalog().tables.contains_key(&id) {
                leadership
                    .while_leading(leadership.session.emit(Some(CatalogEvent::ShapeDeleted(id, Some(query)))))
                    .await?;
            }
            leadership.until(deleted).await.map(Some)
        };
        self.deletions.share((id, query), delete).await?
    }

    /// The source is asked once for each collation, however many nodes want to know.
    pub async fn collation(
        &self,
        history: SourceHistory,
        id: CollationId,
    ) -> Result<CollationReport, IngestError> {
        if Some(history) != self.source_history() {
            return Err(Outage::Stale.into());
        }
        let report = async {
            Ok(match self.collations.lock().await.entry(id.clone()) {
                Entry::Occupied(known) => known.get().clone(),
                Entry::Vacant(place) => place.insert(self.session.collation(id).await?).clone(),
            })
        };
        self.while_leading(report).await
    }

    pub async fn head(self: Arc<Self>) -> Result<Position, IngestError> {
        let leadership = self.clone();
        let head = self.head.get(async move { leadership.while_leading(leadership.session.head()).await });
        head.await.inspect(|head| self.give_head(*head))
    }

    pub async fn visible_head(self: Arc<Self>) -> Result<Position, IngestError> {
        let leadership = self.clone();
        let read = async move {
            let head = leadership.while_leading(leadership.session.visible_head()).await?;
            leadership.give_head(head);
            leadership.given_visible_head.send_replace(head);
            Ok(head)
        };
        self.visible_head.get(read).await
    }

    pub async fn head_of_primary(self: Arc<Self>) -> Result<(Position, Option<SourceHistory>), IngestError> {
        let leadership = self.clone();
        let check = async move { leadership.while_leading(leadership.session.confirm_primary()).await };
        let (checked, head) = join(self.primary_check.get(check), self.clone().visible_head()).await;
        let coming =
            self.last_start.map(|it| SourceHistory { epoch: self.epoch, incarnation: it.incarnation });
        Ok((checked.and(head)?, self.source_history().or(coming)))
    }

    pub async fn snapshot(self: Arc<Self>) -> Result<SourceSnapshot, IngestError> {
        let leadership = self.clone();
        let read = async move { leadership.while_leading(leadership.session.snapshot()).await };
        self.snapshot.get(read).await.inspect(|it| self.give_head(it.position))
    }

    /// Somebody will wait for the stream to reach the position.
    fn give_head(&self, head: Position) {
        let latest = head.max(*self.given_head.borrow());
        self.given_head.send_replace(latest);
    }

    /// Commits an empty transaction if the stream stops short of a head. Postgres's flushed WAL can end inside a
    /// record, which it cannot send until something commits.
    pub async fn reach_heads(self: Arc<Self>) {
        let mut reached = Position::default();
        loop {
            reached = self.given_head.until(|head| Some(*head).filter(|head| *head > reached)).await;
            let before = self.published.borrow().last_transaction;
            sleep(HEAD_PATIENCE).await;
            let is_short = |it: &Published| it.frontier < reached && it.last_transaction == before;
            if is_short(&self.published.borrow()) {
                _ = self.session.emit(None).await;
            }
        }
    }

    /// Has each visible head broadcast as soon as the stream is there. If the end of Postgres's WAL is not flushed, and
    /// nothing else is committing, an empty transaction flushes it. The next is committed only once the stream has
    /// come that far, so a backlog does not grow by them.
    pub async fn hasten_visible_heads(self: Arc<Self>) {
        let (mut wanted, mut committed_after) = (Position::default(), None);
        loop {
            wanted = self.given_visible_head.until(|head| Some(*head).filter(|head| *head > wanted)).await;
            while timeout(VISIBLE_HEAD_PATIENCE, self.broadcast_through(wanted)).await.is_err() {
                if committed_after.is_none_or(|after| self.published.borrow().last_transaction > after) {
                    committed_after = Some(wanted);
                    _ = self.session.emit(None).await;
                }
            }
        }
    }

    /// Commits an empty transaction whenever the source has been idle for a while. The slot is kept behind the
    /// newest transaction, so it could not advance otherwise. With `idle`, it commits one at once, so that the
    /// stream goes far enough to complete a proof of continuity.
    ///
    /// A busy source gets one now and then too. Its commits may all have the times of the publisher that it follows,
    /// and the next of its own would then seem to come after a gap.
    pub async fn commit_anchors(self: Arc<Self>, mut idle: bool) {
        for round in (1..=MISSING_ANCHORS / 2).cycle() {
            let is_due = idle || round == MISSING_ANCHORS / 2;
            if is_due && let Err(error) = self.session.emit(None).await {
                tracing::warn!(%error, "cannot commit an anchor, so the slot cannot move on");
            }
            sleep(self.config.anchor_interval / 2).await;
            let before = self.published.borrow().last_transaction;
            sleep(self.config.anchor_interval / 2).await;
            idle = self.published.borrow().last_transaction == before;
        }
    }

    /// Drops the arrangements that no serve node has asked for within the retention period.
    pub async fn abandon_unused(self: Arc<Self>) {
        loop {
            let unused = self.unused();
            if !unused.is_empty() {
                tracing::info!(count = unused.len(), "abandoning arrangements that nobody has used");
                let gone = |it: &Published| unused.iter().all(|id| !it.catalog.arrangements.contains_key(id));
                let emitted = self.session.emit(Some(CatalogEvent::Abandoned(unused.clone()))).await;
                // A commit that reported an error may still have happened, so the only safe course is to try again.
                if emitted.is_err() || self.until(gone).await.is_err() {
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
                self.usage.lock().abandoning.clear();
            }
            sleep(self.config.retention / 16).await;
        }
    }

    /// `took_over_at` is the end of the source's log when this leader had the slot. No use is confirmed before the
    /// stream has come that far, since a predecessor may have committed an omission and never broadcast it.
    pub async fn omit_unused_columns(
        self: Arc<Self>,
        took_over_at: Position,
        first_turn: OwnedMutexGuard<()>,
    ) {
        self.broadcast_through(took_over_at).await;
        self.omissions.inherit(&self.catalog(), took_over_at);
        drop(first_turn);
        loop {
            self.omissions.wait_for_costly().await;
            let _turn = self.omissions.deciding.lock().await;
            let columns = self.omissions.take_unused(&self.catalog(), self.unused_after());
            if columns.is_empty() {
                continue;
            }
            // If this fails, the columns are soon costly again.
            if self.session.emit(Some(CatalogEvent::Omitted(columns.clone()))).await.is_ok() {
                tracing::info!(?columns, "omitting wide columns that no query uses");
                metrics::counter!("sharedview_ingest_omitted_columns_total").increment(columns.len() as u64);
            }
            // A commit that reported an error may still have happened, and only the stream can tell.
            let head = loop {
                match self.session.head().await {
                    Ok(head) => break head,
                    Err(_) => sleep(Duration::from_secs(1)).await,
                }
            };
            self.broadcast_through(head).await;
        }
    }

    /// Waits for as long as it takes, or until the leadership ends.
    async fn broadcast_through(&self, position: Position) {
        self.request_flush(position);
        _ = self.published.clone().wait_for(|published| published.frontier >= position).await;
    }

    /// Serve nodes report what they use only now and then, so its last use may be well after their last report.
    fn unused_after(&self) -> Duration {
        self.config.retention * 5 / 4
    }

    /// Commits a catalog event whenever the source's indexes or statistics have moved away from the catalog's.
    /// Nothing waits for this, so whatever fails is left for the next round.
    pub async fn revise_statistics(self: Arc<Self>) {
        loop {
            sleep(self.config.statistics_interval).await;
            let mut revised = Vec::new();
            for table in self.catalog().tables.values() {
                revised.extend(self.revisions_of(table).await);
            }
            let columns = revised.len();
            if columns > 0 && self.session.emit(Some(CatalogEvent::Revised(revised))).await.is_ok() {
                tracing::info!(columns, "revised the statistics that choose access paths");
                metrics::counter!("sharedview_statistics_revisions_total").increment(1);
            }
        }
    }

    async fn revisions_of(&self, table: &Table) -> Vec<(TableId, Slot, ColumnStatistics)> {
        if table.id == Clock::TABLE {
            return Vec::new();
        }
        let found = self.session.statistics(table.id).await;
        let found =
            found.inspect_err(|error| tracing::info!(table = %table.name, %error, "cannot read statistics"));
        Vec::from_iter(found.iter().flatten().filter_map(|found| {
            let column = table.column(found.slot).filter(|column| column.ty.oid == found.ty.oid)?;
            Some((table.id, column.slot, ColumnStatistics::revised(column, found)?))
        }))
    }

    fn unused(&self) -> Vec<ArrangementId> {
        let (mut usage, catalog) = (self.usage.lock(), self.catalog());
        let Usage { last_used, abandoning } = &mut *usage;
        last_used.retain(|id, _| catalog.arrangements.contains_key(id) && !abandoning.contains(id));
        for (id, (arrangement, _)) in &catalog.arrangements {
            // The store would otherwise go on answering for a table that was allowed under earlier flags.
            let is_forbidden = self.config.policy.check_table(&catalog, arrangement.table).is_err();
            let idle = last_used.entry(*id).or_insert_with(Instant::now).elapsed();
            if is_forbidden || idle > self.unused_after() {
                last_used.remove(id);
                abandoning.insert(*id);
            }
        }
        abandoning.iter().copied().collect()
    }
}

/// Returns the wanted arrangements that the catalog lacks. It fails if any of them cannot be created.
fn missing(catalog: &Catalog, wanted: &[Arrangement]) -> Result<Vec<Arrangement>, IngestError> {
    let new: BTreeSet<_> = wanted.iter().filter(|it| catalog.start_of(it).is_none()).collect();
    if new.iter().any(|it| catalog.arrangements.contains_key(&it.id())) {
        let message = "the hash of this filter's lookup key is taken by another key: change the filter";
        return Err(IngestError::Invalid(message.into()));
    }
    let can_begin = |arrangement: &&Arrangement| {
        catalog
            .tables
            .get(&arrangement.table)
            .is_some_and(|table| earliest_start(table, arrangement).is_some())
    };
    if !new.iter().all(can_begin) {
        return Err(Outage::Stale.into());
    }
    let limit = Catalog::MAX_ARRANGEMENTS_PER_TABLE;
    if let Some(table) = catalog.table_over(limit, wanted) {
        return Err(IngestError::Invalid(format!(
            "{} is already looked up by {limit} different sets of columns, which is the limit: filter on \
             columns that other shapes use",
            catalog.tables[&table].name
        )));
    }
    Ok(new.into_iter().cloned().collect())
}
