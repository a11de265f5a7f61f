//! Adds up what each query and each user costs this process, for as long as `sharedview top` asks.
//!
//! Code that works for somebody [enters](enter) a [`Subject`], which is charged the thread's CPU time and the reads of the store
//! until the code leaves it or enters another. While there is no [`Recording`], that costs one relaxed load and nothing is kept.
//! See `journal/top.md`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use sv_engine::Map;
use sv_query::Digest;
use tokio::time::Instant;

use crate::kept_shape::KeptShape;

const MOST_RECORDINGS: usize = 8;
/// A thread's list of queries or of users forgets its cheaper half when it is this long.
const MOST_ENTRIES: usize = 4096;

static RECORDINGS: AtomicUsize = AtomicUsize::new(0);
/// Threads take these in turn, so that workers seldom share a lock.
static SHELVES: [Shelf; 64] = [const { Shelf(Mutex::new(Vec::new())) }; 64];

thread_local! {
    static SHELF: &'static Shelf = {
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        &SHELVES[NEXT.fetch_add(1, Relaxed) % SHELVES.len()]
    };
    /// Whom the thread is working for, and its CPU time when it began to.
    static RUNNING: RefCell<Option<(Subject, Duration)>> = const { RefCell::new(None) };
    static NOTES: RefCell<Option<Vec<Note>>> = const { RefCell::new(None) };
}

/// It has a book for each recording.
#[repr(align(128))]
struct Shelf(Mutex<Vec<Book>>);

struct Book {
    recording: u64,
    began: Instant,
    totals: Totals,
}

#[derive(Default)]
pub(crate) struct Totals {
    pub queries: Map<Query, Cost>,
    pub users: Map<u32, Cost>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Cost {
    pub cpu_micros: u64,
    /// These count only the reads that the row cache has passed on.
    pub store_reads: u64,
    pub store_micros: u64,
    pub store_bytes: u64,
}

impl Cost {
    pub fn add(&mut self, other: Cost) {
        self.cpu_micros += other.cpu_micros;
        self.store_reads += other.store_reads;
        self.store_micros += other.store_micros;
        self.store_bytes += other.store_bytes;
    }

    /// What costs are ranked by.
    pub fn time(&self) -> u64 {
        self.cpu_micros + self.store_micros
    }
}

/// Adds up the costs that have the same key, and returns so many of the greatest, in order.
pub fn costliest<K: Ord>(costs: impl IntoIterator<Item = (K, Cost)>, most: usize) -> Vec<(K, Cost)> {
    let mut sums = std::collections::BTreeMap::<K, Cost>::new();
    costs.into_iter().for_each(|(key, cost)| sums.entry(key).or_default().add(cost));
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|(_, cost)| std::cmp::Reverse(cost.time()));
    sums.truncate(most);
    sums
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Query {
    Labelled(Arc<str>),
    /// The engine works for a plan at a time. Its label is looked for when the recording ends.
    Planned(Digest),
}

/// Whom work is for. What it leaves out is taken from the subject that the thread has entered already.
#[derive(Clone)]
pub struct Subject {
    /// The upper half of the user's keyed hash, or zero.
    pub(crate) user: u32,
    pub(crate) query: Option<Query>,
}

impl Subject {
    pub fn user(user: u32) -> Subject {
        Subject { user, query: None }
    }

    pub fn query(user: u32, shape: &KeptShape) -> Subject {
        Subject { user, query: Some(Query::Labelled(shape.label())) }
    }

    pub(crate) fn plan(user: u32, plan: Digest) -> Subject {
        Subject { user, query: Some(Query::Planned(plan)) }
    }
}

#[inline]
pub fn is_open() -> bool {
    RECORDINGS.load(Relaxed) > 0
}

/// The thread goes back to its former subject when this is dropped, so it must not be held across an `await`.
pub struct Entered(Option<Subject>);

#[inline]
#[must_use]
pub fn enter(subject: impl FnOnce() -> Option<Subject>) -> Option<Entered> {
    is_open().then(subject).flatten().map(Entered::new)
}

impl Entered {
    #[cold]
    fn new(Subject { user, query }: Subject) -> Entered {
        let outer = running().unwrap_or(Subject::user(0));
        let user = if user == 0 { outer.user } else { user };
        Entered(switch_to(Some(Subject { user, query: query.or(outer.query) })))
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        switch_to(self.0.take());
    }
}

/// [Enters](enter) the subject for each poll of the work.
pub fn charged<F: Future + Unpin>(
    subject: impl Fn() -> Option<Subject>,
    mut work: F,
) -> impl Future<Output = F::Output> {
    poll_fn(move |context| {
        let _entered = enter(&subject);
        work.poll_unpin(context)
    })
}

/// Has work that goes on in another task charged to the subject that the thread has now.
pub fn carried<F: Future + Unpin>(work: F) -> impl Future<Output = F::Output> {
    let subject = is_open().then(running).flatten();
    charged(move || subject.clone(), work)
}

/// Charges the thread's subject for a read of the store that has just ended.
pub(crate) fn charge_read(began: Instant, bytes: impl FnOnce() -> usize) {
    if let Some(subject) = is_open().then(running).flatten() {
        let (now, store_bytes) = (Instant::now(), bytes() as u64);
        write(&subject, |book| {
            let store_micros = (now - began.max(book.began)).as_micros() as u64;
            Cost { store_reads: 1, store_micros, store_bytes, ..Cost::default() }
        });
    }
}

fn running() -> Option<Subject> {
    RUNNING.with_borrow(|running| running.as_ref().map(|(subject, _)| subject.clone()))
}

/// Charges the former subject, and returns it.
fn switch_to(subject: Option<Subject>) -> Option<Subject> {
    let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (former, since) = RUNNING.replace(subject.map(|subject| (subject, now)))?;
    // Each reading is rounded, and not their difference, so that many short steps add up.
    let cpu_micros = now.as_micros().saturating_sub(since.as_micros()) as u64;
    write(&former, |_| Cost { cpu_micros, ..Cost::default() });
    Some(former)
}

fn write(Subject { user, query }: &Subject, cost: impl Fn(&Book) -> Cost) {
    for book in SHELF.with(|shelf| *shelf).0.lock().iter_mut() {
        let cost = cost(book);
        query.iter().for_each(|query| add(&mut book.totals.queries, query, cost));
        if *user != 0 {
            add(&mut book.totals.users, user, cost);
        }
    }
}

fn add<K: Clone + Eq + Hash>(list: &mut Map<K, Cost>, key: &K, cost: Cost) {
    if let Some(sum) = list.get_mut(key) {
        return sum.add(cost);
    }
    if list.len() >= MOST_ENTRIES {
        let mut times = Vec::from_iter(list.values().map(Cost::time));
        let median = *times.select_nth_unstable(MOST_ENTRIES / 2).1;
        list.retain(|_, cost| cost.time() > median);
    }
    list.insert(key.clone(), cost);
}

/// The ledger is kept for as long as one of these lives. Each has totals of its own.
pub struct Recording(u64);

impl Recording {
    /// It is `None` if there are too many.
    pub fn begin() -> Option<Recording> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        let (recording, began) = (Recording(NEXT.fetch_add(1, Relaxed)), Instant::now());
        if RECORDINGS.fetch_add(1, Relaxed) >= MOST_RECORDINGS {
            return None;
        }
        for Shelf(books) in &SHELVES {
            books.lock().push(Book { recording: recording.0, began, totals: Totals::default() });
        }
        Some(recording)
    }

    /// Those of each shelf.
    pub(crate) fn take_totals(&self) -> Vec<Totals> {
        let take = |Shelf(books): &Shelf| {
            let mut books = books.lock();
            let index = books.iter().position(|book| book.recording == self.0)?;
            Some(books.swap_remove(index).totals)
        };
        SHELVES.iter().filter_map(take).collect()
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        self.take_totals();
        RECORDINGS.fetch_sub(1, Relaxed);
    }
}

/// What a task says of itself when it is polled within [`taking_notes`].
pub enum Note {
    /// It has a place in the queue of arrivals.
    Queued,
    Query(KeptShape, Phase),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Opening,
    CatchingUp,
    /// It has all that its subscription has.
    Following,
    /// It is a long poll, which does not know whether it has.
    Polling,
}

#[inline]
pub fn note(write: impl FnOnce(&mut Vec<Note>)) {
    if is_open() {
        NOTES.with_borrow_mut(|notes| notes.as_mut().map(write));
    }
}

/// There are notes only while there is a [`Recording`].
pub fn taking_notes<T>(poll: impl FnOnce() -> T) -> (T, Vec<Note>) {
    NOTES.set(Some(Vec::new()));
    (poll(), NOTES.take().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_bounded_and_keeps_the_costliest_whenever_they_come() {
        let mut list = Map::default();
        for user in 0..10 * MOST_ENTRIES as u32 {
            let cpu_micros = if user % 10_000 == 7 { 1000 } else { u64::from(user % 5) };
            add(&mut list, &user, Cost { cpu_micros, ..Cost::default() });
            assert!(list.len() <= MOST_ENTRIES);
        }
        assert!(costliest(list, 5).iter().map(|it| it.0).eq([7, 10_007, 20_007, 30_007, 40_007]));
    }

    #[test]
    fn an_inner_subject_has_the_outer_ones_user_and_only_recordings_that_are_open_are_charged() {
        const USER: u32 = 0x70b;
        let read = || {
            let _user = enter(|| Some(Subject::user(USER)));
            let _query = enter(|| Some(Subject::plan(0, Digest::default())));
            charge_read(Instant::now(), || 10);
        };
        read();
        let earlier = Recording::begin().unwrap();
        read();
        let later = Recording::begin().unwrap();
        read();
        let bytes = [earlier, later].map(|recording| {
            let (totals, query) = (recording.take_totals(), Query::Planned(Digest::default()));
            let sum = |it: &Totals| Some((it.users.get(&USER)?.store_bytes, it.queries[&query].store_bytes));
            totals.iter().find_map(sum)
        });
        assert_eq!(bytes, [Some((20, 20)), Some((10, 10))]);
        assert!(!is_open() && running().is_none() && SHELVES.iter().all(|it| it.0.lock().is_empty()));
    }
}
