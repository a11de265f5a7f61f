//! Reads a subset of a subscription's rows. It is a first sync with one more filter, and leaves nothing behind.

use std::sync::Arc;

use async_trait::async_trait;
use sv_engine::SubsetRead;
use sv_model::{Cursor, Position};
use sv_ports::Tab;
use sv_query::{Shape, Subset, SubsetPlan};

use crate::client::Client;
use crate::refusal::Refusal;
use crate::requests::SyncPage;
use crate::subscription::Subscription;

#[derive(Clone)]
pub struct SubsetReader {
    pub(crate) client: Client,
    pub(crate) plan: Planned,
    since: Position,
    /// The shape's access paths on which the subset has been refused.
    pub(crate) unreadable: Vec<u64>,
}

#[derive(Clone)]
pub(crate) enum Planned {
    Here(Arc<SubsetPlan>),
    Remote(Arc<dyn RemoteSubset>),
}

/// A [`SubsetReader`] on the serve node behind an edge.
#[async_trait]
pub(crate) trait RemoteSubset: Send + Sync {
    fn chooses_groups(&self) -> bool;

    async fn page(
        &self,
        client: &Client,
        at: Position,
        after: Option<Cursor>,
        wanted: u64,
    ) -> Result<SyncPage, Refusal>;

    async fn divert(
        &self,
        client: &Client,
        shape: &Shape,
        subset: &Subset,
        at: Option<Position>,
    ) -> Result<Option<SubsetReader>, Refusal>;
}

impl SubsetReader {
    pub(crate) fn remote(client: Client, plan: Arc<dyn RemoteSubset>, since: Position) -> SubsetReader {
        SubsetReader { client, plan: Planned::Remote(plan), since, unreadable: Vec::new() }
    }

    /// `arranged_at` is where the subset's own arrangements begin, if it uses them.
    pub(crate) fn new(client: Client, plan: SubsetPlan, arranged_at: Position) -> SubsetReader {
        SubsetReader {
            client,
            since: plan.since().max(arranged_at),
            plan: Planned::Here(Arc::new(plan)),
            unreadable: Vec::new(),
        }
    }

    /// The subscription that it reads through, which may be on other access paths than the client's.
    pub fn subscription(&self) -> Subscription {
        Subscription::new(self.client.clone())
    }

    /// See [`Subscription::charge_to`].
    pub fn charge_to(&mut self, tab: Tab) {
        self.client.tab = Some(tab);
    }

    /// As [`Subscription::act_for`](crate::subscription::Subscription::act_for).
    pub fn act_for(&mut self, user: u32) {
        self.client.user = user;
    }

    /// The earliest position at which it can be read. That is later than the subscription's if it needed a new
    /// arrangement, or names a column that is newer.
    pub fn since(&self) -> Position {
        self.since
    }

    /// Whether the client chose the groups, and so what the source may be asked for.
    pub fn chooses_groups(&self) -> bool {
        match &self.plan {
            Planned::Here(plan) => plan.uses_own_paths(),
            Planned::Remote(remote) => remote.chooses_groups(),
        }
    }

    /// One page of at most `wanted` rows at a position, in the subset's order if it has one. A page may be empty and
    /// still have `more`.
    pub async fn page(&self, at: Position, after: Option<Cursor>, wanted: u64) -> Result<SyncPage, Refusal> {
        assert!(at >= self.since, "the subset cannot be read at {at}");
        let plan = match &self.plan {
            Planned::Here(plan) => plan,
            Planned::Remote(remote) => return remote.page(&self.client, at, after, wanted).await,
        };
        let page = self.client.first_sync(at, after, Some(SubsetRead { plan: plan.clone(), wanted })).await?;
        // The subscription ends if a column of its own is migrated, but a subset can name others.
        if !plan.holds_in(&self.client.front.catalog()) {
            return Err(Refusal::overtaken());
        }
        Ok(page)
    }
}
