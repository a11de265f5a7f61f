//! Counts deliveries. Each thread counts its own, since they would take turns at a common counter.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sv_engine::Event;
use sv_model::Position;

use super::{State, WRITE_COST};
use crate::delays::Delays;
use crate::named_shapes::Named;
use crate::shared::Shared;

#[derive(Default)]
pub(super) struct HandOvers {
    deliveries: u64,
    events: u64,
    /// The work, in rows, that clients will be woken for.
    woken: usize,
    /// The shape of the latest deliveries, their number, that of their events, and the position of the first.
    named: Option<(Arc<Named>, u64, u64, Position)>,
}

impl HandOvers {
    pub fn count(&mut self, delays: &Delays, shared: &Shared, events: &[Event]) {
        let Some(position) = events.first().map(|first| first.candidate.position) else { return };
        self.deliveries += 1;
        self.events += events.len() as u64;
        self.woken += shared.clients.load(Relaxed) * (WRITE_COST + events.len());
        delays.sample(self.deliveries, position);
        if let Some(named) = shared.named.get() {
            if !self.named.as_ref().is_some_and(|(last, ..)| Arc::ptr_eq(last, named)) {
                self.tell_shape(delays);
            }
            let (_, deliveries, changes, _) =
                self.named.get_or_insert_with(|| (named.clone(), 0, 0, position));
            (*deliveries, *changes) = (*deliveries + 1, *changes + events.len() as u64);
        }
    }

    fn tell_shape(&mut self, delays: &Delays) {
        if let Some((named, deliveries, changes, position)) = self.named.take() {
            named.count_deliveries(deliveries, changes, || delays.age_of(position));
        }
    }
}

impl State {
    pub(super) fn count_hand_overs(&mut self, mut done: HandOvers) {
        done.tell_shape(&self.delays);
        self.delays.count(done.deliveries);
        self.events_delivered += done.events;
        self.woken += done.woken;
    }
}
