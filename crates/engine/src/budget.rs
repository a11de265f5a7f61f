//! The engine has no clock, so it counts its work. One unit is about a hash lookup.

use std::ops::RangeInclusive;

/// Converts the steps that a filter took on one row. Its first thousand are in what every row of its plan is charged.
pub fn filter_units(steps: usize) -> usize {
    steps.saturating_sub(1024) / 32
}

/// How far a piece of work has come in one turn.
#[derive(PartialEq)]
pub enum Turn {
    Finished,
    /// The budget ran out.
    Paused,
    /// Its task will be woken when the store has answered.
    Waiting,
}

/// How much more work something may do.
pub struct Budget(isize);

impl Budget {
    pub fn new(units: usize) -> Budget {
        Budget(units.try_into().unwrap_or(isize::MAX))
    }

    pub fn unlimited() -> Budget {
        Budget(isize::MAX)
    }

    /// Returns `None` once the budget is overdrawn, so that a caller can give up with `?`.
    pub fn spend(&mut self, units: usize) -> Option<()> {
        self.charge(units);
        (self.0 >= 0).then_some(())
    }

    /// Records work that has been done whether or not the budget covered it.
    pub fn charge(&mut self, units: usize) {
        self.0 -= units as isize;
    }

    /// Does some work with at most so many of its units, and is charged for those that the work used.
    pub fn with_part(&mut self, most: usize, work: impl FnOnce(&mut Budget)) {
        let units = most.min(self.0.max(0) as usize);
        let mut part = Budget::new(units);
        work(&mut part);
        self.charge(part.used_of(units));
    }

    pub fn is_spent(&self) -> bool {
        self.0 <= 0
    }

    /// How much of a budget of `units` has been used. It can be more than `units`.
    pub fn used_of(&self, units: usize) -> usize {
        (units as isize - self.0) as usize
    }
}

/// Gets an answer in whichever of some ways is the cheapest, without knowing beforehand which that is.
///
/// Each way is tried with a budget that doubles until one of them finishes, or until all have failed with the last
/// budget. The total is a constant multiple of the cheapest way's cost, so there is no size at which the choice
/// suddenly goes wrong.
pub fn cheapest_of<T>(
    ways: usize,
    units: RangeInclusive<usize>,
    mut attempt: impl FnMut(usize, &mut Budget) -> Option<T>,
) -> Option<T> {
    let (first, last) = units.into_inner();
    let first = if ways == 1 { last } else { first.min(last) };
    let doubled = |units: &usize| (*units < last).then(|| units.saturating_mul(2).min(last));
    std::iter::successors(Some(first), doubled)
        .find_map(|units| (0..ways).find_map(|way| attempt(way, &mut Budget::new(units))))
}

/// [`cheapest_of`] two ways, with no limit.
pub fn cheaper_of<T>(
    first_units: usize,
    mut first: impl FnMut(&mut Budget) -> Option<T>,
    mut second: impl FnMut(&mut Budget) -> Option<T>,
) -> T {
    let attempt = |way, budget: &mut Budget| if way == 0 { first(budget) } else { second(budget) };
    cheapest_of(2, first_units..=usize::MAX, attempt).expect("the last budget is unlimited")
}

/// Fetches what a loop is about to need. Reads that follow one another closely wait for memory together, where those of a
/// longer loop wait one at a time.
pub fn prefetch<T>(reads: impl Iterator<Item = T>) {
    reads.for_each(|read| _ = std::hint::black_box(read));
}
