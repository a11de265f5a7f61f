//! Publishes how far the engine's subscriptions have come. Each plan is a lane.
//!
//! On a busy node some window of each plan is always reading its first rows. Such a one joins its lane only afterwards.

use std::collections::BTreeSet;
use std::sync::Arc;

use slotmap::SecondaryMap;
use sv_engine::{Engine, PlanId, SubscriptionId};

use crate::lane::{Frontier, Lane};
use crate::tail_writer::TailWriter;

#[derive(Default)]
pub(super) struct Frontiers {
    frontier: Arc<Frontier>,
    lanes: SecondaryMap<PlanId, Arc<Lane>>,
    held: BTreeSet<PlanId>,
    /// Those that have yet to join their lanes, and the one that they are in meanwhile, which never advances.
    opening: Vec<(SubscriptionId, Arc<Lane>)>,
    apart: Option<Arc<Lane>>,
}

impl Frontiers {
    /// The lane for a subscription that has just gone live.
    pub fn lane_of(&mut self, engine: &Engine, id: SubscriptionId) -> Option<Arc<Lane>> {
        let lane =
            self.lanes.entry(engine.plan_of(id)?)?.or_insert_with(|| Lane::new(self.frontier.clone()).into());
        if !engine.is_opening(id) {
            return Some(lane.clone());
        }
        self.opening.push((id, lane.clone()));
        Some(self.apart.get_or_insert_with(|| Lane::held(self.frontier.clone()).into()).clone())
    }

    /// Those that hold no lane back, however late they are.
    pub fn opening(&self) -> impl Iterator<Item = SubscriptionId> {
        self.opening.iter().map(|(id, _)| *id)
    }

    /// All of the engine's effects so far must have been carried out.
    pub fn publish(&mut self, engine: &Engine, tails: &mut TailWriter) {
        self.opening.retain(|(id, lane)| {
            engine.is_opening(*id)
                || engine.position_of(*id).is_some_and(|position| {
                    let is_behind = position < lane.frontier();
                    if !is_behind {
                        tails.reach(*id, position, lane);
                    }
                    is_behind
                })
        });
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
