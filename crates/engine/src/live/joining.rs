//! Where the two ends of live delivery meet. Pipelines post rows and raise barriers here, and subscriptions join it here.

use std::collections::{BTreeMap, BTreeSet};

use sv_model::Position;

use super::barriers::AllBarriers;
use super::deliveries::Deliveries;
use super::tick_pages::TickPages;
use crate::budget::Budget;
use crate::ids::{PlanId, SubscriptionId};
use crate::interface::Effect;
use crate::loads::Asker;
use crate::operator::{Operator, State};
use crate::progress::Span;
use crate::reach::{Reach, ViewKey, roots};
use crate::routing::{Posts, Routed};
use crate::scheduler::{Job, Scale, Task};
use crate::shared::Shared;
use crate::subscriptions::Subscription;
use crate::worker::Worker;

/// The expected size of a move is the average over about this many changed views.
const VIEWS_AVERAGED: usize = 128;

pub struct Live {
    /// For the plans that have any in hand.
    by_plan: BTreeMap<PlanId, Deliveries>,
    /// At least those of them in which a subscription has rows left to decide. A slice of work costs nothing for the others.
    deciding: BTreeSet<PlanId>,
    pub(super) barriers: AllBarriers,
    pub(super) tick_pages: TickPages,
    /// The bytes of the latest moves, and the number of views that they were for.
    moved: (usize, usize),
}

impl Live {
    pub fn new() -> Live {
        let (by_plan, deciding, barriers, tick_pages) = Default::default();
        Live { by_plan, deciding, barriers, tick_pages, moved: (0, VIEWS_AVERAGED / 8) }
    }

    fn of(&mut self, plan: PlanId) -> &mut Deliveries {
        self.deciding.insert(plan);
        self.by_plan.entry(plan).or_insert_with(|| Deliveries::new(plan))
    }

    pub(super) fn deliveries(&self, plan: PlanId) -> Option<&Deliveries> {
        self.by_plan.get(&plan)
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, shared: &Shared, worker: &Worker, id: SubscriptionId) -> Option<Position> {
        let Subscription { plan, delivered, .. } = worker.subscriptions.get(id)?;
        let barrier = self.barriers.of(*plan).holding_back(worker.reader(shared, id)?);
        let held_back = barrier.into_iter().chain(self.deliveries(*plan).and_then(|it| it.decided(id))).min();
        Some(held_back.unwrap_or(shared.frontier()).max((*delivered)?))
    }

    pub fn is_opening(&self, plan: PlanId, id: SubscriptionId) -> bool {
        self.deliveries(plan).is_some_and(|it| it.is_opening(id))
    }

    /// The plans that have deliveries in hand, or a barrier.
    pub fn busy_plans(&self) -> BTreeSet<PlanId> {
        self.by_plan.keys().copied().chain(self.barriers.plans()).collect()
    }

    /// Some plans, each with a position. A plan's live subscriptions have all reached the least of its positions, or the
    /// frontier if it has none.
    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        let deciding = self.deciding.iter().filter_map(|plan| Some((*plan, self.by_plan[plan].held_back()?)));
        deciding
            .chain(self.barriers.plans().filter_map(|plan| Some((plan, self.barriers.of(plan).earliest()?))))
    }

    /// [`Deliveries::outrun`] for all plans.
    pub fn outrun(&self, shared: &Shared, before: Position) -> Vec<(SubscriptionId, [usize; 2])> {
        self.deciding.iter().flat_map(|plan| self.by_plan[plan].outrun(shared, before)).collect()
    }

    /// The memory of all plans' lists of rows to decide.
    pub fn routed_bytes(&self) -> usize {
        self.deciding.iter().map(|plan| self.by_plan[plan].bytes()).sum()
    }

    /// It must follow anything that may give a plan's subscriptions rows to decide, unless that went through [`Live::of`].
    fn review(&mut self, plan: PlanId) {
        match self.by_plan.get(&plan).is_some_and(Deliveries::is_deciding) {
            true => self.deciding.insert(plan),
            false => self.deciding.remove(&plan),
        };
    }

    /// Forgets a subscription that has ended.
    pub fn forget(&mut self, worker: &mut Worker, plan: PlanId, id: SubscriptionId) {
        self.by_plan.get_mut(&plan).into_iter().for_each(|it| it.forget(worker, id));
        State::take_live(worker, id);
    }

    /// Forgets a plan whose last subscription has ended.
    pub fn close(&mut self, plan: PlanId) {
        self.barriers.close(plan);
        self.by_plan.remove(&plan);
        self.review(plan);
    }

    pub(super) fn note_move(&mut self, bytes: usize, views: usize) {
        let (bytes, views) = (self.moved.0 + bytes, self.moved.1 + views);
        self.moved = (bytes / views * views.min(VIEWS_AVERAGED), views.min(VIEWS_AVERAGED));
    }

    /// The likely size of the rows that the barriers are waiting for.
    pub fn expected_bytes(&self) -> usize {
        self.barriers.count() * (self.moved.0 / self.moved.1)
    }

    /// Lets the views' readers go on from a position. All that they were waiting for must be posted in this step.
    pub(super) fn lift<'v>(
        &mut self,
        worker: &mut Worker,
        plan: PlanId,
        views: impl IntoIterator<Item = &'v ViewKey>,
        position: Position,
    ) {
        views.into_iter().for_each(|view| self.barriers.lift(plan, view, position));
        self.by_plan.get_mut(&plan).into_iter().for_each(|it| it.unblock(worker, position));
    }

    /// It must be told of a span's changed views before the span's rows are posted.
    pub(super) fn follow_views(&mut self, shared: &Shared, (plan, span): (PlanId, Span), views: &[ViewKey]) {
        self.by_plan.get_mut(&plan).into_iter().for_each(|it| it.follow_views(shared, span, views));
    }

    /// Gives subscriptions the rows that a span's transactions moved, or cuts for them.
    pub(super) fn post_moved(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        of: (PlanId, Span),
        posts: Posts,
    ) {
        self.post(shared, worker, of, Routed { posts, by_key: Vec::new() }, true);
    }

    /// Gives them the rows that a span's transactions changed. The barriers for its moves must be up already.
    pub(super) fn post_changed(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        of: (PlanId, Span),
        routed: Routed,
    ) {
        self.post(shared, worker, of, routed, false);
    }

    fn post(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (plan, span): (PlanId, Span),
        routed: Routed,
        is_bulk: bool,
    ) {
        if !(routed.posts.is_empty() && routed.by_key.is_empty()) {
            let deliveries = self.by_plan.entry(plan).or_insert_with(|| Deliveries::new(plan));
            deliveries.post(shared, worker, self.barriers.of(plan), (span, routed), is_bulk);
            self.review(plan);
        }
    }

    /// Ends live delivery for each of a plan's subscriptions that has yet to decide something from before a position.
    pub(super) fn drop_older_than(
        &mut self,
        worker: &mut Worker,
        plan: PlanId,
        position: Position,
        cause: &'static str,
    ) {
        self.by_plan.get_mut(&plan).into_iter().for_each(|it| it.drop_older_than(worker, position, cause));
    }

    /// Lets go of all the rows that are kept only because windows were spared them. Returns whether there were any.
    pub(super) fn release_skipped(&mut self, shared: &Shared, worker: &mut Worker, plan: PlanId) -> bool {
        let had_any = (self.by_plan.get_mut(&plan))
            .is_some_and(|it| it.release_skipped(shared, worker, self.barriers.of(plan)));
        self.review(plan);
        had_any
    }

    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker, plan: PlanId) {
        let Some(deliveries) = self.by_plan.get_mut(&plan) else { return };
        deliveries.tick(shared, worker, self.barriers.of(plan));
        if deliveries.is_idle() {
            self.by_plan.remove(&plan);
        }
        self.review(plan);
    }

    pub fn deliver(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (plan, id, scale): (PlanId, SubscriptionId, Scale),
        budget: &mut Budget,
    ) {
        if let Some(deliveries) = self.by_plan.get_mut(&plan) {
            deliveries.run(shared, worker, self.barriers.of(plan), (id, scale), budget);
            if !deliveries.is_deciding() {
                self.deciding.remove(&plan);
            }
        }
    }

    /// Offers a subscription that is going live the state with which a page of catch-up has ended.
    pub fn open_with(
        &mut self,
        worker: &mut Worker,
        (plan, id): (PlanId, SubscriptionId),
        end: (Position, State),
    ) {
        self.of(plan).open_with(worker, id, end);
    }

    /// Makes a live subscription report when it has reached the frontier.
    pub fn await_frontier(&mut self, shared: &Shared, worker: &mut Worker, id: SubscriptionId) {
        if let Some(&Subscription { plan, delivered: Some(_), .. }) = worker.subscriptions.get(id) {
            self.of(plan).await_frontier(shared, worker, id);
        }
    }

    /// Ends a subscription's live delivery. Its clients catch up, which makes it live again.
    pub fn fall_behind(&mut self, worker: &mut Worker, id: SubscriptionId, cause: &'static str) {
        if let Some(&Subscription { plan, .. }) = worker.subscriptions.get(id) {
            self.of(plan).fall_behind(worker, id, cause);
        }
    }

    /// Hydrates and holds every view that some subscriptions of a plan reach from a position onwards, and makes
    /// the subscriptions live. Both happen in one step, so nothing falls between a catch-up and live delivery.
    ///
    /// The result's span goes to the frontier if it can, and otherwise to `at_least.through`. If the result is
    /// `None`, the asker's task will be woken to try again.
    pub fn hydrate(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (asker, at_least): (Asker, Span),
        subscriptions: &[SubscriptionId],
        budget: &mut Budget,
    ) -> Option<Reach> {
        let (reach, unopened) =
            self.hydrate_unopened(shared, worker, (asker, at_least), (subscriptions, false), budget)?;
        Live::wake_openings(worker, asker.task.plan, unopened);
        Some(reach)
    }

    pub fn wake_openings(worker: &mut Worker, plan: PlanId, ids: impl IntoIterator<Item = SubscriptionId>) {
        for subscription in ids {
            worker.scheduler.wake(Task { plan, job: Job::Deliver { subscription, scale: Scale::Opening } });
        }
    }

    /// [`Live::hydrate`] for a caller that may soon [have their states](Live::open_with). It also returns the subscriptions
    /// that lack one, which deliver nothing until the caller has [woken](Live::wake_openings) them. A caller that is far
    /// behind makes no [stranded](Subscription::is_stranded) subscription live.
    pub fn hydrate_unopened(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (asker, at_least): (Asker, Span),
        (subscriptions, is_far_behind): (&[SubscriptionId], bool),
        budget: &mut Budget,
    ) -> Option<(Reach, Vec<SubscriptionId>)> {
        if worker.park_until_commit(shared, asker.task) {
            return None;
        }
        let (plan, frontier) = (shared.plans.get(asker.task.plan), shared.frontier());
        let params = subscriptions.iter().filter_map(|id| Some(&worker.subscriptions.get(*id)?.params));
        let roots: Vec<_> = params.flat_map(|params| roots(plan, params)).collect();
        let walk =
            |through: Position| Reach::walk(&shared.views, plan, roots.clone(), Span { through, ..at_least });
        let whole = walk(frontier);
        let part = (!whole.missing.is_empty() && at_least.through < frontier).then(|| walk(at_least.through));
        budget.charge(4 * whole.views().count());
        worker.hold(shared, &whole);
        let reach = match part.filter(|part| part.missing.is_empty()) {
            _ if whole.missing.is_empty() => whole,
            Some(part) => {
                worker.to_hydrate.push((asker.task.plan, whole.missing));
                part
            }
            None => {
                worker.load(asker, whole);
                return None;
            }
        };
        let mut unopened = Vec::new();
        let goes_live = |it: &&mut Subscription| it.delivered.is_none() && !(is_far_behind && it.is_stranded);
        for &id in subscriptions {
            if let Some(subscription) = worker.subscriptions.get_mut(id).filter(goes_live) {
                subscription.delivered = Some(frontier);
                worker.effects.push(Effect::Live { subscription: id, since: frontier });
                if Operator::of(plan).has_state() {
                    self.of(asker.task.plan).open(shared, worker, id);
                    unopened.push(id);
                }
            }
        }
        Some((reach, unopened))
    }
}
