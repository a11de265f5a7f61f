//! After a failed write, the replica's memory is ahead of its disk. If any thread then saved that state, the disk
//! would claim to have what it lacks.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use super::{DiskError, Visit, Volume, WriteBatch};

/// A volume that takes no more writes once one has failed.
pub struct FailStop {
    volume: Arc<dyn Volume>,
    failure: OnceLock<DiskError>,
}

impl FailStop {
    pub fn wrap(volume: Arc<dyn Volume>) -> Arc<dyn Volume> {
        Arc::new(FailStop { volume, failure: OnceLock::new() })
    }

    fn attempt(&self, write: impl FnOnce() -> Result<(), DiskError>) -> Result<(), DiskError> {
        match self.failure.get() {
            Some(failure) => Err(failure.clone()),
            None => write().map_err(|error| self.failure.get_or_init(|| error).clone()),
        }
    }
}

impl Volume for FailStop {
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError> {
        self.volume.scan(keys, visit)
    }

    fn write(&self, writes: WriteBatch) -> Result<(), DiskError> {
        self.attempt(|| self.volume.write(writes))
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.attempt(|| self.volume.sync())
    }

    fn cached_bytes(&self) -> usize {
        self.volume.cached_bytes()
    }

    fn nonce(&self) -> u64 {
        self.volume.nonce()
    }

    fn files(&self) -> Result<Vec<u64>, DiskError> {
        self.volume.files()
    }

    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.attempt(|| self.volume.write_file(file, offset, bytes))
    }

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.volume.read_file(file, range)
    }

    fn sync_file(&self, file: u64) -> Result<(), DiskError> {
        self.attempt(|| self.volume.sync_file(file))
    }

    fn remove_file(&self, file: u64) -> Result<(), DiskError> {
        self.volume.remove_file(file)
    }

    fn write_scratch(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        self.volume.write_scratch(offset, bytes)
    }

    /// The log reads it in the middle of applying a batch.
    fn read_scratch(&self, range: Range<u64>) -> Result<Vec<u8>, DiskError> {
        self.volume.read_scratch(range).map_err(|error| self.failure.get_or_init(|| error).clone())
    }
}
