//! Filling groups from a peer that holds them, which spares the source.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sv_log::{Group, Mark};
use sv_ports::{NodeId, Page, Priority, Read, Shard, Want};
use tokio::time::{Instant, sleep, timeout};

use super::fill;
use super::flights::Flight;
use super::peer::{Holding, PeerError, Request, ask};
use super::session::{Lane, Session};

/// A peer that takes longer to say what it holds is passed over, since clients are waiting.
const PROMPT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(20);

fn by_holder(session: &Session, groups: &[Group]) -> BTreeMap<NodeId, Vec<Group>> {
    let (mut holders, mut by_node) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for group in groups {
        let of_shard = |shard: &Shard| session.context.peers.holders(*shard).unwrap_or_default();
        for node in holders.entry(Shard::of(group)).or_insert_with_key(of_shard) {
            by_node.entry(*node).or_default().push(group.clone());
        }
    }
    by_node
}

/// Leaves in `groups` those that no peer could give. It waits for any that a peer is reading from the source.
pub async fn borrow(session: &Arc<Session>, flight: &Flight, groups: &mut Vec<Group>) {
    let (began, patience) = (Instant::now(), session.context.config.fill_timeout);
    // A node that has just started does not know its peers yet.
    let unknown = |group: &Group| session.context.peers.holders(Shard::of(group)).is_none();
    while groups.first().is_some_and(unknown) && began.elapsed() < 2 * PROMPT {
        sleep(POLL).await;
    }
    let mut asking = groups.clone();
    while !asking.is_empty() && began.elapsed() < patience {
        let inquire = async |(node, groups): (NodeId, Vec<Group>)| {
            let asked = ask::<Vec<Holding>>(session, node, flight.lane, Request::Holdings(groups.clone()));
            let holdings = timeout(PROMPT, asked).await.ok().and_then(Result::ok).unwrap_or_default();
            (node, groups.into_iter().zip(holdings).collect::<Vec<_>>())
        };
        // Each group is taken from one peer only.
        let (mut lenders, mut soon) = (BTreeMap::new(), Vec::new());
        for (node, holdings) in join_all(by_holder(session, &asking).into_iter().map(inquire)).await {
            for (group, holding) in holdings {
                match holding {
                    Holding::Yes => _ = lenders.entry(group).or_insert(node),
                    Holding::Soon => soon.push(group),
                    Holding::No => {}
                }
            }
        }
        let mut loans = BTreeMap::<_, Vec<_>>::new();
        lenders.into_iter().for_each(|(group, node)| loans.entry(node).or_default().push(group));
        let loans =
            join_all(loans.into_iter().map(|(node, groups)| copy(session, flight, node, groups))).await;
        for error in loans.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "a peer could not give the groups that it held");
        }
        soon.sort_unstable();
        groups.retain(|group| !session.replica.holds(group));
        asking = groups.iter().filter(|group| soon.binary_search(group).is_ok()).cloned().collect();
        // If the source must be read anyway, it is quicker to read these too than to wait first.
        if asking.len() < groups.len() && flight.lane != Lane::Copy {
            return;
        }
        if !asking.is_empty() {
            sleep(POLL.max(began.elapsed() / 8)).await;
        }
    }
}

/// A peer's rows are exact at a position, so they are a fill whose snapshot happens to be one.
async fn copy(
    session: &Arc<Session>,
    flight: &Flight,
    node: NodeId,
    groups: Vec<Group>,
) -> Result<(), PeerError> {
    let at = session.replica.coverage().mark.position;
    session.reach(Mark::whole(at), session.context.config.position_timeout).await?;
    let mut intake = session.replica.begin_intake(flight.arrangement, groups.clone())?;
    let mut read = Read {
        epoch: session.replica.epoch,
        life: session.replica.life(),
        groups,
        want: Want::Rows { at },
        heard: at,
        after: None,
        limit_bytes: session.context.config.chunk_bytes,
        priority: Priority::FirstSync,
    };
    loop {
        let page: Page = ask(session, node, flight.lane, Request::Read(read.clone())).await?;
        intake =
            fill::take(session, intake, page.items.into_iter().filter_map(|item| item.new).collect()).await?;
        read.after = page.more;
        if read.after.is_none() || intake.is_refused() {
            break;
        }
    }
    metrics::counter!("sharedview_store_filled_groups_total", "from" => "peer")
        .increment(read.groups.len() as u64);
    Ok(fill::finish(session, intake, at).await?)
}

/// Tells the other copies to borrow these, so that losing this node costs the source nothing.
pub async fn offer(session: &Session, lane: Lane, groups: &[Group]) {
    let offer = |(node, groups)| timeout(PROMPT, ask::<()>(session, node, lane, Request::Offer(groups)));
    join_all(by_holder(session, groups).into_iter().map(offer)).await;
}
