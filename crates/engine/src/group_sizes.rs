//! How many rows the groups of each arrangement have had when they were read lately.
//!
//! A move's rows can often be found through either of two arrangements, and this says what each way would cost.
//! It affects no answer.

use sv_model::{ArrangementId, Catalog, Group};

use crate::ids::Map;
use crate::reads::PageSummary;

/// Asking for a group costs about as much as reading this many rows.
const ASKING_COST: usize = 3;
/// The mean is over about this many of the latest groups.
const REMEMBERED_GROUPS: usize = 1 << 16;

#[derive(Default)]
struct Totals {
    groups: usize,
    rows: usize,
}

#[derive(Default)]
pub struct GroupSizes(Map<ArrangementId, Totals>);

impl GroupSizes {
    /// The likely cost of reading one of the arrangement's groups, in rows.
    pub fn cost(&self, arrangement: ArrangementId) -> usize {
        ASKING_COST + self.0.get(&arrangement).map_or(0, |totals| totals.rows / totals.groups.max(1))
    }

    /// Learns from a page of the groups' rows. A group that takes several pages is counted at its last.
    pub fn learn(&mut self, groups: &[Group], page: &PageSummary) {
        let finished =
            page.more.as_ref().map_or(groups.len(), |more| groups.partition_point(|it| *it < more.group));
        let mut first = 0;
        for same in groups.chunk_by(|a, b| a.arrangement == b.arrangement) {
            let (totals, end) = (self.0.entry(same[0].arrangement).or_default(), first + same.len());
            totals.rows += page.items[first..end].iter().sum::<u32>() as usize;
            totals.groups += finished.clamp(first, end) - first;
            if totals.groups > REMEMBERED_GROUPS {
                (totals.groups, totals.rows) = (totals.groups / 2, totals.rows / 2);
            }
            first = end;
        }
    }

    pub fn forget_abandoned(&mut self, catalog: &Catalog) {
        self.0.retain(|id, _| catalog.arrangements.contains_key(id));
    }
}
