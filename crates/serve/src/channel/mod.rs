//! A channel merges the feeds of several shapes, and marks the positions that all of them have reached.
//!
//! Each shape's stream is the same as without the channel. The channel only decides how far each may be sent:
//!
//! ```text
//! tasks      ──●────●───────●─►    has come to 40, and keeps its event at 38 for now
//! projects   ──●─────────►         has come to 30, where it waits for the rows of a move
//! checkpoint             ▲ 30
//! ```
//!
//! A *checkpoint* at Q says that every member has been sent all its events through Q, and none after it. So Q is the
//! least position that the members have completed. A shape that is added later holds no checkpoint back. It is sent
//! what it lacks, and becomes a member at the first checkpoint that lies between its offset and its progress.

mod blocked;
mod resting;
mod slot;
mod waits;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use smallvec::SmallVec;
use sv_engine::Ending;
use sv_model::{Position, SourceHistory, Witness, planted};

use self::resting::Resting;
pub use self::slot::{Admitted, Changes, ChannelShape, ShapeId};
use self::slot::{Slot, Standing};
use self::waits::Waits;
use crate::admission::{Handle, Received, Resumption};
use crate::arrivals::{Need, Ticket};
use crate::feed::Feed;
use crate::ledger::{self, Note, Phase};
use crate::listeners::Wakeup;
use crate::refusal::Refusal;
use crate::serve::Serve;
use crate::witnesses::Purpose;

/// What a channel's client is to be told next.
pub enum Update<Error> {
    /// The client keeps the changes aside until a checkpoint of which their shape is a member. There is no
    /// checkpoint while a large transaction is sent in parts, or while only a new shape has anything to hear.
    Changes(Vec<Changes>, Option<Checkpoint>),
    /// A shape has left the channel. The client discards the changes that it has kept aside for it.
    Ended(ShapeId, Error),
}

#[derive(Debug)]
pub struct Checkpoint {
    pub position: Position,
    /// See [`Subscription::witness`](crate::subscription::Subscription::witness).
    pub witness: Option<Witness>,
    /// The shapes that are members from now on, and any member that has a new handle.
    pub joined: Vec<(ShapeId, Handle)>,
    /// Whether a member is still catching up with the node, or is held up. If so, another checkpoint follows when none is.
    pub is_behind: bool,
}

pub struct Channel<S: ChannelShape> {
    serve: Serve,
    /// Positions can be compared only within one history of the source, so the channel ends unless the next continues it.
    history: SourceHistory,
    /// It also ends if the node starts afresh from the log, since its shapes' witnesses must then be confirmed again.
    starts: u64,
    /// The search for the witness of a checkpoint that is older than the node remembers. Nothing is sent meanwhile.
    old_witness: Option<Box<(Position, MaybeDone<WitnessRead>)>>,
    /// That of the last checkpoint. A member that waits for the store can stay there for longer than the node remembers.
    last_witness: Option<(Position, Witness)>,
    /// Those that are not resting, in the order of their ids.
    slots: Slots<S>,
    resting: Resting<S>,
    /// It is set whenever a shape may have advanced.
    wakeup: Arc<Wakeup>,
    waits: Waits,
    /// Where the catalog began under which every shape was last found to have the best access paths.
    paths_checked: Option<Position>,
    /// The client has been sent something at this position, so no checkpoint may be earlier.
    floor: Position,
    /// The client's last checkpoint on an earlier connection. None may be earlier, unless a restore has undone it.
    cursor: Position,
    /// Waits for the node to reach the cursor, once no shape's admission does.
    reaching_cursor: Option<BoxFuture<'static, Result<(), Refusal>>>,
    /// Whether the next possible checkpoint is to be sent even if it brings no further changes.
    owes_checkpoint: bool,
    /// Whether the last checkpoint was behind.
    was_behind: bool,
    /// The position of the last checkpoint on this connection.
    last_checkpoint: Position,
    /// Nothing beyond it is sent. See [`Channel::wind_up`].
    ceiling: Option<Position>,
    /// The channel works only in its steps until the client is current.
    pub ticket: Option<Box<Ticket>>,
}

type Slots<S> = SmallVec<[Box<Slot<S>>; 4]>;
type WitnessRead = BoxFuture<'static, Result<Option<Witness>, Refusal>>;

impl<S: ChannelShape> Channel<S> {
    pub fn open(serve: &Serve) -> Result<Channel<S>, Refusal> {
        serve.health()?;
        let (serve, (slots, resting, floor, owes_checkpoint)) = (serve.clone(), Default::default());
        let wakeup = Wakeup::new(serve.front().channels.fetch_add(1, Relaxed));
        let history = serve.front().registry.read().history();
        let paths_checked = Some(serve.front().registry.read().catalog_since);
        let (cursor, reaching_cursor, was_behind) = Default::default();
        Ok(Channel {
            starts: serve.front().witnesses.starts(),
            waits: Waits::default(),
            paths_checked,
            old_witness: None,
            last_witness: None,
            last_checkpoint: Position::default(),
            ceiling: None,
            ticket: None,
            serve,
            history,
            slots,
            resting,
            wakeup,
            floor,
            cursor,
            reaching_cursor,
            owes_checkpoint,
            was_behind,
        })
    }

    /// Adds a shape that was a member at the client's last checkpoint. There is no checkpoint without it, unless it
    /// ends.
    pub fn resume(&mut self, id: ShapeId, shape: S, client: Resumption) {
        let standing =
            if planted!("resumed-shape-left-behind") { Standing::Joining } else { Standing::Unannounced };
        let slot = Slot::new(id, shape, client, standing);
        // A cursor of another history may be beyond the log's end, so it counts only once it has been admitted.
        if client.handle.is_some_and(|handle| handle.history() == self.history) {
            self.cursor = self.cursor.max(slot.earliest);
        }
        self.insert(slot);
    }

    /// Adds a shape that is to join when it can.
    pub fn add(&mut self, id: ShapeId, shape: S, client: Resumption) {
        self.insert(Slot::new(id, shape, client, Standing::Joining));
    }

    fn insert(&mut self, slot: Slot<S>) {
        assert!(self.shape_mut(slot.id).is_none(), "each shape has an id of its own");
        insert_by_id(&mut self.slots, Box::new(slot));
        self.wakeup.set();
    }

    pub fn remove(&mut self, id: ShapeId) {
        self.wake(id).into_iter().for_each(|index| drop(self.slots.remove(index)));
        // The others may have been waiting for it.
        self.wakeup.set();
    }

    /// Gives an id another shape. The client's rows are the old shape's, so this one ends with a refetch. Until
    /// then the client counts a member as one, so checkpoints still wait for it.
    pub fn replace(&mut self, id: ShapeId, shape: S) {
        let Some(index) = self.wake(id) else { return };
        let (Slot { handle, standing, .. }, expired_handle) =
            (&*self.slots[index], self.slots[index].expired_handle());
        // No shape's history begins as early as this offset, so it is refused even if the two are the same query.
        let received = Received::Through(Position::default());
        let (client, standing) = (Resumption { received, handle: *handle, expired_handle }, *standing);
        *self.slots[index] = Slot::new(id, shape, client, standing);
        self.wakeup.set();
    }

    /// Gives the client what [`ChannelShape::prolong`] now makes of the shape's handle.
    pub fn prolong(&mut self, id: ShapeId) {
        let Some(index) = self.wake(id) else { return };
        self.slots[index].prolong();
        self.wakeup.set();
    }

    fn index_of(&self, id: ShapeId) -> Option<usize> {
        self.slots.binary_search_by_key(&id, |slot| slot.id).ok()
    }

    /// Returns the shape's place among the slots.
    fn wake(&mut self, id: ShapeId) -> Option<usize> {
        self.resting.wake(|other| other == id, |slot| insert_by_id(&mut self.slots, slot));
        self.index_of(id)
    }

    fn wake_all(&mut self) {
        self.resting.wake(|_| true, |slot| insert_by_id(&mut self.slots, slot));
        self.wakeup.set();
    }

    fn let_idle_shapes_rest(&mut self) {
        if self.slots.iter().any(|slot| slot.idle_feed().is_some_and(Feed::is_narrowed)) {
            self.slots = self.slots.drain(..).filter_map(|slot| self.resting.offer(slot)).collect();
        }
    }

    pub fn shape_mut(&mut self, id: ShapeId) -> Option<&mut S> {
        match self.index_of(id) {
            Some(index) => Some(&mut self.slots[index].shape),
            None => self.resting.shape_mut(id),
        }
    }

    /// Whether the shape reads its scope's subscription, and has none of its own.
    pub fn is_derived(&self, id: ShapeId) -> bool {
        self.index_of(id).map_or_else(|| self.resting.has(id), |index| self.slots[index].is_derived)
    }

    pub fn shapes(&self) -> impl Iterator<Item = (ShapeId, &S)> {
        self.waking_shapes().chain(self.resting.shapes())
    }

    /// All but some derived members. It does not touch those, whose memory is cold.
    pub fn waking_shapes(&self) -> impl Iterator<Item = (ShapeId, &S)> {
        self.slots.iter().map(|slot| (slot.id, &slot.shape))
    }

    /// Asks for a checkpoint although nothing has changed, which keeps an idle client's cursor young. There is none
    /// while the node does not hear the log, or while a member is catching up and has got no further.
    pub fn request_checkpoint(&mut self) {
        let has_advanced = self.completed().all(|position| position > self.floor);
        if self.serve.front().health().is_ok() && (has_advanced || self.members().all(Slot::has_feed)) {
            let (earlier, was_owed) = (self.serve.front().earlier_frontier(), self.owes_checkpoint);
            self.owes_checkpoint = true;
            // A member may be much further than its lane. The answer then wakes the channel.
            let held = self.members().filter_map(|slot| slot.live_short_of(earlier));
            let held = held.chain(self.resting.scopes_short_of(earlier));
            if !was_owed && held.filter(|feed| feed.is_held_by_lane() && feed.await_frontier()).count() > 0 {
                return;
            }
        }
        self.wakeup.set();
    }

    /// Call it before ending shapes that the client will bring back. If that would lose a part of a transaction or of a
    /// catch-up, the channel now goes to one more checkpoint, and sends no transaction that it had yet to reach.
    pub fn wind_up(&mut self) {
        self.wake_all();
        let has_begun = |slot: &&mut Box<Slot<S>>| slot.is_admitted() && slot.begun() > slot.earliest;
        if self.members().next().is_none()
            && let Some(furthest) = self.slots.iter_mut().filter(has_begun).max_by_key(|slot| slot.begun())
        {
            furthest.standing = Standing::Unannounced;
        }
        let Some(reached) = self.members().map(Slot::complete).min() else { return };
        let has_more = self.floor > self.last_checkpoint
            || reached > self.last_checkpoint && !self.members().all(Slot::is_current);
        if has_more && self.members().all(Slot::is_admitted) {
            (self.ceiling, self.owes_checkpoint) = (Some(reached.max(self.floor)), true);
            self.wakeup.set();
        }
    }

    /// Whether the checkpoint of [`Channel::wind_up`] is still to come.
    pub fn is_winding_up(&self) -> bool {
        self.ceiling.is_some() && self.owes_checkpoint
    }

    /// Undoes [`Channel::wind_up`], once the shapes have been removed.
    pub fn go_on(&mut self) {
        self.ceiling = None;
        self.wakeup.set();
    }

    /// Should be called at every heartbeat, to move shapes to better access paths, or off the scope of a large team. The client
    /// notices only a new handle.
    pub fn advance_path_changes(&mut self) {
        let catalog = Some(self.serve.front().registry.read().catalog_since);
        let mut feeds = self.slots.iter().filter_map(|slot| slot.feed()).chain(self.resting.scopes());
        let has_large_team = feeds.any(|feed| feed.client().shared.team.is_large());
        drop(feeds);
        if self.paths_checked != catalog || has_large_team {
            self.wake_all();
            self.slots.iter_mut().for_each(|slot| slot.advance_path_change(&self.serve, &self.wakeup));
            self.paths_checked = catalog.filter(|_| self.slots.iter().all(|slot| slot.has_best_paths()));
        }
    }

    /// A pause between the slices of a long update, during which other clients' changes go first.
    pub async fn give_way(&mut self) -> Result<(), Refusal> {
        let front = self.serve.front().clone();
        self.during(front.give_way()).await
    }

    /// Waits for something to tell the client. It is cancel-safe. An error ends the channel, whose client should
    /// resume from its last checkpoint on any node.
    pub async fn next(&mut self) -> Result<Update<S::Error>, Refusal> {
        poll_fn(|context| {
            ledger::note(|notes| notes.extend(self.notes()));
            self.poll_in_turn(context)
        })
        .await
    }

    fn notes(&self) -> impl Iterator<Item = Note> {
        let resting = self.resting.shapes().map(|(_, shape)| (shape, Phase::Following));
        let all = self.slots.iter().map(|slot| (&slot.shape, slot.phase())).chain(resting);
        all.filter_map(|(shape, phase)| Some(Note::Query(shape.subject()?.1.clone(), phase)))
    }

    fn poll_in_turn(&mut self, context: &mut Context<'_>) -> Poll<Result<Update<S::Error>, Refusal>> {
        let Some(mut ticket) = self.ticket.take() else { return self.poll_next(context) };
        let poll = ticket.poll(context, |context| self.poll_next(context));
        if !matches!(poll, Poll::Ready(Ok(Update::Changes(_, Some(Checkpoint { is_behind: false, .. }))))) {
            self.ticket.get_or_insert(ticket);
        }
        poll
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Update<S::Error>, Refusal>> {
        loop {
            let mut has_advanced =
                self.wakeup.take(context) | self.poll_cursor(context)? | self.poll_witness(context)?;
            // A shape that is admitted after a restart would make the channel seem to be beyond what survived it.
            if !self.slots.iter().all(|slot| slot.is_admitted()) && self.must_await_turn()? {
                return Poll::Pending;
            }
            for index in 0..self.slots.len() {
                match self.poll_slot(index, context) {
                    Poll::Pending => {}
                    Poll::Ready(Ok(())) => has_advanced = true,
                    Poll::Ready(Err(error)) => return Poll::Ready(self.end(index, error)),
                }
            }
            if !has_advanced {
                self.let_idle_shapes_rest();
                if !self.is_waiting() {
                    self.resting.sleep(self.wakeup.channel);
                }
                return Poll::Pending;
            }
            let frontier = self.read()?;
            if self.ticket.is_some() {
                self.wakeup.set();
                return Poll::Pending;
            }
            self.doubt_cursor_beyond(frontier);
            let update = self.merge();
            if self.serve.front().witnesses.starts() != self.starts {
                return Poll::Ready(Err(Ending::Restarted.into()));
            } else if let Some(update) = update {
                let may_have_more = self.slots.iter().any(|slot| slot.may_have_more());
                if self.is_waiting() || may_have_more || self.resting.may_have_more() {
                    self.wakeup.set();
                } else {
                    self.waits.aim_for(Position::default());
                }
                return Poll::Ready(Ok(update));
            }
            if self.is_waiting() {
                self.watch_shapes_short_of(frontier);
            } else {
                self.waits.aim_for(Position::default());
            }
        }
    }

    fn poll_slot(&mut self, index: usize, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.slots[index].poll(&self.serve, context, &self.wakeup).map_ok(|is_other| {
            self.paths_checked.take_if(|_| is_other && !self.slots[index].has_best_paths());
        })
    }

    /// The shapes that resumed from the cursor have ended, if it is still ahead of the node and no member awaits it.
    fn doubt_cursor_beyond(&mut self, frontier: Position) {
        if self.cursor > frontier && self.reaching_cursor.is_none() && self.members().all(Slot::is_admitted) {
            let (serve, epoch, cursor) = (self.serve.clone(), self.history.epoch, self.cursor);
            self.reaching_cursor = Some(Box::pin(async move { serve.reach(epoch, cursor).await }));
        }
    }

    /// Forgets a cursor that is beyond the end of the source's log, since no checkpoint could reach it. Returns whether
    /// the wait for it has just ended.
    fn poll_cursor(&mut self, context: &mut Context<'_>) -> Result<bool, Refusal> {
        let Some(Poll::Ready(outcome)) = self.reaching_cursor.as_mut().map(|it| it.poll_unpin(context))
        else {
            return Ok(false);
        };
        self.reaching_cursor = None;
        match outcome {
            Ok(()) => {}
            Err(refusal @ Refusal::Unavailable(_)) => return Err(refusal),
            Err(_) => self.cursor = Position::default(),
        }
        Ok(true)
    }

    /// Returns whether the search for an old witness has just ended.
    fn poll_witness(&mut self, context: &mut Context<'_>) -> Result<bool, Refusal> {
        let Some((_, read @ MaybeDone::Future(_))) = self.old_witness.as_deref_mut() else {
            return Ok(false);
        };
        let is_done = read.poll_unpin(context).is_ready();
        if let MaybeDone::Done(Err(refusal)) = read { Err(refusal.clone()) } else { Ok(is_done) }
    }

    /// Is pending while the store is asked, and the channel is woken when it has answered.
    fn witness(&mut self, position: Position) -> Poll<Option<Witness>> {
        let last = self.last_witness.filter(|(at, _)| *at == position).map(|(_, witness)| witness);
        if let Some(witness) = last.or_else(|| self.serve.front().witnesses.in_memory(position)) {
            self.old_witness = None;
            return Poll::Ready(Some(witness));
        }
        match self.old_witness.as_deref() {
            Some((at, MaybeDone::Done(Ok(witness)))) if *at == position => return Poll::Ready(*witness),
            Some((_, MaybeDone::Future(_))) => {}
            _ => {
                let (node, history) = (self.serve.front().clone(), self.history);
                let read = async move { node.witnesses.find(history, position, Purpose::Give).await };
                self.old_witness = Some(Box::new((position, maybe_done(read.boxed()))));
                self.wakeup.set();
            }
        }
        Poll::Pending
    }

    fn end(&mut self, index: usize, error: S::Error) -> Result<Update<S::Error>, Refusal> {
        // Otherwise the shape might be told to refetch for a position that only this channel had reached.
        self.check_node()?;
        let id = self.slots[index].id;
        self.slots[index].shape.note_end(&error);
        self.remove(id);
        Ok(Update::Ended(id, error))
    }

    /// The channel outlives a restart or a promotion of the source that has lost nothing of what its client has. Each shape is
    /// then admitted again, in its turn. No checkpoint can pass the restart without giving the client all their new handles.
    fn check_node(&mut self) -> Result<(), Refusal> {
        let front = self.serve.front();
        front.hearing.keeps_clients()?;
        let history = front.registry.read().history();
        if history == self.history {
            return Ok(());
        }
        let reached =
            self.slots.iter().map(|slot| slot.begun().max(slot.earliest)).chain(self.positions_of_rests());
        let furthest = reached.fold(self.floor.max(self.cursor), Position::max);
        if (history.epoch, front.witnesses.starts()) != (self.history.epoch, self.starts)
            || !front.catalog().lineage.includes(self.history.incarnation, furthest)
        {
            return Err(Refusal::unavailable("the database or the engine has restarted"));
        }
        self.ticket = Some(Box::new(front.arrivals.queue(Need::Takeover, self.shapes().count())));
        self.history = history;
        Ok(())
    }

    fn must_await_turn(&mut self) -> Result<bool, Refusal> {
        self.check_node()?;
        if self.ticket.is_some() {
            self.wakeup.set();
        }
        Ok(self.ticket.is_some())
    }

    /// Takes each live shape as far as its subscription has come, and returns the node's frontier.
    fn read(&mut self) -> Result<Position, Refusal> {
        self.resting.read(|slot| insert_by_id(&mut self.slots, slot));
        self.slots.iter_mut().for_each(|slot| slot.read(&self.serve));
        // These come last, so that they cover all that has been read.
        self.check_node()?;
        Ok(self.serve.front().frontier())
    }

    /// Those that are not resting.
    fn members(&self) -> impl Iterator<Item = &Slot<S>> {
        self.slots.iter().map(|slot| &**slot).filter(|slot| slot.standing != Standing::Joining)
    }

    fn positions_of_rests(&self) -> impl Iterator<Item = Position> {
        self.resting.scopes().map(|scope| scope.progress().complete())
    }

    /// How far each member has come.
    fn completed(&self) -> impl Iterator<Item = Position> {
        self.members().map(Slot::complete).chain(self.positions_of_rests())
    }

    fn is_behind(&self, checkpoint: Position) -> bool {
        let front = self.serve.front();
        !self.members().all(Slot::is_current) || front.is_late(checkpoint) || front.is_deaf()
    }

    /// Takes the events that may be sent now, with the checkpoint that they lead to.
    fn merge(&mut self) -> Option<Update<S::Error>> {
        if self.completed().next().is_none()
            && let Some(first) = self.slots.iter_mut().find(|slot| slot.is_current())
        {
            first.standing = Standing::Unannounced;
        }
        let new =
            self.slots.iter().filter(|slot| slot.standing == Standing::Unannounced && slot.is_admitted());
        self.floor = new.map(|member| member.earliest).fold(self.floor, Position::max);
        let position = self.next_checkpoint();
        let witness = match position.map(|position| self.witness(position)) {
            Some(Poll::Pending) => return None,
            Some(Poll::Ready(witness)) => witness,
            None => None,
        };
        // Every member must finish a transaction that all have begun, so its parts can be sent as they come.
        let begun = || self.members().map(Slot::begun).chain(self.positions_of_rests()).min();
        let through = position.or_else(begun).unwrap_or(Position(u64::MAX));
        let through = self.ceiling.map_or(through, |ceiling| through.min(ceiling));
        let mut changes = self.resting.take_through(through);
        self.floor = changes.iter().map(Changes::last_position).fold(self.floor, Position::max);
        self.owes_checkpoint |= !changes.is_empty();
        for slot in &mut self.slots {
            let Some(taken) = slot.take_through(through) else { continue };
            self.floor = self.floor.max(taken.last_position());
            self.owes_checkpoint |= slot.standing != Standing::Joining;
            changes.push(taken);
        }
        changes.sort_unstable_by_key(|changes| changes.id);
        let checkpoint = position.map(|position| {
            (self.floor, self.last_checkpoint, self.owes_checkpoint) = (position, position, false);
            self.last_witness = witness.map(|witness| (position, witness));
            let joined = self.slots.iter_mut().filter_map(|slot| slot.pass_checkpoint(position)).collect();
            self.was_behind = self.is_behind(position);
            Checkpoint { position, witness, joined, is_behind: self.was_behind }
        });
        (checkpoint.is_some() || !changes.is_empty()).then_some(Update::Changes(changes, checkpoint))
    }

    /// The position of the next checkpoint, if one is both possible and worth sending.
    fn next_checkpoint(&self) -> Option<Position> {
        let positions = self.completed();
        let position =
            if planted!("checkpoint-passes-a-member") { positions.max() } else { positions.min() }?;
        // A new shape whose lane is always a moment behind the members' would otherwise never join.
        let can_join = |slot: &Slot<S>| {
            slot.standing == Standing::Joining
                && slot.is_current()
                && slot.complete() >= slot.earliest.max(self.floor).max(self.cursor)
        };
        let position = self
            .slots
            .iter()
            .filter(|slot| can_join(slot))
            .map(|slot| slot.complete())
            .chain(self.ceiling)
            .fold(position, Position::min);
        let is_whole = position >= self.floor || planted!("checkpoint-inside-a-transaction");
        let is_possible = is_whole && self.members().all(Slot::is_admitted);
        let is_wanted = self.owes_checkpoint
            || self.was_behind && !self.is_behind(position)
            || self.resting.unsent().any(|changes| changes.first_position() <= position)
            || self.members().any(|member| member.has_events_through(position))
            || self.slots.iter().any(|slot| slot.can_join_at(position));
        (is_possible && is_wanted && position >= self.cursor).then_some(position)
    }

    /// Whether there is something to send as soon as the slowest shape has advanced.
    fn is_waiting(&self) -> bool {
        self.wants_checkpoint() || self.slots.iter().any(|slot| slot.is_waiting_for_others())
    }

    /// The same apart from the slots.
    fn wants_checkpoint(&self) -> bool {
        self.owes_checkpoint || self.was_behind || self.resting.unsent().next().is_some()
    }

    /// Has the channel woken when the shapes that are held up have advanced, even if that brings them no events.
    fn watch_shapes_short_of(&mut self, frontier: Position) {
        let (goal, slowest) = (self.waits.goal, self.completed().min());
        let needs_others =
            |slot: &Slot<S>| slot.is_waiting_for_others() && slot.live_short_of(goal).is_none();
        if slowest.is_none_or(|slowest| slowest >= goal)
            && (self.wants_checkpoint() || self.slots.iter().any(|slot| needs_others(slot)))
        {
            self.waits.aim_for(frontier);
        }
        let goal = self.waits.goal;
        let feeds = self.slots.iter().filter_map(|slot| {
            let is_slowest = slot.standing == Standing::Joining || Some(slot.complete()) == slowest;
            Some((slot.live_short_of(goal)?, is_slowest))
        });
        let scopes = self.resting.scopes_short_of(goal);
        let feeds = feeds.chain(scopes.map(|scope| (scope, Some(scope.progress().complete()) == slowest)));
        self.waits.watch(feeds, self.serve.front().earlier_frontier(), &self.wakeup);
    }
}

impl<S: ChannelShape> Drop for Channel<S> {
    fn drop(&mut self) {
        self.resting.wake(|_| true, |slot| self.slots.push(slot));
        self.slots.iter_mut().for_each(|slot| slot.park(&self.serve));
    }
}

fn insert_by_id<S: ChannelShape>(slots: &mut Slots<S>, slot: Box<Slot<S>>) {
    slots.insert(slots.partition_point(|other| other.id < slot.id), slot);
}
