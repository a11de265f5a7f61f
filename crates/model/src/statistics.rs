//! What the planner knows about a column, and how that is revised.
//!
//! Statistics choose access paths, and access paths decide the order of a client's messages. So they change only by
//! a catalog event, at one position on every node. A column keeps what it had before each revision, because a
//! client may still be on the paths that those statistics chose.

use serde::{Deserialize, Serialize};

use crate::value::Ty;
use crate::{Axis, Column, Hints, Position, Table};

/// How many revisions a column remembers. A client whose paths are older than all of them may have to refetch.
const MAX_REVISIONS: usize = 16;

/// The fields of a [`Column`] that come from the source's indexes and statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnStatistics {
    pub indexed: bool,
    pub distinct: Option<u64>,
    pub hints: Hints,
}

/// One change of a column's statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub at: Position,
    pub before: ColumnStatistics,
}

impl ColumnStatistics {
    pub fn of(column: &Column) -> ColumnStatistics {
        ColumnStatistics { indexed: column.indexed, distinct: column.distinct, hints: column.hints.clone() }
    }

    /// Returns the statistics that a column should have, now that the source describes it as `found`. It is `None`
    /// unless an index has come or gone or an estimate is far off, since every `ANALYZE` moves the estimates a
    /// little. An estimate that the source has lost is kept.
    pub fn revised(column: &Column, found: &Column) -> Option<ColumnStatistics> {
        let (old, mut new) = (ColumnStatistics::of(column), ColumnStatistics::of(found));
        new.distinct = new.distinct.or(old.distinct);
        new.hints.bounds = new.hints.bounds.or_else(|| old.hints.bounds.clone());
        let count_is_off = match (old.distinct, new.distinct) {
            (Some(old), Some(new)) => old != new && old.max(new) / 2 >= old.min(new),
            (old, new) => old != new,
        };
        let ty = Ty::of(&column.ty);
        let bounds_are_off = match (old.extent(&ty), new.extent(&ty)) {
            (Some([low, high]), Some([new_low, new_high])) => {
                (new_low - low).abs().max((new_high - high).abs()) > (high - low) / 2.0
            }
            (old, new) => old != new,
        };
        let indexes = |it: &ColumnStatistics| (it.indexed, Hints { bounds: None, ..it.hints.clone() });
        (count_is_off || bounds_are_off || indexes(&new) != indexes(&old)).then_some(new)
    }

    /// Where the least and the greatest value lie, if both are known and finite.
    fn extent(&self, ty: &Ty) -> Option<[f64; 2]> {
        let place = |text| Axis::place(ty, text).filter(|place| place.is_finite());
        let [low, high] = self.hints.bounds.as_ref()?;
        Some([place(low)?, place(high)?])
    }

    /// Makes these the column's statistics from a position on.
    pub fn revise(self, column: &mut Column, at: Position) {
        let before = ColumnStatistics::of(column);
        if before != self {
            column.revisions.push(Revision { at, before });
            column.revisions.drain(..column.revisions.len().saturating_sub(MAX_REVISIONS));
            self.store_in(column);
        }
    }

    fn store_in(self, column: &mut Column) {
        ColumnStatistics { indexed: column.indexed, distinct: column.distinct, hints: column.hints } = self;
    }
}

impl Revision {
    /// Returns the table with the statistics that it had just before a position.
    pub fn undo_from(position: Position, table: &Table) -> Table {
        let mut table = table.clone();
        for column in &mut table.columns {
            while let Some(revision) = column.revisions.pop_if(|revision| revision.at >= position) {
                revision.before.store_in(column);
            }
        }
        table
    }
}
