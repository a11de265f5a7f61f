//! What a replica gives to a peer that has gained one of its shards: history, and the list of resident groups.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Catalog, Group, Mark, Position, format};
use sv_ports::{Shard, ShardSet, group_hash};

use super::Replica;
use crate::disk::DiskError;
use crate::history::{ChangeRecord, ExportCursor, IndexedGroup, IndexedRecord, RecordOrigin, each_group};

/// One call looks through at most this many blocks or resident groups, however few of them are wanted.
const MAX_SCANNED: usize = 4096;

/// Which history a replica has.
#[derive(Clone, Serialize, Deserialize)]
pub struct HistoryInventory {
    pub mark: Mark,
    /// For each shard that is kept, where its unbroken history starts.
    since: Vec<Option<Position>>,
    /// The shards for which it has all the history that could be found.
    pub complete: ShardSet,
}

impl HistoryInventory {
    pub fn of(replica: &Replica) -> HistoryInventory {
        let (coverage, floor) = (replica.coverage(), replica.floor());
        let since = Shard::all().map(|shard| Some(coverage.range(shard)?.since.max(floor))).collect();
        HistoryInventory { mark: coverage.mark, since, complete: coverage.shards(|range| range.complete) }
    }

    pub fn since(&self, shard: Shard) -> Option<Position> {
        self.since.get(shard.index()).copied().flatten()
    }

    /// Keeps only the history that a later inventory of the same replica also has.
    pub fn narrow(&mut self, later: &HistoryInventory) {
        self.mark = self.mark.max(later.mark);
        self.since = Shard::all().map(|shard| Some(self.since(shard)?.max(later.since(shard)?))).collect();
    }
}

/// Asks for the next page of the changes to some shards in `(after, through]`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ExportRequest {
    pub shards: ShardSet,
    pub after: Position,
    pub through: Position,
    pub from: ExportCursor,
}

/// The record's groups that are in the shards, in arrangements that had begun at the time.
fn groups_in(shards: ShardSet, catalog: &Catalog, record: &ChangeRecord) -> SmallVec<[Group; 4]> {
    let mut groups = SmallVec::new();
    each_group(catalog, &record.change, |group, _| {
        let (_, start) = catalog.arrangements[&group.arrangement];
        if shards.contains(Shard::of(&group)) && start < record.position {
            groups.push(group);
        }
    });
    groups
}

/// Returns a page of records, and where the next one begins.
pub fn export(
    replica: &Replica,
    request: ExportRequest,
) -> Result<(Vec<ChangeRecord>, Option<ExportCursor>), DiskError> {
    let ExportRequest { shards, after, through, from } = request;
    let catalog = &replica.coverage().catalog;
    let (mut records, mut bytes, mut blocks) = (Vec::new(), 0, 0);
    let next = replica.history.export((after, through), from, |block| {
        for record in block.into_iter().filter(|record| !groups_in(shards, catalog, record).is_empty()) {
            bytes += record.change.bytes();
            records.push(record);
        }
        blocks += 1;
        let is_full = bytes > replica.config.chunk_bytes || blocks == MAX_SCANNED;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok((records, next))
}

/// Stores those of the records that this node lacks. They change no answer until the shards' ranges are extended
/// over them.
pub fn import(replica: &Replica, shards: ShardSet, records: Vec<ChangeRecord>) -> Result<(), DiskError> {
    let catalog = &replica.coverage().catalog;
    let indexed = |group: &Group| IndexedGroup {
        hash: group_hash(group),
        is_resident: replica.resident.contains(group),
    };
    let index = |record: ChangeRecord| {
        let groups = SmallVec::from_iter(groups_in(shards, catalog, &record).iter().map(indexed));
        let order = record.order(catalog);
        (!groups.is_empty()).then_some(IndexedRecord { record, order, groups })
    };
    let records = replica.history.unknown(catalog, records.into_iter().filter_map(index).collect())?;
    replica.history.append(RecordOrigin::Peer, shards, &records)
}

pub fn finish_import(replica: &Replica) -> Result<(), DiskError> {
    replica.history.finish(RecordOrigin::Peer)
}

/// Some resident groups, in the order in which they became resident.
#[derive(Serialize, Deserialize)]
pub struct ResidentList {
    #[serde(with = "format::packed")]
    pub groups: Vec<Group>,
    /// The number from which to ask for more.
    pub next: u64,
    /// Whether there may be more already.
    pub more: bool,
}

impl ResidentList {
    /// Lists the groups in the shards, starting at the number `from`. It leaves out those that share rows, which are dear to send.
    pub fn of(replica: &Replica, shards: ShardSet, from: u64) -> Result<ResidentList, DiskError> {
        let (mut list, mut scanned) = (ResidentList { groups: Vec::new(), next: from, more: false }, 0);
        for (number, group) in replica.resident.numbered(from, MAX_SCANNED) {
            scanned += 1 + group.key.encoded().len() / 256;
            if shards.contains(Shard::of(&group)) && !replica.resident.has_references(&group) {
                list.groups.push(group);
            }
            (list.next, list.more) = (number + 1, scanned >= MAX_SCANNED);
            if list.more {
                break;
            }
        }
        Ok(list)
    }
}
