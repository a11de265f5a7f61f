//! The rows that a relation has for one key: those of the key's group that pass its filter, up to its limit.

use std::sync::Arc;

use sv_model::{Key, Order, Row};
use sv_query::EvalError;

use super::lookup::Lookup;
use super::orders::{SortedGroups, Stretch, UNSORTED};
use crate::ids::ViewId;
use crate::views::View;

/// The planner has seen a unique index, but that may since have been dropped.
const NOT_UNIQUE: EvalError = EvalError("a relation that is `one` has several rows");

/// Rows with their primary keys.
pub type Found<'a> = Vec<(&'a Key, &'a Arc<Row>)>;
/// The view of one key's rows.
pub type Rows<'a> = (ViewId, &'a View);

impl SortedGroups {
    /// Adds the relation's rows for a key. They are in order if the group has a [window](window_of).
    pub fn find<'a>(
        &mut self,
        lookup: &Lookup<'a>,
        group @ (_, view): Rows<'a>,
        found: &mut Found<'a>,
    ) -> Result<(), EvalError> {
        let start = found.len();
        match window_of(lookup, view) {
            Some((order, limit))
                if lookup.visible.is_some()
                    // Even a few texts in a collation can take long to sort.
                    || order.may_have_reserved_keys()
                    || lookup.views.tuning.sorted_group_rows.is_exceeded_by(view.values.len()) =>
            {
                self.find_after(lookup, group, (order, limit, None), found)?
            }
            window => test_every_row((lookup, group), window, found)?,
        }
        if lookup.relation.link.is_one && found.len() > start + 1 { Err(NOT_UNIQUE) } else { Ok(()) }
    }

    pub fn find_after<'a>(
        &mut self,
        lookup: &Lookup<'a>,
        group: Rows<'a>,
        stretch: Stretch<'_>,
        found: &mut Found<'a>,
    ) -> Result<(), EvalError> {
        match self.first_rows(lookup, group, stretch, found) {
            // The step goes on, so that one load brings all that it lacks.
            Err(error) if error == UNSORTED && lookup.lacks_views() => Ok(()),
            outcome => outcome,
        }
    }
}

/// The relation's order and limit, unless it has an order alone, or the group has never had more rows than that.
pub fn window_of<'a>(lookup: &Lookup<'a>, view: &View) -> Option<(&'a Order, usize)> {
    let plan = &lookup.relation.plan;
    let limit = plan.limit(lookup.params).filter(|limit| *limit < u32::MAX as usize);
    // A private follower decides whether a filter's failure counts, and one beyond the limit does not.
    plan.window.as_ref().zip(limit.filter(|limit| *limit < view.values.len() || lookup.visible.is_some()))
}

/// The row with this primary key, if the view has one at the lookup's position.
pub fn row_of<'a>(lookup: &Lookup<'a>, view: &'a View, primary_key: &Key) -> Option<(&'a Key, &'a Arc<Row>)> {
    let (primary_key, supports) = view.values.get_key_value(primary_key.encoded())?;
    Some((primary_key, lookup.row_in(supports)?))
}

fn test_every_row<'a>(
    (lookup, group @ (_, view)): (&Lookup<'a>, Rows<'a>),
    window: Option<(&Order, usize)>,
    found: &mut Found<'a>,
) -> Result<(), EvalError> {
    let start = found.len();
    for (primary_key, supports) in view.values.iter() {
        if let Some(row) = lookup.row_in(supports)
            && lookup.admits(group, (primary_key, row))?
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
