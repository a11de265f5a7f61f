//! What a subscription's rows are at a position, for a caller that reads them itself.
//!
//! A *scope* is a subscription of plain rows from which the caller derives narrower queries. It asks which groups hold the
//! rows, reads those, and then asks which of the rows belong. Both answers come from the views alone, at once.

use sv_model::{Group, Position, Row, planted};
use sv_query::{EvalError, Filter, Keys};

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
    FilterFailed(EvalError),
    Ended,
}

impl From<EvalError> for Unanswered {
    fn from(error: EvalError) -> Unanswered {
        if error == NOT_HYDRATED { Unanswered::NotHydrated } else { Unanswered::FilterFailed(error) }
    }
}

impl Engine {
    /// The groups that the subscription reaches at a position that the engine has reached, ascending and distinct. It leaves
    /// out some that are empty. It is `None` if listing them would visit more than so many views and values.
    pub fn groups_at(
        &self,
        id: SubscriptionId,
        at: Position,
        most: usize,
    ) -> Result<Option<Vec<Group>>, Unanswered> {
        let (reader, memo) = (self.hydrated_reader(id, at)?, &mut Memo::default());
        let constants = reader.plan.outer().paths.iter().map(|path| match path.keys {
            Keys::Constant(list) => reader.params.keys(list).len(),
            Keys::Values(_) => 0,
        });
        let Some(most) = most.checked_sub(constants.sum()) else { return Ok(None) };
        if reader.at(at, memo).has_more_values_than(most)? {
            return Ok(None);
        }
        let mut listing = Listing::of(reader, at, memo)?;
        let may_have_rows = |group: &Group| !self.shared().empty.is_empty_from(group, at);
        loop {
            match listing.run_for(reader, memo, may_have_rows, &mut Budget::unlimited())? {
                // A listing stops testing a subquery's rows once they have been costly.
                Some(groups) if reader.plan.plan.selects[1..].iter().all(|it| it.keyed) => {
                    return Ok(Some(groups));
                }
                Some(groups) => return self.groups_among(id, at, &groups).map(Some),
                None => {}
            }
        }
    }

    /// Those of some groups that it reaches, however many others it has.
    pub fn groups_among(
        &self,
        id: SubscriptionId,
        at: Position,
        groups: &[Group],
    ) -> Result<Vec<Group>, Unanswered> {
        let (reader, memo, mut reached) = (self.hydrated_reader(id, at)?, &mut Memo::default(), Vec::new());
        let probe = reader.at(at, memo);
        for group in groups.iter().filter(|group| !self.shared().empty.is_empty_from(group, at)) {
            for path in
                reader.plan.outer().paths.iter().filter(|it| it.index.arrangement == group.arrangement)
            {
                let is_listed =
                    path.only.map_or(Ok(true), |only| probe.reaches(Keys::Constant(only), &group.key));
                if is_listed? && probe.reaches(path.keys, &group.key)? || planted!("unreached-group-listed") {
                    reached.push(group.clone());
                    break;
                }
            }
        }
        Ok(reached)
    }

    /// Its [permission](sv_query::Plan::permission) at a position. Longer lists would take more time than asking about each row of
    /// a window does.
    pub fn permission_at(&self, id: SubscriptionId, at: Position) -> Result<Option<Filter>, Unanswered> {
        let (reader, memo) = (self.hydrated_reader(id, at)?, &mut Memo::default());
        let most = self.shared().tuning.groups_per_turn.get() / 32;
        let values = &mut |select| reader.at(at, memo).few_values(select, most).ok().flatten();
        Ok(reader.plan.plan.permission(reader.params, values))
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
