//! The leader's own copy of the newest batches: all that are not durable yet, and some that are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use metrics::gauge;
use sv_model::{Catalog, Clock, Mark};
use tokio::time::Instant;

use crate::format::Envelope;

/// This much is kept after it is durable, because asking the leader is the quickest way for a follower to fill a gap.
const KEPT_BYTES: usize = 8 << 20;
/// This much is kept while followers have gaps, because only the leader can answer many of them with one broadcast.
const WANTED_BYTES: usize = 128 << 20;
const WANTED_FOR: Duration = Duration::from_secs(3);

struct BacklogEntry {
    envelope: Envelope,
    /// Both are as at the last whole transaction in the envelope.
    catalog: Arc<Catalog>,
    clock: Clock,
    /// The total size of the envelopes that were published before this one.
    offset: u64,
}

#[derive(Default)]
pub struct Backlog {
    entries: VecDeque<BacklogEntry>,
    /// The total sizes of what has been published, and of what is durable.
    published: u64,
    durable: u64,
    wanted_at: Option<Instant>,
}

impl Backlog {
    pub fn push(&mut self, envelope: Envelope, catalog: Arc<Catalog>, clock: Clock) {
        let offset = self.published;
        self.published += envelope.bytes() as u64;
        self.entries.push_back(BacklogEntry { envelope, catalog, clock, offset });
        report(self.unsaved_bytes());
    }

    pub fn unsaved_bytes(&self) -> usize {
        (self.published - self.durable) as usize
    }

    pub fn want(&mut self) {
        self.wanted_at = Some(Instant::now());
    }

    /// Notes where the saved log ends, and drops what is no longer needed. If the saved log has lost data, it may end
    /// earlier than it did last time.
    pub fn settle(&mut self, saved: Mark) {
        // If NATS has saved nothing for so long, it has probably delivered no broadcasts either.
        if self.unsaved_bytes() > KEPT_BYTES {
            self.want();
        }
        let is_wanted = self.wanted_at.is_some_and(|at| at.elapsed() < WANTED_FOR);
        let kept = if is_wanted { WANTED_BYTES } else { KEPT_BYTES };
        self.durable = self.entries.get(self.index_after(saved)).map_or(self.published, |entry| entry.offset);
        while self.entries.front().is_some_and(|entry| self.durable - entry.offset > kept as u64) {
            self.entries.pop_front();
        }
        report(self.unsaved_bytes());
    }

    /// The first envelope that reaches past `mark`, as many more as fit in the limit, and the catalog and clock at the end of
    /// them.
    pub fn after(&self, mark: Mark, limit_bytes: usize) -> Option<(Vec<Envelope>, Arc<Catalog>, Clock)> {
        let mut entries = self.entries.range(self.index_after(mark)..);
        let first = entries.next()?;
        let end = first.offset + limit_bytes as u64;
        let more = entries.take_while(|entry| entry.offset + entry.envelope.bytes() as u64 <= end);
        let group: Vec<_> = [first].into_iter().chain(more).collect();
        let last = group.last()?;
        Some((group.iter().map(|entry| entry.envelope.clone()).collect(), last.catalog.clone(), last.clock))
    }

    fn index_after(&self, mark: Mark) -> usize {
        self.entries.partition_point(|entry| entry.envelope.tip.to <= mark)
    }
}

/// What is left is the next leader's to save.
impl Drop for Backlog {
    fn drop(&mut self) {
        report(0);
    }
}

fn report(unsaved_bytes: usize) {
    gauge!("sharedview_log_unsaved_bytes").set(unsaved_bytes as f64);
}
