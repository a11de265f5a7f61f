//! All that the store needs of a disk: one ordered map, and files that only grow.

mod directory;
mod fail_stop;
mod write_behind;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
pub use directory::DirectoryDisk;
pub use fail_stop::FailStop;
use sv_model::DecodeError;

/// The longest key that the map takes.
pub const MAX_KEY_BYTES: usize = 65_000;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DiskError {
    #[error("the store's disk is full")]
    Full,
    /// Nothing on the disk can be trusted.
    #[error("the store's disk is damaged: {0}")]
    Corrupt(String),
    /// The disk is intact, so it is left as it is.
    #[error(
        "another build wrote the store's disk, and this one cannot read it ({0}): run that build, or empty the \
         data directory"
    )]
    Unsupported(String),
    #[error("the store's disk failed: {0}")]
    Io(String),
}

impl From<postcard::Error> for DiskError {
    fn from(error: postcard::Error) -> DiskError {
        DiskError::Corrupt(error.to_string())
    }
}

impl From<DecodeError> for DiskError {
    fn from(error: DecodeError) -> DiskError {
        match error {
            DecodeError::Unsupported(what) => DiskError::Unsupported(what),
            DecodeError::Damaged => DiskError::Corrupt(error.to_string()),
        }
    }
}

/// New values by key, with `None` to remove one.
pub type WriteBatch = BTreeMap<Vec<u8>, Option<Bytes>>;

/// Gathers writes, and passes them to the volume whenever they reach a size.
pub struct ChunkedWrites<'a> {
    volume: &'a dyn Volume,
    writes: WriteBatch,
    bytes: usize,
    chunk_bytes: usize,
}

impl<'a> ChunkedWrites<'a> {
    pub fn new(volume: &'a dyn Volume, chunk_bytes: usize) -> ChunkedWrites<'a> {
        ChunkedWrites { volume, writes: WriteBatch::new(), bytes: 0, chunk_bytes }
    }

    pub fn push(&mut self, key: Vec<u8>, value: Option<Bytes>) -> Result<(), DiskError> {
        self.bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        self.writes.insert(key, value);
        if self.bytes > self.chunk_bytes { self.flush() } else { Ok(()) }
    }

    pub fn flush(&mut self) -> Result<(), DiskError> {
        self.bytes = 0;
        if self.writes.is_empty() { Ok(()) } else { self.volume.write(std::mem::take(&mut self.writes)) }
    }
}

pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

pub trait Disk: Send + Sync + 'static {
    /// There is one volume at a time. After any error it must be dropped and opened again.
    fn open(&self) -> Result<Arc<dyn Volume>, DiskError>;

    /// Discards everything. No volume may be open.
    fn wipe(&self) -> Result<(), DiskError>;

    /// Whether calls can take time, and so belong on threads of their own.
    fn blocks(&self) -> bool;
}

pub trait Volume: Send + Sync + 'static {
    /// Visits keys and values in order. Damage is an error, never a wrong value. It is no snapshot: of the
    /// writes that are made meanwhile it may see any part.
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError>;

    /// Atomic. A crash loses only calls since the last [`Volume::sync`], and only the latest of them.
    fn write(&self, writes: WriteBatch) -> Result<(), DiskError>;

    fn sync(&self) -> Result<(), DiskError>;

    fn files(&self) -> Result<Vec<u64>, DiskError>;

    /// Makes the file if need be. Readers must check what they get back.
    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError>;

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError>;

    fn sync_file(&self, file: u64) -> Result<(), DiskError>;

    fn remove_file(&self, file: u64) -> Result<(), DiskError>;
}

impl dyn Volume {
    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let mut found = None;
        self.scan(key..&[key, &[0]].concat(), &mut |_, value| {
            found = Some(value.to_vec());
            ControlFlow::Break(())
        })?;
        Ok(found)
    }
}
