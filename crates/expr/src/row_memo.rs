//! What subscriptions have worked out from the long values of one row.
//!
//! A row that lists 40,000 members is tested for each of them. If each parsed the array, the work would be the square of
//! the team's size.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use sv_model::value::{Evaluated, Value};
use sv_model::{Key, Row};

use crate::expr::{Expr, Op};
use crate::params::Params;

/// A shorter value is read about as quickly as a result is found here.
const LONG_VALUE_BYTES: usize = 256;
/// The first results are kept. Those of later subscriptions are needed only if their constants differ.
const RESULTS: usize = 32;
/// The items of arrays have room of their own, since every subscription needs them.
const ARRAYS: usize = 16;

/// It must be used with one row, and one plan.
#[derive(Debug, Default)]
pub struct RowMemo {
    results: [OnceLock<Box<Known>>; RESULTS],
    arrays: [OnceLock<Box<Items>>; ARRAYS],
    new_bytes: AtomicUsize,
}

#[derive(Debug)]
struct Items {
    array: Expr,
    /// The address of the operator in the plan, if they are of use only to that one.
    operator: Option<usize>,
    items: Box<[Value<'static>]>,
}

#[derive(Debug)]
struct Known {
    /// The address of an expression in the plan.
    expr: usize,
    /// The constants that it had, by number.
    constants: Vec<(usize, Box<[Key]>)>,
    value: Value<'static>,
}

impl RowMemo {
    /// The memory of what it has kept since this was last called. An array's items take many times as much as its text.
    pub fn take_new_bytes(&self) -> usize {
        self.new_bytes.swap(0, Relaxed)
    }

    /// Whether an expression reads a long value, and depends on nothing but the row and constants.
    pub(crate) fn suits(expr: &Expr, row: &Row) -> bool {
        let is_long = |slot| row.cell(slot).is_some_and(|cell| cell.len() > LONG_VALUE_BYTES);
        expr.has(&|op| matches!(*op, Op::Column { slot, .. } if is_long(slot))) && !expr.has(&Op::reads_views)
    }

    pub(crate) fn get(&self, expr: &Expr, params: &Params) -> Option<&Value<'static>> {
        let is_same = |(number, keys): &(usize, Box<[Key]>)| params.list(*number) == &**keys;
        let mut all = self.results.iter().map_while(OnceLock::get);
        all.find(|it| it.expr == address(expr) && it.constants.iter().all(is_same)).map(|it| &it.value)
    }

    pub(crate) fn has_room(&self) -> bool {
        self.results[RESULTS - 1].get().is_none()
    }

    pub(crate) fn keep(&self, expr: &Expr, params: &Params, value: Value<'_>) {
        fn gather(expr: &Expr, params: &Params, constants: &mut Vec<(usize, Box<[Key]>)>) {
            if let Op::Constant(_, number) | Op::Member(_, number) = expr.op {
                constants.push((number, params.list(number).into()));
            }
            expr.arguments.iter().for_each(|argument| gather(argument, params, constants));
        }
        if let Some(free) = self.results.iter().find(|it| it.get().is_none()) {
            let mut constants = Vec::new();
            gather(expr, params, &mut constants);
            let keys = constants.iter().flat_map(|(_, keys)| keys);
            let key_bytes: usize = keys.map(|key| size_of::<Key>() + key.encoded().len()).sum();
            self.new_bytes.fetch_add(size_of::<Known>() + key_bytes + bytes(&value), Relaxed);
            _ = free.set(Known { expr: address(expr), constants, value: value.owned() }.into());
        }
    }

    /// What one operator, or else any, needs of the items of an array that depends on nothing but the row. `read` and
    /// `prepare` are called only once.
    pub(crate) fn items<'v>(
        &self,
        (array, operator): (&Expr, Option<&Expr>),
        read: impl FnOnce() -> Evaluated<Value<'v>>,
        prepare: impl FnOnce(Vec<Value<'v>>) -> Evaluated<Vec<Value<'v>>>,
    ) -> Evaluated<Option<&[Value<'static>]>> {
        let operator = operator.map(address);
        let known = || self.arrays.iter().map_while(OnceLock::get);
        let find = || known().find(|it| it.operator == operator && it.array == *array);
        if find().is_none()
            && self.arrays[ARRAYS - 1].get().is_none()
            && let Value::Array(whole) = read()?
        {
            let items: Box<[_]> = prepare(whole.items)?.into_iter().map(Value::owned).collect();
            self.new_bytes.fetch_add(item_bytes(&items), Relaxed);
            if let Some(free) = self.arrays.iter().find(|it| it.get().is_none()) {
                _ = free.set(Items { array: array.clone(), operator, items }.into());
            }
        }
        Ok(find().map(|it| &*it.items))
    }
}

fn item_bytes(items: &[Value<'_>]) -> usize {
    items.iter().map(|item| size_of_val(item) + bytes(item)).sum()
}

fn bytes(value: &Value<'_>) -> usize {
    match value {
        Value::Text(text) | Value::Numeric(text) => text.len(),
        Value::Array(array) => item_bytes(&array.items),
        _ => 0,
    }
}

fn address(expr: &Expr) -> usize {
    std::ptr::from_ref(expr).addr()
}
