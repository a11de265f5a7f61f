//! All the views of a node: following the log, loading, and compaction.

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::SlotMap;
use sv_model::{Change, Key, Position, Row, TableId, Xid};
use sv_query::{Params, Plan, SelectId};

use crate::family::{Family, FamilyId, FamilyName};
use crate::holds::Holds;
use crate::key_map::Entries;
use crate::view::{Supports, TOUCH_BYTES, View};
use crate::{Hold, Map, PathId, Reader, SharedPlan, Support, ViewId};

/// A transaction changed the support of a subquery's value. Whether the value flipped for a given
/// subscription is still to be seen.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Touch {
    pub position: Position,
    pub xid: Xid,
    pub select: SelectId,
    pub value: Key,
}

/// The same, before routing has found the plans that it concerns.
pub struct ViewChange {
    pub(crate) family: FamilyId,
    pub key: Key,
    pub value: Key,
}

#[derive(Default)]
pub struct Views {
    pub(crate) families: SlotMap<FamilyId, Family>,
    pub(crate) views: SlotMap<ViewId, View>,
    by_name: Map<FamilyName, FamilyId>,
    by_table: Map<TableId, Vec<FamilyId>>,
    pub(crate) holds: Holds,
    /// Every transaction up to here has been applied.
    pub(crate) upper: Position,
    /// No view has been trimmed beyond here.
    trimmed: Position,
    /// Views to trim, and through where, in log order.
    to_trim: VecDeque<(Position, ViewId)>,
    /// All views, in the order in which they are next asked whether anyone still reaches them.
    pub(crate) rota: VecDeque<ViewId>,
    /// Dropped views whose values have yet to leave their family's reverse index.
    abandoned: Vec<(FamilyId, ViewId, Entries<Supports>)>,
    pub(crate) value_bytes: usize,
    touches: usize,
}

impl Views {
    pub fn upper(&self) -> Position {
        self.upper
    }

    pub fn count(&self) -> usize {
        self.views.len()
    }

    pub fn bytes(&self) -> usize {
        self.value_bytes + self.history_bytes()
    }

    pub fn history_bytes(&self) -> usize {
        self.touches * TOUCH_BYTES
    }

    pub fn attach(&mut self, plan: Arc<Plan>) -> SharedPlan {
        let mut families = vec![Vec::new(); plan.selects.len()];
        for (select, subquery) in plan.selects.iter().enumerate().skip(1) {
            for path in (0..subquery.paths.len()).map(|path| PathId { select, path }) {
                let id = *self.by_name.entry(FamilyName::of(&plan, path)).or_insert_with(|| {
                    let plan = plan.clone();
                    let (views, holders) = Default::default();
                    let id = self.families.insert(Family { plan, path, users: 0, views, holders });
                    self.by_table.entry(subquery.table).or_default().push(id);
                    id
                });
                self.families[id].users += 1;
                families[select].push(id);
            }
        }
        SharedPlan { plan, families }
    }

    /// A family that nobody uses stops following the log at once, and is freed by the sweep.
    pub fn detach(&mut self, plan: &SharedPlan) {
        for &id in plan.families.iter().flatten() {
            let family = &mut self.families[id];
            family.users -= 1;
            if family.users == 0 {
                self.by_name.remove(&FamilyName::of(&family.plan, family.path));
                self.by_table.entry(family.select().table).or_default().retain(|other| *other != id);
                self.free_if_unused(id);
            }
        }
    }

    fn free_if_unused(&mut self, id: FamilyId) {
        if self.families[id].users == 0 && self.families[id].views.is_empty() {
            self.families.remove(id);
        }
    }

    /// Applies one change of the transaction after `upper`. Readers see it after [`Views::advance`].
    pub fn apply(&mut self, position: Position, xid: Xid, change: &Change, changed: &mut Vec<ViewChange>) {
        for &family_id in self.by_table.get(&change.table).into_iter().flatten() {
            let family = &mut self.families[family_id];
            for key in change.keys(&family.path().index.by) {
                let Some(&id) = family.views.get(&*key) else { continue };
                let key = &Key::from_encoded(&key);
                let view = &mut self.views[id];
                self.value_bytes -= view.bytes;
                for (support, delta) in family.deltas(key, change.old.as_ref(), change.new.as_ref()) {
                    view.update(id, &mut family.holders, &support, |versions| {
                        versions.append(position, delta)
                    });
                    view.touches.push_back((position, xid, support.value.clone()));
                    self.touches += 1;
                    self.to_trim.push_back((position, id));
                    changed.push(ViewChange { family: family_id, key: key.clone(), value: support.value });
                }
                self.value_bytes += view.bytes;
            }
        }
    }

    pub fn advance(&mut self, upper: Position) {
        self.upper = upper;
    }

    /// Forgets every view and hold, for a log that does not continue what was applied.
    pub fn restart(&mut self, upper: Position) {
        for id in std::mem::take(&mut self.rota) {
            self.abandon(id);
        }
        self.holds.revoke_taken_before(Position(u64::MAX));
        self.to_trim.clear();
        (self.trimmed, self.upper) = (Position::default(), upper);
    }

    /// Adds one of the rows that [`crate::Missing::Rows`] asked for.
    pub fn load(&mut self, id: ViewId, row: &Row) {
        let Some(view) = self.views.get_mut(id) else { return };
        let family = &mut self.families[view.family];
        if let Some(support) = family.support(&view.key, Some(row)) {
            self.value_bytes -= view.bytes;
            view.update(id, &mut family.holders, &support, |versions| versions.load());
            self.value_bytes += view.bytes;
        }
    }

    pub fn loaded(&mut self, id: ViewId) {
        if let Some(view) = self.views.get_mut(id) {
            view.loaded = true;
        }
    }

    /// What an earlier change did to a view, for [`Views::extend`].
    pub fn deltas(
        &self,
        id: ViewId,
        old: Option<&Row>,
        new: Option<&Row>,
    ) -> impl Iterator<Item = (Support, i32)> {
        let view = self.views.get(id).into_iter();
        view.flat_map(move |view| self.families[view.family].deltas(&view.key, old, new))
    }

    /// Extends a view backwards, given all its changes in `(after, through]`, oldest first. It does nothing
    /// if the view has been trimmed beyond `through` in the meantime.
    pub fn extend(
        &mut self,
        id: ViewId,
        (after, through): (Position, Position),
        deltas: Vec<(Position, Xid, Support, i32)>,
    ) {
        let Some(since) = self.views.get(id).map(|view| view.since).filter(|since| *since <= through) else {
            return;
        };
        // Compaction may have run out of fuel halfway through the transaction at `since`.
        while self.trim_one(id, since) {}
        let view = &mut self.views[id];
        let holders = &mut self.families[view.family].holders;
        self.value_bytes -= view.bytes;
        for (position, xid, support, delta) in deltas.into_iter().rev().filter(|delta| delta.0 <= since) {
            view.update(id, holders, &support, |versions| versions.prepend(position, delta));
            view.touches.push_front((position, xid, support.value));
            self.touches += 1;
        }
        view.since = since.min(after);
        self.value_bytes += view.bytes;
        if !view.touches.is_empty() {
            self.to_trim.push_back((self.upper, id));
        }
    }

    /// Drops a view that nobody reaches, or that failed to load. It costs the same at any size.
    pub fn abandon(&mut self, id: ViewId) {
        let Some(view) = self.views.remove(id) else { return };
        self.value_bytes -= view.bytes;
        self.touches -= view.touches.len();
        self.families[view.family].views.remove(&view.key);
        self.abandoned.push((view.family, id, view.values.into_entries()));
        self.free_if_unused(view.family);
    }

    pub fn hold(&mut self, position: Position) -> Hold {
        self.holds.take(position, self.upper)
    }

    pub fn release(&mut self, hold: Hold) {
        self.holds.release(hold);
    }

    pub fn oldest_hold(&self) -> Option<Position> {
        self.holds.oldest()
    }

    /// Cuts loose the oldest readers whose holds were taken before the frontier reached `frontier`.
    pub fn revoke_holds_taken_before(&mut self, frontier: Position) -> u64 {
        self.holds.revoke_taken_before(frontier)
    }

    /// For a subscription that is covered from the hold's position. `None` if the hold was revoked.
    pub fn held<'a>(&'a self, hold: Hold, plan: &'a SharedPlan, params: &'a Params) -> Option<Reader<'a>> {
        self.holds.in_force(hold).then_some(Reader { views: self, plan, params })
    }

    /// For a subscription that has been covered since `position` with no hold, as a live one is.
    /// `None` if compaction has overtaken it.
    pub fn recent<'a>(
        &'a self,
        position: Position,
        plan: &'a SharedPlan,
        params: &'a Params,
    ) -> Option<Reader<'a>> {
        (self.trimmed <= position).then_some(Reader { views: self, plan, params })
    }

    /// Trims history to `through` or the oldest hold, and frees abandoned views, in at most `fuel` steps.
    /// Returns whether there is more to do.
    pub fn compact(&mut self, through: Position, mut fuel: usize) -> bool {
        let through = through.min(self.upper).min(self.holds.oldest().unwrap_or(through));
        while let Some(&(position, id)) = self.to_trim.front().filter(|next| next.0 <= through && fuel > 0) {
            fuel -= 1;
            self.trimmed = self.trimmed.max(position);
            if !self.trim_one(id, position) {
                self.to_trim.pop_front();
            }
        }
        while let Some((family, id, values)) = self.abandoned.last_mut().filter(|_| fuel > 0) {
            fuel -= 1;
            match (values.next(), self.families.get_mut(*family)) {
                (Some((value, _)), Some(family)) => family.holders.remove(&value, *id),
                (Some(_), None) => {}
                (None, _) => drop(self.abandoned.pop()),
            }
        }
        fuel == 0
    }

    fn trim_one(&mut self, id: ViewId, through: Position) -> bool {
        let Some(view) = self.views.get_mut(id) else { return false };
        self.value_bytes -= view.bytes;
        let trimmed = view.trim_one(id, &mut self.families[view.family].holders, through);
        self.value_bytes += view.bytes;
        self.touches -= usize::from(trimmed);
        trimmed
    }

    pub(crate) fn view(&self, family: FamilyId, key: &Key) -> Option<&View> {
        self.families[family].views.get(key).map(|id| &self.views[*id])
    }
}
