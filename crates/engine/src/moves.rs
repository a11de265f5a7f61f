//! From the changes to views to the groups whose rows they may have moved.
//!
//! There are three ways to find the groups:
//!
//! - **By value.** A project that enters a team's view names the group of its tasks. A team that enters a user's
//!   view leads to the team's view, and so to the groups of all its projects.
//! - **By own group.** If subscriptions have groups of their own, such as one assignee's tasks, those may
//!   [cost less](crate::group_sizes) than the groups of the values that flipped. Each row is then traced back to the positions at which it moved.
//! - **By subquery.** Sometimes a value does not name the rows that it affects: under `NOT IN` a NULL affects them
//!   all. The [exact flips](crate::flips) are then worked out once for each distinct set of the subqueries' constants.
//!
//! A tick of the clock is located [by time](by_time).
//!
//! The third way may need all of a subscription's groups, and the first all of a view's. If they are too many to list in
//! one step, beside those that the step has listed already, the move is left [`Unlisted`].

mod by_time;
mod shared_flips;
mod touches;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_model::{Group, Key, Position, Xid, planted};
use sv_query::{EvalError, Params, Plan, SelectId};

pub use self::by_time::ticks_leave_alone;
use self::shared_flips::{share_flips, values};
use crate::budget::{Budget, cheaper_of};
use crate::bundle::{Bundle, Cut};
use crate::empty_groups::EmptyGroups;
use crate::flips::{Flips, Moved, or_perhaps};
use crate::gaps;
use crate::group_sizes::GroupSizes;
use crate::ids::{Map, PathId, Set, SubscriptionId};
use crate::operator::Operator;
use crate::plan::SharedPlan;
use crate::probe::{Listed, Memo, Reader};
use crate::progress::Span;
use crate::reach::{ViewKey, constants};
use crate::routing::{Posts, Router};
use crate::tallies::tallied_path;
use crate::views::{Delta, View};

/// Finding a subscription and its constants costs about as much as reading this many rows.
const READER_COST: usize = 8;
/// A list of values is short if one step may make this many like it.
const SHORT_LISTS_PER_STEP: usize = 4096;

/// A group that must be read.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Need {
    pub group: Group,
    /// The transaction that may have moved its rows. If it is `None`, a [trail](crate::trail) finds them for each row.
    pub moved_by: Option<(Position, Xid)>,
    /// Whether all the groups of the subscriptions' access paths are being read. Each row is then wanted only
    /// under the group that it is read from.
    pub is_access_group: bool,
    /// If it is set, only the rows for which this term's left side is NULL are wanted.
    pub null_side: Option<SelectId>,
}

/// Groups whose rows may have moved for the readers of some views. There is at least one of each.
#[derive(Clone)]
pub struct Located {
    /// The views in each list all have the flips that the needs are for, and may each have others. If there are several
    /// lists, they flipped the same values in different transactions, and the needs leave it to a [trail](crate::trail)
    /// to say in which.
    pub views: Vec<Vec<ViewKey>>,
    pub needs: Vec<Need>,
}

/// What the readers of some changed views need.
#[derive(Default)]
struct Needs {
    all: Set<Need>,
    /// The views whose groups are all among them, for each transaction and [`Need::null_side`].
    listed: Map<(Position, Option<SelectId>), Listed>,
}

pub struct Locator<'a> {
    pub router: Router<'a>,
    pub empty: &'a EmptyGroups,
    pub sizes: &'a GroupSizes,
    pub span: Span,
    /// A subscription's constants, unless it does not need the transaction at that position.
    pub params: &'a dyn Fn(SubscriptionId, Position) -> Option<&'a Params>,
    /// Set when going on inside a transaction that is larger than a page. Its rows must then be read in the
    /// order of the stream, or every page would have to read them all. It has every group of the subscriptions' access
    /// paths that the page covers.
    pub in_order: Option<&'a [Group]>,
    /// How many of the views' values it has listed so far.
    pub listed: Cell<usize>,
    /// What it has spent on finding out which deltas are only [touches].
    pub proving_work: Cell<usize>,
}

/// The subscriptions whose moves were not located.
#[derive(Default)]
pub struct Failures {
    pub of_filters: Vec<(SubscriptionId, EvalError)>,
    pub unlisted: Unlisted,
}

/// Transactions that may have moved any row of a subscription with very many groups. A window is cut before its first
/// row, and reads afresh. Any other goes through the transaction [in order](Locator::in_order), a page at a time. Both
/// list the groups over many turns.
#[derive(Default)]
pub struct Unlisted(BTreeMap<SubscriptionId, Vec<(Position, Xid)>>);

impl Unlisted {
    /// Takes them all, unless the operator takes cuts. Each subscription comes with the first of its transactions.
    pub fn take_for_pages(&mut self, plan: &SharedPlan) -> Vec<(SubscriptionId, Position)> {
        let taken = self.0.extract_if(.., |_, _| !Operator::of(plan).takes_cuts());
        taken.filter_map(|(id, all)| Some((id, all.iter().min()?.0))).collect()
    }

    /// The cuts for the transactions up to a position.
    pub fn into_cuts(self, through: Position) -> Posts {
        let cuts = |(id, all): (SubscriptionId, Vec<(Position, Xid)>)| {
            let all = all.into_iter().filter(|(position, _)| *position <= through);
            let cuts = all.map(|(position, xid)| Cut::whole(position, xid));
            (id, Arc::new(Bundle::Cuts(cuts.collect())))
        };
        self.0.into_iter().map(cuts).collect()
    }
}

/// Whether all the values that a view has gained or lost in a span name empty groups of the outer table, and can affect no
/// other row. Most changes to a large view do, and its readers then need not even be looked for.
pub fn names_only_empty_groups(
    router: Router<'_>,
    empty: &EmptyGroups,
    (path, key): &ViewKey,
    span: Span,
) -> bool {
    let (Router { views, plan, .. }, select) = (router, router.plan.select_of(*path));
    let names_groups = |(term, _): &(SelectId, _)| {
        *term == select && (plan.term(select).ignores_nulls() || planted!("negated-flip-taken-as-empty"))
    };
    let Some((_, index)) = plan.outer_term(select).filter(names_groups) else { return false };
    let is_empty = |Delta { position, value, .. }: &Delta| {
        empty.is_empty_from(&Group { arrangement: index.arrangement, key: value.clone() }, *position)
    };
    views.find(plan.family(*path), key).is_some_and(|view| view.deltas_in(span).all(is_empty))
}

/// A changed view, and those of its deltas that name no rows by themselves.
type Unnamed = (ViewKey, Vec<Delta>);

impl<'a> Locator<'a> {
    /// The groups that hold every row that the views' changes in the span moved, and perhaps more.
    pub fn locate(
        &self,
        changed: impl Iterator<Item = ViewKey>,
        budget: &mut Budget,
    ) -> (Vec<Located>, Failures) {
        let (Router { views, plan, .. }, mut unnamed) = (self.router, Vec::new());
        let (mut memos, mut failures) = (Map::default(), Failures::default());
        let (mut named, mut located) = (Vec::new(), Vec::new());
        for (path, key) in changed {
            let Some(view) = views.find(plan.family(path), &key) else { continue };
            if let Some(select) = plan.timed_by(path) {
                located.extend(self.by_time(
                    select,
                    ((path, key), view),
                    &mut unnamed,
                    (&mut memos, &mut failures.unlisted),
                ));
                continue;
            }
            let (select, flips) = (plan.select_of(path), self.flipped(&(path, key.clone()), view));
            let (names_rows, others) = match plan.outer_term(select) {
                Some((_, index)) if self.in_order.is_some() && plan.only_index() != Some(index) => {
                    (false, None)
                }
                Some((term, _)) if plan.term(term).ignores_nulls() => (true, Some(Vec::new())),
                Some((term, index)) if term == select && index.by.0.len() == 1 => {
                    (true, Some(self.beyond_own_group(view, &flips)))
                }
                _ => (false, None),
            };
            let others = others.unwrap_or_else(|| flips.clone());
            unnamed.extend(
                (!others.is_empty()).then(|| ((path, key.clone()), others.into_iter().cloned().collect())),
            );
            if names_rows {
                named.push((flips, vec![(path, key)]));
            }
        }
        // Users who join a team one commit at a time flip the same value, each at a position of their own.
        let mut by_values = BTreeMap::<_, Vec<_>>::new();
        for (flips, views) in share_flips(self.router, named) {
            let path = views[0].0;
            let values = plan.path_through(plan.select_of(path)).map(|_| values(&flips));
            by_values.entry((path, values)).or_default().push((flips, views));
        }
        for ((path, values), alike) in by_values {
            match values.filter(|_| alike.len() > 1).and_then(|values| self.for_all_windows(path, values)) {
                Some(needs) => located
                    .push(Located { views: alike.into_iter().map(|(_, views)| views).collect(), needs }),
                None => located.extend(alike.into_iter().map(|(flips, views)| Located {
                    needs: self.by_name(&flips, &views, &mut memos, &mut failures.unlisted),
                    views: vec![views],
                })),
            }
        }
        located.extend(self.by_subquery(&unnamed, &mut memos, &mut failures));
        located.retain(|it| !it.needs.is_empty());
        budget.charge(self.proving_work.get());
        budget.charge(
            memos.values_mut().map(Memo::take_steps).chain(located.iter().map(|it| 4 * it.needs.len())).sum(),
        );
        (located, failures)
    }

    /// The groups that some values lead to at any time in the span, if they are more than a window has rows. Listing
    /// them for each transaction would then cost more than all that the windows are given.
    fn for_all_windows(&self, path: PathId, values: Vec<&'a Key>) -> Option<Vec<Need>> {
        let Router { views, plan, .. } = self.router;
        if Operator::of(plan).order().is_none() || plan.has_own_groups() || self.in_order.is_some() {
            return None;
        }
        let (mut select, mut values) = (plan.select_of(path), BTreeSet::from_iter(values));
        let arrangement = plan.outer_term(select).expect("the values name rows").1.arrangement;
        while let Some(path) = plan.path_through(select) {
            let next = values.iter().filter_map(|value| views.find(plan.family(path), value));
            if !self.may_list(next.clone()) {
                return None;
            }
            (select, values) =
                (plan.select_of(path), next.flat_map(|it| it.keys_during(self.span)).collect());
        }
        let is_large = values.len() > plan.greatest_limit;
        let groups = values.into_iter().map(|key| Group { arrangement, key: key.clone() });
        let groups = groups.filter(|group| !self.empty.is_empty_from(group, self.span.after));
        let need = |group| Need { group, moved_by: None, is_access_group: false, null_side: None };
        is_large.then(|| groups.map(need).collect())
    }

    /// Counts the views' values as listed, unless they are too many, or more than the page has groups. An aggregate stops before
    /// it joins or leaves a large team, since its client may rather refetch from the tallies than have the rows read.
    fn may_list(&self, views: impl Iterator<Item = &'a View>) -> bool {
        let (plan, values) = (self.router.plan, views.map(|view| view.values.len()).sum());
        let are_too_many = match self.in_order {
            Some(groups) => values > groups.len(),
            None if tallied_path(plan).is_some()
                && plan.tuning.values_tallied_for_one.is_exceeded_by(values) =>
            {
                true
            }
            None if plan.is_scope && values > gaps::most_events(plan) => true,
            None => plan.tuning.values_per_step.count(values > self.longest_list()),
        };
        self.listed.update(|listed| if are_too_many { listed } else { listed + values });
        !are_too_many
    }

    /// How many values the next list may have. Short ones are made even when the step has had its share, because leaving
    /// one [`Unlisted`] would cost more.
    fn longest_list(&self) -> usize {
        let most = self.router.plan.tuning.values_per_step.get();
        if self.listed.get() < most { most } else { most / SHORT_LISTS_PER_STEP }
    }

    /// Under negation a value affects rows outside its own group if it is NULL, or if the result is otherwise
    /// empty, since `NULL NOT IN` nothing is true. The result is not empty if the view always has another row
    /// that every subscription's filter treats alike.
    fn beyond_own_group(&self, view: &View, flips: &[&'a Delta]) -> Vec<&'a Delta> {
        let mut sometimes_absent = Set::from_iter(flips.iter().map(|delta| delta.rest.clone()));
        view.keep_sometimes_absent(&mut sometimes_absent, self.span);
        flips
            .iter()
            .copied()
            .filter(|it| it.value.has_null() || sometimes_absent.contains(&it.rest))
            .collect()
    }

    /// The cheaper of the first two ways. All the views have these flips, which are in order.
    fn by_name(
        &self,
        flips: &[&Delta],
        views: &[ViewKey],
        memos: &mut Map<SubscriptionId, Memo>,
        unlisted: &mut Unlisted,
    ) -> Vec<Need> {
        let (plan, select) = (self.router.plan, self.router.plan.select_of(views[0].0));
        let mut large = Vec::new();
        let mut needs = match plan.has_own_groups() {
            true => cheaper_of(
                self.own_cost(),
                |budget| self.by_value(select, flips, budget, None),
                |budget| self.by_own_group(views, budget),
            ),
            false => (self.by_value(select, flips, &mut Budget::unlimited(), Some(&mut large)))
                .expect("the budget is unlimited"),
        };
        for by in large {
            let Some(groups) = self.in_order else {
                let readers = self.router.all_readers(views).into_iter();
                let readers = readers.filter(|id| (self.params)(*id, by.0).is_some());
                readers.for_each(|id| unlisted.0.entry(id).or_default().push(by));
                continue;
            };
            let need = |group| Need { group, moved_by: Some(by), is_access_group: true, null_side: None };
            needs.extend(groups.iter().cloned().map(need));
        }
        if !needs.is_empty()
            && let Some(readers) = self.router.few_readers(views, &plan.tuning.readers_asked)
        {
            let (term, _) = plan.outer_term(select).expect("the values name rows");
            needs.retain(|Need { group, moved_by, .. }| {
                let Some((position, _)) = *moved_by else { return true };
                readers.iter().filter_map(|id| Some((id, self.reader(*id, position)?))).any(|(id, reader)| {
                    reader.at(position, memos.entry(*id).or_default()).flipped(term, &group.key) != Ok(false)
                })
            });
        }
        needs
    }

    /// The likely cost of reading one subscription's own groups, if it has one for each access path.
    fn own_cost(&self) -> usize {
        let paths = self.router.plan.outer().paths.iter();
        READER_COST + paths.map(|path| self.sizes.cost(path.index.arrangement)).sum::<usize>()
    }

    /// Follows the values that flipped from view to view, a level at a time, as far as the outer table's groups.
    /// If it is given `large`, the transactions that lead to too many values are put there instead.
    fn by_value(
        &self,
        select: SelectId,
        flips: &[&Delta],
        budget: &mut Budget,
        mut large: Option<&mut Vec<(Position, Xid)>>,
    ) -> Option<Vec<Need>> {
        let (Router { views, plan, .. }, mut needs) = (self.router, Vec::new());
        let (_, index) = plan.outer_term(select).expect("the values name rows");
        let is_lookup = self.router.within.is_none() && plan.has_own_rows.load(Relaxed);
        let cost = if is_lookup { 1 } else { self.sizes.cost(index.arrangement) };
        // In `project_id = $1 AND project_id IN (…)`, a value matters only if it is somebody's constant.
        let own = plan.constant_paths().find(|path| plan.path(*path).index == *index);
        let is_named = |group: &Group| own.is_none_or(|path| self.router.subscribers.has(path, &group.key));
        let mut deltas = flips.iter().copied().filter(|delta| !delta.value.has_null()).peekable();
        while let Some(&&Delta { position, xid, .. }) = deltas.peek() {
            let (mut select, mut values) = (select, Vec::new());
            while let Some(delta) = deltas.next_if(|delta| delta.position == position) {
                budget.spend(1)?;
                values.push(&delta.value);
            }
            // A transaction may change thousands of the rows behind one value.
            values.sort_unstable();
            values.dedup();
            while let Some(path) = plan.path_through(select) {
                values.sort_unstable();
                values.dedup();
                let next = values.iter().filter_map(|value| views.find(plan.family(path), value));
                if let Some(large) = large.as_mut().filter(|_| !self.may_list(next.clone())) {
                    large.push((position, xid));
                    values = Vec::new();
                    break;
                }
                let next = next.flat_map(|view| view.keys_during(Span::of(position)));
                (select, values) = (
                    plan.select_of(path),
                    next.map(|key| budget.spend(1).map(|()| key)).collect::<Option<_>>()?,
                );
            }
            for group in
                values.into_iter().map(|key| Group { arrangement: index.arrangement, key: key.clone() })
            {
                if is_named(&group) && !self.empty.is_empty_from(&group, position) {
                    budget.spend(cost + self.sizes.penalty(&group))?;
                    needs.push(Need {
                        group,
                        moved_by: Some((position, xid)),
                        is_access_group: false,
                        null_side: None,
                    });
                }
            }
        }
        Some(needs)
    }

    fn by_own_group(&self, views: &[ViewKey], budget: &mut Budget) -> Option<Vec<Need>> {
        let (plan, mut needs) = (self.router.plan, Vec::new());
        for id in self.router.readers(views, READER_COST, budget)? {
            let Some(params) = (self.params)(id, self.span.through) else { continue };
            for path in plan.paths_of(Plan::OUTER) {
                for key in constants(plan, path, params) {
                    budget.spend(1)?;
                    let group = Group { arrangement: plan.path(path).index.arrangement, key: key.clone() };
                    if !self.empty.is_empty_from(&group, self.span.after) {
                        budget.spend(self.sizes.cost(group.arrangement))?;
                        needs.push(Need { group, moved_by: None, is_access_group: true, null_side: None });
                    }
                }
            }
        }
        Some(needs)
    }

    fn by_subquery(
        &self,
        unnamed: &[Unnamed],
        memos: &mut Map<SubscriptionId, Memo>,
        failures: &mut Failures,
    ) -> Vec<Located> {
        let mut views_of = BTreeMap::<SubscriptionId, Vec<usize>>::new();
        for (number, (view, _)) in unnamed.iter().enumerate() {
            self.router
                .all_readers(std::slice::from_ref(view))
                .into_iter()
                .for_each(|id| views_of.entry(id).or_default().push(number));
        }
        // Subscriptions whose subqueries have the same constants read the same views, and have the same flips.
        let mut classes = Map::<_, Vec<SubscriptionId>>::default();
        for &id in views_of.keys() {
            let constants = (self.params)(id, self.span.through)
                .map(|params| self.router.plan.plan.subquery_constants(params));
            constants.into_iter().for_each(|constants| classes.entry(constants).or_default().push(id));
        }
        // A class waits behind all its views. One would not do, since the walk may have found it by a value that
        // is about to be forgotten.
        let mut needs = BTreeMap::<&[usize], Needs>::new();
        for class in classes.into_values() {
            let (views, mut transactions) = (&views_of[&class[0]], BTreeMap::<_, Vec<_>>::new());
            for ((path, _), deltas) in views.iter().map(|number| &unnamed[*number]) {
                for delta in deltas {
                    transactions
                        .entry((delta.position, delta.xid))
                        .or_default()
                        .push((self.router.plan.select_of(*path), &delta.value));
                }
            }
            let (needs, memo) = (needs.entry(views).or_default(), memos.entry(class[0]).or_default());
            if let Err(error) = transactions.iter().try_for_each(|(by, deltas)| {
                self.for_class(&class, *by, deltas, memo, needs, &mut failures.unlisted)
            }) {
                failures.of_filters.extend(class.iter().map(|id| (*id, error)));
            }
        }
        needs
            .into_iter()
            .map(|(views, needs)| Located {
                views: vec![views.iter().map(|number| unnamed[*number].0.clone()).collect()],
                needs: needs.all.into_iter().collect(),
            })
            .collect()
    }

    fn for_class(
        &self,
        class: &[SubscriptionId],
        (position, xid): (Position, Xid),
        deltas: &[(SelectId, &Key)],
        memo: &mut Memo,
        Needs { all: needs, listed }: &mut Needs,
        unlisted: &mut Unlisted,
    ) -> Result<(), EvalError> {
        let (plan, mut readers) = (
            self.router.plan,
            class.iter().filter_map(|id| Some((*id, self.reader(*id, position)?))).peekable(),
        );
        let Some((_, first)) = readers.peek() else { return Ok(()) };
        first.at(position, memo).check_single_values()?;
        let value_cost =
            plan.term_indexes().map(|index| self.sizes.cost(index.arrangement)).max().unwrap_or(1);
        let limit =
            if plan.has_own_groups() { class.len() * self.own_cost() / value_cost } else { usize::MAX };
        let is_in_order =
            |group: &Group| plan.only_index().is_some_and(|index| index.arrangement == group.arrangement);
        let mut need = |group: Group, is_access_group, null_side| {
            if !self.empty.is_empty_from(&group, position) {
                needs.insert(Need { group, moved_by: Some((position, xid)), is_access_group, null_side });
            }
        };
        let flips = Flips { plan, position, probe: first.at(position, memo), deltas };
        let is_avoided = |group: &Group| plan.has_own_groups() && self.sizes.is_refused(group);
        let among_all_rows = match or_perhaps(flips.moved(limit), None)? {
            Some(Moved { groups, null_sides })
                if (self.in_order.is_none() || groups.iter().all(is_in_order))
                    && !groups.iter().any(is_avoided) =>
            {
                groups.into_iter().for_each(|group| need(group, false, None));
                null_sides.into_iter().map(Some).collect()
            }
            _ => vec![None],
        };
        if among_all_rows.is_empty() {
            return Ok(());
        }
        let (bound, page) = match Operator::of(plan).takes_cuts() {
            true => (&plan.tuning.values_before_cut, None),
            false => (&plan.tuning.values_per_step, self.in_order),
        };
        for (id, reader) in readers {
            let most = page.map_or(bound.get().min(self.longest_list()), <[_]>::len);
            let probe = reader.at(position, memo);
            if probe.before().has_more_values_than(most)? || probe.has_more_values_than(most)? {
                bound.count(page.is_none());
                let Some(groups) = self.in_order else {
                    unlisted.0.entry(id).or_default().push((position, xid));
                    continue;
                };
                // These are all the groups that anybody can need.
                for &null_side in &among_all_rows {
                    groups.iter().for_each(|group| need(group.clone(), true, null_side));
                }
                break;
            }
            for &null_side in &among_all_rows {
                let (probe, listed) =
                    (reader.at(position, memo), listed.entry((position, null_side)).or_default());
                [probe.before(), probe].iter().try_for_each(|probe| {
                    probe.each_new_group(listed, |group| {
                        self.listed.update(|listed| listed + 1);
                        need(group, true, null_side)
                    })
                })?;
            }
        }
        Ok(())
    }

    fn reader(&self, id: SubscriptionId, position: Position) -> Option<Reader<'a>> {
        Some(Reader {
            views: self.router.views,
            plan: self.router.plan,
            params: (self.params)(id, position)?,
        })
    }
}
