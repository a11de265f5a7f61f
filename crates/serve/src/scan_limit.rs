//! Refuses the scans that this node cannot keep up with.
//!
//! Each subscription that scans a table may be tested against every change to it. If there are too many, all of them
//! would fall ever further behind. So most are ended instead, and their clients are told why. They are let in again as
//! the engine finds the time.

use std::collections::{BTreeMap, VecDeque};

use sv_engine::{Map, SubscriptionId};
use sv_model::{Position, TableName};
use sv_query::Digest;

use crate::refusal::Refusal;

pub(crate) const TOO_MANY_SCANS: Refusal =
    Refusal::Unavailable("this node cannot keep up with so many shapes that scan the table");

/// A scan is late once it is this many ticks behind, if scans have kept the engine busy for all that time.
const LATE_TICKS: usize = 15;
/// Those that are kept have this many ticks to gain ground, before more are ended.
const TICKS_BETWEEN_CUTS: usize = 3;
/// The limits are doubled whenever scans have not kept the engine busy for this many ticks.
const TICKS_BETWEEN_RAISES: usize = 10;
/// A table gets no limit for so few late scans. They are late for the size of the changes, and not for their number.
const FEW: usize = 64;
const FEWEST_KEPT: usize = 8;
/// A limit is forgotten once it has grown to this.
const NO_LIMIT: usize = 1 << 20;
/// No more shapes than this are remembered as ended.
const MOST_REMEMBERED: usize = 100_000;

#[derive(Default)]
pub(crate) struct ScanLimits {
    /// The engine's turns since the last tick: those for other plans, and those for scans.
    turns: [usize; 2],
    /// The frontier at each of the latest ticks, for as long as scans have kept the engine busy.
    busy_ticks: VecDeque<Position>,
    ticks_to_next_cut: usize,
    calm_ticks: usize,
    /// How many subscriptions may scan each table. Most tables have no limit.
    limits: BTreeMap<TableName, usize>,
    /// The shapes that were ended, with their tables. Their clients keep asking, and are refused without planning.
    ended: Map<Digest, TableName>,
}

impl ScanLimits {
    pub fn count_turn(&mut self, is_scan: bool) {
        self.turns[usize::from(is_scan)] += 1;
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

    /// The table of a shape that was ended lately.
    pub fn table_of_ended(&self, name: Digest) -> Option<&TableName> {
        self.ended.get(&name)
    }

    /// Returns a position, if the scans that have not reached it are to be [cut](ScanLimits::cut) now.
    pub fn tick(&mut self, frontier: Position, has_work: bool) -> Option<Position> {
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
        (self.calm_ticks, self.ticks_to_next_cut) = (0, self.ticks_to_next_cut.saturating_sub(1));
        self.busy_ticks.push_back(frontier);
        let is_full = self.busy_ticks.len() > LATE_TICKS;
        let due = self.busy_ticks.pop_front_if(|_| is_full).filter(|_| self.ticks_to_next_cut == 0)?;
        self.ticks_to_next_cut = TICKS_BETWEEN_CUTS;
        Some(due)
    }

    /// Keeps the first quarter of the late ones among a table's `count` scans, and returns those to end.
    pub fn cut(
        &mut self,
        table: &TableName,
        count: usize,
        mut late: Vec<SubscriptionId>,
    ) -> Vec<SubscriptionId> {
        let fewest = if self.limits.contains_key(table) { FEWEST_KEPT } else { FEW };
        let ended = late.split_off((late.len() / 4).max(fewest).min(late.len()));
        if !ended.is_empty() {
            let kept = count - ended.len();
            tracing::warn!(%table, kept, ended = ended.len(), "too many shapes scan a table to keep up with it");
            self.limits.insert(table.clone(), kept);
        }
        ended
    }
}
