//! The rows that one value of a subquery matters to, under `NOT IN` with several columns.
//!
//! `(1, 5)` makes the condition false for the left side `(1, 5)`, and unknown for `(1, NULL)`, `(NULL, 5)` and
//! `(NULL, NULL)`. An arrangement leaves out rows with a NULL, so the value's group is enough only if those cannot move.

use sv_model::{Key, Slot};

use crate::estimates::rows_per_key;
use crate::{Index, Plan, SelectId};

/// Each column that may be NULL doubles the number of left sides for a value.
const MOST_NULLABLE_COLUMNS: usize = 4;
/// A value's group has the rows of all users. It is not read if it is expected to have more than this many.
const MOST_ROWS: u64 = 100_000;

/// The left sides of one of the outer query's terms.
pub struct NullSides<'a> {
    plan: &'a Plan,
    index: &'a Index,
    /// The places in a left side that may be NULL, and then make the condition unknown.
    nullable: Vec<usize>,
}

impl<'a> NullSides<'a> {
    /// It is `None` unless the term has several plain columns, and unknown differs from false for it.
    pub fn of(plan: &'a Plan, select: SelectId) -> Option<NullSides<'a>> {
        let term = plan.selects[select].term.as_ref()?;
        let index = term.index.as_ref().filter(|index| index.by.0.len() > 1)?;
        // A row that an access path finds has no NULL in that path's columns. NOT NULL proves nothing, since a plan also
        // serves the history from before the constraint.
        let is_never_null = |slot: Slot| {
            let mut paths = plan.selects[Plan::OUTER].paths.iter();
            plan.table.primary_key.contains(&slot)
                || paths.all(|path| path.index.by.0.iter().any(|it| it.0 == slot))
        };
        let nullable = Vec::from_iter((0..term.listed).filter(|place| !is_never_null(index.by.0[*place].0)));
        (term.parent == Plan::OUTER && !term.ignores_nulls() && nullable.len() <= MOST_NULLABLE_COLUMNS)
            .then_some(NullSides { plan, index, nullable })
    }

    /// The left sides with a NULL for which a value makes the condition unknown. The value must have no NULL.
    pub fn around(&self, value: &Key) -> impl Iterator<Item = Key> {
        (1..1_usize << self.nullable.len()).map(move |nulls| {
            let is_kept =
                |place| self.nullable.binary_search(&place).ok().is_none_or(|bit| nulls >> bit & 1 == 0);
            Key::new(value.cells().enumerate().map(|(place, cell)| cell.filter(|_| is_kept(place))))
        })
    }

    /// Whether a value's group is likely to be small, and in an index of Postgres. If the shape is a scan, no group can be
    /// worse than reading all its rows.
    pub fn has_cheap_groups(&self) -> bool {
        let (table, by) = (&self.plan.table, &self.index.by);
        let is_indexed =
            by.0.iter().any(|(slot, _)| table.column(*slot).is_some_and(|column| column.indexed));
        is_indexed && rows_per_key(table, by) <= MOST_ROWS
            || self.plan.selects[Plan::OUTER].paths.iter().any(|path| path.is_scan())
    }
}
