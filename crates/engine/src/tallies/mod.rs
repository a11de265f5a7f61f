//! Folds of many rows, kept once for all the aggregates that count them: the tasks of team 7, by status.
//!
//! An aggregate's first sync adds up the *tallies* of its large views and groups, and reads only its other rows. Its
//! stream needs none. A tally is filled by [fetches](crate::caches), which nobody waits for, and is dropped whenever keeping
//! it would be costly. That affects only speed.

mod filters;
mod tally;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_model::{Key, Page};
use sv_query::{Params, Plan};

use self::filters::{Constants, constants};
pub use self::filters::{Reached, counts, has_key, tallied_path};
use self::tally::Loss;
pub use self::tally::Tally;
use crate::budget::Budget;
use crate::cached_views::cached_holders;
use crate::empty_groups::EmptyGroups;
use crate::event::Candidate;
use crate::ids::{Map, PlanId, ViewId};
use crate::interface::{FetchId, ReadFailure, ReadRequest};
use crate::plan::SharedPlan;
use crate::plans::Plans;
use crate::routing::Router;
use crate::usage::Part;
use crate::views::Views;

/// The rows that a tally is of.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Those of all the groups that a view's values name.
    View(ViewId),
    Group(Key),
}

/// It stands for some [`Constants`] for as long as some subscription has them, and so has the log sifted for their rows.
type FilterId = u64;
type Id = (PlanId, Scope, FilterId);

#[derive(Default)]
pub struct Tallies {
    /// Each with the number of its subscriptions.
    filters: Map<(PlanId, Constants), (FilterId, usize)>,
    next_filter: FilterId,
    all: BTreeMap<Id, Tally>,
    /// Those that were too costly, each with the tick until which it is not tried again.
    resting: BTreeMap<Id, u64>,
    /// Those that may have a page to read.
    due: BTreeSet<Id>,
    fetches: BTreeMap<FetchId, Id>,
    tick: u64,
    bytes: usize,
}

/// The part of the bound on all tallies that the node's other engines take.
fn of_others(views: &Views) -> usize {
    let bound = views.tuning.all_tally_bytes.get();
    bound - views.others.leaves(Part::Tallies, bound)
}

impl Tallies {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn add_subscriber(&mut self, id: PlanId, plan: &SharedPlan, params: &Params) {
        for constants in constants(plan, params).into_iter().flatten() {
            self.next_filter += 1;
            self.filters.entry((id, constants)).or_insert((self.next_filter, 0)).1 += 1;
        }
    }

    /// The tallies of a filter's last subscription can no longer be found, and go when they have not been used for a while.
    pub fn remove_subscriber(&mut self, id: PlanId, plan: &SharedPlan, params: &Params) {
        for key in constants(plan, params).into_iter().flatten().map(|constants| (id, constants)) {
            let (_, subscriptions) = self.filters.get_mut(&key).expect("it has been added");
            *subscriptions -= 1;
            if *subscriptions == 0 {
                self.filters.remove(&key);
            }
        }
    }

    /// Gives a subscription's filter for the tallies of a scope, and how many subscriptions have it.
    fn filters_of(
        &self,
        id: PlanId,
        plan: &SharedPlan,
        params: &Params,
    ) -> impl Fn(&Scope) -> Option<(FilterId, usize)> + use<> {
        let [of_groups, of_views] = constants(plan, params).map(|it| self.filters.get(&(id, it?)).copied());
        move |scope| if matches!(scope, Scope::View(_)) { of_views } else { of_groups }
    }

    /// Finds the tallies that a subscription can use.
    pub fn of<'t>(
        &'t self,
        id: PlanId,
        plan: &SharedPlan,
        params: &Params,
    ) -> impl Fn(Scope) -> Option<&'t Tally> + use<'t> {
        let filter_of = self.filters_of(id, plan, params);
        move |scope| filter_of(&scope).and_then(|(filter, _)| self.all.get(&(id, scope, filter)))
    }

    /// Notes that a subscription has wanted a tally, and begins it if there is room. The log must be between transactions.
    /// A filter that only one subscription has gets none, or each user's own would add to the work of every change.
    pub fn want(&mut self, plans: &Plans, views: &Views, (id, params): (PlanId, &Params), scope: Scope) {
        let Some(plan) = plans.find(id) else { return };
        let Some((filter, subscriptions)) = self.filters_of(id, plan, params)(&scope) else { return };
        let filters_values = plan.children(Plan::OUTER).any(|child| !plan.plan.selects[child].keyed);
        let has_filter = !plan.outer().keyed || filters_values && matches!(scope, Scope::View(_));
        let id = (id, scope, filter);
        if let Some(tally) = self.all.get_mut(&id) {
            tally.used_at = self.tick;
        } else if (!has_filter || subscriptions > 1)
            && !self.resting.contains_key(&id)
            && !views.tuning.tallies.is_reached_by(self.all.len() + self.resting.len())
            && !views.tuning.all_tally_bytes.is_reached_by(self.bytes / 3 * 4 + of_others(views))
        {
            self.all.insert(id.clone(), Tally::new(views, plan, (id.1.clone(), params.clone()), self.tick));
            self.due.insert(id);
        }
    }

    /// Drops those that have been lost.
    fn settle(&mut self, losses: Vec<(Id, Loss)>, views: &Views) {
        for (id, loss) in losses {
            self.bytes = self.bytes.saturating_sub(self.all.remove(&id).map_or(0, |it| it.bytes()));
            if loss == Loss::Lasting {
                self.resting.insert(id, self.tick + views.tuning.cache_rest.ticks());
            }
        }
    }

    /// Drops the tallies of groups that nobody reaches, since the next batch would not be sifted for those.
    pub fn drop_unreached(&mut self, plans: &Plans, views: &Views) {
        self.all.retain(|(plan, scope, _), _| match (plans.find(*plan), scope) {
            (Some(found), Scope::Group(key)) => found
                .paths_of(Plan::OUTER)
                .all(|it| plans.router(views, *plan).may_concern(it, key.encoded())),
            (found, _) => found.is_some(),
        });
    }

    /// Takes in the rows that a batch has changed for a plan.
    pub fn apply(&mut self, id: PlanId, router: Router<'_>, changes: &[Arc<Candidate>], budget: &mut Budget) {
        let Router { views, plan, .. } = router;
        if self.of_plan(id).next().is_none() {
            return;
        }
        let view = |(_, scope, _): &Id| if let Scope::View(view) = scope { Some((*view, ())) } else { None };
        let tallied = Map::from_iter(self.of_plan(id).filter_map(view));
        let holders = match plan.children(Plan::OUTER).next() {
            Some(child) => cached_holders(router, (child, &tallied), changes, budget),
            None => Some(Map::default()),
        };
        let Some(mut holders) = holders else {
            return self.settle(self.of_plan(id).map(|id| (id.clone(), Loss::Passing)).collect(), views);
        };
        budget.with_part(views.tuning.summary_work.get(), |budget| {
            for change in changes {
                if let Some(ids) = holders.get_mut(&change.group.key) {
                    ids.retain(|view| self.follow((id, Scope::View(*view)), router, change, budget));
                }
                self.follow((id, Scope::Group(change.group.key.clone())), router, change, budget);
            }
        });
    }

    fn of_plan(&self, plan: PlanId) -> impl Iterator<Item = &Id> {
        let (middle, is_its) = ((plan, Scope::Group(Key::default()), 0), move |id: &&Id| id.0 == plan);
        let earlier = self.all.range(..&middle).rev().map(|(id, _)| id).take_while(is_its);
        earlier.chain(self.all.range(&middle..).map(|(id, _)| id).take_while(is_its))
    }

    /// Gives a changed row to the tallies of a scope. Returns whether any of them is left.
    fn follow(
        &mut self,
        (id, scope): (PlanId, Scope),
        Router { views, plan, .. }: Router<'_>,
        change: &Candidate,
        budget: &mut Budget,
    ) -> bool {
        let (mut losses, mut is_any_left) = (Vec::new(), false);
        for (id, tally) in self.all.range_mut((id, scope.clone(), 0)..=(id, scope, FilterId::MAX)) {
            match tally.follow(plan, change, budget) {
                Ok(bytes) if !views.tuning.all_tally_bytes.is_exceeded_by(self.bytes + of_others(views)) => {
                    self.bytes += bytes;
                    is_any_left = true;
                }
                outcome => losses.push((id.clone(), outcome.err().unwrap_or(Loss::Lasting))),
            }
        }
        self.settle(losses, views);
        is_any_left
    }

    pub fn next_fetch(
        &mut self,
        fetch: FetchId,
        plans: &Plans,
        (views, empty): (&Views, &EmptyGroups),
    ) -> Option<ReadRequest> {
        while let Some(id) = self.due.first().cloned()
            && !views.tuning.summary_fetches.is_reached_by(self.fetches.len())
        {
            let read = match plans.find(id.0).zip(self.all.get_mut(&id)) {
                Some((plan, tally)) => {
                    tally.list(plan, views, empty).then(|| tally.next_read(fetch, views))?
                }
                None => None,
            };
            self.due.remove(&id);
            if read.is_some() {
                self.fetches.insert(fetch, id);
                return read;
            }
        }
        None
    }

    /// Takes in the answer to a fetch, if it is a tally's.
    pub fn take(&mut self, fetch: FetchId, plans: &Plans, views: &Views, answer: &Result<Page, ReadFailure>) {
        let Some(id) = self.fetches.remove(&fetch) else { return };
        let Some((plan, tally)) = plans.find(id.0).zip(self.all.get_mut(&id)) else { return };
        match tally.take_page(fetch, (plan, views), answer) {
            Ok(()) => _ = self.due.insert(id),
            Err(loss) => self.settle(vec![(id, loss)], views),
        }
    }

    /// Moves the tallies on, and drops those that are not used. It must follow each trimming of the views.
    pub fn tick(&mut self, plans: &Plans, views: &Views, empty: &EmptyGroups) {
        (self.tick, self.bytes) = (self.tick + 1, 0);
        self.resting.retain(|_, until| self.tick < *until);
        let mut losses = Vec::new();
        for (id, tally) in &mut self.all {
            let is_unused = views
                .tuning
                .unused_tally
                .count(self.tick > tally.used_at + views.tuning.unused_tally.ticks());
            let plan = plans.find(id.0).filter(|_| !is_unused).ok_or(Loss::Passing);
            let outcome = plan.and_then(|plan| tally.tick(plan, (views, empty), self.tick));
            self.bytes += tally.bytes();
            match outcome {
                Err(loss) => losses.push((id.clone(), loss)),
                Ok(_) if views.tuning.all_tally_bytes.is_exceeded_by(self.bytes + of_others(views)) => {
                    losses.push((id.clone(), Loss::Lasting))
                }
                Ok(must_read) => self.due.extend(must_read.then(|| id.clone())),
            }
        }
        self.settle(losses, views);
    }
}
