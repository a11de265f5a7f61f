//! The engine has no clock, so it counts its work. One unit is about a hash lookup.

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
/// Each way is tried with a budget that doubles until one of them finishes. The total is a constant
/// multiple of the cheapest way's cost, so there is no size at which the choice suddenly goes wrong.
pub fn cheapest_of<T>(
    ways: usize,
    first_units: usize,
    mut attempt: impl FnMut(usize, &mut Budget) -> Option<T>,
) -> T {
    let mut units = if ways == 1 { usize::MAX } else { first_units };
    loop {
        if let Some(answer) = (0..ways).find_map(|way| attempt(way, &mut Budget::new(units))) {
            return answer;
        }
        units *= 2;
    }
}

/// [`cheapest_of`] two ways.
pub fn cheaper_of<T>(
    first_units: usize,
    mut first: impl FnMut(&mut Budget) -> Option<T>,
    mut second: impl FnMut(&mut Budget) -> Option<T>,
) -> T {
    cheapest_of(2, first_units, |way, budget| if way == 0 { first(budget) } else { second(budget) })
}
