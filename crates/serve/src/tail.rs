//! A subscription's last few seconds of events, as references. All its clients read the same tail, so a
//! slow one has no queue to fill, and one that long-polls finds what it missed between polls.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_model::Position;

use crate::{Chunk, Event, Refusal};

/// A chunk made of several stops growing at this many events.
const CHUNK_EVENTS: usize = 4096;

#[derive(Default)]
pub(crate) struct Tail {
    /// It holds every event after this position that has been decided. `None` unless the subscription is live.
    pub since: Option<Position>,
    /// Events, and the position that they reach.
    chunks: VecDeque<(Position, Arc<[Event]>)>,
    pub ended: Option<Box<Refusal>>,
}

pub(crate) enum Found {
    Events(Chunk),
    Nothing,
    /// The tail does not reach back that far.
    Behind,
}

impl Tail {
    pub fn restart(&mut self, since: Option<Position>) {
        self.since = since;
        self.chunks = VecDeque::new();
    }

    pub fn push(&mut self, through: Position, events: Arc<[Event]>) {
        self.chunks.push_back((through, events));
    }

    /// Adds what one client caught up on, so that others need not. Returns whether it fitted on.
    pub fn extend_back(&mut self, after: Position, through: Position, events: &Arc<[Event]>) -> bool {
        let fits = self.since == Some(through);
        if fits {
            self.since = Some(after);
            if !events.is_empty() {
                self.chunks.push_front((through, events.clone()));
            }
        }
        fits
    }

    pub fn forget_oldest(&mut self) {
        if let Some((through, _)) = self.chunks.pop_front() {
            self.since = Some(through);
        }
        if self.chunks.is_empty() {
            self.chunks = VecDeque::new();
        }
    }

    pub fn after(&self, position: Position) -> Result<Found, Refusal> {
        if let Some(refusal) = &self.ended {
            return Err((**refusal).clone());
        }
        if self.since.is_none_or(|since| since > position) {
            return Ok(Found::Behind);
        }
        let first = self.chunks.partition_point(|(through, _)| *through <= position);
        let mut rest = self.chunks.range(first..);
        let Some((mut through, mut events)) = rest.next().cloned() else { return Ok(Found::Nothing) };
        // Nearly always the client wants exactly the newest chunk, and shares it as it is.
        if rest.len() > 0 || events[0].candidate.position <= position {
            let mut joined: Vec<Event> =
                events.iter().filter(|e| e.candidate.position > position).cloned().collect();
            while joined.len() < CHUNK_EVENTS
                && let Some((later, more)) = rest.next()
            {
                joined.extend_from_slice(more);
                through = *later;
            }
            events = joined.into();
        }
        Ok(Found::Events(Chunk { events, through: Some(through), current: rest.len() == 0 }))
    }
}
