//! Tells a check of the catalog how long ago the transactions that it is about to judge can have committed.
//!
//! A key's index that was switched off by hand, switched on, and then rebuilt concurrently leaves no trace. A check that
//! is late cannot rule that out, so it doubts every replaced index. See `find_unenforced_keys` in `sql/keys.sql`.

use std::collections::VecDeque;

use serde::Deserialize;
use sv_model::Position;

/// With one a second, that is more than a check may be late by.
const KEPT_READINGS: usize = 8;
/// Makes a check late, however recent the last one was.
pub const LONG_AGO: &str = "-infinity";

/// The end of the WAL, and a time on Postgres's clock just before it was read.
#[derive(Deserialize)]
pub struct HeadReading {
    pub head: Position,
    pub read_at: String,
}

#[derive(Default)]
pub struct RecentHeads(VecDeque<HeadReading>);

impl RecentHeads {
    pub fn note(&mut self, reading: HeadReading) {
        self.0.push_front(reading);
        self.0.truncate(KEPT_READINGS);
    }

    /// A time before every commit that is after the position.
    pub fn time_before(&self, position: Position) -> String {
        let passed = self.0.iter().find(|reading| reading.head <= position);
        passed.map_or("epoch".into(), |reading| reading.read_at.clone())
    }
}
