//! Fills groups from a peer where they are resident, so that the source reads a group once and not once for each copy.
//!
//! Two copies are often asked for the same group at the same moment. So a node first *claims* the groups that it
//! means to read from the source, and then asks its peers about them. Of two nodes that do this at once, at least
//! one sees the other's claim, and waits for the other's rows.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::fast::FixedState;
use futures::TryFutureExt;
use futures::future::join_all;
use sv_model::{Group, Mark};
use sv_ports::{NodeId, Page, Priority, Read, Shard, StoreError, Want};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::fill_queue::SharedFill;
use super::peer::{PeerError, PeerRequest, Residency, ResidencyReply, ask};
use super::schedule::Job;
use super::session::StoreSession;
use crate::replica::{Intake, Replica};

/// A peer that takes longer than this to say what it has is passed over, because clients are waiting.
const INQUIRY_TIMEOUT: Duration = Duration::from_millis(500);
/// Each group adds this to the time for which a peer is waited for. Reading it from the source would take longer.
const TIME_PER_GROUP: Duration = Duration::from_micros(100);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What the peers said about some groups. Every list is in ascending order.
#[derive(Default)]
struct Inquiry {
    /// Each group is listed under one peer only.
    resident: BTreeMap<NodeId, Vec<Group>>,
    claimed: Vec<Group>,
    /// One of the peers that have claims.
    claimant: Option<NodeId>,
    absent: Vec<Group>,
}

impl Inquiry {
    async fn make(
        session: &StoreSession,
        priority: Priority,
        groups: &[Group],
        is_worth_asking: impl Fn(&NodeId) -> bool + Copy,
    ) -> Inquiry {
        let (mut holders, mut indexes_by_node) = (vec![None; sv_ports::SHARDS], BTreeMap::<_, Vec<_>>::new());
        for (index, shard) in groups.iter().map(Shard::of).enumerate() {
            let peers = &session.context.peers;
            let look_up =
                || Vec::from_iter(peers.holders(shard).into_iter().flatten().filter(is_worth_asking));
            for node in holders[shard.index()].get_or_insert_with(look_up) {
                indexes_by_node.entry(*node).or_default().push(index);
            }
        }
        let ask_node = async |(node, indexes): (NodeId, Vec<usize>)| {
            let request =
                PeerRequest::Residency(indexes.iter().map(|index| groups[*index].clone()).collect());
            let limit = INQUIRY_TIMEOUT + TIME_PER_GROUP * indexes.len() as u32;
            let reply = timeout(limit, ask::<ResidencyReply>(session, node, priority, request)).await;
            (node, indexes, reply.ok().and_then(Result::ok).unwrap_or_default())
        };
        let mut best = vec![None; groups.len()];
        for (node, indexes, reply) in join_all(indexes_by_node.into_iter().map(ask_node)).await {
            for (index, residency) in indexes.into_iter().zip(reply.groups) {
                best[index] = best[index].max(Some((residency, node)));
            }
        }
        let mut inquiry = Inquiry::default();
        for (group, best) in groups.iter().cloned().zip(best) {
            match best {
                Some((Residency::Resident, node)) => inquiry.resident.entry(node).or_default().push(group),
                Some((Residency::Claimed, node)) => {
                    inquiry.claimed.push(group);
                    inquiry.claimant = Some(node);
                }
                Some((Residency::Absent, _)) | None => inquiry.absent.push(group),
            }
        }
        inquiry
    }
}

/// Returns the groups that are left to read from the source. If a peer has claimed all that are left, it waits
/// for them. If the peer has claimed only some, it leaves those out, and their readers ask again.
pub async fn fill_from_peers(
    session: &Arc<StoreSession>,
    fill: &SharedFill,
    mut groups: Vec<Group>,
) -> Vec<Group> {
    // A claim can outlive its use, as when its node is cut off from the log. Live clients cannot wait for that.
    let patience = if fill.priority == Priority::Move {
        2 * INQUIRY_TIMEOUT + TIME_PER_GROUP * groups.len() as u32
    } else {
        session.context.config.fill_timeout
    };
    // A node that has just started does not know its peers yet.
    let (began, has_unknown_peers) =
        (Instant::now(), |group| session.context.peers.holders(Shard::of(group)).is_none());
    while groups.first().is_some_and(has_unknown_peers) && began.elapsed() < 2 * INQUIRY_TIMEOUT {
        sleep(POLL_INTERVAL).await;
    }
    let is_near = |node: &NodeId| {
        fill.priority == Priority::Background || !session.context.peers.is_beyond_source(*node)
    };
    let (began, mut round) = (Instant::now(), 0u32);
    while !groups.is_empty() && began.elapsed() < patience {
        fill.claim(groups.clone());
        let Inquiry { resident, claimed, claimant, absent } =
            Inquiry::make(session, fill.priority, &groups, is_near).await;
        fill.claim(absent);
        copy_all(session, fill, resident).await;
        let missing = groups.into_iter().filter(|group| !session.replica.resident.contains(group));
        let unclaimed: Vec<_>;
        (groups, unclaimed) = missing.partition(|group| claimed.binary_search(group).is_ok());
        if !unclaimed.is_empty() && fill.priority != Priority::Background {
            return unclaimed;
        }
        if let Some(claimant) = claimant {
            // Both nodes may have given way. Each then pauses for a time drawn from the other's id, so that
            // they do not meet again.
            let share = FixedState::default().hash_one((claimant, round)) % 64;
            sleep(POLL_INTERVAL.max(began.elapsed() / 8) * (32 + share as u32) / 64).await;
        }
        round += 1;
    }
    groups
}

/// Runs a read of the source. If that fails or stands still, the peers that were too far to ask first may have the groups.
pub async fn or_from_far_peers(
    session: &Arc<StoreSession>,
    fill: &SharedFill,
    groups: &[Group],
    from_source: impl Future<Output = Result<(), StoreError>>,
) -> Result<(), StoreError> {
    let failed = Notify::new();
    let from_source = from_source.inspect_err(|_| failed.notify_one());
    let from_peers = async {
        let mut bytes = fill.accepted_bytes.load(Relaxed);
        while timeout(INQUIRY_TIMEOUT, failed.notified()).await.is_err()
            && std::mem::replace(&mut bytes, fill.accepted_bytes.load(Relaxed)) != bytes
        {}
        let is_far = |node: &NodeId| session.context.peers.is_beyond_source(*node);
        let Inquiry { resident, .. } = Inquiry::make(session, fill.priority, groups, is_far).await;
        let has_any = !resident.is_empty();
        copy_all(session, fill, resident).await;
        has_any && groups.iter().all(|group| session.replica.resident.contains(group))
    };
    tokio::pin!(from_source, from_peers);
    tokio::select! {
        biased;
        outcome = &mut from_source => if outcome.is_err() && from_peers.await { Ok(()) } else { outcome },
        has_all = &mut from_peers => if has_all { Ok(()) } else { from_source.await },
    }
}

async fn copy_all(session: &Arc<StoreSession>, fill: &SharedFill, resident: BTreeMap<NodeId, Vec<Group>>) {
    let copies = resident.into_iter().map(|(node, groups)| copy_rows(session, fill, node, groups));
    for error in join_all(copies).await.into_iter().filter_map(Result::err) {
        tracing::debug!(%error, "the rows of a peer's resident groups could not be copied");
    }
}

/// A peer's rows are exact at a position, so they are taken in like those of a snapshot that saw exactly that far.
async fn copy_rows(
    session: &Arc<StoreSession>,
    fill: &SharedFill,
    node: NodeId,
    groups: Vec<Group>,
) -> Result<(), PeerError> {
    let at = session.replica.coverage().mark.position;
    session.wait_for(Mark::whole(at), session.context.config.position_timeout).await?;
    let mut intake = Intake::begin(&session.replica, (fill.arrangement, fill.priority), groups.clone())?;
    let mut read = Read {
        history: session.replica.source_history(),
        groups,
        want: Want::Rows { at },
        heard: at,
        after: None,
        limit_bytes: session.context.config.chunk_bytes,
        priority: fill.priority,
        tab: None,
        filter: None,
        columns: None,
    };
    let read_page =
        |part| async move { ask::<Page>(session, node, fill.priority, PeerRequest::Read(part)).await };
    loop {
        let page = read.in_windows(read_page).await?;
        let take = move |replica: &Replica| intake.take_items(replica, &page.items).map(|()| intake);
        intake = session.work_in((fill.priority, Job::Intake), take).await?;
        read.after = page.more;
        if read.after.is_none() || intake.is_refused() {
            break;
        }
    }
    metrics::counter!("sharedview_store_filled_groups_total", "from" => "peer")
        .increment(read.groups.len() as u64);
    Ok(session.finish_intake(intake, at).await?)
}
