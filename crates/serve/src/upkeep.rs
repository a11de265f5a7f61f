//! What keeps memory level: expiring tails, trimming history, and freeing what nobody uses. Each tick does
//! a bounded share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sv_engine::SubscriptionId;
use sv_model::Position;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::node::Node;
use crate::state::State;
use crate::{Config, Event, Refusal};

pub(crate) const TICK: Duration = Duration::from_millis(100);
/// Every subscription and view is visited once in this many ticks.
const ROUND: usize = 200;
const COMPACTION_FUEL: usize = 50_000;
/// Long enough for a client to come back for its next long poll, even from a struggling node.
const TAIL_AGE: Duration = Duration::from_secs(15);

/// The chunks in all tails, oldest first.
#[derive(Default)]
pub(crate) struct Tails {
    chunks: VecDeque<(Instant, SubscriptionId, usize)>,
    bytes: usize,
}

impl Tails {
    pub fn note(&mut self, id: SubscriptionId, events: &[Event]) {
        let bytes = 96 + events.iter().map(Event::charge).sum::<usize>();
        self.chunks.push_back((Instant::now(), id, bytes));
        self.bytes += bytes;
    }
}

impl State {
    pub fn expire_tails(&mut self, config: &Config) {
        let now = Instant::now();
        while let Some(&(made, id, bytes)) = self.tails.chunks.front()
            && (now - made > TAIL_AGE || self.tails.bytes > config.buffer_bytes)
        {
            self.tails.chunks.pop_front();
            self.tails.bytes -= bytes;
            if let Some(entry) = self.subscriptions.get(id) {
                entry.shared.tail.lock().forget_oldest();
            }
        }
    }

    fn drop_idle_subscriptions(&mut self, linger: Duration, now: Instant) {
        let refusal = Refusal::unavailable("the subscription was idle");
        for _ in 0..self.rota.len().div_ceil(ROUND) {
            let Some(id) = self.rota.pop_front() else { break };
            let Some(entry) = self.subscriptions.get_mut(id) else { continue };
            if entry.shared.used.swap(false, Ordering::Relaxed) || Arc::strong_count(&entry.shared) > 1 {
                entry.idle_since = None;
            } else if now - *entry.idle_since.get_or_insert(now) >= linger {
                self.end(id, &refusal);
                continue;
            }
            self.rota.push_back(id);
        }
    }
}

pub(crate) struct Upkeep {
    node: Arc<Node>,
    /// The frontier at each tick of the last lease, which is how the views tell time.
    frontiers: VecDeque<(Instant, Position)>,
    renewed: Instant,
    renewals: JoinSet<bool>,
    renewal_failed: bool,
}

impl Upkeep {
    pub fn new(node: Arc<Node>) -> Upkeep {
        let (frontiers, renewals) = Default::default();
        Upkeep { node, frontiers, renewed: Instant::now(), renewals, renewal_failed: false }
    }

    pub fn tick(&mut self) {
        let (node, now) = (self.node.clone(), Instant::now());
        let (config, state) = (&node.config, &mut *node.state.write());
        // A node that is nearly full cannot afford to wait for clients who may come back.
        let crowded = state.subscriptions.len() > config.max_subscriptions / 10 * 9
            || state.views.bytes().max(2 * state.constant_bytes) > config.view_bytes / 10 * 9;
        state.drop_idle_subscriptions(if crowded { Duration::ZERO } else { config.linger }, now);
        let share = state.views.count().div_ceil(ROUND);
        state.routing.sweep(&mut state.views, share);
        state.moves.forget_finished();
        self.compact(state, now);
        self.renew(state, now);
        state.delays.report(now);
        report(state);
    }

    fn compact(&mut self, state: &mut State, now: Instant) {
        let (config, upper) = (&self.node.config, state.views.upper());
        if state.views.bytes() > 2 * config.view_bytes {
            tracing::error!(bytes = state.views.bytes(), "the log has grown the views past their bound");
            state.clear(upper, &Refusal::unavailable("this node's views outgrew their memory"));
        }
        if self.frontiers.back().is_some_and(|(_, frontier)| *frontier > upper) {
            self.frontiers.clear();
        }
        self.frontiers.push_back((now, upper));
        let mut through = None;
        // Over the bound in bytes, the lease is halved for as long as it takes.
        let keep = if state.views.history_bytes() > config.view_bytes / 4 {
            self.frontiers.len() / 2
        } else {
            usize::MAX
        };
        while let Some(&(then, frontier)) = self.frontiers.front()
            && (now - then >= config.lease || self.frontiers.len() > keep)
        {
            through = Some(frontier);
            self.frontiers.pop_front();
        }
        if let Some(through) = through {
            state.recent = through;
            let revoked = state.views.revoke_holds_taken_before(through);
            metrics::counter!("sharedview_evictions_total", "reason" => "lease").increment(revoked);
        }
        state.views.compact(through.unwrap_or_default(), COMPACTION_FUEL);
    }

    /// Tells ingest which arrangements are still in use.
    fn renew(&mut self, state: &mut State, now: Instant) {
        while let Some(succeeded) = self.renewals.try_join_next() {
            self.renewal_failed |= !succeeded.unwrap_or(false);
        }
        let period = self.node.config.retention / 8;
        if now - self.renewed >= if self.renewal_failed { period.min(Duration::from_secs(5)) } else { period }
        {
            (self.renewed, self.renewal_failed) = (now, false);
            state.to_renew.extend(state.routing.plans().flat_map(|(_, plan)| plan.plan.arrangements()));
        }
        let mut arrangements = std::mem::take(&mut state.to_renew);
        arrangements.retain(|arrangement| state.catalog.arrangements.contains_key(&arrangement.id()));
        if !arrangements.is_empty() {
            arrangements.sort_unstable();
            arrangements.dedup();
            let ingest = self.node.ingest.clone();
            self.renewals.spawn(async move { ingest.arrange(arrangements).await.is_ok() });
        }
    }
}

fn report(state: &State) {
    let views = &state.views;
    let held_back = views.oldest_hold().map_or(0, |hold| views.upper().0.saturating_sub(hold.0));
    metrics::gauge!("sharedview_serve_position").set(views.upper().0 as f64);
    metrics::gauge!("sharedview_subscriptions").set(state.subscriptions.len() as f64);
    metrics::gauge!("sharedview_views").set(views.count() as f64);
    metrics::gauge!("sharedview_view_bytes").set(views.bytes() as f64);
    metrics::gauge!("sharedview_view_history_bytes").set(views.history_bytes() as f64);
    metrics::gauge!("sharedview_tail_bytes").set(state.tails.bytes as f64);
    metrics::gauge!("sharedview_oldest_hold_lag_bytes").set(held_back as f64);
}
