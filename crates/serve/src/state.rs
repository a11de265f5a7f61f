//! Everything behind the node's lock, and how subscriptions enter and leave it.

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_engine::{Map, PlanId, Routing, SubscriptionId, ViewId, Views};
use sv_model::{Arrangement, Catalog, Checkpoint, Epoch, Position};
use sv_ports::Priority;
use sv_query::{Digest, Params, Plan};
use tokio::time::Instant;

use crate::delays::Delays;
use crate::live::{Live, Queues};
use crate::load::Loading;
use crate::moved::Moves;
use crate::snapshot::Committed;
use crate::subscription::Shared;
use crate::upkeep::Tails;
use crate::{Config, Identity, Refusal};

#[derive(Default)]
pub(crate) struct State {
    pub epoch: Epoch,
    pub catalog: Arc<Catalog>,
    /// Whether part of a large transaction has been applied.
    pub mid_transaction: bool,
    /// The frontier of a lease ago. A client that has stayed connected is past it.
    pub recent: Position,
    pub committed: Committed,
    pub delays: Delays,
    pub views: Views,
    pub routing: Routing,
    pub subscriptions: SlotMap<SubscriptionId, Entry>,
    /// What their constants take, which a count cannot bound: a list may have thousands of items.
    pub constant_bytes: usize,
    by_name: Map<Digest, SubscriptionId>,
    /// All subscriptions, in the order in which upkeep next asks whether they still have clients.
    pub rota: VecDeque<SubscriptionId>,
    pub queues: Queues,
    pub moves: Moves,
    pub tails: Tails,
    pub loading: Map<ViewId, Loading>,
    /// Arrangements of new plans, which ingest has yet to hear are in use.
    pub to_renew: Vec<Arrangement>,
}

pub(crate) struct Entry {
    name: Digest,
    pub plan: PlanId,
    pub shared: Arc<Shared>,
    pub live: Option<Live>,
    pub idle_since: Option<Instant>,
}

/// A key is kept in the parameters, and again in routing's indexes.
fn constant_bytes(params: &Params) -> usize {
    6 * params.bytes()
}

impl State {
    pub fn catalog(&self) -> (Epoch, Arc<Catalog>) {
        (self.epoch, self.catalog.clone())
    }

    pub fn find(&self, name: Digest) -> Option<Arc<Shared>> {
        self.by_name.get(&name).map(|id| self.subscriptions[*id].shared.clone())
    }

    /// Only a client that has been live on this node, and lately, reads in the lane of moves.
    pub fn priority(&self, shared: &Shared, from: Position) -> Priority {
        if from < shared.began.max(self.recent) { Priority::Resume } else { Priority::Move }
    }

    pub fn subscribe(
        &mut self,
        config: &Config,
        name: Digest,
        query: u64,
        plan: Plan,
        params: Params,
    ) -> Result<Arc<Shared>, Refusal> {
        if let Some(shared) = self.find(name) {
            return Ok(shared);
        }
        if self.subscriptions.len() >= config.max_subscriptions || self.constant_bytes > config.view_bytes / 2
        {
            return Err(Refusal::unavailable("this node has too many subscriptions"));
        }
        self.constant_bytes += constant_bytes(&params);
        let (identity, began) = (self.identity(query, &plan), self.views.upper());
        let plan_id = self.routing.share(&mut self.views, plan);
        let plan = self.routing.plan(plan_id).expect("just shared").clone();
        let id = self.subscriptions.insert_with_key(|id| {
            if self.routing.add(plan_id, &params, id) {
                self.to_renew.extend(plan.plan.arrangements());
            }
            let (tail, changed, catching_up, resuming, used, source_bytes) = Default::default();
            let lineage = self.catalog.lineage.clone();
            let shared = Arc::new(Shared {
                id,
                identity,
                lineage,
                plan,
                params,
                began,
                tail,
                changed,
                catching_up,
                resuming,
                used,
                source_bytes,
            });
            Entry { name, plan: plan_id, shared, live: None, idle_since: None }
        });
        self.by_name.insert(name, id);
        self.rota.push_back(id);
        Ok(self.subscriptions[id].shared.clone())
    }

    fn identity(&self, query: u64, plan: &Plan) -> Identity {
        let table = self.catalog.tables.get(&plan.table.id);
        Identity::new(
            self.epoch,
            query,
            plan,
            table.and_then(|table| table.deleted_shapes.get(&query)).copied(),
        )
    }

    /// Removes the subscription, and gives any clients that it has the refusal.
    pub fn end(&mut self, id: SubscriptionId, refusal: &Refusal) {
        let Some(Entry { name, plan, shared, .. }) = self.subscriptions.remove(id) else { return };
        self.by_name.remove(&name);
        self.constant_bytes -= constant_bytes(&shared.params);
        self.routing.remove(&mut self.views, plan, &shared.params, id);
        shared.tail.lock().ended = Some(Box::new(refusal.clone()));
        shared.changed.notify_waiters();
    }

    /// Forgets every subscription and view.
    pub fn clear(&mut self, upper: Position, refusal: &Refusal) {
        for id in std::mem::take(&mut self.rota) {
            self.end(id, refusal);
        }
        self.views.restart(upper);
    }

    pub fn start(&mut self, checkpoint: Checkpoint) {
        // Even after a change of epoch: asking again is what finds out whether this one is current.
        self.clear(checkpoint.position, &Refusal::unavailable("this node is starting again from the log"));
        (self.epoch, self.catalog, self.mid_transaction) = (checkpoint.epoch, checkpoint.catalog, false);
        (self.recent, self.committed, self.delays) = Default::default();
    }

    /// Ends the subscriptions that the new catalog makes wrong, and disturbs no others.
    pub fn migrate(&mut self, catalog: Arc<Catalog>) {
        let before = std::mem::replace(&mut self.catalog, catalog);
        let is_new_incarnation = before.lineage.current() != self.catalog.lineage.current();
        let judge = |plan: &Plan| {
            // Its clients come back for a handle that names the new incarnation.
            if is_new_incarnation {
                return Some(Refusal::unavailable("the database or the engine has restarted"));
            }
            // Each of its clients comes back to a plan of its own, and its handle decides.
            if plan.may_lose_a_name(&before, &self.catalog) {
                return Some(Refusal::unavailable("a migration may have changed what a name means"));
            }
            if !plan.holds_in(&self.catalog) {
                return Some(Refusal::Refetch("schema"));
            }
            let arranged =
                plan.arrangements().iter().all(|a| self.catalog.arrangements.contains_key(&a.id()));
            (!arranged).then(|| Refusal::unavailable("an arrangement was dropped"))
        };
        let broken: Map<PlanId, Refusal> =
            self.routing.plans().filter_map(|(id, plan)| Some((id, judge(&plan.plan)?))).collect();
        let deletions = self.catalog.tables.values().any(|table| {
            before.tables.get(&table.id).is_some_and(|before| before.deleted_shapes != table.deleted_shapes)
        });
        if broken.is_empty() && !deletions {
            return;
        }
        let deleted = Refusal::Refetch("deleted");
        let fate = |Entry { plan, shared, .. }: &Entry| {
            let changed = || self.identity(shared.identity.query, &shared.plan.plan) != shared.identity;
            broken.get(plan).or_else(|| changed().then_some(&deleted))
        };
        let ended: Vec<_> =
            self.subscriptions.iter().filter_map(|(id, entry)| Some((id, fate(entry)?))).collect();
        for (id, refusal) in ended {
            self.end(id, refusal);
        }
    }
}
