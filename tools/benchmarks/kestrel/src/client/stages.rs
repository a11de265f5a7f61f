//! Where a change spent its time, as far as that can be seen from outside the engine.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::histogram::bucket;

/// A delivery passes through these in order.
pub const STAGES: [&str; 4] = [
    // From the commit until the ingester took it from its source.
    "source",
    // Until it reached the socket of the first of its clients.
    "engine_to_first_client",
    // Until it reached this client's.
    "engine_to_this_client",
    // Until the load generator had read it.
    "generator",
];

/// For deliveries of each duration, how many there were, and their total microseconds in each stage.
#[derive(Default, Serialize, Deserialize)]
pub struct Stages(BTreeMap<u64, (u64, [i64; STAGES.len()])>);

impl Stages {
    /// `ends` has the time from the commit to the end of each stage. Clocks differ a little, so one may seem to end after
    /// the next.
    pub fn record(&mut self, mut ends: [i64; STAGES.len()]) {
        (1..ends.len()).rev().for_each(|next| ends[next - 1] = ends[next - 1].min(ends[next]).max(0));
        let (count, sums) = self.0.entry(bucket(ends[ends.len() - 1])).or_default();
        *count += 1;
        sums.iter_mut().zip(ends).fold(0, |began, (sum, end)| {
            *sum += end - began;
            end
        });
    }

    pub fn merge(&mut self, other: &Stages) {
        for (duration, (more, others)) in &other.0 {
            let (count, sums) = self.0.entry(*duration).or_default();
            *count += more;
            sums.iter_mut().zip(others).for_each(|(sum, other)| *sum += other);
        }
    }

    /// The mean milliseconds in each stage, of the deliveries whose whole time is between two quantiles.
    pub fn between(&self, quantiles: Range<f64>) -> Option<[f64; STAGES.len()]> {
        let all = self.0.values().map(|(count, _)| *count as f64).reduce(|sum, count| sum + count)?;
        let (mut means, mut below) = ([0.0; STAGES.len()], 0.0);
        for (count, sums) in self.0.values() {
            let (count, above) = (*count as f64, below + *count as f64 / all);
            let weight = (above.min(quantiles.end) - quantiles.start.max(below)).max(0.0)
                / (quantiles.end - quantiles.start);
            means.iter_mut().zip(sums).for_each(|(mean, sum)| *mean += weight * *sum as f64 / count / 1e3);
            below = above;
        }
        Some(means)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_deliveries_have_their_own_stages() {
        let (mut stages, mut other) = (Stages::default(), Stages::default());
        (0..99).for_each(|_| stages.record([1_000, 3_000, 4_000, 5_000]));
        // Its first client seems to have had it later than it did.
        other.record([1_000, 9_000, 8_000, 90_000]);
        stages.merge(&other);
        let rounded = |quantiles| stages.between(quantiles).unwrap().map(f64::round);
        assert_eq!(rounded(0.45..0.55), [1.0, 2.0, 1.0, 1.0]);
        assert_eq!(rounded(0.99..1.0), [1.0, 7.0, 0.0, 82.0]);
        assert_eq!(Stages::default().between(0.0..1.0), None);
    }
}
