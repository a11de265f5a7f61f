//! The socket's side of one channel, whatever its transport.
//!
//! It carries out the client's frames, authorises each shape as its HTTP request would be, and keeps the permits. It
//! involves no worker until a shape has been authorised. From then on a worker's [`Session`](super::session::Session)
//! makes the frames of those shapes.
//!
//! Its loop awaits only in one `select!`, so changes and heartbeats go on while a token is checked or a node is awaited.
//! It reads no further frame meanwhile.
//!
//! It has no socket and draws no random number, so the simulation runs it too.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use sv_limits::{Charge, Class};
use sv_model::Witness;
use sv_serve::{Need, Refusal, Ticket};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::checks::{Checks, Request, Verdict};
use super::frames::{ClientFrame, Close, NodeFrame};
use super::record::{Found, Record, Search};
use crate::access::gate::Gate;
use crate::detached::Detached;
use crate::link::conversation::Heard;
use crate::link::orders::Encoding;
use crate::transport::callers::Caller;
use crate::transport::outlet::{OUTLET, Outlet};
use crate::transport::problem::Problem;
use crate::transport::request_log::{self, Subject};
use crate::upstream::Upstream;

/// What an anonymous connection is charged for each channel that it asks for.
pub const CHANNEL_BYTES: usize = 6 << 10;
const MAX_SHAPES: usize = 1000;
/// What each shape takes on the socket's side.
const SHAPE_BYTES: usize = 512;
/// Each frame, and each shape that one adds or renews, takes this long to be forgiven.
const FRAME_COST: Duration = Duration::from_millis(10);
/// A client may owe this much, which is enough to add and renew all its shapes at once.
const MAX_DEBT: Duration = Duration::from_secs(30);
/// A channel with no shapes counts towards no user's limits, so it may have only this much waiting to be sent.
const MAX_REFUSAL_BYTES: usize = 16 << 10;
const NODE_LOST: Close = Close::Unavailable("the channel's serve node has been lost");

/// What a transport has received.
#[derive(Debug, PartialEq)]
pub enum Incoming {
    Frame(Vec<u8>),
    Ping(Vec<u8>),
    /// A pong, or a part of a frame. It counts towards the limit on frames.
    Other,
}

pub struct Reception {
    gate: Arc<Gate>,
    caller: Arc<Caller>,
    /// A connection can carry many POSTs, whoever it has authenticated as. So each is also an anonymous caller of its
    /// own, until one of its shapes has been authorised or it has been answered.
    pub stranger: Option<Arc<Caller>>,
    record: Record,
    /// For the record's shapes.
    memory: Charge,
    /// The client's name, if it has given one.
    name: Option<Box<str>>,
    /// It is told when another channel takes that name.
    replaced: Arc<Notify>,
    /// Whether the last `open` has come. No worker is called before that, since a checkpoint might lack a member.
    is_open: bool,
    refetches_windows: bool,
    /// The token of the shapes that are added without one.
    token: Option<Box<str>>,
    /// A leaky bucket: the time at which all the client's frames will have been forgiven.
    forgiven_at: Instant,
    /// While the channel has no shapes, the time at which it ends.
    deadline: Option<Instant>,
    /// Its own frames for the next write.
    outbox: Vec<NodeFrame>,
    /// What the client's last frame is waiting for.
    frame: Option<FrameWait>,
    search: Option<Search>,
}

type FrameWait = BoxFuture<'static, Result<Box<Step>, Refusal>>;

/// What a client's frame has waited for.
enum Step {
    Turn(Ticket, Incoming),
    Verdict(Box<Verdict>),
}

impl Reception {
    /// `heartbeat` is the longest that it is silent, which is at most what its client is told.
    pub fn new(
        (gate, upstream): (&Arc<Gate>, &Upstream),
        caller: Arc<Caller>,
        heartbeat: Duration,
        (encoding, is_gzipped): (Encoding, bool),
    ) -> Result<Box<Reception>, Problem> {
        upstream.takes_channels()?;
        metrics::gauge!("sharedview_channels").increment(1);
        Ok(Box::new(Reception {
            record: Record::new((gate.clone(), upstream.clone()), heartbeat, (encoding, is_gzipped)),
            memory: gate.config.account.open(Class::Work),
            gate: gate.clone(),
            caller,
            stranger: None,
            name: None,
            replaced: Arc::default(),
            is_open: false,
            refetches_windows: false,
            token: None,
            forgiven_at: Instant::now(),
            deadline: Some(Instant::now() + gate.config.request_timeout),
            outbox: vec![NodeFrame::opened(gate.config.channel_heartbeat)],
            frame: None,
            search: None,
        }))
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn shapes(&self) -> usize {
        self.record.len()
    }

    pub fn caller(&self) -> &Arc<Caller> {
        &self.caller
    }

    /// Carries out a frame that comes before the channel [runs](Reception::run).
    pub async fn receive(&mut self, incoming: Incoming) -> Result<(), Close> {
        self.begin(incoming)?;
        while let Some(step) = self.frame.take() {
            self.take_step(*step.await?)?;
        }
        Ok(())
    }

    /// A channel's first frames wait in the node's queue, since anyone can send them.
    fn begin_in_turn(&mut self, incoming: Incoming) -> Result<(), Close> {
        if self.is_open || !self.record.is_empty() {
            return self.begin(incoming);
        }
        let arrivals = self.gate.arrivals.clone();
        let turn = async move { Ok(Box::new(Step::Turn(arrivals.enter(Need::Resume, 1).await, incoming))) };
        self.frame = Some(Box::pin(turn));
        Ok(())
    }

    fn take_step(&mut self, step: Step) -> Result<(), Close> {
        match step {
            Step::Turn(ticket, incoming) => ticket.finish(|| self.begin(incoming)),
            Step::Verdict(verdict) => {
                self.record.review();
                let rest = self.take_verdict(*verdict);
                self.check(rest)
            }
        }
    }

    /// Carries out as much of a frame as needs no wait.
    fn begin(&mut self, incoming: Incoming) -> Result<(), Close> {
        self.count_frame()?;
        match incoming {
            Incoming::Frame(text) => {
                let frame = self.parse(text)?;
                self.carry_out(frame)?;
            }
            Incoming::Ping(payload) => self.outbox.push(NodeFrame::Pong(payload)),
            Incoming::Other => {}
        }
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

    fn count_frame(&mut self) -> Result<(), Close> {
        let now = Instant::now();
        self.forgiven_at = self.forgiven_at.max(now) + FRAME_COST;
        if self.forgiven_at > now + MAX_DEBT {
            return Err(Close::TooMany("too many frames: the limit is 100 a second, after the first 3,000"));
        }
        Ok(())
    }

    fn carry_out(&mut self, frame: ClientFrame) -> Result<(), Close> {
        let checks = match (frame, self.is_open) {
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
                    self.gate.client_names.take(&name, &self.replaced)?;
                    self.name = Some(name.into());
                }
                self.refetches_windows = refetch_windows;
                self.record.set_cursor(cursor.as_deref(), cursor_handle.as_deref());
                self.token = token.map(Box::from);
                let cursor_check = cursor_check.and_then(Witness::from_number);
                let (added, token) = (shapes.into_iter(), self.token.clone());
                Checks { added, token, cursor, cursor_check, has_more: Some(more), ..Checks::default() }
            }
            (_, false) => return Err(Close::malformed("the first frame must be `open`")),
            (ClientFrame::Open { .. }, true) => return Err(Close::malformed("the channel is open already")),
            (ClientFrame::Add(entry), true) => {
                Checks { added: vec![entry].into_iter(), token: self.token.clone(), ..Checks::default() }
            }
            (ClientFrame::Remove { id }, true) => {
                self.record.remove(id);
                self.memory.record(self.record.len() * SHAPE_BYTES);
                return Ok(());
            }
            (ClientFrame::Token { token, ids }, true) => {
                let ids = ids.unwrap_or_else(|| {
                    self.token = Some(token.as_str().into());
                    self.record.named_shapes()
                });
                Checks { renewed: ids.into_iter(), token: Some(token.into()), ..Checks::default() }
            }
        };
        let refusal_bytes = self.outbox.iter().map(NodeFrame::bytes).sum();
        self.check(Box::new(Checks { refusal_bytes, ..checks }))
    }

    /// Authorises a frame's shapes, until one has to wait.
    fn check(&mut self, mut checks: Box<Checks>) -> Result<(), Close> {
        while let Some(request) = self.next_request(&mut checks)? {
            match checks.authorize(request, (self.gate.clone(), self.caller.clone())) {
                Detached::Done(verdict) => checks = self.take_verdict(*verdict),
                waiting => {
                    let step = waiting.unless_dropped().map(|it| Ok(Box::new(Step::Verdict(it?))));
                    self.frame = Some(Box::pin(step));
                    return Ok(());
                }
            }
        }
        if let Some(has_more) = checks.has_more {
            // A caller who has shown no credentials may not send any more, so it is told why now.
            let is_anonymous = self.caller.is_anonymous() || self.stranger.is_some();
            self.is_open = !has_more || self.record.is_empty() && is_anonymous;
        }
        Ok(())
    }

    fn next_request(&mut self, checks: &mut Checks) -> Result<Option<Request>, Close> {
        for id in &mut checks.renewed {
            self.count_frame()?;
            if let Some(url) = self.record.give_up_permit(id) {
                return Ok(Some(Request::Renew(id, url)));
            }
        }
        let Some(entry) = checks.added.next() else { return Ok(None) };
        self.count_frame()?;
        if self.record.has(entry.id) {
            Err(Close::malformed("two shapes have the same id"))
        } else if self.record.len() == MAX_SHAPES {
            Err(Close::TooMany("a channel may have at most 1,000 shapes"))
        } else if self.record.is_empty() && checks.refusal_bytes > MAX_REFUSAL_BYTES {
            Err(Close::TooMany("too many shapes in a row were refused"))
        } else {
            Ok(Some(Request::Add(entry)))
        }
    }

    /// Returns the rest of its frame.
    fn take_verdict(&mut self, Verdict { mut rest, request, outcome }: Verdict) -> Box<Checks> {
        match (request, outcome) {
            (Request::Add(entry), authorized) => {
                let (url, cursor) = (entry.url.as_deref(), (rest.cursor.as_deref(), rest.cursor_check));
                let authorized = authorized.and_then(|it| {
                    Ok(self.memory.resize((self.record.len() + 1) * SHAPE_BYTES).map(|()| it)?)
                });
                match authorized.and_then(|it| Ok((it, entry.start(cursor, self.refetches_windows)?))) {
                    Ok((authorized, start)) => self.record.add(entry.id, url, authorized, start),
                    Err(problem) => {
                        request_log::refused(Subject::Url(url.unwrap_or_default()), &problem);
                        let frame = NodeFrame::ended(entry.id, problem);
                        self.caller.charge(frame.bytes());
                        rest.refusal_bytes += frame.bytes();
                        self.outbox.push(frame);
                    }
                }
                self.stranger.take_if(|_| !self.record.is_empty());
            }
            (Request::Renew(id, _), Ok(authorized)) => self.record.renew(id, authorized),
            (Request::Renew(id, url), Err(problem)) => {
                request_log::refused(Subject::Url(url.as_deref().unwrap_or_default()), &problem);
                self.record.end(id, problem);
            }
        }
        rest
    }

    fn take_outbox(&mut self) -> Option<Bytes> {
        self.record.encode(&self.outbox).inspect(|_| self.outbox = Vec::new())
    }

    /// Runs the channel to its end. Each item is to be one write, which must reach the connection unchanged, since the
    /// link may write in between. `incoming` is `None` if the client cannot send any more frames.
    pub fn run<'a>(
        mut self: Box<Self>,
        mut incoming: Option<impl Stream<Item = Result<Incoming, Close>> + Send + Unpin + 'a>,
    ) -> BoxStream<'a, Bytes> {
        let (drain, replaced) = (self.caller.drain.clone(), self.replaced.clone());
        Box::pin(stream! {
            let outlet = OUTLET.try_with(Outlet::clone).ok();
            let (mut drained, mut replaced) = (pin!(drain.begun()), pin!(replaced.notified()));
            let (mut sent, mut has_kept_waiting) = (Instant::now(), false);
            let close = loop {
                if let Some(bytes) = self.take_outbox() {
                    yield bytes;
                    sent = Instant::now();
                }
                if self.is_open && !self.record.is_empty() {
                    self.deadline = None;
                    self.search = self.search.take().or_else(|| self.record.find_worker());
                } else if incoming.is_none() {
                    break Close::Done("the channel has no shapes");
                } else {
                    self.deadline.get_or_insert_with(|| Instant::now() + self.gate.config.request_timeout);
                }
                let (deadline, heartbeat) = self.times(sent);
                let due = deadline.into_iter().chain(heartbeat).min();
                let timer = async { if let Some(due) = due { Box::pin(sleep_until(due)).await } else { pending().await } };
                let (is_flushed, is_searching) = (self.outbox.is_empty(), self.search.is_some());
                let may_read = is_flushed && !is_searching && self.frame.is_none();
                let next_incoming = async { incoming.as_mut()?.next().await };
                let wake = tokio::select! {
                    biased;
                    () = &mut drained => break Close::Unavailable("this node is shutting down, or is behind the others"),
                    () = &mut replaced => break Close::Done("the client has opened another channel"),
                    wake = poll_fn(|context| poll_waits(&mut self.frame, &mut self.search, context)) => wake,
                    () = timer => Wake::Timer,
                    Some(received) = next_incoming, if may_read => Wake::Client(received),
                    heard = self.record.next(outlet.as_ref().filter(|_| is_flushed)), if !is_searching => Wake::Link(heard),
                };
                self.record.take_deferred_notes();
                let outcome = match wake {
                    Wake::Timer if due == deadline => Err(Close::Done("the channel has had no shapes for too long")),
                    Wake::Timer => {
                        self.outbox.push(NodeFrame::heartbeat());
                        has_kept_waiting = true;
                        Ok(None)
                    }
                    Wake::Client(received) => received.and_then(|it| self.begin_in_turn(it)).map(|()| None),
                    Wake::Step(step) => self.take_step(*step).map(|()| None),
                    Wake::Found(found) => {
                        // The worker counts the client's silence from now.
                        self.outbox.extend(std::mem::take(&mut has_kept_waiting).then(NodeFrame::heartbeat));
                        Ok(Some(self.record.take_worker(*found)).filter(|bytes| !bytes.is_empty()))
                    }
                    Wake::Failure(reason) => Err(reason),
                    Wake::Link(heard) => self.follow(heard),
                };
                match outcome {
                    Ok(Some(bytes)) => yield bytes,
                    Ok(None) => {}
                    Err(close) => break close,
                }
            };
            metrics::counter!("sharedview_channel_closes_total", "code" => close.code().to_string()).increment(1);
            self.outbox.push(NodeFrame::Closed(close));
            let last = [self.take_outbox(), self.record.gzip().map(|gzip| gzip.end().into())];
            // A client that does not read its last frame must not keep its shapes, or count towards their limits.
            drop(self);
            // Even an empty write flushes the connection.
            yield last.into_iter().flatten().flatten().collect();
        })
    }

    /// When the channel ends for want of shapes, and when it must write a heartbeat of its own, if it last wrote at `sent`.
    fn times(&self, sent: Instant) -> (Option<Instant>, Option<Instant>) {
        let heartbeat = self.record.heartbeat;
        match (self.search.is_some(), self.frame.is_some(), self.record.has_worker()) {
            // A client that gave up would only come back with another handshake, and a busy node's timers are late.
            (true, ..) | (_, true, false) => (None, Some(sent + heartbeat / 2)),
            (_, true, true) => (None, None),
            (_, false, has_worker) => (self.deadline, (!has_worker).then(|| sent + heartbeat)),
        }
    }

    /// Acts on what the link has brought. Returns any bytes for the client.
    fn follow(&mut self, heard: Heard) -> Result<Option<Bytes>, Close> {
        let is_lost = matches!(heard, Heard::Leave { is_lost: true });
        let is_urgent = match heard {
            Heard::Write(write) => {
                self.record.take_notes(write.notes);
                return Ok(Some(write.bytes));
            }
            Heard::Standby(link) => {
                self.record.stand_by_on(link);
                return Ok(None);
            }
            // A client that gave up on a worker that is only slow would add its resume to that worker's load.
            Heard::Silence => {
                self.outbox.push(NodeFrame::heartbeat());
                return Ok(None);
            }
            Heard::Ready => return Ok(Some(self.record.take_up_offer())),
            Heard::Review if !self.record.end_withdrawn_shapes() => return Ok(None),
            Heard::Review => true,
            Heard::Leave { is_lost: true } if self.record.may_be_fatal() => return Err(NODE_LOST),
            Heard::Leave { is_lost } => is_lost,
            // A worker that ends a channel has written why.
            _ => return Err(NODE_LOST),
        };
        if is_urgent {
            self.record.end_joining_shapes();
        }
        if !self.record.mark().is_resumable() {
            return if is_urgent { Err(NODE_LOST) } else { Ok(None) };
        }
        self.search = self.record.find_successor(is_lost);
        Ok(None)
    }
}

impl Drop for Reception {
    fn drop(&mut self) {
        self.name.iter().for_each(|name| self.gate.client_names.give_up(name, &self.replaced));
        metrics::gauge!("sharedview_channels").decrement(1);
    }
}

enum Wake {
    Timer,
    Client(Result<Incoming, Close>),
    Step(Box<Step>),
    Found(Box<Found>),
    Failure(Close),
    Link(Heard),
}

/// Is ready when either wait has ended, and clears that one.
fn poll_waits(
    frame: &mut Option<FrameWait>,
    search: &mut Option<Search>,
    context: &mut Context<'_>,
) -> Poll<Wake> {
    let wake = if let Some(Poll::Ready(found)) = search.as_mut().map(|it| it.poll_unpin(context)) {
        *search = None;
        found.map(Wake::Found)
    } else if let Some(Poll::Ready(step)) = frame.as_mut().map(|it| it.poll_unpin(context)) {
        *frame = None;
        step.map(Wake::Step)
    } else {
        return Poll::Pending;
    };
    Poll::Ready(wake.unwrap_or_else(|refusal| Wake::Failure(refusal.into())))
}
