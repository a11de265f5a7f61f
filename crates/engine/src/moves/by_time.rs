//! The rows that ticks of the clock may have moved. They are found by their times, and no subscription is asked.
//!
//! The outer table's are in the store, in buckets of time. A subquery's are in views, which are indexed by time. Those that
//! a tick has crossed are then treated as if its transaction had written them.

use std::collections::{BTreeMap, BTreeSet};

use sv_model::{Group, planted};
use sv_query::{Plan, SelectId};

use super::shared_flips::share_flips;
use super::{Located, Locator, Need, READER_COST, Unlisted, Unnamed};
use crate::budget::{Budget, cheaper_of};
use crate::ids::{Map, SubscriptionId};
use crate::probe::Memo;
use crate::progress::Span;
use crate::reach::{Reach, ViewKey, roots};
use crate::routing::Router;
use crate::ticks::{Crossings, Step, Sweep, ticks};
use crate::views::{Delta, View};

/// A bucket is seldom in the store already, and asking the source for it costs about as much as reading this many rows.
fn fill_cost(sweep: &Sweep) -> usize {
    if sweep.column.is_indexed { 64 } else { 16_384 }
}

/// The views of a subquery in which ticks have crossed some rows, with a delta for each of those.
fn crossed_views(
    Router { views, plan, within, .. }: Router<'_>,
    select: SelectId,
    crossings: &Crossings,
) -> Vec<Unnamed> {
    let mut crossed = BTreeMap::<ViewKey, Vec<Delta>>::new();
    for (path, Sweep { column, steps }) in
        plan.paths_of(select).flat_map(|path| crossings.sweeps.iter().map(move |it| (path, it)))
    {
        let is_reached = |view: &View| {
            within.is_none_or(|reach| {
                views.id_of(view.family, &view.key).is_some_and(|id| reach.of_path(path).contains(&id))
            })
        };
        for &Step { tick: (position, xid), ref values, .. } in steps {
            for (view, value) in
                views.between(plan.family(path), column.slot, values).filter(|(view, _)| is_reached(view))
            {
                let delta = Delta::new(position, xid, value.clone(), None);
                crossed.entry((path, view.key.clone())).or_default().push(delta);
            }
        }
    }
    crossed.into_iter().filter(|_| !planted!("permission-never-expires")).collect()
}

/// Whether the ticks of a span are certain to have changed no value of a subquery.
pub fn ticks_leave_alone(router: Router<'_>, (select, clock): (SelectId, &View), span: Span) -> bool {
    let crossings = Crossings::of(&router.plan.plan.selects[select], clock, ticks(clock, span));
    crossings.of_any_row.is_empty() && crossed_views(router, select, &crossings).is_empty()
}

impl Locator<'_> {
    /// Locates the ticks for the conditions of one select. What needs the third way is added to `unnamed`.
    pub(super) fn by_time(
        &self,
        select: SelectId,
        (key, clock): (ViewKey, &View),
        unnamed: &mut Vec<Unnamed>,
        (memos, unlisted): (&mut Map<SubscriptionId, Memo>, &mut Unlisted),
    ) -> Vec<Located> {
        let crossings = Crossings::of(&self.router.plan.plan.selects[select], clock, ticks(clock, self.span));
        if !crossings.of_any_row.is_empty() {
            let deltas =
                crossings.of_any_row.iter().flat_map(|(position, _)| clock.deltas_in(Span::of(*position)));
            unnamed.push((key.clone(), deltas.cloned().collect()));
        }
        if select == Plan::OUTER {
            return Vec::from_iter(self.crossed_rows(key, &crossings));
        }
        let (plan, crossed) = (self.router.plan, crossed_views(self.router, select, &crossings));
        let names_rows = |(term, index)| {
            plan.term(term).ignores_nulls() && (self.in_order.is_none() || plan.only_index() == Some(index))
        };
        if !plan.outer_term(select).is_some_and(names_rows) {
            unnamed.extend(crossed);
            return Vec::new();
        }
        // A thousand memberships that end at midnight are followed once.
        let mut lists = Vec::new();
        for (view, deltas) in &crossed {
            let mut deltas = Vec::from_iter(deltas);
            deltas.sort_by_key(|it| (it.position, &it.value));
            lists.push((deltas, vec![view.clone()]));
        }
        let locate = |(flips, views): (Vec<&Delta>, Vec<_>)| {
            // A trail knows only of the views' own deltas, so each need must name its tick.
            let ticks = BTreeSet::from_iter(flips.iter().map(|it| (it.position, it.xid)));
            let mut needs = self.by_name(&flips, &views, memos, unlisted);
            for need in Vec::from_iter(needs.extract_if(.., |need| need.moved_by.is_none())) {
                needs.extend(ticks.iter().map(|tick| Need { moved_by: Some(*tick), ..need.clone() }));
            }
            Located { needs, views: vec![views] }
        };
        share_flips(self.router, lists).into_iter().map(locate).collect()
    }

    fn crossed_rows(&self, key: ViewKey, crossings: &Crossings) -> Option<Located> {
        // An ordinary tick touches one bucket or two. A crowded one, a jump or a night's ticks may cost more than all the readers' rows.
        let usual = crossings.sweeps.iter().map(|sweep| 2 * fill_cost(sweep)).reduce(|a, b| a + b)?;
        let (groups, is_access_group) = match self.in_order {
            Some(groups) => (groups.to_vec(), true),
            None => cheaper_of(
                usual,
                |budget| Some((self.buckets(crossings, budget)?, false)),
                |budget| Some((self.groups_of_readers(&key, budget)?, true)),
            ),
        };
        let groups = groups.into_iter().filter(|group| !self.empty.is_empty_from(group, self.span.after));
        let needs = groups.map(|group| Need { group, moved_by: None, is_access_group, null_side: None });
        Some(Located { needs: needs.collect(), views: vec![vec![key]] })
    }

    fn buckets(&self, crossings: &Crossings, budget: &mut Budget) -> Option<Vec<Group>> {
        let mut groups = BTreeSet::new();
        for sweep in &crossings.sweeps {
            let (cost, mut next) =
                (fill_cost(sweep) + self.sizes.cost(sweep.column.index.arrangement), i64::MIN);
            for buckets in sweep.steps.iter().map(|step| sweep.column.buckets(&step.values)) {
                for bucket in next.max(*buckets.start())..=*buckets.end() {
                    let group = sweep.column.group(bucket);
                    budget.spend(cost + self.sizes.penalty(&group))?;
                    groups.insert(group);
                }
                next = next.max(buckets.end().saturating_add(1));
            }
        }
        Some(groups.into_iter().collect())
    }

    /// Every group that the clock's readers reach during the span.
    fn groups_of_readers(&self, clock: &ViewKey, budget: &mut Budget) -> Option<Vec<Group>> {
        let (Router { views, plan, .. }, span) = (self.router, self.span);
        let readers = self.router.readers(std::slice::from_ref(clock), READER_COST, budget)?;
        let params = readers.iter().filter_map(|id| (self.params)(*id, span.through));
        let reach = Reach::walk(views, plan, params.clone().flat_map(|it| roots(plan, it)).collect(), span);
        // A subscription that has gone live inside the span lacks the history from which a listing starts.
        budget.spend(reach.values(views)).filter(|()| reach.missing.is_empty())?;
        let mut listing = reach.listing(views, plan, params);
        let groups = loop {
            budget.spend(1)?;
            if let Some(groups) =
                listing.run(views, |_, rows| Ok(rows.total().present_during(span)), |_| true, budget).ok()?
            {
                break groups;
            }
        };
        budget.spend(groups.iter().map(|group| self.sizes.cost(group.arrangement)).sum())?;
        Some(groups)
    }
}
