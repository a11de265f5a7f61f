//! How long a source gathers commits.
//!
//! A batch wakes every process of a cluster, however little it holds. So batches are kept a short time apart, which a lone
//! commit never waits for. That time grows with the load, and steeply near the most that a walsender can carry, since CPU
//! then matters more than latency. `journal/waits.md` and `journal/following-the-log.md` have the measurements.

use std::time::Duration;

use tokio::time::Instant;

use crate::Pace;

/// The least time between batches, on average.
const SHORTEST: Duration = Duration::from_micros(800);
/// The pause for each commit a second, until it is the usual one. A batch costs as much as a hundred commits.
const FOR_EACH_COMMIT: Duration = Duration::from_nanos(800);
const USUAL: Duration = Duration::from_millis(4);
/// The pause grows to its limit between these two rates, in commits a second.
const BUSY_RATE: f64 = 30_000.0;
const FULL_RATE: f64 = 50_000.0;

impl Pace {
    /// The pace of the log's batches. Its load is counted in commits.
    pub fn of_commits(longest: Duration, now: Instant) -> Pace {
        Pace::with_curve(longest, now, |longest, rate| {
            let share = (rate - BUSY_RATE) / (FULL_RATE - BUSY_RATE);
            longest
                .mul_f64(share.clamp(0.0, 1.0))
                .max(FOR_EACH_COMMIT.mul_f64(rate).clamp(SHORTEST, USUAL))
                .min(longest)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits arrive evenly for two seconds. Returns the number of batches in the second, and whether any commit waited.
    fn run(commits_a_second: u32) -> (u32, bool) {
        let start = Instant::now();
        let mut pace = Pace::of_commits(Duration::from_millis(25), start);
        let (mut held, mut batches, mut has_waited) = (0, 0, false);
        for commit in 0..2 * commits_a_second {
            let now = start + Duration::from_secs(1) * commit / commits_a_second;
            held += 1;
            if now < pace.due() {
                has_waited = true;
            } else {
                pace.note_batch(now, std::mem::take(&mut held));
                batches += u32::from(commit >= commits_a_second);
            }
        }
        (batches, has_waited)
    }

    #[test]
    fn batches_are_bounded_at_any_load_and_long_only_at_full_load() {
        assert_eq!(run(1_000), (1_000, false));
        for (rate, expected) in
            [(2_500, 500), (6_250, 250), (25_000, 250), (40_000, 60), (50_000, 40), (100_000, 40)]
        {
            let (batches, _) = run(rate);
            assert!(
                batches.abs_diff(expected) <= expected / 8,
                "{batches} batches at {rate} commits a second"
            );
        }
    }
}
