//! One change as the history keeps it.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Catalog, Change, Group, Key, Position, Row, TableId, WIDE_VALUE_BYTES, Xid};

use crate::disk::DiskError;

/// Up to this size of the old row, LZ4 sees far enough back to find what the new one repeats.
const SPLICED_ROW_BYTES: usize = 48 << 10;

#[derive(Serialize, Deserialize)]
pub struct ChangeRecord {
    pub position: Position,
    pub xid: Xid,
    pub change: Change,
}

/// A change's new row, as a block has it. The first two variants are encoded as an `Option` is, which is all that earlier
/// builds can read.
#[derive(Serialize, Deserialize)]
enum NewRow<'a> {
    None,
    Whole(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    /// It repeats wide values of the old row.
    Spliced(Vec<Splice<'a>>),
}

/// Some of a new row's bytes, followed by some of the old row's.
#[derive(Serialize, Deserialize)]
struct Splice<'a> {
    #[serde(serialize_with = "as_bytes")]
    own: &'a [u8],
    repeated: Range<usize>,
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(bytes)
}

impl<'a> NewRow<'a> {
    fn of(change: &'a Change) -> NewRow<'a> {
        let Some(new) = &change.new else { return NewRow::None };
        let Some(old) = change.old.as_ref().filter(|old| old.encoded().len() > SPLICED_ROW_BYTES) else {
            return NewRow::Whole(new.encoded());
        };
        let offset = |row: &Row, value: &[u8]| value.as_ptr().addr() - row.encoded().as_ptr().addr();
        let (mut splices, mut done) = (Vec::new(), 0);
        for (was, is) in old.cells().zip(new.cells()).filter_map(|(was, is)| was.zip(is)) {
            if is.len() >= WIDE_VALUE_BYTES && was == is {
                let (from, to) = (offset(old, was), offset(new, is));
                splices.push(Splice { own: &new.encoded()[done..to], repeated: from..from + is.len() });
                done = to + is.len();
            }
        }
        if splices.is_empty() {
            return NewRow::Whole(new.encoded());
        }
        splices.push(Splice { own: &new.encoded()[done..], repeated: 0..0 });
        NewRow::Spliced(splices)
    }
}

/// It is `None` unless the splices repeat parts of the old row, and no more than all of it.
fn spliced_row(old: &[u8], splices: &[Splice<'_>]) -> Option<Row> {
    let (mut parts, mut left) = (Vec::new(), old.len());
    for Splice { own, repeated } in splices {
        parts.extend([*own, old.get(repeated.clone())?]);
        left = left.checked_sub(repeated.len())?;
    }
    Some(Row::from_encoded(parts.concat().into()))
}

/// The order of the records in a segment. Within one group, it is also the order of cursors.
pub type RecordOrder = (Position, TableId, Key);

/// A record that is about to be appended, with the groups to index it under.
pub struct IndexedRecord {
    pub record: ChangeRecord,
    pub order: RecordOrder,
    pub groups: SmallVec<[IndexedGroup; 4]>,
}

#[derive(Clone, Copy)]
pub struct IndexedGroup {
    pub hash: u64,
    /// Only the records of resident groups are clustered.
    pub is_resident: bool,
}

impl ChangeRecord {
    pub fn order(&self, catalog: &Catalog) -> RecordOrder {
        let table = catalog.tables.get(&self.change.table);
        let key = table.zip(self.change.rows().next()).map(|(table, row)| table.primary_key_of(row));
        (self.position, self.change.table, key.unwrap_or_default())
    }

    /// Returns whether the new row was spliced, which earlier builds cannot read.
    pub fn encode(&self, block: &mut Vec<u8>) -> bool {
        let (ChangeRecord { position, xid, change }, new) = (self, NewRow::of(&self.change));
        block.reserve(change.bytes());
        postcard::to_io(&(position, xid, change.table, &change.old, &new), block)
            .expect("plain data encodes");
        matches!(new, NewRow::Spliced(_))
    }

    /// Decodes the record at an offset of a block, and returns where it ends. The rows are slices of the block, unless
    /// the new one was spliced.
    pub fn decode(block: &Bytes, offset: usize) -> Result<(ChangeRecord, usize), DiskError> {
        let row = |encoded: &[u8]| Row::from_encoded(block.slice_ref(encoded));
        let ((position, xid, table, old, new), rest): ((_, _, _, Option<&[u8]>, _), _) =
            postcard::take_from_bytes(&block[offset..])?;
        let new = match new {
            NewRow::None => None,
            NewRow::Whole(encoded) => Some(row(encoded)),
            NewRow::Spliced(splices) => {
                let damaged =
                    || DiskError::Corrupt("a change in the history does not fit its old row".into());
                Some(spliced_row(old.unwrap_or_default(), &splices).ok_or_else(damaged)?)
            }
        };
        let change = Change { table, old: old.map(row), new };
        Ok((ChangeRecord { position, xid, change }, block.len() - rest.len()))
    }

    pub fn decode_all(block: &Bytes) -> Result<Vec<ChangeRecord>, DiskError> {
        let (mut records, mut offset) = (Vec::with_capacity(32), 0);
        while offset < block.len() {
            let (record, end) = ChangeRecord::decode(block, offset)?;
            records.push(record);
            offset = end;
        }
        Ok(records)
    }
}

/// Visits each group that a change touches, with the row that leaves it and the row that enters it.
pub fn each_group(catalog: &Catalog, change: &Change, mut visit: impl FnMut(Group, [Option<&Row>; 2])) {
    let (old, new) = (change.old.as_ref(), change.new.as_ref());
    for (id, (arrangement, _)) in catalog.arrangements.iter().filter(|(_, (a, _))| a.table == change.table) {
        let (by, group) = (&arrangement.by, |key: &Key| Group { arrangement: *id, key: key.clone() });
        if let Some((_, row)) = old.zip(new).filter(|(old, new)| by.is_same_in(old, new)) {
            by.keys(row).iter().for_each(|key| visit(group(key), [old, new]));
            continue;
        }
        let [from, to] = [old, new].map(|row| row.map(|row| by.keys(row)).unwrap_or_default());
        for key in from.iter().filter(|key| to.binary_search(key).is_err()) {
            visit(group(key), [old, None]);
        }
        for key in &to {
            visit(group(key), [old.filter(|_| from.binary_search(key).is_ok()), new]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pair_of_rows_is_decoded_as_it_was() {
        let (wide, other, small) = (vec![b'a'; 50_000], vec![b'b'; 50_000], vec![b'c'; WIDE_VALUE_BYTES]);
        let cells = [None, Some(&b""[..]), Some(&b"1"[..]), Some(&small), Some(&wide), Some(&other)];
        let pairs = cells.iter().flat_map(|a| cells.map(|b| Row::new([*a, b])));
        let others = [Row::new([Some(&wide[..])]), Row::new([Some(&wide[..]), Some(&small), Some(&other)])];
        let rows = Vec::from_iter(pairs.chain(others).map(Some).chain([None]));
        for (old, new) in rows.iter().flat_map(|old| rows.iter().map(move |new| (old, new))) {
            let change = Change { table: TableId(1), old: old.clone(), new: new.clone() };
            let (record, mut block) = (ChangeRecord { position: Position(300), xid: 7, change }, Vec::new());
            let is_spliced = record.encode(&mut block);
            assert_eq!(is_spliced, block != postcard::to_io(&record, Vec::new()).unwrap());
            record.encode(&mut block);
            let decoded = ChangeRecord::decode_all(&block.into()).unwrap();
            assert!(decoded.len() == 2 && decoded.iter().all(|it| it.change == record.change));
        }
    }
}
