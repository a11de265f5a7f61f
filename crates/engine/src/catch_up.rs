//! Forming cohorts from the clients that are behind.
//!
//! It works like group commit. A request is taken up at once if no similar cohort is running. Otherwise it waits
//! for that one to end, with all the others that arrive meanwhile. The more clients are behind, the more of them
//! share each read, so a wave of resumes takes fewer reads for each client than a trickle does.
//!
//! Those who are far behind need many pages. Their next cohort waits a moment for the members of the last to ask again.
//! Otherwise they and those who gathered meanwhile would take turns for ever, and each would read the same history.

mod stalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotmap::SlotMap;
use sv_model::Priority;

use crate::budget::Budget;
use crate::cohort::Cohort;
use crate::ids::{CohortId, LoadId, Map, PlanId, SubscriptionId};
use crate::interface::Reason;
use crate::live::Live;
use crate::member::Member;
use crate::operator::State;
use crate::page_size::pages_for;
use crate::progress::Progress;
use crate::requests::Leaving;
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::tuning::Tuning;
use crate::worker::Worker;

/// Requests of the same class can share a cohort.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Class {
    priority: Priority,
    plan: PlanId,
    /// The logarithm of the lag, so that a client that missed a second does not wait for one that missed a day.
    lag: u32,
    /// Set if the cohort must be of one subscription.
    only: Option<SubscriptionId>,
    /// Whether each member has met a locked table by itself. Those wait apart, and have pages of their own.
    needs_lock: bool,
    /// Whether live delivery has lately given up each member's subscription.
    was_live: bool,
    /// Whether each member has given way to others while it waited out the store. Those have pages of their own too.
    gave_way: bool,
}

impl Class {
    fn queue(self) -> (bool, Priority, bool) {
        (self.needs_lock, self.read_priority(), self.gave_way)
    }

    /// Those who gave way leave the store's urgent turns to others. Their own priority still sets their patience.
    fn read_priority(self) -> Priority {
        if self.gave_way { Priority::Resume } else { self.priority }
    }
}

#[derive(Default)]
struct Waiting {
    /// Requests that may yet be joined by others.
    gathered: VecDeque<Member>,
    /// Members of an earlier cohort that must try again apart from the rest of it.
    separated: Vec<Vec<Member>>,
    /// The class's newest cohort, while it runs, and when it started.
    newest: Option<(CohortId, Duration)>,
    /// How many of those who have just had a page have yet to ask for the next, where it ended, and when they had it.
    /// A newcomer does not count for one of them, who would then miss the cohort and wait for all of it.
    expected: Option<(usize, Progress, Duration)>,
    /// Whether the class is in its priority's queue.
    is_queued: bool,
}

impl Waiting {
    fn is_due(&self, tuning: &Tuning, class: Class, now: Duration) -> bool {
        let longest = if class.lag > 0 { &tuning.cohort_wait_far_behind } else { &tuning.cohort_wait };
        let has_waited = || {
            self.newest.is_none_or(|(_, began)| longest.is_exceeded_by(now - began))
                && !self.expects_more(tuning, now)
        };
        !self.separated.is_empty()
            || !self.gathered.is_empty()
                && (has_waited() || tuning.cohort_members.is_reached_by(self.gathered.len()))
    }

    fn expects_more(&self, tuning: &Tuning, now: Duration) -> bool {
        let is_recent = |since: Duration| !tuning.cohort_wait.is_exceeded_by(now - since);
        self.expected.as_ref().is_some_and(|(count, _, since)| *count > 0 && is_recent(*since))
    }

    fn take_cohort(&mut self, tuning: &Tuning) -> Vec<Member> {
        self.separated.pop().unwrap_or_else(|| {
            self.expected = None;
            self.gathered.drain(..tuning.cohort_members.cap(self.gathered.len())).collect()
        })
    }
}

/// The classes of one priority that take turns to start a cohort, and the pages that their cohorts are reading.
#[derive(Default)]
struct Queue {
    classes: VecDeque<Class>,
    pages: usize,
}

#[derive(Default)]
pub struct CatchUps {
    tuning: Arc<Tuning>,
    waiting: BTreeMap<Class, Waiting>,
    queues: BTreeMap<(bool, Priority, bool), Queue>,
    running: SlotMap<CohortId, (Class, Cohort)>,
    /// How many members there are in `waiting`.
    waiting_count: usize,
    last_tick: Duration,
    /// The cohorts that were then waiting for a slow load.
    awaiting_slow_loads: BTreeSet<CohortId>,
    /// When each plan last had a slow read of changes, if it has lately. Those never wait for a lock.
    slow_plans: Map<PlanId, Duration>,
}

impl CatchUps {
    pub fn new(tuning: Arc<Tuning>) -> CatchUps {
        CatchUps { tuning, ..CatchUps::default() }
    }

    /// How many requests have had no answer yet.
    pub fn count(&self) -> usize {
        self.waiting_count + self.running.values().map(|(_, cohort)| cohort.count()).sum::<usize>()
    }

    pub fn priority_of(&self, id: CohortId) -> Option<Priority> {
        self.running.get(id).map(|(class, _)| class.priority)
    }

    pub fn was_live(&self, id: CohortId) -> bool {
        self.running.get(id).is_some_and(|(class, _)| class.was_live)
    }

    /// Whether it is of those who were live, and others may need its pages. One that gave way goes on taking turns.
    pub fn holds_up_others(&self, id: CohortId) -> bool {
        let Some((class, _)) = self.running.get(id).filter(|(class, _)| class.was_live) else { return false };
        let Queue { classes, pages } = &self.queues[&class.queue()];
        class.gave_way || self.tuning.busy_pages.is_exceeded_by(pages + classes.len())
    }

    pub fn request(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        mut member: Member,
        only: Option<SubscriptionId>,
    ) {
        assert!(member.from.begun() <= shared.frontier(), "the engine has not reached the client's position");
        let Some(plan) = worker.subscriptions.get(member.subscription).map(|it| it.plan) else {
            return worker.refuse(member.request, Reason::Ended);
        };
        if self.waiting_count >= 4 * shared.tuning.limits.max_subscriptions {
            return worker.refuse(member.request, Reason::TooManyRequests);
        }
        let from = member.from.complete();
        member.state = State::take_at(worker, member.subscription, from);
        let lag = ((shared.frontier().0 - from.0) / self.tuning.short_lag.get() as u64 + 1).ilog2();
        self.tuning.short_lag.count(lag > 0);
        let priority = worker.priority_of(shared, member.subscription, from);
        let was_live = worker.was_live(shared, member.subscription);
        worker.counters.catch_ups += 1;
        let class = Class { priority, plan, lag, only, needs_lock: false, was_live, gave_way: false };
        self.gather(worker, class, member);
    }

    fn gather(&mut self, worker: &mut Worker, class: Class, member: Member) {
        let waiting = self.waiting.entry(class).or_default();
        if let Some((count, ..)) = waiting.expected.as_mut().filter(|(_, end, _)| *end == member.from) {
            *count = count.saturating_sub(1);
        }
        waiting.gathered.push_back(member);
        self.waiting_count += 1;
        self.queue_if_due(worker, class);
    }

    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker) {
        self.look_for_stalls(shared, worker);
        self.running.values_mut().for_each(|(_, cohort)| cohort.tick(shared, worker));
        for class in Vec::from_iter(self.waiting.keys().copied()) {
            self.queue_if_due(worker, class);
        }
    }

    fn queue_if_due(&mut self, worker: &mut Worker, class: Class) {
        let Some(waiting) = self.waiting.get_mut(&class).filter(|it| !it.is_queued) else { return };
        if waiting.is_due(&self.tuning, class, worker.now) {
            waiting.is_queued = true;
            self.queues.entry(class.queue()).or_default().classes.push_back(class);
            worker.scheduler.wake(Task { plan: class.plan, job: Job::FormCohorts });
        } else if waiting.gathered.is_empty()
            && waiting.newest.is_none()
            && !waiting.expects_more(&self.tuning, worker.now)
        {
            self.waiting.remove(&class);
        }
    }

    /// Starts cohorts for as long as there is memory for their pages. Requests keep gathering until then.
    pub fn form_cohorts(&mut self, shared: &Shared, worker: &mut Worker) {
        let most_pages = |class: &Class| {
            if class.gave_way { &shared.tuning.outage_pages } else { &shared.tuning.concurrent_pages }
        };
        let has_room = |it: &&mut Queue| {
            it.classes.front().is_some_and(|class| !most_pages(class).is_reached_by(it.pages))
        };
        while let Some(queue) = self.queues.values_mut().find(has_room) {
            let class = queue.classes.pop_front().expect("it is not empty");
            let waiting = self.waiting.get_mut(&class).expect("a queued class has requests");
            // Nobody waits for those who were passed over, so that the members who are further behind gain on them.
            let is_waited_for = class.lag == 0 || waiting.separated.is_empty();
            let mut members = waiting.take_cohort(&self.tuning);
            members.sort_by(|a, b| a.from.cmp(&b.from));
            queue.pages += pages_for(&members);
            self.waiting_count -= members.len();
            let id = self.running.insert_with_key(|id| {
                let task = Task { plan: class.plan, job: Job::CatchUp(id) };
                worker.scheduler.wake(task);
                (class, Cohort::new(shared, task, (class.read_priority(), class.lag > 0), members))
            });
            worker.counters.cohorts += 1;
            waiting.newest = is_waited_for.then_some((id, worker.now)).or(waiting.newest);
            waiting.is_queued = false;
            self.queue_if_due(worker, class);
        }
    }

    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        id: CohortId,
        budget: &mut Budget,
    ) {
        match self.running.get_mut(id).map(|(_, cohort)| cohort.run(shared, worker, live, budget)) {
            None | Some(Ok(false)) => {}
            Some(Ok(true)) => self.end(worker, id, |_, passed_over| vec![passed_over]),
            Some(Err(reason)) => self.fail(worker, id, reason, false),
        }
    }

    /// Ends a cohort that cannot go on. If the cause may be particular to one member, as when only the oldest offset
    /// is too old, its halves try again separately. A client is thus refused only for a fault in its own request.
    pub fn fail(&mut self, worker: &mut Worker, id: CohortId, reason: Reason, is_particular: bool) {
        self.end(worker, id, |worker, mut members| {
            let is_same =
                |it: &Member| (it.subscription, &it.from) == (members[0].subscription, &members[0].from);
            if is_particular && !members.iter().all(is_same) {
                let newer = members.split_off(members.len() / 2);
                return vec![members, newer];
            }
            members.into_iter().for_each(|member| worker.refuse(member.request, reason));
            Vec::new()
        });
    }

    /// Has a cohort locate its moves once more, now that a group is known to be refused. Returns false if that cannot help.
    pub fn go_round_refusal(&mut self, worker: &mut Worker, id: CohortId) -> bool {
        let may_help = self.running.get(id).is_some_and(|(_, cohort)| cohort.may_go_round_refusal());
        if may_help {
            let mark = |member| Member { has_met_refusal: true, ..member };
            self.end(worker, id, |_, members| vec![members.into_iter().map(mark).collect()]);
        }
        may_help
    }

    /// Sends a cohort's members to the back of the queue of those who gave way. It refuses those who fell behind longer
    /// ago than `patience`.
    pub fn give_way(&mut self, worker: &mut Worker, id: CohortId, patience: Duration) {
        let Some(&(class, _)) = self.running.get(id) else { return };
        let mut unanswered = Vec::new();
        self.end(worker, id, |_, members| {
            unanswered = members;
            Vec::new()
        });
        for member in unanswered {
            if worker.fell_behind_within(member.subscription, patience) {
                self.gather(worker, Class { gave_way: true, ..class }, member);
            } else {
                worker.refuse(member.request, Reason::ReadFailed);
            }
        }
    }

    /// Keeps a load that has met a locked table from holding up the cohorts that need nothing from that table.
    pub fn load_met_lock(&mut self, shared: &Shared, worker: &mut Worker, id: LoadId, is_divided: bool) {
        let load = shared.loads.get(id).expect("the load is under way");
        for &waiter in &load.waiters {
            let Job::CatchUp(id) = waiter.job else { continue };
            if is_divided {
                // It finds out which of the parts it needs.
                worker.leave_loads(waiter, Leaving::ToAskAgain);
            } else if load.may_hold_up(waiter) && self.running.get(id).is_some_and(|(it, _)| !it.needs_lock) {
                // There is no room for more parts, so it finds out by reading its own views.
                worker.leave_loads(waiter, Leaving::ToReadApart);
            } else {
                self.divide(worker, id);
            }
        }
    }

    /// Divides a cohort that has met a locked table, since some of its members may not need it. One of a single
    /// subscription does, and joins the others that do. A cohort of those goes on waiting.
    pub fn divide(&mut self, worker: &mut Worker, id: CohortId) {
        let Some(&(class, _)) = self.running.get(id).filter(|(it, _)| !it.needs_lock) else { return };
        let (mut alone, tuning) = (Vec::new(), self.tuning.clone());
        self.end(worker, id, |_, members| {
            let mut by_subscription = BTreeMap::<_, Vec<_>>::new();
            members.into_iter().for_each(|it| by_subscription.entry(it.subscription).or_default().push(it));
            if by_subscription.len() == 1 {
                alone.extend(by_subscription.into_values().flatten());
                return Vec::new();
            }
            let count = tuning.parts_at_a_lock.cap(by_subscription.len());
            let mut parts = Vec::from_iter((0..count).map(|_| Vec::new()));
            for (number, members) in by_subscription.into_values().enumerate() {
                parts[number % count].extend(members);
            }
            parts
        });
        alone.into_iter().for_each(|member| self.gather(worker, Class { needs_lock: true, ..class }, member));
    }

    /// `regroup` is given the members that have had no answer, and returns the cohorts in which they try again.
    fn end(
        &mut self,
        worker: &mut Worker,
        id: CohortId,
        regroup: impl FnOnce(&mut Worker, Vec<Member>) -> Vec<Vec<Member>>,
    ) {
        let Some((class, mut cohort)) = self.running.remove(id) else { return };
        cohort.let_open(worker);
        worker.cancel_read(cohort.task());
        worker.leave_loads(cohort.task(), Leaving::ForGood);
        self.queues.get_mut(&class.queue()).expect("the cohort came from it").pages -= cohort.pages();
        let waiting = self.waiting.entry(class).or_default();
        if waiting.newest.take_if(|(newest, _)| *newest == id).is_some() && class.lag > 0 {
            waiting.expected = cohort.continuing().map(|(count, end)| (count, end, worker.now));
        }
        for members in regroup(worker, cohort.into_unanswered()).into_iter().filter(|it| !it.is_empty()) {
            self.waiting_count += members.len();
            waiting.separated.push(members);
        }
        self.queue_if_due(worker, class);
        worker.scheduler.wake(Task { plan: class.plan, job: Job::FormCohorts });
    }

    /// Refuses all the requests of a plan whose last subscription has ended.
    pub fn close(&mut self, worker: &mut Worker, plan: PlanId) {
        let running =
            Vec::from_iter(self.running.iter().filter(|(_, (it, _))| it.plan == plan).map(|(id, _)| id));
        running.into_iter().for_each(|id| self.fail(worker, id, Reason::Ended, false));
        self.queues.values_mut().for_each(|queue| queue.classes.retain(|class| class.plan != plan));
        for (_, waiting) in self.waiting.extract_if(.., |class, _| class.plan == plan) {
            for member in waiting.gathered.into_iter().chain(waiting.separated.into_iter().flatten()) {
                self.waiting_count -= 1;
                worker.refuse(member.request, Reason::Ended);
            }
        }
    }
}
