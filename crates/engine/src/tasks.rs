//! The work that is in hand for particular subscriptions, under the three schedules. Nothing here can change what is shared.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::budget::Budget;
use crate::catch_up::CatchUps;
use crate::first_sync::FirstSync;
use crate::ids::{PlanId, ReadId, RequestId};
use crate::interface::{ReadFailure, Reason};
use crate::live::Live;
use crate::patience::{gives_way, is_hopeless, is_patient, live_patience};
use crate::reads::{Answer, Read};
use crate::related::Followers;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::tuning::Tuning;
use crate::usage::Part;
use crate::window::first_rows::list_page;
use crate::worker::Worker;

pub struct Tasks {
    pub catch_ups: CatchUps,
    first_syncs: BTreeMap<RequestId, FirstSync>,
    pub related: Followers,
}

impl Tasks {
    pub fn new(tuning: Arc<Tuning>) -> Tasks {
        Tasks {
            catch_ups: CatchUps::new(tuning),
            first_syncs: BTreeMap::new(),
            related: Followers::default(),
        }
    }

    pub fn add_first_sync(&mut self, worker: &mut Worker, request: RequestId, first_sync: FirstSync) {
        worker.scheduler.wake(first_sync.task());
        self.first_syncs.insert(request, first_sync);
    }

    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        task: Task,
        budget: &mut Budget,
    ) {
        match task.job {
            Job::Deliver { subscription, scale } => {
                live.deliver(shared, worker, (task.plan, subscription, scale), budget)
            }
            Job::Page(_) => match worker.reads.take(task) {
                Some(Answer { page, .. }) => {
                    budget.charge(4 * page.items.len());
                    worker.end_page(task, Some(page)).into_iter().for_each(|it| worker.scheduler.wake(it));
                }
                None => list_page(shared, worker, task, budget)
                    .unwrap_or_else(|reason| self.fail(worker, live, task, reason, false)),
            },
            Job::Related(id, _) => self.related.run(shared, (worker, live), id, budget),
            Job::FormCohorts => self.catch_ups.form_cohorts(shared, worker),
            Job::CatchUp(id) => self.catch_ups.run(shared, worker, live, id, budget),
            Job::FirstSync { request, .. } => {
                let Some(first_sync) = self.first_syncs.get_mut(&request) else { return };
                match first_sync.run(shared, worker, live, budget) {
                    Ok(false) => {}
                    Ok(true) => drop(self.first_syncs.remove(&request)),
                    Err(reason) => self.fail(worker, live, task, reason, false),
                }
            }
            Job::Load(_) | Job::Locate | Job::Move(_) => unreachable!("it is a load's or a pipeline's task"),
        }
    }

    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        self.catch_ups.tick(shared, worker);
        worker
            .windows
            .tick(shared.tick, shared.views.others.leaves(Part::Windows, shared.tuning.limits.window_bytes));
    }

    /// Ends all the work for a plan whose last subscription has ended.
    pub fn close(&mut self, worker: &mut Worker, live: &mut Live, plan: PlanId) {
        self.catch_ups.close(worker, plan);
        self.related.close(worker, live, plan);
        worker.windows.close(plan);
        for task in worker.windows.pages.reads_of(plan) {
            worker.end_page(task, None);
        }
        let first_syncs = self.first_syncs.values().map(FirstSync::task).filter(|task| task.plan == plan);
        for task in Vec::from_iter(first_syncs) {
            self.fail(worker, live, task, Reason::Ended, false);
        }
    }

    /// Retries a read, other than a load's, for as long as somebody has the patience to wait for it.
    pub fn read_failed(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        id: ReadId,
        failure: ReadFailure,
    ) {
        let &Read { task, began, .. } = worker.reads.get(id).expect("the read is under way");
        let page = if let Job::Page(page) = task.job { Some(page) } else { None };
        let waiters = page.and_then(|page| worker.windows.pages.get_mut(page));
        let waiters = waiters.map_or(vec![task], |read| read.waiters.clone());
        if failure == ReadFailure::Locked {
            self.meet_lock(worker, &waiters);
            if !worker.reads.is_reading(task) {
                return;
            }
        }
        if let (Job::CatchUp(cohort), ReadFailure::Invalid) = (task.job, failure)
            && self.catch_ups.go_round_refusal(worker, cohort)
        {
            return;
        } else if is_hopeless(task, waiters[0], failure) {
            return self.fail(worker, live, task, Reason::ReadFailed, true);
        }
        let (patient, _) = self.end_impatient(shared, worker, live, waiters, (failure, worker.now - began));
        if !patient.is_empty() {
            worker.effects.push(worker.reads.retry(id, &shared.tuning));
        }
        match page {
            Some(_) if patient.is_empty() => _ = worker.end_page(task, None),
            Some(page) => worker.windows.pages.get_mut(page).expect("it is being read").waiters = patient,
            None => {}
        }
    }

    /// Keeps a read that has met a locked table from holding up those who need nothing from it. That may cancel the read.
    fn meet_lock(&mut self, worker: &mut Worker, waiters: &[Task]) {
        for waiter in waiters {
            if let Job::CatchUp(id) = waiter.job {
                self.catch_ups.divide(worker, id);
            }
        }
    }

    /// Ends those who have waited long enough for a read that has failed. Returns the others, and then those.
    pub fn end_impatient(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        waiters: Vec<Task>,
        (failure, waited): (ReadFailure, Duration),
    ) -> (Vec<Task>, Vec<Task>) {
        let is_patient = |it: &Task| is_patient(shared, worker, &self.catch_ups, *it, (failure, waited));
        let (patient, impatient): (Vec<_>, Vec<_>) = waiters.into_iter().partition(is_patient);
        let giving_way = Vec::from_iter(impatient.iter().map(|it| gives_way(&self.catch_ups, *it, failure)));
        let live_patience = live_patience(shared, worker);
        for (waiter, giving_way) in impatient.iter().zip(giving_way) {
            match giving_way {
                Some(cohort) => self.catch_ups.give_way(worker, cohort, live_patience),
                None => self.fail(worker, live, *waiter, Reason::ReadFailed, false),
            }
        }
        (patient, impatient)
    }

    /// Ends a task that cannot go on. `is_particular` says that the failure may be due to one client's query or
    /// offset, so that others who share the task must try again without that client.
    pub fn fail(
        &mut self,
        worker: &mut Worker,
        live: &mut Live,
        task: Task,
        reason: Reason,
        is_particular: bool,
    ) {
        match task.job {
            Job::Deliver { subscription, .. } => live.fall_behind(worker, subscription, "read_failed"),
            Job::Related(id, _) => self.related.retry_or_fail(worker, live, id, reason),
            Job::FormCohorts => {}
            Job::Page(_) => {
                for waiter in worker.end_page(task, None) {
                    self.fail(worker, live, waiter, reason, is_particular);
                }
            }
            Job::CatchUp(id) => self.catch_ups.fail(worker, id, reason, is_particular),
            Job::FirstSync { request, .. } => {
                worker.cancel_read(task);
                self.first_syncs.remove(&request).into_iter().for_each(|_| worker.refuse(request, reason));
            }
            Job::Load(_) | Job::Locate | Job::Move(_) => unreachable!("it is a load's or a pipeline's task"),
        }
    }
}
