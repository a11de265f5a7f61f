//! The feed of a narrowed query. It reads its scope's stream, and passes each part through the lens.
//!
//! It moves by whole transactions only. So it can give up at any of its places, and go on with the query's own subscription.

use std::sync::Arc;

use sv_engine::{Event, Progress};
use sv_lens::Advanced;
use sv_model::{Position, Priority, Xid, planted};

use super::{Feed, Step, Until};
use crate::client::ScopeReader;
use crate::narrowed::{Narrowed, Stop};
use crate::refusal::Refusal;

/// The most that a lens does in one call that cannot pause, in the engine's units.
const WORK_AT_ONCE: usize = 1024;
/// What it pays beforehand for each of its scope's events.
const EVENT_WORK: usize = 8;

impl Feed {
    /// As much of a step in the scope's stream as needs no read and little work. It is `None` if that is nothing.
    pub(super) fn narrow_now(&mut self, step: Step) -> Option<Step> {
        let (Some(narrowed), Some(memory)) = (&self.client.narrowed, &mut self.memory) else {
            return Some(step);
        };
        narrowed.is_open(&self.client.shared).ok().or(planted!("lens-outlives-migration").then_some(()))?;
        let whole = whole_transactions(&step);
        if whole.is_empty() {
            return matches!(step.reached, Progress::Through(_)).then_some(step);
        }
        let (scheduler, work) = (&self.client.front.scheduler, WORK_AT_ONCE.min(EVENT_WORK * whole.len()));
        scheduler.try_spend(self.client.payer(), Priority::Move, work).then_some(())?;
        let mut events = Vec::new();
        let Ok(Advanced { events: taken, .. }) =
            narrowed.lens.advance_now(memory, (whole, WORK_AT_ONCE), &mut events)
        else {
            drop(memory.take());
            return None;
        };
        (taken > 0).then(|| step.narrowed_to(taken, events))
    }

    /// The lens's part of a step in the scope's stream, or `None` if the feed has become that of the query's own subscription.
    pub(super) async fn narrow(
        &mut self,
        narrowed: Arc<Narrowed>,
        step: Result<Step, Refusal>,
    ) -> Result<Option<Step>, Refusal> {
        let outcome = match step {
            Ok(step) => self.pass_through_lens(&narrowed, step).await,
            Err(refusal) => Err(refusal.into()),
        };
        narrowed.is_open(&self.client.shared)?;
        match outcome {
            Ok(step) => Ok(Some(step)),
            Err(Stop::Refused(refusal)) => Err(refusal),
            Err(Stop::GivesUp(reason)) => {
                let own = self.client.own(&narrowed, reason).await?;
                *self = Feed::at(own, self.progress.clone());
                Ok(None)
            }
        }
    }

    async fn pass_through_lens(&mut self, narrowed: &Narrowed, step: Step) -> Result<Step, Stop> {
        let priority = if self.is_current { Priority::Move } else { Priority::Resume };
        // If the caller gives up waiting, the feed is where it was, and has forgotten its window.
        let mut memory = self.memory.as_mut().expect("a narrowed query's feed has one").take();
        let reader = ScopeReader::new(&self.client, narrowed, priority);
        let (whole, next) = (whole_transactions(&step), step.reached.begun());
        let step = match &step.reached {
            Progress::Within(_) if whole.is_empty() => {
                let events = match self.first_event_of(&step).await? {
                    Some(xid) => narrowed.lens.cross(&reader, (next, xid), &mut memory).await?,
                    None => Vec::new(),
                };
                Step { events: events.into(), reached: Progress::Through(next), is_newest: false }
            }
            _ => {
                let (taken, events) =
                    (whole.len(), narrowed.lens.advance(&reader, &mut memory, whole).await?);
                step.narrowed_to(taken, events)
            }
        };
        self.memory = Some(memory);
        Ok(step)
    }

    /// The id of the large transaction in which a step ends, unless it has no events for the scope.
    async fn first_event_of(&self, step: &Step) -> Result<Option<Xid>, Refusal> {
        let (position, mut events) = (step.reached.begun(), step.events.clone());
        let mut of_scope = Feed::at(self.client.scope(), step.reached.clone());
        while events.is_empty() && of_scope.progress.complete() < position {
            let next = of_scope.find(Until::Progress).await?;
            events = of_scope.pass(next).events;
        }
        let first = events.first().map(|event| &event.candidate);
        Ok(first.filter(|first| first.position == position).map(|first| first.xid))
    }
}

fn whole_transactions(step: &Step) -> &[Event] {
    let complete: Position = step.reached.complete();
    &step.events[..step.events.partition_point(|event| event.candidate.position <= complete)]
}

impl Step {
    /// The step that a lens has made of so many of this one's events.
    fn narrowed_to(&self, taken: usize, events: Vec<Event>) -> Step {
        let rest = self.events.get(taken).map(|next| next.candidate.position.before());
        let is_whole = rest.is_none() && matches!(self.reached, Progress::Through(_));
        Step {
            events: if events.is_empty() { Arc::default() } else { events.into() },
            reached: Progress::Through(rest.unwrap_or(self.reached.complete())),
            is_newest: self.is_newest && is_whole,
        }
    }
}
