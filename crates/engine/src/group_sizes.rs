//! How many rows the groups of each arrangement have had when they were read lately.
//!
//! A move's rows can often be found through either of two arrangements, and this says what each way would cost.
//! It also remembers the groups that the store has refused, so that the other way is taken. It affects no answer.

use sv_model::{ArrangementId, Catalog, Group};

use crate::ids::{Map, Set};
use crate::reads::PageSummary;
use crate::tuning::Tuning;

/// Asking for a group costs about as much as reading this many rows.
const ASKING_COST: usize = 3;
/// The mean is over about this many of the latest groups.
const REMEMBERED_GROUPS: usize = 1 << 16;
/// It is more than any other way costs. A way that has it is still taken if there is no other.
const REFUSAL_COST: usize = 1 << 32;

#[derive(Default)]
struct Totals {
    groups: usize,
    rows: usize,
}

#[derive(Default)]
pub struct GroupSizes {
    totals: Map<ArrangementId, Totals>,
    /// Every group of the reads that were refused, since the store does not say which was at fault.
    refused: Set<Group>,
    refused_bytes: usize,
    /// The ticks since there were last none of those.
    age: u64,
}

impl GroupSizes {
    /// The likely cost of reading one of the arrangement's groups, in rows.
    pub fn cost(&self, arrangement: ArrangementId) -> usize {
        ASKING_COST + self.totals.get(&arrangement).map_or(0, |totals| totals.rows / totals.groups.max(1))
    }

    pub fn is_refused(&self, group: &Group) -> bool {
        !self.refused.is_empty() && self.refused.contains(group)
    }

    /// What is added to that cost for a group that the readers could do without.
    pub fn penalty(&self, group: &Group) -> usize {
        if self.is_refused(group) { REFUSAL_COST } else { 0 }
    }

    pub fn note_refusal(&mut self, groups: &[Group], tuning: &Tuning) {
        if self.refused_bytes > tuning.limits.empty_group_bytes() {
            self.forget_refusals();
        }
        for group in groups.iter().filter(|group| self.refused.insert((*group).clone())) {
            self.refused_bytes += 2 * size_of::<Group>() + group.key.encoded().len();
        }
    }

    /// Groups can shrink, so it forgets the refusals now and then.
    pub fn tick(&mut self, tuning: &Tuning) {
        self.age += u64::from(!self.refused.is_empty());
        if self.age > tuning.cache_rest.ticks() {
            self.forget_refusals();
        }
    }

    fn forget_refusals(&mut self) {
        (self.refused, self.refused_bytes, self.age) = Default::default();
    }

    /// Learns from a page of the groups' rows. A group that takes several pages is counted at its last.
    pub fn learn(&mut self, groups: &[Group], page: &PageSummary) {
        let finished =
            page.more.as_ref().map_or(groups.len(), |more| groups.partition_point(|it| *it < more.group));
        let mut first = 0;
        for same in groups.chunk_by(|a, b| a.arrangement == b.arrangement) {
            let (totals, end) = (self.totals.entry(same[0].arrangement).or_default(), first + same.len());
            totals.rows += page.items[first..end].iter().sum::<u32>() as usize;
            totals.groups += finished.clamp(first, end) - first;
            if totals.groups > REMEMBERED_GROUPS {
                (totals.groups, totals.rows) = (totals.groups / 2, totals.rows / 2);
            }
            first = end;
        }
    }

    pub fn forget_abandoned(&mut self, catalog: &Catalog) {
        self.totals.retain(|id, _| catalog.arrangements.contains_key(id));
    }
}
