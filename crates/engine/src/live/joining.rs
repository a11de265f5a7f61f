//! Live delivery as one worker's tasks see it: how a subscription joins it, and how far one has come.

use std::collections::BTreeMap;

use sv_model::Position;

use super::barriers::AllBarriers;
use super::deliveries::Deliveries;
use crate::budget::Budget;
use crate::ids::{PlanId, SubscriptionId};
use crate::interface::Effect;
use crate::loads::Asker;
use crate::operator::{Operator, State};
use crate::progress::Span;
use crate::reach::{Reach, roots};
use crate::scheduler::{Job, Scale};
use crate::shared::Shared;
use crate::subscriptions::Subscription;
use crate::worker::Worker;

pub struct Live<'a> {
    pub(super) by_plan: &'a mut BTreeMap<PlanId, Deliveries>,
    pub(super) barriers: &'a AllBarriers,
}

pub(super) fn position_of(
    shared: &Shared,
    worker: &Worker,
    (by_plan, barriers): (&BTreeMap<PlanId, Deliveries>, &AllBarriers),
    id: SubscriptionId,
) -> Option<Position> {
    let Subscription { plan, delivered, .. } = worker.subscriptions.get(id)?;
    let barrier = barriers.of(*plan).holding_back(worker.reader(shared, id)?);
    let held_back = barrier.into_iter().chain(by_plan.get(plan).and_then(|it| it.decided(id))).min();
    Some(held_back.unwrap_or(shared.frontier()).max((*delivered)?))
}

impl Live<'_> {
    fn of(&mut self, plan: PlanId) -> &mut Deliveries {
        self.by_plan.entry(plan).or_insert_with(|| Deliveries::new(plan))
    }

    /// The position up to which a subscription has been given every event, or `None` if it is not live.
    pub fn position_of(&self, shared: &Shared, worker: &Worker, id: SubscriptionId) -> Option<Position> {
        position_of(shared, worker, (self.by_plan, self.barriers), id)
    }

    pub fn deliver(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (plan, id, scale): (PlanId, SubscriptionId, Scale),
        budget: &mut Budget,
    ) {
        if let Some(deliveries) = self.by_plan.get_mut(&plan) {
            deliveries.run(shared, worker, self.barriers.of(plan), (id, scale), budget);
        }
    }

    /// Offers a subscription that is going live the state with which a page of catch-up has ended.
    pub fn open_with(
        &mut self,
        worker: &mut Worker,
        (plan, id): (PlanId, SubscriptionId),
        end: (Position, State),
    ) {
        self.of(plan).open_with(worker, id, end);
    }

    /// Makes a live subscription report when it has reached the frontier.
    pub fn await_frontier(&mut self, shared: &Shared, worker: &mut Worker, id: SubscriptionId) {
        if let Some(&Subscription { plan, delivered: Some(_), .. }) = worker.subscriptions.get(id) {
            self.of(plan).await_frontier(shared, worker, id);
        }
    }

    pub fn fall_behind(&mut self, worker: &mut Worker, id: SubscriptionId, cause: &'static str) {
        if let Some(&Subscription { plan, .. }) = worker.subscriptions.get(id) {
            self.of(plan).fall_behind(worker, id, cause);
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
        let (reach, unopened) =
            self.hydrate_unopened(shared, worker, (asker, at_least), (subscriptions, false), budget)?;
        Live::wake_openings(worker, asker.task.plan, unopened);
        Some(reach)
    }

    pub fn wake_openings(worker: &mut Worker, plan: PlanId, ids: impl IntoIterator<Item = SubscriptionId>) {
        for subscription in ids {
            worker.scheduler.wake(worker.task(plan, Job::Deliver { subscription, scale: Scale::Opening }));
        }
    }

    /// [`Live::hydrate`] for a caller that may soon [have their states](Live::open_with). It also returns the subscriptions
    /// that lack one, which deliver nothing until the caller has [woken](Live::wake_openings) them. A caller that is far
    /// behind makes no [stranded](Subscription::is_stranded) subscription live.
    pub fn hydrate_unopened(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        (asker, at_least): (Asker, Span),
        (subscriptions, is_far_behind): (&[SubscriptionId], bool),
        budget: &mut Budget,
    ) -> Option<(Reach, Vec<SubscriptionId>)> {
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
                worker.to_hydrate.push((asker.task.plan, whole.missing));
                part
            }
            None => {
                worker.load(asker, whole);
                return None;
            }
        };
        let mut unopened = Vec::new();
        let goes_live = |it: &&mut Subscription| it.delivered.is_none() && !(is_far_behind && it.is_stranded);
        for &id in subscriptions {
            if let Some(subscription) = worker.subscriptions.get_mut(id).filter(goes_live) {
                subscription.delivered = Some(frontier);
                worker.effects.push(Effect::Live { subscription: id, since: frontier });
                if Operator::of(plan).has_state() {
                    self.of(asker.task.plan).open(shared, worker, id);
                    unopened.push(id);
                }
            }
        }
        Some((reach, unopened))
    }
}
