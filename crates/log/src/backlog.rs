//! The leader's own copy of the newest links: all that are not durable yet, and a few that are.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Catalog, Mark};
use tokio::time::Instant;

use crate::format::Link;

/// Durable links are kept this far back, since asking the leader is the quickest repair.
const KEPT_BYTES: usize = 8 << 20;
/// And this far while readers have gaps, since it is the only repair that a crowd can share.
const WANTED_BYTES: usize = 128 << 20;
const WANTED_FOR: Duration = Duration::from_secs(3);

struct Entry {
    link: Link,
    /// As of the link's frontier.
    catalog: Arc<Catalog>,
    /// The size of every link before this one.
    offset: u64,
}

#[derive(Default)]
pub struct Backlog {
    entries: VecDeque<Entry>,
    /// Sizes, counted like `Entry::offset`.
    published: u64,
    durable: u64,
    wanted_at: Option<Instant>,
}

impl Backlog {
    pub fn push(&mut self, link: Link, catalog: Arc<Catalog>) {
        let offset = self.published;
        self.published += link.bytes() as u64;
        self.entries.push_back(Entry { link, catalog, offset });
    }

    pub fn unsaved_bytes(&self) -> usize {
        (self.published - self.durable) as usize
    }

    pub fn want(&mut self) {
        self.wanted_at = Some(Instant::now());
    }

    /// Notes where the saved log ends. That may be before where it ended last time, if it lost data.
    pub fn settle(&mut self, saved: Mark) {
        // What could not be saved for so long has probably not been heard either.
        if self.unsaved_bytes() > KEPT_BYTES {
            self.want();
        }
        let is_wanted = self.wanted_at.is_some_and(|at| at.elapsed() < WANTED_FOR);
        let kept = if is_wanted { WANTED_BYTES } else { KEPT_BYTES };
        self.durable = self.entries.get(self.index_after(saved)).map_or(self.published, |entry| entry.offset);
        while self.entries.front().is_some_and(|entry| self.durable - entry.offset > kept as u64) {
            self.entries.pop_front();
        }
    }

    /// The links from the first that reaches past `mark`: one, and as many more as fit. With them comes
    /// the catalog at their end.
    pub fn after(&self, mark: Mark, limit_bytes: usize) -> Option<(Vec<Link>, Arc<Catalog>)> {
        let mut entries = self.entries.range(self.index_after(mark)..);
        let first = entries.next()?;
        let end = first.offset + limit_bytes as u64;
        let more = entries.take_while(|entry| entry.offset + entry.link.bytes() as u64 <= end);
        let group: Vec<_> = [first].into_iter().chain(more).collect();
        Some((group.iter().map(|entry| entry.link.clone()).collect(), group.last()?.catalog.clone()))
    }

    fn index_after(&self, mark: Mark) -> usize {
        self.entries.partition_point(|entry| entry.link.tip.to <= mark)
    }
}
