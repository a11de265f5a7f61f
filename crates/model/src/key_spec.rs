//! How a row's keys are derived from its columns.
//!
//! Every access path is a lookup by equal keys. A filter that is not an equality becomes one through a key that is
//! computed from the column, as with an index on an expression in Postgres. With some forms a row has several keys,
//! as in a GIN index, and it is then in the group of each.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::row::write_cell;
use crate::value::array::Array;
use crate::value::text::Casing;
use crate::value::{Ty, Value, json, printed};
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
    /// Each of the [leaves](printed::each_leaf) of a jsonb value, for `@>`.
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
            let constant = step.constant().map(|text| literal(&text)).unwrap_or_default();
            sql += &match step {
                JsonStep::Field(_) => format!(" ->{as_text} {constant}::text"),
                JsonStep::Item(item) => format!(" ->{as_text} {item}"),
                JsonStep::Path(_) => format!(" #>{as_text} {constant}::text[]"),
            };
        }
        sql
    }

    /// The text of the quoted constant with which the step is spelled, if it has one.
    pub fn constant(&self) -> Option<String> {
        match self {
            JsonStep::Field(name) => Some(name.clone()),
            JsonStep::Item(_) => None,
            JsonStep::Path(names) => Some(
                Array::list(1, names.iter().map(|name| Value::Text(name.into())).collect()).print(&Ty::Text),
            ),
        }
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
                let orders_by_bytes = column.collation.provider == 'c' && column.collation.is_bytewise();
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

    /// Visits the results of any form, some perhaps more than once.
    fn each_part(&self, cell: &[u8], visit: &mut dyn FnMut(&[u8])) {
        let text = || str::from_utf8(cell).ok();
        let derived = match self {
            KeyForm::Verbatim | KeyForm::Numeric | KeyForm::Float | KeyForm::Padded => {
                return visit(self.canonical(cell));
            }
            KeyForm::Elements(form) => return printed::each_element(cell, |it| visit(form.canonical(it))),
            KeyForm::JsonLeaves => return printed::each_leaf(cell, visit),
            KeyForm::JsonNames => {
                return text().into_iter().flat_map(json::names).for_each(|name| visit(name.as_bytes()));
            }
            KeyForm::JsonText(steps) => text()
                .and_then(|text| steps.iter().try_fold(text, |text, step| step.follow(text)))
                .and_then(|part| json::to_text(part).ok()?),
            // Both fail only on letters that a key never has. See [`Casing::is_settled`].
            KeyForm::Lower(casing) => text().and_then(|text| casing.lower(text).ok()),
            KeyForm::Upper(casing) => text().and_then(|text| casing.upper(text).ok()),
            KeyForm::Prefix(length) => text().and_then(|text| {
                let mut ends = text.char_indices().map(|(start, _)| start).chain([text.len()]);
                ends.nth((*length).into()).map(|end| text[..end].to_owned())
            }),
            KeyForm::Bucket(grid) => {
                text().and_then(|text| grid.bucket_of_text(text)).map(|it| it.to_string())
            }
        };
        derived.iter().for_each(|part| visit(part.as_bytes()));
    }

    /// The results for a constant, which must be spelled as Postgres would print it.
    pub fn derive(&self, text: &str) -> Vec<String> {
        let mut parts = Vec::new();
        self.each_part(text.as_bytes(), &mut |part| parts.push(String::from_utf8_lossy(part).into_owned()));
        parts
    }
}

fn trim_end(text: &[u8], byte: u8) -> &[u8] {
    &text[..text.iter().rposition(|other| *other != byte).map_or(0, |last| last + 1)]
}

/// The parts of a key. With none, every row has the same key and the table is one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeySpec(pub Vec<(Slot, KeyForm)>);

impl KeySpec {
    /// Where one part of a key has many values, each of the row's keys repeats the other parts. If one of those is longer
    /// than this, the row has no keys, or a row of 400 KB could have gigabytes of them. So such a key is never looked up.
    pub const MAX_REPEATED_BYTES: usize = 256;

    #[inline]
    fn is_too_long(&self, form: &KeyForm, part: &[u8]) -> bool {
        part.len() > KeySpec::MAX_REPEATED_BYTES && !form.is_multivalued() && self.is_multivalued()
    }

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

    /// Visits the keys of the groups that the row is in, encoded, and some perhaps more than once. None of them has a
    /// NULL. Every node does this several times for every write in the log, so it makes no copy that it can avoid.
    #[inline]
    pub fn each_key(&self, row: &Row, mut visit: impl FnMut(&[u8])) {
        match self.0[..] {
            [(slot, KeyForm::Verbatim)] => {
                Some(row.encoded_cell(slot)).filter(|it| *it != NULL).into_iter().for_each(visit)
            }
            _ => self.each_key_after(&mut KeyBuffer::new(), 0, row, &mut visit),
        }
    }

    /// Visits the key's first so many parts, followed by each combination of the others.
    fn each_key_after(&self, key: &mut KeyBuffer, parts: usize, row: &Row, visit: &mut dyn FnMut(&[u8])) {
        let Some((slot, form)) = self.0.get(parts) else { return visit(key) };
        let (Some(cell), length) = (row.cell(*slot), key.len()) else { return };
        form.each_part(cell, &mut |part| {
            if !self.is_too_long(form, part) {
                key.truncate(length);
                write_cell(Some(part), |bytes| key.extend_from_slice(bytes));
                self.each_key_after(key, parts + 1, row, visit);
            }
        });
    }

    /// The same keys, ascending and distinct.
    pub fn keys(&self, row: &Row) -> SmallVec<[Key; 2]> {
        distinct_keys(|visit| self.each_key(row, visit))
    }

    /// Whether the row is in the group of a key.
    #[inline]
    pub fn has_key(&self, row: &Row, key: &Key) -> bool {
        let mut found = false;
        self.each_key(row, |own| found |= own == key.encoded());
        found
    }

    /// Whether two rows have the same values in the key's columns, and so the same keys.
    #[inline]
    pub fn is_same_in(&self, one: &Row, other: &Row) -> bool {
        self.0.iter().all(|(slot, _)| one.encoded_cell(*slot) == other.encoded_cell(*slot))
    }
}

type KeyBuffer = SmallVec<[u8; 128]>;
/// The encoding of a NULL cell.
const NULL: &[u8] = &[0];

pub(crate) fn distinct_keys(each: impl FnOnce(&mut dyn FnMut(&[u8]))) -> SmallVec<[Key; 2]> {
    let mut keys = SmallVec::new();
    each(&mut |key| keys.push(Key::from_encoded(key)));
    keys.sort_unstable();
    keys.dedup();
    keys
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

    #[test]
    fn a_long_value_is_not_repeated_for_each_element() {
        let elements = (1, KeyForm::Elements(KeyForm::Verbatim.into()));
        let (plain, long) = ((0, KeyForm::Verbatim), "y".repeat(1000));
        for by in [vec![plain.clone(), elements.clone()], vec![elements, plain.clone()]].map(KeySpec) {
            for (bytes, count) in [(256, 2), (257, 0)] {
                let (folder, tags) = ("x".repeat(bytes), format!("{{1,{long}}}"));
                assert_eq!(by.keys(&Row::new([Some(folder.as_bytes()), Some(tags.as_bytes())])).len(), count);
            }
        }
        let row = Row::new([Some(long.as_bytes()); 2]);
        assert_eq!(KeySpec(vec![plain, (1, KeyForm::Verbatim)]).keys(&row).len(), 1);
    }
}
