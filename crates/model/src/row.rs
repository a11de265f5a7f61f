//! Rows stay in Postgres's text form from the slot to the socket, because that is what clients are sent.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A column's place in a row: its `attnum` less one. Slots are never reused, so a row that was written
/// before a column was added or dropped is still read correctly afterwards.
pub type Slot = u16;

/// One value as UTF-8 text, or `None` for NULL.
pub type Cell<'a> = Option<&'a [u8]>;

/// A value of this size costs more to carry than the rest of a typical row.
pub const WIDE_VALUE_BYTES: usize = 1024;

/// A sequence of cells, each a varint of its length plus one (zero for NULL) and then its text.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row(Bytes);

impl Row {
    pub fn new<'a>(cells: impl IntoIterator<Item = Cell<'a>>) -> Row {
        // The cells are measured first, so that the row takes one allocation and each is copied once.
        let (mut measured, mut length) = (SmallVec::<[Cell<'a>; 32]>::new(), 0);
        for cell in cells {
            write_cell(cell, |bytes| length += bytes.len());
            measured.push(cell);
        }
        let mut encoded = Vec::with_capacity(length);
        measured.iter().for_each(|cell| write_cell(*cell, |bytes| encoded.extend_from_slice(bytes)));
        Row(encoded.into())
    }

    /// The inverse of [`Row::encoded`].
    pub fn from_encoded(encoded: Bytes) -> Row {
        Row(encoded)
    }

    /// Returns a copy with its own memory. A row that was decoded is a slice of its whole batch or disk
    /// block, and would keep all of that alive.
    pub fn detached(&self) -> Row {
        Row(Bytes::copy_from_slice(&self.0))
    }

    pub fn encoded(&self) -> &[u8] {
        &self.0
    }

    pub fn into_encoded(self) -> Bytes {
        self.0
    }

    pub fn cells(&self) -> Cells<'_> {
        Cells(&self.0)
    }

    /// Returns one cell. A slot past the end is NULL, because the row was written before that column was
    /// added.
    pub fn cell(&self, slot: Slot) -> Cell<'_> {
        self.cells().nth(slot.into()).flatten()
    }

    /// Returns one cell with its length header. That is also the encoding of a key of this one column.
    #[inline]
    pub(crate) fn encoded_cell(&self, slot: Slot) -> &[u8] {
        let mut cells = self.cells();
        let before = (0..slot).all(|_| cells.next().is_some());
        let start = cells.0;
        match cells.next() {
            Some(_) if before => &start[..start.len() - cells.0.len()],
            _ => &[0],
        }
    }

    /// Whether the two rows have the same cells in `slots`, which must be ascending.
    pub fn agrees_with(&self, other: &Row, slots: impl IntoIterator<Item = Slot>) -> bool {
        let (mut ours, mut theirs, mut next) = (self.cells(), other.cells(), 0);
        slots.into_iter().all(|slot| {
            let skipped = usize::from(slot).saturating_sub(next);
            next += skipped + 1;
            ours.nth(skipped).flatten() == theirs.nth(skipped).flatten()
        })
    }

    /// Returns a copy in which every cell outside `slots` is NULL. The slots must be ascending.
    pub fn keep(&self, slots: &[Slot]) -> Row {
        Row::new(self.kept_cells(slots))
    }

    /// The length of the texts in that copy.
    pub fn kept_bytes(&self, slots: &[Slot]) -> usize {
        self.kept_cells(slots).flatten().map(<[u8]>::len).sum()
    }

    /// Gives `write` the encoding of that copy, in parts.
    pub fn write_kept(&self, slots: &[Slot], mut write: impl FnMut(&[u8])) {
        self.kept_cells(slots).for_each(|cell| write_cell(cell, &mut write));
    }

    fn kept_cells(&self, slots: &[Slot]) -> impl Iterator<Item = Cell<'_>> {
        let mut cells = self.cells();
        let end = slots.last().map_or(0, |last| last + 1);
        (0..end).map(move |slot| cells.next().flatten().filter(|_| slots.contains(&slot)))
    }
}

impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cells().fmt(f)
    }
}

/// Gives `write` one cell's encoding, in parts.
#[inline]
pub fn write_cell(cell: Cell<'_>, mut write: impl FnMut(&[u8])) {
    let mut header = cell.map_or(0, |text| text.len() + 1);
    while header >= 0x80 {
        write(&[header as u8 | 0x80]);
        header >>= 7;
    }
    write(&[header as u8]);
    write(cell.unwrap_or_default());
}

/// Iterates over the cells of a row or a key. Damaged input ends the iteration instead of panicking.
#[derive(Clone)]
pub struct Cells<'a>(pub(crate) &'a [u8]);

impl<'a> Cells<'a> {
    pub fn of(encoded: &'a [u8]) -> Cells<'a> {
        Cells(encoded)
    }
}

impl<'a> Iterator for Cells<'a> {
    type Item = Cell<'a>;

    #[inline]
    fn next(&mut self) -> Option<Cell<'a>> {
        let mut header = 0usize;
        for shift in (0..35).step_by(7) {
            let byte = *self.0.split_off_first()?;
            header |= usize::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return match header.checked_sub(1) {
                    None => Some(None),
                    Some(length) => self.0.split_off(..length).map(Some),
                };
            }
        }
        None
    }
}

impl fmt::Debug for Cells<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let texts = self.clone().map(|cell| cell.map_or("NULL".into(), String::from_utf8_lossy));
        f.debug_list().entries(texts).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_survive_encoding_and_missing_ones_are_null() {
        let long = vec![b'x'; 70_000];
        let cells = [Some(&b"7"[..]), None, Some(b""), Some(&long)];
        let row = Row::new(cells);
        assert!(row.cells().eq(cells));
        assert_eq!(row.cell(9), None);
        assert!((0..6).all(|slot| Cells(row.encoded_cell(slot)).eq([row.cell(slot)])));
        assert!(row.keep(&[2]).cells().eq([None, None, Some(&b""[..])]));
    }

    #[test]
    fn rows_are_compared_only_in_the_given_slots() {
        let row = |cells: &[&str]| Row::new(cells.iter().map(|cell| Some(cell.as_bytes())));
        let (old, new) = (row(&["a", "b", "c"]), row(&["a", "x", "c", "d"]));
        assert!(old.agrees_with(&new, [0, 2, 7]));
        assert!(!old.agrees_with(&new, [0, 1]) && !old.agrees_with(&new, [2, 3]));
    }
}
