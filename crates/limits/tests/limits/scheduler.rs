use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::executor::LocalPool;
use futures::task::LocalSpawnExt;
use sv_limits::Scheduler;
use sv_model::Priority::{self, FirstSync, Move};

const ALLOWANCE: usize = 10;
const TURN: usize = 100;

struct Thread {
    scheduler: Arc<Scheduler>,
    tasks: LocalPool,
}

impl Thread {
    fn new() -> Thread {
        Thread { scheduler: Scheduler::new(ALLOWANCE, TURN), tasks: LocalPool::new() }
    }

    /// Starts a job of so many steps, and returns the count of the work that it has done.
    fn start(&mut self, (user, priority): (u32, Priority), steps: usize, cost: usize) -> Rc<Cell<usize>> {
        let (fuel, done) = (self.scheduler.fuel(user, priority), Rc::<Cell<usize>>::default());
        let counted = done.clone();
        let job = async move {
            for _ in 0..steps {
                fuel.spend(cost).await;
                counted.update(|done| done + cost);
            }
        };
        self.tasks.spawner().spawn_local(job).unwrap();
        self.tasks.run_until_stalled();
        done
    }

    fn run(&mut self, rounds: usize) {
        for _ in 0..rounds {
            self.scheduler.next_round(1);
            self.tasks.run_until_stalled();
        }
    }
}

#[test]
fn a_small_job_waits_for_nobody() {
    let mut thread = Thread::new();
    let storm = Vec::from_iter((0..1000).map(|user| thread.start((user, Move), 1000, 1)));
    assert!(storm.iter().all(|done| done.get() == ALLOWANCE));
    assert_eq!(thread.start((1000, Move), ALLOWANCE, 1).get(), ALLOWANCE);
}

#[test]
fn a_user_with_many_jobs_gets_no_more_than_one_with_a_single_job() {
    let mut thread = Thread::new();
    let many = Vec::from_iter((0..50).map(|_| thread.start((1, Move), usize::MAX, 1)));
    let single = thread.start((2, Move), usize::MAX, 1);
    thread.run(20);
    assert_eq!(many.iter().map(|done| done.get()).sum::<usize>(), ALLOWANCE + 10 * TURN);
    assert_eq!(single.get(), ALLOWANCE + 10 * TURN);
}

#[test]
fn a_storm_leaves_every_other_turn_to_first_syncs_and_a_search_does_not_delay_its_users_changes() {
    let mut thread = Thread::new();
    (0..1000).for_each(|user| drop(thread.start((user, Move), usize::MAX, 1)));
    let search = thread.start((1000, FirstSync), usize::MAX, 1);
    thread.run(10);
    assert_eq!(search.get(), ALLOWANCE + 5 * TURN);
    assert_eq!(thread.start((1000, Move), 5, 1).get(), 5);
}

#[test]
fn steps_that_cost_more_than_a_turn_are_paid_for() {
    let mut thread = Thread::new();
    let [coarse, fine] =
        [(1, 10 * TURN), (2, 1)].map(|(user, cost)| thread.start((user, Move), usize::MAX, cost));
    thread.run(200);
    assert!(coarse.get().abs_diff(fine.get()) <= 10 * TURN, "{} against {}", coarse.get(), fine.get());
}

#[test]
fn a_job_that_was_dropped_costs_the_others_one_turn_and_the_owner_hears_of_each_wait() {
    let mut thread = Thread::new();
    assert!(thread.scheduler.is_wanted().now_or_never().is_none());
    let fuel = thread.scheduler.fuel(1, Move);
    assert!(fuel.spend(ALLOWANCE).now_or_never().is_some() && fuel.spend(1).now_or_never().is_none());
    assert!(thread.scheduler.is_wanted().now_or_never().is_some());
    let other = thread.start((2, Move), ALLOWANCE + TURN, 1);
    thread.run(2);
    assert_eq!(other.get(), ALLOWANCE + TURN);
    assert!(thread.scheduler.is_wanted().now_or_never().is_none());
}

#[test]
fn each_round_brings_a_new_allowance() {
    let mut thread = Thread::new();
    for _ in 0..100 {
        assert_eq!(thread.start((1, Move), ALLOWANCE, 1).get(), ALLOWANCE);
        thread.scheduler.next_round(0);
    }
}

#[test]
fn a_step_that_cannot_pause_is_refused_once_its_user_has_nothing_left() {
    let scheduler = Thread::new().scheduler;
    assert!(scheduler.try_spend(1, Move, ALLOWANCE));
    assert!(!scheduler.try_spend(1, Move, 1));
    assert!(scheduler.try_spend(2, Move, 1));
    scheduler.next_round(0);
    assert!(scheduler.try_spend(1, Move, 1));
}
