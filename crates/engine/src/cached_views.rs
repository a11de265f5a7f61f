//! Finds the views whose summaries or tallies some changed rows concern.
//!
//! A project may be in the views of 40,000 members, of which hardly any has a cache, and a batch may change thousands of
//! its rows. So each group is looked up once, among its holders or among the cached views, whichever are fewer.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::Key;
use sv_query::SelectId;

use crate::budget::Budget;
use crate::event::Candidate;
use crate::ids::{Map, ViewId};
use crate::routing::Router;
use crate::views::View;

/// For the group of each change, those of a subquery's `cached` views that have had its key, each once. It is `None` if
/// the budget runs out.
pub fn cached_holders<'c, T>(
    Router { views, plan, .. }: Router<'_>,
    (select, cached): (SelectId, &Map<ViewId, T>),
    changes: &'c [Arc<Candidate>],
    budget: &mut Budget,
) -> Option<Map<&'c Key, SmallVec<[ViewId; 2]>>> {
    let mut found = Map::default();
    for key in changes.iter().map(|change| &change.group.key) {
        let Entry::Vacant(place) = found.entry(key) else { continue };
        let ids = place.insert(SmallVec::new());
        for family in plan.paths_of(select).map(|path| plan.family(path)) {
            let holders = views.holders(family).get(key.encoded());
            budget.spend(holders.size_hint().0.min(cached.len()))?;
            if holders.size_hint().0 <= cached.len() {
                ids.extend(holders.filter(|id| cached.contains_key(id)));
            } else {
                let holds = |view: &View| view.family == family && view.values.get(key.encoded()).is_some();
                ids.extend(cached.keys().copied().filter(|id| views.get(*id).is_some_and(holds)));
            }
        }
        // Two paths may read the same views.
        ids.sort_unstable();
        ids.dedup();
    }
    Some(found)
}
