//! Which transactions the node has seen, now and at its recent ticks.

use std::time::Duration;

use sv_model::{KeyedBatch, Position, Xid};

use crate::snapshot::Committed;
use crate::timeline::Timeline;

pub(crate) struct Commits {
    pub committed: Committed,
    /// The commits that have come while a snapshot of the source is on its way, which that may be too old to show.
    pub since_asking: Option<Vec<(Xid, Position)>>,
    pub timeline: Timeline,
}

impl Commits {
    pub fn new(timeline: Duration) -> Commits {
        Commits { committed: Committed::default(), since_asking: None, timeline: Timeline::new(timeline) }
    }

    pub fn forget(&mut self) {
        (self.committed, self.since_asking) = Default::default();
        self.timeline.clear();
    }

    pub fn note(&mut self, batch: &KeyedBatch) {
        for transaction in batch.transactions().filter(|it| it.position <= batch.to.frontier()) {
            self.committed.note(transaction.xid, transaction.position);
            if let Some(commits) = &mut self.since_asking {
                commits.push((transaction.xid, transaction.position));
            }
        }
    }

    pub fn tick(&mut self, frontier: Position) {
        self.timeline.tick(frontier, &self.committed);
    }
}
