//! The operators and functions that evaluate all of their arguments.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sv_model::EvalError;
use sv_model::value::arithmetic::{self, Arithmetic};
use sv_model::value::array::Array;
use sv_model::value::numeric::{self, Rounding};
use sv_model::value::text::{self, Casing};
use sv_model::value::time::Field;
use sv_model::value::{Allowance, Evaluated, MISTYPED, TextOrder, Ty, Value, cast, json};

use crate::strings::StringFunction;

/// Digests include each variant's number, so add new ones at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Function {
    Cast {
        from: Ty,
        to: Ty,
    },
    /// An arithmetic operator and the type of its result, which decides what overflows.
    Arithmetic(Arithmetic, Ty),
    Negate(Ty),
    Absolute(Ty),
    BitAnd,
    BitOr,
    BitXor,
    Greatest(TextOrder),
    Least(TextOrder),
    /// The position of an enum's value among these labels. Enums are ordered by comparing these.
    Rank(Vec<String>),
    Lower(Casing),
    Upper(Casing),
    Length,
    Concatenate,
    StartsWith,
    Like {
        escape: Option<char>,
    },
    MakeArray,
    Subscript,
    Contains,
    Overlaps,
    ArrayConcatenate,
    /// `array_append`, or `array_prepend` if `in_front`. The arguments are the array and then the item.
    ArrayWith {
        in_front: bool,
    },
    Cardinality,
    Dimensions,
    ArrayLength,
    /// `->` if the second argument is text or an integer, and `#>` if it is an array.
    JsonGet,
    JsonToText,
    /// A text form of a jsonb value that is the same for values that are equal.
    JsonKey,
    JsonContains,
    /// `?`, `?|` or `?&`.
    JsonHas {
        all: bool,
    },
    /// `<<` or `>>`, and the type of its result, which decides which bits are lost.
    Shift {
        left: bool,
        ty: Ty,
    },
    /// The `justify_…` functions. They turn 24 hours into a day if `hours`, and 30 days into a month if
    /// `days`.
    Justify {
        hours: bool,
        days: bool,
    },
    String(StringFunction),
    /// The second argument is the number of decimal places to keep.
    Round(Rounding),
    /// `extract`, and the type of its argument.
    Extract(Field, Ty),
    /// `date_trunc`.
    Truncate(Field),
    /// `jsonb_typeof`.
    JsonType,
    JsonArrayLength,
    /// It fails if its argument, which says that a subquery has a second row, is true. Otherwise it is true.
    NoSecondRow,
}

impl Function {
    /// Every function pays for its arguments before it starts, and for its result. Those that can take more than a
    /// multiple of that pay the rest as they go.
    pub fn apply<'a>(&self, arguments: &mut [Value<'a>], allowance: &Allowance) -> Evaluated<Value<'a>> {
        allowance.spend(arguments.iter().map(|argument| self.steps(argument)).sum())?;
        let result = self.compute(arguments, allowance)?;
        allowance.spend(result.size()).map(|()| result)
    }

    fn steps(&self, argument: &Value<'_>) -> usize {
        match (self, argument) {
            (Function::Greatest(order) | Function::Least(order), _) => {
                argument.size() + order.steps(argument)
            }
            (Function::Rank(labels), _) => labels.len(),
            (Function::Lower(_) | Function::Upper(_), Value::Text(text)) if !text.is_ascii() => {
                8 * text.len()
            }
            (Function::String(StringFunction::Trim { .. }), _) => 8 * argument.size(),
            (Function::Arithmetic(..) | Function::Round(_), _) => 4 * argument.size(),
            (Function::JsonToText | Function::JsonArrayLength | Function::JsonHas { .. }, _) => {
                json::STEPS_PER_BYTE * argument.size()
            }
            _ => argument.size(),
        }
    }

    fn compute<'a>(&self, arguments: &mut [Value<'a>], allowance: &Allowance) -> Evaluated<Value<'a>> {
        let take = |value: &mut Value<'a>| std::mem::replace(value, Value::Null);
        let array = |value: &mut Value<'a>| {
            if let Value::Array(array) = take(value) { *array } else { Array::default() }
        };
        let extreme = |values: &[Value<'a>], side: Ordering, order: &TextOrder| {
            values.iter().try_for_each(|value| order.check_value(value))?;
            let known = values.iter().filter(|value| !value.is_null());
            let mut best: Option<&Value<'a>> = None;
            for next in known {
                allowance.spend(best.map_or(0, |best| order.steps(best)))?;
                best = best.filter(|best| next.compare_in(best, order) != side).or(Some(next));
            }
            Ok(best.cloned().unwrap_or(Value::Null))
        };
        let array = match (self, arguments) {
            (Function::Cast { from, to }, [value]) => return cast::apply(take(value), from, to, allowance),
            (Function::String(function), arguments) => return function.apply(arguments, allowance),
            (Function::Greatest(order), values) => return extreme(values, Ordering::Greater, order),
            (Function::Least(order), values) => return extreme(values, Ordering::Less, order),
            (Function::MakeArray, items) => Array::list(1, items.iter_mut().map(take).collect()),
            (Function::ArrayConcatenate, [Value::Null, Value::Null]) => return Ok(Value::Null),
            (Function::ArrayConcatenate, [a, b]) => array(a).concatenate(array(b))?,
            (Function::ArrayWith { in_front }, [list, item]) => array(list).with(take(item), *in_front)?,
            (_, arguments) if arguments.iter().any(Value::is_null) => return Ok(Value::Null),
            (_, arguments) => return self.apply_to_known(arguments, allowance),
        };
        Ok(Value::Array(Box::new(array)))
    }

    fn apply_to_known<'a>(&self, arguments: &[Value<'a>], allowance: &Allowance) -> Evaluated<Value<'a>> {
        use Value::{Bool, Int, Text};
        let count = |count: Option<usize>| count.map_or(Value::Null, |count| Int(count as i64));
        let text = |text: Option<String>| text.map_or(Value::Null, |text| Text(text.into()));
        Ok(match (self, arguments) {
            (Function::Arithmetic(operator, ty), [a, b]) => operator.apply(ty, a, b)?,
            (Function::Negate(ty), [value]) => arithmetic::negate(ty, value)?,
            (Function::Absolute(ty), [value]) => arithmetic::absolute(ty, value)?,
            (Function::NoSecondRow, [Bool(false)]) => Bool(true),
            (Function::NoSecondRow, [Bool(true)]) => return Err(crate::SECOND_ROW),
            (Function::BitAnd, [Int(a), Int(b)]) => Int(a & b),
            (Function::BitOr, [Int(a), Int(b)]) => Int(a | b),
            (Function::BitXor, [Int(a), Int(b)]) => Int(a ^ b),
            (Function::Shift { left, ty }, [Int(value), Int(places)]) => {
                arithmetic::shift(ty, *value, *places, *left)?
            }
            (Function::Justify { hours, days }, [Value::Interval(interval)]) => {
                Value::Interval(interval.justified(*hours, *days)?)
            }
            (Function::Round(rounding), [Value::Float(value), _]) => Value::Float(rounding.of_float(*value)),
            (Function::Round(rounding), [Value::Numeric(value), Int(places)]) => {
                Value::Numeric(numeric::round_to(value, *places, *rounding)?.into())
            }
            (Function::Extract(field, ty), [Value::Micros(instant)]) => field.extract(ty, *instant)?,
            (Function::Truncate(field), [Value::Micros(instant)]) => Value::Micros(field.truncate(*instant)?),
            (Function::Rank(labels), [Text(label)]) => {
                let rank = labels.iter().position(|other| other == label);
                Int(rank.ok_or(EvalError("the enum has a label that the plan does not know"))? as i64)
            }
            (Function::Lower(casing), [Text(value)]) => Text(casing.lower(value)?.into()),
            (Function::Upper(casing), [Text(value)]) => Text(casing.upper(value)?.into()),
            (Function::Length, [Text(value)]) => count(Some(value.chars().count())),
            (Function::Concatenate, [Text(a), Text(b)]) => Text(format!("{a}{b}").into()),
            (Function::StartsWith, [Text(value), Text(prefix)]) => Bool(value.starts_with(&**prefix)),
            (Function::Like { escape }, [Text(value), Text(pattern)]) => {
                Bool(text::like(value, pattern, *escape, allowance)?)
            }
            (Function::Subscript, [Value::Array(array), subscripts @ ..]) => {
                array.get(subscripts).cloned().unwrap_or(Value::Null)
            }
            (Function::Contains | Function::Overlaps, [Value::Array(a), Value::Array(b)]) => {
                allowance.spend(Allowance::ITEM * (a.items.len() + b.items.len()))?;
                let mut found = a.has_each(b);
                Bool(if *self == Function::Contains { found.all(|has| has) } else { found.any(|has| has) })
            }
            (Function::Cardinality, [Value::Array(array)]) => count(Some(array.items.len())),
            (Function::Dimensions, [Value::Array(array)]) => {
                count(Some(array.dimensions.len()).filter(|it| *it > 0))
            }
            (Function::ArrayLength, [Value::Array(array), Int(number)]) => {
                count((1..).zip(&array.dimensions).find(|(it, _)| it == number).map(|(_, it)| it.length))
            }
            (Function::JsonGet, [Text(value), place]) => {
                text(json_get(value, place, allowance)?.map(String::from))
            }
            (Function::JsonToText, [Text(value)]) => text(json::to_text(value)?),
            (Function::JsonType, [Text(value)]) => Text(json::type_name(value).into()),
            (Function::JsonArrayLength, [Text(value)]) => count(Some(json::array_length(value)?)),
            (Function::JsonKey, [Text(value)]) => {
                Text(json::normalise(value, json::Numbers::Trimmed, allowance)?.into())
            }
            (Function::JsonContains, [Text(whole), Text(part)]) => {
                Bool(json::contains(whole, part, allowance)?)
            }
            (Function::JsonHas { .. }, [Text(value), Text(name)]) => Bool(json::has(value, name)?),
            (Function::JsonHas { all }, [Text(value), Value::Array(names)]) => {
                allowance.spend(json::STEPS_PER_BYTE * value.len())?;
                let present = BTreeSet::from_iter(json::names(value));
                let mut names = names.items.iter().filter_map(|name| name.print(&Ty::Text));
                let has = |name: Cow<'_, str>| present.contains(&*name);
                Bool(if *all { names.all(has) } else { names.any(has) })
            }
            _ => return Err(MISTYPED),
        })
    }
}

fn json_get<'a>(value: &'a str, place: &Value<'_>, allowance: &Allowance) -> Evaluated<Option<&'a str>> {
    let paid = |value: &'a str| allowance.spend(json::STEPS_PER_BYTE * value.len()).map(|()| value);
    match place {
        Value::Text(name) => json::field(paid(value)?, name),
        Value::Int(place) => json::item(paid(value)?, *place),
        Value::Array(path) => path.items.iter().try_fold(Some(value), |value, step| match (value, step) {
            (Some(value), Value::Text(step)) => json::step(paid(value)?, step),
            _ => Ok(None),
        }),
        _ => Err(MISTYPED),
    }
}
