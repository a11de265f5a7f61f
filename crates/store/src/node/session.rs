//! A replica whose disk is open. It adds what the replica leaves out: waiting for the log, queueing by priority,
//! and threads for the work that touches the disk.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use sv_model::{CommitTimes, Mark, Position, Row};
use sv_ports::{
    CommitsRead, CopyStatus, Outage, Page, Priority, Read, Shard, ShardSet, StoreError, Tab, Want, watch,
};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::NodeContext;
use super::applied::AppliedMark;
use super::directories::DirectoryWishes;
use super::fill_queue::{Asker, FillQueue};
use super::read_ahead::ReadAhead;
use super::schedule::{Job, Schedule};
use super::wide_reads::WideReads;
use crate::DiskError;
use crate::replica::{Intake, PageBuilder, ReadOutcome, Replica, ReplicaError, ShardRange};

/// For up to this many groups, a look in memory takes less time than handing the read to another thread.
const INLINE_GROUPS: usize = 256;
/// A read asks for its groups to be filled at most this often. It takes more than once if a peer had claimed some
/// of them, or if they are evicted before the read's turn.
const MAX_FILLS: usize = 4;
/// While the source is up, batches come at least twice as often as this.
const SILENCE: Duration = Duration::from_secs(1);

/// Random, and only ever compared for equality. It tells a peer that this node has opened its disk again.
pub type SessionId = u64;

pub struct StoreSession {
    pub context: Arc<NodeContext>,
    pub replica: Arc<Replica>,
    pub id: SessionId,
    pub fills: FillQueue,
    pub directory_wishes: DirectoryWishes,
    pub wide_reads: WideReads,
    pub read_ahead: ReadAhead,
    pub shards_changed: Notify,
    /// Whether it has replayed what it missed while it was closed, or cut off from the log.
    pub caught_up: AtomicBool,
    /// Each time that the node finds itself behind a peer: a count of those times, and the shards that such peers have.
    overtaken: watch::Sender<(u64, ShardSet)>,
    applied: AppliedMark,
    /// It is set when the session must end.
    failure: watch::Sender<Option<DiskError>>,
    pub schedule: Arc<Schedule>,
    /// Dropping it tells the [`Closer`] that nobody uses the replica any more, so it must be the last field.
    _in_use: oneshot::Sender<()>,
}

/// Ends a session, and closes its disk.
pub struct Closer(oneshot::Receiver<()>);

impl Closer {
    pub async fn close(self, session: Arc<StoreSession>) {
        session.fail(DiskError::Io("closed".into()));
        let (context, replica, began) = (session.context.clone(), session.replica.clone(), Instant::now());
        let is_full = session.failed().await == DiskError::Full;
        drop(session);
        let _ = self.0.await;
        let work_ended_after = began.elapsed();
        // The closure drops the last reference to the replica, which waits for the disk.
        if let Some(Err(error)) = context.blocking(move || is_full.then(|| replica.shed())).await {
            tracing::error!(%error, "old history could not be removed from the full disk");
        }
        tracing::info!(?work_ended_after, closed_after = ?began.elapsed(), "the store has closed its disk");
    }
}

impl StoreSession {
    pub fn new(context: Arc<NodeContext>, replica: Replica) -> (Arc<StoreSession>, Closer) {
        let (in_use, unused) = oneshot::channel();
        let session = StoreSession {
            schedule: Schedule::new(context.config.cores),
            context,
            applied: AppliedMark::new(replica.coverage().mark),
            replica: Arc::new(replica),
            id: RandomState::new().hash_one(()) | 1 << 63,
            fills: FillQueue::default(),
            directory_wishes: DirectoryWishes::default(),
            wide_reads: WideReads::default(),
            read_ahead: ReadAhead::default(),
            shards_changed: Notify::new(),
            caught_up: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            overtaken: watch::Sender::default(),
            _in_use: in_use,
        };
        (Arc::new(session), Closer(unused))
    }

    /// Runs something that may touch the disk. If the disk fails, the session ends.
    pub async fn work<T: Send + 'static, E: Into<ReplicaError>>(
        self: &Arc<Self>,
        work: impl FnOnce(&Replica) -> Result<T, E> + Send + 'static,
    ) -> Result<T, StoreError> {
        let session = self.clone();
        let work = move || {
            let result = work(&session.replica).map_err(|error| match error.into() {
                ReplicaError::Request(error) => error,
                ReplicaError::Disk(error) => {
                    session.fail(error.clone());
                    Outage::Disk(error.to_string()).into()
                }
            });
            // The result may hold the disk too, as a fill's shared rows do. If the caller has left, it is dropped first.
            (result, session)
        };
        self.context.blocking(work).await.0
    }

    /// The same, once the priority has a turn free.
    pub async fn work_at<T: Send + 'static, E: Into<ReplicaError>>(
        self: &Arc<Self>,
        priority: Priority,
        work: impl FnOnce(&Replica) -> Result<T, E> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.work_in((priority, Job::Read), work).await
    }

    /// The work keeps its turn even if its caller leaves, since its thread is still busy.
    pub async fn work_in<T: Send + 'static, E: Into<ReplicaError>>(
        self: &Arc<Self>,
        (priority, job): (Priority, Job),
        work: impl FnOnce(&Replica) -> Result<T, E> + Send + 'static,
    ) -> Result<T, StoreError> {
        let turn = self.schedule.take(priority, job).await;
        self.work(move |replica| (work(replica), turn).0).await
    }

    pub async fn update_ranges(
        self: &Arc<Self>,
        shards: ShardSet,
        update: impl Fn(Shard, &mut ShardRange) + Send + 'static,
    ) {
        let session = self.clone();
        self.context.blocking(move || session.replica.update_ranges(shards, update)).await;
    }

    pub async fn take_rows(
        self: &Arc<Self>,
        mut intake: Intake,
        rows: Vec<Row>,
    ) -> Result<Intake, StoreError> {
        self.work_in((intake.priority, Job::Intake), move |replica| {
            intake.take_rows(replica, &rows).map(|()| intake)
        })
        .await
    }

    pub async fn finish_intake(
        self: &Arc<Self>,
        intake: Intake,
        visible_through: Position,
    ) -> Result<(), StoreError> {
        self.finish_intake_with(intake, Vec::new(), visible_through).await
    }

    /// The same, with the last of its rows.
    pub async fn finish_intake_with(
        self: &Arc<Self>,
        mut intake: Intake,
        rows: Vec<Row>,
        visible_through: Position,
    ) -> Result<(), StoreError> {
        let job = (intake.priority, Job::Intake);
        let finish = move |replica: &Replica| {
            intake.take_rows(replica, &rows)?;
            intake.finish(replica, visible_through).map(|()| intake)
        };
        let intake = self.work_in(job, finish).await?;
        self.fills.refuse(&intake);
        Ok(())
    }

    fn fail(&self, error: DiskError) {
        self.failure.send_modify(|failure| _ = failure.get_or_insert(error));
    }

    pub async fn failed(&self) -> DiskError {
        self.failure.until(Option::clone).await
    }

    /// Anything that waits while it holds the session must run under this, or the disk could not be closed.
    pub async fn while_open<T>(
        &self,
        work: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        tokio::select! {
            biased;
            result = work => result,
            _ = self.failed() => Err(Outage::NotResident.into()),
        }
    }

    /// Wakes the reads whose position has now been applied.
    pub fn announce_mark(&self) {
        self.applied.advance(self.replica.coverage().mark);
    }

    pub fn is_silent(&self) -> bool {
        self.applied.silence() > SILENCE
    }

    pub fn status(&self) -> CopyStatus {
        let (coverage, resident) = (self.replica.coverage(), self.replica.resident.totals());
        let caught_up = self.caught_up.load(Relaxed);
        CopyStatus {
            frontier: Some((self.replica.epoch, coverage.mark.frontier())),
            silent: self.is_silent(),
            has_failed: false,
            kept: coverage.kept(),
            complete: coverage.shards(|range| range.complete && caught_up),
            resident_groups: resident.groups,
            resident_bytes: resident.bytes,
            history_bytes: self.replica.history_bytes(),
        }
    }

    /// Waits until the log has been applied up to the mark.
    pub async fn wait_for(&self, mark: Mark, limit: Duration) -> Result<(), StoreError> {
        timeout(limit, self.applied.wait_for(mark)).await.map_err(|_| Outage::Behind.into())
    }

    /// Waits until a read or a fill needs more of the log, but no longer than the limit.
    pub async fn until_awaited(&self, limit: Duration) {
        _ = timeout(limit, self.applied.until_awaited()).await;
    }

    /// For how long the read or fill that has waited longest for the log has done so.
    pub fn longest_wait(&self) -> Duration {
        self.applied.longest_wait()
    }

    /// Sends away the reads that are waiting for the log or for a fill, if they are only of these shards.
    pub fn give_way(&self, shards: ShardSet) {
        self.overtaken.send_modify(|(count, latest)| (*count, *latest) = (*count + 1, shards));
    }

    /// Gives up a wait if this node turns out to be behind peers that can answer the read.
    async fn unless_overtaken(
        &self,
        read: &Read,
        wait: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let overtaken = async {
            let (before, _) = self.overtaken.get();
            let has_all =
                |theirs: &ShardSet| read.groups.iter().all(|group| theirs.contains(Shard::of(group)));
            self.overtaken.until(|(count, theirs)| (*count > before && has_all(theirs)).then_some(())).await
        };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            () = overtaken => Err(Outage::Behind.into()),
        }
    }

    pub async fn read(self: &Arc<Self>, read: Read, may_fill: bool) -> Result<Page, StoreError> {
        let began = Instant::now();
        let (kind, mark) = match read.want {
            Want::Rows { at } => ("rows", Mark::whole(at).max(self.replica.rows_ready_at())),
            Want::Ordered { at, .. } => ("ordered", Mark::whole(at).max(self.replica.rows_ready_at())),
            Want::Changes { through, .. } => ("changes", Mark::whole(through)),
        };
        let answer = async {
            self.unless_overtaken(&read, self.wait_for(mark, self.context.config.position_timeout)).await?;
            if !read.is_within(&self.replica.coverage().catalog.lineage) {
                return Err(Outage::Stale.into());
            }
            if let Some(ReadOutcome::Page(page)) = self.read_at_once(&read) {
                return Ok(page);
            }
            self.read_from_disk(Arc::new(with_libraries(read).await?), may_fill).await
        };
        let result = self.while_open(answer).await;
        metrics::histogram!("sharedview_store_read_seconds", "want" => kind).record(began.elapsed());
        result
    }

    pub async fn commit_times(self: &Arc<Self>, read: CommitsRead) -> Result<CommitTimes, StoreError> {
        let answer = async {
            self.wait_for(Mark::whole(read.through), self.context.config.position_timeout).await?;
            if !self.replica.coverage().catalog.lineage.includes(read.history.incarnation, read.through) {
                return Err(Outage::Stale.into());
            }
            self.work_at(Priority::Resume, move |replica| replica.commit_times(read)).await
        };
        self.while_open(answer).await
    }

    /// The outcome of a small read, if memory alone gives it. A trip to another thread would cost more than the read.
    fn read_at_once(&self, read: &Read) -> Option<ReadOutcome> {
        let is_small = read.groups.len() <= INLINE_GROUPS;
        let page = (is_small && (read.priority != Priority::Background || !self.schedule.is_overloaded()))
            .then(|| PageBuilder::new(&self.replica, read, false))?;
        if page.is_known_to_be_empty() {
            Some(ReadOutcome::Page(Page::default()))
        } else if page.is_in_memory() {
            self.replica.read(read, false).ok()
        } else {
            page.missing().map(ReadOutcome::Missing)
        }
    }

    async fn read_from_disk(self: &Arc<Self>, read: Arc<Read>, may_fill: bool) -> Result<Page, StoreError> {
        let deadline = Instant::now() + self.context.config.fill_timeout;
        let (mut is_long, mut fills) = (read.turn_priority() >= Priority::Scan, 0);
        let (on_the_page, mut charges) = Tab::open();
        let tab = Some(read.tab.as_ref().unwrap_or(&on_the_page));
        loop {
            let outcome = match self.read_at_once(&read).filter(|it| !matches!(it, ReadOutcome::Slow)) {
                Some(outcome) => outcome,
                None => {
                    let (shared, job) = (read.clone(), if is_long { Job::LongRead } else { Job::Read });
                    self.work_in((read.priority, job), move |replica| replica.read(&shared, is_long)).await?
                }
            };
            match outcome {
                ReadOutcome::Page(page) => {
                    self.wide_reads.note(&read);
                    return Ok(Page { filled_bytes: Tab::take_sum(&mut charges), ..page });
                }
                ReadOutcome::Slow => is_long = true,
                ReadOutcome::Missing(groups) if fills < MAX_FILLS && (may_fill || groups.is_empty()) => {
                    let catalog = self.replica.coverage().catalog.clone();
                    self.fills.forget_refusals(&catalog);
                    let is_urgent = read.priority <= Priority::Resume;
                    let filled = self.unless_overtaken(&read, async {
                        tokio::select! {
                            biased;
                            outcome = self.fills.fill(&groups, Asker { priority: read.priority, alone: fills > 0, tab }) => outcome,
                            error = self.fills.until_locked(&groups, &catalog), if is_urgent => Err(error),
                        }
                    });
                    let late = |_| Outage::Source("the rows are still being read from the database".into());
                    timeout_at(deadline, filled).await.map_err(late)??;
                    fills += 1;
                }
                ReadOutcome::Missing(_) => return Err(Outage::NotResident.into()),
            }
        }
    }
}

/// Opens this node's own libraries for the orders of text in a read that came from another node.
async fn with_libraries(mut read: Read) -> Result<Read, Outage> {
    let Want::Ordered { range, .. } = &mut read.want else { return Ok(read) };
    for order in Arc::make_mut(range).order.unopened() {
        let identity = order.identity().unwrap_or_default().to_owned();
        let opened = tokio::task::spawn_blocking(move || sv_collation::open(&identity)).await;
        *order = opened.map_err(|_| Outage::NotResident)?.map_err(|mismatch| {
            Outage::Misconfigured(format!("a store node cannot order text as the source does: {mismatch}"))
        })?;
    }
    Ok(read)
}

#[cfg(test)]
mod tests {
    use std::sync::{Weak, mpsc};

    use futures::FutureExt;
    use futures::stream::BoxStream;
    use sv_fixtures::sample;
    use sv_model::{Arrangement, Checkpoint, Epoch, Position, TableId, TableName};
    use sv_ports::{Fill, FillRequest, Ingest, IngestError, Log, LogError, LogEvent, NoPeers, ResumePoint};

    use super::*;
    use crate::memory_disk::MemoryDisk;
    use crate::{Config, DirectoryDisk, Disk};

    struct Unused;

    #[async_trait::async_trait]
    impl Log for Unused {
        fn follow(&self, _: Option<ResumePoint>) -> BoxStream<'static, LogEvent> {
            unreachable!()
        }

        async fn current_epoch(&self) -> Result<Option<Epoch>, LogError> {
            unreachable!()
        }
    }

    #[async_trait::async_trait]
    impl Ingest for Unused {
        async fn join(&self, _: TableName) -> Result<Position, IngestError> {
            unreachable!()
        }

        async fn arrange(&self, _: Vec<Arrangement>) -> Result<Position, IngestError> {
            unreachable!()
        }

        async fn delete_shape(&self, _: TableId, _: Option<u64>) -> Result<Position, IngestError> {
            unreachable!()
        }

        async fn head(&self) -> Result<Position, IngestError> {
            unreachable!()
        }

        async fn fill(&self, _: FillRequest) -> Result<Fill, IngestError> {
            unreachable!()
        }
    }

    /// Reports whether the session is still in use when it is dropped.
    struct Witness(Weak<StoreSession>, mpsc::Sender<bool>);

    impl Drop for Witness {
        fn drop(&mut self) {
            self.1.send(self.0.strong_count() > 0).unwrap();
        }
    }

    #[tokio::test]
    async fn the_disk_is_not_closed_before_the_result_of_abandoned_work_has_been_dropped() {
        let (config, folder) = (Config::default(), tempfile::tempdir().unwrap());
        let start = Checkpoint { epoch: sample::EPOCH, position: Position(1), catalog: sample::catalog() };
        let replica = Replica::create(MemoryDisk::default().open().unwrap(), &config, start, ShardSet::ALL);
        let context = NodeContext {
            config,
            // Only a real disk has its work done on another thread.
            disk: Arc::new(DirectoryDisk::new(folder.path())),
            log: Arc::new(Unused),
            ingest: Arc::new(Unused),
            peers: Arc::new(NoPeers),
            shards: watch::Sender::new(None),
        };
        let (session, _closer) = StoreSession::new(Arc::new(context), replica.unwrap());
        let ((finish, finishing), (report, reported)) = (mpsc::channel(), mpsc::channel());
        let witness = Witness(Arc::downgrade(&session), report);
        let work = move |_: &Replica| Ok::<_, DiskError>(finishing.recv().map(|()| witness));
        assert!(session.work(work).now_or_never().is_none());
        drop(session);
        finish.send(()).unwrap();
        assert!(reported.recv().unwrap());
    }
}
