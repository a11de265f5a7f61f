//! Kestrel: a load for a sync engine, and the gates that it must pass. See `README.md`.
//!
//! It shares no code with the engine, which it knows only by its command line, its HTTP and its SQL.

pub mod client;
pub mod control;
pub mod histogram;
pub mod meter;
pub mod model;
pub mod people;
pub mod postgres;
pub mod report;
pub mod run;
pub mod source;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Microseconds since 1970, by this machine's clock.
pub fn now() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

pub async fn sleep_until(micros: i64) {
    tokio::time::sleep(Duration::from_micros((micros - now()).max(0) as u64)).await;
}
