//! How long the store takes to answer, which decides how long a reader waits for another's fill.
//!
//! A reader who gives up on a fill asks the store for all its groups, at a position that is by then older. That helps if the one fill
//! is slow. If the whole store is slow it gains nothing, and makes the store slower. See `journal/misses.md`.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_model::Priority;

/// The estimate rises by a quarter and falls by a thirty-second, so about one read in eight takes longer. No single read moves it far.
const RISE: u64 = 4;
const FALL: u64 = 32;
const LEAST_RISE_MICROS: u64 = 500;
/// A fill is worth waiting for as long as so many reads take.
const READS: u32 = 2;
/// A user with many slow reads must not make others wait for longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// In microseconds, by [`Priority`], since the store has a queue for each.
#[derive(Default)]
pub(crate) struct Latency([AtomicU64; Priority::ALL.len()]);

impl Latency {
    pub fn note(&self, priority: Priority, taken: Duration) {
        let taken = taken.min(LONGEST_WAIT).as_micros() as u64;
        let next = |usual: u64| match taken > usual {
            true => taken.min(usual + LEAST_RISE_MICROS.max(usual / RISE)),
            false => taken.max(usual - usual / FALL),
        };
        _ = self.0[priority as usize].fetch_update(Relaxed, Relaxed, |usual| Some(next(usual)));
    }

    /// How long a reader should wait before it asks the store itself.
    pub fn worthwhile_wait(&self, priority: Priority) -> Duration {
        LONGEST_WAIT.min(READS * Duration::from_micros(self.0[priority as usize].load(Relaxed)))
    }
}
