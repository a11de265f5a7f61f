//! One key's values, with their history: the projects of team 7.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use sv_model::{Key, Position, Row, Xid};

use super::holders::Holders;
use super::supports::{Rest, Supports};
use super::versions::Versions;
use crate::ids::{FamilyId, Set, ViewId};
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

/// A transaction added or removed a row behind a value. The value itself may not have flipped.
#[derive(Clone)]
pub struct Delta {
    pub position: Position,
    pub xid: Xid,
    pub value: Key,
    pub rest: Rest,
    /// [`View::is_flip`], once that cannot change. Each client that resumes asks it of all that it has missed.
    is_flip: OnceLock<bool>,
}

impl Delta {
    pub fn new(position: Position, xid: Xid, value: Key, rest: Rest) -> Delta {
        Delta { position, xid, value, rest, is_flip: OnceLock::new() }
    }

    /// The most that it has added to [`View::bytes`], in a view of related rows.
    pub fn bytes(&self) -> usize {
        value_bytes(&self.value, self.rest.as_deref())
    }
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
    /// Both positions and ticks ascend, so the first that has not expired is the oldest in force. They are boxed, since
    /// only a view that has lately changed has any.
    #[expect(clippy::box_collection)]
    holds: Option<Box<Vec<Hold>>>,
    pub bytes: usize,
}

impl View {
    pub fn new(family: FamilyId, key: Key, began: Position) -> View {
        let (values, deltas, holds) = Default::default();
        View { family, key, began, is_loaded: false, since: began, values, deltas, holds, bytes: VIEW_BYTES }
    }

    /// Reads a little of each part that routing uses, for [`prefetch`](crate::budget::prefetch).
    pub fn glance(&self) -> impl Sized + use<> {
        (self.key.encoded().len(), self.since, self.deltas.len())
    }

    pub fn is_hydrated_at(&self, position: Position) -> bool {
        self.is_loaded && self.since <= position
    }

    /// The values that are present at some position from `span.after` to `span.through`, and perhaps more.
    pub fn values_during(&self, span: Span) -> impl Iterator<Item = &Key> {
        let is_present = move |supports: &Supports| supports.total().present_during(span);
        self.values.iter().filter(move |(_, supports)| is_present(supports)).map(|(value, _)| value)
    }

    /// Those of [`View::values_during`] that can name a group.
    pub fn keys_during(&self, span: Span) -> impl Iterator<Item = &Key> {
        self.values_during(span).filter(|value| !value.has_null())
    }

    pub fn deltas_in(&self, span: Span) -> impl Iterator<Item = &Delta> {
        let is_older = |delta: &Delta| delta.position <= span.after;
        // Live delivery wants the last few of thousands.
        let newer = self.deltas.iter().rev().take(32).position(is_older);
        let first = newer.map_or_else(|| self.deltas.partition_point(is_older), |it| self.deltas.len() - it);
        self.deltas.range(first..).take_while(move |delta| delta.position <= span.through)
    }

    /// Whether it is certain to have had a value throughout the span. It must be among the value's holders.
    pub fn keeps(&self, value: &Key, span: Span) -> bool {
        let stays = || self.values.get(value.encoded()).is_some_and(|it| it.total().present_throughout(span));
        // A value that has left a view stays among its values only as long as the delta does.
        self.is_hydrated_at(span.after) && (self.deltas.is_empty() || stays())
    }

    pub fn changed_in(&self, span: Span) -> bool {
        self.deltas_in(span).next().is_some()
    }

    /// Whether the delta's transaction gave the value its first row of that kind, or took its last. No subscription
    /// can see the value enter or leave this view without such a delta.
    pub fn is_flip(&self, Delta { position, value, rest, is_flip, .. }: &Delta) -> bool {
        let find_out = || {
            let kind = self.values.get(value.encoded()).and_then(|supports| supports.get(rest));
            kind.is_some_and(|(_, versions)| versions.flips(Span::of(*position)).next().is_some())
        };
        // The newest transaction may have more parts to come.
        let is_settled = self.is_hydrated_at(position.before())
            && self.deltas.back().is_some_and(|newest| newest.position > *position);
        if is_settled { *is_flip.get_or_init(find_out) } else { find_out() }
    }

    /// Leaves only those kinds of row that no value has for the whole span.
    pub fn keep_sometimes_absent(&self, rests: &mut Set<Rest>, span: Span) {
        let stays = |(_, versions): &(&Rest, &Versions)| versions.present_throughout(span);
        for (_, supports) in self.values.iter() {
            if rests.is_empty() {
                break;
            } else if supports.count() <= rests.capacity() {
                supports.iter().filter(stays).for_each(|(rest, _)| _ = rests.remove(rest));
            } else {
                rests.retain(|rest| supports.get(rest).filter(stays).is_none());
            }
        }
    }

    /// Whether the hold would keep anything. Deltas that come later outlive it anyway.
    pub fn needs(&self, hold: Hold) -> bool {
        self.deltas.back().is_some_and(|newest| newest.position > hold.position)
    }

    pub fn hold(&mut self, hold: Hold) {
        if self.needs(hold) {
            let holds = self.holds.get_or_insert_default();
            holds.truncate(holds.partition_point(|other| other.position < hold.position));
            if holds.last().is_none_or(|last| last.tick < hold.tick) {
                holds.push(hold);
            }
        }
    }

    /// Forgets the holds that were taken before a tick, and returns the position of the oldest that is left.
    pub fn expire_holds(&mut self, tick: u64) -> Option<Position> {
        self.holds.take_if(|holds| holds.last().is_none_or(|newest| newest.tick < tick));
        let holds = self.holds.as_mut()?;
        holds.drain(..holds.partition_point(|hold| hold.tick < tick));
        holds.shrink_to(2 * holds.len());
        holds.first().map(|hold| hold.position)
    }

    /// The form in which the view keeps a support's kind.
    pub fn rest_of(&self, Support { value, rest }: &Support) -> Rest {
        let rest = Some(Arc::new(rest.clone()?));
        let known = self.values.get(value.encoded()).and_then(|supports| supports.get(&rest));
        known.map_or(rest, |(own, _)| own.clone())
    }

    /// Changes the versions of one kind of row behind a value, and keeps the family's reverse index in step.
    pub fn update(
        &mut self,
        id: ViewId,
        holders: &mut Holders,
        (value, rest): (&Key, &Rest),
        change: impl Fn(&mut Versions),
    ) {
        let supports = self.values.entry(value.clone()).or_insert_with(|| {
            holders.by_value.insert(value, id);
            Supports::One(rest.clone(), Versions::default())
        });
        let (before, bytes) = (supports.count(), value_bytes(value, rest.as_deref()) + holders.time_bytes());
        supports.update(rest, change);
        holders.count(id, (value, rest), supports.count() as isize - before as isize);
        self.bytes = self.bytes + supports.count() * bytes - before * bytes;
        if supports.count() == 0 {
            self.values.remove(value.encoded());
            holders.by_value.remove(value, id);
        }
    }

    /// Forgets the oldest delta if it is at or before `through`, and says whether it was.
    pub fn trim_one(&mut self, id: ViewId, holders: &mut Holders, through: Position) -> bool {
        let Some(Delta { position, value, rest, .. }) =
            self.deltas.pop_front_if(|delta| delta.position <= through)
        else {
            return false;
        };
        self.since = self.since.max(position);
        self.update(id, holders, (&value, &rest), |versions| versions.trim(position));
        if self.deltas.is_empty() {
            self.deltas = VecDeque::new();
        }
        true
    }
}

pub fn value_bytes(value: &Key, rest: Option<&Row>) -> usize {
    VALUE_BYTES + 2 * value.encoded().len() + rest.map_or(0, |row| size_of::<Row>() + row.encoded().len())
}
