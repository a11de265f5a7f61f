//! The socket's side of one channel, whatever its transport.
//!
//! It carries out the client's frames, authorises each shape as its HTTP request would be, and keeps the permits. It
//! involves no worker until a shape has been authorised. From then on a worker's [`Session`](super::session::Session)
//! makes the frames of those shapes.
//!
//! It has no socket and draws no random number, so the simulation runs it too.

use std::collections::HashMap;
use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_stream::stream;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use hyper::StatusCode;
use sv_limits::{Charge, Class};
use sv_model::Witness;
use sv_serve::{Need, ShapeId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::frames::{ClientFrame, Close, NodeFrame, ShapeEntry};
use super::record::Record;
use crate::access::gate::{Gate, NAMED_SHAPES};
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

    pub async fn receive(&mut self, incoming: Incoming) -> Result<(), Close> {
        self.count_frame()?;
        match incoming {
            Incoming::Frame(text) => {
                let frame = self.parse(text)?;
                self.carry_out(frame).await?;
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
                    self.gate.client_names.take(&name, &self.replaced)?;
                    self.name = Some(name.into());
                }
                self.refetches_windows = refetch_windows;
                self.record.set_cursor(cursor.as_deref(), cursor_handle.as_deref());
                (self.token, self.is_open) = (token.map(Box::from), !more);
                self.add(shapes, (cursor.as_deref(), cursor_check.and_then(Witness::from_number))).await?;
                // A caller who has shown no credentials may not send any more, so it is told why now.
                let is_anonymous = self.caller.is_anonymous() || self.stranger.is_some();
                self.is_open |= self.record.is_empty() && is_anonymous;
            }
            (_, false) => return Err(Close::malformed("the first frame must be `open`")),
            (ClientFrame::Open { .. }, true) => return Err(Close::malformed("the channel is open already")),
            (ClientFrame::Add(entry), true) => self.add(vec![entry], (None, None)).await?,
            (ClientFrame::Remove { id }, true) => {
                self.record.remove(id);
                self.memory.record(self.record.len() * SHAPE_BYTES);
            }
            (ClientFrame::Token { token, ids }, true) => self.renew(&token, ids).await?,
        }
        Ok(())
    }

    async fn add(
        &mut self,
        entries: Vec<ShapeEntry>,
        cursor: (Option<&str>, Option<Witness>),
    ) -> Result<(), Close> {
        let (default_token, mut tokens) = (self.token.clone(), BadTokens::default());
        for entry in &entries {
            self.count_frame()?;
            if self.record.has(entry.id) {
                return Err(Close::malformed("two shapes have the same id"));
            } else if self.record.len() == MAX_SHAPES {
                return Err(Close::TooMany("a channel may have at most 1,000 shapes"));
            } else if self.record.is_empty()
                && self.outbox.iter().map(NodeFrame::bytes).sum::<usize>() > MAX_REFUSAL_BYTES
            {
                return Err(Close::TooMany("too many shapes in a row were refused"));
            }
            let (url, token) = (entry.url.as_deref(), entry.token.as_deref().or(default_token.as_deref()));
            let needs_token = url.is_none_or(|url| url.starts_with(NAMED_SHAPES));
            let authorized = self.gate.authorize_for_channel(url, token, &self.caller);
            let authorized = tokens.unless_refused(token.filter(|_| needs_token), authorized).await;
            let authorized = authorized
                .and_then(|it| Ok(self.memory.resize((self.record.len() + 1) * SHAPE_BYTES).map(|()| it)?));
            match authorized.and_then(|it| Ok((it, entry.start(cursor, self.refetches_windows)?))) {
                Ok((authorized, start)) => self.record.add(entry.id, url, authorized, start),
                Err(problem) => {
                    request_log::refused(Subject::Url(url.unwrap_or_default()), &problem);
                    let frame = NodeFrame::ended(entry.id, problem);
                    self.caller.charge(frame.bytes());
                    self.outbox.push(frame);
                }
            }
            self.stranger.take_if(|_| !self.record.is_empty());
        }
        Ok(())
    }

    async fn renew(&mut self, token: &str, ids: Option<Vec<ShapeId>>) -> Result<(), Close> {
        let ids = ids.unwrap_or_else(|| {
            self.token = Some(token.into());
            self.record.named_shapes()
        });
        let mut tokens = BadTokens::default();
        for id in ids {
            self.count_frame()?;
            let Some(url) = self.record.give_up_permit(id) else { continue };
            let authorized = self.gate.authorize_for_channel(url.as_deref(), Some(token), &self.caller);
            match tokens.unless_refused(Some(token), authorized).await {
                Ok(authorized) => self.record.renew(id, authorized),
                Err(problem) => {
                    request_log::refused(Subject::Url(url.as_deref().unwrap_or_default()), &problem);
                    self.record.end(id, problem);
                }
            }
        }
        Ok(())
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
            let mut sent = Instant::now();
            let close = loop {
                if let Some(bytes) = self.take_outbox() {
                    yield bytes;
                    sent = Instant::now();
                }
                if self.is_open && !self.record.is_empty() {
                    self.deadline = None;
                    if !self.record.has_worker() && let Err(refusal) = Box::pin(self.record.call_worker()).await {
                        break refusal.into();
                    }
                } else if incoming.is_none() {
                    break Close::Done("the channel has no shapes");
                } else {
                    self.deadline.get_or_insert_with(|| Instant::now() + self.gate.config.request_timeout);
                }
                let heartbeat = (!self.record.has_worker()).then(|| sent + self.record.heartbeat);
                let due = self.deadline.into_iter().chain(heartbeat).min();
                let timer = async { if let Some(due) = due { Box::pin(sleep_until(due)).await } else { pending().await } };
                let is_flushed = self.outbox.is_empty();
                let next_incoming = async { incoming.as_mut()?.next().await };
                let wake = tokio::select! {
                    biased;
                    () = &mut drained => break Close::Unavailable("this node is shutting down, or is behind the others"),
                    () = &mut replaced => break Close::Done("the client has opened another channel"),
                    () = timer => Wake::Timer,
                    Some(received) = next_incoming, if is_flushed => Wake::Client(received),
                    heard = self.record.next(outlet.as_ref().filter(|_| is_flushed)) => Wake::Link(heard),
                };
                self.record.take_deferred_notes();
                let outcome = match wake {
                    Wake::Timer if due == self.deadline => Err(Close::Done("the channel has had no shapes for too long")),
                    Wake::Timer => {
                        self.outbox.push(NodeFrame::heartbeat());
                        Ok(())
                    }
                    Wake::Client(Ok(received)) if !self.is_open && self.record.is_empty() => {
                        let arrivals = self.gate.arrivals.clone();
                        let mut turn = Box::pin(arrivals.enter(Need::Resume, 1));
                        // A client that gave up would only come back with another handshake.
                        let ticket = loop {
                            match Box::pin(timeout(self.record.heartbeat / 2, &mut turn)).await {
                                Ok(ticket) => break Box::new(ticket),
                                Err(_) => yield self.record.encode(&[NodeFrame::heartbeat()]).unwrap_or_default(),
                            }
                        };
                        Box::pin(ticket.begin(Box::pin(self.receive(received)))).await
                    }
                    Wake::Client(Ok(received)) => Box::pin(self.receive(received)).await,
                    Wake::Client(Err(close)) => Err(close),
                    Wake::Link(Heard::Write(write)) => {
                        self.record.take_notes(write.notes);
                        yield write.bytes;
                        Ok(())
                    }
                    Wake::Link(heard) => match Box::pin(self.follow(heard)).await {
                        Ok(Some(bytes)) => {
                            yield bytes;
                            Ok(())
                        }
                        outcome => outcome.map(drop),
                    },
                };
                if let Err(close) = outcome {
                    break close;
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

    /// Acts on anything from the link but a write. Returns any bytes for the client.
    async fn follow(&mut self, heard: Heard) -> Result<Option<Bytes>, Close> {
        let is_lost = matches!(heard, Heard::Leave { is_lost: true });
        let is_urgent = match heard {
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
        Ok(Some(self.record.hand_over(is_lost).await?))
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
    Link(Heard),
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
