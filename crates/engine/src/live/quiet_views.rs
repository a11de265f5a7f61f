//! The views that a storm leaves alone, such as a user's other teams.
//!
//! Nothing happens to their rows during the span, so one read shows where in the window's order the first of them is.
//! Before that key, the window has the same rows as if it did not read those views at all.

use std::sync::Arc;

use sv_model::{Edge, Group, Key, OrderedRange, Priority, SortKey, Want};
use sv_query::{Keys, Plan};

use crate::budget::Budget;
use crate::ids::{FamilyId, Set};
use crate::interface::ReadRequest;
use crate::margins::pages::{Groups, PageRequest, SharedPage, SortedPage};
use crate::progress::Span;
use crate::scheduler::Task;
use crate::shared::Shared;
use crate::window::stage::WindowStage;
use crate::worker::Worker;

/// The first row of some quiet views.
pub struct FirstQuietRow(SharedPage);

impl FirstQuietRow {
    /// Takes the quiet ones out of the `views` of a window's subquery, and starts the read. The task is woken when it has
    /// been answered. The stage must be the window's for the span, and must not have run.
    pub fn read(
        shared: &Shared,
        worker: &mut Worker,
        (task, span): (Task, Span),
        views: &mut Vec<(FamilyId, Key)>,
        stage: &WindowStage,
        budget: &mut Budget,
    ) -> Option<FirstQuietRow> {
        let plan = shared.plans.get(task.plan);
        let (order, arrangement) = (plan.order(), plan.only_index()?.arrangement);
        // Every row must be reached through this subquery, and no other may keep a change out of the bundles.
        let is_only_way =
            plan.children(Plan::OUTER).count() == 1 && matches!(plan.outer().paths[0].keys, Keys::Values(_));
        let fewest_rows = &plan.tuning.rows_to_read_quiet_views;
        if !fewest_rows.count(is_only_way && stage.has_rows(plan, fewest_rows.get())) {
            return None;
        }
        let groups_of = |(family, key): &(FamilyId, Key)| {
            let view = shared.views.find(*family, key)?;
            (!plan.tuning.quiet_values.is_exceeded_by(view.values.len()) && !view.changed_in(span)).then(
                || {
                    let present = view.values.iter().filter(|(_, rows)| rows.total().present_at(span.after));
                    let groups = present.map(|(value, _)| Group { arrangement, key: value.clone() });
                    Vec::from_iter(groups.filter(|it| !it.key.has_null()))
                },
            )
        };
        let of_each = Vec::from_iter(views.iter().map(groups_of));
        let mut untouched = Set::from_iter(of_each.iter().flatten().flatten());
        budget.charge(2 * untouched.len());
        let mut opened = Set::default();
        for bundle in stage.bundles() {
            bundle.any_sorted_part(plan, &mut opened, &mut |part| {
                match part.sorted(plan).map(|sorted| sorted.groups()) {
                    None => {}
                    Some(few) if few.len() < untouched.len() => {
                        few.iter().for_each(|it| _ = untouched.remove(it))
                    }
                    Some(many) => untouched.retain(|group| !many.contains(group)),
                }
                budget.charge(1);
                untouched.is_empty()
            });
        }
        let quiet =
            of_each.iter().map(|it| it.as_ref().filter(|it| it.iter().all(|it| untouched.contains(it))));
        let (mut is_quiet, count) = (quiet.clone().map(|it| it.is_some()), views.len());
        views.retain(|_| is_quiet.next() == Some(false));
        let groups = quiet.flatten().flatten().filter(|it| !shared.empty.is_empty_from(it, span.after));
        let mut groups = Vec::from_iter(groups.cloned());
        if views.len() == count {
            return None;
        } else if groups.is_empty() {
            return Some(FirstQuietRow(Arc::new(Ok(SortedPage::default()).into())));
        }
        groups.sort_unstable();
        groups.dedup();
        let groups = Arc::<[Group]>::from(groups);
        let (at, range) = (span.after, Arc::new(OrderedRange::new(order.clone(), Edge::outermost(), 1)));
        let request =
            PageRequest { plan: task.plan, groups: Groups::Listed(groups.clone()), at, range, filter: None };
        Some(FirstQuietRow(worker.windows.pages.find(&request, task).unwrap_or_else(|| {
            let (want, limit_bytes) =
                (Want::Ordered { at, range: request.range.clone() }, shared.tuning.limits.page_bytes);
            let (page, task) = worker.windows.pages.start(request, task, None);
            let (after, priority, asker) = (None, Priority::Move, None);
            worker
                .read(task, ReadRequest { groups, want, after, limit_bytes, priority, asker, filter: None });
            page
        })))
    }

    pub fn is_known(&self) -> bool {
        self.0.get().is_some()
    }

    /// Whether the views are known to have no row before the key.
    pub fn is_from(&self, key: &SortKey) -> bool {
        let Some(Ok(page)) = self.0.get() else { return false };
        page.rows.first().map_or(page.more.is_none(), |first| first.key >= *key)
    }
}
