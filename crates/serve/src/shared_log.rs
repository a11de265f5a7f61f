//! Follows the log once for all the workers of a node, each of which then reads it at its own pace.
//!
//! ```text
//!            the slowest      the fastest
//!                 ▼                ▼
//!  dropped ◄──  [ ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪ ]  ◄── witnesses, the judge of named shapes ◄── row cache ◄── keys ◄── log
//! ```
//!
//! The queue is filled only so far ahead of the fastest worker, so a node that is late as a whole leaves the log where it is
//! saved. It does not wait for the slowest. A worker whose next batch has been dropped replays the saved log by itself,
//! until it is back in the queue.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use parking_lot::Mutex;
use sv_model::{Catalog, Checkpoint, KeyMaker, KeyedBatch, SourceHistory, planted};
use sv_ports::{Anchor, LogEvent, ResumePoint};
use sv_rows::RowCache;
use tokio::sync::Notify;
use tokio::task::coop::consume_budget;

use crate::bursts::Burst;
use crate::common::Common;
use crate::named_shapes::{ShapesJudge, has_other_shapes};
use crate::witnesses::KnownCommits;

/// The queue holds up to `buffer_bytes`, and the fastest worker has up to one part in this many of that waiting. A late
/// worker takes as much in one go, so that it writes to each client once for all of it.
const READ_AHEAD_SHARE: usize = 2;
/// What a batch takes in the queue besides its changes.
const ENTRY_BYTES: usize = 256;

/// An event, and the commits of the history that it belongs to.
#[derive(Clone)]
pub(crate) struct Heard {
    pub news: News,
    pub commits: KnownCommits,
    /// A worker keeps it until its clients have had a turn.
    pub burst: Option<Arc<Burst>>,
}

/// A [`LogEvent`] whose keys have been made.
#[derive(Clone)]
pub(crate) enum News {
    Start(Checkpoint),
    Batch(KeyedBatch),
}

/// How far the node, or one worker, has come.
#[derive(Clone)]
struct Place {
    point: ResumePoint,
    commits: KnownCommits,
}

impl Place {
    fn at(Checkpoint { epoch, position, catalog }: &Checkpoint, commits: KnownCommits) -> Place {
        let point = ResumePoint::new(*epoch, sv_model::Mark::whole(*position));
        Place { point: ResumePoint { catalog: catalog.clone(), ..point }, commits }
    }

    fn pass(&mut self, batch: &KeyedBatch) {
        self.point.mark = batch.to;
        self.point.last = batch.transactions().next_back().map(Anchor::of).or(self.point.last);
        if let Some((_, catalog)) =
            batch.catalogs().next_back().filter(|_| !planted!("worker-starts-with-an-old-catalog"))
        {
            self.point.catalog = catalog.clone();
        }
    }

    /// Whether the source has not stopped between the two, nor the node begun afresh. One history then leads through both.
    fn is_in_history_of(&self, other: &Place) -> bool {
        self.commits.is(&other.commits) && self.is_in_incarnation_of(&other.point.catalog)
    }

    fn is_in_incarnation_of(&self, catalog: &Catalog) -> bool {
        self.point.catalog.lineage.current() == catalog.lineage.current()
    }

    /// There is none inside a transaction.
    fn start(&self) -> Option<Heard> {
        let ResumePoint { epoch, mark, catalog, .. } = self.point.clone();
        let news = News::Start(Checkpoint { epoch, position: mark.position, catalog });
        mark.is_whole().then(|| Heard { news, commits: self.commits.clone(), burst: None })
    }
}

#[derive(Default)]
struct Queue {
    /// Each has the bytes of all the events before it, since the node started.
    events: VecDeque<(Heard, usize)>,
    /// How many events have been dropped, and the bytes of all that there have been.
    dropped: usize,
    bytes: usize,
    end: Option<Place>,
    /// By worker, the number of the event that it takes next.
    cursors: BTreeMap<usize, usize>,
}

impl Queue {
    fn catalog(&self) -> Arc<Catalog> {
        self.end.as_ref().map(|end| end.point.catalog.clone()).unwrap_or_default()
    }

    fn count(&self) -> usize {
        self.dropped + self.events.len()
    }

    fn bytes_from(&self, number: usize) -> usize {
        let first = self.events.get(number.saturating_sub(self.dropped));
        first.map_or(0, |(_, before)| self.bytes - before)
    }

    fn fastest(&self) -> usize {
        self.cursors.values().copied().max().unwrap_or_default()
    }

    /// Drops what all workers have taken, and what is over the limit if one has. A single batch may be of any size.
    fn trim(&mut self, limit_bytes: usize) {
        let (slowest, fastest) = (self.cursors.values().copied().min().unwrap_or_default(), self.fastest());
        while self.dropped < slowest
            || self.dropped < fastest && self.bytes_from(self.dropped + 1) > limit_bytes
        {
            self.events.pop_front();
            self.dropped += 1;
        }
    }

    /// The number of the event that follows a place, if it is still here or is the next to come.
    fn number_after(&self, place: &Place) -> Option<usize> {
        let follows = |(heard, _): &(Heard, usize)| {
            matches!(&heard.news, News::Batch(batch) if batch.from == place.point.mark)
                && heard.commits.is(&place.commits)
        };
        let is_at_end = self.end.as_ref().is_some_and(|end| end.point.mark == place.point.mark);
        self.events
            .iter()
            .position(follows)
            .map(|index| self.dropped + index)
            .or(is_at_end.then(|| self.count()))
    }
}

pub(crate) struct SharedLog {
    common: Arc<Common>,
    queue: Mutex<Queue>,
    has_grown: Notify,
    was_read: Notify,
}

impl SharedLog {
    pub fn new(common: Arc<Common>) -> Arc<SharedLog> {
        let (queue, has_grown, was_read) = Default::default();
        Arc::new(SharedLog { common, queue, has_grown, was_read })
    }

    pub async fn fill(
        self: Arc<Self>,
        mut events: BoxStream<'static, LogEvent>,
        rows: RowCache,
    ) -> Infallible {
        let mut maker = KeyMaker::default();
        let has_room = |queue: &Queue| {
            queue.bytes_from(queue.fastest()) <= self.common.config.buffer_bytes / READ_AHEAD_SHARE
        };
        loop {
            while !has_room(&self.queue.lock()) {
                self.was_read.notified().await;
            }
            let Some(event) = events.next().await else { return std::future::pending().await };
            match event {
                LogEvent::Start(checkpoint) => {
                    maker = KeyMaker::new(&checkpoint.catalog);
                    rows.start(&checkpoint);
                    self.add(News::Start(checkpoint));
                }
                LogEvent::Batch(batch) => {
                    let batch = maker.key(batch);
                    if let Some((_, catalog)) = batch.catalogs().next_back() {
                        maker = KeyMaker::new(catalog);
                    }
                    rows.follow(&batch);
                    self.add(News::Batch(batch));
                }
            }
            self.has_grown.notify_waiters();
            consume_budget().await;
        }
    }

    fn add(&self, news: News) {
        let (queue, config) = (&mut *self.queue.lock(), &self.common.config);
        let former = queue.catalog();
        let (end, bytes) = match &news {
            News::Start(checkpoint) => {
                let commits = KnownCommits::after(checkpoint.position, config.recent_commits);
                self.common.judged_at.set(checkpoint.position);
                (queue.end.insert(Place::at(checkpoint, commits)), 0)
            }
            News::Batch(batch) => {
                let end = queue.end.as_mut().expect("the log opens with a start");
                batch.batches().for_each(|it| end.commits.note(it));
                end.pass(batch);
                (end, batch.bytes())
            }
        };
        let catalog = &end.point.catalog;
        if !Arc::ptr_eq(&former, catalog) && has_other_shapes(&former, catalog) {
            self.common.judged_at.set(end.point.mark.position);
            self.common.shapes_judge.get().into_iter().for_each(|judge| judge.take_catalog(catalog));
        }
        let burst = Some(self.common.bursts.begin().into());
        queue.events.push_back((Heard { news, commits: end.commits.clone(), burst }, queue.bytes));
        queue.bytes += ENTRY_BYTES + bytes;
    }

    pub fn newest_history(&self) -> Option<SourceHistory> {
        let queue = self.queue.lock();
        let ResumePoint { epoch, catalog, .. } = &queue.end.as_ref()?.point;
        Some(SourceHistory { epoch: *epoch, incarnation: catalog.lineage.current() })
    }

    pub fn newest_catalog(&self) -> Arc<Catalog> {
        self.queue.lock().catalog()
    }

    /// The judge is given each catalog before any worker is.
    pub fn judge_shapes_by(&self, judge: Arc<dyn ShapesJudge>) {
        let queue = self.queue.lock();
        self.common.judged_at.set(queue.end.as_ref().map(|end| end.point.mark.position).unwrap_or_default());
        self.common.shapes_judge.get_or_init(|| judge).take_catalog(&queue.catalog());
    }

    /// The whole log, for the first worker. Call it before [`SharedLog::fill`].
    pub fn read_from_first(self: &Arc<Self>) -> BoxStream<'static, Heard> {
        self.queue.lock().cursors.insert(0, 0);
        Reader { shared: self.clone(), worker: 0, place: None, replay: None }.into_stream()
    }

    /// A start at the end of the queue for another worker, and all that follows. There is none inside a transaction.
    pub fn read_from_end(self: &Arc<Self>, worker: usize) -> Option<(Heard, BoxStream<'static, Heard>)> {
        let mut reader = Reader { shared: self.clone(), worker, place: None, replay: None };
        Some((reader.skip_to_end()?, reader.into_stream()))
    }

    async fn until<T>(&self, mut find: impl FnMut() -> Option<T>) -> T {
        loop {
            let has_grown = self.has_grown.notified();
            if let Some(found) = find() {
                return found;
            }
            has_grown.await;
        }
    }
}

struct Reader {
    shared: Arc<SharedLog>,
    worker: usize,
    place: Option<Place>,
    replay: Option<BoxStream<'static, LogEvent>>,
}

impl Reader {
    fn into_stream(self) -> BoxStream<'static, Heard> {
        stream::unfold(self, async |mut reader| Some((reader.next().await, reader))).boxed()
    }

    async fn next(&mut self) -> Heard {
        let shared = self.shared.clone();
        let mut heard = shared.until(|| self.take()).await;
        if heard.is_none() {
            heard = self.replay().await;
        }
        let Some(heard) = heard else { return shared.until(|| self.skip_to_end()).await };
        match &heard.news {
            News::Start(checkpoint) => self.place = Some(Place::at(checkpoint, heard.commits.clone())),
            News::Batch(batch) => self.place.iter_mut().for_each(|place| place.pass(batch)),
        }
        heard
    }

    /// It is `None` if the next event has yet to come, and `Some(None)` if it has been dropped.
    fn take(&mut self) -> Option<Option<Heard>> {
        let queue = &mut *self.shared.queue.lock();
        let mut number = queue.cursors[&self.worker];
        if number < queue.dropped {
            let is_ours = |place: &&Place| queue.end.as_ref().is_some_and(|end| place.is_in_history_of(end));
            let Some(found) = self.place.as_ref().filter(is_ours).and_then(|it| queue.number_after(it))
            else {
                return Some(None);
            };
            (number, self.replay) = (found, None);
        }
        let heard = queue.events.get(number - queue.dropped).map(|(heard, _)| heard.clone());
        queue.cursors.insert(self.worker, number + usize::from(heard.is_some()));
        queue.trim(self.shared.common.config.buffer_bytes);
        self.shared.was_read.notify_one();
        heard.map(Some)
    }

    /// The next batch of the saved log, if the rest of the node has had the same. The witnesses are of that history.
    async fn replay(&mut self) -> Option<Heard> {
        let (shared, place) = (&self.shared, self.place.as_ref()?);
        let end = || shared.queue.lock().end.clone().filter(|end| place.is_in_history_of(end));
        end()?;
        let replay = self.replay.get_or_insert_with(|| {
            metrics::counter!("sharedview_worker_replays_total").increment(1);
            shared.common.log.follow(Some(place.point.clone()))
        });
        let LogEvent::Batch(batch) = replay.next().await? else { return None };
        let batch = KeyedBatch::from(batch);
        batch.catalogs().all(|(_, catalog)| place.is_in_incarnation_of(catalog)).then_some(())?;
        let has_passed = || end().map_or(Some(false), |end| (end.point.mark >= batch.to).then_some(true));
        let is_same = shared.until(has_passed).await;
        is_same.then(|| Heard { news: News::Batch(batch), commits: place.commits.clone(), burst: None })
    }

    fn skip_to_end(&mut self) -> Option<Heard> {
        let queue = &mut *self.shared.queue.lock();
        let start = queue.end.as_ref()?.start()?;
        (self.place, self.replay) = (queue.end.clone(), None);
        queue.cursors.insert(self.worker, queue.count());
        self.shared.was_read.notify_one();
        Some(start)
    }
}
