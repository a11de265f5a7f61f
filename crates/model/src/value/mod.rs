//! Values: read from Postgres's text, compared as it compares them, and printed as it prints them.

mod allowance;
pub mod arithmetic;
pub mod array;
pub mod cast;
pub mod interval;
pub mod json;
mod long_text;
pub mod numeric;
mod odd_text;
pub mod printed;
pub mod text;
mod text_order;
pub mod time;
mod ty;

use std::borrow::Cow;
use std::cmp::Ordering;

use crate::Key;
pub use allowance::{Allowance, TOO_MUCH_WORK};
use array::Array;
use interval::Interval;
pub(crate) use long_text::{LongText, TOO_LONG};
pub(crate) use text_order::TOO_COSTLY;
pub use text_order::{Collator, TextOrder};
pub use ty::Ty;

use crate::EvalError;

pub type Evaluated<T> = Result<T, EvalError>;

pub const INVALID: EvalError = EvalError("invalid or unsupported input syntax");
/// Unlike [`INVALID`], it is never a form that only Postgres can read.
const BAD_SYNTAX: EvalError = EvalError("invalid input syntax");
pub const OUT_OF_RANGE: EvalError = EvalError("value out of range");
pub const DIVISION_BY_ZERO: EvalError = EvalError("division by zero");
pub const NEGATIVE_LENGTH: EvalError = EvalError("negative substring length not allowed");
pub const FIELD_ZERO: EvalError = EvalError("field position must not be zero");
/// Binding makes this impossible. It is an error and not a panic, so that a bug would cost only one query.
pub const MISTYPED: EvalError = EvalError("a value does not have the type that was planned");

/// One SQL value. It borrows from the row where it can, so that comparing does not allocate.
#[derive(Clone, Debug)]
pub enum Value<'a> {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    /// A `numeric`, in the text that Postgres prints for it.
    Numeric(Cow<'a, str>),
    /// Text, with `char(n)` stripped of its padding. A uuid, an enum's label and jsonb are also held as their
    /// text.
    Text(Cow<'a, str>),
    /// Microseconds since 1970 in UTC for a date or timestamp, and since midnight for a time.
    Micros(i128),
    Interval(Interval),
    Array(Box<Array<'a>>),
}

impl<'a> Value<'a> {
    /// Reads what Postgres, or [`Value::print`], printed.
    pub fn read(ty: &Ty, text: &'a str) -> Evaluated<Value<'a>> {
        Ok(match ty {
            Ty::Bool => Value::Bool(text == "t"),
            Ty::Int2 | Ty::Int4 | Ty::Int8 => Value::Int(text.parse().map_err(|_| INVALID)?),
            Ty::Numeric => Value::Numeric(text.into()),
            Ty::Float4 => Value::Float(text.parse::<f32>().map_err(|_| INVALID)?.into()),
            Ty::Float8 => Value::Float(text.parse().map_err(|_| INVALID)?),
            Ty::Char => Value::Text(text.trim_end_matches(' ').into()),
            Ty::Date | Ty::Timestamp | Ty::Timestamptz => Value::Micros(time::parse_instant(ty, text)?),
            Ty::Time => Value::Micros(time::parse_time(text)?),
            Ty::Interval => Value::Interval(Interval::parse(text)?),
            Ty::Array(element) => Array::parse(text, |text| Value::read(element, text).map(Value::owned))?,
            _ => Value::Text(text.into()),
        })
    }

    /// Reads what a person wrote, as the type's input function does.
    pub fn input(ty: &Ty, text: &str, allowance: &Allowance) -> Evaluated<Value<'static>> {
        allowance.spend(Allowance::ITEM + text.len())?;
        let trimmed = text.trim_ascii();
        let of_number =
            |error| if error == INVALID && !may_be_a_rare_number(trimmed) { BAD_SYNTAX } else { error };
        Ok(match ty {
            Ty::Bool => Value::Bool(input_bool(trimmed)?),
            Ty::Int2 | Ty::Int4 | Ty::Int8 => {
                cast::integer(ty, trimmed.parse().map_err(|_| of_number(INVALID))?)?
            }
            Ty::Numeric => Value::Numeric(numeric::input(trimmed, allowance).map_err(of_number)?.into()),
            Ty::Float4 | Ty::Float8 => input_float(ty, trimmed).map_err(of_number)?,
            Ty::Uuid => Value::Text(input_uuid(text).ok_or(BAD_SYNTAX)?.into()),
            Ty::Jsonb => Value::Text(json::normalise(text, json::Numbers::AsWritten, allowance)?.into()),
            Ty::Enum(ty) if !ty.labels.iter().any(|label| label == text) => {
                return Err(EvalError("the enum has no such label"));
            }
            Ty::Array(element) => Array::parse(text, |text| Value::input(element, text, allowance))?,
            Ty::Opaque(_) => return Err(EvalError("the type is not supported in filters")),
            _ => Value::read(ty, text)?.owned(),
        })
    }

    /// Prints the value, or returns `None` for NULL. [`Value::read`] can always read the text back. It is the
    /// same as Postgres's only if [`Ty::prints_exactly`].
    pub fn print(&self, ty: &Ty) -> Option<Cow<'_, str>> {
        Some(match self {
            Value::Null => return None,
            Value::Bool(value) => if *value { "t" } else { "f" }.into(),
            Value::Int(value) => value.to_string().into(),
            Value::Float(value) => format!("{value:e}").into(),
            Value::Numeric(text) | Value::Text(text) => Cow::Borrowed(&**text),
            Value::Micros(micros) => time::print(ty, *micros).into(),
            Value::Interval(interval) => interval.to_string().into(),
            Value::Array(array) => array.print(ty.element()).into(),
        })
    }

    /// Returns the key that a column of type `ty` has when it holds this value.
    pub fn key(&self, ty: &Ty) -> Key {
        let form = ty.key_form().unwrap_or(crate::KeyForm::Verbatim);
        Key::new([self.print(ty).as_ref().map(|text| form.canonical(text.as_bytes()))])
    }

    /// The steps that it takes to copy the value or to walk through it. Those of a `numeric` cover arithmetic.
    pub fn size(&self) -> usize {
        match self {
            Value::Text(text) => text.len(),
            Value::Numeric(text) => numeric::STEPS_PER_DIGIT * text.len(),
            Value::Array(array) => array.items.iter().map(|item| 4 + item.size()).sum(),
            _ => 0,
        }
    }

    pub fn into_text(self) -> Option<String> {
        if let Value::Text(text) = self { Some(text.into_owned()) } else { None }
    }

    pub fn is_null(&self) -> bool {
        matches!(self, Value::Null)
    }

    /// Returns a boolean's truth, or `None` for NULL, which is SQL's unknown.
    pub fn truth(&self) -> Option<bool> {
        if let Value::Bool(value) = self { Some(*value) } else { None }
    }

    /// The order of two values of one type, with NULL last. Text is in the order of its bytes.
    pub fn compare(&self, other: &Value<'_>) -> Ordering {
        self.compare_in(other, &TextOrder::default())
    }

    /// The same with text in the given order, in arrays too.
    pub fn compare_in(&self, other: &Value<'_>, order: &TextOrder) -> Ordering {
        match (self, other) {
            (Value::Bool(a), Value::Bool(b)) => a.cmp(b),
            (Value::Int(a), Value::Int(b)) => a.cmp(b),
            // NaN equals itself and is above every number.
            (Value::Float(a), Value::Float(b)) => a.partial_cmp(b).unwrap_or(a.is_nan().cmp(&b.is_nan())),
            (Value::Numeric(a), Value::Numeric(b)) => numeric::compare(a, b),
            (Value::Text(a), Value::Text(b)) => order.compare(a, b),
            (Value::Micros(a), Value::Micros(b)) => a.cmp(b),
            (Value::Interval(a), Value::Interval(b)) => a.span().cmp(&b.span()),
            (Value::Array(a), Value::Array(b)) => a.compare_in(b, order),
            _ => self.is_null().cmp(&other.is_null()),
        }
    }

    pub fn owned(self) -> Value<'static> {
        match self {
            Value::Null => Value::Null,
            Value::Bool(value) => Value::Bool(value),
            Value::Int(value) => Value::Int(value),
            Value::Float(value) => Value::Float(value),
            Value::Numeric(text) => Value::Numeric(text.into_owned().into()),
            Value::Text(text) => Value::Text(text.into_owned().into()),
            Value::Micros(micros) => Value::Micros(micros),
            Value::Interval(interval) => Value::Interval(interval),
            Value::Array(array) => {
                let items = array.items.into_iter().map(Value::owned).collect();
                Value::Array(Box::new(Array { dimensions: array.dimensions, items }))
            }
        }
    }
}

impl EvalError {
    /// Whether the expression has no value in Postgres either. Any other error may be a limit of the engine's.
    pub fn is_certain(&self) -> bool {
        [BAD_SYNTAX, DIVISION_BY_ZERO, cast::INTEGER_OUT_OF_RANGE, cast::OTHER_JSON_TYPE].contains(self)
            || [NEGATIVE_LENGTH, FIELD_ZERO, json::NOT_AN_ARRAY].contains(self)
    }
}

impl From<Option<bool>> for Value<'_> {
    fn from(truth: Option<bool>) -> Self {
        truth.map_or(Value::Null, Value::Bool)
    }
}

fn input_bool(text: &str) -> Evaluated<bool> {
    let text = text.to_ascii_lowercase();
    let starts = |words: [&str; 4]| words.iter().any(|word| word.starts_with(&text));
    match (starts(["true", "yes", "on", "1"]), starts(["false", "no", "off", "0"])) {
        (yes, no) if yes != no => Ok(yes),
        _ => Err(BAD_SYNTAX),
    }
}

/// Some versions of Postgres read `0xff`, `1_000`, `1e 5` or `nan(1)` as numbers, and skip a vertical tab.
fn may_be_a_rare_number(text: &str) -> bool {
    let text = text.trim_start_matches(['+', '-']).to_ascii_lowercase();
    let starts_as_one = text.starts_with(|it: char| it.is_ascii_digit() || it == '.');
    ["0x", "0o", "0b", "nan"].iter().any(|prefix| text.starts_with(prefix))
        || starts_as_one
            && text.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || "_.e+-".contains(it))
            && text.contains(['_', 'e'])
        || text.contains('\x0b')
}

fn input_float(ty: &Ty, text: &str) -> Evaluated<Value<'static>> {
    let Value::Float(value) = Value::read(ty, text)? else { return Err(MISTYPED) };
    let digits = text.split(['e', 'E']).next().unwrap_or_default();
    let is_nonzero_number = digits.bytes().any(|byte| matches!(byte, b'1'..=b'9'));
    if is_nonzero_number && (value == 0.0 || value.is_infinite()) {
        return Err(OUT_OF_RANGE);
    }
    Ok(Value::Float(value))
}

/// Parses a uuid. As in Postgres, braces are optional, and a hyphen may follow any group of four digits.
fn input_uuid(text: &str) -> Option<String> {
    let text = text.strip_prefix('{').and_then(|text| text.strip_suffix('}')).unwrap_or(text);
    let is_group = |group: &str| {
        !group.is_empty()
            && group.len().is_multiple_of(4)
            && group.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    let hex = text.replace('-', "").to_ascii_lowercase();
    (hex.len() == 32 && text.split('-').all(is_group))
        .then(|| [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-"))
}
