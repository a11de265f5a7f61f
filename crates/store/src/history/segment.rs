//! A segment is one file of history. It holds compressed blocks of records in [`ChangeRecord::order`]. When it is
//! sealed, its index and its table of blocks are appended. Until then those are in memory, and are rebuilt from the
//! blocks after a crash.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use sv_model::{Arrangement, ArrangementId, Catalog, Position};
use sv_ports::group_hash;

use super::block::IndexedBlock;
use super::files::{BlockKey, SegmentFiles};
use super::index::{BloomFilter, IndexPages, Postings};
use super::record::{ChangeRecord, each_group};
use crate::disk::DiskError;

/// To read one change, a block of about this size must be decompressed.
const BLOCK_BYTES: usize = 8 << 10;

/// A segment's entry in the manifest.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub file: u64,
    pub first: Position,
    pub last: Position,
    blocks_end: u64,
    pub seal: Option<SealedIndex>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SealedIndex {
    /// The node's uptime when the segment was sealed. Every change in it is older.
    pub at: Duration,
    pages: IndexPages,
    table: Range<u64>,
}

impl Extent {
    pub fn bytes(&self) -> u64 {
        self.seal.as_ref().map_or(self.blocks_end, |seal| seal.table.end)
    }
}

/// An entry in the table of blocks: the block's offset, and the position of its first record.
type BlockEntry = [u64; 2];

pub struct Segment(RwLock<SegmentState>);

struct SegmentState {
    extent: Extent,
    /// It is empty once the segment is sealed.
    open: OpenIndex,
    /// Only the most recently sealed segments keep their filter in memory.
    filter: Option<BloomFilter>,
}

impl SegmentState {
    /// Tests whether the group with a hash may have a record at or after the position.
    fn candidate_test(&self, from: Position) -> impl Fn(&u64) -> bool {
        let first = first_block(&self.open.table, from);
        move |hash| match self.extent.seal {
            Some(_) => self.filter.as_ref().is_none_or(|filter| filter.may_have(*hash as u32)),
            None => self.open.postings.newest_first(*hash as u32).next() >= Some(first),
        }
    }
}

#[derive(Default)]
struct OpenIndex {
    postings: Postings,
    table: Vec<BlockEntry>,
    /// The last block of the table, if it has not been written yet.
    tail: Vec<u8>,
}

impl OpenIndex {
    /// The block's records, if it is the one that is still being appended to.
    fn unwritten(&self, block: u32) -> Option<&[u8]> {
        (block as usize + 1 == self.table.len() && !self.tail.is_empty()).then_some(&self.tail)
    }
}

/// A block's number, and the position of its first record.
pub type BlockAt = (u32, Position);

/// The first block that may have a record at or after the position.
fn first_block(table: &[BlockEntry], from: Position) -> u32 {
    table.partition_point(|[_, first]| *first < from.0).saturating_sub(1) as u32
}

fn frame(table: &[BlockEntry], block: usize, blocks_end: u64) -> Option<Range<u64>> {
    Some(table.get(block)?[0]..table.get(block + 1).map_or(blocks_end, |next| next[0]))
}

impl Segment {
    pub fn new(file: u64, first: Position) -> Segment {
        let extent = Extent { file, first, last: first, blocks_end: 0, seal: None };
        Segment(RwLock::new(SegmentState { extent, open: OpenIndex::default(), filter: None }))
    }

    pub fn recover(files: &SegmentFiles, extent: Extent, catalog: &Catalog) -> Result<Segment, DiskError> {
        let (mut open, mut offset) = (OpenIndex::default(), 0);
        while extent.seal.is_none() && offset < extent.blocks_end {
            let end = files.frame_end(extent.file, offset..extent.blocks_end)?;
            let records = ChangeRecord::decode_all(&files.read_block(extent.file, offset..end)?)?;
            let block = open.table.len() as u32;
            for record in &records {
                each_group(catalog, &record.change, |group, _| {
                    open.postings.add(group_hash(&group) as u32, block)
                });
            }
            open.table.push([offset, records.first().map_or(extent.first, |first| first.position).0]);
            offset = end;
        }
        Ok(Segment(RwLock::new(SegmentState { extent, open, filter: None })))
    }

    pub fn extent(&self) -> MappedRwLockReadGuard<'_, Extent> {
        RwLockReadGuard::map(self.0.read(), |state| &state.extent)
    }

    /// Appends a record, and returns the number of entries in the index and the size of the file. Only one thread at
    /// a time may call `push`, `flush` or `seal`.
    pub fn push(
        &self,
        files: &SegmentFiles,
        record: &ChangeRecord,
        groups: &[u64],
    ) -> Result<(usize, u64), DiskError> {
        let mut state = self.0.write();
        let SegmentState { extent, open, .. } = &mut *state;
        if open.tail.is_empty() {
            open.table.push([extent.blocks_end, record.position.0]);
        }
        record.encode(&mut open.tail);
        groups.iter().for_each(|hash| open.postings.add(*hash as u32, open.table.len() as u32 - 1));
        extent.last = record.position;
        let (size, full) = ((open.postings.count(), extent.blocks_end), open.tail.len() >= BLOCK_BYTES);
        drop(state);
        if full { self.flush(files).map(|()| size) } else { Ok(size) }
    }

    pub fn flush(&self, files: &SegmentFiles) -> Result<(), DiskError> {
        let state = self.0.read();
        if state.open.tail.is_empty() {
            return Ok(());
        }
        let end = files.write_block(state.extent.file, state.extent.blocks_end, &state.open.tail)?;
        drop(state);
        let mut state = self.0.write();
        state.extent.blocks_end = end;
        state.open.tail.clear();
        state.open.tail.shrink_to(2 * BLOCK_BYTES);
        Ok(())
    }

    /// Writes the index and the table of blocks. The segment must have been flushed.
    pub fn seal(&self, files: &SegmentFiles, now: Duration) -> Result<(), DiskError> {
        let state = self.0.read();
        let pages = state.open.postings.write(files, state.extent.file, state.extent.blocks_end)?;
        let start = pages.fences.end;
        let table = start..files.write_words(state.extent.file, start, state.open.table.as_flattened())?;
        let filter = Some(state.open.postings.filter());
        let extent = Extent { seal: Some(SealedIndex { at: now, pages, table }), ..state.extent };
        drop(state);
        let _freed_after_the_lock = std::mem::replace(
            &mut *self.0.write(),
            SegmentState { extent, open: OpenIndex::default(), filter },
        );
        Ok(())
    }

    /// Drops the Bloom filter unless it fits in the budget, and returns what is left of the budget.
    pub fn fit_filter(&self, budget: u64) -> u64 {
        let Some(bytes) = self.0.read().filter.as_ref().map(BloomFilter::bytes) else { return budget };
        if bytes > budget {
            self.0.write().filter = None;
        }
        budget.saturating_sub(bytes)
    }

    /// The index of the first group that may have a record at or after the position. It reads no file.
    pub fn first_candidate(&self, hashes: &[u64], from: Position) -> Option<usize> {
        hashes.iter().position(self.0.read().candidate_test(from))
    }

    /// Sets the flag of every such group.
    pub fn mark_candidates(&self, hashes: &[u64], from: Position, flags: &mut [bool]) {
        let state = self.0.read();
        let is_candidate = state.candidate_test(from);
        flags.iter_mut().zip(hashes).for_each(|(flag, hash)| *flag = *flag || is_candidate(hash));
    }

    /// The blocks that may have a record of the group at or after the position, in order.
    pub fn blocks(&self, files: &SegmentFiles, hash: u64, from: Position) -> Result<Vec<BlockAt>, DiskError> {
        let state = self.0.read();
        let locate = |table: &[BlockEntry], block: u32| (block, Position(table[block as usize][1]));
        let Extent { file, seal: Some(seal), first, .. } = state.extent.clone() else {
            let (OpenIndex { postings, table, .. }, mut blocks) = (&state.open, Vec::new());
            let first = first_block(table, from);
            blocks.extend(
                postings.newest_first(hash as u32).take_while(|b| *b >= first).map(|b| locate(table, b)),
            );
            blocks.reverse();
            return Ok(blocks);
        };
        drop(state);
        let table = || files.read_words(file, seal.table.clone());
        let from_block = if from > first { first_block(table()?.as_chunks().0, from) } else { 0 };
        let blocks = seal.pages.blocks(files, file, hash as u32, from_block)?;
        let table = if blocks.is_empty() { return Ok(Vec::new()) } else { table()? };
        Ok(blocks.into_iter().map(|block| locate(table.as_chunks().0, block)).collect())
    }

    /// The records of a block, or none if there is no such block. It bypasses the cache of blocks.
    pub fn read(&self, files: &SegmentFiles, block: u32) -> Result<Vec<ChangeRecord>, DiskError> {
        ChangeRecord::decode_all(&block_bytes(self.0.read(), files, block)?)
    }

    /// A block that [`Segment::blocks`] has named, ready to be searched for the groups of an arrangement.
    pub fn read_indexed(
        &self,
        files: &SegmentFiles,
        block: u32,
        (id, arrangement): (ArrangementId, &Arrangement),
    ) -> Result<Arc<IndexedBlock>, DiskError> {
        let state = self.0.read();
        let unwritten_bytes = state.open.unwritten(block).map_or(0, <[u8]>::len);
        let key = BlockKey { file: state.extent.file, block, unwritten_bytes, arrangement: id };
        if let Some(cached) = files.cached_block(key) {
            return Ok(cached);
        }
        let indexed = Arc::new(IndexedBlock::new(block_bytes(state, files, block)?, arrangement)?);
        files.cache_block(key, indexed.clone());
        Ok(indexed)
    }
}

/// The encoded records of a block. It releases the lock before it reads the file.
fn block_bytes(
    state: RwLockReadGuard<'_, SegmentState>,
    files: &SegmentFiles,
    block: u32,
) -> Result<Bytes, DiskError> {
    if let Some(tail) = state.open.unwritten(block) {
        return Ok(Bytes::copy_from_slice(tail));
    }
    let Extent { file, blocks_end, seal, .. } = state.extent.clone();
    let mut found = frame(&state.open.table, block as usize, blocks_end);
    drop(state);
    if let Some(seal) = seal {
        found = frame(files.read_words(file, seal.table)?.as_chunks().0, block as usize, blocks_end);
    }
    found.map_or(Ok(Bytes::new()), |frame| files.read_block(file, frame))
}
