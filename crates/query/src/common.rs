//! The conditions that some subscriptions of a plan have in common.
//!
//! Planning lifts every constant out of a query, so `priority > 8 AND title LIKE $1` has two, of which the first is the
//! same for everybody. A row that fails it need not be tested for each of them.

use sv_expr::{Expr, NoSubqueries, Op, passes};
use sv_model::{Row, Slot};

use crate::{Params, Select};

pub struct CommonConditions {
    conjunction: Expr,
    reads: Vec<Slot>,
    params: Params,
}

impl CommonConditions {
    /// The conjuncts of a filter that have no subquery, and the same constants for all. It is `None` if there are no
    /// such conjuncts, or there is nobody to share them with.
    pub fn of(select: &Select, all: &[&Params]) -> Option<CommonConditions> {
        let [first, others @ ..] = all else { return None };
        let differs = |op: &Op| match *op {
            Op::Constant(_, number) | Op::Member(_, number) => others
                .iter()
                .any(|other| other.lists_in(number..number + 1) != first.lists_in(number..number + 1)),
            _ => op.reads_views() || matches!(op, Op::Narrowing),
        };
        let conjuncts =
            [&select.fixed, &select.varying].into_iter().flat_map(|it| it.clone().split(&Op::And));
        let common = Vec::from_iter(conjuncts.filter(|conjunct| !conjunct.has(&differs)));
        (!others.is_empty() && !common.is_empty()).then(|| CommonConditions {
            conjunction: Expr::all(common),
            reads: select.reads.clone(),
            params: (*first).clone(),
        })
    }

    /// Whether the row matches for none of them, and raises no error for any. `charge` is told the steps that it took.
    pub fn rejects(&self, row: &Row, charge: &dyn Fn(usize)) -> bool {
        passes(&[&self.conjunction], (row, &self.reads), &self.params, &NoSubqueries(charge)) == Ok(false)
    }
}
