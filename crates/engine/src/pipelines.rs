//! The writer's half of live delivery, for all plans: each batch goes to the pipelines that it concerns.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::Batch;

use crate::budget::Budget;
use crate::ids::{PlanId, ReadId};
use crate::interface::ReadFailure;
use crate::large_transactions::LargeTransactions;
use crate::live::{Pipeline, Workers};
use crate::meter::Meter;
use crate::patience::{is_hopeless, is_live_patient};
use crate::reads::Read;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::threads::run_each;
use crate::writer::Changed;

#[derive(Default)]
pub struct Pipelines {
    by_plan: BTreeMap<PlanId, Pipeline>,
    meter: Meter,
    large: LargeTransactions,
}

impl Pipelines {
    /// Whatever several plans hold is counted once. Those that keep batches all keep the latest.
    pub fn bytes(&self, workers: &Workers) -> usize {
        self.meter.bytes_of_all_plans()
            + self.by_plan.values().map(Pipeline::batch_bytes).max().unwrap_or(0)
            + self.by_plan.values().map(|it| it.unshared_bytes(workers)).sum::<usize>()
    }

    /// The bound on [`Pipelines::bytes`] just now.
    pub fn limit(&self, shared: &Shared) -> usize {
        self.large.limit(shared.tuning.limits.buffer_bytes)
    }

    pub fn of(&mut self, plan: PlanId) -> &mut Pipeline {
        self.by_plan.entry(plan).or_insert_with(|| Pipeline::new(plan, self.meter.for_plan()))
    }

    pub fn close(&mut self, workers: &mut Workers, plan: PlanId) {
        self.by_plan.remove(&plan).into_iter().for_each(|pipeline| pipeline.close(workers));
        workers.close(plan);
    }

    /// Takes in a batch that the writer has just applied.
    pub fn follow(
        &mut self,
        shared: &Shared,
        workers: &mut Workers,
        batch: &Arc<Batch>,
        mut changed: BTreeMap<PlanId, Changed>,
    ) {
        workers.writer.counters.split_transactions +=
            u64::from(!batch.to.is_whole() && batch.from.position != batch.to.position);
        self.large.follow(batch, workers.writer.now, shared.tuning.limits.buffer_bytes);
        for (plan, _) in self.by_plan.iter().filter(|(_, pipeline)| pipeline.is_waiting()) {
            changed.entry(*plan).or_default();
        }
        if shared.tuning.is_worth_threads(changed.values().map(|it| it.rows.len()).sum()) {
            self.follow_together(shared, workers, batch, changed);
        } else {
            for (plan, Changed { rows, views }) in changed {
                let pipeline = self.of(plan);
                let arrival = pipeline.route(shared, batch, rows, views);
                pipeline.follow(shared, workers, batch, arrival);
            }
        }
        self.fit_in_memory(shared, workers);
        if shared.mark.is_whole() {
            for worker in workers.iter_mut() {
                worker.parked.drain(..).for_each(|task| worker.scheduler.wake(task));
            }
        }
    }

    /// Routes the plans' rows side by side. Routing reads only what is shared, so each finds what it would alone.
    fn follow_together(
        &mut self,
        shared: &Shared,
        workers: &mut Workers,
        batch: &Arc<Batch>,
        mut changed: BTreeMap<PlanId, Changed>,
    ) {
        changed.keys().for_each(|plan| _ = self.of(*plan));
        let mut arrivals = Vec::from_iter(changed.keys().map(|_| None));
        let each = self.by_plan.iter_mut().filter_map(|(plan, it)| Some((*plan, it, changed.remove(plan)?)));
        run_each(&*workers.threads, each.zip(&mut arrivals), |((plan, pipeline, changed), arrival)| {
            *arrival = Some((plan, pipeline.route(shared, batch, changed.rows, changed.views)))
        });
        for (plan, arrival) in arrivals.into_iter().flatten() {
            self.of(plan).follow(shared, workers, batch, arrival);
        }
    }

    /// Gives up on work that has waited for a lease, before the views lose the history that it needs.
    pub fn tick(&mut self, shared: &Shared, workers: &mut Workers) {
        workers.busy_plans().into_iter().for_each(|plan| _ = self.of(plan));
        self.by_plan.retain(|plan, pipeline| {
            pipeline.abandon_before(shared, workers, shared.horizon.position, "too_slow");
            pipeline.look_for_stalls(shared, workers);
            workers.tick(shared, *plan);
            !pipeline.is_idle(workers)
        });
        self.large.tick(workers.writer.now, &shared.tuning.large_transaction_room);
        self.fit_in_memory(shared, workers);
    }

    pub fn run(&mut self, shared: &Shared, workers: &mut Workers, task: Task, budget: &mut Budget) {
        match (task.job, self.by_plan.get_mut(&task.plan)) {
            (_, None) => {}
            (Job::Locate, Some(pipeline)) => pipeline.locate(shared, workers, budget),
            (Job::Move(id), Some(pipeline)) => pipeline.run_move(shared, workers, id, budget),
            _ => unreachable!("it is not a pipeline's task"),
        }
    }

    /// Retries a move's read for as long as live delivery has the patience.
    pub fn read_failed(
        &mut self,
        shared: &Shared,
        workers: &mut Workers,
        read: ReadId,
        failure: ReadFailure,
    ) {
        let &Read { task, .. } = workers.writer.reads.get(read).expect("the read is under way");
        if let (Job::Move(id), ReadFailure::Locked) = (task.job, failure) {
            self.of(task.plan).meet_lock(shared, workers, id);
        }
        let writer = &mut workers.writer;
        if !writer.reads.is_reading(task) {
            return;
        }
        let waited = writer.reads.note_failure(read, failure, writer.now);
        match !is_hopeless(task, task, failure) && is_live_patient(shared, failure, waited) {
            true => writer.effects.push(writer.reads.retry(read, &shared.tuning)),
            false => self.fail(shared, workers, task),
        }
    }

    /// Gives up on a task whose read cannot be had.
    pub fn fail(&mut self, shared: &Shared, workers: &mut Workers, task: Task) {
        match (task.job, self.by_plan.get_mut(&task.plan)) {
            (_, None) => {}
            (Job::Locate, Some(pipeline)) => pipeline.abandon_unlocated(shared, workers, "read_failed"),
            (Job::Move(id), Some(pipeline)) => pipeline.abandon_move(shared, workers, id, "read_failed"),
            _ => unreachable!("it is not a pipeline's task"),
        }
    }

    fn fit_in_memory(&mut self, shared: &Shared, workers: &mut Workers) {
        while self.bytes(workers) > self.limit(shared) {
            self.by_plan
                .values_mut()
                .max_by_key(|pipeline| pipeline.bytes(workers))
                .expect("one has bytes")
                .shed(shared, workers);
        }
    }
}
