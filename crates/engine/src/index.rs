//! A map from a key to a set of members. Most keys have one or two members and a few have tens of
//! thousands, and removing a member must cost the same for both.

use std::hash::Hash;

use smallvec::SmallVec;
use sv_model::Key;

use crate::ids::Set;
use crate::key_map::KeyMap;

const FEW: usize = 8;

enum Members<T> {
    Few(SmallVec<[T; 2]>),
    Many(Box<Set<T>>),
}

pub struct Index<T>(KeyMap<Members<T>>);

impl<T> Default for Index<T> {
    fn default() -> Index<T> {
        Index(KeyMap::default())
    }
}

impl<T: Copy + Eq + Hash> Index<T> {
    /// The member must not be there already.
    pub fn insert(&mut self, key: &Key, member: T) {
        let members = self.0.entry(key.clone()).or_insert(Members::Few(SmallVec::new()));
        match members {
            Members::Few(few) if few.len() < FEW => few.push(member),
            Members::Few(few) => *members = Members::Many(Box::new(few.drain(..).chain([member]).collect())),
            Members::Many(many) => drop(many.insert(member)),
        }
    }

    pub fn remove(&mut self, key: &Key, member: T) {
        match self.0.get_mut(key) {
            Some(Members::Few(few)) => few.retain(|other| *other != member),
            Some(Members::Many(many)) => drop(many.remove(&member)),
            None => {}
        }
        if self.count(key.encoded()) == 0 {
            self.0.remove(key.encoded());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.0.iter().map(|(key, _)| key)
    }

    pub fn count(&self, key: &[u8]) -> usize {
        self.get(key).size_hint().0
    }

    #[inline]
    pub fn has(&self, key: &[u8]) -> bool {
        self.0.get(key).is_some()
    }

    pub fn get(&self, key: &[u8]) -> impl Iterator<Item = T> + use<'_, T> {
        let (few, many) = match self.0.get(key) {
            Some(Members::Few(few)) => (&few[..], Default::default()),
            Some(Members::Many(many)) => (&[][..], many.iter()),
            None => Default::default(),
        };
        few.iter().chain(many).copied()
    }
}
