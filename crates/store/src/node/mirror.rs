//! Holding what the other copies hold, so that losing one of them costs the source nothing.
//!
//! A fill is offered to them at once. But an offer can be lost, and a node that is away gets none, so each
//! also reads on through the others' lists of resident groups.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sv_ports::{NodeId, ShardSet};
use tokio::time::sleep;

use super::peer::{Listing, PeerError, Request, ask};
use super::session::{Lane, Session};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// This node has had every group of the shards that a peer listed before `next`.
#[derive(Clone, Copy, Default)]
pub struct Place {
    session: [u8; 8],
    shards: ShardSet,
    next: u64,
}

pub async fn run(session: &Arc<Session>) -> Infallible {
    let mut places = BTreeMap::<NodeId, Place>::new();
    loop {
        sleep(LOOK_EVERY).await;
        let mut shared = BTreeMap::<NodeId, ShardSet>::new();
        for shard in session.replica.coverage().shards(|range| range.complete).iter() {
            for node in session.context.peers.holders(shard).unwrap_or_default() {
                shared.entry(node).or_default().insert(shard);
            }
        }
        places.retain(|node, _| shared.contains_key(node));
        for (node, shards) in shared {
            if let Err(error) = copy_resident(session, node, shards, places.entry(node).or_default()).await {
                tracing::debug!(%error, "a peer's resident groups could not be listed");
            }
        }
    }
}

/// Borrows the groups that the peer lists after the place, and moves that up to the first that fails to come.
pub async fn copy_resident(
    session: &Arc<Session>,
    node: NodeId,
    shards: ShardSet,
    place: &mut Place,
) -> Result<(), PeerError> {
    if !shards.iter().all(|shard| place.shards.contains(shard)) {
        place.next = 0;
    }
    place.shards = shards;
    let (replica, mut from) = (&session.replica, Some(place.next));
    while let Some(first) = from.filter(|_| replica.has_room()) {
        let listing: Listing = ask(session, node, Lane::Copy, Request::ListResident(shards, first)).await?;
        if std::mem::replace(&mut place.session, listing.session) != listing.session && first != 0 {
            (place.next, from) = (0, Some(0));
            continue;
        }
        let lacks = |group: &_| !replica.holds(group) && !session.flights.is_refused(group);
        let mut groups: Vec<_> = listing.groups.into_iter().filter(lacks).collect();
        groups.sort_unstable();
        let _ = session.flights.fill(groups.clone(), |_| Lane::Copy, false).await;
        if place.next == first && !groups.iter().any(lacks) {
            place.next = listing.next;
        }
        from = listing.more.then_some(listing.next);
    }
    Ok(())
}
