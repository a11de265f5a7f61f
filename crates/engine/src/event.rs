//! What a subscription's stream is made of.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use sv_model::{ArrangementId, Cursor, EvalError, Group, Key, Position, Row, SortKey, Xid, planted};
use sv_query::RowMemo;

use crate::encodings::{Encoding, Encodings};
use crate::progress::{Order, Progress};

/// What a candidate's and its rows' allocations take, besides their contents.
const ALLOCATION_BYTES: usize = 64;
/// What a message takes, besides the text of its row.
const MESSAGE_BYTES: usize = 192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Insert,
    Update,
    Delete,
}

/// One of the sets of rows that a subscription's result is made of, numbered within its plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Relation(pub u16);

impl Relation {
    /// The rows of the table that the query names. The others are its [relations](sv_query::Plan::relations).
    pub const OUTER: Relation = Relation(0);
    /// An aggregate's result. Each row is a [difference](sv_query::Difference), which stands for any number of changed rows.
    pub const TOTALS: Relation = Relation(u16::MAX);
}

/// An insert sends the candidate's `after`, a delete sends its `before`, and an update is made from both.
#[derive(Clone, Debug)]
pub struct Event {
    pub operation: Operation,
    pub relation: Relation,
    /// What it adds to the number of times that the row is in its relation. A client has the row while that is positive.
    pub weight: i32,
    pub candidate: Arc<Candidate>,
}

/// Every delivery has a list of events, so all else must fit beside the pointer.
const _: () = assert!(size_of::<Event>() <= 16);

impl Event {
    /// An event for the outer relation, which has a row once or not at all.
    pub fn of_row(operation: Operation, candidate: &Arc<Candidate>) -> Event {
        let weight = match operation {
            Operation::Insert => 1,
            Operation::Update => 0,
            Operation::Delete => -1,
        };
        Event { operation, relation: Relation::OUTER, weight, candidate: candidate.clone() }
    }

    pub(crate) fn gap(position: Position, xid: Xid) -> Event {
        let group = Group { arrangement: ArrangementId(0), key: Key::default() };
        let at = Cursor { position, group, primary_key: Key::default() };
        Event::of_row(Operation::Update, &Candidate::changed(at, xid, None, None).into())
    }

    /// Whether it says only that a transaction may have done anything to a scope's rows. It is that transaction's one event.
    pub fn is_gap(&self) -> bool {
        self.candidate.before.is_none() && self.candidate.after.is_none()
    }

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
    pub(crate) fn share(
        events: impl AsRef<[Event]> + Into<Arc<[Event]>>,
        previous: &mut Arc<[Event]>,
    ) -> Arc<[Event]> {
        if events.as_ref().is_empty() {
            return Arc::default();
        } else if !Event::are_same(events.as_ref(), previous) {
            *previous = events.into();
        }
        previous.clone()
    }

    /// Sorts events into the order of the stream, and keeps each once.
    pub fn put_in_order(events: &mut Vec<Event>) {
        events.sort_by(|a, b| a.candidate.order().cmp(&b.candidate.order()));
        events.dedup_by(|a, b| a.candidate.order() == b.candidate.order());
    }

    pub(crate) fn are_same(ours: &[Event], theirs: &[Event]) -> bool {
        let is_same = |(a, b): (&Event, &Event)| {
            Arc::ptr_eq(&a.candidate, &b.candidate)
                && (a.operation, a.relation, a.weight) == (b.operation, b.relation, b.weight)
        };
        std::ptr::eq(ours, theirs) || ours.len() == theirs.len() && ours.iter().zip(theirs).all(is_same)
    }

    /// The memory that keeping the event adds. Only the first event to be asked pays for anything that is shared.
    pub fn charge(&self) -> usize {
        let is_first =
            |charged: &AtomicBool| !charged.load(Ordering::Relaxed) && !charged.swap(true, Ordering::Relaxed);
        let unpaid = self.candidate.with_originals().take_while(|it| is_first(&it.is_charged));
        let encoder = Some(self.candidate.encoder()).filter(|it| is_first(&it.is_encoding_charged));
        let memos = self.candidate.spread.iter().flat_map(|it| &it.memos);
        size_of::<Event>()
            + unpaid.map(Candidate::own_bytes).sum::<usize>()
            + encoder.map_or(0, |it| MESSAGE_BYTES + it.row_bytes())
            + memos.map(RowMemo::take_new_bytes).sum::<usize>()
    }

    /// A protocol encodes the event once for all the clients of its plan's [format](sv_query::Plan::format), and keeps
    /// the result here. That must leave out the relation and the weight, which those clients need not have in common.
    #[inline]
    pub fn encoded(&self, encoding: Encoding) -> &OnceLock<Box<[u8]>> {
        self.candidate.encoder().encoded.place(encoding, self.operation as u8)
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
}

impl Spread {
    pub fn new(groups: [Box<[Group]>; 2], candidates: usize) -> Spread {
        Spread { groups, memos: Default::default(), candidates }
    }
}

/// A row that a transaction changed or may have moved. All the subscriptions of a plan share it, and other plans may.
#[derive(Debug)]
pub struct Candidate {
    pub position: Position,
    pub xid: Xid,
    /// For a row that was only moved, the two are the same.
    pub before: Option<Row>,
    pub after: Option<Row>,
    encoded: Encodings,
    /// A row that is in several groups of the plan's access paths has a candidate for each.
    pub group: Group,
    pub primary_key: Key,
    pub(crate) is_moved: bool,
    pub(crate) spread: Option<Arc<Spread>>,
    /// An earlier candidate for the same change, whose rows this one shares.
    original: Option<Arc<Candidate>>,
    shares_encoding: bool,
    /// How many of live delivery's lists have it, and how many candidates in those have it as their original.
    holders: AtomicU32,
    is_charged: AtomicBool,
    is_encoding_charged: AtomicBool,
    sort_keys: OnceLock<Box<[Option<SortKey>; 2]>>,
}

impl Candidate {
    /// A row that the transaction at the cursor's position wrote.
    pub fn changed(at: Cursor, xid: Xid, before: Option<Row>, after: Option<Row>) -> Candidate {
        let Cursor { position, group, primary_key } = at;
        let (encoded, holders, is_charged, is_encoding_charged, sort_keys) = Default::default();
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
            original: None,
            shares_encoding: false,
            holders,
            is_charged,
            is_encoding_charged,
            sort_keys,
        }
    }

    /// A row that the transaction did not write, though it may have moved it by changing a subquery's result.
    pub fn moved(at: Cursor, xid: Xid, row: &Row) -> Candidate {
        Candidate { is_moved: true, ..Candidate::changed(at, xid, Some(row.clone()), Some(row.clone())) }
    }

    /// The same change under another group, or for another plan. It `shares_encoding` if the formats are the same.
    pub fn copy(self: &Arc<Candidate>, group: Group, shares_encoding: bool) -> Candidate {
        let at = Cursor { position: self.position, group, primary_key: self.primary_key.clone() };
        let copy = Candidate::changed(at, self.xid, self.before.clone(), self.after.clone());
        Candidate { original: Some(self.clone()), shares_encoding, ..copy }
    }

    /// What it is a [copy](Candidate::copy) of, and whether it shares that one's encoding.
    pub fn original(&self) -> Option<(&Arc<Candidate>, bool)> {
        Some((self.original.as_ref()?, self.shares_encoding))
    }

    fn with_originals(&self) -> impl Iterator<Item = &Candidate> {
        std::iter::successors(Some(self), |it| it.original.as_deref())
    }

    /// The candidate that keeps this one's messages.
    fn encoder(&self) -> &Candidate {
        self.with_originals().find(|it| !it.shares_encoding).expect("the first shares nothing")
    }

    pub(crate) fn with_spread(self, spread: Option<Arc<Spread>>) -> Candidate {
        Candidate { spread, ..self }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = &Row> {
        let skips_old = self.is_moved || planted!("old-routing-key-ignored") && self.after.is_some();
        self.before.iter().filter(move |_| !skips_old).chain(&self.after)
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

    pub fn cursor(&self) -> Cursor {
        Cursor { position: self.position, group: self.group.clone(), primary_key: self.primary_key.clone() }
    }

    pub fn row_bytes(&self) -> usize {
        self.after.as_ref().or(self.before.as_ref()).map_or(0, |row| row.encoded().len())
    }

    /// Roughly its memory once it has been encoded, if no other plan shares it. Of a spread's rows it has a share.
    pub(crate) fn bytes(&self) -> usize {
        // Two rows, and an encoding that is larger than either.
        let contents = 3 * self.row_bytes();
        let share = |spread: &Arc<Spread>| contents / spread.candidates + 2 * size_of::<Group>();
        size_of::<Candidate>() + MESSAGE_BYTES + self.spread.as_ref().map_or(contents, share)
    }

    /// Its memory, apart from its messages and from what it shares with its original.
    fn own_bytes(&self) -> usize {
        let rows = self.rows().filter(|_| self.original.is_none()).map(|row| row.encoded().len());
        let in_spread = self.spread.as_ref().map_or(0, |_| 2 * size_of::<Group>());
        size_of::<Candidate>() + ALLOCATION_BYTES + in_spread + rows.sum::<usize>()
    }

    /// What it takes of the buffer while live delivery has it. Its rows count as in [`Candidate::bytes`], which leaves
    /// room for their messages and sort keys.
    fn held_bytes(&self) -> usize {
        let spare = if self.original.is_none() { 3 * self.row_bytes() } else { 0 };
        self.own_bytes() + spare.saturating_sub(self.rows().map(|row| row.encoded().len()).sum())
    }

    /// Counts one more holder, and returns the memory that nobody was holding.
    pub(crate) fn hold(&self) -> usize {
        let unheld = self.with_originals().take_while(|it| it.holders.fetch_add(1, Ordering::Relaxed) == 0);
        unheld.map(Candidate::held_bytes).sum()
    }

    /// Counts one holder less, and returns the memory that nobody holds any more.
    pub(crate) fn release(&self) -> usize {
        let unheld = self.with_originals().take_while(|it| it.holders.fetch_sub(1, Ordering::Relaxed) == 1);
        unheld.map(Candidate::held_bytes).sum()
    }
}
