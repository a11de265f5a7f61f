//! The feed of a narrowed query. It reads its scope's stream, and passes each part through the lens.
//!
//! It moves by whole transactions only. So it can give up at any of its places, and go on with the query's own subscription.

use std::hint::black_box;
use std::sync::Arc;

use sv_engine::{Event, Progress, Span};
use sv_lens::{Guard, Memory};
use sv_model::{Group, Key, Position, Priority, planted};

use super::{Feed, Step, Until};
use crate::client::ScopeReader;
use crate::ledger::{self, Subject};
use crate::narrowed::{LARGE_TEAM, Missed, Narrowed, Parked, Stop};
use crate::refusal::Refusal;
use crate::tail::{Chunk, Found};

/// The most that a lens does in one call that cannot pause, in the engine's units.
const WORK_AT_ONCE: usize = 1024;
/// What it pays beforehand for each of its scope's events.
const EVENT_WORK: usize = 8;

impl Feed {
    /// How far its scope must come before its lens can take what has happened to its related rows, if anything may have.
    pub(super) fn due(&self) -> Option<Position> {
        self.client.narrowed.as_ref()?.lens.due(self.memory.as_ref()?, self.progress.complete())
    }

    /// Whether its lens has work to do on the way to a place in its scope's stream, even with no events there. If that work lies
    /// further on, the feed is woken when the scope has advanced.
    pub(super) fn has_related_work(&self, reached: Position) -> bool {
        let (Some(due), progress) = (self.due(), self.progress.complete()) else { return false };
        let has_work = due == progress || reached > progress;
        if let Some(awaited) =
            Some(due.min(self.client.front.frontier())).filter(|it| !has_work && *it > progress)
        {
            self.client.shared.await_position(awaited);
        }
        has_work
    }

    /// As much of a step in the scope's stream as needs no read and little work. It is `None` if that is nothing.
    pub(super) fn narrow_now(&mut self, step: Step) -> Option<Step> {
        if !self.is_narrowed() {
            return Some(step);
        } else if self.has_related_work(step.reached.complete()) || self.lacks_too_many(&step) {
            return None;
        }
        let (whole, mut events) = (whole_transactions(&step), Vec::new());
        match self.apply_lens(whole, &mut events)? {
            0 => (whole.is_empty() && matches!(step.reached, Progress::Through(_))).then_some(step),
            taken => Some(step.narrowed_to(taken, events)),
        }
    }

    /// The same for a feed that rests with its scope, which has had these events on its way from one position to another. It adds
    /// its own to `out`, and returns whether it has come as far. No related rows are due, since the scope has had no alert.
    pub(crate) fn keep_up(
        &mut self,
        of_scope: &[Event],
        [from, to]: [Position; 2],
        out: &mut Vec<Event>,
    ) -> bool {
        self.pass_over(from);
        let known = of_scope.partition_point(|event| event.candidate.position <= self.progress.complete());
        let first = out.len();
        let Some(taken) = self.apply_lens(&of_scope[known..], out) else { return false };
        let next = of_scope.get(known + taken).map(|next| next.candidate.position);
        self.note_events(&out[first..]);
        self.pass_over(next.map_or(to, Position::before));
        next.is_none()
    }

    /// Returns how many of the events its lens has taken. It is `None` if the lens may not go on at all without waiting.
    fn apply_lens(&mut self, whole: &[Event], out: &mut Vec<Event>) -> Option<usize> {
        let (client, narrowed, memory) =
            (&self.client, self.client.narrowed.as_ref()?, self.memory.as_mut()?);
        narrowed.is_open(&client.shared).ok()?;
        if whole.is_empty() {
            return Some(0);
        }
        let _entered = ledger::enter(|| Some(Subject::query(0, &narrowed.shape)));
        let (work, first) = (WORK_AT_ONCE.min(EVENT_WORK * whole.len()), out.len());
        client.front.scheduler.try_spend(client.payer(), Priority::Move, work).then_some(())?;
        let look_up = |group: &Group, key: &Key, at| narrowed.look_up((group, key), (client.history(), at));
        let advanced = narrowed.lens.advance_now((memory, &look_up), (whole, WORK_AT_ONCE), out);
        if advanced.is_err() {
            drop(memory.take());
            out.truncate(first);
        }
        advanced.ok().map(|it| it.events)
    }

    /// Reads a little of what its lens needs for a change, for [`sv_engine::prefetch`]. Each depth follows the pointers of the last.
    pub(crate) fn glance(&self, depth: usize) {
        let (Some(narrowed), Some(memory)) = (&self.client.narrowed, &self.memory) else { return };
        match depth {
            0 => _ = black_box((self.progress.complete(), self.quiet_since, self.client.user)),
            1 => _ = black_box((narrowed.form.ended.get().is_some(), memory.glance())),
            _ => {
                _ = black_box((
                    narrowed.lens.params().all().first().map(|it| it.len()),
                    memory.glance_at_rows(),
                ))
            }
        }
    }

    /// Whether it is a live lens that has nothing to do until a change passes its guard, or its scope is
    /// [alerted](crate::shared::Shared::alert).
    pub(crate) fn may_rest(&self) -> bool {
        let is_open = |narrowed: &Arc<Narrowed>| narrowed.is_open(&self.client.shared).is_ok();
        self.live_position().is_some()
            && self.due().is_none()
            && self.client.narrowed.as_ref().is_some_and(is_open)
    }

    /// What a change must pass to concern it, if it may rest.
    pub(crate) fn guard(&self) -> Option<Guard> {
        self.client.narrowed.as_ref().filter(|_| self.may_rest()).map(|narrowed| narrowed.lens.guard())
    }

    /// Leaves what its lens remembers for the query's next feed.
    pub(crate) fn park(&mut self, parked: &Parked) {
        if let (Some(narrowed), Some(memory)) = (&self.client.narrowed, &mut self.memory) {
            let quiet_since =
                if planted!("parked-lens-skips-events") { Position(0) } else { self.quiet_since };
            let query = (narrowed.clone(), self.client.shared.clone());
            parked.keep(query, [quiet_since, self.progress.complete()], memory.take(), self.is_current);
        }
    }

    /// Takes the lens of an absent client through what its scope's tail has. It is `None` if that takes the
    /// store's history, a large move or a subscription of its own, which are too dear for a client who may not come back.
    pub(crate) async fn through_tail(mut self, memory: Memory) -> Option<Missed> {
        let (narrowed, found) =
            (self.client.narrowed.clone()?, self.to_frontier(&self.client.shared.tail.lock()));
        let Found::Events(events, reached, is_newest) = found else { return None };
        let (step, is_open) =
            (Step { events, reached, is_newest }, |it: &Feed| narrowed.is_open(&it.client.shared).ok());
        is_open(&self).filter(|()| !step.events.iter().any(Event::is_gap))?;
        self.memory = Some(memory);
        let Step { events, reached, .. } = match step.events.is_empty() && self.due().is_none() {
            true => step,
            false => Box::pin(self.pass_through_lens(&narrowed, step)).await.ok()?,
        };
        is_open(&self)?;
        Some(Missed { events, through: reached.complete(), memory: self.memory? })
    }

    /// A chunk with what was worked out while its client was away, and with whatever follows that at once. If the caller gives up
    /// waiting, the feed is where it was, and works it all out again.
    pub(super) async fn begin_with(&mut self, missed: Missed) -> Result<Chunk, Refusal> {
        let Missed { events, through, memory } = missed;
        let mut ahead = Feed { progress: Progress::Through(through), memory: Some(memory), ..self.fork() };
        ahead.note_events(&events);
        let later = ahead.go_on(Until::Nothing).await?;
        ahead.is_current &= ahead.progress.complete() >= ahead.head;
        *self = ahead;
        let events = if later.events.is_empty() { events } else { [events, later.events].concat().into() };
        Ok(Chunk { events, through: later.through, current: self.is_current })
    }

    /// The feed of its whole scope, at the same place.
    pub(crate) fn of_scope(&self) -> Feed {
        let (client, progress, drained_at) =
            (self.client.scope(), self.progress.clone(), self.drained_at.clone());
        Feed {
            client,
            progress,
            drained_at,
            catching_up: None,
            memory: None,
            missed: None,
            crossed: None,
            ..*self
        }
    }

    /// Has a channel [sleep](crate::listeners) with this scope, unless the tail has changed since it was read.
    pub(crate) fn put_to_sleep(&self, channel: u64, guards: impl ExactSizeIterator<Item = Guard>) -> bool {
        let Some((changes, _)) = self.drained_at.as_ref().filter(|_| self.idle_lane().is_some()) else {
            return false;
        };
        self.client.shared.channels.lock().put_to_sleep(channel, (*changes, self.progress.complete()), guards)
    }

    pub(crate) fn rouse(&mut self, channel: u64) {
        let through = self.client.shared.channels.lock().rouse(channel);
        through.into_iter().for_each(|through| self.pass_over(through));
    }

    /// Goes on after a position, up to which no change has passed its [guard](Feed::guard).
    pub(crate) fn pass_over(&mut self, position: Position) {
        self.progress = Progress::Through(position.max(self.progress.complete()));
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
                *self = Feed { backlog: self.backlog, ..Feed::at(own, self.progress.clone()) };
                Ok(None)
            }
        }
    }

    async fn pass_through_lens(&mut self, narrowed: &Narrowed, step: Step) -> Result<Step, Stop> {
        let (host, scope) = (&narrowed.host, &self.client.shared);
        if scope.team.is_large() {
            return Err(Stop::GivesUp(LARGE_TEAM));
        } else if self.lacks_too_many(&step) {
            return Err(Stop::GivesUp("backlog"));
        }
        let mut crossing = None;
        if let Some(through) = step.events.first().filter(|it| it.is_gap()).map(|it| it.candidate.position) {
            crossing = Some(host.crossings.begin().await?);
            // Those who have crossed meanwhile have shown how many rows there are.
            if host.weigh(scope, narrowed.scope_name, Some(Span { after: through.before(), through })) {
                return Err(Stop::GivesUp(LARGE_TEAM));
            }
        }
        // A gap's rows may have to be fetched and sorted, once for all who cross it. That must not delay small changes.
        let is_small = self.is_current && crossing.is_none();
        let priority = if is_small { Priority::Move } else { Priority::Resume };
        // If the caller gives up waiting, the feed is where it was, and has forgotten its window.
        let mut memory = self.memory.as_mut().expect("a narrowed query's feed has one").take();
        let mut reader = ScopeReader::new(&self.client, narrowed, priority);
        reader.is_live = self.is_current;
        narrowed.lens.recall(&reader, &mut memory, self.progress.complete()).await?;
        // A step is short, since a client keeps only the progress of those that end before its token does.
        let (most, mut events) = (self.client.front.config.tuning.costly_page.get(), Vec::new());
        let whole = (whole_transactions(&step), most);
        let advanced = narrowed.lens.advance(&reader, &mut memory, whole, &mut events).await?;
        let taken = transactions(&step.events[..advanced.events]).count() as u32;
        let mut step = step.narrowed_to(advanced.events, events);
        if narrowed.lens.has_relations() {
            let span = (self.progress.complete(), step.reached.complete());
            let (events, reached) =
                Box::pin(narrowed.lens.relate(&reader, &mut memory, span, &step.events)).await?;
            let is_newest = step.is_newest && reached == span.1;
            step = Step { events: events.into(), reached: Progress::Through(reached), is_newest };
        }
        self.crossed = crossing.map(|it| it.finish(&step.events).map(Box::new)).transpose()?;
        (self.memory, self.lacked) = (Some(memory), self.lacked + taken);
        Ok(step)
    }

    /// Whether its lens is so far behind its scope that a subscription, which is given only its own rows, would catch up sooner.
    fn lacks_too_many(&self, step: &Step) -> bool {
        let (most, lacked) = (&self.client.front.config.tuning.lens_backlog, self.lacked as usize);
        lacked + step.events.len() > most.get()
            && most.is_exceeded_by(lacked + transactions(&step.events).take(most.get() + 1).count())
    }
}

fn transactions(events: &[Event]) -> impl Iterator<Item = &[Event]> {
    events.chunk_by(|one, other| one.candidate.position == other.candidate.position)
}

/// Only a tail ends a step inside a transaction, and never inside its first, since a scope has gaps for the large ones.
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
