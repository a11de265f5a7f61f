//! On disk, rows are in numbered *spaces*: ranges of keys, one for each fill of a group. A number is never used
//! again, so a space is dropped at once by forgetting it. A background sweep deletes its rows later.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use sv_model::{Key, Row};
use sv_ports::StoreError;

use super::NUMBER_BITS;
use crate::disk::{DiskError, MAX_KEY_BYTES, Volume, WriteBatch};

pub type Space = u64;

const ROWS: &[u8] = b"r";
const PREFIX_BYTES: usize = 9;
/// A value that refers to a [shared row](super::shared) begins with this. No row does, since the length of its first
/// cell would have no end.
const REFERENCE: &[u8] = &[u8::MAX; 5];
/// The spaces of one opening are divided into lanes, which take turns. If every new space had the highest keys so far,
/// the LSM tree would only ever move its tables down whole, and would never merge deletions into the rows that they delete.
const LANE_BITS: u32 = 6;
const SWEEP_KEYS: usize = 2048;
const SWEEP_RANGES: usize = 256;
/// A read seeks past the entries of a row that has changed often, once it has passed over this many.
const PASSED_BEFORE_SEEK: usize = 8;

fn first_key(space: Space) -> Vec<u8> {
    [ROWS, &space.to_be_bytes()].concat()
}

pub fn row_key(space: Space, primary_key: &Key) -> Result<Vec<u8>, StoreError> {
    check_length(primary_key).map(|()| [ROWS, &space.to_be_bytes(), primary_key.encoded()].concat())
}

pub fn check_length(primary_key: &Key) -> Result<(), StoreError> {
    if PREFIX_BYTES + primary_key.encoded().len() + size_of::<u64>() > MAX_KEY_BYTES {
        return Err(StoreError::Invalid(format!("a row's primary key is over {MAX_KEY_BYTES} bytes")));
    }
    Ok(())
}

/// A copy, so that the disk's queue does not keep alive the batch that the row is a slice of.
pub fn row_value(row: &Row) -> Bytes {
    Bytes::copy_from_slice(row.encoded())
}

/// The key of the row in a space that has only one.
pub fn only_key(space: Space) -> Vec<u8> {
    first_key(space)
}

/// Stands for the only row of a space, which has so many bytes.
pub fn reference_value(space: Space, bytes: u64) -> Bytes {
    [REFERENCE, &space.to_be_bytes(), &bytes.to_be_bytes()].concat().into()
}

fn as_reference(value: &[u8]) -> Option<(Space, u64)> {
    let ([space, bytes], []) = value.strip_prefix(REFERENCE)?.as_chunks() else { return None };
    Some((u64::from_be_bytes(*space), u64::from_be_bytes(*bytes)))
}

/// The row that a value stands for. A shared row can be gone by now, but only if its group has been released, or if the
/// history has a later change to it. The reader then undoes that change like any other.
fn resolve(volume: &dyn Volume, value: Row) -> Result<Option<Row>, DiskError> {
    let Some((space, _)) = as_reference(value.encoded()) else { return Ok(Some(value)) };
    Ok(volume.get(&only_key(space))?.map(|row| Row::from_encoded(row.into())))
}

pub fn read_row(volume: &dyn Volume, key: &[u8]) -> Result<Option<Row>, DiskError> {
    volume.get(key)?.map_or(Ok(None), |value| resolve(volume, Row::from_encoded(value.into())))
}

/// An empty value stands for a row that is absent.
pub fn stored_row(value: &[u8]) -> Option<Row> {
    (!value.is_empty()).then(|| Row::from_encoded(Bytes::copy_from_slice(value)))
}

/// Consecutive rows of a group by primary key, with `None` for a row that is known to be absent.
#[derive(Default)]
pub struct RowRange {
    pub rows: BTreeMap<Key, Option<Row>>,
    /// The last key that it covers, if it stops short of the group's end.
    pub end: Option<Key>,
}

impl RowRange {
    /// Reads the rows after the primary key `after`, until they pass `limit` bytes. The keys in the space may have a
    /// suffix after the primary key, which is as long as `floor`. Only the first entry for each primary key whose suffix
    /// is not below that counts.
    pub fn read(
        volume: &dyn Volume,
        space: Space,
        after: &Key,
        limit: usize,
        floor: &[u8],
    ) -> Result<RowRange, DiskError> {
        let mut start = [&first_key(space), after.encoded()].concat();
        start.truncate(MAX_KEY_BYTES);
        let (mut range, mut bytes, mut next) = (RowRange::default(), 0, Some(start));
        // The primary key that the scan is at, and how many of its entries have been passed over.
        let (mut current, mut passed) = (after.clone(), 0);
        while let Some(start) = next.take() {
            volume.scan(&start[..]..&first_key(space + 1), &mut |whole, value| {
                let (head, suffix) = whole.split_at(whole.len() - floor.len());
                let key = &head[PREFIX_BYTES..];
                if key > current.encoded() {
                    if bytes > limit {
                        range.end = Some(current.clone());
                        return ControlFlow::Break(());
                    }
                    (current, passed) = (Key::from_encoded(key), 0);
                }
                let is_done = key <= range.rows.last_key_value().map_or(after, |(last, _)| last).encoded();
                if !is_done && suffix >= floor {
                    let own_bytes = if value.is_empty() { key.len() } else { value.len() };
                    bytes = as_reference(value)
                        .map_or(own_bytes, |(_, bytes)| bytes as usize)
                        .saturating_add(bytes);
                    range.rows.insert(current.clone(), stored_row(value));
                    return ControlFlow::Continue(());
                }
                bytes += if !is_done && passed == 0 { key.len() } else { 0 };
                passed += 1;
                if floor.is_empty() || passed % PASSED_BEFORE_SEEK > 0 {
                    return ControlFlow::Continue(());
                }
                next =
                    Some([head, &if is_done { vec![u8::MAX; floor.len()] } else { floor.to_vec() }].concat());
                ControlFlow::Break(())
            })?;
        }
        for row in range.rows.values_mut() {
            *row = row.take().map_or(Ok(None), |value| resolve(volume, value))?;
        }
        Ok(range)
    }
}

pub struct Spaces {
    first: Space,
    /// How many spaces have been taken from each lane.
    taken: Mutex<[u64; 1 << LANE_BITS]>,
    garbage: Mutex<VecDeque<Range<Vec<u8>>>>,
}

/// Spaces that become garbage when this is dropped, as when a fill fails.
pub struct SpaceLease {
    pub spaces: Range<Space>,
    owner: Arc<Spaces>,
}

impl Drop for SpaceLease {
    fn drop(&mut self) {
        self.owner.discard(self.spaces.clone());
    }
}

impl Spaces {
    pub fn new(first: Space) -> Arc<Spaces> {
        Arc::new(Spaces { first, taken: Mutex::new([0; _]), garbage: Mutex::default() })
    }

    /// After a restart, any earlier space that no resident group uses may have rows left in it.
    pub fn discard_all_but(&self, mut used: Vec<Space>) {
        used.sort_unstable();
        let mut gap = 0;
        for space in used.into_iter().chain([self.first]) {
            self.discard(gap..space);
            gap = space + 1;
        }
    }

    pub fn lease(self: &Arc<Spaces>, count: usize) -> SpaceLease {
        let mut taken = self.taken.lock();
        let (lane, taken) = (0u64..)
            .zip(taken.iter_mut())
            .min_by_key(|(lane, taken)| (**taken, lane.reverse_bits()))
            .expect("there are lanes");
        let first = self.first + (lane << (NUMBER_BITS - LANE_BITS)) + *taken;
        *taken += count as u64;
        SpaceLease { spaces: first..first + count as u64, owner: self.clone() }
    }

    pub fn discard(&self, spaces: Range<Space>) {
        if !spaces.is_empty() {
            self.garbage.lock().push_back(first_key(spaces.start)..first_key(spaces.end));
        }
    }

    /// Removes a little of the garbage, and says whether there is more.
    pub fn sweep(&self, volume: &dyn Volume) -> Result<bool, DiskError> {
        let mut writes = WriteBatch::new();
        for _ in 0..SWEEP_RANGES {
            let Some(keys) = self.garbage.lock().pop_front() else { break };
            let mut rest = None;
            volume.scan(&keys.start[..]..&keys.end, &mut |key, _| {
                if writes.len() == SWEEP_KEYS {
                    rest = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                writes.insert(key.to_vec(), None);
                ControlFlow::Continue(())
            })?;
            if let Some(rest) = rest {
                self.garbage.lock().push_front(rest..keys.end);
                break;
            }
        }
        if !writes.is_empty() {
            volume.write(writes)?;
        }
        Ok(!self.garbage.lock().is_empty())
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{DirectoryDisk, Disk};

    #[test]
    fn the_rows_of_dropped_spaces_leave_a_real_disk() {
        const WRITTEN_BYTES: u64 = 160 << 20;
        const ROW_BYTES: usize = 2 << 10;
        const ROWS: u8 = 32;
        let (folder, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(1));
        let disk = DirectoryDisk::new(folder.path()).with_cache(1 << 20);
        let (volume, spaces, mut kept) = (disk.open().unwrap(), Spaces::new(0), VecDeque::new());
        for _ in 0..WRITTEN_BYTES / (u64::from(ROWS) * ROW_BYTES as u64) {
            let lease = spaces.lease(1);
            let row = |id| {
                let mut value = vec![0; ROW_BYTES];
                random.fill_bytes(&mut value);
                (row_key(lease.spaces.start, &Key::from_encoded(&[id])).unwrap(), Some(value.into()))
            };
            volume.write((0..ROWS).map(row).collect()).unwrap();
            kept.push_front(lease);
            kept.truncate(16);
            while spaces.sweep(&*volume).unwrap() {}
        }
        drop(volume);
        // Compaction may be behind, and only an opening is sure to remove the tables that it has replaced.
        let table_bytes = |_| {
            let volume = disk.open().unwrap();
            let tables = folder.path().join("rows/keyspaces/1/tables").read_dir().unwrap();
            let bytes: u64 = tables.filter_map(|table| Some(table.ok()?.metadata().ok()?.len())).sum();
            std::thread::sleep(std::time::Duration::from_millis(200));
            drop(volume);
            bytes
        };
        assert!((0..20).map(table_bytes).any(|bytes| bytes < WRITTEN_BYTES / 5));
    }
}
