//! Gathers the views that flip the same values, so that those values are followed and read once for them all.
//!
//! A thousand users who join a team in one transaction have equal lists of flips. If each also leaves a team of their own,
//! the lists differ, and the team that they share is taken out of each into a list of its own.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sv_model::Key;

use crate::ids::{Map, PathId};
use crate::reach::ViewKey;
use crate::routing::Router;
use crate::views::Delta;

/// At most this many values are taken out of one list, since each part is routed to all the readers of its views.
const MOST_PARTS: usize = 8;
/// A list of more transactions stays whole, since each part's rows may be [traced](crate::trail) through them all.
const MOST_TRANSACTIONS: usize = 8;

/// Some flips in the order of their positions, and views of one path that each have them all.
pub type SharedFlips<'d> = (Vec<&'d Delta>, Vec<ViewKey>);

/// Each flip of each view is in exactly one of the lists that are returned.
pub fn share_flips<'d>(router: Router<'_>, lists: Vec<SharedFlips<'d>>) -> Vec<SharedFlips<'d>> {
    if lists.len() < 2 {
        return lists;
    }
    let (Router { views, plan, .. }, mut lists) = (router, merge_equal(lists));
    let mut lists_with = Map::<(PathId, &Key), usize>::default();
    for (flips, of) in &lists {
        values(flips).into_iter().for_each(|value| *lists_with.entry((of[0].0, value)).or_default() += 1);
    }
    // About how many groups would be listed a second time.
    let repeated = |path: PathId, value: &Key| {
        let next = plan.path_through(plan.select_of(path));
        let next = next.and_then(|next| views.find(plan.family(next), value));
        (lists_with[&(path, value)] - 1) * next.map_or(1, |view| view.values.len())
    };
    let mut parts = Vec::new();
    for (flips, of) in &mut lists {
        if flips.chunk_by(|a, b| a.position == b.position).count() > MOST_TRANSACTIONS {
            continue;
        }
        let mut shared = Vec::from_iter(values(flips).into_iter().map(|it| (repeated(of[0].0, it), it)));
        // A few small moves stay apart, so that their readers can be asked whether they need a read at all.
        shared.retain(|(groups, _)| *groups > plan.tuning.readers_asked.get());
        shared.sort_by_key(|(groups, _)| Reverse(*groups));
        for (_, value) in shared.into_iter().take(MOST_PARTS) {
            parts.push((flips.extract_if(.., |it| it.value == *value).collect(), of.clone()));
        }
    }
    if parts.is_empty() { lists } else { merge_equal(lists.into_iter().chain(parts)) }
}

/// They are ascending and distinct.
pub fn values<'d>(flips: &[&'d Delta]) -> Vec<&'d Key> {
    let mut values = Vec::from_iter(flips.iter().map(|it| &it.value));
    values.sort_unstable();
    values.dedup();
    values
}

fn merge_equal<'d>(lists: impl IntoIterator<Item = SharedFlips<'d>>) -> Vec<SharedFlips<'d>> {
    let mut merged = BTreeMap::new();
    for (flips, views) in lists.into_iter().filter(|(flips, _)| !flips.is_empty()) {
        let key = (views[0].0, Vec::from_iter(flips.iter().map(|it| (it.position, &it.value))));
        merged.entry(key).or_insert((flips, Vec::new())).1.extend(views);
    }
    merged.into_values().collect()
}
