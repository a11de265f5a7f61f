//! A key is some columns of a row, encoded so that values which are equal in Postgres are equal as bytes.

use std::borrow::Borrow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::row::write_cell;
use crate::{ArrangementId, Cell, Cells};

/// Cells encoded as in a [`Row`](crate::Row). Keys order by their bytes: the same on every node, though not SQL's order.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(SmallVec<[u8; 16]>);

impl Key {
    /// Makes a key of cells that are already in their [canonical form](crate::KeyForm::canonical).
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

    /// A number that is never greater than that of a later key.
    pub fn abbreviation(&self) -> u64 {
        first_word(self.0.iter().copied())
    }

    /// Whether any cell is NULL. Such a key equals nothing in SQL, so it names no group.
    pub fn has_null(&self) -> bool {
        self.cells().any(|cell| cell.is_none())
    }
}

/// The first eight bytes, with zeros for any that are missing.
pub(crate) fn first_word(bytes: impl Iterator<Item = u8>) -> u64 {
    bytes.zip((0..8).rev()).fold(0, |word, (byte, place)| word | u64::from(byte) << (8 * place))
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
