//! One key's values, with their history: the projects of team 7.

use std::collections::VecDeque;

use smallvec::SmallVec;
use sv_model::{Key, Position, Row, Xid};

use super::versions::Versions;
use crate::ids::{FamilyId, ViewId};
use crate::index::Index;
use crate::key_map::KeyMap;
use crate::progress::Span;

/// Estimates for the bounds in bytes, from `benches/subscriptions` in the serve crate.
const VIEW_BYTES: usize = 256;
const VALUE_BYTES: usize = 180;
pub const DELTA_BYTES: usize = 160;

/// What a view keeps of one row of the subquery's table.
#[derive(Clone, Debug, PartialEq)]
pub struct Support {
    /// The value that the row contributes to the subquery's result.
    pub value: Key,
    /// The columns that the filter still has to read, if part of it differs between subscriptions. They are
    /// tested when the view is probed, which lets subscriptions with different constants share the view.
    pub rest: Option<Row>,
}

impl Support {
    /// The memory that a view needs to remember one change to it.
    pub fn bytes(&self) -> usize {
        DELTA_BYTES + value_bytes(&self.value, self.rest.as_ref())
    }
}

/// The rows behind one value. Rows with the same `rest` are counted together.
pub type Supports = SmallVec<[(Option<Box<Row>>, Versions); 1]>;

/// A transaction added or removed a row behind a value. The value itself may not have flipped.
#[derive(Clone)]
pub struct Delta {
    pub position: Position,
    pub xid: Xid,
    pub value: Key,
}

/// A reader's claim on the versions after a position. It is never released: it expires a lease after the
/// tick in which it was last taken.
#[derive(Clone, Copy)]
pub struct Hold {
    pub position: Position,
    pub tick: u64,
}

pub struct View {
    pub family: FamilyId,
    pub key: Key,
    /// The view has followed the log since this position, so its rows must be loaded as they were then.
    pub began: Position,
    pub is_loaded: bool,
    /// Once it is loaded, it answers for every position from here to the frontier.
    pub since: Position,
    pub values: KeyMap<Supports>,
    /// Everything that changed after `since`, oldest first.
    pub deltas: VecDeque<Delta>,
    /// Both positions and ticks ascend, so the first that has not expired is the oldest in force.
    holds: Vec<Hold>,
    pub bytes: usize,
}

impl View {
    pub fn new(family: FamilyId, key: Key, began: Position) -> View {
        let (values, deltas, holds) = Default::default();
        View { family, key, began, is_loaded: false, since: began, values, deltas, holds, bytes: VIEW_BYTES }
    }

    pub fn is_hydrated_at(&self, position: Position) -> bool {
        self.is_loaded && self.since <= position
    }

    /// The values that are present at some position from `span.after` to `span.through`, and perhaps more.
    pub fn values_during(&self, span: Span) -> impl Iterator<Item = &Key> {
        let is_present = move |supports: &Supports| supports.iter().any(|(_, it)| it.present_during(span));
        self.values.iter().filter(move |(_, supports)| is_present(supports)).map(|(value, _)| value)
    }

    /// Those of [`View::values_during`] that can name a group.
    pub fn keys_during(&self, span: Span) -> impl Iterator<Item = &Key> {
        self.values_during(span).filter(|value| !value.has_null())
    }

    pub fn deltas_in(&self, span: Span) -> impl Iterator<Item = &Delta> {
        let first = self.deltas.partition_point(|delta| delta.position <= span.after);
        self.deltas.range(first..).take_while(move |delta| delta.position <= span.through)
    }

    pub fn changed_in(&self, span: Span) -> bool {
        self.deltas_in(span).next().is_some()
    }

    /// The positions at which the value gained its first row of some kind, or lost its last, each with the
    /// `rest` of those rows. No subscription can see the value enter or leave this view at any other.
    pub fn flips(&self, value: &Key, span: Span) -> impl Iterator<Item = (Position, Option<&Row>)> + use<'_> {
        let supports = self.values.get(value.encoded()).into_iter().flatten();
        supports.flat_map(move |(rest, versions)| versions.flips(span).map(|at| (at, rest.as_deref())))
    }

    /// The `rest` of each kind of row that is in the view for the whole span.
    pub fn rests_throughout(&self, span: Span) -> impl Iterator<Item = Option<&Row>> {
        let supports = self.values.iter().flat_map(|(_, supports)| supports);
        supports
            .filter(move |(_, versions)| versions.present_throughout(span))
            .map(|(rest, _)| rest.as_deref())
    }

    pub fn hold(&mut self, hold: Hold) {
        // Deltas that come later outlive the hold anyway.
        if self.deltas.back().is_some_and(|newest| newest.position > hold.position) {
            self.holds.truncate(self.holds.partition_point(|other| other.position < hold.position));
            if self.holds.last().is_none_or(|last| last.tick < hold.tick) {
                self.holds.push(hold);
            }
        }
    }

    /// Forgets the holds that were taken before a tick, and returns the position of the oldest that is left.
    pub fn expire_holds(&mut self, tick: u64) -> Option<Position> {
        self.holds.drain(..self.holds.partition_point(|hold| hold.tick < tick));
        self.holds.shrink_to(2 * self.holds.len());
        self.holds.first().map(|hold| hold.position)
    }

    /// Changes one support's versions, and keeps the family's reverse index in step.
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

    /// Forgets the oldest delta if it is at or before `through`, and says whether it was.
    pub fn trim_one(&mut self, id: ViewId, holders: &mut Index<ViewId>, through: Position) -> bool {
        let Some(Delta { position, value, .. }) = self.deltas.pop_front_if(|delta| delta.position <= through)
        else {
            return false;
        };
        self.since = self.since.max(position);
        self.trim_value(id, holders, &value, position);
        if self.deltas.is_empty() {
            self.deltas = VecDeque::new();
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
            self.values.remove(value.encoded());
            holders.remove(value, id);
        }
    }
}

fn value_bytes(value: &Key, rest: Option<&Row>) -> usize {
    VALUE_BYTES + 2 * value.encoded().len() + rest.map_or(0, |row| size_of::<Row>() + row.encoded().len())
}
