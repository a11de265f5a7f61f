//! `numeric`. It stays text, which is enough to compare, and becomes a big integer only for arithmetic.

use std::cmp::Ordering;

use num_bigint::{BigInt, BigUint, Sign};
use serde::{Deserialize, Serialize};

use super::arithmetic::Arithmetic;
use super::{Allowance, DIVISION_BY_ZERO, Evaluated, INVALID};
use crate::EvalError;

/// The most digits that arithmetic accepts. With Postgres's 131,072, a hostile filter could take seconds for
/// each row.
const MAX_LENGTH: usize = 2000;
/// The largest exponent in a constant. It is enough for every float, and keeps a short constant from becoming
/// a huge one.
const MAX_EXPONENT: i32 = 400;
pub(crate) const STEPS_PER_DIGIT: usize = 16;
const TOO_LONG: EvalError =
    EvalError("numbers of over 2,000 digits or with an exponent over 400 are not supported");

pub fn input(text: &str, allowance: &Allowance) -> Evaluated<String> {
    let (negative, unsigned) = match text.strip_prefix('-') {
        Some(unsigned) => (true, unsigned),
        None => (false, text.strip_prefix('+').unwrap_or(text)),
    };
    if text.eq_ignore_ascii_case("nan") {
        return Ok("NaN".into());
    }
    if unsigned.eq_ignore_ascii_case("inf") || unsigned.eq_ignore_ascii_case("infinity") {
        return Ok(if negative { "-Infinity" } else { "Infinity" }.into());
    }
    let (digits, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let exponent: i32 = exponent.parse().map_err(|_| INVALID)?;
    if !(-MAX_EXPONENT..=MAX_EXPONENT).contains(&exponent) {
        return Err(TOO_LONG);
    }
    let Decimal { units, scale } = Decimal::unsigned(digits)?;
    allowance
        .spend(4 * Allowance::ITEM + STEPS_PER_DIGIT * (digits.len() + exponent.unsigned_abs() as usize))?;
    let units = if negative { -units } else { units };
    Ok(Decimal { units, scale: scale - exponent }.print())
}

pub fn compare(a: &str, b: &str) -> Ordering {
    fn class(text: &str) -> u8 {
        match text {
            "-Infinity" => 0,
            "Infinity" => 3,
            "NaN" => 4,
            _ => 2 - u8::from(text.starts_with('-')),
        }
    }
    fn magnitude(text: &str) -> (usize, &str, &str) {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        (whole.len(), whole, fraction.trim_end_matches('0'))
    }
    class(a).cmp(&class(b)).then_with(|| {
        let order = magnitude(a).cmp(&magnitude(b));
        if a.starts_with('-') { order.reverse() } else { order }
    })
}

/// Prints `units` times ten to the power of minus `scale`.
pub fn from_units(units: BigInt, scale: i32) -> String {
    Decimal { units, scale }.print()
}

pub fn negate(text: &str) -> String {
    match text.strip_prefix('-') {
        Some(positive) => positive.into(),
        None if text == "NaN" || compare(text, "0").is_eq() => text.into(),
        None => format!("-{text}"),
    }
}

/// Rounds to the nearest integer, with halves away from zero.
pub fn round(text: &str) -> Option<i128> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let away = if text.starts_with('-') { -1 } else { 1 };
    whole.parse::<i128>().ok()?.checked_add(if fraction >= "5" { away } else { 0 })
}

/// Which of `floor`, `ceil`, `round` and `trunc` is meant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rounding {
    Down,
    Up,
    /// A half goes away from zero in a `numeric`, and to the even neighbour in a float.
    Nearest,
    TowardZero,
}

impl Rounding {
    pub fn of_float(self, value: f64) -> f64 {
        match self {
            Rounding::Down => value.floor(),
            Rounding::Up => value.ceil(),
            Rounding::Nearest => value.round_ties_even(),
            Rounding::TowardZero => value.trunc(),
        }
    }
}

/// Rounds to a number of decimal places, which may be negative.
pub fn round_to(text: &str, places: i64, rounding: Rounding) -> Evaluated<String> {
    if special(text).is_some() {
        return Ok(text.into());
    }
    let scale =
        i32::try_from(places).ok().filter(|it| it.unsigned_abs() <= MAX_EXPONENT as u32).ok_or(TOO_LONG)?;
    let value = Decimal::read(text)?;
    let finer = value.scale.max(scale);
    let (units, step) = (value.at(finer), Decimal { units: 1.into(), scale }.at(finer));
    let rest = &units % &step;
    let adjustment = match (rounding, rest.sign()) {
        (Rounding::Down, Sign::Minus) => (-1).into(),
        (Rounding::Up, Sign::Plus) => 1.into(),
        (Rounding::Nearest, _) => rest * 2 / &step,
        _ => BigInt::ZERO,
    };
    Ok(Decimal { units: units / step + adjustment, scale }.print())
}

pub fn apply(operator: Arithmetic, a: &str, b: &str) -> Evaluated<String> {
    let divides = matches!(operator, Arithmetic::Divide | Arithmetic::Modulo);
    if divides && a != "NaN" && compare(b, "0").is_eq() {
        return Err(DIVISION_BY_ZERO);
    }
    if special(a).is_some() || special(b).is_some() {
        return Ok(apply_to_special(operator, a, b));
    }
    let (a, b) = (Decimal::read(a)?, Decimal::read(b)?);
    let scale = a.scale.max(b.scale);
    let result = match operator {
        Arithmetic::Add => Decimal { units: a.at(scale) + b.at(scale), scale },
        Arithmetic::Subtract => Decimal { units: a.at(scale) - b.at(scale), scale },
        Arithmetic::Modulo => Decimal { units: a.at(scale) % b.at(scale), scale },
        Arithmetic::Multiply => Decimal { units: a.units * b.units, scale: a.scale + b.scale },
        Arithmetic::Divide => a.divide(&b),
    };
    Ok(result.print())
}

fn special(text: &str) -> Option<f64> {
    text.ends_with(['N', 'y']).then(|| text.parse().ok())?
}

/// Computes with NaN or an infinity. Only the sign of the other operand matters, and floats follow the same
/// rules.
fn apply_to_special(operator: Arithmetic, a: &str, b: &str) -> String {
    let float = |text| special(text).unwrap_or_else(|| f64::from(compare(text, "0") as i8));
    match operator.on_floats(float(a), float(b)) {
        result if result.is_nan() => "NaN",
        f64::INFINITY => "Infinity",
        f64::NEG_INFINITY => "-Infinity",
        _ if operator == Arithmetic::Modulo => a,
        _ => "0",
    }
    .into()
}

/// `units` times ten to the power of minus `scale`.
struct Decimal {
    units: BigInt,
    scale: i32,
}

impl Decimal {
    fn read(text: &str) -> Evaluated<Decimal> {
        let Decimal { units, scale } = Decimal::unsigned(text.trim_start_matches('-'))?;
        Ok(Decimal { units: if text.starts_with('-') { -units } else { units }, scale })
    }

    fn unsigned(text: &str) -> Evaluated<Decimal> {
        if text.len() > MAX_LENGTH {
            return Err(TOO_LONG);
        }
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let digits = [whole, fraction].concat();
        if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(INVALID);
        }
        Ok(Decimal { units: digits.parse().map_err(|_| INVALID)?, scale: fraction.len() as i32 })
    }

    /// Returns the value in units of ten to the power of minus `scale`, which must be at least its own scale.
    fn at(&self, scale: i32) -> BigInt {
        &self.units * BigInt::from(10).pow((scale - self.scale).unsigned_abs())
    }

    fn print(&self) -> String {
        let scale = self.scale.max(0);
        let units = self.at(scale);
        let mut text = format!("{:0>width$}", units.magnitude(), width = scale as usize + 1);
        if scale > 0 {
            text.insert(text.len() - scale as usize, '.');
        }
        if units.sign() == Sign::Minus {
            text.insert(0, '-');
        }
        text
    }

    /// Postgres keeps digits in base 10,000. This is the place and the value of the first that is not zero.
    fn leading_digit(&self) -> (i32, u32) {
        if *self.units.magnitude() == BigUint::ZERO {
            return (0, 0);
        }
        let digits = self.units.magnitude().to_string();
        let place = digits.len() as i32 - 1 - self.scale;
        let leading = digits.bytes().chain([b'0'; 3]).take(place.rem_euclid(4) as usize + 1);
        (place.div_euclid(4), leading.fold(0, |value, digit| value * 10 + u32::from(digit - b'0')))
    }

    /// Divides to about 16 significant digits. The scale is estimated from the leading digits, as Postgres
    /// does.
    fn divide(&self, divisor: &Decimal) -> Decimal {
        let (a, b) = (self.leading_digit(), divisor.leading_digit());
        let place = a.0 - b.0 - i32::from(a.1 <= b.1);
        let scale = (16 - place * 4).max(self.scale).max(divisor.scale).clamp(0, 1000);
        let common = self.scale.max(divisor.scale);
        let tenths = self.at(common + scale + 1) / divisor.at(common);
        let half = if tenths.sign() == Sign::Minus { -5 } else { 5 };
        Decimal { units: (tenths + half) / 10, scale }
    }
}
