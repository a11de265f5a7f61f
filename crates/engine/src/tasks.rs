//! The work that a worker has in hand, under its three schedules. Nothing here can change what is shared.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::budget::Budget;
use crate::catch_up::CatchUps;
use crate::first_sync::FirstSync;
use crate::ids::{PlanId, ReadId, RequestId, SubscriptionId};
use crate::interface::{ReadFailure, Reason};
use crate::operator::State;
use crate::patience::{gives_way, is_hopeless, is_patient, live_patience};
use crate::pipelines::Pipelines;
use crate::reads::Answer;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::tuning::Tuning;
use crate::window::first_rows::list_page;
use crate::worker::Worker;

pub struct Tasks {
    pub pipelines: Pipelines,
    pub catch_ups: CatchUps,
    first_syncs: BTreeMap<RequestId, FirstSync>,
}

impl Tasks {
    pub fn new(tuning: Arc<Tuning>) -> Tasks {
        Tasks {
            pipelines: Pipelines::default(),
            catch_ups: CatchUps::new(tuning),
            first_syncs: BTreeMap::new(),
        }
    }

    pub fn add_first_sync(&mut self, worker: &mut Worker, request: RequestId, first_sync: FirstSync) {
        worker.scheduler.wake(first_sync.task());
        self.first_syncs.insert(request, first_sync);
    }

    pub fn run(&mut self, shared: &Shared, worker: &mut Worker, task: Task, budget: &mut Budget) {
        match (task.job, self.pipelines.get_mut(task.plan)) {
            (Job::Deliver { subscription, scale }, Some(it)) => {
                it.deliveries.run(shared, worker, subscription, scale, budget)
            }
            (Job::Locate, Some(pipeline)) => pipeline.locate(shared, worker, budget),
            (Job::Move(id), Some(pipeline)) => pipeline.run_move(shared, worker, id, budget),
            (Job::Deliver { .. } | Job::Locate | Job::Move(_), None) => {}
            (Job::Page(_), _) => match worker.reads.take(task) {
                Some(Answer { page, .. }) => {
                    budget.charge(4 * page.items.len());
                    worker.end_page(task, Some(page)).into_iter().for_each(|it| worker.scheduler.wake(it));
                }
                None => list_page(shared, worker, task, budget)
                    .unwrap_or_else(|reason| self.fail(shared, worker, task, reason, false)),
            },
            (Job::FormCohorts, _) => self.catch_ups.form_cohorts(shared, worker),
            (Job::CatchUp(id), _) => self.catch_ups.run(shared, worker, &mut self.pipelines, id, budget),
            (Job::FirstSync(request), _) => {
                let Some(first_sync) = self.first_syncs.get_mut(&request) else { return };
                match first_sync.run(shared, worker, &mut self.pipelines, budget) {
                    Ok(false) => {}
                    Ok(true) => drop(self.first_syncs.remove(&request)),
                    Err(reason) => self.fail(shared, worker, task, reason, false),
                }
            }
            (Job::Load(_), _) => unreachable!("the writer runs loads"),
        }
    }

    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        self.pipelines.tick(shared, worker);
        self.catch_ups.tick(shared, worker);
        worker.windows.tick(shared.tick);
    }

    /// Forgets a subscription that has ended.
    pub fn forget(&mut self, worker: &mut Worker, plan: PlanId, id: SubscriptionId) {
        self.pipelines.get_mut(plan).into_iter().for_each(|pipeline| pipeline.deliveries.forget(worker, id));
        State::take_live(worker, id);
    }

    /// Ends all the work for a plan whose last subscription has ended.
    pub fn close(&mut self, shared: &Shared, worker: &mut Worker, plan: PlanId) {
        self.pipelines.close(worker, plan);
        self.catch_ups.close(worker, plan);
        worker.windows.close(plan);
        for task in worker.windows.pages.reads_of(plan) {
            worker.end_page(task, None);
        }
        let first_syncs = self.first_syncs.values().map(FirstSync::task).filter(|task| task.plan == plan);
        for task in Vec::from_iter(first_syncs) {
            self.fail(shared, worker, task, Reason::Ended, false);
        }
    }

    /// Retries a read, other than a load's, for as long as somebody has the patience to wait for it.
    pub fn read_failed(&mut self, shared: &Shared, worker: &mut Worker, id: ReadId, failure: ReadFailure) {
        let task = worker.reads.get(id).expect("the read is under way").task;
        let page = if let Job::Page(page) = task.job { Some(page) } else { None };
        let waiters = page.and_then(|page| worker.windows.pages.get_mut(page));
        let waiters = waiters.map_or(vec![task], |read| read.waiters.clone());
        if failure == ReadFailure::Locked {
            self.meet_lock(shared, worker, task, &waiters);
            if !worker.reads.is_reading(task) {
                return;
            }
        }
        if is_hopeless(task, waiters[0], failure) {
            return self.fail(shared, worker, task, Reason::ReadFailed, true);
        }
        let (patient, _) = self.end_impatient(shared, worker, waiters, id, failure);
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
    fn meet_lock(&mut self, shared: &Shared, worker: &mut Worker, task: Task, waiters: &[Task]) {
        if let (Job::Move(id), Some(pipeline)) = (task.job, self.pipelines.get_mut(task.plan)) {
            pipeline.meet_lock(shared, worker, id);
        }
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
        waiters: Vec<Task>,
        read: ReadId,
        failure: ReadFailure,
    ) -> (Vec<Task>, Vec<Task>) {
        let waited = worker.now - worker.reads.get(read).expect("the read is under way").began;
        let is_patient = |it: &Task| is_patient(shared, worker, &self.catch_ups, *it, (failure, waited));
        let (patient, impatient): (Vec<_>, Vec<_>) = waiters.into_iter().partition(is_patient);
        let giving_way = Vec::from_iter(impatient.iter().map(|it| gives_way(&self.catch_ups, *it, failure)));
        let live_patience = live_patience(shared, worker);
        for (waiter, giving_way) in impatient.iter().zip(giving_way) {
            match giving_way {
                Some(cohort) => self.catch_ups.give_way(worker, cohort, live_patience),
                None => self.fail(shared, worker, *waiter, Reason::ReadFailed, false),
            }
        }
        (patient, impatient)
    }

    /// Ends a task that cannot go on. `is_particular` says that the failure may be due to one client's query or
    /// offset, so that others who share the task must try again without that client.
    pub fn fail(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        task: Task,
        reason: Reason,
        is_particular: bool,
    ) {
        match (task.job, self.pipelines.get_mut(task.plan)) {
            (Job::Locate, Some(pipeline)) => pipeline.abandon_unlocated(shared, worker, "read_failed"),
            (Job::Move(id), Some(pipeline)) => pipeline.abandon_move(shared, worker, id, "read_failed"),
            (Job::Deliver { subscription, .. }, Some(it)) => {
                it.deliveries.fall_behind(worker, subscription, "read_failed")
            }
            (Job::Deliver { .. } | Job::Locate | Job::Move(_) | Job::FormCohorts, _) => {}
            (Job::Page(_), _) => {
                for waiter in worker.end_page(task, None) {
                    self.fail(shared, worker, waiter, reason, is_particular);
                }
            }
            (Job::CatchUp(id), _) => self.catch_ups.fail(worker, id, reason, is_particular),
            (Job::FirstSync(request), _) => {
                worker.cancel_read(task);
                self.first_syncs.remove(&request).into_iter().for_each(|_| worker.refuse(request, reason));
            }
            (Job::Load(_), _) => unreachable!("the writer ends loads"),
        }
    }
}
