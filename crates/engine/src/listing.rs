//! Lists the groups that views' values name, in the order that a read needs.
//!
//! A view can have millions of values, and listing and sorting those would stop the engine for a second. So they are
//! sorted in runs, a few in each turn, and the runs are then merged. The views may change meanwhile, but not at the
//! position that is listed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use sv_model::{ArrangementId, Group, Position};
use sv_query::{AccessPath, EvalError, Keys, Plan, SelectId, Subqueries};

use crate::budget::Budget;
use crate::ids::ViewId;
use crate::probe::{Memo, NOT_HYDRATED, Reader};
use crate::views::{Supports, View, Views};

pub struct Listing {
    /// The views must be hydrated from here.
    at: Position,
    /// The views that are left, each with the arrangement of its groups and the subquery that reads it.
    views: Vec<(ViewId, ArrangementId, SelectId)>,
    /// How many parts of the last view have been listed.
    parts_done: usize,
    unsorted: Vec<Group>,
    runs: Vec<std::vec::IntoIter<Group>>,
    /// The first group that is left of each run.
    heads: BinaryHeap<Reverse<(Group, usize)>>,
    merged: Vec<Group>,
}

impl Listing {
    pub fn new(at: Position) -> Listing {
        let (views, parts_done, unsorted, runs, heads, merged) = Default::default();
        Listing { at, views, parts_done, unsorted, runs, heads, merged }
    }

    /// The listing of all of a subscription's groups.
    pub fn of(reader: Reader<'_>, at: Position, memo: &mut Memo) -> Result<Listing, EvalError> {
        let mut listing = Listing::new(at);
        let paths = &reader.plan.plan.selects[Plan::OUTER].paths;
        paths.iter().try_for_each(|path| listing.add_path(reader, path, memo)).map(|()| listing)
    }

    pub fn add(&mut self, group: Group) {
        self.unsorted.push(group);
    }

    pub fn add_view(&mut self, views: &Views, view: &View, arrangement: ArrangementId, select: SelectId) {
        let id = views.id_of(view.family, &view.key).expect("the view exists");
        self.views.push((id, arrangement, select));
    }

    /// Adds what a subscription reaches by one of the outer query's paths.
    pub fn add_path(
        &mut self,
        reader: Reader<'_>,
        path: &AccessPath,
        memo: &mut Memo,
    ) -> Result<(), EvalError> {
        let (arrangement, probe) = (path.index.arrangement, reader.at(self.at, memo).listing());
        match path.keys {
            Keys::Values(child) if let Some(only) = path.only => {
                // If the subquery's filter fails, only a row of the group may report that.
                let keys =
                    reader.params.keys(only).iter().filter(|key| probe.contains(child, key) != Ok(false));
                keys.for_each(|key| self.add(Group { arrangement, key: key.clone() }));
                Ok(())
            }
            Keys::Values(child) => {
                let mut add = |view: &View| {
                    self.add_view(reader.views, view, arrangement, child);
                    Ok(false)
                };
                probe.any_view(child, &mut add).map(drop)
            }
            keys => probe.each_key(keys, |key| self.add(Group { arrangement, key: key.clone() })),
        }
    }

    /// [`Listing::run`] for the values that one subscription's subqueries may have.
    pub fn run_for(
        &mut self,
        reader: Reader<'_>,
        memo: &mut Memo,
        is_wanted: impl Fn(&Group) -> bool,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Group>>, EvalError> {
        let probe = reader.at(self.at, memo).listing();
        let listed =
            self.run(reader.views, |select, rows| probe.is_supported(select, rows), is_wanted, budget);
        budget.charge(memo.take_steps());
        listed
    }

    /// Returns the groups, ascending and distinct, or `None` if it has paused. `has_value` is given the rows behind
    /// each value.
    pub fn run(
        &mut self,
        views: &Views,
        has_value: impl Fn(SelectId, &Supports) -> Result<bool, EvalError>,
        is_wanted: impl Fn(&Group) -> bool,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Group>>, EvalError> {
        let (mut work, most) = (self.unsorted.len(), &views.tuning.groups_per_turn);
        while let Some(&(id, arrangement, select)) = self.views.last().filter(|_| !most.is_reached_by(work)) {
            let view = views.get(id).filter(|view| view.is_hydrated_at(self.at)).ok_or(NOT_HYDRATED)?;
            for (value, supports) in view.values.iter_part(self.parts_done) {
                work += 1;
                if has_value(select, supports)? && !value.has_null() {
                    self.unsorted.push(Group { arrangement, key: value.clone() });
                }
            }
            self.parts_done += 1;
            if self.parts_done == view.values.parts() {
                self.parts_done = 0;
                self.views.pop();
            }
        }
        budget.charge(work);
        self.unsorted.retain(is_wanted);
        let run = sorted(std::mem::take(&mut self.unsorted));
        if self.views.is_empty() && self.runs.is_empty() {
            return Ok(Some(run));
        } else if work > 0 {
            let mut rest = run.into_iter();
            self.heads.extend(rest.next().map(|first| Reverse((first, self.runs.len()))));
            self.runs.push(rest);
            return Ok(None);
        }
        Ok(self.merge(most.get(), budget))
    }

    fn merge(&mut self, most: usize, budget: &mut Budget) -> Option<Vec<Group>> {
        for _ in 0..most {
            let Some(mut head) = self.heads.peek_mut() else { return Some(std::mem::take(&mut self.merged)) };
            budget.charge(1);
            let group = match self.runs[head.0.1].next() {
                Some(next) => std::mem::replace(&mut head.0.0, next),
                None => PeekMut::pop(head).0.0,
            };
            if self.merged.last() != Some(&group) {
                self.merged.push(group);
            }
        }
        None
    }
}

fn sorted(mut groups: Vec<Group>) -> Vec<Group> {
    // Comparing numbers is several times faster than comparing keys, and leaves the second sort little to do.
    groups.sort_by_cached_key(|Group { key, .. }| {
        key.encoded().iter().chain(&[0; 8]).take(8).fold(0, |start, byte| start << 8 | u64::from(*byte))
    });
    groups.sort();
    groups.dedup();
    groups
}
