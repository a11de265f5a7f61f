//! A second copy of a segment's records, clustered by group.
//!
//! In the order of the log, a group's changes are scattered over many blocks, and reading each of them means
//! decoding a block of other groups' changes. So the records of a resident group, which is one that somebody may
//! resume, are also gathered into blocks of the group's own. These stay in memory while the segment is open, and are
//! written with its index.
//!
//! A copy only saves time. It may be given up at any record and begun again at a later one, so each copy says how
//! many of the segment's shared blocks must still be read.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use foldhash::fast::FixedState;
use sv_model::Position;

use super::files::{FrameWriter, SegmentFiles};
use super::index::{IndexPages, Postings, entry};
use super::record::IndexedGroup;
use super::segment::BLOCK_BYTES;
use crate::disk::DiskError;

/// The copies may be this many times the size of the segment's records, and a block more. Without a bound, rows with
/// long arrays would multiply the history.
const MAX_COPIES: usize = 3;
/// A group that has more than one part in this many of the records is already clustered in the shared blocks.
const DENSE_FRACTION: usize = 4;

/// A block that has the records of only one group's hash.
pub enum ClusteredBlock {
    InMemory(Bytes),
    InFile(Range<u64>),
}

/// Where to find a group's records in a segment.
pub struct Clustering {
    /// The shared blocks before this one may have records that were not copied.
    pub uncopied_end: u32,
    /// All the later records, with the position at which each block begins.
    pub blocks: Vec<(ClusteredBlock, Position)>,
}

/// The copies of a segment that is still being written.
#[derive(Default)]
pub struct ClusteredCopies {
    groups: HashMap<u32, GroupCopy, FixedState>,
    /// The size of all the copies.
    bytes: usize,
    /// The size of all the segment's records.
    segment_bytes: usize,
}

struct GroupCopy {
    uncopied_end: u32,
    /// The size of the segment's records when the copy began.
    began_at: usize,
    records: usize,
    bytes: usize,
    full: Vec<(Bytes, Position)>,
    /// The last block, which is never empty.
    tail: (Vec<u8>, Position),
}

impl GroupCopy {
    fn push(&mut self, record: &[u8], position: Position) {
        if self.tail.0.len() + record.len() > BLOCK_BYTES {
            let (block, first) = std::mem::replace(&mut self.tail, (Vec::new(), position));
            self.full.push((block.into_boxed_slice().into(), first));
        }
        self.tail.0.extend_from_slice(record);
        (self.records, self.bytes) = (self.records + 1, self.bytes + record.len());
    }

    fn blocks(&self) -> impl Iterator<Item = (&[u8], Position)> {
        self.full.iter().map(|(block, first)| (&block[..], *first)).chain([(&self.tail.0[..], self.tail.1)])
    }
}

impl ClusteredCopies {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the segment's next record, encoded. `postings` must not have it yet.
    pub fn push(&mut self, record: &[u8], position: Position, groups: &[IndexedGroup], postings: &Postings) {
        let began_at = self.segment_bytes;
        self.segment_bytes += record.len();
        let max_bytes = MAX_COPIES * self.segment_bytes + BLOCK_BYTES;
        for &IndexedGroup { hash, is_resident } in groups {
            let hash = hash as u32;
            // A record that fills a block gains nothing from a copy.
            if !is_resident || record.len() >= BLOCK_BYTES || self.bytes >= max_bytes {
                self.give_up(hash);
                continue;
            }
            let copy = self.groups.entry(hash).or_insert_with(|| GroupCopy {
                uncopied_end: postings.newest_first(hash, 0).next().map_or(0, |block| block + 1),
                began_at,
                records: 0,
                bytes: 0,
                full: Vec::new(),
                tail: (Vec::new(), position),
            });
            copy.push(record, position);
            self.bytes += record.len();
            if copy.bytes > BLOCK_BYTES.max((self.segment_bytes - copy.began_at) / DENSE_FRACTION) {
                self.give_up(hash);
            }
        }
    }

    fn give_up(&mut self, hash: u32) {
        self.bytes -= self.groups.remove(&hash).map_or(0, |copy| copy.bytes);
    }

    pub fn get(&self, hash: u32, from: Position) -> Option<Clustering> {
        let GroupCopy { uncopied_end, full, tail, .. } = self.groups.get(&hash)?;
        let skipped = if tail.1 < from { full.len() } else { blocks_before(full, from) };
        let blocks = full[skipped..].iter().cloned().chain([(Bytes::copy_from_slice(&tail.0), tail.1)]);
        let blocks = blocks.map(|(block, first)| (ClusteredBlock::InMemory(block), first)).collect();
        Some(Clustering { uncopied_end: *uncopied_end, blocks })
    }

    /// Writes the blocks, and then an index with an [`Entry`] for each. It leaves out a copy of one record, which
    /// would save no read.
    pub fn write(&self, writer: &mut FrameWriter) -> Result<Option<IndexPages>, DiskError> {
        let mut copies = Vec::from_iter(self.groups.iter().filter(|(_, copy)| copy.records > 1));
        copies.sort_unstable_by_key(|(hash, _)| **hash);
        let mut entries = Vec::<Entry>::with_capacity(copies.len());
        for (hash, copy) in copies {
            for (number, (block, first)) in (0..).zip(copy.blocks()) {
                let frame = writer.block(block)?;
                let sizes = entry(copy.uncopied_end, (frame.end - frame.start) as u32);
                entries.push([entry(*hash, number), first.0, frame.start, sizes]);
            }
        }
        (!entries.is_empty()).then(|| IndexPages::write(writer, &entries)).transpose()
    }
}

/// The hash and the block's number in the copy; its first position; its offset; and the copy's `uncopied_end` and
/// the block's length.
type Entry = [u64; 4];

impl Clustering {
    /// Looks a group up in what [`ClusteredCopies::write`] wrote.
    pub fn read(
        files: &SegmentFiles,
        (file, index): (u64, &IndexPages),
        hash: u32,
        from: Position,
    ) -> Result<Option<Clustering>, DiskError> {
        let entries: Vec<Entry> = index.entries(files, file, entry(hash, 0)..=entry(hash, u32::MAX))?;
        let Some(&[.., sizes]) = entries.first() else { return Ok(None) };
        let block = |[_, first, offset, sizes]: Entry| {
            (ClusteredBlock::InFile(offset..offset + u64::from(sizes as u32)), Position(first))
        };
        let mut blocks = Vec::from_iter(entries.into_iter().map(block));
        blocks.drain(..blocks_before(&blocks, from));
        Ok(Some(Clustering { uncopied_end: (sizes >> 32) as u32, blocks }))
    }
}

/// How many of the blocks certainly end before the position.
fn blocks_before<Block>(blocks: &[(Block, Position)], from: Position) -> usize {
    blocks.partition_point(|(_, first)| *first < from).saturating_sub(1)
}
