//! A row without the columns that a plan does not send. Only this part may decide where a page ends, or the number of
//! rows in the page would give the length of a hidden column.

use sv_model::Row;

use crate::Plan;

/// The memory of a copied row besides its texts. Without it, a page of short ids would take many times its size.
const COPY_BYTES: usize = 64;

impl Plan {
    /// A plan with relations needs whole rows to find the related ones, and drops the columns as it makes a page of both.
    /// An aggregate sends no rows of its table.
    fn drops_columns(&self) -> bool {
        self.columns.len() < self.table.columns.len() && self.relations.is_empty() && self.aggregate.is_none()
    }

    /// The row as a page of a first sync holds it.
    pub fn sent_row(&self, row: Row) -> Row {
        if self.drops_columns() { row.keep(&self.columns) } else { row }
    }

    /// How much of a page that takes. It is the same for the whole row.
    pub fn sent_bytes(&self, row: &Row) -> usize {
        if self.drops_columns() { COPY_BYTES + row.kept_bytes(&self.columns) } else { row.encoded().len() }
    }
}
