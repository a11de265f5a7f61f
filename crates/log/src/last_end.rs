//! The end of the saved log as this process last read it.
//!
//! JetStream takes several seconds to elect a leader, and says nothing certain meanwhile. A standby keeps this copy
//! fresh, so that it can take over during an election.

use std::time::Duration;

use sv_model::{Checkpoint, Epoch, planted};
use sv_ports::{LogEnd, LogError, SavedLog};
use tokio::time::Instant;

use crate::batch_log::LogContext;
use crate::format::{Summary, Tip};
use crate::heard::RecentBroadcasts;
use crate::publisher::LEASE;
use crate::{Freshness, replay};

/// A leader's lease runs from the reading, so an older one would leave too little of it for an election.
pub const MAX_AGE: Duration = LEASE.checked_div(2).expect("two is not zero");

#[derive(Clone)]
pub struct LastEnd {
    /// When the reading began.
    pub at: Instant,
    revision: u64,
    summary: Option<Summary>,
    checkpoint: Option<Checkpoint>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum ReadCatalog {
    /// This also shows whether the saved log still has it.
    Always,
    IfChanged,
}

impl LastEnd {
    pub async fn read(shared: &LogContext, read_catalog: ReadCatalog) -> Result<LastEnd, LogError> {
        let at = Instant::now();
        let (revision, summary) = replay::end(&*shared.records, Freshness::Latest).await?;
        let writer = |summary: &Option<Summary>| summary.as_ref().map(|it| (it.tip.epoch, it.server));
        // The catalog may not come, and what is remembered must not then hide another writer.
        shared.last_end.lock().take_if(|last| writer(&last.summary) != writer(&summary));
        let known = shared.last_end.lock().clone().filter(|_| read_catalog == ReadCatalog::IfChanged);
        let checkpoint =
            match summary.as_ref().filter(|it| shared.heard.borrow().forked != Some(it.tip.epoch)) {
                Some(summary) => match known.and_then(|known| known.moved_to(summary)) {
                    Some(checkpoint) => Some(checkpoint),
                    None => replay::checkpoint(&*shared.records, summary).await?,
                },
                None => None,
            };
        Ok(shared.last_end.lock().insert(LastEnd { at, revision, summary, checkpoint }).clone())
    }

    /// When the saved log was last known to be in this epoch.
    pub fn time_of(&self, epoch: Epoch) -> Option<Instant> {
        self.summary.as_ref().filter(|summary| summary.tip.epoch == epoch).map(|_| self.at)
    }

    /// The checkpoint at a later end of the same epoch, if that has the same catalog.
    fn moved_to(self, later: &Summary) -> Option<Checkpoint> {
        let checksum = |summary: &Summary| summary.catalog.map(|pointer| pointer.checksum);
        let checkpoint = Checkpoint { position: later.tip.to.frontier(), ..self.checkpoint? };
        (checksum(&self.summary?) == checksum(later) || planted!("remembered-catalog-goes-stale"))
            .then_some(checkpoint)
    }

    /// Adds what has been broadcast beyond it.
    pub fn with_broadcasts(self, heard: &RecentBroadcasts) -> LogEnd {
        let LastEnd { revision, summary, checkpoint, .. } = self;
        let Some(Summary { tip, source, server, addresses, former_addresses, deployment, clock, .. }) =
            summary
        else {
            let (saved, followed, addresses, former_addresses, deployment) = Default::default();
            return LogEnd { revision, saved, followed, addresses, former_addresses, deployment };
        };
        let Tip { epoch, anchor, to } = heard.tip(tip.epoch).map_or(tip, |heard| heard.merge(tip));
        let saved = checkpoint.filter(|_| heard.forked != Some(epoch)).map(|checkpoint| SavedLog {
            checkpoint,
            clock,
            source: source.clone(),
            server,
            anchor,
            broadcast: to.frontier(),
            was_heard: heard.has_heard(epoch),
        });
        LogEnd { revision, saved, followed: Some((source, server)), addresses, former_addresses, deployment }
    }
}
