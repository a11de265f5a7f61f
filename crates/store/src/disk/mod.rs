//! What the store needs from a disk: one ordered key-value map, some append-only files, and a scratch file.

mod directory;
mod fail_stop;
mod verify;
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
    /// The device or the file system failed a read. That may pass, but it is also how they report damage.
    #[error("the store's disk could not be read: {0}")]
    Unreadable(String),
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
    /// Only one volume may be open at a time. After any error it must be dropped, and the disk opened again.
    fn open(&self) -> Result<Arc<dyn Volume>, DiskError>;

    /// Discards everything. No volume may be open.
    fn wipe(&self) -> Result<(), DiskError>;

    /// Whether calls may block, and must therefore run on threads of their own.
    fn blocks(&self) -> bool;
}

pub trait Volume: Send + Sync + 'static {
    /// Visits keys and values in order. Damage gives an error, and never a wrong value. The scan is not a snapshot:
    /// it may see any subset of the writes that are made meanwhile.
    fn scan(&self, keys: Range<&[u8]>, visit: Visit<'_>) -> Result<(), DiskError>;

    /// Applies the writes atomically. A crash may lose the latest calls since the last [`Volume::sync`], but never a
    /// call without all that came after it.
    fn write(&self, writes: WriteBatch) -> Result<(), DiskError>;

    fn sync(&self) -> Result<(), DiskError>;

    /// A number below 2<sup>40</sup> that is drawn at random for each opening of a real disk. What is numbered from it
    /// is not mistaken for what another directory, or another life of this one, has written.
    fn nonce(&self) -> u64;

    /// The memory that it has for what was read or written lately.
    fn cached_bytes(&self) -> usize {
        0
    }

    fn files(&self) -> Result<Vec<u64>, DiskError>;

    /// Creates the file if necessary. Files have no checksums of their own, so readers must verify what they read.
    fn write_file(&self, file: u64, offset: u64, bytes: &[u8]) -> Result<(), DiskError>;

    fn read_file(&self, file: u64, range: Range<u64>) -> Result<Vec<u8>, DiskError>;

    fn sync_file(&self, file: u64) -> Result<(), DiskError>;

    fn remove_file(&self, file: u64) -> Result<(), DiskError>;

    /// The scratch file may be written anywhere, has no checksums, and ends with the volume. A failed write harms nothing else.
    fn write_scratch(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError>;

    fn read_scratch(&self, range: Range<u64>) -> Result<Vec<u8>, DiskError>;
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
