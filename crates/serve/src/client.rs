//! A client's reference to a subscription. The subscription is kept for as long as it has one, and a while longer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::LATEST;
use sv_model::{ArrangementId, Cursor, Group, Key, Position, SourceHistory, Witness};
use sv_ports::Tab;
use sv_query::Charge;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::front::Front;
use crate::refusal::Refusal;
use crate::requests::{Answer, PageWanted, Reply, Request, SyncPage};
use crate::shared::Shared;
use crate::witnesses::Purpose;

/// An aggregate whose first sync takes longer than this is not made to repeat it.
const QUICK_SYNC: Duration = Duration::from_millis(250);

pub(crate) struct Client {
    pub front: Arc<Front>,
    pub shared: Arc<Shared>,
    /// It is charged for what the source reads for this client's first syncs and views.
    pub tab: Option<Tab>,
    /// Whose share of the engine its first syncs take, or zero.
    pub user: u32,
}

impl Client {
    pub fn new(front: Arc<Front>, shared: Arc<Shared>) -> Client {
        shared.clients.fetch_add(1, Relaxed);
        shared.was_used.store(true, Relaxed);
        Client { front, shared, tab: None, user: 0 }
    }

    pub async fn find_witness(
        &self,
        position: Position,
        purpose: Purpose,
    ) -> Result<Option<Witness>, Refusal> {
        let Client { front, shared, .. } = self;
        let witness = match front.witnesses.in_memory(position) {
            None => {
                Box::pin(front.hearing.unless_let_go(front.witnesses.find(self.history(), position, purpose)))
                    .await?
            }
            known => known,
        };
        // Otherwise the node may have started afresh, in another future than the one that the client's rows are from.
        shared.is_open().map(|()| witness)
    }

    /// The node's frontier, or the subscription's first position if that is later.
    pub fn head(&self) -> Position {
        let progress = *self.front.progress.borrow();
        // Another epoch's position must never be paired with this subscription's handle.
        let same_epoch = progress.filter(|(epoch, _)| *epoch == self.shared.identity.epoch);
        same_epoch.map_or(Position::default(), |(_, mark)| mark.frontier()).max(self.shared.identity.since)
    }

    pub fn history(&self) -> SourceHistory {
        SourceHistory { epoch: self.shared.identity.epoch, incarnation: self.shared.lineage.current() }
    }

    /// Whether there may be better access paths than the subscription's.
    pub fn is_outdated(&self) -> bool {
        self.shared.is_outdated(&self.front.registry.read().catalog)
    }

    /// Waits until the engine can be asked about a position.
    pub async fn reach(&self, position: Position) -> Result<(), Refusal> {
        if position < self.shared.identity.since {
            return Err(Refusal::Refetch("schema"));
        }
        self.front.hearing.unless_let_go(self.front.pass(self.shared.identity.epoch, position)).await
    }

    pub async fn first_sync(&self, at: Position, after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        Box::pin(self.reach(if at == LATEST { self.head() } else { at })).await?;
        let wanted = Box::new(PageWanted { tab: self.tab.clone(), user: self.user, at, after });
        self.answer(&mut self.ask(|reply| Request::FirstSync(wanted, reply))).await
    }

    /// Whether it is an aggregate that can be made to repeat its first sync. That may read the source, so one whose user is
    /// charged for that cannot.
    pub fn may_sum_again(&self) -> bool {
        self.shared.plan.aggregate.is_some() && self.shared.plan.charge != Charge::Bytes
    }

    /// Whether that first sync is also one quick page, as when tallies have its rows.
    pub async fn sums_quickly(&self) -> bool {
        let page = timeout(QUICK_SYNC, self.first_sync(self.head(), None));
        self.may_sum_again() && matches!(page.await, Ok(Ok(page)) if page.more.is_none())
    }

    /// Fails if a client could not begin at the head: the subscription's views cannot be loaded, or a window's rows cannot
    /// be read. It asks for the page of a first sync that follows the last group, so it reads no other rows.
    pub async fn try_start(&self) -> Result<(), Refusal> {
        let group = Group { arrangement: ArrangementId(u64::MAX), key: Key::default() };
        let end = Cursor { position: self.head(), group, primary_key: Key::default() };
        self.first_sync(end.position, Some(end)).await.map(drop)
    }

    pub fn ask<T>(&self, request: impl FnOnce(Reply<T>) -> Request) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        self.shared.request(request(reply));
        answer
    }

    /// Waits for the engine's answer to a request. It is cancel-safe.
    pub async fn answer<T>(&self, answer: &mut Answer<T>) -> Result<T, Refusal> {
        let answer =
            async { answer.await.unwrap_or(Err(Refusal::unavailable("this node is shutting down"))) };
        self.front.hearing.unless_let_go(answer).await
    }
}

impl Clone for Client {
    fn clone(&self) -> Client {
        let mut clone = Client::new(self.front.clone(), self.shared.clone());
        (clone.tab, clone.user) = (self.tab.clone(), self.user);
        clone
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shared.clients.fetch_sub(1, Relaxed);
    }
}
