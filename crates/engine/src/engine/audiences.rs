//! How many users hear of a scope's rows. It is an estimate, and affects no answer.
//!
//! A user is counted by their view, whichever subscriptions read it. So a team stays as large when its members stop using scopes.

use sv_model::{Group, Key};
use sv_query::Keys;

use super::Engine;
use crate::ids::{Map, PathId, SubscriptionId, ViewId};
use crate::probe::Reader;
use crate::progress::Span;
use crate::reach::{Reach, constants, roots};
use crate::routing::Router;

/// So many of a view's values, or of a value's holders, stand for all of them.
const SAMPLE: usize = 256;

impl Engine {
    /// Whether the groups by which rows are routed to a subscription during a span weigh more than so much. Each is weighed with its
    /// number of readers. It is `None` if the subscription's views are not loaded.
    pub fn audience_exceeds(
        &self,
        id: SubscriptionId,
        (span, most): (Span, usize),
        weigh: impl Fn(Group, usize) -> usize,
    ) -> Option<bool> {
        let Reader { views, plan, params } = self.reader(id)?;
        let reach = Reach::walk(views, plan, roots(plan, params).collect(), span);
        reach.missing.is_empty().then_some(())?;
        let router = self.shared().router(self.worker.subscriptions.get(id)?.plan);
        let mut audiences = Audiences { router, of_views: Map::default() };
        let mut of_path = |path: &PathId| {
            let arrangement = plan.path(*path).index.arrangement;
            let mut of_key =
                |key: &Key| weigh(Group { arrangement, key: key.clone() }, audiences.of_key(*path, key));
            let Keys::Values(child) = plan.path(*path).keys else {
                let keys = constants(plan, *path, params);
                return sampled_sum(keys.len(), keys.iter().map(of_key));
            };
            let reached =
                plan.paths_of(child).flat_map(|it| reach.of_path(it)).filter_map(|it| views.get(*it));
            let sums = reached.map(|it| sampled_sum(it.values.len(), it.keys_during(span).map(&mut of_key)));
            sums.fold(0, usize::saturating_add)
        };
        // Routing takes the cheapest route. Those by a subscription's own keys are the likeliest, and the quickest to weigh.
        let mut routes = Vec::from_iter(plan.routes());
        routes.sort_by_key(|route| route.iter().any(|path| matches!(plan.path(*path).keys, Keys::Values(_))));
        Some(routes.iter().all(|route| route.iter().map(&mut of_path).fold(0, usize::saturating_add) > most))
    }
}

struct Audiences<'a> {
    router: Router<'a>,
    of_views: Map<(PathId, ViewId), usize>,
}

impl Audiences<'_> {
    /// One who reaches the key in several ways counts for each, as in routing.
    fn of_key(&mut self, path: PathId, key: &Key) -> usize {
        let router @ Router { views, plan, subscribers, .. } = self.router;
        let Keys::Values(child) = plan.path(path).keys else { return subscribers.count(path, key).max(1) };
        let through = |inner: PathId| {
            let holders = views.holders(plan.family(inner)).count(key.encoded());
            // Each member of a team has a view, which is not worth visiting to find its one reader.
            if matches!(plan.path(inner).keys, Keys::Constant(_)) && holders > plan.tuning.few_steps.get() {
                return holders;
            }
            sampled_sum(
                holders,
                router.holders(inner, key).map(|(id, view)| self.of_view(inner, id, &view.key)),
            )
        };
        plan.paths_of(child).map(through).fold(0, usize::saturating_add).max(1)
    }

    fn of_view(&mut self, path: PathId, id: ViewId, key: &Key) -> usize {
        self.of_views.get(&(path, id)).copied().unwrap_or_else(|| {
            let readers = self.of_key(path, key);
            self.of_views.insert((path, id), readers);
            readers
        })
    }
}

/// There are at most `count` terms.
fn sampled_sum(count: usize, terms: impl Iterator<Item = usize>) -> usize {
    let (taken, sum) =
        terms.take(SAMPLE).fold((0, 0), |(taken, sum), it| (taken + 1, it.saturating_add(sum)));
    if taken < SAMPLE { sum } else { sum.saturating_mul(count) / SAMPLE }
}
