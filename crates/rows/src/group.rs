//! What the cache has of one group, behind that group's own lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use parking_lot::Mutex;
use sv_limits::Charge;
use sv_model::{Group, KeySpec, Position, Priority, Row, SourceHistory, Table, Want, Xid};
use sv_ports::{Read, group_hash};
use tokio::time::Instant;

use crate::memory::{ARC_BYTES, Demand, Memory, SHARING_BYTES};
use crate::rows::Rows;
use crate::sorted::By;
use crate::traces::Traces;
use crate::underway::Underway;
use crate::wide_rows::WideRows;

/// A reader finds no more changes than this that are yet to be applied, unless they came in bulk.
pub(crate) const MOST_PENDING: usize = 32;
/// A group goes once the changes since its last read outweigh both this and its rows.
const LEAST_UNREAD_BYTES: usize = 32 << 10;

/// One arrangement, for as long as its table has no migration and the source stays in one history.
pub(crate) struct Arranged {
    pub history: SourceHistory,
    pub table: Arc<Table>,
    pub by: KeySpec,
    pub by_primary_key: Arc<By>,
    pub traces: Arc<Traces>,
    /// The traces have its changes after this position.
    traced_since: Position,
    wide_rows: WideRows,
    /// The writer has given its groups all the changes up to this position.
    frontier: AtomicU64,
    has_ended: AtomicBool,
}

impl Arranged {
    pub fn new(
        history: SourceHistory,
        table: Arc<Table>,
        by: KeySpec,
        frontier: Position,
        (traces, traced_since): (Arc<Traces>, Position),
    ) -> Arranged {
        let by_primary_key = Arc::new(By::PrimaryKey(table.clone()));
        let (wide_rows, has_ended) = Default::default();
        Arranged {
            history,
            table,
            by,
            by_primary_key,
            traces,
            traced_since,
            wide_rows,
            frontier: frontier.0.into(),
            has_ended,
        }
    }

    /// One of its groups has had no change after this position, as far as the writer has applied the log.
    pub fn quiet_since(&self, group: &Group) -> Position {
        self.traces.changed_at(group_hash(group)).max(self.traced_since)
    }

    /// See [`WideRows::keep`].
    pub fn keep(&self, row: Row, demand: Demand, memory: &Memory) -> Option<Row> {
        self.wide_rows.keep(row, |bytes| memory.reserve(demand, bytes))
    }

    pub fn advance(&self, frontier: Position) {
        self.frontier.store(frontier.0, Release);
    }

    pub fn end(&self) {
        self.has_ended.store(true, Release);
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Acquire)
    }

    pub fn reaches(&self, history: SourceHistory, position: Position) -> bool {
        self.history == history && position.0 <= self.frontier.load(Acquire) && !self.has_ended()
    }
}

/// The old row and the new one of a change. All the groups that it concerns share them.
pub(crate) struct ChangedRows {
    both: Bytes,
    old_bytes: usize,
    charge: Charge,
}

impl ChangedRows {
    /// It copies the rows, which would keep a whole batch or page in memory.
    pub fn new(rows: [&Option<Row>; 2], memory: &Memory) -> Option<Arc<ChangedRows>> {
        let [old, new] = rows.map(|row| row.as_ref().map_or(&[][..], Row::encoded));
        let charge = memory.reserve_for_change(
            ARC_BYTES + size_of::<ChangedRows>() + SHARING_BYTES + old.len() + new.len(),
        )?;
        Some(Arc::new(ChangedRows { both: [old, new].concat().into(), old_bytes: old.len(), charge }))
    }

    pub fn old(&self) -> Option<Row> {
        (self.old_bytes > 0).then(|| Row::from_encoded(self.both.slice(..self.old_bytes)))
    }

    pub fn new_row(&self) -> Option<Row> {
        (self.old_bytes < self.both.len()).then(|| Row::from_encoded(self.both.slice(self.old_bytes..)))
    }

    pub fn either(&self) -> Row {
        self.new_row().or_else(|| self.old()).expect("a change has a row")
    }
}

/// One change to one group.
#[derive(Clone)]
pub(crate) struct Logged {
    pub position: Position,
    pub xid: Xid,
    pub rows: Arc<ChangedRows>,
    /// Whether the old row is in the group, and whether the new one is.
    pub are_inside: [bool; 2],
}

pub(crate) struct Cached {
    pub group: Group,
    pub arranged: Arc<Arranged>,
    /// The writer gives it only later changes, even once a fill has brought earlier ones from the store.
    pub added_at: Position,
    pub added: Instant,
    pub state: Mutex<State>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Followed,
    /// It has nothing, and stays so that the group is not fetched again for a while.
    TooLarge,
    /// It has nothing, and the next fill replaces it.
    Gone,
}

pub(crate) struct State {
    pub phase: Phase,
    pub demand: Demand,
    /// It has every change after this position that the log has brought, and no other.
    pub since: Position,
    pub changes: VecDeque<Logged>,
    /// The rows as they were after the first `applied` of those changes, which may be in the middle of a transaction.
    pub rows: Option<Rows>,
    pub applied: usize,
    /// The changes since this position have been too many to fetch.
    pub too_early: Option<Position>,
    /// While it is under way, `since` does not advance.
    pub fill: Underway,
    /// How urgent that fill is, and how many groups it has.
    pub fill_size: (Priority, u16),
    /// While an index is being made, no change is applied.
    pub indexing: Underway,
    pub read_at: Instant,
    /// The earliest position that has been read since the sweep last came by, if any has.
    pub earliest_read: Option<Position>,
    unread_bytes: usize,
    /// For all but the rows of the changes.
    charge: Charge,
    fixed_bytes: usize,
}

impl Cached {
    pub fn new(
        group: Group,
        arranged: Arc<Arranged>,
        (since, added_at): (Position, Position),
        demand: Demand,
        memory: &Memory,
    ) -> Option<Cached> {
        // With its places in the map and in the sweep's queue.
        let fixed_bytes =
            ARC_BYTES + size_of::<Cached>() + 3 * size_of::<Group>() + 2 * group.key.encoded().len();
        let state = State {
            phase: Phase::Followed,
            demand,
            since,
            changes: VecDeque::new(),
            rows: None,
            applied: 0,
            too_early: None,
            fill: Underway::default(),
            fill_size: (Priority::Background, 0),
            indexing: Underway::default(),
            read_at: Instant::now(),
            earliest_read: Some(added_at),
            unread_bytes: 0,
            charge: memory.reserve(demand, fixed_bytes)?,
            fixed_bytes,
        };
        arranged.traces.count(group_hash(&group), 1);
        Some(Cached { group, arranged, added_at, added: Instant::now(), state: Mutex::new(state) })
    }

    /// Whether the state, which is this group's, has all that the read needs.
    pub fn covers(&self, state: &State, read: &Read) -> bool {
        let (from, through) = read.want.span();
        (state.phase == Phase::Followed && state.since <= from)
            && (state.rows.is_some() || matches!(read.want, Want::Changes { .. }))
            && self.arranged.reaches(read.history, through)
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        self.arranged.traces.count(group_hash(&self.group), -1);
    }
}

impl State {
    pub fn bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// How many of the changes are at or before a position.
    pub fn count_through(&self, position: Position) -> usize {
        match self.changes.back() {
            Some(last) if last.position > position => {
                self.changes.partition_point(|it| it.position <= position)
            }
            _ => self.changes.len(),
        }
    }

    pub fn note_read(&mut self, from: Position, now: Instant, demand: Demand, memory: &Memory) {
        (self.read_at, self.unread_bytes) = (now, 0);
        self.earliest_read = Some(self.earliest_read.map_or(from, |earliest| earliest.min(from)));
        if demand > self.demand
            && let Some(charge) = memory.reserve(demand, self.bytes())
        {
            (self.demand, self.charge) = (demand, charge);
        }
    }

    /// Brings the charge up to date. If there is no room for that, the group goes.
    pub fn reweigh(&mut self) {
        let changes = self.changes.capacity() * size_of::<Logged>();
        if self
            .charge
            .resize(self.fixed_bytes + changes + self.rows.as_ref().map_or(0, Rows::heap_bytes))
            .is_err()
        {
            self.clear(Phase::Gone);
        }
    }

    pub fn clear(&mut self, phase: Phase) {
        (self.phase, self.rows, self.changes, self.applied) = (phase, None, VecDeque::new(), 0);
        self.charge.record(self.fixed_bytes);
    }

    /// Adds a change from the log, which so many groups share.
    pub fn append(&mut self, logged: Logged, groups: usize) {
        self.unread_bytes += size_of::<Logged>() + logged.rows.charge.bytes() / groups;
        let fetched_bytes = self.bytes() + self.rows.as_ref().map_or(0, |rows| rows.base.slab.wide_bytes());
        // Following the group has now cost more than fetching it again would.
        if self.unread_bytes > fetched_bytes.max(LEAST_UNREAD_BYTES) && self.fill.has_ended() {
            return self.clear(Phase::Gone);
        }
        let is_full = self.changes.len() == self.changes.capacity();
        self.changes.push_back(logged);
        if is_full {
            self.reweigh();
        }
    }

    /// Applies changes to the rows until so many have been, or for about so much work. Returns the work.
    pub fn apply(
        &mut self,
        count: usize,
        most_work: usize,
        (arranged, memory): (&Arranged, &Memory),
    ) -> usize {
        let Some(rows) = self.rows.as_mut().filter(|_| self.applied < count && self.indexing.has_ended())
        else {
            return 0;
        };
        let mut work = 0;
        while self.applied < count && work < most_work {
            let Logged { rows: changed, are_inside, .. } = &self.changes[self.applied];
            let Some(row) = arranged.keep(changed.either(), self.demand, memory) else {
                self.clear(Phase::Gone);
                return work;
            };
            work += rows.apply(&row, are_inside[1].then_some(&row));
            self.applied += 1;
        }
        self.reweigh();
        work
    }

    /// Forgets the changes up to a position, as far as the rows have them.
    pub fn trim(&mut self, horizon: Position) {
        let unapplied = self.changes.get(self.applied).filter(|_| self.rows.is_some());
        let count = self.count_through(unapplied.map_or(horizon, |it| horizon.min(it.position.before())));
        if let Some(last) = self.changes.drain(..count).next_back() {
            (self.since, self.applied) = (last.position, self.applied.saturating_sub(count));
        }
        self.changes.shrink_to(2 * self.changes.len());
    }
}
