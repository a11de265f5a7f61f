//! A disk in memory, which can lose power, fill up and rot.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Disk, DiskError, Visit, Volume, Writes};

/// Clones are the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Default)]
struct Contents {
    map: BTreeMap<Vec<u8>, Bytes>,
    /// For each write since the last sync, the writes that take it back.
    unsynced: Vec<Writes>,
    files: BTreeMap<u64, File>,
    full: bool,
    bytes_read: usize,
}

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    synced: usize,
}

impl Contents {
    fn write(&mut self, writes: Writes) -> Writes {
        let mut swap = |key: &Vec<u8>, value| match value {
            Some(value) => self.map.insert(key.clone(), value),
            None => self.map.remove(key),
        };
        writes.into_iter().map(|(key, value)| (swap(&key, value), key)).map(|(old, key)| (key, old)).collect()
    }

    fn file(&mut self, file: u64) -> Result<&mut File, DiskError> {
        self.files.get_mut(&file).ok_or_else(|| DiskError::Corrupt(format!("file {file} is missing")))
    }

    fn check_space(&self) -> Result<(), DiskError> {
        if self.full { Err(DiskError::Full) } else { Ok(()) }
    }
}

impl MemoryDisk {
    /// Loses some of what was not synced. `choice` decides how much.
    pub fn lose_power(&self, choice: u64) {
        let mut contents = self.0.lock();
        let unsynced = std::mem::take(&mut contents.unsynced);
        let kept = choice as usize % (unsynced.len() + 1);
        for undo in unsynced.into_iter().skip(kept).rev() {
            contents.write(undo);
        }
        for file in contents.files.values_mut() {
            file.synced += (choice >> 16) as usize % (file.bytes.len() - file.synced + 1);
            file.bytes.truncate(file.synced);
        }
    }

    /// Another disk, with what this one has now.
    pub fn copy(&self) -> MemoryDisk {
        MemoryDisk(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// While it is full, every write fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Flips one bit in one file. `choice` decides which.
    pub fn rot(&self, choice: u64) {
        let mut contents = self.0.lock();
        let total: usize = contents.files.values().map(|file| file.bytes.len()).sum();
        let mut bytes = contents.files.values_mut().flat_map(|file| &mut file.bytes);
        if let Some(byte) = bytes.nth(choice as usize % total.max(1)) {
            *byte ^= 1;
        }
    }

    /// A measure of work that does not depend on the machine.
    pub fn bytes_read(&self) -> usize {
        self.0.lock().bytes_read
    }

    pub fn bytes(&self) -> usize {
        let contents = self.0.lock();
        let map: usize = contents.map.iter().map(|(key, value)| key.len() + value.len()).sum();
        map + contents.files.values().map(|file| file.bytes.len()).sum::<usize>()
    }
}

impl Disk for MemoryDisk {
    fn open(&self) -> Result<Arc<dyn Volume>, DiskError> {
        Ok(Arc::new(self.clone()))
    }

    fn wipe(&self) -> Result<(), DiskError> {
        let mut contents = self.0.lock();
        *contents = Contents { full: contents.full, ..Contents::default() };
        Ok(())
    }

    fn blocks(&self) -> bool {
        false
    }
}

impl Volume for MemoryDisk {
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError> {
        let Contents { map, bytes_read, .. } = &mut *self.0.lock();
        let entries = map.range::<[u8], _>((Bound::Included(keys.start), Bound::Excluded(keys.end)));
        let _ = entries
            .inspect(|(_, value)| *bytes_read += value.len())
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&self, writes: Writes) -> Result<(), DiskError> {
        let mut contents = self.0.lock();
        contents.check_space()?;
        let undo = contents.write(writes);
        contents.unsynced.push(undo);
        Ok(())
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.0.lock().unsynced.clear();
        Ok(())
    }

    fn files(&self) -> Result<Vec<u64>, DiskError> {
        Ok(self.0.lock().files.keys().copied().collect())
    }

    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let mut contents = self.0.lock();
        contents.check_space()?;
        let file = contents.files.entry(file).or_default();
        file.bytes.resize(offset as usize, 0);
        file.synced = file.synced.min(file.bytes.len());
        file.bytes.extend_from_slice(bytes);
        Ok(())
    }

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        let mut contents = self.0.lock();
        contents.bytes_read += (range.end - range.start) as usize;
        let bytes = contents.file(file)?.bytes.get(range.start as usize..range.end as usize);
        bytes.map(<[u8]>::to_vec).ok_or_else(|| DiskError::Corrupt(format!("file {file} is too short")))
    }

    fn sync_file(&self, file: u64) -> Result<(), DiskError> {
        self.0.lock().file(file).map(|file| file.synced = file.bytes.len())
    }

    fn remove_file(&self, file: u64) -> Result<(), DiskError> {
        self.0.lock().files.remove(&file);
        Ok(())
    }
}
