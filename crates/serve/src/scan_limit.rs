//! Refuses the scans that this node cannot keep up with.
//!
//! Each subscription that scans a table may be tested against every change to it. If there are too many, all of them
//! would fall ever further behind. So most are ended instead, and their clients are told why. They are let in again as
//! the engine finds the time. Testing each of them against all that it has missed could then take minutes, so a client
//! refetches if the table has had far more changes than it has rows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sv_engine::{Map, SubscriptionId};
use sv_model::{KeyedBatch, Position, Table, TableId, TableName};
use sv_query::Digest;
use tokio::time::Instant;

use crate::refusal::Refusal;

pub(crate) const TOO_MANY_SCANS: Refusal =
    Refusal::Unavailable("this node cannot keep up with so many shapes that scan the table");

/// A scan is late once it is this far behind, if scans have kept the engine busy for all that time. It is not a count of
/// ticks, because a busy node has fewer of those.
const LATE: Duration = Duration::from_secs(1);
/// Once scans are late, those that are this far behind are cut with them. The engine might serve them first.
const BEHIND: Duration = Duration::from_millis(400);
/// At each tick at which scans are late, one in this many of those that are behind is kept.
const KEPT_SHARE: usize = 8;
/// The limits are doubled whenever scans have not kept the engine busy for this many ticks.
const TICKS_BETWEEN_RAISES: usize = 10;
/// A table gets no limit for so few late scans. They are late for the size of the changes, and not for their number.
const FEW: usize = 64;
const FEWEST_KEPT: usize = 8;
/// A limit is forgotten once it has grown to this.
const NO_LIMIT: usize = 1 << 20;
/// No more shapes than this are remembered as ended.
const MOST_REMEMBERED: usize = 100_000;
/// A client that may have been refused refetches if it has missed this many changes, and twice the table's rows too.
const MANY_CHANGES: u64 = 10_000;
/// A table's count of changes is noted whenever it has grown by this much, and the latest so many are kept.
const CHANGES_PER_NOTE: u64 = 1024;
const MOST_NOTES: usize = 1 << 14;

/// How many changes a table has had.
#[derive(Default)]
struct Changes {
    count: u64,
    /// The positions of some of them, each with the count before it.
    notes: VecDeque<(Position, u64)>,
}

impl Changes {
    fn add(&mut self, position: Position, count: u64) {
        if self.notes.back().is_none_or(|(_, noted)| self.count + count >= noted + CHANGES_PER_NOTE) {
            self.notes.push_back((position, self.count));
            self.notes.drain(..self.notes.len().saturating_sub(MOST_NOTES));
        }
        self.count += count;
    }

    /// There have been at least this many after the position.
    fn after(&self, position: Position) -> u64 {
        let first = self.notes.get(self.notes.partition_point(|(noted, _)| *noted <= position));
        first.map_or(0, |(_, before)| self.count - before)
    }
}

/// Says that the scans which have not reached `late` are late, and so are then those that have not reached `behind`.
pub(crate) struct Due {
    pub late: Position,
    pub behind: Position,
}

#[derive(Default)]
pub(crate) struct ScanLimits {
    /// The engine's turns since the last tick: those for other plans, and those for scans.
    turns: [usize; 2],
    /// The frontier at each of the latest ticks, for as long as scans have kept the engine busy.
    busy_ticks: VecDeque<(Instant, Position)>,
    calm_ticks: usize,
    /// How many subscriptions may scan each table. Most tables have no limit.
    limits: BTreeMap<TableName, usize>,
    /// The shapes that were ended, with their tables. Their clients keep asking, and are refused without planning.
    ended: Map<Digest, TableName>,
    /// The frontier when each table last had a limit.
    limited_at: BTreeMap<TableName, Position>,
    changes: Map<TableId, Changes>,
}

impl ScanLimits {
    pub fn count_turn(&mut self, is_scan: bool) {
        self.turns[usize::from(is_scan)] += 1;
    }

    pub fn count_changes(&mut self, batch: &KeyedBatch) {
        for transaction in batch.transactions() {
            for same in transaction.changes.chunk_by(|one, next| one.table == next.table) {
                self.changes.entry(same[0].table).or_default().add(transaction.position, same.len() as u64);
            }
            if let Some(catalog) = &transaction.catalog {
                self.changes.retain(|table, _| catalog.tables.contains_key(table));
            }
        }
    }

    /// Whether a client that scans a table of so many rows should start again, and not resume from the position.
    pub fn is_refetch_due(&self, table: &Table, rows: u64, from: Position) -> bool {
        let missed = || self.changes.get(&table.id).map_or(0, |changes| changes.after(from));
        self.limited_at.get(&table.name).is_some_and(|at| from <= *at)
            && missed() > MANY_CHANGES.max(rows.saturating_mul(2))
    }

    /// Whether so many subscriptions may scan the table.
    pub fn allows(&self, table: &TableName, count: usize) -> bool {
        self.limits.get(table).is_none_or(|limit| count <= *limit)
    }

    pub fn note_ended(&mut self, name: Digest, table: &TableName) {
        if self.ended.len() < MOST_REMEMBERED {
            self.ended.insert(name, table.clone());
        }
    }

    pub fn has_ended_any(&self) -> bool {
        !self.ended.is_empty()
    }

    /// The table of a shape that was ended lately.
    pub fn table_of_ended(&self, name: Digest) -> Option<&TableName> {
        self.ended.get(&name)
    }

    /// Returns something if late scans are to be [cut](ScanLimits::cut) now.
    pub fn tick(&mut self, frontier: Position, has_work: bool) -> Option<Due> {
        self.limited_at.extend(self.limits.keys().map(|table| (table.clone(), frontier)));
        let [others, scans] = std::mem::take(&mut self.turns);
        if !has_work || scans <= others {
            self.busy_ticks.clear();
            self.calm_ticks += 1;
            if self.calm_ticks.is_multiple_of(TICKS_BETWEEN_RAISES) {
                self.limits.values_mut().for_each(|limit| *limit *= 2);
                self.limits.retain(|_, limit| *limit < NO_LIMIT);
                self.ended.retain(|_, table| self.limits.contains_key(table));
            }
            return None;
        }
        let now = Instant::now();
        self.calm_ticks = 0;
        self.busy_ticks.push_back((now, frontier));
        let last_before = |age| self.busy_ticks.iter().rposition(|(at, _)| now - *at >= age);
        let (late, behind) = (last_before(LATE)?, last_before(BEHIND)?);
        let due = Due { late: self.busy_ticks[late].1, behind: self.busy_ticks[behind].1 };
        self.busy_ticks.drain(..late);
        Some(due)
    }

    /// Is given those of a table's `count` scans that are behind, each with whether it is late. If enough are, it keeps
    /// the first few, and returns those to end.
    pub fn cut(
        &mut self,
        table: &TableName,
        count: usize,
        behind: Vec<(SubscriptionId, bool)>,
    ) -> Vec<SubscriptionId> {
        let fewest = if self.limits.contains_key(table) { FEWEST_KEPT } else { FEW };
        let is_overloaded = behind.iter().filter(|(_, is_late)| *is_late).count() > fewest;
        let kept = if is_overloaded { fewest.max(behind.len() / KEPT_SHARE) } else { behind.len() };
        let ended = Vec::from_iter(behind[kept..].iter().map(|(id, _)| *id));
        if !ended.is_empty() {
            let kept = count - ended.len();
            tracing::warn!(%table, kept, ended = ended.len(), "too many shapes scan a table to keep up with it");
            self.limits.insert(table.clone(), kept);
        }
        ended
    }
}
