//! Completes the shards that this node has gained or is rebuilding.
//!
//! The node has followed the log since it took the shard, so it lacks only older history and the resident groups. It
//! copies both from peers. If no peer has a complete copy, `salvage` reads the missing history from the saved log.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sv_model::Position;
use sv_ports::{NodeId, Outage, Priority, Shard, ShardSet, StoreError};
use tokio::time::timeout;

use super::mirror::{MirrorCursor, copy_resident};
use super::peer::{ExportReply, PeerError, PeerRequest, ask};
use super::salvage::{ShardsWithoutCopy, salvage};
use super::session::StoreSession;
use crate::history::ExportCursor;
use crate::replica::transfer::{ExportRequest, HistoryInventory, finish_import, import};
use crate::replica::{CommitRange, Coverage, Replica, ShardRange};

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Shards to copy, grouped by the peer that has the most of their history and by where this node's own history
/// starts.
type Sources = BTreeMap<(NodeId, Position), ShardSet>;

#[derive(Default)]
struct BackfillPlan {
    history: Sources,
    /// The shards whose older history can only be in the saved log.
    orphans: ShardsWithoutCopy,
    /// The shards for which there is no older history to be had.
    current: ShardSet,
    /// The peers on which groups of those shards may be resident.
    with_groups: BTreeMap<NodeId, ShardSet>,
}

pub async fn run(session: &Arc<StoreSession>) -> Infallible {
    // The saved log is known to have nothing before this position.
    let mut log_start = Position::default();
    let mut has_failed = false;
    loop {
        let coverage = session.replica.coverage();
        if coverage.shards(|range| !range.complete).is_empty() {
            session.shards_changed.notified().await;
            continue;
        }
        let outcome = advance(session, coverage, &mut log_start).await;
        // A single failure is usual, since the saved log is a moment behind the broadcasts. Only a second is
        // reported.
        match (std::mem::replace(&mut has_failed, outcome.is_err()), outcome) {
            (_, Ok(true)) => continue,
            (true, Err(error)) => tracing::warn!(%error, "copying shards failed, and will be tried again"),
            _ => {}
        }
        let _ = timeout(RETRY_DELAY, session.shards_changed.notified()).await;
    }
}

/// Takes one step for every incomplete shard, and returns whether any of them made progress.
async fn advance(
    session: &Arc<StoreSession>,
    coverage: Arc<Coverage>,
    log_start: &mut Position,
) -> Result<bool, PeerError> {
    let BackfillPlan { history, orphans, current, with_groups } = plan(session, &coverage, *log_start).await;
    for ((node, through), shards) in &history {
        copy_history(session, *node, *shards, *through).await?;
    }
    for (node, shards) in with_groups {
        copy_resident(session, node, shards, &mut MirrorCursor::default()).await?;
    }
    if !current.is_empty() {
        // The copy must be durable first. Once this node reports the shards as complete, the old holder may discard
        // them.
        session.work(|replica| replica.save(Duration::ZERO)).await?;
    }
    // A shard that was lost and gained again meanwhile has a new range, to which this plan does not apply.
    let complete =
        move |shard, range: &mut ShardRange| range.complete |= coverage.range(shard) == Some(*range);
    session.update_ranges(current, complete).await;
    let Some(through) = orphans.values().copied().max() else {
        return Ok(!history.is_empty() || !current.is_empty());
    };
    // Only one range is read before planning again, since a peer that comes back is a quicker source.
    if !salvage(session, orphans, through).await? {
        *log_start = through;
    }
    Ok(true)
}

async fn plan(session: &StoreSession, coverage: &Coverage, log_start: Position) -> BackfillPlan {
    let holders = |shard| Some((shard, session.context.peers.holders(shard)?));
    let shards: Vec<_> = coverage.shards(|range| !range.complete).iter().filter_map(holders).collect();
    let nodes: BTreeSet<_> = shards.iter().flat_map(|(_, nodes)| nodes.clone()).collect();
    let inquire = async |node| {
        (node, ask::<HistoryInventory>(session, node, Priority::Background, PeerRequest::Inventory).await)
    };
    let inventories: BTreeMap<_, _> = join_all(nodes.into_iter().map(inquire)).await.into_iter().collect();
    let (floor, mut plan) = (session.replica.floor(), BackfillPlan::default());
    for (shard, nodes) in shards {
        let Some(own) = coverage.range(shard).map(|range| range.since) else { continue };
        let since = |node: &NodeId| Some((inventories[node].as_ref().ok()?.since(shard)?, *node));
        let silent = nodes.iter().any(|node| matches!(inventories[node], Err(PeerError::Failed(_))));
        let is_complete = |node| inventories[node].as_ref().is_ok_and(|it| it.complete.contains(shard));
        // History from before the first arrangement began is of no use.
        let lacks = coverage.first_start().is_some_and(|start| start.max(floor) < own);
        // A client can be at that position, whose witness needs the time of the commit that began the arrangement.
        let lacks_first_time = coverage.first_start() == Some(own) && floor < own;
        match nodes.iter().filter_map(since).min_by_key(|(since, _)| *since) {
            Some((since, node)) if since.max(floor) < own => {
                plan.history.entry((node, own)).or_default().insert(shard)
            }
            _ if (lacks || lacks_first_time) && log_start < own && !nodes.iter().any(is_complete) => {
                _ = plan.orphans.insert(shard, own)
            }
            _ if lacks && silent => {}
            _ => {
                plan.current.insert(shard);
                nodes
                    .iter()
                    .filter_map(since)
                    .for_each(|(_, node)| plan.with_groups.entry(node).or_default().insert(shard));
            }
        }
    }
    plan
}

/// Extends the commits' times back as far as the peer's, so that they reach as far as any history that it gives.
async fn copy_commit_times(session: &Arc<StoreSession>, node: NodeId) -> Result<(), PeerError> {
    loop {
        let through = session.replica.commits.after();
        if through < session.replica.floor() {
            return Ok(());
        }
        let CommitRange { after, commits } =
            ask(session, node, Priority::Background, PeerRequest::CommitTimes(through)).await?;
        if after >= through {
            return Ok(());
        }
        let store = move |replica: &Replica| {
            replica.commits.import(commits.0).map(|()| replica.commits.extend(after, through))
        };
        session.work(store).await?;
    }
}

async fn copy_history(
    session: &Arc<StoreSession>,
    node: NodeId,
    mut shards: ShardSet,
    through: Position,
) -> Result<(), PeerError> {
    tracing::info!(node = node.0, shards = shards.len(), "copying history from a peer");
    copy_commit_times(session, node).await?;
    let after = session.replica.floor();
    // The peer may trim its history during the copy. So the copy is complete only from the latest start that it
    // reported.
    let mut inventory: HistoryInventory =
        ask(session, node, Priority::Background, PeerRequest::Inventory).await?;
    let (mut next, mut peer_session) = (Some(ExportCursor::default()), None);
    while let Some(from) = next {
        // If the old holder was only restarting, it takes its shards back long before this copy would finish.
        let coverage = session.replica.coverage();
        shards = shards.iter().filter(|shard| coverage.range(*shard).is_some()).collect();
        if shards.is_empty() {
            return Ok(session.work(finish_import).await?);
        }
        let request = PeerRequest::Export(ExportRequest { shards, after, through, from });
        let export: ExportReply = ask(session, node, Priority::Background, request).await?;
        if *peer_session.get_or_insert(export.session) != export.session {
            return Err(StoreError::Unavailable(Outage::Stale).into());
        }
        inventory.narrow(&export.inventory);
        next = export.next;
        metrics::counter!("sharedview_store_copied_changes_total").increment(export.records.len() as u64);
        session.work_at(Priority::Background, move |replica| import(replica, shards, export.records)).await?;
    }
    session.work(finish_import).await?;
    // The peer left out arrangements that it had already dropped. This node must have dropped them too before it
    // extends the ranges.
    session.wait_for(inventory.mark, session.context.config.fill_timeout).await?;
    let extend = move |shard: Shard, range: &mut ShardRange| {
        if let Some(since) = inventory.since(shard).filter(|_| range.since <= through) {
            range.since = range.since.min(since.max(after));
        }
    };
    session.update_ranges(shards, extend).await;
    Ok(())
}
