//! Gets a stream over a [lapse](super::term::Lapse), without showing a version of a row that existed only then.
//!
//! The node reads what the client missed before it answers. If no row changed twice within the lapse, the stream goes on
//! exactly. Otherwise the client refetches, unless its first sync is still under way, since the next could be as slow.
//! It then *leaps*: it is sent the net change to a position after the lapse, as if that were one transaction.
//!
//! The reading may outlast a token or a request, so the node keeps its progress for the client's next one.

use std::collections::{BTreeMap, HashMap};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use sv_model::{ArrangementId, Cursor, Group, Incarnation, Key, Position, Row, Xid};
use sv_query::Plan;
use sv_serve::{Candidate, Chunk, Event, Operation, Refusal, Relation, Serve, Subscription};
use tokio::time::Instant;

use super::crossing_memory::{CrossingMemory, Reservation};
use super::term::{SourceLapse, StreamId};

pub const LAPSED: Refusal = Refusal::Refetch("access_lapsed");
/// A client refetches if more of its rows than this changed within a lapse.
const MOST_ROWS: usize = 50_000;
/// It also does if a leap would take more memory than this.
const MOST_LEAP_BYTES: usize = 16 << 20;
/// What a leap needs for each row, besides its text.
const ROW_OVERHEAD_BYTES: usize = 160;
/// The table of that many rows' first changes is no larger than this, even while it grows.
const MOST_TABLE_BYTES: usize = 2 << 20;
/// A leap's events and their messages take about this many times the memory of its reading.
const LEAP_FACTOR: usize = 3;
/// Any request may have a reading of this size without a [`Reservation`].
const SMALL_BYTES: usize = 64 << 10;
/// A reading that has taken less time than this is simply done again.
const WORTH_KEEPING: Duration = Duration::from_millis(100);
const KEPT_BYTES: u64 = 64 << 20;
const KEPT_READINGS: usize = 1024;

/// How a stream gets over a lapse.
pub struct Crossing {
    /// A position that the database had at a time when the user had access again.
    pub end: Position,
    /// What takes the client from its offset to `end`, if its own changes may not be sent.
    pub leap: Option<Chunk>,
}

/// What a reading depends on. The lapse's end is no part of it, since that moves if there is another lapse meanwhile.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Task {
    stream: StreamId,
    version: u64,
    incarnation: Incarnation,
    offset: Position,
    from: u32,
    may_leap: bool,
}

pub struct Crossings {
    /// The readings that no request is working on.
    kept: Mutex<Cache<Task, Reading, ByBytes>>,
    memory: CrossingMemory,
}

impl Default for Crossings {
    fn default() -> Crossings {
        let kept = Mutex::new(Cache::with_weighter(KEPT_READINGS, KEPT_BYTES, ByBytes));
        Crossings { kept, memory: CrossingMemory::default() }
    }
}

impl Crossings {
    /// Orders a refetch if the stream can neither go on from the offset nor leap.
    pub async fn cross(
        &self,
        (serve, subscription): (&Serve, &Subscription),
        (stream, offset): (StreamId, Position),
        (user, lapse): (u64, &SourceLapse),
        may_leap: bool,
    ) -> Result<Crossing, Refusal> {
        let (identity, incarnation) = (subscription.identity(), subscription.incarnation());
        let may_leap = may_leap && subscription.plan().aggregate.is_none();
        let task =
            Task { stream, version: identity.version, incarnation, offset, from: lapse.times.from, may_leap };
        let new = || Reading { through: offset, net: may_leap.then(Net::default), ..Reading::default() };
        let most = MOST_TABLE_BYTES + if may_leap { LEAP_FACTOR * MOST_LEAP_BYTES } else { 0 };
        let mut room = Room { memory: &self.memory, user, most, reservation: None };
        let kept_bytes = self.kept.lock().peek(&task).map_or(0, Reading::bytes);
        room.grow_to(kept_bytes).await?;
        let reading = self.kept.lock().remove(&task).map_or_else(new, |(_, reading)| reading);
        let mut work = Work { crossings: self, task, reading, began: Instant::now() };
        let (reading, head) = (&mut work.reading, subscription.head());
        reading.advance(subscription, lapse, head, &mut room).await?;
        // The subscription of an epoch that has ended gives its beginning as its head.
        if serve.epoch() != Some(identity.epoch) {
            return Err(Refusal::overtaken());
        }
        let end = reading.through;
        let leap = match &reading.net {
            _ if !reading.would_leak(lapse) => None,
            Some(net) => Some(Chunk { events: net.events(end), through: Some(end), current: end >= head }),
            None => return Err(LAPSED),
        };
        if let Some((leap, reservation)) = leap.as_ref().zip(room.reservation) {
            self.memory.exchange(reservation, user, &leap.events, most.min(LEAP_FACTOR * reading.bytes()));
        }
        Ok(Crossing { end, leap })
    }
}

/// Orders a refetch if the rows at a position came about within the lapse.
pub async fn check_outside(
    subscription: &Subscription,
    at: Position,
    lapse: &SourceLapse,
) -> Result<(), Refusal> {
    let time = seconds_at(subscription, at, lapse).await?;
    if (lapse.times.from..lapse.times.to).contains(&time) { Err(LAPSED) } else { Ok(()) }
}

/// When the last commit up to the position was made.
async fn seconds_at(subscription: &Subscription, at: Position, lapse: &SourceLapse) -> Result<u32, Refusal> {
    Ok(lapse.seconds_of(subscription.commit_time(at).await?.ok_or(LAPSED)?))
}

/// The memory of one request's reading. It reserves all that it may need at once, so that none waits while holding much.
struct Room<'a> {
    memory: &'a CrossingMemory,
    user: u64,
    most: usize,
    reservation: Option<Reservation>,
}

impl Room<'_> {
    async fn grow_to(&mut self, bytes: usize) -> Result<(), Refusal> {
        if bytes > SMALL_BYTES && self.reservation.is_none() {
            self.reservation = Some(self.memory.reserve(self.user, self.most).await?);
        }
        Ok(())
    }
}

/// A reading in the hands of a request, which gives it back however that ends.
struct Work<'a> {
    crossings: &'a Crossings,
    task: Task,
    reading: Reading,
    began: Instant,
}

impl Drop for Work<'_> {
    fn drop(&mut self) {
        self.reading.spent += self.began.elapsed();
        if self.reading.spent >= WORTH_KEEPING {
            self.crossings.kept.lock().insert(self.task, std::mem::take(&mut self.reading));
        }
    }
}

/// What a stream's changes have shown so far. Those after `through` may be read again, which comes to the same.
#[derive(Default)]
struct Reading {
    through: Position,
    /// The position of the furthest change that it has taken.
    begun: Position,
    /// The first change of each row since the lapse began. Two keys that share a hash can only cause a refetch.
    first_changes: HashMap<u64, Position>,
    /// The earliest time at which one of those rows changed again, or at which there were too many to tell.
    repeated_at: Option<u32>,
    /// It is `None` if the stream cannot leap.
    net: Option<Net>,
    spent: Duration,
}

impl Reading {
    fn bytes(&self) -> usize {
        let changes = self.first_changes.capacity() * size_of::<(u64, Position)>();
        changes + self.net.as_ref().map_or(0, |net| net.bytes)
    }

    fn would_leak(&self, lapse: &SourceLapse) -> bool {
        self.repeated_at.is_some_and(|time| time < lapse.times.to)
    }

    /// Reads to the lapse's end or to the head, unless a refetch is certain earlier. It is cancel-safe.
    async fn advance(
        &mut self,
        subscription: &Subscription,
        lapse: &SourceLapse,
        head: Position,
        room: &mut Room<'_>,
    ) -> Result<(), Refusal> {
        let mut feed = subscription.follow(self.through);
        while self.net.is_some() || !self.would_leak(lapse) {
            if self.through >= self.begun
                && (self.through >= head
                    || seconds_at(subscription, self.through, lapse).await? >= lapse.times.to)
            {
                break;
            }
            let chunk = feed.next().await?;
            for events in chunk.events.chunk_by(|a, b| a.candidate.position == b.candidate.position) {
                let time = seconds_at(subscription, events[0].candidate.position, lapse).await?;
                for event in events {
                    let rows = [&event.candidate.before, &event.candidate.after].into_iter().flatten();
                    let copied = rows.filter(|_| self.net.is_some()).map(|row| row.encoded().len());
                    room.grow_to(self.bytes() + copied.sum::<usize>()).await?;
                    self.take(subscription.plan(), event, (time >= lapse.times.from).then_some(time));
                }
            }
            self.through = chunk.through.unwrap_or(self.through);
            subscription.give_way().await;
        }
        Ok(())
    }

    /// There is no `time` for a change from before the lapse.
    fn take(&mut self, plan: &Plan, event: &Event, time: Option<u32>) {
        let relation = if plan.aggregate.is_some() { Relation::OUTER } else { event.relation };
        let (plan, position) = (plan.of_relation(relation.0.into()), event.candidate.position);
        let before = event.candidate.before.as_ref().filter(|_| event.operation != Operation::Insert);
        let after = event.candidate.after.as_ref().filter(|_| event.operation != Operation::Delete);
        // Any change makes a new version of an aggregate.
        let row = after.or(before).filter(|_| plan.aggregate.is_none());
        let key = (relation, row.map(|it| plan.table.primary_key_of(it)).unwrap_or_default());
        self.begun = self.begun.max(position);
        if let Some(time) = time.filter(|time| self.repeated_at.is_none_or(|earliest| *time < earliest)) {
            let hash = self.first_changes.hasher().hash_one(&key);
            if self.first_changes.len() > MOST_ROWS
                || *self.first_changes.entry(hash).or_insert(position) != position
            {
                self.repeated_at = Some(time);
            }
        }
        if let Some(net) = &mut self.net {
            net.add(key, event.candidate.xid, [before, after]);
        }
        self.net.take_if(|net| net.bytes > MOST_LEAP_BYTES);
    }
}

/// A row's last transaction, what the client has of it, and what the client is to have.
type NetChange = (Xid, [Option<Row>; 2]);

#[derive(Default)]
struct Net {
    rows: BTreeMap<(Relation, Key), NetChange>,
    bytes: usize,
}

impl Net {
    fn add(&mut self, key: (Relation, Key), xid: Xid, [before, after]: [Option<&Row>; 2]) {
        // A row may be a slice of a large buffer.
        let copy = |row: Option<&Row>| row.map(|row| Row::new(row.cells()));
        let bytes = |row: &Option<Row>| row.as_ref().map_or(0, |row| row.encoded().len());
        let (last, [_, latest]) = self.rows.entry(key).or_insert_with_key(|(_, key)| {
            let first = copy(before);
            self.bytes += ROW_OVERHEAD_BYTES + key.encoded().len() + bytes(&first);
            (xid, [first, None])
        });
        self.bytes -= bytes(latest);
        (*last, *latest) = (xid, copy(after));
        self.bytes += bytes(latest);
    }

    fn events(&self, position: Position) -> Arc<[Event]> {
        let changed = self.rows.iter().filter(|(_, (_, [before, after]))| before != after);
        let events = changed.map(|((relation, key), (xid, [before, after]))| {
            let (operation, weight) = match (before, after) {
                (None, _) => (Operation::Insert, 1),
                (_, None) => (Operation::Delete, -1),
                _ => (Operation::Update, 0),
            };
            let group = Group { arrangement: ArrangementId(relation.0.into()), key: Key::default() };
            let at = Cursor { position, group, primary_key: key.clone() };
            let candidate = Arc::new(Candidate::changed(at, *xid, before.clone(), after.clone()));
            Event { operation, relation: *relation, weight, candidate }
        });
        events.collect()
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Task, Reading> for ByBytes {
    fn weight(&self, _: &Task, reading: &Reading) -> u64 {
        (size_of::<(Task, Reading)>() + reading.bytes()) as u64
    }
}
