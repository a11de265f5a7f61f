//! Frames a subscription's changes once, and writes them to its event streams in a loop.
//!
//! Waking a stream's own task costs more than the write, since its memory is cold. So a stream that is up to
//! date takes a seat in a relay, and sleeps. A relay does only the usual thing: whole transactions that fit in a piece, to
//! a client that has room for them. For anything else it wakes the stream, which goes on by itself from where its seat has come.
//! `journal/relays.md` has the measurements.

use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sv_model::Position;
use sv_serve::{Chunk, Feed, Handle};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::link::line::Line;
use crate::link::messages::{Mark, Note, Standing, Write};
use crate::stream::framer::{Dialect, Framer};
use crate::transport::gzip::Gzip;

/// A stream that leaves can wait for this many writes, and a relay lets other tasks run after as many.
const SEATS: usize = 64;

/// Streams with the same key have the same text for the same events.
type Key = (usize, Dialect);

/// Streams' timers go off together this often. Each would otherwise wake the process by itself.
const TIMER_STEP: Duration = Duration::from_millis(32);

/// One event stream's way to its client.
pub struct Writer {
    pub line: Line,
    pub mark: Mark,
}

impl Writer {
    pub fn write(&mut self, text: Bytes, standing: Standing) -> impl Future<Output = ()> {
        self.mark.standing = standing;
        self.comment(text, None)
    }

    /// Writes text that leaves the client where it was, perhaps with a new handle. The result waits for room.
    pub fn comment(&mut self, text: Bytes, handle: Option<Handle>) -> impl Future<Output = ()> {
        let bytes = self.mark.gzip.as_mut().map(|gzip| gzip.piece(&text).into()).unwrap_or(text);
        let notes = Vec::from_iter(handle.map(|_| Note { key: 0, handle, is_derived: false }));
        self.line.write(Write { bytes, mark: self.mark, notes })
    }

    pub fn end(&self) {
        if let Some(gzip) = self.mark.gzip {
            let mark = self.mark.with(Standing::Torn, None);
            self.line.write_now(Write { bytes: gzip.end().into(), mark, notes: Vec::new() });
        }
    }
}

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
    pub mark: Mark,
}

struct Occupant {
    place: Place,
    line: Line,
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

    /// There is no seat for a feed that is behind the others, which must first send
    /// what they have had. Nor is there for a lone client, whose relay would take a kilobyte to save a tenth of a write.
    pub fn seat(
        self: &Arc<Self>,
        (feed, framer): (&Feed, &Framer),
        (sent, writer): (Instant, &Writer),
        expiry: Option<Instant>,
    ) -> Option<Seat> {
        let at = feed.live_position().filter(|_| feed.has_company())?;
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
        let (place, waker) = (Place { at, sent, mark: writer.mark }, Some(Waker::noop().clone()));
        audience.seats[index] = Some(Occupant { place, line: writer.line.clone(), expiry, waker });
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

    /// The stream must then wait until its client has room.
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
        let Some((text, mark)) = frame(&feed, &chunk, through, framer.fork()).await else { break };
        audience.lock().write(&text, [first.candidate.position, last.candidate.position], mark);
        drop((chunk, text));
        tokio::task::consume_budget().await;
    }
    let mut audience = audience.lock();
    audience.after = None;
    audience.seats.iter_mut().flatten().for_each(Occupant::dismiss);
}

/// `None` if it does not fit in a piece, or in a turn.
async fn frame(feed: &Feed, chunk: &Chunk, through: Position, mut framer: Framer) -> Option<(Bytes, Mark)> {
    for event in chunk.events.iter() {
        framer.change(event);
        if framer.is_full() || framer.has_added_a_run() {
            return None;
        }
    }
    let witness = framer.up_to_date_with(feed, through).await.ok()?;
    Some((framer.take(), Mark::at(through, witness)))
}

impl Audience {
    fn free_seat(&self) -> Option<usize> {
        let index = self.seats.iter().position(Option::is_none).unwrap_or(self.seats.len());
        (index < SEATS && self.after.is_some()).then_some(index)
    }

    /// Writes the text of the events from `first` to `last`, which leads to the mark.
    fn write(&mut self, text: &Bytes, [first, last]: [Position; 2], mark: Mark) {
        let (now, mut compressed) = (Instant::now(), None);
        self.after = Some(last);
        // The lines are cold, and reads that do not depend on each other miss the cache together.
        std::hint::black_box(self.seats.iter().flatten().filter(|it| it.line.has_room()).count());
        // A stream may have sent these events itself before it came.
        for occupant in self.seats.iter_mut().flatten().filter(|it| it.waker.is_some() && it.place.at < last)
        {
            let Occupant { place, line, expiry, .. } = occupant;
            if place.at >= first || expiry.is_some_and(|expiry| expiry <= now) {
                occupant.dismiss();
                continue;
            }
            let bytes = match &mut place.mark.gzip {
                None => text,
                Some(gzip) => {
                    gzip.count(text);
                    compressed.get_or_insert_with(|| Bytes::from(Gzip::later_piece(text)))
                }
            };
            *place = Place { at: mark.position, sent: now, mark: Mark { gzip: place.mark.gzip, ..mark } };
            if !line.write_now(Write { bytes: bytes.clone(), mark: place.mark, notes: Vec::new() }) {
                occupant.dismiss();
            }
        }
    }
}

impl Occupant {
    fn dismiss(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::line::Outbox;
    use crate::link::messages::CREDIT_BYTES;

    #[tokio::test]
    async fn a_stream_is_written_to_only_if_it_lacks_all_the_events_and_may_have_them() {
        let now = Instant::now();
        for (at, expiry, bytes, expected) in [
            (9, None, 4, (30, true, 1)),
            (9, None, CREDIT_BYTES, (30, false, 1)),
            (9, Some(now), 4, (9, false, 0)),
            (10, None, 4, (10, false, 0)),
            (20, None, 4, (20, true, 0)),
        ] {
            let (outbox, place) = (
                Outbox::new(&sv_limits::Account::new(1 << 30), Arc::default()),
                Place { at: Position(at), sent: now, mark: Mark::default() },
            );
            let occupant = Occupant {
                place,
                line: Line::new(0, outbox.clone()),
                expiry,
                waker: Some(Waker::noop().clone()),
            };
            let mut audience = Audience { after: Some(Position(5)), seats: vec![Some(occupant)] };
            audience.write(
                &vec![0; bytes as usize].into(),
                [10, 20].map(Position),
                Mark::at(Position(30), None),
            );
            let Occupant { place, waker, .. } = audience.seats[0].take().unwrap();
            assert_eq!((place.at.0, waker.is_some(), outbox.take_turn().len()), expected);
        }
    }
}
