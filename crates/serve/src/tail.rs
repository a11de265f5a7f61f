//! A subscription's last few seconds of events. All its clients read the same tail, so a slow client has no queue
//! to fill, and one that long-polls finds what it missed between two polls.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_engine::{Event, Operation, Progress};
use sv_model::Position;

use crate::lane::Lane;

/// A client is given at most this many of the tail's events at a time, which bounds what a stalled one keeps alive.
/// No transaction of a scope has more.
const CHUNK_EVENTS: usize = 4096;
/// About what the protocol adds to a row to make a message of it.
pub(crate) const MESSAGE_BYTES: u64 = 200;

/// The next part of a client's stream.
#[derive(Clone, Debug)]
pub struct Chunk {
    /// In the order of the stream.
    pub events: Arc<[Event]>,
    /// With these events the client has everything up to here. `None` means that the chunk ends inside a
    /// large transaction, so the response must go on. The chunk that finishes it may have no events.
    pub through: Option<Position>,
    /// Whether the client has caught up with the node. It implies `through`.
    pub current: bool,
}

pub(crate) enum Found {
    /// The events, where they lead, and whether they are the newest.
    Events(Arc<[Event]>, Progress, bool),
    Nothing,
    /// The tail does not reach back that far.
    Behind,
}

type Delivery = (Position, Arc<[Event]>);

#[derive(Default)]
pub(crate) struct Tail {
    /// It has every event after this position that has been decided. It is `None` unless the subscription is live.
    since: Option<Position>,
    /// The subscription has come this far, and as far as its lane.
    end: Position,
    lane: Option<Arc<Lane>>,
    /// Each delivery's events, of which there is at least one, and the position that they reach.
    deliveries: VecDeque<Delivery>,
}

impl Tail {
    /// The position through which it has been given every event, or `None` if the subscription is not live.
    pub fn position(&self) -> Option<Position> {
        self.since.map(|_| self.lane.as_ref().map_or(self.end, |lane| self.end.max(lane.frontier())))
    }

    pub fn lane(&self) -> Option<&Arc<Lane>> {
        self.lane.as_ref()
    }

    /// It keeps its events unless that would leave a gap before `since`.
    pub fn go_live(&mut self, lane: Arc<Lane>, since: Position) {
        match self.position() {
            Some(position) if since <= position => self.end = position,
            _ => (self.since, self.end, self.deliveries) = (Some(since), since, VecDeque::new()),
        }
        self.lane = Some(lane);
    }

    pub fn stop(&mut self) {
        *self = Tail::default();
    }

    /// Returns the events that it took, if any. After a change of lanes it may have had some of them already.
    pub fn push(&mut self, through: Position, events: Arc<[Event]>) -> Option<Arc<[Event]>> {
        let former = self.end;
        self.end = former.max(through);
        let events: Arc<[Event]> = match events.iter().position(|event| event.candidate.position > former)? {
            0 => events,
            known => events[known..].into(),
        };
        self.deliveries.push_back((through, events.clone()));
        Some(events)
    }

    /// Adds what one client has caught up on, so that the subscription's other clients need not ask the store.
    /// Returns the events that it took, if any.
    pub fn extend_back(
        &mut self,
        after: Position,
        through: Position,
        events: &Arc<[Event]>,
    ) -> Option<Arc<[Event]>> {
        let since = self.since.filter(|since| after < *since && *since <= through)?;
        self.since = Some(after);
        let events = match events.partition_point(|event| event.candidate.position <= since) {
            0 => return None,
            older if older == events.len() => events.clone(),
            older => events[..older].into(),
        };
        self.deliveries.push_front((since, events.clone()));
        Some(events)
    }

    pub fn forget_oldest(&mut self) {
        if let Some((through, _)) = self.deliveries.pop_front() {
            self.since = Some(through);
        }
        if self.deliveries.is_empty() {
            self.deliveries = VecDeque::new();
        }
    }

    pub fn reaches_back_to(&self, progress: &Progress) -> bool {
        self.since.is_some_and(|since| since <= progress.complete())
    }

    pub fn has_nothing_after(&self, position: Position) -> bool {
        let newest = self.deliveries.back().and_then(|(_, events)| events.last());
        self.reaches_back_to(&Progress::Through(position))
            && newest.is_none_or(|event| event.candidate.position <= position)
    }

    /// Whether a row may have left the result after the position, without having been written.
    pub fn has_revocation_after(&self, position: Position) -> bool {
        let events =
            self.deliveries.range(self.first_after(position)..).flat_map(|(_, events)| events.iter());
        events.filter(|it| it.candidate.position > position).any(|it| {
            it.is_gap() || it.operation == Operation::Delete && it.candidate.before == it.candidate.after
        })
    }

    /// The index of the first delivery that goes beyond the position.
    fn first_after(&self, position: Position) -> usize {
        let has = |(through, _): &Delivery| *through <= position;
        // Nearly every reader lacks one delivery at most, and each step of a binary search misses the cache.
        match self.deliveries.iter().rev().take(2).position(has) {
            Some(lacking) => self.deliveries.len() - lacking,
            None => self.deliveries.partition_point(has),
        }
    }

    /// What it has after a position, even if it does not reach back that far.
    pub fn known_after(&self, position: Position) -> Found {
        self.after(&Progress::Through(position.max(self.since.unwrap_or_default())))
    }

    pub fn after(&self, progress: &Progress) -> Found {
        if !self.reaches_back_to(progress) {
            return Found::Behind;
        }
        let first = self.first_after(progress.complete());
        let (Some((_, oldest)), Some((newest, _))) = (self.deliveries.get(first), self.deliveries.back())
        else {
            return Found::Nothing;
        };
        let known = oldest.partition_point(|event| event.is_within(progress));
        // Nearly always the client wants exactly the newest delivery, and shares it as it is.
        if first + 1 == self.deliveries.len() && known == 0 && oldest.len() <= CHUNK_EVENTS {
            return Found::Events(oldest.clone(), Progress::Through(*newest), true);
        }
        let later = self.deliveries.range(first + 1..).flat_map(|(_, events)| events.iter());
        let mut rest = oldest[known..].iter().chain(later);
        let events: Arc<[Event]> = rest.by_ref().take(CHUNK_EVENTS).cloned().collect();
        let reached = match (events.last(), rest.next()) {
            (Some(last), Some(next)) if last.candidate.position == next.candidate.position => last.progress(),
            (Some(last), Some(_)) => Progress::Through(last.candidate.position),
            _ => return Found::Events(events, Progress::Through(*newest), true),
        };
        Found::Events(events, reached, false)
    }
}
