//! Keeps blocks of [cached rows](super::cached_rows) in the volume's scratch file, where they take none of the process's memory.
//!
//! Serve nodes cache the groups that their clients read, so most of a store node's groups are read once and then only changed.
//! A block is read and written whole, which costs a small part of what its rows would cost in the LSM tree.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{DiskError, Volume};

/// Slots come in this many sizes between one power of two and the next.
const SIZES_PER_DOUBLING: usize = 8;

pub struct Shelf {
    volume: Arc<dyn Volume>,
    max_bytes: u64,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    end: u64,
    /// Each is a size and an offset.
    free: BTreeSet<(usize, u64)>,
}

/// One block. Its slot is free once it is dropped.
pub struct Shelved {
    shelf: Arc<Shelf>,
    slot: (usize, u64),
    length: usize,
    checksum: u64,
}

impl Shelf {
    pub fn new(volume: Arc<dyn Volume>, max_bytes: u64) -> Arc<Shelf> {
        Arc::new(Shelf { volume, max_bytes, slots: Mutex::default() })
    }

    fn take_slot(&self, length: usize) -> Option<(usize, u64)> {
        let Slots { end, free } = &mut *self.slots.lock();
        let size = length.next_multiple_of(length.next_power_of_two().div_ceil(2 * SIZES_PER_DOUBLING));
        if let Some(&slot) = free.range((size, 0)..(2 * size, 0)).next() {
            return free.take(&slot);
        }
        (*end + size as u64 <= self.max_bytes).then(|| (size, std::mem::replace(end, *end + size as u64)))
    }

    /// It is `None` if the shelf is full or the disk will not take the block, which must then stay in memory.
    pub fn put(self: &Arc<Shelf>, block: &[u8]) -> Option<Shelved> {
        let (slot, length) = (self.take_slot(block.len())?, block.len());
        let shelved = Shelved { shelf: self.clone(), slot, length, checksum: xxh3_64(block) };
        self.volume.write_scratch(slot.1, block).ok().map(|()| shelved)
    }
}

impl Shelved {
    pub fn read(&self) -> Result<Vec<u8>, DiskError> {
        let offset = self.slot.1;
        let block = self.shelf.volume.read_scratch(offset..offset + self.length as u64)?;
        let damage = || DiskError::Corrupt(format!("the scratch file is damaged at byte {offset}"));
        if xxh3_64(&block) == self.checksum { Ok(block) } else { Err(damage()) }
    }
}

impl Drop for Shelved {
    fn drop(&mut self) {
        self.shelf.slots.lock().free.insert(self.slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory_disk::MemoryDisk;

    #[test]
    fn a_slot_is_used_again_once_its_block_has_gone_and_the_file_stays_within_its_bound() {
        let shelf = Shelf::new(Arc::new(MemoryDisk::default()), 2500);
        let [first, second] = [1, 2].map(|byte| shelf.put(&[byte; 1000]).unwrap());
        assert!(shelf.put(&[3; 900]).is_none());
        drop(first);
        assert_eq!(shelf.put(&[3; 900]).unwrap().read(), Ok(vec![3; 900]));
        assert_eq!(second.read(), Ok(vec![2; 1000]));
    }

    #[test]
    fn a_full_disk_takes_no_block_and_a_damaged_one_gives_none() {
        let disk = MemoryDisk::default();
        let shelf = Shelf::new(Arc::new(disk.clone()), 2500);
        let block = shelf.put(&[1; 1000]).unwrap();
        disk.rot(7);
        assert!(matches!(block.read(), Err(DiskError::Corrupt(_))));
        disk.set_full(true);
        assert!(shelf.put(&[2; 1000]).is_none());
    }
}
