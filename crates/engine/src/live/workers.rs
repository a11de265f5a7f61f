//! Where live delivery passes from the writer to the workers.
//!
//! A plan's pipeline runs once, on the writer: it finds the moved rows, reads them and routes them. Each routed row is
//! then posted to the worker that owns the subscription, which decides it. No worker runs while the writer does, so the
//! writer can look at any subscription, and the workers can all read the barriers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use slotmap::SlotMap;
use sv_model::{Position, planted};
use sv_query::Params;

use super::barriers::{AllBarriers, Barriers};
use super::deliveries::Deliveries;
use super::joining::{self, Live};
use super::tick_pages::TickPages;
use crate::bundle::{Bundle, Copies};
use crate::ids::{PlanId, SubscriptionId, WorkerId};
use crate::meter::Meter;
use crate::operator::{Operator, State};
use crate::progress::Span;
use crate::reach::ViewKey;
use crate::routing::{Posts, Routed};
use crate::shared::Shared;
use crate::subscriptions::Subscription;
use crate::threads::{OneThread, Share, Threads, run_each};
use crate::tuning::Tuning;
use crate::worker::Worker;

/// The expected size of a move is the average over about this many changed views.
const VIEWS_AVERAGED: usize = 128;

pub struct Workers {
    /// The writer's own reads and turns, for loads and moves. It has no subscriptions, and [collects](Workers::collect)
    /// the others' effects and requests.
    pub writer: Worker,
    /// Each worker, with its deliveries for the plans that have any in hand.
    each: Vec<(Worker, BTreeMap<PlanId, Deliveries>)>,
    barriers: AllBarriers,
    pub(super) tick_pages: TickPages,
    owners: SlotMap<SubscriptionId, WorkerId>,
    /// The worker that new subscriptions go to, and how many it has had in a row.
    filling: (WorkerId, usize),
    /// The bytes of the latest moves, and the number of views that they were for.
    moved: (usize, usize),
    pub threads: Arc<dyn Threads>,
}

impl Workers {
    pub fn new(tuning: &Tuning, threads: Arc<dyn Threads>) -> Workers {
        let share = Arc::new(tuning.of_one_worker());
        let worker = |number| (Worker::new(WorkerId::new(number), share.clone()), BTreeMap::new());
        Workers {
            writer: Worker::new(WorkerId::WRITER, share.clone()),
            each: (0..tuning.workers).map(worker).collect(),
            barriers: AllBarriers::default(),
            tick_pages: TickPages::default(),
            owners: SlotMap::default(),
            filling: (WorkerId::new(0), 0),
            moved: (0, VIEWS_AVERAGED / 8),
            threads,
        }
    }

    /// The writer's comes first.
    pub fn iter(&self) -> impl Iterator<Item = &Worker> {
        [&self.writer].into_iter().chain(self.each.iter().map(|(worker, _)| worker))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Worker> {
        [&mut self.writer].into_iter().chain(self.each.iter_mut().map(|(worker, _)| worker))
    }

    pub fn get(&self, id: WorkerId) -> &Worker {
        if id == WorkerId::WRITER { &self.writer } else { &self.each[id.number()].0 }
    }

    pub fn get_mut(&mut self, id: WorkerId) -> &mut Worker {
        if id == WorkerId::WRITER { &mut self.writer } else { &mut self.each[id.number()].0 }
    }

    /// The writer, and all that each worker's tasks may change.
    pub fn split(&mut self) -> (&Worker, impl Iterator<Item = (&mut Worker, Live<'_>)>) {
        let barriers = &self.barriers;
        let each = self.each.iter_mut().map(move |(worker, by_plan)| (worker, Live { by_plan, barriers }));
        (&self.writer, each)
    }

    pub fn with_live(&mut self, id: WorkerId) -> (&mut Worker, Live<'_>) {
        let (worker, by_plan) = &mut self.each[id.number()];
        (worker, Live { by_plan, barriers: &self.barriers })
    }

    pub fn set_time(&mut self, now: Duration) {
        assert!(now >= self.writer.now, "time has gone back");
        self.iter_mut().for_each(|worker| worker.now = now);
    }

    /// Gives the writer the workers' effects and requests, and gives them the tasks that the writer has woken.
    pub fn collect(&mut self) {
        for (worker, _) in &mut self.each {
            self.writer.effects.append(&mut worker.effects);
            self.writer.requests.append(&mut worker.requests);
            self.writer.to_hydrate.append(&mut worker.to_hydrate);
        }
        for task in self.writer.scheduler.take_foreign() {
            self.get_mut(task.worker).scheduler.wake(task);
        }
    }

    pub fn subscription_count(&self) -> usize {
        self.owners.len()
    }

    pub fn subscription_ids(&self) -> Vec<SubscriptionId> {
        self.owners.keys().collect()
    }

    pub fn owner_of(&self, id: SubscriptionId) -> Option<WorkerId> {
        self.owners.get(id).copied()
    }

    pub fn subscription(&self, id: SubscriptionId) -> Option<&Subscription> {
        self.get(self.owner_of(id)?).subscriptions.get(id)
    }

    pub fn subscription_mut(&mut self, id: SubscriptionId) -> Option<&mut Subscription> {
        self.get_mut(self.owner_of(id)?).subscriptions.get_mut(id)
    }

    /// The subscription's constants, if it is live and has yet to be given the transaction at this position.
    pub fn awaiting(&self, id: SubscriptionId, position: Position) -> Option<&Params> {
        self.get(self.owner_of(id)?).subscriptions.awaiting(id, position)
    }

    /// Subscriptions go in runs to the worker that has the fewest, so a small node uses only one.
    pub fn add(&mut self, tuning: &Tuning, subscription: Subscription) -> SubscriptionId {
        if tuning.subscriptions_per_run.is_reached_by(self.filling.1) {
            let emptiest = self.each.iter().min_by_key(|(worker, _)| worker.subscriptions.count());
            self.filling = (emptiest.expect("there is a worker").0.id, 0);
        }
        self.filling.1 += 1;
        let id = self.owners.insert(self.filling.0);
        self.get_mut(self.filling.0).subscriptions.insert(id, subscription);
        id
    }

    pub fn remove(&mut self, id: SubscriptionId) -> Option<Subscription> {
        let (worker, by_plan) = &mut self.each[self.owners.remove(id)?.number()];
        let subscription = worker.subscriptions.remove(id).expect("its owner has it");
        by_plan.get_mut(&subscription.plan).into_iter().for_each(|it| it.forget(worker, id));
        State::take_live(worker, id);
        Some(subscription)
    }

    /// Forgets a plan whose last subscription has ended.
    pub fn close(&mut self, plan: PlanId) {
        self.barriers.close(plan);
        self.each.iter_mut().for_each(|(_, by_plan)| drop(by_plan.remove(&plan)));
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, shared: &Shared, id: SubscriptionId) -> Option<Position> {
        let (worker, by_plan) = &self.each[self.owner_of(id)?.number()];
        joining::position_of(shared, worker, (by_plan, &self.barriers), id)
    }

    pub fn is_opening(&self, id: SubscriptionId) -> bool {
        let Some((worker, by_plan)) = self.owner_of(id).map(|it| &self.each[it.number()]) else {
            return false;
        };
        worker.subscriptions.get(id).and_then(|it| by_plan.get(&it.plan)).is_some_and(|it| it.is_opening(id))
    }

    /// The plans for which some worker has deliveries in hand, or which have a barrier.
    pub fn busy_plans(&self) -> BTreeSet<PlanId> {
        let delivering = self.each.iter().flat_map(|(_, by_plan)| by_plan.keys().copied());
        delivering.chain(self.barriers.plans()).collect()
    }

    pub fn deliveries(&self, plan: PlanId) -> impl Iterator<Item = &Deliveries> {
        self.each.iter().filter_map(move |(_, by_plan)| by_plan.get(&plan))
    }

    /// A position that all the plan's live subscriptions have reached, unless they are all at the frontier.
    pub fn held_back(&self, plan: PlanId) -> Option<Position> {
        let deciding = self.deliveries(plan).filter_map(Deliveries::held_back);
        deciding.chain(self.barriers.of(plan).earliest()).min()
    }

    fn each_delivering(
        &mut self,
        plan: PlanId,
        mut act: impl FnMut(&mut Deliveries, &mut Worker, &Barriers),
    ) {
        for (worker, by_plan) in &mut self.each {
            if let Some(deliveries) = by_plan.get_mut(&plan) {
                act(deliveries, worker, self.barriers.of(plan));
                self.writer.effects.append(&mut worker.effects);
            }
        }
    }

    pub fn note_move(&mut self, bytes: usize, views: usize) {
        let (bytes, views) = (self.moved.0 + bytes, self.moved.1 + views);
        self.moved = (bytes / views * views.min(VIEWS_AVERAGED), views.min(VIEWS_AVERAGED));
    }

    /// The likely size of the rows that the barriers are waiting for.
    pub fn expected_bytes(&self) -> usize {
        self.barriers.count() * (self.moved.0 / self.moved.1)
    }

    /// Holds back the view's readers at a position.
    pub fn raise(&mut self, plan: PlanId, view: &ViewKey, position: Position) {
        self.barriers.raise(plan, view, position);
    }

    /// Lets the views' readers go on from a position. All that they were waiting for must be posted in this step.
    pub fn lift<'v>(
        &mut self,
        plan: PlanId,
        views: impl IntoIterator<Item = &'v ViewKey>,
        position: Position,
    ) {
        views.into_iter().for_each(|view| self.barriers.lift(plan, view, position));
        self.each_delivering(plan, |deliveries, worker, _| deliveries.unblock(worker, position));
    }

    /// It must be told of a span's changed views before the span's rows are posted.
    pub fn follow_views(&mut self, shared: &Shared, (plan, span): (PlanId, Span), views: &[ViewKey]) {
        self.each_delivering(plan, |deliveries, _, _| deliveries.follow_views(shared, span, views));
    }

    /// Gives subscriptions the rows that a span's transactions moved, or cuts for them.
    pub fn post_moved(&mut self, shared: &Shared, of: (PlanId, Span), posts: Posts, meter: &Meter) {
        self.post(shared, of, (Routed { posts, by_key: Vec::new() }, true), meter);
    }

    /// Gives them the rows that a span's transactions changed. The barriers for its moves must be up already.
    pub fn post_changed(&mut self, shared: &Shared, of: (PlanId, Span), mut routed: Routed, meter: &Meter) {
        if !routed.by_key.is_empty() && Operator::of(shared.plans.get(of.0)).order().is_none() {
            self.broadcast(shared, of, &std::mem::take(&mut routed.by_key), meter);
        }
        self.post(shared, of, (routed, false), meter);
    }

    /// Gives rows to the readers of keys that have very many. The workers' threads first share the search for those, and
    /// each then posts its own subscriptions its own copy of the rows.
    fn broadcast(
        &mut self,
        shared: &Shared,
        (plan, span): (PlanId, Span),
        by_key: &[(ViewKey, Arc<Bundle>)],
        meter: &Meter,
    ) {
        let (owners, parts, barriers) = (&self.owners, self.each.len(), self.barriers.of(plan));
        let mut found = vec![Vec::new(); parts];
        run_each(&*self.threads, found.iter_mut().enumerate(), |(part, found)| {
            let mut by_owner = vec![Vec::new(); parts];
            for (number, (key, _)) in (0u32..).zip(by_key) {
                shared.router(plan).each_direct_reader((key, span), (part, parts), |id, is_certain| {
                    by_owner[owners[id].number()].push((id, number, is_certain))
                });
            }
            *found = by_owner;
        });
        let concerned = self.each.iter_mut().filter(|(worker, _)| worker.subscriptions.has_any_of(plan));
        run_each(&*self.threads, concerned, |(worker, by_plan)| {
            let mut own = Vec::from_iter(found.iter().flat_map(|it| &it[worker.id.number()]).copied());
            // Every later step then goes through its tables in order.
            own.sort_unstable();
            let (mut copies, mut uncertain) = (Copies::default(), vec![None; by_key.len()]);
            copies.rows = own.len();
            let post = |(id, number, is_certain): (_, u32, bool)| {
                let copy = copies.of(&by_key[number as usize].1, meter);
                match is_certain || !copy.is_certain() {
                    true => (id, copy),
                    false => (id, uncertain[number as usize].get_or_insert_with(|| copy.uncertain()).clone()),
                }
            };
            let routed = Routed { posts: own.into_iter().map(post).collect(), by_key: Vec::new() };
            let deliveries = by_plan.entry(plan).or_insert_with(|| Deliveries::new(plan));
            deliveries.post(shared, worker, barriers, (span, routed), false);
        });
    }

    fn post(
        &mut self,
        shared: &Shared,
        (plan, span): (PlanId, Span),
        (Routed { posts, by_key }, is_bulk): (Routed, bool),
        meter: &Meter,
    ) {
        let is_large = shared.tuning.parallel_posts.is_reached_by(posts.len());
        let mut parts = Vec::from_iter(self.each.iter().map(|(worker, _)| Routed {
            posts: Posts::new(),
            by_key: if worker.subscriptions.has_any_of(plan) { by_key.clone() } else { Vec::new() },
        }));
        for post in posts {
            if let Some(owner) = self.owner_of(post.0) {
                parts[owner.number()].posts.push(post);
            }
        }
        let (barriers, order) = (self.barriers.of(plan), Operator::of(shared.plans.get(plan)).order());
        let is_collated = order.is_some_and(|order| order.may_have_reserved_keys());
        let mut shares = Vec::<Share<'_>>::new();
        for ((worker, by_plan), mut part) in self.each.iter_mut().zip(parts) {
            let is_lost = planted!("move-reaches-one-worker") && is_bulk && worker.id.number() > 0;
            if part.posts.is_empty() && part.by_key.is_empty() || is_lost {
                continue;
            }
            // Windows sort collated keys lazily and in place, so each worker must have its own bundles.
            let needs_copies = is_collated && !shares.is_empty();
            shares.push(Box::new(move || {
                if needs_copies {
                    let (mut copies, keyed) = (Copies::default(), part.by_key.iter_mut().map(|it| &mut it.1));
                    for bundle in part.posts.iter_mut().map(|it| &mut it.1).chain(keyed) {
                        *bundle = copies.of(bundle, meter);
                    }
                }
                let deliveries = by_plan.entry(plan).or_insert_with(|| Deliveries::new(plan));
                deliveries.post(shared, worker, barriers, (span, part), is_bulk);
            }));
        }
        if is_large { self.threads.run(shares) } else { OneThread.run(shares) }
    }

    /// Ends a subscription's live delivery. Its clients catch up, which makes it live again.
    pub fn fall_behind(&mut self, id: SubscriptionId, cause: &'static str) {
        let Some(owner) = self.owner_of(id) else { return };
        let (worker, mut live) = self.with_live(owner);
        live.fall_behind(worker, id, cause);
        self.writer.effects.append(&mut self.each[owner.number()].0.effects);
    }

    /// Does that to each of a plan's subscriptions that has yet to decide something from before a position.
    pub fn drop_older_than(&mut self, plan: PlanId, position: Position, cause: &'static str) {
        self.each_delivering(plan, |it, worker, _| it.drop_older_than(worker, position, cause));
    }

    /// Lets go of all the rows that are kept only because windows were spared them. Returns whether there were any.
    pub fn release_skipped(&mut self, shared: &Shared, plan: PlanId) -> bool {
        let mut had_any = false;
        self.each_delivering(plan, |it, worker, barriers| {
            had_any |= it.release_skipped(shared, worker, barriers)
        });
        had_any
    }

    pub fn tick(&mut self, shared: &Shared, plan: PlanId) {
        self.each_delivering(plan, |it, worker, barriers| it.tick(shared, worker, barriers));
        for (_, by_plan) in &mut self.each {
            if by_plan.get(&plan).is_some_and(Deliveries::is_idle) {
                by_plan.remove(&plan);
            }
        }
    }
}
