//! What a subscription's stream is made of.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use sv_model::{Cursor, EvalError, Group, Key, Position, Row, SortKey, Xid};
use sv_query::RowMemo;

use crate::progress::{Order, Progress};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Insert,
    Update,
    Delete,
}

/// An insert sends the candidate's `after`, a delete sends its `before`, and an update is made from both.
#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub candidate: Arc<Candidate>,
}

impl Event {
    /// Whether a client that has come so far has been given the event.
    pub fn is_within(&self, progress: &Progress) -> bool {
        progress.includes(self.candidate.order())
    }

    /// How far a client has come when it has the event, if the transaction has more.
    pub fn progress(&self) -> Progress {
        Progress::Within(Box::new(self.candidate.cursor()))
    }

    /// A storm gives thousands of subscriptions the same events one after another, so a list that equals the `previous`
    /// one is shared with it.
    pub(crate) fn share(events: Vec<Event>, previous: &mut Arc<[Event]>) -> Arc<[Event]> {
        if events.is_empty() {
            return Arc::default();
        } else if !Event::are_same(&events, previous) {
            *previous = events.into();
        }
        previous.clone()
    }

    /// Sorts events into the order of the stream, and keeps each once.
    pub(crate) fn put_in_order(events: &mut Vec<Event>) {
        events.sort_by(|a, b| a.candidate.order().cmp(&b.candidate.order()));
        events.dedup_by(|a, b| a.candidate.order() == b.candidate.order());
    }

    pub(crate) fn are_same(ours: &[Event], theirs: &[Event]) -> bool {
        let is_same =
            |(a, b): (&Event, &Event)| a.operation == b.operation && Arc::ptr_eq(&a.candidate, &b.candidate);
        ours.len() == theirs.len() && ours.iter().zip(theirs).all(is_same)
    }

    /// The memory that keeping the event adds. Only the first event to be asked pays for the shared candidate.
    pub fn charge(&self) -> usize {
        let once = |charged: &AtomicBool, bytes| {
            if charged.load(Ordering::Relaxed) || charged.swap(true, Ordering::Relaxed) { 0 } else { bytes }
        };
        let candidate = &*self.candidate;
        let of_spread =
            candidate.spread.as_ref().map_or(0, |it| once(&it.is_charged, candidate.contents_bytes()));
        let memos = candidate.spread.iter().flat_map(|it| &it.memos);
        let of_memos: usize = memos.map(RowMemo::take_new_bytes).sum();
        size_of::<Event>() + once(&candidate.is_charged, candidate.bytes()) + of_spread + of_memos
    }

    /// The protocol encodes the event once for all its clients, and keeps the result here.
    pub fn encoded(&self) -> &OnceLock<Box<[u8]>> {
        let Candidate { spread, encoded, .. } = &*self.candidate;
        &spread.as_ref().map_or(encoded, |spread| &spread.encoded)[self.operation as usize]
    }
}

/// What the candidates of one change have in common if they are many, as when a row lists a team's members and each
/// member has a subscription. Without it, each member would cost as much as the whole row.
#[derive(Debug)]
pub(crate) struct Spread {
    /// The groups of the old row and of the new one, in order. Of an array's, it has only those that some
    /// subscription's constants name.
    pub groups: [Box<[Group]>; 2],
    /// What the subscriptions' filters have worked out from each of the two.
    pub memos: [RowMemo; 2],
    candidates: usize,
    encoded: [OnceLock<Box<[u8]>>; 3],
    is_charged: AtomicBool,
}

impl Spread {
    pub fn new(groups: [Box<[Group]>; 2], candidates: usize) -> Spread {
        let (memos, encoded, is_charged) = Default::default();
        Spread { groups, memos, candidates, encoded, is_charged }
    }
}

/// A row that a transaction changed or may have moved. All the subscriptions of a plan share it.
#[derive(Debug)]
pub struct Candidate {
    pub position: Position,
    pub xid: Xid,
    /// For a row that was only moved, the two are the same.
    pub before: Option<Row>,
    pub after: Option<Row>,
    /// By `Operation as usize`.
    encoded: [OnceLock<Box<[u8]>>; 3],
    /// A row that is in several groups of the plan's access paths has a candidate for each.
    pub(crate) group: Group,
    pub(crate) primary_key: Key,
    pub(crate) is_moved: bool,
    pub(crate) spread: Option<Arc<Spread>>,
    is_charged: AtomicBool,
    sort_keys: OnceLock<Box<[Option<SortKey>; 2]>>,
}

impl Candidate {
    /// A row that the transaction at the cursor's position wrote.
    pub(crate) fn changed(at: Cursor, xid: Xid, before: Option<Row>, after: Option<Row>) -> Candidate {
        let (Cursor { position, group, primary_key }, (encoded, is_charged, sort_keys)) =
            (at, Default::default());
        Candidate {
            position,
            xid,
            before,
            after,
            encoded,
            group,
            primary_key,
            is_moved: false,
            spread: None,
            is_charged,
            sort_keys,
        }
    }

    /// A row that the transaction did not write, though it may have moved it by changing a subquery's result.
    pub(crate) fn moved(at: Cursor, xid: Xid, row: &Row) -> Candidate {
        Candidate { is_moved: true, ..Candidate::changed(at, xid, Some(row.clone()), Some(row.clone())) }
    }

    pub(crate) fn with_spread(self, spread: Option<Arc<Spread>>) -> Candidate {
        Candidate { spread, ..self }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = &Row> {
        self.before.iter().filter(|_| !self.is_moved).chain(&self.after)
    }

    /// The keys of `before` and `after` in the order of the plan, which must be a window's.
    pub(crate) fn sort_keys(&self, order: &sv_model::Order) -> Result<&[Option<SortKey>; 2], EvalError> {
        if let Some(keys) = self.sort_keys.get() {
            return Ok(keys);
        }
        let [before, after] =
            [&self.before, &self.after].map(|row| row.as_ref().map(|row| order.key(row)).transpose());
        let keys = Box::new([before?, after?]);
        Ok(self.sort_keys.get_or_init(|| keys))
    }

    pub(crate) fn order(&self) -> Order<'_> {
        (self.position, &self.group, &self.primary_key)
    }

    pub(crate) fn cursor(&self) -> Cursor {
        Cursor { position: self.position, group: self.group.clone(), primary_key: self.primary_key.clone() }
    }

    pub fn row_bytes(&self) -> usize {
        self.after.as_ref().or(self.before.as_ref()).map_or(0, |row| row.encoded().len())
    }

    /// Two rows, and an encoding that is larger than either.
    fn contents_bytes(&self) -> usize {
        3 * self.row_bytes()
    }

    /// Roughly its memory, or its share of what it has in common with others.
    pub(crate) fn bytes(&self) -> usize {
        let share = |spread: &Arc<Spread>| self.contents_bytes() / spread.candidates + 2 * size_of::<Group>();
        size_of::<Candidate>() + 192 + self.spread.as_ref().map_or(self.contents_bytes(), share)
    }
}
