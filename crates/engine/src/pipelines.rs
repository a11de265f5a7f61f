//! Live delivery for all plans: each batch goes to the pipelines that it concerns.

use std::collections::{BTreeMap, BTreeSet};

use sv_model::KeyedBatch;

use crate::budget::Budget;
use crate::ids::{PlanId, ReadId};
use crate::interface::ReadFailure;
use crate::large_transactions::LargeTransactions;
use crate::live::{Live, Pipeline};
use crate::meter::Meter;
use crate::patience::{is_hopeless, is_live_patient};
use crate::reads::Read;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::usage::Part;
use crate::worker::Worker;
use crate::writer::Changed;

#[derive(Default)]
pub struct Pipelines {
    by_plan: BTreeMap<PlanId, Pipeline>,
    /// At least those that have [work of their own](Pipeline::is_busy). A batch costs nothing for the others.
    busy: BTreeSet<PlanId>,
    meter: Meter,
    large: LargeTransactions,
}

impl Pipelines {
    /// Whatever several plans hold is counted once. Those that keep batches all keep the latest.
    pub fn bytes(&self, live: &Live) -> usize {
        let busy = self.busy.iter().map(|plan| &self.by_plan[plan]);
        self.meter.bytes_of_all_plans()
            + busy.clone().map(Pipeline::batch_bytes).max().unwrap_or(0)
            + busy.map(Pipeline::move_bytes).sum::<usize>()
            + live.routed_bytes()
    }

    /// The bound on [`Pipelines::bytes`] just now, for all of a node's engines together.
    pub fn limit(&self, shared: &Shared) -> usize {
        self.large.limit(shared.tuning.limits.buffer_bytes)
    }

    pub fn of(&mut self, plan: PlanId) -> &mut Pipeline {
        self.busy.insert(plan);
        self.by_plan.entry(plan).or_insert_with(|| Pipeline::new(plan, self.meter.for_plan()))
    }

    pub fn close(&mut self, worker: &mut Worker, live: &mut Live, plan: PlanId) {
        self.by_plan.remove(&plan).into_iter().for_each(|pipeline| pipeline.close(worker, live));
        self.busy.remove(&plan);
        live.close(plan);
    }

    /// Takes in a batch that the writer has just applied.
    pub fn follow(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        batch: &KeyedBatch,
        mut changed: BTreeMap<PlanId, Changed>,
    ) {
        worker.counters.split_transactions +=
            u64::from(!batch.to.is_whole() && batch.from.position != batch.to.position);
        self.large.follow(batch, worker.now, shared.tuning.limits.buffer_bytes);
        for plan in self.busy.iter().filter(|plan| self.by_plan[plan].is_waiting()) {
            changed.entry(*plan).or_default();
        }
        for (plan, Changed { rows, views }) in changed {
            self.of(plan).follow(shared, worker, live, batch, (rows, views));
        }
        self.busy.retain(|plan| self.by_plan[plan].is_busy());
        self.fit_in_memory(shared, worker, live);
        if shared.mark.is_whole() {
            worker.parked.drain(..).for_each(|task| worker.scheduler.wake(task));
        }
    }

    /// Gives up on work that has waited for a lease, before the views lose the history that it needs.
    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live) {
        live.busy_plans().into_iter().for_each(|plan| _ = self.of(plan));
        self.by_plan.retain(|plan, pipeline| {
            pipeline.abandon_before(shared, worker, live, shared.horizon.position, "too_slow");
            pipeline.look_for_stalls(shared, worker);
            live.tick(shared, worker, *plan);
            !pipeline.is_idle(live)
        });
        self.busy.retain(|plan| self.by_plan.get(plan).is_some_and(Pipeline::is_busy));
        self.large.tick(worker.now, &shared.tuning.large_transaction_room);
        self.fit_in_memory(shared, worker, live);
    }

    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        task: Task,
        budget: &mut Budget,
    ) {
        match (task.job, self.by_plan.get_mut(&task.plan)) {
            (_, None) => {}
            (Job::Locate, Some(pipeline)) => pipeline.locate(shared, worker, live, budget),
            (Job::Move(id), Some(pipeline)) => pipeline.run_move(shared, worker, live, id, budget),
            _ => unreachable!("it is not a pipeline's task"),
        }
    }

    /// Retries a move's read for as long as live delivery has the patience.
    pub fn read_failed(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        read: ReadId,
        failure: ReadFailure,
    ) {
        let &Read { task, .. } = worker.reads.get(read).expect("the read is under way");
        if let (Job::Move(id), ReadFailure::Locked) = (task.job, failure) {
            self.of(task.plan).meet_lock(shared, worker, live, id);
        }
        if !worker.reads.is_reading(task) {
            return;
        }
        let waited = worker.reads.note_failure(read, failure, worker.now);
        match !is_hopeless(task, task, failure) && is_live_patient(shared, failure, waited) {
            true => worker.effects.push(worker.reads.retry(read, &shared.tuning)),
            false => self.fail(shared, worker, live, task),
        }
    }

    /// Gives up on a task whose read cannot be had.
    pub fn fail(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live, task: Task) {
        match (task.job, self.by_plan.get_mut(&task.plan)) {
            (_, None) => {}
            (Job::Locate, Some(pipeline)) => pipeline.abandon_unlocated(shared, worker, live, "read_failed"),
            (Job::Move(id), Some(pipeline)) => pipeline.abandon_move(shared, worker, live, id, "read_failed"),
            _ => unreachable!("it is not a pipeline's task"),
        }
    }

    fn fit_in_memory(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live) {
        while self.bytes(live) > shared.views.others.leaves(Part::Buffer, self.limit(shared)) {
            self.by_plan
                .values_mut()
                .max_by_key(|pipeline| pipeline.bytes(live))
                .expect("one has bytes")
                .shed(shared, worker, live);
        }
    }
}
