//! Spreads the timers of many connections.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Shortens an interval by up to a quarter, so that clients that connected together do not keep waking
/// together.
pub fn jittered(interval: Duration) -> Duration {
    shortened(interval, 4.0)
}

/// The same by up to a sixteenth, for a channel's heartbeats. They are frequent, so they soon spread, and each costs a write.
pub fn slightly_jittered(interval: Duration) -> Duration {
    shortened(interval, 16.0)
}

fn shortened(interval: Duration, parts: f64) -> Duration {
    static SPREAD: AtomicU32 = AtomicU32::new(0);
    // Steps of the golden ratio cover the range evenly.
    let fraction = f64::from(SPREAD.fetch_add(0x9e37_79b9, Ordering::Relaxed)) / f64::from(u32::MAX);
    interval.mul_f64(1.0 - fraction / parts)
}
