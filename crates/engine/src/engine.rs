//! The state machine: it takes each input to the part that it concerns.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Batch, Catalog, Checkpoint, Epoch, Group, Mark, Page, Position, Want};
use sv_query::{Params, Plan};

use crate::budget::Budget;
use crate::catch_up::CatchUps;
use crate::context::Context;
use crate::first_sync::FirstSync;
use crate::ids::{LoadId, Map, ReadId, RequestId, SubscriptionId};
use crate::interface::{Effect, Ending, Input, Limits, ReadFailure, Reason, Statistics};
use crate::member::Member;
use crate::patience::{gives_way, live_patience, patience};
use crate::pipelines::Pipelines;
use crate::probe::Memo;
use crate::progress::{Progress, Span};
use crate::reads::Answer;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, identity, plan_ending};
use crate::views::Horizon;
use crate::window::first_rows::list_page;
use crate::worker::Worker;

/// The work of one [`Input::Work`].
const TURN: usize = 2048;
/// The work of trimming views in one tick.
const COMPACTION: usize = 50_000;
/// Every view is checked for being in use once in this many ticks.
const TICKS_PER_SWEEP: usize = 200;

pub struct Engine {
    context: Context,
    pipelines: Pipelines,
    catch_ups: CatchUps,
    first_syncs: BTreeMap<RequestId, FirstSync>,
    /// When each tick of the last lease came, and the horizon that it will become.
    ticks: VecDeque<(Duration, Horizon)>,
    holds_renewed: Duration,
}

impl Engine {
    pub fn new(limits: Limits) -> Engine {
        let (pipelines, catch_ups, first_syncs, ticks, holds_renewed) = Default::default();
        Engine { context: Context::new(limits), pipelines, catch_ups, first_syncs, ticks, holds_renewed }
    }

    /// Takes one input, and returns what the driver must do about it, in order. `now` counts from any fixed
    /// moment and never goes back. It affects when the engine gives up on something, and never an answer.
    pub fn step(&mut self, now: Duration, input: Input) -> Vec<Effect> {
        assert!(now >= self.context.worker.now, "time has gone back");
        self.context.worker.now = now;
        let context = &mut self.context;
        match input {
            Input::Start(checkpoint) => self.start(checkpoint),
            Input::Batch(batch) => self.follow(&batch),
            Input::Subscribe { query, plan, params } => self.subscribe(query, *plan, params),
            Input::Unsubscribe(id) => self.end(id, Ending::Unsubscribed),
            Input::FirstSync { request, subscription, at, after, subset } => {
                match context.worker.subscriptions.get(subscription) {
                    None => context.refuse(request, Reason::Ended),
                    Some(Subscription { plan, .. }) => {
                        assert!(
                            at <= context.frontier(),
                            "the engine has not reached the position of the first sync"
                        );
                        let (task, span) = (
                            Task { plan: *plan, job: Job::FirstSync(request) },
                            Span { after: at, through: context.frontier() },
                        );
                        self.first_syncs.insert(
                            request,
                            FirstSync::new(task, request, subscription, span, after, subset),
                        );
                        context.worker.scheduler.wake(task);
                    }
                }
            }
            Input::CatchUp { request, subscription, from } => {
                self.catch_ups.request(context, Member::new(request, subscription, from), None)
            }
            Input::NextPage { request, subscription, from, earlier_pages } => {
                let member = Member { earlier_pages, ..Member::new(request, subscription, from) };
                self.catch_ups.request(context, member, None)
            }
            Input::Hydrate { request, subscription } => {
                let from = Progress::Through(context.frontier());
                self.catch_ups.request(context, Member::new(request, subscription, from), Some(subscription))
            }
            Input::Await(id) => {
                if let Some(plan) =
                    context.worker.subscriptions.get(id).filter(|it| it.delivered.is_some()).map(|it| it.plan)
                {
                    self.pipelines.of(plan).deliveries.await_frontier(context, id);
                }
            }
            Input::Page { read, page } => self.take_page(read, page),
            Input::ReadFailed { read, failure } => self.read_failed(read, failure),
            Input::Tick => self.tick(),
            Input::Work => self.work(),
        }
        std::mem::take(&mut self.context.worker.effects)
    }

    /// Whether [`Input::Work`] has anything to do.
    pub fn has_work(&self) -> bool {
        self.context.worker.scheduler.has_work()
    }

    /// The plan that the next [`Input::Work`] is for, so that the driver can charge the time to it.
    pub fn next_plan(&self) -> Option<&Arc<Plan>> {
        Some(&self.context.shared.plans.find(self.context.worker.scheduler.next_plan()?)?.plan)
    }

    pub fn epoch(&self) -> Epoch {
        self.context.shared.epoch
    }

    /// How much of the log has been applied.
    pub fn mark(&self) -> Mark {
        self.context.shared.mark
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.context.shared.catalog
    }

    pub fn plans(&self) -> impl Iterator<Item = &Plan> {
        self.context.shared.plans.iter().map(|(_, shared)| &*shared.plan)
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, id: SubscriptionId) -> Option<Position> {
        self.pipelines.position_of(&self.context, id)
    }

    /// Whether the subscription has this very plan, and these constants.
    pub fn runs(&self, id: SubscriptionId, plan: &Plan, params: &Params) -> bool {
        self.context.reader(id).is_some_and(|it| it.plan.plan.is_same_as(plan) && it.params == params)
    }

    /// The first sync, if the page of a read is for only that one. It keeps none of the rows once it has answered.
    pub fn first_sync_of(&self, read: ReadId) -> Option<RequestId> {
        let Job::FirstSync(request) = self.context.worker.reads.get(read)?.task.job else { return None };
        Some(request)
    }

    /// How many rows a subscription's access paths are expected to find.
    pub fn expected_rows(&self, id: SubscriptionId) -> Option<u64> {
        self.context.reader(id).map(|reader| reader.plan.plan.expected_rows(reader.params))
    }

    /// Up to `limit` of the groups that a subscription reads now, or `None` if its views are not hydrated.
    pub fn groups_of(&self, id: SubscriptionId, limit: usize) -> Option<Vec<Group>> {
        self.context.reader(id)?.at(self.context.frontier(), &mut Memo::default()).first_groups(limit).ok()
    }

    pub fn statistics(&self) -> Statistics {
        let Context { shared: Shared { limits, views, .. }, worker: Worker { subscriptions, .. } } =
            &self.context;
        Statistics {
            subscriptions: subscriptions.count(),
            views: views.count(),
            view_bytes: views.bytes(),
            view_history_bytes: views.history_bytes(),
            empty_group_bytes: self.context.shared.empty.bytes(),
            is_nearly_full: subscriptions.count() > limits.max_subscriptions / 10 * 9
                || views.bytes().max(2 * subscriptions.constant_bytes()) > limits.view_bytes / 10 * 9,
            buffered_bytes: self.buffered_bytes(),
            window_bytes: self.context.worker.windows.bytes(),
            catching_up: self.catch_ups.count(),
            counters: self.context.worker.counters,
        }
    }

    /// The memory of the rows that live delivery has in hand.
    pub fn buffered_bytes(&self) -> usize {
        self.pipelines.bytes()
    }

    /// The bound on that, which is more than [`Limits::buffer_bytes`] during a large transaction and just after it.
    pub fn buffer_limit(&self) -> usize {
        self.pipelines.limit(&self.context)
    }

    fn start(&mut self, Checkpoint { epoch, position, catalog }: Checkpoint) {
        self.clear(position, Ending::Restarted);
        let context = &mut self.context;
        (context.shared.epoch, context.shared.catalog, context.shared.mark) =
            (epoch, catalog, Mark::whole(position));
        (context.shared.empty, context.shared.horizon.position) = Default::default();
        self.ticks.clear();
    }

    /// Forgets every subscription and view.
    fn clear(&mut self, frontier: Position, ending: Ending) {
        let all: Vec<_> = self.context.worker.subscriptions.iter().map(|(id, _)| id).collect();
        all.into_iter().for_each(|id| self.end(id, ending));
        for task in self.context.shared.loads.tasks() {
            let Job::Load(id) = task.job else { unreachable!("these are the tasks of loads") };
            self.context.end_load(task, id, false);
        }
        self.context.shared.views.restart(frontier);
    }

    fn follow(&mut self, batch: &Arc<Batch>) {
        assert!(
            (batch.epoch, batch.from) == (self.context.shared.epoch, self.context.shared.mark),
            "the log has a gap"
        );
        for catalog in batch.transactions.iter().filter_map(|transaction| transaction.catalog.as_ref()) {
            self.migrate(catalog.clone());
        }
        self.context.worker.counters.split_transactions +=
            u64::from(!batch.to.is_whole() && batch.from.position != batch.to.position);
        self.pipelines.follow(&mut self.context, batch);
        let Context { shared: Shared { mark, .. }, worker: Worker { parked, scheduler, .. } } =
            &mut self.context;
        if mark.is_whole() {
            parked.drain(..).for_each(|task| scheduler.wake(task));
        }
    }

    /// Ends the subscriptions that a new catalog makes wrong, and disturbs no others.
    fn migrate(&mut self, catalog: Arc<Catalog>) {
        let before = std::mem::replace(&mut self.context.shared.catalog, catalog);
        let Context {
            shared: Shared { epoch, catalog, mark, plans, empty, sizes, .. },
            worker: Worker { subscriptions, .. },
        } = &mut self.context;
        empty.migrate(&before, catalog);
        sizes.forget_abandoned(catalog);
        let endings: Map<_, _> = plans
            .iter()
            .filter_map(|(id, it)| Some((id, plan_ending(&it.plan, &before, catalog, mark.position)?)))
            .collect();
        let has_deletions = catalog.tables.values().any(|table| {
            before.tables.get(&table.id).is_some_and(|before| before.deleted_shapes != table.deleted_shapes)
        });
        if endings.is_empty() && !has_deletions {
            return;
        }
        let ending = |it: &Subscription| {
            let is_deleted =
                || identity(*epoch, catalog, it.identity.query, &plans.get(it.plan).plan) != it.identity;
            endings.get(&it.plan).copied().or_else(|| is_deleted().then_some(Ending::ShapeDeleted))
        };
        let ended: Vec<_> = subscriptions.iter().filter_map(|(id, it)| Some((id, ending(it)?))).collect();
        ended.into_iter().for_each(|(id, ending)| self.end(id, ending));
    }

    fn subscribe(&mut self, query: u64, plan: Plan, params: Params) {
        let began = self.context.frontier();
        let Context {
            shared: Shared { limits, epoch, catalog, views, plans, .. },
            worker: Worker { subscriptions, effects, .. },
        } = &mut self.context;
        if subscriptions.count() >= limits.max_subscriptions
            || subscriptions.constant_bytes() > limits.view_bytes / 2
        {
            return;
        }
        let identity = identity(*epoch, catalog, query, &plan);
        let plan = plans.share(views, plan);
        let (delivered, fell_behind) = (None, None);
        let id = subscriptions.insert(Subscription { plan, params, identity, began, delivered, fell_behind });
        let is_new_plan = plans.add(plan, id, &subscriptions.get(id).expect("it was just added").params);
        effects.push(Effect::Subscribed {
            subscription: id,
            identity,
            plan: plans.get(plan).plan.clone(),
            is_new_plan,
        });
    }

    fn end(&mut self, id: SubscriptionId, ending: Ending) {
        let context = &mut self.context;
        let Some(Subscription { plan, params, .. }) = context.worker.subscriptions.remove(id) else { return };
        context.worker.effects.push(Effect::Ended { subscription: id, ending });
        self.pipelines.get_mut(plan).into_iter().for_each(|pipeline| pipeline.deliveries.forget(context, id));
        context.worker.windows.take_margin(id);
        if context.shared.plans.remove(&mut context.shared.views, plan, id, &params) {
            self.pipelines.close(context, plan);
            self.catch_ups.close(context, plan);
            context.worker.windows.close(plan);
            for task in context.worker.windows.pages.reads_of(plan) {
                context.end_page(task, None);
            }
            let first_syncs: Vec<_> =
                self.first_syncs.values().map(FirstSync::task).filter(|task| task.plan == plan).collect();
            first_syncs.into_iter().for_each(|task| self.fail(task, Reason::Ended, false));
        }
    }

    fn work(&mut self) {
        let Some(lane) = self.context.worker.scheduler.begin_turn() else { return };
        let mut budget = Budget::new(TURN);
        while !budget.is_spent()
            && let Some(task) = self.context.worker.scheduler.next_task(lane)
        {
            budget.charge(1);
            self.run(task, &mut budget);
        }
        let Context { shared: Shared { plans, .. }, worker: Worker { scheduler, .. } } = &mut self.context;
        scheduler.end_turn(lane, budget.used_of(TURN), |plan| plans.subscriptions_of(plan));
    }

    fn run(&mut self, task: Task, budget: &mut Budget) {
        let context = &mut self.context;
        match (task.job, self.pipelines.get_mut(task.plan)) {
            (Job::Deliver { subscription, scale }, Some(it)) => {
                it.deliveries.run(context, subscription, scale, budget)
            }
            (Job::Locate, Some(pipeline)) => pipeline.locate(context, budget),
            (Job::Move(id), Some(pipeline)) => pipeline.run_move(context, id, budget),
            (Job::Deliver { .. } | Job::Locate | Job::Move(_), None) => {}
            (Job::Load(id), _) => self.run_load(task, id, budget),
            (Job::Page(_), _) => {
                let Some(Answer { page, .. }) = context.worker.reads.take(task) else {
                    return list_page(context, task, budget).unwrap_or_else(|it| self.fail(task, it, false));
                };
                budget.charge(4 * page.items.len());
                context
                    .end_page(task, Some(page))
                    .into_iter()
                    .for_each(|waiter| context.worker.scheduler.wake(waiter));
            }
            (Job::FormCohorts, _) => self.catch_ups.form_cohorts(context),
            (Job::CatchUp(id), _) => self.catch_ups.run(context, &mut self.pipelines, id, budget),
            (Job::FirstSync(request), _) => {
                match self
                    .first_syncs
                    .get_mut(&request)
                    .map(|it| it.run(context, &mut self.pipelines, budget))
                {
                    None | Some(Ok(false)) => {}
                    Some(Ok(true)) => drop(self.first_syncs.remove(&request)),
                    Some(Err(reason)) => self.fail(task, reason, false),
                }
            }
        }
    }

    fn run_load(&mut self, task: Task, id: LoadId, budget: &mut Budget) {
        let Context { shared: Shared { loads, views, limits, .. }, worker: Worker { reads, counters, .. } } =
            &mut self.context;
        let Some(load) = loads.get_mut(id) else { return };
        let answer = reads.take(task).expect("a load is woken by its page");
        budget.charge(4 * answer.page.items.len());
        match load.take_page(views, answer, limits) {
            Ok(None) => {
                counters.views_extended += if load.is_of_rows() { 0 } else { load.view_count() as u64 };
                self.context.end_load(task, id, true);
            }
            Ok(after) => {
                let request = load.request(after);
                self.context.read(task, request);
            }
            Err(reason) => self.fail(task, reason, true),
        }
    }

    fn take_page(&mut self, id: ReadId, page: Page) {
        let Context { shared: Shared { empty, sizes, .. }, worker: Worker { reads, scheduler, .. } } =
            &mut self.context;
        let Some(request) = reads.get(id).map(|read| &read.request) else { return };
        match &request.want {
            Want::Rows { at } => {
                empty.learn(&request.groups, *at, request.after.as_ref().map(|cursor| &cursor.group), &page);
                sizes.learn(&request.groups, &page);
            }
            Want::Ordered { at, range } if range.is_unbounded() && page.more.is_none() => {
                empty.learn(&request.groups, *at, None, &page)
            }
            &Want::Changes { after, through } if request.after.is_none() => {
                empty.learn_unchanged(&request.groups, (after, through), &page)
            }
            Want::Ordered { .. } | Want::Changes { .. } => {}
        }
        scheduler.wake(reads.answer(id, page));
    }

    /// Retries the read for as long as somebody has the patience to wait for it.
    fn read_failed(&mut self, id: ReadId, failure: ReadFailure) {
        let Some((task, began)) = self.context.worker.reads.get(id).map(|read| (read.task, read.began))
        else {
            return;
        };
        self.context.worker.reads.unanswered_since.get_or_insert(began);
        if failure == ReadFailure::Locked
            && self.catch_ups.meet_lock(&mut self.context, &mut self.pipelines, task)
        {
            return;
        }
        let Context { shared: Shared { loads, .. }, worker: Worker { windows, .. } } = &mut self.context;
        let (asker, waiters, is_of_view_rows) = match task.job {
            Job::Load(id) if let Some(load) = loads.get_mut(id) => {
                (load.asker.task, Vec::from_iter(load.waiters.iter().copied()), load.is_of_rows())
            }
            Job::Page(id) if let Some(read) = windows.pages.get_mut(id) => {
                (read.waiters[0], read.waiters.clone(), false)
            }
            _ => (task, vec![task], false),
        };
        match failure {
            ReadFailure::TooOld if is_of_view_rows => return self.fail(task, Reason::StoreIsAhead, true),
            ReadFailure::TooOld | ReadFailure::Invalid => return self.fail(task, Reason::ReadFailed, true),
            // Live delivery has no client to send the refusal to, and needs only recent history.
            ReadFailure::HistoryAway
                if !matches!(asker.job, Job::Locate | Job::Move(_) | Job::Deliver { .. })
                    && !matches!(task.job, Job::FirstSync(_)) =>
            {
                return self.fail(task, Reason::ReadFailed, true);
            }
            _ => {}
        }
        let waited = self.context.worker.now - began;
        let (patient, impatient): (Vec<_>, Vec<_>) = waiters
            .into_iter()
            .partition(|it| waited < patience(&self.context, &self.catch_ups, *it, failure));
        if let Job::Page(id) = task.job {
            self.context
                .worker
                .windows
                .pages
                .get_mut(id)
                .expect("it is being read")
                .waiters
                .clone_from(&patient);
        }
        let impatient = impatient.into_iter().map(|it| (it, gives_way(&self.catch_ups, it, failure)));
        let live_patience = live_patience(&self.context);
        for (waiter, giving_way) in Vec::from_iter(impatient) {
            if let Job::Load(load) = task.job {
                self.context.shared.loads.stop_waiting(load, waiter);
            }
            match giving_way {
                Some(cohort) => self.catch_ups.give_way(&mut self.context, cohort, live_patience),
                None => self.fail(waiter, Reason::ReadFailed, false),
            }
        }
        match task.job {
            _ if !patient.is_empty() => self.context.worker.effects.push(self.context.worker.reads.retry(id)),
            Job::Load(load) => self.context.end_load(task, load, false),
            Job::Page(_) => _ = self.context.end_page(task, None),
            _ => {}
        }
    }

    /// Ends a task that cannot go on. `is_particular` says that the failure may be due to one client's query or
    /// offset, so that others who share the task must try again without that client.
    fn fail(&mut self, task: Task, reason: Reason, is_particular: bool) {
        let context = &mut self.context;
        match (task.job, self.pipelines.get_mut(task.plan)) {
            (Job::Locate, Some(pipeline)) => pipeline.abandon_unlocated(context, "read_failed"),
            (Job::Move(id), Some(pipeline)) => pipeline.abandon_move(context, id, "read_failed"),
            (Job::Deliver { subscription, .. }, Some(it)) => {
                it.deliveries.fall_behind(context, subscription, "read_failed")
            }
            (Job::Deliver { .. } | Job::Locate | Job::Move(_) | Job::FormCohorts, _) => {}
            (Job::Page(_), _) => context
                .end_page(task, None)
                .into_iter()
                .for_each(|waiter| self.fail(waiter, reason, is_particular)),
            (Job::CatchUp(id), _) => self.catch_ups.fail(context, id, reason, is_particular),
            (Job::FirstSync(request), _) => {
                context.cancel_read(task);
                self.first_syncs.remove(&request).into_iter().for_each(|_| context.refuse(request, reason));
            }
            (Job::Load(id), _) => {
                let load = context.shared.loads.get_mut(id).expect("the load is under way");
                let asker = Some(load.asker.task).filter(|asker| load.waiters.contains(asker));
                self.context.end_load(task, id, false);
                asker.into_iter().for_each(|asker| self.fail(asker, reason, is_particular));
            }
        }
    }

    fn tick(&mut self) {
        let Context { shared: Shared { limits, views, .. }, .. } = &self.context;
        if views.bytes() > 2 * limits.view_bytes {
            self.clear(self.context.frontier(), Ending::ViewsOutgrewMemory);
        }
        self.advance_horizon();
        let context = &mut self.context;
        self.pipelines.tick(context);
        self.catch_ups.tick(context);
        context.shared.views.compact(context.shared.horizon, &mut Budget::new(COMPACTION));
        let share = context.shared.views.count().div_ceil(TICKS_PER_SWEEP);
        context.shared.views.drop_unused(share, |views, view| context.shared.plans.is_used(views, view));
        context.worker.windows.tick(context.shared.tick);
        context.shared.empty.shrink_to(context.shared.limits.view_bytes / 32);
        // A load can outlast a lease. The tasks that wait for it walk their views again, which renews their holds.
        if context.worker.now - self.holds_renewed > context.shared.limits.lease / 4 {
            self.holds_renewed = context.worker.now;
            context.shared.loads.waiters().into_iter().for_each(|task| context.worker.scheduler.wake(task));
        }
    }

    /// Keeps a lease of history, or half of what there is for as long as that is over its bound in bytes.
    fn advance_horizon(&mut self) {
        let context = &mut self.context;
        context.shared.tick += 1;
        self.ticks.push_back((
            context.worker.now,
            Horizon { position: context.frontier(), tick: context.shared.tick },
        ));
        let keep = if context.is_history_full() { self.ticks.len() / 2 } else { usize::MAX };
        while let Some(&(then, horizon)) = self.ticks.front()
            && (context.worker.now - then >= context.shared.limits.lease || self.ticks.len() > keep)
        {
            context.shared.horizon = horizon;
            self.ticks.pop_front();
        }
    }
}
