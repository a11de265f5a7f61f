//! Which plans can have tallies, and the part of a subscription's filter that a tally applies.
//!
//! A tally belongs to no subscription, so it cannot ask a subquery anything. It need not, if a select's only subquery is the
//! one that gives its keys: that is true of every row which is reached.

use std::cell::Cell;

use sv_model::{Key, Position, Row};
use sv_query::{EvalError, Params, Plan, SelectId, Subqueries};

use crate::budget::{Budget, filter_units};
use crate::ids::PathId;
use crate::plan::SharedPlan;
use crate::views::{Supports, View};

/// Those of a subscription's constants that decide which rows it counts.
#[derive(PartialEq, Eq, Hash)]
pub enum Constants {
    InGroups(Vec<Box<[Key]>>),
    InViews(Vec<Box<[Key]>>),
}

/// Stands for the subquery by which a row has been reached, and counts the filter's work.
#[derive(Default)]
pub struct Reached(pub Cell<usize>);

impl Subqueries for Reached {
    fn contains(&self, _: SelectId, _: &Key) -> Result<bool, EvalError> {
        Ok(true)
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        Ok(true)
    }

    fn charge(&self, steps: usize) {
        self.0.update(|work| work + filter_units(steps));
    }
}

/// The access path, if the plan can have tallies.
pub fn tallied_path(plan: &SharedPlan) -> Option<PathId> {
    plan.plan.aggregate.as_ref()?;
    plan.paths_of(Plan::OUTER).next().filter(|_| plan.plan.asks_only_for_keys(Plan::OUTER))
}

/// Those for the tallies of groups and for those of views, if it can have such tallies.
pub fn constants(plan: &SharedPlan, params: &Params) -> [Option<Constants>; 2] {
    let Some(path) = tallied_path(plan) else { return [None, None] };
    let outside = |select| plan.plan.constants_outside(params, &Vec::from_iter(plan.children(select)));
    let own =
        if plan.outer().keyed && plan.routes()[0] == [path] { Vec::new() } else { outside(Plan::OUTER) };
    let of_views = plan.children(Plan::OUTER).next().and_then(|child| match &plan.plan.selects[child] {
        select if select.keyed => Some(own.clone()),
        select => (select.only_compares() && plan.plan.asks_only_for_keys(child)).then(|| outside(child)),
    });
    [Some(Constants::InGroups(own)), of_views.map(Constants::InViews)]
}

/// Whether a subscription counts a row, if it reaches the row's group.
pub fn counts(plan: &SharedPlan, params: &Params, row: &Row, budget: &mut Budget) -> Result<bool, EvalError> {
    let (outer, reached) = (plan.outer(), Reached(plan.cost(1, row.encoded().len()).into()));
    let counts = if outer.keyed { Ok(outer.admits(row)) } else { outer.matches(row, params, &reached) };
    budget.charge(reached.0.get());
    counts
}

/// Whether a value of a view that can have a tally is a subscription's, if it reaches the view.
pub fn is_supported(plan: &SharedPlan, params: &Params, supports: &Supports, at: Position) -> bool {
    let passes = |row| {
        plan.plan.selects[Plan::OUTER + 1].matches_reached(row, params, &Reached::default()) == Ok(true)
    };
    supports.around(at).any(|(rest, versions)| versions.present_at(at) && rest.as_deref().is_none_or(passes))
}

/// Whether such a view leads the subscription to a group.
pub fn has_key((plan, params): (&SharedPlan, &Params), view: &View, key: &Key, at: Position) -> bool {
    view.values.get(key.encoded()).is_some_and(|it| is_supported(plan, params, it, at)) && !key.has_null()
}
