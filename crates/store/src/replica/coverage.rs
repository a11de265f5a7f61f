//! Which part of the log a replica's history is known to be complete for. Without this record, history that is
//! missing would look like a time in which nothing changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sv_model::{ArrangementId, Catalog, Checkpoint, Group, Mark, Position, planted};
use sv_ports::{Anchor, Outage, Shard, ShardSet, StoreError};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// How far the log has been applied.
    pub mark: Mark,
    /// The last transaction up to the mark. It lets the log prove that it continues this history.
    pub last: Option<Anchor>,
    pub catalog: Arc<Catalog>,
    /// By shard, with `None` for one that is not kept.
    #[serde(with = "sv_model::format::packed")]
    ranges: Arc<[Option<ShardRange>]>,
}

/// The history of a shard has every change from `since` up to the replica's mark.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct ShardRange {
    pub since: Position,
    /// Neither a peer nor the saved log has older history to copy.
    pub complete: bool,
}

/// The shards and arrangements that some groups are in.
#[derive(Default)]
pub struct Footprint {
    shards: ShardSet,
    arrangements: BTreeSet<ArrangementId>,
}

impl Footprint {
    pub fn of(groups: &[Group]) -> Footprint {
        let runs = groups.chunk_by(|one, next| one.arrangement == next.arrangement);
        let arrangements = runs.map(|run| run[0].arrangement).collect();
        Footprint { shards: groups.iter().map(Shard::of).collect(), arrangements }
    }
}

impl Coverage {
    pub fn new(start: Checkpoint, shards: ShardSet) -> Coverage {
        let (mark, ranges) = (Mark::whole(start.position), Shard::all().map(|_| None).collect());
        let mut coverage = Coverage { mark, last: None, catalog: start.catalog, ranges };
        coverage.keep(shards);
        coverage
    }

    pub fn range(&self, shard: Shard) -> Option<ShardRange> {
        self.ranges[shard.index()]
    }

    pub fn kept(&self) -> ShardSet {
        self.shards(|_| true)
    }

    pub fn shards(&self, wanted: impl Fn(ShardRange) -> bool) -> ShardSet {
        Shard::all().filter(|shard| self.range(*shard).is_some_and(&wanted)).collect()
    }

    /// Where the oldest arrangement begins. No reader can ask for history from before then.
    pub fn first_start(&self) -> Option<Position> {
        self.catalog.arrangements.values().map(|(_, start)| *start).min()
    }

    /// A shard that is gained starts its range at the mark, even if changes from an earlier time are still on disk.
    pub fn keep(&mut self, shards: ShardSet) {
        let gained = ShardRange { since: self.mark.position, complete: false };
        let range = |shard| shards.contains(shard).then(|| self.range(shard).unwrap_or(gained));
        self.ranges = Shard::all().map(range).collect();
    }

    /// Changes the ranges of those of the shards that are kept.
    pub fn update_ranges(&mut self, shards: ShardSet, update: impl Fn(Shard, &mut ShardRange)) {
        let ranges = Arc::make_mut(&mut self.ranges);
        for shard in shards.iter() {
            ranges[shard.index()].iter_mut().for_each(|range| update(shard, range));
        }
    }

    /// Whether the groups' arrangements had all begun by the position. One that is not in the catalog can only begin later.
    pub fn has_begun(&self, groups: &Footprint, at: Position) -> bool {
        let has_begun = |id| self.catalog.arrangements.get(id).is_some_and(|(_, start)| *start <= at);
        groups.arrangements.iter().all(has_begun)
    }

    /// Succeeds if the history has every change to the groups after the position. Retention has removed what
    /// came up to `floor`.
    pub fn check(&self, groups: &Footprint, after: Position, floor: Position) -> Result<(), StoreError> {
        let is_too_old = after < floor || !self.has_begun(groups, after);
        groups.shards.iter().try_for_each(|shard| match self.range(shard) {
            None => Err(Outage::NotResident.into()),
            Some(_) if is_too_old => Err(StoreError::TooOld),
            Some(range) if range.since <= after => Ok(()),
            Some(range) if planted!("missing-history-as-no-changes") && !range.complete => Ok(()),
            Some(ShardRange { complete: true, .. }) => Err(StoreError::TooOld),
            Some(_) => Err(StoreError::Awaited),
        })
    }
}
