//! Bounds the pages that all plans together are reading for ticks of the clock.
//!
//! Other moves follow from writes. A tick moves rows in every plan that has a filter on the time, in every second.

use std::collections::VecDeque;

use crate::ids::Set;
use crate::scheduler::{Scheduler, Task};
use crate::tuning::Tuning;

#[derive(Default)]
pub struct TickPages {
    /// The moves that may each have one page under way.
    admitted: Set<Task>,
    waiting: Set<Task>,
    /// Those that wait, in order, and some that have left.
    queue: VecDeque<Task>,
}

impl TickPages {
    /// Whether a move may read a page now. If not, it is woken when it may.
    pub fn admit(&mut self, task: Task, tuning: &Tuning) -> bool {
        if self.admitted.contains(&task) || !tuning.concurrent_moves.is_reached_by(self.admitted.len()) {
            self.admitted.insert(task);
            return true;
        }
        self.queue.extend(self.waiting.insert(task).then_some(task));
        false
    }

    /// Gives a move's place, if it has one, to the next.
    pub fn leave(&mut self, task: Task, scheduler: &mut Scheduler) {
        self.waiting.remove(&task);
        if self.admitted.remove(&task)
            && let Some(next) =
                std::iter::from_fn(|| self.queue.pop_front()).find(|it| self.waiting.remove(it))
        {
            self.admitted.insert(next);
            scheduler.wake(next);
        }
    }
}
