//! What one transaction changed in a subscription's subqueries, worked out exactly.
//!
//! This is the general way to find moved rows. It is needed where a value does not simply name a group: under
//! negation, where a subquery only filters another, and where the left side of `IN` is an expression.

use std::collections::BTreeSet;

use sv_model::value::TOO_MUCH_WORK;
use sv_model::{Group, Key, Position, planted};
use sv_query::{EvalError, NullSides, Plan, SelectId, Subqueries};

use crate::plan::SharedPlan;
use crate::probe::{NOT_HYDRATED, Probe};
use crate::progress::Span;
use crate::tuning::Tuning;
use crate::views::Supports;

/// Like a subquery's own failures, it [means](or_perhaps) that any row may have moved.
const TOO_MANY_VALUES: EvalError = EvalError("a change leads to too many values");

pub struct Flips<'a> {
    pub plan: &'a SharedPlan,
    pub position: Position,
    /// The subscription's probe at that position.
    pub probe: Probe<'a>,
    /// The values whose rows the transaction changed, in the views that each subquery reads.
    pub deltas: &'a [(SelectId, &'a Key)],
}

/// Where to find every row that moved.
#[derive(Default)]
pub struct Moved {
    pub groups: Vec<Group>,
    /// The rows for which the left side of one of these terms is NULL may have moved too. They are in no group.
    pub null_sides: Vec<SelectId>,
}

/// The left sides for which a term may have changed.
struct LeftSides {
    /// In order.
    values: Vec<Key>,
    null: bool,
}

/// A subquery can fail on a row that the query never asks about. So the failure counts only as a possible flip, and is
/// reported if it comes again when the rows that may have moved are decided.
pub fn or_perhaps<T>(outcome: Result<T, EvalError>, perhaps: T) -> Result<T, EvalError> {
    match outcome {
        Err(error) if error != NOT_HYDRATED && error != TOO_MUCH_WORK => Ok(perhaps),
        outcome => outcome,
    }
}

impl Flips<'_> {
    /// `None` means that any of the subscription's rows may have moved, or that there are more than `limit` groups.
    pub fn moved(&self, limit: usize) -> Result<Option<Moved>, EvalError> {
        let mut moved = Moved::default();
        for child in self.plan.children(Plan::OUTER) {
            let sides = match NullSides::of(&self.plan.plan, child) {
                Some(sides) => self
                    .of_several_columns(child, &sides, limit)?
                    .map(|values| LeftSides { values, null: false }),
                None => self.of(child, limit)?,
            };
            match (sides, &self.plan.term(child).index) {
                (Some(sides), _) if sides.values.is_empty() => {}
                (Some(LeftSides { values, null }), Some(index)) => {
                    moved
                        .groups
                        .extend(values.into_iter().map(|key| Group { arrangement: index.arrangement, key }));
                    moved.null_sides.extend(null.then_some(child));
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(moved))
    }

    /// The values whose groups have all the rows for which `NOT IN` with several columns changed. It is `None` if a row
    /// with a NULL may have moved, since those are in no group, or if there are more than `limit`.
    fn of_several_columns(
        &self,
        select: SelectId,
        sides: &NullSides<'_>,
        limit: usize,
    ) -> Result<Option<Vec<Key>>, EvalError> {
        let Tuning { values_of_several_columns: most, values_asked, .. } = &*self.plan.tuning;
        let Some(flips) = self.values(select, limit.min(most.get()))? else {
            most.count(most.get() <= limit);
            return Ok(None);
        };
        if flips.iter().any(Key::has_null) || !flips.is_empty() && !sides.has_cheap_groups() {
            return Ok(None);
        }
        // A left side with a NULL stays unknown if another value that it might equal was there all along.
        let mut unsettled = BTreeSet::from_iter(flips.iter().flat_map(|value| sides.around(value)));
        let mut to_ask = values_asked.get() + flips.len();
        if !unsettled.is_empty() {
            self.probe.any(select, &mut |value| {
                if !value.has_null() && flips.binary_search(value).is_err() {
                    sides.around(value).for_each(|left| _ = unsettled.remove(&left));
                }
                to_ask -= 1;
                unsettled.is_empty() || values_asked.count(to_ask == 0)
            })?;
        }
        Ok(unsettled.is_empty().then_some(flips))
    }

    /// The values that flipped, in order, and perhaps others. `None` means more than `limit`.
    fn values(&self, select: SelectId, limit: usize) -> Result<Option<Vec<Key>>, EvalError> {
        let mut suspects = self.suspects(select)?;
        suspects.sort_unstable();
        suspects.dedup();
        let mut flips = Vec::new();
        for value in suspects {
            if flips.len() > limit {
                return Ok(None);
            }
            let flipped = self.probe.flipped(select, &value);
            // A value that is a key must really have flipped, or its view may not be hydrated.
            let is_key = self.plan.path_through(select).is_some();
            let flipped = if is_key { flipped } else { or_perhaps(flipped, true) };
            if flipped? {
                flips.push(value);
            }
        }
        Ok(Some(flips))
    }

    /// `None` means any left side at all, or more than `limit`.
    fn of(&self, select: SelectId, limit: usize) -> Result<Option<LeftSides>, EvalError> {
        let Some(mut flips) = self.values(select, limit)? else { return Ok(None) };
        if self.plan.term(select).ignores_nulls() || flips.is_empty() {
            flips.retain(|value| !value.has_null());
            return Ok(Some(LeftSides { values: flips, null: false }));
        }
        // Where unknown differs from false, a value matters to every row if it is NULL, or if it has several columns,
        // since `(1, NULL)` is unknown against `(1, 5)`.
        let has_null = || flips.iter().any(Key::has_null) && !planted!("null-under-negation");
        if self.plan.plan.selects[select].output.0.len() > 1 || has_null() {
            return Ok(None);
        }
        // `NULL IN` an empty result is false, and is otherwise unknown.
        let has_any = |probe: Probe<'_>| probe.any(select, &mut |_| true);
        let null = has_any(self.probe.before())? != has_any(self.probe)? && !planted!("empty-under-negation");
        Ok(Some(LeftSides { values: flips, null }))
    }

    /// The values that may have flipped: those of the deltas, and those behind a flip further in.
    fn suspects(&self, select: SelectId) -> Result<Vec<Key>, EvalError> {
        let own = self.deltas.iter().filter(|(of, _)| *of == select);
        let (mut suspects, span) =
            (Vec::from_iter(own.map(|(_, value)| (*value).clone())), Span::of(self.position));
        for child in self.plan.children(select) {
            let flipped = self.of(child, usize::MAX)?.filter(|sides| !sides.null).map(|sides| sides.values);
            match (&flipped, self.plan.path_through(child)) {
                (Some(keys), _) if keys.is_empty() => {}
                (Some(keys), Some(path)) => {
                    for key in keys {
                        let view = self.probe.before().view(path, key)?;
                        if self.plan.tuning.values_per_step.is_exceeded_by(suspects.len() + view.values.len())
                        {
                            return Err(TOO_MANY_VALUES);
                        }
                        suspects.extend(view.values_during(span).cloned());
                    }
                }
                // The child only filters this subquery's rows. A view that is first read at this position has been
                // reached by a flip in another child, so those that were read before it are enough.
                _ => {
                    let left = self.plan.term(child).index.as_ref().zip(flipped.as_ref());
                    let is_affected = |supports: &Supports| {
                        let rests = || supports.iter().filter_map(|(rest, _)| rest.as_deref());
                        left.is_none_or(|(index, keys)| {
                            rests().any(|row| keys.binary_search(&index.by.key(row)).is_ok())
                        })
                    };
                    self.probe.before().any_view(select, &mut |view| {
                        suspects.extend(
                            view.values
                                .iter()
                                .filter(|(_, it)| is_affected(it))
                                .map(|(value, _)| value.clone()),
                        );
                        Ok(false)
                    })?;
                }
            }
        }
        Ok(suspects)
    }
}
