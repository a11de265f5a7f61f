//! The constants with which a plan's subscriptions compare one expression, as `assignee % 100 = $1` does.
//!
//! However many there are, one lookup says whether a row passes for any of them.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use sv_expr::{Comparison, Evaluator, Expr, Op};
use sv_model::Key;

use crate::Params;
use crate::value::{Evaluated, Ty, Value};

/// A condition of the form `operand IN (constant)` or `operand < constant`.
pub struct Test {
    pub operand: Expr,
    /// It is `None` for a list.
    comparison: Option<Comparison>,
    ty: Ty,
    constant: usize,
}

/// Each constant has the number of subscriptions that give it.
#[derive(Default)]
pub struct Targets {
    keys: BTreeMap<Key, usize>,
    /// NULL stands for a constant that cannot be read.
    bounds: BTreeMap<Bound, usize>,
}

struct Bound(Value<'static>);

impl Test {
    pub fn of(expr: &Expr) -> Option<Test> {
        let (operand, comparison, ty, constant) = match (&expr.op, &expr.arguments[..]) {
            (Op::Member(ty, constant), [operand]) => (operand, None, ty, constant),
            (Op::Compare(comparison, order), [left, right]) if comparison.orders() && order.is_bytewise() => {
                match (&left.op, &right.op) {
                    (_, Op::Constant(ty, constant)) => (left, Some(*comparison), ty, constant),
                    (Op::Constant(ty, constant), _) => (right, Some(comparison.flipped()), ty, constant),
                    _ => return None,
                }
            }
            _ => return None,
        };
        Some(Test { operand: operand.clone(), comparison, ty: ty.clone(), constant: *constant })
    }

    pub fn is_list(&self) -> bool {
        self.comparison.is_none()
    }

    /// Adds a subscription with 1, and removes it with -1.
    pub fn count(&self, targets: &mut Targets, params: &Params, change: isize) {
        if self.is_list() {
            return params
                .keys(self.constant)
                .iter()
                .for_each(|key| count(&mut targets.keys, key.clone(), change));
        }
        let value = params
            .cell(self.constant)
            .and_then(|text| Value::read(&self.ty, str::from_utf8(text).ok()?).ok());
        count(&mut targets.bounds, Bound(value.map_or(Value::Null, Value::owned)), change);
    }

    /// Whether the condition may be true of the evaluator's row for one of the targets.
    pub fn passes_any<'a>(&'a self, targets: &Targets, evaluator: &Evaluator<'a>) -> Evaluated<bool> {
        let Some(comparison) = self.comparison else {
            let key = evaluator.key(std::slice::from_ref(&self.operand), std::slice::from_ref(&self.ty))?;
            return Ok(targets.keys.contains_key(&key));
        };
        let (value, mut bounds) = (evaluator.value(&self.operand)?, targets.bounds.keys());
        let passes = |Bound(bound): &Bound| {
            bound.is_null() || !value.is_null() && comparison.accepts(value.compare(bound))
        };
        Ok([bounds.next(), bounds.next_back()].into_iter().flatten().any(passes))
    }
}

fn count<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K, change: isize) {
    let count = counts.remove(&key).unwrap_or(0).strict_add_signed(change);
    counts.extend((count > 0).then_some((key, count)));
}

impl Ord for Bound {
    fn cmp(&self, other: &Bound) -> Ordering {
        self.0.compare(&other.0)
    }
}

impl PartialOrd for Bound {
    fn partial_cmp(&self, other: &Bound) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Bound {
    fn eq(&self, other: &Bound) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Bound {}
