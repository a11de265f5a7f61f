//! Where the fields of a large jsonb object are, so that `->`, `@>` and `?` need not read all of it.
//!
//! One row of a shape can depend on every row of a subquery, and those are tested without a pause. A view therefore
//! keeps an outline with each large object, as a further cell of its row. That cell begins with a zero byte, which no
//! text has, and the object's slot. Then come the number of fields, an entry for each in the order of their names, and
//! the names.

use std::ops::Range;

use sv_model::value::array::Array;
use sv_model::value::{Allowance, Evaluated, INVALID, MISTYPED, Value, json};
use sv_model::{Row, Slot};

use crate::function::Function;

/// A shorter object is read in the steps that any row is allowed for nothing.
const SHORT_BYTES: usize = 128;

/// The start and end of a field's name among the names, and those of its value in the object.
type Entry = [[u8; 4]; 4];

fn tag(slot: Slot) -> [u8; 3] {
    let [low, high] = slot.to_le_bytes();
    [0, low, high]
}

/// Adds outlines of the row's objects in these jsonb columns. The row must not be read beyond its present cells.
pub fn with_outlines(row: Row, slots: &[Slot]) -> Row {
    let outlines = Vec::from_iter(slots.iter().filter_map(|slot| make(*slot, row.cell(*slot)?)));
    if outlines.is_empty() {
        row
    } else {
        Row::new(row.cells().chain(outlines.iter().map(|it| Some(&it[..]))))
    }
}

fn make(slot: Slot, cell: &[u8]) -> Option<Vec<u8>> {
    let text = str::from_utf8(Some(cell).filter(|cell| cell.len() > SHORT_BYTES)?).ok()?;
    let (fields, mut names) = (json::fields(text)?, Vec::new());
    let mut outline = [&tag(slot)[..], &(fields.len() as u32).to_le_bytes()].concat();
    for (name, value) in fields {
        let start = value.as_ptr().addr() - text.as_ptr().addr();
        let entry = [names.len(), names.len() + name.len(), start, start + value.len()];
        outline.extend(entry.into_iter().flat_map(|offset| (offset as u32).to_le_bytes()));
        names.extend(name.bytes());
    }
    Some([outline, names].concat())
}

pub struct Outline<'a> {
    object: &'a [u8],
    entries: &'a [Entry],
    names: &'a [u8],
}

impl<'a> Outline<'a> {
    pub fn of(row: &'a Row, slot: Slot) -> Option<Outline<'a>> {
        let object = row.cell(slot).filter(|cell| cell.len() > SHORT_BYTES)?;
        let (count, rest) =
            row.cells().find_map(|cell| cell?.strip_prefix(&tag(slot)))?.split_first_chunk()?;
        let (entries, names) =
            rest.split_at_checked(size_of::<Entry>() * u32::from_le_bytes(*count) as usize)?;
        Some(Outline { object, entries: entries.as_chunks().0.as_chunks().0, names })
    }

    /// Applies an operator to the object and another value. It reads only the fields that the value names.
    pub fn apply(
        &self,
        function: &Function,
        other: Value<'a>,
        allowance: &Allowance,
    ) -> Evaluated<Value<'a>> {
        allowance.spend(Allowance::ITEM + other.size())?;
        let read = |part: &'a [u8]| {
            allowance.spend(part.len() / 4)?;
            str::from_utf8(part).map_err(|_| INVALID)
        };
        let field = |name: &str| self.field(name).map(read).transpose();
        let get = |name: &str| Ok(field(name)?.map_or(Value::Null, |text| Value::Text(text.into())));
        Ok(match (function, other) {
            (_, Value::Null) | (Function::JsonGet, Value::Int(_)) => Value::Null,
            (Function::JsonGet, Value::Text(name)) => get(&name)?,
            (Function::JsonGet, Value::Array(mut path)) => {
                let first = match (!path.items.is_empty()).then(|| path.items.remove(0)) {
                    Some(Value::Text(name)) => get(&name)?,
                    Some(_) => Value::Null,
                    None => Value::Text(read(self.object)?.into()),
                };
                function.apply(&mut [first, Value::Array(Array::list(1, path.items).into())], allowance)?
            }
            (Function::JsonContains, Value::Text(part)) => {
                Value::Bool(json::object_contains(field, &part, allowance)?)
            }
            (Function::JsonHas { .. }, Value::Text(name)) => Value::Bool(self.field(&name).is_some()),
            (Function::JsonHas { all }, Value::Array(names)) => {
                let mut found = names.items.iter().filter_map(|name| match name {
                    Value::Text(name) => Some(self.field(name).is_some()),
                    _ => None,
                });
                Value::Bool(if *all { found.all(|has| has) } else { found.any(|has| has) })
            }
            _ => return Err(MISTYPED),
        })
    }

    fn field(&self, name: &str) -> Option<&'a [u8]> {
        let range = |start, end| -> Range<usize> {
            u32::from_le_bytes(start) as usize..u32::from_le_bytes(end) as usize
        };
        let found =
            self.entries.binary_search_by_key(&name.as_bytes(), |it| &self.names[range(it[0], it[1])]);
        let [_, _, start, end] = self.entries[found.ok()?];
        Some(&self.object[range(start, end)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_gives_the_same_answer_with_an_outline_as_without() {
        let padding = "x".repeat(SHORT_BYTES);
        let object = format!(
            r#"{{"0": 1.0, "b": null, "l": [1, {{"c": 2}}], "s": "b", "aa": {{"c": "{padding}", "d": true}}}}"#
        );
        let (row, allowance) =
            (with_outlines(Row::new([Some(object.as_bytes())]), &[0]), &Allowance::unlimited());
        let text = |text: &'static str| Value::Text(text.into());
        let list = |names: &'static str| {
            let items = names.split_whitespace().map(|it| if it == "NULL" { Value::Null } else { text(it) });
            Value::Array(Array::list(1, items.collect()).into())
        };
        let lists =
            ["", "0", "b", "z", "aa d", "l 1 c", "l -1", "s 0", "b s", "z b", "NULL", "b NULL", "NULL b"];
        let names = ["0", "b", "aa", "c", ""].map(text).into_iter().chain(lists.map(list));
        let parts = r#"{} [] "b" 1 null ["b"] {"0":1} {"0":2} {"b":null} {"z":null} {"l":1} {"l":[1]} {"l":[{}]} {"s":["b"]}
            {"aa":{}} {"aa":{"d":true},"s":"b"} {"aa":{"d":true},"s":"c"} {"aa":[]}"#;
        let cases = [
            (Function::JsonGet, Vec::from_iter(names.clone().chain([0, -1, 1].map(Value::Int)))),
            (Function::JsonHas { all: true }, names.clone().collect()),
            (Function::JsonHas { all: false }, names.collect()),
            (Function::JsonContains, parts.split_whitespace().map(text).collect()),
        ];
        for (function, others) in cases {
            for other in others.into_iter().chain([Value::Null]) {
                let whole =
                    function.apply(&mut [Value::Text(object.as_str().into()), other.clone()], allowance);
                let outlined = Outline::of(&row, 0).unwrap().apply(&function, other.clone(), allowance);
                assert_eq!(format!("{outlined:?}"), format!("{whole:?}"), "{function:?} of {other:?}");
            }
        }
    }

    #[test]
    fn an_outline_finds_the_fields_that_reading_the_object_does() {
        let padding = "x".repeat(SHORT_BYTES);
        let object = format!(
            r#"{{"": 0, "b": null, "é": [1], "\"": "\n", "aa": {{"c": "{padding}"}}, "b\tc": {{}}}}"#
        );
        let [other, array] = [format!(r#"{{"b": "{padding}"}}"#), format!(r#"["b", "{padding}"]"#)];
        let plain = Row::new([Some(object.as_bytes()), None, Some(other.as_bytes()), Some(array.as_bytes())]);
        let row = with_outlines(plain.clone(), &[0, 1, 2, 3]);
        assert!(
            Outline::of(&plain, 0).is_none()
                && Outline::of(&row, 1).is_none()
                && Outline::of(&row, 3).is_none()
        );
        for (slot, text) in [(0, &object), (2, &other)] {
            for name in ["", "a", "aa", "b", "c", "é", "\"", "b\tc", "zzz"] {
                let expected = json::field(text, name).unwrap().map(str::as_bytes);
                assert_eq!(Outline::of(&row, slot).unwrap().field(name), expected, "{name}");
            }
        }
    }
}
