//! What an aggregate's first sync makes of its rows, and which of them it need not read because [tallies](crate::tallies) have them.
//!
//! Each group that the subscription reaches must be counted once. Two teams' tallies may both have a project, and a tally
//! may lack one that has just come, or have one that has just gone. So each group is read if that is not yet so, and its
//! rows are added or taken away as many times as it takes.

use std::collections::BTreeMap;

use sv_model::{Group, Key, Position, Row, planted};
use sv_query::{Aggregate, EvalError, Fold, Keys, Subqueries};

use super::Place;
use crate::budget::{Budget, filter_units};
use crate::ids::ViewId;
use crate::listing::Listing;
use crate::probe::{Memo, NOT_HYDRATED, Reader};
use crate::requests::Request;
use crate::shared::Shared;
use crate::tallies::{Scope, Tally, has_key, tallied_path};
use crate::views::View;

pub struct Sum {
    fold: Fold,
    spare: usize,
    may_use_tallies: bool,
    has_tallies: bool,
    /// The views whose tallies are in the fold.
    tallied: Vec<ViewId>,
    /// How many times the rows of a group are to be added. Until the groups have been listed, it has only the tallies' moves.
    weights: BTreeMap<Key, i64>,
    /// The group of the latest row, and how many rows in a row it has had.
    run: (Key, usize),
    /// The tallies that it has used or would have.
    wanted: Vec<Scope>,
}

fn aggregate(reader: Reader<'_>) -> &Aggregate {
    reader.plan.plan.aggregate.as_ref().expect("only an aggregate has a sum")
}

impl Sum {
    /// It is `None` unless the plan is an aggregate's. Only a first page may use tallies.
    pub fn new(reader: Reader<'_>, may_use_tallies: bool) -> Option<Box<Sum>> {
        let spare = reader.plan.plan.aggregate.as_ref()?.spare;
        let may_use_tallies = may_use_tallies && tallied_path(reader.plan).is_some();
        let fold = if may_use_tallies { Tally::empty_fold(reader.plan) } else { Fold::new(spare) };
        let (has_tallies, tallied, weights, run, wanted) = Default::default();
        Some(Box::new(Sum { fold, spare, may_use_tallies, has_tallies, tallied, weights, run, wanted }))
    }

    pub fn may_use_tallies(&self) -> bool {
        self.may_use_tallies
    }

    /// If so, the page must be the whole result, and may read rows that the subscription does not have.
    pub fn has_tallies(&self) -> bool {
        self.has_tallies
    }

    pub fn bytes(&self) -> usize {
        self.fold.bytes()
    }

    /// Adds the tallies of the subscription's views, and returns a listing that has all the groups that it must still read.
    pub fn list(
        &mut self,
        shared: &Shared,
        (reader, place): (Reader<'_>, &Place),
        memo: &mut Memo,
        budget: &mut Budget,
    ) -> Result<Listing, EvalError> {
        let (Reader { views, plan, params }, id, at) = (reader, place.asker.task.plan, place.at);
        let path = &plan.outer().paths[0];
        let find = shared.tallies.of(id, plan, params);
        let (true, Keys::Values(child), None) = (self.may_use_tallies, path.keys, path.only) else {
            return Listing::of(reader, at, memo);
        };
        let mut reached = Vec::new();
        reader.at(at, memo).any_view(child, &mut |view| {
            reached.extend(views.id_of(view.family, &view.key));
            Ok(false)
        })?;
        let view_of = |id: &ViewId| views.get(*id).expect("it was just found");
        reached.sort_unstable_by_key(|id| (std::cmp::Reverse(view_of(id).values.len()), *id));
        reached.dedup();
        let is_worth_a_tally = |view: &View| {
            let path = plan.paths_of(child).find(|path| plan.family(*path) == view.family);
            let own = [(path.expect("the view is one of the subquery's"), view.key.clone())];
            shared.tuning.tallied_values.is_reached_by(view.values.len())
                && (shared.tuning.values_tallied_for_one.is_reached_by(view.values.len())
                    || shared.router(id).readers(&own, 1, &mut Budget::new(1)).is_none())
        };
        let (mut listing, arrangement) = (Listing::new(at), path.index.arrangement);
        for (id, view) in reached.iter().map(|id| (*id, view_of(id))) {
            let tally = find(Scope::View(id));
            self.wanted.extend((tally.is_some() || is_worth_a_tally(view)).then_some(Scope::View(id)));
            if let Some(moves) =
                tally.and_then(|it| it.add_to((&mut self.fold, 1), (plan, views), at, budget))
            {
                self.has_tallies = true;
                self.tallied.push(id);
                for (key, sign) in moves.into_iter().filter(|_| !planted!("sum-ignores-moves")) {
                    listing.add(Group { arrangement, key: key.clone() });
                    *self.weights.entry(key).or_default() += sign;
                }
            }
            // The other views are walked to find what they share with the largest that has a tally.
            if self.tallied != [id] {
                listing.add_view(views, view, arrangement, child);
            }
        }
        Ok(listing)
    }

    /// How many of the tallies count a group, but for their moves.
    fn times_tallied(
        &self,
        Reader { views, plan, params }: Reader<'_>,
        key: &Key,
        at: Position,
    ) -> Result<i64, EvalError> {
        let view = |id: &ViewId| views.get(*id).filter(|it| it.is_hydrated_at(at)).ok_or(NOT_HYDRATED);
        self.tallied.iter().map(|id| Ok(i64::from(has_key((plan, params), view(id)?, key, at)))).sum()
    }

    /// A quick test, which leaves [`Sum::choose`] few groups.
    pub fn may_read(&self, reader: Reader<'_>, key: &Key, at: Position) -> bool {
        self.times_tallied(reader, key, at) != Ok(1) || self.weights.contains_key(key)
    }

    /// Adds the tallies of those listed groups that have one, and returns the groups that must be read.
    pub fn choose(
        &mut self,
        shared: &Shared,
        (reader, place): (Reader<'_>, &Place),
        listed: Vec<Group>,
        budget: &mut Budget,
    ) -> Result<Vec<Group>, EvalError> {
        let (Reader { views, plan, params }, at) = (reader, place.at);
        let find = shared.tallies.of(place.asker.task.plan, plan, params);
        // This cannot pause, and the tallies of a few groups would save little of a read of so many.
        let is_long = self.tallied.is_empty() && shared.tuning.groups_per_turn.is_exceeded_by(listed.len());
        if is_long || !self.may_use_tallies {
            return Ok(listed);
        }
        let (moves, memo, mut chosen) = (std::mem::take(&mut self.weights), &mut Memo::default(), Vec::new());
        for group in listed {
            let is_reached = match plan.outer().paths[0].keys {
                Keys::Values(child) => reader.at(at, memo).contains(child, &group.key)?,
                Keys::Constant(_) => true,
            };
            let counted = self.times_tallied(reader, &group.key, at)?;
            let weight = i64::from(is_reached) - counted + moves.get(&group.key).unwrap_or(&0);
            budget.charge(2 + memo.take_steps());
            let scope = Scope::Group(group.key.clone());
            let mut add = |it: &Tally| it.add_to((&mut self.fold, weight), (plan, views), at, budget);
            if weight != 0 && find(scope.clone()).and_then(&mut add).is_some() {
                self.has_tallies = true;
                self.wanted.push(scope);
            } else if weight != 0 {
                self.weights.extend((weight != 1).then(|| (group.key.clone(), weight)));
                chosen.push(group);
            }
        }
        Ok(chosen)
    }

    /// Notes that a row of this group has been read, whether or not it counts.
    pub fn note(&mut self, reader: Reader<'_>, group: &Key) {
        if self.run.0 != *group {
            self.run = (group.clone(), 0);
        }
        self.run.1 += 1;
        let most = &reader.plan.tuning.tallied_rows;
        if self.may_use_tallies && most.count(self.run.1 == most.get()) {
            self.wanted.push(Scope::Group(group.clone()));
        }
    }

    /// Returns the work that this took.
    pub fn add(&mut self, reader: Reader<'_>, group: &Key, row: &Row) -> Result<usize, EvalError> {
        let steps = self.fold.add_row(aggregate(reader), row, *self.weights.get(group).unwrap_or(&1))?;
        Ok(1 + filter_units(steps))
    }

    /// What the writer has yet to be told.
    pub fn take_request(&mut self, reader: Reader<'_>, place: &Place) -> Option<Request> {
        let wanted = Some(std::mem::take(&mut self.wanted)).filter(|it| !it.is_empty())?;
        Some(Request::Tally(place.asker.task.plan, Box::new((reader.params.clone(), wanted))))
    }

    pub fn into_rows(mut self) -> Vec<Row> {
        self.fold.settle(self.spare);
        self.fold.differences().map(|it| it.to_row()).collect()
    }
}
