//! The rows that a relation has for one key: those of the key's group that pass its filter, up to its limit.

use std::sync::Arc;

use sv_model::{Key, Order, Row};
use sv_query::EvalError;

use super::lookup::Lookup;
use super::orders::{SortedGroups, UNSORTED};
use crate::views::View;

/// The planner has seen a unique index, but that may since have been dropped.
const NOT_UNIQUE: EvalError = EvalError("a relation that is `one` has several rows");

/// Rows with their primary keys.
pub type Found<'a> = Vec<(&'a Key, &'a Arc<Row>)>;

impl SortedGroups {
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
                    // Even a few texts in a collation can take long to sort.
                    || order.may_have_reserved_keys()
                    || lookup.views.tuning.sorted_group_rows.is_exceeded_by(view.values.len()) =>
            {
                match self.first_rows(lookup, (id, view), (order, limit), found) {
                    // The step goes on, so that one load brings all that it lacks.
                    Err(error) if error == UNSORTED && lookup.lacks_views() => {}
                    outcome => outcome?,
                }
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
    Some((primary_key, lookup.row_in(supports)?))
}

fn test_every_row<'a>(
    (lookup, view): (&Lookup<'a>, &'a View),
    window: Option<(&Order, usize)>,
    found: &mut Found<'a>,
) -> Result<(), EvalError> {
    let start = found.len();
    for (primary_key, supports) in view.values.iter() {
        if let Some(row) = lookup.row_in(supports)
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
