//! All that a node remembers for its windows, within one bound in bytes.
//!
//! The members of a team have mostly the same rows in their margins, and are sent mostly the same events. Each row is
//! therefore kept once for an order, and each event once for a plan.
//!
//! At the bound margins are trimmed, so that windows read the store more often, and in the end keep only their fences.
//! Most windows of a screen never change, so those that have never run out of rows are trimmed first.

pub mod margin;
pub mod pages;

use std::sync::{Arc, Weak};

use slotmap::{DefaultKey, SecondaryMap, SlotMap};
use sv_model::{ArrangementId, Cursor, Group, Key, Order, Position, Row, Slot, SortKey, TableId, Xid};
use sv_query::Plan;

use self::margin::{Crossings, Margin, SortedRow};
use self::pages::Pages;
use crate::budget::Budget;
use crate::event::{Candidate, Event, Operation};
use crate::ids::{Map, PlanId, SubscriptionId};
use crate::key_map::KeyMap;
use crate::meter::Meter;
use crate::tuning::Tuning;

/// No margin is deeper than would let this many rows, at 256 bytes each, fit in the bound.
const BYTES_PER_DEPTH: usize = 16 * 256;
/// What a cached row takes besides its text and its keys, in its own allocations and in [`RowCache::rows`].
const ROW_OVERHEAD: usize = 176;
/// Margins that have run out are trimmed only once they are this many times as deep as the others.
const QUIET_SHARE: usize = 16;
/// While memory is neither short nor ample, those others may be a row deeper after each so many ticks.
const QUIET_TICKS: u64 = 600;

/// How many rows a window with this limit would like to have beyond its fence.
pub fn rows_outside(tuning: &Tuning, limit: usize) -> usize {
    tuning.rows_beyond_fence.floor(limit / 2)
}

/// A row's place in a window's stream. A transaction's events are simply in the order of their primary keys.
pub fn cursor(position: Position, primary_key: Key) -> Cursor {
    Cursor { position, group: Group { arrangement: ArrangementId(0), key: Key::default() }, primary_key }
}

/// The rows of all the plans that put one table in one order. A named shape has a plan for each form of filter.
struct RowCache {
    of: (TableId, Order),
    /// The version of each row that was cached last, by primary key.
    rows: KeyMap<Weak<SortedRow>>,
    /// How many entries `rows` had after its last sweep, and how many have been made since.
    kept: usize,
    added: usize,
}

#[derive(Default)]
struct PlanCache {
    rows: Option<DefaultKey>,
    /// The events of this tick. A candidate is encoded once, however many windows it goes to.
    candidates: Map<(Position, Key, Operation), Arc<Candidate>>,
    /// This tick's too, by the number of their crossings and the [ends](Crossings::ends) of those.
    differences: Map<(Position, usize, [Key; 2]), Difference>,
}

/// What one transaction did to some windows.
struct Difference {
    crossings: Crossings,
    events: Arc<[Event]>,
}

pub struct Windows {
    /// Those of live subscriptions. One is absent while its stage is running.
    margins: SecondaryMap<SubscriptionId, Box<Margin>>,
    /// The margins with which catch-ups have lately ended, by the position at which they did. The newer come first.
    between_pages: [Map<(SubscriptionId, Position), Box<Margin>>; 2],
    plans: Map<PlanId, PlanCache>,
    rows: SlotMap<DefaultKey, RowCache>,
    pub pages: Pages,
    /// It counts rows and pages.
    pub meter: Meter,
    margin_bytes: usize,
    tuning: Arc<Tuning>,
    /// No margin keeps more rows than this on either side of its fence.
    depth: usize,
    /// Nor more than this, if it has never run out.
    quiet_depth: usize,
    /// The margins that may be deeper than that.
    to_trim: Vec<SubscriptionId>,
    /// The depth that the largest window so far would like.
    greatest_depth: usize,
}

impl Windows {
    pub fn new(tuning: Arc<Tuning>) -> Windows {
        let (margins, between_pages, plans, pages, meter, margin_bytes, to_trim) = Default::default();
        let (depth, greatest_depth) =
            (tuning.limits.window_bytes / BYTES_PER_DEPTH, tuning.rows_beyond_fence.get());
        Windows {
            margins,
            between_pages,
            plans,
            rows: SlotMap::new(),
            pages,
            meter,
            margin_bytes,
            tuning,
            depth,
            quiet_depth: depth,
            to_trim,
            greatest_depth,
        }
    }

    pub fn bytes(&self) -> usize {
        self.meter.bytes() + self.margin_bytes
    }

    /// How many rows beyond its fence a window with this limit may keep now.
    pub fn depth_outside(&self, limit: usize) -> usize {
        rows_outside(&self.tuning, limit).min(self.depth)
    }

    /// How many rows a window may keep now inside its fence, and how many beyond it.
    pub fn depths(&self, limit: usize, has_run_out: bool) -> [usize; 2] {
        let depth = if has_run_out { self.depth } else { self.quiet_depth.min(self.depth) };
        [depth, rows_outside(&self.tuning, limit).min(depth)]
    }

    pub fn margin(&self, id: SubscriptionId) -> Option<&Margin> {
        self.margins.get(id).map(|margin| &**margin)
    }

    pub fn take_margin(&mut self, id: SubscriptionId) -> Option<Box<Margin>> {
        self.margins.remove(id).inspect(|margin| self.margin_bytes -= margin.bytes())
    }

    pub fn put_margin(&mut self, id: SubscriptionId, mut margin: Box<Margin>) {
        self.trim(&mut margin);
        self.margin_bytes += margin.bytes();
        assert!(self.margins.insert(id, margin).is_none(), "a subscription has one live margin");
    }

    /// Keeps the margin at the end of a page of catch-up, so that the next page need not read it from far in the past.
    pub fn put_between_pages(&mut self, id: SubscriptionId, at: Position, mut margin: Box<Margin>) {
        self.trim(&mut margin);
        self.between_pages[0].insert((id, at), margin);
    }

    pub fn take_between_pages(&mut self, id: SubscriptionId, at: Position) -> Option<Box<Margin>> {
        self.between_pages.iter_mut().find_map(|margins| margins.remove(&(id, at)))
    }

    fn trim(&mut self, margin: &mut Margin) {
        self.greatest_depth = self.greatest_depth.max(margin.limit());
        let [inside, outside] = self.depths(margin.limit(), margin.has_run_out);
        margin.trim(inside, outside);
    }

    /// Returns the one copy of a row.
    pub fn share_row(
        &mut self,
        (id, plan): (PlanId, &Plan),
        key: &SortKey,
        primary_key: &Key,
        row: &Row,
    ) -> Arc<SortedRow> {
        let place = *self.plans.entry(id).or_default().rows.get_or_insert_with(|| {
            let of = (plan.table.id, plan.window.clone().expect("the plan is a window's"));
            let known = self.rows.iter().find(|(_, it)| it.of == of).map(|(place, _)| place);
            known.unwrap_or_else(|| {
                self.rows.insert(RowCache { of, rows: KeyMap::default(), kept: 0, added: 0 })
            })
        });
        let cache = &mut self.rows[place];
        let known = cache.rows.entry(primary_key.clone()).or_insert_with(|| {
            cache.added += 1;
            Weak::new()
        });
        known.upgrade().filter(|known| known.row == *row).unwrap_or_else(|| {
            let bytes = ROW_OVERHEAD + key.bytes() + row.encoded().len();
            let (key, primary_key, _charge) =
                (key.clone(), primary_key.clone(), Some(self.meter.charge(bytes)));
            let shared = Arc::new(SortedRow { key, primary_key, row: row.detached(), _charge });
            *known = Arc::downgrade(&shared);
            shared
        })
    }

    /// Returns a transaction's events for a window, unless no row crossed. Windows that gain and lose the same rows share
    /// them, whatever other rows they have.
    pub fn share_events(
        &mut self,
        (plan, columns): (PlanId, &[Slot]),
        (position, xid): (Position, Xid),
        crossings: Crossings,
        budget: &mut Budget,
    ) -> Option<Arc<[Event]>> {
        let key = (position, crossings.count(), crossings.ends()?);
        budget.charge(crossings.count() / 8);
        if let Some(known) = self.plans.entry(plan).or_default().differences.get(&key)
            && known.crossings.are_same(&crossings)
        {
            return Some(known.events.clone());
        }
        budget.charge(crossings.count());
        let changed = crossings.net().filter(|(_, before, after)| match (before, after) {
            (Some(before), Some(after)) => !before.agrees_with(after, columns.iter().copied()),
            _ => before.is_some() || after.is_some(),
        });
        let events = Arc::from_iter(changed.map(|row| self.share_event(plan, (position, xid), row)));
        let difference = Difference { crossings, events: events.clone() };
        self.plans.entry(plan).or_default().differences.insert(key, difference);
        Some(events)
    }

    /// Returns the event for a row that the window had as `before`, and now has as `after`.
    fn share_event(
        &mut self,
        plan: PlanId,
        (position, xid): (Position, Xid),
        (primary_key, before, after): (&Key, Option<&Row>, Option<&Row>),
    ) -> Event {
        let operation = match (before, after) {
            (None, _) => Operation::Insert,
            (_, None) => Operation::Delete,
            _ => Operation::Update,
        };
        let new = || {
            Candidate::changed(cursor(position, primary_key.clone()), xid, before.cloned(), after.cloned())
        };
        let candidates = &mut self.plans.entry(plan).or_default().candidates;
        let candidate =
            candidates.entry((position, primary_key.clone(), operation)).or_insert_with(|| new().into());
        Event::of_row(operation, candidate)
    }

    pub fn close(&mut self, plan: PlanId) {
        let rows = self.plans.remove(&plan).and_then(|it| it.rows);
        if let Some(rows) = rows.filter(|_| self.plans.values().all(|other| other.rows != rows)) {
            self.rows.remove(rows);
        }
    }

    pub fn tick(&mut self, tick: u64, bound: usize) {
        self.pages.age();
        let is_due = tick.is_multiple_of(self.tuning.between_pages.ticks());
        self.tuning.between_pages.count(is_due && !self.between_pages[1].is_empty());
        if is_due || self.bytes() > bound {
            self.between_pages = [Map::default(), std::mem::take(&mut self.between_pages[0])];
        }
        for cache in self.plans.values_mut() {
            (cache.candidates, cache.differences) = Default::default();
        }
        for cache in self.rows.values_mut() {
            if cache.added > cache.kept {
                cache.rows.retain(|_, row| row.strong_count() > 0);
                (cache.kept, cache.added) = (cache.rows.iter().count(), 0);
            }
        }
        self.fit_in_memory(tick, bound);
    }

    /// Trims the margins, a share of them in each tick, until they fit. They grow again once there is room.
    fn fit_in_memory(&mut self, tick: u64, bound: usize) {
        let bytes = self.bytes();
        if self.to_trim.is_empty() && bytes > bound && self.depth > 0 {
            let is_for_all = self.quiet_depth <= self.depth.min(self.greatest_depth) / QUIET_SHARE;
            self.quiet_depth = self.quiet_depth.min(self.depth).min(self.greatest_depth) / 2;
            if is_for_all {
                self.depth = self.depth.min(self.greatest_depth) * 3 / 4;
            }
            self.to_trim = self.margins.keys().collect();
        } else if bytes < bound / 4 * 3 {
            self.depth = (self.depth + self.depth / 32 + 1).min(bound / BYTES_PER_DEPTH);
            // A margin grows only when its window opens, so memory follows this depth minutes later.
            if self.depth >= self.greatest_depth && (bytes < bound / 8 || tick.is_multiple_of(QUIET_TICKS)) {
                self.quiet_depth = (self.quiet_depth + self.quiet_depth / 32 + 1).min(self.depth);
            }
        }
        let count = self.tuning.trims_per_tick.cap(self.to_trim.len());
        for id in self.to_trim.split_off(self.to_trim.len() - count) {
            self.take_margin(id).into_iter().for_each(|margin| self.put_margin(id, margin));
        }
    }
}
