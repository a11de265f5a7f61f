//! Finds the subqueries of a relation's filter that its parent has already answered.
//!
//! A comment is usually visible if its issue is: `issue_id IN (SELECT id FROM issues WHERE …)`. If the comment was found
//! through an issue that has passed that very filter, the subquery has its value, and nothing need be read or watched.
//! The same holds the other way round: an issue that has passed `project_id IN (…)` leads to a project that passes `id IN (…)`.

use sv_expr::{Expr, Op};
use sv_model::{KeySpec, planted};

use crate::narrowing::conjuncts;
use crate::{Plan, Select, SelectId};

#[derive(Clone, Copy)]
pub struct Sides<'a> {
    pub parent: &'a Plan,
    pub related: &'a Plan,
    /// Compares a constant of the parent's with one of the relation's.
    pub are_equal: &'a dyn Fn(usize, usize) -> bool,
}

/// Whether a subquery of the related rows has the key of every row in the parent's result.
pub fn is_implied(
    id: SelectId,
    sides @ Sides { parent, related, .. }: Sides<'_>,
    keys: [&KeySpec; 2],
) -> bool {
    let (own, subquery) = (&parent.selects[Plan::OUTER], &related.selects[id]);
    let term = subquery.term.as_ref().filter(|term| term.parent == Plan::OUTER);
    let is_known = |wanted: &Expr| {
        *wanted == Expr::boolean(true) || conditions(own).any(|known| are_same([known, wanted], sides))
    };
    let selects_parent = || {
        (subquery.table, &subquery.output, subquery.needs_two_rows) == (own.table, keys[0], false)
            && (conditions(subquery).all(is_known) || planted!("related-any-filter-implied"))
    };
    let asks_the_same = |known: &Expr| {
        let Op::In { select, .. } = known.op else { return false };
        let index = parent.selects[select].term.as_ref().and_then(|term| term.index.as_ref());
        index.is_some_and(|index| index.by == *keys[0]) && are_same_selects([select, id], sides)
    };
    term.and_then(|term| term.index.as_ref()).is_some_and(|index| index.by == *keys[1])
        && (selects_parent() || conditions(own).any(asks_the_same))
}

fn conditions(select: &Select) -> impl Iterator<Item = &Expr> {
    conjuncts(&select.fixed).iter().chain(conjuncts(&select.varying))
}

fn are_same_selects([a, b]: [SelectId; 2], sides: Sides<'_>) -> bool {
    let (a, b) = (&sides.parent.selects[a], &sides.related.selects[b]);
    (a.table, &a.output, a.needs_two_rows) == (b.table, &b.output, b.needs_two_rows)
        && are_same([&a.fixed, &b.fixed], sides)
        && are_same([&a.varying, &b.varying], sides)
}

/// Two plans number their constants and subqueries differently.
fn are_same([a, b]: [&Expr; 2], sides: Sides<'_>) -> bool {
    let is_same_operation = match (&a.op, &b.op) {
        (Op::Constant(ty, own), Op::Constant(other_ty, other))
        | (Op::Member(ty, own), Op::Member(other_ty, other)) => {
            ty == other_ty && (sides.are_equal)(*own, *other)
        }
        (
            Op::In { select, types, listed },
            Op::In { select: other, types: other_types, listed: other_listed },
        ) => (types, listed) == (other_types, other_listed) && are_same_selects([*select, *other], sides),
        (Op::Now(_), Op::Now(_)) => true,
        (own, other) => own == other,
    };
    is_same_operation
        && a.arguments.len() == b.arguments.len()
        && a.arguments.iter().zip(&b.arguments).all(|(a, b)| are_same([a, b], sides))
}
