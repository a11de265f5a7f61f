//! The one owner of [`Shared`]. It applies the log, hydrates and trims views, and does what tasks [request](Request).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Checkpoint, Group, Key, KeyedBatch, Mark, Position, Priority, Want};
use sv_query::{Params, Plan};

use crate::budget::Budget;
use crate::caches::Directories;
use crate::empty_groups::EmptyGroups;
use crate::event::Candidate;
use crate::ids::{FamilyId, LoadId, PlanId, SubscriptionId, ViewId};
use crate::interface::{Counters, Fetch, FetchId, Fetched, ReadRequest, Reason};
use crate::loads::Asker;
use crate::reach::{ViewKey, constants};
use crate::reads::PageSummary;
use crate::requests::{Leaving, Request};
use crate::routing::Made;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::usage::{Part, Usage};
use crate::views::Horizon;
use crate::worker::Worker;

/// One batch may spend as much on the caches of all plans together as on those of this many.
const BUSY_PLANS: usize = 4;

/// What a batch has changed, as far as that may concern one plan's subscriptions.
#[derive(Default)]
pub struct Changed {
    pub rows: Vec<Arc<Candidate>>,
    pub views: Vec<ViewKey>,
}

pub struct Writer {
    shared: Shared,
    /// When each tick of the last lease came, and the horizon that it will become.
    ticks: VecDeque<(Duration, Horizon)>,
    holds_renewed: Duration,
    next_fetch: FetchId,
}

impl Writer {
    pub fn new(shared: Shared) -> Writer {
        Writer {
            shared,
            ticks: VecDeque::new(),
            holds_renewed: Duration::ZERO,
            next_fetch: FetchId::default(),
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    pub fn note_others(&mut self, others: Usage) {
        self.shared.views.others = others;
    }

    /// Follows the log from here. It must have been [cleared](Writer::clear).
    pub fn start(&mut self, Checkpoint { epoch, position, catalog }: Checkpoint) {
        let shared = &mut self.shared;
        (shared.epoch, shared.catalog, shared.mark) = (epoch, catalog, Mark::whole(position));
        shared.horizon.position = Position::default();
        shared.empty = EmptyGroups::new(Directories::new(shared.tuning.clone()));
        self.ticks.clear();
    }

    /// Forgets every view, once no subscription is left.
    pub fn clear(&mut self, worker: &mut Worker, frontier: Position) {
        self.shared.loads.ids().into_iter().for_each(|id| self.end_load(worker, id, false));
        self.shared.views.restart(frontier);
        self.shared.own_rows.restart(frontier);
    }

    /// Returns the catalog that it had before.
    pub fn migrate(&mut self, after: Arc<Catalog>) -> Arc<Catalog> {
        let Shared { catalog, empty, sizes, .. } = &mut self.shared;
        empty.migrate(catalog, &after);
        sizes.forget_abandoned(&after);
        std::mem::replace(catalog, after)
    }

    /// Applies a batch to the views first, so that a row is routed through a value that enters with it. It also
    /// returns all the views that it changed.
    pub fn apply(
        &mut self,
        batch: &KeyedBatch,
        counters: &mut Counters,
    ) -> (BTreeMap<PlanId, Changed>, Vec<ViewId>) {
        let (shared, mut changed) = (&mut self.shared, BTreeMap::<PlanId, Changed>::new());
        shared.tallies.drop_unreached(&shared.plans, &shared.views);
        let changed_views = shared.views.apply(batch);
        for &id in &changed_views {
            let view = shared.views.get(id).expect("it has just changed");
            for (plan, path) in shared.plans.paths_into(view.family) {
                changed.entry(*plan).or_default().views.push((*path, view.key.clone()));
            }
        }
        shared.empty.apply(batch);
        shared.own_rows.apply(batch);
        shared.mark = batch.to;
        for of_one_change in shared.plans.sift(&shared.views, batch).chunk_by(|a, b| a.0 == b.0) {
            let ((of, change), mut made) = (batch.change(of_one_change[0].0), Made::default());
            for &(_, plan) in of_one_change {
                let candidates = shared.router(plan).candidates(of, change, &mut made);
                candidates.into_iter().for_each(|it| changed.entry(plan).or_default().rows.push(it));
            }
        }
        let Shared { summaries, tallies, plans, views, empty, .. } = shared;
        // A cache that the budget does not cover is dropped. Summaries come first, since live delivery uses them.
        let units = views.tuning.summary_work.get().saturating_mul(BUSY_PLANS);
        let budget = &mut Budget::new(units);
        for (&plan, it) in &changed {
            let router = plans.router(views, plan);
            summaries.apply((plan, router), [batch.from, batch.to], (&it.views, &it.rows), empty, budget);
        }
        for (&plan, it) in &changed {
            tallies.apply(plan, plans.router(views, plan), &it.rows, budget);
        }
        counters.cache_work += budget.used_of(units) as u64;
        (changed, changed_views)
    }

    /// Finds the plan, or adds it. It is kept until its last subscription is removed.
    pub fn share_plan(&mut self, plan: Arc<Plan>, is_scope: bool) -> PlanId {
        self.shared.plans.share(&mut self.shared.views, plan, is_scope)
    }

    /// Adds a subscription to routing's indexes, and returns whether it is its plan's first.
    pub fn add_subscriber(&mut self, plan: PlanId, id: SubscriptionId, params: &Params) -> bool {
        let Shared { plans, own_rows, tallies, .. } = &mut self.shared;
        tallies.add_subscriber(plan, plans.get(plan), params);
        if let Some(path) = plans.get(plan).own_path() {
            own_rows.add(plan, constants(plans.get(plan), path, params));
        }
        plans.add(plan, id, params)
    }

    /// Returns whether it was its plan's last.
    pub fn remove_subscriber(&mut self, plan: PlanId, id: SubscriptionId, params: &Params) -> bool {
        self.shared.tallies.remove_subscriber(plan, self.shared.plans.get(plan), params);
        let was_last = self.shared.plans.remove(&mut self.shared.views, plan, id, params);
        if was_last {
            self.shared.own_rows.forget(plan);
            self.shared.summaries.forget(plan);
        }
        was_last
    }

    /// There is none inside a transaction, since a cache would miss its first parts.
    pub fn next_fetch(&mut self) -> Option<(FetchId, Fetch)> {
        let (Shared { mark, views, empty, own_rows, summaries, tallies, plans, .. }, id) =
            (&mut self.shared, self.next_fetch);
        let directory = mark.is_whole().then(|| empty.directories.next_fetch(id, mark.position))?;
        let mut rows =
            || own_rows.next_fetch(id, plans).or_else(|| summaries.next_fetch(id, plans, (views, empty)));
        let fetch = directory
            .or_else(|| rows().or_else(|| tallies.next_fetch(id, plans, (views, empty))).map(Fetch::Rows))?;
        self.next_fetch.0 += 1;
        Some((id, fetch))
    }

    pub fn take_fetched(&mut self, id: FetchId, fetched: Fetched) {
        let Shared { empty, own_rows, summaries, tallies, plans, views, .. } = &mut self.shared;
        match fetched {
            Fetched::Directory(directory) => empty.directories.take(id, directory),
            Fetched::Rows(page) => {
                summaries.take(id, plans, &page);
                tallies.take(id, plans, views, &page);
                own_rows.take(id, page)
            }
        }
    }

    /// Keeps a lease of history, or half of what there is for as long as that is over its bound in bytes. Tasks must
    /// give up what needs any more before it is [trimmed](Writer::trim).
    pub fn advance_horizon(&mut self, now: Duration) {
        let shared = &mut self.shared;
        shared.tick += 1;
        self.ticks.push_back((now, Horizon { position: shared.frontier(), tick: shared.tick }));
        let keep = if shared.is_history_full() { self.ticks.len() / 2 } else { usize::MAX };
        while let Some(&(then, horizon)) = self.ticks.front()
            && (now - then >= shared.tuning.limits.lease || self.ticks.len() > keep)
        {
            shared.horizon = horizon;
            self.ticks.pop_front();
        }
    }

    /// Frees some of what is behind the horizon, or is no longer used. It is called at each tick.
    pub fn trim(&mut self, worker: &mut Worker, is_related: impl Fn(ViewId) -> bool) {
        let Shared {
            tuning,
            tick,
            horizon,
            mark,
            views,
            plans,
            empty,
            own_rows,
            summaries,
            tallies,
            oversized,
            sizes,
            loads,
            ..
        } = &mut self.shared;
        let mut budget = Budget::new(tuning.compaction.get());
        views.compact(*horizon, &mut budget);
        tuning.compaction.count(budget.is_spent());
        tuning.sweep.count(*tick >= tuning.sweep.ticks());
        let share = views.count().div_ceil(tuning.sweep.ticks() as usize);
        views.drop_unused(share, |views, view| {
            plans.is_used(views, view) || views.id_of(view.family, &view.key).is_some_and(&is_related)
        });
        summaries.tick(plans, views, (horizon.position, *mark));
        tallies.tick(plans, views, empty);
        empty.shrink_to(views.others.leaves(Part::EmptyGroups, tuning.limits.empty_group_bytes()));
        empty.directories.tick();
        oversized.tick(tuning);
        sizes.tick(tuning);
        own_rows.tick(plans, views.room().saturating_sub(views.bytes()), &views.others);
        // A load can outlast a lease. The tasks that wait for it walk their views again, which renews their holds.
        if worker.now - self.holds_renewed > tuning.limits.lease / 4 {
            self.holds_renewed = worker.now;
            loads.waiters().into_iter().for_each(|task| worker.scheduler.wake(task));
        }
    }

    #[inline]
    pub fn take_requests(&mut self, worker: &mut Worker) {
        if !worker.requests.is_empty() {
            std::mem::take(&mut worker.requests).into_iter().for_each(|it| self.take_request(worker, it));
        }
    }

    fn take_request(&mut self, worker: &mut Worker, request: Request) {
        let shared = &mut self.shared;
        match request {
            Request::Hold(views, hold) => views.into_iter().for_each(|id| shared.views.hold(id, hold)),
            Request::Load { asker, views, from } => {
                let plan = shared.plans.get(asker.task.plan);
                let views = views.into_iter().map(|(path, key)| (plan.family(path), key)).collect();
                self.start_loads(worker, asker, views, from)
            }
            Request::LoadRelated { asker, views, from } => self.start_loads(worker, asker, views, from),
            Request::Leave(task, Leaving::ToAskAgain) => _ = shared.loads.leave(task),
            Request::Leave(task, leaving) => {
                shared.loads.leave(task).into_iter().for_each(|id| self.end_load(worker, id, false));
                if let Leaving::ToReadApart = leaving {
                    self.shared.loads.set_apart(task);
                }
            }
            Request::Divide(id) => _ = read_parts(worker, shared.loads.divide(id, &shared.tuning)),
            Request::Watch(groups) => shared.empty.watch(&shared.catalog, &groups, shared.mark.position),
            Request::Summarise(plan, view) if shared.mark.is_whole() => {
                shared.summaries.begin(&shared.plans, &shared.views, (plan, view))
            }
            Request::Tally(plan, wanted) if shared.mark.is_whole() => {
                let (params, scopes) = *wanted;
                scopes
                    .into_iter()
                    .for_each(|it| shared.tallies.want(&shared.plans, &shared.views, (plan, &params), it));
            }
            Request::Summarise(..) | Request::Tally(..) => {}
            Request::Learn(answered) => self.learn(&answered.0, &answered.1),
        }
    }

    /// The store will not give the rows of one of these groups.
    pub fn note_refusal(&mut self, groups: &[Group]) {
        self.shared.sizes.note_refusal(groups, &self.shared.tuning);
    }

    fn learn(&mut self, ReadRequest { groups, want, after, .. }: &ReadRequest, page: &PageSummary) {
        let Shared { catalog, empty, sizes, .. } = &mut self.shared;
        if !matches!(want, Want::Changes { .. }) {
            let is_whole = |group: &Group| page.more.as_ref().is_none_or(|last| *group < last.group);
            let found = groups.iter().zip(&page.items).filter(|(group, rows)| **rows == 0 && is_whole(group));
            found.for_each(|(group, _)| empty.directories.count_empty(catalog, group.arrangement));
        }
        match *want {
            Want::Rows { at } => {
                empty.learn(groups, at, after.as_ref().map(|cursor| &cursor.group), page);
                sizes.learn(groups, page);
            }
            Want::Ordered { at, .. } => empty.learn(groups, at, None, page),
            Want::Changes { after, through } => empty.learn_unchanged(groups, (after, through), page),
        }
    }

    fn start_loads(
        &mut self,
        worker: &mut Worker,
        asker: Asker,
        missing: Vec<(FamilyId, Key)>,
        from: Position,
    ) {
        let Shared { tuning, mark, views, loads, .. } = &mut self.shared;
        assert!(mark.is_whole(), "views begin between transactions");
        let (begun, hastened) = loads.start(views, missing, (asker, from), &tuning.limits);
        begun.into_iter().for_each(|(task, request)| worker.read(task, request));
        for task in hastened {
            if let Some(request) = worker.reads.of(task).map(|read| read.request.clone()) {
                worker.cancel_read(task);
                worker.read(task, ReadRequest { priority: Priority::Move, ..request });
            }
        }
    }

    /// Takes in a load's page, and asks for the next. After an error the caller must [fail](Writer::fail_load) the load.
    pub fn run_load(&mut self, worker: &mut Worker, task: Task, budget: &mut Budget) -> Result<(), Reason> {
        let Job::Load(id) = task.job else { panic!("it is not the task of a load") };
        let Some(asker) = self.shared.loads.get(id).map(|load| load.asker) else { return Ok(()) };
        let answer = worker.reads.take(task).expect("a load is woken by its page");
        if crate::view_quota::is_exceeded(&self.shared, &worker.subscriptions, asker) {
            return Err(Reason::UserHasTooManyViews);
        }
        let Shared { loads, views, oversized, tuning, .. } = &mut self.shared;
        let load = loads.get_mut(id).expect("it was just found");
        budget.charge(4 * answer.page.items.len());
        let outcome = load.take_page(views, answer, tuning);
        if let Err(Reason::RelatedRowsTooLarge) = outcome {
            oversized.note(views, load.views());
        }
        match outcome? {
            None => {
                worker.counters.views_extended +=
                    if load.is_of_rows() { 0 } else { load.views().count() as u64 };
                self.end_load(worker, id, true);
            }
            after => worker.read(task, load.request(after)),
        }
        Ok(())
    }

    /// Divides a load that has met a locked table. Returns false if it cannot be divided.
    pub fn meet_lock(&mut self, worker: &mut Worker, id: LoadId) -> bool {
        read_parts(worker, self.shared.loads.meet_lock(id, &self.shared.tuning))
    }

    pub fn stop_waiting(&mut self, id: LoadId, task: Task) {
        self.shared.loads.stop_waiting(id, task);
    }

    /// Ends a load that cannot go on. Returns the task that asked for it, if that is still waiting, which must be failed
    /// too. The others ask again for their own views.
    pub fn fail_load(&mut self, worker: &mut Worker, id: LoadId) -> Option<Task> {
        let load = self.shared.loads.get(id).expect("the load is under way");
        let asker = Some(load.asker.task).filter(|asker| load.waiters.contains(asker));
        self.end_load(worker, id, false);
        asker
    }

    pub fn end_load(&mut self, worker: &mut Worker, id: LoadId, is_complete: bool) {
        let Shared { loads, views, .. } = &mut self.shared;
        worker.cancel_read(loads.get(id).expect("the load is under way").task(id));
        loads.end(views, id, is_complete).into_iter().for_each(|waiter| worker.scheduler.wake(waiter));
    }
}

/// Starts the reads of a divided load's parts, of which the first takes the place of its own. Returns whether there are any.
fn read_parts(worker: &mut Worker, parts: Option<Vec<(Task, ReadRequest)>>) -> bool {
    let Some(parts) = parts else { return false };
    worker.cancel_read(parts[0].0);
    parts.into_iter().for_each(|(task, request)| worker.read(task, request));
    true
}
