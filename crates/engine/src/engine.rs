//! The state machine: it takes each input to the writer, to the worker, or to one and then the other.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Batch, Catalog, Epoch, Group, Mark, Position, Priority};
use sv_query::{Params, Plan};

use crate::budget::Budget;
use crate::caches::{Fetch, FetchId};
use crate::first_sync::FirstSync;
use crate::ids::{LoadId, PlanId, ReadId, RequestId, SubscriptionId};
use crate::interface::{Effect, Ending, Input, ReadFailure, Reason, Statistics};
use crate::loads::Asker;
use crate::member::Member;
use crate::operator::Place;
use crate::patience::is_hopeless;
use crate::probe::{Memo, Reader};
use crate::progress::Progress;
use crate::reads::Read;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, identity};
use crate::tasks::Tasks;
use crate::tuning::Tuning;
use crate::worker::Worker;
use crate::writer::Writer;

pub struct Engine {
    writer: Writer,
    worker: Worker,
    tasks: Tasks,
}

/// Several threads can read what is shared, each with a worker of its own.
const _: () = {
    const fn can_be_divided<Read: Sync, Owned: Send>() {}
    can_be_divided::<Shared, (Worker, Tasks)>()
};

impl Engine {
    /// It panics if the parts of the tuning do not fit together.
    pub fn new(tuning: Tuning) -> Engine {
        tuning.check();
        let tuning = Arc::new(tuning);
        let writer = Writer::new(Shared::new(tuning.clone()));
        Engine { writer, worker: Worker::new(tuning.clone()), tasks: Tasks::new(tuning) }
    }

    /// Takes one input, and returns what the driver must do about it, in order. `now` counts from any fixed
    /// moment and never goes back. It affects when the engine gives up on something, and never an answer.
    pub fn step(&mut self, now: Duration, input: Input) -> Vec<Effect> {
        let (shared, worker, tasks) = (self.writer.shared(), &mut self.worker, &mut self.tasks);
        assert!(now >= worker.now, "time has gone back");
        worker.now = now;
        match input {
            Input::Start(checkpoint) => {
                self.clear(checkpoint.position, Ending::Restarted);
                self.writer.start(checkpoint);
            }
            Input::Batch(batch) => self.follow(&batch),
            Input::Subscribe { query, plan, params } => self.subscribe(query, *plan, params),
            Input::Unsubscribe(id) => self.end(id, Ending::Unsubscribed),
            Input::FirstSync { request, subscription, at, after, subset } => {
                match worker.subscriptions.get(subscription) {
                    None => worker.refuse(request, Reason::Ended),
                    Some(&Subscription { plan, .. }) => {
                        let task = Task { plan, job: Job::FirstSync(request) };
                        let asker =
                            Asker { task, priority: Priority::FirstSync, subscription: Some(subscription) };
                        let first_sync =
                            FirstSync::new(shared, request, Place { asker, subscription, at, after, subset });
                        tasks.add_first_sync(worker, request, first_sync);
                    }
                }
            }
            Input::CatchUp { request, subscription, from } => {
                tasks.catch_ups.request(shared, worker, Member::new(request, subscription, from), None)
            }
            Input::NextPage { request, subscription, from, earlier_pages } => {
                let member = Member { earlier_pages, ..Member::new(request, subscription, from) };
                tasks.catch_ups.request(shared, worker, member, None)
            }
            Input::Hydrate { request, subscription } => {
                let member = Member::new(request, subscription, Progress::Through(shared.frontier()));
                tasks.catch_ups.request(shared, worker, member, Some(subscription))
            }
            Input::Await(id) => {
                if let Some(&Subscription { plan, delivered: Some(_), .. }) = worker.subscriptions.get(id) {
                    tasks.pipelines.of(plan).deliveries.await_frontier(shared, worker, id);
                }
            }
            Input::Page { read, page } => worker.take_page(read, page),
            Input::ReadFailed { read, failure } => self.read_failed(read, failure),
            Input::Fetched(id, fetched) => self.writer.take_fetched(id, fetched),
            Input::Tick => self.tick(),
            Input::Work => self.work(),
        }
        self.writer.take_requests(&mut self.worker);
        std::mem::take(&mut self.worker.effects)
    }

    fn shared(&self) -> &Shared {
        self.writer.shared()
    }

    fn reader(&self, id: SubscriptionId) -> Option<Reader<'_>> {
        self.worker.reader(self.shared(), id)
    }

    /// The next call to the store that would fill a cache. The driver must answer each with [`Input::Fetched`]. One that never
    /// asks gets the same streams, from more reads.
    pub fn next_fetch(&mut self) -> Option<(FetchId, Fetch)> {
        self.writer.next_fetch()
    }

    /// Whether [`Input::Work`] has anything to do.
    pub fn has_work(&self) -> bool {
        self.worker.scheduler.has_work()
    }

    /// The plan that the next [`Input::Work`] is for, so that the driver can charge the time to it.
    pub fn next_plan(&self) -> Option<&Arc<Plan>> {
        Some(&self.shared().plans.find(self.worker.scheduler.next_plan()?)?.plan)
    }

    /// The work of all its turns so far, in units of about a hash lookup.
    pub fn work_done(&self) -> u64 {
        self.worker.counters.work
    }

    pub fn epoch(&self) -> Epoch {
        self.shared().epoch
    }

    /// How much of the log has been applied.
    pub fn mark(&self) -> Mark {
        self.shared().mark
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.shared().catalog
    }

    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.shared().plans.iter().map(|(_, shared)| &*shared.plan)
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, id: SubscriptionId) -> Option<Position> {
        self.tasks.pipelines.position_of(self.shared(), &self.worker, id)
    }

    pub fn plan_of(&self, id: SubscriptionId) -> Option<PlanId> {
        self.worker.subscriptions.get(id).map(|it| it.plan)
    }

    /// The plans that have work in hand, each with a position that all its live subscriptions have reached. All other
    /// live subscriptions are at the frontier.
    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        self.tasks.pipelines.held_back()
    }

    /// Whether the subscription has this very plan, and these constants.
    pub fn runs(&self, id: SubscriptionId, plan: &Plan, params: &Params) -> bool {
        self.reader(id).is_some_and(|it| it.plan.plan.is_same_as(plan) && it.params == params)
    }

    /// The first sync, if the page of a read is for only that one. It keeps none of the rows once it has answered.
    pub fn first_sync_of(&self, read: ReadId) -> Option<RequestId> {
        let Job::FirstSync(request) = self.worker.reads.get(read)?.task.job else { return None };
        Some(request)
    }

    /// How many rows a subscription's access paths are expected to find.
    pub fn expected_rows(&self, id: SubscriptionId) -> Option<u64> {
        self.reader(id).map(|reader| reader.plan.plan.expected_rows(reader.params))
    }

    /// Up to `limit` of the groups that a subscription reads now, or `None` if its views are not hydrated.
    pub fn groups_of(&self, id: SubscriptionId, limit: usize) -> Option<Vec<Group>> {
        self.reader(id)?.at(self.shared().frontier(), &mut Memo::default()).first_groups(limit).ok()
    }

    pub fn statistics(&self) -> Statistics {
        let Shared { tuning, views, empty, own_rows, .. } = self.shared();
        let (limits, subscriptions) = (&tuning.limits, &self.worker.subscriptions);
        Statistics {
            subscriptions: subscriptions.count(),
            views: views.count(),
            view_bytes: views.bytes(),
            view_history_bytes: views.history_bytes(),
            empty_group_bytes: empty.bytes(),
            own_row_bytes: own_rows.bytes(),
            is_nearly_full: subscriptions.count() > limits.max_subscriptions / 10 * 9
                || views.bytes().max(2 * subscriptions.constant_bytes()) > limits.view_bytes / 10 * 9,
            buffered_bytes: self.buffered_bytes(),
            window_bytes: self.worker.windows.bytes(),
            catching_up: self.tasks.catch_ups.count(),
            counters: self.worker.counters,
        }
    }

    /// The memory of the rows that live delivery has in hand.
    pub fn buffered_bytes(&self) -> usize {
        self.tasks.pipelines.bytes()
    }

    /// The bound on that, which is more than `buffer_bytes` during a large transaction and just after it.
    pub fn buffer_limit(&self) -> usize {
        self.tasks.pipelines.limit(self.shared())
    }

    /// Forgets every subscription and view.
    fn clear(&mut self, frontier: Position, ending: Ending) {
        let all: Vec<_> = self.worker.subscriptions.iter().map(|(id, _)| id).collect();
        all.into_iter().for_each(|id| self.end(id, ending));
        self.writer.clear(&mut self.worker, frontier);
    }

    fn follow(&mut self, batch: &Arc<Batch>) {
        assert!((batch.epoch, batch.from) == (self.epoch(), self.mark()), "the log has a gap");
        for catalog in batch.transactions.iter().filter_map(|transaction| transaction.catalog.as_ref()) {
            let before = self.writer.migrate(catalog.clone());
            for (id, ending) in self.worker.ended_by_migration(self.shared(), &before) {
                self.end(id, ending);
            }
        }
        let changed = self.writer.apply(batch);
        self.tasks.pipelines.follow(self.writer.shared(), &mut self.worker, batch, changed);
    }

    fn subscribe(&mut self, query: u64, plan: Plan, params: Params) {
        let Engine { writer, worker: Worker { subscriptions, effects, .. }, .. } = self;
        let shared @ Shared { tuning, epoch, catalog, .. } = writer.shared();
        if subscriptions.count() >= tuning.limits.max_subscriptions
            || subscriptions.constant_bytes() > tuning.limits.constant_bytes()
        {
            return;
        }
        let (identity, began) = (identity(*epoch, catalog, query, &plan), shared.frontier());
        let (plan, delivered, fell_behind) = (writer.share_plan(plan), None, None);
        let id = subscriptions.insert(Subscription { plan, params, identity, began, delivered, fell_behind });
        let params = &subscriptions.get(id).expect("it was just added").params;
        let is_new_plan = writer.add_subscriber(plan, id, params);
        let plan = writer.shared().plans.get(plan).plan.clone();
        effects.push(Effect::Subscribed { subscription: id, identity, plan, is_new_plan });
    }

    fn end(&mut self, id: SubscriptionId, ending: Ending) {
        let Engine { writer, worker, tasks } = self;
        let Some(Subscription { plan, params, .. }) = worker.subscriptions.remove(id) else { return };
        worker.effects.push(Effect::Ended { subscription: id, ending });
        tasks.forget(worker, plan, id);
        if writer.remove_subscriber(plan, id, &params) {
            tasks.close(writer.shared(), worker, plan);
            writer.take_requests(worker);
        }
    }

    fn work(&mut self) {
        let Some(lane) = self.worker.scheduler.begin_turn() else { return };
        let turn = self.shared().tuning.turn.get();
        let mut budget = Budget::new(turn);
        while !budget.is_spent()
            && let Some(task) = self.worker.scheduler.next_task(lane)
        {
            budget.charge(1);
            match task.job {
                Job::Load(id) => (self.writer.run_load(&mut self.worker, task, &mut budget))
                    .unwrap_or_else(|reason| self.fail_load(id, reason)),
                _ => self.tasks.run(self.writer.shared(), &mut self.worker, task, &mut budget),
            }
            self.writer.take_requests(&mut self.worker);
        }
        let (Shared { tuning, plans, .. }, work) = (self.writer.shared(), budget.used_of(turn));
        tuning.turn.count(budget.is_spent());
        self.worker.counters.work += work as u64;
        self.worker.scheduler.end_turn(lane, work, |plan| plans.subscriptions_of(plan));
    }

    fn tick(&mut self) {
        let Shared { tuning, views, .. } = self.shared();
        if views.bytes() > 2 * tuning.limits.view_bytes {
            self.clear(self.shared().frontier(), Ending::ViewsOutgrewMemory);
        }
        let Engine { writer, worker, tasks } = self;
        writer.advance_horizon(worker.now);
        tasks.tick(writer.shared(), worker);
        writer.take_requests(worker);
        writer.trim(worker);
    }

    fn read_failed(&mut self, read: ReadId, failure: ReadFailure) {
        let Some(&Read { task, began, .. }) = self.worker.reads.get(read) else { return };
        self.worker.reads.unanswered_since.get_or_insert(began);
        match task.job {
            Job::Load(id) => self.read_of_load_failed(id, read, failure),
            _ => self.tasks.read_failed(self.writer.shared(), &mut self.worker, read, failure),
        }
    }

    /// Retries the read for as long as somebody has the patience to wait for it.
    fn read_of_load_failed(&mut self, id: LoadId, read: ReadId, failure: ReadFailure) {
        let Engine { writer, worker, tasks } = self;
        if failure == ReadFailure::Locked {
            let is_divided = writer.meet_lock(worker, id);
            tasks.catch_ups.load_met_lock(writer.shared(), worker, id, is_divided);
            writer.take_requests(worker);
            if worker.reads.get(read).is_none() {
                return;
            }
        }
        let load = writer.shared().loads.get(id).expect("it has a read");
        if failure == ReadFailure::TooOld && load.is_of_rows() {
            return self.fail_load(id, Reason::StoreIsAhead);
        } else if is_hopeless(load.task(id), load.asker.task, failure) {
            return self.fail_load(id, Reason::ReadFailed);
        }
        let waiters = Vec::from_iter(load.waiters.iter().copied());
        let (patient, impatient) = tasks.end_impatient(writer.shared(), worker, waiters, read, failure);
        impatient.into_iter().for_each(|waiter| writer.stop_waiting(id, waiter));
        match patient.is_empty() {
            true => writer.end_load(worker, id, false),
            false => worker.effects.push(worker.reads.retry(read, &writer.shared().tuning)),
        }
    }

    fn fail_load(&mut self, id: LoadId, reason: Reason) {
        if let Some(asker) = self.writer.fail_load(&mut self.worker, id) {
            self.tasks.fail(self.writer.shared(), &mut self.worker, asker, reason, true);
        }
    }
}
