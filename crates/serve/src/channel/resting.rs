//! The narrowed queries of a channel that have nothing to do.
//!
//! Most of a scope's changes concern few of its queries. So a query that has sent all that it has *rests*: its scope's place
//! stands for its own, and its slot is not read again until a change passes its [`Guard`].

use smallvec::SmallVec;
use sv_engine::Event;
use sv_lens::{Guard, Version};
use sv_model::Position;

use super::slot::{ChannelShape, ShapeId, Slot};
use crate::feed::Feed;

/// If there would be more tests of guards than this, every query is woken, and is then held to its user's share of the worker.
const MOST_TESTS: usize = 8192;

/// The resting queries of one scope, of which there is at least one. They are members of the channel, and current.
pub(super) struct Rest<S: ChannelShape> {
    /// It is between transactions, and no event up to there concerns any of the queries.
    scope: Feed,
    /// The scope's count of alerts when the queries were last known to be able to rest.
    alerts: u32,
    /// In the order of their ids.
    queries: Vec<(ShapeId, Guard, Box<Slot<S>>)>,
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
        match self.0.iter_mut().find(|rest| rest.scope.tail_id() == feed.tail_id()) {
            Some(rest) if rest.position() > slot.complete() => return Some(slot),
            Some(Rest { queries, .. }) => {
                queries.reserve_exact(1);
                queries.insert(queries.partition_point(|(id, ..)| *id < slot.id), (slot.id, guard, slot));
            }
            None => {
                self.0.push(Rest { scope: feed.of_scope(), alerts, queries: vec![(slot.id, guard, slot)] })
            }
        }
        None
    }

    /// Takes each scope as far as it has come, and wakes the queries that may have anything to do on the way.
    pub fn read(&mut self, mut woken: impl FnMut(Box<Slot<S>>)) {
        for rest in &mut self.0 {
            let former = rest.position();
            let live = rest.scope.is_open().then(|| rest.scope.take_live()).flatten();
            let alerts = rest.scope.client().shared.alerts();
            let is_alerted = std::mem::replace(&mut rest.alerts, alerts) != alerts;
            let are_few = |events: &[Event]| {
                events.len() * rest.queries.len() <= MOST_TESTS && !events.iter().any(Event::is_gap)
            };
            match live.filter(|(events, _)| rest.scope.is_current() && are_few(events)) {
                Some((events, _)) if events.is_empty() && !is_alerted => {}
                Some((events, _)) => {
                    let mut rows = SmallVec::<[_; 4]>::from_iter(events.iter().flat_map(Version::all_of));
                    // An alert is usually for one query's related rows, and that may be on another channel.
                    let is_wanted = |slot: &Slot<S>, guard: &Guard| {
                        rows.iter_mut().any(|row| guard.may_pass(row))
                            || is_alerted && !slot.idle_feed().is_some_and(Feed::may_rest)
                    };
                    rest.wake(former, is_wanted, &mut woken);
                }
                None => rest.wake(former, |_, _| true, &mut woken),
            }
        }
        self.0.retain(|rest| !rest.queries.is_empty());
    }

    /// Wakes the queries whose ids are wanted.
    pub fn wake(&mut self, is_wanted: impl Fn(ShapeId) -> bool, mut woken: impl FnMut(Box<Slot<S>>)) {
        self.0
            .iter_mut()
            .for_each(|rest| rest.wake(rest.position(), |slot, _| is_wanted(slot.id), &mut woken));
        self.0.retain(|rest| !rest.queries.is_empty());
    }

    /// The feeds that stand for the queries.
    pub fn scopes(&self) -> impl Iterator<Item = &Feed> + Clone {
        self.0.iter().map(|rest| &rest.scope)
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

    fn wake(
        &mut self,
        at: Position,
        mut is_wanted: impl FnMut(&Slot<S>, &Guard) -> bool,
        woken: &mut impl FnMut(Box<Slot<S>>),
    ) {
        for (_, _, mut slot) in self.queries.extract_if(.., |(_, guard, slot)| is_wanted(slot, guard)) {
            slot.pass_over(at);
            woken(slot);
        }
    }
}
