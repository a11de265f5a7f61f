//! Live delivery for all plans: each batch goes to the pipelines that it concerns, and subscriptions join them.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Batch, Position};

use crate::budget::Budget;
use crate::ids::{PlanId, SubscriptionId};
use crate::interface::Effect;
use crate::large_transactions::LargeTransactions;
use crate::live::Pipeline;
use crate::loads::Asker;
use crate::meter::Meter;
use crate::operator::Operator;
use crate::progress::Span;
use crate::reach::{Reach, roots};
use crate::shared::Shared;
use crate::subscriptions::Subscription;
use crate::worker::Worker;
use crate::writer::Changed;

#[derive(Default)]
pub struct Pipelines {
    by_plan: BTreeMap<PlanId, Pipeline>,
    meter: Meter,
    large: LargeTransactions,
}

impl Pipelines {
    fn get(&self, plan: PlanId) -> Option<&Pipeline> {
        self.by_plan.get(&plan)
    }

    pub fn get_mut(&mut self, plan: PlanId) -> Option<&mut Pipeline> {
        self.by_plan.get_mut(&plan)
    }

    /// Whatever several plans hold is counted once. Those that keep batches all keep the latest.
    pub fn bytes(&self) -> usize {
        self.meter.bytes_of_all_plans()
            + self.by_plan.values().map(Pipeline::batch_bytes).max().unwrap_or(0)
            + self.by_plan.values().map(Pipeline::unshared_bytes).sum::<usize>()
    }

    /// The bound on [`Pipelines::bytes`] just now.
    pub fn limit(&self, shared: &Shared) -> usize {
        self.large.limit(shared.tuning.limits.buffer_bytes)
    }

    pub fn of(&mut self, plan: PlanId) -> &mut Pipeline {
        self.by_plan.entry(plan).or_insert_with(|| Pipeline::new(plan, self.meter.for_plan()))
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, shared: &Shared, worker: &Worker, id: SubscriptionId) -> Option<Position> {
        let Subscription { plan, delivered, .. } = worker.subscriptions.get(id)?;
        let held_back = self.get(*plan).and_then(|it| it.deliveries.position_of(shared, worker, id));
        Some(held_back.unwrap_or(shared.frontier()).max((*delivered)?))
    }

    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        self.by_plan.iter().filter_map(|(plan, pipeline)| Some((*plan, pipeline.deliveries.held_back()?)))
    }

    pub fn close(&mut self, worker: &mut Worker, plan: PlanId) {
        self.by_plan.remove(&plan).into_iter().for_each(|pipeline| pipeline.close(worker));
    }

    /// Takes in a batch that the writer has just applied.
    pub fn follow(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        batch: &Arc<Batch>,
        mut changed: BTreeMap<PlanId, Changed>,
    ) {
        worker.counters.split_transactions +=
            u64::from(!batch.to.is_whole() && batch.from.position != batch.to.position);
        self.large.follow(batch, worker.now, shared.tuning.limits.buffer_bytes);
        for (plan, _) in self.by_plan.iter().filter(|(_, pipeline)| pipeline.is_waiting()) {
            changed.entry(*plan).or_default();
        }
        for (plan, Changed { rows, views }) in changed {
            self.of(plan).follow(shared, worker, batch, rows, views);
        }
        self.fit_in_memory(shared, worker);
        if shared.mark.is_whole() {
            worker.parked.drain(..).for_each(|task| worker.scheduler.wake(task));
        }
    }

    /// Gives up on work that has waited for a lease, before the views lose the history that it needs.
    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        self.by_plan.retain(|_, pipeline| {
            pipeline.abandon_before(shared, worker, shared.horizon.position, "too_slow");
            pipeline.look_for_stalls(shared, worker);
            pipeline.deliveries.tick(shared, worker);
            !pipeline.is_idle()
        });
        self.large.tick(worker.now, &shared.tuning.large_transaction_room);
        self.fit_in_memory(shared, worker);
    }

    fn fit_in_memory(&mut self, shared: &Shared, worker: &mut Worker) {
        while self.bytes() > self.limit(shared) {
            self.by_plan
                .values_mut()
                .max_by_key(|pipeline| pipeline.bytes())
                .expect("one has bytes")
                .shed(shared, worker);
        }
    }

    /// Hydrates and holds every view that some subscriptions of a plan reach from a position onwards, and makes
    /// the subscriptions live. Both happen in one step, so nothing falls between a catch-up and live delivery.
    ///
    /// The result's span goes to the frontier if it can, and otherwise to `at_least.through`. If the result is
    /// `None`, the asker's task will be woken to try again.
    pub fn hydrate(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (asker, at_least): (Asker, Span),
        subscriptions: &[SubscriptionId],
        budget: &mut Budget,
    ) -> Option<Reach> {
        if worker.park_until_commit(shared, asker.task) {
            return None;
        }
        let (plan, frontier) = (shared.plans.get(asker.task.plan), shared.frontier());
        let params = subscriptions.iter().filter_map(|id| Some(&worker.subscriptions.get(*id)?.params));
        let roots: Vec<_> = params.flat_map(|params| roots(plan, params)).collect();
        let walk =
            |through: Position| Reach::walk(&shared.views, plan, roots.clone(), Span { through, ..at_least });
        let whole = walk(frontier);
        let part = (!whole.missing.is_empty() && at_least.through < frontier).then(|| walk(at_least.through));
        budget.charge(4 * whole.views().count());
        worker.hold(shared, &whole);
        let reach = match part.filter(|part| part.missing.is_empty()) {
            _ if whole.missing.is_empty() => whole,
            Some(part) => {
                self.of(asker.task.plan).hydrate_later(shared, worker, whole.missing);
                part
            }
            None => {
                worker.load(asker, whole);
                return None;
            }
        };
        for &id in subscriptions {
            if let Some(subscription) = worker.subscriptions.get_mut(id).filter(|it| it.delivered.is_none()) {
                subscription.delivered = Some(frontier);
                worker.effects.push(Effect::Live { subscription: id, since: frontier });
                if Operator::of(plan).has_state() {
                    self.of(asker.task.plan).deliveries.open(shared, worker, id);
                }
            }
        }
        Some(reach)
    }
}
