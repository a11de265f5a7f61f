//! The other roles at their simplest: a log, a store and an ingester over a database in memory.

#[path = "../../../engine/tests/engine/database.rs"]
mod database;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::*;
use sv_ports::Outage;
use sv_ports::*;
use sv_serve::{Config, Serve};

use self::database::{Database, Write, append};
pub use self::database::{Values, shape, values};

pub struct World(pub Mutex<Inner>);

#[derive(Default)]
pub struct Inner {
    pub database: Database,
    /// How long each read of the store takes.
    pub delay: Option<Box<dyn FnMut() -> Duration + Send>>,
    /// How much longer one takes in the lane of resumes.
    pub resume_delay: Duration,
    pub reads: usize,
    pub head_readings: usize,
    pub move_reads: usize,
    pub commit_reads: usize,
    /// Those that the store has.
    pub commits: CommitTimes,
    pub store_is_away: bool,
    /// It might have the times of commits that the others lack.
    pub one_store_is_away: bool,
    /// Only changes can be read. Any other read takes this long to fail.
    pub rows_are_away: Option<Duration>,
    /// Why they are, unless the database is down.
    pub rows_outage: Option<Outage>,
    /// The locale of every collation, unless that is `C`.
    pub locale: Option<&'static str>,
    /// The rows of a group are refused if it has more than this many now.
    pub most_group_rows: Option<usize>,
    pub directory_reads: usize,
    pub new_arrangements_lack_history: bool,
    pub undoes_next_join: bool,
    /// Whether the history is gone for any read that has a cursor.
    pub later_pages_are_too_old: bool,
    /// The changes up to here are on a store node that is away.
    pub history_is_away_through: Position,
    /// What the store says when it is asked.
    pub log_is_silent: bool,
    pub store_is_out_of_reach: bool,
    pub ingest_is_away: bool,
    pub saved_log_is_away: bool,
    /// The batches that have yet to reach the nodes, while they lag.
    pub held_back: Option<Vec<Batch>>,
    /// What the source answers when it is next asked. Otherwise it shows every commit so far.
    pub leaders_history: Option<SourceHistory>,
    pub snapshot: Option<SourceSnapshot>,
    /// What the log says that it has heard of, if that is not every commit.
    pub newest: Option<Position>,
    /// The batches that a follower can resume from, if any are kept.
    pub saved: Option<Vec<Arc<Batch>>>,
    pub followers: Vec<mpsc::UnboundedSender<LogEvent>>,
}

impl World {
    pub fn new(tables: &[(&str, &[&str])]) -> Arc<World> {
        Arc::new(World(Mutex::new(Inner { database: Database::new(tables), ..Inner::default() })))
    }

    pub async fn serve(self: &Arc<World>, config: Config) -> Serve {
        let serve = Serve::start(config, self.clone(), self.clone(), self.clone());
        while serve.health().is_err() {
            self.commit([]);
            tokio::task::yield_now().await;
        }
        serve
    }

    pub fn commit(&self, writes: impl IntoIterator<Item = Write>) -> Position {
        self.commit_in_parts(writes, usize::MAX)
    }

    /// Commits each write by itself, and sends them all in one batch.
    pub fn commit_each(&self, writes: impl IntoIterator<Item = Write>) -> Position {
        self.0.lock().publish(|database| {
            let batches = writes.into_iter().flat_map(|write| database.commit([write], usize::MAX));
            let joined =
                batches.reduce(|mut all, next| append(&mut all, next).map_or(all, |_| unreachable!()));
            Vec::from_iter(joined)
        })
    }

    pub fn commit_in_parts(&self, writes: impl IntoIterator<Item = Write>, part: usize) -> Position {
        self.0.lock().publish(|database| database.commit(writes, part))
    }
}

impl Inner {
    pub fn begin_epoch(&mut self) {
        self.database.epoch.number += 1;
        self.start_afresh();
    }

    /// Has the nodes start afresh in the same epoch, as when they have missed more than the log keeps.
    pub fn start_afresh(&mut self) {
        let start = LogEvent::Start(self.database.checkpoint());
        self.followers.iter().for_each(|follower| _ = follower.unbounded_send(start.clone()));
    }

    /// Omits a column from the log, or restores it.
    pub fn set_omitted(&mut self, (table, slot): ColumnId, is_omitted: bool) -> Position {
        self.publish(|database| {
            let table = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&table).unwrap());
            let column = &mut table.columns[usize::from(slot)];
            column.is_omitted = is_omitted;
            if !is_omitted {
                column.schema_version = Position(database.position.0 + 1);
            }
            database.publish(Vec::new(), Some(database.catalog.clone()), 1)
        })
    }

    /// A migration that ends the subscriptions which read the column, and leaves their handles good.
    pub fn rename_type_and_back(&mut self, (table, slot): ColumnId) -> Position {
        self.publish(|database| {
            let table = Arc::make_mut(Arc::make_mut(&mut database.catalog).tables.get_mut(&table).unwrap());
            let name = table.columns[usize::from(slot)].ty.name.clone();
            table.name_changes.enums.insert(name, Position(database.position.0 + 1));
            database.publish(Vec::new(), Some(database.catalog.clone()), 1)
        })
    }

    pub fn begin_incarnation(&mut self, next: Incarnation) {
        self.begin_incarnation_after(self.database.position, next);
    }

    pub fn begin_incarnation_after(&mut self, last: Position, next: Incarnation) {
        self.publish(|database| {
            let lineage = database.catalog.lineage.followed_by(last, next);
            Arc::make_mut(&mut database.catalog).lineage = lineage.into();
            database.publish(Vec::new(), Some(database.catalog.clone()), 1)
        });
    }

    /// Commits after so many transactions that the log does not name. A transaction's id is its position.
    pub fn commit_after(&mut self, unnamed: u64) -> Position {
        self.publish(|database| {
            let from = Mark::whole(database.position);
            database.position.0 += unnamed;
            let mut batches = database.publish(Vec::new(), None, 1);
            batches[0].from = from;
            batches
        })
    }

    pub fn stop_lagging(&mut self) {
        let batches = self.held_back.take().unwrap_or_default();
        self.publish(|_| batches);
    }

    /// Sends a batch to one node alone. They are numbered in the order in which they started.
    pub fn send_to(&self, node: usize, batch: Batch) {
        self.followers[node].unbounded_send(LogEvent::Batch(batch.into())).unwrap();
    }

    /// Changes the database, and sends the batches to every node.
    pub fn publish(&mut self, change: impl FnOnce(&mut Database) -> Vec<Batch>) -> Position {
        let mut batches = change(&mut self.database);
        self.commits.0.extend(batches.iter().flat_map(|batch| &batch.transactions).map(CommitTime::of));
        if let Some(held_back) = &mut self.held_back {
            held_back.append(&mut batches);
        }
        batches.into_iter().for_each(|batch| self.send(batch));
        self.database.position
    }

    pub fn send(&mut self, batch: Batch) {
        let batch = Arc::new(batch);
        self.saved.iter_mut().for_each(|saved| saved.push(batch.clone()));
        self.followers.retain(|follower| follower.unbounded_send(LogEvent::Batch(batch.clone())).is_ok());
    }
}

#[async_trait]
impl Store for World {
    async fn directory(&self, _: sv_model::DirectoryRead) -> Result<sv_model::Directory, StoreError> {
        self.0.lock().directory_reads += 1;
        Err(StoreError::Invalid("this store keeps no directories".into()))
    }

    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let delay = self.0.lock().delay.as_mut().map(|delay| delay());
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        let resume_delay = self.0.lock().resume_delay;
        if read.priority == Priority::Resume && !resume_delay.is_zero() {
            tokio::time::sleep(resume_delay).await;
        }
        if read.history.epoch != self.0.lock().database.epoch {
            // A store waits, since the epoch may be one that it has yet to hear of.
            tokio::time::sleep(Duration::from_secs(10)).await;
            return Err(StoreError::Unavailable(Outage::Stale));
        }
        let away = self.0.lock().rows_are_away;
        if let Some(slow) = away.filter(|_| !matches!(read.want, Want::Changes { .. })) {
            tokio::time::sleep(slow).await;
            return Err(self.0.lock().rows_outage.clone().unwrap_or(Outage::Source("down".into())).into());
        }
        let mut inner = self.0.lock();
        inner.reads += 1;
        inner.move_reads += usize::from(read.priority == Priority::Move);
        if inner.store_is_away {
            return Err(StoreError::Unavailable(Outage::Peer("away".into())));
        } else if read.want.span().0 < inner.history_is_away_through {
            return Err(StoreError::Awaited);
        } else if inner.later_pages_are_too_old && read.after.is_some() {
            return Err(StoreError::TooOld);
        }
        let now = Want::Rows { at: inner.database.position };
        let rows = |group: &[Group]| inner.database.read(group, now.clone(), None, usize::MAX).items.len();
        let is_too_large = |most| read.groups.chunks(1).any(|group| rows(group) > most);
        if !matches!(read.want, Want::Changes { .. }) && inner.most_group_rows.is_some_and(is_too_large) {
            return Err(StoreError::Invalid("the group is too large".into()));
        }
        let wanted = (&read.groups[..], read.columns.as_deref());
        let page = inner.database.read_columns(wanted, read.want, read.after.as_ref(), read.limit_bytes);
        // As if each group were filled for every read, and had one byte.
        let Some(tab) = &read.tab else { return Ok(Page { filled_bytes: read.groups.len() as u64, ..page }) };
        tab.charge(read.groups.len() as u64);
        Ok(page)
    }

    async fn commit_times(&self, read: CommitsRead) -> Result<CommitTimes, StoreError> {
        tokio::task::yield_now().await;
        let mut inner = self.0.lock();
        inner.commit_reads += 1;
        if inner.store_is_away {
            return Err(StoreError::Unavailable(Outage::Peer("away".into())));
        }
        if inner.commits.last_through(read.at).is_none() && !read.is_optional {
            return Err(if inner.one_store_is_away { StoreError::Awaited } else { StoreError::TooOld });
        }
        let before = inner.commits.last_through(CommitTimes::block_start(read.through));
        let span = before.unwrap_or_default().position..=read.through;
        Ok(CommitTimes(inner.commits.0.iter().filter(|it| span.contains(&it.position)).copied().collect()))
    }

    async fn is_log_silent(&self) -> bool {
        self.0.lock().log_is_silent
    }

    async fn is_out_of_reach(&self) -> bool {
        self.0.lock().store_is_out_of_reach
    }
}

/// Makes one batch of neighbours, as ingest does when it is busy.
fn join(events: Vec<LogEvent>) -> Vec<LogEvent> {
    let mut joined = Vec::new();
    for event in events {
        match (joined.last_mut(), event) {
            (Some(LogEvent::Batch(last)), LogEvent::Batch(next)) => {
                let rest = append(Arc::make_mut(last), Arc::unwrap_or_clone(next));
                joined.extend(rest.map(|rest| LogEvent::Batch(Arc::new(rest))));
            }
            (_, event) => joined.push(event),
        }
    }
    joined
}

#[async_trait]
impl Log for World {
    fn follow(&self, from: Option<sv_ports::ResumePoint>) -> BoxStream<'static, LogEvent> {
        let (sender, events) = mpsc::unbounded();
        let mut inner = self.0.lock();
        match from.zip(inner.saved.as_ref()) {
            Some((from, saved)) => (saved.iter().filter(|batch| batch.from >= from.mark))
                .for_each(|batch| sender.unbounded_send(LogEvent::Batch(batch.clone())).unwrap()),
            None => sender.unbounded_send(LogEvent::Start(inner.database.checkpoint())).unwrap(),
        }
        inner.followers.push(sender);
        events.ready_chunks(4).flat_map(|events| futures::stream::iter(join(events))).boxed()
    }

    fn newest(&self, _: Epoch) -> Option<Position> {
        let inner = self.0.lock();
        inner.newest.or(Some(inner.database.position))
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        let inner = self.0.lock();
        if inner.saved_log_is_away { Err(Outage::Stale.into()) } else { Ok(Some(inner.database.epoch)) }
    }
}

#[async_trait]
impl Ingest for World {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        if std::mem::take(&mut self.0.lock().undoes_next_join) {
            return Err(Outage::Stale.into());
        }
        Err(IngestError::Invalid(format!("{table} does not exist")))
    }

    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError> {
        let mut inner = self.0.lock();
        let mut late = arrangements.clone();
        late.retain(|it| {
            inner.new_arrangements_lack_history && inner.database.catalog.start_of(it).is_none()
        });
        Ok(inner.publish(|database| {
            let mut batches = database.arrange(arrangements);
            for arrangement in late {
                let begun = (arrangement.clone(), database.position);
                Arc::make_mut(&mut database.catalog).arrangements.insert(arrangement.id(), begun);
                batches.extend(database.arrange(Vec::new()));
            }
            batches
        }))
    }

    async fn use_columns(&self, columns: Vec<ColumnId>) -> Result<Position, IngestError> {
        let mut inner = self.0.lock();
        if inner.ingest_is_away {
            return Err(IngestError::NotLeader);
        }
        let mut position = Position::default();
        for id in columns {
            if inner.database.catalog.column(id).is_some_and(|column| column.is_omitted) {
                inner.set_omitted(id, false);
            }
            position = position.max(inner.database.catalog.column(id).unwrap().schema_version);
        }
        Ok(position)
    }

    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError> {
        Ok(self.0.lock().publish(|database| database.delete_shape(table, query)))
    }

    async fn collation(&self, _: SourceHistory, _: CollationId) -> Result<CollationReport, IngestError> {
        let (rules, version, sample_order) = Default::default();
        let collation = Collation::libc(self.0.lock().locale.unwrap_or("C"));
        Ok(CollationReport { collation, rules, version, sample_order })
    }

    async fn head(&self) -> Result<Position, IngestError> {
        let mut inner = self.0.lock();
        inner.head_readings += 1;
        Ok(inner.database.position)
    }

    async fn head_of_primary(&self) -> Result<(Position, Option<SourceHistory>), IngestError> {
        let inner = self.0.lock();
        Ok((inner.database.position, inner.leaders_history))
    }

    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        let mut inner = self.0.lock();
        let position = inner.database.position;
        let current =
            SourceSnapshot { next: position.0 as Xid + 1, wraparounds: None, running: Vec::new(), position };
        Ok(inner.snapshot.take().unwrap_or(current))
    }

    async fn fill(&self, _: FillRequest) -> Result<Fill, IngestError> {
        unreachable!("only a store fills")
    }
}
