//! How long after their commits transactions arrive, and are handed to clients. It compares the source's
//! clock with this node's, and feeds nothing but metrics.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use sv_model::{KeyedBatch, Position};
use tokio::time::Instant;

/// Commits closer together than this many microseconds share one entry.
const RESOLUTION: i64 = 1000;
/// Half a minute at least, which is more than the largest bucket.
const MAX_COMMITS: usize = 1 << 15;
const PERIOD: Duration = Duration::from_secs(1);
const SAMPLES_PER_PERIOD: u64 = 1000;

#[derive(Default)]
pub(crate) struct Delays {
    commits: VecDeque<(Position, i64)>,
    reported: Option<Instant>,
    /// The age of the oldest commit at its arrival, in the last whole period.
    pub lag_seconds: f64,
    /// These two are since the last report.
    worst_lag: f64,
    hand_overs: u64,
    /// Counted at every tick, or a scrape each second would see them in lumps.
    uncounted: u64,
    /// The hand-overs to pass over between samples.
    stride: u64,
}

impl Delays {
    pub fn arrived(&mut self, batch: &KeyedBatch) {
        let Some(oldest) = batch.transactions().next() else { return };
        self.worst_lag = self.worst_lag.max(seconds_since(oldest.committed_at));
        for transaction in batch.transactions() {
            if self.commits.back().is_none_or(|(_, last)| transaction.committed_at - last >= RESOLUTION) {
                self.commits.push_back((transaction.position, transaction.committed_at));
            }
        }
        self.commits.drain(..self.commits.len().saturating_sub(MAX_COMMITS));
    }

    /// A subscription's clients are being woken for changes, of which the oldest is at `position`.
    pub fn count(&mut self, position: Position) {
        self.hand_overs += 1;
        self.uncounted += 1;
        if self.hand_overs.is_multiple_of(self.stride + 1)
            && let Some(seconds) = self.age_of(position)
        {
            metrics::histogram!("sharedview_delivery_seconds").record(seconds);
        }
    }

    /// How many seconds ago the transaction at this position was committed.
    pub fn age_of(&self, position: Position) -> Option<f64> {
        let place = self.commits.partition_point(|(commit, _)| *commit <= position).saturating_sub(1);
        self.commits.get(place).map(|(_, committed_at)| seconds_since(*committed_at))
    }

    pub fn report(&mut self, now: Instant) {
        metrics::counter!("sharedview_deliveries_total").increment(std::mem::take(&mut self.uncounted));
        if self.reported.is_some_and(|reported| now - reported < PERIOD) {
            return;
        }
        self.reported = Some(now);
        self.lag_seconds = std::mem::take(&mut self.worst_lag);
        self.stride = std::mem::take(&mut self.hand_overs) / SAMPLES_PER_PERIOD;
    }
}

fn seconds_since(microseconds: i64) -> f64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (now.as_secs_f64() - microseconds as f64 / 1e6).max(0.0)
}
