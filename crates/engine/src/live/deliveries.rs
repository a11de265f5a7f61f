//! The last step of live delivery: a subscription decides the rows that were routed to it, in log order.
//!
//! Only a subscription that has been routed rows has any state here. All the others are at the frontier, or at
//! their first barrier, without being visited.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_model::{Position, Priority, planted};

use super::barriers::Barriers;
use super::fence_index::{FenceIndex, Skipped};
use super::twins::{Outcome, Search, Twin, Twins};
use crate::budget::{Budget, Turn, prefetch};
use crate::bundle::Bundle;
use crate::event::Event;
use crate::hot_rows::{self, are_of_hot_rows};
use crate::ids::{Map, PlanId, Set, SubscriptionId};
use crate::interface::Effect;
use crate::loads::Asker;
use crate::operator::{Advance, Operator, State, Stretch};
use crate::progress::{Progress, Span};
use crate::reach::ViewKey;
use crate::routing::{Posts, Routed};
use crate::scheduler::{Job, Scale, Task};
use crate::shared::Shared;
use crate::worker::Worker;

/// The work of looking for barriers, and of handing events over.
const OVERHEAD: usize = 8;
/// The memory of a routed bundle's place in [`Pending::routed`], with its share of the rest.
const ROUTED_BYTES: usize = 48;
/// A tick stops looking for hot rows once it has looked at so many backlogs in vain.
const BACKLOGS_PER_TICK: usize = 16;

/// A subscription that has one of these is in the scheduler's queue, or waits at a barrier. Its operator may also wait
/// for the store.
#[derive(Default)]
struct Pending {
    /// Each bundle comes with the position that precedes all its rows.
    routed: SmallVec<[(Position, Arc<Bundle>); 1]>,
    /// An advance that has taken more than one turn, with the transactions that it covers.
    running: Option<Box<(Span, Advance)>>,
    /// A running window's search for a twin.
    search: Option<Box<Search>>,
    /// Whether a client is waiting to hear that the subscription has advanced.
    is_awaited: bool,
    /// The smallest scale at which it has been queued, until it has had its first turn.
    queued_at: Option<Scale>,
}

impl Pending {
    fn is_opening(&self) -> bool {
        self.running.as_ref().is_some_and(|it| it.1.is_opening())
    }

    /// The position up to which it has nothing left to decide.
    fn decided(&self) -> Option<Position> {
        self.routed.iter().map(|(after, _)| *after).chain(self.running.as_ref().map(|it| it.0.after)).min()
    }

    fn rows(&self) -> usize {
        self.routed.iter().map(|(_, it)| it.rows()).sum()
    }
}

pub struct Deliveries {
    plan: PlanId,
    pending: Map<SubscriptionId, Pending>,
    /// How many bundles they have in all.
    routed: usize,
    /// Subscriptions with rows to decide, by the position of the barrier that they wait at.
    blocked: BTreeMap<Position, Vec<SubscriptionId>>,
    /// The last delivery's events, which the next may share.
    previous: Arc<[Event]>,
    /// It is empty unless the plan is a window's.
    fences: FenceIndex,
    twins: Twins,
}

impl Deliveries {
    pub fn new(plan: PlanId) -> Deliveries {
        let (pending, routed, blocked, previous, fences, twins) = Default::default();
        Deliveries { plan, pending, routed, blocked, previous, fences, twins }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty() && self.fences.is_empty()
    }

    pub fn is_deciding(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.routed * ROUTED_BYTES
    }

    /// The position up to which a subscription has decided everything, if it has rows left to decide.
    pub fn decided(&self, id: SubscriptionId) -> Option<Position> {
        self.pending.get(&id)?.decided()
    }

    /// The position up to which the subscription that is furthest behind has decided everything.
    pub fn oldest(&self) -> Option<Position> {
        self.pending.values().filter_map(Pending::decided).min()
    }

    pub fn is_opening(&self, id: SubscriptionId) -> bool {
        self.pending.get(&id).is_some_and(Pending::is_opening)
    }

    /// A lower bound on [`Deliveries::decided`] for all subscriptions that have opened. It is asked for after every slice
    /// of work, so it does not search a storm.
    pub fn held_back(&self) -> Option<Position> {
        const MOST_SEARCHED: usize = 512;
        if self.pending.len().max(self.routed) > MOST_SEARCHED {
            return Some(Position::default());
        }
        self.pending.values().filter(|it| !it.is_opening()).filter_map(Pending::decided).min()
    }

    /// Wakes those who wait at a position, where barriers have been lifted.
    pub fn unblock(&mut self, worker: &mut Worker, position: Position) {
        for id in self.blocked.remove(&position).into_iter().flatten() {
            worker.scheduler.wake(self.task(id, Scale::Small));
        }
    }

    /// Gives subscriptions rows to decide, all of which are of transactions in the span. The barriers for the span's
    /// moves must be up already.
    pub fn post(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        barriers: &Barriers,
        (span, Routed { mut posts, by_key }): (Span, Routed),
        is_bulk: bool,
    ) {
        if !by_key.is_empty() {
            worker.counters.windows_spared +=
                self.fences.route(shared, worker, (self.plan, span), &by_key, &mut posts) as u64;
        }
        posts.retain(|(id, _)| worker.subscriptions.awaiting(*id, span.through).is_some());
        if self.operator(shared).has_state() {
            prefetch(
                posts.iter().map(|(id, _)| worker.windows.margin(*id).map(|it| it.watched().end.bytes())),
            );
            self.drop_unwatched(shared, worker, barriers, span, &mut posts);
        }
        let small = if shared.tuning.many_posts.is_reached_by(posts.len()) {
            Scale::of_many(posts.len())
        } else {
            Scale::Small
        };
        for (id, bundle) in posts {
            let scale = if is_bulk { Scale::of_rows(bundle.rows_for_all()) } else { small };
            self.pending_of(worker, id, scale).routed.push((span.after, bundle));
            self.routed += 1;
        }
        if !is_bulk {
            self.forget_skipped_if_current(barriers);
        }
    }

    fn forget_skipped_if_current(&mut self, barriers: &Barriers) {
        if self.pending.is_empty() && barriers.is_empty() {
            self.fences.take_skipped();
        }
    }

    /// It must be told of a span's changed views before the span's rows are posted.
    pub fn follow_views(&mut self, shared: &Shared, span: Span, views: &[ViewKey]) {
        if !self.fences.is_empty() && !planted!("window-new-reader-unindexed") {
            views.iter().for_each(|view| self.fences.follow(shared, (self.plan, span), view));
        }
    }

    pub fn tick(&mut self, shared: &Shared, worker: &mut Worker, barriers: &Barriers) {
        // A search of the table takes as long as the last storm has made it.
        if self.pending.capacity() > 16 * (self.pending.len() + 16) {
            self.pending.shrink_to(2 * self.pending.len());
        }
        self.twins.tick(shared, worker);
        self.forget_skipped_if_current(barriers);
        let old = self.fences.tick(shared);
        self.post_skipped(
            shared,
            worker,
            barriers,
            if planted!("window-old-skips-dropped") { Vec::new() } else { old },
        );
    }

    /// Those that have yet to decide [hot rows](hot_rows) from before a position, each with the number of its changes and the
    /// bytes of one.
    pub fn outrun(&self, shared: &Shared, before: Position) -> Vec<(SubscriptionId, [usize; 2])> {
        let is_late = |it: &Pending| {
            it.routed.len() > 1
                && it.decided().is_some_and(|at| at < before)
                && it.rows() >= hot_rows::FEWEST_CHANGES
        };
        let mut late = Vec::from_iter(self.pending.iter().filter(|(_, it)| is_late(it)));
        let first = (shared.tick as usize * BACKLOGS_PER_TICK).checked_rem(late.len()).unwrap_or(0);
        late.rotate_left(first);
        let mut found = Vec::new();
        for (looked_at, (id, pending)) in late.into_iter().enumerate() {
            let mut changes = Vec::new();
            pending.routed.iter().for_each(|(_, it)| it.list(&mut changes, hot_rows::MOST_CHANGES));
            if are_of_hot_rows(changes.iter().copied()) {
                found.push((*id, [pending.rows(), changes[0].row_bytes()]));
            } else if looked_at + 1 - found.len() == BACKLOGS_PER_TICK {
                break;
            }
        }
        found
    }

    /// Lets go of all the rows that are kept only because windows were spared them. Returns whether there were any.
    pub fn release_skipped(&mut self, shared: &Shared, worker: &mut Worker, barriers: &Barriers) -> bool {
        let all = self.fences.take_skipped();
        let had_any = !all.is_empty();
        self.post_skipped(shared, worker, barriers, all);
        had_any
    }

    /// Gives rows that the index is forgetting to those of their keys' windows that are still behind them.
    fn post_skipped(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        barriers: &Barriers,
        mut skipped: Vec<(ViewKey, Vec<Skipped>)>,
    ) {
        if !skipped.is_empty() {
            let oldest = self.pending.values().filter_map(Pending::decided).chain(barriers.earliest()).min();
            skipped.retain(|(_, all)| {
                all.iter().any(|(span, _)| oldest.is_some_and(|oldest| oldest < span.through))
            });
        }
        for (key, bundles) in skipped {
            for id in shared.router(self.plan).all_readers(&[key]) {
                // A stage that is running has already looked for those of its own span.
                let running = self.pending.get(&id).and_then(|it| Some(it.running.as_ref()?.0.through));
                let held_back =
                    || barriers.first(worker.reader(shared, id)?).into_iter().chain(self.decided(id)).min();
                if let Some(position) = running.or_else(held_back) {
                    self.post_after(worker, id, position, &bundles);
                }
            }
        }
    }

    fn post_after(
        &mut self,
        worker: &mut Worker,
        id: SubscriptionId,
        position: Position,
        bundles: &[Skipped],
    ) {
        for (span, bundle) in bundles.iter().filter(|(span, _)| span.through > position) {
            if worker.subscriptions.awaiting(id, span.through).is_some() {
                self.pending_of(worker, id, Scale::Small)
                    .routed
                    .push((span.after.max(position), bundle.clone()));
                self.routed += 1;
            }
        }
    }

    /// Drops the posts to subscriptions that watch none of their rows. One that has anything else to decide keeps them
    /// all, because it may then watch more.
    fn drop_unwatched(
        &self,
        shared: &Shared,
        worker: &Worker,
        barriers: &Barriers,
        span: Span,
        posts: &mut Posts,
    ) {
        let operator = self.operator(shared);
        let (mut concerned, budget) = (Set::default(), &mut Budget::new(shared.tuning.sparing_work.get()));
        for (id, bundle) in &*posts {
            let Some(reader) = worker.reader(shared, *id) else {
                continue;
            };
            if operator.watches(worker, *id, bundle, budget)
                || barriers.first(reader).is_some_and(|at| at < span.through)
                    && !planted!("window-behind-barrier-unwatching")
            {
                concerned.insert(*id);
            }
        }
        shared.tuning.sparing_work.count(budget.is_spent());
        posts.retain(|(id, _)| concerned.contains(id) || self.pending.contains_key(id));
    }

    /// Has a subscription that is going live read its operator's state, once its task is woken.
    pub fn open(&mut self, shared: &Shared, worker: &mut Worker, id: SubscriptionId) {
        let span = Span { after: shared.frontier(), through: shared.frontier() };
        let asker =
            Asker { task: self.task(id, Scale::Opening), priority: Priority::Resume, subscription: None };
        if !planted!("window-opening-unindexed") {
            self.fences.widen(id, worker.reader(shared, id).expect("it is going live"));
        }
        let (from, through) = (Progress::Through(span.after), span.through);
        let stretch = Stretch { asker, subscription: id, from, through, ceiling: None };
        match self.operator(shared).advance(shared, worker, stretch, None, std::iter::empty()) {
            Ok(advance) => self.pending.entry(id).or_default().running = Some((span, advance).into()),
            Err(reason) => self.fall_behind(worker, id, reason.cause()),
        }
    }

    /// Spares it that read, if the state is exact at the position at which it went live.
    pub fn open_with(&mut self, worker: &mut Worker, id: SubscriptionId, (at, state): (Position, State)) {
        let Some(pending) = self.pending.get_mut(&id) else { return };
        let is_same_place = |span: Span| span.through == at || planted!("window-live-from-an-earlier-page");
        if pending.running.take_if(|it| it.1.is_opening() && is_same_place(it.0)).is_some() {
            state.keep_live(worker, id);
            if pending.routed.is_empty() {
                self.pending.remove(&id);
            }
        }
    }

    /// Makes the subscription report when it has reached the frontier, by giving it an empty bundle there.
    pub fn await_frontier(&mut self, shared: &Shared, worker: &mut Worker, id: SubscriptionId) {
        let after = shared.frontier().before();
        let pending = self.pending_of(worker, id, Scale::Small);
        if !std::mem::replace(&mut pending.is_awaited, true) {
            pending.routed.push((after, Bundle::union(SmallVec::new(), 0)));
            self.routed += 1;
        }
    }

    /// One that waits among many is queued again if it is given a row that fewer have. Whichever turn comes first delivers both.
    fn pending_of(&mut self, worker: &mut Worker, id: SubscriptionId, scale: Scale) -> &mut Pending {
        let task = self.task(id, scale);
        let pending = self.pending.entry(id).or_insert_with(|| {
            worker.scheduler.wake(task);
            Pending { queued_at: Some(scale), ..Pending::default() }
        });
        if matches!(pending.queued_at, Some(former @ Scale::Many(_)) if scale < former) {
            pending.queued_at = Some(scale);
            worker.scheduler.wake(task);
        }
        pending
    }

    fn operator<'s>(&self, shared: &'s Shared) -> Operator<'s> {
        Operator::of(shared.plans.get(self.plan))
    }

    fn task(&self, subscription: SubscriptionId, scale: Scale) -> Task {
        Task { plan: self.plan, job: Job::Deliver { subscription, scale } }
    }

    /// Takes a subscription as far as its first barrier, or as far as the budget goes.
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        barriers: &Barriers,
        (id, scale): (SubscriptionId, Scale),
        budget: &mut Budget,
    ) {
        budget.charge(OVERHEAD);
        let task = |scale| Task { plan: self.plan, job: Job::Deliver { subscription: id, scale } };
        let (small, own) = (task(Scale::Small), task(scale));
        let (Some(pending), Some(reader)) = (self.pending.get_mut(&id), worker.reader(shared, id)) else {
            return;
        };
        pending.queued_at = None;
        let (span, mut advance) = match pending.running.take() {
            // One that is going live may reach views that live delivery is still hydrating.
            Some(running)
                if running.1.is_opening()
                    && let Some(barrier) = barriers.first(reader).filter(|at| *at <= running.0.after) =>
            {
                pending.running = Some(running);
                return self.blocked.entry(barrier).or_default().push(id);
            }
            Some(running) => *running,
            None => {
                let barrier = barriers.first(reader).filter(|_| !planted!("delivery-passes-a-barrier"));
                let through = barrier.unwrap_or(shared.frontier());
                let after = pending.decided().expect("a pending subscription has bundles");
                let ready = pending.routed.iter().filter(|(after, _)| *after < through);
                let bulk = match scale {
                    Scale::Bulk(_) => own,
                    _ => task(Scale::of_rows(ready.clone().map(|(_, it)| it.rows_for_all()).sum())),
                };
                if after >= through {
                    return self.blocked.entry(through).or_default().push(id);
                } else if own != bulk
                    && shared
                        .tuning
                        .small_delivery
                        .is_exceeded_by(reader.plan.cost(ready.map(|(_, it)| it.rows()).sum(), 0))
                {
                    return worker.scheduler.wake(bulk);
                }
                let delivered = worker.subscriptions.get(id).and_then(|it| it.delivered).expect("it is live");
                let count = pending.routed.len();
                let skipped = self.fences.skipped_after(reader, after).into_iter();
                let skipped = skipped.filter(|_| !planted!("window-skipped-rows-forgotten"));
                let skipped = skipped.filter(|(span, _)| span.after < through).map(|(_, bundle)| bundle);
                let ready =
                    pending.routed.drain_filter(|(after, _)| *after < through).map(|(_, bundle)| bundle);
                let span = Span { after, through: through.max(delivered) };
                let asker = Asker { task: bulk, priority: Priority::Move, subscription: None };
                let from = Progress::Through(delivered);
                let stretch = Stretch { asker, subscription: id, from, through: span.through, ceiling: None };
                let (operator, state) =
                    (Operator::of(shared.plans.get(self.plan)), State::take_live(worker, id));
                let advance = operator.advance(shared, worker, stretch, state, ready.chain(skipped));
                let mut advance =
                    advance.expect("only reading a state can fail, and a live subscription has its own");
                self.routed -= count - pending.routed.len();
                let storm = &shared.tuning.twin_rows;
                if let Some(stage) =
                    advance.window().filter(|_| storm.count(scale >= Scale::of_rows(storm.get())))
                {
                    let undelivered = Span { after: after.max(delivered), ..span };
                    pending.search = Search::new(shared, worker, (own, id), (undelivered, stage), budget);
                }
                (span, advance)
            }
        };
        if let (Some(search), Some(stage)) = (&mut pending.search, advance.window()) {
            match self.twins.find(search, id, own, shared) {
                Twin::None => {}
                Twin::Awaited => return pending.running = Some(Box::new((span, advance))),
                Twin::Finished(Outcome { events, margin }) => {
                    budget.charge(events.len() / 4);
                    worker.counters.windows_copied += 1;
                    stage.copy(events, margin);
                }
            }
        }
        match advance.run(shared, worker, budget) {
            Err(reason) => return self.fall_behind(worker, id, reason.cause()),
            Ok(Turn::Finished) => {}
            Ok(turn) => {
                pending.running = Some(Box::new((span, advance)));
                if turn == Turn::Paused {
                    worker.scheduler.resume(own);
                }
                return;
            }
        }
        let watches_more = advance.watches_more();
        let search = pending.search.take().and_then(|it| Some((it, advance.window()?.furthest().clone())));
        let (events, state) = advance.finish(&mut self.previous);
        state.into_iter().for_each(|state| state.keep_live(worker, id));
        if let Some((search, furthest)) = search {
            self.twins.end(worker, (*search, id), Some((&events, furthest)));
        }
        worker.subscriptions.get_mut(id).expect("it was just read").delivered = Some(span.through);
        if std::mem::take(&mut pending.is_awaited) || !events.is_empty() {
            worker.effects.push(Effect::Deliver { subscription: id, through: span.through, events });
        }
        if pending.routed.is_empty() {
            self.pending.remove(&id);
        } else {
            worker.scheduler.wake(small);
        }
        if watches_more {
            self.watch_more(shared, worker, id, span.through);
        }
    }

    /// Gives a subscription that has begun to watch more the rows after a position that it was spared.
    fn watch_more(&mut self, shared: &Shared, worker: &mut Worker, id: SubscriptionId, position: Position) {
        let reader = worker.reader(shared, id).expect("it was just read");
        if !planted!("window-widening-unindexed") {
            self.fences.widen(id, reader);
        }
        let skipped = self.fences.skipped_after(reader, position);
        if !planted!("window-later-rows-forgotten") {
            self.post_after(worker, id, position, &skipped);
        }
    }

    /// Ends a subscription's live delivery. Its clients catch up, which makes it live again.
    pub fn fall_behind(&mut self, worker: &mut Worker, id: SubscriptionId, cause: &'static str) {
        self.forget(worker, id);
        State::take_live(worker, id);
        if let Some(subscription) = worker.subscriptions.get_mut(id).filter(|it| it.delivered.is_some()) {
            (subscription.delivered, subscription.fell_behind) = (None, Some(worker.now));
            subscription.is_stranded = true;
            worker.effects.push(Effect::FellBehind { subscription: id, cause });
        }
    }

    /// Does that to every subscription that has yet to decide something from before a position.
    pub fn drop_older_than(&mut self, worker: &mut Worker, position: Position, cause: &'static str) {
        let is_old = |pending: &Pending| pending.decided().is_some_and(|decided| decided < position);
        let old: Vec<_> =
            self.pending.iter().filter(|(_, pending)| is_old(pending)).map(|(id, _)| *id).collect();
        old.into_iter().for_each(|id| self.fall_behind(worker, id, cause));
    }

    pub fn forget(&mut self, worker: &mut Worker, id: SubscriptionId) {
        let Some(Pending { routed, search, .. }) = self.pending.remove(&id) else { return };
        self.routed -= routed.len();
        search.into_iter().for_each(|search| self.twins.end(worker, (*search, id), None));
    }
}
