//! Asks the store nodes for the times of commits. They are not sharded, so any node whose history is old enough will do.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sv_model::CommitTimes;
use sv_ports::{CommitsRead, Outage, Shard, StoreError};
use tokio::time::timeout;

use crate::roster::MemberInfo;
use crate::sharded::HEDGE_AFTER;
use crate::wire::{NodeReply, NodeRequest};
use crate::{Cluster, Unreachable};

/// Asks one node, and all the others if that fails or is slow. As for a read of history, the answer is `TooOld` only if
/// no node can have them.
pub(crate) async fn read(cluster: &Cluster, read: CommitsRead) -> Result<CommitTimes, StoreError> {
    let ask =
        async |member: MemberInfo| match cluster.call(&member, NodeRequest::CommitTimes(read)).next().await {
            Some(Ok(NodeReply::CommitTimes(commits))) => Ok(commits),
            Some(Ok(NodeReply::StoreFailed(error))) => Err(error),
            Some(Err(Unreachable(reason))) => Err(Outage::Peer(reason).into()),
            _ => Err(Outage::Peer("a store node's reply does not fit the read".into()).into()),
        };
    let asked = holders(cluster);
    let mut unasked = asked.iter().cloned().map(ask);
    let mut replies = FuturesUnordered::from_iter(unasked.next());
    let mut failure = None;
    loop {
        match timeout(HEDGE_AFTER, replies.next()).await {
            Ok(Some(Ok(commits))) => return Ok(commits),
            Ok(Some(Err(StoreError::TooOld))) | Err(_) => {}
            Ok(Some(Err(error))) => failure = Some(error),
            Ok(None) => break,
        }
        replies.extend(&mut unasked);
    }
    let was_asked = |member: &MemberInfo| asked.iter().any(|asked| asked.id == member.id);
    Err(failure.unwrap_or_else(|| match asked.is_empty() {
        true => Outage::Peer("no store node is known".into()).into(),
        false if cluster.roster.knows_everyone() && holders(cluster).iter().all(was_asked) => {
            StoreError::TooOld
        }
        false => StoreError::Awaited,
    }))
}

/// The nodes that hold any shard. The first is the best for a shard that differs among callers, which spreads the load.
fn holders(cluster: &Cluster) -> Vec<MemberInfo> {
    let (placement, mut seen) = (cluster.roster.placement(), BTreeSet::new());
    let shards = Shard::all().map(|shard| Shard(shard.0 ^ cluster.id.0 as u8));
    let all = shards.flat_map(|shard| &placement.of(shard).holders);
    all.filter(|member| seen.insert(member.id)).cloned().collect()
}
