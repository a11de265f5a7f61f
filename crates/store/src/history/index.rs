//! The index of a segment, which says in which blocks a group appears. It identifies a group by 32 bits of its hash,
//! so an answer may include some blocks of other groups.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use super::files::{FrameWriter, HEADER_BYTES, SegmentFiles};
use crate::disk::DiskError;

const PAGE_WORDS: usize = 512;
const PAGE_BYTES: u64 = (HEADER_BYTES + PAGE_WORDS * 8) as u64;
const NONE: u32 = u32::MAX;
const LINKS_PER_BUCKET: usize = 2;
const LATELY: usize = 1024;

/// The index of a segment that is still being written. It is a hash table in which each bucket is a linked list, newest
/// first. Adding to it never depends on what a bucket holds, so the processor need not wait for memory.
#[derive(Default)]
pub struct Postings {
    /// The newest link of each bucket. Their number is a power of two.
    buckets: Vec<u32>,
    links: Vec<Link>,
    /// Some of the newest [entries](entry), by the low bits of their hashes. It keeps out nearly all repeats.
    lately: Vec<u64>,
}

struct Link {
    hash: u32,
    block: u32,
    before: u32,
}

impl Postings {
    pub fn count(&self) -> usize {
        self.links.len()
    }

    /// Blocks must be added in order.
    pub fn add(&mut self, hash: u32, block: u32) {
        if self.links.len() >= LINKS_PER_BUCKET * self.buckets.len() {
            self.grow();
        }
        if std::mem::replace(&mut self.lately[hash as usize % LATELY], entry(hash, block))
            != entry(hash, block)
        {
            let bucket = self.bucket(hash);
            let before = std::mem::replace(&mut self.buckets[bucket], self.links.len() as u32);
            self.links.push(Link { hash, block, before });
        }
    }

    fn bucket(&self, hash: u32) -> usize {
        hash as usize & self.buckets.len().wrapping_sub(1)
    }

    #[cold]
    fn grow(&mut self) {
        self.lately.resize(LATELY, u64::MAX);
        self.buckets = vec![NONE; (8 * self.buckets.len()).max(128)];
        for index in 0..self.links.len() {
            let bucket = self.bucket(self.links[index].hash);
            self.links[index].before = std::mem::replace(&mut self.buckets[bucket], index as u32);
        }
    }

    /// The blocks from `first` on that have the hash.
    pub fn newest_first(&self, hash: u32, first: u32) -> impl Iterator<Item = u32> {
        let (link, mut last) = (|index: u32| self.links.get(index as usize), None);
        let newest = self.buckets.get(self.bucket(hash)).and_then(|index| link(*index));
        let links = std::iter::successors(newest, move |it| link(it.before));
        let own = links.take_while(move |it| it.block >= first).filter(move |it| it.hash == hash);
        own.map(|it| it.block).filter(move |block| last.replace(*block) != Some(*block))
    }

    /// Writes an entry of a hash and a block for each posting, and makes a filter of the hashes.
    pub fn write(&self, writer: &mut FrameWriter) -> Result<(IndexPages, BloomFilter), DiskError> {
        let mut entries = Vec::from_iter(self.links.iter().map(|link| entry(link.hash, link.block)));
        entries.sort_unstable();
        entries.dedup();
        let hashes = entries.chunk_by(|one, next| one >> 32 == next >> 32).map(|same| (same[0] >> 32) as u32);
        let mut filter = BloomFilter(vec![0; hashes.clone().count() / 4 + 1]);
        for hash in hashes {
            let (word, bits) = filter.place(hash);
            filter.0[word] |= bits;
        }
        Ok((IndexPages::write::<1>(writer, entries.as_chunks().0)?, filter))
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
