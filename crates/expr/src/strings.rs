//! Postgres's functions that cut, search and join text. Positions count characters, from 1.

use serde::{Deserialize, Serialize};
use sv_model::EvalError;
use sv_model::value::array::Array;
use sv_model::value::{Allowance, Evaluated, FIELD_ZERO, MISTYPED, NEGATIVE_LENGTH, Ty, Value};

/// How much `replace` or a separator may add to its input. Nested calls would otherwise grow exponentially.
const MAX_GROWTH_BYTES: usize = 16 << 10;

/// Digests include each variant's number, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StringFunction {
    /// `concat_ws`. With an empty separator it is `concat`.
    Join,
    Substring,
    Left,
    Right,
    SplitPart,
    /// `string_to_array`.
    Split,
    /// `btrim`, `ltrim` or `rtrim`, with the characters to remove as the second argument.
    Trim {
        start: bool,
        end: bool,
    },
    Replace,
    /// `strpos`.
    Position,
}

impl StringFunction {
    pub fn apply(self, arguments: &[Value<'_>], allowance: &Allowance) -> Evaluated<Value<'static>> {
        use Value::{Int, Null, Text};
        let text: String = match (self, arguments) {
            (StringFunction::Join, [Text(separator), items @ ..]) => {
                let items = Vec::from_iter(items.iter().filter_map(|item| item.print(&Ty::Text)));
                check_growth(items.len().saturating_sub(1), separator.len())?;
                items.join(separator)
            }
            (StringFunction::Split, [Text(text), Null]) => {
                allowance.spend(2 * Allowance::ITEM * length(text) as usize)?;
                return Ok(array(text.matches(|_| true)));
            }
            (_, arguments) if arguments.iter().any(Value::is_null) => return Ok(Null),
            (StringFunction::Split, [Text(text), Text(delimiter)]) => {
                return Ok(array(split(text, delimiter, allowance)?));
            }
            (StringFunction::Substring, [Text(text), Int(start)]) => between(text, *start, i64::MAX),
            (StringFunction::Substring, [_, _, Int(..0)]) => {
                return Err(NEGATIVE_LENGTH);
            }
            (StringFunction::Substring, [Text(text), Int(start), Int(count)]) => {
                between(text, *start, start + count)
            }
            (StringFunction::Left, [Text(text), Int(count)]) => {
                between(text, 1, 1 + count + if *count < 0 { length(text) } else { 0 })
            }
            // Negating it overflows in some releases of Postgres, which then keep the whole text.
            (StringFunction::Right, [_, Int(count)]) if *count == i64::from(i32::MIN) => {
                return Err(EvalError("right() with a count of -2147483648 is not supported"));
            }
            (StringFunction::Right, [Text(text), Int(count)]) => {
                between(text, 1 - count + if *count < 0 { 0 } else { length(text) }, i64::MAX)
            }
            (StringFunction::SplitPart, [Text(text), Text(delimiter), Int(number)]) => {
                let parts = split(text, delimiter, allowance)?;
                let skipped = number.unsigned_abs().checked_sub(1);
                let skipped = skipped.ok_or(FIELD_ZERO)? as usize;
                let part = if *number > 0 { parts.get(skipped) } else { parts.iter().nth_back(skipped) };
                part.copied().unwrap_or_default().into()
            }
            (StringFunction::Trim { start, end }, [Text(text), Text(characters)]) => {
                let mut characters = Vec::from_iter(characters.chars());
                characters.sort_unstable();
                let is_listed = |character| characters.binary_search(&character).is_ok();
                let text = if start { text.trim_start_matches(is_listed) } else { text };
                if end { text.trim_end_matches(is_listed) } else { text }.into()
            }
            (StringFunction::Replace, [Text(text), Text(from), Text(to)]) => {
                let parts = split(text, from, allowance)?;
                check_growth(parts.len().saturating_sub(1), to.len().saturating_sub(from.len()))?;
                parts.join(to)
            }
            (StringFunction::Position, [Text(text), Text(part)]) => {
                return Ok(Int(text.find(&**part).map_or(0, |start| 1 + length(&text[..start]))));
            }
            _ => return Err(MISTYPED),
        };
        Ok(Text(text.into()))
    }
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Returns the characters from position `start` to just before `end`. Either may be outside the text.
fn between(text: &str, start: i64, end: i64) -> String {
    let before = |position: i64| (position.max(1) - 1) as usize;
    text.chars().take(before(end)).skip(before(start)).collect()
}

/// As in Postgres, empty text has no parts, and an empty delimiter matches nowhere.
fn split<'a>(text: &'a str, delimiter: &str, allowance: &Allowance) -> Evaluated<Vec<&'a str>> {
    match (text, delimiter) {
        ("", _) => Ok(Vec::new()),
        (_, "") => Ok(vec![text]),
        _ => text.split(delimiter).map(|part| allowance.spend(2 * Allowance::ITEM).map(|()| part)).collect(),
    }
}

fn array<'a>(items: impl IntoIterator<Item = &'a str>) -> Value<'static> {
    let items = items.into_iter().map(|item| Value::Text(item.to_owned().into()));
    Value::Array(Box::new(Array::list(1, items.collect())))
}

fn check_growth(times: usize, bytes: usize) -> Evaluated<()> {
    if times.saturating_mul(bytes) > MAX_GROWTH_BYTES {
        return Err(EvalError("adding over 16 KiB to a text by replacements or separators is not supported"));
    }
    Ok(())
}
