//! A stretch of an [`Order`], and the places between rows that bound one.
//!
//! Builds [can disagree](Order::is_disputed) on whether a row has a reserved key, and an earlier one does not say how it
//! decides. They agree on all other rows. So a read that involves an earlier build goes on only until it meets such a row:
//!
//! - A reader does not [take](OrderedRange::can_take) an earlier store's page that has one, or begins after one.
//! - That store may have left one for a later page, where this build's would never put it. So the reader then makes its
//!   ranges [cautious](OrderedRange::is_cautious), as an earlier reader's always are.

use serde::{Deserialize, Serialize};

use crate::value::Evaluated;
use crate::{Order, Page, Row, SortKey};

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
    /// If so, and the order is disputed, a store refuses the read if its groups have any row with a reserved key.
    #[serde(default = "crate::read::is_earlier_build")]
    pub is_cautious: bool,
}

impl OrderedRange {
    pub fn new(order: Order, [from, to]: [Edge; 2], rows: usize) -> OrderedRange {
        OrderedRange { order, from, to, rows, is_cautious: false }
    }

    pub fn cautious(&self) -> OrderedRange {
        OrderedRange { is_cautious: true, ..self.clone() }
    }

    /// Whether the page's rows are in this build's order, and begin at the range's start.
    pub fn can_take(&self, page: &Page) -> bool {
        let edges = [&self.from, &self.to].into_iter().filter(|it| it.columns == self.order.columns.len());
        let mut rows = edges.map(|edge| &edge.row).chain(page.items.iter().flat_map(|item| &item.new));
        !(page.is_from_earlier_build
            && self.order.is_disputed()
            && rows.any(|row| self.order.has_reserved_key(row)))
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
