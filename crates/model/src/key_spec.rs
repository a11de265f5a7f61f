//! How a row's keys are derived from its columns.
//!
//! Every access path is a lookup by equal keys. A filter that is not an equality becomes one through a key that is
//! computed from the column, as with an index on an expression in Postgres. With some forms a row has several keys,
//! as in a GIN index, and it is then in the group of each.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::value::array::Array;
use crate::value::text::Casing;
use crate::value::{Ty, Value, json};
use crate::{Column, Grid, Key, Row, Slot};

/// How a column's text becomes one part of a key.
///
/// The first four are *plain*. They only make equal values print alike, and their results are still valid input
/// for the column's type. An arrangement's id depends on the order of the variants, so new ones go last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum KeyForm {
    /// Equal values already print alike: integers, text, uuid, bool, dates, timestamps and enums.
    Verbatim,
    /// `1.50` is `1.5` and `2.0` is `2`, which also makes a numeric comparable with an integer.
    Numeric,
    /// `-0` is `0`.
    Float,
    /// `char(n)` ignores trailing spaces.
    Padded,
    /// Each element of an array in a plain form, for `= ANY`, `&&` and `@>`.
    Elements(Box<KeyForm>),
    /// Each of [`json::leaves`], for `@>`.
    JsonLeaves,
    /// Each of [`json::names`], for `?`, `?|` and `?&`.
    JsonNames,
    /// The text that `->>` or `#>>` gives at the last of these steps.
    JsonText(Vec<JsonStep>),
    Lower(Casing),
    Upper(Casing),
    /// The first so many characters, for `LIKE 'abc%'`. A shorter text has no key.
    Prefix(u8),
    /// The number of the stretch of values that the column's is in, for a range.
    Bucket(Grid),
}

/// The right side of `->` or `#>`. The three are kept apart so that a fill is spelled as the index is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JsonStep {
    Field(String),
    Item(i32),
    Path(Vec<String>),
}

impl JsonStep {
    /// The SQL for the text at the end of the steps. `literal` says how to write a constant.
    pub fn spell(column: &str, steps: &[JsonStep], mut literal: impl FnMut(&str) -> String) -> String {
        let mut sql = column.to_owned();
        for (place, step) in steps.iter().enumerate() {
            let as_text = if place + 1 == steps.len() { ">" } else { "" };
            sql += &match step {
                JsonStep::Field(name) => format!(" ->{as_text} {}::text", literal(name)),
                JsonStep::Item(item) => format!(" ->{as_text} {item}"),
                JsonStep::Path(names) => {
                    let names = Array::list(1, names.iter().map(|name| Value::Text(name.into())).collect());
                    format!(" #>{as_text} {}::text[]", literal(&names.print(&Ty::Text)))
                }
            };
        }
        sql
    }

    /// What the text of an expression that has this step must contain.
    fn words(&self) -> Vec<String> {
        match self {
            JsonStep::Field(name) => vec![format!("'{}'", name.replace('\'', "''"))],
            JsonStep::Item(place) => vec![place.to_string()],
            JsonStep::Path(names) => names.clone(),
        }
    }

    fn follow<'a>(&self, text: &'a str) -> Option<&'a str> {
        match self {
            JsonStep::Field(name) => json::field(text, name).ok()?,
            JsonStep::Item(place) => json::item(text, (*place).into()).ok()?,
            JsonStep::Path(steps) => steps.iter().try_fold(text, |text, step| json::step(text, step).ok()?),
        }
    }
}

impl KeyForm {
    pub fn is_plain(&self) -> bool {
        matches!(self, KeyForm::Verbatim | KeyForm::Numeric | KeyForm::Float | KeyForm::Padded)
    }

    /// Whether one value can give several keys.
    pub fn is_multivalued(&self) -> bool {
        matches!(self, KeyForm::Elements(_) | KeyForm::JsonLeaves | KeyForm::JsonNames)
    }

    /// Whether Postgres probably has an index with which it can find a key's rows and few others.
    pub fn is_indexed(&self, column: &Column) -> bool {
        let is_expression = matches!(self, KeyForm::JsonText(_) | KeyForm::Lower(_) | KeyForm::Upper(_));
        // An inverted index serves each of its columns equally well.
        let leads = column.indexed || is_expression || self.is_multivalued();
        leads && (self.is_plain() || self.is_in_index(column))
    }

    /// Whether an index probably helps to find a key's rows among those that its other columns have found.
    pub fn is_in_index(&self, column: &Column) -> bool {
        let has_operator = |name: &str| column.hints.operators.iter().any(|operator| operator == name);
        let has_expression = |words: &[String]| {
            column
                .hints
                .expressions
                .iter()
                .any(|expression| words.iter().all(|word| expression.contains(word)))
        };
        match self {
            KeyForm::Verbatim | KeyForm::Numeric | KeyForm::Float | KeyForm::Padded => has_operator("="),
            KeyForm::Elements(_) | KeyForm::JsonLeaves => has_operator("@>"),
            KeyForm::JsonNames => has_operator("?"),
            KeyForm::JsonText(steps) => {
                has_expression(&Vec::from_iter(steps.iter().flat_map(JsonStep::words).chain([">>".into()])))
            }
            KeyForm::Lower(_) => has_expression(&["lower(".into()]),
            KeyForm::Upper(_) => has_expression(&["upper(".into()]),
            KeyForm::Prefix(_) => {
                let orders_by_bytes = ["C", "POSIX"].contains(&column.collation.order.as_str());
                has_operator("~>=~") || has_operator("~~") || orders_by_bytes && has_operator(">=")
            }
            KeyForm::Bucket(_) => has_operator(">="),
        }
    }

    /// The result of a plain form.
    pub fn canonical<'t>(&self, text: &'t [u8]) -> &'t [u8] {
        match self {
            KeyForm::Numeric if text.contains(&b'.') => trim_end(trim_end(text, b'0'), b'.'),
            KeyForm::Float if text == b"-0" => b"0",
            KeyForm::Padded => trim_end(text, b' '),
            _ => text,
        }
    }

    /// The results of any form, some perhaps more than once.
    pub fn derive(&self, text: &str) -> Vec<String> {
        let canonical = |form: &KeyForm, text: &str| {
            String::from_utf8_lossy(form.canonical(text.as_bytes())).into_owned()
        };
        match self {
            KeyForm::Verbatim | KeyForm::Numeric | KeyForm::Float | KeyForm::Padded => {
                vec![canonical(self, text)]
            }
            KeyForm::Elements(form) => {
                match Array::parse(text, |item| Ok(Value::Text(canonical(form, item).into()))) {
                    Ok(Value::Array(array)) => array.items.into_iter().filter_map(Value::into_text).collect(),
                    _ => Vec::new(),
                }
            }
            KeyForm::JsonLeaves => json::leaves(text),
            KeyForm::JsonNames => json::names(text),
            KeyForm::JsonText(steps) => {
                let part = steps.iter().try_fold(text, |text, step| step.follow(text));
                Vec::from_iter(part.and_then(|part| json::to_text(part).ok()?))
            }
            // Both fail only on letters that a key never has. See [`Casing::is_settled`].
            KeyForm::Lower(casing) => Vec::from_iter(casing.lower(text).ok()),
            KeyForm::Upper(casing) => Vec::from_iter(casing.upper(text).ok()),
            KeyForm::Prefix(length) => {
                let mut ends = text.char_indices().map(|(start, _)| start).chain([text.len()]);
                Vec::from_iter(ends.nth((*length).into()).map(|end| text[..end].to_owned()))
            }
            KeyForm::Bucket(grid) => {
                Vec::from_iter(grid.bucket_of_text(text).map(|bucket| bucket.to_string()))
            }
        }
    }
}

fn trim_end(text: &[u8], byte: u8) -> &[u8] {
    &text[..text.iter().rposition(|other| *other != byte).map_or(0, |last| last + 1)]
}

/// The parts of a key. With none, every row has the same key and the table is one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeySpec(pub Vec<(Slot, KeyForm)>);

impl KeySpec {
    /// Whether the one group is the whole table.
    pub fn is_whole_table(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether every row has exactly one key, which is made of its columns' values.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.0.iter().all(|(_, form)| form.is_plain())
    }

    pub fn is_multivalued(&self) -> bool {
        self.0.iter().any(|(_, form)| form.is_multivalued())
    }

    /// The row's one key, which may have NULLs. The spec must be plain.
    #[inline]
    pub fn key(&self, row: &Row) -> Key {
        if let [(slot, KeyForm::Verbatim)] = self.0[..] {
            return Key::from_encoded(row.encoded_cell(slot));
        }
        assert!(self.is_plain(), "a row can have any number of derived keys");
        Key::new(self.0.iter().map(|(slot, form)| row.cell(*slot).map(|text| form.canonical(text))))
    }

    /// The row's key without a copy, if it is one column as it stands. Every node looks up several keys for every
    /// write, and nearly all are of this kind.
    #[inline]
    pub(crate) fn borrowed_key<'r>(&self, row: &'r Row) -> Option<Cow<'r, [u8]>> {
        if let [(slot, KeyForm::Verbatim)] = self.0[..] { Some(row.encoded_cell(slot).into()) } else { None }
    }

    /// The keys of the groups that the row is in, ascending and distinct. None of them has a NULL.
    pub fn keys(&self, row: &Row) -> SmallVec<[Key; 1]> {
        if self.is_plain() {
            return Some(self.key(row)).filter(|key| !key.has_null()).into_iter().collect();
        }
        let mut keys: SmallVec<[Key; 1]> = smallvec![Key::default()];
        for (slot, form) in &self.0 {
            let text = row.cell(*slot).and_then(|text| str::from_utf8(text).ok());
            let parts = text.map(|text| form.derive(text)).unwrap_or_default();
            let longer = |key: &Key, part: &String| Key::new(key.cells().chain([Some(part.as_bytes())]));
            keys = keys.iter().flat_map(|key| parts.iter().map(move |part| longer(key, part))).collect();
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// Whether the row is in the group of a key, which has no NULL.
    #[inline]
    pub fn has_key(&self, row: &Row, key: &Key) -> bool {
        self.borrowed_key(row).map_or_else(|| self.keys(row).contains(key), |own| *own == *key.encoded())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_values_have_equal_keys() {
        for (form, text, canonical) in [
            (KeyForm::Numeric, "100", "100"),
            (KeyForm::Numeric, "100.00", "100"),
            (KeyForm::Numeric, "0.000", "0"),
            (KeyForm::Numeric, "-1.50", "-1.5"),
            (KeyForm::Float, "-0", "0"),
            (KeyForm::Padded, " a  ", " a"),
            (KeyForm::Verbatim, "a ", "a "),
        ] {
            assert_eq!(form.canonical(text.as_bytes()), canonical.as_bytes());
        }
    }

    #[test]
    fn a_row_has_a_key_for_each_distinct_element() {
        let by = KeySpec(vec![(0, KeyForm::Verbatim), (1, KeyForm::Elements(KeyForm::Numeric.into()))]);
        let keys = |cells: [Option<&str>; 2]| {
            format!("{:?}", by.keys(&Row::new(cells.map(|it| it.map(str::as_bytes)))))
        };
        assert_eq!(keys([Some("7"), Some("{{1.0,NULL},{1,2.50}}")]), r#"[["7", "1"], ["7", "2.5"]]"#);
        assert_eq!(
            [keys([None, Some("{1}")]), keys([Some("7"), Some("{}")]), keys([Some("7"), None])],
            ["[]"; 3]
        );
    }
}
