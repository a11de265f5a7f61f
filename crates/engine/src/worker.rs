//! The part of the engine's state that belongs to subscriptions, and that live delivery, catch-up and first syncs all
//! work on. They are given it mutably, beside a [`Shared`] that they can only read.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Page, Position, Priority, Want};

use crate::budget::Budget;
use crate::ids::{Map, PlanId, ReadId, RequestId, Set, SubscriptionId};
use crate::interface::{Counters, Effect, Ending, ReadRequest, Reason};
use crate::loads::Asker;
use crate::margins::Windows;
use crate::probe::Reader;
use crate::reach::{Reach, ViewKey};
use crate::reads::{PageSummary, Reads};
use crate::requests::{Leaving, Request};
use crate::scan::Scan;
use crate::scheduler::{Job, Lane, Scheduler, Task};
use crate::shared::Shared;
use crate::subscriptions::{Subscription, Subscriptions, identity, plan_ending};
use crate::tuning::Tuning;
use crate::views::Hold;

pub struct Worker {
    /// The time that came with the current input.
    pub now: Duration,
    pub subscriptions: Subscriptions,
    pub windows: Windows,
    pub reads: Reads,
    pub scheduler: Scheduler,
    /// Tasks that can go on only when the rest of a large transaction has arrived.
    pub parked: Vec<Task>,
    /// The pages of catch-up that nobody wants any more.
    pub abandoned: Set<RequestId>,
    pub counters: Counters,
    /// What the writer has yet to do for it.
    pub requests: Vec<Request>,
    /// Views that subscriptions have gone live without. Their plans' pipelines have yet to be told to hydrate them.
    pub to_hydrate: Vec<(PlanId, Vec<ViewKey>)>,
    /// What the current step will return.
    pub effects: Vec<Effect>,
}

impl Worker {
    pub fn new(tuning: Arc<Tuning>) -> Worker {
        let (now, subscriptions, parked, counters, requests, to_hydrate, effects) = Default::default();
        let (windows, reads, scheduler) = (Windows::new(tuning), Reads::default(), Scheduler::new());
        Worker {
            now,
            subscriptions,
            windows,
            reads,
            scheduler,
            parked,
            abandoned: Set::default(),
            counters,
            requests,
            to_hydrate,
            effects,
        }
    }

    /// Charges a lane for its turn, of which `budget` is what is left.
    pub fn end_turn(&mut self, Shared { tuning, plans, .. }: &Shared, lane: Lane, budget: &Budget) {
        let work = budget.used_of(tuning.turn.get());
        tuning.turn.count(budget.is_spent());
        self.counters.work += work as u64;
        self.scheduler.end_turn(lane, work, |plan| plans.subscriptions_of(plan));
    }

    pub fn reader<'a>(&'a self, shared: &'a Shared, id: SubscriptionId) -> Option<Reader<'a>> {
        let subscription = self.subscriptions.get(id)?;
        Some(Reader {
            views: &shared.views,
            plan: shared.plans.get(subscription.plan),
            params: &subscription.params,
        })
    }

    /// Parks the task if the log is inside a transaction, and says whether it did.
    pub fn park_until_commit(&mut self, shared: &Shared, task: Task) -> bool {
        if !shared.mark.is_whole() {
            self.parked.push(task);
        }
        !shared.mark.is_whole()
    }

    /// Holds the history of the views that were reached, for a lease from the current tick.
    pub fn hold(&mut self, shared: &Shared, reach: &Reach) {
        let hold = Hold { position: reach.span.after, tick: shared.tick };
        let needs_it = |id: &_| shared.views.get(*id).is_some_and(|view| view.needs(hold));
        let views = Vec::from_iter(reach.views().map(|(_, id)| id).filter(needs_it));
        if !views.is_empty() {
            self.requests.push(Request::Hold(views, hold));
        }
    }

    /// Renews the holds that a task took at a tick, once they are half a lease old. A task calls this whenever it goes
    /// on, so a lease limits only its silences. Returns false if the holds have expired, and the task must begin again.
    pub fn renew(&mut self, shared: &Shared, reach: &Reach, held_at: &mut u64) -> bool {
        let Shared { views, horizon, tick, .. } = shared;
        let is_whole = |(_, id)| views.get(id).is_some_and(|view| view.is_hydrated_at(reach.span.after));
        let is_due = *held_at < horizon.tick.midpoint(tick + 1);
        // Holds that have expired are as good as new if no view has been trimmed or dropped meanwhile.
        if is_due && !shared.is_history_full() && (*held_at >= horizon.tick || reach.views().all(is_whole)) {
            self.hold(shared, reach);
            *held_at = *tick;
        }
        self.counters.holds_expired += u64::from(*held_at < horizon.tick);
        *held_at >= horizon.tick
    }

    /// Has the views that the walk found missing hydrated. The asker's task is woken when that has ended.
    pub fn load(&mut self, asker: Asker, reach: Reach) {
        self.requests.push(Request::Load { asker, views: reach.missing, from: reach.span.after });
    }

    /// Makes a task wait for no load. It is woken at once if it is to ask again.
    pub fn leave_loads(&mut self, task: Task, leaving: Leaving) {
        if !matches!(leaving, Leaving::ForGood) {
            self.scheduler.wake(task);
        }
        self.requests.push(Request::Leave(task, leaving));
    }

    /// Asks the store for a page. The task is woken when it has come.
    pub fn read(&mut self, task: Task, request: ReadRequest) {
        self.effects.push(self.reads.start(task, request, self.now));
    }

    /// Asks for a scan's next page of the outer table. Returns false if the scan is finished.
    pub fn read_next(&mut self, shared: &Shared, asker: Asker, scan: &Scan) -> bool {
        self.read_next_with(shared, asker, scan, None)
    }

    pub fn read_next_with(
        &mut self,
        shared: &Shared,
        asker: Asker,
        scan: &Scan,
        filter: Option<Arc<sv_query::Filter>>,
    ) -> bool {
        let Asker { task, priority, subscription } = asker;
        let Some((groups, after)) = scan.next_read() else { return false };
        self.requests.push(Request::Watch(groups.clone()));
        let (want, limit_bytes) = (scan.want(), scan.page_bytes(&shared.tuning));
        self.read(
            task,
            ReadRequest { groups, want, after, limit_bytes, priority, asker: subscription, filter },
        );
        true
    }

    pub fn cancel_read(&mut self, task: Task) {
        self.effects.extend(self.reads.cancel(task));
    }

    /// Keeps the store's answer for its task, and tells the writer what it shows about the groups.
    pub fn take_page(&mut self, id: ReadId, page: Page) {
        let Some(request) = self.reads.get(id).map(|read| &read.request) else { return };
        let shows_whole_groups = match &request.want {
            Want::Rows { .. } => true,
            Want::Ordered { range, .. } => range.is_unbounded() && page.more.is_none(),
            Want::Changes { .. } => request.after.is_none(),
        };
        if shows_whole_groups {
            let summary = PageSummary::of(&request.groups, &page);
            self.requests.push(Request::Learn(Box::new((request.clone(), summary))));
        }
        self.scheduler.wake(self.reads.answer(id, page));
    }

    /// Ends the read of a page for windows, and returns the tasks that were waiting for it. Unless the store has
    /// answered, they will wait for ever.
    pub fn end_page(&mut self, task: Task, answer: Option<Page>) -> Vec<Task> {
        let Job::Page(id) = task.job else { panic!("it is not the task of a page") };
        self.cancel_read(task);
        self.windows.pages.end(id, answer, &self.windows.meter)
    }

    pub fn refuse(&mut self, request: RequestId, reason: Reason) {
        self.effects.push(Effect::Refused { request, reason });
    }

    /// The subscriptions that the change from the catalog `before` to the present one has made wrong.
    pub fn ended_by_migration(&self, shared: &Shared, before: &Catalog) -> Vec<(SubscriptionId, Ending)> {
        let Shared { epoch, catalog, mark, plans, .. } = shared;
        let endings: Map<_, _> = plans
            .iter()
            .filter_map(|(id, it)| Some((id, plan_ending(&it.plan, before, catalog, mark.position)?)))
            .collect();
        let has_deletions = catalog.tables.values().any(|table| {
            before.tables.get(&table.id).is_some_and(|before| before.deleted_shapes != table.deleted_shapes)
        });
        if endings.is_empty() && !has_deletions {
            return Vec::new();
        }
        let ending = |it: &Subscription| {
            let is_deleted =
                || identity(*epoch, catalog, it.identity.query, &plans.get(it.plan).plan) != it.identity;
            endings.get(&it.plan).copied().or_else(|| is_deleted().then_some(Ending::ShapeDeleted))
        };
        self.subscriptions.iter().filter_map(|(id, it)| Some((id, ending(it)?))).collect()
    }

    /// Only a client that has been live on this node, and lately, reads as urgently as a move does.
    pub fn priority_of(&self, shared: &Shared, id: SubscriptionId, from: Position) -> Priority {
        let began = self.subscriptions.get(id).map(|subscription| subscription.began).unwrap_or_default();
        if from < began.max(shared.horizon.position) { Priority::Resume } else { Priority::Move }
    }

    /// Whether live delivery has given a subscription up so lately that its clients may still be catching up.
    pub fn was_live(&self, shared: &Shared, id: SubscriptionId) -> bool {
        self.fell_behind_within(id, shared.tuning.limits.live_patience())
    }

    pub fn fell_behind_within(&self, id: SubscriptionId, time: Duration) -> bool {
        let fell_behind = self.subscriptions.get(id).and_then(|subscription| subscription.fell_behind);
        fell_behind.is_some_and(|then| self.now - then < time)
    }
}
