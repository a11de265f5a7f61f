//! Reads and writes segment files. They consist of frames, each of which is a checksum, a length and that many bytes.

use std::hash::Hash;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use sv_model::ArrangementId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::block::IndexedBlock;
use crate::disk::{DiskError, Volume};

pub const HEADER_BYTES: usize = 12;
const WRITE_BYTES: usize = 256 << 10;

/// Every part of an index is an array of 64-bit words.
pub type IndexWords = Arc<[u64]>;

#[derive(Clone)]
struct ByBytes;

impl quick_cache::Weighter<(u64, u64), IndexWords> for ByBytes {
    fn weight(&self, _: &(u64, u64), words: &IndexWords) -> u64 {
        size_of_val(&**words) as u64 + 64
    }
}

/// Identifies the contents of an [`IndexedBlock`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct BlockKey {
    pub file: u64,
    pub block: u32,
    /// The size of a block that is still being appended to, and zero for one that has been written.
    pub unwritten_bytes: usize,
    pub arrangement: ArrangementId,
}

impl quick_cache::Weighter<BlockKey, Arc<IndexedBlock>> for ByBytes {
    fn weight(&self, _: &BlockKey, block: &Arc<IndexedBlock>) -> u64 {
        block.memory_bytes() as u64 + 256
    }
}

fn new_cache<K: Eq + Hash, V>(bytes: u64) -> Mutex<Cache<K, V, ByBytes, FixedState>>
where
    ByBytes: quick_cache::Weighter<K, V>,
{
    let (pages, hasher) = (bytes as usize / 4096, FixedState::default());
    Mutex::new(Cache::with(pages, bytes, ByBytes, hasher, DefaultLifecycle::default()))
}

pub struct SegmentFiles {
    pub volume: Arc<dyn Volume>,
    /// Parts of indexes, by file and offset.
    cache: Mutex<Cache<(u64, u64), IndexWords, ByBytes, FixedState>>,
    /// A file's number is never used twice while the history is open, so no entry can become wrong.
    blocks: Mutex<Cache<BlockKey, Arc<IndexedBlock>, ByBytes, FixedState>>,
}

/// The checksum is seeded with the frame's location, so a frame that is read from the wrong place fails it.
fn checksum(file: u64, offset: u64, payload: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(payload, file.rotate_left(40) ^ offset).to_le_bytes()
}

fn damaged(file: u64, offset: u64) -> DiskError {
    DiskError::Corrupt(format!("history segment {file} is damaged at byte {offset}"))
}

impl SegmentFiles {
    /// Each of the two caches may take `cache_bytes`.
    pub fn new(volume: Arc<dyn Volume>, cache_bytes: u64) -> SegmentFiles {
        SegmentFiles { volume, cache: new_cache(cache_bytes), blocks: new_cache(cache_bytes) }
    }

    pub fn cached_bytes(&self) -> usize {
        let indexes = self.cache.lock().weight();
        (indexes + self.blocks.lock().weight()) as usize
    }

    pub fn cached_block(&self, key: BlockKey) -> Option<Arc<IndexedBlock>> {
        self.blocks.lock().get(&key).cloned()
    }

    pub fn cache_block(&self, key: BlockKey, block: Arc<IndexedBlock>) {
        self.blocks.lock().insert(key, block);
    }

    pub fn writer(&self, file: u64, offset: u64) -> FrameWriter<'_> {
        FrameWriter { volume: &*self.volume, file, written: offset, buffer: Vec::new() }
    }

    fn read(&self, file: u64, frame: Range<u64>) -> Result<Bytes, DiskError> {
        let mut header = Bytes::from(self.volume.read_file(file, frame.clone())?);
        let payload = header.split_off(HEADER_BYTES.min(header.len()));
        let intact = header.starts_with(&checksum(file, frame.start, &payload));
        if intact { Ok(payload) } else { Err(damaged(file, frame.start)) }
    }

    /// Reads the header of the frame at the start of the range, and returns where the frame ends.
    pub fn frame_end(&self, file: u64, within: Range<u64>) -> Result<u64, DiskError> {
        let payload = within.start + HEADER_BYTES as u64;
        let header = self.volume.read_file(file, within.start..payload)?;
        let end = header.last_chunk().map(|length| payload + u64::from(u32::from_le_bytes(*length)));
        end.filter(|end| *end <= within.end).ok_or_else(|| damaged(file, within.start))
    }

    pub fn read_block(&self, file: u64, frame: Range<u64>) -> Result<Bytes, DiskError> {
        let block = lz4_flex::decompress_size_prepended(&self.read(file, frame.clone())?);
        block.map(Bytes::from).map_err(|_| damaged(file, frame.start))
    }

    pub fn read_words(&self, file: u64, frame: Range<u64>) -> Result<IndexWords, DiskError> {
        let key = (file, frame.start);
        if let Some(words) = self.cache.lock().get(&key) {
            return Ok(words.clone());
        }
        let words: IndexWords =
            self.read(file, frame)?.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        self.cache.lock().insert(key, words.clone());
        Ok(words)
    }
}

/// Appends frames to a file, and returns where each lies. Small ones share a write.
pub struct FrameWriter<'a> {
    volume: &'a dyn Volume,
    file: u64,
    /// The offset at which the buffer belongs.
    written: u64,
    buffer: Vec<u8>,
}

impl FrameWriter<'_> {
    pub fn offset(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    pub fn block(&mut self, records: &[u8]) -> Result<Range<u64>, DiskError> {
        self.frame(&lz4_flex::compress_prepend_size(records))
    }

    pub fn words(&mut self, words: &[u64]) -> Result<Range<u64>, DiskError> {
        self.frame(&words.iter().flat_map(|word| word.to_le_bytes()).collect::<Vec<_>>())
    }

    fn frame(&mut self, payload: &[u8]) -> Result<Range<u64>, DiskError> {
        if self.buffer.len() >= WRITE_BYTES {
            self.flush()?;
        }
        let start = self.offset();
        self.buffer.extend(checksum(self.file, start, payload));
        self.buffer.extend((payload.len() as u32).to_le_bytes());
        self.buffer.extend(payload);
        Ok(start..self.offset())
    }

    /// It must be called after the last frame.
    pub fn flush(&mut self) -> Result<(), DiskError> {
        self.volume.write_file(self.file, self.written, &self.buffer)?;
        self.written = self.offset();
        self.buffer.clear();
        Ok(())
    }
}
