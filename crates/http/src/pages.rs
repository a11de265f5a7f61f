//! The pages of first syncs, and the memory that they share.
//!
//! A page is read whole, and then encoded as fast as its client reads, so slow clients could hold all the
//! memory. Disconnecting them would stop a client on a poor network from ever finishing. But a page is a pure
//! function of its position and cursor. When others are waiting for memory, a slow client's rows are therefore
//! dropped, and are read again when it wants more.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use futures::Stream;
use parking_lot::Mutex;
use sv_model::{Position, Row};
use sv_ports::Cursor;
use sv_serve::{Refusal, Subscription, SubsetReader};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::access::{Meter, User};
use crate::body::Pieces;
use crate::framer::Framer;

/// How long a first sync waits for memory before it is told to try again.
const QUEUE_TIME: Duration = Duration::from_secs(5);
/// A page's rows may be dropped once its client has kept them waiting for this long in all.
const SLOW: Duration = Duration::from_secs(1);
const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);

pub struct PageMemory {
    /// A permit is a byte.
    free: Arc<Semaphore>,
    /// What is reserved for a page until it has been read.
    page_bytes: u32,
    /// The pages that have had to wait for their clients.
    sending: Mutex<Vec<Weak<Mutex<Sending>>>>,
    /// When memory is next reclaimed. One waiting request holds this lock, and reclaims for all of them.
    next_reclaim: tokio::sync::Mutex<Instant>,
}

impl PageMemory {
    pub fn new(total_bytes: usize, page_bytes: usize) -> Arc<PageMemory> {
        Arc::new(PageMemory {
            free: Arc::new(Semaphore::new(total_bytes)),
            page_bytes: page_bytes.min(total_bytes).try_into().unwrap_or(u32::MAX),
            sending: Mutex::default(),
            next_reclaim: Instant::now().into(),
        })
    }

    async fn reserve(&self) -> OwnedSemaphorePermit {
        tokio::select! {
            biased;
            memory = self.free.clone().acquire_many_owned(self.page_bytes) => memory.expect("it is never closed"),
            never = self.reclaim() => match never {},
        }
    }

    async fn reclaim(&self) -> Infallible {
        let mut next = self.next_reclaim.lock().await;
        loop {
            sleep_until(*next).await;
            *next = Instant::now() + RECLAIM_INTERVAL;
            let pages: Vec<_> = self.sending.lock().iter().filter_map(Weak::upgrade).collect();
            // A page that is locked is being encoded, and so is not waiting for its client.
            pages.iter().filter_map(|page| page.try_lock()).for_each(|mut page| page.drop_rows_if_slow());
        }
    }

    fn watch(&self, page: &Arc<Mutex<Sending>>) {
        let mut sending = self.sending.lock();
        if sending.len() == sending.capacity() {
            sending.retain(|page| page.strong_count() > 0);
            let pages = sending.len();
            sending.reserve(pages);
        }
        sending.push(Arc::downgrade(page));
    }
}

/// Rows, with the memory that accounts for them.
pub struct BufferedRows {
    rows: std::vec::IntoIter<Row>,
    _memory: OwnedSemaphorePermit,
}

impl BufferedRows {
    pub fn count(&self) -> usize {
        self.rows.len()
    }
}

/// The part of a page that has been read and not yet encoded.
struct Sending {
    rows: Option<BufferedRows>,
    /// How long the client has kept these rows waiting, apart from the present wait.
    waited: Duration,
    waiting_since: Option<Instant>,
}

impl Sending {
    fn new(rows: BufferedRows) -> Sending {
        Sending { rows: Some(rows), waited: Duration::ZERO, waiting_since: None }
    }

    fn drop_rows_if_slow(&mut self) {
        let is_slow = self.waiting_since.is_some_and(|since| self.waited + since.elapsed() >= SLOW);
        if is_slow && self.rows.take().is_some() {
            metrics::counter!("sharedview_evictions_total", "reason" => "page").increment(1);
        }
    }

    /// Encodes up to `most` rows, until the framer has a full piece. Returns how many.
    fn encode(&mut self, framer: &mut Framer, most: usize) -> usize {
        let mut count = 0;
        while count < most
            && !framer.is_full()
            && let Some(row) = self.rows.as_mut().and_then(|rows| rows.rows.next())
        {
            framer.row(&row);
            count += 1;
        }
        count
    }

    fn resume(&mut self) {
        self.waited += self.waiting_since.take().map_or(Duration::ZERO, |since| since.elapsed());
    }
}

/// All that it takes to read one page, as often as need be.
#[derive(Clone)]
pub struct PageReader {
    pub memory: Arc<PageMemory>,
    pub subscription: Subscription,
    pub at: Position,
    pub after: Option<Cursor>,
    /// Set if only a subset of the rows is read, with the number of rows that are still wanted.
    pub subset: Option<(SubsetReader, u64)>,
    /// Requests with the secret have no user, and queue in the order in which they came.
    pub user: Option<Arc<User>>,
}

impl PageReader {
    /// Returns the page's rows, and the cursor of the next page if there is one.
    pub async fn read(&self, meter: Option<Arc<Meter>>) -> Result<(BufferedRows, Option<Cursor>), Refusal> {
        let this = self.clone();
        let read = async move { this.read_after(this.after.clone(), QUEUE_TIME).await };
        match meter {
            Some(meter) => meter.run(self.subscription.clone(), read).await,
            None => read.await,
        }
    }

    /// Moves on to the page after one of `count` rows.
    pub fn advance(&mut self, more: Cursor, count: u64) {
        self.after = Some(more);
        self.subset.iter_mut().for_each(|(_, wanted)| *wanted -= count);
    }

    pub fn wants_rows(&self) -> bool {
        self.subset.as_ref().is_none_or(|(_, wanted)| *wanted > 0)
    }

    async fn read_after(
        &self,
        after: Option<Cursor>,
        patience: Duration,
    ) -> Result<(BufferedRows, Option<Cursor>), Refusal> {
        let (reading, queueing) = match &self.user {
            Some(user) => {
                (user.page_reads.clone().acquire_owned().await.ok(), Some(user.page_queue.lock().await))
            }
            None => (None, None),
        };
        let memory = timeout(patience, self.memory.reserve()).await;
        drop(queueing);
        let memory = memory.map_err(|_| Refusal::Unavailable("too many first syncs are under way"))?;
        // The engine goes on with a read when its client hangs up, so a task of its own keeps the turn and the memory.
        let (subscription, subset, at) = (self.subscription.clone(), self.subset.clone(), self.at);
        let read = tokio::spawn(async move {
            let page = match subset {
                Some((subset, wanted)) => subset.page(at, after, wanted).await,
                None => subscription.first_sync(at, after).await,
            };
            drop(reading);
            page.map(|page| (page, memory))
        });
        let (page, mut memory) =
            read.await.unwrap_or(Err(Refusal::Unavailable("this node is shutting down")))?;
        let bytes: usize = page.rows.iter().map(|row| row.encoded().len()).sum();
        drop(memory.split(memory.num_permits().saturating_sub(bytes)));
        metrics::counter!("sharedview_first_sync_rows_total").increment(page.rows.len() as u64);
        Ok((BufferedRows { rows: page.rows.into_iter(), _memory: memory }, page.more))
    }

    /// Reads the rows that follow the first `sent`. A page ends early when its reads are slow, so this time the
    /// same rows may be split among pages differently. Their order is always the same.
    async fn read_again(&self, mut sent: usize) -> Result<BufferedRows, Refusal> {
        let mut after = self.after.clone();
        loop {
            // The response has begun, and its own deadline bounds the wait.
            let (mut rows, more) = self.read_after(after, Duration::MAX).await?;
            if rows.count() > sent {
                rows.rows.by_ref().take(sent).for_each(drop);
                return Ok(rows);
            }
            sent -= rows.count();
            after = Some(more.ok_or(Refusal::Unavailable("the page has changed since it was first read"))?);
        }
    }

    /// Encodes exactly the rows that [`PageReader::read`] gave. `finish` makes the last piece.
    pub fn send(
        self,
        rows: BufferedRows,
        mut framer: Framer,
        finish: impl FnOnce(Framer) -> Bytes + Send + 'static,
    ) -> Pieces {
        Box::pin(try_stream! {
            for await piece in self.encode(rows, 0, &mut framer) {
                yield piece?;
            }
            yield finish(framer);
        })
    }

    /// Encodes the page's rows after the first `skip`, and yields each piece that fills. The rest stays in the framer.
    pub fn encode(
        &self,
        mut rows: BufferedRows,
        skip: usize,
        framer: &mut Framer,
    ) -> impl Stream<Item = Result<Bytes, Refusal>> {
        let total = rows.count();
        rows.rows.by_ref().take(skip).for_each(drop);
        let page = Arc::new(Mutex::new(Sending::new(rows)));
        try_stream! {
            let (mut sent, mut is_watched) = (skip, false);
            while sent < total {
                sent += page.lock().encode(framer, total - sent);
                if framer.is_full() {
                    if !std::mem::replace(&mut is_watched, true) {
                        self.memory.watch(&page);
                    }
                    page.lock().waiting_since = Some(Instant::now());
                    yield framer.take();
                    page.lock().resume();
                    self.subscription.give_way().await;
                } else if sent < total {
                    page.lock().rows = None;
                    let rows = self.read_again(sent).await?;
                    *page.lock() = Sending::new(rows);
                }
            }
        }
    }
}
