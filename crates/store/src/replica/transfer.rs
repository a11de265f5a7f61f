//! What one replica gives another that has gained a shard.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Catalog, Group, Mark, Position};
use sv_ports::{Shard, ShardSet, group_hash};

use super::Replica;
use super::resident::Resident;
use crate::disk::DiskError;
use crate::history::{Bookmark, Filed, Origin, Record, each_group};

/// One call looks through at most this many blocks, or resident groups, however few are wanted.
const MAX_SCANNED: usize = 4096;

/// What history a replica has, as it tells its peers.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inventory {
    pub mark: Mark,
    /// By shard: where its unbroken history starts, if it is kept.
    since: Vec<Option<Position>>,
    /// The shards of which it has all that could be found.
    pub complete: ShardSet,
}

impl Inventory {
    pub fn since(&self, shard: Shard) -> Option<Position> {
        self.since.get(shard.index()).copied().flatten()
    }

    /// Keeps what is true of both this and a later one.
    pub fn narrow(&mut self, later: &Inventory) {
        self.mark = self.mark.max(later.mark);
        self.since = Shard::all().map(|shard| Some(self.since(shard)?.max(later.since(shard)?))).collect();
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Wanted {
    pub shards: ShardSet,
    pub after: Position,
    pub through: Position,
}

/// The hashes of the record's groups that are in the shards, in arrangements that were there at the time.
fn groups_in(shards: ShardSet, catalog: &Catalog, record: &Record) -> SmallVec<[u64; 8]> {
    let mut hashes = SmallVec::new();
    each_group(catalog, &record.change, |group, _| {
        let hash = group_hash(&group);
        if shards.contains(Shard::of_hash(hash))
            && catalog.arrangements[&group.arrangement].1 < record.position
        {
            hashes.push(hash);
        }
    });
    hashes
}

impl Replica {
    pub fn inventory(&self) -> Inventory {
        let (coverage, floor) = (self.coverage(), self.history.floor());
        let since = Shard::all().map(|shard| Some(coverage.range(shard)?.since.max(floor))).collect();
        Inventory { mark: coverage.mark, since, complete: coverage.shards(|range| range.complete) }
    }

    pub fn export(
        &self,
        wanted: Wanted,
        from: Bookmark,
    ) -> Result<(Vec<Record>, Option<Bookmark>), DiskError> {
        let catalog = &self.coverage().catalog;
        let (mut records, mut bytes, mut blocks) = (Vec::new(), 0, 0);
        let next = self.history.export((wanted.after, wanted.through), from, |block| {
            for record in
                block.into_iter().filter(|record| !groups_in(wanted.shards, catalog, record).is_empty())
            {
                bytes += record.change.bytes();
                records.push(record);
            }
            blocks += 1;
            let full = bytes > self.config.chunk_bytes || blocks == MAX_SCANNED;
            if full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok((records, next))
    }

    /// The records change no answer until the shards' ranges are extended over them.
    pub fn import(&self, shards: ShardSet, records: Vec<Record>, last: bool) -> Result<(), DiskError> {
        let catalog = &self.coverage().catalog;
        let file = |record: Record| {
            let (order, groups) = (record.order(catalog), groups_in(shards, catalog, &record));
            (!groups.is_empty()).then_some(Filed { record, order, groups })
        };
        self.history.append(Origin::Peer, records.into_iter().filter_map(file).collect())?;
        if last { self.history.finish(Origin::Peer) } else { Ok(()) }
    }

    /// Some of the groups that are resident in the shards, the number to go on from, and whether there may be more.
    pub fn list_resident(&self, shards: ShardSet, from: u64) -> Result<(Vec<Group>, u64, bool), DiskError> {
        let (mut groups, mut scanned, mut next) = (Vec::new(), 0, from);
        Resident::scan(&*self.volume, from, |number, group, _, _| {
            scanned += 1 + group.key.encoded().len() / 256;
            groups.extend(shards.contains(Shard::of(&group)).then_some(group));
            next = number + 1;
            if scanned >= MAX_SCANNED { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok((groups, next, scanned >= MAX_SCANNED))
    }

    /// Whether to take more groups that nobody here has asked for. Eviction frees only a tenth, so a node
    /// does not take back what it has evicted.
    pub fn has_room(&self) -> bool {
        let resident = self.resident.read();
        resident.bytes() < self.config.max_resident_bytes / 5 * 4
            && resident.count() < self.config.max_resident_groups / 5 * 4
    }
}
