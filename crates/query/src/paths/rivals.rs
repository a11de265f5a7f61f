//! Finds the narrowed queries whose rows an earlier build may have derived wrongly. A new version makes their clients refetch.
//!
//! That build could give a query and its scope different access paths, and then sent a row twice or not at all. A version must
//! not depend on statistics, so this asks only whether the filter has the conditions for that, and not which were chosen.

use std::collections::BTreeMap;

use sv_expr::{Comparison, Expr, Op};

use super::{Origins, is_never_true};
use crate::narrowing::{among, conjuncts};
use crate::planner::listed_keys;
use crate::value::Ty;
use crate::{Origin, Plan, Select};

/// The selects are those of a query with no window.
pub fn had_wrong_rows(selects: &[Select], origins: &Origins) -> bool {
    let Select { fixed, varying, .. } = &selects[Plan::OUTER];
    if among(conjuncts(varying)).is_none_or(|filter| filter.has(&Op::reads_views)) {
        return false;
    }
    let all = conjuncts(fixed).iter().chain(conjuncts(varying));
    let of_shape = Vec::from_iter(all.filter(|it| it.op != Op::Narrowing).flat_map(required_by));
    // The query could be read by this list, and its scope by a condition that finds a row twice.
    let is_listed_subquery = |condition: &&Expr| {
        let Op::In { select, .. } = condition.op else { return false };
        let index = selects[select].term.as_ref().and_then(|term| term.index.as_ref());
        index.is_some_and(|index| listed_keys(varying, &index.by).is_some())
    };
    // The query preferred a claim, and its scope did not.
    let has_key_that_is = |is_claim: bool| {
        let origin = |op: &Op| match op {
            Op::Constant(_, number) | Op::Member(_, number) => origins.constants.get(number).copied(),
            Op::In { select, .. } => origins.selects.get(select).copied(),
            _ => None,
        };
        let is_one = |op: &Op| gives_keys(op) && origin(op).is_some_and(Origin::is_claim) == is_claim;
        of_shape.iter().any(|it| it.has(&is_one))
    };
    of_shape.iter().any(|it| may_find_a_row_twice(it))
        && (of_shape.iter().any(is_listed_subquery)
            || has_rivals(&of_shape) && has_key_that_is(true) && has_key_that_is(false))
}

/// The condition itself, or the conjuncts of the one side of an `OR` that can be true. For all but administrators,
/// `$2 = 'admin' OR …` gets the access paths of its second side.
fn required_by(condition: &Expr) -> Vec<&Expr> {
    let sides = condition.arguments.iter().filter(|side| !is_never_true(side));
    match Vec::from_iter(sides)[..] {
        [side] if condition.op == Op::Or => conjuncts(side).iter().flat_map(required_by).collect(),
        _ => vec![condition],
    }
}

fn gives_keys(op: &Op) -> bool {
    matches!(op, Op::Constant(..) | Op::Member(..) | Op::In { .. } | Op::Column { ty: Ty::Bool, .. })
}

/// Whether a condition's keys may name several groups that have the same row.
fn may_find_a_row_twice(condition: &Expr) -> bool {
    condition.op == Op::Or && condition.arguments.iter().filter(|side| side.has(&gives_keys)).count() > 1
        || condition.has(&|op| matches!(op, Op::Column { ty: Ty::Array(_) | Ty::Jsonb, .. }))
}

/// Whether two conditions of one `AND`, at any depth, read the same column, and so may offer different keys for one index.
fn has_rivals(conditions: &[&Expr]) -> bool {
    let mut readers = BTreeMap::new();
    let is_negation = |condition: &Expr| match (&condition.op, &condition.arguments[..]) {
        (Op::Not, [operand]) => !matches!(operand.op, Op::Column { .. }),
        (op, _) => matches!(op, Op::Compare(Comparison::NotEqual, _)),
    };
    conditions.iter().filter(|it| !is_negation(it)).enumerate().any(|(place, condition)| {
        let mut sides = condition.arguments.iter().filter(|_| condition.op == Op::Or);
        condition.columns().into_iter().any(|(_, slot)| *readers.entry(slot).or_insert(place) != place)
            || sides.any(|side| has_rivals(&Vec::from_iter(conjuncts(side))))
    })
}
