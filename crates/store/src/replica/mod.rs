//! One node's copy of some shards, in one epoch.
//!
//! The rows of a resident group are written blindly as changes arrive, so they are always at the newest
//! position, and a read rolls them back through the history. A change reaches the history before the rows,
//! and a read looks at the rows before the history. So a reader needs no snapshot and blocks no writer:
//! whatever it saw of a later change, it also finds that change, and undoes it.

mod apply;
mod intake;
mod read;
mod resident;
mod save;
mod space;
mod transfer;
mod undo;

use std::sync::Arc;

pub use intake::Intake;
use parking_lot::{Mutex, RwLock};
pub use read::Answer;
use serde::{Deserialize, Serialize};
use sv_model::{Catalog, Epoch, Group, Incarnation, Mark, Position};
use sv_ports::{Anchor, Outage, Place, Shard, ShardSet, StoreError};
pub use transfer::{Inventory, Wanted};

use crate::Config;
use crate::disk::{DiskError, Volume};
use crate::history::History;

pub struct Replica {
    pub epoch: Epoch,
    /// After a crash the rows can be ahead of the history. They cannot be read until the log is here.
    rows_ready_at: Mutex<Mark>,
    /// No table's columns have changed since.
    migrated_at: Mutex<Position>,
    config: Config,
    volume: Arc<dyn Volume>,
    history: History,
    /// Replaced as a whole, by whoever has `writer`.
    coverage: Mutex<Arc<Coverage>>,
    /// Changed only by whoever has `writer`.
    resident: RwLock<resident::Resident>,
    writer: Mutex<apply::Writer>,
    spaces: Arc<space::Spaces>,
    undos: Mutex<undo::Undos>,
    saved: Mutex<save::Saved>,
}

/// Whether the replica or only the request is at fault.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Failure {
    /// The replica must be closed.
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Request(#[from] StoreError),
}

/// What the history is known to be complete for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    pub mark: Mark,
    /// The last transaction up to the mark. It lets the log prove that it continues this history.
    #[serde(default)]
    last: Option<Anchor>,
    pub catalog: Arc<Catalog>,
    /// By shard, with `None` for one that is not kept.
    #[serde(with = "sv_model::format::packed")]
    ranges: Arc<[Option<Range>]>,
}

/// A shard's history is unbroken from `since` up to the replica's mark.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Range {
    pub since: Position,
    /// Neither a peer nor the log has anything older to copy.
    pub complete: bool,
}

impl Coverage {
    pub fn range(&self, shard: Shard) -> Option<Range> {
        self.ranges[shard.index()]
    }

    /// Where the oldest arrangement begins.
    pub fn first_start(&self) -> Option<Position> {
        self.catalog.arrangements.values().map(|(_, start)| *start).min()
    }

    pub fn shards(&self, wanted: impl Fn(Range) -> bool) -> ShardSet {
        Shard::all().filter(|shard| self.range(*shard).is_some_and(&wanted)).collect()
    }
}

impl Replica {
    pub fn coverage(&self) -> Arc<Coverage> {
        self.coverage.lock().clone()
    }

    pub fn rows_ready_at(&self) -> Mark {
        *self.rows_ready_at.lock()
    }

    pub fn place(&self) -> Place {
        let coverage = self.coverage();
        Place {
            epoch: self.epoch,
            mark: coverage.mark,
            catalog: coverage.catalog.clone(),
            last: coverage.last,
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.coverage().catalog.lineage.current()
    }

    /// What was learnt from a node in another incarnation of the source may be of a history that a restore undid.
    pub fn check_incarnation(&self, incarnation: Incarnation) -> Result<(), StoreError> {
        if self.incarnation() == incarnation { Ok(()) } else { Err(Outage::Stale.into()) }
    }

    /// Changes at or before this position may be gone.
    pub fn floor(&self) -> Position {
        self.history.floor()
    }

    fn update_coverage(&self, _: &mut apply::Writer, update: impl FnOnce(&mut Coverage)) {
        update(Arc::make_mut(&mut self.coverage.lock()));
    }

    /// Whether every change to the groups after the position is in the history. Retention and lost shards
    /// take history away at any time, so ask both before and after reading it.
    fn check_history(&self, groups: &[Group], after: Position) -> Result<Arc<Coverage>, StoreError> {
        let (coverage, floor) = (self.coverage(), self.history.floor());
        for group in groups {
            // An arrangement that is missing here can only begin later.
            let start = coverage.catalog.arrangements.get(&group.arrangement).map(|(_, start)| *start);
            match coverage.range(Shard::of(group)) {
                None => return Err(Outage::NotResident.into()),
                Some(_) if after < floor || start.is_none_or(|start| after < start) => {
                    return Err(StoreError::TooOld);
                }
                Some(range) if range.since <= after => {}
                Some(Range { complete: true, .. }) => return Err(StoreError::TooOld),
                Some(_) => return Err(StoreError::Awaited),
            }
        }
        Ok(coverage)
    }

    /// A shard that is gained starts its range here, whatever is left of it from an earlier time.
    pub fn keep(&self, shards: ShardSet) -> Result<(), DiskError> {
        let mut writer = self.writer.lock();
        let before = self.coverage();
        let gained = Range { since: before.mark.position, complete: false };
        let range = |shard| shards.contains(shard).then(|| before.range(shard).unwrap_or(gained));
        self.update_coverage(&mut writer, |coverage| coverage.ranges = Shard::all().map(range).collect());
        if before.shards(|_| true).iter().all(|shard| shards.contains(shard)) {
            return Ok(());
        }
        self.release_groups(&mut writer, |group, _| !shards.contains(Shard::of(group)))
    }

    /// Changes the ranges of those of the shards that are kept.
    pub fn update_ranges(&self, shards: ShardSet, update: impl Fn(Shard, &mut Range)) {
        self.update_coverage(&mut self.writer.lock(), |coverage| {
            let ranges = Shard::all().zip(Arc::make_mut(&mut coverage.ranges));
            for (shard, range) in ranges.filter(|(shard, _)| shards.contains(*shard)) {
                range.iter_mut().for_each(|range| update(shard, range));
            }
        });
    }

    /// How many groups are resident, and their bytes.
    pub fn resident(&self) -> (u64, u64) {
        let resident = self.resident.read();
        (resident.count() as u64, resident.bytes())
    }

    pub fn history_bytes(&self) -> u64 {
        self.history.bytes()
    }
}
