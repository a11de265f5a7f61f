//! What the log carries: netted transactions, cut into batches that chain by position.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::key_spec::distinct_keys;
use crate::{
    Catalog, DecodeError, Epoch, Key, KeySpec, Mark, Position, Row, Slot, TableId, WIDE_VALUE_BYTES, Xid,
    format,
};

/// The net effect of one transaction on one primary key. An insert has no `old` row and a delete no `new`
/// one. An update has both, and they have the same primary key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub table: TableId,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

impl Change {
    pub fn rows(&self) -> impl Iterator<Item = &Row> + Clone {
        self.old.iter().chain(&self.new)
    }

    /// Visits the encoded keys of the old and the new row, some perhaps more than once.
    #[inline]
    pub fn each_key(&self, by: &KeySpec, mut visit: impl FnMut(&[u8])) {
        let is_needed = |old: &&Row| self.new.as_ref().is_none_or(|new| !by.is_same_in(old, new));
        self.old.iter().filter(is_needed).chain(&self.new).for_each(|row| by.each_key(row, &mut visit));
    }

    /// The same keys, ascending and distinct.
    pub fn keys(&self, by: &KeySpec) -> SmallVec<[Key; 2]> {
        distinct_keys(|visit| self.each_key(by, visit))
    }

    /// Returns the change with NULL for each wide value that an update left alone, and the slots of those. It is `None`
    /// if there are none.
    fn without_unchanged(&self) -> Option<(Change, Vec<Slot>)> {
        let new = self.new.as_ref().filter(|new| new.encoded().len() >= WIDE_VALUE_BYTES)?;
        let pairs = (0..).zip(self.old.as_ref()?.cells().zip(new.cells()));
        let unchanged =
            pairs.filter(|(_, (old, new))| new.is_some_and(|it| it.len() >= WIDE_VALUE_BYTES) && old == new);
        let slots =
            Some(Vec::from_iter(unchanged.map(|(slot, _)| slot))).filter(|slots| !slots.is_empty())?;
        let new =
            Row::new((0..).zip(new.cells()).map(|(slot, cell)| cell.filter(|_| !slots.contains(&slot))));
        Some((Change { new: Some(new), table: self.table, old: self.old.clone() }, slots))
    }

    /// The inverse of [`Change::without_unchanged`]. It is `None` unless the change is an update.
    fn with_unchanged(&self, slots: &[Slot]) -> Option<Change> {
        let (old, new) = self.old.as_ref().zip(self.new.as_ref())?;
        let olds = old.cells().chain(std::iter::repeat(None));
        let cells = (0..=Slot::MAX).zip(olds.zip(new.cells()));
        let new = Row::new(
            cells.map(|(slot, (old, new))| if slots.binary_search(&slot).is_ok() { old } else { new }),
        );
        Some(Change { new: Some(new), table: self.table, old: self.old.clone() })
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Change>() + self.rows().map(|row| row.encoded().len()).sum::<usize>()
    }
}

/// A transaction, or the part of one that falls in a batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Transaction {
    pub position: Position,
    pub xid: Xid,
    /// When the source committed it, in microseconds since 1970. It affects answers only through the [`Clock`](crate::Clock).
    pub committed_at: i64,
    /// The whole new catalog, if the transaction changed it. It comes with the first part, and applies
    /// before the changes. A table whose schema version is this position has no changes here, and
    /// a column whose schema version is this position is NULL in them.
    pub catalog: Option<Arc<Catalog>>,
    /// There is at most one change for each primary key, in an order that depends only on the source's log.
    /// One is stored inline, since most transactions have no more and every node decodes them all.
    pub changes: SmallVec<[Change; 1]>,
}

/// Everything in the log after `from` and up to `to`. If the two are equal, the batch is a heartbeat.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub epoch: Epoch,
    pub from: Mark,
    pub to: Mark,
    /// If `from` is inside a transaction, the first of these is the rest of it. If `to` is, the last is
    /// unfinished.
    pub transactions: Vec<Transaction>,
}

/// All that a reader needs to start following the log just after a position.
#[derive(Clone, Debug, PartialEq)]
pub struct Checkpoint {
    pub epoch: Epoch,
    pub position: Position,
    pub catalog: Arc<Catalog>,
}

/// A batch as it is encoded, before compression.
#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    epoch: Epoch,
    from: Mark,
    to: Mark,
    /// The [packed](format::packed) list of `(position, xid, committed_at, changes)`.
    #[serde(serialize_with = "as_bytes")]
    transactions: &'a [u8],
    /// The catalogs of the few transactions that have one, by index into that list.
    catalogs: Vec<(usize, Arc<Catalog>)>,
    /// The wide values that are NULL in a new row because its old row has them, which compression could not find so
    /// far back. Each item is the index of a transaction, the index of one of its changes, and some slots.
    #[serde(rename = "!unchanged", default, skip_serializing_if = "Vec::is_empty")]
    unchanged: Vec<(usize, usize, Vec<Slot>)>,
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(bytes)
}

const FORMAT: u8 = 3;
/// LZ4 cannot expand its input by more than this, so a larger claimed size is a lie.
const MAX_EXPANSION: usize = 255;
/// No more room than this is made for a list before its items have been seen.
const TRUSTED_COUNT: usize = 1024;
/// A batch may have this many transactions and changes, and one more for each byte of its encoding. An ingester's have
/// far fewer. A list that repeats itself would otherwise take thousands of times its compressed size in memory.
const FREE_ITEMS: usize = 1 << 16;

impl Batch {
    /// Splits the transactions into runs in which only the first may change the catalog.
    pub fn by_catalog(&self) -> impl Iterator<Item = &[Transaction]> {
        self.transactions.chunk_by(|_, next| next.catalog.is_none())
    }

    /// Returns the part of the batch after `mark`, which must lie in `from..=to`. A reader needs this because
    /// two ingesters may cut the same log into different batches.
    pub fn after(&self, mark: Mark) -> Batch {
        let mut transactions = Vec::new();
        for transaction in self.transactions.iter().filter(|t| Mark::whole(t.position) > mark) {
            let mut transaction = transaction.clone();
            if transaction.position == mark.position {
                let earlier = if self.from.position == mark.position { self.from.changes } else { 0 };
                let seen = (mark.changes - earlier) as usize;
                transaction.changes.drain(..seen.min(transaction.changes.len()));
                transaction.catalog = None;
            }
            transactions.push(transaction);
        }
        Batch { epoch: self.epoch, from: mark, to: self.to, transactions }
    }

    /// Roughly the memory that it takes.
    pub fn bytes(&self) -> usize {
        let of =
            |t: &Transaction| size_of::<Transaction>() + t.changes.iter().map(Change::bytes).sum::<usize>();
        size_of::<Batch>() + self.transactions.iter().map(of).sum::<usize>()
    }

    /// Encodes the batch for the network or a disk: a format number, a checksum, and the compressed contents.
    pub fn encode(&self) -> Bytes {
        let (mut packed, mut unchanged) = (Vec::with_capacity(self.bytes()), Vec::new());
        pack(&self.transactions.len(), &mut packed);
        for (index, Transaction { position, xid, committed_at, changes, .. }) in
            self.transactions.iter().enumerate()
        {
            pack(&(position, xid, committed_at, changes.len()), &mut packed);
            for (number, change) in changes.iter().enumerate() {
                let shortened = change.without_unchanged();
                pack(shortened.as_ref().map_or(change, |(change, _)| change), &mut packed);
                unchanged.extend(shortened.map(|(_, slots)| (index, number, slots)));
            }
        }
        let transactions = &packed;
        let indexed = self.transactions.iter().enumerate();
        let catalogs = indexed.filter_map(|(index, it)| Some((index, it.catalog.clone()?))).collect();
        let encoded =
            Encoded { epoch: self.epoch, from: self.from, to: self.to, transactions, catalogs, unchanged };
        let plain = format::append(Vec::with_capacity(transactions.len() + 256), &encoded);
        let body = lz4_flex::compress_prepend_size(&plain);
        [&[FORMAT], &xxh3_64(&body).to_le_bytes()[..], &body[..]].concat().into()
    }

    pub fn decode(encoded: &[u8]) -> Result<Batch, DecodeError> {
        let (&version, rest) = encoded.split_first().ok_or(DecodeError::Damaged)?;
        if version != FORMAT {
            return Err(DecodeError::version(version, FORMAT));
        }
        let plain = decompress(rest).ok_or(DecodeError::Damaged)?;
        let Encoded { epoch, from, to, transactions, catalogs, unchanged } = format::decode(&plain)?;
        let mut transactions =
            unpack(&plain.slice_ref(transactions), FREE_ITEMS + encoded.len()).ok_or(DecodeError::Damaged)?;
        if !unchanged.is_sorted_by(|earlier, later| (earlier.0, earlier.1) < (later.0, later.1)) {
            return Err(DecodeError::Damaged);
        }
        for (index, catalog) in catalogs {
            transactions.get_mut(index).ok_or(DecodeError::Damaged)?.catalog = Some(catalog);
        }
        for (index, number, slots) in unchanged {
            let change = transactions.get_mut(index).and_then(|it| it.changes.get_mut(number));
            let change = change.ok_or(DecodeError::Damaged)?;
            *change = change.with_unchanged(&slots).ok_or(DecodeError::Damaged)?;
        }
        Some(Batch { epoch, from, to, transactions })
            .filter(Batch::is_well_formed)
            .ok_or(DecodeError::Damaged)
    }

    /// Checks the invariants that readers of a decoded batch rely on, besides those that [`unpack`] has.
    fn is_well_formed(&self) -> bool {
        let fits = |t: &Transaction| self.from < Mark::whole(t.position) && t.position <= self.to.position;
        self.from <= self.to && self.transactions.iter().all(fits)
    }
}

fn pack(item: &impl Serialize, packed: &mut Vec<u8>) {
    postcard::to_io(item, packed).expect("plain data encodes");
}

/// `None` unless the checksum in front is right.
fn decompress(checked: &[u8]) -> Option<Bytes> {
    let (checksum, body) = checked.split_first_chunk()?;
    let (size, block) = lz4_flex::block::uncompressed_size(body).ok()?;
    let intact = xxh3_64(body) == u64::from_le_bytes(*checksum) && size <= block.len() * MAX_EXPANSION;
    intact.then(|| lz4_flex::decompress(block, size).ok().map(Bytes::from))?
}

/// It gives up at the first change that has no row, or transaction that is out of order.
///
/// The rows stay slices of `packed`, because every node reads every batch and wants almost none of them.
/// Whoever keeps a row must take [`Row::detached`].
fn unpack(packed: &Bytes, most_items: usize) -> Option<Vec<Transaction>> {
    let input = &mut postcard::Deserializer::from_bytes(packed);
    let row = |encoded: Option<&[u8]>| encoded.map(|encoded| Row::from_encoded(packed.slice_ref(encoded)));
    let count = usize::deserialize(&mut *input).ok()?;
    let mut items_left = most_items.checked_sub(count)?;
    let mut transactions = Vec::with_capacity(count.min(TRUSTED_COUNT));
    for _ in 0..count {
        let (position, xid, committed_at, count): (_, _, _, usize) =
            Deserialize::deserialize(&mut *input).ok()?;
        items_left = items_left.checked_sub(count)?;
        if transactions.last().is_some_and(|last: &Transaction| last.position >= position) {
            return None;
        }
        let mut changes = SmallVec::with_capacity(count.min(TRUSTED_COUNT));
        for _ in 0..count {
            let (table, old, new) = Deserialize::deserialize(&mut *input).ok()?;
            let change = Change { table, old: row(old), new: row(new) };
            change.rows().next()?;
            changes.push(change);
        }
        transactions.push(Transaction { position, xid, committed_at, catalog: None, changes });
    }
    Some(transactions)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn transaction(position: u64, ids: &[&str]) -> Transaction {
        let insert =
            |id: &&str| Change { table: TableId(1), old: None, new: Some(Row::new([Some(id.as_bytes())])) };
        let changes = ids.iter().map(insert).collect();
        Transaction { position: Position(position), xid: 1, committed_at: 0, catalog: None, changes }
    }

    fn batch() -> Batch {
        Batch {
            epoch: Epoch::default(),
            from: Mark { position: Position(10), changes: 5 },
            to: Mark::whole(Position(25)),
            transactions: vec![transaction(10, &["a", "b"]), transaction(20, &["c", "d"])],
        }
    }

    #[test]
    fn overlap_is_dropped_even_inside_a_transaction() {
        let after =
            |position, changes| batch().after(Mark { position: Position(position), changes }).transactions;
        assert_eq!(after(10, 6), [transaction(10, &["b"]), transaction(20, &["c", "d"])]);
        assert_eq!(after(10, u32::MAX), [transaction(20, &["c", "d"])]);
        assert_eq!(after(20, 1), [transaction(20, &["d"])]);
        assert_eq!(after(25, u32::MAX), []);
    }

    #[test]
    fn a_wide_value_that_an_update_leaves_alone_is_encoded_once() {
        let noise = |seed: u64| {
            Vec::from_iter((0..12_500).flat_map(|n| xxh3_64(&(seed << 32 | n).to_le_bytes()).to_le_bytes()))
        };
        let [a, b, c] = [1, 2, 3].map(noise);
        let row = |cells: &[&[u8]]| Some(Row::new(cells.iter().map(|cell| Some(*cell))));
        let mut batch = batch();
        batch.transactions[1].changes[1] = Change {
            table: TableId(1),
            old: row(&[b"d", &a, b"1", &b]),
            new: row(&[b"d", &a, b"2", &c, &b]),
        };
        let encoded = batch.encode();
        assert!(Batch::decode(&encoded).unwrap() == batch);
        assert_eq!(encoded.len() / 100_000, 4);
    }

    #[test]
    fn any_damage_is_noticed() {
        let encoded = batch().encode();
        assert_eq!(Batch::decode(&encoded).unwrap(), batch());
        for at in 0..encoded.len() {
            let mut damaged = encoded.to_vec();
            damaged[at] ^= 4;
            assert!(Batch::decode(&damaged).is_err());
            assert!(Batch::decode(&encoded[..at]).is_err());
        }
    }
}
