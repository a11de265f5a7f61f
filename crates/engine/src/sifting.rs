//! Drops the changes that fail a condition which all the members of a cohort have.
//!
//! Routing can use only conditions that have a key. Without this, each member of a scan's cohort would test every row
//! of a bulk load that concerns none of them.

use std::cell::Cell;
use std::sync::Arc;

use sv_query::CommonConditions;

use crate::budget::{Budget, filter_units};
use crate::event::Candidate;
use crate::plan::SharedPlan;

pub struct Sifting {
    common: Option<CommonConditions>,
    /// How many of the changes have been tested.
    done: usize,
    pub kept: Vec<Arc<Candidate>>,
}

impl Sifting {
    pub fn new(common: Option<CommonConditions>) -> Sifting {
        Sifting { common, done: 0, kept: Vec::new() }
    }

    /// Returns whether it has tested all the changes, which must be the same at each call.
    pub fn run(&mut self, plan: &SharedPlan, changes: &[Arc<Candidate>], budget: &mut Budget) -> bool {
        for change in &changes[self.done..] {
            // The members share the work of testing a spread's row anyway, and here it would be tested for each copy.
            if let Some(common) = self.common.as_ref().filter(|_| change.spread.is_none()) {
                if budget.is_spent() {
                    return false;
                }
                let units = Cell::new(plan.cost(1, change.row_bytes()));
                let charge = |steps| units.update(|units| units + filter_units(steps));
                self.kept
                    .extend(change.rows().any(|row| !common.rejects(row, &charge)).then(|| change.clone()));
                budget.charge(units.get());
            } else {
                self.kept.push(change.clone());
            }
            self.done += 1;
        }
        true
    }
}
