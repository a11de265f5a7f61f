//! From the changes to one view to the groups whose rows they may have moved.
//!
//! There are three ways to find the groups, and only the last visits subscriptions one by one:
//!
//! - **By value.** A project that enters a team's view names the group of its tasks. A team that enters a user's
//!   view leads to the team's view, and so to the groups of all its projects.
//! - **By own group.** If subscriptions have groups of their own, such as one assignee's tasks, those may be
//!   fewer than the values that flipped. Each row is then traced back to the positions at which it moved.
//! - **By subscription.** Sometimes a value does not name the rows that it affects: under `NOT IN` a NULL
//!   affects them all. Each reader of the view then works out what flipped for it.

use sv_model::{Group, Key, Position, Row, Xid};
use sv_query::{EvalError, Keys, Params, Plan, SelectId, Subqueries};

use crate::budget::{Budget, cheaper_of};
use crate::empty_groups::EmptyGroups;
use crate::ids::{Map, Set, SubscriptionId};
use crate::probe::Reader;
use crate::progress::Span;
use crate::reach::{ViewKey, constants};
use crate::routing::Router;
use crate::views::{Delta, View};

/// The cost of reading a subscription's own group, where reading a value's group costs 2. A value's group is
/// often empty, and an own group is not.
const OWN_GROUP_COST: usize = 16;
/// Up to this many readers are asked whether a value really flipped for them before its group is read. Asking
/// more would cost as much as the read that it might save.
const READERS_ASKED: usize = 16;

/// A group that must be read.
pub struct Need {
    pub group: Group,
    /// The transaction that may have moved its rows. If it is `None`, [`trace`] finds them for each row.
    pub moved_by: Option<(Position, Xid)>,
    /// Whether all the groups of the subscriptions' access paths are being read. Each row is then wanted only
    /// under the group that it is read from.
    pub is_access_group: bool,
}

pub struct Locator<'a> {
    pub router: Router<'a>,
    pub empty: &'a EmptyGroups,
    pub span: Span,
    /// A subscription's constants, unless it does not need the transaction at that position.
    pub params: &'a dyn Fn(SubscriptionId, Position) -> Option<&'a Params>,
    /// Set when going on inside a transaction that is larger than a page. Its rows must then be read in the
    /// order of the stream, or every page would have to read them all.
    pub in_order: bool,
    /// Subscriptions whose filters failed.
    pub failed: Vec<(SubscriptionId, EvalError)>,
}

impl<'a> Locator<'a> {
    /// The groups that hold every row that the view's changes in the span moved, and perhaps more.
    pub fn locate(&mut self, changed: &ViewKey) -> Vec<Need> {
        let Router { views, plan, .. } = self.router;
        let Some(view) = views.find(plan.family(changed.0), &changed.1) else { return Vec::new() };
        let select = plan.select_of(changed.0);
        let (names_rows, exceptions) = match plan.outer_term(select) {
            Some((_, index)) if self.in_order && plan.only_index() != Some(index) => (false, None),
            Some((term, _)) if plan.term(term).positive => (true, Some(Vec::new())),
            Some((term, index)) if term == select && index.by.0.len() == 1 => {
                (true, Some(self.beyond_own_group(view)))
            }
            _ => (false, None),
        };
        let mut needs = match names_rows {
            false => Vec::new(),
            true if !plan.has_own_groups() => {
                self.by_value(changed, view, &mut Budget::unlimited()).expect("unlimited")
            }
            true => cheaper_of(
                OWN_GROUP_COST,
                |it| self.by_value(changed, view, it),
                |it| self.by_own_group(changed, it),
            ),
        };
        let exceptions = exceptions.unwrap_or_else(|| view.deltas_in(self.span).collect());
        if !exceptions.is_empty() {
            needs.extend(self.by_subscription(changed, &exceptions));
        }
        needs
    }

    /// Under negation a value affects rows outside its own group if it is NULL, or if the result is otherwise
    /// empty, since `NULL NOT IN` nothing is true. The result is not empty if the view always has another row
    /// that every subscription's filter treats alike.
    fn beyond_own_group(&self, view: &'a View) -> Vec<&'a Delta> {
        let mut always_has = Map::<Option<&Row>, bool>::default();
        let matters = |delta: &&Delta| {
            view.flips(&delta.value, Span::of(delta.position)).any(|(_, rest)| {
                delta.value.has_null()
                    || !*always_has.entry(rest).or_insert_with(|| view.always_has(rest, self.span))
            })
        };
        view.deltas_in(self.span).filter(matters).collect()
    }

    fn by_value(&self, changed: &ViewKey, view: &View, budget: &mut Budget) -> Option<Vec<Need>> {
        let (select, mut needs) = (self.router.plan.select_of(changed.0), Vec::new());
        for delta in view.deltas_in(self.span) {
            budget.spend(1)?;
            if !delta.value.has_null() && view.flips(&delta.value, Span::of(delta.position)).next().is_some()
            {
                self.spread(select, &delta.value, delta, budget, &mut needs)?;
            }
        }
        let (term, _) = self.router.plan.outer_term(select).expect("the values name rows");
        if !needs.is_empty()
            && let Some(readers) = self.router.readers(changed, 1, &mut Budget::new(READERS_ASKED))
        {
            needs.retain(|Need { group, moved_by, .. }| {
                let (position, _) = moved_by.expect("a value's transaction is known");
                let mut readers = readers.iter().filter_map(|id| self.reader(*id, position));
                readers.any(|reader| reader.flipped(term, &group.key, position) != Ok(false))
            });
        }
        Some(needs)
    }

    /// Follows a value of `select` from view to view, as far as the groups of the outer table.
    fn spread(
        &self,
        select: SelectId,
        value: &Key,
        delta: &Delta,
        budget: &mut Budget,
        needs: &mut Vec<Need>,
    ) -> Option<()> {
        let Router { views, plan, .. } = self.router;
        if let Some(path) = plan.path_through(select) {
            let next = views.find(plan.family(path), value).into_iter();
            return next.flat_map(|view| view.keys_during(Span::of(delta.position))).try_for_each(|key| {
                budget.spend(1)?;
                self.spread(plan.select_of(path), key, delta, budget, needs)
            });
        }
        let index = plan.term(select).index.as_ref().expect("the values name rows");
        let group = Group { arrangement: index.arrangement, key: value.clone() };
        if !self.empty.is_empty_from(&group, delta.position) {
            budget.spend(1)?;
            needs.push(Need { group, moved_by: Some((delta.position, delta.xid)), is_access_group: false });
        }
        Some(())
    }

    fn by_own_group(&self, changed: &ViewKey, budget: &mut Budget) -> Option<Vec<Need>> {
        let (plan, mut needs) = (self.router.plan, Vec::new());
        for id in self.router.readers(changed, OWN_GROUP_COST / 2, budget)? {
            let Some(params) = (self.params)(id, self.span.through) else { continue };
            for path in plan.paths_of(Plan::OUTER) {
                for key in constants(plan, path, params) {
                    budget.spend(OWN_GROUP_COST / 2)?;
                    let group = Group { arrangement: plan.path(path).index.arrangement, key: key.clone() };
                    if !self.empty.is_empty_from(&group, self.span.after) {
                        needs.push(Need { group, moved_by: None, is_access_group: true });
                    }
                }
            }
        }
        Some(needs)
    }

    fn by_subscription(&mut self, changed: &ViewKey, deltas: &[&Delta]) -> Vec<Need> {
        let (select, readers) = (self.router.plan.select_of(changed.0), self.router.all_readers(changed));
        let mut needs = Vec::new();
        for deltas in deltas.chunk_by(|a, b| a.position == b.position) {
            let Delta { position, xid, .. } = *deltas[0];
            let mut groups = Set::default();
            for &id in &readers {
                let Some(reader) = self.reader(id, position) else { continue };
                let flips = Flips { reader, position, select, deltas };
                if let Err(error) =
                    flips.each_group(self.in_order, |group, access| _ = groups.insert((group, access)))
                {
                    self.failed.push((id, error));
                }
            }
            groups.retain(|(group, _)| !self.empty.is_empty_from(group, position));
            let need =
                |(group, is_access_group)| Need { group, moved_by: Some((position, xid)), is_access_group };
            needs.extend(groups.into_iter().map(need));
        }
        needs
    }

    fn reader(&self, id: SubscriptionId, position: Position) -> Option<Reader<'a>> {
        Some(Reader {
            views: self.router.views,
            plan: self.router.plan,
            params: (self.params)(id, position)?,
        })
    }
}

/// The transactions in the span at which a change to the view may have moved the row.
pub fn trace(router: Router<'_>, (path, key): &ViewKey, row: &Row, span: Span) -> Vec<(Position, Xid)> {
    /// The values of `select` that lead to the row.
    fn values(router: Router<'_>, select: SelectId, row: &Row) -> Vec<Key> {
        let Some(path) = router.plan.path_through(select) else {
            return router.plan.term(select).index.iter().map(|index| index.by.key(row)).collect();
        };
        let outer = values(router, router.plan.select_of(path), row);
        outer.iter().flat_map(|value| router.holders(path, value)).map(|(_, view)| view.key.clone()).collect()
    }
    let Some(view) = router.views.find(router.plan.family(*path), key) else { return Vec::new() };
    let values = values(router, router.plan.select_of(*path), row);
    let flips = values.iter().flat_map(|value| view.flips(value, span));
    let transaction = |position| view.deltas_in(Span::of(position)).next().map(|delta| (position, delta.xid));
    flips.map(|(position, _)| transaction(position).expect("every flip has a delta")).collect()
}

/// What one transaction's deltas to one view changed for one subscription.
struct Flips<'a> {
    reader: Reader<'a>,
    position: Position,
    /// The subquery that reads the view.
    select: SelectId,
    deltas: &'a [&'a Delta],
}

impl Flips<'_> {
    /// Visits the groups of the rows that may have moved, and says of each whether it is an access group.
    fn each_group(&self, in_order: bool, mut visit: impl FnMut(Group, bool)) -> Result<(), EvalError> {
        let Reader { plan, params, .. } = self.reader;
        let own = |keys| if let Keys::Constant(own) = keys { params.keys(own).len() } else { 0 };
        let own_groups: usize = plan.outer().paths.iter().map(|path| own(path.keys)).sum();
        let limit = if plan.has_own_groups() { own_groups * OWN_GROUP_COST / 2 } else { usize::MAX };
        for child in plan.children(Plan::OUTER) {
            match (self.of(child, limit)?, &plan.term(child).index) {
                (Some(values), _) if values.is_empty() => {}
                (Some(values), Some(index)) if !in_order || plan.only_index() == Some(index) => {
                    values
                        .into_iter()
                        .for_each(|key| visit(Group { arrangement: index.arrangement, key }, false));
                }
                _ => {
                    self.reader.at(self.position.before()).each_group(|group| visit(group, true))?;
                    return self.reader.at(self.position).each_group(|group| visit(group, true));
                }
            }
        }
        Ok(())
    }

    /// The left sides for which the term of `select` may have changed. `None` means any at all, or more than
    /// `limit`.
    fn of(&self, select: SelectId, limit: usize) -> Result<Option<Vec<Key>>, EvalError> {
        let Some(mut suspects) = self.suspects(select, limit)? else { return Ok(None) };
        suspects.sort_unstable();
        suspects.dedup();
        let mut flips = Vec::new();
        for value in suspects {
            if self.reader.flipped(select, &value, self.position)? {
                flips.push(value);
            }
        }
        if self.reader.plan.term(select).positive {
            flips.retain(|value| !value.has_null());
        } else if !flips.is_empty() {
            // Where unknown differs from false, a value matters beyond its own group: if it is NULL, if it
            // is the only one, or if it has several columns, since `(1, NULL)` is unknown against `(1, 5)`.
            let has_several_columns = self.reader.plan.plan.selects[select].output.0.len() > 1;
            let has_any = |at| self.reader.at(at).any(select, &mut |_| true);
            if has_several_columns
                || flips.iter().any(Key::has_null)
                || has_any(self.position.before())? != has_any(self.position)?
            {
                return Ok(None);
            }
        }
        Ok(Some(flips))
    }

    /// The values that may have flipped: those of the deltas, and those behind a flip further in.
    fn suspects(&self, select: SelectId, limit: usize) -> Result<Option<Vec<Key>>, EvalError> {
        let (plan, earlier) = (self.reader.plan, self.reader.at(self.position.before()));
        let own = self.deltas.iter().filter(|_| select == self.select).take(limit.saturating_add(1));
        let mut suspects: Vec<Key> = own.map(|delta| delta.value.clone()).collect();
        for child in plan.children(select) {
            match (self.of(child, usize::MAX)?, plan.path_through(child)) {
                (Some(keys), _) if keys.is_empty() => {}
                (Some(keys), Some(path)) => {
                    for key in &keys {
                        let values = earlier.view(path, key)?.values_during(Span::of(self.position));
                        suspects.extend(values.take(limit.saturating_add(1)).cloned());
                    }
                }
                _ => {
                    for probe in [earlier, self.reader.at(self.position)] {
                        probe.any(select, &mut |value| {
                            suspects.push(value.clone());
                            suspects.len() > limit
                        })?;
                    }
                }
            }
        }
        Ok((suspects.len() <= limit).then_some(suspects))
    }
}
