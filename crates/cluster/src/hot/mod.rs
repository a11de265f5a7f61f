//! Groups that a serve node reads again and again, such as a giant team's projects. Every member's first
//! sync would go to the two nodes that own such a group, so each serve node keeps a copy current from the log.

mod copies;
mod group;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use foldhash::fast::FixedState;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_model::{Epoch, Group, Position, SourceHistory};
use sv_ports::{Health, Log, LogError, LogEvent, Page, Priority, Read, ResumePoint, Store, StoreError, Want};
use tokio::time::Instant;

use crate::merge::{PartialPage, merge, narrow};
use copies::Copies;

/// A group is hot once its rows are read this often within one `PERIOD`.
const HOT_READS: u32 = 8;
const PERIOD: Duration = Duration::from_secs(10);
/// The counts start again at this size, or when the period ends.
const COUNTED_BYTES: usize = 4 << 20;
/// A read of more groups than this is not counted, since it would flush the counts.
const COUNTED_PER_READ: usize = 1024;
const LOAD_PAGE_BYTES: usize = 1 << 20;
const CONCURRENT_LOADS: usize = 8;

/// A [`Store`] and a [`Log`] that give exactly the answers of those behind it. The copies are fed by what the
/// log's first follower takes, so they are never behind that follower, and need no task to be woken for each batch.
pub struct HotGroups {
    inner: Arc<dyn Store>,
    log: Arc<dyn Log>,
    is_followed: AtomicBool,
    copies: Arc<Mutex<Copies>>,
    counts: Mutex<Counts>,
}

struct Counts {
    reads: HashMap<Group, u32, FixedState>,
    bytes: usize,
    began: Instant,
}

impl HotGroups {
    pub fn new(inner: Arc<dyn Store>, log: Arc<dyn Log>, limit_bytes: usize) -> Arc<HotGroups> {
        let copies = Arc::new(Mutex::new(Copies::new(limit_bytes)));
        let counts = Mutex::new(Counts { reads: Default::default(), bytes: 0, began: Instant::now() });
        Arc::new(HotGroups { inner, log, is_followed: AtomicBool::new(false), copies, counts })
    }

    fn count(&self, read: &Read) {
        if matches!(read.want, Want::Changes { .. }) || read.groups.len() > COUNTED_PER_READ {
            return;
        }
        let mut counts = self.counts.lock();
        if counts.bytes > COUNTED_BYTES || counts.began.elapsed() > PERIOD {
            (counts.bytes, counts.began) = (0, Instant::now());
            counts.reads.clear();
        }
        // The later pages of one large read do not make its groups hot.
        for group in
            read.groups.iter().filter(|group| read.after.as_ref().is_none_or(|at| at.group < **group))
        {
            let reads = *counts.reads.entry(group.clone()).and_modify(|reads| *reads += 1).or_insert(1);
            if reads == 1 {
                counts.bytes += size_of::<(Group, u32)>() + group.key.encoded().len();
            } else if reads.is_multiple_of(HOT_READS)
                && let Some(start) = self.copies.lock().begin(group, CONCURRENT_LOADS)
            {
                tokio::spawn(load(self.inner.clone(), self.copies.clone(), group.clone(), start));
            }
        }
    }
}

#[async_trait]
impl Store for HotGroups {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        if !self.copies.lock().has_any(&read.groups) {
            self.count(&read);
            return self.inner.read(read).await;
        }
        let (near, far) = self.copies.lock().read(&read);
        metrics::counter!("sharedview_hot_group_reads_total").increment(near.groups.len() as u64);
        let mut parts = vec![near];
        if !far.is_empty() {
            let rest = narrow(&read, &far);
            self.count(&rest);
            parts.push(PartialPage { groups: far, page: self.inner.read(rest).await? });
        }
        merge(&read, parts)
    }

    async fn health(&self) -> Health {
        self.inner.health().await
    }

    async fn is_log_silent(&self) -> bool {
        self.inner.is_log_silent().await
    }

    async fn is_out_of_reach(&self) -> bool {
        self.inner.is_out_of_reach().await
    }
}

#[async_trait]
impl Log for HotGroups {
    fn follow(&self, from: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
        let (events, copies) = (self.log.follow(from), self.copies.clone());
        if self.is_followed.swap(true, Ordering::Relaxed) {
            return events;
        }
        events.inspect(move |event| copies.lock().apply(event)).boxed()
    }

    async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
        self.log.current_epoch().await
    }
}

/// Where a copy begins. Changes after it are already being noted while its rows load.
#[derive(Clone, Copy, PartialEq)]
struct Start {
    history: SourceHistory,
    at: Position,
}

async fn load(store: Arc<dyn Store>, copies: Arc<Mutex<Copies>>, group: Group, start: Start) {
    let mut read = Read {
        history: start.history,
        groups: vec![group.clone()],
        want: Want::Rows { at: start.at },
        heard: start.at,
        after: None,
        limit_bytes: LOAD_PAGE_BYTES,
        priority: Priority::FirstSync,
    };
    loop {
        let page = store.read(read.clone()).await.ok();
        read.after = page.as_ref().and_then(|page| page.more.clone());
        if !copies.lock().load(&group, start, page) {
            return;
        }
    }
}
