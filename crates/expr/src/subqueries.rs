//! How an expression asks about its subqueries. Whoever evaluates it supplies the answers.

use sv_model::value::{Evaluated, MISTYPED};
use sv_model::{EvalError, Key, Row};

use crate::expr::SelectId;
use crate::row_memo::RowMemo;

pub const SECOND_ROW: EvalError = EvalError("more than one row returned by a subquery used as an expression");

/// The results of a plan's subqueries, for one subscription at one position.
pub trait Subqueries {
    /// Whether the result has exactly this value, with NULL equal to NULL. It is a cheap lookup.
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError>;

    /// Whether any value of the result passes the test. It walks the whole result, and only SQL's NULL rules
    /// need it.
    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError>;

    /// Whether some value of the result differs from `left` only where one of the two is NULL, and only among the first
    /// `listed` columns.
    fn might_equal(&self, select: SelectId, left: &Key, listed: usize) -> Result<bool, EvalError> {
        self.any(select, &mut |value| might_equal(left, value, listed))
    }

    /// The reading of the [clock](sv_model::Clock), which is the one value of this select.
    fn now(&self, _select: SelectId) -> Evaluated<i64> {
        Err(MISTYPED)
    }

    /// Is told how many steps of its [`Allowance`](sv_model::value::Allowance) a filter has taken on one row.
    fn charge(&self, _steps: usize) {}

    /// What other subscriptions of the plan have worked out from this row, if many test it.
    fn row_memo(&self, _row: &Row) -> Option<&RowMemo> {
        None
    }
}

/// Stands for the subqueries of a filter that has none, and passes on the steps that it is charged.
pub struct NoSubqueries<'a>(pub &'a dyn Fn(usize));

impl Subqueries for NoSubqueries<'_> {
    fn contains(&self, _: SelectId, _: &Key) -> Evaluated<bool> {
        Err(MISTYPED)
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Evaluated<bool> {
        Err(MISTYPED)
    }

    fn charge(&self, steps: usize) {
        self.0(steps);
    }
}

/// Whether the two differ only where one of them is NULL, and only among the first `listed` columns.
pub fn might_equal(left: &Key, value: &Key, listed: usize) -> bool {
    let mut pairs = left.cells().zip(value.cells()).enumerate();
    pairs.all(|(place, (a, b))| a == b || (place < listed && (a.is_none() || b.is_none())))
}
