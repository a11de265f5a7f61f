//! Publishes how far the engine's subscriptions have come. Each plan is a lane.

use std::collections::BTreeSet;
use std::sync::Arc;

use slotmap::SecondaryMap;
use sv_engine::{Engine, PlanId, SubscriptionId};

use crate::front::Front;
use crate::lane::{Frontier, Lane};

#[derive(Default)]
pub(super) struct Frontiers {
    frontier: Arc<Frontier>,
    lanes: SecondaryMap<PlanId, Arc<Lane>>,
    held: BTreeSet<PlanId>,
}

impl Frontiers {
    pub fn lane_of(&mut self, front: &Front, engine: &Engine, id: SubscriptionId) -> Option<Arc<Lane>> {
        Some(self.lanes.entry(engine.plan_of(id)?)?.or_insert_with(|| front.new_lane(&self.frontier)).clone())
    }

    /// All of the engine's effects so far must have been carried out.
    pub fn publish(&mut self, engine: &Engine) {
        let former = std::mem::take(&mut self.held);
        for (plan, position) in engine.held_back() {
            if let Some(lane) = self.lanes.get(plan) {
                lane.hold_at(position);
                self.held.insert(plan);
            }
        }
        former
            .difference(&self.held)
            .filter_map(|plan| self.lanes.get(*plan))
            .for_each(|lane| lane.release());
        self.frontier.set(engine.mark().frontier());
    }
}
