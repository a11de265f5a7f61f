//! A subscription: a shared plan, its parameters, and a position.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use sv_engine::{SharedPlan, SubscriptionId};
use sv_model::{Epoch, Incarnation, Lineage, Position};
use sv_query::{Params, Plan};
use tokio::sync::Notify;

use crate::node::Node;
use crate::pulled::CatchingUp;
use crate::tail::Tail;
use crate::{Event, Feed};

/// What a handle must carry. If any of it differs from what a client brought, its rows are no good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub epoch: Epoch,
    /// [`sv_query::Query::hash`]. A handle with another belongs to another query.
    pub query: u64,
    /// Changes with a migration that matters to the query, a `TRUNCATE`, or the shape's deletion.
    pub version: u64,
    /// The position at which this version began.
    pub since: Position,
}

impl Identity {
    pub(crate) fn new(epoch: Epoch, query: u64, plan: &Plan, deleted: Option<Position>) -> Identity {
        let deleted = deleted.unwrap_or_default();
        let version = u64::from_le_bytes(*plan.digest.first_chunk().expect("16 bytes")) ^ deleted.0;
        Identity { epoch, query, version, since: plan.since.max(deleted) }
    }
}

/// The part of a subscription that its clients can use without the node's lock.
pub(crate) struct Shared {
    pub id: SubscriptionId,
    pub identity: Identity,
    /// A subscription ends with the source's incarnation, so all that it gives is part of this history.
    pub lineage: Arc<Lineage>,
    pub plan: Arc<SharedPlan>,
    pub params: Params,
    /// The node's frontier when the first client came.
    pub began: Position,
    pub tail: Mutex<Tail>,
    pub changed: Notify,
    /// Apart, so that a client that has stayed never waits for one that has been away.
    pub catching_up: CatchingUp,
    pub resuming: CatchingUp,
    /// Set by each request, so that upkeep notices clients who come and go between its visits.
    pub used: AtomicBool,
    pub source_bytes: AtomicU64,
}

impl Shared {
    pub fn count_fills(&self, page: &sv_ports::Page) {
        self.source_bytes.fetch_add(page.filled_bytes, Ordering::Relaxed);
    }
}

/// A client's reference to a subscription, which all clients of one query share.
#[derive(Clone)]
pub struct Subscription {
    pub(crate) node: Arc<Node>,
    pub(crate) shared: Arc<Shared>,
}

impl Subscription {
    pub fn plan(&self) -> &Arc<Plan> {
        &self.shared.plan.plan
    }

    pub fn identity(&self) -> Identity {
        self.shared.identity
    }

    /// What a client must bring back along with any position that this subscription gives it.
    pub fn incarnation(&self) -> Incarnation {
        self.shared.lineage.current()
    }

    /// A client that saw what a restore has undone must refetch.
    pub fn continues(&self, incarnation: Incarnation, position: Position) -> bool {
        self.shared.lineage.includes(incarnation, position)
    }

    /// The node's frontier, from which a first sync or `offset=now` can start.
    pub fn head(&self) -> Position {
        let progress = *self.node.progress.borrow();
        // Another epoch's position must never be paired with this handle.
        let same_epoch = progress.filter(|(epoch, _)| *epoch == self.shared.identity.epoch);
        same_epoch.map_or(Position::default(), |(_, mark)| mark.frontier()).max(self.shared.identity.since)
    }

    /// How much the source has read for this subscription's first syncs and views, since the last call.
    pub fn take_source_bytes(&self) -> u64 {
        self.shared.source_bytes.swap(0, Ordering::Relaxed)
    }

    /// The changes after a position.
    pub fn follow(&self, after: Position) -> Feed {
        Feed::new(self.clone(), after)
    }

    /// A pause between the slices of a long piece of work. If thousands of tasks only yielded, each step of
    /// a bystander's change would queue behind a slice of every one of them. These queue among themselves.
    pub async fn give_way(&self) {
        let bulk = self.node.bulk.clone();
        // A task of its own, since the response to a client that has stopped reading is not polled.
        let turn = tokio::spawn(async move {
            let _turn = bulk.acquire().await;
            tokio::task::yield_now().await;
        });
        _ = turn.await;
    }

    /// Offers a finished catch-up to the tail. Returns whether it was taken.
    pub(crate) fn keep(&self, after: Position, through: Position, events: &Arc<[Event]>) -> bool {
        let kept = self.shared.tail.lock().extend_back(after, through, events);
        if kept && !events.is_empty() {
            self.node.state.write().tails.note(self.shared.id, events);
        }
        kept
    }
}
