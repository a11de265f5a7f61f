//! The first rows of groups in the orders of their relations, so that finding those visits no others.
//!
//! A step sorts only so much. It then ends with [`UNSORTED`], and is tried again in a later turn. The orders keep what it has
//! done, and it [pins](Pin) them meanwhile. Any other order may be dropped to make room.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use sv_model::{Key, Order, Position, Row, SortKey, planted};
use sv_query::{Digest, EvalError};

use super::groups::{Found, Rows, row_of};
use super::lookup::Lookup;
use crate::ids::{Map, ViewId};
use crate::meter::{Charge, Meter};
use crate::progress::Span;
use crate::usage::Part;
use crate::views::{View, Views};

/// The step has sorted all that it may in one turn.
pub const UNSORTED: EvalError = EvalError("the related rows have yet to be sorted");
pub const NO_ROOM: EvalError = EvalError("there is no room to sort the related rows");

/// Keeps an order from being dropped to make room.
pub type Pin = Arc<()>;

/// It has its row's primary key. A sort key is unique only at one position, since the keys 1.0 and 1.00 share one.
pub type Place = (SortKey, Key);
/// So many rows in an order, from its start or after a place.
pub type Stretch<'o> = (&'o Order, usize, Option<&'o Place>);

/// An order that has too few places is made again with this many times more.
const GROWTH: usize = 16;
/// An empty order, with the first node of its tree.
const ORDER_BYTES: usize = 2 * size_of::<Sorted>() + 12 * size_of::<Place>();

#[derive(Default)]
pub struct SortedGroups {
    all: Map<(ViewId, Digest), Sorted>,
    uses: u64,
}

/// Once nothing is pending, it has every place before its end at which a row was during its span, and perhaps more.
struct Sorted {
    span: Span,
    pending: Vec<(Key, Arc<Row>)>,
    places: BTreeSet<Place>,
    most_places: usize,
    /// The first place that it has had to leave out.
    end: Option<Place>,
    /// The rows that have had no sort key. That is an error only for a subscription that sees them.
    unsortable: BTreeSet<Key>,
    /// The memory of the last three.
    bytes: usize,
    charge: Charge,
    pin: Pin,
    last_use: u64,
}

/// A tree's nodes may be half empty.
fn bytes_of((key, primary_key): &Place) -> usize {
    2 * size_of::<Place>() - size_of::<SortKey>() + key.bytes() + primary_key.encoded().len()
}

fn pending_of(primary_key: &Key, row: &Option<Arc<Row>>) -> (Key, Arc<Row>) {
    (primary_key.clone(), row.clone().expect("the view keeps rows"))
}

/// Where a lookup's orders are counted, and the bound on that count.
fn account<'a>(Lookup { views, visible, .. }: &Lookup<'a>) -> (&'a Meter, usize) {
    (if visible.is_some() { &views.private_orders } else { &views.orders }, limit(views))
}

fn limit(views: &Views) -> usize {
    views.others.leaves(Part::Orders, views.tuning.limits.order_bytes())
}

pub fn is_nearly_full(meter: &Meter, views: &Views) -> bool {
    meter.bytes() > limit(views) / 4 * 3
}

/// The position through which a lookup's groups have all their changes.
fn frontier(lookup: &Lookup<'_>) -> Position {
    if lookup.visible.is_some() { lookup.position } else { lookup.views.frontier() }
}

impl Sorted {
    fn begin(lookup: &Lookup<'_>, view: &View, most_places: usize, pin: Pin) -> Sorted {
        let rows = view.values.iter().flat_map(|(key, all)| all.iter().map(|(row, _)| pending_of(key, row)));
        lookup.spend_on_sorting(view.values.len() + view.deltas.len());
        let (places, end, unsortable, bytes, last_use) = Default::default();
        let (span, charge) =
            (Span { after: view.since, through: frontier(lookup) }, account(lookup).0.charge(0));
        Sorted {
            span,
            pending: rows.collect(),
            places,
            most_places,
            end,
            unsortable,
            bytes,
            charge,
            pin,
            last_use,
        }
    }

    fn is_usable(&self, lookup: &Lookup<'_>, view: &View) -> bool {
        (self.span.after <= lookup.position || planted!("related-order-too-new"))
            && view.since <= self.span.through
            && self.places.len() + self.unsortable.len() <= 2 * (view.values.len() + view.deltas.len())
    }

    /// Places the rows up to the lookup's position at least.
    fn sort(&mut self, lookup: &Lookup<'_>, view: &View, order: &Order) -> Result<(), EvalError> {
        loop {
            while let Some((primary_key, row)) = self.pending.pop_if(|_| lookup.may_sort()) {
                lookup.spend_on_sorting(self.add(order, primary_key, &row));
            }
            if !self.pending.is_empty() {
                return Err(UNSORTED);
            } else if lookup.position <= self.span.through {
                self.pending = Vec::new();
                return Ok(());
            }
            let later = Span { after: self.span.through, through: frontier(lookup).max(lookup.position) };
            self.pending.extend(view.deltas_in(later).map(|it| pending_of(&it.value, &it.rest)));
            self.span.through = later.through;
        }
    }

    /// Returns the work that it took.
    fn add(&mut self, order: &Order, primary_key: Key, row: &Row) -> usize {
        let mut work = 8 + row.encoded().len() / 256;
        let Ok(key) = order.key(row) else {
            let bytes = 2 * size_of::<Key>() + primary_key.encoded().len();
            self.bytes += if self.unsortable.insert(primary_key) { bytes } else { 0 };
            return work;
        };
        work += key.count_work();
        let (comparison, place) = (key.comparison_work() + key.count_work(), (key, primary_key));
        if self.end.as_ref().is_some_and(|end| *end <= place) {
            return work + comparison;
        }
        place.0.prepare();
        let bytes = bytes_of(&place);
        self.bytes += if self.places.insert(place) { bytes } else { 0 };
        work += comparison * 2 * (self.places.len() + 1).ilog2() as usize;
        if self.places.len() > self.most_places {
            self.bytes -=
                std::mem::replace(&mut self.end, self.places.pop_last()).as_ref().map_or(0, bytes_of);
        }
        work
    }

    /// Adds the first rows that pass the filter. Returns false if more are needed from beyond its end.
    fn first_rows<'a>(
        &mut self,
        (lookup, group @ (_, view)): (&Lookup<'a>, Rows<'a>),
        (order, limit, after): Stretch<'_>,
        found: &mut Found<'a>,
    ) -> Result<bool, EvalError> {
        for it @ (_, row) in
            self.unsortable.iter().filter_map(|primary_key| row_of(lookup, view, primary_key))
        {
            if lookup.admits(group, it)? {
                order.key(row)?;
            }
        }
        let (end, mut deleted) = (found.len() + limit, Vec::new());
        for entry @ (place, primary_key) in
            self.places.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
        {
            if found.len() == end {
                break;
            }
            lookup.spend(4 + place.bytes() / 256);
            match row_of(lookup, view, primary_key) {
                Some(it) if order.key(it.1).as_ref() == Ok(place) && lookup.admits(group, it)? => {
                    found.push(it)
                }
                None if view.values.get(primary_key.encoded()).is_none() => deleted.push(entry.clone()),
                _ => {}
            }
        }
        // A queue loses its first rows all the time, and their places would pile up in front of the others.
        for place in deleted {
            self.bytes -= self.places.take(&place).as_ref().map_or(0, bytes_of);
            self.span.after = self.span.after.max(view.since);
        }
        Ok(found.len() == end || self.end.is_none())
    }
}

impl SortedGroups {
    pub fn retain(&mut self, is_kept: impl Fn(ViewId) -> bool) {
        self.all.retain(|(view, _), _| is_kept(*view));
    }

    /// Drops the shared orders that are of no more use. A worker can drop only its own, so it also leaves room for the others.
    pub fn tick(&mut self, views: &Views) {
        let is_abandoned = |it: &Sorted| !it.pending.is_empty() && Arc::strong_count(&it.pin) == 1;
        self.all.retain(|(view, _), it| views.get(*view).is_some() && !is_abandoned(it));
        self.leave_room(&views.orders, views);
    }

    /// Drops some orders if the meter that counts them is nearly full.
    pub fn leave_room(&mut self, meter: &Meter, views: &Views) {
        if is_nearly_full(meter, views) {
            self.drop_older_half();
        }
        self.all.shrink_to(2 * self.all.len());
    }

    /// Returns false if all are pinned.
    fn drop_older_half(&mut self) -> bool {
        let unpinned = self.all.iter().filter(|(_, it)| Arc::strong_count(&it.pin) == 1);
        let mut names = Vec::from_iter(unpinned.map(|(name, it)| (it.last_use, *name)));
        names.sort_unstable_by_key(|(last_use, _)| *last_use);
        names[..names.len().div_ceil(2)].iter().for_each(|(_, name)| _ = self.all.remove(name));
        !names.is_empty()
    }

    /// Adds the first rows of a group that pass the relation's filter.
    pub fn first_rows<'a>(
        &mut self,
        lookup: &Lookup<'a>,
        (id, view): Rows<'a>,
        stretch @ (order, limit, _): Stretch<'_>,
        found: &mut Found<'a>,
    ) -> Result<(), EvalError> {
        let (name, start) = ((id, lookup.relation.plan.format), found.len());
        let (spare, (meter, most_bytes)) =
            (lookup.views.tuning.sorted_group_rows.get().pow(2), account(lookup));
        loop {
            let begin = || Sorted::begin(lookup, view, 2 * limit + spare, Pin::default());
            let sorted = self.all.entry(name).or_insert_with(begin);
            if !sorted.is_usable(lookup, view) {
                *sorted = Sorted::begin(lookup, view, sorted.most_places, sorted.pin.clone());
            }
            lookup.pin(&sorted.pin);
            let has_all = (sorted.sort(lookup, view, order))
                .and_then(|()| sorted.first_rows((lookup, (id, view)), stretch, found));
            if has_all == Ok(false) {
                found.truncate(start);
                *sorted = Sorted::begin(lookup, view, sorted.most_places * GROWTH, sorted.pin.clone());
            }
            self.uses += 1;
            sorted.last_use = self.uses;
            let pending_bytes = sorted.pending.capacity() * size_of::<(Key, Arc<Row>)>();
            sorted.charge.set(ORDER_BYTES + sorted.bytes + pending_bytes);
            while meter.bytes() > most_bytes {
                if !self.drop_older_half() {
                    self.all.remove(&name);
                    return Err(NO_ROOM);
                }
            }
            if has_all? {
                return Ok(());
            }
        }
    }
}
