//! The backward walk: from a key to the views that held it, and so to the subscriptions that reach it.
//!
//! It may over-deliver, since it ignores positions and filters. It never misses a covered subscription.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::ControlFlow;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Change, Key, KeySpec, Row, TableId};
use sv_query::{Digest, Keys, Params, Plan, SelectId};

use crate::family::FamilyId;
use crate::set::Index;
use crate::{Map, SharedPlan, ViewChange, Views};

slotmap::new_key_type! {
    pub struct PlanId;
    pub struct SubscriptionId;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathId {
    pub select: SelectId,
    pub(crate) path: usize,
}

struct Routes {
    plan: Arc<SharedPlan>,
    subscriptions: usize,
    /// By select and path: who has each constant key. This is all that a subscription adds.
    by_key: Vec<Vec<Index<SubscriptionId>>>,
}

#[derive(Default)]
pub struct Routing {
    plans: SlotMap<PlanId, Routes>,
    by_digest: Map<Digest, PlanId>,
    /// The plans that every change to a table must be tried on.
    by_table: Map<TableId, Vec<PlanId>>,
    /// The others, whose subscriptions have groups of their own. An app that builds its filters as it
    /// goes may have thousands, so they are found by those groups' keys.
    by_group: Map<TableId, BTreeMap<KeySpec, Index<PlanId>>>,
    by_family: Map<FamilyId, Vec<(PlanId, PathId)>>,
}

type Visit<'v> = &'v mut dyn FnMut(SubscriptionId) -> ControlFlow<()>;

impl Routing {
    /// The shared form of a plan. It lives until its last subscription is removed.
    pub fn share(&mut self, views: &mut Views, plan: Plan) -> PlanId {
        *self.by_digest.entry(plan.digest).or_insert_with(|| {
            let indexes = |select: &sv_query::Select| select.paths.iter().map(|_| Index::default()).collect();
            let by_key = plan.selects.iter().map(indexes).collect();
            let plan = Arc::new(views.attach(Arc::new(plan)));
            let id = self.plans.insert(Routes { plan: plan.clone(), subscriptions: 0, by_key });
            if !plan.has_own_groups() {
                self.by_table.entry(plan.plan.table.id).or_default().push(id);
            }
            for (path, _) in plan.all_paths().filter(|(path, _)| path.select != Plan::OUTER) {
                self.by_family.entry(plan.family(path)).or_default().push((id, path));
            }
            id
        })
    }

    pub fn plan(&self, id: PlanId) -> Option<&Arc<SharedPlan>> {
        self.plans.get(id).map(|routes| &routes.plan)
    }

    pub fn plans(&self) -> impl Iterator<Item = (PlanId, &Arc<SharedPlan>)> {
        self.plans.iter().map(|(id, routes)| (id, &routes.plan))
    }

    /// Returns whether it is the plan's first.
    pub fn add(&mut self, id: PlanId, params: &Params, subscription: SubscriptionId) -> bool {
        let routes = &mut self.plans[id];
        let groups = self.by_group.entry(routes.plan.plan.table.id).or_default();
        routes.each_key(params, |index, key, own| {
            if let Some(by) = own.filter(|_| index.count(key) == 0) {
                groups.entry(by.clone()).or_default().insert(key, id);
            }
            index.insert(key, subscription);
        });
        routes.subscriptions += 1;
        routes.subscriptions == 1
    }

    /// It touches no view: those that nobody reaches any more are found by [`Routing::sweep`].
    pub fn remove(&mut self, views: &mut Views, id: PlanId, params: &Params, subscription: SubscriptionId) {
        let routes = &mut self.plans[id];
        let groups = self.by_group.entry(routes.plan.plan.table.id).or_default();
        routes.each_key(params, |index, key, own| {
            index.remove(key, subscription);
            if let Some(plans) = own.filter(|_| index.count(key) == 0).and_then(|by| groups.get_mut(by)) {
                plans.remove(key, id);
            }
        });
        routes.subscriptions -= 1;
        if routes.subscriptions == 0 {
            groups.retain(|_, plans| !plans.is_empty());
            self.by_group.retain(|_, groups| !groups.is_empty());
            let plan = self.plans.remove(id).expect("just seen").plan;
            self.by_digest.remove(&plan.plan.digest);
            forget(&mut self.by_table, plan.plan.table.id, |other| *other == id);
            for family in plan.families.iter().flatten() {
                forget(&mut self.by_family, *family, |(other, _)| *other == id);
            }
            views.detach(&plan);
        }
    }

    /// Each change, by its number, with each plan that it may concern, in order. Nearly all concern none.
    /// It goes an index at a time: lookups that follow one another closely wait for memory together, so
    /// they cost about the same when an index has outgrown the processor's cache.
    pub fn sift<'c>(
        &self,
        views: &Views,
        changes: impl Iterator<Item = &'c Change> + Clone,
    ) -> Vec<(usize, PlanId)> {
        let mut tables: Vec<TableId> = changes.clone().map(|change| change.table).collect();
        tables.sort_unstable();
        tables.dedup();
        let mut found = Vec::new();
        for table in tables {
            let changes: Vec<_> = changes.clone().enumerate().filter(|(_, it)| it.table == table).collect();
            for (by, plans) in self.by_group.get(&table).into_iter().flatten() {
                for (number, key) in keys_in(plans, &changes, by) {
                    found.extend(plans.get(&key).map(|plan| (number, plan)));
                }
            }
            for &id in self.by_table.get(&table).into_iter().flatten() {
                found
                    .extend(self.plans[id].sift(views, &changes).into_iter().map(|(number, _)| (number, id)));
            }
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    pub fn paths_to(&self, change: &ViewChange) -> &[(PlanId, PathId)] {
        self.by_family.get(&change.family).map_or(&[], Vec::as_slice)
    }

    /// The plan's subscriptions that may include any of the rows, each once.
    pub fn route_rows<'r>(
        &self,
        views: &Views,
        id: PlanId,
        rows: impl Iterator<Item = &'r Row> + Clone,
    ) -> Vec<SubscriptionId> {
        let mut found = Vec::new();
        for (path, outer) in self.plan(id).into_iter().flat_map(|plan| plan.paths(Plan::OUTER)) {
            let keys: Vec<Key> = rows.clone().map(|row| outer.index.by.key(row)).collect();
            found.extend(self.route_keys(views, id, path, keys.iter().collect()));
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// The subscriptions whose path may reach any of the keys. It goes a level at a time, so that a team's
    /// members are listed once however many of its projects there are among the keys.
    pub fn route_keys<'k>(
        &self,
        views: &'k Views,
        id: PlanId,
        path: PathId,
        mut keys: Vec<&'k Key>,
    ) -> Vec<SubscriptionId> {
        let Some(routes) = self.plans.get(id) else { return Vec::new() };
        keys.sort_unstable();
        keys.dedup();
        match routes.keys(path) {
            Keys::Constant(_) => {
                keys.iter().flat_map(|key| routes.by_key[path.select][path.path].get(key.encoded())).collect()
            }
            Keys::Values(child) => {
                let behind =
                    |inner| keys.iter().flat_map(|key| routes.holders(views, inner, key.encoded())).collect();
                routes
                    .plan
                    .paths(child)
                    .flat_map(|(inner, _)| self.route_keys(views, id, inner, behind(inner)))
                    .collect()
            }
        }
    }

    /// The plan's subscriptions that a change may concern, perhaps more than once.
    pub fn route_change(&self, views: &Views, id: PlanId, change: &Change) -> Vec<SubscriptionId> {
        let mut found = Vec::new();
        let Some(routes) = self.plans.get(id) else { return found };
        for (path, outer) in routes.plan.paths(Plan::OUTER) {
            for key in change.keys(&outer.index.by) {
                let _ = routes.walk(views, path, &key, &mut |subscription| {
                    found.push(subscription);
                    ControlFlow::Continue(())
                });
            }
        }
        found
    }

    /// The subscriptions whose path may reach `key`, perhaps more than once, stopping at `limit`.
    pub fn route_key(
        &self,
        views: &Views,
        id: PlanId,
        path: PathId,
        key: &Key,
        limit: usize,
    ) -> Vec<SubscriptionId> {
        let mut found = Vec::new();
        if let Some(routes) = self.plans.get(id) {
            let _ = routes.walk(views, path, key.encoded(), &mut |subscription| {
                found.push(subscription);
                if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            });
        }
        found
    }

    /// Looks at the next `count` views, and abandons those from which the walk finds nobody. Counting
    /// references instead would make a subscription's cost depend on the size of its views.
    pub fn sweep(&self, views: &mut Views, count: usize) {
        for _ in 0..count.min(views.rota.len()) {
            let Some(id) = views.rota.pop_front() else { break };
            let Some(view) = views.views.get(id) else { continue };
            let reaches = |&(plan, path): &(PlanId, PathId)| {
                self.plans[plan]
                    .walk(views, path, view.key.encoded(), &mut |_| ControlFlow::Break(()))
                    .is_break()
            };
            if self.by_family.get(&view.family).is_some_and(|users| users.iter().any(reaches)) {
                views.rota.push_back(id);
            } else {
                views.abandon(id);
            }
        }
    }
}

fn forget<K: Eq + Hash + Copy, T>(map: &mut Map<K, Vec<T>>, key: K, gone: impl Fn(&T) -> bool) {
    if let Some(members) = map.get_mut(&key) {
        members.retain(|member| !gone(member));
        if members.is_empty() {
            map.remove(&key);
        }
    }
}

type NumberedKeys<'c> = Vec<(usize, Cow<'c, [u8]>)>;

/// Those of the changes' keys that the index has. They are all made first, so that nothing comes between the lookups.
fn keys_in<'c, T: Copy + Eq + Hash>(
    index: &Index<T>,
    changes: &[(usize, &'c Change)],
    by: &KeySpec,
) -> NumberedKeys<'c> {
    let mut keys = Vec::with_capacity(changes.len());
    for (number, change) in changes {
        change.keys(by).for_each(|key| keys.push((*number, key)));
    }
    keys.retain(|(_, key)| index.has(key));
    keys
}

impl Routes {
    /// The keys from which the walk gets past its first step.
    fn sift<'c>(&self, views: &Views, changes: &[(usize, &'c Change)]) -> NumberedKeys<'c> {
        let mut found = Vec::new();
        for (path, outer) in self.plan.paths(Plan::OUTER) {
            let by = &outer.index.by;
            match outer.keys {
                Keys::Constant(_) => found.extend(keys_in(&self.by_key[path.select][path.path], changes, by)),
                Keys::Values(child) => self.plan.paths(child).for_each(|(inner, _)| {
                    found.extend(keys_in(&views.families[self.plan.family(inner)].holders, changes, by))
                }),
            }
        }
        found
    }

    /// A key that names one of the subscription's own groups comes with its columns.
    fn each_key(
        &mut self,
        params: &Params,
        mut act: impl FnMut(&mut Index<SubscriptionId>, &Key, Option<&KeySpec>),
    ) {
        for (id, path) in self.plan.all_paths() {
            if let Keys::Constant(constant) = path.keys {
                let own = (id.select == Plan::OUTER && self.plan.has_own_groups()).then_some(&path.index.by);
                params
                    .keys(constant)
                    .iter()
                    .for_each(|key| act(&mut self.by_key[id.select][id.path], key, own));
            }
        }
    }

    fn keys(&self, path: PathId) -> Keys {
        self.plan.plan.selects[path.select].paths[path.path].keys
    }

    /// The keys of the path's views that have held the value.
    fn holders<'v>(
        &self,
        views: &'v Views,
        path: PathId,
        value: &[u8],
    ) -> impl Iterator<Item = &'v Key> + use<'v> {
        let holders = views.families[self.plan.family(path)].holders.get(value);
        holders.filter_map(|id| views.views.get(id)).map(|view| &view.key)
    }

    fn walk(&self, views: &Views, path: PathId, key: &[u8], visit: Visit<'_>) -> ControlFlow<()> {
        match self.keys(path) {
            Keys::Constant(_) => self.by_key[path.select][path.path].get(key).try_for_each(visit),
            Keys::Values(child) => self.plan.paths(child).try_for_each(|(inner, _)| {
                self.holders(views, inner, key)
                    .try_for_each(|key| self.walk(views, inner, key.encoded(), visit))
            }),
        }
    }
}
