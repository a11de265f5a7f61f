//! The backward walk: from a row's key to the views that had that value, and on to the subscriptions.
//!
//! Think of a plan's subscriptions as one more relation, whose columns are their constants. Routing joins rows
//! against it. It ignores positions and filters, so it may find a subscription that the row does not concern,
//! but it never misses one whose views are hydrated.
//!
//! If each view on the way has had its value all through the rows' transactions, the walk has also proved that the
//! subscription reaches them. Their bundle then stays [certain](Bundle::is_certain), and is decided once for everybody.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Change, Cursor, Group, Key, Row, Transaction, planted};
use sv_query::{Keys, Params, Plan, Select};

use crate::budget::{Budget, cheapest_of, prefetch};
use crate::bundle::Bundle;
use crate::event::{Candidate, Spread};
use crate::ids::{Map, PathId, Set, SubscriptionId, ViewId};
use crate::index::Index;
use crate::meter::Meter;
use crate::plan::{SharedPlan, groups_in};
use crate::progress::Span;
use crate::reach::{Reach, ViewKey, constants};
use crate::tuning::Threshold;
use crate::views::{View, Views};

/// The candidates that plans have made for one change.
#[derive(Default)]
pub struct Made<'a>(SmallVec<[(&'a Plan, Arc<Candidate>); 4]>);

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
        for path in plan.all_paths().filter(|path| plan.is_indexed(*path)) {
            constants(plan, path, params).iter().for_each(|key| self.by_key[path.0].insert(key, id));
        }
    }

    pub fn remove(&mut self, plan: &SharedPlan, id: SubscriptionId, params: &Params) {
        for path in plan.all_paths().filter(|path| plan.is_indexed(*path)) {
            constants(plan, path, params).iter().for_each(|key| self.by_key[path.0].remove(key, id));
        }
    }

    pub fn keys(&self, path: PathId) -> impl Iterator<Item = &Key> {
        self.by_key[path.0].keys()
    }

    pub fn count(&self, path: PathId, key: &Key) -> usize {
        self.by_key[path.0].count(key.encoded())
    }

    pub fn has(&self, path: PathId, key: &Key) -> bool {
        self.by_key[path.0].has(key.encoded())
    }
}

/// Which subscription is to decide which bundle.
pub type Posts = Vec<(SubscriptionId, Arc<Bundle>)>;

/// Bundles that a walk has brought as far as some keys.
type Keyed<'k> = Vec<(&'k Key, Arc<Bundle>)>;

/// The outcome of a walk that may stop one step short of the subscriptions.
#[derive(Default)]
pub struct Routed {
    pub posts: Posts,
    /// Each of these is for all the readers of its key.
    pub by_key: Vec<(ViewKey, Arc<Bundle>)>,
}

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

    /// The same, unless the walk finds more than so many.
    pub fn few_readers(self, views: &[ViewKey], most: &Threshold) -> Option<Vec<SubscriptionId>> {
        let readers = self.readers(views, 1, &mut Budget::new(most.get()));
        most.count(readers.is_none());
        readers
    }

    pub fn all_readers(self, views: &[ViewKey]) -> Vec<SubscriptionId> {
        self.readers(views, 0, &mut Budget::unlimited()).expect("the budget is unlimited")
    }

    /// Whether a change to the row would be kept when the log is sifted.
    pub fn sifts_in(self, row: &Row) -> bool {
        let concerns = |path: &PathId| {
            self.plan.path(*path).index.by.keys(row).iter().any(|key| self.may_concern(*path, key.encoded()))
        };
        self.plan.routes()[0].iter().any(concerns)
    }

    /// Whether any route or access path leads from the row to one of the views.
    pub fn leads_to_a_view(self, row: &Row) -> bool {
        let mut leads = false;
        for path in self.plan.all_paths().filter(|path| self.plan.select_of(*path) == Plan::OUTER) {
            let Keys::Values(child) = self.plan.path(path).keys else { continue };
            self.plan.path(path).index.by.each_key(row, |key| {
                let key = Key::from_encoded(key);
                leads = leads || self.plan.paths_of(child).any(|it| self.holders(it, &key).next().is_some());
            });
        }
        leads
    }

    /// Whether any of the subscriptions may be sent a row under a group of the access paths. It says no only for a
    /// cohort, whose members are fixed, and only if their constants are known not to name the group.
    pub fn may_reach(self, group: &Group) -> bool {
        let may_name = |path: PathId| match self.plan.path(path).keys {
            Keys::Constant(_) if self.plan.is_indexed(path) => self.subscribers.has(path, &group.key),
            _ => true,
        };
        let is_its = |path: &PathId| self.plan.path(*path).index.arrangement == group.arrangement;
        self.within.is_none() || self.plan.paths_of(Plan::OUTER).filter(is_its).any(may_name)
    }

    /// The distinct groups under which a subscription may be sent any of the rows.
    pub fn access_groups<'r>(self, rows: impl Iterator<Item = &'r Row>) -> SmallVec<[Group; 2]> {
        let mut groups = SmallVec::<[Group; 2]>::new();
        for row in rows {
            for path in self.plan.paths_of(Plan::OUTER) {
                let index = &self.plan.path(path).index;
                // Of a row's hundred tags, only those that somebody follows matter.
                let matters =
                    |group: &Group| !index.by.is_multivalued() || self.may_concern(path, group.key.encoded());
                groups.extend(groups_in(index, row).filter(matters));
            }
        }
        groups.sort_unstable();
        groups.dedup();
        groups
    }

    /// The candidates for one change in the log. They share all that they can with those that are `made` already.
    pub fn candidates(
        self,
        of: &Transaction,
        change: &Change,
        made: &mut Made<'a>,
    ) -> SmallVec<[Arc<Candidate>; 2]> {
        let (plan, groups) = (&*self.plan.plan, self.access_groups(change.rows()));
        let spread = self.spread([&change.old, &change.new], groups.len());
        let candidate = |group: Group| {
            let mut alike = made.0.iter().filter(|(other, _)| other.format == plan.format).peekable();
            let first_alike = alike.peek().map(|(_, first)| first);
            let is_same = |(other, it): &&(&Plan, Arc<Candidate>)| {
                spread.is_none() && it.spread.is_none() && it.group == group && other.window == plan.window
            };
            let new = match (alike.find(is_same), first_alike, made.0.first()) {
                (Some((_, same)), ..) => return same.clone(),
                (_, Some(alike), _) => alike.copy(group, true),
                (.., Some((_, first))) => first.copy(group, false),
                // It copies the rows, which would keep the whole batch in memory.
                _ => {
                    let [old, new] = [&change.old, &change.new].map(|row| row.as_ref().map(Row::detached));
                    let row = change.rows().next().expect("a change has a row");
                    let primary_key = plan.table.primary_key_of(row);
                    Candidate::changed(Cursor { position: of.position, group, primary_key }, of.xid, old, new)
                }
            };
            let new = Arc::new(new.with_spread(spread.clone()));
            if first_alike.is_none()
                || spread.is_none() && !self.plan.tuning.shared_candidates.is_reached_by(made.0.len())
            {
                made.0.push((plan, new.clone()));
            }
            new
        };
        groups.into_iter().map(candidate).collect()
    }

    /// What the candidates of a change are to share, if they are many or its rows are long.
    pub fn spread(self, rows: [&Option<Row>; 2], candidates: usize) -> Option<Arc<Spread>> {
        self.would_spread(rows, candidates).then(|| {
            let of_each = rows.map(|row| self.access_groups(row.iter()).into_boxed_slice());
            Arc::new(Spread::new(of_each, candidates))
        })
    }

    pub fn would_spread(self, rows: [&Option<Row>; 2], candidates: usize) -> bool {
        let (Select { reads, reads_when_reached, .. }, tuning) = (self.plan.outer(), &self.plan.tuning);
        let saves_reading = || {
            reads_when_reached.len() < reads.len()
                && rows
                    .into_iter()
                    .flatten()
                    .any(|row| tuning.long_row_bytes.is_reached_by(row.encoded().len()))
        };
        let is_many = candidates > tuning.many_candidates.get();
        let would = (is_many || candidates > 0 && saves_reading()) && self.plan.can_spread();
        tuning.many_candidates.count(would && is_many);
        would
    }

    /// Routes rows by whichever of the plan's routes turns out to be the cheapest for them.
    ///
    /// Rows that a change to a view may have moved concern only subscriptions that read that view, and those can be
    /// fewer still. A user who joins a team of 40,000 is the only reader of the view that changed.
    pub fn route(self, candidates: &[Arc<Candidate>], moved_by: Option<&[ViewKey]>, meter: &Meter) -> Posts {
        self.route_within(usize::MAX, candidates, moved_by, meter).expect("the budget is unlimited")
    }

    /// The same, unless every route would give the subscriptions more than about so many rows in all.
    pub fn route_within(
        self,
        most_rows: usize,
        candidates: &[Arc<Candidate>],
        moved_by: Option<&[ViewKey]>,
        meter: &Meter,
    ) -> Option<Posts> {
        Some(self.route_until((most_rows, None), candidates, moved_by, meter)?.posts)
    }

    /// Routes changed rows, but stops at a key that is one step from at least `many` subscriptions.
    pub fn route_to_shared_keys(
        self,
        candidates: &[Arc<Candidate>],
        many: Option<usize>,
        meter: &Meter,
    ) -> Routed {
        self.route_until((usize::MAX, many), candidates, None, meter).expect("the budget is unlimited")
    }

    fn route_until(
        self,
        (most_rows, many): (usize, Option<usize>),
        candidates: &[Arc<Candidate>],
        moved_by: Option<&[ViewKey]>,
        meter: &Meter,
    ) -> Option<Routed> {
        // Any route but the access paths would give each subscription all the candidates of a spread, and not only its own.
        if candidates.iter().any(|candidate| candidate.spread.is_some()) {
            let (spread, others): (Vec<_>, Vec<_>) =
                candidates.iter().cloned().partition(|it| it.spread.is_some());
            let mut routed = self.route_until((most_rows, many), &others, moved_by, meter)?;
            let paths = Vec::from_iter(self.plan.paths_of(Plan::OUTER));
            for (path, bundles) in paths.iter().zip(self.bundle(&paths, &spread, false, meter)) {
                let keyed = bundles.iter().map(|(key, it)| (key, it.clone())).collect();
                self.join(*path, (keyed, usize::MAX, None), &mut Budget::unlimited(), (None, &mut routed))?;
            }
            return Some(routed);
        }
        let (routes, positions) = (self.plan.routes(), candidates.iter().map(|it| it.position));
        let span =
            || Some(Span { after: positions.clone().min()?.before(), through: positions.clone().max()? });
        let to_prove = (moved_by.is_none() && self.plan.is_decided_by_reach()).then(span).flatten();
        // Most batches are routed by the first route, so the bundles for another are made only when it is tried.
        let bundles = Vec::from_iter(routes.iter().map(|_| OnceCell::new()));
        let bundles_of = |route: usize| -> &Vec<Vec<(Key, Arc<Bundle>)>> {
            bundles[route].get_or_init(|| self.bundle(&routes[route], candidates, to_prove.is_some(), meter))
        };
        let attempt = |way: usize, budget: &mut Budget| {
            let Some(route) = routes.get(way) else {
                let all = Bundle::union(
                    bundles_of(0).iter().flatten().map(|(_, bundle)| bundle.clone()).collect(),
                    usize::MAX,
                );
                let readers = self.readers(
                    moved_by.expect("there is one way more for moved rows"),
                    all.rows(),
                    budget,
                )?;
                let posts = readers.into_iter().map(|id| (id, all.clone())).collect();
                return Some(Routed { posts, by_key: Vec::new() });
            };
            let mut routed = Routed::default();
            for (path, bundles) in route.iter().zip(bundles_of(way)) {
                self.join(
                    *path,
                    (bundles.iter().map(|(key, it)| (key, it.clone())).collect(), usize::MAX, to_prove),
                    budget,
                    (many, &mut routed),
                )?;
            }
            Some(routed)
        };
        let ways = routes.len() + usize::from(moved_by.is_some());
        cheapest_of(ways, 4 * candidates.len() + 16..=most_rows, attempt)
    }

    /// For each path of a route, bundles the candidates by their keys in it.
    fn bundle(
        self,
        route: &[PathId],
        candidates: &[Arc<Candidate>],
        is_proving: bool,
        meter: &Meter,
    ) -> Vec<Vec<(Key, Arc<Bundle>)>> {
        // A candidate can only be sent under its own group, so if the route is the access paths it has no other key.
        let is_access = self.plan.paths_of(Plan::OUTER).eq(route.iter().copied());
        let bundle = |path: &PathId| {
            let (index, mut keyed) = (&self.plan.path(*path).index, Vec::with_capacity(candidates.len()));
            for candidate in candidates {
                if !is_access {
                    let keys = BTreeSet::from_iter(candidate.rows().flat_map(|row| index.by.keys(row)));
                    keyed.extend(keys.into_iter().map(|key| (key, candidate)));
                } else if candidate.group.arrangement == index.arrangement {
                    keyed.push((candidate.group.key.clone(), candidate));
                }
            }
            keyed.retain(|(key, _)| self.may_concern(*path, key.encoded()));
            Bundle::by_key(keyed, is_proving && is_access, meter)
        };
        route.iter().map(bundle).collect()
    }

    /// About how many subscriptions name the key, or name a view that has it. It is zero if any is further away.
    fn direct_readers(self, path: PathId, key: &Key) -> usize {
        let Keys::Values(child) = self.plan.path(path).keys else {
            return self.subscribers.by_key[path.0].count(key.encoded());
        };
        let holders = |inner| {
            matches!(self.plan.path(inner).keys, Keys::Constant(_))
                .then(|| self.views.holders(self.plan.family(inner)).count(key.encoded()))
        };
        self.plan.paths_of(child).map(holders).sum::<Option<usize>>().unwrap_or(0)
    }

    /// Goes a level at a time and unites the bundles that meet in a view, so that a team's members are listed
    /// once however many of its projects have changed rows. If any bundle is certain, `to_prove` is the span of them all.
    fn join(
        self,
        path: PathId,
        (mut keyed, most_rows, to_prove): (Keyed<'_>, usize, Option<Span>),
        budget: &mut Budget,
        (many, routed): (Option<usize>, &mut Routed),
    ) -> Option<()> {
        prefetch(keyed.iter().map(|(key, _)| self.may_concern(path, key.encoded())));
        if let Some(many) = many {
            for (key, bundle) in keyed.extract_if(.., |(key, _)| self.direct_readers(path, key) >= many) {
                budget.spend(self.direct_readers(path, key) * bundle.rows())?;
                routed.by_key.push(((path, key.clone()), bundle));
            }
        }
        let Keys::Values(child) = self.plan.path(path).keys else {
            for (key, bundle) in keyed {
                for id in self.subscribers.by_key[path.0].get(key.encoded()) {
                    budget.spend(bundle.rows())?;
                    routed.posts.push((id, bundle.clone()));
                }
            }
            return Some(());
        };
        let rows = keyed.iter().map(|(_, bundle)| bundle.rows()).sum::<usize>().min(most_rows);
        for inner in self.plan.paths_of(child) {
            let through = |view: &View, key: &Key, bundle: &Arc<Bundle>| {
                let is_lost = |span| {
                    bundle.is_certain() && !view.keeps(key, span) && !planted!("flip-taken-as-certain")
                };
                if to_prove.is_some_and(is_lost) { bundle.clone().uncertain() } else { bundle.clone() }
            };
            let mut reached = Vec::new();
            for (key, bundle) in &keyed {
                for (id, view) in self.holders(inner, key) {
                    budget.spend(1)?;
                    reached.push((id, view, *key, bundle));
                }
            }
            reached.sort_by_key(|(id, ..)| *id);
            prefetch(reached.iter().map(|(_, view, ..)| view.glance()));
            // A team's members mostly have the same parts, and then share one union with its events.
            let mut unions = Map::<SmallVec<[usize; 4]>, Arc<Bundle>>::default();
            let unite = |same: &[(ViewId, &'a View, &Key, &Arc<Bundle>)]| {
                let parts = SmallVec::<[_; 1]>::from_iter(
                    same.iter().map(|(_, view, key, it)| through(view, key, it)),
                );
                let bundle = match parts.len() {
                    2.. if to_prove.is_some() => {
                        let addresses = parts.iter().map(|part| Arc::as_ptr(part).addr()).collect();
                        unions.entry(addresses).or_insert_with(|| Bundle::union(parts, rows)).clone()
                    }
                    _ => Bundle::union(parts, rows),
                };
                (&same[0].1.key, bundle)
            };
            let united = reached.chunk_by(|one, next| one.0 == next.0).map(unite).collect();
            self.join(inner, (united, rows, to_prove), budget, (many, routed))?;
        }
        Some(())
    }
}
