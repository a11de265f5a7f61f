//! Live delivery for all plans: each batch goes to the pipelines that it concerns, and subscriptions join them.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Batch, Position};

use crate::budget::Budget;
use crate::context::Context;
use crate::event::Candidate;
use crate::ids::{PlanId, SubscriptionId};
use crate::interface::Effect;
use crate::large_transactions::LargeTransactions;
use crate::live::Pipeline;
use crate::loads::Asker;
use crate::meter::Meter;
use crate::progress::Span;
use crate::reach::{Reach, ViewKey, roots};
use crate::routing::Made;
use crate::scheduler::{Job, Task};
use crate::subscriptions::Subscription;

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
    pub fn limit(&self, context: &Context) -> usize {
        self.large.limit(context.shared.limits.buffer_bytes)
    }

    pub fn of(&mut self, plan: PlanId) -> &mut Pipeline {
        self.by_plan.entry(plan).or_insert_with(|| Pipeline::new(plan, self.meter.for_plan()))
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, context: &Context, id: SubscriptionId) -> Option<Position> {
        let Subscription { plan, delivered, .. } = context.worker.subscriptions.get(id)?;
        let held_back = self.get(*plan).and_then(|it| it.deliveries.position_of(context, id));
        Some(held_back.unwrap_or(context.frontier()).max((*delivered)?))
    }

    pub fn close(&mut self, context: &mut Context, plan: PlanId) {
        self.by_plan.remove(&plan).into_iter().for_each(|pipeline| pipeline.close(context));
    }

    /// Applies a batch to the views first, so that a row is routed through a value that enters with it.
    pub fn follow(&mut self, context: &mut Context, batch: &Arc<Batch>) {
        let mut concerned = BTreeMap::<PlanId, (Vec<Arc<Candidate>>, Vec<ViewKey>)>::new();
        for id in context.shared.views.apply(batch) {
            let view = context.shared.views.get(id).expect("it has just changed");
            for (plan, path) in context.shared.plans.paths_into(view.family) {
                concerned.entry(*plan).or_default().1.push((*path, view.key.clone()));
            }
        }
        context.shared.empty.apply(batch);
        context.shared.mark = batch.to;
        self.large.follow(batch, context.worker.now, context.shared.limits.buffer_bytes);
        let changes =
            batch.transactions.iter().flat_map(|it| it.changes.iter().map(move |change| (it, change)));
        let (of, changes): (Vec<_>, Vec<_>) = changes.unzip();
        for of_one_change in
            context.shared.plans.sift(&context.shared.views, &changes).chunk_by(|a, b| a.0 == b.0)
        {
            let mut made = Made::default();
            for &(at, plan) in of_one_change {
                let candidates = context.router(plan).candidates(of[at], changes[at], &mut made);
                concerned.entry(plan).or_default().0.extend(candidates);
            }
        }
        for (plan, _) in self.by_plan.iter().filter(|(_, pipeline)| pipeline.is_waiting()) {
            concerned.entry(*plan).or_default();
        }
        for (plan, (changes, views)) in concerned {
            self.of(plan).follow(context, batch, changes, views);
        }
        self.fit_in_memory(context);
    }

    /// Gives up on work that has waited for a lease, before the views lose the history that it needs.
    pub fn tick(&mut self, context: &mut Context) {
        self.by_plan.retain(|_, pipeline| {
            pipeline.abandon_before(context, context.shared.horizon.position, "too_slow");
            pipeline.look_for_stalls(context);
            pipeline.deliveries.tick(context);
            !pipeline.is_idle()
        });
        self.large.tick(context.worker.now);
        self.fit_in_memory(context);
    }

    /// Divides a move or a load that has met a locked table. Returns false if its read is to be tried again as it is.
    pub fn meet_lock(&mut self, context: &mut Context, task: Task) -> bool {
        match (task.job, self.get_mut(task.plan)) {
            (Job::Move(id), Some(pipeline)) => pipeline.meet_lock(context, id),
            (Job::Load(id), _) => {
                let Some(parts) = context.shared.loads.meet_lock(id) else { return false };
                context.cancel_read(task);
                parts.into_iter().for_each(|(task, request)| context.read(task, request));
                true
            }
            _ => false,
        }
    }

    fn fit_in_memory(&mut self, context: &mut Context) {
        while self.bytes() > self.limit(context) {
            self.by_plan
                .values_mut()
                .max_by_key(|pipeline| pipeline.bytes())
                .expect("one has bytes")
                .shed(context);
        }
    }

    /// Hydrates and holds every view that some subscriptions of a plan reach from a position onwards, and makes
    /// the subscriptions live. Both happen in one step, so nothing falls between a catch-up and live delivery.
    ///
    /// The result's span goes to the frontier if it can, and otherwise to `at_least.through`. If the result is
    /// `None`, the asker's task will be woken to try again.
    pub fn hydrate(
        &mut self,
        context: &mut Context,
        (asker, at_least): (Asker, Span),
        subscriptions: &[SubscriptionId],
        budget: &mut Budget,
    ) -> Option<Reach> {
        if context.park_until_commit(asker.task) {
            return None;
        }
        let (plan, frontier) = (context.shared.plans.get(asker.task.plan), context.frontier());
        let params =
            subscriptions.iter().filter_map(|id| Some(&context.worker.subscriptions.get(*id)?.params));
        let roots: Vec<_> = params.flat_map(|params| roots(plan, params)).collect();
        let walk = |through: Position| {
            Reach::walk(&context.shared.views, plan, roots.clone(), Span { through, ..at_least })
        };
        let whole = walk(frontier);
        let part = (!whole.missing.is_empty() && at_least.through < frontier).then(|| walk(at_least.through));
        budget.charge(4 * whole.views().count());
        context.hold(&whole);
        let reach = match part.filter(|part| part.missing.is_empty()) {
            _ if whole.missing.is_empty() => whole,
            Some(part) => {
                self.of(asker.task.plan).hydrate_later(context, whole.missing);
                part
            }
            None => {
                context.load(asker, whole);
                return None;
            }
        };
        for &id in subscriptions {
            if let Some(subscription) =
                context.worker.subscriptions.get_mut(id).filter(|it| it.delivered.is_none())
            {
                subscription.delivered = Some(frontier);
                context.worker.effects.push(Effect::Live { subscription: id, since: frontier });
                if context.shared.plans.get(asker.task.plan).plan.window.is_some() {
                    self.of(asker.task.plan).deliveries.open_window(context, id);
                }
            }
        }
        Some(reach)
    }
}
