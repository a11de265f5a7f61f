//! Inner queries, answered for one subscription at one position by following references between views.

use sv_model::{Key, Position, Row};
use sv_query::{EvalError, Keys, Params, SelectId, Subqueries};

use crate::view::{Supports, View};
use crate::{PathId, SharedPlan, Views};

/// A read fell outside a view's `since` and `upper`. Covering first rules that out, and this is the
/// second check: the alternative is a wrong answer.
pub const UNCOVERED: EvalError = EvalError("a view does not cover the position");

/// Up to this many, it is not worth looking for a smaller side to work from.
const FEW: usize = 8;

/// One subscription's way into the views.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub(crate) views: &'a Views,
    pub(crate) plan: &'a SharedPlan,
    pub(crate) params: &'a Params,
}

impl<'a> Reader<'a> {
    pub fn at(self, position: Position) -> Probe<'a> {
        Probe { reader: self, position }
    }

    pub(crate) fn view(self, path: PathId, key: &Key, position: Position) -> Result<&'a View, EvalError> {
        let view = self.views.view(self.plan.family(path), key);
        view.filter(|view| view.covers(position) && position <= self.views.upper).ok_or(UNCOVERED)
    }
}

#[derive(Clone, Copy)]
pub struct Probe<'a> {
    pub(crate) reader: Reader<'a>,
    position: Position,
}

type Test<'t, T> = &'t mut dyn FnMut(&T) -> Result<bool, EvalError>;

fn any<T>(
    items: impl IntoIterator<Item = T>,
    mut test: impl FnMut(T) -> Result<bool, EvalError>,
) -> Result<bool, EvalError> {
    items.into_iter().map(&mut test).find(|outcome| *outcome != Ok(false)).unwrap_or(Ok(false))
}

impl Probe<'_> {
    /// Whether the row is in the result of `select`.
    pub(crate) fn matches(&self, select: SelectId, row: &Row) -> Result<bool, EvalError> {
        self.reader.plan.plan.selects[select].matches(row, self.reader.params, self)
    }

    /// Whether any key that the path reaches passes the test.
    pub(crate) fn any_key(&self, keys: Keys, test: Test<'_, Key>) -> Result<bool, EvalError> {
        match keys {
            Keys::Constant(constant) => any(self.reader.params.keys(constant), test),
            Keys::Values(child) => self.any_value(child, &mut |key| Ok(!key.has_null() && test(key)?)),
        }
    }

    fn any_value(&self, select: SelectId, test: Test<'_, Key>) -> Result<bool, EvalError> {
        any(self.reader.plan.paths(select), |(id, path)| {
            self.any_key(path.keys, &mut |key| {
                let view = self.reader.view(id, key, self.position)?;
                any(view.values.iter(), |(value, supports)| {
                    Ok(self.supported(select, supports)? && test(value)?)
                })
            })
        })
    }

    fn supported(&self, select: SelectId, supports: &Supports) -> Result<bool, EvalError> {
        any(supports.iter().filter(|(_, versions)| versions.present_at(self.position)), |(rest, _)| {
            rest.as_deref().map_or(Ok(true), |row| self.matches(select, row))
        })
    }

    /// Whether the path's view of `key` holds the value.
    fn holds(&self, path: PathId, key: &Key, value: &Key) -> Result<bool, EvalError> {
        let supports = self.reader.view(path, key, self.position)?.values.get(value.encoded());
        supports.map_or(Ok(false), |supports| self.supported(path.select, supports))
    }

    fn reaches(&self, keys: Keys, key: &Key) -> Result<bool, EvalError> {
        match keys {
            Keys::Constant(constant) => Ok(self.reader.params.keys(constant).binary_search(key).is_ok()),
            Keys::Values(child) => self.contains(child, key),
        }
    }

    /// Works from the smaller side: the keys that this subscription reaches, or those that hold the value.
    fn path_contains(&self, path: PathId, keys: Keys, value: &Key) -> Result<bool, EvalError> {
        let Reader { views, plan, params } = self.reader;
        if let Keys::Constant(constant) = keys
            && params.keys(constant).len() <= FEW
        {
            return any(params.keys(constant), |key| self.holds(path, key, value));
        }
        let holders = views.families[plan.family(path)].holders.get(value.encoded());
        let mut budget = holders.size_hint().0;
        if budget > FEW {
            let mut found = false;
            let stopped = self.any_key(keys, &mut |key| {
                budget -= 1;
                found = self.holds(path, key, value)?;
                Ok(found || budget == 0)
            })?;
            if found || !stopped {
                return Ok(found);
            }
        }
        any(holders.filter_map(|id| views.views.get(id)), |view| {
            Ok(self.reaches(keys, &view.key)? && self.holds(path, &view.key, value)?)
        })
    }
}

impl Subqueries for Probe<'_> {
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        any(self.reader.plan.paths(select), |(id, path)| self.path_contains(id, path.keys, value))
    }

    fn any(&self, select: SelectId, test: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        self.any_value(select, &mut |value| Ok(test(value)))
    }
}
