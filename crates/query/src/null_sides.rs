//! Finds the rows that one value of a subquery matters to, under `NOT IN` with several columns.
//!
//! `(1, 5)` makes the condition false for the left side `(1, 5)`, and unknown for `(1, NULL)`, `(NULL, 5)` and
//! `(NULL, NULL)`. An ordinary arrangement leaves out rows with a NULL, so such a term has one that includes them.

use sv_model::{Column, Key, KeyForm, KeySpec};

use crate::estimates::rows;
use crate::{Index, Plan, Select, SelectId};

/// Each column that may be NULL doubles the number of groups for a value.
const MOST_NULLABLE_COLUMNS: usize = 4;
/// A group with NULLs has the rows of all users. It is not read if it may have more than this many.
const MOST_ROWS: u64 = 100_000;

/// Whether the two differ only where one of them is NULL, and only among the first `listed` columns.
pub fn might_equal(left: &Key, value: &Key, listed: usize) -> bool {
    let mut pairs = left.cells().zip(value.cells()).enumerate();
    pairs.all(|(place, (a, b))| a == b || (place < listed && (a.is_none() || b.is_none())))
}

/// Sets [`Term::with_nulls`](crate::Term::with_nulls).
pub fn add_indexes(selects: &mut [Select]) {
    let [outer, subqueries @ ..] = selects else { return };
    // A row that an access path finds has no NULL in that path's columns.
    let is_never_null = |slot| outer.paths.iter().all(|path| path.index.by.0.iter().any(|it| it.0 == slot));
    let terms = subqueries.iter_mut().filter_map(|select| select.term.as_mut());
    for term in terms.filter(|term| term.parent == Plan::OUTER && !term.ignores_nulls()) {
        let Some(Index { by: KeySpec(mut parts), .. }) = term.index.clone() else { continue };
        let mut nullable = 0;
        for (_, form) in parts.iter_mut().take(term.listed).filter(|(slot, _)| !is_never_null(*slot)) {
            *form = KeyForm::OrNull(form.clone().into());
            nullable += 1;
        }
        if parts.len() > 1 && nullable <= MOST_NULLABLE_COLUMNS {
            term.with_nulls = Some(Index::new(outer.table, KeySpec(parts)));
        }
    }
}

/// The left sides of one term, and their groups.
pub struct NullSides<'a> {
    plan: &'a Plan,
    pub index: &'a Index,
}

impl<'a> NullSides<'a> {
    pub fn of(plan: &'a Plan, select: SelectId) -> Option<NullSides<'a>> {
        Some(NullSides { plan, index: plan.selects[select].term.as_ref()?.with_nulls.as_ref()? })
    }

    /// The left sides with a NULL for which a value makes the condition unknown. The value must have no NULL.
    pub fn around(&self, value: &Key) -> impl Iterator<Item = Key> {
        let parts = self.index.by.0.iter().enumerate();
        let nullable = parts.filter(|(_, (_, form))| matches!(form, KeyForm::OrNull(_)));
        let all = nullable.fold(0_u32, |all, (place, _)| all | 1 << place);
        let subsets = std::iter::successors(Some(all), move |nulls| Some(nulls.checked_sub(1)? & all));
        subsets.filter(|nulls| *nulls != 0).map(|nulls| {
            Key::new(value.cells().enumerate().map(|(place, cell)| cell.filter(|_| nulls >> place & 1 == 0)))
        })
    }

    /// The key of a left side's group. It is `None` if Postgres has no index for the group, or it may be very large.
    pub fn key(&self, left: &Key) -> Option<Key> {
        let (table, parts) = (&self.plan.table, || self.index.by.0.iter().zip(left.cells()));
        let columns = || parts().filter_map(|((slot, _), cell)| Some((table.column(*slot)?, cell.is_none())));
        let is_empty = columns().any(|(column, is_null): (&Column, bool)| is_null && column.not_null);
        let values = columns().filter(|(_, is_null)| !is_null).map(|(column, _)| column.distinct);
        let values = values.map(|count| count.unwrap_or(u64::MAX)).fold(1, u64::saturating_mul);
        let is_small = is_empty || rows(table).is_none_or(|rows| rows / values.max(1) <= MOST_ROWS);
        // If the shape is a scan, no group can be worse than reading all its rows.
        let is_scan = self.plan.selects[Plan::OUTER].paths.iter().any(|path| path.is_scan());
        let part = |((_, form), cell): (&(_, KeyForm), Option<&[u8]>)| match form {
            KeyForm::OrNull(_) => KeyForm::mark(cell),
            _ => cell.unwrap_or_default().to_vec(),
        };
        let parts = Vec::from_iter(parts().map(part));
        (is_scan || is_small && columns().any(|(column, _)| column.indexed))
            .then(|| Key::new(parts.iter().map(|part| Some(&part[..]))))
    }
}
