//! Batching in proportion to load.
//!
//! Each batch has a fixed cost: a query at the source, a wake-up on every node, and a write to each socket. A busy
//! stream should share that cost among many commits, and a quiet one should not wait for commits that are not coming.
//! So the pause after a batch grows with the stream's recent rate, from nothing up to a limit.

mod commits;

use std::time::Duration;

use tokio::time::Instant;

/// The rate, in bytes a second, at which the pause reaches its limit. It is about 50,000 commits of one row.
const FULL_RATE: f64 = 24e6;
/// The rate is an average over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// Timers fire up to this late, which is longer than most pauses. So a pause counts from when the last one was due to
/// end, if that was this recent. Short pauses then add up until they are worth a timer, and the average is right.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// Gives the pause from its limit and the recent load.
type Curve = fn(Duration, f64) -> Duration;

pub struct Pace {
    longest: Duration,
    curve: Curve,
    /// The recent load: the sizes of batches, for each second.
    rate: f64,
    last_batch: Instant,
    due: Instant,
}

impl Pace {
    /// A pace that is in proportion to the load, which is counted in bytes.
    pub fn new(longest: Duration, now: Instant) -> Pace {
        Pace::with_curve(longest, now, |longest, rate| longest.mul_f64((rate / FULL_RATE).min(1.0)))
    }

    pub(crate) fn with_curve(longest: Duration, now: Instant, curve: Curve) -> Pace {
        Pace { longest, curve, rate: 0.0, last_batch: now, due: now - TIMER_SLACK }
    }

    /// When the next batch may be taken. On a quiet stream that is in the past.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// Notes that a batch of this size was taken at `now`.
    pub fn note_batch(&mut self, now: Instant, size: usize) {
        let elapsed = now - std::mem::replace(&mut self.last_batch, now);
        self.rate *= (-elapsed.div_duration_f64(MEMORY)).exp();
        self.rate += size as f64 / MEMORY.as_secs_f64();
        let pause = (self.curve)(self.longest, self.rate);
        self.due = Pace::end_of_pause(self.due, now, pause);
    }

    /// When a pause that begins `now` should end, if the one before was to end at `last_end`.
    pub fn end_of_pause(last_end: Instant, now: Instant, pause: Duration) -> Instant {
        last_end.clamp(now - TIMER_SLACK, now) + pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits of 480 bytes arrive evenly for two seconds, and a timer fires a millisecond late. Returns the number of
    /// batches in the last second, and the longest wait.
    fn run(commits_a_second: u32) -> (u32, Duration) {
        let start = Instant::now();
        let mut pace = Pace::new(Duration::from_millis(10), start);
        let arrival = |commit: u32| start + Duration::from_secs(1) * commit / commits_a_second;
        let (mut next, mut batches, mut longest_wait) = (0, 0, Duration::ZERO);
        while next < 2 * commits_a_second {
            let (first, oldest) = (next, arrival(next));
            let now = if pace.due() <= oldest { oldest } else { pace.due() + Duration::from_millis(1) };
            while arrival(next) <= now {
                next += 1;
            }
            pace.note_batch(now, 480 * (next - first) as usize);
            batches += u32::from(first >= commits_a_second);
            longest_wait = longest_wait.max(now - oldest);
        }
        (batches, longest_wait)
    }

    #[test]
    fn a_quiet_stream_never_waits() {
        assert_eq!(run(10), (10, Duration::ZERO));
        assert_eq!(run(1_000), (1_000, Duration::ZERO));
    }

    #[test]
    fn the_pause_is_in_proportion_to_the_rate_up_to_its_limit() {
        for (rate, expected) in [(5_000, 1_000), (12_500, 400), (25_000, 200), (50_000, 100), (500_000, 100)]
        {
            let (batches, longest_wait) = run(rate);
            assert!(
                batches.abs_diff(expected) <= expected / 20,
                "{batches} batches at {rate} commits a second"
            );
            assert!(longest_wait <= Duration::from_millis(11));
        }
    }
}
