//! Casts text from a row, where anybody may have written anything.
//!
//! A named shape hides a row on which its filter [certainly](crate::EvalError::is_certain) fails. Any other error is a 400,
//! which shows that the row exists. So where [`Value::input`] fails, this finds the value that Postgres would, or
//! establishes that it has none. The first error stays if it can do neither.

use num_bigint::BigUint;

use super::array::Array;
use super::time::{Scanner, days_in};
use super::{Allowance, BAD_SYNTAX, Evaluated, OUT_OF_RANGE, Ty, Value, json};

/// A longer number in another base has over 2,000 decimal digits, and converting it takes quadratic time.
const MAX_RADIX_DIGITS: usize = 1000;
/// Postgres reads these as a date, a time or an interval, though they have no digit.
const TIME_WORDS: [&str; 7] = ["infinity", "epoch", "now", "today", "tomorrow", "yesterday", "allballs"];

pub fn cast(ty: &Ty, text: &str, allowance: &Allowance) -> Evaluated<Value<'static>> {
    let error = match Value::input(ty, text, allowance) {
        Ok(value) => return Ok(value),
        Err(error) => error,
    };
    allowance.spend(Allowance::ITEM + 4 * text.len())?;
    let trimmed = text.trim_matches(is_space);
    match ty {
        Ty::Bool => Value::input(ty, trimmed, allowance),
        _ if ty.is_number() => number(ty, &trimmed.to_ascii_lowercase(), allowance),
        // The library also fails on keys that it has reserved, which begin with `$`. An underscore is valid in the same places.
        Ty::Jsonb if error == json::MALFORMED => {
            let unreserved = text.replace('$', "_").replace(r"\u0024", r"\u005f");
            let fails_too = Value::input(ty, &unreserved, allowance).is_err_and(|it| it == error);
            Err(if fails_too { BAD_SYNTAX } else { error })
        }
        Ty::Array(element) if trimmed.starts_with(['{', '[']) => {
            Array::parse(trimmed, |item| cast(element, item, allowance))
        }
        Ty::Array(_) => Err(BAD_SYNTAX),
        Ty::Date | Ty::Timestamp | Ty::Timestamptz if is_impossible_date(trimmed) => Err(BAD_SYNTAX),
        Ty::Date | Ty::Timestamp | Ty::Timestamptz | Ty::Time | Ty::Interval if names_no_time(trimmed) => {
            Err(BAD_SYNTAX)
        }
        _ => Err(error),
    }
}

/// C's `isspace`, which has the vertical tab.
fn is_space(character: char) -> bool {
    character.is_ascii_whitespace() || character == '\x0b'
}

/// Reads the forms that Postgres 16 added, such as `0xff` and `1_000`. The text is trimmed and in lower case.
fn number(ty: &Ty, text: &str, allowance: &Allowance) -> Evaluated<Value<'static>> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let sign = &text[..text.len() - unsigned.len()];
    let prefixed = [("0x", 16), ("0o", 8), ("0b", 2)]
        .into_iter()
        .find_map(|(prefix, radix)| Some((unsigned.strip_prefix(prefix)?, radix)));
    let plain = match prefixed {
        // The C library reads a float. It knows neither underscores nor the other bases.
        _ if ty.is_float() && text.contains('_') && !unsigned.starts_with("nan(") => return Err(BAD_SYNTAX),
        Some((_, ..16)) if ty.is_float() => return Err(BAD_SYNTAX),
        Some((digits, _))
            if digits.len() > MAX_RADIX_DIGITS || ty.is_float() && digits.contains(['.', 'p']) =>
        {
            text.into()
        }
        Some((digits, radix)) => {
            let digits = without_underscores(&format!("0{digits}"), radix).filter(|it| it.len() > 1);
            allowance.spend(digits.as_ref().map_or(0, |it| it.len() * it.len() / 16))?;
            let digits = digits.filter(|it| it.chars().all(|digit| digit.is_digit(radix)));
            let value = digits.and_then(|it| BigUint::parse_bytes(it.as_bytes(), radix));
            format!("{sign}{}", value.ok_or(BAD_SYNTAX)?)
        }
        None if ty.is_float() => text.into(),
        None => {
            let has_mantissa = |it: &String| it.split('e').next().is_some_and(|it| it.parse::<f64>().is_ok());
            without_underscores(text, 10).filter(has_mantissa).ok_or(BAD_SYNTAX)?
        }
    };
    // Only Postgres 15 reads `1e 5`. A float in hexadecimal, and `nan(1)`, depend on its C library.
    let may_have_value = match ty {
        _ if plain.contains(['x', 'o', 'b']) && prefixed.is_some() => true,
        Ty::Numeric => plain
            .split_once('e')
            .is_some_and(|(_, it)| it.trim_start_matches(is_space).parse::<i64>().is_ok()),
        _ => ty.is_float() && unsigned.starts_with("nan("),
    };
    Value::input(ty, &plain, allowance).map_err(|error| match error {
        _ if may_have_value => error,
        super::INVALID | OUT_OF_RANGE => BAD_SYNTAX,
        _ => error,
    })
}

/// It is `None` unless each underscore is between two digits.
fn without_underscores(text: &str, radix: u32) -> Option<String> {
    let is_digit = |character: char| character.is_digit(radix);
    let mut places = text.match_indices('_').map(|(place, _)| place);
    let are_inside = places.all(|at| text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit));
    are_inside.then(|| text.replace('_', ""))
}

/// Whether it begins with a date such as `0000-00-00` or `2023-02-29`. With the year first, `DateStyle` does not matter.
fn is_impossible_date(text: &str) -> bool {
    let mut scanner = Scanner(text);
    let mut part = |digits, mark| scanner.number(digits, digits).filter(|_| scanner.eat(mark));
    let (Some(year), Some(month), Some(day)) = (part(4, "-"), part(2, "-"), part(2, "")) else {
        return false;
    };
    // Other years are leap years before Christ.
    let is_plain =
        scanner.0.is_empty() || scanner.0.starts_with([' ', 'T']) && !scanner.0.contains(['b', 'B']);
    is_plain && (year == 0 || !(1..=12).contains(&month) || !(1..=days_in(year, month)).contains(&day))
}

/// Whether it has nothing that could give a time a value. Postgres takes a lone point for zero, and `PT` for an interval.
fn names_no_time(text: &str) -> bool {
    let lower = text.to_ascii_lowercase();
    !text.contains(|character: char| character.is_ascii_digit() || character == '.')
        && !TIME_WORDS.iter().any(|word| lower.contains(word))
        && !["PT", "P-"].iter().any(|start| text.starts_with(start))
}
