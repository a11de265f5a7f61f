//! The `electric-cursor`, which a client puts in its next URL.
//!
//! That URL must differ from the last, or a cache would repeat its response. Otherwise the cursor is the coarse time, so
//! that clients at one offset share a URL.

use std::time::SystemTime;

const SECONDS: u64 = 20;

/// `repeated` is the client's cursor, if its offset has not moved.
pub fn next(repeated: Option<u64>) -> u64 {
    let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() / SECONDS);
    repeated.map_or(now, |last| now.max(last.wrapping_add(1)))
}
