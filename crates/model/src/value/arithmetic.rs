//! `+`, `-`, `*`, `/` and `%`, with Postgres's errors.

use serde::{Deserialize, Serialize};

use super::interval::Interval;
use super::time::{self, DAY};
use super::{DIVISION_BY_ZERO, Evaluated, MISTYPED, OUT_OF_RANGE, Ty, Value, cast, numeric};
use crate::EvalError;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
}

impl Arithmetic {
    /// Applies the operator. `ty` is the type of the result.
    pub fn apply(self, ty: &Ty, a: &Value<'_>, b: &Value<'_>) -> Evaluated<Value<'static>> {
        let sign = if self == Arithmetic::Subtract { -1 } else { 1 };
        let signed = |interval: &Interval| if sign < 0 { interval.negated() } else { Ok(*interval) };
        Ok(match (a, b) {
            (Value::Int(a), Value::Int(b)) => cast::integer(ty, self.on_integers((*a).into(), (*b).into())?)?,
            (Value::Float(a), Value::Float(b)) => Value::Float(self.on_floats_checked(ty, *a, *b)?),
            (Value::Numeric(a), Value::Numeric(b)) => Value::Numeric(numeric::apply(self, a, b)?.into()),
            (Value::Interval(a), Value::Interval(b)) => Value::Interval(a.plus(signed(b)?)?),
            (_, Value::Interval(b)) if *ty == Ty::Time && b.infinity() != 0 => return Err(OUT_OF_RANGE),
            (Value::Micros(a), Value::Interval(b)) if *ty == Ty::Time => {
                Value::Micros((a + sign * i128::from(b.micros)).rem_euclid(DAY))
            }
            (Value::Micros(a), Value::Interval(b)) => Value::Micros(time::add_interval(*a, signed(b)?)?),
            (Value::Micros(a), Value::Int(days)) => {
                Value::Micros(time::add(ty, *a, sign * DAY * i128::from(*days))?)
            }
            (Value::Micros(a), Value::Micros(b)) if self == Arithmetic::Add => {
                Value::Micros(time::add(ty, *a, *b)?)
            }
            (Value::Micros(a), Value::Micros(b)) => time::difference(ty, *a, *b)?,
            _ => return Err(MISTYPED),
        })
    }

    fn on_integers(self, a: i128, b: i128) -> Evaluated<i128> {
        match self {
            Arithmetic::Add => Ok(a + b),
            Arithmetic::Subtract => Ok(a - b),
            Arithmetic::Multiply => Ok(a * b),
            Arithmetic::Divide => a.checked_div(b).ok_or(DIVISION_BY_ZERO),
            Arithmetic::Modulo => a.checked_rem(b).ok_or(DIVISION_BY_ZERO),
        }
    }

    pub fn on_floats(self, a: f64, b: f64) -> f64 {
        match self {
            Arithmetic::Add => a + b,
            Arithmetic::Subtract => a - b,
            Arithmetic::Multiply => a * b,
            Arithmetic::Divide => a / b,
            Arithmetic::Modulo => a % b,
        }
    }

    fn on_floats_checked(self, ty: &Ty, a: f64, b: f64) -> Evaluated<f64> {
        if self == Arithmetic::Divide && b == 0.0 && !a.is_nan() {
            return Err(DIVISION_BY_ZERO);
        }
        // A double has over twice a float's digits, so rounding twice gives what rounding once would.
        let result = self.on_floats(a, b);
        let result = if *ty == Ty::Float4 { (result as f32).into() } else { result };
        let scales = matches!(self, Arithmetic::Multiply | Arithmetic::Divide);
        let underflows = scales && result == 0.0 && a != 0.0 && b != 0.0;
        if a.is_finite() && b.is_finite() && (underflows || result.is_infinite()) {
            return Err(OUT_OF_RANGE);
        }
        Ok(result)
    }
}

pub fn negate(ty: &Ty, value: &Value<'_>) -> Evaluated<Value<'static>> {
    match value {
        Value::Int(value) => cast::integer(ty, -i128::from(*value)),
        Value::Float(value) => Ok(Value::Float(-value)),
        Value::Numeric(text) => Ok(Value::Numeric(numeric::negate(text).into())),
        Value::Interval(interval) => interval.negated().map(Value::Interval),
        _ => Err(MISTYPED),
    }
}

pub fn absolute(ty: &Ty, value: &Value<'_>) -> Evaluated<Value<'static>> {
    match value {
        Value::Int(value) => cast::integer(ty, i128::from(*value).abs()),
        Value::Float(value) => Ok(Value::Float(value.abs())),
        Value::Numeric(text) => Ok(Value::Numeric(text.trim_start_matches('-').to_owned().into())),
        _ => Err(MISTYPED),
    }
}

/// Shifts an integer. Postgres leaves a shift by the width of a word or more to the processor, so that is
/// refused.
pub fn shift(ty: &Ty, value: i64, places: i64, left: bool) -> Evaluated<Value<'static>> {
    if !(0..if *ty == Ty::Int8 { 64 } else { 32 }).contains(&places) {
        return Err(EvalError("a shift by a negative number or by the whole word is not supported"));
    }
    let shifted = if left { value << places } else { value >> places };
    Ok(Value::Int(match ty {
        Ty::Int2 => (shifted as i16).into(),
        Ty::Int4 => (shifted as i32).into(),
        _ => shifted,
    }))
}
