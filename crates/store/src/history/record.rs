//! One change as the history keeps it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Catalog, Change, Group, Key, Position, Row, TableId, Xid};

use crate::disk::DiskError;

#[derive(Serialize, Deserialize)]
pub struct ChangeRecord {
    pub position: Position,
    pub xid: Xid,
    pub change: Change,
}

/// Few changes are in more groups than this.
pub const USUAL_GROUPS: usize = 12;

/// The order of the records in a segment. Within one group, it is also the order of cursors.
pub type RecordOrder = (Position, TableId, Key);

/// A record that is about to be appended, with the groups to index it under.
pub struct IndexedRecord {
    pub record: ChangeRecord,
    pub order: RecordOrder,
    pub groups: SmallVec<[IndexedGroup; USUAL_GROUPS]>,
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

    pub fn encode(&self, block: &mut Vec<u8>) {
        block.reserve(self.change.bytes());
        postcard::to_io(self, block).expect("plain data encodes");
    }

    /// Decodes the record at an offset of a block, and returns where it ends. The rows are slices of the block.
    pub fn decode(block: &Bytes, offset: usize) -> Result<(ChangeRecord, usize), DiskError> {
        let row = |encoded: Option<&[u8]>| encoded.map(|encoded| Row::from_encoded(block.slice_ref(encoded)));
        let ((position, xid, table, old, new), rest) = postcard::take_from_bytes(&block[offset..])?;
        let change = Change { table, old: row(old), new: row(new) };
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
            let mut visit = |key| visit(Group { arrangement: *id, key }, [old, new]);
            match by.is_multivalued() {
                true => by.keys(row).into_iter().for_each(visit),
                false => by.each_key(row, |key| visit(Key::from_encoded(key))),
            }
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
