//! One node's copy of some shards, in one epoch. It has no clock and no runtime.
//!
//! Each change to a resident group overwrites the row, in memory or on disk, so the rows are at the newest position.
//! A read at an earlier position rolls them back through the history. A change reaches the history before the
//! rows, and a read looks at the rows before the history. A reader therefore needs no snapshot and blocks no
//! writer: if it saw the effect of a later change, it also finds that change, and undoes it.
//!
//! ```text
//! writer    applies the log                       coverage  what the history is complete for
//! read      answers a read                        resident  which groups have their rows here
//! rollback  undoes a group's later changes        space     where those rows are on disk
//! intake    makes a fill's rows resident          saved     what a restart begins from
//! transfer  what peers copy from each other       sorted_keys  their sort keys, in memory
//! ordered   answers a read of the first rows      shared    large rows that many groups have
//! first_key_steps  which of its groups it need not open
//! chosen_rows  fetches the rows that it has chosen
//! later_changes  undoes a few large transactions without sorting them
//! commit_times  when each transaction committed
//! cached_rows  the rows of small groups, in memory
//! shelf     takes the idle ones out of memory again
//! filtering  applies a read's filter and columns
//! directories  which groups have rows at all
//! old_rows  keeps the result of a slow roll-back, if it is small
//! ```

mod cached_rows;
mod chosen_rows;
mod commit_times;
mod coverage;
mod directories;
mod filtering;
mod first_key_steps;
mod intake;
mod later_changes;
mod memory;
mod old_rows;
mod ordered;
mod read;
mod resident;
mod rollback;
mod saved;
mod shared;
mod shelf;
mod sorted_keys;
mod space;
pub mod transfer;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

pub use commit_times::CommitRange;
pub use coverage::{Coverage, ShardRange};
pub use directories::{Collecting, Directories};
pub use intake::Intake;
use parking_lot::Mutex;
pub use read::{PageBuilder, ReadOutcome};
pub use resident::long_key_bytes;
use sv_limits::{Charge, Class};
use sv_model::{Batch, Checkpoint, CommitTime, CommitTimes, Epoch, Mark, Position, SourceHistory, planted};
use sv_ports::{CommitsRead, Outage, Page, Read, ResumePoint, SHARDS, Shard, ShardSet, StoreError, Want};
pub use writer::RowsVersion;

use crate::Config;
use crate::disk::{DiskError, FailStop, Volume, WriteBatch};
use crate::history::{History, Manifest};
use commit_times::{CommitIndex, StoredCommits};
use coverage::Footprint;
use old_rows::OldRows;
use ordered::OrderedRead;
use resident::ResidentGroups;
use rollback::Undos;
use saved::{RowsMark, SavedState};
use sorted_keys::SortedKeys;
use writer::{LogProgress, Writer};

/// Each opening of the disk takes this many bits' worth of new numbers for its spaces and resident groups.
const NUMBER_BITS: u32 = 36;
/// Each save looks at the cached groups of this many shards, and of more while the cache is over its bound.
const TENDED_SHARDS: usize = 16;

pub struct Replica {
    pub epoch: Epoch,
    /// It changes only under the `writer` lock.
    pub resident: ResidentGroups,
    pub commits: CommitIndex,
    pub directories: Directories,
    /// After a crash the rows can be ahead of the history. They cannot be read until the log is applied up to here.
    rows_ready_at: Mutex<Mark>,
    /// No table's columns have changed since this position.
    migrated_at: Mutex<Position>,
    /// No arrangement has been dropped, or has begun again, since this position.
    dropped_at: Mutex<Position>,
    config: Config,
    volume: Arc<dyn Volume>,
    history: History,
    /// It changes only under the `writer` lock. Readers take a snapshot.
    coverage: Mutex<Arc<Coverage>>,
    writer: Mutex<LogProgress>,
    undos: Mutex<Undos>,
    old_rows: Mutex<OldRows>,
    sorted_keys: SortedKeys,
    charge: Mutex<Charge>,
    next_tended: AtomicU8,
    saved: Mutex<SavedState>,
}

/// Says whether the replica or only the request is at fault.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReplicaError {
    /// The replica must be closed.
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Request(#[from] StoreError),
}

impl Replica {
    /// Starts on an empty volume. The shards are part of the first save, so that the log is replayed for them
    /// after a crash.
    pub fn create(
        volume: Arc<dyn Volume>,
        config: &Config,
        start: Checkpoint,
        shards: ShardSet,
    ) -> Result<Replica, DiskError> {
        let (epoch, coverage) = (start.epoch, Arc::new(Coverage::new(start, shards)));
        let (history, uptime) = (Manifest::default(), Duration::ZERO);
        let saved = SavedState { epoch, coverage, history, commits: None, openings: 0, uptime };
        Replica::open(volume, config, saved)
    }

    /// Returns `None` if nothing was ever saved on the volume.
    pub fn recover(volume: Arc<dyn Volume>, config: &Config) -> Result<Option<Replica>, DiskError> {
        SavedState::read(&*volume)?.map(|saved| Replica::open(volume, config, saved)).transpose()
    }

    fn open(volume: Arc<dyn Volume>, config: &Config, mut saved: SavedState) -> Result<Replica, DiskError> {
        let (volume, coverage) = (FailStop::wrap(volume), saved.coverage.clone());
        let history =
            History::open(volume.clone(), config, saved.history.clone(), &coverage.catalog, saved.uptime)?;
        saved.openings += 1;
        saved.write(&*volume, WriteBatch::new())?;
        let rows = RowsMark::read(&*volume)?;
        // Rows from a later incarnation than the history's may be from one that a restore has since undone.
        let is_doubtful = rows.is_some_and(|rows| !coverage.catalog.lineage.knows(rows.incarnation));
        let rows_mark = rows.filter(|_| !is_doubtful).map_or(coverage.mark, |rows| rows.mark);
        let unconfirmed =
            rows.and_then(|rows| rows.last).filter(|it| !is_doubtful && it.position > coverage.mark.position);
        let newest = rows_mark.max(coverage.mark).position;
        let replica = Replica {
            epoch: saved.epoch,
            resident: ResidentGroups::open(volume.clone(), config, saved.openings << NUMBER_BITS, newest)?,
            commits: CommitIndex::open(volume.clone(), saved.commits, &coverage),
            directories: Directories::default(),
            rows_ready_at: Mutex::new(rows_mark),
            migrated_at: Mutex::new(newest),
            dropped_at: Mutex::new(newest),
            config: config.clone(),
            volume,
            history,
            coverage: Mutex::new(coverage.clone()),
            writer: Mutex::new(LogProgress::new(coverage.mark, unconfirmed)),
            undos: Mutex::default(),
            old_rows: Mutex::default(),
            sorted_keys: SortedKeys::new(config.sorted_key_bytes),
            charge: Mutex::new(config.account.open(Class::Cache)),
            next_tended: AtomicU8::new(0),
            saved: Mutex::new(saved),
        };
        // Replaying the log would not keep a group current if its shard or arrangement came after the save.
        replica.writer().release(|group| {
            is_doubtful
                || coverage.range(Shard::of(group)).is_none()
                || !coverage.catalog.arrangements.contains_key(&group.arrangement)
        })?;
        Ok(replica)
    }

    fn writer(&self) -> Writer<'_> {
        Writer::new(self, self.writer.lock())
    }

    pub fn coverage(&self) -> Arc<Coverage> {
        self.coverage.lock().clone()
    }

    pub fn rows_ready_at(&self) -> Mark {
        *self.rows_ready_at.lock()
    }

    pub fn place(&self) -> ResumePoint {
        let Coverage { mark, last, catalog, .. } = &*self.coverage();
        ResumePoint { epoch: self.epoch, mark: *mark, catalog: catalog.clone(), last: *last }
    }

    pub fn source_history(&self) -> SourceHistory {
        SourceHistory { epoch: self.epoch, incarnation: self.coverage().catalog.lineage.current() }
    }

    /// What was read in another incarnation of the source may be something that a restore has undone.
    pub fn check_source_history(&self, history: SourceHistory) -> Result<(), StoreError> {
        if self.source_history() == history { Ok(()) } else { Err(Outage::Stale.into()) }
    }

    /// Retention may have removed changes at or before this position.
    pub fn floor(&self) -> Position {
        self.history.floor()
    }

    pub fn history_bytes(&self) -> u64 {
        self.history.bytes()
    }

    /// Succeeds if the history has every change to the groups after the position. Retention or the loss of a
    /// shard can remove history at any time, so a reader checks both before and after it reads.
    fn check_history(&self, groups: &Footprint, after: Position) -> Result<Arc<Coverage>, StoreError> {
        let coverage = self.coverage();
        coverage.check(groups, after, self.history.floor()).map(|()| coverage)
    }

    /// Old rows are made from new ones, so a column that has been migrated since is wrong in them. A reader that has
    /// yet to hear of the migration must not be given any.
    fn check_migrations(&self, read: &Read) -> Result<(), StoreError> {
        let heard = read.heard.max(read.want.span().1);
        let is_stale = heard < *self.migrated_at.lock() && !planted!("migration-unheard");
        if is_stale { Err(Outage::Stale.into()) } else { Ok(()) }
    }

    /// Makes a page of the answer to a read whose position has arrived.
    pub fn read(&self, read: &Read, may_be_slow: bool) -> Result<ReadOutcome, ReplicaError> {
        match filtering::sample(read).map(|sample| self.read(&sample, may_be_slow)) {
            None | Some(Ok(ReadOutcome::Page(Page { more: Some(_), .. }))) => {}
            Some(outcome) => return outcome,
        }
        let outcome = match &read.want {
            Want::Ordered { at, range } => OrderedRead::run(self, read, (*at, range), may_be_slow),
            Want::Rows { .. } | Want::Changes { .. } => PageBuilder::new(self, read, may_be_slow).run(),
        };
        let outcome = outcome.and_then(|outcome| match outcome {
            ReadOutcome::Page(page) => filtering::apply(self, read, page, may_be_slow),
            other => Ok(other),
        });
        match outcome {
            Err(ReplicaError::Request(StoreError::TooOld)) if self.may_have_missed_a_drop(read) => {
                Err(StoreError::from(Outage::Stale).into())
            }
            outcome => outcome,
        }
    }

    /// Answers a read whose position has arrived.
    pub fn commit_times(
        &self,
        CommitsRead { at, through, is_optional, .. }: CommitsRead,
    ) -> Result<CommitTimes, ReplicaError> {
        // This comes first, since a copy that completes during the read may bring the commit.
        let complete = self.coverage().shards(|range| range.complete);
        // Times are copied before history, so a node that has only the history is not about to get them.
        let has_history = at >= self.floor() && !self.coverage().shards(|range| range.since <= at).is_empty();
        let has_only_history = has_history && at < self.commits.after();
        let start = CommitTimes::block_start(through);
        let is_enough =
            |newest_first: &[_]| newest_first.last().is_some_and(|it: &CommitTime| it.position <= start);
        let CommitTimes(mut commits) = self.commits.read_back(through, is_enough)?.commits;
        commits.drain(..commits.partition_point(|commit| commit.position <= start).saturating_sub(1));
        if commits.first().is_some_and(|first| first.position <= at) || is_optional && has_only_history {
            return Ok(CommitTimes(commits));
        }
        let is_copying = complete.is_empty() || complete != self.coverage().kept();
        Err(if is_copying && at >= self.floor() { StoreError::Awaited } else { StoreError::TooOld }.into())
    }

    /// Whether the reader may have yet to hear that one of its arrangements has gone. It will then plan again, and only
    /// it can tell whether its clients must refetch.
    fn may_have_missed_a_drop(&self, read: &Read) -> bool {
        let (after, through) = read.want.span();
        !self.coverage().has_begun(&Footprint::of(&read.groups), after)
            && read.heard.max(through) < *self.dropped_at.lock()
    }

    /// Skips what it has already applied. Returns false, having done nothing, if the batch would leave a gap.
    pub fn apply(&self, batch: &Batch) -> Result<bool, DiskError> {
        self.writer().apply(batch)
    }

    /// Keeps exactly these shards from now on.
    pub fn keep(&self, shards: ShardSet) -> Result<(), DiskError> {
        let mut writer = self.writer();
        let loses_none = self.coverage().kept().iter().all(|shard| shards.contains(shard));
        writer.update_coverage(|coverage| coverage.keep(shards));
        if loses_none { Ok(()) } else { writer.release(|group| !shards.contains(Shard::of(group))) }
    }

    pub fn update_ranges(&self, shards: ShardSet, update: impl Fn(Shard, &mut ShardRange)) {
        self.writer().update_coverage(|coverage| coverage.update_ranges(shards, update));
    }

    /// Enforces the bounds, and makes all that has been applied durable. `elapsed` is the time since the last call.
    pub fn save(&self, elapsed: Duration) -> Result<(), DiskError> {
        let mut saved = self.saved.lock();
        let uptime = saved.uptime + elapsed;
        self.resident.evict(|| self.writer())?;
        self.resident.cache.add_allowance(elapsed);
        self.settle_memory();
        self.tend_cache()?;
        self.undos.lock().age(elapsed);
        self.old_rows.lock().age(elapsed);
        self.sorted_keys.tick(self.coverage().mark.frontier());
        metrics::gauge!("sharedview_store_sorted_key_bytes").set(self.sorted_keys.bytes() as f64);
        let coverage = self.coverage();
        let frontier = coverage.mark.frontier();
        let needed_after = coverage.first_start().map_or(frontier, |start| start.min(frontier));
        // The commits' times count towards the bound on the history, and may take up to half of it.
        let (most_bytes, commit_bytes) =
            (self.config.max_history_bytes, saved.commits.map_or(0, StoredCommits::bytes));
        self.history.trim(uptime, needed_after, most_bytes - commit_bytes.min(most_bytes / 2))?;
        let writer = self.writer();
        let mut next =
            SavedState { coverage: self.coverage(), history: self.history.cut()?, uptime, ..*saved };
        let unsaved = self.commits.unsaved();
        drop(writer);
        if !planted!("history-not-synced") {
            self.history.sync(&saved.history, &next.history)?;
        }
        self.commits.save(&unsaved, (self.floor(), most_bytes / 2), |commits, writes| {
            next.commits = Some(commits);
            // An idle node writes only once a minute, to record its uptime.
            let is_idle = (&next.coverage, &next.history, next.commits)
                == (&saved.coverage, &saved.history, saved.commits)
                && writes.is_empty()
                && uptime.as_secs() / 60 == saved.uptime.as_secs() / 60;
            if is_idle { Ok(()) } else { next.write(&*self.volume, writes) }
        })?;
        *saved = next;
        self.history.remove_retired()
    }

    /// Makes room in the cache of rows if it is nearly full, and spends any spare writes on unwritten groups.
    fn tend_cache(&self) -> Result<(), DiskError> {
        let cache = &self.resident.cache;
        for _ in (0..SHARDS).take_while(|tended| *tended < TENDED_SHARDS || cache.bytes() > cache.max_bytes())
        {
            let shard = Shard(self.next_tended.fetch_add(1, Relaxed));
            if cache.is_large() {
                self.resident.shelve(shard);
            }
            let leaving = cache.is_nearly_full().then(|| self.resident.least_read_cached(shard));
            leaving.iter().flatten().try_for_each(|group| self.writer().write_back(group, true))?;
            self.write_back(shard, || cache.has_writes_to_spare())?;
        }
        metrics::gauge!("sharedview_store_cached_row_bytes").set(cache.bytes() as f64);
        Ok(())
    }

    /// Brings a shard's rows on disk up to date, a group at a time, for as long as the caller wishes.
    pub fn write_back(&self, shard: Shard, goes_on: impl Fn() -> bool) -> Result<(), DiskError> {
        let groups = goes_on().then(|| self.resident.unwritten(shard)).into_iter().flatten();
        groups.take_while(|_| goes_on()).try_for_each(|group| self.writer().write_back(&group, false))
    }

    /// Gives up the oldest history, to make room on a full disk.
    pub fn shed(&self) -> Result<(), DiskError> {
        self.history.shed()
    }

    /// The same for a volume that is too full for a replica to be opened on it.
    pub fn shed_unopened(volume: Arc<dyn Volume>, config: &Config) -> Result<(), DiskError> {
        let Some(saved) = SavedState::read(&*volume)? else { return Ok(()) };
        History::open(volume, config, saved.history, &saved.coverage.catalog, saved.uptime)?.shed()
    }

    /// Deletes a few of the rows of groups that are no longer resident. Returns whether there may be more.
    pub fn sweep(&self) -> Result<bool, DiskError> {
        self.resident.spaces.sweep(&*self.volume)
    }
}
