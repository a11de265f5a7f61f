//! The plans that have subscriptions, and how the log's changes find them.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Change, Key, KeySpec, TableId};
use sv_query::{Digest, Params, Plan, Screen};

use crate::ids::{FamilyId, Map, PathId, PlanId, SubscriptionId};
use crate::index::Index;
use crate::plan::SharedPlan;
use crate::reach::constants;
use crate::routing::{Router, Subscribers};
use crate::views::{View, Views};

struct Entry {
    plan: SharedPlan,
    subscribers: Subscribers,
    screen: Screen,
    count: usize,
}

#[derive(Default)]
pub struct Plans {
    entries: SlotMap<PlanId, Entry>,
    by_digest: Map<Digest, Vec<PlanId>>,
    /// Plans that are routed by their subscriptions' constants, by the keys of those. An application that builds
    /// its filters as it goes may have thousands of them.
    by_key: Map<TableId, BTreeMap<KeySpec, Index<PlanId>>>,
    /// The other plans, on which every change to their table is tried.
    by_table: Map<TableId, Vec<PlanId>>,
    by_family: Map<FamilyId, Vec<(PlanId, PathId)>>,
}

impl Plans {
    pub fn get(&self, id: PlanId) -> &SharedPlan {
        &self.entries[id].plan
    }

    /// It is `None` if the plan's last subscription has ended.
    pub fn find(&self, id: PlanId) -> Option<&SharedPlan> {
        self.entries.get(id).map(|entry| &entry.plan)
    }

    pub fn subscriptions_of(&self, id: PlanId) -> usize {
        self.entries.get(id).map_or(0, |entry| entry.count)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PlanId, &SharedPlan)> {
        self.entries.iter().map(|(id, entry)| (id, &entry.plan))
    }

    /// A router over all of the plan's subscriptions.
    pub fn router<'a>(&'a self, views: &'a Views, id: PlanId) -> Router<'a> {
        let Entry { plan, subscribers, .. } = &self.entries[id];
        Router { views, plan, subscribers, within: None }
    }

    /// The keys that the plan's subscriptions have for its [own path](SharedPlan::own_path).
    pub fn own_keys(&self, id: PlanId) -> impl Iterator<Item = &Key> {
        let Entry { plan, subscribers, .. } = &self.entries[id];
        plan.own_path().into_iter().flat_map(|path| subscribers.keys(path))
    }

    pub fn has_own_key(&self, id: PlanId, key: &Key) -> bool {
        let Entry { plan, subscribers, .. } = &self.entries[id];
        plan.own_path().is_some_and(|path| subscribers.has(path, key))
    }

    /// The access paths that read a family's views.
    pub fn paths_into(&self, family: FamilyId) -> &[(PlanId, PathId)] {
        self.by_family.get(&family).map_or(&[], Vec::as_slice)
    }

    pub fn is_used(&self, views: &Views, view: &View) -> bool {
        let reaches = |&(plan, path): &(PlanId, PathId)| {
            self.router(views, plan).any_reader((path, &view.key), |_| true)
        };
        self.paths_into(view.family).iter().any(reaches)
    }

    /// Finds the plan, or adds it. It is kept until its last subscription is removed.
    pub fn share(&mut self, views: &mut Views, plan: Plan) -> PlanId {
        let candidates = self.by_digest.entry(plan.digest).or_default();
        if let Some(id) = candidates.iter().find(|id| self.entries[**id].plan.plan.is_same_as(&plan)) {
            return *id;
        }
        let plan = views.attach(Arc::new(plan));
        self.entries.insert_with_key(|id| {
            candidates.push(id);
            if !plan.sifts_by_own_keys() {
                self.by_table.entry(plan.plan.table.id).or_default().push(id);
            }
            for path in plan.subquery_paths() {
                self.by_family.entry(plan.family(path)).or_default().push((id, path));
            }
            Entry { subscribers: Subscribers::new(&plan), screen: Screen::new(plan.outer()), plan, count: 0 }
        })
    }

    /// Returns whether the subscription is the plan's first.
    pub fn add(&mut self, id: PlanId, subscription: SubscriptionId, params: &Params) -> bool {
        self.each_unshared_key(id, params, |plans, key| plans.insert(key, id));
        let Entry { plan, subscribers, screen, count } = &mut self.entries[id];
        subscribers.add(plan, subscription, params);
        screen.add(params);
        plan.greatest_limit = plan.greatest_limit.max(plan.plan.limit(params).unwrap_or(0));
        *count += 1;
        *count == 1
    }

    /// Returns whether the subscription was the plan's last. No view is touched, so the cost does not depend on
    /// their size.
    pub fn remove(
        &mut self,
        views: &mut Views,
        id: PlanId,
        subscription: SubscriptionId,
        params: &Params,
    ) -> bool {
        let Entry { plan, subscribers, screen, count } = &mut self.entries[id];
        subscribers.remove(plan, subscription, params);
        screen.remove(params);
        *count -= 1;
        let was_last = *count == 0;
        self.each_unshared_key(id, params, |plans, key| plans.remove(key, id));
        if was_last {
            let plan = self.entries.remove(id).expect("the plan was just seen").plan;
            self.by_key.values_mut().for_each(|groups| groups.retain(|_, plans| !plans.is_empty()));
            self.by_key.retain(|_, groups| !groups.is_empty());
            forget(&mut self.by_digest, plan.plan.digest, |other| *other == id);
            forget(&mut self.by_table, plan.plan.table.id, |other| *other == id);
            for path in plan.subquery_paths() {
                forget(&mut self.by_family, plan.family(path), |(other, _)| *other == id);
            }
            views.detach(&plan);
        }
        was_last
    }

    /// Visits those of a subscription's routing keys that no subscription in the plan's index has.
    fn each_unshared_key(&mut self, id: PlanId, params: &Params, act: impl Fn(&mut Index<PlanId>, &Key)) {
        let Entry { plan, subscribers, .. } = &self.entries[id];
        for &path in plan.routes()[0].iter().filter(|_| plan.sifts_by_own_keys()) {
            let groups = self.by_key.entry(plan.plan.table.id).or_default();
            let plans = groups.entry(plan.path(path).index.by.clone()).or_default();
            let unshared = constants(plan, path, params).iter().filter(|key| !subscribers.has(path, key));
            unshared.for_each(|key| act(plans, key));
        }
    }

    /// The number of each change with each plan that it may concern, in order. Nearly all changes concern none.
    pub fn sift(&self, views: &Views, changes: &[&Change]) -> Vec<(usize, PlanId)> {
        let mut tables: Vec<TableId> = changes.iter().map(|change| change.table).collect();
        tables.sort_unstable();
        tables.dedup();
        let mut found = Vec::new();
        for table in tables {
            for (by, plans) in self.by_key.get(&table).into_iter().flatten() {
                each_key(changes, table, by, |number, key| {
                    found.extend(plans.get(key).map(|plan| (number, plan)))
                });
            }
            for &id in self.by_table.get(&table).into_iter().flatten() {
                found.extend(self.sift_for(views, id, changes).into_iter().map(|number| (number, id)));
            }
        }
        found.sort_unstable();
        found.dedup();
        found.retain(|&(number, id)| !changes[number].rows().all(|row| self.entries[id].screen.rejects(row)));
        found
    }

    /// The numbers of the changes that may concern one plan, in order.
    pub fn sift_for(&self, views: &Views, id: PlanId, changes: &[&Change]) -> Vec<usize> {
        let (router, mut found) = (self.router(views, id), Vec::new());
        for &path in &router.plan.routes()[0] {
            each_key(changes, router.plan.plan.table.id, &router.plan.path(path).index.by, |number, key| {
                found.extend(router.may_concern(path, key).then_some(number));
            });
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

/// Visits the keys of the changes to a table, each with its change's number. They are all made before any is
/// visited, because lookups that follow one another closely wait for memory together. They then cost about the same
/// when an index has outgrown the processor's cache.
fn each_key(changes: &[&Change], table: TableId, by: &KeySpec, mut visit: impl FnMut(usize, &[u8])) {
    let (mut bytes, mut keys) = (Vec::with_capacity(16 * changes.len()), Vec::with_capacity(changes.len()));
    for (number, change) in changes.iter().enumerate().filter(|(_, change)| change.table == table) {
        change.each_key(by, |key| {
            keys.push((number, bytes.len()..bytes.len() + key.len()));
            bytes.extend_from_slice(key);
        });
    }
    keys.into_iter().for_each(|(number, key)| visit(number, &bytes[key]));
}

fn forget<K: Eq + Hash + Copy, T>(map: &mut Map<K, Vec<T>>, key: K, is_gone: impl Fn(&T) -> bool) {
    if let Some(members) = map.get_mut(&key) {
        members.retain(|member| !is_gone(member));
        if members.is_empty() {
            map.remove(&key);
        }
    }
}
