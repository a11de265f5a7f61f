//! Where the fields of a large jsonb object are, so that `->` need not read all of it.
//!
//! One row of a shape can depend on every row of a subquery, and those are tested without a pause. A view therefore
//! keeps an outline with each large object, as a further cell of its row. That cell begins with a zero byte, which no
//! text has, and the object's slot. Then come the number of fields, an entry for each in the order of their names, and
//! the names.

use std::ops::Range;

use sv_model::{Row, Slot};

use crate::value::json;

/// A shorter object is read in the steps that any row is allowed for nothing.
const SHORT_BYTES: usize = 128;

/// The start and end of a field's name among the names, and those of its value in the object.
type Entry = [[u8; 4]; 4];

fn tag(slot: Slot) -> [u8; 3] {
    let [low, high] = slot.to_le_bytes();
    [0, low, high]
}

/// Adds outlines of the row's objects in these jsonb columns. The row must not be read beyond its present cells.
pub fn add(row: Row, slots: &[Slot]) -> Row {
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

    pub fn field(&self, name: &str) -> Option<&'a [u8]> {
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
    fn an_outline_finds_the_fields_that_reading_the_object_does() {
        let padding = "x".repeat(SHORT_BYTES);
        let object = format!(
            r#"{{"": 0, "b": null, "é": [1], "\"": "\n", "aa": {{"c": "{padding}"}}, "b\tc": {{}}}}"#
        );
        let [other, array] = [format!(r#"{{"b": "{padding}"}}"#), format!(r#"["b", "{padding}"]"#)];
        let plain = Row::new([Some(object.as_bytes()), None, Some(other.as_bytes()), Some(array.as_bytes())]);
        let row = add(plain.clone(), &[0, 1, 2, 3]);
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
