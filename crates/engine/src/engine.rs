//! The state machine: it takes each input to the part that it is for.

mod audiences;
mod relations;
mod scopes;

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Epoch, Group, KeyedBatch, Mark, Position, Priority, Slot, Want};
use sv_query::{Params, Plan};

use self::relations::Relations;
pub use self::scopes::Unanswered;
use crate::budget::Budget;
use crate::first_sync::FirstSync;
use crate::ids::{LoadId, PlanId, ReadId, RequestId, SubscriptionId};
use crate::interface::{Effect, Ending, Fetch, FetchId, Input, ReadFailure, Reason, Statistics};
use crate::live::Live;
use crate::loads::Asker;
use crate::member::Member;
use crate::operator::Place;
use crate::patience::{is_hopeless, is_live_patient};
use crate::pipelines::Pipelines;
use crate::probe::{Memo, Reader};
use crate::progress::Progress;
use crate::reads::Read;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, identity};
use crate::tasks::Tasks;
use crate::tuning::Tuning;
use crate::usage::{Part, Usage};
use crate::worker::Worker;
use crate::writer::Writer;

/// While the node is [late](Input::Late), a lease lasts this many times as long, unless the views' history fills its memory.
const LEASES_WHILE_LATE: u32 = 16;

pub struct Engine {
    writer: Writer,
    pipelines: Pipelines,
    worker: Worker,
    live: Live,
    tasks: Tasks,
    relations: Relations,
    /// The time of the last tick, and the time by which leases were then measured.
    last_tick: (Duration, Duration),
}

impl Engine {
    /// It panics if the parts of the tuning do not fit together.
    pub fn new(tuning: Tuning) -> Engine {
        tuning.check();
        let tuning = Arc::new(tuning);
        Engine {
            writer: Writer::new(Shared::new(tuning.clone())),
            pipelines: Pipelines::default(),
            worker: Worker::new(tuning.clone()),
            live: Live::new(),
            tasks: Tasks::new(tuning),
            relations: Relations::default(),
            last_tick: Default::default(),
        }
    }

    /// Takes one input, and returns what the driver must do about it, in order. `now` counts from any fixed
    /// moment and never goes back. It affects when the engine gives up on something, and never an answer.
    pub fn step(&mut self, now: Duration, input: Input) -> Vec<Effect> {
        assert!(now >= self.worker.now, "time has gone back");
        self.worker.now = now;
        if let Some(input) = self.divert(input) {
            self.take(input);
        }
        self.finish_step()
    }

    fn take(&mut self, input: Input) {
        let (shared, worker) = (self.writer.shared(), &mut self.worker);
        match input {
            Input::Start(checkpoint) => {
                self.clear(checkpoint.position, Ending::Restarted);
                self.writer.start(checkpoint);
            }
            Input::Batch(batch) => self.follow(&batch),
            Input::Subscribe { query, plan, params } => self.subscribe(query, (plan, false), params),
            Input::SubscribeScope { query, plan, params } => self.subscribe(query, (plan, true), params),
            Input::Unsubscribe(id) => self.end(id, Ending::Unsubscribed),
            Input::FirstSync { request, subscription, at, after } => {
                let Some(&Subscription { plan, user, .. }) = worker.subscriptions.get(subscription) else {
                    return worker.refuse(request, Reason::Ended);
                };
                let task = Task { plan, job: Job::FirstSync { request, user } };
                let asker = Asker { task, priority: Priority::FirstSync, subscription: Some(subscription) };
                let first_sync = FirstSync::new(shared, request, Place { asker, subscription, at, after });
                self.tasks.add_first_sync(worker, request, first_sync);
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
            Input::Await(id) => self.live.await_frontier(shared, worker, id),
            Input::GiveUp(id) => self.live.fall_behind(worker, id, "hot_rows"),
            Input::Abandoned(requests) => worker.abandoned = requests.into_iter().collect(),
            Input::Page { read, page } => {
                if worker.reads.get(read).is_some() {
                    worker.reads.unanswered_since = None;
                    worker.take_page(read, page);
                }
            }
            Input::ReadFailed { read, failure } => self.read_failed(read, failure),
            Input::Fetched(id, fetched) => self.writer.take_fetched(id, fetched),
            Input::Tick => self.tick(),
            Input::Work => self.work(),
            Input::Late(is_late) => worker.scheduler.is_late = is_late,
            Input::Others(others) => self.writer.note_others(*others),
            Input::ForUser(id, user) => {
                worker.subscriptions.get_mut(id).into_iter().for_each(|it| it.user = user)
            }
        }
    }

    /// Has the writer do all that tasks have asked of it. That must come before it makes any change of its own.
    fn settle(&mut self) {
        let Engine { writer, pipelines, worker, live, .. } = self;
        writer.take_requests(worker);
        if !worker.to_hydrate.is_empty() {
            for (plan, views) in std::mem::take(&mut worker.to_hydrate) {
                pipelines.of(plan).hydrate_later(writer.shared(), worker, live, views);
            }
        }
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

    pub fn is_reading(&self) -> bool {
        self.worker.reads.iter().next().is_some()
    }

    /// The plan that the next [`Input::Work`] is for, so that the driver can charge the time to it.
    pub fn next_plan(&self) -> Option<&Arc<Plan>> {
        Some(&self.shared().plans.find(self.worker.scheduler.next_plan()?)?.plan)
    }

    /// The user whose first sync that work is for, or zero.
    pub fn next_user(&self) -> u32 {
        self.worker.scheduler.next_user().unwrap_or_default()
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
        let own = self.live.position_of(self.shared(), &self.worker, id)?;
        Some(self.position_with_relations(id, own))
    }

    pub fn plan_of(&self, id: SubscriptionId) -> Option<PlanId> {
        self.worker.subscriptions.get(id).map(|it| it.plan)
    }

    /// See [`Input::ForUser`].
    pub fn user_of(&self, id: SubscriptionId) -> u32 {
        self.worker.subscriptions.get(id).map_or(0, |it| it.user)
    }

    /// Whether a subscription that has gone live is still reading the rows that it starts from.
    pub fn is_opening(&self, id: SubscriptionId) -> bool {
        self.plan_of(id).is_some_and(|plan| self.live.is_opening(plan, id)) || self.is_opening_relations(id)
    }

    /// The plans that have work in hand, each with a position that all its live subscriptions have reached. All other
    /// live subscriptions are at the frontier. Neither is true of those that [are opening](Engine::is_opening).
    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        let mut held = Vec::from_iter(self.live.held_back().chain(self.plans_held_by_relations()));
        held.sort_unstable();
        held.dedup_by_key(|(plan, _)| *plan);
        held.into_iter()
    }

    /// The live subscriptions that are short of a position, and whose backlog is mostly versions of a few rows. Each has the
    /// number of those changes, and the bytes of one.
    pub fn outrun(&self, before: Position) -> Vec<(SubscriptionId, [usize; 2])> {
        self.live.outrun(self.shared(), before)
    }

    /// Whether the subscription has this very plan, and these constants.
    pub fn runs(&self, id: SubscriptionId, plan: &Plan, params: &Params) -> bool {
        self.reader(id).is_some_and(|it| it.plan.plan.is_same_as(plan) && it.params == params)
    }

    /// The first sync, if the page of a read is for only that one. It keeps none of the rows once it has answered.
    pub fn first_sync_of(&self, read: ReadId) -> Option<RequestId> {
        let Job::FirstSync { request, .. } = self.worker.reads.get(read)?.task.job else {
            return None;
        };
        Some(request)
    }

    /// The digests of the [clients' comparisons with the time](sv_query::Plan::clients_times) whose rows a read is for.
    pub fn clients_times_of(&self, read: ReadId) -> Vec<sv_query::Digest> {
        let Some(Read { task, request, .. }) = self.worker.reads.get(read) else {
            return Vec::new();
        };
        let times = self.shared().plans.find(task.plan).into_iter().flat_map(|it| it.plan.clients_times());
        let is_read = |arrangement| request.groups.iter().any(|group| group.arrangement == arrangement);
        times.filter(|(arrangement, _)| is_read(*arrangement)).map(|(_, digest)| digest).collect()
    }

    /// The only columns that a read needs, if it is a catch-up's read of changes and its plan has no use for the others.
    pub fn columns_for(&self, read: ReadId) -> Option<Arc<[Slot]>> {
        let Read { task, request, .. } = self.worker.reads.get(read)?;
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

    /// What it takes of the limits, for the node's other engines.
    pub fn usage(&self) -> Usage {
        let Shared { views, empty, own_rows, summaries, tallies, .. } = self.shared();
        Usage::default()
            .with(Part::Engines, 1)
            .with(Part::Subscriptions, self.worker.subscriptions.count())
            .with(Part::Constants, self.worker.subscriptions.constant_bytes())
            .with(Part::Views, views.bytes())
            .with(Part::PrivateViews, views.private.bytes())
            .with(Part::Watches, self.tasks.related.bytes())
            .with(Part::History, views.history_bytes())
            .with(Part::Buffer, self.buffered_bytes())
            .with(Part::Orders, views.orders.bytes().max(views.private_orders.bytes()))
            .with(Part::Shortcuts, views.shortcuts.bytes())
            .with(Part::EmptyGroups, empty.bytes())
            .with(Part::OwnRows, own_rows.bytes())
            .with(Part::Windows, self.worker.windows.bytes())
            .with(Part::Summaries, summaries.bytes())
            .with(Part::Tallies, tallies.bytes())
    }

    /// The subscriptions, and the bytes of their constants and of the views, of all the node's engines together.
    fn usage_of_node(&self) -> [usize; 3] {
        let (own, views) = (&self.worker.subscriptions, &self.shared().views);
        [
            (Part::Subscriptions, own.count()),
            (Part::Constants, own.constant_bytes()),
            (Part::Views, views.bytes()),
        ]
        .map(|(part, own)| own + views.others[part])
    }

    pub fn statistics(&self) -> Statistics {
        let Shared { tuning, views, empty, own_rows, oversized, .. } = self.shared();
        let (limits, [subscriptions, constant_bytes, view_bytes]) = (&tuning.limits, self.usage_of_node());
        Statistics {
            subscriptions: self.worker.subscriptions.count(),
            plans: self.shared().plans.count(),
            views: views.count(),
            view_bytes: views.bytes() + views.private.bytes(),
            related_bytes: views.orders.bytes()
                + views.private_orders.bytes()
                + views.shortcuts.bytes()
                + self.tasks.related.bytes()
                + oversized.bytes(),
            dropped_view_bytes: views.dropped_bytes(),
            view_history_bytes: views.history_bytes(),
            empty_group_bytes: empty.bytes(),
            own_row_bytes: own_rows.bytes(),
            is_nearly_full: subscriptions > limits.max_subscriptions / 10 * 9
                || view_bytes.max(2 * constant_bytes) > limits.view_bytes / 10 * 9,
            buffered_bytes: self.buffered_bytes(),
            window_bytes: self.shared().summaries.bytes()
                + self.shared().tallies.bytes()
                + self.worker.windows.bytes(),
            catching_up: self.tasks.catch_ups.count(),
            counters: self.worker.counters,
        }
    }

    /// The memory of the rows that live delivery has in hand.
    pub fn buffered_bytes(&self) -> usize {
        self.pipelines.bytes(&self.live)
    }

    /// What the moves that have yet to be read are likely to add to that.
    pub fn expected_bytes(&self) -> usize {
        self.live.expected_bytes()
    }

    /// The bound on the rows in hand, which is more than `buffer_bytes` during a large transaction and just after it.
    pub fn buffer_limit(&self) -> usize {
        self.pipelines.limit(self.shared())
    }

    /// Forgets every subscription and view.
    fn clear(&mut self, frontier: Position, ending: Ending) {
        Vec::from_iter(self.worker.subscriptions.iter().map(|(id, _)| id))
            .into_iter()
            .for_each(|id| self.end(id, ending));
        self.writer.clear(&mut self.worker, frontier);
    }

    fn follow(&mut self, batch: &KeyedBatch) {
        assert!((batch.epoch, batch.from) == (self.epoch(), self.mark()), "the log has a gap");
        for (_, catalog) in batch.catalogs() {
            let before = self.writer.migrate(catalog.clone());
            let ended = self.worker.ended_by_migration(self.shared(), &before);
            ended.into_iter().for_each(|(id, ending)| self.end(id, ending));
        }
        let (changed, views) = self.writer.apply(batch, &mut self.worker.counters);
        self.pipelines.follow(self.writer.shared(), &mut self.worker, &mut self.live, batch, changed);
        self.follow_related(batch, views);
    }

    fn subscribe(&mut self, query: u64, (plan, is_scope): (Arc<Plan>, bool), params: Params) {
        let shared @ Shared { tuning, epoch, catalog, .. } = self.shared();
        let [subscriptions, constant_bytes, _] = self.usage_of_node();
        if subscriptions >= tuning.limits.max_subscriptions || constant_bytes > tuning.limits.constant_bytes()
        {
            return;
        }
        let (identity, began) = (identity(*epoch, catalog, query, &plan), shared.frontier());
        let Engine { writer, worker, .. } = self;
        let (plan, delivered, fell_behind) = (writer.share_plan(plan, is_scope), None, None);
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
        let id = worker.subscriptions.insert(subscription);
        let params = &worker.subscriptions.get(id).expect("it was just added").params;
        let is_new_plan = writer.add_subscriber(plan, id, params);
        let plan = writer.shared().plans.get(plan).plan.clone();
        if !plan.relations.is_empty() {
            self.relations.add(id);
        }
        worker.effects.push(Effect::Subscribed { subscription: id, identity, plan, is_new_plan });
    }

    fn end(&mut self, id: SubscriptionId, ending: Ending) {
        let Engine { writer, pipelines, worker, live, tasks, .. } = self;
        let Some(Subscription { plan, params, .. }) = worker.subscriptions.remove(id) else { return };
        live.forget(worker, plan, id);
        worker.effects.push(Effect::Ended { subscription: id, ending });
        if writer.remove_subscriber(plan, id, &params) {
            pipelines.close(worker, live, plan);
            tasks.close(worker, live, plan);
            self.settle();
        }
    }

    fn catch_up(&mut self, member: Member, only: Option<SubscriptionId>) {
        match self.worker.subscriptions.get(member.subscription) {
            None => self.worker.refuse(member.request, Reason::Ended),
            Some(_) => self.tasks.catch_ups.request(self.writer.shared(), &mut self.worker, member, only),
        }
    }

    fn work(&mut self) {
        let Some(lane) = self.worker.scheduler.begin_turn() else { return };
        let budget = &mut Budget::new(self.shared().tuning.turn.get());
        while !budget.is_spent()
            && let Some(task) = self.worker.scheduler.next_task(lane)
        {
            budget.charge(1);
            let Engine { writer, pipelines, worker, live, tasks, .. } = self;
            match task.job {
                Job::Load(id) => {
                    writer.run_load(worker, task, budget).unwrap_or_else(|reason| self.fail_load(id, reason))
                }
                Job::Locate | Job::Move(_) => pipelines.run(writer.shared(), worker, live, task, budget),
                _ => tasks.run(writer.shared(), worker, live, task, budget),
            }
            self.settle();
        }
        self.worker.end_turn(self.writer.shared(), lane, budget);
    }

    fn tick(&mut self) {
        let (Shared { tuning, views, .. }, [.., of_node]) = (self.shared(), self.usage_of_node());
        // An engine that has less than the average is not what has grown.
        if of_node > 2 * tuning.limits.view_bytes
            && views.bytes() >= of_node / (views.others[Part::Engines] + 1)
        {
            self.clear(self.shared().frontier(), Ending::ViewsOutgrewMemory);
        }
        let (own, (then, lease_time)) = (&self.worker, self.last_tick);
        let stretch = if own.scheduler.is_late { LEASES_WHILE_LATE } else { 1 };
        self.last_tick = (own.now, lease_time + (own.now - then) / stretch);
        self.writer.advance_horizon(self.last_tick.1);
        self.pipelines.tick(self.writer.shared(), &mut self.worker, &mut self.live);
        self.tasks.tick(self.writer.shared(), &mut self.worker);
        self.tasks.related.tick(self.writer.shared(), &mut self.worker, &mut self.live);
        self.settle();
        self.writer.trim(&mut self.worker, |view| self.tasks.related.uses(view));
    }

    fn read_failed(&mut self, read: ReadId, failure: ReadFailure) {
        let Some(&Read { task, began, ref request, .. }) = self.worker.reads.get(read) else {
            return;
        };
        if failure == ReadFailure::Invalid && matches!(task.job, Job::Move(_) | Job::CatchUp(_)) {
            self.writer.note_refusal(&request.groups);
        }
        let Engine { writer, pipelines, worker, live, tasks, .. } = self;
        worker.reads.unanswered_since.get_or_insert(began);
        match task.job {
            Job::Load(id) => self.read_of_load_failed(id, read, failure),
            Job::Locate | Job::Move(_) => pipelines.read_failed(writer.shared(), worker, live, read, failure),
            _ => tasks.read_failed(writer.shared(), worker, live, read, failure),
        }
    }

    /// Retries the read for as long as somebody has the patience to wait for it.
    fn read_of_load_failed(&mut self, id: LoadId, read: ReadId, failure: ReadFailure) {
        if failure == ReadFailure::Locked {
            let is_divided = self.writer.meet_lock(&mut self.worker, id);
            self.tasks.catch_ups.load_met_lock(self.writer.shared(), &mut self.worker, id, is_divided);
            self.settle();
        }
        let Engine { writer, pipelines, worker, live, tasks, .. } = self;
        let Some(waited) = worker.reads.get(read).map(|it| worker.now - it.began) else {
            return;
        };
        let load = writer.shared().loads.get(id).expect("it has a read");
        if failure == ReadFailure::TooOld && load.is_of_rows() {
            return self.fail_load(id, Reason::StoreIsAhead);
        } else if is_hopeless(load.task(id), load.asker.task, failure) {
            return self.fail_load(id, Reason::ReadFailed);
        }
        let (shared, waiters) = (writer.shared(), Vec::from_iter(load.waiters.iter().copied()));
        let failing_for = worker.reads.note_failure(read, failure, worker.now);
        let (of_pipelines, others): (Vec<_>, Vec<_>) = waiters.iter().partition(|it| it.job == Job::Locate);
        let mut impatient = Vec::new();
        if !is_live_patient(shared, failure, failing_for) {
            of_pipelines.iter().for_each(|task| pipelines.fail(shared, worker, live, *task));
            impatient = of_pipelines;
        }
        impatient.extend(tasks.end_impatient(shared, worker, live, others, (failure, waited)).1);
        impatient.iter().for_each(|waiter| writer.stop_waiting(id, *waiter));
        match impatient.len() == waiters.len() {
            true => writer.end_load(worker, id, false),
            false => worker.effects.push(worker.reads.retry(read, &writer.shared().tuning)),
        }
    }

    fn fail_load(&mut self, id: LoadId, reason: Reason) {
        let Engine { writer, pipelines, worker, live, tasks, .. } = self;
        match writer.fail_load(worker, id) {
            None => {}
            Some(asker) if asker.job == Job::Locate => pipelines.fail(writer.shared(), worker, live, asker),
            Some(asker) => tasks.fail(worker, live, asker, reason, true),
        }
    }
}
