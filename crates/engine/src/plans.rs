//! The plans that have subscriptions, and how the log's changes find them.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Change, ChangeNumber, Key, KeySpec, KeyedBatch, TableId};
use sv_query::{Digest, Keys, Params, Plan, Screen};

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

impl Entry {
    /// A backfill usually changes only a column that the plan does not use, or rows that fail its filter for everybody.
    fn may_notice(&self, change: &Change) -> bool {
        let is_alike = match (&change.old, &change.new, &self.plan.used_slots) {
            (Some(old), Some(new), Some(slots)) => old.agrees_with(new, slots.iter().copied()),
            _ => false,
        };
        !is_alike && !change.rows().all(|row| self.screen.rejects(row))
    }
}

/// The plans that a key of a changed row may lead to. An application that builds its filters as it goes may have
/// thousands of plans, so a key is looked up once for them all, and once in each family of views.
#[derive(Default)]
struct Sieve {
    by_constant: Index<(PlanId, PathId)>,
    by_family: BTreeMap<FamilyId, Vec<PlanId>>,
}

#[derive(Default)]
pub struct Plans {
    entries: SlotMap<PlanId, Entry>,
    by_digest: Map<Digest, Vec<PlanId>>,
    sieves: BTreeMap<(TableId, KeySpec), Sieve>,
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

    pub fn count(&self) -> usize {
        self.entries.len()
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
    pub fn share(&mut self, views: &mut Views, plan: Arc<Plan>, is_scope: bool) -> PlanId {
        let candidates = self.by_digest.entry(plan.digest).or_default();
        let is_same = |other: &SharedPlan| other.is_scope == is_scope && other.plan.is_same_as(&plan);
        if let Some(id) = candidates.iter().find(|id| is_same(&self.entries[**id].plan)) {
            return *id;
        }
        let mut plan = views.attach(plan);
        plan.is_scope = is_scope;
        self.entries.insert_with_key(|id| {
            candidates.push(id);
            for path in plan.routes()[0].iter().map(|path| plan.path(*path)) {
                let Keys::Values(child) = path.keys else { continue };
                let sieve = self.sieves.entry((plan.plan.table.id, path.index.by.clone())).or_default();
                plan.paths_of(child)
                    .for_each(|it| sieve.by_family.entry(plan.family(it)).or_default().push(id));
            }
            for path in plan.subquery_paths() {
                self.by_family.entry(plan.family(path)).or_default().push((id, path));
            }
            Entry { subscribers: Subscribers::new(&plan), screen: Screen::new(plan.outer()), plan, count: 0 }
        })
    }

    /// Returns whether the subscription is the plan's first.
    pub fn add(&mut self, id: PlanId, subscription: SubscriptionId, params: &Params) -> bool {
        self.each_unshared_key(id, params, Index::insert);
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
        self.each_unshared_key(id, params, Index::remove);
        if was_last {
            let plan = self.entries.remove(id).expect("the plan was just seen").plan;
            self.sieves.retain(|_, Sieve { by_constant, by_family }| {
                by_family.values_mut().for_each(|plans| plans.retain(|other| *other != id));
                by_family.retain(|_, plans| !plans.is_empty());
                !(by_constant.is_empty() && by_family.is_empty())
            });
            forget(&mut self.by_digest, plan.plan.digest, |other| *other == id);
            for path in plan.subquery_paths() {
                forget(&mut self.by_family, plan.family(path), |(other, _)| *other == id);
            }
            views.detach(&plan);
        }
        was_last
    }

    /// Visits those of a subscription's routing keys that no subscription in the plan's index has.
    fn each_unshared_key(
        &mut self,
        id: PlanId,
        params: &Params,
        act: impl Fn(&mut Index<(PlanId, PathId)>, &Key, (PlanId, PathId)),
    ) {
        let Entry { plan, subscribers, .. } = &self.entries[id];
        for &path in &plan.routes()[0] {
            let sieve =
                self.sieves.entry((plan.plan.table.id, plan.path(path).index.by.clone())).or_default();
            let unshared = constants(plan, path, params).iter().filter(|key| !subscribers.has(path, key));
            unshared.for_each(|key| act(&mut sieve.by_constant, key, (id, path)));
        }
    }

    /// The number of each change with each plan that it may concern, in order. Nearly all changes concern none.
    pub fn sift(&self, views: &Views, batch: &KeyedBatch) -> Vec<(ChangeNumber, PlanId)> {
        let mut found = Vec::new();
        for table in batch.tables() {
            let sieves = self.sieves.range((table, KeySpec::default())..);
            for ((_, by), sieve) in sieves.take_while(|((own, _), _)| *own == table) {
                // Lookups that follow one another closely wait for memory together, so each index has a loop of its own.
                if !sieve.by_constant.is_empty() {
                    batch.each_key(table, by, |key| {
                        if sieve.by_constant.has(key.encoded) {
                            found.extend(sieve.by_constant.get(key.encoded).map(|(plan, _)| (key.of, plan)));
                        }
                    });
                }
                for (family, plans) in &sieve.by_family {
                    let holders = views.holders(*family);
                    for number in batch.changes_with(table, by, |key| holders.has(key)) {
                        found.extend(plans.iter().map(|plan| (number, *plan)));
                    }
                }
            }
        }
        found.sort_unstable();
        found.dedup();
        found.retain(|&(number, id)| self.entries[id].may_notice(batch.change(number).1));
        found
    }

    /// The numbers of the changes that may concern one plan, in order.
    pub fn sift_for(&self, views: &Views, id: PlanId, batch: &KeyedBatch) -> Vec<ChangeNumber> {
        let (router, mut found) = (self.router(views, id), Vec::new());
        for &path in &router.plan.routes()[0] {
            let (table, by) = (router.plan.plan.table.id, &router.plan.path(path).index.by);
            found.extend(batch.changes_with(table, by, |key| router.may_concern(path, key)));
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}

fn forget<K: Eq + Hash + Copy, T>(map: &mut Map<K, Vec<T>>, key: K, is_gone: impl Fn(&T) -> bool) {
    if let Some(members) = map.get_mut(&key) {
        members.retain(|member| !is_gone(member));
        if members.is_empty() {
            map.remove(&key);
        }
    }
}
