//! A worker's part in one channel: which frames its client is sent when.
//!
//! A session has no socket and draws no random number, so the simulation runs it as it does the serve role.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use hyper::StatusCode;
use smallvec::SmallVec;
use sv_model::{Position, planted};
use sv_serve::{
    Changes, Channel, ChannelShape, Checkpoint, Event, Handle, KeptShape, Received, Refusal, Resumption,
    ShapeId, Ticket, Update,
};
use tokio::time::{Instant, sleep_until};

use super::encoding::encode;
use super::first_page::{FirstPage, MOST_OPENING, use_http};
use super::frames::{NodeFrame, into_writes};
use super::member::{LastCheckpoint, Member};
use super::queueing::under;
use crate::access::warrant::Warrant;
use crate::admission::Admission;
use crate::link::line::Line;
use crate::link::messages::{Key, Mark, Note, Signal, Standing, Write};
use crate::link::orders::{ChannelStart, Encoding, Entry, Order, Start};
use crate::link::peer::Orders;
use crate::stream::framer::{Format, Framer, PIECE_BYTES};
use crate::transport::problem::Problem;

/// A shape whose token has expired waits for its last checkpoint until no changes have been sent for this long.
const LAST_CHECKPOINT_PATIENCE: Duration = Duration::from_secs(10);
/// A heartbeat is sent early by up to about one part in this many of its interval, so that one wake-up of each thread serves many.
const HEARTBEAT_STEPS: u32 = 128;
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);

pub struct Session {
    admission: Arc<Admission>,
    /// The longest that it is silent.
    heartbeat: Duration,
    channel: Channel<Member>,
    /// The channel works only in its steps until the client is current.
    ticket: Option<Box<Ticket>>,
    /// Where the client was on an earlier connection or worker, until this one has had a checkpoint.
    last_checkpoint: Option<Arc<LastCheckpoint>>,
    /// When the first of the shapes' tokens expires.
    deadline: Option<Instant>,
    /// It is set while shapes whose tokens have expired wait for a [last checkpoint](Channel::wind_up), until this time.
    last_call: Option<Instant>,
    /// When [`Session::review_shapes`] last looked at them.
    reviewed_at: Instant,
    /// Each exists from a shape's first change until a checkpoint ends the last transaction.
    framers: BTreeMap<ShapeId, Box<Framer>>,
    output: Output,
}

/// The frames for the next write, and where they leave the client.
struct Output {
    line: Line,
    encoding: Encoding,
    frames: Vec<NodeFrame>,
    bytes: usize,
    notes: Vec<Note>,
    mark: Mark,
    keys: Vec<(ShapeId, Key)>,
    /// The shapes of which the client has been sent something that no checkpoint has had it apply.
    kept_aside: SmallVec<[ShapeId; 4]>,
    /// Whether any of those may be a member.
    has_member_aside: bool,
}

impl Output {
    fn send(&mut self, frame: NodeFrame) {
        self.bytes += frame.bytes();
        self.frames.push(frame);
    }

    /// Returns whether the channel still has the shape.
    fn note(&mut self, id: ShapeId, handle: Option<Handle>, is_derived: bool) -> bool {
        let note = self.keys.iter().find(|(other, _)| *other == id).map(|&(_, key)| Note {
            key,
            handle,
            is_derived,
        });
        note.map(|note| self.notes.push(note)).is_some()
    }

    fn send_aside(&mut self, id: ShapeId, frame: NodeFrame) {
        if !self.kept_aside.contains(&id) {
            self.kept_aside.push(id);
        }
        self.send(frame);
    }

    /// Returns once the client has room for more.
    async fn flush(&mut self) {
        self.bytes = 0;
        let mut writes = into_writes(std::mem::take(&mut self.frames)).filter(|it| !it.is_empty()).peekable();
        while let Some(frames) = writes.next() {
            let is_last = writes.peek().is_none();
            self.mark.standing = match frames.last() {
                Some(NodeFrame::Closed(_) | NodeFrame::Part { is_last: false, .. }) => Standing::Torn,
                _ if is_last && (self.kept_aside.is_empty() || planted!("handover-with-changes-aside")) => {
                    Standing::Resumable
                }
                _ if is_last && (!self.has_member_aside || planted!("member-taken-for-a-newcomer")) => {
                    Standing::Joining
                }
                _ => Standing::Unfinished,
            };
            let bytes = encode(&{ frames }, self.encoding, &mut self.mark.gzip);
            let notes = if is_last { std::mem::take(&mut self.notes) } else { Vec::new() };
            if !self.line.write_now(Write { bytes, mark: self.mark, notes }) {
                self.line.room().await;
            }
        }
    }

    async fn close(mut self, refusal: Refusal) -> Signal {
        self.send(NodeFrame::Closed(refusal.into()));
        Box::pin(self.flush()).await;
        Signal::End
    }
}

impl Session {
    /// Runs the channel to its end.
    pub fn run(
        admission: Arc<Admission>,
        (start, ticket): (Box<ChannelStart>, Option<Box<Ticket>>),
        line: &Line,
        orders: Orders,
    ) -> BoxFuture<'static, Signal> {
        let ChannelStart { entries, encoding, mark, cursor, cursor_handle, heartbeat, .. } = *start;
        let (frames, bytes, notes, keys, kept_aside, has_member_aside) = Default::default();
        let output = Output {
            line: line.clone(),
            encoding,
            frames,
            bytes,
            notes,
            mark,
            keys,
            kept_aside,
            has_member_aside,
        };
        let channel = match Channel::open(&admission.serve) {
            Ok(channel) => channel,
            Err(refusal) => return Box::pin(output.close(refusal)),
        };
        let mut session = Box::new(Session {
            admission,
            heartbeat,
            channel,
            ticket,
            last_checkpoint: cursor_handle.map(|handle| LastCheckpoint::new(cursor, handle)),
            deadline: None,
            last_call: None,
            reviewed_at: Instant::now(),
            framers: BTreeMap::new(),
            output,
        });
        entries.into_iter().for_each(|entry| session.add(entry));
        session.update_deadline();
        Box::pin(async move {
            let refusal = session.follow(orders).await;
            // A client that does not read its last frame must not keep its shapes.
            let Session { output, .. } = *{ session };
            Box::pin(output.close(refusal)).await
        })
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Add(entry) => self.add(*entry),
            Order::Remove(id) => self.remove(id),
            Order::Renew(id, warrant) => self.renew(id, *warrant),
            Order::End(id, frame) => self.end_with(id, NodeFrame::Text(frame.into())),
            _ => {}
        }
        self.update_deadline();
    }

    fn add(&mut self, Entry { id, key, warrant, start }: Entry) {
        let Start { offset, witness, handle, expired_handle, is_member, refetches_window } = start;
        let client =
            Resumption { received: offset.received(), handle, expired_handle: expired_handle.map(|it| *it) };
        self.output.keys.push((id, key));
        let is_new = client.received == Received::Nothing;
        let member = match is_new && self.has_most_opening() {
            true => Err(use_http()),
            false => Member::new(&self.admission, warrant),
        };
        let mut member = match member {
            Ok(member) => member,
            Err(problem) => return self.end_with(id, NodeFrame::ended(id, problem)),
        };
        (member.witness, member.refetches_window) =
            (client.received.position().zip(Some(witness)), refetches_window);
        if is_member {
            member.is_resumed = true;
            // The position is then a worker's own.
            if self.output.mark.position != Position::default() {
                member.accept_any_age();
            }
            self.channel.resume(id, member, client);
        } else {
            (member.first_page, member.not_before) =
                (is_new.then(|| FirstPage::new(id)), self.last_checkpoint.clone());
            self.channel.add(id, member, client);
        }
    }

    fn has_most_opening(&self) -> bool {
        self.channel.shapes().filter(|(_, member)| member.first_page.is_some()).count() >= MOST_OPENING
    }

    fn renew(&mut self, id: ShapeId, warrant: Warrant<KeptShape>) {
        // One that is only waiting for its last checkpoint may have had a lapse of access.
        let is_valid = |it: &&mut Member| it.expiry().is_some_and(|expiry| expiry > Instant::now());
        match self.channel.shape_mut(id).filter(is_valid).map(|member| member.renew(warrant)) {
            None => {}
            Some(Ok(None)) => self.channel.prolong(id),
            Some(Ok(Some(other))) => {
                self.framers.remove(&id);
                self.channel.replace(id, other);
            }
            Some(Err(problem)) => self.end(id, problem),
        }
    }

    fn remove(&mut self, id: ShapeId) {
        self.channel.remove(id);
        self.framers.remove(&id);
        self.output.keys.retain(|(other, _)| *other != id);
        self.output.kept_aside.retain(|other| *other != id);
    }

    fn end(&mut self, id: ShapeId, problem: Problem) {
        self.channel.shape_mut(id).into_iter().for_each(|member| member.note_end(&problem));
        self.end_with(id, NodeFrame::ended(id, problem));
    }

    fn end_with(&mut self, id: ShapeId, frame: NodeFrame) {
        if self.output.note(id, None, false) {
            self.remove(id);
            self.output.send(frame);
        }
    }

    fn update_deadline(&mut self) {
        self.deadline = self.channel.shapes().filter_map(|(_, member)| member.expiry()).min();
    }

    /// Does for the shapes what their next request would, if they were followed over HTTP.
    fn review_shapes(&mut self, now: Instant) {
        if now < self.reviewed_at + REVIEW_INTERVAL.min(self.admission.consent.least() / 2) {
            return;
        }
        self.reviewed_at = now;
        let consented = self.channel.shapes().filter(|(_, member)| member.has_consent());
        Vec::from_iter(consented.map(|(id, _)| id)).into_iter().for_each(|id| self.channel.prolong(id));
        let overdrawn =
            self.channel.shapes().filter_map(|(id, member)| Some((id, member.check_ticks().err()?)));
        for (id, problem) in Vec::from_iter(overdrawn) {
            self.end(id, problem);
            self.update_deadline();
        }
    }

    /// A client by POST cannot renew a token, and would begin a transaction or a catch-up again with each new one.
    fn end_expired_shapes(&mut self, now: Instant) {
        if self.last_call.is_none() {
            if self.deadline.is_none_or(|deadline| deadline > now) {
                return;
            }
            self.channel.wind_up();
        }
        let last_call = *self.last_call.get_or_insert(now + LAST_CHECKPOINT_PATIENCE);
        if self.channel.is_winding_up() && now < last_call {
            return self.deadline = Some(last_call);
        }
        let has_expired = |(_, member): &(_, &Member)| member.expiry().is_some_and(|expiry| expiry <= now);
        let expired: Vec<_> = self.channel.shapes().filter(has_expired).map(|(id, _)| id).collect();
        for id in expired {
            self.end(id, Problem::other(StatusCode::UNAUTHORIZED, "the token has expired"));
        }
        self.channel.go_on();
        self.last_call = None;
        self.update_deadline();
    }

    /// Encodes what is left of a shape's events, until a piece is full. Returns true if it has stopped to give way.
    fn encode(&mut self, changes: &Changes, rest: &mut &[Event], has_checkpoint: bool) -> bool {
        if self.channel.shape_mut(changes.id).is_none() {
            *rest = &[];
            return false;
        }
        let new = || Box::new(Framer::new(&changes.plan, Format::Array));
        let framer = self.framers.entry(changes.id).or_insert_with(new);
        framer.use_plan(&changes.plan);
        while framer.next_changes(rest) && !framer.is_full() && !framer.has_added_a_run() {}
        // The framer must hold its run while the other clients have their turns.
        let must_give_way = framer.has_added_a_run();
        self.send_messages(changes.id, has_checkpoint && rest.is_empty() && !must_give_way);
        must_give_way
    }

    /// Sends what a shape's framer has. Its latest message stays back until the transaction is known to be over.
    fn send_messages(&mut self, id: ShapeId, is_at_checkpoint: bool) {
        let is_over = is_at_checkpoint && self.channel.shape_mut(id).is_some_and(|member| member.has_joined);
        let mut finished = is_over.then(|| self.framers.remove(&id)).flatten();
        finished.iter_mut().for_each(|framer| framer.end_transaction());
        if let Some(messages) = finished.as_mut().or(self.framers.get_mut(&id)).and_then(|it| it.take_array())
        {
            self.output.send_aside(id, NodeFrame::Changes(id, messages));
        }
    }

    /// Does what must come before a new shape's first changes, or before its first checkpoint.
    fn introduce(&mut self, changes: &[Changes], checkpoint: Option<&Checkpoint>) {
        let joined = checkpoint.iter().flat_map(|it| &it.joined).map(|(id, _)| (*id, true));
        for (id, has_joined) in changes.iter().map(|it| (it.id, false)).chain(joined) {
            let Some(member) = self.channel.shape_mut(id) else { continue };
            // One that joins now is no member to the client until it has had the checkpoint.
            self.output.has_member_aside |= member.has_joined || member.is_resumed;
            member.has_joined |= has_joined;
            if let Some(page) = member.first_page.take() {
                self.output.send_aside(id, page.take());
            }
        }
    }

    fn send_checkpoint(&mut self, mut checkpoint: Checkpoint) {
        for id in Vec::from_iter(self.framers.keys().copied()) {
            self.send_messages(id, true);
        }
        if self.framers.is_empty() {
            // An empty tree keeps its node.
            self.framers = BTreeMap::new();
        }
        let Session { channel, output, .. } = self;
        checkpoint.joined.retain(|(id, handle)| output.note(*id, Some(*handle), channel.is_derived(*id)));
        output.has_member_aside = false;
        output.kept_aside.retain(|id| channel.shape_mut(*id).is_some_and(|member| !member.has_joined));
        output.mark =
            Mark::at(checkpoint.position, checkpoint.witness).with(Standing::Resumable, output.mark.gzip);
        output.send(NodeFrame::checkpoint(&checkpoint));
        self.last_checkpoint = None;
    }

    fn heartbeat_after(&self, sent: Instant) -> Instant {
        // Each channel has an interval of its own, so the step must be rounded too.
        let step = (self.heartbeat / HEARTBEAT_STEPS).as_nanos().next_power_of_two();
        let due = sent + self.heartbeat;
        due - Duration::from_nanos(((due - self.admission.node.began).as_nanos() % step) as u64)
    }

    /// Returns why the client must resume.
    async fn follow(&mut self, mut orders: Orders) -> Refusal {
        // Resetting the timer for every write would be costly. It is left to fire early, and is then set again.
        let (mut timer, mut sent) = (pin!(sleep_until(Instant::now())), Instant::now());
        let (mut owes_heartbeat, mut has_sent_changes) = (false, false);
        loop {
            let has_frames = !self.output.frames.is_empty();
            if has_frames {
                self.output.flush().await;
            }
            let now = Instant::now();
            if has_frames {
                (sent, owes_heartbeat) = (now, false);
            }
            if std::mem::take(&mut has_sent_changes) && self.last_call.is_some() {
                self.last_call = Some(now + LAST_CHECKPOINT_PATIENCE);
            }
            self.end_expired_shapes(now);
            self.review_shapes(now);
            if !self.output.frames.is_empty() {
                continue;
            }
            let due = self.deadline.into_iter().fold(self.heartbeat_after(sent), Instant::min);
            if !owes_heartbeat && (due < timer.deadline() || timer.is_elapsed()) {
                timer.as_mut().reset(due);
            }
            let wake = tokio::select! {
                biased;
                () = &mut timer, if !owes_heartbeat => Wake::Timer,
                Some(order) = orders.next() => Wake::Order(order),
                update = under(&mut self.ticket, self.channel.next()) => Wake::Channel(update),
                () = std::future::ready(()), if owes_heartbeat => Wake::Nothing,
            };
            let now = Instant::now();
            // The changes in hand may lead to the last checkpoint.
            if self.last_call.is_none() || !matches!(wake, Wake::Channel(_)) {
                self.end_expired_shapes(now);
            }
            match wake {
                Wake::Channel(Err(refusal)) => return refusal,
                Wake::Order(order) => self.obey(order),
                Wake::Timer => {
                    self.channel.advance_path_changes();
                    owes_heartbeat = self.heartbeat_after(sent) <= now;
                    if owes_heartbeat {
                        self.channel.request_checkpoint();
                    }
                }
                Wake::Nothing => self.output.send(NodeFrame::heartbeat()),
                Wake::Channel(Ok(Update::Ended(id, problem))) => {
                    self.end_with(id, NodeFrame::ended(id, problem));
                    self.update_deadline();
                }
                Wake::Channel(Ok(Update::Changes(changes, checkpoint))) => {
                    has_sent_changes = !changes.is_empty();
                    self.ticket.take_if(|_| checkpoint.as_ref().is_some_and(|it| !it.is_behind));
                    self.send_changes(&changes, checkpoint).await;
                }
            }
        }
    }

    async fn send_changes(&mut self, changes: &[Changes], checkpoint: Option<Checkpoint>) {
        self.introduce(changes, checkpoint.as_ref());
        for changes in changes {
            let (mut rest, mut must_give_way) = (changes.events(), false);
            while must_give_way || !rest.is_empty() {
                if must_give_way || self.output.bytes >= PIECE_BYTES {
                    self.output.flush().await;
                    self.channel.give_way().await;
                }
                must_give_way = self.encode(changes, &mut rest, checkpoint.is_some());
            }
        }
        checkpoint.into_iter().for_each(|checkpoint| self.send_checkpoint(checkpoint));
    }
}

/// What has woken a session.
enum Wake {
    Timer,
    Order(Order),
    Channel(Result<Update<Problem>, Refusal>),
    /// A heartbeat is due, and there can be no checkpoint.
    Nothing,
}
