//! Leaves out the deltas that flip their value for nobody, before anything is read for them.
//!
//! A view keeps the columns that its subquery's filter reads, so each write to one is a new kind of row. If the filter has
//! `active_at > now() - …`, every touch of a project would then move all its tasks for all its team.
//!
//! The filter is tested once for each set of its own constants, and under every answer that its subqueries might give. If
//! one of those answers changes in the same transaction, that has a delta of its own, which leads to the value as well.

use std::cell::{Cell, RefCell};

use sv_model::{Key, Position};
use sv_query::{EvalError, Params, SelectId, Subqueries};

use super::Locator;
use crate::budget::filter_units;
use crate::ids::Set;
use crate::probe::{Memo, Reader};
use crate::progress::Span;
use crate::reach::ViewKey;
use crate::views::{Delta, Supports, View};

/// The value is then taken to have flipped.
const UNPROVED: EvalError = EvalError("the value may have flipped");

/// A filter may ask its subqueries this many things about one value's rows.
const MOST_ASSUMPTIONS: usize = 6;

/// A subquery, a value, and for [`Subqueries::might_equal`] the number of listed columns.
type Question = (SelectId, Key, Option<usize>);

/// Stands for the subqueries of any reader with these constants.
struct Assuming<'a> {
    reader: Reader<'a>,
    position: Position,
    answers: RefCell<Vec<(Question, bool)>>,
    /// The work that all the locator's proofs have taken.
    work: &'a Cell<usize>,
}

impl Assuming<'_> {
    fn answer(&self, question: Question) -> Result<bool, EvalError> {
        let mut answers = self.answers.borrow_mut();
        match answers.iter().find(|(known, _)| *known == question) {
            Some((_, answer)) => Ok(*answer),
            None if answers.len() == MOST_ASSUMPTIONS => Err(UNPROVED),
            None => Ok(answers.push_mut((question, true)).1),
        }
    }

    /// Goes on to the next answers. Returns false if all have been tried.
    fn assume_otherwise(&self) -> bool {
        let mut answers = self.answers.borrow_mut();
        while answers.pop_if(|(_, answer)| !*answer).is_some() {}
        answers.last_mut().map(|(_, answer)| *answer = false).is_some()
    }

    fn spend(&self, units: usize) -> Result<(), EvalError> {
        self.work.update(|work| work + units);
        if self.work.get() > self.reader.plan.tuning.values_per_step.get() { Err(UNPROVED) } else { Ok(()) }
    }

    /// Fails unless the value is in the view's result either both before and after the deltas' transaction, or neither.
    fn prove_no_flip(
        &self,
        select: SelectId,
        supports: &Supports,
        deltas: &[&Delta],
    ) -> Result<(), EvalError> {
        let (before, after) = (self.position.before(), self.position);
        let passes = |rest: &Option<_>| {
            self.spend(4)?;
            let filter = &self.reader.plan.plan.selects[select];
            filter.matches_reached(rest.as_deref().ok_or(UNPROVED)?, self.reader.params, self)
        };
        loop {
            let mut is_supported = [false; 2];
            for (rest, versions) in deltas.iter().filter_map(|delta| supports.get(&delta.rest)) {
                if passes(rest)? {
                    is_supported[0] |= versions.present_at(before);
                    is_supported[1] |= versions.present_at(after);
                }
            }
            let mut others = supports.around(after).filter(|(_, it)| it.present_throughout(Span::of(after)));
            while is_supported[0] != is_supported[1] && !passes(others.next().ok_or(UNPROVED)?.0)? {}
            if !self.assume_otherwise() {
                return Ok(());
            }
        }
    }
}

impl Subqueries for Assuming<'_> {
    fn contains(&self, select: SelectId, value: &Key) -> Result<bool, EvalError> {
        self.answer((select, value.clone(), None))
    }

    fn might_equal(&self, select: SelectId, left: &Key, listed: usize) -> Result<bool, EvalError> {
        self.answer((select, left.clone(), Some(listed)))
    }

    fn any(&self, _: SelectId, _: &mut dyn FnMut(&Key) -> bool) -> Result<bool, EvalError> {
        Err(UNPROVED)
    }

    fn now(&self, select: SelectId) -> Result<i64, EvalError> {
        let memo = &mut Memo::default();
        let probe = self.reader.at(self.position, memo);
        let reading = probe.now(select)?;
        if probe.before().now(select)? == reading { Ok(reading) } else { Err(UNPROVED) }
    }

    fn charge(&self, steps: usize) {
        _ = self.spend(2 * filter_units(steps));
    }
}

impl<'a> Locator<'a> {
    /// The deltas that may have flipped their values for somebody, in the order of their positions.
    pub(super) fn flipped(&self, (path, key): &ViewKey, view: &'a View) -> Vec<&'a Delta> {
        let mut flips = Vec::from_iter(view.deltas_in(self.span).filter(|delta| view.is_flip(delta)));
        let (plan, views) = (self.router.plan, self.router.views);
        let select = plan.select_of(*path);
        if plan.plan.selects[select].keyed || plan.plan.selects[select].needs_two_rows {
            return flips;
        }
        let name = |delta: &&'a Delta| (delta.position, &delta.value);
        let mut sorted = flips.clone();
        sorted.sort_by_key(name);
        let touches = sorted.chunk_by(|a, b| name(a) == name(b)).filter_map(|same| {
            let supports = view.values.get(same[0].value.encoded())?;
            supports.total().present_throughout(Span::of(same[0].position)).then_some((supports, same))
        });
        let touches = RefCell::new(Vec::from_iter(touches));
        if touches.borrow().is_empty() {
            return flips;
        }
        // Rows that are routed by the readers' own groups may cost less to read than those readers do to visit.
        let most_readers = match plan.outer_term(select).filter(|_| plan.has_own_groups()) {
            Some((_, index)) => {
                plan.tuning.values_asked.get()
                    + 4 * touches.borrow().len() * self.sizes.cost(index.arrangement)
            }
            None => usize::MAX,
        };
        let (classes, readers) = (RefCell::new(Set::default()), Cell::new(0));
        let has_given_up = self.router.any_reader((*path, key), |id| {
            readers.update(|count| count + 1);
            self.proving_work.update(|work| work + 1);
            let is_new =
                |params: &&'a Params| classes.borrow_mut().insert(plan.plan.own_constants(select, params));
            if let Some(params) = (self.params)(id, self.span.through).filter(is_new) {
                touches.borrow_mut().retain(|(supports, deltas)| {
                    let (reader, position) = (Reader { views, plan, params }, deltas[0].position);
                    let assuming =
                        Assuming { reader, position, answers: RefCell::default(), work: &self.proving_work };
                    assuming.prove_no_flip(select, supports, deltas).is_ok()
                });
            }
            touches.borrow().is_empty()
                || readers.get() > most_readers
                || self.proving_work.get() > plan.tuning.values_per_step.get()
        });
        if !has_given_up {
            let touches = touches.into_inner();
            flips.retain(|delta| {
                touches.binary_search_by_key(&name(delta), |(_, same)| name(&same[0])).is_err()
            });
        }
        flips
    }
}
