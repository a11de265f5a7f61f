//! A subscription is a plan, its constants and a position. All clients of one query share it.

use std::time::Duration;

use slotmap::SlotMap;
use sv_model::{Catalog, Epoch, Position};
use sv_query::{Params, Plan};

use crate::ids::{PlanId, SubscriptionId};
use crate::interface::{Ending, Identity};

pub struct Subscription {
    pub plan: PlanId,
    pub params: Params,
    pub identity: Identity,
    /// The frontier when its first client came, or when it was last dropped from live delivery to make room.
    pub began: Position,
    /// If it is live, a position up to which it needs nothing more. The position does not advance while nothing
    /// is routed to the subscription, so an idle subscription costs nothing.
    pub delivered: Option<Position>,
    /// When live delivery last gave it up.
    pub fell_behind: Option<Duration>,
    /// Whether no client has caught up since then. Live events would be for nobody, unless they are soon to be reached.
    pub is_stranded: bool,
    /// Whose share of the engine its first syncs take.
    pub user: u32,
}

#[derive(Default)]
pub struct Subscriptions {
    entries: SlotMap<SubscriptionId, Subscription>,
    constant_bytes: usize,
}

/// The bound on the number of subscriptions allows each of them so many bytes of constants.
const FEW_CONSTANTS: usize = 256;

fn constant_bytes(params: &Params) -> usize {
    Params::COPIES * params.bytes().saturating_sub(FEW_CONSTANTS)
}

impl Subscriptions {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The memory that constants take. A count cannot bound it, since an `IN` list may have thousands of items.
    pub fn constant_bytes(&self) -> usize {
        self.constant_bytes
    }

    pub fn get(&self, id: SubscriptionId) -> Option<&Subscription> {
        self.entries.get(id)
    }

    pub fn get_mut(&mut self, id: SubscriptionId) -> Option<&mut Subscription> {
        self.entries.get_mut(id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (SubscriptionId, &Subscription)> {
        self.entries.iter()
    }

    /// The subscription's constants, if it is live and has yet to be given the transaction at this position.
    pub fn awaiting(&self, id: SubscriptionId, position: Position) -> Option<&Params> {
        let subscription = self.get(id)?;
        (subscription.delivered? < position).then_some(&subscription.params)
    }

    pub fn insert(&mut self, subscription: Subscription) -> SubscriptionId {
        self.constant_bytes += constant_bytes(&subscription.params);
        self.entries.insert(subscription)
    }

    pub fn remove(&mut self, id: SubscriptionId) -> Option<Subscription> {
        let removed = self.entries.remove(id)?;
        self.constant_bytes -= constant_bytes(&removed.params);
        Some(removed)
    }
}

pub fn identity(epoch: Epoch, catalog: &Catalog, query: u64, plan: &Plan) -> Identity {
    let deleted = catalog.tables.get(&plan.table.id).map(|table| table.deleted_at(query)).unwrap_or_default();
    let version = u64::from_le_bytes(*plan.version.first_chunk().expect("a digest has 16 bytes")) ^ deleted.0;
    Identity { epoch, query, version, since: plan.since.max(deleted) }
}

/// Why a change of the catalog ends all of a plan's subscriptions, if it does.
///
/// If a new incarnation includes all that has been `applied`, views and windows are as right as the rows that clients
/// keep. The source may sort in another way now, but a plan keeps its own orders, and shares nothing with one that has
/// others. The driver decides whether it still answers its clients' query.
pub fn plan_ending(plan: &Plan, before: &Catalog, after: &Catalog, applied: Position) -> Option<Ending> {
    let former = before.lineage.current();
    if former != after.lineage.current() && !after.lineage.includes(former, applied) {
        Some(Ending::NewIncarnation)
    } else if plan.may_lose_a_name(before, after)
        || plan.may_lose_a_key(before, after)
        || before.zone.is_none() && after.zone.is_some()
        || plan.replicated_table_beside_clock(after).is_some()
    {
        Some(Ending::NameMayHaveChanged)
    } else if !plan.holds_but_for_labels(after) {
        Some(Ending::SchemaChanged)
    } else if !plan.holds_in(after) {
        Some(Ending::LabelAdded)
    } else if after.start_of_all(&plan.arrangements()).is_none() {
        Some(Ending::ArrangementDropped)
    } else {
        None
    }
}
