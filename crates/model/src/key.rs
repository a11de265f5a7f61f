//! A key is some columns of a row, encoded so that values which are equal in Postgres are equal as bytes.

use std::borrow::{Borrow, Cow};
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::row::write_cell;
use crate::{ArrangementId, Cell, Cells, Row, Slot};

/// How a type's text is made canonical. The result is still valid input for the type, so a key can be
/// handed back to Postgres as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum KeyForm {
    /// Equal values print alike: integers, text, uuid, bool, dates, timestamps, enums.
    Verbatim,
    /// `1.50` is `1.5` and `2.0` is `2`, which also makes a numeric comparable with an integer.
    Numeric,
    /// `-0` is `0`.
    Float,
    /// `char(n)` ignores trailing spaces.
    Padded,
}

impl KeyForm {
    pub fn canonical(self, text: &[u8]) -> &[u8] {
        match self {
            KeyForm::Numeric if text.contains(&b'.') => trim_end(trim_end(text, b'0'), b'.'),
            KeyForm::Float if text == b"-0" => b"0",
            KeyForm::Padded => trim_end(text, b' '),
            _ => text,
        }
    }
}

fn trim_end(text: &[u8], byte: u8) -> &[u8] {
    &text[..text.iter().rposition(|other| *other != byte).map_or(0, |last| last + 1)]
}

/// Cells encoded as in a [`Row`]. Keys order by their bytes: the same on every node, though not SQL's order.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 16]>);

impl Key {
    /// Makes a key of cells that are already in their [canonical form](KeyForm::canonical).
    pub fn new<'a>(cells: impl IntoIterator<Item = Cell<'a>>) -> Key {
        let mut key = Key::default();
        for cell in cells {
            write_cell(cell, |bytes| key.0.extend_from_slice(bytes));
        }
        key
    }

    /// The inverse of [`Key::encoded`].
    #[inline]
    pub fn from_encoded(encoded: &[u8]) -> Key {
        Key(SmallVec::from_slice(encoded))
    }

    pub fn encoded(&self) -> &[u8] {
        &self.0
    }

    pub fn cells(&self) -> Cells<'_> {
        Cells(&self.0)
    }

    /// Whether any cell is NULL. Such a key equals nothing in SQL, so it names no group.
    pub fn has_null(&self) -> bool {
        self.cells().any(|cell| cell.is_none())
    }
}

impl Clone for Key {
    // The derived clone would copy byte by byte.
    fn clone(&self) -> Key {
        Key::from_encoded(&self.0)
    }
}

/// A key is serialised as one byte string. The derived form would be a list of numbers.
impl Serialize for Key {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Key, D::Error> {
        <&[u8]>::deserialize(input).map(Key::from_encoded)
    }
}

impl Borrow<[u8]> for Key {
    #[inline]
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cells().fmt(f)
    }
}

/// The columns that make a key. With none, every row has the same key and the table is one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeySpec(pub Vec<(Slot, KeyForm)>);

impl KeySpec {
    /// Whether there are no key columns. The table is then a single group, and reading that is a scan.
    pub fn is_whole_table(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn key(&self, row: &Row) -> Key {
        if let [(slot, KeyForm::Verbatim)] = self.0[..] {
            return Key::from_encoded(row.encoded_cell(slot));
        }
        Key::new(self.0.iter().map(|(slot, form)| row.cell(*slot).map(|text| form.canonical(text))))
    }

    /// Returns the encoding of the row's key, without copying it if the key is one plain column. Every node
    /// looks up several keys for every write.
    #[inline]
    pub fn encoded_key<'r>(&self, row: &'r Row) -> Cow<'r, [u8]> {
        match self.0[..] {
            [(slot, KeyForm::Verbatim)] => row.encoded_cell(slot).into(),
            _ => self.key(row).encoded().to_vec().into(),
        }
    }
}

/// One key's rows in an arrangement: the unit of reading, caching and sharding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Group {
    pub arrangement: ArrangementId,
    pub key: Key,
}

impl Group {
    /// Whether it is the one group of an arrangement with no key columns.
    pub fn is_whole_table(&self) -> bool {
        self.key.encoded().is_empty()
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
}
