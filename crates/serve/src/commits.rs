//! Which transactions the node has seen, now and at its recent ticks.

use std::time::Duration;

use sv_model::{KeyedBatch, Position, Xid};
use sv_ports::FullXids;

use crate::snapshot::Committed;
use crate::timeline::Timeline;

pub(crate) struct Commits {
    pub committed: Committed,
    /// The commits that have come while a snapshot of the source is on its way, which that may be too old to show.
    pub since_asking: Option<Vec<(Xid, Position)>>,
    pub timeline: Timeline,
    pub full_xids: FullXids,
}

impl Commits {
    pub fn new(timeline: Duration) -> Commits {
        let (committed, since_asking, full_xids) = Default::default();
        Commits { committed, since_asking, timeline: Timeline::new(timeline), full_xids }
    }

    pub fn forget(&mut self) {
        (self.committed, self.since_asking) = Default::default();
        self.timeline.clear();
        self.full_xids.forget();
    }

    pub fn note(&mut self, batch: &KeyedBatch) {
        for transaction in batch.transactions().filter(|it| it.position <= batch.to.frontier()) {
            self.committed.note(transaction.xid, transaction.position);
            self.full_xids.note(transaction.xid);
            if let Some(commits) = &mut self.since_asking {
                commits.push((transaction.xid, transaction.position));
            }
        }
    }

    pub fn tick(&mut self, frontier: Position) {
        self.timeline.tick(frontier, &self.committed);
    }
}
