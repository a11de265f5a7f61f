//! Copies the groups that are resident on the other copies of a shard, so that the loss of a node costs the source
//! nothing. Each node numbers its groups as they become resident, and its peers keep asking for the next ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sv_ports::{NodeId, Priority, ShardSet};
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::fill_queue::Asker;
use super::peer::{ListReply, PeerError, PeerRequest, ask};
use super::session::{SessionId, StoreSession};

/// A group that was filled less than this long before its node is lost is read from the source again.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(900);

/// This node has copied every group of the shards that a peer has numbered below `next`.
#[derive(Clone, Copy, Default)]
pub struct MirrorCursor {
    session: SessionId,
    shards: ShardSet,
    next: u64,
}

pub async fn run(session: &Arc<StoreSession>) -> Infallible {
    // A peer's cursor is `None` while it is being copied from. A slow peer therefore delays no other.
    let mut cursors = BTreeMap::<NodeId, Option<MirrorCursor>>::new();
    let (mut copying, mut polls) = (FuturesUnordered::new(), interval(POLL_INTERVAL));
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let copy = |node, shards, mut cursor| async move {
        if !matches!(copy_resident(session, node, shards, &mut cursor).await, Ok(true)) {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        (node, cursor)
    };
    loop {
        tokio::select! {
            biased;
            Some((node, cursor)) = copying.next() => {
                cursors.insert(node, Some(cursor));
            }
            _ = polls.tick() => {
                // A node that is replaying the log would ask for rows at an old position, which costs its peers most.
                if !session.caught_up.load(Relaxed) {
                    continue;
                }
                let peers = shared_shards(session);
                cursors.retain(|node, cursor| peers.contains_key(node) || cursor.is_none());
                for (node, shards) in peers {
                    let idle = cursors.insert(node, None).unwrap_or(Some(MirrorCursor::default()));
                    copying.extend(idle.map(|cursor| copy(node, shards, cursor)));
                }
            }
        }
    }
}

/// The complete shards that this node has in common with each peer. The others are left to `backfill`.
fn shared_shards(session: &StoreSession) -> BTreeMap<NodeId, ShardSet> {
    let mut shared = BTreeMap::<NodeId, ShardSet>::new();
    for shard in session.replica.coverage().shards(|range| range.complete).iter() {
        for node in session.context.peers.holders(shard).unwrap_or_default() {
            shared.entry(node).or_default().insert(shard);
        }
    }
    shared
}

/// Copies the groups that the peer lists after the cursor, and returns whether it got them all. The cursor stops
/// before the first that could not be copied.
pub async fn copy_resident(
    session: &Arc<StoreSession>,
    node: NodeId,
    shards: ShardSet,
    cursor: &mut MirrorCursor,
) -> Result<bool, PeerError> {
    if !shards.iter().all(|shard| cursor.shards.contains(shard)) {
        cursor.next = 0;
    }
    cursor.shards = shards;
    let (resident, mut from) = (&session.replica.resident, cursor.next);
    while resident.has_room() {
        let request = PeerRequest::ListResident { shards, from };
        let ListReply { list, session: peer_session } =
            ask(session, node, Priority::Background, request).await?;
        if std::mem::replace(&mut cursor.session, peer_session) != peer_session && from != 0 {
            (cursor.next, from) = (0, 0);
            continue;
        }
        session.fills.forget_refusals(&session.replica.coverage().catalog);
        let is_missing = |group: &_| !resident.contains(group) && !session.fills.is_refused(group);
        let mut groups: Vec<_> = list.groups.into_iter().filter(is_missing).collect();
        groups.sort();
        let _ = session
            .fills
            .fill(&groups, Asker { priority: Priority::Background, alone: false, tab: None })
            .await;
        if cursor.next == from && !groups.iter().any(is_missing) {
            cursor.next = list.next;
        }
        from = list.next;
        if !list.more {
            break;
        }
    }
    Ok(cursor.next == from)
}
