//! What subscriptions have worked out from the long values of one row.
//!
//! A row that lists 40,000 members is tested for each of them. If each parsed the array, the work would be the square of
//! the team's size.

use std::sync::OnceLock;

use sv_model::{Key, Row};

use crate::Params;
use crate::expr::{Expr, Op};
use crate::value::{Evaluated, Value};

/// A shorter value is read about as quickly as a result is found here.
const LONG_VALUE_BYTES: usize = 256;
/// The first results are kept. Those of later subscriptions are needed only if their constants differ.
const RESULTS: usize = 32;

/// It must be used with one row, and one plan.
#[derive(Debug, Default)]
pub struct RowMemo([OnceLock<Box<Known>>; RESULTS]);

#[derive(Debug)]
struct Known {
    /// The address of an expression in the plan.
    expr: usize,
    /// The constants that it had, by number.
    constants: Vec<(usize, Box<[Key]>)>,
    value: Value<'static>,
}

impl RowMemo {
    /// Whether an expression reads a long value, and depends on nothing but the row and constants.
    pub(crate) fn suits(expr: &Expr, row: &Row) -> bool {
        let is_long = |slot| row.cell(slot).is_some_and(|cell| cell.len() > LONG_VALUE_BYTES);
        expr.has(&|op| matches!(*op, Op::Column { slot, .. } if is_long(slot)))
            && !expr.has(&|op| matches!(op, Op::In { .. }))
    }

    pub(crate) fn get(&self, expr: &Expr, params: &Params) -> Option<&Value<'static>> {
        let is_same = |(number, keys): &(usize, Box<[Key]>)| params.list(*number) == &**keys;
        let mut all = self.0.iter().map_while(OnceLock::get);
        all.find(|it| it.expr == address(expr) && it.constants.iter().all(is_same)).map(|it| &it.value)
    }

    pub(crate) fn has_room(&self) -> bool {
        self.0[RESULTS - 1].get().is_none()
    }

    pub(crate) fn keep(&self, expr: &Expr, params: &Params, value: Value<'_>) {
        fn gather(expr: &Expr, params: &Params, constants: &mut Vec<(usize, Box<[Key]>)>) {
            if let Op::Constant(_, number) | Op::Member(_, number) = expr.op {
                constants.push((number, params.list(number).into()));
            }
            expr.arguments.iter().for_each(|argument| gather(argument, params, constants));
        }
        if let Some(free) = self.0.iter().find(|it| it.get().is_none()) {
            let mut constants = Vec::new();
            gather(expr, params, &mut constants);
            _ = free.set(Known { expr: address(expr), constants, value: value.owned() }.into());
        }
    }

    /// The items of an array that is a plain column, in order and with any NULLs last. `read` is called only once.
    pub(crate) fn sorted_items<'v>(
        &self,
        column: &Expr,
        params: &Params,
        read: impl FnOnce() -> Evaluated<Value<'v>>,
    ) -> Evaluated<Option<&[Value<'static>]>> {
        if self.get(column, params).is_none()
            && self.has_room()
            && let Value::Array(mut array) = read()?
        {
            array.items.sort_by(Value::compare);
            self.keep(column, params, Value::Array(array));
        }
        Ok(match self.get(column, params) {
            Some(Value::Array(array)) => Some(&array.items),
            _ => None,
        })
    }
}

fn address(expr: &Expr) -> usize {
    std::ptr::from_ref(expr).addr()
}
