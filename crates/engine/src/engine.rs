//! The state machine: it takes each input to the writer, to a worker, or to one and then the other.

mod relations;
mod scopes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Batch, Catalog, Epoch, Group, Mark, Position, Priority, Slot, Want};
use sv_query::{Params, Plan};

use self::relations::Relations;
pub use self::scopes::Unanswered;
use crate::budget::Budget;
use crate::first_sync::FirstSync;
use crate::ids::{LoadId, PlanId, ReadId, RequestId, SubscriptionId, WorkerId};
use crate::interface::{Effect, Ending, Fetch, FetchId, Input, ReadFailure, Reason, Statistics, Usage};
use crate::live::Workers;
use crate::loads::Asker;
use crate::member::Member;
use crate::operator::Place;
use crate::patience::{is_hopeless, is_live_patient};
use crate::pipelines::Pipelines;
use crate::probe::{Memo, Reader};
use crate::progress::Progress;
use crate::reads::Read;
use crate::scheduler::{Job, Lane, Task};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, identity};
use crate::tasks::Tasks;
use crate::threads::{OneThread, Threads, run_each};
use crate::tuning::Tuning;
use crate::turns::Turns;
use crate::writer::Writer;

/// While the node is [late](Input::Late), a lease lasts this many times as long, unless the views' history fills its memory.
const LEASES_WHILE_LATE: u32 = 16;

pub struct Engine {
    writer: Writer,
    pipelines: Pipelines,
    workers: Workers,
    /// Each worker's first syncs and catch-ups.
    tasks: Vec<Tasks>,
    relations: Relations,
    /// The time of the last tick, and the time by which leases were then measured.
    last_tick: (Duration, Duration),
}

impl Engine {
    /// It panics if the parts of the tuning do not fit together.
    pub fn new(tuning: Tuning) -> Engine {
        Engine::with_threads(tuning, Arc::new(OneThread))
    }

    pub fn with_threads(tuning: Tuning, threads: Arc<dyn Threads>) -> Engine {
        tuning.check();
        let tuning = Arc::new(tuning);
        Engine {
            writer: Writer::new(Shared::new(tuning.clone())),
            pipelines: Pipelines::default(),
            workers: Workers::new(&tuning, threads),
            tasks: (0..tuning.workers).map(|_| Tasks::new(tuning.clone())).collect(),
            relations: Relations::default(),
            last_tick: Default::default(),
        }
    }

    /// Takes one input, and returns what the driver must do about it, in order. `now` counts from any fixed
    /// moment and never goes back. It affects when the engine gives up on something, and never an answer.
    pub fn step(&mut self, now: Duration, input: Input) -> Vec<Effect> {
        self.workers.set_time(now);
        if let Some(input) = self.divert(input) {
            self.take(input);
        }
        self.finish_step()
    }

    fn take(&mut self, input: Input) {
        let (shared, workers) = (self.writer.shared(), &mut self.workers);
        match input {
            Input::Start(checkpoint) => {
                self.clear(checkpoint.position, Ending::Restarted);
                self.writer.start(checkpoint);
            }
            Input::Batch(batch) => self.follow(&batch),
            Input::Subscribe { query, plan, params } => self.subscribe(query, plan, params),
            Input::Unsubscribe(id) => self.end(id, Ending::Unsubscribed),
            Input::FirstSync { request, subscription, at, after } => {
                match workers.owner_of(subscription).zip(workers.subscription(subscription)) {
                    None => workers.writer.refuse(request, Reason::Ended),
                    Some((worker, &Subscription { plan, user, .. })) => {
                        let task = Task { worker, plan, job: Job::FirstSync { request, user } };
                        let asker =
                            Asker { task, priority: Priority::FirstSync, subscription: Some(subscription) };
                        let first_sync =
                            FirstSync::new(shared, request, Place { asker, subscription, at, after });
                        self.tasks[worker.number()].add_first_sync(
                            workers.get_mut(worker),
                            request,
                            first_sync,
                        );
                    }
                }
            }
            Input::CatchUp { request, subscription, from } => {
                self.catch_up(Member::new(request, subscription, from), None)
            }
            Input::NextPage { request, subscription, from, earlier_pages } => {
                self.catch_up(Member { earlier_pages, ..Member::new(request, subscription, from) }, None)
            }
            Input::Hydrate { request, subscription } => {
                let member = Member::new(request, subscription, Progress::Through(shared.frontier()));
                self.catch_up(Member { only_hydrates: true, ..member }, Some(subscription))
            }
            Input::Await(id) => {
                if let Some((worker, mut live)) = workers.owner_of(id).map(|it| workers.with_live(it)) {
                    live.await_frontier(shared, worker, id);
                }
            }
            Input::Page { read, page } => {
                if workers.get(read.worker()).reads.get(read).is_some() {
                    workers.iter_mut().for_each(|worker| worker.reads.unanswered_since = None);
                    workers.get_mut(read.worker()).take_page(read, page);
                }
            }
            Input::ReadFailed { read, failure } => self.read_failed(read, failure),
            Input::Fetched(id, fetched) => self.writer.take_fetched(id, fetched),
            Input::Tick => self.tick(),
            Input::Work => self.work(),
            Input::WorkOfWriter => self.work_as_writer(),
            Input::Late(is_late) => workers.iter_mut().for_each(|worker| worker.scheduler.is_late = is_late),
            Input::ForUser(id, user) => {
                workers.subscription_mut(id).into_iter().for_each(|it| it.user = user)
            }
        }
    }

    /// A step in which all the workers that have work run at once. `drive` is called for each of them, on one of the
    /// engine's [`Threads`], and takes as many turns as it likes. The writer has no turn: [`Input::Work`] gives it those.
    pub fn work_together(&mut self, now: Duration, drive: impl Fn(Turns<'_>) + Sync) -> Vec<Effect> {
        self.workers.set_time(now);
        let (shared, threads) = (self.writer.shared(), self.workers.threads.clone());
        let all = self.workers.split().1.zip(&mut self.tasks);
        let all = all.map(|((worker, live), tasks)| Turns { shared, worker, live, tasks });
        run_each(&*threads, all.filter(Turns::has_work), drive);
        self.finish_step()
    }

    /// Has the writer do all that the workers have asked of it. That must come before it makes any change of its own.
    fn settle(&mut self) {
        let Engine { writer, pipelines, workers, .. } = self;
        workers.collect();
        if workers.writer.requests.is_empty() && workers.writer.to_hydrate.is_empty() {
            return;
        }
        writer.take_requests(&mut workers.writer);
        for (plan, views) in std::mem::take(&mut workers.writer.to_hydrate) {
            pipelines.of(plan).hydrate_later(writer.shared(), workers, views);
        }
        workers.collect();
    }

    fn shared(&self) -> &Shared {
        self.writer.shared()
    }

    fn reader(&self, id: SubscriptionId) -> Option<Reader<'_>> {
        self.workers.get(self.workers.owner_of(id)?).reader(self.shared(), id)
    }

    /// The next call to the store that would fill a cache. The driver must answer each with [`Input::Fetched`]. One that never
    /// asks gets the same streams, from more reads.
    pub fn next_fetch(&mut self) -> Option<(FetchId, Fetch)> {
        self.writer.next_fetch()
    }

    /// Whether [`Input::Work`] has anything to do.
    pub fn has_work(&self) -> bool {
        self.workers.iter().any(|worker| worker.scheduler.has_work())
    }

    pub fn writer_has_work(&self) -> bool {
        self.workers.writer.scheduler.has_work()
    }

    pub fn is_reading(&self) -> bool {
        self.workers.iter().any(|worker| worker.reads.iter().next().is_some())
    }

    /// How many workers would run in [`Engine::work_together`].
    pub fn busy_workers(&self) -> usize {
        self.workers.iter().filter(|it| it.id != WorkerId::WRITER && it.scheduler.has_work()).count()
    }

    /// On one thread, the writer and the workers take turns as if they had one scheduler.
    fn next_turn(&self) -> Option<((u64, Lane), WorkerId)> {
        self.workers.iter().filter_map(|worker| Some((worker.scheduler.next()?, worker.id))).min()
    }

    /// The plan that the next [`Input::Work`] is for, so that the driver can charge the time to it.
    pub fn next_plan(&self) -> Option<&Arc<Plan>> {
        let (_, worker) = self.next_turn()?;
        Some(&self.shared().plans.find(self.workers.get(worker).scheduler.next_plan()?)?.plan)
    }

    /// The work of all its turns so far, in units of about a hash lookup.
    pub fn work_done(&self) -> u64 {
        self.workers.iter().map(|worker| worker.counters.work).sum()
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
        let own = self.workers.position_of(self.shared(), id)?;
        Some(self.position_with_relations(id, own))
    }

    pub fn plan_of(&self, id: SubscriptionId) -> Option<PlanId> {
        self.workers.subscription(id).map(|it| it.plan)
    }

    /// Whether a subscription that has gone live is still reading the rows that it starts from.
    pub fn is_opening(&self, id: SubscriptionId) -> bool {
        self.workers.is_opening(id) || self.is_opening_relations(id)
    }

    /// The plans that have work in hand, each with a position that all its live subscriptions have reached. All other
    /// live subscriptions are at the frontier. Neither is true of those that [are opening](Engine::is_opening).
    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        let own = self.workers.busy_plans().into_iter();
        let mut held =
            BTreeMap::from_iter(own.filter_map(|plan| Some((plan, self.workers.held_back(plan)?))));
        for (plan, position) in self.plans_held_by_relations() {
            held.entry(plan).and_modify(|own| *own = position.min(*own)).or_insert(position);
        }
        held.into_iter()
    }

    /// Whether the subscription has this very plan, and these constants.
    pub fn runs(&self, id: SubscriptionId, plan: &Plan, params: &Params) -> bool {
        self.reader(id).is_some_and(|it| it.plan.plan.is_same_as(plan) && it.params == params)
    }

    /// The first sync, if the page of a read is for only that one. It keeps none of the rows once it has answered.
    pub fn first_sync_of(&self, read: ReadId) -> Option<RequestId> {
        let Job::FirstSync { request, .. } = self.workers.get(read.worker()).reads.get(read)?.task.job else {
            return None;
        };
        Some(request)
    }

    /// The digests of the [clients' comparisons with the time](sv_query::Plan::clients_times) whose rows a read is for.
    pub fn clients_times_of(&self, read: ReadId) -> Vec<sv_query::Digest> {
        let Some(Read { task, request, .. }) = self.workers.get(read.worker()).reads.get(read) else {
            return Vec::new();
        };
        let times = self.shared().plans.find(task.plan).into_iter().flat_map(|it| it.plan.clients_times());
        let is_read = |arrangement| request.groups.iter().any(|group| group.arrangement == arrangement);
        times.filter(|(arrangement, _)| is_read(*arrangement)).map(|(_, digest)| digest).collect()
    }

    /// The only columns that a read needs, if it is a catch-up's read of changes and its plan has no use for the others.
    pub fn columns_for(&self, read: ReadId) -> Option<Arc<[Slot]>> {
        let Read { task, request, .. } = self.workers.get(read.worker()).reads.get(read)?;
        let (Job::CatchUp(_), Want::Changes { .. }) = (task.job, &request.want) else { return None };
        self.shared().plans.find(task.plan)?.used_slots.clone()
    }

    /// How many rows a subscription's access paths are expected to find.
    pub fn expected_rows(&self, id: SubscriptionId) -> Option<u64> {
        self.reader(id).map(|reader| reader.plan.plan.expected_rows(reader.params))
    }

    /// Up to `limit` of the groups that a subscription reads now, or `None` if its views are not hydrated.
    pub fn groups_of(&self, id: SubscriptionId, limit: usize) -> Option<Vec<Group>> {
        self.reader(id)?.at(self.shared().frontier(), &mut Memo::default()).first_groups(limit).ok()
    }

    pub fn usage(&self) -> Usage {
        let views = &self.shared().views;
        Usage {
            subscriptions: self.workers.subscription_count(),
            view_bytes: views.bytes() + views.private.bytes(),
        }
    }

    pub fn statistics(&self) -> Statistics {
        let Shared { tuning, views, empty, own_rows, oversized, .. } = self.shared();
        let (limits, subscriptions) = (&tuning.limits, self.workers.subscription_count());
        Statistics {
            subscriptions,
            views: views.count(),
            view_bytes: views.bytes() + views.private.bytes(),
            related_bytes: views.orders.bytes()
                + views.private_orders.bytes()
                + views.shortcuts.bytes()
                + oversized.bytes(),
            dropped_view_bytes: views.dropped_bytes(),
            view_history_bytes: views.history_bytes(),
            empty_group_bytes: empty.bytes(),
            own_row_bytes: own_rows.bytes(),
            is_nearly_full: subscriptions > limits.max_subscriptions / 10 * 9
                || views.bytes().max(2 * self.constant_bytes()) > limits.view_bytes / 10 * 9,
            buffered_bytes: self.buffered_bytes(),
            window_bytes: self.shared().summaries.bytes()
                + self.shared().tallies.bytes()
                + self.workers.iter().map(|worker| worker.windows.bytes()).sum::<usize>(),
            catching_up: self.tasks.iter().map(|tasks| tasks.catch_ups.count()).sum(),
            counters: self.workers.iter().map(|worker| worker.counters).sum(),
        }
    }

    /// The memory of the rows that live delivery has in hand.
    pub fn buffered_bytes(&self) -> usize {
        self.pipelines.bytes(&self.workers)
    }

    /// What the moves that have yet to be read are likely to add to that.
    pub fn expected_bytes(&self) -> usize {
        self.workers.expected_bytes()
    }

    /// The bound on the rows in hand, which is more than `buffer_bytes` during a large transaction and just after it.
    pub fn buffer_limit(&self) -> usize {
        self.pipelines.limit(self.shared())
    }

    fn constant_bytes(&self) -> usize {
        self.workers.iter().map(|worker| worker.subscriptions.constant_bytes()).sum()
    }

    /// Forgets every subscription and view.
    fn clear(&mut self, frontier: Position, ending: Ending) {
        self.workers.subscription_ids().into_iter().for_each(|id| self.end(id, ending));
        self.writer.clear(&mut self.workers.writer, frontier);
    }

    fn follow(&mut self, batch: &Arc<Batch>) {
        assert!((batch.epoch, batch.from) == (self.epoch(), self.mark()), "the log has a gap");
        for catalog in batch.transactions.iter().filter_map(|transaction| transaction.catalog.as_ref()) {
            let before = self.writer.migrate(catalog.clone());
            let ended = self.workers.iter().flat_map(|it| it.ended_by_migration(self.shared(), &before));
            Vec::from_iter(ended).into_iter().for_each(|(id, ending)| self.end(id, ending));
        }
        let (changed, views) =
            self.writer.apply(batch, &*self.workers.threads, &mut self.workers.writer.counters);
        self.pipelines.follow(self.writer.shared(), &mut self.workers, batch, changed);
        self.follow_related(batch, views);
    }

    fn subscribe(&mut self, query: u64, plan: Arc<Plan>, params: Params) {
        let shared @ Shared { tuning, epoch, catalog, .. } = self.shared();
        if self.workers.subscription_count() >= tuning.limits.max_subscriptions
            || self.constant_bytes() > tuning.limits.constant_bytes()
        {
            return;
        }
        let (identity, began) = (identity(*epoch, catalog, query, &plan), shared.frontier());
        let Engine { writer, workers, .. } = self;
        let (plan, delivered, fell_behind) = (writer.share_plan(plan), None, None);
        let subscription = Subscription {
            plan,
            params,
            identity,
            began,
            delivered,
            fell_behind,
            is_stranded: false,
            user: 0,
        };
        let id = workers.add(&writer.shared().tuning, subscription);
        let params = &workers.subscription(id).expect("it was just added").params;
        let is_new_plan = writer.add_subscriber(plan, id, params);
        let plan = writer.shared().plans.get(plan).plan.clone();
        if !plan.relations.is_empty() {
            self.relations.add(id, workers.owner_of(id).expect("it was just added"));
        }
        workers.writer.effects.push(Effect::Subscribed { subscription: id, identity, plan, is_new_plan });
    }

    fn end(&mut self, id: SubscriptionId, ending: Ending) {
        let Engine { writer, pipelines, workers, tasks, .. } = self;
        let Some(Subscription { plan, params, .. }) = workers.remove(id) else { return };
        workers.writer.effects.push(Effect::Ended { subscription: id, ending });
        if writer.remove_subscriber(plan, id, &params) {
            pipelines.close(workers, plan);
            for ((worker, mut live), tasks) in workers.split().1.zip(tasks) {
                tasks.close(worker, &mut live, plan);
            }
            self.settle();
        }
    }

    fn catch_up(&mut self, member: Member, only: Option<SubscriptionId>) {
        let Engine { writer, workers, tasks, .. } = self;
        match workers.owner_of(member.subscription) {
            None => workers.writer.refuse(member.request, Reason::Ended),
            Some(id) => {
                tasks[id.number()].catch_ups.request(writer.shared(), workers.get_mut(id), member, only)
            }
        }
    }

    fn work(&mut self) {
        let Some(((wait, _), id)) = self.next_turn() else { return };
        self.workers.iter_mut().for_each(|worker| worker.scheduler.wait(wait));
        if id != WorkerId::WRITER {
            let ((worker, live), tasks) = (self.workers.with_live(id), &mut self.tasks[id.number()]);
            return Turns { shared: self.writer.shared(), worker, live, tasks }.take_one();
        }
        self.work_as_writer();
    }

    fn work_as_writer(&mut self) {
        let Some(lane) = self.workers.writer.scheduler.begin_turn() else { return };
        let mut budget = Budget::new(self.shared().tuning.turn.get());
        while !budget.is_spent()
            && let Some(task) = self.workers.writer.scheduler.next_task(lane)
        {
            budget.charge(1);
            match task.job {
                Job::Load(id) => (self.writer.run_load(&mut self.workers.writer, task, &mut budget))
                    .unwrap_or_else(|reason| self.fail_load(id, reason)),
                _ => self.pipelines.run(self.writer.shared(), &mut self.workers, task, &mut budget),
            }
            self.settle();
        }
        self.workers.writer.end_turn(self.writer.shared(), lane, &budget);
    }

    fn tick(&mut self) {
        let Shared { tuning, views, .. } = self.shared();
        if views.bytes() > 2 * tuning.limits.view_bytes {
            self.clear(self.shared().frontier(), Ending::ViewsOutgrewMemory);
        }
        let (own, (then, lease_time)) = (&self.workers.writer, self.last_tick);
        let stretch = if own.scheduler.is_late { LEASES_WHILE_LATE } else { 1 };
        self.last_tick = (own.now, lease_time + (own.now - then) / stretch);
        self.writer.advance_horizon(self.last_tick.1);
        self.pipelines.tick(self.writer.shared(), &mut self.workers);
        let (writer, workers) = self.workers.split();
        for ((worker, mut live), tasks) in workers.zip(&mut self.tasks) {
            tasks.tick(self.writer.shared(), worker, writer);
            tasks.related.tick(self.writer.shared(), worker, &mut live);
        }
        self.settle();
        self.writer.trim(&mut self.workers.writer, |view| self.tasks.iter().any(|it| it.related.uses(view)));
    }

    fn read_failed(&mut self, read: ReadId, failure: ReadFailure) {
        let Some(&Read { task, began, ref request, .. }) = self.workers.get(read.worker()).reads.get(read)
        else {
            return;
        };
        if failure == ReadFailure::Invalid && matches!(task.job, Job::Move(_) | Job::CatchUp(_)) {
            self.writer.note_refusal(&request.groups);
        }
        self.workers.iter_mut().for_each(|worker| _ = worker.reads.unanswered_since.get_or_insert(began));
        let shared = self.writer.shared();
        match (task.job, task.worker) {
            (Job::Load(id), _) => self.read_of_load_failed(id, read, failure),
            (_, WorkerId::WRITER) => self.pipelines.read_failed(shared, &mut self.workers, read, failure),
            (_, id) => {
                let (worker, mut live) = self.workers.with_live(id);
                self.tasks[id.number()].read_failed(shared, worker, &mut live, read, failure)
            }
        }
    }

    /// Retries the read for as long as somebody has the patience to wait for it.
    fn read_of_load_failed(&mut self, id: LoadId, read: ReadId, failure: ReadFailure) {
        if failure == ReadFailure::Locked {
            let is_divided = self.writer.meet_lock(&mut self.workers.writer, id);
            for ((worker, _), tasks) in self.workers.split().1.zip(&mut self.tasks) {
                tasks.catch_ups.load_met_lock(self.writer.shared(), worker, id, is_divided);
            }
            self.settle();
        }
        let Engine { writer, pipelines, workers, tasks, .. } = self;
        let Some(waited) = workers.writer.reads.get(read).map(|it| workers.writer.now - it.began) else {
            return;
        };
        let load = writer.shared().loads.get(id).expect("it has a read");
        if failure == ReadFailure::TooOld && load.is_of_rows() {
            return self.fail_load(id, Reason::StoreIsAhead);
        } else if is_hopeless(load.task(id), load.asker.task, failure) {
            return self.fail_load(id, Reason::ReadFailed);
        }
        let (shared, waiters) = (writer.shared(), Vec::from_iter(load.waiters.iter().copied()));
        let failing_for = workers.writer.reads.note_failure(read, failure, workers.writer.now);
        let mut impatient = Vec::new();
        for own in waiters.chunk_by(|a, b| a.worker == b.worker) {
            if own[0].worker != WorkerId::WRITER {
                let (worker, mut live) = workers.with_live(own[0].worker);
                let tasks = &mut tasks[worker.id.number()];
                impatient.extend(
                    tasks.end_impatient(shared, worker, &mut live, own.to_vec(), (failure, waited)).1,
                );
            } else if !is_live_patient(shared, failure, failing_for) {
                own.iter().for_each(|task| pipelines.fail(shared, workers, *task));
                impatient.extend(own);
            }
        }
        impatient.iter().for_each(|waiter| writer.stop_waiting(id, *waiter));
        let own = &mut workers.writer;
        match impatient.len() == waiters.len() {
            true => writer.end_load(own, id, false),
            false => own.effects.push(own.reads.retry(read, &writer.shared().tuning)),
        }
    }

    fn fail_load(&mut self, id: LoadId, reason: Reason) {
        let Some(asker) = self.writer.fail_load(&mut self.workers.writer, id) else { return };
        if asker.worker == WorkerId::WRITER {
            return self.pipelines.fail(self.writer.shared(), &mut self.workers, asker);
        }
        let (worker, mut live) = self.workers.with_live(asker.worker);
        self.tasks[asker.worker.number()].fail(worker, &mut live, asker, reason, true);
    }
}
