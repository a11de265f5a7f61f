//! One key's values, with their history: the projects of team 7.

use std::collections::VecDeque;

use smallvec::SmallVec;
use sv_model::{Key, Position, Row, Xid};

use crate::family::{FamilyId, Support};
use crate::key_map::KeyMap;
use crate::set::Index;
use crate::versions::Versions;

slotmap::new_key_type! { pub struct ViewId; }

/// Estimates for the byte bounds, from `benches/subscriptions` in the serve crate.
const VIEW_BYTES: usize = 256;
const VALUE_BYTES: usize = 180;
pub(crate) const TOUCH_BYTES: usize = 160;

/// The rows behind one value, told apart only by what a filter still has to read.
pub(crate) type Supports = SmallVec<[(Option<Box<Row>>, Versions); 1]>;

pub(crate) struct View {
    pub family: FamilyId,
    pub key: Key,
    /// The log has been applied after this position, so this is where its rows must be read.
    pub began: Position,
    pub loaded: bool,
    /// Once it is loaded, it answers from here to the frontier.
    pub since: Position,
    pub values: KeyMap<Supports>,
    /// What changed after `since`, oldest first. It drives trimming, and tells a reader what it missed.
    pub touches: VecDeque<(Position, Xid, Key)>,
    pub bytes: usize,
}

impl View {
    pub fn new(family: FamilyId, key: Key, began: Position) -> View {
        let (values, touches) = Default::default();
        View { family, key, began, loaded: false, since: began, values, touches, bytes: VIEW_BYTES }
    }

    pub fn covers(&self, position: Position) -> bool {
        self.loaded && self.since <= position
    }

    /// The values that could name a group at `position` or later.
    pub fn keys_since(&self, position: Position) -> impl Iterator<Item = &Key> {
        self.values_since(position).filter(|value| !value.has_null())
    }

    pub fn values_since(&self, position: Position) -> impl Iterator<Item = &Key> {
        let present = move |supports: &Supports| supports.iter().any(|(_, v)| v.present_since(position));
        self.values.iter().filter(move |(_, supports)| present(supports)).map(|(value, _)| value)
    }

    /// Changes one support's versions, keeping the family's reverse index in step.
    pub fn update(
        &mut self,
        id: ViewId,
        holders: &mut Index<ViewId>,
        support: &Support,
        change: impl FnOnce(&mut Versions),
    ) {
        let supports = self.values.entry(support.value.clone()).or_insert_with(|| {
            holders.insert(&support.value, id);
            Supports::new()
        });
        let found = supports.iter().position(|(rest, _)| rest.as_deref() == support.rest.as_ref());
        let at = found.unwrap_or_else(|| {
            self.bytes += value_bytes(&support.value, support.rest.as_ref());
            supports.push((support.rest.clone().map(Box::new), Versions::default()));
            supports.len() - 1
        });
        change(&mut supports[at].1);
        if supports[at].1.is_empty() {
            self.trim_value(id, holders, &support.value, Position::default());
        }
    }

    /// Forgets the oldest touch, if it is at or before `through`.
    pub fn trim_one(&mut self, id: ViewId, holders: &mut Index<ViewId>, through: Position) -> bool {
        let Some((position, _, value)) = self.touches.pop_front_if(|(position, ..)| *position <= through)
        else {
            return false;
        };
        self.since = self.since.max(position);
        self.trim_value(id, holders, &value, position);
        if self.touches.is_empty() {
            self.touches = VecDeque::new();
        }
        true
    }

    fn trim_value(&mut self, id: ViewId, holders: &mut Index<ViewId>, value: &Key, position: Position) {
        let Some(supports) = self.values.get_mut(value) else { return };
        supports.retain(|(rest, versions)| {
            versions.trim(position);
            if versions.is_empty() {
                self.bytes -= value_bytes(value, rest.as_deref());
            }
            !versions.is_empty()
        });
        if supports.is_empty() {
            self.values.remove(value);
            holders.remove(value, id);
        }
    }
}

pub(crate) fn value_bytes(value: &Key, rest: Option<&Row>) -> usize {
    VALUE_BYTES + 2 * value.encoded().len() + rest.map_or(0, |row| size_of::<Row>() + row.encoded().len())
}
