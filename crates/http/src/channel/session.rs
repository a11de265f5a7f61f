//! One channel, whatever its transport: what the client's frames do, and which frames it is sent when.
//!
//! A session has no socket and draws no random number, so the simulation runs it as it does the serve role.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_stream::stream;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use hyper::StatusCode;
use sv_model::Witness;
use sv_serve::{Changes, Channel, ChannelShape, Checkpoint, Event, Received, ShapeId, Update};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::first_page::{FirstPage, MOST_OPENING, use_http};
use super::frames::{ClientFrame, Close, NodeFrame, ShapeEntry, into_writes};
use super::member::{LastCheckpoint, Member};
use crate::access::gate::NAMED_SHAPES;
use crate::admission::Admission;
use crate::stream::framer::{Format, Framer, PIECE_BYTES};
use crate::stream::offset;
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;
use crate::transport::request_log::{self, Subject};

/// What an anonymous connection is charged for each channel that it asks for.
pub const SESSION_BYTES: usize = 6 << 10;
const MAX_SHAPES: usize = 1000;
/// Each frame, and each shape that one adds or renews, takes this long to be forgiven.
const FRAME_COST: Duration = Duration::from_millis(10);
/// A client may owe this much, which is enough to add and renew all its shapes at once.
const MAX_DEBT: Duration = Duration::from_secs(30);
/// A channel with no shapes counts towards no user's limits, so it may have only this much waiting to be sent.
const MAX_REFUSAL_BYTES: usize = 16 << 10;
/// A shape whose token has expired waits for its last checkpoint until no changes have been sent for this long.
const LAST_CHECKPOINT_PATIENCE: Duration = Duration::from_secs(10);
const REVIEW_INTERVAL: Duration = Duration::from_secs(10);

/// What a transport has received.
#[derive(Debug, PartialEq)]
pub enum Incoming {
    Frame(Vec<u8>),
    Ping(Vec<u8>),
    /// A pong, or a part of a frame. It counts towards the limit on frames.
    Other,
}

pub struct Session {
    admission: Arc<Admission>,
    /// The longest that it is silent, which is at most what its client is told.
    heartbeat: Duration,
    caller: Arc<Caller>,
    /// A connection can carry many POSTs, whoever it has authenticated as. So each is also an anonymous caller of its
    /// own, until one of its shapes has been authorised or it has been answered.
    pub stranger: Option<Arc<Caller>>,
    channel: Channel<Member>,
    /// The client's name, if it has given one.
    name: Option<Box<str>>,
    /// It is told when another channel takes that name.
    replaced: Arc<Notify>,
    /// Whether the last `open` has come. Nothing is sent before that, since a checkpoint might lack a member.
    is_open: bool,
    refetches_windows: bool,
    /// The token of the shapes that are added without one.
    token: Option<Box<str>>,
    /// Where the client was on an earlier connection, until this one has had a checkpoint.
    last_checkpoint: Option<Arc<LastCheckpoint>>,
    /// A leaky bucket: the time at which all the client's frames will have been forgiven.
    forgiven_at: Instant,
    /// When the first of the shapes' tokens expires. A channel with no shapes ends at this time instead.
    deadline: Option<Instant>,
    /// It is set while shapes whose tokens have expired wait for a [last checkpoint](Channel::wind_up), until this time.
    last_call: Option<Instant>,
    /// When [`Session::review_shapes`] last looked at them.
    reviewed_at: Instant,
    /// The frames for the next write.
    outbox: Vec<NodeFrame>,
    outbox_bytes: usize,
}

impl Session {
    pub fn new(
        admission: Arc<Admission>,
        caller: Arc<Caller>,
        heartbeat: Duration,
    ) -> Result<Session, Problem> {
        let (channel, now) = (Channel::open(&admission.serve)?, Instant::now());
        let config = &admission.gate.config;
        let (deadline, outbox) =
            (Some(now + config.request_timeout), vec![NodeFrame::opened(config.channel_heartbeat)]);
        metrics::gauge!("sharedview_channels").increment(1);
        let (stranger, is_open, token, last_checkpoint, outbox_bytes) = Default::default();
        Ok(Session {
            admission,
            heartbeat,
            caller,
            stranger,
            channel,
            name: None,
            replaced: Arc::default(),
            is_open,
            refetches_windows: false,
            token,
            last_checkpoint,
            forgiven_at: now,
            deadline,
            last_call: None,
            reviewed_at: now,
            outbox,
            outbox_bytes,
        })
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub async fn receive(&mut self, incoming: Incoming) -> Result<(), Close> {
        self.count_frame()?;
        match incoming {
            Incoming::Frame(text) => {
                let frame = self.parse(text)?;
                self.carry_out(frame).await?;
            }
            Incoming::Ping(payload) => self.send(NodeFrame::Pong(payload)),
            Incoming::Other => {}
        }
        self.update_deadline();
        Ok(())
    }

    /// An anonymous caller has been charged for its text, with room for a decoded copy. Many short entries take more.
    /// The connection of a POST has been charged only for the text, whose place the entries' strings now take.
    fn parse(&self, text: Vec<u8>) -> Result<ClientFrame, Close> {
        let mut frame = ClientFrame::parse(&text)?;
        if let ClientFrame::Open { shapes, .. } = &mut frame {
            shapes.shrink_to_fit();
            let entries = size_of_val(&shapes[..]);
            let excess = entries.saturating_sub(text.len() * 8 / 5);
            self.stranger.iter().for_each(|stranger| stranger.charge(excess));
            self.caller.charge(if self.stranger.is_some() { entries } else { excess });
        }
        Ok(frame)
    }

    pub fn caller(&self) -> &Arc<Caller> {
        &self.caller
    }

    fn count_frame(&mut self) -> Result<(), Close> {
        let now = Instant::now();
        self.forgiven_at = self.forgiven_at.max(now) + FRAME_COST;
        if self.forgiven_at > now + MAX_DEBT {
            return Err(Close::TooMany("too many frames: the limit is 100 a second, after the first 3,000"));
        }
        Ok(())
    }

    async fn carry_out(&mut self, frame: ClientFrame) -> Result<(), Close> {
        match (frame, self.is_open) {
            (
                ClientFrame::Open {
                    client,
                    token,
                    cursor,
                    cursor_handle,
                    cursor_check,
                    shapes,
                    more,
                    refetch_windows,
                },
                false,
            ) => {
                if let Some(name) = client.filter(|_| self.name.is_none()) {
                    self.admission.client_names.take(&name, &self.replaced)?;
                    self.name = Some(name.into());
                }
                self.refetches_windows = refetch_windows;
                self.last_checkpoint = LastCheckpoint::parse(cursor.as_deref(), cursor_handle.as_deref());
                (self.token, self.is_open) = (token.map(Box::from), !more);
                self.add(shapes, cursor.as_deref(), cursor_check.and_then(Witness::from_number)).await?;
                // A caller who has shown no credentials may not send any more, so it is told why now.
                let is_anonymous = self.caller.is_anonymous() || self.stranger.is_some();
                self.is_open |= self.channel.shapes().len() == 0 && is_anonymous;
            }
            (_, false) => return Err(Close::malformed("the first frame must be `open`")),
            (ClientFrame::Open { .. }, true) => return Err(Close::malformed("the channel is open already")),
            (ClientFrame::Add(entry), true) => self.add(vec![entry], None, None).await?,
            (ClientFrame::Remove { id }, true) => self.channel.remove(id),
            (ClientFrame::Token { token, ids }, true) => self.renew(&token, ids).await?,
        }
        Ok(())
    }

    async fn add(
        &mut self,
        entries: Vec<ShapeEntry>,
        cursor: Option<&str>,
        cursor_witness: Option<Witness>,
    ) -> Result<(), Close> {
        let (default_token, mut tokens) = (self.token.clone(), BadTokens::default());
        for entry in &entries {
            self.count_frame()?;
            if self.channel.shape_mut(entry.id).is_some() {
                return Err(Close::malformed("two shapes have the same id"));
            } else if self.channel.shapes().len() == MAX_SHAPES {
                return Err(Close::TooMany("a channel may have at most 1,000 shapes"));
            } else if self.channel.shapes().len() == 0 && self.outbox_bytes > MAX_REFUSAL_BYTES {
                return Err(Close::TooMany("too many shapes in a row were refused"));
            }
            let (url, token) = (entry.url.as_deref(), entry.token.as_deref().or(default_token.as_deref()));
            let needs_token = url.is_none_or(|url| url.starts_with(NAMED_SHAPES));
            let member = Member::authorize(&self.admission, &self.caller, url, token);
            let member = tokens.unless_refused(token.filter(|_| needs_token), member).await;
            let member = member.map(|member| member.refetching(self.refetches_windows));
            match member.and_then(|member| Ok((member, entry.resumption(cursor)?))) {
                Ok((mut member, client)) if entry.offset.is_none() => {
                    member.witness = client.received.position().zip(Some(cursor_witness));
                    member.is_resumed = true;
                    self.channel.resume(entry.id, member, client);
                }
                Ok((_, client)) if client.received == Received::Nothing && self.has_most_opening() => {
                    self.end(entry.id, use_http());
                }
                Ok((mut member, client)) => {
                    member.first_page =
                        (client.received == Received::Nothing).then(|| FirstPage::new(entry.id));
                    member.witness = client
                        .received
                        .position()
                        .zip(Some(entry.offset.as_deref().and_then(offset::witness)));
                    member.not_before = self.last_checkpoint.clone();
                    self.channel.add(entry.id, member, client);
                }
                Err(problem) => {
                    request_log::refused(Subject::Url(url.unwrap_or_default()), &problem);
                    self.end(entry.id, problem);
                }
            }
            self.stranger.take_if(|_| self.channel.shapes().len() > 0);
        }
        Ok(())
    }

    fn has_most_opening(&self) -> bool {
        self.channel.shapes().filter(|(_, member)| member.first_page.is_some()).count() >= MOST_OPENING
    }

    async fn renew(&mut self, token: &str, ids: Option<Vec<ShapeId>>) -> Result<(), Close> {
        let ids = ids.unwrap_or_else(|| {
            self.token = Some(token.into());
            self.channel.shapes().filter(|(_, member)| member.is_named()).map(|(id, _)| id).collect()
        });
        let mut tokens = BadTokens::default();
        for id in ids {
            self.count_frame()?;
            // One that is only waiting for its last checkpoint may have had a lapse of access.
            let is_valid = |it: &&mut Member| it.expiry().is_some_and(|expiry| expiry > Instant::now());
            let Some(member) = self.channel.shape_mut(id).filter(is_valid) else {
                continue;
            };
            match tokens.unless_refused(Some(token), member.renew(&self.caller, token)).await {
                Ok(None) => self.channel.prolong(id),
                Ok(Some(other)) => self.channel.replace(id, other),
                Err(problem) => self.end(id, problem),
            }
        }
        Ok(())
    }

    fn end(&mut self, id: ShapeId, problem: Problem) {
        if let Some(member) = self.channel.shape_mut(id) {
            member.note_end(&problem);
        }
        self.channel.remove(id);
        let frame = NodeFrame::ended(id, problem);
        self.caller.charge(frame.bytes());
        self.send(frame);
    }

    fn update_deadline(&mut self) {
        let earliest = self.channel.shapes().filter_map(|(_, member)| member.expiry()).min();
        let limit = Instant::now() + self.admission.gate.config.request_timeout;
        self.deadline = match self.is_open && self.channel.shapes().len() > 0 {
            true => earliest,
            false => Some(self.deadline.map_or(limit, |deadline| deadline.min(limit))),
        };
    }

    /// Does for the shapes what their next request would, if they were followed over HTTP.
    fn review_shapes(&mut self, now: Instant) {
        if now < self.reviewed_at + REVIEW_INTERVAL.min(self.admission.gate.consent().least() / 2) {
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
            if !self.is_open || self.deadline.is_none_or(|deadline| deadline > now) {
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
            self.deadline = None;
        }
        self.channel.go_on();
        self.last_call = None;
        self.update_deadline();
    }

    fn send(&mut self, frame: NodeFrame) {
        self.outbox_bytes += frame.bytes();
        self.outbox.push(frame);
    }

    fn take_outbox(&mut self) -> Vec<NodeFrame> {
        self.outbox_bytes = 0;
        std::mem::take(&mut self.outbox)
    }

    /// Encodes what is left of a shape's events, until a piece is full. Returns true if it has stopped to give way.
    fn encode(&mut self, changes: &Changes, rest: &mut &[Event], has_checkpoint: bool) -> bool {
        let Some(member) = self.channel.shape_mut(changes.id) else {
            *rest = &[];
            return false;
        };
        let framer = member.framer.get_or_insert_with(|| Box::new(Framer::new(&changes.plan, Format::Array)));
        framer.use_plan(&changes.plan);
        while framer.next_changes(rest) && !framer.is_full() && !framer.has_added_a_run() {}
        // The framer must hold its run while the other clients have their turns.
        let must_give_way = framer.has_added_a_run();
        self.send_messages(changes.id, has_checkpoint && rest.is_empty() && !must_give_way);
        must_give_way
    }

    /// Sends what a shape's framer has. Its latest message stays back until the transaction is known to be over.
    fn send_messages(&mut self, id: ShapeId, is_at_checkpoint: bool) {
        let Some(member) = self.channel.shape_mut(id) else { return };
        let mut finished = member.framer.take_if(|_| is_at_checkpoint && member.has_joined);
        finished.iter_mut().for_each(|framer| framer.end_transaction());
        if let Some(messages) = finished.as_mut().or(member.framer.as_mut()).and_then(|it| it.take_array()) {
            self.send(NodeFrame::Changes(id, messages));
        }
    }

    /// Does what must come before a new shape's first changes, or before its first checkpoint.
    fn introduce(&mut self, changes: &[Changes], checkpoint: Option<&Checkpoint>) {
        let joined = checkpoint.iter().flat_map(|it| &it.joined).map(|(id, _)| (*id, true));
        for (id, has_joined) in changes.iter().map(|it| (it.id, false)).chain(joined) {
            let Some(member) = self.channel.shape_mut(id) else { continue };
            member.has_joined |= has_joined;
            if let Some(page) = member.first_page.take() {
                self.send(page.take());
            }
        }
    }

    fn send_checkpoint(&mut self, mut checkpoint: Checkpoint) {
        let unfinished = self.channel.shapes().filter(|(_, member)| member.framer.is_some());
        for id in unfinished.map(|(id, _)| id).collect::<Vec<_>>() {
            self.send_messages(id, true);
        }
        checkpoint.joined.retain(|(id, _)| self.channel.shape_mut(*id).is_some());
        self.last_checkpoint = None;
        self.send(NodeFrame::checkpoint(&checkpoint));
    }

    /// Runs the channel to its end. Each item is to be one write. `incoming` is `None` if the client cannot send any
    /// more frames.
    pub fn run<'a>(
        mut self: Box<Self>,
        mut incoming: Option<impl Stream<Item = Result<Incoming, Close>> + Send + Unpin + 'a>,
    ) -> BoxStream<'a, Vec<NodeFrame>> {
        let (heartbeat, mut draining) = (self.heartbeat, self.caller.drain.subscribe());
        let replaced = self.replaced.clone();
        Box::pin(stream! {
                    let mut drained = pin!(async { _ = draining.wait_for(|draining| *draining).await });
                    let mut replaced = pin!(replaced.notified());
                    // Resetting the timer for every write would be costly. It is left to fire early, and is then set again.
                    let (mut timer, mut sent) = (pin!(sleep_until(Instant::now())), Instant::now());
                    let (mut owes_heartbeat, mut has_sent_changes) = (false, false);
                    let close = loop {
                        if !self.outbox.is_empty() {
                            for write in into_writes(self.take_outbox()) {
                                yield write;
                            }
                            (sent, owes_heartbeat) = (Instant::now(), false);
                        }
                        if std::mem::take(&mut has_sent_changes) && self.last_call.is_some() {
                            self.last_call = Some(Instant::now() + LAST_CHECKPOINT_PATIENCE);
                        }
                        self.end_expired_shapes(Instant::now());
        self.review_shapes(Instant::now());
                        if !self.outbox.is_empty() {
                            continue;
                        }
                        let due = self.deadline.map_or(sent + heartbeat, |deadline| deadline.min(sent + heartbeat));
                        if !owes_heartbeat && (due < timer.deadline() || timer.is_elapsed()) {
                            timer.as_mut().reset(due);
                        }
                        if incoming.is_none() && self.channel.shapes().len() == 0 {
                            break Close::Done("the channel has no shapes");
                        }
                        let next_incoming = async { incoming.as_mut()?.next().await };
                        let wake = tokio::select! {
                            biased;
                            () = &mut drained => break Close::Unavailable("this node is shutting down, or is behind the others"),
                            () = &mut replaced => break Close::Done("the client has opened another channel"),
                            () = &mut timer, if !owes_heartbeat => Wake::Timer,
                            Some(received) = next_incoming => Wake::Client(received),
                            update = self.channel.next(), if self.is_open => Wake::Channel(update.map_err(Close::from)),
                            () = std::future::ready(()), if owes_heartbeat => Wake::Nothing,
                        };
                        let now = Instant::now();
                        // The changes in hand may lead to the last checkpoint.
                        if self.last_call.is_none() || !matches!(wake, Wake::Channel(_)) {
                            self.end_expired_shapes(now);
                        }
                        let (changes, checkpoint) = match wake {
                            Wake::Client(Err(close)) | Wake::Channel(Err(close)) => break close,
                            Wake::Client(Ok(received)) => match Box::pin(self.receive(received)).await {
                                Ok(()) => continue,
                                Err(close) => break close,
                            },
                            Wake::Timer if self.deadline.is_some_and(|deadline| deadline <= now) => {
                                break Close::Done("the channel has had no shapes for too long");
                            }
                            Wake::Timer => {
                                self.channel.advance_path_changes();
                                owes_heartbeat = sent + heartbeat <= now;
                                if owes_heartbeat {
                                    self.channel.request_checkpoint();
                                }
                                continue;
                            }
                            Wake::Nothing => {
                                self.send(NodeFrame::heartbeat());
                                continue;
                            }
                            Wake::Channel(Ok(Update::Ended(id, problem))) => {
                                self.end(id, problem);
                                self.update_deadline();
                                continue;
                            }
                            Wake::Channel(Ok(Update::Changes(changes, checkpoint))) => (changes, checkpoint),
                        };
                        self.introduce(&changes, checkpoint.as_ref());
                        has_sent_changes = !changes.is_empty();
                        for changes in changes {
                            let (mut rest, mut must_give_way) = (changes.events(), false);
                            while must_give_way || !rest.is_empty() {
                                if must_give_way || self.outbox_bytes >= PIECE_BYTES {
                                    for write in into_writes(self.take_outbox()).filter(|it| !it.is_empty()) {
                                        yield write;
                                    }
                                    self.channel.give_way().await;
                                }
                                must_give_way = self.encode(&changes, &mut rest, checkpoint.is_some());
                            }
                        }
                        checkpoint.into_iter().for_each(|checkpoint| self.send_checkpoint(checkpoint));
                    };
                    metrics::counter!("sharedview_channel_closes_total", "code" => close.code().to_string()).increment(1);
                    self.send(NodeFrame::Closed(close));
                    let last = self.take_outbox();
                    // A client that does not read its last frame must not keep its shapes, or count towards their limits.
                    drop(self);
                    for write in into_writes(last) {
                        yield write;
                    }
                })
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.name.iter().for_each(|name| self.admission.client_names.give_up(name, &self.replaced));
        metrics::gauge!("sharedview_channels").decrement(1);
    }
}

/// What has woken a session.
enum Wake {
    Timer,
    Client(Result<Incoming, Close>),
    Channel(Result<Update<Problem>, Close>),
    /// A heartbeat is due, and there can be no checkpoint.
    Nothing,
}

/// The tokens of one frame that have been refused. Anyone can send a frame, so a bad token in it is verified once,
/// and not for each of a thousand shapes.
#[derive(Default)]
struct BadTokens<'a>(HashMap<&'a str, Problem>);

impl<'a> BadTokens<'a> {
    async fn unless_refused<T>(
        &mut self,
        token: Option<&'a str>,
        authorize: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        if let Some(problem) = token.and_then(|token| self.0.get(token)) {
            return Err(problem.clone());
        }
        tokio::task::consume_budget().await;
        authorize.await.inspect_err(|problem| {
            if let Problem::Other(StatusCode::UNAUTHORIZED, _) | Problem::Unavailable(_) = problem {
                self.0.extend(token.map(|token| (token, problem.clone())));
            }
        })
    }
}
