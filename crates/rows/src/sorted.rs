//! The numbers of a group's rows in one order.
//!
//! An entry has only the first eight bytes of its row's key. Those decide most comparisons, and the whole key is made from
//! the row for the others. So an order takes twelve bytes for each row, whatever its columns are.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Key, Order, Row, SortKey, Table};

use crate::memory::ARC_BYTES;
use crate::slab::{RowId, Slab};

/// The size of a new leaf. One is split at twice this.
pub(crate) const LEAF_ROWS: usize = 256;

pub(crate) enum By {
    PrimaryKey(Arc<Table>),
    Order(Order),
}

/// A row's key in one of those orders.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum WholeKey {
    Primary(Key),
    Sort(SortKey),
}

impl By {
    fn key(&self, row: &Row) -> Option<WholeKey> {
        match self {
            By::PrimaryKey(table) => Some(WholeKey::Primary(table.primary_key_of(row))),
            By::Order(order) => order.key(row).ok().map(WholeKey::Sort),
        }
    }

    /// It is `None` if the row has no key, or one that is costly to compare. The store must then sort its group.
    pub fn place(&self, row: &Row) -> Option<Place> {
        match self.key(row)? {
            WholeKey::Primary(key) => Some(Place::of_primary_key(key)),
            WholeKey::Sort(key) => Place::of_sort_key(key),
        }
    }

    /// Whether there are two rows, and the order's columns have the same text in both.
    pub fn is_same_in(&self, rows: [Option<&Row>; 2]) -> bool {
        let (By::Order(order), [Some(old), Some(new)]) = (self, rows) else { return false };
        order.columns.iter().all(|column| old.cell(column.slot) == new.cell(column.slot))
    }

    /// Each group is charged in full, though those that one read has sorted share it.
    pub fn bytes(&self) -> usize {
        ARC_BYTES
            + size_of::<By>()
            + if let By::Order(order) = self { size_of_val(&*order.columns) } else { 0 }
    }

    /// The work of finding a row's place, in units of about a hash lookup.
    pub fn work(&self) -> usize {
        if matches!(self, By::Order(order) if order.may_have_reserved_keys()) { 64 } else { 4 }
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub prefix: u64,
    key: WholeKey,
}

impl Place {
    pub fn of_primary_key(key: Key) -> Place {
        Place { prefix: key.abbreviation(), key: WholeKey::Primary(key) }
    }

    pub fn of_sort_key(key: SortKey) -> Option<Place> {
        (!key.is_costly()).then(|| Place { prefix: key.abbreviation(), key: WholeKey::Sort(key) })
    }

    /// The place of a row that is in a list already.
    pub fn of_entry(entry: Entry, by: &By, slab: &Slab) -> Place {
        let key = by.key(&slab.row(entry.id)).expect("it had one when it was listed");
        Place { prefix: entry.prefix(), key }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    /// As a `u64` it would be padded.
    prefix: [u8; 8],
    pub id: RowId,
}

impl Entry {
    pub fn new(prefix: u64, id: RowId) -> Entry {
        Entry { prefix: prefix.to_ne_bytes(), id }
    }

    pub fn prefix(self) -> u64 {
        u64::from_ne_bytes(self.prefix)
    }
}

pub(crate) type Leaf = Arc<[Entry]>;

/// Rows are in the order of their places. Two can share one in the middle of a transaction that changes a primary key from
/// `1.0` to `1.00`, and their numbers then decide.
#[derive(Clone)]
pub(crate) struct Sorted {
    pub by: Arc<By>,
    /// None is empty.
    leaves: SmallVec<[Leaf; 1]>,
    len: usize,
}

impl Sorted {
    pub fn new(by: Arc<By>) -> Sorted {
        Sorted { by, leaves: SmallVec::new(), len: 0 }
    }

    /// Adds entries that come after all the others.
    pub fn push_leaf(&mut self, entries: &[Entry]) {
        self.leaves.extend((!entries.is_empty()).then(|| entries.into()));
        self.len += entries.len();
    }

    pub fn leaves(&self) -> &[Leaf] {
        &self.leaves
    }

    /// The leaf, and the index in it, of the first entry that is not before this place and number. After the last entry,
    /// that is the end of the last leaf.
    pub fn seek(&self, slab: &Slab, place: &Place, id: Option<RowId>) -> (usize, usize) {
        let is_before = |entry: &Entry| match entry.prefix() == place.prefix {
            true if Some(entry.id) == id => false,
            true => (&Place::of_entry(*entry, &self.by, slab), Some(entry.id)) < (place, id),
            false => entry.prefix() < place.prefix,
        };
        let Some((_, earlier)) = self.leaves.split_last() else { return (0, 0) };
        let leaf = earlier.partition_point(|leaf| is_before(&leaf[leaf.len() - 1]));
        (leaf, self.leaves[leaf].partition_point(is_before))
    }

    pub fn find(&self, slab: &Slab, place: &Place) -> Option<RowId> {
        let (leaf, index) = self.seek(slab, place, None);
        let entry = *self.leaves.get(leaf)?.get(index)?;
        (entry.prefix() == place.prefix && Place::of_entry(entry, &self.by, slab) == *place)
            .then_some(entry.id)
    }

    /// Moves a row from its old place to its new one, before the slab has the change. After `None`, the list is useless.
    pub fn replace(&mut self, slab: &Slab, id: RowId, [old, new]: [Option<&Row>; 2]) -> Option<()> {
        if let Some(old) = old {
            let (leaf, index) = self.seek(slab, &self.by.place(old)?, Some(id));
            self.leaves.get(leaf)?.get(index).filter(|entry| entry.id == id)?;
            self.splice(leaf, index..index + 1, None);
        }
        if let Some(new) = new {
            let place = self.by.place(new)?;
            let ((leaf, index), entry) = (self.seek(slab, &place, Some(id)), Entry::new(place.prefix, id));
            match self.leaves.is_empty() {
                true => self.push_leaf(&[entry]),
                false => self.splice(leaf, index..index, Some(entry)),
            }
        }
        Some(())
    }

    fn splice(&mut self, leaf: usize, gone: Range<usize>, added: Option<Entry>) {
        let old = &self.leaves[leaf];
        let new = [&old[..gone.start], added.as_slice(), &old[gone.end..]].concat();
        self.len = self.len + new.len() - old.len();
        if new.is_empty() {
            self.leaves.remove(leaf);
        } else if new.len() < 2 * LEAF_ROWS {
            self.leaves[leaf] = new.into();
        } else {
            self.leaves[leaf] = new[..LEAF_ROWS].into();
            self.leaves.insert(leaf + 1, new[LEAF_ROWS..].into());
        }
    }

    pub fn heap_bytes(&self) -> usize {
        let spine = if self.leaves.spilled() { self.leaves.capacity() * size_of::<Leaf>() } else { 0 };
        spine + self.leaves.len() * ARC_BYTES + self.len * size_of::<Entry>()
    }
}
