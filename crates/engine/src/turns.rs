//! One worker, as a thread holds it while the workers run side by side.

use std::sync::Arc;

use sv_query::Plan;

use crate::budget::Budget;
use crate::interface::Effect;
use crate::live::Live;
use crate::shared::Shared;
use crate::tasks::Tasks;
use crate::worker::Worker;

pub struct Turns<'a> {
    pub(crate) shared: &'a Shared,
    pub(crate) worker: &'a mut Worker,
    pub(crate) live: Live<'a>,
    pub(crate) tasks: &'a mut Tasks,
}

impl<'a> Turns<'a> {
    pub fn has_work(&self) -> bool {
        self.worker.scheduler.has_work() && !self.waits_for_writer()
    }

    /// A subscription has gone live ahead of some of its views, and nothing holds it back until the writer has heard.
    fn waits_for_writer(&self) -> bool {
        !self.worker.to_hydrate.is_empty()
    }

    /// The plan that the next turn is for.
    pub fn next_plan(&self) -> Option<&'a Arc<Plan>> {
        Some(&self.shared.plans.find(self.worker.scheduler.next_plan()?)?.plan)
    }

    /// Does a fraction of a millisecond's work.
    pub fn take_one(&mut self) {
        let Some(lane) = self.worker.scheduler.begin_turn() else { return };
        let mut budget = Budget::new(self.shared.tuning.turn.get());
        while !budget.is_spent()
            && !self.waits_for_writer()
            && let Some(task) = self.worker.scheduler.next_task(lane)
        {
            budget.charge(1);
            self.tasks.run(self.shared, self.worker, &mut self.live, task, &mut budget);
        }
        self.worker.end_turn(self.shared, lane, &budget);
    }

    /// The effects of its turns, in order. Those that the driver leaves here are returned with the other workers'.
    pub fn effects(&mut self) -> &mut Vec<Effect> {
        &mut self.worker.effects
    }
}
