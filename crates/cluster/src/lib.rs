//! Makes several processes into one engine, with no master and no consensus.
//!
//! Nodes that take calls [announce](ClusterNode::run) themselves, and every node keeps a [`Roster`] of the
//! announcements that it receives. [`Cluster`] uses that roster and a [`PeerTransport`] to implement the interfaces
//! that the roles already use: the sharded `Store`, the leading `Ingest`, and a store node's `Peers`. Only [`net`]
//! does I/O, so the simulation can supply its own transport and carry the announcements itself.

mod charges;
mod commit_times;
mod links;
mod member_list;
mod merge;
pub mod net;
mod node;
mod relays;
mod relief;
mod remote_ingest;
mod roster;
mod sharded;
mod twins;
pub mod wire;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use sv_ports::{Health, NodeId, Outage, Peers, Priority, Shard};
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub use links::{Bus, Links};
pub use node::{ClusterNode, LocalIngester};
pub use relief::{Consent, Offers, Punctuality, Relief};
pub use roster::{Placement, Roster, ShardHolders};
pub use twins::until_displaced;
use wire::{Announcement, NodeReply, NodeRequest};

/// A call got no answer. The other node may or may not have carried it out.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unreachable(pub String);

/// The replies to one call. Dropping the stream cancels the call.
pub type Replies = BoxStream<'static, Result<NodeReply, Unreachable>>;

pub trait PeerTransport: Send + Sync + 'static {
    /// Carries the request to [`ClusterNode::answer`]. It must fail soon if that node is dead or paused.
    fn call(&self, to: &Announcement, request: NodeRequest) -> Replies;

    /// The same for [`ClusterNode::link`], whose caller goes on sending for as long as the replies last.
    fn link(&self, to: &Announcement, orders: BoxStream<'static, Bytes>) -> Replies;
}

/// One node's client for all the others.
pub struct Cluster {
    id: NodeId,
    roster: Arc<Roster>,
    transport: Arc<dyn PeerTransport>,
    /// The budget for hedged reads. See `HEDGE_COST` in `sharded`.
    credits: AtomicU32,
    health_checks: AtomicUsize,
    calls_with_tabs: AtomicU64,
    /// For each priority, the bytes that are left for large parts of reads. See `Seat` in `sharded`.
    seats: [Semaphore; Priority::ALL.len()],
}

impl Cluster {
    pub fn new(id: NodeId, roster: Arc<Roster>, transport: Arc<dyn PeerTransport>) -> Cluster {
        let seats = Priority::ALL.map(|_| Semaphore::new(sharded::SEATS_BYTES));
        Cluster {
            id,
            roster,
            transport,
            credits: sharded::MOST_CREDITS.into(),
            health_checks: 0.into(),
            calls_with_tabs: 0.into(),
            seats,
        }
    }

    fn call(&self, to: &Announcement, mut request: NodeRequest) -> Replies {
        let priority = request.priority();
        let Some(tab) = request.tab() else { return self.counted(to.id, self.transport.call(to, request)) };
        let call = self.id.score(self.calls_with_tabs.fetch_add(1, Relaxed));
        tab.call = Some(call);
        let (tab, transport, node) = (tab.clone(), self.transport.clone(), to.clone());
        let withdraw = move || transport.call(&node, NodeRequest::Withdraw { call, priority });
        charges::collect(self.counted(to.id, self.transport.call(to, request)), tab, Box::new(withdraw))
    }

    /// Counts a call, and suspects the node if it fails.
    fn counted(&self, node: NodeId, replies: Replies) -> Replies {
        let roster = self.roster.clone();
        metrics::counter!("sharedview_peer_calls_total").increment(1);
        let failed = move |error: &Unreachable| {
            metrics::counter!("sharedview_peer_calls_failed_total").increment(1);
            tracing::debug!(%error, "a call failed");
            roster.suspect(node);
        };
        replies.inspect_err(failed).boxed()
    }

    /// For calls that are frequent and usually take no work, and so show how far away the node is.
    async fn timed_call(
        &self,
        to: &Announcement,
        request: NodeRequest,
    ) -> Option<Result<NodeReply, Unreachable>> {
        let began = Instant::now();
        Some(
            self.call(to, request).next().await?.inspect(|_| self.roster.note_answer(to.id, began.elapsed())),
        )
    }

    async fn ask_health(&self, member: &Announcement, request: NodeRequest) -> Health {
        match self.timed_call(member, request).await {
            Some(Ok(NodeReply::Health(health))) => health,
            Some(Err(Unreachable(reason))) => Outage::Peer(reason).into(),
            _ => Outage::Peer(format!("{} did not report its health", member.address)).into(),
        }
    }
}

#[async_trait]
impl Peers for Cluster {
    fn holders(&self, shard: Shard) -> Option<Vec<NodeId>> {
        let placement = self.roster.is_settled().then(|| self.roster.placement())?;
        let ShardHolders { holders, awake, complete, .. } = placement.of(shard);
        // A node that has gone silent is worth waiting for only while no other node has a complete copy.
        let count = if complete.iter().any(|member| member.id != self.id) { *awake } else { holders.len() };
        Some(holders[..count].iter().map(|member| member.id).filter(|id| *id != self.id).collect())
    }

    fn is_beyond_source(&self, node: NodeId) -> bool {
        self.roster.is_beyond_leader(node)
    }

    async fn ask(&self, node: NodeId, priority: Priority, request: Bytes) -> Result<Bytes, Outage> {
        let (member, _) = self.roster.member(node).ok_or(Outage::Peer("that node has gone".into()))?;
        let reply = tokio::select! {
            biased;
            // A move can wait for a paused node several times in a row. This bounds the sum of those waits.
            () = self.roster.silenced(node), if priority != Priority::Background => {
                return Err(Outage::Peer(format!("{} has gone silent", member.address)));
            }
            reply = self.timed_call(&member, NodeRequest::Copy { priority, request }) => reply,
        };
        match reply {
            Some(Ok(NodeReply::Copy(reply))) => Ok(reply),
            Some(Err(Unreachable(reason))) => Err(Outage::Peer(reason)),
            _ => Err(Outage::Peer(format!("{} did not answer as a store node", member.address))),
        }
    }
}
