//! The index from a changed view to the parties whose related rows may depend on it.

use std::hash::{BuildHasher, Hash};

use slotmap::Key as _;
use sv_model::{Group, Key, TableId};

use super::parties::PartyId;
use crate::ids::{FamilyId, ViewId};
use crate::index::Index;

/// What a watch takes in the index and in its party.
pub const WATCH_BYTES: usize = 48;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Watch {
    /// The view has a group of related rows.
    Rows(ViewId),
    /// A subquery's answer may depend on any of the view's values.
    Values(ViewId),
    /// It depends on a value with this hash, in some views of the family.
    Value(FamilyId, u32),
    /// The view is one of those, and so must be kept.
    Use(ViewId),
    /// A [private](super::private) follower has a group with this hash.
    Group(u64),
    /// For such a follower, a subquery's answer may depend on any row of the table.
    Table(TableId),
}

impl Watch {
    pub fn of_value(family: FamilyId, value: &impl Hash) -> Watch {
        Watch::Value(family, foldhash::fast::FixedState::default().hash_one(value) as u32)
    }

    pub fn of_group(group: &Group) -> Watch {
        Watch::Group(foldhash::fast::FixedState::default().hash_one(group))
    }

    fn encoded(self) -> [u8; 16] {
        let (kind, id, hash) = match self {
            Watch::Rows(view) => (0, view.data().as_ffi(), 0),
            Watch::Values(view) => (1, view.data().as_ffi(), 0),
            Watch::Value(family, hash) => (2, family.data().as_ffi(), hash),
            Watch::Use(view) => (3, view.data().as_ffi(), 0),
            Watch::Group(hash) => (4, hash, 0),
            Watch::Table(table) => (5, table.0.into(), 0),
        };
        (u128::from(id) | u128::from(hash) << 64 | kind << 96).to_le_bytes()
    }
}

#[derive(Default)]
pub struct Watchers {
    index: Index<PartyId>,
    count: usize,
}

impl Watchers {
    /// The party must not have the watch already.
    pub fn add(&mut self, watch: Watch, party: PartyId) {
        debug_assert!(self.of(watch).all(|other| other != party));
        self.count += 1;
        self.index.insert(&Key::from_encoded(&watch.encoded()), party);
    }

    pub fn remove(&mut self, watch: Watch, party: PartyId) {
        self.count -= 1;
        self.index.remove(&Key::from_encoded(&watch.encoded()), party);
    }

    pub fn of(&self, watch: Watch) -> impl Iterator<Item = PartyId> {
        self.index.get(&watch.encoded())
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn bytes(&self) -> usize {
        self.count * WATCH_BYTES
    }

    /// Whether one more follower may have so many watches. As the memory fills, the largest are refused first.
    pub fn has_room_for(&self, watches: usize, limit_bytes: usize) -> bool {
        (self.count + 8 * watches) * WATCH_BYTES <= limit_bytes
    }

    /// Results that grow, and parties that split, can take it far past what new followers are allowed.
    pub fn is_overfull(&self, more: usize, limit_bytes: usize) -> bool {
        (self.count + more) * WATCH_BYTES / 2 > limit_bytes
    }

    pub fn uses(&self, view: ViewId) -> bool {
        [Watch::Rows, Watch::Values, Watch::Use].iter().any(|watch| self.index.has(&watch(view).encoded()))
    }
}
