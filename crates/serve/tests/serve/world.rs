//! The other roles at their simplest: a log, a store and an ingester over tables of integers, in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_model::*;
use sv_ports::Outage;
use sv_ports::*;
use sv_query::Shape;
use sv_serve::{Config, Serve};

pub type Values = Vec<Option<i64>>;
type Logged = (Position, Change);

pub struct World(pub Mutex<Inner>);

#[derive(Default)]
pub struct Inner {
    pub position: Position,
    pub rows: BTreeMap<(TableId, i64), Row>,
    /// How long each read of the store takes.
    pub delay: Option<Box<dyn FnMut() -> Duration + Send>>,
    /// How much longer one takes in the lane of resumes.
    pub resume_delay: Duration,
    pub reads: usize,
    pub move_reads: usize,
    pub store_is_away: bool,
    /// The changes up to here are on a store node that is away.
    pub history_is_away_through: Position,
    /// What the store says when it is asked.
    pub log_is_silent: bool,
    pub store_is_out_of_reach: bool,
    /// Leaves changes out of the store, so that a benchmark sees only the serve role's memory.
    pub forgetful: bool,
    epoch: Epoch,
    catalog: Arc<Catalog>,
    log: Vec<Logged>,
    groups: HashMap<Group, Vec<Logged>>,
    followers: Vec<mpsc::UnboundedSender<LogEvent>>,
}

pub fn row(values: &[Option<i64>]) -> Row {
    let texts: Vec<_> = values.iter().map(|value| value.map(|value| value.to_string())).collect();
    Row::new(texts.iter().map(|text| text.as_deref().map(str::as_bytes)))
}

pub fn values(row: &Row) -> Values {
    row.cells().map(|cell| cell.map(|text| str::from_utf8(text).unwrap().parse().unwrap())).collect()
}

pub fn shape(table: &str, filter: &str) -> Shape {
    Shape { table: table.into(), filter: Some(filter.into()), ..Shape::default() }
}

fn table(id: u32, name: &str, columns: &[&str]) -> Table {
    let column = |(slot, name): (usize, &&str)| Column {
        slot: slot as Slot,
        name: name.to_string(),
        ty: Type {
            name: "int8".into(),
            qualifier: None,
            oid: 20,
            kind: TypeKind::Builtin,
            dimensions: 0,
            modifier: -1,
        },
        not_null: slot == 0,
        collation: Collation { provider: 'c', order: "C".into(), case: "C".into(), deterministic: true },
        schema_version: Position(1),
        altered_at: Position::default(),
        unavailable: None,
        indexed: true,
        distinct: None,
        unknown: Default::default(),
    };
    Table {
        id: TableId(id),
        name: TableName { schema: "public".into(), name: name.into() },
        schema_version: Position(1),
        columns: columns.iter().enumerate().map(column).collect(),
        primary_key: vec![0],
        deleted_shapes: BTreeMap::new(),
        name_changes: Default::default(),
        unknown: Default::default(),
    }
}

impl World {
    /// Tables are numbered in order, and each one's first column is its key.
    pub fn new(tables: &[(&str, &[&str])]) -> Arc<World> {
        let tables =
            (0..).zip(tables).map(|(id, (name, columns))| (TableId(id), table(id, name, columns).into()));
        let catalog = Arc::new(Catalog { tables: tables.collect(), ..Catalog::default() });
        Arc::new(World(Mutex::new(Inner { position: Position(1), catalog, ..Inner::default() })))
    }

    pub async fn serve(self: &Arc<World>, config: Config) -> Serve {
        let serve = Serve::start(config, self.clone(), self.clone(), self.clone());
        while serve.health().is_err() {
            self.commit([]);
            tokio::task::yield_now().await;
        }
        serve
    }

    /// Each write is a table, a key and the other columns, or `None` to delete.
    pub fn commit(&self, writes: impl IntoIterator<Item = (u32, i64, Option<Values>)>) -> Position {
        self.commit_in_parts(writes, usize::MAX)
    }

    pub fn commit_in_parts(
        &self,
        writes: impl IntoIterator<Item = (u32, i64, Option<Values>)>,
        part: usize,
    ) -> Position {
        let inner = &mut *self.0.lock();
        let netted: BTreeMap<_, _> =
            writes.into_iter().map(|(table, id, rest)| ((TableId(table), id), rest)).collect();
        let changes = netted.into_iter().filter_map(|(key, rest)| {
            let new = rest.map(|rest| row(&[&[Some(key.1)], &rest[..]].concat()));
            let old = match &new {
                Some(new) => inner.rows.insert(key, new.clone()),
                None => inner.rows.remove(&key),
            };
            (old != new).then_some(Change { table: key.0, old, new })
        });
        let changes = changes.collect();
        inner.publish(changes, None, part)
    }
}

impl Inner {
    pub fn begin_epoch(&mut self) {
        self.epoch.number += 1;
        self.followers.iter().for_each(|follower| _ = follower.unbounded_send(self.start()));
    }

    fn start(&self) -> LogEvent {
        LogEvent::Start(Checkpoint {
            epoch: self.epoch,
            position: self.position,
            catalog: self.catalog.clone(),
        })
    }

    fn publish(&mut self, changes: Vec<Change>, catalog: Option<Arc<Catalog>>, part: usize) -> Position {
        let mut from = Mark::whole(self.position);
        // Both neighbouring positions and gaps occur.
        let position = Position(self.position.0 + 1 + changes.len() as u64 % 2);
        self.position = position;
        for change in changes.iter().filter(|_| !self.forgetful) {
            self.log.push((position, change.clone()));
            for (arrangement, _) in self.catalog.arrangements.values() {
                file(&mut self.groups, arrangement, &(position, change.clone()));
            }
        }
        let parts: Vec<&[Change]> =
            if changes.is_empty() { vec![&[]] } else { changes.chunks(part).collect() };
        for (done, changes) in (1..).zip(&parts) {
            let to = if done == parts.len() {
                Mark::whole(position)
            } else {
                Mark { position, changes: (done * part) as u32 }
            };
            let (xid, catalog, changes) = (position.0 as Xid, catalog.clone(), (*changes).into());
            let transactions = vec![Transaction { position, xid, committed_at: 0, catalog, changes }];
            let batch = Arc::new(Batch { epoch: self.epoch, from, to, transactions });
            self.followers.retain(|follower| follower.unbounded_send(LogEvent::Batch(batch.clone())).is_ok());
            from = to;
        }
        position
    }

    fn items(&self, group: &Group, want: Want) -> Vec<(Position, Key, Option<Row>, Option<Row>)> {
        let arrangement = &self.catalog.arrangements[&group.arrangement].0;
        let key = |change: &Change| {
            self.catalog.tables[&change.table].primary_key_of(change.rows().next().unwrap())
        };
        let history = self.groups.get(group).into_iter().flatten();
        let (at, untouched) = match want {
            Want::Rows { at } => (at, false),
            Want::Untouched { at } => (at, true),
            Want::Changes { after, through } => {
                let within = history.filter(|(position, _)| after < *position && *position <= through);
                return within
                    .map(|(position, c)| (*position, key(c), c.old.clone(), c.new.clone()))
                    .collect();
            }
        };
        let last: BTreeMap<Key, &Logged> =
            history.filter(|logged| logged.0 <= at).map(|l| (key(&l.1), l)).collect();
        let kept = last.into_iter().filter(|(_, (position, change))| {
            !(untouched && *position == at)
                && change.new.as_ref().is_some_and(|row| arrangement.by.key(row) == group.key)
        });
        kept.map(|(key, (_, change))| (at, key, None, change.new.clone())).collect()
    }
}

fn file(groups: &mut HashMap<Group, Vec<Logged>>, arrangement: &Arrangement, logged: &Logged) {
    let rows = logged.1.rows().filter(|_| logged.1.table == arrangement.table);
    let mut keys: Vec<Key> = rows.map(|row| arrangement.by.key(row)).collect();
    keys.dedup();
    for key in keys {
        groups.entry(Group { arrangement: arrangement.id(), key }).or_default().push(logged.clone());
    }
}

#[async_trait]
impl Store for World {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        assert!(
            read.groups.is_sorted_by(|a, b| a < b) && !read.groups.iter().any(|group| group.key.has_null())
        );
        let delay = self.0.lock().delay.as_mut().map(|delay| delay());
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        let resume_delay = self.0.lock().resume_delay;
        if read.priority == Priority::Resume && !resume_delay.is_zero() {
            tokio::time::sleep(resume_delay).await;
        }
        if read.epoch != self.0.lock().epoch {
            // A store waits, since the epoch may be one that it has yet to hear of.
            tokio::time::sleep(Duration::from_secs(10)).await;
            return Err(StoreError::Unavailable(Outage::Stale));
        }
        let mut inner = self.0.lock();
        inner.reads += 1;
        inner.move_reads += usize::from(read.priority == Priority::Move);
        if inner.store_is_away {
            return Err(StoreError::Unavailable(Outage::Peer("away".into())));
        } else if read.want.span().0 < inner.history_is_away_through {
            return Err(StoreError::Awaited);
        }
        let mut all = BTreeMap::new();
        for (index, group) in (0..).zip(&read.groups) {
            for (position, primary_key, old, new) in inner.items(group, read.want) {
                let xid = if matches!(read.want, Want::Changes { .. }) { position.0 as Xid } else { 0 };
                let cursor = Cursor { position, group: group.clone(), primary_key };
                all.insert(cursor, Item { position, group: index, xid, old, new });
            }
        }
        let (mut page, mut bytes) = (Page::default(), 0);
        for (cursor, item) in all.into_iter().filter(|(cursor, _)| Some(cursor) > read.after.as_ref()) {
            bytes += item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
            page.items.push(item);
            if bytes > read.limit_bytes {
                page.more = Some(cursor);
                break;
            }
        }
        Ok(page)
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
            (Some(LogEvent::Batch(last)), LogEvent::Batch(next)) if last.to.is_whole() => {
                let last = Arc::make_mut(last);
                last.to = next.to;
                last.transactions.extend(Arc::unwrap_or_clone(next).transactions);
            }
            (_, event) => joined.push(event),
        }
    }
    joined
}

#[async_trait]
impl Log for World {
    fn follow(&self, _: Option<sv_ports::Place>) -> BoxStream<'static, LogEvent> {
        let (sender, events) = mpsc::unbounded();
        let mut inner = self.0.lock();
        sender.unbounded_send(inner.start()).unwrap();
        inner.followers.push(sender);
        events.ready_chunks(4).flat_map(|events| futures::stream::iter(join(events))).boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        Ok(Some(self.0.lock().epoch))
    }
}

#[async_trait]
impl Ingest for World {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        Err(IngestError::Invalid(format!("{table} does not exist")))
    }

    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError> {
        let inner = &mut *self.0.lock();
        for arrangement in arrangements {
            if !inner.catalog.arrangements.contains_key(&arrangement.id()) {
                inner.log.iter().for_each(|logged| file(&mut inner.groups, &arrangement, logged));
                Arc::make_mut(&mut inner.catalog)
                    .arrangements
                    .insert(arrangement.id(), (arrangement, Position(1)));
            }
        }
        Ok(inner.publish(Vec::new(), Some(inner.catalog.clone()), 1))
    }

    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError> {
        let inner = &mut *self.0.lock();
        let position = Position(inner.position.0 + 1);
        let table = Arc::make_mut(Arc::make_mut(&mut inner.catalog).tables.get_mut(&table).unwrap());
        match query {
            Some(query) => drop(table.deleted_shapes.insert(query, position)),
            None => table.schema_version = position,
        }
        Ok(inner.publish(Vec::new(), Some(inner.catalog.clone()), 1))
    }

    async fn head(&self) -> Result<Position, IngestError> {
        Ok(self.0.lock().position)
    }

    async fn fill(&self, _: FillRequest) -> Result<Fill, IngestError> {
        unreachable!("only a store fills")
    }
}
