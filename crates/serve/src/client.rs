//! A client's reference to a subscription. The subscription is kept for as long as it has one, and a while longer.

mod scope_reader;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sv_engine::{Identity, LATEST};
use sv_lens::{Memory, Opened};
use sv_model::{ArrangementId, Cursor, Group, Key, Position, Priority, SourceHistory, Witness};
use sv_ports::Tab;
use sv_query::{Charge, Plan};
use tokio::sync::oneshot;
use tokio::time::timeout;

pub(crate) use self::scope_reader::ScopeReader;
use crate::front::Front;
use crate::ledger::{Subject, charged};
use crate::narrowed::{Narrowed, Stop};
use crate::refusal::Refusal;
use crate::requests::{Answer, PageWanted, Reply, Request, SyncPage};
use crate::shared::{Shared, Weights};
use crate::witnesses::Purpose;

/// An aggregate whose first sync takes longer than this is not made to repeat it.
const QUICK_SYNC: Duration = Duration::from_millis(250);

pub(crate) struct Client {
    pub front: Arc<Front>,
    /// The subscription whose tail it reads. That is the scope, if the query is narrowed from one.
    pub shared: Arc<Shared>,
    pub narrowed: Option<Arc<Narrowed>>,
    /// It is charged for what the source reads for this client's first syncs and views.
    pub tab: Option<Tab>,
    /// Whose share of the engine its first syncs take, or zero.
    pub user: u32,
}

impl Client {
    pub fn new(front: Arc<Front>, shared: Arc<Shared>) -> Client {
        shared.clients.fetch_add(1, Relaxed);
        shared.was_used.store(true, Relaxed);
        Client { front, shared, narrowed: None, tab: None, user: 0 }
    }

    pub fn narrowed_by(mut self, narrowed: Arc<Narrowed>) -> Client {
        self.narrowed = Some(narrowed);
        self
    }

    /// The same client of another subscription, with no narrowing.
    fn of(&self, shared: Arc<Shared>) -> Client {
        let mut client = Client::new(self.front.clone(), shared);
        (client.tab, client.user) = (self.tab.clone(), self.user);
        client
    }

    pub fn scope(&self) -> Client {
        self.of(self.shared.clone())
    }

    /// The same client of its narrowed query's own subscription.
    pub async fn own(&self, narrowed: &Narrowed, reason: &'static str) -> Result<Client, Refusal> {
        let own = self.front.hearing.unless_let_go(Box::pin(narrowed.give_up(&self.shared, reason)));
        own.await.map(|own| self.of(own))
    }

    /// The subscription that has the query's own reads. A narrowed query has none until its lens gives up.
    pub fn own_shared(&self) -> Option<&Arc<Shared>> {
        self.narrowed.as_ref().map_or(Some(&self.shared), |it| it.own.get())
    }

    pub fn plan(&self) -> &Arc<Plan> {
        self.narrowed.as_ref().map_or(&self.shared.plan, |it| it.lens.plan())
    }

    pub fn identity(&self) -> Identity {
        self.narrowed.as_ref().map_or(self.shared.identity, |it| it.identity)
    }

    pub fn weights(&self) -> &Weights {
        self.narrowed.as_ref().map_or(&self.shared.weights, |it| &it.weights)
    }

    pub fn is_open(&self) -> Result<(), Refusal> {
        self.narrowed.as_ref().map_or_else(|| self.shared.is_open(), |it| it.is_open(&self.shared))
    }

    /// Whose share of the scheduler its lens takes. A scope is usually one user's.
    pub fn payer(&self) -> u32 {
        if self.user == 0 { self.shared.identity.query as u32 } else { self.user }
    }

    pub async fn find_witness(
        &self,
        position: Position,
        purpose: Purpose,
    ) -> Result<Option<Witness>, Refusal> {
        let front = &self.front;
        let witness = match front.witnesses.in_memory(position) {
            None => {
                Box::pin(front.hearing.unless_let_go(front.witnesses.find(self.history(), position, purpose)))
                    .await?
            }
            known => known,
        };
        // Otherwise the node may have started afresh, in another future than the one that the client's rows are from.
        self.is_open().map(|()| witness)
    }

    /// The node's frontier, or the subscription's first position if that is later.
    pub fn head(&self) -> Position {
        let progress = *self.front.progress.borrow();
        // Another epoch's position must never be paired with this subscription's handle.
        let same_epoch = progress.filter(|(epoch, _)| *epoch == self.shared.identity.epoch);
        same_epoch
            .map_or(Position::default(), |(_, mark)| mark.frontier())
            .max(self.shared.identity.since)
            .max(self.identity().since)
    }

    pub fn history(&self) -> SourceHistory {
        SourceHistory { epoch: self.shared.identity.epoch, incarnation: self.shared.lineage.current() }
    }

    /// Whether it should go on with another subscription. There may be better access paths, or its scope's team has grown large.
    pub fn is_outdated(&self) -> bool {
        if self.shared.team.is_large() {
            return true;
        }
        let registry = self.front.registry.read();
        let (catalog, since) = (&registry.catalog, registry.catalog_since.0);
        let Some(narrowed) = &self.narrowed else { return self.shared.is_outdated(catalog) };
        if narrowed.paths_checked.load(Relaxed) == since {
            return false;
        }
        let is_outdated = self.shared.is_outdated(catalog)
            || narrowed.chosen_at.load(Relaxed) < narrowed.lens.plan().revised_at(catalog).0;
        narrowed.paths_checked.store(if is_outdated { u64::MAX } else { since }, Relaxed);
        is_outdated
    }

    /// Waits until the engine can be asked about a position.
    pub async fn reach(&self, position: Position) -> Result<(), Refusal> {
        if position < self.shared.identity.since.max(self.identity().since) {
            return Err(Refusal::Refetch("schema"));
        }
        self.front.hearing.unless_let_go(self.front.pass(self.shared.identity.epoch, position)).await
    }

    pub async fn first_sync(&self, at: Position, after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        let Some(narrowed) = &self.narrowed else { return self.first_sync_of_shared(at, after).await };
        let subject = || Some(Subject::query(self.user, &narrowed.shape));
        let reason = match charged(subject, Box::pin(self.open_lens(narrowed, at, after.clone()))).await {
            Ok(page) => return self.is_open().map(|()| page),
            Err(Stop::Refused(refusal)) => return self.is_open().and(Err(refusal)),
            Err(Stop::GivesUp(reason)) => reason,
        };
        self.own(narrowed, reason).await?.first_sync_of_shared(at, after).await
    }

    async fn open_lens(
        &self,
        narrowed: &Narrowed,
        at: Position,
        after: Option<Cursor>,
    ) -> Result<SyncPage, Stop> {
        if narrowed.own.get().is_some() {
            return Err(Stop::GivesUp("earlier"));
        }
        // The scope goes live first, so that the client has nothing to catch up on.
        let at = match at {
            _ if !self.is_live() => self.hold_views(at).await?,
            LATEST => self.head(),
            at => at,
        };
        narrowed.avoid_large_team(&self.shared)?;
        let (reader, mut memory) =
            (ScopeReader::new(self, narrowed, Priority::FirstSync), self.memory(false));
        let Opened { rows, more } = narrowed.lens.open(&reader, (at, after), &mut memory).await?;
        let remembers = self.plan().window.is_some() || narrowed.lens.has_relations();
        narrowed.left.after_first_sync(at, remembers.then_some(memory));
        Ok(SyncPage { at, rows, more })
    }

    pub fn memory(&self, needs_deleted_rows: bool) -> Memory {
        Memory::new(self.front.lenses.clone(), needs_deleted_rows)
    }

    pub fn is_live(&self) -> bool {
        self.is_open().is_ok() && self.shared.tail.lock().position().is_some()
    }

    /// Makes the subscription live, and has its views reach back to a position for a lease. Returns that position.
    async fn hold_views(&self, at: Position) -> Result<Position, Refusal> {
        self.first_sync_of_shared(at, Some(after_all_groups(at))).await.map(|page| page.at)
    }

    async fn first_sync_of_shared(&self, at: Position, after: Option<Cursor>) -> Result<SyncPage, Refusal> {
        Box::pin(self.reach(if at == LATEST { self.head() } else { at })).await?;
        self.shared.tag.note_user(self.user);
        let wanted = Box::new(PageWanted { tab: self.tab.clone(), user: self.user, at, after });
        self.answer(&mut self.ask(|reply| Request::FirstSync(wanted, reply))).await
    }

    /// Whether it is an aggregate that can be made to repeat its first sync. That may read the source, so one whose user is
    /// charged for that cannot.
    pub fn may_sum_again(&self) -> bool {
        self.plan().aggregate.is_some() && self.plan().charge != Charge::Bytes
    }

    /// Whether that first sync is also one quick page, as when tallies have its rows.
    pub async fn sums_quickly(&self) -> bool {
        let page = timeout(QUICK_SYNC, self.first_sync(self.head(), None));
        self.may_sum_again() && matches!(page.await, Ok(Ok(page)) if page.more.is_none())
    }

    /// Fails if a client could not begin at the head: the subscription's views cannot be loaded, or a window's rows cannot
    /// be read. It asks for the page of a first sync that follows the last group, so it reads no other rows.
    pub async fn try_start(&self) -> Result<(), Refusal> {
        let end = after_all_groups(self.head());
        self.first_sync(end.position, Some(end)).await.map(drop)
    }

    pub fn ask<T>(&self, request: impl FnOnce(Reply<T>) -> Request) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        if self.user != 0
            && (self.shared.plan.has_clients_subquery() || !self.shared.plan.relations.is_empty())
        {
            self.shared.request(Request::ForUser(self.user));
        }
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

fn after_all_groups(position: Position) -> Cursor {
    let group = Group { arrangement: ArrangementId(u64::MAX), key: Key::default() };
    Cursor { position, group, primary_key: Key::default() }
}

impl Clone for Client {
    fn clone(&self) -> Client {
        let mut clone = self.scope();
        clone.narrowed = self.narrowed.clone();
        clone
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.shared.clients.fetch_sub(1, Relaxed);
    }
}
