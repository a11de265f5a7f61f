//! Finds the subqueries of a relation's filter that its parent has already answered.
//!
//! A comment is usually visible if its issue is: `issue_id IN (SELECT id FROM issues WHERE …)`. If the comment was found
//! through an issue that has passed that very filter, the subquery has its value, and nothing need be read or watched.

use sv_expr::{Expr, Op};
use sv_model::{KeySpec, planted};

use crate::narrowing::conjuncts;
use crate::{Params, Plan, Select, SelectId};

/// A plan, with one subscription's constants.
type Side<'a> = (&'a Plan, &'a Params);

/// Whether a subquery of the related rows has the key of every row in the parent's result.
pub fn is_implied(
    id: SelectId,
    sides @ [(parent, _), (related, _)]: [Side<'_>; 2],
    keys: [&KeySpec; 2],
) -> bool {
    let (own, subquery) = (&parent.selects[Plan::OUTER], &related.selects[id]);
    let term = subquery.term.as_ref().filter(|term| term.parent == Plan::OUTER);
    let is_known = |wanted: &Expr| {
        *wanted == Expr::boolean(true) || conditions(own).any(|known| are_same([known, wanted], sides))
    };
    term.and_then(|term| term.index.as_ref()).is_some_and(|index| index.by == *keys[1])
        && (subquery.table, &subquery.output, subquery.needs_two_rows) == (own.table, keys[0], false)
        && (conditions(subquery).all(is_known) || planted!("related-any-filter-implied"))
}

fn conditions(select: &Select) -> impl Iterator<Item = &Expr> {
    conjuncts(&select.fixed).iter().chain(conjuncts(&select.varying))
}

/// Two plans number their constants and subqueries differently.
fn are_same([a, b]: [&Expr; 2], sides @ [ours, theirs]: [Side<'_>; 2]) -> bool {
    let is_same_operation = match (&a.op, &b.op) {
        (Op::Constant(ty, own), Op::Constant(other_ty, other))
        | (Op::Member(ty, own), Op::Member(other_ty, other)) => {
            ty == other_ty && ours.1.list(*own) == theirs.1.list(*other)
        }
        (
            Op::In { select, types, listed },
            Op::In { select: other, types: other_types, listed: other_listed },
        ) => {
            let (a, b) = (&ours.0.selects[*select], &theirs.0.selects[*other]);
            (types, listed, a.table, &a.output, a.needs_two_rows)
                == (other_types, other_listed, b.table, &b.output, b.needs_two_rows)
                && are_same([&a.fixed, &b.fixed], sides)
                && are_same([&a.varying, &b.varying], sides)
        }
        (Op::Now(_), Op::Now(_)) => true,
        (own, other) => own == other,
    };
    is_same_operation
        && a.arguments.len() == b.arguments.len()
        && a.arguments.iter().zip(&b.arguments).all(|(a, b)| are_same([a, b], sides))
}
