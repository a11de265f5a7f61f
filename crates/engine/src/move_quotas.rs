//! How much of a move is read for the windows of a plan.
//!
//! A team may gain a project with a million tasks, of which no window can show more than its limit. So the moved rows
//! are read in the plan's order, and only until there are more than any window has room for. The rest of the move
//! reaches its readers as a [`Cut`](crate::bundle::Cut) at the last key that was read. To nearly all of them that is
//! beyond the fence, or so near the front that the rows before it fill the window.

use sv_model::{Edge, Order, OrderedRange};

use crate::margins::rows_outside;

/// The rows that are still wanted for each of the moves that share a read.
pub struct MoveQuotas(Vec<usize>);

impl MoveQuotas {
    /// `transactions` says for each move in how many transactions it happened.
    pub fn new(greatest_limit: usize, transactions: impl Iterator<Item = usize>) -> MoveQuotas {
        let rows = greatest_limit + rows_outside(greatest_limit);
        MoveQuotas(transactions.map(|count| count.saturating_mul(rows)).collect())
    }

    /// The range of the first read.
    pub fn range(&self, order: &Order) -> OrderedRange {
        let [from, to] = Edge::outermost();
        OrderedRange { order: order.clone(), from, to, rows: self.0.iter().sum() }
    }

    /// Keeps the first moves, and returns the quotas of the others.
    pub fn split_off(&mut self, first_other: usize) -> MoveQuotas {
        MoveQuotas(self.0.split_off(first_other))
    }

    pub fn count_row(&mut self, cause: usize) {
        self.0[cause] = self.0[cause].saturating_sub(1);
    }

    pub fn is_met(&self, cause: usize) -> bool {
        self.0[cause] == 0
    }
}
