//! What each worker said of itself at its last tick. The node's gauges and its bounds are about all of them together.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::Statistics;
use sv_model::Position;

#[derive(Default)]
pub(crate) struct Report {
    pub engine: Statistics,
    pub frontier: Position,
    pub tail_bytes: usize,
    pub lag: Duration,
    pub stalled: usize,
    /// The age of the oldest commit at its arrival, in the last whole period.
    pub arrival_seconds: f64,
    /// The greatest delay of a delivery in the last whole period, by named shape.
    pub shape_seconds: BTreeMap<String, f64>,
}

/// By the worker's number.
#[derive(Default)]
pub(crate) struct Reports(Mutex<BTreeMap<usize, Report>>);

impl Reports {
    pub fn file(&self, worker: usize, report: Report) {
        self.0.lock().insert(worker, report);
    }

    pub fn set_gauges(&self) {
        let all = self.0.lock();
        let sum = |part: fn(&Report) -> usize| all.values().map(part).sum::<usize>() as f64;
        let most = |part: &dyn Fn(&Report) -> f64| all.values().map(part).fold(0.0, f64::max);
        let frontier = all.values().map(|it| it.frontier).min().unwrap_or_default();
        metrics::gauge!("sharedview_workers").set(all.len() as f64);
        metrics::gauge!("sharedview_serve_position").set(frontier.0 as f64);
        metrics::gauge!("sharedview_serve_lag_seconds").set(most(&|it| it.lag.as_secs_f64()));
        metrics::gauge!("sharedview_lag_seconds").set(most(&|it| it.arrival_seconds));
        metrics::gauge!("sharedview_stalled_subscriptions").set(sum(|it| it.stalled));
        metrics::gauge!("sharedview_subscriptions").set(sum(|it| it.engine.subscriptions));
        metrics::gauge!("sharedview_views").set(sum(|it| it.engine.views));
        metrics::gauge!("sharedview_view_bytes")
            .set(sum(|it| it.engine.view_bytes + it.engine.related_bytes + it.engine.dropped_view_bytes));
        metrics::gauge!("sharedview_view_history_bytes").set(sum(|it| it.engine.view_history_bytes));
        metrics::gauge!("sharedview_empty_group_bytes").set(sum(|it| it.engine.empty_group_bytes));
        metrics::gauge!("sharedview_own_row_bytes").set(sum(|it| it.engine.own_row_bytes));
        metrics::gauge!("sharedview_window_bytes").set(sum(|it| it.engine.window_bytes));
        metrics::gauge!("sharedview_live_buffer_bytes").set(sum(|it| it.engine.buffered_bytes));
        metrics::gauge!("sharedview_tail_bytes").set(sum(|it| it.tail_bytes));
        metrics::gauge!("sharedview_catching_up").set(sum(|it| it.engine.catching_up));
        for shape in all.values().flat_map(|it| it.shape_seconds.keys()) {
            metrics::gauge!("sharedview_shape_lag_seconds", "shape" => shape.clone())
                .set(most(&|it| it.shape_seconds.get(shape).copied().unwrap_or_default()));
        }
    }
}
