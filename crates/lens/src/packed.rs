//! The rows that a window remembers between transactions. It is changed in place, so a step touches only the rows that it moves.
//!
//! ```text
//! starts   [ 64 │ 0 │ 96 │ 32 ]            in the window's order
//! entries  [ key, row │ key, row │ … ]     in any order, and a new one takes the place of one that has gone
//! ```

use bytes::Bytes;
use smallvec::SmallVec;
use sv_model::{Cells, Order, Row, Slot, SortKey, write_cell};

/// Each entry takes a multiple of this, so that most rows of a table fit in each other's places.
const ALIGNMENT: usize = 8;

#[derive(Default)]
pub(crate) struct Packed {
    starts: Vec<u32>,
    /// Each is two cells: the bytes of a sort key, unless that is collated, and a row.
    entries: Vec<u8>,
}

/// One of a window's rows while a transaction is applied to it.
#[derive(Clone, Copy)]
pub(crate) enum Kept<'r> {
    /// Where its entry starts.
    Packed(u32),
    Read(&'r Row),
    /// With its index among the transaction's rows, and its key.
    Written(u32, &'r (SortKey, &'r Row)),
}

impl Packed {
    pub fn bytes(&self) -> usize {
        size_of::<u32>() * self.starts.capacity() + self.entries.capacity()
    }

    pub fn rows<'r>(&self) -> impl Iterator<Item = Kept<'r>> {
        self.starts.iter().map(|start| Kept::Packed(*start))
    }

    /// Where the entries start that most steps need: the first, the last, and one between them.
    pub fn landmarks(&self, between: usize) -> [u32; 3] {
        [0, between, self.starts.len().wrapping_sub(1)]
            .map(|place| self.starts.get(place).copied().unwrap_or(0))
    }

    /// See [`sv_engine::prefetch`].
    pub fn glance(&self, landmarks: [u32; 3]) -> impl Sized + use<> {
        let ends = [self.starts.first().copied(), self.starts.last().copied()];
        (ends, landmarks.map(|start| self.entries.get(start as usize).copied()))
    }

    /// The key and the row of an entry, and the room that it takes.
    fn entry(&self, start: u32) -> (Option<&[u8]>, &[u8], usize) {
        let mut cells = Cells::of(&self.entries[start as usize..]);
        let (key, row) = (cells.next().flatten(), cells.next().flatten().expect("an entry has a row"));
        let end = row.as_ptr_range().end.addr() - self.entries.as_ptr().addr();
        (key, row, (end - start as usize).next_multiple_of(ALIGNMENT))
    }

    /// It has only the columns that were kept.
    pub fn row(&self, start: u32) -> Row {
        Row::from_encoded(Bytes::copy_from_slice(self.entry(start).1))
    }

    pub fn key(&self, order: &Order, row: Kept<'_>) -> SortKey {
        let of_row = |row: &Row| order.key(row).expect("it has had a key before");
        match row {
            Kept::Packed(start) => {
                self.entry(start).0.map_or_else(|| of_row(&self.row(start)), SortKey::from_plain)
            }
            Kept::Read(row) => of_row(row),
            Kept::Written(_, (key, _)) => key.clone(),
        }
    }

    /// Makes these its rows, of which it keeps the columns in `slots`, or all. The entries that are `gone` make room for new ones.
    /// It is `None`, and of no more use, if the rows are too large.
    pub fn set(
        &mut self,
        (rows, gone): (&[Kept<'_>], &[u32]),
        order: &Order,
        slots: Option<&[Slot]>,
    ) -> Option<()> {
        let mut gone = SmallVec::<[_; 4]>::from_iter(gone.iter().map(|it| (*it, self.entry(*it).2)));
        let (mut new, mut kept) = (SmallVec::<[u8; 1024]>::new(), SmallVec::<[u8; 128]>::new());
        self.starts.clear();
        self.starts.reserve_exact(rows.len());
        for row in rows {
            let whole = match *row {
                Kept::Packed(start) => {
                    self.starts.push(start);
                    continue;
                }
                Kept::Read(whole) | Kept::Written(_, &(_, whole)) => whole,
            };
            kept.clear();
            slots.inspect(|slots| whole.write_kept(slots, |bytes| kept.extend_from_slice(bytes)));
            let (key, first) = (self.key(order, *row), new.len());
            for cell in [key.plain(), Some(slots.map_or(whole.encoded(), |_| &kept))] {
                write_cell(cell, |bytes| new.extend_from_slice(bytes));
            }
            new.resize(new.len().next_multiple_of(ALIGNMENT), 0);
            let entry = &new[first..];
            match gone.iter().rposition(|(_, room)| *room >= entry.len()) {
                Some(place) => {
                    let (start, _) = gone.swap_remove(place);
                    self.entries[start as usize..][..entry.len()].copy_from_slice(entry);
                    self.starts.push(start);
                    new.truncate(first);
                }
                None => self.starts.push((self.entries.len() + first).try_into().ok()?),
            }
        }
        let is_sparse = 2 * self.starts.len() < self.starts.capacity();
        if is_sparse || self.entries.len() + new.len() > self.entries.capacity() {
            self.compact(&new)
        } else {
            self.entries.extend_from_slice(&new);
            Some(())
        }
    }

    /// Copies the entries that are in use, of which the `new` ones follow the others, and leaves room for a few more.
    fn compact(&mut self, new: &[u8]) -> Option<()> {
        let old = std::mem::take(self);
        let kept = old.starts.iter().filter(|start| (**start as usize) < old.entries.len());
        let kept_bytes = kept.map(|start| old.entry(*start).2).sum::<usize>();
        self.entries.reserve_exact(new.len() + kept_bytes + kept_bytes / 8);
        self.entries.extend_from_slice(new);
        self.starts.reserve_exact(old.starts.len());
        for &start in &old.starts {
            let in_new = (start as usize).checked_sub(old.entries.len());
            self.starts.push(in_new.unwrap_or(self.entries.len()).try_into().ok()?);
            if in_new.is_none() {
                self.entries.extend_from_slice(&old.entries[start as usize..][..old.entry(start).2]);
            }
        }
        Some(())
    }
}
