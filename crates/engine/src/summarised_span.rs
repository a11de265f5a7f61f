//! What [summaries](crate::summaries) know about a span of the log, so that windows need not read it from the store.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{Group, Key, SortKey, planted};

use crate::budget::Budget;
use crate::bundle::{Bundle, Cut};
use crate::event::Candidate;
use crate::ids::{Map, PlanId, SubscriptionId};
use crate::listing::Listing;
use crate::meter::Meter;
use crate::moves::{Located, ticks_leave_alone};
use crate::progress::Span;
use crate::reach::{Reach, ViewKey};
use crate::routing::{Posts, Router};
use crate::shared::Shared;
use crate::summaries::summarised_select;
use crate::views::Delta;

fn bundle(rows: &[Arc<Candidate>], meter: &Meter) -> Option<Arc<Bundle>> {
    Some(Bundle::by_key(rows.iter().map(|it| (Key::default(), it)).collect(), false, meter).pop()?.1)
}

/// Live moves of whole views, as when users join or leave teams. If every team that a changed view has gained or lost has a
/// summary, the view is taken out of `changed`, and its readers are given the teams' first rows and a cut after them.
pub fn route_joins(
    shared: &Shared,
    (plan, span): (PlanId, Span),
    changed: &mut Vec<ViewKey>,
    (meter, budget): (&Meter, &mut Budget),
) -> Posts {
    let (router, mut posts) = (shared.router(plan), Posts::new());
    let Some(select) = summarised_select(router.plan) else { return posts };
    let (mut made, mut work) = (Map::default(), Budget::new(shared.tuning.summary_work.get()));
    changed.retain(|own @ (path, key)| {
        let next = router.plan.path_through(router.plan.select_of(*path));
        let Some(next) = next.filter(|next| router.plan.select_of(*next) == select) else { return true };
        let Some(view) = shared.views.find(router.plan.family(*path), key) else { return true };
        let bundles = |&Delta { position, xid, ref value, .. }: &Delta| {
            let id = shared.views.id_of(router.plan.family(next), value)?;
            let make = || {
                let team = shared.summaries.get(router, (plan, id), position.before())?;
                // The rows of an unread group may be anywhere. Each window then reads those groups alone.
                let is_whole = team.unread(Span::of(position)).next().is_none();
                work.spend(team.work())?;
                let rows = if is_whole { team.moved_whole((position, xid)) } else { Vec::new() };
                work.charge(4 * rows.len());
                let key = if is_whole { team.end().clone() } else { SortKey::all().start };
                let is_cut = key != SortKey::all().end && !planted!("joined-summary-uncut");
                let cut = is_cut.then(|| Arc::new(Bundle::Cuts(vec![Cut { position, xid, key }])));
                Some([bundle(&rows, meter), cut])
            };
            made.entry((id, position)).or_insert_with(make).clone()
        };
        let Some(all) = view.deltas_in(span).map(bundles).collect::<Option<Vec<_>>>() else { return true };
        for id in router.all_readers(std::slice::from_ref(own)) {
            posts.extend(all.iter().flatten().flatten().map(|it| (id, it.clone())));
        }
        false
    });
    budget.charge(work.used_of(shared.tuning.summary_work.get()));
    posts
}

/// For some windows, the key from which a page of catch-up may lack their rows.
#[derive(Default)]
pub struct Ceilings(BTreeMap<SubscriptionId, SortKey>);

impl Ceilings {
    pub fn of(&self, id: SubscriptionId) -> Option<SortKey> {
        self.0.get(&id).cloned()
    }

    fn lower(&mut self, id: SubscriptionId, key: &SortKey) {
        if self.0.get(&id).is_none_or(|ceiling| key < ceiling) {
            self.0.insert(id, key.clone());
        }
    }

    /// Makes ceilings of the cuts among some posts.
    pub fn take_cuts(&mut self, posts: &mut Posts) {
        posts.retain(|(id, bundle)| {
            let Bundle::Cuts(cuts) = &**bundle else { return true };
            cuts.iter().for_each(|cut| self.lower(*id, &cut.key));
            false
        });
    }
}

/// The part of a page of catch-up that comes from summaries.
pub struct SummarisedSpan {
    pub posts: Posts,
    pub ceilings: Ceilings,
    /// The groups that are read from the store all the same, in order.
    pub others: Vec<Group>,
}

impl SummarisedSpan {
    /// The reach's span, up to the transaction with which the summaries' candidates exceed so many bytes. A group's rows
    /// come again each time that it enters or leaves a view, so the size of the summaries is no bound.
    pub fn within(
        shared: &Shared,
        (plan, router): (PlanId, Router<'_>),
        reach: &Reach,
        bytes: usize,
    ) -> Span {
        let (span, mut room) = (reach.span, Budget::new(bytes));
        let summaries =
            reach.views().filter_map(|(_, id)| shared.summaries.get(router, (plan, id), span.after));
        let mut sizes = Vec::from_iter(summaries.flat_map(|it| it.sizes(span)));
        sizes.sort_unstable();
        let last = sizes.into_iter().find(|(_, bytes)| room.spend(*bytes).is_none());
        last.map_or(span, |(through, _)| Span { through, ..span })
    }

    /// Returns it with the listing of the other groups, or `None` if summaries would not help.
    pub fn of(
        shared: &Shared,
        (plan, router): (PlanId, Router<'_>),
        reach: &Reach,
        budget: &mut Budget,
    ) -> Option<(SummarisedSpan, Listing)> {
        let (select, span) = (summarised_select(router.plan)?, reach.span);
        let (mut listing, arrangement) = (Listing::new(span.after), router.plan.only_index()?.arrangement);
        let (mut posts, mut ceilings) = (Posts::new(), Ceilings::default());
        for (path, id) in reach.views() {
            let view = shared.views.get(id)?;
            let readers = || router.all_readers(&[(path, view.key.clone())]);
            if let Some(timed) = router.plan.timed_by(path) {
                ticks_leave_alone(router, (timed, view), span).then_some(())?;
            } else if router.plan.select_of(path) != select {
                // A user who joins or leaves a team opens the window afresh there.
                let cut = |it: &Delta| Cut { position: it.position, xid: it.xid, key: SortKey::all().start };
                let mut cuts = Vec::from_iter(view.deltas_in(span).map(cut));
                cuts.dedup_by_key(|cut| cut.position);
                if shared.tuning.reopenings.is_exceeded_by(cuts.len()) {
                    return None;
                } else if !cuts.is_empty() {
                    let cuts = Arc::new(Bundle::Cuts(cuts));
                    posts.extend(readers().into_iter().map(|id| (id, cuts.clone())));
                }
            } else if let Some(summary) = shared.summaries.get(router, (plan, id), span.after) {
                let rows = summary.candidates(span);
                budget.charge(summary.work() + 4 * rows.len());
                summary.unread(span).for_each(|group| listing.add(group));
                let rows = bundle(&rows, &Meter::default());
                for id in readers() {
                    posts.extend(rows.clone().map(|rows| (id, rows)));
                    ceilings.lower(id, summary.end());
                }
            } else {
                listing.add_view(&shared.views, view, arrangement, select);
            }
        }
        (!ceilings.0.is_empty()).then_some((SummarisedSpan { posts, ceilings, others: Vec::new() }, listing))
    }

    /// Whether the moves of a changed view must still be located.
    pub fn locates(router: Router<'_>, (path, _): &ViewKey) -> bool {
        Some(router.plan.select_of(*path)) == summarised_select(router.plan)
    }

    /// Leaves only the groups whose moved rows are not among the posts.
    pub fn keep_others(&self, located: &mut Vec<Located>) {
        located.retain_mut(|it| {
            it.needs.retain(|need| self.others.binary_search(&need.group).is_ok());
            !it.needs.is_empty()
        });
    }
}
