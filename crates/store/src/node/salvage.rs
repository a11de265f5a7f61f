//! Reads a shard's history from the saved log when no peer has it, as in a new cluster or after the loss of both
//! copies.
//!
//! The node goes on following the log meanwhile, and works backwards from where its own history starts. Most clients
//! are only a little behind, so they can be served long before all of the log has been read.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use sv_model::{Batch, CommitTime, Mark, Position, Transaction};
use sv_ports::{Outage, ResumePoint, Shard, StoreError};

use super::session::StoreSession;
use crate::history::ChangeRecord;
use crate::replica::ShardRange;
use crate::replica::transfer::{finish_import, import};

/// Each shard is listed with the position where its history starts. One pass over the log serves them all.
pub type ShardsWithoutCopy = BTreeMap<Shard, Position>;

/// Extends the shards' history some way back from `through`, the latest of their starts. Returns false if the saved
/// log has nothing from before then.
pub async fn salvage(
    session: &Arc<StoreSession>,
    orphans: ShardsWithoutCopy,
    through: Position,
) -> Result<bool, StoreError> {
    let (mut reached, times_after) = (Mark::whole(through), session.replica.commits.after());
    // A range can start only at a whole transaction, so this reads back until it has passed the start of one.
    while reached.position == through {
        let Some(from) = import_stretch(session, &orphans, reached).await? else { return Ok(false) };
        reached = from;
    }
    tracing::info!(shards = orphans.len(), since = %reached.position, "took history from the saved log");
    if times_after <= through {
        let own = session.clone();
        session.context.blocking(move || own.replica.commits.extend(reached.frontier(), times_after)).await;
    }
    let shards = orphans.keys().copied().collect();
    let extend = move |shard, range: &mut ShardRange| {
        if range.since <= orphans[&shard] {
            range.since = range.since.min(reached.position);
        }
    };
    session.update_ranges(shards, extend).await;
    Ok(true)
}

/// Imports some batches from before `to`. Returns the mark from which they reach `to` without a gap.
async fn import_stretch(
    session: &Arc<StoreSession>,
    orphans: &ShardsWithoutCopy,
    to: Mark,
) -> Result<Option<Mark>, StoreError> {
    let mut batches =
        session.context.log.before(ResumePoint { mark: to, last: None, ..session.replica.place() });
    let (mut unbroken, mut commits) = (None::<(Mark, Mark)>, Vec::new());
    while let Some(batch) = batches.try_next().await.map_err(|error| Outage::Log(error.to_string()))? {
        let earlier = unbroken.filter(|(from, end)| (from..=end).contains(&&batch.from));
        unbroken = Some((earlier.map_or(batch.from, |(from, _)| from), batch.to));
        let coverage = session.replica.coverage();
        if orphans.keys().all(|shard| coverage.range(*shard).is_none()) {
            return Err(Outage::NotResident.into());
        }
        let lacking = orphans.iter().filter(|(_, since)| batch.from < Mark::whole(**since));
        let shards = lacking.map(|(shard, _)| *shard).collect();
        commits.extend(batch.transactions.iter().map(CommitTime::of));
        session.work(move |replica| import(replica, shards, records(batch, to.position))).await?;
        // Each import rewrites a block's record, so the commits of many batches go together.
        if size_of_val(&commits[..]) > session.context.config.chunk_bytes {
            import_times(session, std::mem::take(&mut commits)).await?;
        }
    }
    import_times(session, commits).await?;
    session.work(finish_import).await?;
    Ok(unbroken.filter(|(_, end)| *end >= to).map(|(from, _)| from))
}

async fn import_times(session: &Arc<StoreSession>, commits: Vec<CommitTime>) -> Result<(), StoreError> {
    session.work(move |replica| replica.commits.import(commits)).await
}

fn records(batch: Batch, through: Position) -> Vec<ChangeRecord> {
    let wanted = batch.transactions.into_iter().filter(|transaction| transaction.position <= through);
    let split = |Transaction { position, xid, changes, .. }| {
        changes.into_iter().map(move |change| ChangeRecord { position, xid, change })
    };
    let records: Vec<_> = wanted.flat_map(split).collect();
    metrics::counter!("sharedview_store_salvaged_changes_total").increment(records.len() as u64);
    records
}
