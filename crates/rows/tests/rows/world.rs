//! A database of one table that remembers every version, a store that reads it in the plainest way, and a cache of that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::RwLock;
use sv_expr::{Expr, Filter, Op, Params};
use sv_fixtures::{ordered, sample};
use sv_limits::{Account, Scheduler};
use sv_model::value::{Collator, TextOrder, Ty};
use sv_model::*;
use sv_ports::{Read, Store, StoreError};
use sv_rows::{Config, RowCache};

pub const TABLE: TableId = TableId(1);
/// The columns of a [`Task`].
pub const ID: Slot = 0;
pub const PROJECT: Slot = 1;
pub const STATUS: Slot = 2;
pub const RANK: Slot = 3;
pub const TITLE: Slot = 4;
pub const MEMBERS: Slot = 6;

#[derive(Clone, Default)]
pub struct Task {
    pub id: u64,
    pub project: u64,
    pub status: u64,
    pub rank: Option<u64>,
    pub title: String,
    pub body_bytes: usize,
    pub members: Vec<u64>,
}

impl Task {
    /// It has 190 bytes or so, and a rank that is as large as a time.
    pub fn typical(id: u64, project: u64, version: u64) -> Task {
        let noise = (id ^ version << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let (status, rank, title) = ((noise >> 20) % 50, Some(noise >> 14), format!("Task {noise:x}"));
        Task { id, project, status, rank, title, body_bytes: 130, members: Vec::new() }
    }

    pub fn row(&self) -> Row {
        let members = format!("{{{}}}", Vec::from_iter(self.members.iter().map(u64::to_string)).join(","));
        let numbers = [Some(self.id), Some(self.project), Some(self.status), self.rank]
            .map(|it| it.map(|it| it.to_string()));
        let texts = [self.title.clone(), "x".repeat(self.body_bytes), members].map(Some);
        Row::new(numbers.iter().chain(&texts).map(|it| it.as_ref().map(String::as_bytes)))
    }
}

/// By project, and by member.
pub fn arrangements() -> [Arrangement; 2] {
    [(PROJECT, KeyForm::Verbatim), (MEMBERS, KeyForm::Elements(KeyForm::Verbatim.into()))]
        .map(|part| Arrangement { table: TABLE, by: KeySpec(vec![part]) })
}

pub fn key(number: u64) -> Key {
    Key::new([Some(number.to_string().as_bytes())])
}

pub fn groups(arrangement: usize, keys: impl IntoIterator<Item = u64>) -> Vec<Group> {
    let arrangement = arrangements()[arrangement].id();
    let mut groups = Vec::from_iter(keys.into_iter().map(|number| Group { arrangement, key: key(number) }));
    groups.sort();
    groups.dedup();
    groups
}

/// An order that ignores case, with or without keys for the texts.
pub fn collation(has_keys: bool) -> SortType {
    struct Caseless(bool);
    impl Collator for Caseless {
        fn compare(&self, a: &str, b: &str) -> std::cmp::Ordering {
            a.bytes().map(|it| it.to_ascii_lowercase()).cmp(b.bytes().map(|it| it.to_ascii_lowercase()))
        }
        fn sort_key(&self, text: &str) -> Option<Vec<u8>> {
            self.0.then(|| text.to_ascii_lowercase().into())
        }
        fn is_slow(&self, character: char) -> bool {
            character == '!'
        }
    }
    SortType::Collated {
        order: TextOrder::new(&format!("caseless {has_keys}"), Caseless(has_keys)),
        is_padded: false,
    }
}

/// These columns, and then the primary key.
pub fn order(columns: &[(Slot, SortType)], descending: bool) -> Order {
    let column = |(slot, ty): (Slot, SortType)| SortColumn { slot, ty, descending, nulls_first: descending };
    Order { columns: columns.iter().cloned().chain([(ID, SortType::Integer)]).map(column).collect() }
}

pub fn first_rows(at: Position, order: Order, rows: usize) -> Want {
    Want::Ordered { at, range: Arc::new(OrderedRange::new(order, Edge::outermost(), rows)) }
}

/// Each of the columns must have one of its values.
pub fn filter(lists: &[(Slot, Vec<u64>)]) -> Option<Arc<Filter>> {
    let column = |slot| Expr::new(Op::Column { relation: 0, slot, ty: Ty::Int8 }, []);
    let tests = lists
        .iter()
        .enumerate()
        .map(|(number, list)| Expr::new(Op::Member(Ty::Int8, number), [column(list.0)]));
    let params = Params::new(lists.iter().map(|list| list.1.iter().copied().map(key).collect()).collect());
    Filter::of(tests, &[], &params).map(Arc::new)
}

type Version = (Position, Option<Row>);

/// All that has happened in one history of the source.
#[derive(Clone, Default)]
pub struct Timeline {
    pub began_at: Position,
    pub migrated_at: Position,
    pub newest: Position,
    pub rows: BTreeMap<Key, Row>,
    versions: BTreeMap<Group, BTreeMap<Key, Vec<Version>>>,
    changes: BTreeMap<Group, Vec<(Key, Item)>>,
}

impl Timeline {
    /// A migration's changes are not logged.
    fn write(
        &mut self,
        (id, new): (Key, Option<Row>),
        is_logged: bool,
        arranged: &[(ArrangementId, KeySpec)],
    ) -> Option<Change> {
        let old = match &new {
            Some(new) => self.rows.insert(id.clone(), new.clone()),
            None => Some(self.rows.remove(&id)?),
        };
        let (change, position) = (Change { table: TABLE, old, new }, self.newest);
        for (arrangement, by) in arranged {
            let inside = change.new.iter().flat_map(|row| by.keys(row)).collect::<Vec<_>>();
            for key in change.keys(by) {
                let row = change.new.clone().filter(|_| inside.binary_search(&key).is_ok());
                let group = Group { arrangement: *arrangement, key };
                self.versions
                    .entry(group.clone())
                    .or_default()
                    .entry(id.clone())
                    .or_default()
                    .push((position, row));
                let item = Item {
                    position,
                    group: 0,
                    xid: position.0 as Xid,
                    old: change.old.clone(),
                    new: change.new.clone(),
                };
                self.changes.entry(group).or_default().extend(is_logged.then(|| (id.clone(), item)));
            }
        }
        Some(change)
    }

    /// The items after the read's cursor, in the order of their own, whatever its filter and its range.
    fn items<'a>(&'a self, read: &'a Read) -> Box<dyn Iterator<Item = (Cursor, Item)> + 'a> {
        let cursor = |position, group: &Group, id: &Key| Cursor {
            position,
            group: group.clone(),
            primary_key: id.clone(),
        };
        let (groups, (at, through)) = ((0..).zip(&read.groups), read.want.span());
        let is_new = |(cursor, _): &(Cursor, Item)| read.after.as_ref().is_none_or(|after| cursor > after);
        if let Want::Changes { .. } = read.want {
            let all = groups.flat_map(|(index, group)| {
                let own = self
                    .changes
                    .get(group)
                    .into_iter()
                    .flatten()
                    .filter(|it| at < it.1.position && it.1.position <= through);
                own.map(move |(id, item)| {
                    (cursor(item.position, group, id), Item { group: index, ..item.clone() })
                })
            });
            return Box::new(BTreeMap::from_iter(all.filter(is_new)).into_iter());
        }
        let all = groups.skip(read.remaining_groups().0).flat_map(move |(index, group)| {
            let from =
                read.after.iter().filter(|it| it.group == *group).map(|it| it.primary_key.clone()).next();
            self.versions
                .get(group)
                .into_iter()
                .flat_map(move |all| all.range(from.clone().unwrap_or_default()..))
                .filter_map(move |(id, versions)| {
                    let new = Some(versions.iter().rfind(|it| it.0 <= at)?.1.clone()?);
                    Some((cursor(at, group, id), Item { position: at, group: index, xid: 0, old: None, new }))
                })
        });
        Box::new(all.filter(is_new))
    }

    /// It leaves out exactly the rows that the filter rejects, and no change.
    pub fn page(&self, read: &Read) -> Page {
        let is_rejected =
            |item: &Item| read.filter.iter().zip(&item.new).any(|(it, row)| it.rejects(row, &drop));
        let items =
            self.items(read).filter(|it| matches!(read.want, Want::Changes { .. }) || !is_rejected(&it.1));
        let filtered_out = (0..read.groups.len() as u32).filter(|_| read.filter.is_some()).collect();
        if let Want::Ordered { range, .. } = &read.want {
            return Page {
                filtered_out,
                ..ordered::page(items.map(|it| it.1).collect(), &read.groups, range, read.limit_bytes)
            };
        }
        let (mut page, mut bytes, mut last) = (Page { filtered_out, ..Page::default() }, 0, None);
        for (cursor, item) in items {
            if bytes > read.limit_bytes {
                return Page { more: last, ..page };
            }
            bytes += item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
            page.items.push(item);
            last = Some(cursor);
        }
        page
    }
}

pub fn name(history: SourceHistory) -> (u32, u64) {
    (history.epoch.number, history.incarnation.0)
}

#[derive(Default)]
pub struct Database {
    pub timelines: RwLock<BTreeMap<(u32, u64), Timeline>>,
    pub reads: AtomicUsize,
    /// Each read takes up to so many milliseconds.
    pub slowness: AtomicU64,
    /// One read in so many fails, unless this is zero.
    pub failures: AtomicUsize,
}

pub const FILLED_BYTES: u64 = 1000;

#[async_trait::async_trait]
impl Store for Database {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let number = self.reads.fetch_add(1, Relaxed) + 1;
        match self.slowness.load(Relaxed) {
            0 => tokio::task::yield_now().await,
            most => tokio::time::sleep(Duration::from_millis(most - number as u64 * 7 % most / 2)).await,
        }
        if number.is_multiple_of(self.failures.load(Relaxed)) {
            return Err(StoreError::Awaited);
        }
        let (timelines, (from, through)) = (self.timelines.read(), read.want.span());
        let timeline = &timelines[&name(read.history)];
        assert!(through <= timeline.newest && read.groups.is_sorted_by(|a, b| a < b));
        if from < timeline.migrated_at {
            return Err(StoreError::TooOld);
        }
        let filled_bytes = if matches!(read.want, Want::Changes { .. }) { 0 } else { FILLED_BYTES };
        read.tab.iter().for_each(|tab| tab.charge(filled_bytes));
        Ok(Page { filled_bytes: if read.tab.is_some() { 0 } else { filled_bytes }, ..timeline.page(&read) })
    }
}

pub struct World {
    pub database: Arc<Database>,
    pub account: Account,
    pub cache: RowCache,
    /// The same cache, with fuel that never runs out.
    pub narrowed: RowCache,
    pub history: SourceHistory,
    /// How far the cache has heard the log.
    pub mark: Mark,
    catalog: Arc<Catalog>,
    /// What has been committed, and not yet heard.
    unheard: Vec<Transaction>,
}

impl World {
    pub fn new(memory_bytes: usize, retention: Duration) -> World {
        let (database, account) = (Arc::<Database>::default(), Account::new(memory_bytes));
        let cache = RowCache::new(
            database.clone(),
            &Config { account: account.clone(), limit_bytes: usize::MAX, retention },
        );
        let narrowed = cache.for_narrowed_queries(Scheduler::new(usize::MAX, 1).fuel(0, Priority::FirstSync));
        let table = Table { id: TABLE, ..(**sample::catalog().tables.values().next().unwrap()).clone() };
        let arrangements = arrangements().map(|it| (it.id(), (it, Position(0)))).into();
        let catalog =
            Arc::new(Catalog { tables: [(TABLE, table.into())].into(), arrangements, ..Catalog::default() });
        let (history, mark) = (SourceHistory::default(), Mark::whole(Position(0)));
        let mut world =
            World { database, account, cache, narrowed, history, mark, catalog, unheard: Vec::new() };
        world.restore(Position(1));
        world
    }

    pub fn roomy() -> World {
        World::new(64 << 30, Duration::from_secs(86_400))
    }

    /// Begins an epoch with no rows.
    pub fn restore(&mut self, position: Position) {
        (self.history.epoch.number, self.mark) = (self.history.epoch.number + 1, Mark::whole(position));
        let timeline = Timeline { began_at: position, newest: position, ..Timeline::default() };
        self.database.timelines.write().insert(name(self.history), timeline);
        self.unheard.clear();
        self.start();
    }

    fn start(&self) {
        let (epoch, position, catalog) = (self.history.epoch, self.mark.position, self.catalog.clone());
        self.cache.start(&Checkpoint { epoch, position, catalog });
    }

    /// The cache misses all that it has not heard, as when it has fallen behind the log's retention.
    pub fn skip(&mut self) {
        self.mark = self.unheard.drain(..).next_back().map_or(self.mark, |last| Mark::whole(last.position));
        self.start();
    }

    fn transact(
        &mut self,
        writes: impl IntoIterator<Item = (Key, Option<Row>)>,
        has_catalog: bool,
        is_logged: bool,
    ) -> Position {
        let mut timelines = self.database.timelines.write();
        let timeline = timelines.get_mut(&name(self.history)).unwrap();
        timeline.newest.0 += 2;
        let (position, arranged) = (timeline.newest, arrangements().map(|it| (it.id(), it.by)));
        timeline.migrated_at = if is_logged { timeline.migrated_at } else { position };
        let netted = BTreeMap::from_iter(writes).into_iter().rev();
        let changes = netted
            .filter_map(|write| timeline.write(write, is_logged, &arranged).filter(|_| is_logged))
            .collect();
        let catalog = has_catalog.then(|| self.catalog.clone());
        self.unheard.push(Transaction {
            position,
            xid: position.0 as Xid,
            committed_at: 0,
            catalog,
            changes,
        });
        position
    }

    pub fn commit(&mut self, writes: impl IntoIterator<Item = (u64, Option<Task>)>) -> Position {
        self.transact(
            writes.into_iter().map(|(id, task)| (key(id), task.as_ref().map(Task::row))),
            false,
            true,
        )
    }

    /// Commits the tasks, and has the cache hear of them.
    pub fn put(&mut self, tasks: impl IntoIterator<Item = Task>) -> Position {
        let position = self.commit(tasks.into_iter().map(|task| (task.id, Some(task))));
        self.deliver(usize::MAX);
        position
    }

    fn table(&mut self) -> &mut Table {
        Arc::make_mut(Arc::make_mut(&mut self.catalog).tables.get_mut(&TABLE).unwrap())
    }

    /// Changes every row's status, with no change in the log.
    pub fn migrate(&mut self) {
        let timelines = self.database.timelines.read();
        let (rows, newest) =
            (timelines[&name(self.history)].rows.clone(), timelines[&name(self.history)].newest);
        drop(timelines);
        self.table().columns[1].schema_version.0 += 1 + newest.0;
        let migrated = |row: &Row| {
            Row::new(
                (0..)
                    .zip(row.cells())
                    .map(|(slot, cell)| if slot == STATUS { Some(&b"2"[..]) } else { cell }),
            )
        };
        self.transact(rows.iter().map(|(id, row)| (id.clone(), Some(migrated(row)))), true, false);
    }

    /// Gives the table new statistics.
    pub fn analyze(&mut self) {
        self.table().columns[1].distinct.iter_mut().for_each(|count| *count += 1);
        self.transact([], true, true);
    }

    /// Begins an incarnation. In the one that ends, the rows go on differently.
    pub fn promote(&mut self) {
        self.deliver(usize::MAX);
        let (former, last) = (self.history, self.mark.position);
        let timeline = self.database.timelines.read()[&name(former)].clone();
        self.commit((0..20).map(|id| (id, None)));
        self.unheard.clear();
        self.history.incarnation.0 += 1;
        self.database.timelines.write().insert(name(self.history), timeline);
        Arc::make_mut(&mut self.catalog).lineage =
            self.catalog.lineage.followed_by(last, self.history.incarnation).into();
        self.transact([], true, true);
        self.deliver(usize::MAX);
    }

    /// The next batch, which has at most so many changes.
    pub fn cut(&mut self, mut changes: usize) -> KeyedBatch {
        let (from, mut transactions) = (self.mark, Vec::new());
        while let Some(next) = self.unheard.first_mut().filter(|_| changes > 0) {
            if next.changes.len() > changes {
                let earlier = if self.mark.is_whole() { 0 } else { self.mark.changes };
                self.mark = Mark { position: next.position, changes: earlier + changes as u32 };
                transactions.push(Transaction {
                    changes: next.changes.drain(..changes).collect(),
                    catalog: next.catalog.take(),
                    ..*next
                });
                break;
            }
            (changes, self.mark) = (changes - next.changes.len(), Mark::whole(next.position));
            transactions.push(self.unheard.remove(0));
        }
        Arc::new(Batch { epoch: self.history.epoch, from, to: self.mark, transactions }).into()
    }

    pub fn deliver(&mut self, changes: usize) {
        let batch = self.cut(changes);
        self.cache.follow(&batch);
    }

    /// Lets the time pass, with heartbeats. The clock must be paused.
    pub async fn pass(&mut self, seconds: u64) {
        for _ in 0..4 * seconds {
            tokio::time::sleep(Duration::from_millis(250)).await;
            self.deliver(usize::MAX);
        }
    }

    pub fn read(&self, groups: Vec<Group>, want: Want) -> Read {
        first_sync((self.history, self.mark.frontier()), groups, want)
    }

    /// How many reads the store has had since this was last called.
    pub fn store_reads(&self) -> usize {
        self.database.reads.swap(0, Relaxed)
    }
}

pub fn first_sync((history, heard): (SourceHistory, Position), groups: Vec<Group>, want: Want) -> Read {
    let (after, tab, filter, columns) = Default::default();
    Read {
        history,
        groups,
        want,
        heard,
        after,
        limit_bytes: 1 << 20,
        priority: Priority::FirstSync,
        tab,
        filter,
        columns,
    }
}

/// Switches on the planted bug that `BUG` names.
pub fn plant_bug() {
    #[cfg(debug_assertions)]
    planted::switch_on(std::env::var("BUG").ok().as_deref());
}
