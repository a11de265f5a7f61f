//! The shared, multi-version views from which every subquery is answered.
//!
//! No subquery's result is stored. The engine stores a [`View`] for each *key* that some subquery reaches, in
//! a family that all plans and subscriptions share, and answers by following references between them:
//!
//! ```text
//! projects(user 7) = ⋃ projects_of_team[t]  for t in teams_of_user[7]
//! ```
//!
//! A view follows the log from the moment that it is first wanted. Its rows are loaded from the store, and its
//! history can be extended backwards from the store too. History is trimmed once it is a lease old.

mod family;
mod holders;
mod lifetimes;
mod long_rows;
mod private;
mod supports;
mod versions;
mod view;

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Group, Key, KeySpec, KeyedBatch, Position, Row, Slot, TableId, Transaction, Xid, planted};
use sv_query::{Plan, SelectId, TimeRange};

use self::family::{Family, FamilyName};
pub use self::long_rows::LongRows;
pub use self::private::PrivateView;
pub use self::supports::Supports;
use self::view::{DELTA_BYTES, value_bytes};
pub use self::view::{Delta, Hold, Support, View};
use crate::budget::Budget;
use crate::ids::{FamilyId, Map, ViewId};
use crate::index::Index;
use crate::key_map::Entries;
use crate::meter::{Charge, Meter};
use crate::plan::SharedPlan;
use crate::progress::Span;
use crate::tuning::Tuning;
use crate::usage::{Part, Usage};

/// A change that was read from the store's history, as it affects one view.
pub struct EarlierChange {
    pub position: Position,
    pub xid: Xid,
    pub support: Support,
    pub difference: i32,
}

/// The frontier as it was at a tick about a lease ago. History up to there may be trimmed, and holds that
/// were taken before that tick have expired.
#[derive(Clone, Copy, Default)]
pub struct Horizon {
    pub position: Position,
    pub tick: u64,
}

/// A dropped view whose values have yet to leave their family's reverse index.
struct Dropped {
    family: FamilyId,
    id: ViewId,
    values: Entries<Supports>,
    bytes: usize,
}

#[derive(Default)]
pub struct Views {
    families: SlotMap<FamilyId, Family>,
    views: SlotMap<ViewId, View>,
    by_name: Map<FamilyName, FamilyId>,
    by_table: Map<TableId, Vec<FamilyId>>,
    /// Every transaction up to here has been applied.
    frontier: Position,
    /// Views to trim when the horizon passes a position, in log order.
    to_trim: VecDeque<(Position, ViewId)>,
    /// All views, in the order in which they are next checked for being in use.
    to_check: VecDeque<ViewId>,
    dropped: Vec<Dropped>,
    dropped_bytes: usize,
    value_bytes: usize,
    deltas: usize,
    /// Counts the [`PrivateView`]s.
    pub private: Meter,
    /// Counts the orders in which followers keep shared groups of related rows.
    pub orders: Meter,
    /// The same for private groups, whose followers cannot drop shared orders to make room.
    pub private_orders: Meter,
    /// Counts what all followers keep about their related rows, and could do without.
    pub shortcuts: Meter,
    pub long_rows: LongRows,
    pub tuning: Arc<Tuning>,
    /// What the node's other engines take of the limits.
    pub others: Usage,
}

impl Views {
    pub fn new(tuning: Arc<Tuning>) -> Views {
        Views { tuning, ..Views::default() }
    }

    pub fn frontier(&self) -> Position {
        self.frontier
    }

    pub fn count(&self) -> usize {
        self.views.len()
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes + self.history_bytes()
    }

    /// The most that [`Views::bytes`] may be for more to be loaded.
    pub fn room(&self) -> usize {
        self.others.leaves(Part::Views, self.tuning.limits.view_bytes)
    }

    /// It is `None` if there is no room.
    pub fn charge_for_shortcut(&self, bytes: usize) -> Option<Charge> {
        let has_room = self.shortcuts.bytes() + bytes
            <= self.others.leaves(Part::Shortcuts, self.tuning.limits.shortcut_bytes());
        has_room.then(|| self.shortcuts.charge(bytes))
    }

    pub fn dropped_bytes(&self) -> usize {
        self.dropped_bytes
    }

    pub fn history_bytes(&self) -> usize {
        self.deltas * DELTA_BYTES
    }

    pub fn get(&self, id: ViewId) -> Option<&View> {
        self.views.get(id)
    }

    pub fn id_of(&self, family: FamilyId, key: &Key) -> Option<ViewId> {
        self.families[family].views.get(key).copied()
    }

    pub fn find(&self, family: FamilyId, key: &Key) -> Option<&View> {
        self.id_of(family, key).map(|id| &self.views[id])
    }

    /// From a value to the family's views that had it at any retained position. Some may have been dropped.
    pub fn holders(&self, family: FamilyId) -> &Index<ViewId> {
        &self.families[family].holders.by_value
    }

    /// The values that have a row with one of these times in a column that their subquery compares with `now()`.
    pub fn between(
        &self,
        family: FamilyId,
        slot: Slot,
        times: &TimeRange,
    ) -> impl Iterator<Item = (&View, &Key)> {
        self.families[family]
            .holders
            .between(slot, times)
            .filter_map(|(id, value)| Some((self.get(id)?, value)))
    }

    pub fn is_clock(&self, view: &View) -> bool {
        self.families[view.family].select().is_clock()
    }

    /// The size of a view if it has a group of related rows, and zero if it is a subquery's.
    pub fn related_bytes(&self, id: ViewId) -> usize {
        let view = self.get(id).filter(|view| self.families[view.family].select().term.is_none());
        view.map_or(0, |view| view.bytes)
    }

    pub fn table_of(&self, view: &View) -> TableId {
        self.families[view.family].select().table
    }

    pub fn group_of(&self, view: &View) -> Group {
        self.families[view.family].group(&view.key)
    }

    /// Finds or makes the families that the plan's subqueries and relations need.
    pub fn attach(&mut self, plan: Arc<Plan>) -> SharedPlan {
        let tuning = self.tuning.clone();
        let mut shared =
            SharedPlan::new(plan.clone(), tuning, |select, place| self.use_family(&plan, select, place));
        for plan in plan.relations.iter().map(|relation| &relation.plan) {
            let mut of_select = |select: SelectId| {
                (0..plan.selects[select].paths.len())
                    .map(|place| self.use_family(plan, select, place))
                    .collect()
            };
            shared.related_families.push((0..plan.selects.len()).map(&mut of_select).collect());
        }
        shared
    }

    fn use_family(&mut self, plan: &Arc<Plan>, select: SelectId, place: usize) -> FamilyId {
        let id = *self.by_name.entry(FamilyName::of(plan, select, place)).or_insert_with(|| {
            let id = self.families.insert(Family::new(plan.clone(), select, place));
            self.by_table.entry(plan.selects[select].table).or_default().push(id);
            id
        });
        self.families[id].users += 1;
        id
    }

    /// A family that no plan uses stops following the log at once, and is freed with its last view.
    pub fn detach(&mut self, plan: &SharedPlan) {
        let related = plan.related_families.iter().flatten().flatten().copied();
        for id in plan.subquery_paths().map(|path| plan.family(path)).chain(related) {
            let family = &mut self.families[id];
            family.users -= 1;
            if family.users == 0 {
                self.by_name.remove(&family.name());
                self.by_table.entry(family.select().table).or_default().retain(|other| *other != id);
                self.free_if_unused(id);
            }
        }
    }

    /// Makes a [family of a plan's own rows](Family::of_rows), which no other plan shares.
    pub fn attach_rows(&mut self, plan: &Arc<Plan>, by: &KeySpec) -> FamilyId {
        let id = self.families.insert(Family::of_rows(plan, by));
        self.by_table.entry(plan.table.id).or_default().push(id);
        id
    }

    /// Drops such a family with all its views.
    pub fn drop_family(&mut self, id: FamilyId) {
        self.by_table.values_mut().for_each(|families| families.retain(|other| *other != id));
        Vec::from_iter(self.families[id].views.values().copied())
            .into_iter()
            .for_each(|it| self.drop_view(it));
        self.families.remove(id);
    }

    fn free_if_unused(&mut self, id: FamilyId) {
        if self.families[id].users == 0 && self.families[id].views.is_empty() {
            self.families.remove(id);
        }
    }

    /// Applies the next batch of the log, and returns the views that it changed.
    pub fn apply(&mut self, batch: &KeyedBatch) -> Vec<ViewId> {
        let mut changed = Vec::new();
        for table in batch.tables() {
            for &family in self.by_table.get(&table).into_iter().flatten() {
                let family = &mut self.families[family];
                let has_view = |key: &[u8]| family.views.contains_key(key);
                for number in batch.changes_with(table, &family.path().index.by, has_view) {
                    let (&Transaction { position, xid, .. }, change) = batch.change(number);
                    // A row can be in thousands of views, so it is read once for all of them.
                    let read = |row: &Row| Some((family.support_of(row)?, family.path().index.by.keys(row)));
                    let sides = [&change.old, &change.new].map(|row| read(row.as_ref()?));
                    for key in change.keys(&family.path().index.by) {
                        let Some(&id) = family.views.get(&key) else { continue };
                        let view = &mut self.views[id];
                        self.value_bytes -= view.bytes;
                        let supports = sides.each_ref().map(|side| {
                            let (support, keys) = side.as_ref()?;
                            keys.binary_search(&key).is_ok().then(|| support.clone())
                        });
                        for (support, difference) in family::differences(supports) {
                            let rest = view.rest_of(&support);
                            view.values.split_at(&self.tuning.values_per_part);
                            view.update(id, &mut family.holders, (&support.value, &rest), |it| {
                                it.append(Position(position.0 + u64::from(planted!("move-late"))), difference)
                            });
                            view.deltas.push_back(Delta::new(position, xid, support.value, rest));
                            self.deltas += 1;
                            changed.push(id);
                        }
                        self.value_bytes += view.bytes;
                    }
                }
            }
        }
        changed.sort_unstable();
        changed.dedup();
        self.to_trim.extend(changed.iter().map(|id| (batch.to.position, *id)));
        self.frontier = batch.to.frontier();
        changed
    }

    /// Forgets every view, for a log that does not continue what was applied.
    pub fn restart(&mut self, frontier: Position) {
        for id in std::mem::take(&mut self.to_check) {
            self.drop_view(id);
        }
        self.to_trim.clear();
        self.frontier = frontier;
    }

    /// Returns the view of a key, which begins to follow the log now if it is new. The log must be between
    /// two transactions, or the view would miss the first parts of one.
    pub fn begin(&mut self, family: FamilyId, key: Key) -> ViewId {
        *self.families[family].views.entry(key).or_insert_with_key(|key| {
            let view = View::new(family, key.clone(), self.frontier);
            self.value_bytes += view.bytes;
            let id = self.views.insert(view);
            self.to_check.push_back(id);
            id
        })
    }

    /// Adds one of the rows that the view's group had when the view began.
    pub fn load(&mut self, id: ViewId, row: &Row) {
        let Some(view) = self.views.get_mut(id) else { return };
        assert!(!view.is_loaded, "a view is loaded once");
        let (family, bytes_before) = (&mut self.families[view.family], self.value_bytes);
        if let Some(support) = family.support(&view.key, Some(row)) {
            self.value_bytes -= view.bytes;
            let rest = support.rest.map(Arc::new);
            view.values.split_at(&self.tuning.values_per_part);
            view.update(id, &mut family.holders, (&support.value, &rest), |versions| versions.load());
            self.value_bytes += view.bytes;
        }
        self.make_up_for_growth(bytes_before);
    }

    pub fn finish_loading(&mut self, id: ViewId) {
        if let Some(view) = self.views.get_mut(id) {
            view.is_loaded = true;
        }
    }

    /// What a change from the store's history did to a view.
    pub fn differences(
        &self,
        id: ViewId,
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> impl Iterator<Item = (Support, i32)> {
        let view = self.views.get(id).into_iter();
        view.flat_map(move |view| self.differences_to(view, (old, new)))
    }

    /// The same for a view that may be private.
    pub fn differences_to(
        &self,
        view: &View,
        (old, new): (Option<&Row>, Option<&Row>),
    ) -> impl Iterator<Item = (Support, i32)> + use<> {
        self.families[view.family].differences(&view.key, old, new)
    }

    /// Extends a view's history backwards, given all its changes in the span, oldest first. It does nothing if
    /// the view has meanwhile been trimmed beyond the span, or extended past it.
    pub fn extend(&mut self, id: ViewId, span: Span, changes: Vec<EarlierChange>) {
        let since = self.views.get(id).map(|view| view.since);
        let Some(since) = since.filter(|since| span.contains(*since)) else { return };
        // Trimming may have stopped halfway through the transaction at `since`.
        while self.trim_one(id, since) {}
        let (view, bytes_before) = (&mut self.views[id], self.value_bytes);
        let holders = &mut self.families[view.family].holders;
        self.value_bytes -= view.bytes;
        for change in changes.into_iter().rev().filter(|change| change.position <= since) {
            let EarlierChange { position, xid, support, difference } = change;
            let rest = view.rest_of(&support);
            view.update(id, holders, (&support.value, &rest), |versions| {
                versions.prepend(position, difference)
            });
            view.deltas.push_front(Delta::new(position, xid, support.value, rest));
            self.deltas += 1;
        }
        view.since = span.after;
        self.value_bytes += view.bytes;
        if !view.deltas.is_empty() {
            self.to_trim.push_back((self.frontier, id));
        }
        self.make_up_for_growth(bytes_before);
    }

    /// Keeps one view's history for a reader. Other views go on being trimmed.
    pub fn hold(&mut self, id: ViewId, hold: Hold) {
        if let Some(view) = self.views.get_mut(id) {
            view.hold(hold);
        }
    }

    /// Drops a view that nobody reaches, or that failed to load. It costs the same at any size.
    pub fn drop_view(&mut self, id: ViewId) {
        let Some(view) = self.views.remove(id) else { return };
        self.value_bytes -= view.bytes;
        self.deltas -= view.deltas.len();
        self.families[view.family].views.remove(&view.key);
        self.dropped_bytes += view.bytes;
        self.dropped.push(Dropped {
            family: view.family,
            id,
            values: view.values.into_entries(),
            bytes: view.bytes,
        });
        self.free_if_unused(view.family);
    }

    /// Checks the next `count` views, and drops those that are not in use. Counting references instead would
    /// make the cost of unsubscribing depend on the size of the subscription's views.
    pub fn drop_unused(&mut self, count: usize, is_used: impl Fn(&Views, &View) -> bool) {
        for _ in 0..count.min(self.to_check.len()) {
            let Some(id) = self.to_check.pop_front() else { break };
            match self.views.get(id) {
                Some(view) if is_used(self, view) => self.to_check.push_back(id),
                _ => self.drop_view(id),
            }
        }
    }

    /// Trims history that is behind the horizon and not held, and frees dropped views. It is called at each tick.
    pub fn compact(&mut self, horizon: Horizon, budget: &mut Budget) {
        self.long_rows.tick();
        let mut held = Vec::new();
        while let Some(&(position, id)) = self.to_trim.front().filter(|next| next.0 <= horizon.position)
            && budget.spend(1).is_some()
        {
            let hold = self.views.get_mut(id).and_then(|view| view.expire_holds(horizon.tick));
            let hold = hold.filter(|hold| *hold < position && !planted!("compaction-past-a-hold"));
            if !self.trim_one(id, hold.unwrap_or(position)) {
                self.to_trim.pop_front();
                held.extend(hold.map(|_| id));
            }
        }
        held.sort_unstable();
        held.dedup();
        self.to_trim.extend(held.into_iter().map(|id| (self.frontier, id)));
        while !self.dropped.is_empty() && budget.spend(1).is_some() {
            self.free_one();
        }
    }

    /// Frees one value of a dropped view, or else the view.
    fn free_one(&mut self) {
        let Some(Dropped { family, id, values, bytes }) = self.dropped.last_mut() else { return };
        let Some((value, supports)) = values.next() else {
            self.dropped_bytes -= *bytes;
            return drop(self.dropped.pop());
        };
        let freed: usize = supports.iter().map(|(rest, _)| value_bytes(&value, rest.as_deref())).sum();
        (*bytes, self.dropped_bytes) = (*bytes - freed, self.dropped_bytes - freed);
        if let Some(Family { holders, .. }) = self.families.get_mut(*family) {
            holders.by_value.remove(&value, *id);
            supports.iter().for_each(|(rest, _)| holders.count(*id, (&value, rest), -1));
        }
    }

    /// Frees as much of the dropped views as the others have grown, so that no rate of loading makes them pile up.
    fn make_up_for_growth(&mut self, bytes_before: usize) {
        let left = self.dropped_bytes.saturating_sub(self.value_bytes.saturating_sub(bytes_before));
        while self.dropped_bytes > left {
            self.free_one();
        }
    }

    fn trim_one(&mut self, id: ViewId, through: Position) -> bool {
        let Some(view) = self.views.get_mut(id) else { return false };
        self.value_bytes -= view.bytes;
        let trimmed = view.trim_one(id, &mut self.families[view.family].holders, through);
        self.value_bytes += view.bytes;
        self.deltas -= usize::from(trimmed);
        trimmed
    }
}
