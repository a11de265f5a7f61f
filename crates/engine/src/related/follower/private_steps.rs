//! What a [private](crate::related::private) follower does before and after each step.

use std::cell::RefCell;

use sv_model::Position;

use super::{Common, Follower, Wait, due_at, first_of, note};
use crate::budget::{Budget, Turn};
use crate::interface::{LATEST, Reason};
use crate::plan::SharedPlan;
use crate::probe::Reader;
use crate::related::lookup::Trace;
use crate::related::needs::{Difference, Read};
use crate::related::parties::Parties;
use crate::related::private::Private;
use crate::related::watches::Watch;

impl Follower {
    /// Does a part of the step at a position. It has taken the step once its groups lack nothing.
    pub(super) fn step_privately(
        &mut self,
        private: &mut Private,
        (reader @ Reader { views, plan, .. }, position): (Reader<'_>, Position),
        common: &mut Common,
        budget: &mut Budget,
    ) -> Result<Option<Wait>, Reason> {
        let parties = &mut common.parties;
        if private.begin_step(position)
            && (self.due.get(&position).is_some_and(|due| due.has_flips())
                || self.has_spare_watches(plan, parties))
        {
            self.watch(Read::All(private.reread(position)), parties);
        }
        let watched_from = if self.is_live() { views.frontier() } else { LATEST };
        self.watch(Read::More(private.add_lacking(reader, position, watched_from)), parties);

        private.next_change().into_iter().for_each(|transaction| _ = due_at(&mut self.due, transaction));
        let trace = RefCell::default();
        let turn = private.advance(reader, (position, self.through), &trace, budget)?;
        let Trace { missing, missing_from, views: read, watches, next_flips, work, .. } = trace.take();
        budget.charge(8 + work);
        // The log goes on between its turns, so it cannot leave these to the end of the step.
        first_of(next_flips).into_iter().for_each(|flip| note(&mut self.due, flip));
        let watches = self.bounded(watches, private, plan, parties);
        let is_of_all = self.is_opening() || private.reread_at == Some(position);
        self.watch(if is_of_all { Read::SoFar(watches) } else { Read::More(watches) }, parties);
        match (missing_from, turn) {
            (Some(from), _) => {
                // Any number of hidden rows may each need a view.
                self.wanted.take_if(|_| std::mem::take(&mut private.has_advanced));
                return self.wait_for((missing, from), read);
            }
            (_, Turn::Waiting) => {
                return Ok(Some(Wait::Page(private.request(&plan.tuning, self.priority()).into())));
            }
            (_, Turn::Paused) => return Ok(None),
            (_, Turn::Finished) => {}
        }

        let wait = self.work_out((reader, Some(private)), position, common, budget)?;
        if wait.is_none() && private.lacking.is_empty() && !self.is_sorting() {
            let references = &common.parties.needs(self.id).references;
            self.next_read = match self.opening {
                Some(_) => (position < watched_from).then(|| Position(position.0 + 1)),
                None => private.finish_step(reader, position, references)?,
            };
        }
        Ok(wait)
    }

    fn watch(&self, read: Read, parties: &mut Parties) {
        parties.step(self.id, 0, |needs, _| (needs.note(read, Difference::default()), None));
    }

    /// Hidden rows can ask the subqueries about any number of values. Past a bound, it watches their tables instead.
    fn bounded(
        &self,
        mut watches: Vec<Watch>,
        private: &mut Private,
        SharedPlan { plan, tuning, .. }: &SharedPlan,
        parties: &Parties,
    ) -> Vec<Watch> {
        let count = parties.needs(self.id).size() + watches.len();
        private.watches_tables |= !parties.index().has_room_for(4 * count, tuning.limits.view_bytes);
        if private.watches_tables {
            watches.retain(|watch| matches!(watch, Watch::Use(_)));
            let subqueries = plan.relations.iter().flat_map(|relation| &relation.plan.selects[1..]);
            watches.extend(subqueries.filter(|it| !it.paths.is_empty()).map(|it| Watch::Table(it.table)));
        }
        watches
    }
}
