//! The index of a segment, which says in which blocks a group appears. It identifies a group by 32 bits of its hash,
//! so an answer may include some blocks of other groups.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::files::{HEADER_BYTES, SegmentFiles};
use crate::disk::DiskError;

const PAGE_WORDS: usize = 512;
const PAGE_BYTES: u64 = (HEADER_BYTES + PAGE_WORDS * 8) as u64;
const NONE: u32 = u32::MAX;

/// The index of a segment that is still being written. For each hash it has a linked list of blocks, newest first.
#[derive(Default)]
pub struct Postings {
    newest: HashMap<u32, u32, FixedState>,
    /// A block's number, and the index of the previous entry for the same hash.
    links: Vec<(u32, u32)>,
}

impl Postings {
    pub fn count(&self) -> usize {
        self.links.len()
    }

    pub fn add(&mut self, hash: u32, block: u32) {
        let newest = self.newest.entry(hash).or_insert(NONE);
        if self.links.get(*newest as usize).is_none_or(|(last, _)| *last != block) {
            self.links.push((block, *newest));
            *newest = self.links.len() as u32 - 1;
        }
    }

    pub fn newest_first(&self, hash: u32) -> impl Iterator<Item = u32> {
        let link = |index: u32| self.links.get(index as usize);
        let newest = self.newest.get(&hash).and_then(|index| link(*index));
        std::iter::successors(newest, move |(_, before)| link(*before)).map(|(block, _)| *block)
    }

    pub fn filter(&self) -> BloomFilter {
        let mut filter = BloomFilter(vec![0; self.newest.len() / 4 + 1]);
        for hash in self.newest.keys() {
            let (word, bits) = filter.place(*hash);
            filter.0[word] |= bits;
        }
        filter
    }

    /// Writes the index as sorted pages of `(hash, block)`, followed by the *fences*: the first entry of each page.
    pub fn write(&self, files: &SegmentFiles, file: u64, start: u64) -> Result<IndexPages, DiskError> {
        let mut hashes: Vec<_> = self.newest.keys().copied().collect();
        hashes.sort_unstable();
        let mut entries = Vec::with_capacity(self.count());
        for hash in hashes {
            let first = entries.len();
            entries.extend(self.newest_first(hash).map(|block| entry(hash, block)));
            entries[first..].reverse();
        }
        let fences: Vec<_> = entries.iter().copied().step_by(PAGE_WORDS).collect();
        let middle =
            entries.chunks(PAGE_WORDS).try_fold(start, |at, page| files.write_words(file, at, page))?;
        Ok(IndexPages { start, fences: middle..files.write_words(file, middle, &fences)? })
    }
}

fn entry(hash: u32, block: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(block)
}

/// Where a sealed segment's index lies in its file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct IndexPages {
    start: u64,
    pub fences: Range<u64>,
}

impl IndexPages {
    /// The blocks from `from_block` on that are listed under the hash, in ascending order.
    pub fn blocks(
        &self,
        files: &SegmentFiles,
        file: u64,
        hash: u32,
        from_block: u32,
    ) -> Result<Vec<u32>, DiskError> {
        let (low, high) = (entry(hash, from_block), entry(hash, u32::MAX));
        let fences = files.read_words(file, self.fences.clone())?;
        let page_of = |entry| fences.partition_point(|fence| *fence <= entry) as u64;
        let mut blocks = Vec::new();
        for page in page_of(low).saturating_sub(1)..page_of(high) {
            let start = self.start + page * PAGE_BYTES;
            let entries = files.read_words(file, start..(start + PAGE_BYTES).min(self.fences.start))?;
            let from = &entries[entries.partition_point(|entry| *entry < low)..];
            blocks.extend(from.iter().take_while(|entry| **entry <= high).map(|entry| *entry as u32));
        }
        Ok(blocks)
    }
}

/// A Bloom filter with 16 bits for each hash, in which a lookup reads one word. About one absent hash in 200 passes
/// it.
pub struct BloomFilter(Vec<u64>);

impl BloomFilter {
    fn place(&self, hash: u32) -> (usize, u64) {
        let mixed = u64::from(hash).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bits = (0..5).fold(0, |bits, nth| bits | 1 << (mixed >> (58 - 6 * nth) & 63));
        (((u64::from(hash) * self.0.len() as u64) >> 32) as usize, bits)
    }

    pub fn may_have(&self, hash: u32) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits == bits
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.0[..]) as u64
    }
}
