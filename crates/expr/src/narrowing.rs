//! Puts a few of a long array's items in its place, where those give an operator the same answer.
//!
//! The array is read once, and kept in a [`RowMemo`]. Each subscription then pays only for its own constants.

use sv_model::value::array::Array;
use sv_model::value::{Allowance, Evaluated, TextOrder, Value};

use crate::eval::Evaluator;
use crate::expr::{Comparison, Expr, Op};
use crate::function::Function;
use crate::row_memo::RowMemo;

/// What an operator asks about the items of the long array, given some other values.
enum Question {
    /// Which of those values are among them.
    HasEach,
    /// Whether they are all among those values.
    HasOnly,
}

/// If one of the expression's arguments is a long array that can be narrowed, returns it with what takes its place.
pub fn narrowed<'a>(
    evaluator: &Evaluator<'a>,
    memo: &'a RowMemo,
    expr: &'a Expr,
) -> Evaluated<Option<(&'a Expr, Box<Array<'a>>)>> {
    let is_long = |it: &Expr| {
        RowMemo::suits(it, evaluator.row) && !it.has(&|op| matches!(op, Op::Constant(..) | Op::Member(..)))
    };
    let (question, array, other) = match (&expr.op, &expr.arguments[..]) {
        (Op::Quantified { comparison, all, order }, [_, array]) if comparison.orders() => {
            // In some of libc's collations, `a < b` and `b < c` do not imply `a < c`.
            if !is_long(array) || !order.is_transitive() {
                return Ok(None);
            }
            let is_less = matches!(comparison, Comparison::Less | Comparison::LessOrEqual);
            let narrow = |items| deciding(items, order, is_less != *all, evaluator.allowance);
            let items = memo.items((array, Some(expr)), || evaluator.value(array), narrow)?;
            return Ok(items.map(|items| (array, Array::list(1, items.to_vec()).into())));
        }
        (Op::Quantified { comparison, all, .. }, [value, array]) => {
            let is_search = (*comparison == Comparison::Equal) != *all;
            (if is_search { Question::HasEach } else { Question::HasOnly }, array, value)
        }
        (Op::Call(Function::Overlaps), [values, array]) if is_long(array) => {
            (Question::HasEach, array, values)
        }
        (Op::Call(Function::Contains), [values, array]) if is_long(array) => {
            (Question::HasOnly, array, values)
        }
        (Op::Call(Function::Contains | Function::Overlaps), [array, values]) => {
            (Question::HasEach, array, values)
        }
        _ => return Ok(None),
    };
    if !is_long(array) || RowMemo::suits(other, evaluator.row) {
        return Ok(None);
    }
    let Some(items) = memo.items((array, None), || evaluator.value(array), |items| Ok(distinct(items)))?
    else {
        return Ok(None);
    };
    let other = evaluator.value(other)?;
    let values = if let Value::Array(it) = &other { &it.items[..] } else { std::slice::from_ref(&other) };
    let find = |value| Some(&items[items.binary_search_by(|item| item.compare(value)).ok()?]);
    let mut few: Vec<Value<'a>> = match question {
        Question::HasEach => values.iter().filter_map(find).cloned().collect(),
        Question::HasOnly => items.iter().take(values.len() + 1).cloned().collect(),
    };
    // The last is NULL if any is.
    few.extend(items.last().cloned());
    Ok(Some((array, Array::list(1, few).into())))
}

/// Each item once and in order, with any NULL last.
fn distinct(mut items: Vec<Value<'_>>) -> Vec<Value<'_>> {
    items.sort_by(Value::compare);
    items.dedup_by(|a, b| a.compare(b).is_eq());
    items
}

/// The items that decide a comparison with `ANY` or `ALL`: the greatest or else the least, a NULL, and one that the
/// collation cannot order. They are all returned if the allowance might not cover the search.
fn deciding<'v>(
    items: Vec<Value<'v>>,
    order: &TextOrder,
    wants_greatest: bool,
    allowance: &Allowance,
) -> Evaluated<Vec<Value<'v>>> {
    let steps = Vec::from_iter(items.iter().map(|item| order.steps(item)));
    let most = steps.iter().sum::<usize>() + steps.len() * steps.iter().max().unwrap_or(&0);
    if most > allowance.left() / 2 {
        return Ok(items);
    }
    allowance.spend(most)?;
    let [mut extreme, mut null, mut invalid] = [None, None, None];
    for item in items {
        if item.is_null() {
            null = Some(item);
        } else if order.check_value(&item).is_err() {
            invalid.get_or_insert(item);
        } else if extreme.as_ref().is_none_or(|best| item.compare_in(best, order).is_gt() == wants_greatest) {
            extreme = Some(item);
        }
    }
    Ok([extreme, null, invalid].into_iter().flatten().collect())
}
