//! What a subscription's rows are at a position, for a caller that reads them itself.
//!
//! A *scope* is a subscription of plain rows from which the caller derives narrower queries. It asks which groups hold the
//! rows, reads those, and then asks which of the rows belong. Both answers come from the views alone, at once.

use sv_model::{Group, Position, Row};
use sv_query::{EvalError, Keys};

use super::Engine;
use crate::budget::Budget;
use crate::ids::SubscriptionId;
use crate::listing::Listing;
use crate::probe::{Memo, NOT_HYDRATED, Reader};
use crate::progress::Span;
use crate::reach::{Reach, roots};

/// Why a question about a scope has no answer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unanswered {
    /// Its views do not reach back to the position. A first sync there loads them, and holds them for a lease.
    NotHydrated,
    TooManyGroups,
    FilterFailed(EvalError),
    Ended,
}

impl From<EvalError> for Unanswered {
    fn from(error: EvalError) -> Unanswered {
        if error == NOT_HYDRATED { Unanswered::NotHydrated } else { Unanswered::FilterFailed(error) }
    }
}

impl Engine {
    /// The groups that may hold the subscription's rows at a position that the engine has reached, ascending and distinct.
    pub fn groups_at(&self, id: SubscriptionId, at: Position, most: usize) -> Result<Vec<Group>, Unanswered> {
        let (reader, memo) = (self.hydrated_reader(id, at)?, &mut Memo::default());
        let constants = reader.plan.outer().paths.iter().map(|path| match path.keys {
            Keys::Constant(list) => reader.params.keys(list).len(),
            Keys::Values(_) => 0,
        });
        let Some(most) = most.checked_sub(constants.sum()) else { return Err(Unanswered::TooManyGroups) };
        if reader.at(at, memo).has_more_values_than(most)? {
            return Err(Unanswered::TooManyGroups);
        }
        let mut listing = Listing::of(reader, at, memo)?;
        let may_have_rows = |group: &Group| !self.shared().empty.is_empty_from(group, at);
        loop {
            if let Some(groups) = listing.run_for(reader, memo, may_have_rows, &mut Budget::unlimited())? {
                return Ok(groups);
            }
        }
    }

    /// Whether each row is in the subscription's result at the position. One that comes with a group must also be sent under
    /// that group. It stops after a turn's work, so it may answer for only the first rows, but for at least one.
    pub fn admits<'r>(
        &self,
        id: SubscriptionId,
        at: Position,
        rows: impl IntoIterator<Item = (&'r Row, Option<&'r Group>)>,
    ) -> Result<Vec<bool>, Unanswered> {
        let (reader, mut rows) = (self.hydrated_reader(id, at)?, rows.into_iter());
        let (mut memo, mut verdicts) = (Memo::default(), Vec::new());
        let mut budget = Budget::new(self.shared().tuning.turn.get());
        while !budget.is_spent()
            && let Some((row, group)) = rows.next()
        {
            let probe = reader.at(at, &mut memo);
            verdicts.push(probe.includes(row)? && group.map_or(Ok(true), |it| probe.sends_under(it, row))?);
            budget.charge(1 + reader.plan.cost(1, row.encoded().len()) + memo.take_steps() / 2);
        }
        Ok(verdicts)
    }

    /// A probe cannot notice that a view is missing, so every view that the subscription reaches is looked for first.
    fn hydrated_reader(&self, id: SubscriptionId, at: Position) -> Result<Reader<'_>, Unanswered> {
        let reader @ Reader { views, plan, params } = self.reader(id).ok_or(Unanswered::Ended)?;
        let span = Span { after: at, through: at };
        if !Reach::walk(views, plan, roots(plan, params).collect(), span).missing.is_empty() {
            return Err(Unanswered::NotHydrated);
        }
        reader.at(at, &mut Memo::default()).check_single_values()?;
        Ok(reader)
    }
}
