//! A hash map that may grow to millions of keys. One table of that size would stop the engine for a second
//! each time that it doubled, so a large one is split into parts that grow separately.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use smallvec::{SmallVec, smallvec};
use sv_model::Key;

use crate::ids::Map;
use crate::tuning::Threshold;

const SPLIT_AT: usize = 100_000;
const PARTS: usize = 256;

pub struct KeyMap<V>(SmallVec<[Map<Key, V>; 1]>);

pub type Entries<V> = std::iter::Flatten<smallvec::IntoIter<[Map<Key, V>; 1]>>;

impl<V> Default for KeyMap<V> {
    fn default() -> KeyMap<V> {
        KeyMap(smallvec![Map::default()])
    }
}

impl<V> KeyMap<V> {
    fn part(&self, key: &[u8]) -> usize {
        // With the parts' own seed, all the keys of one would want the same few places in it.
        if self.0.len() == 1 { 0 } else { FixedState::with_seed(1).hash_one(key) as usize % PARTS }
    }

    pub fn get(&self, key: &[u8]) -> Option<&V> {
        self.0[self.part(key)].get(key)
    }

    pub fn get_key_value(&self, key: &[u8]) -> Option<(&Key, &V)> {
        self.0[self.part(key)].get_key_value(key)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut V> {
        let part = self.part(key.encoded());
        self.0[part].get_mut(key)
    }

    /// Splits it now if it has reached this size, which may be less than that at which it would split by itself.
    pub fn split_at(&mut self, keys: &Threshold) {
        if self.0.len() == 1 && keys.is_reached_by(self.0[0].len()) {
            self.split();
        }
    }

    #[cold]
    fn split(&mut self) {
        let whole = std::mem::take(&mut self.0[0]);
        self.0.resize_with(PARTS, Map::default);
        whole.into_iter().for_each(|(key, value)| _ = self.entry(key).or_insert(value));
    }

    pub fn entry(&mut self, key: Key) -> Entry<'_, Key, V> {
        if self.0.len() == 1 && self.0[0].len() >= SPLIT_AT {
            self.split();
        }
        let part = self.part(key.encoded());
        self.0[part].entry(key)
    }

    pub fn remove(&mut self, key: &[u8]) -> Option<V> {
        let part = self.part(key);
        self.0[part].remove(key)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Key, &V) -> bool) {
        self.0.iter_mut().for_each(|part| part.retain(|key, value| keep(key, value)));
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Map::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Map::is_empty)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Key, &V)> {
        self.0.iter().flatten()
    }

    /// How many parts it has. Once there are several, a key stays in its part.
    pub fn parts(&self) -> usize {
        self.0.len()
    }

    pub fn iter_part(&self, part: usize) -> impl Iterator<Item = (&Key, &V)> {
        self.0[part].iter()
    }

    pub fn into_entries(self) -> Entries<V> {
        self.0.into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_loses_nothing() {
        let key = |number: usize| Key::from_encoded(&number.to_le_bytes());
        let (mut map, numbers) = (KeyMap::default(), 0..SPLIT_AT + 10);
        numbers.clone().for_each(|number| _ = map.entry(key(number)).or_insert(number));
        assert_eq!((map.0.len(), map.iter().count()), (PARTS, numbers.len()));
        assert!(numbers.clone().all(|number| map.get(key(number).encoded()) == Some(&number)));
        numbers.for_each(|number| _ = map.remove(key(number).encoded()));
        assert!(map.is_empty());
    }
}
