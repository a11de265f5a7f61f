//! The time of every commit for as far back as the history reaches, whichever shards it touched. Serve nodes make
//! [witnesses](sv_model::Witness) of them.
//!
//! Each block of the log that has a commit is one record. The keys descend, so a scan from a position goes back in time,
//! and finds the last commit before it however long ago that was. New commits reach the disk in the same write as the
//! saved state. So the disk has none beyond its mark, which a restore might undo while the node is down.

use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sv_model::{CommitTime, CommitTimes, Position, format};

use super::coverage::Coverage;
use crate::disk::{DiskError, Volume, WriteBatch};

const KEY_PREFIX: u8 = b'c';

pub struct CommitIndex {
    volume: Arc<dyn Volume>,
    /// Its lock is held while records are rewritten, so that no two writers merge into one.
    stored: Mutex<StoredCommits>,
    recent: Mutex<RecentCommits>,
}

/// The index's part of the saved state.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StoredCommits {
    /// The index has every commit after this position, and says nothing of earlier ones.
    after: Position,
    bytes: u64,
}

struct RecentCommits {
    /// A copy of [`StoredCommits::after`], which readers can have while a save waits for the disk.
    after: Position,
    unsaved: Vec<CommitTime>,
}

/// Every commit after a position, up to one that the caller has named.
#[derive(Serialize, Deserialize)]
pub struct CommitRange {
    pub after: Position,
    pub commits: CommitTimes,
}

fn key(position: Position) -> Vec<u8> {
    [&[KEY_PREFIX][..], &(!CommitTimes::block_start(position).0).to_be_bytes()].concat()
}

impl CommitIndex {
    /// A disk that is new, or from a release that kept no times, has nothing `stored`.
    pub fn open(volume: Arc<dyn Volume>, stored: Option<StoredCommits>, coverage: &Coverage) -> CommitIndex {
        let last = coverage.last.filter(|_| stored.is_none());
        let last = last.map(|last| CommitTime { position: last.position, micros: last.committed_at });
        let after = last.map_or(coverage.mark.position, |last| last.position.before());
        let stored = stored.unwrap_or(StoredCommits { after, bytes: 0 });
        let recent = RecentCommits { after: stored.after, unsaved: last.into_iter().collect() };
        CommitIndex { volume, stored: Mutex::new(stored), recent: Mutex::new(recent) }
    }

    /// The index has every commit after this position.
    pub fn after(&self) -> Position {
        self.recent.lock().after
    }

    /// Takes the next commits of the log. One that came in parts may be repeated.
    pub fn note(&self, commits: impl IntoIterator<Item = CommitTime>) {
        self.recent.lock().unsaved.extend(commits);
    }

    /// The commits that have been noted and not saved.
    pub fn unsaved(&self) -> Vec<CommitTime> {
        self.recent.lock().unsaved.clone()
    }

    /// Goes back from `through` a block at a time, until `is_enough` accepts the commits so far or there are no more.
    pub fn read_back(
        &self,
        through: Position,
        is_enough: impl Fn(&[CommitTime]) -> bool,
    ) -> Result<CommitRange, DiskError> {
        // A save drops commits from memory only once the disk has them, so memory is read first.
        let recent = self.recent.lock();
        let unsaved = recent.unsaved.iter().rev().skip_while(|commit| commit.position > through);
        let mut newest_first = Vec::from_iter(unsaved.copied());
        let (oldest, mut reached) = (recent.after, recent.after);
        drop(recent);
        let (mut failure, end) = (None, [key(oldest), vec![0]].concat());
        self.volume.scan(&key(through.max(oldest))[..]..&end, &mut |_, record| {
            match format::decode::<CommitTimes>(record) {
                Ok(block) => {
                    let start = block.0.first().map_or(oldest, |first| first.position.before());
                    newest_first.extend(block.0.into_iter().rev().filter(|it| it.position <= through));
                    if start >= through || !is_enough(&newest_first) {
                        return ControlFlow::Continue(());
                    }
                    reached = start;
                }
                Err(error) => failure = Some(error),
            }
            ControlFlow::Break(())
        })?;
        failure.map_or(Ok(()), Err)?;
        // A trim may have removed blocks during the scan, and an import may have added some that it passed over.
        let (after, mut commits) = (reached.max(oldest).max(self.after()), CommitTimes::default());
        commits.merge(newest_first.into_iter().rev().filter(|commit| commit.position > after));
        Ok(CommitRange { after, commits })
    }

    /// Stores commits from a peer or the saved log. They count once [`CommitIndex::extend`] has reached them.
    pub fn import(&self, mut commits: Vec<CommitTime>) -> Result<(), DiskError> {
        let mut stored = self.stored.lock();
        commits.retain(|commit| commit.position <= stored.after);
        commits.sort_by_key(|commit| commit.position);
        let writes = self.merged(&mut stored, &commits)?;
        if writes.is_empty() { Ok(()) } else { self.volume.write(writes) }
    }

    /// Records that every commit in `(after, through]` has been imported. It does nothing unless the index still begins at
    /// `through`, since a trim may otherwise have removed some of them.
    pub fn extend(&self, after: Position, through: Position) {
        let mut stored = self.stored.lock();
        if stored.after == through {
            stored.after = stored.after.min(after);
            self.recent.lock().after = stored.after;
        }
    }

    fn merged(&self, stored: &mut StoredCommits, commits: &[CommitTime]) -> Result<WriteBatch, DiskError> {
        let block_of = |commit: &CommitTime| CommitTimes::block_start(commit.position);
        let mut writes = WriteBatch::new();
        for new in commits.chunk_by(|one, next| block_of(one) == block_of(next)) {
            let key = key(new[0].position);
            let former = self.volume.get(&key)?;
            let mut block: CommitTimes =
                former.as_deref().map(format::decode).transpose()?.unwrap_or_default();
            block.merge(new.iter().copied());
            let record = format::encode(&block);
            stored.bytes += record.len().saturating_sub(former.map_or(0, |former| former.len())) as u64;
            writes.insert(key, Some(record.into()));
        }
        Ok(writes)
    }

    /// Has `write` make a saved state durable, together with the commits that were [unsaved](CommitIndex::unsaved) at its
    /// mark. The same write drops the blocks that the history's `floor` has passed, and more if there are over `most_bytes`.
    pub fn save(
        &self,
        unsaved: &[CommitTime],
        (floor, most_bytes): (Position, u64),
        write: impl FnOnce(StoredCommits, WriteBatch) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut stored = self.stored.lock();
        // The floor is the position of a commit, which is the witness of the oldest offset that can be served.
        let mut after = stored.after.max(floor.before());
        // Commits that add nothing to the history never raise its floor.
        if let Some(newest) = unsaved.last().filter(|_| stored.bytes > most_bytes) {
            after.0 += newest.position.0.saturating_sub(after.0) / 8;
        }
        let mut writes = WriteBatch::new();
        if CommitTimes::block_start(after) > stored.after {
            self.volume.scan(
                &[key(after), vec![0]].concat()[..]..&[KEY_PREFIX + 1],
                &mut |key, record| {
                    stored.bytes = stored.bytes.saturating_sub(record.len() as u64);
                    writes.insert(key.to_vec(), None);
                    ControlFlow::Continue(())
                },
            )?;
        }
        (stored.after, self.recent.lock().after) = (after, after);
        let kept = &unsaved[unsaved.partition_point(|commit| commit.position <= after)..];
        writes.append(&mut self.merged(&mut stored, kept)?);
        write(*stored, writes)?;
        self.recent.lock().unsaved.drain(..unsaved.len());
        Ok(())
    }
}

impl StoredCommits {
    pub fn bytes(self) -> u64 {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use rand::prelude::*;
    use sv_fixtures::sample;
    use sv_model::Checkpoint;
    use sv_ports::ShardSet;

    use super::*;
    use crate::{DirectoryDisk, Disk};

    /// Ten minutes of 25,000 commits a second, which arrive at random and have about 500 bytes of WAL each.
    #[test]
    #[ignore = "it is a measurement"]
    fn cost_of_commit_times() {
        const SECONDS: u32 = 600;
        let (folder, mut random) = (tempfile::tempdir().unwrap(), SmallRng::seed_from_u64(0));
        let volume = DirectoryDisk::new(folder.path()).open().unwrap();
        let start = Checkpoint { epoch: sample::EPOCH, position: Position(0), catalog: sample::catalog() };
        let index = CommitIndex::open(volume.clone(), None, &Coverage::new(start, ShardSet::ALL));
        let (mut last, mut saving) = (CommitTime { position: Position(0), micros: 1 << 50 }, Vec::new());
        for _ in 0..SECONDS {
            let mut next = || {
                last.position.0 += 8 * random.random_range(25..100);
                last.micros -= (40.0 * random.random::<f64>().ln()) as i64;
                // A backend reads the clock a little before it gets its place in the WAL.
                CommitTime { micros: last.micros - random.random_range(0..50), ..last }
            };
            let (commits, began) = (Vec::from_iter((0..25_000).map(|_| next())), Instant::now());
            index.note(commits);
            index.save(&index.unsaved(), (Position(0), u64::MAX), |_, writes| volume.write(writes)).unwrap();
            saving.push(began.elapsed());
        }
        volume.sync().unwrap();
        let mut reading = Vec::from_iter((0..2000).map(|_| {
            let (at, began) = (Position(random.random_range(0..last.position.0)), Instant::now());
            let start = CommitTimes::block_start(at);
            let is_enough = |commits: &[CommitTime]| commits.last().is_some_and(|it| it.position <= start);
            index.read_back(CommitTimes::block_end(at), is_enough).map(|_| began.elapsed()).unwrap()
        }));
        let median = |times: &mut [Duration]| *times.select_nth_unstable(times.len() / 2).1;
        let bytes = index.stored.lock().bytes as f64 / f64::from(SECONDS * 25_000);
        let (saving, reading) = (median(&mut saving), median(&mut reading));
        println!(
            "{bytes:.2} bytes a commit, {saving:?} for each second of the log, {reading:?} to read a block"
        );
    }
}
