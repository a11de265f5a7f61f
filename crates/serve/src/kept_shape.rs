//! The shapes of clients that stay connected, which are kept so that they can be planned again.
//!
//! A subscription may take only 2 KiB, and its SQL would be a tenth of that. The shapes of one plan differ in little but
//! their constants, so each is compressed against the first that was seen.

use std::collections::BTreeMap;
use std::sync::Arc;

use lz4_flex::block::{compress_prepend_size_with_dict, decompress_size_prepended_with_dict};
use parking_lot::Mutex;
use sv_query::{Digest, Shape};

/// With more plans than this, all dictionaries are forgotten. Each lasts for as long as a shape needs it.
const MOST_DICTIONARIES: usize = 1024;
const DICTIONARY_BYTES: usize = 4096;

#[derive(Clone)]
pub struct KeptShape {
    dictionary: Arc<[u8]>,
    compressed: Arc<[u8]>,
}

impl KeptShape {
    pub(crate) fn bytes(&self) -> usize {
        self.compressed.len()
    }

    pub fn shape(&self) -> Shape {
        let encoded = decompress_size_prepended_with_dict(&self.compressed, &self.dictionary);
        postcard::from_bytes(&encoded.expect("this node compressed it")).expect("this node encoded it")
    }
}

/// By the digest of the plan.
#[derive(Default)]
pub struct Dictionaries(Mutex<BTreeMap<Digest, Arc<[u8]>>>);

impl Dictionaries {
    /// For a shape that has yet to be given a plan.
    pub fn keep_by_text(&self, shape: &Shape) -> KeptShape {
        let text = blake3::hash(shape.filter.as_ref().unwrap_or(&shape.table).as_bytes());
        self.keep(*text.as_bytes().first_chunk().expect("32 bytes"), shape)
    }

    pub(crate) fn keep(&self, plan: Digest, shape: &Shape) -> KeptShape {
        let encoded = postcard::to_extend(shape, Vec::with_capacity(1024)).expect("plain data encodes");
        let dictionary = {
            let mut all = self.0.lock();
            if all.len() > MOST_DICTIONARIES {
                all.clear();
            }
            all.entry(plan).or_insert_with(|| encoded[..encoded.len().min(DICTIONARY_BYTES)].into()).clone()
        };
        let compressed = compress_prepend_size_with_dict(&encoded, &dictionary).into();
        KeptShape { dictionary, compressed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shape_of_any_size_comes_back_whole_and_a_similar_one_takes_little() {
        let dictionaries = Dictionaries::default();
        for (plan, terms) in [(1, 0), (2, 10), (3, 10_000)] {
            for user in [7, 123_456] {
                let filter = format!(
                    "{}owner = {user}",
                    String::from_iter((0..terms).map(|n| format!("a <> {n} AND ")))
                );
                let shape = Shape { table: "tasks".into(), filter: Some(filter), ..Shape::default() };
                let kept = dictionaries.keep([plan; 16], &shape);
                assert_eq!(kept.shape(), shape);
                assert!(terms > 10 || kept.compressed.len() < 48, "{} bytes", kept.compressed.len());
            }
        }
    }
}
