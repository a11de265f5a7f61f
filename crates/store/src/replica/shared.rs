//! Large rows that many resident groups have, as one that lists a team's members is in the group of each member.
//!
//! A group normally has its own copy of each row. Once the copies of a large row come to a chunk, the row is instead
//! written to a space of its own, and further groups get a *reference* to that. The space is never changed, since a new
//! version of the row is another row. It is dropped with the last reference.
//!
//! Only memory knows who refers to what. So a group that has a reference has no record on disk, and after a restart it
//! is filled again.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_model::{Key, KeySpec, Row};
use xxhash_rust::xxh3::xxh3_64;

use super::space::{SpaceLease, Spaces, only_key, reference_value, row_value};
use crate::disk::{DiskError, Volume, WriteBatch};

/// A row is large if it is one part in this many of a chunk. A reference counts as that size among the resident bytes,
/// which bounds the memory of all the references.
const LARGE_FRACTION: usize = 256;
/// However large a row is, this many groups may have a copy of it.
const FEW_COPIES: u64 = 4;
/// The copies are counted for at most this many rows at once.
const COUNTERS: usize = 4096;

pub struct SharedRows {
    volume: Arc<dyn Volume>,
    spaces: Arc<Spaces>,
    chunk_bytes: u64,
    pub large_bytes: u64,
    by_hash: Mutex<HashMap<u64, Weak<SharedRow>, FixedState>>,
    /// The hash of a row, and how many copies of it were made lately. A row may take the counter of another.
    copies: Mutex<Vec<(u64, u64)>>,
    bytes: AtomicU64,
}

pub struct SharedRow {
    lease: SpaceLease,
    bytes: u64,
    hash: u64,
    owner: Arc<SharedRows>,
}

impl Drop for SharedRow {
    fn drop(&mut self) {
        self.owner.bytes.fetch_sub(self.bytes, Relaxed);
        let mut by_hash = self.owner.by_hash.lock();
        if by_hash.get(&self.hash).is_some_and(|listed| std::ptr::eq(listed.as_ptr(), self)) {
            by_hash.remove(&self.hash);
        }
    }
}

impl SharedRows {
    pub fn new(volume: Arc<dyn Volume>, spaces: Arc<Spaces>, chunk_bytes: usize) -> Arc<SharedRows> {
        Arc::new(SharedRows {
            volume,
            spaces,
            chunk_bytes: chunk_bytes as u64,
            large_bytes: chunk_bytes.div_ceil(LARGE_FRACTION) as u64,
            by_hash: Mutex::default(),
            copies: Mutex::new(vec![(0, 0); COUNTERS]),
            bytes: AtomicU64::new(0),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The shared row that equals this one, if there is one. The bytes are compared, since hashes can be made to collide.
    fn find(&self, row: &Row, hash: u64) -> Result<Option<Arc<SharedRow>>, DiskError> {
        let Some(found) = self.by_hash.lock().get(&hash).and_then(Weak::upgrade) else { return Ok(None) };
        let stored = self.volume.get(&only_key(found.lease.spaces.start))?;
        Ok((stored.as_deref() == Some(row.encoded())).then_some(found))
    }

    /// Counts one more copy of the row, and returns whether that is too many.
    fn is_copied_too_often(&self, row: &Row, hash: u64) -> bool {
        let counter = &mut self.copies.lock()[hash as usize % COUNTERS];
        *counter = (hash, if counter.0 == hash { counter.1 + 1 } else { 1 });
        counter.1 > FEW_COPIES && counter.1 * row.encoded().len() as u64 > self.chunk_bytes
    }

    fn add(self: &Arc<Self>, row: &Row, hash: u64) -> Result<Arc<SharedRow>, DiskError> {
        let (lease, bytes) = (self.spaces.lease(1), row.encoded().len() as u64);
        self.volume.write(WriteBatch::from([(only_key(lease.spaces.start), Some(row_value(row)))]))?;
        self.bytes.fetch_add(bytes, Relaxed);
        let shared = Arc::new(SharedRow { lease, bytes, hash, owner: self.clone() });
        self.by_hash.lock().insert(hash, Arc::downgrade(&shared));
        Ok(shared)
    }
}

/// What one group gets for a row.
#[derive(Clone)]
pub struct Placed {
    /// The row or a reference to it, to be written to the group's space.
    pub value: Bytes,
    pub shared: Option<Arc<SharedRow>>,
    /// What this adds to the resident bytes.
    pub added_bytes: u64,
}

/// Places one row in one group after another.
pub struct Placer<'a> {
    rows: &'a Arc<SharedRows>,
    row: &'a Row,
    hash: Option<u64>,
    shared: Option<Arc<SharedRow>>,
}

impl<'a> Placer<'a> {
    pub fn new(rows: &'a Arc<SharedRows>, row: &'a Row) -> Placer<'a> {
        Placer { rows, row, hash: None, shared: None }
    }

    /// Whether the row is large, and can be in several groups with these keys. If not, each group gets a plain copy.
    pub fn may_share<'k>(&self, by: impl FnOnce() -> &'k KeySpec) -> bool {
        self.row.encoded().len() as u64 >= self.rows.large_bytes && by().is_multivalued()
    }

    /// The row must be one that groups [may share](Placer::may_share).
    pub fn place(&mut self) -> Result<Placed, DiskError> {
        let (rows, row, bytes) = (self.rows, self.row, self.row.encoded().len() as u64);
        let copy = || Ok(Placed { value: row_value(row), shared: None, added_bytes: bytes });
        let is_first = self.hash.is_none();
        let (hash, mut added_bytes) =
            (*self.hash.get_or_insert_with(|| xxh3_64(row.encoded())), rows.large_bytes);
        if is_first {
            self.shared = rows.find(row, hash)?;
        }
        if self.shared.is_none() && rows.is_copied_too_often(row, hash) {
            self.shared = Some(rows.add(row, hash)?);
            added_bytes += bytes;
        }
        let Some(shared) = &self.shared else { return copy() };
        let value = reference_value(shared.lease.spaces.start, bytes);
        Ok(Placed { value, shared: Some(shared.clone()), added_bytes })
    }
}

/// The shared rows that one group refers to, by primary key. Most groups have none, and pay one word for it.
#[derive(Default)]
pub struct References(Option<Box<ReferenceMap>>);

#[derive(Default)]
struct ReferenceMap {
    rows: BTreeMap<Key, Arc<SharedRow>>,
    saved_bytes: u64,
}

impl SharedRow {
    /// How much less a reference counts for than a copy.
    fn saved_bytes(&self) -> u64 {
        self.bytes - self.owner.large_bytes
    }
}

impl References {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// How much less the group counts for than if it had copies.
    pub fn saved_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |map| map.saved_bytes)
    }

    /// The group's part of the size of the rows, if each is divided equally among those who refer to it.
    pub fn share_of_bytes(&self) -> u64 {
        let rows = self.0.iter().flat_map(|map| map.rows.values());
        rows.map(|row| row.bytes.div_ceil(Arc::strong_count(row) as u64)).sum()
    }

    /// Sets or removes the reference for a primary key, and returns the one that it had.
    pub fn replace(&mut self, primary_key: &Key, new: Option<Arc<SharedRow>>) -> Option<Arc<SharedRow>> {
        let map = if new.is_some() { self.0.get_or_insert_default() } else { self.0.as_mut()? };
        map.saved_bytes += new.as_deref().map_or(0, SharedRow::saved_bytes);
        let old = match new {
            Some(new) => map.rows.insert(primary_key.clone(), new),
            None => map.rows.remove(primary_key),
        };
        map.saved_bytes -= old.as_deref().map_or(0, SharedRow::saved_bytes);
        self.0.take_if(|map| map.rows.is_empty());
        old
    }
}
