//! A slice of the engine's work, after which the worker's other tasks run.

use std::time::Duration;

use sv_engine::Input;
use tokio::time::Instant;

use super::State;
use crate::ledger::{self, Subject};

/// A slice ends when the clients that it has woken have about five milliseconds of writing to do.
const SLICE_ROWS: usize = 8192;
const SLICE_TIME: Duration = Duration::from_millis(2);
/// This bounds a slice where time stands still, as it does in the simulation.
const SLICE_TURNS: usize = 256;

impl State {
    /// The slice is `stretch` times the usual size.
    pub fn work_for_a_slice(&mut self, stretch: u32) {
        let mut now = Instant::now();
        let (deadline, most_rows) = (now + stretch * SLICE_TIME, stretch as usize * SLICE_ROWS);
        for _ in 0..SLICE_TURNS {
            if !self.engine.has_work() || self.woken >= most_rows || now > deadline {
                return;
            }
            let plan = self.engine.next_plan().cloned();
            let entered =
                ledger::enter(|| Some(Subject::plan(self.engine.next_user(), plan.as_ref()?.digest)));
            self.step(Input::Work);
            drop(entered);
            let done = self.engine.work_done();
            self.work_done.increment(done - std::mem::replace(&mut self.work_counted, done));
            let time = std::mem::replace(&mut now, Instant::now()).elapsed();
            self.scan_limits.count_turn(plan.as_ref().is_some_and(|it| it.scanned_tables().next().is_some()));
            if let Some(plan) = plan {
                self.scans.charge(&plan, time);
                self.plan_times.charge(&plan, time);
            }
        }
    }
}
