//! A segment is one file of history. It holds compressed blocks of records in [`ChangeRecord::order`]. When it is
//! sealed, its clustered copies, its index and its table of blocks are appended. Until then those are in memory.
//! After a crash the index and the table are rebuilt from the blocks.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use serde::{Deserialize, Serialize};
use sv_model::{Arrangement, ArrangementId, Catalog, Position};
use sv_ports::{ShardSet, group_hash};

use super::block::IndexedBlock;
use super::clustered::{ClusteredBlock, ClusteredCopies, Clustering};
use super::files::{BlockKey, SegmentFiles};
use super::index::{BloomFilter, IndexPages, Postings, entry};
use super::record::{ChangeRecord, IndexedGroup, each_group};
use crate::disk::DiskError;

/// To read one change, a block of about this size must be decompressed.
pub const BLOCK_BYTES: usize = 8 << 10;
/// A segment is full at any of these. The first bounds the memory of its index to about 20 MB.
const MAX_POSTINGS: usize = 900_000;
const MAX_FILE_BYTES: u64 = 64 << 20;
const MAX_CLUSTERED_BYTES: usize = 32 << 20;

/// A segment's entry in the manifest.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub file: u64,
    pub first: Position,
    pub last: Position,
    blocks_end: u64,
    pub seal: Option<SealedIndex>,
    /// Each record is indexed under all of its groups that are in these shards. It is empty if that is not known.
    #[serde(default, skip_serializing_if = "ShardSet::is_empty")]
    pub shards: ShardSet,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SealedIndex {
    /// The node's uptime when the segment was sealed. Every change in it is older.
    pub at: Duration,
    pages: IndexPages,
    /// The index of the clustered copies, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clustered: Option<IndexPages>,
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
            None => self.open.postings.newest_first(*hash as u32, first).next().is_some(),
        }
    }
}

#[derive(Default)]
struct OpenIndex {
    postings: Postings,
    clustered: ClusteredCopies,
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

pub enum Block {
    /// The number of one of the blocks that hold all records, in the order of the log.
    Shared(u32),
    Clustered(ClusteredBlock),
}

/// A block, and the position of its first record.
pub type BlockAt = (Block, Position);

/// The first block that may have a record at or after the position.
fn first_block(table: &[BlockEntry], from: Position) -> u32 {
    table.partition_point(|[_, first]| *first < from.0).saturating_sub(1) as u32
}

fn frame(table: &[BlockEntry], block: usize, blocks_end: u64) -> Option<Range<u64>> {
    Some(table.get(block)?[0]..table.get(block + 1).map_or(blocks_end, |next| next[0]))
}

impl Segment {
    pub fn new(file: u64, first: Position, shards: ShardSet) -> Segment {
        let extent = Extent { file, first, last: first, blocks_end: 0, seal: None, shards };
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

    /// Appends a record, and returns whether the segment is now full, or has `max_bytes`. Only one thread at a time
    /// may call `push`, `flush` or `seal`.
    pub fn push(
        &self,
        files: &SegmentFiles,
        record: &ChangeRecord,
        groups: &[IndexedGroup],
        max_bytes: u64,
    ) -> Result<bool, DiskError> {
        let mut state = self.0.write();
        let SegmentState { extent, open, .. } = &mut *state;
        if open.tail.is_empty() {
            open.table.push([extent.blocks_end, record.position.0]);
        }
        let start = open.tail.len();
        record.encode(&mut open.tail);
        open.clustered.push(&open.tail[start..], record.position, groups, &open.postings);
        groups.iter().for_each(|group| open.postings.add(group.hash as u32, open.table.len() as u32 - 1));
        extent.last = record.position;
        let is_full = open.postings.count() >= MAX_POSTINGS
            || open.clustered.bytes() >= MAX_CLUSTERED_BYTES
            || extent.blocks_end + open.clustered.bytes() as u64 >= MAX_FILE_BYTES.min(max_bytes);
        let ends_block = open.tail.len() >= BLOCK_BYTES;
        drop(state);
        if ends_block {
            self.flush(files)?;
        }
        Ok(is_full)
    }

    pub fn flush(&self, files: &SegmentFiles) -> Result<(), DiskError> {
        let state = self.0.read();
        if state.open.tail.is_empty() {
            return Ok(());
        }
        let mut writer = files.writer(state.extent.file, state.extent.blocks_end);
        let end = writer.block(&state.open.tail)?.end;
        writer.flush()?;
        drop(state);
        let mut state = self.0.write();
        state.extent.blocks_end = end;
        state.open.tail.clear();
        state.open.tail.shrink_to(2 * BLOCK_BYTES);
        Ok(())
    }

    /// Writes what has been in memory. The segment must have been flushed.
    pub fn seal(&self, files: &SegmentFiles, now: Duration) -> Result<(), DiskError> {
        let state = self.0.read();
        let mut writer = files.writer(state.extent.file, state.extent.blocks_end);
        let clustered = state.open.clustered.write(&mut writer)?;
        let (pages, filter) = state.open.postings.write(&mut writer)?;
        let table = writer.words(state.open.table.as_flattened())?;
        writer.flush()?;
        let extent = Extent { seal: Some(SealedIndex { at: now, pages, clustered, table }), ..state.extent };
        drop(state);
        let _freed_after_the_lock = std::mem::replace(
            &mut *self.0.write(),
            SegmentState { extent, open: OpenIndex::default(), filter: Some(filter) },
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

    /// The blocks that may have a record of the group at or after the position, in order. A record may be in two
    /// of them.
    pub fn blocks(
        &self,
        files: &SegmentFiles,
        hash: u64,
        from: Position,
        prefer_clustered: bool,
    ) -> Result<Vec<BlockAt>, DiskError> {
        let clustering = if prefer_clustered { self.clustering(files, hash as u32, from)? } else { None };
        let Clustering { uncopied_end, blocks: clustered } =
            clustering.unwrap_or(Clustering { uncopied_end: u32::MAX, blocks: Vec::new() });
        let is_all_copied = uncopied_end == 0 || clustered.first().is_some_and(|(_, first)| *first < from);
        let mut blocks = if is_all_copied {
            Vec::new()
        } else {
            self.shared_blocks(files, hash as u32, from, uncopied_end)?
        };
        blocks.extend(clustered.into_iter().map(|(block, first)| (Block::Clustered(block), first)));
        Ok(blocks)
    }

    /// The numbers of the shared blocks that may have a record at the position.
    pub fn blocks_at(&self, files: &SegmentFiles, position: Position) -> Result<Range<u32>, DiskError> {
        let within = |table: &[BlockEntry]| {
            first_block(table, position)..table.partition_point(|[_, first]| *first <= position.0) as u32
        };
        let state = self.0.read();
        let Extent { file, seal: Some(seal), .. } = state.extent.clone() else {
            return Ok(within(&state.open.table));
        };
        drop(state);
        Ok(within(files.read_words(file, seal.table)?.as_chunks().0))
    }

    fn clustering(
        &self,
        files: &SegmentFiles,
        hash: u32,
        from: Position,
    ) -> Result<Option<Clustering>, DiskError> {
        let state = self.0.read();
        let Some(seal) = &state.extent.seal else { return Ok(state.open.clustered.get(hash, from)) };
        let (file, Some(index)) = (state.extent.file, seal.clustered.clone()) else { return Ok(None) };
        drop(state);
        Clustering::read(files, (file, &index), hash, from)
    }

    /// It lists only those before the block `end`.
    fn shared_blocks(
        &self,
        files: &SegmentFiles,
        hash: u32,
        from: Position,
        end: u32,
    ) -> Result<Vec<BlockAt>, DiskError> {
        let state = self.0.read();
        let locate =
            |table: &[BlockEntry], block: u32| (Block::Shared(block), Position(table[block as usize][1]));
        let Extent { file, seal: Some(seal), first, .. } = state.extent.clone() else {
            let OpenIndex { postings, table, .. } = &state.open;
            let first = first_block(table, from);
            let listed = postings.newest_first(hash, first).skip_while(|block| *block >= end);
            let mut blocks = Vec::from_iter(listed.map(|block| locate(table, block)));
            blocks.reverse();
            return Ok(blocks);
        };
        drop(state);
        let table = || files.read_words(file, seal.table.clone());
        let from_block = if from > first { first_block(table()?.as_chunks().0, from) } else { 0 };
        let listed = seal.pages.entries(files, file, entry(hash, from_block)..=entry(hash, end - 1))?;
        let table = if listed.is_empty() { return Ok(Vec::new()) } else { table()? };
        Ok(listed.into_iter().map(|[entry]| locate(table.as_chunks().0, entry as u32)).collect())
    }

    /// The records of a block, or none if there is no such block. It bypasses the cache of blocks.
    pub fn read(&self, files: &SegmentFiles, block: &Block) -> Result<Vec<ChangeRecord>, DiskError> {
        ChangeRecord::decode_all(&match block {
            Block::Shared(number) => block_bytes(self.0.read(), files, *number)?,
            Block::Clustered(ClusteredBlock::InMemory(bytes)) => bytes.clone(),
            Block::Clustered(ClusteredBlock::InFile(frame)) => {
                let file = self.extent().file;
                files.read_block(file, frame.clone())?
            }
        })
    }

    /// A shared block that [`Segment::blocks`] has named, ready to be searched for the groups of an arrangement.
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
