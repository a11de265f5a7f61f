//! Durations in microseconds, to within 1%, in a form that processes can send and merge.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

/// Rounds a duration up, so that no figure is better than the truth.
pub fn bucket(micros: i64) -> u64 {
    let micros = micros.max(1) as u64;
    micros.next_multiple_of(1 << micros.ilog2().saturating_sub(7))
}

impl Histogram {
    pub fn record(&mut self, micros: i64) {
        *self.0.entry(bucket(micros)).or_default() += 1;
    }

    pub fn merge(&mut self, other: &Histogram) {
        other.0.iter().for_each(|(micros, count)| *self.0.entry(*micros).or_default() += count);
    }

    pub fn merged<'a>(parts: impl IntoIterator<Item = &'a Histogram>) -> Histogram {
        let mut whole = Histogram::default();
        parts.into_iter().for_each(|part| whole.merge(part));
        whole
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Returns a quantile in milliseconds, or `None` if nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> Option<f64> {
        let mut left = (self.count() as f64 * quantile).ceil() as i64;
        let reached = self.0.iter().find(|(_, count)| {
            left -= **count as i64;
            left <= 0
        });
        reached.map(|(micros, _)| *micros as f64 / 1_000.0)
    }

    pub fn summary(&self) -> serde_json::Value {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| self.quantile(quantile));
        serde_json::json!({ "count": self.count(), "p50_ms": p50, "p99_ms": p99, "max_ms": max })
    }
}
