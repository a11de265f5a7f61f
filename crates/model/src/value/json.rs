//! `jsonb`. Postgres prints it in one canonical way, so any part of a row's text is itself a value,
//! and only the levels that an operator touches are ever parsed.

use std::collections::BTreeMap;

use crate::KeyForm;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::{Allowance, Evaluated, numeric};
use crate::EvalError;

/// What it costs to find the parts of a value's outermost level.
pub const STEPS_PER_BYTE: usize = 4;
const MAX_DEPTH: usize = 64;
const TOO_DEEP: EvalError = EvalError("comparing jsonb that is nested over 64 deep is not supported");
pub(super) const MALFORMED: EvalError = EvalError("malformed JSON");
pub(super) const NOT_AN_ARRAY: EvalError =
    EvalError("cannot get the length of a jsonb value that is not an array");

/// The outermost level of a jsonb value. Whatever is nested stays text.
enum Json<'a> {
    Object(BTreeMap<String, &'a RawValue>),
    Array(Vec<&'a RawValue>),
    String(String),
    Number(&'a str),
    /// `true`, `false` or `null`.
    Word(&'a str),
}

fn parse<'a, T: Deserialize<'a>>(text: &'a str) -> Evaluated<T> {
    serde_json::from_str(text).map_err(|_| MALFORMED)
}

fn open(text: &str) -> Evaluated<Json<'_>> {
    Ok(match text.as_bytes().first() {
        Some(b'{') => Json::Object(parse(text)?),
        Some(b'[') => Json::Array(parse(text)?),
        Some(b'"') => Json::String(parse(text)?),
        Some(b't' | b'f' | b'n') => Json::Word(text),
        _ => Json::Number(text),
    })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Numbers {
    AsWritten,
    /// Numbers lose their trailing zeros, so that equal values have equal text.
    Trimmed,
}

/// Returns the text that Postgres would print for this JSON as jsonb.
pub fn normalise(text: &str, numbers: Numbers, allowance: &Allowance) -> Evaluated<String> {
    normalise_at(parse::<&RawValue>(text)?.get(), numbers, 0, allowance)
}

fn normalise_at(text: &str, numbers: Numbers, depth: usize, allowance: &Allowance) -> Evaluated<String> {
    if depth > MAX_DEPTH {
        return Err(TOO_DEEP);
    }
    allowance.spend(Allowance::ITEM + STEPS_PER_BYTE * text.len())?;
    let inner = |value: &RawValue| normalise_at(value.get(), numbers, depth + 1, allowance);
    let quote =
        |text: &str| serde_json::to_string(text).ok().filter(|_| !text.contains('\0')).ok_or(MALFORMED);
    Ok(match open(text)? {
        Json::Object(fields) => {
            let mut fields = Vec::from_iter(fields);
            fields.sort_by_key(|(name, _)| name.len());
            let fields =
                fields.iter().map(|(name, value)| Ok(format!("{}: {}", quote(name)?, inner(value)?)));
            format!("{{{}}}", fields.collect::<Evaluated<Vec<_>>>()?.join(", "))
        }
        Json::Array(items) => {
            format!("[{}]", items.into_iter().map(inner).collect::<Evaluated<Vec<_>>>()?.join(", "))
        }
        Json::String(text) => quote(&text)?,
        Json::Number(text) if numbers == Numbers::AsWritten => numeric::input(text, allowance)?,
        Json::Number(text) => text[..KeyForm::Numeric.canonical(text.as_bytes()).len()].into(),
        Json::Word(text) => text.into(),
    })
}

/// Evaluates `-> 'name'`.
pub fn field<'a>(text: &'a str, name: &str) -> Evaluated<Option<&'a str>> {
    Ok(if let Json::Object(fields) = open(text)? { fields.get(name).map(|value| value.get()) } else { None })
}

/// The names and values of an object, in the order of the names' bytes.
pub fn fields(text: &str) -> Option<Vec<(String, &str)>> {
    let fields: BTreeMap<String, &RawValue> = parse(text).ok()?;
    Some(fields.into_iter().map(|(name, value)| (name, value.get())).collect())
}

/// `jsonb_typeof`, of a value as Postgres prints it.
pub fn type_name(text: &str) -> &'static str {
    match text.bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

pub fn array_length(text: &str) -> Evaluated<usize> {
    match open(text)? {
        Json::Array(items) => Ok(items.len()),
        _ => Err(NOT_AN_ARRAY),
    }
}

/// Evaluates `-> 2`, which counts from the end if it is negative. Postgres stores a scalar as an array of
/// one, so `-> 0` returns the scalar itself.
pub fn item(text: &str, place: i64) -> Evaluated<Option<&str>> {
    Ok(match open(text)? {
        Json::Object(_) => None,
        Json::Array(items) => {
            let place = if place < 0 { place + items.len() as i64 } else { place };
            usize::try_from(place).ok().and_then(|place| items.get(place)).map(|value| value.get())
        }
        _ => matches!(place, 0 | -1).then_some(text),
    })
}

/// Takes one step of `#>`. The step is a key if the value is an object, and an index if it is an array.
pub fn step<'a>(text: &'a str, step: &str) -> Evaluated<Option<&'a str>> {
    match (text.starts_with('['), step.trim_ascii_start().parse()) {
        (true, Ok(place)) => item(text, place),
        _ => field(text, step),
    }
}

/// Converts the result of `->` into the result of `->>`.
pub fn to_text(text: &str) -> Evaluated<Option<String>> {
    if text.starts_with('"') { parse(text).map(Some) } else { Ok((text != "null").then(|| text.into())) }
}

/// Evaluates `?`, which looks for a key or a string.
pub fn has(text: &str, name: &str) -> Evaluated<bool> {
    let is_name = |text: &str| text.starts_with('"') && parse::<String>(text).is_ok_and(|text| text == name);
    Ok(match open(text)? {
        Json::Object(fields) => fields.contains_key(name),
        Json::Array(items) => items.iter().any(|item| is_name(item.get())),
        _ => is_name(text),
    })
}

/// The names for which [`has`] is true.
pub fn names(text: &str) -> Vec<String> {
    let string = |text: &str| parse::<String>(text).ok();
    match open(text) {
        Ok(Json::Object(fields)) => fields.into_keys().collect(),
        Ok(Json::Array(items)) => items.iter().filter_map(|item| string(item.get())).collect(),
        _ => Vec::from_iter(string(text)),
    }
}

/// Evaluates `@>`. An array contains a bare scalar only at the outermost level.
pub fn contains(whole: &str, part: &str, allowance: &Allowance) -> Evaluated<bool> {
    if whole.starts_with('[') && !part.starts_with(['[', '{']) {
        return contains_at(whole, &format!("[{part}]"), 0, allowance);
    }
    contains_at(whole, part, 0, allowance)
}

/// The same for an object whose fields `field` finds, so that the others are not read.
pub fn object_contains<'a>(
    field: impl Fn(&str) -> Evaluated<Option<&'a str>>,
    part: &str,
    allowance: &Allowance,
) -> Evaluated<bool> {
    allowance.spend(2 * Allowance::ITEM + STEPS_PER_BYTE * part.len())?;
    let Json::Object(part) = open(part)? else { return Ok(false) };
    let mut results = part.iter().map(|(name, part)| {
        field(name)?.map_or(Ok(false), |whole| contains_at(whole, part.get(), 1, allowance))
    });
    results.find(|result| *result != Ok(true)).unwrap_or(Ok(true))
}

fn contains_at(whole: &str, part: &str, depth: usize, allowance: &Allowance) -> Evaluated<bool> {
    if depth > MAX_DEPTH {
        return Err(TOO_DEEP);
    }
    if ![whole, part].iter().all(|text| text.starts_with(['[', '{'])) {
        let are_numbers = type_name(whole) == "number" && type_name(part) == "number";
        allowance.spend(
            8 + if are_numbers { whole.len() + part.len() } else { whole.len().min(part.len()) / 8 },
        )?;
        return Ok(if are_numbers { numeric::compare(whole, part).is_eq() } else { whole == part });
    }
    allowance.spend(2 * Allowance::ITEM + STEPS_PER_BYTE * (whole.len() + part.len()))?;
    let in_any = |wholes: &[&RawValue], part: &RawValue| {
        let mut results =
            wholes.iter().map(|whole| contains_at(whole.get(), part.get(), depth + 1, allowance));
        results.find(|result| *result != Ok(false)).unwrap_or(Ok(false))
    };
    let failure = match (open(whole)?, open(part)?) {
        (Json::Object(whole), Json::Object(part)) => (part.iter())
            .map(|(name, part)| in_any(whole.get(name).copied().as_slice(), part))
            .find(|result| *result != Ok(true)),
        (Json::Array(whole), Json::Array(part)) => {
            part.iter().map(|part| in_any(&whole, part)).find(|result| *result != Ok(true))
        }
        _ => return Ok(false),
    };
    failure.unwrap_or(Ok(true))
}
