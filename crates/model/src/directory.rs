//! A directory says which groups of an arrangement may have rows, so that the others need not be read.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Arrangement, ArrangementId, Change, Position, SourceHistory};

/// It has the key of every group that had a row at any position from `since` to the last change that was added, and
/// perhaps other keys. A key is never removed, since an absent key means an empty group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    pub since: Position,
    pub keys: KeyFilter,
}

impl Directory {
    /// Adds the keys of the old and the new row, if the change is to the arrangement's table.
    pub fn add(&mut self, arrangement: &Arrangement, change: &Change) {
        if change.table == arrangement.table {
            change.each_key(&arrangement.by, |key| self.keys.insert(KeyFilter::hash(key)));
        }
    }
}

/// Asks which groups of an arrangement may have rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectoryRead {
    pub history: SourceHistory,
    pub arrangement: ArrangementId,
    /// The directory has the keys of all changes up to here. The reader adds the later ones itself.
    pub through: Position,
    /// A larger directory is refused.
    pub limit_bytes: usize,
}

/// Asks the source for the keys of all of an arrangement's groups that have rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyScan {
    pub history: SourceHistory,
    pub arrangement: Arrangement,
    /// The scan is refused if there are more.
    pub most_keys: usize,
}

/// The scan saw every transaction up to `visible_through`, none after `watermark`, and any of those in between.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScannedKeys {
    pub keys: KeyFilter,
    pub visible_through: Position,
    pub watermark: Position,
    /// The keys themselves, unless they are too many or too long.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed: Vec<crate::Key>,
}

impl ScannedKeys {
    pub const MOST_LISTED: usize = 1 << 16;
    pub const MOST_LISTED_BYTES: usize = 4 << 20;
}

/// A blocked Bloom filter of encoded keys. A key sets one bit in each word of one block, so it touches one cache line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyFilter {
    #[serde(with = "crate::format::packed")]
    blocks: Vec<Block>,
    /// How many insertions have set a bit, which is nearly the number of distinct keys.
    count: usize,
}

type Block = [u32; 8];

/// With this many keys to a block, about one absent key in 30,000 seems to be present. With twice as many, one in 800.
const KEYS_PER_BLOCK: usize = 8;

impl KeyFilter {
    /// An empty filter, which [is crowded](KeyFilter::is_crowded) once it has twice so many keys.
    pub fn for_keys(count: usize) -> KeyFilter {
        KeyFilter { blocks: vec![Block::default(); count / KEYS_PER_BLOCK + 1], count: 0 }
    }

    /// It is the same on every node.
    #[inline]
    pub fn hash(encoded_key: &[u8]) -> u64 {
        xxh3_64(encoded_key)
    }

    /// The high bits of a hash choose the block, and the low 40 a bit in each of its words.
    #[inline]
    fn place(&self, hash: u64) -> (usize, Block) {
        let block = (u128::from(hash) * self.blocks.len() as u128) >> 64;
        (block as usize, std::array::from_fn(|word| 1 << (hash >> (5 * word) & 31)))
    }

    #[inline]
    pub fn insert(&mut self, hash: u64) {
        if !self.may_have(hash) {
            let (block, bits) = self.place(hash);
            self.blocks[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
            self.count = self.count.saturating_add(1);
        }
    }

    /// It is true of every key that was inserted. A filter that was decoded with no blocks may have any key.
    #[inline]
    pub fn may_have(&self, hash: u64) -> bool {
        let (block, bits) = self.place(hash);
        let lacking = |words: &Block| words.iter().zip(bits).fold(0, |all, (word, bit)| all | bit & !word);
        self.blocks.get(block).is_none_or(|words| lacking(words) == 0)
    }

    /// Whether so many absent keys seem to be present that a larger filter is due.
    pub fn is_crowded(&self) -> bool {
        self.count > 2 * KEYS_PER_BLOCK * self.blocks.len()
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.blocks[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format;

    fn hashes(numbers: std::ops::Range<u32>) -> impl Iterator<Item = u64> {
        numbers.map(|number| KeyFilter::hash(number.to_string().as_bytes()))
    }

    #[test]
    fn a_filter_has_all_its_keys_and_few_others() {
        let mut keys = KeyFilter::for_keys(50_000);
        hashes(0..50_000).for_each(|hash| keys.insert(hash));
        let mut keys: KeyFilter = format::decode(&format::encode(&keys)).unwrap();
        assert!(hashes(0..50_000).all(|hash| keys.may_have(hash)) && !keys.is_crowded());
        assert!(hashes(50_000..250_000).filter(|hash| keys.may_have(*hash)).count() < 20);
        hashes(50_000..102_000).for_each(|hash| keys.insert(hash));
        assert!(hashes(0..102_000).all(|hash| keys.may_have(hash)) && keys.is_crowded());
    }
}
