//! Answers a client's long polls from one event stream.
//!
//! A poll that goes to a worker is admitted there, and gets a task, a feed and perhaps a standby, all for one change. So a
//! client that comes back to this node for its next poll is given an event stream, which stays here between its polls. Each
//! poll is still authorised. It takes the stream only if it would have opened the same one, at the same place.
//!
//! The stream answers with whole transactions and heartbeats. For anything else it is dropped, and a worker is asked as
//! usual. See `journal/cheap-writes.md`.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use smallvec::SmallVec;
use sv_model::{Position, Witness};
use sv_serve::{Handle, Refusal};
use tokio::time::{sleep, timeout};

use super::exchange::Exchange;
use super::reply::{OFFSET, Reply};
use super::request::{Continuation, Mode};
use crate::link::messages::Mark;
use crate::link::orders::Question;
use crate::stream::handle;
use crate::stream::offset::Offset;
use crate::transport::body::Body;
use crate::transport::drain::Drain;
use crate::transport::response::{HANDLE, Response};
use crate::upstream::Upstream;

/// A client's next poll is awaited for at least this long, and at most twice as long.
const PATIENCE: Duration = Duration::from_secs(1);
/// One token's expiry is worked out anew for each request, from two clocks.
const EXPIRY_ERROR: Duration = Duration::from_millis(5);
const EVENT: &[u8] = b"data: ";

/// A query, its user and the start of their stream, and an offset.
type Place = ([u64; 2], [Position; 2]);
/// A client has no stream until it has come back once.
type Clients = HashMap<Place, SmallVec<[Option<Box<Stream>>; 1]>, FixedState>;

/// The clients whose polls have just been answered.
#[derive(Default)]
pub struct Polls(Mutex<Option<[Clients; 2]>>);

struct Stream {
    exchange: Exchange,
    /// Where the last response left the client.
    at: (Position, Option<Witness>),
    handle: Handle,
}

fn place(Handle { identity, seal, .. }: Handle, offset: Position) -> Place {
    let seal = seal.unwrap_or_default();
    ([identity.query, seal.user], [seal.start, offset])
}

impl Polls {
    pub async fn answer(
        self: &Arc<Self>,
        upstream: &Upstream,
        question: Box<Question>,
        drain: Drain,
    ) -> Result<Response, Refusal> {
        if let Some(stream) = self.take(&question.continuation) {
            let (mut stream, mut is_new) = (stream.filter(|it| it.is_for(&question)), false);
            if let Some((stream, holder)) = stream.as_mut().zip(question.warrant.holder) {
                stream.handle = holder.prolong(stream.handle);
            }
            if stream.is_none() {
                (stream, is_new) = (Box::pin(Stream::open(upstream, &question, drain.clone())).await, true);
            }
            if let Some(mut stream) = stream
                && let Some((reply, can_go_on)) = stream.reply(drain.clone(), is_new).await
            {
                self.expect(place(reply.handle, stream.at.0), can_go_on.then_some(stream));
                let Question { warrant, continuation, preferences, settings, .. } = &*question;
                return Ok(reply.into_response(
                    &warrant.shape,
                    continuation,
                    preferences,
                    settings.cache_max_age,
                ));
            }
        }
        let response = Box::pin(Exchange::ask(upstream, question, drain)).await?;
        let header = |name| response.headers().get(name)?.to_str().ok();
        if let Some(Offset::Through(offset)) = header(OFFSET).and_then(Offset::parse)
            && let Some(handle) = header(HANDLE).and_then(handle::parse)
        {
            self.expect(place(handle, offset), None);
        }
        Ok(response)
    }

    fn take(&self, continuation: &Continuation) -> Option<Option<Box<Stream>>> {
        let Offset::Through(offset) = continuation.offset else { return None };
        let place = place(continuation.handle?, offset);
        self.0.lock().iter_mut().flatten().find_map(|clients| {
            let mut alike = clients.remove(&place)?;
            let taken = alike.pop();
            clients.extend((!alike.is_empty()).then_some((place, alike)));
            taken
        })
    }

    fn expect(self: &Arc<Self>, place: Place, stream: Option<Box<Stream>>) {
        let mut clients = self.0.lock();
        let [latest, _] = clients.get_or_insert_with(|| {
            tokio::spawn(Polls::forget(Arc::downgrade(self)));
            Default::default()
        });
        latest.entry(place).or_default().push(stream);
    }

    /// It runs for as long as any client is awaited.
    async fn forget(this: Weak<Polls>) -> Option<()> {
        loop {
            sleep(PATIENCE).await;
            let this = this.upgrade()?;
            let mut clients = this.0.lock();
            let [latest, overdue] = clients.take()?;
            let is_over = latest.is_empty();
            *clients = (!is_over).then(|| [Clients::default(), latest]);
            drop((clients, overdue));
            if is_over {
                return None;
            }
        }
    }
}

impl Stream {
    async fn open(upstream: &Upstream, poll: &Question, drain: Drain) -> Option<Box<Stream>> {
        let mut question = Box::new(poll.clone());
        (question.continuation.mode, question.continuation.may_gzip) = (Mode::Events, false);
        // A stream does not begin while its changes are held up, and a poll must then be told so.
        let exchange = timeout(poll.settings.heartbeat / 4, Exchange::follow(upstream, question, drain))
            .await
            .ok()??;
        Some(Box::new(Stream {
            handle: exchange.question().continuation.handle?,
            exchange,
            at: Default::default(),
        }))
    }

    /// Whether the poll adds nothing to what the stream was admitted with but a proxy's consent, and allows all that the stream will send.
    fn is_for(&self, Question { warrant, continuation: poll, .. }: &Question) -> bool {
        let Question { warrant: own, continuation: stream, .. } = self.exchange.question();
        let is_same_holder = match (warrant.holder, own.holder, poll.handle) {
            (Some(new), Some(old), Some(handle)) => {
                new.during(None) == old.during(None)
                    && (new.prolong(handle) == handle || new.only_renews_consent(handle))
            }
            (new, old, _) => new == old,
        };
        let ends_in_time =
            poll.expiry.is_none_or(|end| stream.expiry.is_some_and(|it| it.0 <= end.0 + EXPIRY_ERROR));
        let client = |it: &Continuation| (it.expired_handle, it.lift, it.grows_from);
        (&poll.offset, poll.witness) == (&Offset::Through(self.at.0), self.at.1)
            && poll.handle == Some(self.handle)
            && client(poll) == client(stream)
            && is_same_holder
            && ends_in_time
            && warrant.shape == own.shape
    }

    /// Waits for what a poll would, and returns it with whether the stream can go on from there.
    async fn reply(&mut self, drain: Drain, is_new: bool) -> Option<(Reply, bool)> {
        self.exchange.drain = drain;
        let (mut text, mut mark) = self.exchange.transactions().await?;
        // A stream begins by saying that it is up to date, and clients take repeated empty answers for a broken cache.
        if is_new && changes(&text).is_empty() {
            (text, mark) = self.exchange.transactions().await?;
        }
        let (mut body, mut can_go_on) = (Vec::with_capacity(text.len()), true);
        while can_go_on && self.exchange.has_write() {
            match self.exchange.transactions().await {
                Some(next) => {
                    append(&mut body, changes(&text));
                    (text, mark) = next;
                }
                None => can_go_on = false,
            }
        }
        append(&mut body, &text);
        body.push(b']');
        let Mark { position, witness, .. } = mark;
        self.at = (position, witness);
        let (handle, body) = (self.handle, Body::Whole(body.into()));
        metrics::counter!("sharedview_streamed_polls_total").increment(1);
        let reply =
            Reply { plan: None, handle, offset: Offset::Through(position), witness, up_to_date: true, body };
        Some((reply, can_go_on))
    }
}

/// All but the last of some events, which is their `up-to-date`.
fn changes(text: &Bytes) -> &[u8] {
    &text[..memchr::memrchr(b'\n', text.trim_ascii_end()).map_or(0, |end| end + 1)]
}

/// Adds events to a JSON array that has yet to be closed.
fn append(array: &mut Vec<u8>, mut events: &[u8]) {
    while let Some(end) = memchr::memchr(b'\n', events) {
        array.push(if array.is_empty() { b'[' } else { b',' });
        array.extend_from_slice(&events[EVENT.len()..end]);
        events = &events[end + 2..];
    }
}
