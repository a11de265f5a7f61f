//! Groups that a serve node reads again and again, such as a giant team's projects. Every member's first
//! sync would go to the two nodes that own such a group, so each serve node keeps a copy current from the log.

mod copies;
mod group;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use foldhash::fast::FixedState;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use sv_log::{Epoch, Group, Life, Position};
use sv_ports::{Log, LogEvent, Page, Priority, Read, Store, StoreError, Want, watch};
use tokio::time::{Instant, timeout};

use crate::merge::{Part, merge, narrow};
use copies::Copies;

/// A group is hot once its rows are read this often within one `PERIOD`.
const HOT_READS: u32 = 8;
const PERIOD: Duration = Duration::from_secs(10);
/// The counts start again at this size, or when the period ends.
const COUNTED_BYTES: usize = 4 << 20;
/// A read of more groups than this is not counted, since it would flush the counts.
const COUNTED_PER_READ: usize = 1024;
/// The reader follows the same log as the copies, so it can be a moment ahead of them.
const CATCH_UP: Duration = Duration::from_millis(20);
const LOAD_PAGE_BYTES: usize = 1 << 20;
const CONCURRENT_LOADS: usize = 8;

/// A [`Store`] that gives exactly the answers of the one behind it.
pub struct HotGroups {
    inner: Arc<dyn Store>,
    copies: Arc<Mutex<Copies>>,
    counts: Mutex<Counts>,
    frontier: watch::Receiver<Position>,
}

struct Counts {
    reads: HashMap<Group, u32, FixedState>,
    bytes: usize,
    began: Instant,
}

impl HotGroups {
    /// The task that follows the log ends when the result is dropped.
    pub fn start(inner: Arc<dyn Store>, log: &dyn Log, limit_bytes: usize) -> HotGroups {
        let copies = Arc::new(Mutex::new(Copies::new(limit_bytes)));
        let (reached, frontier) = watch::channel(Position::default());
        tokio::spawn(follow(log.follow(None), Arc::downgrade(&copies), reached));
        let counts = Mutex::new(Counts { reads: Default::default(), bytes: 0, began: Instant::now() });
        HotGroups { inner, copies, counts, frontier }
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
        let (_, at) = read.want.span();
        timeout(CATCH_UP, self.frontier.clone().wait_for(|frontier| *frontier >= at)).await.ok();
        let (near, far) = self.copies.lock().read(&read);
        metrics::counter!("sharedview_hot_group_reads_total").increment(near.groups.len() as u64);
        let mut parts = vec![near];
        if !far.is_empty() {
            let rest = narrow(&read, &far);
            self.count(&rest);
            parts.push(Part { groups: far, page: self.inner.read(rest).await? });
        }
        merge(&read, parts)
    }
}

async fn follow(
    mut log: BoxStream<'static, LogEvent>,
    copies: Weak<Mutex<Copies>>,
    reached: watch::Sender<Position>,
) {
    while let Some(event) = log.next().await {
        let Some(copies) = copies.upgrade() else { return };
        let frontier = copies.lock().apply(&event);
        reached.send_replace(frontier);
    }
}

/// Where a copy begins. Changes after it are already being noted while its rows load.
#[derive(Clone, Copy, PartialEq)]
struct Start {
    epoch: Epoch,
    life: Life,
    at: Position,
}

async fn load(store: Arc<dyn Store>, copies: Arc<Mutex<Copies>>, group: Group, start: Start) {
    let want = Want::Rows { at: start.at };
    let mut read = Read::new(start.epoch, vec![group.clone()], want, LOAD_PAGE_BYTES, Priority::FirstSync);
    read.life = start.life;
    loop {
        let page = store.read(read.clone()).await.ok();
        read.after = page.as_ref().and_then(|page| page.more.clone());
        if !copies.lock().load(&group, start, page) {
            return;
        }
    }
}
