//! A stretch of an [`Order`], and the places between rows that bound one.

use serde::{Deserialize, Serialize};

use crate::value::Evaluated;
use crate::{Order, Row, SortKey};

/// An edge with so many columns is at the end of the [reserved keys](Order::key_or_reserved).
const RESERVED: usize = u16::MAX as usize;

/// A place between rows: just before, or just after, all those that agree with `row` in the order's first `columns`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Edge {
    pub row: Row,
    pub columns: usize,
    pub is_after: bool,
}

impl Edge {
    /// The edges before and after every row.
    pub fn outermost() -> [Edge; 2] {
        [false, true].map(|is_after| Edge { row: Row::default(), columns: 0, is_after })
    }

    /// The stretch of the [reserved keys](Order::key_or_reserved), if a read between these edges would miss it. The
    /// true place of a row that has one may be anywhere, so the reader must read that stretch too.
    pub fn reserved_before(order: &Order, edges: &[Edge; 2]) -> Option<[Edge; 2]> {
        let [from, to] = edges.each_ref().map(|edge| edge.columns == 0 && !edge.is_after);
        let [first, last] = Edge::outermost();
        (order.may_have_reserved_keys() && (!from || to))
            .then_some([first, Edge { columns: RESERVED, ..last }])
    }

    /// A key that sorts at this place.
    pub fn key(&self, order: &Order) -> Evaluated<SortKey> {
        let key = match self.columns {
            RESERVED => SortKey::reserved(SortKey::default()),
            columns if columns == order.columns.len() => order.key_or_reserved(&self.row)?,
            columns => order.prefix_key(columns, &self.row)?,
        };
        Ok(if self.is_after { key.just_after() } else { key })
    }
}

/// The first so many rows between two edges.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderedRange {
    pub order: Order,
    pub from: Edge,
    pub to: Edge,
    pub rows: usize,
}

impl OrderedRange {
    pub fn new(order: Order, [from, to]: [Edge; 2], rows: usize) -> OrderedRange {
        OrderedRange { order, from, to, rows }
    }

    /// The keys of the rows that are between the edges.
    pub fn keys(&self) -> Evaluated<std::ops::Range<SortKey>> {
        Ok(self.from.key(&self.order)?..self.to.key(&self.order)?)
    }

    /// The range for the next page, after one that ended with this row. It is for four times as many rows, so that a
    /// reader whose filter passes few of them does not spend its time on round trips.
    pub fn after(&self, row: &Row) -> OrderedRange {
        let from =
            Edge { row: row.keep(&self.order.slots()), columns: self.order.columns.len(), is_after: true };
        OrderedRange { from, rows: self.rows.saturating_mul(4), ..self.clone() }
    }

    pub fn is_unbounded(&self) -> bool {
        [&self.from, &self.to] == Edge::outermost().each_ref()
    }
}
