//! The forward walk: from subscriptions' constants to every view that they reach.
//!
//! Like routing, which is the same walk backwards, it ignores the parts of filters that have parameters. Each
//! view is visited once, however many of the subscriptions share it.

use sv_model::{Group, Key};
use sv_query::{Keys, Params, Plan, Subqueries};

use crate::ids::{PathId, Set, ViewId};
use crate::listing::Listing;
use crate::plan::SharedPlan;
use crate::probe::{Memo, Reader};
use crate::progress::Span;
use crate::views::Views;

/// A view as one plan refers to it, whether or not the view exists yet.
pub type ViewKey = (PathId, Key);

/// The views that a subscription's constants name directly.
pub fn roots<'a>(plan: &'a SharedPlan, params: &'a Params) -> impl Iterator<Item = ViewKey> + 'a {
    plan.subquery_paths()
        .flat_map(|path| constants(plan, path, params).iter().map(move |key| (path, key.clone())))
}

/// The keys that a subscription gives an access path. A path whose keys are a subquery's values has none.
pub fn constants<'p>(plan: &SharedPlan, path: PathId, params: &'p Params) -> &'p [Key] {
    match plan.path(path).keys {
        Keys::Constant(constant) => params.keys(constant),
        Keys::Values(_) => &[],
    }
}

/// The views that are reached at some position of a span.
pub struct Reach {
    pub span: Span,
    /// By [`PathId`].
    views: Vec<Set<ViewId>>,
    /// Views that do not exist, are not loaded, or lack the history of the span. The walk stops at them.
    pub missing: Vec<ViewKey>,
}

impl Reach {
    pub fn walk(views: &Views, plan: &SharedPlan, mut todo: Vec<ViewKey>, span: Span) -> Reach {
        let mut reach =
            Reach { span, views: plan.all_paths().map(|_| Set::default()).collect(), missing: Vec::new() };
        while let Some((path, key)) = todo.pop() {
            let id = views.id_of(plan.family(path), &key);
            if id.is_some_and(|id| !reach.views[path.0].insert(id)) {
                continue;
            }
            let view = id.and_then(|id| views.get(id)).filter(|view| view.is_hydrated_at(span.after));
            match (view, plan.path_through(plan.select_of(path))) {
                (None, _) => reach.missing.push((path, key)),
                (Some(view), Some(next)) => {
                    todo.extend(view.keys_during(span).map(|key| (next, key.clone())))
                }
                (Some(_), None) => {}
            }
        }
        reach
    }

    pub fn of_path(&self, path: PathId) -> &Set<ViewId> {
        &self.views[path.0]
    }

    pub fn views(&self) -> impl Iterator<Item = (PathId, ViewId)> {
        (0..).map(PathId).zip(&self.views).flat_map(|(path, ids)| ids.iter().map(move |id| (path, *id)))
    }

    /// How many values the views have in all, apart from the clock's readings.
    pub fn values(&self, views: &Views) -> usize {
        self.views()
            .filter_map(|(_, id)| views.get(id))
            .filter(|view| !views.is_clock(view))
            .map(|view| view.values.len())
            .sum()
    }

    /// The first part of the span, with about so many view deltas. A page of catch-up may fill long before its span
    /// ends, so locating the moves of a whole backlog for each page would take quadratic time.
    pub fn with_deltas(&self, views: &Views, most: usize) -> Span {
        let (span, views) = (self.span, self.views().filter_map(|(_, id)| views.get(id)));
        let mut positions =
            Vec::from_iter(views.flat_map(|view| view.deltas_in(span).take(most + 1)).map(|it| it.position));
        if positions.len() <= most {
            return span;
        }
        Span { through: *positions.select_nth_unstable(most).1, ..span }
    }

    /// Those of the views that changed in a span.
    pub fn changed_in<'a>(&'a self, views: &'a Views, span: Span) -> impl Iterator<Item = ViewKey> + 'a {
        self.views().filter_map(move |(path, id)| {
            views.get(id).filter(|view| view.changed_in(span)).map(|view| (path, view.key.clone()))
        })
    }

    /// The listing of every group that may hold a row of these subscriptions during the span.
    pub fn listing<'p>(
        &self,
        views: &Views,
        plan: &SharedPlan,
        subscriptions: impl Iterator<Item = &'p Params> + Clone,
    ) -> Listing {
        let mut listing = Listing::new(self.span.after);
        for path in plan.paths_of(Plan::OUTER).map(|path| plan.path(path)) {
            let arrangement = path.index.arrangement;
            match path.keys {
                Keys::Constant(own) => {
                    let keys = subscriptions.clone().flat_map(|it| it.keys(own));
                    keys.for_each(|key| listing.add(Group { arrangement, key: key.clone() }));
                }
                Keys::Values(child) => {
                    let reached = plan.paths_of(child).flat_map(|inner| self.of_path(inner));
                    let reached = reached.filter_map(|id| views.get(*id));
                    let Some(only) = path.only else {
                        reached.for_each(|view| listing.add_view(views, view, arrangement, child));
                        continue;
                    };
                    let has_moves = self.changed_in(views, self.span).next().is_some();
                    let may_enter = |key: &Key| {
                        has_moves
                            && plan.paths_of(child).any(|inner| {
                                let mut holders = views.holders(plan.family(inner)).get(key.encoded());
                                holders.any(|id| self.of_path(inner).contains(&id))
                            })
                    };
                    for params in subscriptions.clone() {
                        let memo = &mut Memo::default();
                        let probe = Reader { views, plan, params }.at(self.span.after, memo);
                        let keys = params.keys(only).iter();
                        let keys =
                            keys.filter(|key| may_enter(key) || probe.contains(child, key) != Ok(false));
                        keys.for_each(|key| listing.add(Group { arrangement, key: key.clone() }));
                    }
                }
            }
        }
        listing
    }
}
