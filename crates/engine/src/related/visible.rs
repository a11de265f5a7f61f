//! The groups of a [private](super::private) follower. They have only the rows that pass their relation's filter.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use slotmap::SlotMap;
use sv_model::{Group, Position, Row};

use crate::ids::{FamilyId, Map, Set, ViewId};
use crate::views::{PrivateView, Support, View};

/// Its ids mean nothing to the shared views. Each relation, known by its index, has views of its own.
#[derive(Default)]
pub struct Visible {
    views: SlotMap<ViewId, PrivateView>,
    ids: BTreeMap<(Group, u8), ViewId>,
    /// The rows that were kept because a filter fails on them. That is an error only if a lookup gets as far.
    /// Each has its copies in the views, and stays for as long as any of those does.
    failing: Map<Row, Vec<Weak<Row>>>,
    /// The views that have changed since the last trim.
    pub changed: Set<ViewId>,
    pub bytes: usize,
}

impl Visible {
    pub fn count(&self) -> usize {
        self.views.len()
    }

    pub fn id_of(&self, group: Group, index: u8) -> Option<ViewId> {
        self.ids.get(&(group, index)).copied()
    }

    pub fn get(&self, id: ViewId) -> &View {
        &self.views[id].view
    }

    /// They ascend, and come once for each of their relations.
    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.ids.keys().map(|(group, _)| group)
    }

    pub fn views_of(&self, group: &Group) -> impl Iterator<Item = (u8, ViewId)> {
        self.ids.range((group.clone(), 0)..=(group.clone(), u8::MAX)).map(|((_, index), id)| (*index, *id))
    }

    pub fn has_failing_rows(&self) -> bool {
        !self.failing.is_empty()
    }

    pub fn may_fail_on(&self, row: &Row) -> bool {
        self.has_failing_rows() && self.failing.contains_key(row)
    }

    pub fn begin(&mut self, name: (Group, u8), family: FamilyId, at: Position) {
        self.ids.entry(name).or_insert_with_key(|(group, _)| {
            let new = PrivateView::new(family, group.key.clone(), at);
            self.bytes += new.view.bytes;
            self.views.insert(new)
        });
    }

    /// Takes what the filter has made of a row at a position, which is `None` if it failed.
    pub fn set(&mut self, id: ViewId, support: Support, position: Position, passes: Option<bool>) {
        let own = &mut self.views[id];
        self.bytes -= own.view.bytes;
        let row = own.set(support, position, passes != Some(false));
        self.bytes += own.view.bytes;
        if let Some(row) = row.filter(|_| passes.is_none()) {
            let (copies, copy) = (self.failing.entry(Row::clone(&row)).or_default(), Arc::downgrade(&row));
            copies.retain(|other| other.strong_count() > 0 && !other.ptr_eq(&copy));
            copies.push(copy);
        }
        self.changed.extend((!own.view.deltas.is_empty()).then_some(id));
    }

    /// Forgets the rows that it had only before the position.
    pub fn trim(&mut self, position: Position) {
        for id in std::mem::take(&mut self.changed) {
            self.bytes -= self.get(id).bytes;
            self.views[id].trim(position);
            self.bytes += self.get(id).bytes;
        }
        self.failing.retain(|_, copies| copies.iter().any(|copy| copy.strong_count() > 0));
    }

    pub fn retain(&mut self, is_used: impl Fn(u8, ViewId) -> bool) {
        for (_, id) in self.ids.extract_if(.., |(_, index), id| !is_used(*index, *id)) {
            self.bytes -= self.views.remove(id).expect("it has an id").view.bytes;
        }
    }
}
