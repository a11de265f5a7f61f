//! What a first sync does differently when it is only for a subset of the rows.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_model::{Cursor, Edge, Group, Key, OrderedRange, Position, Row, Table};
use sv_query::{EvalError, Seek, Subqueries, SubsetPlan};

use crate::probe::{Probe, Reader};
use crate::scan::Scan;
use crate::tuning::Tuning;

#[derive(Clone, Debug)]
pub struct SubsetRead {
    pub plan: Arc<SubsetPlan>,
    /// The page ends when it has this many rows.
    pub wanted: u64,
}

impl SubsetRead {
    /// Whether one of the groups that are listed for it may have a row of both the subscription and the subset.
    pub(crate) fn may_match(&self, reader: Reader<'_>, group: &Group) -> bool {
        let mut paths = reader.plan.outer().paths.iter();
        self.plan.uses_own_paths()
            || paths
                .any(|it| it.index.arrangement == group.arrangement && self.plan.may_match(it, &group.key))
    }

    /// The scan of the groups for a subset that has a seek. It starts after a cursor from [`cursor_after`].
    pub(crate) fn ordered_scan(
        &self,
        Seek { order, stretches }: &Seek,
        groups: Vec<Group>,
        (at, after): (Position, Option<&Cursor>),
        tuning: &Tuning,
    ) -> Result<Scan, EvalError> {
        let mut stretches = VecDeque::from(stretches.clone());
        if let Some(reserved) = Edge::reserved_before(order, &stretches[0]) {
            stretches.push_front(reserved);
        }
        if let Some(Cursor { primary_key, .. }) = after {
            let start =
                Edge { row: Row::new(primary_key.cells()), columns: order.columns.len(), is_after: true };
            let key = start.key(order)?;
            // The row was found in one of the stretches, so that one is left.
            while stretches[0][1].key(order)? < key {
                stretches.pop_front();
            }
            stretches[0][0] = start;
        }
        let [from, to] = stretches.pop_front().expect("a seek has a stretch");
        let rows = tuning.first_subset_rows.cap(self.wanted.try_into().unwrap_or(usize::MAX));
        let range = OrderedRange::new(order.clone(), [from, to], rows);
        Ok(Scan::ordered(groups, at, range).followed_by(stretches))
    }

    /// Whether a row that was found in the group is sent. The subset's filter sees only rows that the shape admits.
    /// `previous` is the row before it in the store's page of the shape's `table`.
    pub(crate) fn sends(
        &self,
        probe: Probe<'_>,
        (group, row): (&Group, &Row),
        (table, previous): (&Table, Option<&Row>),
    ) -> Result<bool, EvalError> {
        let is_first_copy = || match (self.plan.seek(), self.plan.uses_own_paths()) {
            // A seek can end after any copy of a row, and goes on after them all. So it must not wait for the copy of a
            // later group, though the first may be one that was [listed untested](Probe::listing).
            (Some(_), _) => Ok(!previous.is_some_and(|it| table.is_same_row(it, row))),
            (None, true) => Ok(self.plan.first_own_group_of(row).as_ref() == Some(group)),
            (None, false) => probe.sends_under(group, row),
        };
        let is_sent = probe.includes(row)?
            && is_first_copy()?
            && self.plan.matches(row, &|steps| probe.charge(steps))?;
        if is_sent && let Some(seek) = self.plan.seek() {
            seek.order.check(row)?;
        }
        Ok(is_sent)
    }

    /// The work of testing a row against the subset's filter.
    pub(crate) fn cost(&self, row: &Row) -> usize {
        self.plan.size() / 8 * (1 + row.encoded().len() / 1024)
    }
}

/// Where a seek goes on after a row. In place of its primary key, the cursor holds the row's sort columns.
/// It never leaves the node.
pub(crate) fn cursor_after(seek: &Seek, position: Position, group: &Group, row: &Row) -> Cursor {
    let row = row.keep(&seek.order.slots());
    Cursor { position, group: group.clone(), primary_key: Key::new(row.cells()) }
}
