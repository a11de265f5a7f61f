//! The reference: a database that keeps every state in full. It is also the store's log and its ingester.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use sv_model::*;
use sv_ports::*;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A row is `(id, a, b, payload)`.
pub const PAYLOAD: Slot = 3;
pub const TABLES: [TableId; 2] = [TableId(1), TableId(2)];
pub const START: Position = Position(100);

pub type Rows = BTreeMap<(TableId, u32), Row>;

pub fn arrangement(table: usize, slots: &[Slot]) -> Arrangement {
    Arrangement {
        table: TABLES[table],
        by: KeySpec(slots.iter().map(|slot| (*slot, KeyForm::Verbatim)).collect()),
    }
}

pub fn arrangements() -> [Arrangement; 5] {
    [
        arrangement(0, &[1]),
        arrangement(0, &[2]),
        arrangement(0, &[]),
        arrangement(1, &[1]),
        arrangement(1, &[1, 2]),
    ]
}

/// The first table by each element of its payload. It is not in the catalog at first.
pub fn by_member() -> Arrangement {
    Arrangement {
        table: TABLES[0],
        by: KeySpec(vec![(PAYLOAD, KeyForm::Elements(KeyForm::Verbatim.into()))]),
    }
}

pub fn row(id: u32, a: u32, b: Option<u32>, payload: &str) -> Row {
    let cells = [Some(id.to_string()), Some(a.to_string()), b.map(|b| b.to_string()), Some(payload.into())];
    Row::new(cells.iter().map(|cell| cell.as_deref().map(str::as_bytes)))
}

pub fn group(arrangement: &Arrangement, values: &[u32]) -> Group {
    let texts: Vec<_> = values.iter().take(arrangement.by.0.len()).map(u32::to_string).collect();
    Group { arrangement: arrangement.id(), key: Key::new(texts.iter().map(|text| Some(text.as_bytes()))) }
}

/// Groups of the first table by `a`.
pub fn by_a(values: Range<u32>) -> Vec<Group> {
    values.map(|a| group(&arrangement(0, &[1]), &[a])).collect()
}

fn table(id: TableId) -> Arc<Table> {
    let column = |slot| Column {
        slot,
        name: format!("c{slot}"),
        ty: Type {
            name: "text".into(),
            qualifier: None,
            oid: 25,
            kind: TypeKind::Builtin,
            dimensions: 0,
            modifier: -1,
        },
        not_null: false,
        collation: Collation::libc("C"),
        schema_version: START,
        altered_at: Position::default(),
        appended_labels: 0,
        ranks: None,
        hints: Default::default(),
        revisions: Vec::new(),
        unavailable: None,
        is_omitted: false,
        indexed: true,
        distinct: None,
        unknown: Default::default(),
    };
    Arc::new(Table {
        id,
        name: TableName { schema: "public".into(), name: format!("t{}", id.0) },
        schema_version: START,
        columns: (0..=PAYLOAD).map(column).collect(),
        primary_key: vec![0],
        deleted_shapes: BTreeMap::new(),
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    })
}

pub struct Commit {
    pub transaction: Transaction,
    pub at: Instant,
    catalog: Arc<Catalog>,
    rows: Arc<Rows>,
}

pub struct State {
    pub epoch: Epoch,
    pub commits: Vec<Commit>,
    /// The log cannot be resumed from before this.
    pub replay_from: Position,
    /// Nor read back to before this, or at all with `None`. At first it keeps nothing, so that only copies help.
    pub salvage_from: Option<Position>,
    /// How many batches have been read back.
    pub salvaged: usize,
    /// Commits are one to three times this far apart.
    pub stride: u64,
    /// Whether fills see odd snapshots and fail, and transactions come in parts.
    pub hostile: bool,
    pub fill_delay: Duration,
    /// The keys of every fill.
    pub fills: Vec<Vec<Key>>,
    /// How many scans of keys there have been.
    pub scans: usize,
    /// The source refuses any fill that has this key.
    pub bad_key: Option<Key>,
    /// How long a fill queues for a lock before it fails, if the tables are locked.
    pub lock_wait: Option<Duration>,
    /// The next event of the log takes its readers back to here.
    pub rewind_to: Option<Position>,
    /// The log stops in the middle of the transaction at this position.
    pub stall_in: Option<Position>,
    random: SmallRng,
}

#[derive(Clone)]
pub struct Database {
    pub state: Arc<Mutex<State>>,
    changed: Arc<Notify>,
}

impl State {
    pub fn at(&self, position: Position) -> &Commit {
        &self.commits
            [self.commits.partition_point(|commit| commit.transaction.position <= position).max(1) - 1]
    }

    pub fn head(&self) -> Position {
        self.at(Position(u64::MAX)).transaction.position
    }

    pub fn catalog(&self) -> &Catalog {
        &self.at(self.head()).catalog
    }

    /// The whole answer, in order.
    pub fn answer(&self, groups: &[Group], want: &Want) -> Vec<Item> {
        let mut items = BTreeMap::new();
        let known = Vec::from_iter(arrangements().into_iter().chain([by_member()]).map(|it| (it.id(), it)));
        for (index, group) in groups.iter().enumerate() {
            let (_, arrangement) = known.iter().find(|(id, _)| *id == group.arrangement).unwrap();
            let mut add = |position, xid, change: &Change| {
                if change.table == arrangement.table
                    && change.rows().any(|row| arrangement.by.has_key(row, &group.key))
                {
                    let key = Key::new([change.rows().next().unwrap().cell(0)]);
                    let (old, new) = (change.old.clone(), change.new.clone());
                    items.insert(
                        (position, index, key),
                        Item { position, group: index as u32, xid, old, new },
                    );
                }
            };
            match *want {
                Want::Changes { after, through } => {
                    let all = self.commits.iter().map(|commit| &commit.transaction);
                    for t in all.filter(|t| after < t.position && t.position <= through) {
                        t.changes.iter().for_each(|change| add(t.position, t.xid, change));
                    }
                }
                Want::Rows { at } | Want::Ordered { at, .. } => {
                    for ((table, _), row) in self.at(at).rows.iter() {
                        add(at, 0, &Change { table: *table, old: None, new: Some(row.clone()) });
                    }
                }
            }
        }
        let items = items.into_values().collect();
        if let Want::Ordered { range, .. } = want {
            sv_fixtures::ordered::sorted(items, range)
        } else {
            items
        }
    }

    /// The next batch, cut anywhere.
    fn batch(&mut self, from: Mark) -> Batch {
        let mut batch = Batch { epoch: self.epoch, from, to: from, transactions: Vec::new() };
        let first = self.commits.partition_point(|commit| Mark::whole(commit.transaction.position) <= from);
        for commit in self.commits[first..].iter().take(self.random.random_range(1..6)) {
            let mut part = commit.transaction.clone();
            let start = if part.position == from.position { from.changes as usize } else { 0 };
            let (mut end, mut to) = (part.changes.len(), Mark::whole(part.position));
            if self.stall_in == Some(part.position) {
                end /= 2;
                to.changes = end as u32;
            } else if self.hostile && start + 1 < end && self.random.random_bool(0.5) {
                end = self.random.random_range(start + 1..end);
                to.changes = end as u32;
            }
            part.changes = part.changes[start..end].into();
            batch.transactions.push(part);
            batch.to = to;
            if !to.is_whole() {
                break;
            }
        }
        batch
    }

    /// Each row as it was at some time since the position returned: stranger than any real snapshot.
    fn snapshot(&mut self, request: &FillRequest) -> (Vec<Row>, Position) {
        let newest = self.commits.len() - 1;
        let oldest = newest.saturating_sub(if self.hostile { self.random.random_range(0..8) } else { 0 });
        let ids = self.commits[oldest..].iter().flat_map(|commit| commit.rows.keys().copied());
        let ids: std::collections::BTreeSet<_> =
            ids.filter(|(table, _)| *table == request.arrangement.table).collect();
        let rows = ids
            .iter()
            .rev()
            .filter_map(|id| self.commits[self.random.random_range(oldest..=newest)].rows.get(id));
        let is_wanted =
            |row: &&Row| request.arrangement.by.keys(row).iter().any(|key| request.keys.contains(key));
        let rows = rows.filter(is_wanted).cloned().collect();
        (rows, self.commits[oldest].transaction.position)
    }
}

impl Database {
    pub fn new(seed: u64) -> Database {
        let catalog = Catalog {
            tables: TABLES.map(|id| (id, table(id))).into(),
            arrangements: arrangements().map(|arrangement| (arrangement.id(), (arrangement, START))).into(),
            ..Catalog::default()
        };
        let transaction = Transaction {
            position: START,
            xid: 0,
            committed_at: 0,
            catalog: None,
            changes: Default::default(),
        };
        let state = State {
            epoch: Epoch { number: 1, nonce: seed },
            commits: vec![Commit {
                transaction,
                at: Instant::now(),
                catalog: catalog.into(),
                rows: Arc::default(),
            }],
            replay_from: START,
            salvage_from: Some(Position(u64::MAX)),
            salvaged: 0,
            stride: 1,
            hostile: false,
            fill_delay: Duration::from_millis(5),
            fills: Vec::new(),
            scans: 0,
            bad_key: None,
            lock_wait: None,
            stall_in: None,
            rewind_to: None,
            random: SmallRng::seed_from_u64(seed),
        };
        Database { state: Arc::new(Mutex::new(state)), changed: Arc::default() }
    }

    pub fn head_now(&self) -> Position {
        self.state.lock().head()
    }

    pub fn write(&self, writes: impl IntoIterator<Item = ((TableId, u32), Option<Row>)>) -> Position {
        self.commit(writes.into_iter().collect(), |_, _, _| {})
    }

    /// Writes rows of the first table, all with the same `a`, and payloads that do not compress.
    pub fn put(&self, ids: Range<u32>, a: u32) -> Position {
        let mut random = SmallRng::seed_from_u64(self.head_now().0);
        let mut row = |id| row(id, a, Some(id % 7), &format!("{:x}", random.random::<u128>()));
        self.write(ids.map(|id| ((TABLES[0], id), Some(row(id)))))
    }

    /// `migrate` changes the catalog, and the rows without streaming them.
    pub fn commit(
        &self,
        writes: BTreeMap<(TableId, u32), Option<Row>>,
        migrate: impl FnOnce(&mut Catalog, &mut Rows, Position),
    ) -> Position {
        let mut state = self.state.lock();
        let position = Position(state.head().0 + state.stride * state.random.random_range(1..4));
        let last = state.at(position);
        let (mut catalog, mut rows) = ((*last.catalog).clone(), (*last.rows).clone());
        migrate(&mut catalog, &mut rows, position);
        let mut changes = Vec::new();
        // Backwards, since the log's order is not that of the keys.
        for (id, new) in writes.into_iter().rev() {
            let old = if let Some(new) = &new { rows.insert(id, new.clone()) } else { rows.remove(&id) };
            changes.extend((old != new).then_some(Change { table: id.0, old, new }));
        }
        let catalog = Arc::new(catalog);
        let changed = (catalog != last.catalog).then(|| catalog.clone());
        let transaction = Transaction {
            position,
            xid: position.0 as u32,
            committed_at: (position.0 ^ 0x55) as i64,
            catalog: changed,
            changes: changes.into(),
        };
        state.commits.push(Commit { transaction, at: Instant::now(), catalog, rows: rows.into() });
        self.changed.notify_waiters();
        position
    }

    pub fn truncate(&self, id: TableId) -> Position {
        self.commit(BTreeMap::new(), |catalog, rows, position| {
            Arc::make_mut(catalog.tables.get_mut(&id).unwrap()).schema_version = position;
            catalog
                .arrangements
                .values_mut()
                .filter(|(a, _)| a.table == id)
                .for_each(|entry| entry.1 = position);
            rows.retain(|(table, _), _| *table != id);
        })
    }

    pub fn rewrite_payloads(&self, id: TableId) -> Position {
        self.commit(BTreeMap::new(), |catalog, rows, position| {
            Arc::make_mut(catalog.tables.get_mut(&id).unwrap()).columns[PAYLOAD as usize].schema_version =
                position;
            let payload = format!("rewritten at {position}");
            for (_, row) in rows.iter_mut().filter(|((table, _), _)| *table == id) {
                *row = Row::new(row.cells().take(PAYLOAD.into()).chain([Some(payload.as_bytes())]));
            }
        })
    }

    /// Drops the arrangement, or begins it if it is not there.
    pub fn toggle(&self, arrangement: Arrangement) -> Position {
        self.commit(BTreeMap::new(), |catalog, _, position| {
            if catalog.arrangements.remove(&arrangement.id()).is_none() {
                catalog.arrangements.insert(arrangement.id(), (arrangement, position));
            }
        })
    }

    async fn next_event(&self, at: Option<(Epoch, Mark)>) -> (LogEvent, (Epoch, Mark)) {
        loop {
            let changed = self.changed.notified();
            let delay = self.state.lock().random.random_range(0..3);
            sleep(Duration::from_millis(delay)).await;
            {
                let mut state = self.state.lock();
                let rewind = state.rewind_to.take();
                let (epoch, position) = (state.epoch, rewind.unwrap_or(state.head()));
                let at = at.filter(|_| rewind.is_none());
                let Some((_, from)) = at.filter(|at| at.0 == epoch && at.1 >= Mark::whole(state.replay_from))
                else {
                    let start = Checkpoint { epoch, position, catalog: state.at(position).catalog.clone() };
                    return (LogEvent::Start(start), (epoch, Mark::whole(position)));
                };
                if from < Mark::whole(position) && state.stall_in != Some(from.position) {
                    let batch = state.batch(from);
                    let to = batch.to;
                    return (LogEvent::Batch(batch.into()), (epoch, to));
                }
            }
            changed.await;
        }
    }
}

#[async_trait]
impl Log for Database {
    fn follow(&self, from: Option<sv_ports::ResumePoint>) -> BoxStream<'static, LogEvent> {
        let next = async |(database, at): (Database, _)| {
            let (event, at) = database.next_event(at).await;
            Some((event, (database, Some(at))))
        };
        stream::unfold((self.clone(), from.map(|from| (from.epoch, from.mark))), next).boxed()
    }

    fn before(
        &self,
        sv_ports::ResumePoint { mark: to, .. }: sv_ports::ResumePoint,
    ) -> BoxStream<'static, Result<Batch, LogError>> {
        let mut state = self.state.lock();
        let Some(oldest) = state.salvage_from else {
            return stream::iter([Err(LogError::Unavailable(Outage::Log("down".into())))]).boxed();
        };
        let wanted = Position(to.position.0.saturating_sub(state.random.random_range(1..100)));
        let start = state.at(wanted).transaction.position.max(oldest).max(state.replay_from);
        let (mut from, mut batches) = (Mark::whole(start), Vec::new());
        while from < to {
            let batch = state.batch(from);
            from = batch.to;
            batches.push(Ok(batch));
        }
        state.salvaged += batches.len();
        stream::iter(batches).boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        Ok(Some(self.state.lock().epoch))
    }
}

#[async_trait]
impl Ingest for Database {
    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError> {
        let lock_wait = self.state.lock().lock_wait;
        if let Some(wait) = lock_wait {
            sleep(wait).await;
            if self.state.lock().lock_wait.is_some() {
                let table = TableName { schema: "public".into(), name: "locked".into() };
                return Err(sv_ports::Outage::TableLocked(table).into());
            }
        }
        let (rows, visible_through, delay, cut_short) = {
            let mut state = self.state.lock();
            state.fills.push(request.keys.clone());
            if state.bad_key.as_ref().is_some_and(|bad| request.keys.contains(bad)) {
                return Err(IngestError::Invalid("bad key".into()));
            }
            let (rows, visible_through) = state.snapshot(&request);
            (rows, visible_through, state.fill_delay, state.hostile && state.random.random_bool(0.05))
        };
        let parts: Vec<_> =
            rows.chunks(rows.len() / 3 + 1).map(|rows| Ok(FillPart::Rows(rows.to_vec()))).collect();
        let database = self.clone();
        let end = stream::once(async move {
            sleep(delay).await;
            Ok(FillPart::End { visible_through, watermark: database.write([]) })
        });
        Ok(stream::iter(parts).chain(end.take(usize::from(!cut_short))).boxed())
    }

    async fn scan_keys(&self, scan: sv_model::KeyScan) -> Result<sv_model::ScannedKeys, IngestError> {
        let sv_model::KeyScan { history, arrangement, .. } = scan;
        let ((rows, visible_through), delay) = {
            let mut state = self.state.lock();
            state.scans += 1;
            let rows = state.commits.iter().flat_map(|commit| commit.rows.values());
            let keys = std::collections::BTreeSet::from_iter(rows.map(|row| arrangement.by.key(row)));
            let (arrangement, keys) = (arrangement.clone(), Vec::from_iter(keys));
            (
                state.snapshot(&FillRequest {
                    history,
                    arrangement,
                    keys,
                    priority: sv_ports::Priority::Scan,
                }),
                state.fill_delay,
            )
        };
        let mut keys = sv_model::KeyFilter::for_keys(1000);
        rows.iter().for_each(|row| keys.insert(sv_model::KeyFilter::hash(arrangement.by.key(row).encoded())));
        sleep(delay).await;
        let listed = rows.iter().map(|row| arrangement.by.key(row)).collect();
        Ok(sv_model::ScannedKeys { keys, visible_through, watermark: self.write([]), listed })
    }

    async fn join(&self, _: TableName) -> Result<Position, IngestError> {
        unreachable!("the store only fills")
    }

    async fn arrange(&self, _: Vec<Arrangement>) -> Result<Position, IngestError> {
        unreachable!("the store only fills")
    }

    async fn delete_shape(&self, _: TableId, _: Option<u64>) -> Result<Position, IngestError> {
        unreachable!("the store only fills")
    }

    async fn head(&self) -> Result<Position, IngestError> {
        unreachable!("the store only fills")
    }
}
