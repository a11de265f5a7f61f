//! An open replica, and the waiting and queueing that it leaves to others.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_model::{Group, Mark};
use sv_ports::{CopyStatus, Outage, Page, Priority, Read, Shard, ShardSet, StoreError, Want, watch};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep, timeout};

use super::Context;
use super::flights::Flights;
use super::progress::Progress;
use crate::DiskError;
use crate::replica::{Answer, Failure, Range, Replica};

/// A read of more groups is too much work for the caller's thread, and for the lane of moves.
const FEW_GROUPS: usize = 256;
/// A read gives up if its groups are released this often between their fill and its turn.
const MAX_ATTEMPTS: usize = 5;
/// Batches come at least twice as often.
const SILENCE: Duration = Duration::from_secs(1);

/// Each kind of work queues on its own, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Move,
    Resume,
    FirstSync,
    /// Whole tables, and long roll-backs.
    Scan,
    /// What peers have and nobody here is waiting for.
    Copy,
}

impl Lane {
    pub const ALL: [Lane; 5] = [Lane::Move, Lane::Resume, Lane::FirstSync, Lane::Scan, Lane::Copy];

    /// How many reads, and how many fills, it runs at once.
    pub fn width(self) -> usize {
        match self {
            Lane::Move | Lane::Resume | Lane::FirstSync => 8,
            Lane::Scan => 4,
            Lane::Copy => 2,
        }
    }

    pub fn of(priority: Priority, scan: bool) -> Lane {
        match priority {
            _ if scan => Lane::Scan,
            Priority::Move => Lane::Move,
            Priority::Resume => Lane::Resume,
            Priority::FirstSync => Lane::FirstSync,
        }
    }
}

pub struct Session {
    pub context: Arc<Context>,
    pub replica: Replica,
    /// Random, and only ever compared for equality.
    pub id: [u8; 8],
    pub flights: Flights,
    pub shards_changed: Notify,
    /// Whether it has replayed what it missed while it was closed or cut off.
    pub caught_up: AtomicBool,
    progress: Progress,
    /// Set when the session must end.
    failure: watch::Sender<Option<DiskError>>,
    lanes: [Arc<Semaphore>; Lane::ALL.len()],
}

impl Session {
    pub fn new(context: Arc<Context>, replica: Replica) -> Arc<Session> {
        Arc::new(Session {
            context,
            progress: Progress::new(replica.coverage().mark),
            replica,
            id: RandomState::new().hash_one(()).to_le_bytes(),
            flights: Flights::default(),
            shards_changed: Notify::new(),
            caught_up: AtomicBool::new(false),
            failure: watch::Sender::new(None),
            lanes: Lane::ALL.map(|lane| Arc::new(Semaphore::new(lane.width()))),
        })
    }

    /// Runs something that may touch the disk. An error of the disk ends the session.
    pub async fn work<T: Send + 'static, E: Into<Failure>>(
        self: &Arc<Self>,
        work: impl FnOnce(&Replica) -> Result<T, E> + Send + 'static,
    ) -> Result<T, StoreError> {
        let session = self.clone();
        let work = move || {
            work(&session.replica).map_err(|failure| match failure.into() {
                Failure::Request(error) => error,
                Failure::Disk(error) => {
                    session.fail(error.clone());
                    Outage::Disk(error.to_string()).into()
                }
            })
        };
        self.context.blocking(work).await
    }

    pub async fn work_in<T: Send + 'static, E: Into<Failure>>(
        self: &Arc<Self>,
        lane: Lane,
        work: impl FnOnce(&Replica) -> Result<T, E> + Send + 'static,
    ) -> Result<T, StoreError> {
        // The work keeps its turn even if its caller leaves, since its thread is still busy.
        let turn = self.lanes[lane as usize].clone().acquire_owned().await.expect("it is never closed");
        self.work(move |replica| (work(replica), turn).0).await
    }

    pub async fn update_ranges(
        self: &Arc<Self>,
        shards: ShardSet,
        update: impl Fn(Shard, &mut Range) + Send + 'static,
    ) {
        let session = self.clone();
        self.context.blocking(move || session.replica.update_ranges(shards, update)).await;
    }

    fn fail(&self, error: DiskError) {
        self.failure.send_modify(|failure| _ = failure.get_or_insert(error));
    }

    pub async fn failed(&self) -> DiskError {
        self.failure.until(Option::clone).await
    }

    /// Everything that has the session while it waits must run under this, or the disk could not be closed.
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

    pub async fn close(self: Arc<Self>) {
        self.fail(DiskError::Io("closed".into()));
        let began = Instant::now();
        while Arc::strong_count(&self) > 1 {
            sleep(Duration::from_millis(2)).await;
        }
        let work_ended_after = began.elapsed();
        let (context, full) = (self.context.clone(), self.failed().await == DiskError::Full);
        let shed =
            context.blocking(move || Arc::into_inner(self).filter(|_| full).map(|last| last.replica.shed()));
        if let Some(Err(error)) = shed.await {
            tracing::error!(%error, "old history could not be removed from the full disk");
        }
        tracing::info!(?work_ended_after, closed_after = ?began.elapsed(), "the store has closed its disk");
    }

    pub fn announce_mark(&self) {
        self.progress.advance(self.replica.coverage().mark);
    }

    pub fn is_silent(&self) -> bool {
        self.progress.silence() > SILENCE
    }

    pub fn status(&self) -> CopyStatus {
        let (coverage, (resident_groups, resident_bytes)) =
            (self.replica.coverage(), self.replica.resident());
        let caught_up = self.caught_up.load(Relaxed);
        CopyStatus {
            frontier: Some((self.replica.epoch, coverage.mark.frontier())),
            silent: self.is_silent(),
            kept: coverage.shards(|_| true),
            complete: coverage.shards(|range| range.complete && caught_up),
            resident_groups,
            resident_bytes,
            history_bytes: self.replica.history_bytes(),
        }
    }

    pub async fn reach(&self, mark: Mark, patience: Duration) -> Result<(), StoreError> {
        let reached = self.progress.reach(mark);
        timeout(patience, reached).await.map_err(|_| StoreError::Unavailable(Outage::Behind))
    }

    pub async fn read(self: &Arc<Self>, read: Read, may_fill: bool) -> Result<Page, StoreError> {
        let scan =
            !matches!(read.want, Want::Changes { .. }) && read.groups.iter().any(Group::is_whole_table);
        let bulky = read.after.is_some() || read.groups.len() > FEW_GROUPS;
        let priority =
            if bulky && read.priority == Priority::Move { Priority::FirstSync } else { read.priority };
        self.read_in(Lane::of(priority, scan), read, may_fill).await
    }

    pub async fn read_in(
        self: &Arc<Self>,
        lane: Lane,
        read: Read,
        may_fill: bool,
    ) -> Result<Page, StoreError> {
        let began = Instant::now();
        let (kind, mark) = match read.want {
            Want::Rows { at } => ("rows", Mark::whole(at).max(self.replica.rows_ready_at())),
            Want::Untouched { at } => ("untouched", Mark::whole(at).max(self.replica.rows_ready_at())),
            Want::Changes { through, .. } => ("changes", Mark::whole(through)),
        };
        let answer = async {
            self.reach(mark, self.context.config.position_timeout).await?;
            if !read.is_within(&self.replica.coverage().catalog.lineage) {
                return Err(Outage::Stale.into());
            }
            if read.groups.len() <= FEW_GROUPS && self.replica.is_empty(&read) {
                return Ok(Page::default());
            }
            self.read_from_disk(lane, Arc::new(read), may_fill).await
        };
        let result = self.while_open(answer).await;
        metrics::histogram!("sharedview_store_read_seconds", "want" => kind).record(began.elapsed());
        result
    }

    async fn read_from_disk(
        self: &Arc<Self>,
        mut lane: Lane,
        read: Arc<Read>,
        may_fill: bool,
    ) -> Result<Page, StoreError> {
        let deadline = Instant::now() + self.context.config.fill_timeout;
        let mut filled_bytes = 0;
        for attempt in 0..MAX_ATTEMPTS {
            let shared = read.clone();
            match self.work_in(lane, move |replica| replica.read(&shared, lane >= Lane::Scan)).await? {
                Answer::Page(page) => return Ok(Page { filled_bytes, ..page }),
                Answer::Missing(groups) if may_fill || groups.is_empty() => {
                    let lane = |group: &Group| Lane::of(read.priority, group.is_whole_table());
                    let filled = self.flights.fill(groups.clone(), lane, attempt > 0);
                    let late = |_| {
                        StoreError::Unavailable(Outage::Source(
                            "the rows are still being read from the database".into(),
                        ))
                    };
                    tokio::time::timeout_at(deadline, filled).await.map_err(late)??;
                    filled_bytes += self.replica.resident_bytes_of(&groups);
                }
                Answer::Missing(_) => break,
                Answer::Slow => lane = Lane::Scan,
            }
        }
        Err(Outage::NotResident.into())
    }
}
