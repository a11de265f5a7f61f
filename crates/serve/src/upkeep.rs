//! What the driver does at each tick: it ends idle subscriptions, tells ingest which arrangements and columns are still
//! in use, and reports metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::{Counters, Input, Part, Statistics};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::lag::Lag;
use crate::memory::Memory;
use crate::node::Node;
use crate::reports::Report;
use crate::state::State;

/// Edges move clients off a late node, which helps it only once their subscriptions have gone too.
const LINGER_WHILE_LATE: Duration = Duration::from_secs(2);
/// A node that hears the log again, and takes this long to catch up, has missed much.
const BACKLOG: Duration = Duration::from_millis(200);
/// Arrangements are renewed this many times within the store's retention.
const RENEWALS: u32 = 8;
const RENEWAL_RETRY: Duration = Duration::from_secs(5);

pub(crate) struct Upkeep {
    node: Arc<Node>,
    renewed: Instant,
    renewals: JoinSet<bool>,
    has_renewal_failed: bool,
    /// The engine's counters as they were last reported.
    reported: Counters,
    memory: Memory,
}

impl Upkeep {
    pub fn new(node: Arc<Node>) -> Upkeep {
        let (renewals, has_renewal_failed, reported) = Default::default();
        let memory = Memory::new(&node.config.account);
        Upkeep { node, renewed: Instant::now(), renewals, has_renewal_failed, reported, memory }
    }

    pub fn tick(&mut self, lag: &Lag) {
        let (node, now) = (self.node.clone(), Instant::now());
        let state = &mut *node.state.write();
        let (statistics, own) =
            (state.engine.statistics(), state.engine.usage().with(Part::Tails, state.tails.bytes()));
        state.note_others(self.memory.settle((&statistics, own), node.usage_of_others()));
        if statistics.view_bytes > 2 * node.config.view_bytes {
            tracing::error!(bytes = statistics.view_bytes, "the log has grown the views past their bound");
        }
        // A node that is nearly full cannot afford to wait for clients who may come back.
        let is_nearly_full = statistics.is_nearly_full || node.config.account.is_nearly_full();
        // Nor can one that has been cut off. Each subscription would read its moves from the stores' history, for nobody.
        let is_returning = lag.log >= BACKLOG && node.health_for_channels().is_err();
        let linger = match (is_nearly_full || is_returning, lag.is_general()) {
            (true, _) => Duration::ZERO,
            (false, true) => node.config.linger.min(LINGER_WHILE_LATE),
            (false, false) => node.config.linger,
        };
        state.end_idle_subscriptions(linger, is_returning);
        state.end_late_scans();
        state.give_up_outrun();
        state.end_excess(lag);
        node.has_ended_scans.store(state.has_ended_scans(), Relaxed);
        state.step(Input::Tick);
        state.publish();
        self.renew(state, now);
        node.tick(lag);
        state.delays.report(now);
        state.scans.report();
        state.plan_times.report(&node.named_shapes, now);
        self.report(state, statistics, lag);
    }

    fn renew(&mut self, state: &mut State, now: Instant) {
        while let Some(succeeded) = self.renewals.try_join_next() {
            self.has_renewal_failed |= !succeeded.unwrap_or(false);
        }
        let period = self.node.config.retention / RENEWALS;
        if now - self.renewed >= if self.has_renewal_failed { period.min(RENEWAL_RETRY) } else { period } {
            (self.renewed, self.has_renewal_failed) = (now, false);
            let forms = self.node.forms.plans();
            for plan in state.engine.plans().chain(forms.iter().map(|plan| &**plan)) {
                state.to_renew.extend(plan.arrangements());
                state.columns_to_renew.extend(plan.used_columns());
            }
        }
        if !state.columns_to_renew.is_empty() {
            let (node, columns) = (self.node.clone(), std::mem::take(&mut state.columns_to_renew));
            let (epoch, catalog) = (state.engine.epoch(), state.engine.catalog().clone());
            self.renewals.spawn(async move { node.lease_columns(epoch, &catalog, columns).await.is_ok() });
        }
        let mut arrangements = std::mem::take(&mut state.to_renew);
        arrangements
            .retain(|arrangement| state.engine.catalog().arrangements.contains_key(&arrangement.id()));
        if !arrangements.is_empty() {
            arrangements.sort_unstable();
            arrangements.dedup();
            let ingest = self.node.ingest.clone();
            self.renewals.spawn(async move { ingest.arrange(arrangements).await.is_ok() });
        }
    }

    fn report(&mut self, state: &State, statistics: Statistics, lag: &Lag) {
        let (now, then) = (statistics.counters, std::mem::replace(&mut self.reported, statistics.counters));
        let report = Report {
            engine: statistics,
            frontier: state.engine.mark().frontier(),
            tail_bytes: state.tails.bytes(),
            lag: lag.of_node(),
            stalled: lag.stall.as_ref().map_or(0, |it| it.subscriptions),
            arrival_seconds: state.delays.lag_seconds,
            shape_seconds: state.plan_times.lag_seconds.clone(),
        };
        self.node.reports.file(self.node.number, report);
        metrics::counter!("sharedview_views_extended_total")
            .increment(now.views_extended - then.views_extended);
        metrics::counter!("sharedview_evictions_total", "reason" => "lease")
            .increment(now.holds_expired - then.holds_expired);
        metrics::counter!("sharedview_window_reads_total").increment(now.window_reads - then.window_reads);
        metrics::counter!("sharedview_window_refills_total")
            .increment(now.window_refills - then.window_refills);
        metrics::counter!("sharedview_window_cuts_total").increment(now.window_cuts - then.window_cuts);
        metrics::counter!("sharedview_windows_spared_total")
            .increment(now.windows_spared - then.windows_spared);
        metrics::counter!("sharedview_moves_read_total").increment(now.moves_read - then.moves_read);
        metrics::counter!("sharedview_split_transactions_total")
            .increment(now.split_transactions - then.split_transactions);
        metrics::counter!("sharedview_catch_up_pages_total").increment(now.catch_ups - then.catch_ups);
        metrics::counter!("sharedview_catch_up_cohorts_total").increment(now.cohorts - then.cohorts);
    }
}
