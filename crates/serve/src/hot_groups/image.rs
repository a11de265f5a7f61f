//! A group's rows at one position, which never change, and the same rows as they were or will be at another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use sv_model::{Key, Order, Position, Row, Slot, Table};

/// An image forgets its oldest order when it is sorted in one more than this.
const MOST_ORDERS: usize = 4;

/// The memory in use. A reader may keep a part for a while after the register has dropped it.
#[derive(Clone)]
pub(super) struct Meter(Arc<Account>);

struct Account {
    bytes: AtomicUsize,
    limit_bytes: usize,
}

pub(super) struct Charge(Meter, pub usize);

impl Meter {
    pub fn new(limit_bytes: usize) -> Meter {
        Meter(Arc::new(Account { bytes: AtomicUsize::new(0), limit_bytes }))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes.load(Relaxed)
    }

    /// Whether an image may keep another order or column of hashes. Those may take half of what new groups leave free.
    fn has_room_for_indexes(&self) -> bool {
        self.bytes() < self.0.limit_bytes / 16 * 15
    }

    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.bytes.fetch_add(bytes, Relaxed);
        Charge(self.clone(), bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.bytes.fetch_sub(self.1, Relaxed);
    }
}

/// Byte strings in one allocation.
struct Strings {
    bytes: Bytes,
    /// Where each begins, and where the last ends.
    starts: Box<[u32]>,
}

impl Strings {
    fn new<T>(strings: impl Iterator<Item = T>, bytes_of: impl Fn(&T) -> &[u8]) -> Strings {
        let (mut bytes, mut starts) = (Vec::new(), vec![0]);
        for string in strings {
            bytes.extend_from_slice(bytes_of(&string));
            starts.push(bytes.len() as u32);
        }
        // Copies, since the allocator may not give back the end of a buffer that is shrunk.
        Strings { bytes: Bytes::copy_from_slice(&bytes), starts: starts[..].into() }
    }

    fn range(&self, index: usize) -> std::ops::Range<usize> {
        self.starts[index] as usize..self.starts[index + 1] as usize
    }

    fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.starts)
    }
}

pub(super) struct Image {
    pub at: Position,
    /// In the order of their primary keys.
    rows: Strings,
    orders: Mutex<Vec<Arc<Sorted>>>,
    hashed: Mutex<Vec<Arc<Hashed>>>,
    pub charge: Charge,
}

/// An image's rows in an order.
pub(super) struct Sorted {
    order: Order,
    keys: Strings,
    /// The index of each key's row in the image.
    pub indexes: Box<[u32]>,
    _charge: Charge,
}

impl Sorted {
    pub fn key(&self, rank: usize) -> &[u8] {
        &self.keys.bytes[self.keys.range(rank)]
    }
}

/// A [byte](hash) for each row's text in one column, so that a filter need not look at most of the rows.
pub(super) struct Hashed {
    slot: Slot,
    pub bytes: Box<[u8]>,
    _charge: Charge,
}

pub(super) fn hash(text: &[u8]) -> u8 {
    text.iter().fold(0, |hash: u8, byte| hash.wrapping_mul(31).wrapping_add(*byte))
}

/// Bytes that compare as the row does in an order that needs no library.
pub(super) fn sort_key(order: &Order, row: &Row) -> Option<Vec<u8>> {
    order.key(row).ok()?.to_bytes()
}

impl Image {
    pub fn new(at: Position, rows: impl Iterator<Item = Row>, meter: &Meter) -> Arc<Image> {
        let rows = Strings::new(rows, Row::encoded);
        let charge = meter.charge(2 * size_of::<Image>() + rows.size());
        Arc::new(Image { at, rows, orders: Mutex::default(), hashed: Mutex::default(), charge })
    }

    pub fn len(&self) -> usize {
        self.rows.starts.len() - 1
    }

    pub fn row(&self, index: usize) -> Row {
        Row::from_encoded(self.rows.bytes.slice(self.rows.range(index)))
    }

    /// It is `None` if a row has no place in the order, or if there is no room for it.
    pub fn sorted(&self, order: &Order) -> Option<Arc<Sorted>> {
        let mut orders = self.orders.lock();
        if let Some(known) = orders.iter().find(|it| it.order == *order) {
            return Some(known.clone());
        } else if !self.charge.0.has_room_for_indexes() {
            return None;
        }
        let keyed = (0..self.len()).map(|index| Some((sort_key(order, &self.row(index))?, index as u32)));
        let mut keyed = keyed.collect::<Option<Vec<_>>>()?;
        keyed.sort_unstable();
        let (keys, indexes) =
            (Strings::new(keyed.iter(), |it| &it.0), Box::from_iter(keyed.iter().map(|it| it.1)));
        let _charge =
            self.charge.0.charge(3 * size_of::<Sorted>() + keys.size() + size_of_val::<[u32]>(&indexes));
        orders.truncate(MOST_ORDERS - 1);
        orders.insert(0, Arc::new(Sorted { order: order.clone(), keys, indexes, _charge }));
        Some(orders[0].clone())
    }

    pub fn hashed(&self, slot: Slot) -> Arc<Hashed> {
        let mut all = self.hashed.lock();
        all.iter().find(|it| it.slot == slot).cloned().unwrap_or_else(|| {
            let bytes = (0..self.len()).map(|index| self.row(index).cell(slot).map_or(0, hash)).collect();
            let _charge = self.charge.0.charge(2 * size_of::<Hashed>() + self.len());
            let hashed = Arc::new(Hashed { slot, bytes, _charge });
            all.extend(self.charge.0.has_room_for_indexes().then(|| hashed.clone()));
            hashed
        })
    }

    /// The index of the row with this primary key, or else of the first with a later one.
    fn search(&self, table: &Table, key: &Key) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match table.primary_key_of(&self.row(middle)).cmp(key) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// `rows` has what is to be there in place of the image's own, by primary key.
    pub fn edited<'a>(&'a self, table: &Table, rows: BTreeMap<&Key, Option<&'a Row>>) -> Edited<'a> {
        let mut edited = Edited { image: self, removed: Vec::new(), added: Vec::new() };
        for (key, row) in rows {
            let found @ (Ok(index) | Err(index)) = self.search(table, key);
            edited.removed.extend(found);
            edited.added.extend(row.map(|row| (index, row)));
        }
        edited
    }
}

pub(super) struct Edited<'a> {
    pub image: &'a Image,
    /// Indexes of the image, in ascending order.
    removed: Vec<usize>,
    /// In the order of their primary keys, each with the index of the image's row that it comes before.
    pub added: Vec<(usize, &'a Row)>,
}

impl Edited<'_> {
    pub fn kept_row(&self, index: usize) -> Option<Row> {
        self.removed.binary_search(&index).is_err().then(|| self.image.row(index))
    }

    /// In the order of their primary keys. Of the image's own, it has only those whose index is wanted.
    pub fn rows(&self, is_wanted: impl Fn(usize) -> bool) -> impl Iterator<Item = Row> {
        let (mut added, mut index) = (self.added.iter().peekable(), 0);
        std::iter::from_fn(move || {
            while index <= self.image.len() {
                if let Some((_, row)) = added.next_if(|(before, _)| *before == index) {
                    return Some((*row).clone());
                }
                index += 1;
                if index <= self.image.len()
                    && is_wanted(index - 1)
                    && let Some(row) = self.kept_row(index - 1)
                {
                    return Some(row);
                }
            }
            None
        })
    }

    pub fn into_image(self, at: Position) -> Arc<Image> {
        Image::new(at, self.rows(|_| true), &self.image.charge.0)
    }
}

#[cfg(test)]
mod tests {
    use sv_model::{SortColumn, SortType};

    use super::*;

    #[test]
    fn the_orders_and_hashes_of_a_full_cache_stay_within_its_limit() {
        const LIMIT: usize = 1 << 20;
        let (meter, mut images) = (Meter::new(LIMIT), Vec::new());
        let row = |id: usize| Row::new([Some(format!("{id:08}").as_bytes()); 4]);
        while meter.bytes() < LIMIT / 8 * 7 {
            images.push(Image::new(Position(1), (0..100).map(row), &meter));
        }
        let mut sorted = 0;
        for (slot, image) in (0..4).flat_map(|slot| images.iter().map(move |it| (slot, it))) {
            let column = SortColumn { slot, ty: SortType::Bytes, descending: false, nulls_first: false };
            sorted += usize::from(image.sorted(&Order { columns: vec![column] }).is_some());
            assert_eq!(image.hashed(slot).bytes.len(), 100);
        }
        assert!(sorted > 0 && meter.bytes() <= LIMIT, "{sorted} orders, and {} bytes", meter.bytes());
    }
}
