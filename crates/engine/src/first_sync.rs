//! A page of a subscription's result at one position. It holds the subscription's views, and its operator does the rest.

use crate::budget::Budget;
use crate::ids::RequestId;
use crate::interface::{Effect, LATEST, Reason};
use crate::live::Live;
use crate::operator::{Opening, Operator, Place, ResultPage};
use crate::probe::Memo;
use crate::progress::Span;
use crate::reach::Reach;
use crate::scheduler::Task;
use crate::shared::Shared;
use crate::worker::Worker;

pub struct FirstSync {
    request: RequestId,
    place: Place,
    is_latest: bool,
    /// From the earliest position of the rows to the frontier when they were asked for.
    span: Span,
    attempts: usize,
    /// It is `None` until the subscription's views are hydrated, and again if they lose history that it needs.
    held: Option<Held>,
}

struct Held {
    reach: Reach,
    /// The tick at which the views were last held.
    held_at: u64,
    opening: Opening,
}

impl FirstSync {
    pub fn new(shared: &Shared, request: RequestId, place: Place) -> FirstSync {
        let through = shared.frontier();
        let span = Span { after: if place.at == LATEST { through } else { place.at }, through };
        assert!(span.after <= span.through, "the engine has not reached the position of the first sync");
        let (is_latest, place) = (place.at == LATEST, Place { at: span.after, ..place });
        FirstSync { request, place, is_latest, span, attempts: 0, held: None }
    }

    pub fn task(&self) -> Task {
        self.place.asker.task
    }

    /// Returns true once the page has been given.
    pub fn run(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        budget: &mut Budget,
    ) -> Result<bool, Reason> {
        let Some((rows, more)) = self.read(shared, worker, live, budget)? else { return Ok(false) };
        worker.effects.push(Effect::Synced { request: self.request, at: self.place.at, rows, more });
        Ok(true)
    }

    fn read(
        &mut self,
        shared: &Shared,
        worker: &mut Worker,
        live: &mut Live,
        budget: &mut Budget,
    ) -> Result<Option<ResultPage>, Reason> {
        let Place { asker, subscription: id, .. } = self.place;
        worker.subscriptions.get(id).ok_or(Reason::Ended)?;
        let operator = Operator::of(shared.plans.get(asker.task.plan));
        let cached = operator.cached(shared, worker, &self.place, || live.position_of(shared, worker, id));
        let cached = cached.filter(|_| check_single_values(shared, worker, &self.place).is_ok());
        if cached.is_some() || worker.reads.is_reading(asker.task) {
            return Ok(cached);
        }
        let mut answer = worker.reads.take(asker.task);
        if self.held.take_if(|held| !worker.renew(shared, &held.reach, &mut held.held_at)).is_some() {
            (self.attempts, answer) = (self.attempts + 1, None);
        }
        let held = match &mut self.held {
            Some(held) => held,
            None if shared.tuning.attempts.is_reached_by(self.attempts) => return Err(Reason::TooSlow),
            None => match live.hydrate(shared, worker, (asker, self.span), &[id], budget) {
                Some(reach) => {
                    if self.is_latest {
                        self.place.at = reach.span.through;
                    }
                    check_single_values(shared, worker, &self.place)?;
                    self.held.insert(Held { reach, held_at: shared.tick, opening: operator.open() })
                }
                None => return Ok(None),
            },
        };
        held.opening.run(shared, worker, (&self.place, answer), budget)
    }
}

fn check_single_values(shared: &Shared, worker: &Worker, place: &Place) -> Result<(), Reason> {
    let reader = worker.reader(shared, place.subscription).ok_or(Reason::Ended)?;
    reader.at(place.at, &mut Memo::default()).check_single_values().map_err(Reason::of_filter)
}
