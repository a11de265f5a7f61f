//! The changes that a cohort has read from the store's history, as candidates.
//!
//! The store sends a change once for each group that it is in, so a row that lists the cohort's members fills page after
//! page. Its copies share one row and one [spread](crate::event::Spread), and the cohort reads on through them. Otherwise every member would
//! go round once for each of those pages, and would parse the row again.

use std::sync::Arc;

use sv_model::{Cursor, Item, Key, Position, Row};

use crate::budget::Budget;
use crate::event::Candidate;
use crate::ids::Map;
use crate::reads::Answer;
use crate::routing::Router;

#[derive(Default)]
pub struct ChangedRows {
    pub candidates: Vec<Arc<Candidate>>,
    /// The first candidate of each change that is in many of the groups.
    spreads: Map<(Position, Key), Arc<Candidate>>,
    /// The memory of the candidates, less the rows of the first spread.
    bytes: usize,
}

impl ChangedRows {
    pub fn take_page(&mut self, router: Router<'_>, answer: &mut Answer, budget: &mut Budget) {
        for Item { position, group, xid, old, new } in std::mem::take(&mut answer.page.items) {
            let row = new.as_ref().or(old.as_ref()).expect("a change has a row");
            let change = (position, router.plan.plan.table.primary_key_of(row));
            let group = answer.asked[group as usize].clone();
            let candidate = match self.spreads.get(&change) {
                Some(first) if (&first.before, &first.after) == (&old, &new) => {
                    Arc::new(first.copy(group, true).with_spread(first.spread.clone()))
                }
                _ => {
                    let rows = [old, new].map(|row| row.as_ref().map(Row::detached));
                    let bytes: usize = rows.iter().flatten().map(|row| row.encoded().len()).sum();
                    let may_spread = router.would_spread(rows.each_ref(), answer.asked.len());
                    let groups =
                        if may_spread { router.access_groups(rows.iter().flatten()).len() } else { 0 };
                    let spread = router.spread(rows.each_ref(), groups);
                    budget.charge(if may_spread { bytes / 8 } else { 0 });
                    self.bytes += if spread.is_some() && self.spreads.is_empty() { 0 } else { bytes };
                    let (at, [old, new]) = (Cursor { position, group, primary_key: change.1.clone() }, rows);
                    let first = Arc::new(Candidate::changed(at, xid, old, new).with_spread(spread));
                    self.spreads.extend(first.spread.is_some().then(|| (change, first.clone())));
                    first
                }
            };
            self.candidates.push(candidate);
            self.bytes += size_of::<Candidate>();
        }
    }

    /// Whether the last change has more copies to come, and a page of this size has room for them.
    pub fn has_copies_to_read(&self, page_bytes: usize) -> bool {
        let Some(last) = self.candidates.last().filter(|_| self.bytes < page_bytes) else { return false };
        let mut groups = last.spread.iter().flat_map(|spread| &spread.groups);
        groups.any(|groups| groups.last().is_some_and(|group| *group > last.group))
    }
}
