//! A slice of the engine's work. It begins on the driver's thread, since most slices end before another thread would have
//! woken, and goes on with all the workers at once if there is more to do.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::{Effect, Input, Turns};
use sv_query::Plan;
use tokio::time::Instant;

use super::{HandOvers, State, WRITE_COST, recipients};
use crate::tail_writer::Filling;

/// A slice ends when the clients that it has woken have about five milliseconds of writing to do.
pub(crate) const SLICE_ROWS: usize = 8192;
const SLICE_TIME: Duration = Duration::from_millis(2);
/// This bounds a slice where time stands still, as it does in the simulation.
const SLICE_TURNS: usize = 256;
/// Other threads are woken after the work of this many full turns.
const TURNS_ALONE: u64 = 2;

/// A turn that is for a plan, and when it began.
fn begin_turn(plan: Option<&Arc<Plan>>) -> Option<(Arc<Plan>, Instant)> {
    plan.map(|plan| (plan.clone(), Instant::now()))
}

/// The writing that an effect causes, in rows, if it has one client.
fn rows_of(effect: &Effect) -> usize {
    match effect {
        Effect::Deliver { events, .. } | Effect::CaughtUp { events, .. } => WRITE_COST + events.len(),
        Effect::Synced { rows, .. } => rows.len(),
        _ => 0,
    }
}

impl State {
    /// `has_backlog` says whether the last slice left work undone. This one is `stretch` times the usual size.
    pub fn work_for_a_slice(&mut self, has_backlog: bool, stretch: u32) {
        let (time, most_rows) = (stretch * SLICE_TIME, stretch as usize * SLICE_ROWS);
        let (began, turns_alone) = (Instant::now(), if has_backlog { 0 } else { TURNS_ALONE });
        let alone_until = self.engine.work_done() + turns_alone * self.front.config.tuning.turn.get() as u64;
        for _ in 0..SLICE_TURNS {
            if !self.engine.has_work() || self.woken >= most_rows || began.elapsed() > time {
                return;
            } else if self.work_counted >= alone_until && self.engine.busy_workers() > 1 {
                return self.work_together(time, most_rows);
            }
            let turn = begin_turn(self.engine.next_plan());
            self.step(Input::Work);
            self.count_work();
            self.count_turn(turn.map(|(plan, began)| (plan, began.elapsed())));
        }
    }

    /// The writer goes first, since deliveries wait for its moves. It and the workers each have the slice's time.
    fn work_together(&mut self, time: Duration, most_rows: usize) {
        let deadline = Instant::now() + time;
        for _ in 0..SLICE_TURNS {
            if !self.engine.writer_has_work() || Instant::now() > deadline {
                break;
            }
            self.step(Input::WorkOfWriter);
            self.count_work();
        }
        let most_turns = if self.front.config.pool.is_some() { SLICE_TURNS } else { self.turns_together };
        // A turn can outlast the slice. The others go on meanwhile, until every worker has seen the time run out.
        let (now, turns, unaware) = (Instant::now(), Mutex::new(Vec::new()), AtomicUsize::new(0));
        let (tails, delays) = (&self.tails, &self.delays);
        let effects = self.engine.work_together(now - self.started, |mut worker: Turns<'_>| {
            let (mut own, mut rows, mut is_aware) = (Vec::new(), 0, false);
            let (mut filling, mut done, mut may_fill) = (Filling::default(), HandOvers::default(), true);
            unaware.fetch_add(1, Relaxed);
            while worker.has_work() && own.len() < most_turns && rows < most_rows && unaware.load(Relaxed) > 0
            {
                let (turn, known) = (begin_turn(worker.next_plan()), worker.effects().len());
                worker.take_one();
                rows += worker.effects()[known..].iter().map(rows_of).sum::<usize>();
                tails.prefetch(recipients(&worker.effects()[known..]));
                // The worker fills the tails itself. A delivery must not overtake the start or the end of its tail,
                // and the engine has yet to add any related rows.
                let is_final = |effect: &mut Effect| match effect {
                    Effect::Deliver { subscription, .. } => {
                        may_fill && tails.get(*subscription).is_some_and(|it| it.plan.relations.is_empty())
                    }
                    Effect::Live { .. } | Effect::FellBehind { .. } => {
                        may_fill = false;
                        false
                    }
                    _ => false,
                };
                for effect in worker.effects().extract_if(known.., is_final) {
                    let Effect::Deliver { subscription, through, events } = effect else { continue };
                    done.count(delays, &tails[subscription], &events);
                    filling.deliver(&tails[subscription], through, events);
                }
                own.push(turn.map(|(plan, began)| (plan, began.elapsed())));
                if now.elapsed() >= time && !std::mem::replace(&mut is_aware, true) {
                    unaware.fetch_sub(1, Relaxed);
                }
            }
            unaware.fetch_sub(usize::from(!is_aware), Relaxed);
            turns.lock().push((own, filling, done));
        });
        self.count_work();
        // The simulation's clock moves only here, so the turns that fit in the time are learnt from the last slice.
        let fits = if now.elapsed() > time { most_turns / 2 } else { most_turns + 1 };
        self.turns_together = fits.clamp(1, SLICE_TURNS / 8);
        for (turns, filling, done) in turns.into_inner() {
            turns.into_iter().for_each(|turn| self.count_turn(turn));
            self.tails.adopt(filling);
            self.count_hand_overs(done);
        }
        effects.into_iter().for_each(|effect| self.carry_out(effect, None));
    }

    fn count_work(&mut self) {
        let done = self.engine.work_done();
        self.work_done.increment(done - std::mem::replace(&mut self.work_counted, done));
    }

    fn count_turn(&mut self, turn: Option<(Arc<Plan>, Duration)>) {
        self.scan_limits
            .count_turn(turn.as_ref().is_some_and(|(plan, _)| plan.scanned_tables().next().is_some()));
        if let Some((plan, time)) = turn {
            self.scans.charge(&plan, time);
            self.plan_times.charge(&plan, time);
        }
    }
}
