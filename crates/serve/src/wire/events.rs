//! Sends events so that the edge shares what the serve node shares.
//!
//! Rows and lists of events are numbered as they are first sent, and are afterwards only named. So a row that goes to
//! ten thousand subscriptions crosses once, is held once, and is encoded for clients once. The writer says when both
//! sides forget the oldest.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_engine::{Candidate, Event, Map, Operation, Relation};
use sv_model::{Cursor, DecodeError, Group, Row, Xid};
use tokio::time::Instant;

/// A storm reaches all its subscriptions within this time, unless the node is overloaded.
const MEMORY: Duration = Duration::from_secs(3);
/// Roughly what an item takes on the edge, besides its rows or events.
const ITEM_BYTES: usize = 256;
const OPERATIONS: [Operation; 3] = [Operation::Insert, Operation::Update, Operation::Delete];

pub(crate) type ListId = u64;
type CandidateId = u64;

/// What is new in one message.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Events {
    /// How many candidates and lists to forget beforehand.
    forget: (usize, usize),
    candidates: Vec<SentCandidate>,
    /// Each event is its candidate, operation, relation and weight.
    lists: Vec<Vec<(CandidateId, u8, u16, i32)>>,
}

#[derive(Serialize, Deserialize)]
enum SentCandidate {
    Changed(Cursor, Xid, Option<Row>, Option<Row>),
    Moved(Cursor, Xid, Row),
    Copy { of: CandidateId, group: Group, shares_encoding: bool },
}

/// Numbers allocations by their addresses. A `Weak` keeps an address from being used again.
struct Numbers<T: ?Sized> {
    by_address: Map<usize, u64>,
    oldest_first: VecDeque<(Weak<T>, Instant, usize)>,
    next: u64,
    bytes: usize,
}

impl<T: ?Sized> Default for Numbers<T> {
    fn default() -> Numbers<T> {
        Numbers { by_address: Map::default(), oldest_first: VecDeque::new(), next: 0, bytes: 0 }
    }
}

impl<T: ?Sized> Numbers<T> {
    fn get(&self, item: &Arc<T>) -> Option<u64> {
        self.by_address.get(&Arc::as_ptr(item).addr()).copied()
    }

    fn add(&mut self, item: &Arc<T>, bytes: usize, now: Instant) -> u64 {
        self.by_address.insert(Arc::as_ptr(item).addr(), self.next);
        self.oldest_first.push_back((Arc::downgrade(item), now, ITEM_BYTES + bytes));
        (self.next, self.bytes) = (self.next + 1, self.bytes + ITEM_BYTES + bytes);
        self.next - 1
    }

    /// Returns how many it has forgotten.
    fn trim(&mut self, limit_bytes: usize, now: Instant) -> usize {
        let count = self.oldest_first.len();
        while let Some((item, _, bytes)) =
            self.oldest_first.pop_front_if(|(_, added, _)| self.bytes > limit_bytes || now - *added > MEMORY)
        {
            self.by_address.remove(&item.as_ptr().addr());
            self.bytes -= bytes;
        }
        count - self.oldest_first.len()
    }
}

#[derive(Default)]
pub(crate) struct EventWriter {
    candidates: Numbers<Candidate>,
    lists: Numbers<[Event]>,
    unsent: Events,
    /// About how large that is when it is encoded.
    pub unsent_bytes: usize,
}

impl EventWriter {
    /// A list that shares nothing with any other message.
    pub fn alone(events: &Arc<[Event]>) -> Events {
        let mut writer = EventWriter::default();
        writer.add(events, Instant::now());
        writer.unsent
    }

    pub fn add(&mut self, events: &Arc<[Event]>, now: Instant) -> ListId {
        if let Some(known) = self.lists.get(events) {
            return known;
        }
        let sent = |it: &Event| {
            (self.add_candidate(&it.candidate, now), it.operation as u8, it.relation.0, it.weight)
        };
        let list = events.iter().map(sent).collect();
        self.unsent.lists.push(list);
        self.unsent_bytes += 8 * events.len();
        self.lists.add(events, size_of_val(&**events), now)
    }

    fn add_candidate(&mut self, candidate: &Arc<Candidate>, now: Instant) -> CandidateId {
        if let Some(known) = self.candidates.get(candidate) {
            return known;
        }
        let (Candidate { xid, before, after, .. }, at) = (&**candidate, candidate.cursor());
        let (sent, bytes) = match (candidate.original(), after) {
            (Some((original, shares_encoding)), _) => {
                let of = self.add_candidate(original, now);
                (SentCandidate::Copy { of, group: at.group, shares_encoding }, 0)
            }
            (None, Some(row)) if before == after => {
                (SentCandidate::Moved(at, *xid, row.clone()), row.encoded().len())
            }
            (None, _) => {
                let bytes = before.iter().chain(after).map(|row| row.encoded().len()).sum();
                (SentCandidate::Changed(at, *xid, before.clone(), after.clone()), bytes)
            }
        };
        self.unsent.candidates.push(sent);
        self.unsent_bytes += 32 + bytes;
        self.candidates.add(candidate, bytes, now)
    }

    /// Ends a message. What the two sides remember for later ones takes about twice `limit_bytes` at most.
    pub fn take(&mut self, limit_bytes: usize, now: Instant) -> Events {
        let forget = (self.candidates.trim(limit_bytes, now), self.lists.trim(limit_bytes, now));
        self.unsent_bytes = 0;
        std::mem::replace(&mut self.unsent, Events { forget, ..Events::default() })
    }
}

struct Numbered<T: ?Sized> {
    first: u64,
    items: VecDeque<Arc<T>>,
}

impl<T: ?Sized> Default for Numbered<T> {
    fn default() -> Numbered<T> {
        Numbered { first: 0, items: VecDeque::new() }
    }
}

impl<T: ?Sized> Numbered<T> {
    fn get(&self, number: u64) -> Result<&Arc<T>, DecodeError> {
        number
            .checked_sub(self.first)
            .and_then(|index| self.items.get(index as usize))
            .ok_or(DecodeError::Damaged)
    }

    fn forget(&mut self, count: usize) {
        self.first += self.items.drain(..count.min(self.items.len())).len() as u64;
    }
}

#[derive(Default)]
pub(crate) struct EventReader {
    candidates: Numbered<Candidate>,
    lists: Numbered<[Event]>,
}

impl EventReader {
    /// The inverse of [`EventWriter::alone`].
    pub fn alone(events: Events) -> Result<Arc<[Event]>, DecodeError> {
        let mut reader = EventReader::default();
        reader.add(events)?;
        reader.list(0)
    }

    pub fn add(&mut self, Events { forget, candidates, lists }: Events) -> Result<(), DecodeError> {
        self.candidates.forget(forget.0);
        self.lists.forget(forget.1);
        for sent in candidates {
            self.candidates.items.push_back(Arc::new(match sent {
                SentCandidate::Changed(at, xid, before, after) => Candidate::changed(at, xid, before, after),
                SentCandidate::Moved(at, xid, row) => Candidate::moved(at, xid, &row),
                SentCandidate::Copy { of, group, shares_encoding } => {
                    self.candidates.get(of)?.copy(group, shares_encoding)
                }
            }));
        }
        for list in lists {
            let event = |(candidate, operation, relation, weight)| {
                let operation = *OPERATIONS.get(usize::from(operation)).ok_or(DecodeError::Damaged)?;
                let candidate = self.candidates.get(candidate)?.clone();
                Ok(Event { operation, relation: Relation(relation), weight, candidate })
            };
            self.lists.items.push_back(list.into_iter().map(event).collect::<Result<_, DecodeError>>()?);
        }
        Ok(())
    }

    pub fn list(&self, list: ListId) -> Result<Arc<[Event]>, DecodeError> {
        self.lists.get(list).cloned()
    }
}
