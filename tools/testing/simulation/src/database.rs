//! The source's tables and log. It remembers every state that it ever had, for the checks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use sv_model::*;
use sv_ports::{Anchor, CatalogEvent, Rewritten, SourceEvent, SourceServer};

use crate::incarnations::{BroadcastLimit, Noted};
use crate::predicate::{self, COLUMNS, DOMAIN, TABLES, Values};
use crate::promotions::OldPrimary;
use crate::world::Place;

/// What a transaction did that may oblige some of a table's clients to refetch.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upheaval {
    /// The table was truncated or rewritten, or its shapes were deleted.
    Table(usize),
    Column(usize, usize),
    NewColumn(usize),
}

pub struct Commit {
    pub anchor: Anchor,
    pub events: Vec<SourceEvent>,
    pub upheaval: Option<Upheaval>,
    pub state: Arc<State>,
}

pub struct State {
    /// Commits that change no row and no time share a state.
    pub serial: Xid,
    pub rows: predicate::Database,
    /// What `now()` is, if the tables have a column `at` to compare with it.
    pub now: Option<i64>,
    /// How many columns each table has. Those that migrations add are always NULL.
    widths: [usize; 3],
}

/// One line of history. A failover or a restore starts another from a prefix of it.
#[derive(Clone)]
pub struct Timeline {
    pub commits: Vec<Arc<Commit>>,
    pub head: Position,
    /// The last position before each restart.
    pub restarts: Vec<Position>,
    pub starts: Vec<Noted>,
}

impl Timeline {
    pub fn count_through(&self, position: Position) -> usize {
        self.commits.partition_point(|commit| commit.anchor.position <= position)
    }

    pub fn last(&self) -> &Arc<Commit> {
        self.commits.last().expect("there is always the first")
    }
}

#[derive(Clone)]
pub struct Database {
    pub now: Duration,
    pub random: StdRng,
    /// The last timeline is the current one.
    pub timelines: Vec<Timeline>,
    /// The positions that each restore or failover took back. If it took back an incarnation they are all the earlier
    /// ones too, since a client that is catching up is given the newest incarnation with an old position.
    pub undone: Vec<RangeInclusive<Position>>,
    /// The incarnations that this server has named. An old primary has only those since it was replaced.
    pub named: Vec<Incarnation>,
    /// Those that an old primary named after its successor was promoted, and may have served.
    pub lost_incarnations: Vec<Incarnation>,
    /// Commits that are in the log, and may have been streamed, but that no snapshot sees until a time.
    pub invisible: Vec<(Arc<Commit>, Duration)>,
    pub broadcast_limit: BroadcastLimit,
    /// Whether the database refuses to let a leader read its WAL to find where it crashed.
    pub hides_restarts: bool,
    /// Set after a restore from a snapshot that includes RAM. A crash at or before this position hides that restore
    /// from the engine, because no leader has recorded a broadcast limit since.
    pub exposed_through: Option<Position>,
    /// How many crashes have hidden such a restore. Each of them may end an epoch.
    pub breaks: usize,
    pub identity: u32,
    pub server: SourceServer,
    /// Whether the ingesters are given every server, or only the one that each believes to be the primary.
    pub lists_servers: bool,
    /// The furthest that the engine has been streamed, and so the least that a synchronized standby has.
    pub streamed: Position,
    /// The furthest that an earlier primary streamed of this history after it was replaced. It waited only for its own
    /// successor, so the next synchronized standby may lack some of that.
    pub streamed_by_replaced: Position,
    /// Nothing after this is streamed, because the standby that it waits for has been promoted.
    pub stream_limit: Option<Position>,
    pub old_primary: Option<Box<OldPrimary>>,
    pub slot: Position,
    /// The number of the stream that has the slot.
    pub holder: Option<Xid>,
    /// A stream whose connection has closed without the database noticing, and the node that had it.
    pub orphan: Option<(Xid, Place)>,
    /// The highest position that a leader has acknowledged. The saved log is durable at least this far.
    pub acknowledged: Position,
    pub stream_delay: Duration,
    pub read_delay: Duration,
    pub serial: Xid,
    /// Tables that a script writes, each with its rows. They take the place of the random ones.
    pub scripted: BTreeMap<TableId, (Table, Vec<Row>)>,
    /// The time of every commit, if a script sets it.
    pub scripted_time: Option<Duration>,
    /// Every row's id is less than this.
    size: i64,
}

/// A row's `at` is its `c` times so many microseconds.
pub const TIME_UNIT: i64 = 8_000_000;

impl State {
    fn encoder(&self) -> impl Fn(&Values) -> Row + Copy + use<> {
        let has_times = self.now.is_some();
        move |values| {
            let mut texts: Vec<_> = values.iter().map(|value| value.map(|value| value.to_string())).collect();
            let at = |c: i64| value::time::print(&value::Ty::Timestamptz, (c * TIME_UNIT).into());
            texts.extend(has_times.then(|| values[3].map(at)));
            Row::new(texts.iter().map(|text| text.as_ref().map(String::as_bytes)))
        }
    }
}

fn written(commit: &Commit) -> impl Iterator<Item = &Change> {
    commit
        .events
        .iter()
        .filter_map(|event| if let SourceEvent::Change(it, _) = event { Some(it) } else { None })
}

impl Database {
    pub fn new(mut random: StdRng, has_times: bool) -> Database {
        let widths = [COLUMNS.len() + usize::from(has_times); 3];
        let state =
            Arc::new(State { serial: 0, rows: Default::default(), now: has_times.then_some(0), widths });
        let anchor = Anchor { position: Position(0), xid: 0, committed_at: 0 };
        let commits = vec![Arc::new(Commit { anchor, events: Vec::new(), upheaval: None, state })];
        let (now, invisible, identity, slot, holder, orphan, acknowledged, stream_delay, read_delay, serial) =
            Default::default();
        let (timelines, size) = (
            vec![Timeline { commits, head: Position(9), restarts: Vec::new(), starts: Vec::new() }],
            random.random_range(2..24),
        );
        let mut database = Database {
            now,
            hides_restarts: random.random_ratio(1, 16),
            lists_servers: random.random_ratio(3, 4),
            server: SourceServer::default(),
            streamed: Position::default(),
            streamed_by_replaced: Position::default(),
            stream_limit: None,
            old_primary: None,
            random,
            timelines,
            undone: Vec::new(),
            named: Vec::new(),
            lost_incarnations: Vec::new(),
            invisible,
            broadcast_limit: BroadcastLimit::default(),
            exposed_through: None,
            breaks: 0,
            identity,
            slot,
            holder,
            orphan,
            acknowledged,
            stream_delay,
            read_delay,
            serial,
            scripted: BTreeMap::new(),
            scripted_time: None,
            size,
        };
        database.write(4 * size as usize);
        database.invisible.clear();
        database.slot = database.timeline().head;
        database
    }

    pub fn timeline(&self) -> &Timeline {
        self.timelines.last().expect("there is always one")
    }

    /// A number that has never been used, on any timeline.
    pub fn fresh(&mut self) -> Xid {
        self.serial += 1;
        self.serial
    }

    fn draft(&mut self) -> State {
        let serial = self.fresh();
        let State { rows, now, widths, .. } = &*self.timeline().last().state;
        State { serial, rows: rows.clone(), now: *now, widths: *widths }
    }

    fn commit_time(&self) -> i64 {
        self.scripted_time.unwrap_or(self.now).as_micros() as i64
    }

    fn commit(
        &mut self,
        events: Vec<SourceEvent>,
        mut state: Arc<State>,
        upheaval: Option<Upheaval>,
    ) -> Arc<Commit> {
        let (xid, committed_at) = (self.fresh(), self.commit_time());
        let second = committed_at / 1_000_000 * 1_000_000;
        if state.now.is_some_and(|now| now < second) {
            state = Arc::new(State {
                serial: self.fresh(),
                rows: state.rows.clone(),
                now: Some(second),
                ..*state
            });
        }
        let timeline = self.timelines.last_mut().expect("there is always one");
        // Commits get adjacent positions as well as distant ones.
        let position = Position(timeline.head.0 + self.random.random_range(1..3));
        timeline.head = Position(position.0 + self.random.random_range(0..3));
        let commit =
            Arc::new(Commit { anchor: Anchor { position, xid, committed_at }, events, upheaval, state });
        timeline.commits.push(commit.clone());
        commit
    }

    /// A commit whose position and id are both the next multiple of `stride`.
    pub fn commit_at_multiple(&mut self, stride: u64, events: Vec<SourceEvent>) -> Arc<Commit> {
        let committed_at = self.commit_time();
        let timeline = self.timelines.last_mut().expect("there is always one");
        timeline.head = Position((timeline.head.0 / stride + 1) * stride);
        self.serial = timeline.head.0 as Xid;
        let anchor = Anchor { position: timeline.head, xid: self.serial, committed_at };
        let commit =
            Arc::new(Commit { anchor, events, upheaval: None, state: timeline.last().state.clone() });
        timeline.commits.push(commit.clone());
        commit
    }

    pub fn emit(&mut self, catalog_event: Option<CatalogEvent>) -> Position {
        let state = self.timeline().last().state.clone();
        self.commit(catalog_event.map(SourceEvent::CatalogEvent).into_iter().collect(), state, None)
            .anchor
            .position
    }

    fn value(&mut self) -> Option<i64> {
        self.random.random_ratio(9, 10).then(|| self.random.random_range(0..DOMAIN))
    }

    /// One transaction. It may write a row many times, and change primary keys or swap them.
    pub fn write(&mut self, statements: usize) {
        let (mut state, mut events) = (self.draft(), Vec::new());
        let row = state.encoder();
        for _ in 0..statements {
            let table = self.random.random_range(0..3);
            let [id, other] = [(); 2].map(|()| Some(self.random.random_range(0..self.size)));
            let rows = &mut state.rows[table];
            let find = |id| rows.iter().find(|row| row[0] == id).cloned();
            let renamed = |row: &Values, id| Some([&[id], &row[1..]].concat());
            let steps = match (find(id), find(other), self.random.random_range(0..8)) {
                (None, ..) => vec![(None, Some(vec![id, self.value(), self.value(), self.value()]))],
                (Some(old), _, 0..2) => vec![(Some(old), None)],
                (Some(old), None, 2) => vec![(Some(old.clone()), renamed(&old, other))],
                (Some(a), Some(b), 2) if id != other => vec![
                    (Some(a.clone()), renamed(&a, Some(-1))),
                    (Some(b.clone()), renamed(&b, id)),
                    (renamed(&a, Some(-1)), renamed(&a, other)),
                ],
                (Some(old), ..) => {
                    let mut new = old.clone();
                    new[self.random.random_range(1..4)] = self.value();
                    vec![(Some(old), Some(new))]
                }
            };
            for (old, new) in steps {
                let change = Change {
                    table: TableId(table as u32),
                    old: old.as_ref().map(row),
                    new: new.as_ref().map(row),
                };
                events.push(SourceEvent::Change(change, Position::MAX));
                rows.retain(|row| Some(row) != old.as_ref());
                rows.extend(new);
            }
        }
        let commit = self.commit(events, state.into(), None);
        self.delay_visibility(&commit);
    }

    /// One commit in four is streamed before it is visible.
    pub fn delay_visibility(&mut self, commit: &Arc<Commit>) {
        // A writer waits for the locks on its rows, which go only once their holder is visible.
        let keys = |commit| written(commit).flat_map(|it| it.rows().map(|row| (it.table, row.cell(0))));
        let mine: Vec<_> = keys(commit).collect();
        let blocks = |other: &Commit| {
            written(other).any(|it| it.rows().any(|row| mine.contains(&(it.table, row.cell(0)))))
        };
        self.invisible.retain(|(other, until)| *until > self.now && !blocks(other));
        if self.random.random_ratio(1, 4) {
            self.invisible
                .push((commit.clone(), self.now + Duration::from_millis(self.random.random_range(0..150))));
        }
    }

    /// One transaction that inserts or replaces these rows, and is visible at once.
    pub fn put(&mut self, table: usize, new_rows: impl IntoIterator<Item = Values>) {
        self.invisible.clear();
        let (mut state, mut events) = (self.draft(), Vec::new());
        let row = state.encoder();
        for new in new_rows {
            let old = state.rows[table].extract_if(.., |old| old[0] == new[0]).next();
            let change =
                Change { table: TableId(table as u32), old: old.as_ref().map(row), new: Some(row(&new)) };
            events.push(SourceEvent::Change(change, Position::MAX));
            state.rows[table].push(new);
        }
        self.commit(events, state.into(), None);
    }

    /// A migration, a truncation, a deletion of shapes, or the omission of a column by a leader that has heard of no
    /// query that uses it. With `harmless` no client may notice.
    pub fn migrate(&mut self, harmless: bool) -> Option<Upheaval> {
        self.invisible.clear();
        let (mut state, table, column) =
            (self.draft(), self.random.random_range(0..3), self.random.random_range(1..4));
        let (id, kind) = (TableId(table as u32), if harmless { 6 } else { self.random.random_range(0..6) });
        match kind {
            0 => state.rows[table].clear(),
            2 | 3 => state.rows[table].iter_mut().for_each(|row| row[column] = self.value()),
            4 => state.widths[table] += 1,
            _ => {}
        }
        let altered = |rewritten| CatalogEvent::Altered(describe(table, &state), rewritten);
        let (catalog_event, upheaval) = match kind {
            0 => (CatalogEvent::Truncated(id), Some(Upheaval::Table(table))),
            1 => (CatalogEvent::ShapeDeleted(id, None), Some(Upheaval::Table(table))),
            2 => (altered(Rewritten::Everything), Some(Upheaval::Table(table))),
            3 if column == 3 && state.now.is_some() => {
                (altered(Rewritten::Columns(vec![3, 4])), Some(Upheaval::Column(table, column)))
            }
            3 => (altered(Rewritten::Columns(vec![column as Slot])), Some(Upheaval::Column(table, column))),
            5 => (CatalogEvent::Omitted(vec![(id, column as Slot)]), Some(Upheaval::Column(table, column))),
            _ => (altered(Rewritten::Columns(Vec::new())), (kind == 4).then_some(Upheaval::NewColumn(table))),
        };
        self.commit(vec![SourceEvent::CatalogEvent(catalog_event)], state.into(), upheaval).upheaval
    }

    pub fn definition(&self, table: TableId) -> Table {
        let scripted = self.scripted.get(&table).map(|(definition, _)| definition.clone());
        scripted.unwrap_or_else(|| describe(table.0 as usize, &self.timeline().last().state))
    }

    /// A table's rows as a query that starts now sees them, and the position through which it sees everything.
    pub fn snapshot(&mut self, table: TableId) -> (Vec<Row>, Position) {
        self.invisible.retain(|(_, until)| *until > self.now);
        let mut rows = match self.scripted.get(&table) {
            Some((_, rows)) => rows.clone(),
            None => {
                let state = &self.timeline().last().state;
                state.rows[table.0 as usize].iter().map(state.encoder()).collect()
            }
        };
        // No later commit has written their rows, so they can simply be undone.
        for (commit, _) in &self.invisible {
            for change in
                written(commit).filter(|change| change.table == table).collect::<Vec<_>>().iter().rev()
            {
                rows.retain(|row| Some(row) != change.new.as_ref());
                rows.extend(change.old.clone());
            }
        }
        rows.shuffle(&mut self.random);
        let first_invisible = self.invisible.first().map(|(commit, _)| commit.anchor.position.before());
        (rows, first_invisible.unwrap_or(self.timeline().head))
    }

    pub fn changes_after(&self, position: Position) -> impl Iterator<Item = &Change> {
        self.timeline().commits[self.timeline().count_through(position)..].iter().flat_map(|it| written(it))
    }
}

pub fn describe(table: usize, state: &State) -> Table {
    let collation = Collation::libc("C");
    let ty = Type {
        name: "int4".into(),
        qualifier: None,
        oid: 23,
        kind: TypeKind::Builtin,
        dimensions: 0,
        modifier: -1,
    };
    let (schema_version, unavailable, distinct, deleted_shapes) = Default::default();
    let id = Column {
        slot: 0,
        name: "id".into(),
        ty,
        not_null: true,
        collation,
        schema_version,
        altered_at: schema_version,
        appended_labels: 0,
        ranks: None,
        is_omitted: false,
        hints: Hints {
            operators: vec![">=".into()],
            bounds: Some(["0".into(), DOMAIN.to_string()]),
            ..Hints::default()
        },
        revisions: Vec::new(),
        unavailable,
        indexed: true,
        distinct,
        unknown: Default::default(),
    };
    let column = |slot: usize| {
        if slot == COLUMNS.len() && state.now.is_some() {
            let ty = Type { name: "timestamptz".into(), oid: 1184, ..id.ty.clone() };
            return Column { slot: slot as Slot, name: "at".into(), ty, not_null: false, ..id.clone() };
        }
        let name = COLUMNS.get(slot).map_or(format!("added{slot}"), |name| name.to_string());
        Column { slot: slot as Slot, name, not_null: slot == 0, ..id.clone() }
    };
    let (name, columns) = (
        TableName { schema: "public".into(), name: TABLES[table].into() },
        (0..state.widths[table]).map(column),
    );
    Table {
        id: TableId(table as u32),
        name,
        schema_version,
        columns: columns.collect(),
        primary_key: vec![0],
        deleted_shapes,
        name_changes: Default::default(),
        row_security: false,
        unknown: Default::default(),
    }
}
