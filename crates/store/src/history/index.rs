//! The index of a segment, which says in which blocks a group appears. It identifies a group by 32 bits of its hash,
//! so an answer may include some blocks of other groups.

use std::collections::HashMap;
use std::ops::{Range, RangeInclusive};

use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::files::{FrameWriter, HEADER_BYTES, SegmentFiles};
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
    /// The index of the last block's first link.
    last_block_start: u32,
}

impl Postings {
    pub fn count(&self) -> usize {
        self.links.len()
    }

    /// Blocks must be added in order.
    pub fn add(&mut self, hash: u32, block: u32) {
        if self.links.last().is_some_and(|(last, _)| *last != block) {
            self.last_block_start = self.links.len() as u32;
        }
        let newest = self.newest.entry(hash).or_insert(NONE);
        if *newest == NONE || *newest < self.last_block_start {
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

    /// Writes an entry of a hash and a block for each posting.
    pub fn write(&self, writer: &mut FrameWriter) -> Result<IndexPages, DiskError> {
        // Following each list would wait for memory at every link. One pass hands each hash on to the link before.
        let mut entries = vec![[0]; self.count()];
        self.newest.iter().for_each(|(hash, link)| entries[*link as usize] = [entry(*hash, 0)]);
        for (link, (block, before)) in self.links.iter().enumerate().rev() {
            if *before != NONE {
                entries[*before as usize] = entries[link];
            }
            entries[link][0] |= u64::from(*block);
        }
        entries.as_flattened_mut().sort_unstable();
        IndexPages::write(writer, &entries)
    }
}

/// Packs two numbers into a word that sorts by the first.
pub fn entry(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

/// Where an index lies in a sealed segment's file. It consists of pages of entries, which are sorted by their first
/// words, and then the *fences*: the first word of each page.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct IndexPages {
    start: u64,
    fences: Range<u64>,
}

impl IndexPages {
    pub fn write<const WORDS: usize>(
        writer: &mut FrameWriter,
        entries: &[[u64; WORDS]],
    ) -> Result<IndexPages, DiskError> {
        const { assert!(PAGE_WORDS.is_multiple_of(WORDS), "no entry may lie across two pages") };
        let (start, pages) = (writer.offset(), entries.as_flattened().chunks(PAGE_WORDS));
        pages.clone().try_for_each(|page| writer.words(page).map(drop))?;
        Ok(IndexPages { start, fences: writer.words(&Vec::from_iter(pages.map(|page| page[0])))? })
    }

    /// The entries whose first word is in the range, in order.
    pub fn entries<const WORDS: usize>(
        &self,
        files: &SegmentFiles,
        file: u64,
        range: RangeInclusive<u64>,
    ) -> Result<Vec<[u64; WORDS]>, DiskError> {
        let (low, high) = range.into_inner();
        let fences = files.read_words(file, self.fences.clone())?;
        let page_of = |word| fences.partition_point(|fence| *fence <= word) as u64;
        let mut found = Vec::new();
        for page in page_of(low).saturating_sub(1)..page_of(high) {
            let start = self.start + page * PAGE_BYTES;
            let words = files.read_words(file, start..(start + PAGE_BYTES).min(self.fences.start))?;
            let (entries, _) = words.as_chunks::<WORDS>();
            let from = &entries[entries.partition_point(|entry| entry[0] < low)..];
            found.extend(from.iter().take_while(|entry| entry[0] <= high));
        }
        Ok(found)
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
