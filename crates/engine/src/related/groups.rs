//! The rows that a relation has for one key: those of the key's group that pass its filter, up to its limit.

use std::collections::BTreeSet;
use std::sync::Arc;

use sv_model::{Key, Order, Position, Row, SortKey, planted};
use sv_query::{Digest, EvalError};

use super::lookup::{Lookup, row_at};
use crate::ids::{Map, ViewId};
use crate::progress::Span;
use crate::views::View;

/// The planner has seen a unique index, but that may since have been dropped.
const NOT_UNIQUE: EvalError = EvalError("a relation that is `one` has several rows");

/// Rows with their primary keys.
pub type Found<'a> = Vec<(&'a Key, &'a Arc<Row>)>;

/// Large groups in the orders of their relations, so that finding the first rows visits no others.
#[derive(Default)]
pub struct SortedGroups(Map<(ViewId, Digest), Sorted>);

/// Has every place at which a row was during its span, and perhaps more.
struct Sorted {
    span: Span,
    /// Each has its row's primary key. A sort key is unique only at one position, since the keys 1.0 and 1.00 share one.
    places: BTreeSet<(SortKey, Key)>,
    /// The rows that have had no sort key. That is an error only for a subscription that sees them.
    unsortable: BTreeSet<Key>,
}

impl Sorted {
    fn of(view: &View, order: &Order, through: Position) -> Sorted {
        let (places, unsortable) = Default::default();
        let mut sorted = Sorted { span: Span { after: view.since, through }, places, unsortable };
        for (primary_key, supports) in view.values.iter() {
            supports.iter().for_each(|(row, _)| sorted.add(order, primary_key, row.as_deref()));
        }
        sorted
    }

    fn add(&mut self, order: &Order, primary_key: &Key, row: Option<&Row>) {
        match order.key(row.expect("the view keeps rows")) {
            Ok(place) => _ = self.places.insert((place, primary_key.clone())),
            Err(_) => _ = self.unsortable.insert(primary_key.clone()),
        }
    }
}

impl SortedGroups {
    pub fn retain(&mut self, is_kept: impl Fn(ViewId) -> bool) {
        self.0.retain(|(view, _), _| is_kept(*view));
    }

    fn current(&mut self, lookup: &Lookup<'_>, (id, view): (ViewId, &View), order: &Order) -> &mut Sorted {
        let name = (id, lookup.relation.plan.format);
        let through = if lookup.visible.is_some() { lookup.position } else { lookup.views.frontier() };
        let is_usable = |it: &Sorted| {
            (it.span.after <= lookup.position || planted!("related-order-too-new"))
                && view.since <= it.span.through
                && it.places.len() + it.unsortable.len() <= 2 * (view.values.len() + view.deltas.len())
        };
        if !self.0.get(&name).is_some_and(is_usable) {
            lookup.spend(8 * view.values.len());
            self.0.insert(name, Sorted::of(view, order, through));
        }
        let sorted = self.0.get_mut(&name).expect("it was just seen");
        for delta in view.deltas_in(Span { after: sorted.span.through, through }) {
            sorted.add(order, &delta.value, delta.rest.as_deref());
        }
        sorted.span.through = through;
        sorted
    }

    /// Adds the relation's rows for a key. It adds none if the key's view is missing.
    pub fn find<'a>(
        &mut self,
        lookup: &Lookup<'a>,
        key: &Key,
        found: &mut Found<'a>,
    ) -> Result<(), EvalError> {
        let Some((id, view)) = lookup.group(key) else { return Ok(()) };
        let start = found.len();
        // A private follower decides whether a filter's failure counts, and one beyond the limit does not.
        let window =
            limit_of(lookup).filter(|(_, limit)| *limit < view.values.len() || lookup.visible.is_some());
        match window {
            Some((order, limit))
                if lookup.visible.is_some()
                    || lookup.views.tuning.sorted_group_rows.is_exceeded_by(view.values.len()) =>
            {
                first_rows(self.current(lookup, (id, view), order), (lookup, view), (order, limit), found)?
            }
            _ => test_every_row((lookup, view), window, found)?,
        }
        if lookup.relation.link.is_one && found.len() > start + 1 { Err(NOT_UNIQUE) } else { Ok(()) }
    }
}

/// The relation's order and limit, unless it has an order alone.
pub fn limit_of<'a>(lookup: &Lookup<'a>) -> Option<(&'a Order, usize)> {
    let plan = &lookup.relation.plan;
    plan.window.as_ref().zip(plan.limit(lookup.params).filter(|limit| *limit < u32::MAX as usize))
}

/// The row with this primary key, if the view has one at the lookup's position.
pub fn row_of<'a>(lookup: &Lookup<'a>, view: &'a View, primary_key: &Key) -> Option<(&'a Key, &'a Arc<Row>)> {
    let (primary_key, supports) = view.values.get_key_value(primary_key.encoded())?;
    Some((primary_key, row_at(supports, lookup.position)?))
}

fn test_every_row<'a>(
    (lookup, view): (&Lookup<'a>, &'a View),
    window: Option<(&Order, usize)>,
    found: &mut Found<'a>,
) -> Result<(), EvalError> {
    let start = found.len();
    for (primary_key, supports) in view.values.iter() {
        if let Some(row) = row_at(supports, lookup.position)
            && lookup.includes(row)?
        {
            found.push((primary_key, row));
        }
    }
    if let Some((order, limit)) = window {
        let placed = found.drain(start..).map(|it| Ok((order.key(it.1)?, it)));
        let mut placed = placed.collect::<Result<Vec<_>, EvalError>>()?;
        placed.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        found.extend(placed.into_iter().take(limit).map(|(_, it)| it));
    }
    Ok(())
}

fn first_rows<'a>(
    sorted: &mut Sorted,
    (lookup, view): (&Lookup<'a>, &'a View),
    (order, limit): (&Order, usize),
    found: &mut Found<'a>,
) -> Result<(), EvalError> {
    for (_, row) in sorted.unsortable.iter().filter_map(|primary_key| row_of(lookup, view, primary_key)) {
        if lookup.includes(row)? {
            order.key(row)?;
        }
    }
    let (end, mut deleted) = (found.len() + limit, Vec::new());
    for entry @ (place, primary_key) in &sorted.places {
        lookup.spend(4);
        match row_of(lookup, view, primary_key) {
            Some(it) if order.key(it.1).as_ref() == Ok(place) && lookup.includes(it.1)? => found.push(it),
            None if view.values.get(primary_key.encoded()).is_none() => deleted.push(entry.clone()),
            _ => {}
        }
        if found.len() == end {
            break;
        }
    }
    // A queue loses its first rows all the time, and their places would pile up in front of the others.
    for place in deleted {
        sorted.places.remove(&place);
        sorted.span.after = sorted.span.after.max(view.since);
    }
    Ok(())
}
