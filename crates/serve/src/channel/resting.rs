//! The narrowed queries of a channel that keep up with their scope.
//!
//! Such a query *rests*: its scope's place stands for its own, and one read of the scope's tail serves them all. A query is not
//! touched unless a change passes its [`Guard`], and its slot wakes only if its lens must read or wait.

use std::sync::Arc;

use smallvec::SmallVec;
use sv_engine::Event;
use sv_lens::{Guard, Version};
use sv_model::Position;

use super::slot::{Changes, ChannelShape, ShapeId, Slot};
use crate::feed::Feed;

/// If there would be more tests of guards than this, every query is woken, and is then held to its user's share of the worker.
const MOST_TESTS: usize = 8192;

/// The resting queries of one scope, of which there is at least one. They are members of the channel, and current.
pub(super) struct Rest<S: ChannelShape> {
    /// It is between transactions, and every query has taken its events up to there.
    scope: Feed,
    /// The scope's count of alerts when the queries were last known to be able to rest.
    alerts: u32,
    /// In the order of their ids.
    queries: Vec<(ShapeId, Guard, Box<Slot<S>>)>,
    /// The scope is read no further while there are any.
    unsent: Vec<Changes>,
    /// Whether the scope had nothing further, the last time that the channel read its shapes.
    is_drained: bool,
    /// The channel's number, while it [sleeps](crate::listeners) with the scope.
    asleep_as: Option<u64>,
}

pub(super) struct Resting<S: ChannelShape>(SmallVec<[Rest<S>; 1]>);

impl<S: ChannelShape> Default for Resting<S> {
    fn default() -> Self {
        Resting(SmallVec::new())
    }
}

impl<S: ChannelShape> Resting<S> {
    /// Gives the slot back if it cannot rest.
    pub fn offer(&mut self, slot: Box<Slot<S>>) -> Option<Box<Slot<S>>> {
        let Some(feed) = slot.idle_feed() else { return Some(slot) };
        // It is read first, since a query is ended before its scope is alerted.
        let alerts = feed.client().shared.alerts();
        let Some(guard) = feed.guard() else { return Some(slot) };
        let mut rest = self.0.iter_mut().find(|rest| rest.scope.tail_id() == feed.tail_id());
        rest.iter_mut().for_each(|rest| rest.rouse());
        match rest {
            Some(rest) if rest.position() > slot.complete() => return Some(slot),
            Some(Rest { queries, .. }) => {
                queries.reserve_exact(1);
                queries.insert(queries.partition_point(|(id, ..)| *id < slot.id), (slot.id, guard, slot));
            }
            None => {
                let (scope, queries) = (feed.of_scope(), vec![(slot.id, guard, slot)]);
                self.0.push(Rest {
                    scope,
                    alerts,
                    queries,
                    unsent: Vec::new(),
                    is_drained: true,
                    asleep_as: None,
                })
            }
        }
        None
    }

    /// Takes each scope and its queries as far as it has come, and wakes the queries that cannot get there at once.
    pub fn read(&mut self, mut woken: impl FnMut(Box<Slot<S>>)) {
        for rest in &mut self.0 {
            rest.is_drained = rest.unsent.is_empty();
            if rest.is_drained {
                rest.read(&mut woken);
            }
        }
        self.0.retain(|rest| !rest.queries.is_empty());
    }

    /// Wakes the queries whose ids are wanted.
    pub fn wake(&mut self, is_wanted: impl Fn(ShapeId) -> bool, mut woken: impl FnMut(Box<Slot<S>>)) {
        for rest in &mut self.0 {
            rest.rouse();
            rest.wake(rest.position(), &is_wanted, &mut woken);
        }
        self.0.retain(|rest| !rest.queries.is_empty());
    }

    /// Has the channel not woken for the changes that pass no guard. It must be waiting for nothing else.
    pub fn sleep(&mut self, channel: u64) {
        for rest in self.0.iter_mut().filter(|rest| rest.asleep_as.is_none()) {
            let guards = rest.queries.iter().map(|(_, guard, _)| *guard);
            if !guards.clone().any(|guard| guard.passes_all()) {
                rest.asleep_as = rest.scope.put_to_sleep(channel, guards).then_some(channel);
            }
        }
    }

    /// The feeds that stand for the queries.
    pub fn scopes(&self) -> impl Iterator<Item = &Feed> + Clone {
        self.0.iter().map(|rest| &rest.scope)
    }

    /// Those that only their subscriptions keep from a position.
    pub fn scopes_short_of(&self, position: Position) -> impl Iterator<Item = &Feed> + Clone {
        let is_short = move |rest: &&Rest<S>| rest.unsent.is_empty() && rest.position() < position;
        self.0.iter().filter(is_short).map(|rest| &rest.scope)
    }

    pub fn unsent(&self) -> impl Iterator<Item = &Changes> {
        self.0.iter().flat_map(|rest| &rest.unsent)
    }

    /// Whether they should be read again, even if no scope wakes the channel.
    pub fn may_have_more(&self) -> bool {
        self.0.iter().any(|rest| !rest.is_drained)
    }

    pub fn take_through(&mut self, position: Position) -> Vec<Changes> {
        let mut taken = Vec::new();
        for Rest { unsent, .. } in &mut self.0 {
            let is_whole = |changes: &Changes| changes.last_position() <= position;
            if taken.is_empty() && unsent.iter().all(is_whole) {
                taken = std::mem::take(unsent);
            } else {
                taken.extend(unsent.extract_if(.., |it| is_whole(it)));
                taken.extend(unsent.iter_mut().filter_map(|it| it.split_through(position)));
                unsent.shrink_to_fit();
            }
        }
        taken.iter_mut().for_each(|changes| changes.has_joined = true);
        taken
    }

    pub fn shapes(&self) -> impl Iterator<Item = (ShapeId, &S)> {
        self.0.iter().flat_map(|rest| &rest.queries).map(|(id, _, slot)| (*id, &slot.shape))
    }

    pub fn has(&self, id: ShapeId) -> bool {
        self.0.iter().any(|rest| rest.queries.binary_search_by_key(&id, |(id, ..)| *id).is_ok())
    }

    pub fn shape_mut(&mut self, id: ShapeId) -> Option<&mut S> {
        self.0.iter_mut().find_map(|Rest { queries, .. }| {
            queries.binary_search_by_key(&id, |(id, ..)| *id).ok().map(|index| &mut queries[index].2.shape)
        })
    }
}

impl<S: ChannelShape> Rest<S> {
    fn position(&self) -> Position {
        self.scope.progress().complete()
    }

    fn rouse(&mut self) {
        self.asleep_as.take().into_iter().for_each(|channel| self.scope.rouse(channel));
    }

    fn read(&mut self, woken: &mut impl FnMut(Box<Slot<S>>)) {
        self.rouse();
        let former = self.position();
        let live = self.scope.is_open().then(|| self.scope.take_live()).flatten();
        let alerts = self.scope.client().shared.alerts();
        let is_alerted = std::mem::replace(&mut self.alerts, alerts) != alerts;
        let are_few = |events: &[Event]| {
            events.len() * self.queries.len() <= MOST_TESTS && !events.iter().any(Event::is_gap)
        };
        let Some((events, _)) = live.filter(|(events, _)| self.scope.is_current() && are_few(events)) else {
            return self.wake(former, |_| true, woken);
        };
        // An alert is usually for one query's related rows, and that may be on another channel.
        let must_look = |(_, _, slot): &&(_, _, Box<Slot<S>>)| !slot.idle_feed().is_some_and(Feed::may_rest);
        let alerted = self.queries.iter().filter(|_| is_alerted).filter(must_look);
        let alerted = SmallVec::<[ShapeId; 4]>::from_iter(alerted.map(|(id, ..)| *id));
        if !alerted.is_empty() {
            self.wake(former, |id| alerted.binary_search(&id).is_ok(), woken);
        }
        let stopped = if events.is_empty() { SmallVec::new() } else { self.pass_on(&events, former) };
        if !stopped.is_empty() {
            self.wake(former, |id| stopped.binary_search(&id).is_ok(), woken);
        }
    }

    /// Takes the queries through the scope's events since a position, and returns those that have stopped on the way.
    fn pass_on(&mut self, of_scope: &[Event], former: Position) -> SmallVec<[ShapeId; 4]> {
        let (span, mut stopped) = ([former, self.position()], SmallVec::new());
        let mut rows = Version::all_in(of_scope).expect("there is no gap");
        let passed = self.queries.iter_mut().filter(|(_, guard, _)| guard.may_pass_any(&mut rows));
        let mut feeds =
            SmallVec::<[_; 16]>::from_iter(passed.map(|(id, _, slot)| (*id, slot.resting_feed())));
        (0..3).for_each(|depth| feeds.iter().for_each(|(_, feed)| feed.glance(depth)));
        let (mut events, mut parts) = (Vec::new(), SmallVec::<[_; 8]>::new());
        events.reserve_exact(2 * feeds.len());
        for (id, feed) in &mut feeds {
            let first = events.len();
            stopped.extend((!feed.keep_up(of_scope, span, &mut events)).then_some(*id));
            parts.extend((events.len() > first).then(|| (first..events.len(), (*id, feed.plan().clone()))));
        }
        if !parts.is_empty() {
            let chunk = Arc::<[Event]>::from(events);
            self.unsent =
                parts.into_iter().map(|(range, of)| Changes::among(chunk.clone(), range, of)).collect();
        }
        stopped
    }

    fn wake(
        &mut self,
        at: Position,
        is_wanted: impl Fn(ShapeId) -> bool,
        woken: &mut impl FnMut(Box<Slot<S>>),
    ) {
        for (id, _, mut slot) in self.queries.extract_if(.., |(id, ..)| is_wanted(*id)) {
            let unsent = self.unsent.iter().position(|changes| changes.id == id);
            slot.wake(at, unsent.map(|place| self.unsent.remove(place)));
            woken(slot);
        }
    }
}
