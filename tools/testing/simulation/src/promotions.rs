//! Promotions of a standby that has a copy of the slot. The old primary may go on accepting writes.

use std::ops::RangeInclusive;

use rand::prelude::*;
use sv_model::{Incarnation, Position};

use crate::database::{Database, Timeline};
use crate::world::Place;

/// A primary that does not know that it has been replaced.
#[derive(Clone)]
pub struct OldPrimary {
    pub database: Database,
    /// The ingesters that reach it, and not its successor.
    left_behind: Vec<Place>,
    /// Which of the successor's timelines it was on.
    timeline: usize,
    /// The end of its log when it was replaced.
    replaced_at: Position,
}

impl OldPrimary {
    /// What it has committed since, and may have streamed. It streams none of that if it waits for the promoted standby.
    fn lost_positions(&self) -> Option<RangeInclusive<Position>> {
        let positions = Position(self.replaced_at.0 + 1)..=self.database.timeline().head;
        self.database.stream_limit.is_none().then_some(positions)
    }

    /// What it has named since, and may have served. It serves none of them if it waits for the promoted standby.
    fn lost_incarnations(&self) -> &[Incarnation] {
        if self.database.stream_limit.is_none() { &self.database.named } else { &[] }
    }
}

impl Database {
    /// A synchronized standby has all that its primary streamed, so its promotion excuses no refetch unless it lacks
    /// what an earlier one did. Any other may lack the last few commits. With `left_behind`, the old primary goes on.
    pub fn promote(&mut self, is_synchronized: bool, left_behind: Option<Vec<Place>>) {
        self.stop_old_primary();
        let (mut old, timeline) = (self.clone(), self.timelines.len() - 1);
        self.server.timeline += 1;
        if is_synchronized {
            let least = self.streamed.max(self.slot).min(self.timeline().head);
            let fork = Position(self.random.random_range(least.0..=self.timeline().head.0));
            self.excuse_what_was_streamed_after(fork);
            self.timelines.push(self.timeline().through(fork));
            self.restart(false);
            old.stream_limit = Some(fork);
        } else {
            self.go_back(Position::MAX);
            self.breaks += 1;
        }
        let Some(left_behind) = left_behind else { return };
        // An ingester that is given only the old primary follows it whenever no other leads.
        self.breaks += if self.lists_servers { 0 } else { 1000 };
        (old.serial, old.random) =
            (self.serial + self.server.timeline * 1_000_000, StdRng::from_rng(&mut self.random));
        old.named.clear();
        let replaced_at = old.timeline().head;
        self.old_primary = Some(Box::new(OldPrimary { database: old, left_behind, timeline, replaced_at }));
    }

    /// A standby that lacks something that the engine was sent is not promoted for free.
    fn excuse_what_was_streamed_after(&mut self, fork: Position) {
        let streamed = self.streamed_by_replaced;
        if fork < streamed {
            self.undone.push(Position(fork.0 + 1)..=streamed);
            // Even if no commit is lost, the successor may commit where readers were told that there is nothing.
            self.breaks += 1;
            self.streamed_by_replaced = fork;
        }
    }

    pub fn stop_old_primary(&mut self) {
        if let Some(old) = self.old_primary.take() {
            self.timelines[old.timeline] = old.database.timeline().clone();
            self.undone.extend(old.lost_positions());
            if old.database.stream_limit.is_some() {
                self.streamed_by_replaced = self.streamed_by_replaced.max(old.database.streamed);
            }
            self.lost_incarnations.extend(old.lost_incarnations());
        }
    }

    /// Whether a client at this position may have been served something that the present history lacks.
    pub fn has_undone(&self, position: Position) -> bool {
        let lost = self.old_primary.as_ref().and_then(|old| old.lost_positions());
        self.undone.iter().chain(&lost).any(|undone| undone.contains(&position))
    }

    /// Whether only a replaced primary named the incarnation. No engine can tell which history its positions are in.
    pub fn has_lost(&self, incarnation: Incarnation) -> bool {
        self.lost_incarnations.contains(&incarnation)
            || self.old_primary.as_ref().is_some_and(|old| old.lost_incarnations().contains(&incarnation))
    }

    /// The server that a node takes for the primary.
    pub fn primary_for(&mut self, node: Place) -> &mut Database {
        if !self.old_primary.as_ref().is_some_and(|old| old.left_behind.contains(&node)) {
            return self;
        }
        let old = &mut self.old_primary.as_mut().expect("just seen").database;
        old.now = self.now;
        old
    }

    /// Every history that a client may have been served from, beginning with the present one.
    pub fn histories(&self) -> impl Iterator<Item = &Timeline> {
        self.timelines.iter().rev().chain(self.old_primary.iter().map(|old| old.database.timeline()))
    }
}

#[cfg(test)]
mod tests {
    use sv_model::Epoch;

    use super::*;

    #[test]
    fn a_synchronized_promotion_excuses_only_the_loss_of_what_a_replaced_primary_streamed() {
        let mut losses = 0;
        for (seed, streams) in (0..40).zip([false, true].into_iter().cycle()) {
            let mut database = Database::new(StdRng::seed_from_u64(seed), false);
            (database.lists_servers, database.hides_restarts) = (true, false);
            (0..20).for_each(|_| _ = database.migrate(false));
            database.promote(true, Some(vec![Place::Node(0)]));
            let old = database.primary_for(Place::Node(0));
            if streams {
                old.streamed = old.stream_limit.unwrap();
            }
            let streamed = old.streamed.0;
            database.promote(true, None);
            let lost = Vec::from_iter(database.timeline().restarts.last().unwrap().0 + 1..=streamed);
            assert_eq!(Vec::from_iter((0..200).filter(|it| database.has_undone(Position(*it)))), lost);
            assert_eq!(database.breaks, usize::from(!lost.is_empty()));
            losses += database.breaks;
        }
        assert!(losses > 0);
    }

    #[test]
    fn only_what_an_old_primary_names_without_waiting_for_its_successor_is_lost() {
        for is_synchronized in [false, true] {
            let mut database = Database::new(StdRng::seed_from_u64(0), false);
            let begin = |it: &mut Database| it.begin_incarnation(Epoch::default(), it.timeline().head);
            (0..20).for_each(|_| _ = database.migrate(false));
            let before = begin(&mut database);
            database.promote(is_synchronized, Some(vec![Place::Node(0)]));
            let [old, new] = [0, 1].map(|node| begin(database.primary_for(Place::Node(node))));
            for _ in 0..2 {
                assert_eq!(
                    [before, old, new].map(|it| database.has_lost(it)),
                    [false, !is_synchronized, false]
                );
                database.stop_old_primary();
            }
        }
    }
}
