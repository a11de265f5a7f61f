//! A worker's part in one channel: which frames its client is sent when.
//!
//! A session has no socket and draws no random number, so the simulation runs it as it does the serve role.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use hyper::StatusCode;
use sv_model::Position;
use sv_serve::{Channel, ChannelShape, KeptShape, Received, Refusal, Resumption, ShapeId, Ticket, Update};
use tokio::time::{Instant, sleep_until};

use super::first_page::{FirstPage, MOST_OPENING, use_http};
use super::frames::NodeFrame;
use super::member::{LastCheckpoint, Member};
use super::output::Output;
use crate::access::warrant::Warrant;
use crate::admission::Admission;
use crate::link::line::Line;
use crate::link::messages::Signal;
use crate::link::orders::{ChannelStart, Entry, Order, Start};
use crate::link::peer::Orders;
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
    /// Where the client was on an earlier connection or worker, until this one has had a checkpoint.
    last_checkpoint: Option<Arc<LastCheckpoint>>,
    /// No shape's token expires before this.
    deadline: Option<Instant>,
    /// Whether any shape has [had consent](Member::has_consent).
    has_had_consent: bool,
    /// It is set while shapes whose tokens have expired wait for a [last checkpoint](Channel::wind_up), until this time.
    last_call: Option<Instant>,
    /// When [`Session::review_shapes`] last looked at them.
    reviewed_at: Instant,
    output: Output,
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
        let output = Output::new(line.clone(), encoding, mark);
        let channel = match Channel::open(&admission.serve) {
            Ok(channel) => channel,
            Err(refusal) => return Box::pin(output.close(refusal)),
        };
        let mut session = Box::new(Session {
            admission,
            heartbeat,
            channel,
            last_checkpoint: cursor_handle.map(|handle| LastCheckpoint::new(cursor, handle)),
            deadline: None,
            has_had_consent: false,
            last_call: None,
            reviewed_at: Instant::now(),
            output,
        });
        session.channel.ticket = ticket;
        entries.into_iter().for_each(|entry| session.add(entry));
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
    }

    fn add(&mut self, Entry { id, key, warrant, start }: Entry) {
        let Start { offset, witness, handle, expired_handle, is_member, refetches_window } = start;
        let client =
            Resumption { received: offset.received(), handle, expired_handle: expired_handle.map(|it| *it) };
        self.output.add(id, key);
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
        self.note_terms(id);
    }

    fn has_most_opening(&self) -> bool {
        self.channel.waking_shapes().filter(|(_, member)| member.first_page.is_some()).count() >= MOST_OPENING
    }

    fn renew(&mut self, id: ShapeId, warrant: Warrant<KeptShape>) {
        // One that is only waiting for its last checkpoint may have had a lapse of access.
        let is_valid = |it: &&mut Member| it.expiry().is_some_and(|expiry| expiry > Instant::now());
        match self.channel.shape_mut(id).filter(is_valid).map(|member| member.renew(warrant)) {
            None => {}
            Some(Ok(None)) => self.channel.prolong(id),
            Some(Ok(Some(other))) => {
                self.output.forget_changes(id);
                self.channel.replace(id, other);
            }
            Some(Err(problem)) => self.end(id, problem),
        }
        self.note_terms(id);
    }

    fn note_terms(&mut self, id: ShapeId) {
        let Some(member) = self.channel.shape_mut(id) else { return };
        self.deadline = self.deadline.into_iter().chain(member.expiry()).min();
        self.has_had_consent |= member.has_consent();
    }

    fn remove(&mut self, id: ShapeId) {
        self.channel.remove(id);
        self.output.remove(id);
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
        let consented =
            self.channel.shapes().take_while(|_| self.has_had_consent).filter(|(_, it)| it.has_consent());
        Vec::from_iter(consented.map(|(id, _)| id)).into_iter().for_each(|id| self.channel.prolong(id));
        let overdrawn =
            self.channel.waking_shapes().filter_map(|(id, member)| Some((id, member.check_ticks().err()?)));
        for (id, problem) in Vec::from_iter(overdrawn) {
            self.end(id, problem);
        }
    }

    /// A client by POST cannot renew a token, and would begin a transaction or a catch-up again with each new one.
    fn end_expired_shapes(&mut self, now: Instant) {
        if self.last_call.is_none() {
            if self.deadline.is_some_and(|deadline| deadline <= now) {
                self.update_deadline();
            }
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
            let has_frames = self.output.has_frames();
            if has_frames && let Err(refusal) = self.channel.during(self.output.flush()).await {
                return refusal;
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
            if self.output.has_frames() {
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
                update = self.channel.next() => Wake::Channel(update),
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
                    self.end_with(id, NodeFrame::ended(id, problem))
                }
                Wake::Channel(Ok(Update::Changes(changes, checkpoint))) => {
                    has_sent_changes = !changes.is_empty();
                    self.last_checkpoint.take_if(|_| checkpoint.is_some());
                    if let Err(refusal) =
                        self.output.send_changes(&mut self.channel, &changes, checkpoint).await
                    {
                        return refusal;
                    }
                }
            }
        }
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
