//! Finds one row by its primary key, or the size of a group, in a call that never waits.

use sv_model::{Group, Key, Position, Row, SourceHistory};
use tokio::time::Instant;

use crate::cache::RowCache;
use crate::group::{Logged, MOST_PENDING, Phase};
use crate::memory::Demand;
use crate::sorted::Place;
use crate::view::WORK_UNDER_LOCK;

impl RowCache {
    /// About how many rows a group has, if the cache has them.
    pub fn size_of(&self, group: &Group) -> Option<usize> {
        let cached = self.groups().get(group)?;
        let state = cached.state.lock();
        let pending = state.changes.len() - state.applied;
        state.rows.as_ref().map(|rows| rows.len().max(pending))
    }

    /// The row as a narrowed query would read it. It is `None` if the group lacks the row at the position, if the cache lacks the
    /// group, or if finding out would take long.
    pub fn look_up(
        &self,
        (group, primary_key): (&Group, &Key),
        (history, at): (SourceHistory, Position),
    ) -> Option<Row> {
        let (cached, memory) = (self.groups().get(group)?, &self.groups().memory);
        let state = &mut *cached.state.lock();
        (state.phase == Phase::Followed && state.since <= at && cached.arranged.reaches(history, at))
            .then_some(())?;
        state.note_read(at, Instant::now(), Demand::Constant, memory);
        let count = state.count_through(at);
        if count > state.applied + MOST_PENDING {
            state.apply(count, WORK_UNDER_LOCK, (&cached.arranged, memory));
        }
        let base = &state.rows.as_ref()?.base;
        let mut between = state.changes.range(count.min(state.applied)..count.max(state.applied));
        (between.len() <= 2 * MOST_PENDING).then_some(())?;
        // The change that is nearest to the position decides.
        let is_same = |it: &&Logged| cached.arranged.table.primary_key_of(&it.rows.either()) == *primary_key;
        match count < state.applied {
            true if let Some(next) = between.find(is_same) => next.rows.old().filter(|_| next.are_inside[0]),
            false if let Some(last) = between.rfind(is_same) => {
                last.rows.new_row().filter(|_| last.are_inside[1])
            }
            _ => {
                let place = Place::of_primary_key(primary_key.clone());
                Some(base.slab.row(base.by_primary_key.find(&base.slab, &place)?))
            }
        }
    }
}
