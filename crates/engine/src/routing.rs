//! The backward walk: from a row's key to the views that had that value, and on to the subscriptions.
//!
//! Think of a plan's subscriptions as one more relation, whose columns are their constants. Routing joins rows
//! against it. It ignores positions and filters, so it may find a subscription that the row does not concern,
//! but it never misses one whose views are hydrated.

use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::Key;
use sv_query::{Keys, Params, Plan};

use crate::budget::{Budget, cheaper_of};
use crate::bundle::Bundle;
use crate::ids::{Map, PathId, Set, SubscriptionId, ViewId};
use crate::index::Index;
use crate::plan::SharedPlan;
use crate::reach::{Reach, ViewKey, constants};
use crate::views::{View, Views};

/// Some of a plan's subscriptions, indexed by their constants. This is all that a subscription adds to routing.
pub struct Subscribers {
    /// By [`PathId`].
    by_key: Vec<Index<SubscriptionId>>,
}

impl Subscribers {
    pub fn new(plan: &SharedPlan) -> Subscribers {
        Subscribers { by_key: plan.all_paths().map(|_| Index::default()).collect() }
    }

    pub fn add(&mut self, plan: &SharedPlan, id: SubscriptionId, params: &Params) {
        for path in plan.all_paths() {
            constants(plan, path, params).iter().for_each(|key| self.by_key[path.0].insert(key, id));
        }
    }

    pub fn remove(&mut self, plan: &SharedPlan, id: SubscriptionId, params: &Params) {
        for path in plan.all_paths() {
            constants(plan, path, params).iter().for_each(|key| self.by_key[path.0].remove(key, id));
        }
    }

    pub fn has(&self, path: PathId, key: &Key) -> bool {
        self.by_key[path.0].has(key.encoded())
    }
}

/// Which subscription is to decide which bundle.
pub type Posts = Vec<(SubscriptionId, Arc<Bundle>)>;

#[derive(Clone, Copy)]
pub struct Router<'a> {
    pub views: &'a Views,
    pub plan: &'a SharedPlan,
    pub subscribers: &'a Subscribers,
    /// If the subscribers are only some of the plan's, these are their views. The walk keeps to them, so that
    /// one client's catch-up does not visit the other 40,000 members of its team.
    pub within: Option<&'a Reach>,
}

impl<'a> Router<'a> {
    /// The path's views that have had the value.
    pub fn holders(self, path: PathId, value: &Key) -> impl Iterator<Item = (ViewId, &'a View)> {
        let all = self.views.holders(self.plan.family(path)).get(value.encoded());
        let ours = self.within.map(|reach| reach.of_path(path));
        let (few, all) = match ours {
            Some(ours) if ours.len() < all.size_hint().0 => (Some(ours), None),
            _ => (None, Some(all.filter(move |id| ours.is_none_or(|ours| ours.contains(id))))),
        };
        let view = move |id| Some((id, self.views.get(id)?));
        let few = few.into_iter().flatten().copied().filter_map(view);
        few.filter(|(_, view)| view.values.get(value.encoded()).is_some())
            .chain(all.into_iter().flatten().filter_map(view))
    }

    /// Whether the walk from a key of the outer query gets past its first step. For most changes it does not.
    #[inline]
    pub fn may_concern(self, path: PathId, key: &[u8]) -> bool {
        match self.plan.path(path).keys {
            Keys::Constant(_) => self.subscribers.by_key[path.0].has(key),
            Keys::Values(child) => {
                self.plan.paths_of(child).any(|inner| self.views.holders(self.plan.family(inner)).has(key))
            }
        }
    }

    /// Visits the subscriptions that may reach a key by a path, some more than once, until a visit returns `None`.
    /// Many ways can lead to a view in the middle of nested subqueries, and `seen` keeps it from being walked twice.
    fn walk(
        self,
        (path, key): (PathId, &Key),
        seen: &mut Set<(PathId, ViewId)>,
        visit: &mut dyn FnMut(SubscriptionId) -> Option<()>,
    ) -> Option<()> {
        let Keys::Values(child) = self.plan.path(path).keys else {
            return self.subscribers.by_key[path.0].get(key.encoded()).try_for_each(visit);
        };
        for inner in self.plan.paths_of(child) {
            let is_last_step = matches!(self.plan.path(inner).keys, Keys::Constant(_));
            for (id, view) in self.holders(inner, key) {
                if is_last_step || seen.insert((inner, id)) {
                    self.walk((inner, &view.key), seen, visit)?;
                }
            }
        }
        Some(())
    }

    pub fn any_reader(self, view: (PathId, &Key), test: impl Fn(SubscriptionId) -> bool) -> bool {
        self.walk(view, &mut Set::default(), &mut |id| (!test(id)).then_some(())).is_none()
    }

    /// The subscriptions that may read any of the views, each once, unless at `cost` apiece they exceed the budget.
    pub fn readers(self, views: &[ViewKey], cost: usize, budget: &mut Budget) -> Option<Vec<SubscriptionId>> {
        let (mut found, mut seen) = (Vec::new(), Set::default());
        for (path, key) in views {
            self.walk((*path, key), &mut seen, &mut |id| {
                found.push(id);
                budget.spend(cost)
            })?;
        }
        found.sort_unstable();
        found.dedup();
        Some(found)
    }

    pub fn all_readers(self, views: &[ViewKey]) -> Vec<SubscriptionId> {
        self.readers(views, 0, &mut Budget::unlimited()).expect("the budget is unlimited")
    }

    /// Routes rows that were changed. Each bundle is of one group.
    pub fn route_changed(self, bundles: &[Arc<Bundle>]) -> Posts {
        self.route(bundles, &mut Budget::unlimited()).expect("the budget is unlimited")
    }

    /// Routes rows that a change to a view may have moved. They concern only subscriptions that both read the
    /// view and reach the row, and either of those sets can be the small one. A user who joins a team of
    /// 40,000 is the only reader of the changed view. A project that is given to that team has a hundred
    /// assignees.
    pub fn route_moved(self, views: &[ViewKey], bundles: &[Arc<Bundle>]) -> Posts {
        let all = Bundle::union(bundles.into(), usize::MAX);
        let to_readers = |budget: &mut Budget| {
            Some(self.readers(views, all.rows(), budget)?.into_iter().map(|id| (id, all.clone())).collect())
        };
        cheaper_of(2 * all.rows() + 16, to_readers, |budget| self.route(bundles, budget))
    }

    fn route(self, bundles: &[Arc<Bundle>], budget: &mut Budget) -> Option<Posts> {
        let mut posts = Posts::new();
        for path in self.plan.paths_of(Plan::OUTER) {
            let arrangement = self.plan.path(path).index.arrangement;
            let own = bundles.iter().filter(|bundle| bundle.group().arrangement == arrangement);
            let keyed = own.map(|bundle| (&bundle.group().key, bundle.clone())).collect();
            self.join(path, (keyed, usize::MAX), budget, &mut posts)?;
        }
        Some(posts)
    }

    /// Goes a level at a time and unites the bundles that meet in a view, so that a team's members are listed
    /// once however many of its projects have changed rows.
    fn join(
        self,
        path: PathId,
        (keyed, most_rows): (Vec<(&Key, Arc<Bundle>)>, usize),
        budget: &mut Budget,
        posts: &mut Posts,
    ) -> Option<()> {
        let Keys::Values(child) = self.plan.path(path).keys else {
            for (key, bundle) in keyed {
                for id in self.subscribers.by_key[path.0].get(key.encoded()) {
                    budget.spend(bundle.rows())?;
                    posts.push((id, bundle.clone()));
                }
            }
            return Some(());
        };
        let rows = keyed.iter().map(|(_, bundle)| bundle.rows()).sum::<usize>().min(most_rows);
        for inner in self.plan.paths_of(child) {
            let mut by_view = Map::<ViewId, (&Key, SmallVec<[Arc<Bundle>; 1]>)>::default();
            for (key, bundle) in &keyed {
                for (id, view) in self.holders(inner, key) {
                    budget.spend(1)?;
                    by_view.entry(id).or_insert((&view.key, SmallVec::new())).1.push(bundle.clone());
                }
            }
            let united = by_view.into_values().map(|(key, parts)| (key, Bundle::union(parts, rows)));
            self.join(inner, (united.collect(), rows), budget, posts)?;
        }
        Some(())
    }
}
