//! Filling groups from a peer that holds them, which spares the source.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::future::join_all;
use sv_model::{Group, Mark};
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

/// What the peers said of some groups.
#[derive(Default)]
struct Answers {
    /// Each group is taken from one peer only.
    loans: BTreeMap<NodeId, Vec<Group>>,
    /// A peer has claimed these. Both lists are ascending.
    soon: Vec<Group>,
    absent: Vec<Group>,
    /// One of the peers that have claims.
    rival: Option<NodeId>,
}

async fn inquire(session: &Session, lane: Lane, groups: &[Group]) -> Answers {
    let of_node = async |(node, groups): (NodeId, Vec<Group>)| {
        let asked = ask::<Vec<Holding>>(session, node, lane, Request::Holdings(groups.clone()));
        let holdings = timeout(PROMPT, asked).await.ok().and_then(Result::ok).unwrap_or_default();
        groups.into_iter().zip(holdings).map(move |(group, holding)| (group, (holding, node)))
    };
    let mut best = BTreeMap::new();
    for (group, said) in
        join_all(by_holder(session, groups).into_iter().map(of_node)).await.into_iter().flatten()
    {
        best.entry(group).and_modify(|best| *best = said.max(*best)).or_insert(said);
    }
    let mut answers = Answers::default();
    for group in groups.iter().cloned() {
        match best.get(&group) {
            Some((Holding::Yes, node)) => answers.loans.entry(*node).or_default().push(group),
            Some((Holding::Soon, node)) => {
                answers.soon.push(group);
                answers.rival = Some(*node);
            }
            _ => answers.absent.push(group),
        }
    }
    answers
}

/// Leaves in `groups` those that are to be read from the source. It waits for any that a peer is reading,
/// unless that would hold up others: then it leaves them out, and their readers ask again.
pub async fn borrow(session: &Arc<Session>, flight: &Flight, groups: &mut Vec<Group>) {
    let patience = if flight.lane == Lane::Move { 2 * PROMPT } else { session.context.config.fill_timeout };
    let began = Instant::now();
    // A node that has just started does not know its peers yet.
    let unknown = |group: &Group| session.context.peers.holders(Shard::of(group)).is_none();
    while groups.first().is_some_and(unknown) && began.elapsed() < 2 * PROMPT {
        sleep(POLL).await;
    }
    let (began, mut asking) = (Instant::now(), groups.clone());
    for round in 0u32.. {
        if asking.is_empty() || began.elapsed() >= patience {
            return;
        }
        // It claims before it asks, so of two nodes that ask at once at least one gives way.
        flight.claim(asking.clone());
        let Answers { loans, soon, rival, absent } = inquire(session, flight.lane, &asking).await;
        flight.claim(absent);
        let loans = loans.into_iter().map(|(node, groups)| copy(session, flight, node, groups));
        for error in join_all(loans).await.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "a peer could not give the groups that it resident");
        }
        groups.retain(|group| !session.replica.holds(group));
        asking = groups.iter().filter(|group| soon.binary_search(group).is_ok()).cloned().collect();
        if asking.len() < groups.len() && flight.lane != Lane::Copy {
            return groups.retain(|group| soon.binary_search(group).is_err());
        }
        if let Some(rival) = rival {
            // If both gave way, each waits as the other's name says, so that they do not meet again.
            let share = FixedState::default().hash_one((rival, round)) % 64;
            sleep(POLL.max(began.elapsed() / 8) * (32 + share as u32) / 64).await;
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
        incarnation: session.replica.incarnation(),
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
