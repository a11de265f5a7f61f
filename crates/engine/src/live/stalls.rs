//! Keeps those who wait for something slow, such as a locked table, from holding up the rest of their plan.
//!
//! A plan's subscriptions share reads, share a bound on the reads under way, and are hydrated in one order. So a read
//! that meets a lock is divided until only those who need the table wait for it. Where they would still be in the way,
//! they are left to catch up.

use sv_model::Position;

use super::{Deliveries, Live, Pipeline, Unlocated};
use crate::ids::{MoveId, Set};
use crate::interface::Effect;
use crate::reach::ViewKey;
use crate::requests::Leaving;
use crate::scheduler::Job;
use crate::shared::Shared;
use crate::worker::Worker;

impl Unlocated {
    /// Those who have been given everything up to this position need nothing from the span.
    fn needed_until(&self) -> Position {
        // A subscription that has gone live since the span ended may be waiting for `to_hydrate`.
        if self.to_hydrate.is_empty() { self.span.through } else { Position(u64::MAX) }
    }
}

impl Pipeline {
    /// It is called at each tick.
    pub fn look_for_stalls(&mut self, shared: &Shared, worker: &mut Worker) {
        self.leave_slow_moves_to_lenses(shared, worker);
        // Now and then a read queues for the lock in Postgres, and takes seconds to fail.
        if self.lock_met.is_some_and(|then| !shared.tuning.lock_memory.is_reached_by(worker.now - then)) {
            for id in Vec::from_iter(self.moves.keys()) {
                let read = worker.reads.of(self.asker(Job::Move(id)).task);
                if read.is_some_and(|read| {
                    shared.tuning.longest_shared_read.is_exceeded_by(worker.now - read.began)
                }) {
                    self.divide(shared, worker, id);
                }
            }
        }
        // A span that waits for several loads is woken only by the last, but can go on from those that have ended.
        let is_loading = self.unlocated.front().is_some_and(|first| first.loading_since.is_some());
        if is_loading && shared.mark.is_whole() {
            worker.scheduler.wake(self.asker(Job::Locate).task);
        }
    }

    /// A scope gets a [gap](crate::gaps) for a move that is slow to read, so that only the lenses that can match its rows wait for
    /// them. That is of no use if a row can be in several groups, since every lens then reads them all.
    fn leave_slow_moves_to_lenses(&mut self, shared: &Shared, worker: &mut Worker) {
        let plan = shared.plans.get(self.plan);
        if !plan.is_scope || plan.only_index().is_none() {
            return;
        }
        for id in Vec::from_iter(self.moves.keys()) {
            let task = self.asker(Job::Move(id)).task;
            let read = worker.reads.of(task);
            if read.is_some_and(|read| shared.tuning.longest_load.is_exceeded_by(worker.now - read.began)) {
                worker.cancel_read(task);
                self.moves[id].1.leave_gaps();
                worker.scheduler.wake(task);
            }
        }
    }

    /// Takes out of the first span the views that lead to missing ones, if no live subscription reads those or if
    /// their readers have held others up for too long. Returns whether it did.
    pub(super) fn go_on_without(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        missing: &[ViewKey],
    ) -> bool {
        let first = self.unlocated.front_mut().expect("it is being hydrated");
        let (until, router) = (first.needed_until(), shared.router(self.plan));
        let (since, longest) = (*first.loading_since.get_or_insert(shared.tick), &shared.tuning.longest_load);
        let is_overdue = longest.count(shared.tick >= since + longest.ticks());
        let is_read = |worker: &Worker, (path, key): &ViewKey| {
            let is_awaiting = |id| worker.subscriptions.awaiting(id, until).is_some();
            shared.router(self.plan).any_reader((*path, key), is_awaiting)
        };
        if missing.iter().any(|view| is_read(worker, view)) {
            if !is_overdue {
                return false;
            }
            let mut waiting = router.all_readers(missing);
            waiting.retain(|id| worker.subscriptions.awaiting(*id, until).is_some());
            let known = Set::from_iter(waiting.iter().copied());
            let is_other =
                |id| !known.contains(&id) && worker.subscriptions.awaiting(id, Position(u64::MAX)).is_some();
            let mut held_back = self.unlocated.iter().flat_map(|it| &it.views);
            if !held_back.any(|(path, key)| router.any_reader((*path, key), is_other)) {
                return false;
            }
            waiting.into_iter().for_each(|id| live.fall_behind(worker, id, "too_slow"));
        }
        let first = self.unlocated.front_mut().expect("it is being hydrated");
        let unread = Vec::from_iter(first.views.extract_if(.., |view| !is_read(worker, view)));
        first.to_hydrate.retain(|view| first.views.contains(view));
        live.lift(worker, self.plan, &unread, first.span.after);
        worker.leave_loads(self.asker(Job::Locate).task, Leaving::ForGood);
        !unread.is_empty()
    }

    /// Gives up on the older half of the log that it has in hand. That is what takes the memory, and those who are
    /// keeping up need none of it.
    pub(super) fn shed_older_half(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        cause: &'static str,
    ) {
        let spans = self.moves.values().map(|(span, _)| span).chain(self.unlocated.iter().map(|it| &it.span));
        let oldest =
            spans.map(|span| span.after).chain(live.deliveries(self.plan).and_then(Deliveries::oldest)).min();
        let middle = oldest.map_or(u64::MAX, |oldest| oldest.0.midpoint(shared.frontier().0) + 1);
        let first_effect = worker.effects.len();
        self.abandon_before(shared, worker, live, Position(middle), cause);
        // They may be thousands, and their reads must not take the turns of those who are still live.
        for effect in first_effect..worker.effects.len() {
            if let Effect::FellBehind { subscription, .. } = worker.effects[effect] {
                worker.subscriptions.get_mut(subscription).expect("it has just fallen behind").began =
                    shared.frontier();
            }
        }
    }

    /// A move's read has failed on a locked table. Unless this cancels the read, it is to be tried again as it is.
    pub fn meet_lock(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live, id: MoveId) {
        self.lock_met = Some(worker.now);
        self.give_up_place(worker, live, id);
        if self.divide(shared, worker, id) {
            return;
        }
        if !self.locked.contains(&id) && shared.tuning.locked_moves.is_reached_by(self.locked.len()) {
            self.abandon_move(shared, worker, live, id, "read_failed");
        } else if self.locked.insert(id) && std::mem::take(&mut self.awaits_move) {
            worker.scheduler.wake(self.asker(Job::Locate).task);
        }
    }

    /// Divides a move whose read is under way, unless it is for the readers of the same views.
    fn divide(&mut self, shared: &Shared, worker: &mut Worker, id: MoveId) -> bool {
        let mut parts = vec![id];
        for _ in 0..shared.tuning.parts_at_a_lock.get().ilog2() {
            for id in parts.clone() {
                let (span, rows) = &mut self.moves[id];
                let half = rows.split_off_half().map(|half| (*span, half));
                parts.extend(half.map(|half| self.moves.insert(half)));
            }
        }
        if parts.len() > 1 {
            worker.cancel_read(self.asker(Job::Move(id)).task);
            parts.iter().for_each(|id| worker.scheduler.wake(self.asker(Job::Move(*id)).task));
        }
        parts.len() > 1
    }
}
