//! The bound on the work and the memory that a filter may take.
//!
//! Work is counted and not timed, so a filter passes or fails alike on every node. A step is about a nanosecond or
//! two. Every byte that is allocated costs at least about a step, so one number bounds memory as well. An operation
//! pays before it starts, unless it is small whatever its operands are.

use std::cell::Cell;

use super::Evaluated;
use crate::EvalError;

pub const TOO_MUCH_WORK: EvalError =
    EvalError("the filter takes too much work or memory: use fewer terms, or shorter texts and lists");

/// The steps that are left.
#[derive(Debug)]
pub struct Allowance(Cell<usize>);

impl Allowance {
    /// What it costs to make one item of an array or of a jsonb value, besides its text.
    pub const ITEM: usize = 32;

    pub fn new(steps: usize) -> Allowance {
        Allowance(steps.into())
    }

    pub fn unlimited() -> Allowance {
        Allowance::new(usize::MAX)
    }

    pub fn left(&self) -> usize {
        self.0.get()
    }

    /// If too few steps are left, it takes them all and fails.
    #[inline]
    pub fn spend(&self, steps: usize) -> Evaluated<()> {
        let left = self.0.get().checked_sub(steps);
        self.0.set(left.unwrap_or(0));
        left.map(drop).ok_or(TOO_MUCH_WORK)
    }

    /// Does some work that may not touch the last so many steps.
    pub fn keeping<T>(&self, steps: usize, work: impl FnOnce() -> T) -> T {
        let kept = steps.min(self.left());
        self.0.update(|left| left - kept);
        let outcome = work();
        self.0.update(|left| left + kept);
        outcome
    }
}
