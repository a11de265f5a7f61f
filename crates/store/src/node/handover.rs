//! Gains and gives up shards as the cluster assigns them, without ever losing history.
//!
//! A copy reports itself complete when no peer that it knows of has older history, but it may not know of them all.
//! So an announcement is never enough to discard a shard. The holders keep comparing their inventories, and a node
//! gives a shard up only when every other holder has all the history that it has.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use sv_ports::{NodeId, Priority, Shard, ShardSet};
use tokio::time::{Instant, sleep, timeout};

use super::peer::{PeerRequest, ask};
use super::session::StoreSession;
use crate::replica::transfer::HistoryInventory;

const COMPARE_EVERY: Duration = Duration::from_secs(1);
/// A node counts as caught up if it reaches its peers' marks within this long.
const CLOSE_BEHIND: Duration = Duration::from_millis(500);
/// After the log has been silent, the node goes on comparing itself with its peers for this long. When a partition
/// heals, the log may become reachable before they do.
const DOUBT_AFTER_SILENCE: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn run(session: &Arc<StoreSession>) -> Infallible {
    let shards = &session.context.shards;
    loop {
        let wanted = shards.get();
        gain(session).await;
        let changed = || shards.until(|now| (*now != wanted).then_some(()));
        let spare = tokio::select! {
            biased;
            () = changed() => continue,
            spare = compare(session) => spare,
        };
        let stays =
            |shard: &Shard| wanted.is_none_or(|wanted| wanted.contains(*shard)) || !spare.contains(*shard);
        keep(session, kept(session).iter().filter(stays).collect()).await;
        let _ = timeout(COMPARE_EVERY, changed()).await;
    }
}

/// Maintains `caught_up`. A node that was down or cut off has to replay the log, and until it has, reads and shards
/// should stay with the other nodes. The same goes for a node that falls behind, which shows in that its reads wait.
pub async fn catch_up(session: &StoreSession) -> Infallible {
    let mut in_doubt_until = Instant::now();
    loop {
        if session.is_silent() {
            in_doubt_until = Instant::now() + DOUBT_AFTER_SILENCE;
        }
        let is_in_doubt = Instant::now() < in_doubt_until || session.longest_wait() > RETRY_DELAY;
        if !session.caught_up.load(Relaxed) || is_in_doubt {
            let caught_up = is_current(session).await;
            if session.caught_up.swap(caught_up, Relaxed) != caught_up {
                tracing::info!(caught_up, "the store has compared its place in the log with its peers'");
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

/// If the node is behind, the reads that wait here are sent on to the peers that are ahead.
async fn is_current(session: &StoreSession) -> bool {
    let holders = kept(session).iter().map(|shard| session.context.peers.holders(shard));
    let Some(holders) = holders.collect::<Option<Vec<_>>>() else { return false };
    let nodes: BTreeSet<_> = holders.into_iter().flatten().collect();
    let inquire = |node| ask::<HistoryInventory>(session, node, Priority::Move, PeerRequest::Inventory);
    let peers = Vec::from_iter(join_all(nodes.into_iter().map(inquire)).await.into_iter().flatten());
    let Some(newest) = peers.iter().map(|peer| peer.mark).max() else { return true };
    let is_current = session.wait_for(newest, CLOSE_BEHIND).await.is_ok();
    if !is_current {
        let own = session.replica.coverage().mark;
        let ahead = peers.iter().filter(|peer| peer.mark > own);
        session.give_way(ahead.flat_map(|peer| peer.complete.iter()).collect());
    }
    is_current
}

pub async fn gain(session: &Arc<StoreSession>) {
    let wanted = session.context.shards.get().unwrap_or_default();
    keep(session, kept(session).iter().chain(wanted.iter()).collect()).await;
}

fn kept(session: &StoreSession) -> ShardSet {
    session.replica.coverage().kept()
}

async fn keep(session: &Arc<StoreSession>, shards: ShardSet) {
    if shards != kept(session) {
        let _ = session.work(move |replica| replica.keep(shards)).await;
        session.shards_changed.notify_one();
    }
}

/// Returns the shards for which every other holder has all the history that this node has.
async fn compare(session: &StoreSession) -> ShardSet {
    let holders = |shard| Some((shard, session.context.peers.holders(shard)?));
    let shards: Vec<(Shard, Vec<NodeId>)> = kept(session).iter().filter_map(holders).collect();
    let mut answers: BTreeMap<NodeId, ShardSet> =
        shards.iter().flat_map(|(_, nodes)| nodes).map(|node| (*node, ShardSet::default())).collect();
    let inquire = async |(node, covered): (&NodeId, &mut ShardSet)| {
        let request = PeerRequest::Compare(HistoryInventory::of(&session.replica));
        *covered = ask(session, *node, Priority::Background, request).await.unwrap_or_default();
    };
    join_all(answers.iter_mut().map(inquire)).await;
    let spare =
        |(shard, nodes): &&(Shard, Vec<NodeId>)| nodes.iter().all(|node| answers[node].contains(*shard));
    shards.iter().filter(spare).map(|(shard, _)| *shard).collect()
}

/// Answers a peer's comparison with the shards in which this node is complete, and has all the peer's history. A
/// shard in which the peer has older history stops being complete, so that `backfill` copies it.
pub async fn answer(session: &Arc<StoreSession>, theirs: &HistoryInventory) -> ShardSet {
    let (coverage, floor) = (session.replica.coverage(), session.replica.floor());
    let lacks = |shard: &Shard| {
        theirs
            .since(*shard)
            .zip(coverage.range(*shard))
            .is_some_and(|(since, own)| since.max(floor) < own.since)
    };
    let short: ShardSet = coverage.shards(|range| range.complete).iter().filter(lacks).collect();
    if !short.is_empty() {
        session.update_ranges(short, |_, range| range.complete = false).await;
        session.shards_changed.notify_one();
    }
    coverage.shards(|range| range.complete).iter().filter(|shard| !lacks(shard)).collect()
}
