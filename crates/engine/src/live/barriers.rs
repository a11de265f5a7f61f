//! Who must wait while the rows of a move are being found.
//!
//! A barrier stands on a *view*, and holds back the subscriptions that read the view. They are never listed.
//! A subscription looks for barriers only when it has something to deliver, so a flip in a view that 50,000
//! subscriptions share costs the same as a flip in anybody's own.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use sv_model::{Key, Position, planted};
use sv_query::Keys;

use crate::budget::{Budget, cheaper_of};
use crate::ids::{Map, PathId, PlanId, Set, ViewId};
use crate::probe::Reader;
use crate::reach::ViewKey;

/// The barriers of every plan.
#[derive(Default)]
pub struct AllBarriers {
    by_plan: BTreeMap<PlanId, Barriers>,
    none: Barriers,
    count: usize,
}

impl AllBarriers {
    pub fn of(&self, plan: PlanId) -> &Barriers {
        self.by_plan.get(&plan).unwrap_or(&self.none)
    }

    pub fn plans(&self) -> impl Iterator<Item = PlanId> {
        self.by_plan.keys().copied()
    }

    pub fn raise(&mut self, plan: PlanId, view: &ViewKey, position: Position) {
        self.count += 1;
        self.by_plan.entry(plan).or_default().raise(view, position);
    }

    pub fn lift(&mut self, plan: PlanId, view: &ViewKey, position: Position) {
        let barriers = self.by_plan.get_mut(&plan).expect("the barrier was raised");
        barriers.lift(view, position);
        self.count -= 1;
        if barriers.is_empty() {
            self.close(plan);
        }
    }

    pub fn close(&mut self, plan: PlanId) {
        let Barriers(left) = self.by_plan.remove(&plan).unwrap_or_default();
        self.count -= left.values().flat_map(Map::values).map(SmallVec::len).sum::<usize>();
    }

    pub fn count(&self) -> usize {
        self.count
    }
}

/// For each view with barriers, the positions beyond which they let nothing be delivered.
#[derive(Default)]
pub struct Barriers(Map<PathId, Map<Key, SmallVec<[Position; 2]>>>);

impl Barriers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn earliest(&self) -> Option<Position> {
        self.0.values().flat_map(Map::values).map(|positions| positions[0]).min()
    }

    fn raise(&mut self, (path, key): &ViewKey, position: Position) {
        let positions = self.0.entry(*path).or_default().entry(key.clone()).or_default();
        positions.insert(positions.partition_point(|other| *other <= position), position);
    }

    fn lift(&mut self, (path, key): &ViewKey, position: Position) {
        let views = self.0.get_mut(path).expect("the barrier was raised");
        let positions = views.get_mut(key).expect("the barrier was raised");
        positions.remove(positions.binary_search(&position).expect("the barrier was raised"));
        if positions.is_empty() && views.remove(key).is_some() && views.is_empty() {
            self.0.remove(path);
        }
    }

    /// The furthest that the subscription can be said to have come, if it has a barrier.
    pub fn holding_back(&self, reader: Reader<'_>) -> Option<Position> {
        self.first(reader).filter(|_| !planted!("deferred-move-overtaken"))
    }

    /// The position of the earliest barrier on a view that the subscription may read. Like routing, this takes
    /// account of every value that a view has had at a retained position.
    pub fn first(&self, reader: Reader<'_>) -> Option<Position> {
        let on_path = |(path, views): (&PathId, &Map<Key, SmallVec<[Position; 2]>>)| {
            let by_own_views = |budget: &mut Budget| {
                let mut first = None;
                each_key(reader, *path, budget, &mut |key| {
                    first = first.into_iter().chain(views.get(key).map(|positions| positions[0])).min();
                })?;
                Some(first)
            };
            let by_barriers = |budget: &mut Budget| {
                let (mut first, mut ruled_out) = (None, Set::default());
                for (key, positions) in views {
                    if first.is_none_or(|first| positions[0] < first)
                        && may_reach(reader, (*path, key), &mut ruled_out, budget)?
                    {
                        first = Some(positions[0]);
                    }
                }
                Some(first)
            };
            cheaper_of(16, by_own_views, by_barriers)
        };
        self.0.iter().filter_map(on_path).min()
    }
}

/// Those of a map's keys that the subscription may reach by a path. It works from the smaller side.
pub fn reached_among<T>(reader: Reader<'_>, path: PathId, among: &Map<Key, T>) -> Vec<Key> {
    let by_own_views = |budget: &mut Budget| {
        let mut found = Vec::new();
        each_key(reader, path, budget, &mut |key| {
            found.extend(among.contains_key(key).then(|| key.clone()))
        })?;
        Some(found)
    };
    let by_keys = |budget: &mut Budget| {
        let (mut found, mut ruled_out) = (Vec::new(), Set::default());
        for key in among.keys() {
            found.extend(may_reach(reader, (path, key), &mut ruled_out, budget)?.then(|| key.clone()));
        }
        Some(found)
    };
    cheaper_of(16, by_own_views, by_keys)
}

/// Visits the keys that the subscription may reach by a path.
fn each_key(
    reader: Reader<'_>,
    path: PathId,
    budget: &mut Budget,
    visit: &mut dyn FnMut(&Key),
) -> Option<()> {
    let Reader { views, plan, params } = reader;
    let child = match plan.path(path).keys {
        Keys::Constant(own) => {
            return params.keys(own).iter().try_for_each(|key| budget.spend(1).map(|()| visit(key)));
        }
        Keys::Values(child) => child,
    };
    for inner in plan.paths_of(child) {
        let mut reached = SmallVec::<[_; 4]>::new();
        each_key(reader, inner, budget, &mut |key| reached.extend(views.find(plan.family(inner), key)))?;
        for (value, _) in reached.into_iter().flat_map(|view| view.values.iter()) {
            budget.spend(1)?;
            visit(value);
        }
    }
    Some(())
}

/// `ruled_out` has the views that the subscription is already known not to read.
fn may_reach(
    reader: Reader<'_>,
    (path, key): (PathId, &Key),
    ruled_out: &mut Set<(PathId, ViewId)>,
    budget: &mut Budget,
) -> Option<bool> {
    let Reader { views, plan, params } = reader;
    budget.spend(1)?;
    let child = match plan.path(path).keys {
        Keys::Constant(own) => return Some(params.keys(own).binary_search(key).is_ok()),
        Keys::Values(child) => child,
    };
    for inner in plan.paths_of(child) {
        let (family, mut found) = (plan.family(inner), false);
        let holders = views.holders(family).get(key.encoded());
        let has_key =
            |own: &Key| views.find(family, own).is_some_and(|view| view.values.get(key.encoded()).is_some());
        // It works from the smaller side: the subscription's own views, or those that have the key as a value.
        let (count, mut own_side) = (holders.size_hint().0, Budget::new(holders.size_hint().0));
        let is_settled = each_key(reader, inner, &mut own_side, &mut |own| found |= has_key(own)).is_some();
        budget.spend(own_side.used_of(count))?;
        for (id, view) in holders.take_while(|_| !is_settled).filter_map(|id| Some((id, views.get(id)?))) {
            if found {
                break;
            } else if !ruled_out.contains(&(inner, id)) {
                found = may_reach(reader, (inner, &view.key), ruled_out, budget)?;
                ruled_out.extend((!found).then_some((inner, id)));
            }
        }
        if found {
            return Some(true);
        }
    }
    Some(false)
}
