//! Folds of the outer rows that a view leads to, kept once for all the view's readers: the first tasks of team 7.
//!
//! A window is a merge of the first rows of a few views. For a view that is large or has many readers, the writer keeps
//! those rows, with a lease of versions. Opening a window, joining the team and resuming then read none of its groups.
//! `summary` follows the view's groups, and `list` is the fold. A count or a sum would be another fold beside it.
//!
//! A summary is filled by [fetches](crate::caches), which nobody waits for, and is dropped whenever keeping it would be
//! costly. That affects only speed, since windows then read the store.

mod list;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use sv_model::{Mark, Page, Position};
use sv_query::{Keys, SelectId};

pub use self::summary::Summarised;
use self::summary::Summary;
use crate::budget::Budget;
use crate::cached_views::cached_holders;
use crate::empty_groups::EmptyGroups;
use crate::event::Candidate;
use crate::ids::{Map, PlanId, ViewId};
use crate::interface::{FetchId, ReadFailure, ReadRequest};
use crate::plan::SharedPlan;
use crate::plans::Plans;
use crate::progress::Span;
use crate::reach::ViewKey;
use crate::routing::Router;
use crate::usage::Part;
use crate::views::Views;

#[derive(Default)]
pub struct Summaries {
    by_plan: BTreeMap<PlanId, Map<ViewId, Summary>>,
    /// Those that the log has changed since the last tick.
    changed: BTreeSet<(PlanId, ViewId)>,
    /// Those that may have groups to read.
    due: BTreeSet<(PlanId, ViewId)>,
    fetches: BTreeMap<FetchId, (PlanId, ViewId)>,
    bytes: usize,
}

/// The subquery whose views can have summaries. Its values must be all that decides which rows a window has.
pub fn summarised_select(plan: &SharedPlan) -> Option<SelectId> {
    plan.plan.window.as_ref().and(plan.only_index())?;
    let Keys::Values(child) = plan.outer().paths[0].keys else { return None };
    let is_sifted_by_it = plan.paths_of(sv_query::Plan::OUTER).eq(plan.routes()[0].iter().copied());
    (plan.outer().keyed && plan.plan.selects[child].keyed && is_sifted_by_it).then_some(child)
}

/// Summaries may take this part of the windows' memory.
fn limit(views: &Views) -> usize {
    views
        .others
        .leaves(Part::Summaries, views.tuning.summary_bytes.get().min(views.tuning.limits.window_bytes / 4))
}

impl Summaries {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The view's summary, if it answers from a position on.
    pub fn get<'s>(
        &'s self,
        router: Router<'s>,
        id: (PlanId, ViewId),
        from: Position,
    ) -> Option<Summarised<'s>> {
        let summary = self.by_plan.get(&id.0)?.get(&id.1).filter(|it| it.is_loaded() && it.since <= from)?;
        Some(Summarised { summary, plan: router.plan, view: router.views.get(id.1)? })
    }

    /// Begins a summary, unless there is one or there is no room. The log must be between transactions.
    pub fn begin(&mut self, plans: &Plans, views: &Views, (plan, id): (PlanId, ViewId)) {
        let Some((shared, view)) = plans.find(plan).zip(views.get(id).filter(|it| it.is_loaded)) else {
            return;
        };
        if !views.tuning.summary_bytes.count(self.bytes >= limit(views) / 4 * 3) {
            self.by_plan.entry(plan).or_default().entry(id).or_insert_with(|| {
                self.due.insert((plan, id));
                self.bytes += size_of::<Summary>();
                Summary::new(views, shared, view)
            });
        }
    }

    pub fn forget(&mut self, plan: PlanId) {
        self.bytes -= self.by_plan.remove(&plan).iter().flatten().map(|(_, it)| it.bytes()).sum::<usize>();
    }

    /// Changes a summary, if it exists, and drops it if the change gives `None`.
    fn update(&mut self, id: (PlanId, ViewId), change: impl FnOnce(&mut Summary) -> Option<()>) {
        let Some(of_plan) = self.by_plan.get_mut(&id.0) else { return };
        let Some(summary) = of_plan.get_mut(&id.1) else { return };
        self.bytes -= summary.bytes();
        match change(summary) {
            Some(()) => self.bytes += summary.bytes(),
            None => drop(of_plan.remove(&id.1)),
        }
        self.changed.insert(id);
    }

    /// Takes in the views and rows that the batch between two marks has changed for a plan.
    pub fn apply(
        &mut self,
        (plan, router): (PlanId, Router<'_>),
        marks: [Mark; 2],
        (changed_views, rows): (&[ViewKey], &[Arc<Candidate>]),
        empty: &EmptyGroups,
        budget: &mut Budget,
    ) {
        let Router { views, plan: shared, .. } = router;
        let Some(select) = self.by_plan.get(&plan).and_then(|_| summarised_select(shared)) else { return };
        for (path, key) in changed_views.iter().filter(|(path, _)| shared.select_of(*path) == select) {
            let Some(id) = views.id_of(shared.family(*path), key) else { continue };
            self.update((plan, id), |it| it.follow_view((shared, views.get(id)?), marks, empty));
        }
        let Some(mut holders) = cached_holders(router, (select, &self.by_plan[&plan]), rows, budget) else {
            return self.forget(plan);
        };
        budget.with_part(views.tuning.summary_work.get(), |budget| {
            for change in rows {
                holders.entry(&change.group.key).or_default().retain(|&mut id| {
                    let has_room = self.bytes <= 2 * limit(views);
                    self.update((plan, id), |it| {
                        budget.spend(1).filter(|()| has_room)?;
                        it.follow_row((shared, views.get(id)?), (change, views.frontier()), budget)
                    });
                    self.by_plan[&plan].contains_key(&id)
                });
            }
            views.tuning.summary_work.count(budget.is_spent());
        });
    }

    pub fn next_fetch(
        &mut self,
        fetch: FetchId,
        plans: &Plans,
        (views, empty): (&Views, &EmptyGroups),
    ) -> Option<ReadRequest> {
        while let Some(&id) = self.due.first()
            && !views.tuning.summary_fetches.is_reached_by(self.fetches.len())
        {
            let (mut read, mut is_listing) = (None, false);
            self.update(id, |summary| {
                if summary.wants_to_read() {
                    read = summary.next_read(fetch, plans.find(id.0)?, (views, empty));
                    is_listing = summary.wants_to_read();
                }
                Some(())
            });
            if is_listing {
                return None;
            }
            self.due.remove(&id);
            if read.is_some() {
                self.fetches.insert(fetch, id);
                return read;
            }
        }
        None
    }

    /// Takes in the answer to a fetch, if it is a summary's.
    pub fn take(&mut self, fetch: FetchId, plans: &Plans, answer: &Result<Page, ReadFailure>) {
        let Some(id) = self.fetches.remove(&fetch) else { return };
        self.update(id, |summary| match (answer, plans.find(id.0)?) {
            _ if summary.fetch.as_ref().is_none_or(|it| it.0 != fetch) => Some(()),
            (Ok(page), plan) => {
                summary.take_page(plan, page, &mut Budget::new(plan.tuning.summary_work.get()))
            }
            (Err(ReadFailure::Invalid | ReadFailure::TooOld), _) => None,
            (Err(_), _) => summary.fetch.take().map(drop).filter(|()| summary.is_loaded()),
        });
    }

    /// Trims the summaries, and replaces those that have run out. It must follow each trimming of the views.
    pub fn tick(&mut self, plans: &Plans, views: &Views, (horizon, mark): (Position, Mark)) {
        let (frontier, changed) = (views.frontier(), std::mem::take(&mut self.changed));
        let all = self.by_plan.iter().flat_map(|(plan, all)| all.keys().map(|id| (*plan, *id)));
        for id in Vec::from_iter(all) {
            let (is_full, mut has_run_out, mut wants_to_read) = (self.bytes > limit(views), false, false);
            self.update(id, |summary| {
                let (plan, view) = (plans.find(id.0)?, views.get(id.1)?);
                let oldest = horizon.max(view.since);
                let is_long = is_full || views.tuning.summary_changes.is_exceeded_by(summary.changes());
                if is_long || summary.since < oldest {
                    (summary.is_loaded() && (!is_full || summary.changes() > 0)).then_some(())?;
                    // Trimming visits every row, so it goes an eighth further than it must.
                    let from = summary.since.max(oldest).0;
                    let after = Position(from + (frontier.0 - from).div_ceil(if is_long { 2 } else { 8 }));
                    summary.trim(view, Span { after, through: frontier });
                }
                wants_to_read = summary.wants_to_read();
                has_run_out = summary.is_loaded()
                    && changed.contains(&id)
                    && Summarised { summary, plan, view }.has_run_out(frontier);
                (!has_run_out).then_some(())
            });
            self.due.extend(wants_to_read.then_some(id));
            if has_run_out && mark.is_whole() {
                self.begin(plans, views, id);
            }
        }
        self.changed.clear();
        self.by_plan.retain(|_, all| !all.is_empty());
    }
}
