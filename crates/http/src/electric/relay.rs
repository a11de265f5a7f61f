//! Frames a subscription's changes once, and writes them to its event streams in a loop.
//!
//! Waking a connection's own task costs nearly as much as the write, since its memory is cold. So a stream that is up to
//! date takes a seat in a relay, and sleeps. A relay does only the usual thing: whole transactions that fit in a piece, to
//! a socket that takes them. For anything else it wakes the stream, which goes on by itself from where its seat has come.
//! `journal/relays.md` has the measurements.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sv_model::Position;
use sv_serve::{Chunk, Feed};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::stream::framer::{Dialect, Framer};
use crate::transport::gzip::Gzip;
use crate::transport::outlet::{self, OUTLET, Outlet};

/// A stream that leaves can wait for this many writes, and larger audiences are written to by several threads.
const SEATS: usize = 64;

/// Streams with the same key have the same text for the same events.
type Key = (usize, Dialect);

/// Streams' timers go off together this often. Each would otherwise wake the process by itself.
const TIMER_STEP: Duration = Duration::from_millis(32);

pub struct Relays {
    /// For each key, the relay that takes new streams. A stream leaves at each heartbeat, so the others empty in time.
    open: Mutex<HashMap<Key, Weak<Relay>>>,
    began: Instant,
}

impl Default for Relays {
    fn default() -> Relays {
        Relays { open: Mutex::default(), began: Instant::now() }
    }
}

struct Relay {
    relays: Arc<Relays>,
    key: Key,
    audience: Arc<Mutex<Audience>>,
    _task: AbortOnDropHandle<()>,
}

struct Audience {
    /// The relay will be given every event after this. It is `None` once the relay has ended.
    after: Option<Position>,
    seats: Vec<Option<Occupant>>,
}

/// What a stream gives to a relay, and takes back when it leaves.
pub struct Place {
    /// It has been sent every event through here.
    pub at: Position,
    pub sent: Instant,
    pub gzip: Option<Gzip>,
}

struct Occupant {
    place: Place,
    outlet: Outlet,
    /// Nothing is written to it from then on.
    expiry: Option<Instant>,
    /// It is taken when the stream is told to leave.
    waker: Option<Waker>,
}

/// Nothing is written to a stream once its seat has been dropped.
pub struct Seat {
    relay: Arc<Relay>,
    index: Option<usize>,
}

impl Relays {
    /// The first moment from `due` on at which other streams wake too.
    pub fn with_others(&self, due: Instant) -> Instant {
        let step = TIMER_STEP.as_nanos() as u64;
        self.began + Duration::from_nanos(((due - self.began).as_nanos() as u64).next_multiple_of(step))
    }

    /// Takes `gzip`, if it returns a seat. There is none for a feed that is behind the others, which must first send
    /// what they have had. Nor is there for a lone client, whose relay would take a kilobyte to save a tenth of a write.
    /// All that the stream has given must have been written.
    pub fn seat(
        self: &Arc<Self>,
        (feed, framer): (&Feed, &Framer),
        (sent, gzip): (Instant, &mut Option<Gzip>),
        expiry: Option<Instant>,
    ) -> Option<Seat> {
        let (at, outlet) =
            (feed.live_position().filter(|_| feed.has_company())?, OUTLET.try_with(Outlet::clone).ok()?);
        let key = (feed.tail_id(), framer.dialect());
        let open = self.open.lock().get(&key).and_then(Weak::upgrade);
        let relay = open.filter(|relay| relay.audience.lock().free_seat().is_some()).unwrap_or_else(|| {
            let audience = Arc::new(Mutex::new(Audience { after: Some(at), seats: Vec::new() }));
            let task = tokio::spawn(relay(feed.fork(), framer.fork(), audience.clone()));
            let relay =
                Arc::new(Relay { relays: self.clone(), key, audience, _task: AbortOnDropHandle::new(task) });
            self.open.lock().insert(key, Arc::downgrade(&relay));
            relay
        });
        let mut audience = relay.audience.lock();
        let index = audience.free_seat().filter(|_| audience.after <= Some(at))?;
        if index == audience.seats.len() {
            audience.seats.reserve_exact(1);
            audience.seats.push(None);
        }
        let (place, waker) = (Place { at, sent, gzip: gzip.take() }, Some(Waker::noop().clone()));
        audience.seats[index] = Some(Occupant { place, outlet, expiry, waker });
        drop(audience);
        Some(Seat { relay, index: Some(index) })
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        let mut open = self.relays.open.lock();
        if open.get(&self.key).is_some_and(|open| open.strong_count() == 0) {
            open.remove(&self.key);
        }
    }
}

impl Seat {
    /// Is ready when the stream must go on by itself.
    pub fn poll_dismissed(&self, context: &mut Context<'_>) -> Poll<()> {
        let mut audience = self.relay.audience.lock();
        match self.index.and_then(|index| audience.seats[index].as_mut()?.waker.as_mut()) {
            Some(waker) => waker.clone_from(context.waker()),
            None => return Poll::Ready(()),
        }
        Poll::Pending
    }

    /// The stream must then flush its connection, which may hold the rest of a write.
    pub fn leave(mut self) -> Place {
        self.vacate().expect("only its stream empties a seat").place
    }

    fn vacate(&mut self) -> Option<Occupant> {
        let index = self.index.take()?;
        self.relay.audience.lock().seats[index].take()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.vacate();
    }
}

async fn relay(mut feed: Feed, framer: Framer, audience: Arc<Mutex<Audience>>) {
    while let Ok(chunk) = feed.next().await
        && let Some(through) = chunk.through
    {
        let (Some(first), Some(last)) = (chunk.events.first(), chunk.events.last()) else { continue };
        let Some(text) = frame(&feed, &chunk, through, framer.fork()).await else { break };
        audience.lock().write(&text, [first.candidate.position, last.candidate.position, through]);
        drop((chunk, text));
        tokio::task::consume_budget().await;
    }
    let mut audience = audience.lock();
    audience.after = None;
    audience.seats.iter_mut().flatten().for_each(Occupant::dismiss);
}

/// `None` if it does not fit in a piece, or in a turn.
async fn frame(feed: &Feed, chunk: &Chunk, through: Position, mut framer: Framer) -> Option<Bytes> {
    for event in chunk.events.iter() {
        framer.change(event);
        if framer.is_full() || framer.has_added_a_run() {
            return None;
        }
    }
    framer.up_to_date_with(feed, through).await.ok()?;
    Some(framer.take())
}

impl Audience {
    fn free_seat(&self) -> Option<usize> {
        let index = self.seats.iter().position(Option::is_none).unwrap_or(self.seats.len());
        (index < SEATS && self.after.is_some()).then_some(index)
    }

    /// Writes the text of the events from `first` to `last`, which leads to `through`.
    fn write(&mut self, text: &[u8], [first, last, through]: [Position; 3]) {
        let (now, mut plain, mut compressed) = (Instant::now(), None, None);
        let mut writes = 0;
        self.after = Some(last);
        // A stream may have sent these events itself before it came.
        for occupant in self.seats.iter_mut().flatten().filter(|it| it.waker.is_some() && it.place.at < last)
        {
            let Occupant { place, outlet, expiry, .. } = occupant;
            if place.at >= first || expiry.is_some_and(|expiry| expiry <= now) {
                occupant.dismiss();
                continue;
            }
            let bytes = match &mut place.gzip {
                None => plain.get_or_insert_with(|| outlet::chunk(text)),
                Some(gzip) => {
                    gzip.count(text);
                    compressed.get_or_insert_with(|| outlet::chunk(&Gzip::later_piece(text)))
                }
            };
            (place.at, place.sent) = (through, now);
            writes += 1;
            if !outlet.write_now(bytes) {
                occupant.dismiss();
            }
        }
        metrics::counter!("sharedview_relayed_writes_total").increment(writes);
    }
}

impl Occupant {
    fn dismiss(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_stream_is_written_to_only_if_it_lacks_all_the_events_and_may_have_them() {
        const CHUNK: &str = "4\r\ntext\r\n";
        let now = Instant::now();
        for (at, expiry, room, expected) in [
            (9, None, 100, (30, true, CHUNK)),
            (9, None, 5, (30, false, CHUNK)),
            (9, Some(now), 100, (9, false, "")),
            (10, None, 100, (10, false, "")),
            (20, None, 100, (20, true, "")),
        ] {
            let (socket, mut client) = duplex(room);
            let (mut outlet, place) =
                (Outlet::new(socket), Place { at: Position(at), sent: now, gzip: None });
            let occupant =
                Occupant { place, outlet: outlet.lend(), expiry, waker: Some(Waker::noop().clone()) };
            let mut audience = Audience { after: Some(Position(5)), seats: vec![Some(occupant)] };
            audience.write(b"text", [10, 20, 30].map(Position));
            let mut text = String::new();
            tokio::try_join!(outlet.shutdown(), client.read_to_string(&mut text)).unwrap();
            let Occupant { place, waker, .. } = audience.seats[0].take().unwrap();
            assert_eq!((place.at.0, waker.is_some(), &*text), expected);
        }
    }
}
