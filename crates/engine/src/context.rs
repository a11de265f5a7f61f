//! The state that live delivery, catch-up and first syncs all work on.

use std::time::Duration;

use sv_model::{Page, Position, Priority};

use crate::ids::{LoadId, PlanId, RequestId, SubscriptionId};
use crate::interface::{Effect, Limits, ReadRequest, Reason};
use crate::loads::Asker;
use crate::probe::Reader;
use crate::reach::Reach;
use crate::routing::Router;
use crate::scan::Scan;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::views::Hold;
use crate::worker::Worker;

/// A first sync or a catch-up whose holds have expired this many times is refused.
pub const ATTEMPTS: usize = 3;
/// The clients of a live subscription stay for this many leases while the store is away.
pub const LIVE_PATIENCE: u32 = 3;

pub struct Context {
    pub shared: Shared,
    pub worker: Worker,
}

impl Context {
    pub fn new(limits: Limits) -> Context {
        Context { shared: Shared::new(limits), worker: Worker::new(&limits) }
    }

    pub fn frontier(&self) -> Position {
        self.shared.mark.frontier()
    }

    pub fn router(&self, plan: PlanId) -> Router<'_> {
        self.shared.plans.router(&self.shared.views, plan)
    }

    pub fn reader(&self, id: SubscriptionId) -> Option<Reader<'_>> {
        let subscription = self.worker.subscriptions.get(id)?;
        Some(Reader {
            views: &self.shared.views,
            plan: self.shared.plans.get(subscription.plan),
            params: &subscription.params,
        })
    }

    /// Parks the task if the log is inside a transaction, and says whether it did.
    pub fn park_until_commit(&mut self, task: Task) -> bool {
        if !self.shared.mark.is_whole() {
            self.worker.parked.push(task);
        }
        !self.shared.mark.is_whole()
    }

    /// Holds the history of the views that were reached, for a lease from the current tick.
    pub fn hold(&mut self, reach: &Reach) {
        let hold = Hold { position: reach.span.after, tick: self.shared.tick };
        reach.views().for_each(|(_, id)| self.shared.views.hold(id, hold));
    }

    /// Whether the views' history is over its bound in bytes.
    pub fn is_history_full(&self) -> bool {
        self.shared.views.history_bytes() > self.shared.limits.view_bytes / 4
    }

    /// Renews the holds that a task took at a tick, once they are half a lease old. A task calls this whenever it goes
    /// on, so a lease limits only its silences. Returns false if the holds have expired, and the task must begin again.
    pub fn renew(&mut self, reach: &Reach, held_at: &mut u64) -> bool {
        let is_whole =
            |(_, id)| self.shared.views.get(id).is_some_and(|view| view.is_hydrated_at(reach.span.after));
        let is_due = *held_at < self.shared.horizon.tick.midpoint(self.shared.tick + 1);
        // Holds that have expired are as good as new if no view has been trimmed or dropped meanwhile.
        if is_due
            && !self.is_history_full()
            && (*held_at >= self.shared.horizon.tick || reach.views().all(is_whole))
        {
            self.hold(reach);
            *held_at = self.shared.tick;
        }
        self.worker.counters.holds_expired += u64::from(*held_at < self.shared.horizon.tick);
        *held_at >= self.shared.horizon.tick
    }

    /// Starts to hydrate the views that the walk found missing. The asker's task is woken when that has ended.
    pub fn load(&mut self, asker: Asker, reach: Reach) {
        assert!(self.shared.mark.is_whole(), "views begin between transactions");
        let (plan, from) = (self.shared.plans.get(asker.task.plan), reach.span.after);
        let (begun, hastened) = self.shared.loads.start(
            &mut self.shared.views,
            plan,
            reach.missing,
            (asker, from),
            &self.shared.limits,
        );
        begun.into_iter().for_each(|(task, request)| self.read(task, request));
        for task in hastened {
            if let Some(request) = self.worker.reads.of(task).map(|read| read.request.clone()) {
                self.cancel_read(task);
                self.read(task, ReadRequest { priority: Priority::Move, ..request });
            }
        }
    }

    pub fn end_load(&mut self, task: Task, id: LoadId, is_complete: bool) {
        self.cancel_read(task);
        let Context { shared: Shared { loads, views, .. }, worker: Worker { scheduler, .. } } = self;
        loads.end(views, id, is_complete).into_iter().for_each(|waiter| scheduler.wake(waiter));
    }

    /// Makes a task wait for no load, and ends the loads that are then trying a locked table for nobody.
    pub fn leave_loads(&mut self, task: Task) {
        for (task, id) in self.shared.loads.leave(task) {
            self.end_load(task, id, false);
        }
    }

    /// Asks the store for a page. The task is woken when it has come.
    pub fn read(&mut self, task: Task, request: ReadRequest) {
        self.worker.effects.push(self.worker.reads.start(task, request, self.worker.now));
    }

    /// Asks for a scan's next page of the outer table. Returns false if the scan is finished.
    pub fn read_next(&mut self, Asker { task, priority, subscription }: Asker, scan: &Scan) -> bool {
        let Some((groups, after)) = scan.next_read() else { return false };
        self.shared.empty.watch(&self.shared.catalog, &groups, self.shared.mark.position);
        let (want, limit_bytes) = (scan.want(), scan.page_bytes(self.shared.limits.page_bytes));
        self.read(task, ReadRequest { groups, want, after, limit_bytes, priority, asker: subscription });
        true
    }

    pub fn cancel_read(&mut self, task: Task) {
        self.worker.effects.extend(self.worker.reads.cancel(task));
    }

    /// Ends the read of a page for windows, and returns the tasks that were waiting for it. Unless the store has
    /// answered, they will wait for ever.
    pub fn end_page(&mut self, task: Task, answer: Option<Page>) -> Vec<Task> {
        let Job::Page(id) = task.job else { panic!("it is not the task of a page") };
        self.cancel_read(task);
        self.worker.windows.pages.end(id, answer, &self.worker.windows.meter)
    }

    pub fn refuse(&mut self, request: RequestId, reason: Reason) {
        self.worker.effects.push(Effect::Refused { request, reason });
    }

    /// Only a client that has been live on this node, and lately, reads as urgently as a move does.
    pub fn priority_of(&self, id: SubscriptionId, from: Position) -> Priority {
        let began =
            self.worker.subscriptions.get(id).map(|subscription| subscription.began).unwrap_or_default();
        if from < began.max(self.shared.horizon.position) { Priority::Resume } else { Priority::Move }
    }

    /// Whether live delivery has given a subscription up so lately that its clients may still be catching up.
    pub fn was_live(&self, id: SubscriptionId) -> bool {
        self.fell_behind_within(id, LIVE_PATIENCE * self.shared.limits.lease)
    }

    pub fn fell_behind_within(&self, id: SubscriptionId, time: Duration) -> bool {
        let fell_behind = self.worker.subscriptions.get(id).and_then(|subscription| subscription.fell_behind);
        fell_behind.is_some_and(|then| self.worker.now - then < time)
    }
}
