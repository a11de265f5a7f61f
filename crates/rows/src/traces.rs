//! When each key last changed, roughly, whether or not its group is cached.
//!
//! A worker is nearly always a little behind the cache's writer, and the groups that it asks about have nearly never changed
//! since. This table shows that without a read of the store. Groups share its slots, so it may overstate a group's last change.

use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::Relaxed};

use sv_limits::Charge;
use sv_model::Position;

use crate::memory::Memory;

#[derive(Default)]
struct Slot {
    changed_at: AtomicU64,
    /// How many of its groups the cache has, by three more bits of their hashes. A count that reaches the most stays there.
    cached: [AtomicU8; 8],
}

/// Groups are named by their [hashes](sv_ports::group_hash).
pub(crate) struct Traces {
    slots: Box<[Slot]>,
    _charge: Charge,
}

impl Traces {
    pub fn new(memory: &Memory) -> Option<Traces> {
        let (bytes, _charge) = memory.reserve_for_traces()?;
        Some(Traces {
            slots: (0..bytes.div_ceil(size_of::<Slot>())).map(|_| Slot::default()).collect(),
            _charge,
        })
    }

    fn slot(&self, hash: u64) -> (&Slot, &AtomicU8) {
        let slot = &self.slots[(((hash >> 32) * self.slots.len() as u64) >> 32) as usize];
        (slot, &slot.cached[hash as usize % slot.cached.len()])
    }

    /// Notes a change to a group, at or before a position. It returns false only if the cache does not have the group.
    pub fn note(&self, hash: u64, position: Position) -> bool {
        let (slot, cached) = self.slot(hash);
        slot.changed_at.store(position.0, Relaxed);
        cached.load(Relaxed) > 0
    }

    pub fn changed_at(&self, hash: u64) -> Position {
        Position(self.slot(hash).0.changed_at.load(Relaxed))
    }

    /// Counts a group as it enters the cache, or leaves it.
    pub fn count(&self, hash: u64, change: i8) {
        let changed = |count: u8| (count < u8::MAX).then(|| count.wrapping_add_signed(change));
        _ = self.slot(hash).1.fetch_update(Relaxed, Relaxed, changed);
    }
}
