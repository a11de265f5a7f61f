//! Conversions between types.

use super::array::Array;
use super::time::{self, DAY};
use super::{Allowance, Evaluated, MISTYPED, OUT_OF_RANGE, Ty, Value, numeric, odd_text};
use crate::EvalError;

pub(super) const INTEGER_OUT_OF_RANGE: EvalError = EvalError("integer out of range");
pub(super) const OTHER_JSON_TYPE: EvalError = EvalError("the jsonb value cannot be cast to that type");

/// Whether [`apply`] does what Postgres would for every value.
pub fn is_supported(from: &Ty, to: &Ty) -> bool {
    match (from, to) {
        (Ty::Array(from), Ty::Array(to)) => is_supported(from, to),
        (Ty::Bool, Ty::Int4) | (Ty::Int4, Ty::Bool) | (Ty::Timestamp | Ty::Timestamptz, Ty::Time) => true,
        (Ty::Jsonb, to) if to.is_number() || *to == Ty::Bool => true,
        (Ty::Opaque(name), Ty::Jsonb) => name == "json",
        // The padding of a `char(n)` has been stripped, and Postgres would see it when it parses another
        // type.
        (Ty::Char, to) => to.is_text(),
        // Casting text to an enum would need its current labels, but a plan stays in use when one is added.
        (from, to) if from.is_text() => !matches!(to.element(), Ty::Opaque(_) | Ty::Enum(_)),
        (from, to) if to.is_text() => from.prints_exactly() || *from == Ty::Jsonb,
        (from, to) => from == to || (!from.is_array() && from.common(to).is_some()),
    }
}

pub fn apply<'a>(value: Value<'a>, from: &Ty, to: &Ty, allowance: &Allowance) -> Evaluated<Value<'a>> {
    match value {
        Value::Null => Ok(Value::Null),
        value if from == to => Ok(value),
        Value::Array(array) => {
            allowance.spend(Allowance::ITEM * array.items.len())?;
            let items =
                array.items.into_iter().map(|item| apply(item, from.element(), to.element(), allowance));
            Ok(Value::Array(Box::new(Array {
                dimensions: array.dimensions,
                items: items.collect::<Evaluated<_>>()?,
            })))
        }
        Value::Text(text) if matches!(to, Ty::Text | Ty::Varchar) => Ok(Value::Text(text)),
        Value::Text(text) if *from == Ty::Jsonb && !to.is_text() => from_json(&text, to, allowance),
        Value::Text(text) => odd_text::cast(to, &text, allowance),
        Value::Bool(value) if to.is_text() => Ok(Value::Text(if value { "true" } else { "false" }.into())),
        value if to.is_text() => Value::input(to, &value.print(from).ok_or(MISTYPED)?, allowance),
        Value::Bool(value) => Ok(Value::Int(value.into())),
        Value::Int(value) => match to {
            Ty::Bool => Ok(Value::Bool(value != 0)),
            Ty::Numeric => Ok(Value::Numeric(value.to_string().into())),
            Ty::Float4 => Ok(Value::Float((value as f32).into())),
            Ty::Float8 => Ok(Value::Float(value as f64)),
            _ => integer(to, value.into()),
        },
        Value::Numeric(text) if to.is_float() => Value::input(to, &text, allowance),
        Value::Numeric(text) => integer(to, numeric::round(&text).ok_or(INTEGER_OUT_OF_RANGE)?),
        Value::Float(value) => from_float(value, from, to, allowance),
        Value::Micros(micros) => match to {
            Ty::Time if time::is_infinite(micros) => Ok(Value::Null),
            Ty::Time => Ok(Value::Micros(micros.rem_euclid(DAY))),
            Ty::Date => time::add(to, micros, -micros.rem_euclid(DAY)).map(Value::Micros),
            _ => time::add(to, micros, 0).map(Value::Micros),
        },
        Value::Interval(_) => Err(MISTYPED),
    }
}

pub fn integer(ty: &Ty, value: i128) -> Evaluated<Value<'static>> {
    let fitted = match ty {
        Ty::Int2 => i16::try_from(value).map(i64::from),
        Ty::Int4 => i32::try_from(value).map(i64::from),
        _ => i64::try_from(value),
    };
    fitted.map(Value::Int).map_err(|_| INTEGER_OUT_OF_RANGE)
}

fn from_float(value: f64, from: &Ty, to: &Ty, allowance: &Allowance) -> Evaluated<Value<'static>> {
    match to {
        Ty::Float8 => Ok(Value::Float(value)),
        Ty::Float4 => {
            let narrow = f64::from(value as f32);
            let is_lost = narrow != value && (narrow == 0.0 || narrow.is_infinite());
            if is_lost { Err(OUT_OF_RANGE) } else { Ok(Value::Float(narrow)) }
        }
        Ty::Numeric => {
            // Postgres keeps only the digits that the float is sure of: 6 or 15.
            let text = format!("{value:.*e}", if *from == Ty::Float4 { 5 } else { 14 });
            match text.split_once('e') {
                Some((digits, exponent)) => {
                    Value::input(to, &format!("{}e{exponent}", digits.trim_end_matches('0')), allowance)
                }
                None => Value::input(to, &text, allowance),
            }
        }
        _ if value.is_nan() => Err(INTEGER_OUT_OF_RANGE),
        _ => integer(to, value.round_ties_even() as i128),
    }
}

fn from_json(text: &str, to: &Ty, allowance: &Allowance) -> Evaluated<Value<'static>> {
    let is_number = text.starts_with(|first: char| first == '-' || first.is_ascii_digit());
    match text {
        // Before version 18 this was an error.
        "null" => Ok(Value::Null),
        "true" | "false" if *to == Ty::Bool => Ok(Value::Bool(text == "true")),
        _ if is_number && to.is_number() => {
            apply(Value::Numeric(text.into()), &Ty::Numeric, to, allowance).map(Value::owned)
        }
        _ => Err(OTHER_JSON_TYPE),
    }
}
