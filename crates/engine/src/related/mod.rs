//! Related rows, as a stage after all the rest of the engine.
//!
//! The engine works out a query's own rows as if it had no relations, whatever its operator. A [follower](follower) takes
//! that stream and adds the related rows to it, in the same way for a first sync, a catch-up and live delivery:
//!
//! ```text
//! the query's own events ─► count each key's parents ─► look the rows up, before and after ─► events
//!                                                          ▲
//!                            changed views ─► watchers ────┘
//! ```
//!
//! The rows of a related group are kept in a [view](crate::views), once for the node and with their versions. A follower
//! keeps which views it refers to, the [first rows](first_rows) of those with a limit, and [which rows depend on what a
//! subquery has read](dependents). That is a cache, which it can work out again at any position, and which
//! [followers with equal rows](parties) share. One that cannot use the views [keeps the rows that it may see](private).

mod alarms;
mod asks;
mod dependents;
mod events;
mod first_rows;
mod follower;
mod groups;
mod lookup;
mod needs;
mod orders;
mod pages;
mod parties;
mod private;
mod references;
mod shares;
mod visible;
mod watches;

use std::collections::BTreeMap;

use sv_model::{Group, KeyedBatch, Position, Priority, planted};
use sv_query::Plan;

use self::follower::{Common, Follower, Wait};
pub use self::follower::{Goal, OPENING_ROWS};
pub use self::pages::Page;
use self::private::Private;
use self::shares::Standing;
use self::watches::Watch;
use crate::budget::{Budget, Turn};
use crate::ids::{Map, PlanId, RequestId, Set, SubscriptionId, ViewId};
use crate::interface::{Effect, Input, Reason};
use crate::live::Live;
use crate::loads::Asker;
use crate::progress::Span;
use crate::requests::{Leaving, Request};
use crate::scheduler::{Job, Task};
use crate::shared::Shared;
use crate::views::Hold;
use crate::worker::Worker;

struct Entry {
    follower: Follower,
    task: Task,
    is_woken: bool,
    /// Where it counts in [`Followers::held`].
    held_at: Option<Position>,
    /// The last tick at which its opening took a page of private groups.
    opened_further: u64,
}

/// The followers of one worker's subscriptions. One that answers a request has that request's id.
#[derive(Default)]
pub struct Followers {
    entries: Map<RequestId, Box<Entry>>,
    live: Map<SubscriptionId, RequestId>,
    /// Those that have work in hand.
    busy: Set<RequestId>,
    /// How many of each plan's live followers have come only as far as each position.
    held: BTreeMap<(PlanId, Position), usize>,
    /// The views that the busy ones needed at the last tick.
    pinned: Set<ViewId>,
    /// The live ones that are private, by their plans.
    private: BTreeMap<PlanId, Set<RequestId>>,
    /// The groups of private first syncs that have more pages, each with the tick of its last page.
    leftovers: Map<(SubscriptionId, Position), (u64, Box<Private>)>,
    common: Common,
}

impl Followers {
    /// Decides on a request before the engine hears of it, since it would make the subscription live.
    pub fn admit(&self, shared: &Shared, worker: &Worker, of: SubscriptionId) -> Result<(), Reason> {
        let user = worker.subscriptions.get(of).map_or(0, |it| it.user);
        self.common.shares.check(&shared.tuning.limits, (user, of), self.standing(of, false))
    }

    fn standing(&self, of: SubscriptionId, is_live: bool) -> Standing {
        match self.live.get(&of) {
            Some(id) if !self.entries[id].follower.is_opening() => Standing::Open,
            _ if is_live => Standing::Opening,
            _ => Standing::New,
        }
    }

    pub fn add(
        &mut self,
        worker: &mut Worker,
        (id, of): (RequestId, SubscriptionId),
        goal: Goal,
        at: Position,
    ) {
        let Some(subscription) = worker.subscriptions.get(of) else { return };
        let mut follower = Follower::new(id, of, goal, at);
        let kind = follower.is_live().then(|| (subscription.plan, subscription.params.relations().to_vec()));
        self.common.parties.add(id, kind);
        self.common.shares.add(id, (subscription.user, of));
        if follower.priority() == Priority::FirstSync
            && let Some((_, private)) = self.leftovers.remove(&(of, at))
        {
            follower.reopen(private, &mut self.common.parties);
        }
        let task = Task { plan: subscription.plan, job: Job::Related(id, follower.priority()) };
        if follower.is_live() {
            self.stop_delivering(worker, of);
            self.live.insert(of, id);
            self.common.effects.push(Effect::Live { subscription: of, since: at });
        }
        self.entries
            .insert(id, Entry { follower, task, is_woken: false, held_at: None, opened_further: 0 }.into());
        self.wake(worker, id);
    }

    fn remove(&mut self, worker: &mut Worker, id: RequestId) -> Option<Follower> {
        self.hold(id, None);
        let Entry { follower, task, .. } = *self.entries.remove(&id)?;
        self.busy.remove(&id);
        worker.leave_loads(task, Leaving::ForGood);
        worker.cancel_read(task);
        if follower.is_live() {
            self.live.remove(&follower.subscription);
        }
        if self.private.get_mut(&task.plan).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.private.remove(&task.plan);
        }
        self.common.parties.remove(id);
        self.common.shares.remove(id);
        Some(follower)
    }

    pub fn stop_delivering(&mut self, worker: &mut Worker, subscription: SubscriptionId) {
        if let Some(id) = self.live.get(&subscription) {
            self.remove(worker, *id);
        }
    }

    fn wake(&mut self, worker: &mut Worker, id: RequestId) {
        let Entry { follower, task, is_woken, .. } = &mut **self.entries.get_mut(&id).expect("it exists");
        if !std::mem::replace(is_woken, true) {
            worker.scheduler.wake(*task);
            self.busy.insert(id);
        }
        let held_at = follower.held_at().filter(|_| follower.is_live());
        self.hold(id, held_at);
    }

    fn hold(&mut self, id: RequestId, at: Option<Position>) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        let at = at.filter(|_| !entry.follower.is_opening());
        if entry.held_at == at {
            return;
        }
        if let Some(former) = std::mem::replace(&mut entry.held_at, at) {
            let count = self.held.get_mut(&(entry.task.plan, former)).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.held.remove(&(entry.task.plan, former));
            }
        }
        at.into_iter().for_each(|at| *self.held.entry((entry.task.plan, at)).or_default() += 1);
    }

    /// Takes one of the engine's effects about a query's own rows.
    pub fn take(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live, effect: Effect) {
        if let Effect::Synced { request, .. } | Effect::Refused { request, .. } = effect {
            self.common.asks.finish(request);
        }
        let id = match effect {
            Effect::FellBehind { subscription, .. } => {
                self.stop_delivering(worker, subscription);
                return self.common.effects.push(effect);
            }
            Effect::Refused { request, reason } => return self.fail(worker, live, request, reason),
            Effect::Deliver { subscription, .. } => self.live.get(&subscription).copied(),
            Effect::Synced { request, .. } | Effect::CaughtUp { request, .. } => Some(request),
            _ => unreachable!("it is not about a stream"),
        };
        let Some(Entry { follower, .. }) = id.and_then(|id| self.entries.get_mut(&id)).map(Box::as_mut)
        else {
            return;
        };
        match effect {
            Effect::Deliver { through, events, .. } => follower.take_delivery(&events, through),
            Effect::Synced { at, rows, more, .. } => follower.take_rows(at, rows, more),
            Effect::CaughtUp { request, .. } if follower.is_swamped() => {
                return self.fail(worker, live, request, Reason::TooManyRelatedRows);
            }
            Effect::CaughtUp { events, reached, .. } => {
                follower.take_page(&events, reached, &shared.views, &mut self.common)
            }
            _ => unreachable!("it has been dealt with"),
        }
        let id = follower.id;
        self.common.shares.set(id, follower.weight(&self.common.parties));
        self.wake(worker, id);
    }

    /// Tells the live followers what a span of the log has done to the views that they watch. They must have been given
    /// all the engine's effects so far.
    pub fn follow(
        &mut self,
        shared: &Shared,
        (worker, live): (&mut Worker, &Live),
        (batch, span): (&KeyedBatch, Span),
        changed: &[ViewId],
    ) {
        let (mut concerned, watchers) = (self.tell_private(shared, batch), &self.common.parties);
        if watchers.index().is_empty() {
            return;
        }
        for (id, view) in changed.iter().filter_map(|id| Some((*id, shared.views.get(*id)?))) {
            if shared.views.is_clock(view) {
                for (tick, alarm) in shared.plans.iter().flat_map(|(_, plan)| alarms::rung(plan, view, span))
                {
                    for follower in watchers.of(alarm) {
                        self.entries
                            .get_mut(&follower)
                            .expect("it is watching")
                            .follower
                            .note_change(tick, alarm);
                        concerned.push(follower);
                    }
                }
                continue;
            }
            let mut last = None;
            for delta in view.deltas_in(span).take_while(|_| watchers.index().uses(id)) {
                let mut tell = |follower, watch| {
                    let entry = self.entries.get_mut(&follower).expect("it is watching");
                    entry.follower.note_change((delta.position, delta.xid), watch);
                    concerned.push(follower);
                };
                if last.replace(delta.position) != Some(delta.position) {
                    for watch in [Watch::Rows(id), Watch::Values(id)] {
                        watchers.of(watch).for_each(|it| tell(it, watch));
                    }
                }
                if !planted!("related-value-unwatched") {
                    let watch = Watch::of_value(view.family, &delta.value);
                    watchers.of_value(watch, id).for_each(|it| tell(it, watch));
                }
            }
        }
        concerned.sort_unstable();
        concerned.dedup();
        for id in concerned {
            let follower = &mut self.entries.get_mut(&id).expect("it was just told").follower;
            follower.pass(live.position_of(shared, worker, follower.subscription).unwrap_or_default());
            self.wake(worker, id);
        }
    }

    pub fn has_private(&self) -> bool {
        !self.private.is_empty()
    }

    /// No view follows the log for a private follower's groups. Returns the followers that the batch concerns.
    fn tell_private(&mut self, shared: &Shared, batch: &KeyedBatch) -> Vec<RequestId> {
        let plans = self.private.keys().filter_map(|id| shared.plans.find(*id));
        let selects = plans.flat_map(|it| &it.plan.relations).map(|it| &it.plan.selects[Plan::OUTER]);
        let indexes = selects.map(|it| (it.paths[0].index.arrangement, (it.table, &it.paths[0].index.by)));
        let (indexes, mut concerned) = (BTreeMap::from_iter(indexes), Set::default());
        for transaction in batch.transactions().take_while(|_| !indexes.is_empty()) {
            let (mut tables, mut groups) = (Set::default(), Set::default());
            for change in &transaction.changes {
                tables.insert(change.table);
                for (&arrangement, (_, by)) in indexes.iter().filter(|(_, (table, _))| *table == change.table)
                {
                    groups.extend(change.keys(by).into_iter().map(|key| Group { arrangement, key }));
                }
            }
            let (tables, at) = (
                tables.into_iter().map(|it| (Watch::Table(it), None)),
                (transaction.position, transaction.xid),
            );
            for (watch, group) in tables.chain(groups.iter().map(|it| (Watch::of_group(it), Some(it)))) {
                for id in self.common.parties.of(watch) {
                    let follower = &mut self.entries.get_mut(&id).expect("it is watching").follower;
                    match group {
                        Some(group) => follower.note_private_change(at, group),
                        None => follower.note_change(at, watch),
                    }
                    concerned.insert(id);
                }
            }
        }
        Vec::from_iter(concerned)
    }

    pub fn run(
        &mut self,
        shared: &Shared,
        (worker, live): (&mut Worker, &mut Live),
        id: RequestId,
        budget: &mut Budget,
    ) {
        if let Some(Entry { follower, .. }) = self.entries.get(&id).map(Box::as_ref) {
            let (shares, standing) =
                (&self.common.shares, self.standing(follower.subscription, follower.is_live()));
            if let Err(reason) = shares.check(&shared.tuning.limits, shares.owner(id), standing) {
                return self.fail(worker, live, id, reason);
            }
        }
        let Some(Entry { follower, task, is_woken, opened_further, .. }) =
            self.entries.get_mut(&id).map(Box::as_mut)
        else {
            return;
        };
        *is_woken = false;
        let is_opening = follower.is_opening();
        if let Some(private) = &mut follower.private {
            // A watch that it began inside a transaction would miss the first parts.
            if worker.reads.is_reading(*task) || worker.park_until_commit(shared, *task) {
                return;
            }
            if let Some(answer) = worker.reads.take(*task) {
                private.take_page(answer.page);
                *opened_further = if is_opening { shared.tick } else { *opened_further };
            }
        }
        let reader = worker.reader(shared, follower.subscription).ok_or(Reason::Ended);
        let (turn, wait) = match reader.and_then(|reader| follower.run(reader, &mut self.common, budget)) {
            Ok(outcome) => outcome,
            Err(reason) => return self.retry_or_fail(worker, live, id, reason),
        };
        *is_woken = turn == Turn::Paused;
        self.common.shares.set(id, follower.weight(&self.common.parties));
        match wait {
            Some(Wait::Views((views, _))) if shared.oversized.rules_out(&views, &shared.tuning) => {
                return self.retry_or_fail(worker, live, id, Reason::RelatedRowsTooLarge);
            }
            Some(Wait::Views((views, from))) if !worker.park_until_commit(shared, *task) => {
                // Nobody is charged, since a group may have rows that the subscription must know nothing of.
                let asker = Asker { task: *task, priority: follower.priority(), subscription: None };
                worker.requests.push(Request::LoadRelated { asker, views, from });
            }
            Some(Wait::Page(request)) => worker.read(*task, *request),
            _ => {}
        }
        let held_at = follower.held_at().filter(|_| follower.is_live());
        match turn {
            Turn::Paused if follower.is_sorting() => worker.scheduler.postpone(*task),
            Turn::Paused => worker.scheduler.wake(*task),
            Turn::Waiting => {}
            Turn::Finished if follower.is_live() => _ = self.busy.remove(&id),
            Turn::Finished => {
                let subscription = follower.subscription;
                let leftover = self.remove(worker, id).and_then(Follower::into_leftover);
                self.leftovers
                    .extend(leftover.map(|(at, groups)| ((subscription, at), (shared.tick, groups))));
            }
        }
        self.hold(id, held_at);
    }

    /// Takes a failure to find the related rows. If hidden rows may have caused it, a [private] follower tries again.
    pub fn retry_or_fail(&mut self, worker: &mut Worker, live: &mut Live, id: RequestId, reason: Reason) {
        let Some(Entry { follower, task, .. }) = self.entries.get_mut(&id).map(Box::as_mut) else { return };
        let may_be_of_hidden_rows = matches!(
            reason,
            Reason::RelatedRowsTooLarge
                | Reason::NoRoomForViews
                | Reason::TooFarBehind
                | Reason::FilterFailed(_)
        );
        if !may_be_of_hidden_rows || !follower.retry() {
            return self.fail(worker, live, id, reason);
        } else if follower.is_live() {
            self.private.entry(task.plan).or_default().insert(id);
        }
        worker.leave_loads(*task, Leaving::ForGood);
        self.wake(worker, id);
    }

    /// Ends the reads of a plan whose last subscription has ended. Its other followers find that out in their next turn.
    pub fn close(&mut self, worker: &mut Worker, live: &mut Live, plan: PlanId) {
        let tasks = worker.reads.iter().map(|read| read.task).filter(|task| task.plan == plan);
        for task in Vec::from_iter(tasks) {
            if let Job::Related(id, _) = task.job {
                self.fail(worker, live, id, Reason::Ended);
            }
        }
    }

    fn fail(&mut self, worker: &mut Worker, live: &mut Live, id: RequestId, reason: Reason) {
        match self.remove(worker, id) {
            Some(follower) if follower.is_live() => {
                live.fall_behind(worker, follower.subscription, reason.cause())
            }
            Some(_) => self.common.effects.push(Effect::Refused { request: id, reason }),
            None => {}
        }
    }

    /// Gives up on the live followers that have waited for a lease, and keeps the views that the others need.
    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker, live: &mut Live) {
        (self.pinned, self.common.candidates, self.common.last_events) = Default::default();
        self.common.parties.tick();
        self.common.sorted.tick(&shared.views);
        self.leave_room_for_orders(shared);
        self.leftovers.retain(|_, (tick, _)| shared.tick < *tick + shared.tuning.sweep.ticks());
        for id in Vec::from_iter(self.busy.iter().copied()) {
            let Entry { follower, opened_further, .. } = &*self.entries[&id];
            let position = follower.held_at().unwrap_or(shared.frontier());
            // Hidden rows can take any time to pass, and one that fell behind would only have to pass them again.
            let is_excused = *opened_further >= shared.horizon.tick && !follower.has_long_backlog();
            if follower.is_live() && position < shared.horizon.position && !is_excused {
                self.fail(worker, live, id, Reason::TooSlow);
            } else if worker.subscriptions.get(follower.subscription).is_some() {
                let views = Vec::from_iter(follower.pinned(&shared.views, &self.common.parties));
                self.pinned.extend(&views);
                if !views.is_empty() && !shared.is_history_full() {
                    worker.requests.push(Request::Hold(views, Hold { position, tick: shared.tick }));
                }
            }
        }
    }

    /// A private follower can drop only its own orders, so those of idle ones must not fill the meter.
    fn leave_room_for_orders(&mut self, Shared { views, .. }: &Shared) {
        let meter = &views.private_orders;
        self.leftovers.values_mut().for_each(|(_, private)| private.sorted.leave_room(meter, views));
        for id in self.private.values().flatten().take_while(|_| orders::is_nearly_full(meter, views)) {
            if let Some(private) = self.entries.get_mut(id).and_then(|it| it.follower.private.as_mut()) {
                private.sorted.leave_room(meter, views);
            }
        }
    }

    /// It is right only just after a [tick](Followers::tick).
    pub fn uses(&self, view: ViewId) -> bool {
        self.pinned.contains(&view) || self.common.parties.index().uses(view)
    }

    /// How far a live subscription has come. `own` is a lower bound for its own rows, and may be lower than it was, since
    /// the subscription may have begun to read a view with an old barrier.
    pub fn position_of(&self, subscription: SubscriptionId, own: Position) -> Position {
        self.live.get(&subscription).map_or(own, |id| self.entries[id].follower.position(own))
    }

    pub fn is_opening(&self, subscription: SubscriptionId) -> bool {
        self.live.get(&subscription).is_some_and(|id| self.entries[id].follower.is_opening())
    }

    /// Where the followers that have opened are held. A plan may come several times.
    pub fn held_back(&self) -> impl Iterator<Item = (PlanId, Position)> {
        self.held.keys().copied()
    }

    /// The memory of the watches, and of all that followers hold while they open or answer a request.
    pub fn bytes(&self) -> usize {
        self.common.parties.index().bytes() + self.common.shares.passing()
    }

    pub fn take_inputs(&mut self) -> Vec<Input> {
        let Common { inputs, asks, .. } = &mut self.common;
        while let Some((id, input)) = asks.next() {
            if self.entries.contains_key(&id) { inputs.push(input) } else { asks.finish(id) }
        }
        std::mem::take(inputs)
    }

    pub fn effects(&mut self) -> &mut Vec<Effect> {
        &mut self.common.effects
    }
}
