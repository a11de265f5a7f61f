//! Finds the subscriptions whose clients are waiting for changes, however few they are.
//!
//! That is a warning and not a failure. The usual cause, such as a locked table, is the same on every node, and one
//! user's query must not take them all out of the load balancer.

use std::collections::VecDeque;
use std::time::Duration;

use sv_engine::SubscriptionId;
use sv_model::{Position, TableName};
use tokio::time::Instant;

use crate::state::State;

const LIMIT: Duration = Duration::from_secs(5);
/// Every subscription is looked at once in this many ticks.
const TICKS_PER_SWEEP: usize = 30;

/// The text is for the operator.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "changes are over {LIMIT:?} late for {subscriptions} of this node's subscriptions, such as one to {table}"
)]
pub struct Stall {
    pub subscriptions: usize,
    pub table: TableName,
}

#[derive(Default)]
pub(crate) struct StallWatch {
    /// The frontier at each tick, as far back as the limit.
    frontiers: VecDeque<(Instant, Position)>,
    /// What this sweep has yet to look at, and how many of those it takes in a tick.
    remaining: Vec<SubscriptionId>,
    share: usize,
    /// The subscriptions that had long been waiting for a page of catch-up when this sweep began. They are sorted.
    catching_up: Vec<SubscriptionId>,
    found: Option<Stall>,
    last_found: Option<Stall>,
}

impl StallWatch {
    /// A stall is reported as soon as it is found, and until a whole sweep has found none.
    pub fn verdict(&self) -> Option<Stall> {
        self.found.iter().chain(&self.last_found).max_by_key(|stall| stall.subscriptions).cloned()
    }

    /// The positions of one epoch say nothing about the next.
    pub fn forget_positions(&mut self) {
        self.frontiers.clear();
    }

    pub fn tick(&mut self, state: &State, now: Instant) {
        let (due, was_stalled) = (self.due_position(now, state.engine.mark().frontier()), self.verdict());
        if self.remaining.is_empty() {
            self.last_found = self.found.take();
            self.remaining = state.subscription_ids().collect();
            self.share = self.remaining.len().div_ceil(TICKS_PER_SWEEP);
            self.catching_up = state.waiting_for_catch_up(LIMIT).collect();
            self.catching_up.sort_unstable();
        }
        for id in self.remaining.drain(self.remaining.len().saturating_sub(self.share)..) {
            if (state.is_behind(id, due) || self.catching_up.binary_search(&id).is_ok())
                && let Some(table) = state.table_in_use(id)
            {
                let first = || Stall { subscriptions: 0, table: table.clone() };
                self.found.get_or_insert_with(first).subscriptions += 1;
            }
        }
        let stall = self.verdict();
        if let (None, Some(stall)) = (was_stalled, &stall) {
            tracing::warn!("{stall}");
        }
        metrics::gauge!("sharedview_stalled_subscriptions")
            .set(stall.map_or(0, |it| it.subscriptions) as f64);
    }

    /// Notes the frontier, and returns it as it was the limit ago.
    fn due_position(&mut self, now: Instant, frontier: Position) -> Position {
        self.frontiers.push_back((now, frontier));
        let is_old = |(then, _): &(Instant, Position)| now - *then >= LIMIT;
        while self.frontiers.get(1).is_some_and(is_old) {
            self.frontiers.pop_front();
        }
        self.frontiers.front().filter(|tick| is_old(tick)).map(|(_, frontier)| *frontier).unwrap_or_default()
    }
}
