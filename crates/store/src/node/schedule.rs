//! Decides which work gets a thread.
//!
//! The system shares the cores equally among the threads that can run. With many of those, a move would be as slow as an opening,
//! and the one thread that applies the log would fall behind it. So only about as much work runs at once as there are cores.
//!
//! Each priority has a *lane* for each kind of [`Job`]. A lane may always run one job, so that none starves. It runs more only on
//! the cores that are free, which go to the most urgent lane. Moves do not count the cores that others are using. Background work
//! runs while nothing else has had to wait, and otherwise only takes a step now and then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_ports::Priority;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep};

/// A longer wait for a turn is no mere burst, and the node counts as overloaded for `OVERLOAD_MEMORY` after it.
const BRIEF_WAIT: Duration = Duration::from_millis(25);
const OVERLOAD_MEMORY: Duration = Duration::from_millis(200);
const BACKGROUND_JOBS: usize = 2;
/// On an overloaded node, each step of background work waits this long. The peer that asked for it would not wait for ever.
const BACKGROUND_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum Job {
    Read,
    /// Taking in the rows of a fill.
    Intake,
    /// A sort, a long roll-back or the rows of a whole table.
    LongRead,
}

const JOBS: usize = 3;

#[derive(Default)]
struct Lane {
    running: usize,
    waiting: VecDeque<(Instant, oneshot::Sender<Turn>)>,
}

pub struct Schedule {
    cores: usize,
    state: Mutex<State>,
    background: Arc<Semaphore>,
}

#[derive(Default)]
struct State {
    /// By priority, and then by job.
    lanes: [Lane; Priority::Background as usize * JOBS],
    overloaded_at: Option<Instant>,
}

/// The turn ends when this is dropped.
pub enum Turn {
    InLane(Arc<Schedule>, usize),
    Background(#[expect(dead_code, reason = "it is only held")] OwnedSemaphorePermit),
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Turn::InLane(schedule, lane) = self {
            schedule.state.lock().lanes[*lane].running -= 1;
            schedule.give_turns();
        }
    }
}

impl Schedule {
    pub fn new(cores: usize) -> Arc<Schedule> {
        Arc::new(Schedule {
            cores,
            state: Mutex::default(),
            background: Semaphore::new(BACKGROUND_JOBS).into(),
        })
    }

    pub async fn take(self: &Arc<Self>, priority: Priority, job: Job) -> Turn {
        if priority == Priority::Background {
            let permit = self.background.clone().acquire_owned().await.expect("it is never closed");
            let began = Instant::now();
            while self.is_overloaded() && began.elapsed() < BACKGROUND_PAUSE {
                sleep(BRIEF_WAIT).await;
            }
            return Turn::Background(permit);
        }
        let (giver, turn) = oneshot::channel();
        self.state.lock().lanes[priority as usize * JOBS + job as usize]
            .waiting
            .push_back((Instant::now(), giver));
        self.give_turns();
        turn.await.expect("it waits until it is given a turn")
    }

    /// Whether work that somebody waits for is queueing. Only the queues of short jobs count, since a few long ones make a
    /// queue even on an idle node.
    pub fn is_overloaded(&self) -> bool {
        let state = self.state.lock();
        let mut waiting = state
            .lanes
            .iter()
            .step_by(JOBS)
            .flat_map(|lane| lane.waiting.iter().find(|it| !it.1.is_closed()));
        state.overloaded_at.is_some_and(|at| at.elapsed() < OVERLOAD_MEMORY)
            || waiting.any(|(since, _)| since.elapsed() > BRIEF_WAIT)
    }

    fn give_turns(self: &Arc<Self>) {
        while let Some((giver, lane)) = self.next() {
            _ = giver.send(Turn::InLane(self.clone(), lane));
        }
    }

    /// Whose turn it is now, and in which lane.
    fn next(&self) -> Option<(oneshot::Sender<Turn>, usize)> {
        let State { lanes, overloaded_at } = &mut *self.state.lock();
        let [moves, all] =
            [&lanes[..JOBS], &lanes[..]].map(|lanes| lanes.iter().map(|it| it.running).sum::<usize>());
        for (index, Lane { running, waiting }) in lanes.iter_mut().enumerate() {
            let (priority, is_short) = (Priority::ALL[index / JOBS], index % JOBS == Job::Read as usize);
            let most = match priority {
                _ if is_short => self.cores,
                Priority::Scan => 2,
                _ => 4,
            };
            let has_core = (if priority == Priority::Move { moves } else { all }) < self.cores;
            while waiting.pop_front_if(|(_, giver)| giver.is_closed()).is_some() {}
            if let Some((since, giver)) =
                waiting.pop_front_if(|_| *running == 0 || has_core && *running < most)
            {
                *running += 1;
                if is_short && since.elapsed() > BRIEF_WAIT {
                    *overloaded_at = Some(Instant::now());
                }
                return Some((giver, index));
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn take_all(schedule: &Arc<Schedule>, priority: Priority, job: Job) -> Vec<Turn> {
        std::iter::from_fn(|| schedule.take(priority, job).now_or_never()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn openings_share_the_cores_and_moves_do_not_wait_for_them() {
        let schedule = Schedule::new(4);
        let lanes = [
            (Priority::FirstSync, Job::LongRead),
            (Priority::FirstSync, Job::Read),
            (Priority::Resume, Job::Intake),
            (Priority::Move, Job::Read),
        ];
        let turns = lanes.map(|(priority, job)| take_all(&schedule, priority, job));
        assert_eq!(turns.each_ref().map(Vec::len), [4, 1, 1, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_free_core_goes_to_the_most_urgent_and_never_to_one_who_has_left() {
        let schedule = Schedule::new(4);
        let _resume = schedule.take(Priority::Resume, Job::Read).await;
        let mut openings = take_all(&schedule, Priority::FirstSync, Job::Read);
        let [mut opening, mut left, mut resume] = [Priority::FirstSync, Priority::Resume, Priority::Resume]
            .map(|it| schedule.take(it, Job::Read).boxed());
        assert!([&mut opening, &mut left, &mut resume].iter_mut().all(|it| it.now_or_never().is_none()));
        drop((left, openings.pop()));
        let turn = resume.now_or_never();
        assert!(turn.is_some() && (&mut opening).now_or_never().is_none());
        drop(turn);
        assert!(opening.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn background_work_only_creeps_while_reads_queue() {
        let schedule = Schedule::new(4);
        let step = async || {
            let began = Instant::now();
            schedule.take(Priority::Background, Job::Read).await;
            began.elapsed()
        };
        let reads = take_all(&schedule, Priority::FirstSync, Job::Read);
        assert_eq!(step().await, Duration::ZERO);
        let mut waiting = schedule.take(Priority::FirstSync, Job::Read).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        sleep(2 * BRIEF_WAIT).await;
        assert_eq!(step().await, BACKGROUND_PAUSE);
        drop(reads);
        assert_eq!([step().await, step().await], [OVERLOAD_MEMORY, Duration::ZERO]);
    }
}
