//! Which piece of work the engine does next.
//!
//! Each plan has a queue for each class of work, and the queues share the processor by fair queueing: the one
//! that has had the least goes next. A storm, a wave of first syncs or a costly filter therefore slows its own
//! queue, and an ordinary change never waits for more than a turn of each.
//!
//! A plan with many subscriptions has a larger share. Otherwise a thousand clients of one query would get no more of a
//! busy engine than each of fifty clients who have a query to themselves, and would be the last to be served.

use std::collections::{BTreeSet, VecDeque};

use crate::ids::{CohortId, LoadId, Map, MoveId, PageId, PlanId, RequestId, SubscriptionId, WorkerId};

/// Small deliveries get this many times the share of any other class.
const SMALL_DELIVERY_SHARE: u64 = 8;
/// A plan's share is the square root of the number of its subscriptions, up to this. So no plan can crowd out the rest.
const LARGEST_PLAN_SHARE: usize = 16;

/// A piece of work that can be waiting for its turn, for a page from the store, or for views to load. Running one
/// that has nothing to do, or that no longer exists, is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Task {
    pub worker: WorkerId,
    pub plan: PlanId,
    pub job: Job,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Job {
    /// Decide what has been routed to a live subscription.
    Deliver {
        subscription: SubscriptionId,
        scale: Scale,
    },
    /// Find out which rows the plan's oldest waiting transactions may have moved.
    Locate,
    /// Read those rows.
    Move(MoveId),
    Load(LoadId),
    /// Read a page of rows for windows.
    Page(PageId),
    /// Start the cohorts that are due.
    FormCohorts,
    CatchUp(CohortId),
    FirstSync(RequestId),
}

/// How much work a delivery is part of. Each scale has a queue, so a delivery waits only behind others of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scale {
    Small,
    /// The logarithm of the rows that it and others have been given together.
    Bulk(u8),
    /// A window that is going live. Those arrive in waves.
    Opening,
}

impl Scale {
    pub fn of_rows(rows: usize) -> Scale {
        Scale::Bulk(rows.max(1).ilog(16) as u8)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Class {
    Deliveries(Scale),
    Moves,
    CatchUps,
    FirstSyncs,
    /// Tasks that have been [postponed](Scheduler::postpone).
    Costly,
}

/// One of the queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane(Class, PlanId);

impl Lane {
    pub fn plan(self) -> PlanId {
        self.1
    }
}

impl Task {
    fn lane(self) -> Lane {
        let class = match self.job {
            Job::Deliver { scale, .. } => Class::Deliveries(scale),
            Job::Locate | Job::Move(_) | Job::Load(_) | Job::Page(_) => Class::Moves,
            Job::FormCohorts | Job::CatchUp(_) => Class::CatchUps,
            Job::FirstSync(_) => Class::FirstSyncs,
        };
        Lane(class, self.plan)
    }
}

/// The writer has one, and so has each worker.
pub struct Scheduler {
    worker: WorkerId,
    /// Other workers' tasks that have been woken here.
    foreign: Vec<Task>,
    /// A lane is here for as long as it has tasks or is taking its turn.
    queues: Map<Lane, VecDeque<Job>>,
    /// The lanes that wait for a turn, by the virtual time at which they are due.
    due: BTreeSet<(u64, Lane)>,
    /// The virtual time, which advances with the work that a lane does.
    now: u64,
}

impl Scheduler {
    pub fn new(worker: WorkerId) -> Scheduler {
        let (foreign, queues, due, now) = Default::default();
        Scheduler { worker, foreign, queues, due, now }
    }

    pub fn take_foreign(&mut self) -> Vec<Task> {
        std::mem::take(&mut self.foreign)
    }

    pub fn has_work(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn wake(&mut self, task: Task) {
        match task.worker == self.worker {
            true => self.queue(task.lane()).push_back(task.job),
            false => self.foreign.push(task),
        }
    }

    /// A task whose turn ended before its work did goes on first in its lane's next turn.
    pub fn resume(&mut self, task: Task) {
        self.queue(task.lane()).push_front(task.job);
    }

    /// Resumes a task that has had far more than its share. It takes turns with others of its kind, in a lane where no
    /// ordinary task waits behind it.
    pub fn postpone(&mut self, task: Task) {
        self.queue(Lane(Class::Costly, task.plan)).push_back(task.job);
    }

    fn queue(&mut self, lane: Lane) -> &mut VecDeque<Job> {
        self.queues.entry(lane).or_insert_with(|| {
            self.due.insert((self.now + 1, lane));
            VecDeque::new()
        })
    }

    /// The lane whose turn is next, and how far off that is in virtual time.
    pub fn next(&self) -> Option<(u64, Lane)> {
        self.due.first().map(|(due, lane)| (due - self.now, *lane))
    }

    /// Lets virtual time pass while another scheduler on the same thread has its turn. No lane may be due sooner.
    pub fn wait(&mut self, time: u64) {
        self.now += time;
    }

    pub fn begin_turn(&mut self) -> Option<Lane> {
        let lane;
        (self.now, lane) = self.due.pop_first()?;
        Some(lane)
    }

    pub fn next_task(&mut self, lane: Lane) -> Option<Task> {
        Some(Task { worker: self.worker, plan: lane.1, job: self.queues.get_mut(&lane)?.pop_front()? })
    }

    pub fn end_turn(&mut self, lane: Lane, work: usize, subscriptions_of: impl Fn(PlanId) -> usize) {
        let of_plan = subscriptions_of(lane.1).isqrt().clamp(1, LARGEST_PLAN_SHARE) as u64;
        let share = match lane.0 {
            Class::Deliveries(Scale::Small) => SMALL_DELIVERY_SHARE * of_plan,
            Class::Costly => 1,
            _ => of_plan,
        };
        if self.queues[&lane].is_empty() {
            self.queues.remove(&lane);
        } else {
            self.due.insert((self.now + 1 + work as u64 / share, lane));
        }
    }
}
