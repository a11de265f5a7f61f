//! The pages of first syncs, and the memory that they share.
//!
//! A page is read whole, and then encoded as fast as its client reads, so slow clients could hold all the
//! memory. Disconnecting them would stop a client on a poor network from ever finishing. But a page is a pure
//! function of its position and cursor. When others are waiting for memory, a slow client's rows are therefore
//! dropped, and are read again when it wants more.
//!
//! A row that is larger than a page by itself is charged to a [`Room`] of its own, so that others never queue behind it.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use sv_model::{Position, Row};
use sv_ports::{Cursor, Reserved, Room, Tab};
use sv_query::Plan;
use sv_serve::{Refusal, Subscription, SyncPage};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};

use crate::access::quota::Meter;
use crate::access::quota::User;
use crate::config::Config;
use crate::detached::detach;
use crate::shared_rows::{SharedRows, are_worth_sharing};
use crate::stream::framer::{Framer, PIECE_BYTES};
use crate::transport::body::Body;

/// How long a first sync waits for memory before it is told to try again.
const QUEUE_TIME: Duration = Duration::from_secs(5);
/// A page's rows may be dropped once its client has kept them waiting for this long in all.
const SLOW: Duration = Duration::from_secs(1);
pub const NO_MEMORY: Refusal = Refusal::Unavailable("too many first syncs are under way");
const CHANGED: Refusal = Refusal::Unavailable("the page has changed since it was first read");
/// About what a message adds to its row, and to each column.
const MESSAGE_BYTES: usize = 192;
const COLUMN_BYTES: usize = 16;
const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);

pub struct PageMemory {
    /// A permit is a byte.
    free: Arc<Semaphore>,
    /// What is reserved for a page until it has been read.
    page_bytes: u32,
    /// For the rows that are larger than that.
    large_rows: Room,
    shared_rows: SharedRows,
    /// The pages that have had to wait for their clients.
    sending: Mutex<Vec<Weak<Mutex<Sending>>>>,
    /// When memory is next reclaimed. One waiting request holds this lock, and reclaims for all of them.
    next_reclaim: tokio::sync::Mutex<Instant>,
}

impl PageMemory {
    pub fn new(config: &Config) -> Arc<PageMemory> {
        let (total_bytes, page_bytes) = (config.first_sync_bytes, config.page_bytes);
        Arc::new(PageMemory {
            free: Arc::new(Semaphore::new(total_bytes)),
            page_bytes: page_bytes.min(total_bytes).try_into().unwrap_or(u32::MAX),
            large_rows: Room::new(total_bytes),
            shared_rows: SharedRows::new(&config.account),
            sending: Mutex::default(),
            next_reclaim: Instant::now().into(),
        })
    }

    /// Waits for some memory, and meanwhile takes back that of slow clients.
    async fn wait<T>(&self, reserving: impl Future<Output = T>, patience: Duration) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            memory = timeout(patience, reserving) => memory.map_err(|_| NO_MEMORY),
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
    pub at: Position,
    rows: std::vec::IntoIter<Row>,
    /// What is left to send of the latest row's message, if that is too long for one piece.
    text: Bytes,
    _memory: OwnedSemaphorePermit,
    _room: Reserved,
}

impl BufferedRows {
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    /// Their memory stays reserved until this is dropped.
    pub fn drain(&mut self) -> impl Iterator<Item = Row> {
        self.rows.by_ref()
    }

    /// About the length of their messages, up to that of a piece.
    pub fn text_bytes(&self, plan: &Plan) -> usize {
        let (rows, fixed) = (self.rows.as_slice(), MESSAGE_BYTES + COLUMN_BYTES * plan.columns.len());
        rows.iter().map(|row| fixed + row.encoded().len()).sum::<usize>().min(PIECE_BYTES)
    }

    /// Returns whether all the rows have gone into the framer without filling its piece.
    pub fn encode_if_few(mut self, framer: &mut Framer) -> bool {
        framer.describe_relations();
        self.rows.all(|row| {
            row.encoded().len() < PIECE_BYTES && {
                framer.row(&row);
                !framer.is_full()
            }
        })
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

    /// Takes the framer's piece, and keeps all but the start of a long one. Returns how much it has kept too.
    fn take_piece(&mut self, framer: &mut Framer) -> (Bytes, usize) {
        let mut piece = framer.take();
        match &mut self.rows {
            Some(rows) if piece.len() > 2 * PIECE_BYTES => {
                rows.text = piece.split_off(PIECE_BYTES);
                (Bytes::copy_from_slice(&piece), rows.text.len())
            }
            _ => (piece, 0),
        }
    }

    /// The next piece of the text that was kept. It is a copy, since a socket can hold it for as long as it likes.
    fn take_text(&mut self) -> Option<Bytes> {
        let text = &mut self.rows.as_mut()?.text;
        Some(Bytes::copy_from_slice(&text.split_to(PIECE_BYTES.min(text.len()))))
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
    /// Requests with the secret have no user, and queue in the order in which they came.
    pub user: Option<Arc<User>>,
}

impl PageReader {
    /// Returns the page's rows, and the cursor of the next page if there is one.
    pub async fn read(&self, meter: Option<Arc<Meter>>) -> Result<(BufferedRows, Option<Cursor>), Refusal> {
        let Some(meter) = meter else { return self.read_after(self.after.clone(), QUEUE_TIME).await };
        let mut this = self.clone();
        let read = move |tab: Option<Tab>| async move {
            if let Some(tab) = tab {
                this.subscription.charge_to(tab);
            }
            this.read_after(this.after.clone(), QUEUE_TIME).await
        };
        meter.run((self.subscription.clone(), self.subscription.plan().charge), read).await
    }

    async fn read_after(
        &self,
        after: Option<Cursor>,
        patience: Duration,
    ) -> Result<(BufferedRows, Option<Cursor>), Refusal> {
        let is_large = |row: &Row| row.encoded().len() > self.memory.page_bytes as usize;
        let large_bytes = |(page, _): &(SyncPage, _)| {
            page.rows.iter().filter(|row| is_large(row)).map(|row| row.encoded().len()).sum()
        };
        let read = || self.read_page(after.clone(), patience);
        let wait = |reserving| self.memory.wait(reserving, patience);
        let ((mut page, memory), room) = self.memory.large_rows.fit(read, large_bytes, drop, wait).await?;
        // The engine's copy holds room that other reads are waiting for, and a slow client must not keep that.
        page.rows.iter_mut().filter(|row| is_large(row)).for_each(|row| *row = row.detached());
        metrics::counter!("sharedview_first_sync_rows_total").increment(page.rows.len() as u64);
        let rows = BufferedRows {
            at: page.at,
            rows: page.rows.into_iter(),
            text: Bytes::new(),
            _memory: memory,
            _room: room,
        };
        Ok((rows, page.more))
    }

    async fn read_page(
        &self,
        after: Option<Cursor>,
        patience: Duration,
    ) -> Result<(SyncPage, OwnedSemaphorePermit), Refusal> {
        let (reading, queueing) = match &self.user {
            Some(user) => {
                (user.page_reads.clone().acquire_owned().await.ok(), Some(user.page_queue.lock().await))
            }
            None => (None, None),
        };
        let memory = self
            .memory
            .wait(self.memory.free.clone().acquire_many_owned(self.memory.page_bytes), patience)
            .await;
        drop(queueing);
        let memory = memory?.expect("it is never closed");
        // The engine goes on with a read when its client hangs up, so a task of its own keeps the turn and the memory.
        let (mut subscription, at) = (self.subscription.clone(), self.at);
        if let Some(user) = &self.user {
            subscription.act_for(user.number);
        }
        let read = detach(async move {
            let page = subscription.first_sync(at, after).await;
            drop(reading);
            page.map(|page| (page, memory))
        });
        let (page, mut memory) = read.outcome().await??;
        let bytes: usize = page.rows.iter().map(|row| row.encoded().len()).sum();
        drop(memory.split(memory.num_permits().saturating_sub(bytes)));
        Ok((page, memory))
    }

    /// Reads the rows that follow the first `sent`. A page ends early when its reads are slow, so this time the
    /// same rows may be split among pages differently. Their order is always the same.
    async fn read_again(&self, mut sent: usize) -> Result<BufferedRows, Refusal> {
        // An aggregate's page would then be another fold. The response is broken off, and its client asks again.
        if self.subscription.plan().aggregate.is_some() {
            return Err(CHANGED);
        }
        let mut after = self.after.clone();
        loop {
            // The response has begun, and its own deadline bounds the wait.
            let (mut rows, more) = self.read_after(after, Duration::MAX).await?;
            if rows.count() > sent {
                rows.rows.by_ref().take(sent).for_each(drop);
                return Ok(rows);
            }
            sent -= rows.count();
            after = Some(more.ok_or(CHANGED)?);
        }
    }

    /// Encodes exactly the rows that [`PageReader::read`] gave, but for the first `skip`. `finish` makes the last piece.
    pub async fn send(
        self,
        rows: BufferedRows,
        skip: usize,
        mut framer: Framer,
        finish: impl FnOnce(Framer) -> Bytes + Send + 'static,
    ) -> Result<Body, Refusal> {
        let has_runs = are_worth_sharing(self.subscription.plan(), rows.rows.as_slice());
        let pieces = Box::pin(try_stream! {
            for await piece in self.encode(rows, skip, &mut framer) {
                yield piece?;
            }
            yield finish(framer);
        });
        if !has_runs {
            return Body::from_pieces(pieces).await;
        }
        // Only once it has given a piece can its memory be taken back from a client that does not read.
        let (first, rest) = pieces.into_future().await;
        Ok(Body::Pieces(stream::iter(first).chain(rest).boxed()))
    }

    /// The text of the page's next run, of at most so many rows, and how many it has.
    fn take_run(&self, page: &Mutex<Sending>, framer: &mut Framer, most: usize) -> Option<(Bytes, usize)> {
        let mut page = page.lock();
        let rows = &mut page.rows.as_mut()?.rows;
        let next = &rows.as_slice()[..most.min(rows.len())];
        let (piece, count) = self.memory.shared_rows.encode(self.subscription.plan(), next, framer)?;
        rows.nth(count - 1);
        Some((piece, count))
    }

    /// Encodes the page's rows after the first `skip`, and yields each piece that fills. The rest stays in the framer.
    pub fn encode(
        &self,
        mut rows: BufferedRows,
        skip: usize,
        framer: &mut Framer,
    ) -> impl Stream<Item = Result<Bytes, Refusal>> {
        let (total, plan) = (rows.count(), self.subscription.plan());
        let has_runs = are_worth_sharing(plan, rows.rows.as_slice());
        rows.rows.by_ref().take(skip).for_each(drop);
        let page = Arc::new(Mutex::new(Sending::new(rows)));
        try_stream! {
            let (mut sent, mut unsent_text, mut is_watched) = (skip, 0, false);
            while sent < total || unsent_text > 0 {
                let piece = if unsent_text > 0 {
                    page.lock().take_text().inspect(|text| unsent_text -= text.len())
                } else if has_runs && let Some((piece, count)) = self.take_run(&page, framer, total - sent) {
                    sent += count;
                    Some(piece)
                } else {
                    let mut page = page.lock();
                    sent += page.encode(framer, total - sent);
                    framer.is_full().then(|| {
                        let piece;
                        (piece, unsent_text) = page.take_piece(framer);
                        piece
                    })
                };
                if let Some(piece) = piece {
                    if !std::mem::replace(&mut is_watched, true) {
                        self.memory.watch(&page);
                    }
                    page.lock().waiting_since = Some(Instant::now());
                    yield piece;
                    page.lock().resume();
                    self.subscription.give_way().await;
                } else if unsent_text > 0 {
                    // The text is the end of the latest row's message, which comes out the same again.
                    let mut rows = self.read_again(sent - 1).await?;
                    framer.row(&rows.rows.next().expect("it has a row after those"));
                    let message = framer.take();
                    rows.text = message.slice(message.len().checked_sub(unsent_text).ok_or(CHANGED)?..);
                    drop(message);
                    *page.lock() = Sending::new(rows);
                } else if sent < total {
                    page.lock().rows = None;
                    let rows = self.read_again(sent).await?;
                    *page.lock() = Sending::new(rows);
                }
            }
        }
    }
}
