//! A slow, obvious store over a random history, and nodes that pretend to hold copies of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use sv_fixtures::ordered;
use sv_model::*;
use sv_ports::Outage;
use sv_ports::*;

pub const TABLE: TableId = TableId(1);
pub const GROUPS: u32 = 60;

pub fn arrangement() -> Arrangement {
    Arrangement { table: TABLE, by: KeySpec(vec![(1, KeyForm::Verbatim)]) }
}

pub fn groups(keys: impl IntoIterator<Item = u32>) -> Vec<Group> {
    let group = |key: u32| Group {
        arrangement: arrangement().id(),
        key: Key::new([Some(key.to_string().as_bytes())]),
    };
    let mut groups: Vec<_> = keys.into_iter().map(group).collect();
    groups.sort();
    groups
}

pub fn read_of(groups: Vec<Group>, want: Want) -> Read {
    Read {
        history: SourceHistory { incarnation: Default::default(), epoch: Epoch::default() },
        groups,
        want,
        heard: sv_model::Position(u64::MAX),
        after: None,
        limit_bytes: 1 << 20,
        priority: Priority::Move,
        tab: None,
        filter: None,
        columns: None,
    }
}

fn primary_key(row: &Row) -> Key {
    Key::new([row.cell(0)])
}

/// Transactions are at multiples of ten.
#[derive(Default)]
pub struct History(pub Vec<Transaction>);

impl History {
    pub fn head(&self) -> Position {
        Position(self.0.len() as u64 * 10)
    }

    pub fn commit(&mut self, random: &mut StdRng) -> Transaction {
        let (rows, position) = (self.rows(self.head()), Position(self.head().0 + 10));
        let mut changes = BTreeMap::new();
        for _ in 0..random.random_range(1..12) {
            let group = random.random_range(0..GROUPS).min(random.random_range(0..GROUPS));
            let cells = [random.random_range(0..400), group, random.random()].map(|cell| cell.to_string());
            let row = Row::new(cells.iter().map(|cell| Some(cell.as_bytes())));
            let old = rows.get(&primary_key(&row)).map(|(_, row)| row.clone());
            let new = (old.is_none() || random.random_bool(0.8)).then(|| row.clone());
            changes.insert(row.cell(0).map(<[u8]>::to_vec), Change { table: TABLE, old, new });
        }
        let (xid, changes) = (position.0 as Xid, changes.into_values().collect());
        self.0.push(Transaction { position, xid, committed_at: 0, catalog: None, changes });
        self.0[self.0.len() - 1].clone()
    }

    /// Each with where it was last written.
    fn rows(&self, at: Position) -> BTreeMap<Key, (Position, Row)> {
        let mut rows = BTreeMap::new();
        for transaction in self.0.iter().filter(|transaction| transaction.position <= at) {
            for change in &transaction.changes {
                change.old.iter().for_each(|row| drop(rows.remove(&primary_key(row))));
                rows.extend(
                    change.new.iter().map(|row| (primary_key(row), (transaction.position, row.clone()))),
                );
            }
        }
        rows
    }

    pub fn read(&self, read: &Read) -> Page {
        let (mut items, by) = (BTreeMap::new(), arrangement().by);
        let mut add = |row: &Row, mut item: Item| {
            if let Ok(index) = read.groups.binary_search_by_key(&&by.key(row), |group| &group.key) {
                item.group = index as u32;
                let group = read.groups[index].clone();
                items.insert(Cursor { position: item.position, group, primary_key: primary_key(row) }, item);
            }
        };
        match read.want {
            Want::Rows { at } | Want::Ordered { at, .. } => {
                for (_, row) in self.rows(at).into_values() {
                    add(&row, Item { position: at, group: 0, xid: 0, old: None, new: Some(row.clone()) });
                }
            }
            Want::Changes { after, through } => {
                for Transaction { position, xid, changes, .. } in &self.0 {
                    for change in changes.iter().filter(|_| after < *position && *position <= through) {
                        let Change { old, new, .. } = change.clone();
                        let item = Item { position: *position, group: 0, xid: *xid, old, new };
                        change.rows().for_each(|row| add(row, item.clone()));
                    }
                }
            }
        }
        if let Want::Ordered { range, .. } = &read.want {
            return ordered::page(items.into_values().collect(), &read.groups, range, read.limit_bytes);
        }
        let (mut page, mut bytes) = (Page::default(), 0);
        for (cursor, item) in items.into_iter().filter(|(cursor, _)| Some(cursor) > read.after.as_ref()) {
            bytes += item.old.iter().chain(&item.new).map(|row| row.encoded().len()).sum::<usize>();
            page.items.push(item);
            if bytes > read.limit_bytes {
                page.more = Some(cursor);
                break;
            }
        }
        page
    }

    /// Of any kind, at any position from `oldest` on, in pages that may be tiny.
    pub fn random_read(&self, random: &mut StdRng, oldest: Position) -> Read {
        let mut ends =
            [(); 2].map(|()| Position((random.random_range(oldest.0..=self.head().0) / 5 * 5).max(oldest.0)));
        ends.sort();
        let [after, at] = ends;
        let want = match random.random_range(0..4) {
            0 => Want::Changes { after, through: at },
            1 => Want::Ordered { at, range: ordered::random_range(random, 2, GROUPS) },
            _ => Want::Rows { at },
        };
        let (share, limit_bytes) = (random.random_range(0.0..1.0), 1 << random.random_range(6..14));
        Read { limit_bytes, ..read_of(groups((0..GROUPS).filter(|_| random.random_bool(share))), want) }
    }

    /// Pages through the read, and compares it with the whole answer.
    pub async fn check(history: &Mutex<History>, store: &dyn Store, mut read: Read) {
        let mut whole = Read { limit_bytes: usize::MAX, ..read.clone() };
        if let Want::Ordered { range, .. } = &mut whole.want {
            Arc::make_mut(range).rows = usize::MAX;
        }
        let expected = history.lock().read(&whole).items;
        let mut items = Vec::new();
        loop {
            let page = store.read(read.clone()).await.unwrap();
            items.extend_from_slice(&page.items);
            if page.more.is_none() {
                break;
            } else if !ordered::turn_page(&mut read.want, &page) {
                assert!(page.more > read.after, "the read does not advance");
                read.after = page.more;
            }
        }
        assert_eq!(items, expected, "{read:?}");
    }
}

#[derive(Default)]
pub struct CopyState {
    pub kept: ShardSet,
    pub complete: ShardSet,
    /// Shards whose history it has lost.
    pub lost: ShardSet,
    /// While set, shards that it gains stay incomplete.
    pub copying: bool,
    /// It holds no groups, so every read of rows goes to the source.
    pub cold: bool,
    pub silent: bool,
    /// Its disk has failed, so it has no complete shard.
    pub has_failed: bool,
    pub delay: Duration,
    /// If set, it is the answer to every read.
    pub refusal: Option<StoreError>,
    pub reads: usize,
    /// The reads that were not cancelled.
    pub answers: usize,
    pub fills: usize,
    /// If set, each row of over a megabyte that it has given has a clone.
    pub large_rows: Option<Arc<()>>,
    /// What each page says was filled for it.
    pub filled_bytes: u64,
    /// If set, it keeps each read's tab here, as a fill does that goes on, and charges it a byte at once.
    pub tabs: Option<Vec<sv_ports::Tab>>,
}

pub struct ModelCopy {
    pub history: Arc<Mutex<History>>,
    pub state: Mutex<CopyState>,
}

impl ModelCopy {
    pub fn new(history: &Arc<Mutex<History>>) -> Arc<ModelCopy> {
        Arc::new(ModelCopy { history: history.clone(), state: Mutex::default() })
    }
}

#[async_trait]
impl Store for ModelCopy {
    async fn commit_times(&self, _: sv_ports::CommitsRead) -> Result<sv_model::CommitTimes, StoreError> {
        let mut state = self.state.lock();
        state.reads += 1;
        state.refusal.clone().map_or(Ok(Default::default()), Err)
    }

    async fn read_resident(&self, read: Read) -> Result<Page, StoreError> {
        if self.state.lock().cold {
            return Err(StoreError::Unavailable(Outage::NotResident));
        }
        self.read(read).await
    }

    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        let (delay, complete, lost) = {
            let mut state = self.state.lock();
            state.reads += 1;
            if let (Some(tabs), Some(tab)) = (&mut state.tabs, &read.tab) {
                tab.charge(1);
                tabs.push(tab.clone());
            }
            state.fills += usize::from(state.cold) * read.groups.len();
            (state.delay, state.complete, state.lost)
        };
        // As in a real store, a fill goes on and is charged for even if its read is cancelled.
        let (is_reading, has_ended) = tokio::sync::oneshot::channel();
        if let Some(tab) = read.tab.clone().filter(|_| !delay.is_zero()) {
            let (fill, bytes) = (tokio::time::sleep(delay), self.state.lock().filled_bytes);
            tokio::spawn(async move {
                if has_ended.await.is_err() {
                    fill.await;
                    tab.charge(bytes);
                }
            });
        }
        tokio::time::sleep(delay).await;
        _ = is_reading.send(());
        self.state.lock().answers += 1;
        if let Some(refusal) = self.state.lock().refusal.clone() {
            return Err(refusal);
        }
        if !read.groups.iter().all(|group| complete.contains(Shard::of(group))) {
            return Err(StoreError::Unavailable(Outage::NotResident));
        }
        if read.groups.iter().any(|group| lost.contains(Shard::of(group))) {
            return Err(StoreError::TooOld);
        }
        let mut page = self.history.lock().read(&read);
        match (&read.tab, self.state.lock().filled_bytes) {
            (Some(tab), bytes) => tab.charge(bytes),
            (None, bytes) => page.filled_bytes = bytes,
        }
        if let Some(count) = &self.state.lock().large_rows {
            let rows = page.items.iter_mut().flat_map(|item| &mut item.new);
            for row in rows.filter(|row| row.encoded().len() > 1 << 20) {
                let counted = Counted { row: row.clone(), _count: count.clone() };
                *row = Row::from_encoded(Bytes::from_owner(counted));
            }
        }
        Ok(page)
    }
}

struct Counted {
    row: Row,
    _count: Arc<()>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        self.row.encoded()
    }
}

#[async_trait]
impl StoreCopy for ModelCopy {
    fn keep(&self, shards: ShardSet) {
        self.state.lock().kept = shards;
    }

    fn status(&self) -> CopyStatus {
        let state = &mut *self.state.lock();
        if state.has_failed {
            state.complete = ShardSet::default();
            return CopyStatus { kept: state.kept, has_failed: true, ..Default::default() };
        }
        state.complete =
            state.kept.iter().filter(|shard| !state.copying || state.complete.contains(*shard)).collect();
        let CopyState { kept, complete, silent, .. } = *state;
        CopyStatus { frontier: Some(Default::default()), silent, kept, complete, ..Default::default() }
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        request
    }
}

/// An ingester whose head is its name, and whose fills never end.
#[derive(Default)]
pub struct ModelIngest {
    pub head: u64,
    pub leads: Mutex<bool>,
    /// Parts of a megabyte that have been taken from its fills. Each fill that is still open has a clone.
    pub parts: Arc<Mutex<usize>>,
}

impl ModelIngest {
    pub fn ingester(self: &Arc<Self>) -> sv_cluster::LocalIngester {
        let this = self.clone();
        sv_cluster::LocalIngester { ingest: self.clone(), leads: Box::new(move || *this.leads.lock()) }
    }
}

#[async_trait]
impl Ingest for ModelIngest {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        Err(IngestError::Invalid(format!("there is no {table}")))
    }

    async fn arrange(&self, _: Vec<Arrangement>) -> Result<Position, IngestError> {
        std::future::pending().await
    }

    async fn delete_shape(&self, _: TableId, _: Option<u64>) -> Result<Position, IngestError> {
        self.head().await
    }

    async fn head(&self) -> Result<Position, IngestError> {
        self.leads.lock().then_some(Position(self.head)).ok_or(IngestError::NotLeader)
    }

    async fn fill(&self, _: FillRequest) -> Result<Fill, IngestError> {
        self.head().await?;
        let (parts, row) = (self.parts.clone(), Row::from_encoded(vec![0; 1 << 20].into()));
        Ok(Box::pin(futures::stream::repeat_with(move || {
            *parts.lock() += 1;
            Ok(FillPart::Rows(vec![row.clone()]))
        })))
    }
}
