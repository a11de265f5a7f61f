//! Live delivery for one plan. The work for a batch of the log is done once, for all the plan's subscriptions:
//!
//! ```text
//! changed views ─► hydrate ─► locate ─► read the moved rows ─┐
//!                                                            ├─► route ─► decide
//! changed rows ──────────────────────────────────────────────┘
//! ```
//!
//! Changed rows are routed at once. While the upper branch waits for the store, the readers of the changed views
//! wait behind [barriers], and everybody else goes on. Hydration is done in log order, since a view
//! that is being loaded may be what connects a later change to its subscriptions. Reads of moved rows are
//! independent of one another. Work that [stalls] is taken out of the others' way.

mod barriers;
mod deliveries;
mod fence_index;
mod joining;
mod quiet_views;
mod stalls;
mod tick_pages;
mod twins;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotmap::SlotMap;
use sv_model::{KeyedBatch, Position, Priority, Row, planted};

use self::deliveries::Deliveries;
pub use self::joining::Live;
use crate::budget::Budget;
use crate::event::Candidate;
use crate::ids::{MoveId, PlanId, Set};
use crate::loads::Asker;
use crate::local_moves;
use crate::meter::{HeldRows, Meter};
use crate::moved_rows::{MovedRows, Writes};
use crate::moves::{Failures, Locator, names_only_empty_groups};
use crate::operator::Operator;
use crate::progress::{Progress, Span};
use crate::reach::{Reach, ViewKey};
use crate::reads::Answer;
use crate::routing::{Made, Routed, Router};
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::summarised_span::route_joins;
use crate::tuning::Tuning;
use crate::worker::Worker;

/// Transactions whose changed rows have been routed, but whose moved rows have not been located.
struct Unlocated {
    span: Span,
    /// The changed rows that concern somebody.
    changes: HeldRows,
    /// The views whose readers wait for it. Each has a barrier at `span.after`.
    views: BTreeSet<ViewKey>,
    /// Views to hydrate, besides those that the changed views lead to.
    to_hydrate: Vec<ViewKey>,
    /// Whether any time has passed since it arrived. Views may then have been loaded that it did not see.
    has_waited: bool,
    /// The views that the span before it was waiting for, and those behind them.
    earlier_reach: Option<Reach>,
    /// The tick at which it first asked for views to be loaded.
    loading_since: Option<u64>,
}

impl Unlocated {
    fn new(span: Span, has_waited: bool, meter: &Meter) -> Unlocated {
        let (views, to_hydrate, earlier_reach, loading_since) = Default::default();
        Unlocated {
            span,
            changes: meter.hold([]),
            views,
            to_hydrate,
            has_waited,
            earlier_reach,
            loading_since,
        }
    }

    fn hold_back(&mut self, (live, plan): (&mut Live, PlanId), views: impl IntoIterator<Item = ViewKey>) {
        for view in views {
            if self.views.insert(view.clone()) {
                live.barriers.raise(plan, &view, self.span.after);
            }
        }
    }
}

/// The parts of a large transaction that have arrived, as far as they concern anybody.
struct Uncommitted {
    changes: HeldRows,
    views: BTreeSet<ViewKey>,
    /// Whether every subscription has fallen behind. None can be live again before the commit, so no more rows are kept.
    is_unwanted: bool,
}

/// It exists only while the plan has work in hand.
pub struct Pipeline {
    plan: PlanId,
    uncommitted: Uncommitted,
    /// The first waits for views or for a free read. All that arrives meanwhile is merged into a second.
    unlocated: VecDeque<Unlocated>,
    /// The batches of the unlocated spans. Their rows are sifted again once the views are hydrated.
    batches: VecDeque<KeyedBatch>,
    moves: SlotMap<MoveId, (Span, MovedRows)>,
    /// The moves that wait for a locked table. They cost the store little, so no other move waits for them to end.
    locked: Set<MoveId>,
    /// When a move last met a lock.
    lock_met: Option<Duration>,
    /// Whether the first unlocated span waits for one of the moves to end.
    awaits_move: bool,
    meter: Meter,
}

impl Pipeline {
    pub fn new(plan: PlanId, meter: Meter) -> Pipeline {
        let (unlocated, batches, moves, locked, awaits_move) = Default::default();
        Pipeline {
            plan,
            uncommitted: Uncommitted { changes: meter.hold([]), views: BTreeSet::new(), is_unwanted: false },
            unlocated,
            batches,
            moves,
            locked,
            lock_met: None,
            awaits_move,
            meter,
        }
    }

    /// Whether it must be shown every batch, even one that does not concern it.
    pub fn is_waiting(&self) -> bool {
        !(self.unlocated.is_empty()
            && self.uncommitted.changes.is_empty()
            && self.uncommitted.views.is_empty()
            && !self.uncommitted.is_unwanted)
    }

    /// Whether it has anything in hand that it has not posted.
    pub fn is_busy(&self) -> bool {
        self.is_waiting() || !self.moves.is_empty()
    }

    pub fn is_idle(&self, live: &Live) -> bool {
        !self.is_busy() && live.deliveries(self.plan).is_none()
    }

    /// Its memory, as if it shared nothing with other plans.
    pub fn bytes(&self, live: &Live) -> usize {
        let routed = live.deliveries(self.plan).map_or(0, Deliveries::bytes);
        self.meter.bytes() + self.batch_bytes() + self.move_bytes() + routed
    }

    pub fn batch_bytes(&self) -> usize {
        self.batches.iter().map(KeyedBatch::bytes).sum()
    }

    pub fn move_bytes(&self) -> usize {
        self.moves.values().map(|(_, rows)| rows.bytes()).sum()
    }

    fn asker(&self, job: Job) -> Asker {
        let task = Task { plan: self.plan, job };
        Asker { task, priority: Priority::Move, subscription: None }
    }

    /// Takes in a batch that the views have already applied, with the rows and the views that it changed.
    pub fn follow(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        batch: &KeyedBatch,
        (changes, views): (Vec<Arc<Candidate>>, Vec<ViewKey>),
    ) {
        let span = Span { after: batch.from.frontier(), through: batch.to.frontier() };
        let (changes, mut views) = self.commit(shared, span, changes, views);
        let routed = self.route_changed(shared, &changes);
        live.follow_views(shared, (self.plan, span), &views);
        let (router, is_awaiting) =
            (shared.router(self.plan), |id| worker.subscriptions.awaiting(id, span.through).is_some());
        views.retain(|view @ (path, key)| {
            !names_only_empty_groups(router, &shared.empty, view, span)
                && router.any_reader((*path, key), is_awaiting)
        });
        if self.unlocated.is_empty() && views.is_empty() {
            return live.post_changed(shared, worker, (self.plan, span), routed);
        }
        let is_first = self.unlocated.is_empty();
        if self.unlocated.len() < 2 {
            self.unlocated.push_back(Unlocated::new(span, !is_first, &self.meter));
        }
        let last = self.unlocated.back_mut().expect("there is one");
        last.span.through = span.through;
        last.hold_back((live, self.plan), views);
        live.post_changed(shared, worker, (self.plan, span), routed);
        self.unlocated.back_mut().expect("there is one").changes.extend(changes);
        if is_first {
            self.locate(shared, worker, live, &mut Budget::unlimited());
        }
        if !self.unlocated.is_empty() && shared.plans.get(self.plan).sifts_through_views() {
            self.batches.push_back(batch.clone());
        }
    }

    /// Keeps the rows of a transaction whose last part is still to come. Returns the rows of those that are whole,
    /// and the views that they changed.
    fn commit(
        &mut self,
        shared: &Shared,
        span: Span,
        mut changes: Vec<Arc<Candidate>>,
        views: Vec<ViewKey>,
    ) -> (Vec<Arc<Candidate>>, Vec<ViewKey>) {
        let later = changes.split_off(changes.partition_point(|change| change.position <= span.through));
        let (mut whole, mut changed_views) = match span.after < span.through {
            true => (self.uncommitted.changes.take(), std::mem::take(&mut self.uncommitted.views)),
            false => Default::default(),
        };
        self.uncommitted.is_unwanted &= span.after == span.through && !shared.mark.is_whole();
        if !shared.mark.is_whole() {
            if !self.uncommitted.is_unwanted {
                self.uncommitted.changes.extend(later);
            }
            self.uncommitted
                .views
                .extend(views.iter().filter(|_| !planted!("first-parts-forgotten")).cloned());
        }
        whole.extend(changes);
        changed_views.extend(views.into_iter().filter(|_| span.after < span.through));
        (whole, changed_views.into_iter().collect())
    }

    fn route_changed(&self, shared: &Shared, changes: &[Arc<Candidate>]) -> Routed {
        let many =
            Operator::of(shared.plans.get(self.plan)).order().map(|_| shared.tuning.indexed_windows.get());
        shared.router(self.plan).route_to_shared_keys(changes, many, &self.meter)
    }

    /// Has views hydrated in log order, and holds back their readers until they are. A subscription can thus go
    /// live under a view that gains values faster than a single client could load the views behind them.
    pub fn hydrate_later(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        views: Vec<ViewKey>,
    ) {
        if self.unlocated.len() < 2 {
            self.unlocated.push_back(Unlocated::new(
                Span { after: shared.frontier(), through: shared.frontier() },
                true,
                &self.meter,
            ));
            worker.scheduler.wake(self.asker(Job::Locate).task);
        }
        let last = self.unlocated.back_mut().expect("there is one");
        last.hold_back((live, self.plan), views.iter().cloned());
        last.to_hydrate.extend(views);
    }

    /// Takes the unlocated spans as far as they can go, which is to the start of their reads.
    pub fn locate(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live, budget: &mut Budget) {
        while let Some(reach) = self.hydrate_first(shared, worker, live, budget) {
            let mut first = self.unlocated.pop_front().expect("it was just hydrated");
            if first.has_waited {
                self.look_again(shared, worker, live, &mut first, &reach);
                self.unlocated.iter_mut().zip([reach]).for_each(|(next, it)| next.earlier_reach = Some(it));
            }
            self.start_moves(shared, worker, live, &first, budget);
            live.lift(worker, self.plan, &first.views, first.span.after);
            let is_needed =
                |batch: &KeyedBatch| !self.unlocated.is_empty() && batch.to.position > first.span.through;
            while self.batches.pop_front_if(|batch| !is_needed(batch)).is_some() {}
        }
    }

    /// Returns the views that the first span's new values lead to, once they are all hydrated.
    fn hydrate_first(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        budget: &mut Budget,
    ) -> Option<Reach> {
        let (asker, first) = (self.asker(Job::Locate), self.unlocated.front_mut()?);
        // It keeps its batches until the end of a large transaction, whose first parts were sifted without them.
        if first.has_waited && worker.park_until_commit(shared, asker.task) {
            return None;
        }
        let (plan, mut roots) = (shared.plans.get(self.plan), first.to_hydrate.clone());
        for (path, key) in &first.views {
            let Some(next) = plan.path_through(plan.select_of(*path)) else { continue };
            let deltas = shared
                .views
                .find(plan.family(*path), key)
                .into_iter()
                .flat_map(|it| it.deltas_in(first.span));
            roots.extend(
                deltas.filter(|delta| !delta.value.has_null()).map(|delta| (next, delta.value.clone())),
            );
        }
        budget.charge(first.views.len() + 2 * roots.len());
        let reach = Reach::walk(&shared.views, plan, roots, first.span);
        let values =
            || reach.views().filter_map(|(_, id)| shared.views.get(id)).map(|view| view.values.len());
        let reading = self.moves.iter().filter(|(id, _)| !self.locked.contains(id));
        let Tuning { concurrent_moves, concurrent_groups, .. } = &*shared.tuning;
        // Ticks that come faster than their rows can be read are located together.
        let follows_ticks = first.views.iter().all(|(path, _)| plan.timed_by(*path).is_some())
            && reading.clone().any(|(_, (_, rows))| rows.is_of_ticks());
        self.awaits_move = concurrent_moves.is_reached_by(self.moves.len() - self.locked.len())
            || follows_ticks
            || Operator::of(plan).order().is_some()
                && reach.missing.is_empty()
                && values().sum::<usize>() > concurrent_groups.get() / 10
                && concurrent_groups.is_reached_by(reading.map(|(_, (_, rows))| rows.groups()).sum());
        if reach.missing.is_empty() && !self.awaits_move {
            return Some(reach);
        }
        first.has_waited = true;
        if reach.missing.is_empty() || worker.park_until_commit(shared, asker.task) {
            return None;
        } else if self.go_on_without(shared, worker, live, &reach.missing) {
            return self.hydrate_first(shared, worker, live, budget);
        }
        worker.load(asker, reach);
        None
    }

    /// Accounts for views that were not hydrated when the span arrived: their own changes have no barriers yet, and
    /// rows that are routed through them were sifted out, or missed some subscriptions. No other row is routed again.
    fn look_again(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        first: &mut Unlocated,
        reach: &Reach,
    ) {
        let plan = shared.plans.get(self.plan);
        if let Some(next) = self.unlocated.front_mut() {
            // The readers of the new views must go on waiting, for the next span has the same gaps.
            let led_to_views = |(path, key): &&ViewKey| {
                let view = shared.views.find(plan.family(*path), key);
                plan.path_through(plan.select_of(*path)).is_some()
                    && view.is_some_and(|it| it.changed_in(first.span))
            };
            next.hold_back(
                (live, self.plan),
                first.views.iter().filter(led_to_views).chain(&first.to_hydrate).cloned(),
            );
            next.hold_back((live, self.plan), reach.changed_in(&shared.views, next.span));
        }
        first.hold_back((live, self.plan), reach.changed_in(&shared.views, first.span));
        let (router, earlier) = (shared.router(self.plan), first.earlier_reach.take());
        let reaches = Vec::from_iter(earlier.iter().chain([reach]).filter(|it| it.views().next().is_some()));
        if reaches.is_empty() {
            return;
        }
        let is_affected =
            |row: &Row| reaches.iter().any(|it| Router { within: Some(it), ..router }.leads_to_a_view(row));
        let sifted = self.batches.iter().flat_map(|batch| {
            shared.plans.sift_for(&shared.views, self.plan, batch).into_iter().map(|it| batch.change(it))
        });
        let sifted = sifted
            .filter(|(of, change)| first.span.contains(of.position) && change.rows().any(is_affected))
            .flat_map(|(of, change)| router.candidates(of, change, &mut Made::default()));
        // A spread may have more groups now.
        let known =
            Set::from_iter(first.changes.iter().filter(|it| it.spread.is_none()).map(|it| it.order()));
        let sifted = Vec::from_iter(sifted.filter(|it| it.spread.is_some() || !known.contains(&it.order())));
        if !planted!("new-view-not-sifted-again") {
            first.changes.extend(sifted);
        }
        let affected = Vec::from_iter(first.changes.iter().filter(|it| it.rows().any(is_affected)).cloned());
        let routed = self.route_changed(shared, &affected);
        live.post_changed(shared, worker, (self.plan, first.span), routed);
    }

    fn start_moves(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        Unlocated { span, changes, views, .. }: &Unlocated,
        budget: &mut Budget,
    ) {
        let (router, span) = (shared.router(self.plan), *span);
        let params = |id, position| worker.subscriptions.awaiting(id, position);
        let locator = Locator {
            router,
            empty: &shared.empty,
            sizes: &shared.sizes,
            span,
            params: &params,
            in_order: None,
            listed: Default::default(),
            proving_work: Default::default(),
        };
        let (mut spent, mut views) = (Budget::new(0), Vec::from_iter(views.iter().cloned()));
        let joins = route_joins(shared, (self.plan, span), &mut views, (&self.meter, &mut spent));
        let (mut located, Failures { of_filters, mut unlisted }) =
            locator.locate(views.into_iter(), &mut spent);
        budget.charge(spent.used_of(0));
        let mut posts = local_moves::route(shared, (self.plan, &locator), &mut located, changes, &self.meter);
        budget.charge(2 * posts.len());
        // Moves of a like size share a read, and so do those that want the same groups.
        located.sort_by_cached_key(|it| {
            (it.needs.len(), it.needs.iter().map(|need| &need.group).min().cloned())
        });
        let reads = shared.tuning.reads_per_span.cap(located.len()).max(1);
        let (share, mut started) = (located.len().div_ceil(reads), Vec::new());
        let writes = Writes::of(if located.is_empty() { &[] } else { changes });
        while !located.is_empty() {
            let own = located.split_off(located.len().saturating_sub(share));
            let ends = (Progress::Through(span.after), Progress::Through(span.through));
            let limit_bytes = shared.tuning.limits.buffer_bytes;
            let mut rows = MovedRows::new(router, ends, own, (changes, writes.clone()), (limit_bytes, false));
            rows.probe_first(shared, self.plan);
            rows.views().iter().for_each(|view| live.barriers.raise(self.plan, view, span.after));
            started.push(self.moves.insert((span, rows)));
        }
        worker.counters.locating_work += spent.used_of(0) as u64;
        worker.counters.moves_read += started.len() as u64;
        of_filters.into_iter().for_each(|(id, _)| live.fall_behind(worker, id, "filter_failed"));
        for (id, _) in unlisted.take_for_pages(shared.plans.get(self.plan)) {
            live.fall_behind(worker, id, "too_many_groups");
        }
        posts.extend(unlisted.into_cuts(span.through).into_iter().chain(joins));
        live.post_moved(shared, worker, (self.plan, span), posts);
        started.into_iter().for_each(|id| self.run_move(shared, worker, live, id, budget));
    }

    /// Takes in a move's page, if one has come, and then reads the next or routes the rows.
    pub fn run_move(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        id: MoveId,
        budget: &mut Budget,
    ) {
        let asker = self.asker(Job::Move(id));
        if !self.moves.contains_key(id) || worker.reads.is_reading(asker.task) {
            return;
        }
        if let Some(Answer { asked, page }) = worker.reads.take(asker.task) {
            self.locked.remove(&id);
            live.tick_pages.leave(asker.task, &mut worker.scheduler);
            let (router, reads) = (shared.router(self.plan), self.moves.values().map(|(_, rows)| rows));
            let overlap = self.moves[id].1.overlap(router, reads, (&asked, &page));
            self.moves[id].1.take_live_page((router, overlap), &asked, page, budget);
        }
        let (span, rows) = &self.moves[id];
        if *rows.end() != Progress::Through(span.through) {
            self.abandon_move(shared, worker, live, id, "out_of_memory");
        } else if rows.is_too_much_to_route() {
            self.abandon_move(shared, worker, live, id, "too_slow");
        } else if !rows.scan().is_finished()
            && rows.is_of_ticks()
            && !live.tick_pages.admit(asker.task, &shared.tuning)
        {
            // It is woken when it has a place.
        } else if !worker.read_next(shared, asker, rows.scan()) {
            let (span, rows) = self.end_move(shared, worker, live, id);
            let views = rows.views();
            live.note_move(rows.bytes(), views.len());
            let posts = rows.route(shared.router(self.plan), &self.meter);
            budget.charge(2 * posts.len());
            live.lift(worker, self.plan, &views, span.after);
            live.post_moved(shared, worker, (self.plan, span), posts);
        }
    }

    fn give_up_place(&self, worker: &mut Worker, live: &mut Live, id: MoveId) {
        live.tick_pages.leave(self.asker(Job::Move(id)).task, &mut worker.scheduler);
    }

    fn end_move(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        id: MoveId,
    ) -> (Span, MovedRows) {
        if std::mem::take(&mut self.awaits_move) || self.moves.len() >= shared.tuning.concurrent_moves.get() {
            worker.scheduler.wake(self.asker(Job::Locate).task);
        }
        worker.cancel_read(self.asker(Job::Move(id)).task);
        self.give_up_place(worker, live, id);
        self.locked.remove(&id);
        self.moves.remove(id).expect("the move is under way")
    }

    /// Gives up on a move. The readers of its views will get its rows by catching up, a page at a time.
    pub fn abandon_move(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        id: MoveId,
        cause: &'static str,
    ) {
        let (span, rows) = self.end_move(shared, worker, live, id);
        if planted!("abandoned-move-unnoticed") {
            live.lift(worker, self.plan, &rows.views(), span.after);
            return;
        }
        self.fall_behind(shared, worker, live, &rows.views(), span, cause);
    }

    /// Gives up on both unlocated spans, since the second depends on the first.
    pub fn abandon_unlocated(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        cause: &'static str,
    ) {
        self.batches.clear();
        for Unlocated { span, views, .. } in std::mem::take(&mut self.unlocated) {
            // A subscription that has gone live since the span ended may be waiting for `to_hydrate`.
            self.fall_behind(
                shared,
                worker,
                live,
                &Vec::from_iter(views),
                Span { through: Position(u64::MAX), ..span },
                cause,
            );
        }
    }

    fn fall_behind(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        views: &[ViewKey],
        span: Span,
        cause: &'static str,
    ) {
        for id in shared.router(self.plan).all_readers(views) {
            if worker.subscriptions.awaiting(id, span.through).is_some() {
                live.fall_behind(worker, id, cause);
            }
        }
        live.lift(worker, self.plan, views, span.after);
    }

    /// Gives up on all the work that needs the views as they were before a position.
    pub fn abandon_before(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        position: Position,
        cause: &'static str,
    ) {
        let old: Vec<_> =
            self.moves.iter().filter(|(_, (span, _))| span.after < position).map(|(id, _)| id).collect();
        old.into_iter().for_each(|id| self.abandon_move(shared, worker, live, id, cause));
        if self.unlocated.front().is_some_and(|first| first.span.after < position) {
            self.abandon_unlocated(shared, worker, live, cause);
        }
        live.drop_older_than(worker, self.plan, position, cause);
    }

    /// Frees memory by giving up on the largest thing in hand. Whoever was waiting for it must catch up.
    pub fn shed(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live) {
        const CAUSE: &str = "out_of_memory";
        if live.release_skipped(shared, worker, self.plan) {
            return;
        }
        let largest = self.moves.iter().map(|(id, (_, rows))| (rows.bytes(), id)).max();
        let quarter = self.bytes(live) / 4;
        if self.uncommitted.changes.bytes() > quarter {
            let changes = self.uncommitted.changes.take();
            // Routing can miss those who are waiting for views.
            self.abandon_unlocated(shared, worker, live, CAUSE);
            let posts = shared.router(self.plan).route(&changes, None, &self.meter);
            let mut behind = Set::default();
            for (id, _) in posts {
                live.fall_behind(worker, id, CAUSE);
                behind.extend(worker.subscriptions.get(id).map(|_| id));
            }
            self.uncommitted.is_unwanted =
                !shared.mark.is_whole() && behind.len() == shared.plans.subscriptions_of(self.plan);
        } else if let Some((_, id)) = largest.filter(|(bytes, _)| *bytes > quarter) {
            self.abandon_move(shared, worker, live, id, CAUSE);
        } else {
            self.shed_older_half(shared, worker, live, CAUSE);
        }
    }

    /// Cancels its reads, when the plan's last subscription has ended.
    pub fn close(self, worker: &mut Worker, live: &mut Live) {
        for id in self.moves.keys() {
            worker.cancel_read(self.asker(Job::Move(id)).task);
            self.give_up_place(worker, live, id);
        }
    }
}
