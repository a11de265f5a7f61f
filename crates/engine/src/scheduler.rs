//! Which piece of work the engine does next.
//!
//! Each plan has a queue for each class of work, and the queues share the processor by fair queueing: the one
//! that has had the least goes next. A storm, a wave of first syncs or a costly filter therefore slows its own
//! queue, and an ordinary change never waits for more than a turn of each.
//!
//! A plan with many subscriptions has a larger share. Otherwise a thousand clients of one query would get no more of a
//! busy engine than each of fifty clients who have a query to themselves, and would be the last to be served.
//!
//! First syncs have one share between them, which is divided among their users in the same way. While the node is late they
//! and catch-ups get only enough to keep moving.

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hash;

use sv_model::Priority;

use crate::ids::{CohortId, LoadId, Map, MoveId, PageId, PlanId, RequestId, SubscriptionId};

/// Small deliveries get this many times the share of any other class.
const SMALL_DELIVERY_SHARE: u64 = 8;
/// A plan's share is the square root of the number of its subscriptions, up to this. So no plan can crowd out the rest.
const LARGEST_PLAN_SHARE: usize = 16;

/// All first syncs together have this share, whatever their plans.
const FIRST_SYNC_SHARE: u64 = 8;
/// While the node is late, the work of a catch-up counts this many times over, and that of a first sync as many again.
const COST_WHILE_LATE: u64 = 4;

/// A piece of work that can be waiting for its turn, for a page from the store, or for views to load. Running one
/// that has nothing to do, or that no longer exists, is harmless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Task {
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
    /// Add related rows to a stream. That of live delivery is as urgent as a move.
    Related(RequestId, Priority),
    FirstSync {
        request: RequestId,
        user: u32,
    },
}

/// How much work a delivery is part of. Each scale has a queue, so a delivery waits only behind others of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scale {
    Small,
    /// One of many small ones that came together, as after a bulk update or a change that a whole team sees. It has the
    /// logarithm of their number.
    Many(u8),
    /// The logarithm of the rows that it and others have been given together.
    Bulk(u8),
    /// A window that is going live. Those arrive in waves.
    Opening,
}

impl Scale {
    pub fn of_many(deliveries: usize) -> Scale {
        Scale::Many(deliveries.max(1).ilog(4) as u8)
    }

    pub fn of_rows(rows: usize) -> Scale {
        Scale::Bulk(rows.max(1).ilog(16) as u8)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Class {
    Deliveries(Scale),
    Moves,
    /// A storm's windows can read many of these, and another team's move must not wait behind them.
    Pages,
    CatchUps,
    FirstSyncs,
    /// Tasks that have been [postponed](Scheduler::postpone).
    Costly,
}

/// One of the queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lane(Class, PlanId);

impl Task {
    fn lane(self) -> Lane {
        let class = match self.job {
            Job::Deliver { scale, .. } => Class::Deliveries(scale),
            Job::Related(_, Priority::Move) => Class::Deliveries(Scale::Small),
            Job::FormCohorts | Job::CatchUp(_) | Job::Related(..) => Class::CatchUps,
            Job::FirstSync { .. } => return Lane(Class::FirstSyncs, PlanId::default()),
            Job::Page(_) => Class::Pages,
            Job::Locate | Job::Move(_) | Job::Load(_) => Class::Moves,
        };
        Lane(class, self.plan)
    }

    /// Whose share a first sync takes. Where there are no users, each plan counts as one.
    fn payer(self) -> Option<Payer> {
        let Job::FirstSync { user, .. } = self.job else { return None };
        Some((user, if user == 0 { self.plan } else { PlanId::default() }))
    }
}

type Payer = (u32, PlanId);

/// Queues of tasks, of which the one that has had the least goes next.
struct FairQueues<K> {
    /// A queue is here for as long as it has tasks or is taking its turn.
    queues: Map<K, VecDeque<Task>>,
    /// Those that wait for a turn, by the virtual time at which they are due.
    due: BTreeSet<(u64, K)>,
    /// The virtual time, which advances with the work that is done.
    now: u64,
}

impl<K: Copy + Ord + Hash> FairQueues<K> {
    fn new() -> Self {
        FairQueues { queues: Map::default(), due: BTreeSet::new(), now: 0 }
    }

    fn queue(&mut self, key: K) -> &mut VecDeque<Task> {
        self.queues.entry(key).or_insert_with(|| {
            self.due.insert((self.now + 1, key));
            VecDeque::new()
        })
    }

    fn begin_turn(&mut self) -> Option<K> {
        let key;
        (self.now, key) = self.due.pop_first()?;
        Some(key)
    }

    fn end_turn(&mut self, key: K, time: u64, has_more: bool) {
        if has_more || !self.queues[&key].is_empty() {
            self.due.insert((self.now + 1 + time, key));
        } else {
            self.queues.remove(&key);
        }
    }
}

pub struct Scheduler {
    lanes: FairQueues<Lane>,
    /// The tasks of the first syncs' lane, and whose turn it is while that lane has one.
    first_syncs: FairQueues<Payer>,
    payer: Option<Payer>,
    pub is_late: bool,
}

impl Scheduler {
    pub fn new() -> Scheduler {
        Scheduler { lanes: FairQueues::new(), first_syncs: FairQueues::new(), payer: None, is_late: false }
    }

    pub fn has_work(&self) -> bool {
        !self.lanes.due.is_empty()
    }

    pub fn wake(&mut self, task: Task) {
        self.queue(task).push_back(task);
    }

    /// A task whose turn ended before its work did goes on first in its lane's next turn.
    pub fn resume(&mut self, task: Task) {
        self.queue(task).push_front(task);
    }

    /// Resumes a task that has had far more than its share. It takes turns with others of its kind, in a lane where no
    /// ordinary task waits behind it.
    pub fn postpone(&mut self, task: Task) {
        self.lanes.queue(Lane(Class::Costly, task.plan)).push_back(task);
    }

    fn queue(&mut self, task: Task) -> &mut VecDeque<Task> {
        let of_lane = self.lanes.queue(task.lane());
        task.payer().map_or(of_lane, |payer| self.first_syncs.queue(payer))
    }

    pub fn next_plan(&self) -> Option<PlanId> {
        match self.lanes.due.first()?.1 {
            Lane(Class::FirstSyncs, _) => {
                Some(self.first_syncs.queues[&self.first_syncs.due.first()?.1].front()?.plan)
            }
            Lane(_, plan) => Some(plan),
        }
    }

    /// Whose first sync the next turn is for, if it is for one.
    pub fn next_user(&self) -> Option<u32> {
        let Lane(Class::FirstSyncs, _) = self.lanes.due.first()?.1 else { return None };
        Some(self.first_syncs.due.first()?.1.0)
    }

    pub fn begin_turn(&mut self) -> Option<Lane> {
        let lane = self.lanes.begin_turn()?;
        self.payer = if lane.0 == Class::FirstSyncs { self.first_syncs.begin_turn() } else { None };
        Some(lane)
    }

    pub fn next_task(&mut self, lane: Lane) -> Option<Task> {
        match &self.payer {
            Some(payer) => self.first_syncs.queues.get_mut(payer)?.pop_front(),
            None => self.lanes.queues.get_mut(&lane)?.pop_front(),
        }
    }

    pub fn end_turn(&mut self, lane: Lane, work: usize, subscriptions_of: impl Fn(PlanId) -> usize) {
        let (work, of_plan) =
            (work as u64, subscriptions_of(lane.1).isqrt().clamp(1, LARGEST_PLAN_SHARE) as u64);
        let cost = if self.is_late { COST_WHILE_LATE } else { 1 };
        let time = match lane.0 {
            Class::Deliveries(Scale::Small | Scale::Many(_)) => work / (SMALL_DELIVERY_SHARE * of_plan),
            // Small deliveries would otherwise take all of a busy node, since each costs more the sooner it is made.
            Class::Deliveries(Scale::Bulk(_)) | Class::Moves | Class::Pages if self.is_late => {
                work / (SMALL_DELIVERY_SHARE * of_plan)
            }
            Class::Deliveries(_) | Class::Moves | Class::Pages => work / of_plan,
            Class::CatchUps => cost * work / of_plan,
            Class::FirstSyncs => cost * cost * work / FIRST_SYNC_SHARE,
            Class::Costly => cost * cost * work,
        };
        let payer = self.payer.take().inspect(|payer| self.first_syncs.end_turn(*payer, work, false));
        self.lanes.end_turn(lane, time, payer.is_some() && !self.first_syncs.due.is_empty());
    }
}
