//! The leader's own copy of the newest links: all that are not durable yet, and a few that are.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_log::{Catalog, Mark};

use crate::format::Link;

/// Durable links are kept this far back, since asking the leader is the quickest repair.
const KEPT_BYTES: usize = 8 << 20;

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

    /// Notes where the saved log ends. That may be before where it ended last time, if it lost data.
    pub fn settle(&mut self, saved: Mark) {
        self.durable = self.entries.get(self.index_after(saved)).map_or(self.published, |entry| entry.offset);
        while self.entries.front().is_some_and(|entry| self.durable - entry.offset > KEPT_BYTES as u64) {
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
