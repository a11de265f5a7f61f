//! The one queue for work that takes on clients, so that it cannot crowd out the changes of those who are here.
//!
//! A runtime runs its tasks in order, and has no priorities. So such work runs under a [`Ticket`], which lets it take a
//! *step* only while the round of the runtime's tasks has time left for it. An idle thread's rounds follow each other at
//! once, and it gives arrivals all its time. A busy one gives them a quarter, and less as its changes get late.
//!
//! The [needs](Need) share that time, and within each the work that has begun goes first. Whoever is dropped leaves the
//! queue, so a client that has gone costs nothing more. See `journal/one-queue.md`.

mod pace;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::future::poll_immediate;
use parking_lot::Mutex;
use sv_engine::TICK;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

use self::pace::Pace;
use crate::lag::{EASY_LAG, PROMISED_DELAY};
use crate::ledger::{self, Note};

/// Arrivals get this much of each thread's round, or one part in this many of a longer one. From [`EASY_LAG`] on they get
/// less, and at [`PROMISED_DELAY`] only one step in a round.
const SLICE: Duration = Duration::from_millis(1);
const SHARE: u32 = 4;
/// No step counts as shorter, which bounds a round where time stands still. None counts as longer, as in a pause.
const STEP_TIMES: [Duration; 2] = [Duration::from_micros(8), Duration::from_millis(100)];
/// So many queries of each need may be under way on a thread. That bounds what they have left to the engine and the store,
/// and is enough to keep a worker busy while a busy edge takes 50 ms to send them.
pub(crate) const PLACES: usize = 2048;
/// Work that lasts longer, as when a table is locked, gives up its places and no longer goes first.
const BRIEF: Duration = Duration::from_millis(250);
/// Once a client has waited this long, the newest go first, but for one in so many. In order, all would be late.
const PATIENCE: Duration = Duration::from_millis(100);
const OLDEST_EVERY: u64 = 8;
/// A client that resumes is owed its changes, and will not go on to another screen. After this long the oldest get half.
const OVERDUE: Duration = Duration::from_secs(1);

/// What a client is waiting for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    /// Its node has been lost, and it still shows rows that its user may no longer see.
    Revocation,
    /// Its node has been lost, and it lacks a change.
    Takeover,
    /// It has connected, with queries that it had before.
    Resume,
    /// The first rows of a query, or an answer to its handshake.
    Opening,
    /// Nothing, as far as is known, though its node has been lost.
    Nothing,
    /// Its node is stopping, or is late with a change. This need and the next can wait, and have a [pace].
    Relief,
    /// Nothing, since its node is serving it. It is moved, or stood by for, when there is time.
    Balance,
}

impl Need {
    /// While several needs have work, each gets time in inverse proportion to this.
    fn stride(self) -> u64 {
        match self {
            Need::Revocation | Need::Takeover | Need::Resume => 1,
            Need::Opening | Need::Relief => 3,
            Need::Nothing | Need::Balance => 16,
        }
    }

    /// How many places each query takes. A new one also holds memory for its page.
    fn places(self) -> usize {
        match self {
            Need::Revocation | Need::Takeover | Need::Resume | Need::Relief => 1,
            Need::Opening => 8,
            Need::Nothing | Need::Balance => 4,
        }
    }
}

/// Each need has a queue. This one more is for the steps of work that has lasted.
const LASTING: usize = Need::Balance as usize + 1;

#[derive(Clone)]
pub struct Arrivals(Arc<Inner>);

struct Inner {
    state: Mutex<State>,
    /// Wakes [`run_rounds`] while it waits for places.
    has_changed: Notify,
    expected: Arc<AtomicUsize>,
}

#[derive(Default)]
struct State {
    threads: u32,
    lag: Duration,
    queues: [Queue; LASTING + 1],
    next_number: u64,
    /// The virtual time by which the queues take turns.
    clock: u64,
    /// How many more nanoseconds of steps this round has. A long step leaves a debt.
    time_left: i64,
    /// The mean time of each need's recent steps, and the sum of all this round's.
    step_times: [Duration; LASTING],
    spent: Duration,
    has_rounds: bool,
    pace: Pace,
    /// How many pieces of work have begun since the last tick, and the recent mean of that.
    begun_in_tick: usize,
    begun_per_tick: f64,
}

#[derive(Default)]
struct Queue {
    /// Those who have yet to begin, and those who want another step. They are numbered as they come.
    waiting: BTreeMap<u64, Waiter>,
    begun: BTreeMap<u64, Waiter>,
    /// When each that has places began, and how many it has.
    under_way: BTreeMap<u64, (Instant, usize)>,
    places: usize,
    places_taken: usize,
    /// How many more places it may give out in this tick, if that is limited.
    allowance: Option<usize>,
    due: u64,
    served: u64,
}

struct Waiter {
    since: Instant,
    need: Need,
    steps: usize,
    waker: Waker,
}

impl Arrivals {
    /// For a runtime with so many threads.
    pub fn new(threads: usize) -> Arrivals {
        Arrivals::with_places(threads, PLACES)
    }

    pub(crate) fn with_places(threads: usize, places: usize) -> Arrivals {
        let mut state =
            State { threads: threads as u32, step_times: [STEP_TIMES[0]; LASTING], ..State::default() };
        state.queues.iter_mut().for_each(|queue| queue.places = places);
        state.pace = Pace::new(places);
        let inner = Inner { state: Mutex::new(state), has_changed: Notify::new(), expected: Arc::default() };
        Arrivals(Arc::new(inner))
    }

    /// A ticket for work on so many queries, which joins the queue when it is first polled.
    pub fn queue(&self, need: Need, queries: usize) -> Ticket {
        let (arrivals, steps) = (self.clone(), queries.max(1));
        Ticket { arrivals, need, steps, places: None, waiting: None, is_paid: false, began: None }
    }

    /// Returns once the work may begin. It is cancel-safe.
    pub async fn enter(&self, need: Need, queries: usize) -> Ticket {
        let mut ticket = self.queue(need, queries);
        ticket.await_step().await;
        ticket
    }

    /// For queries that may come all at once. Their users are placed before that, and the workers must have room then.
    pub fn expect(&self, queries: usize) -> Expected {
        self.0.expected.fetch_add(queries, Relaxed);
        Expected(self.0.expected.clone(), queries)
    }

    pub(crate) fn expected(&self) -> usize {
        self.0.expected.load(Relaxed)
    }

    /// Call it at each tick, with how late the thread's changes are for want of time.
    pub(crate) fn tick(&self, lag: Duration) {
        let state = &mut *self.0.state.lock();
        state.lag = lag;
        state.begun_per_tick +=
            (std::mem::take(&mut state.begun_in_tick) as f64 - state.begun_per_tick) / 10.0;
    }

    /// Call it at each tick too, with whether the worker or the stores are late for any reason.
    pub(crate) fn set_pace(&self, is_late: bool) {
        let is_late = is_late || self.backlog() > EASY_LAG;
        let State { pace, queues, .. } = &mut *self.0.state.lock();
        pace.tick(is_late, &mut queues[Need::Relief as usize..LASTING]);
    }

    pub(crate) fn takes_moves(&self) -> bool {
        self.0.state.lock().pace.is_open()
    }

    /// How long it would take to begin on all who are waiting, at the recent pace. That is no longer than the oldest has waited.
    /// It falls as soon as an overload ends, while the oldest's wait goes on growing.
    pub(crate) fn backlog(&self) -> Duration {
        let state = self.0.state.lock();
        let lines = || state.queues[..Need::Nothing as usize].iter().map(|queue| &queue.waiting);
        let oldest =
            lines().filter_map(|line| line.values().next()).map(|waiter| waiter.since.elapsed()).max();
        let ticks = lines().map(BTreeMap::len).sum::<usize>() as f64 / state.begun_per_tick.max(0.01);
        oldest.unwrap_or_default().min(TICK.mul_f64(ticks))
    }
}

/// So many queries count towards their worker's load until this is dropped.
pub struct Expected(Arc<AtomicUsize>, usize);

impl Drop for Expected {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

/// The right to go on with one piece of work. Drop it when that is done, since others may be waiting for its places.
pub struct Ticket {
    arrivals: Arrivals,
    need: Need,
    /// How many steps its next poll counts as. The first counts as one for each query.
    steps: usize,
    /// The number under which it has places in its need's queue, or will have.
    places: Option<u64>,
    /// Its queue and its number there. It has been given its step once it is no longer in that queue.
    waiting: Option<(usize, u64)>,
    /// Whether it has been given those.
    is_paid: bool,
    began: Option<Instant>,
}

impl Ticket {
    /// Polls the work only when the round has time for it. It is cancel-safe if the work is.
    pub async fn run<F: Future>(&mut self, work: F) -> F::Output {
        let mut work = pin!(work);
        poll_fn(|context| self.poll(context, |context| work.as_mut().poll(context))).await
    }

    pub fn poll<T>(
        &mut self,
        context: &mut Context<'_>,
        work: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        ready!(self.poll_step(context));
        let (began, poll) = (Instant::now(), work(context));
        self.arrivals.0.state.lock().charge(self.need, began.elapsed(), self.steps);
        (self.is_paid, self.steps) = (false, 1);
        poll
    }

    /// Returns once the work may be polled. It is cancel-safe.
    pub async fn await_step(&mut self) {
        poll_fn(|context| self.poll_step(context)).await
    }

    /// Keeps its places, for work that can begin only later. That must then wait for a round that has time for it.
    pub fn postpone(&mut self) {
        let state = &mut *self.arrivals.0.state.lock();
        let unused = if std::mem::take(&mut self.is_paid) { state.cost(self.need, self.steps) } else { 0 };
        let due = &mut state.queues[self.need as usize].due;
        *due = due.saturating_sub(self.need.stride() * unused);
    }

    /// Gives up the ticket after one step. It is for work whose later steps are cheap, and whose pace a stranger may set.
    pub async fn begin<F: Future + Unpin>(mut self, mut work: F) -> F::Output {
        let first = self.run(poll_immediate(&mut work)).await;
        drop(self);
        match first {
            Some(output) => output,
            None => work.await,
        }
    }

    /// The same for work that never waits, with a ticket from [`Arrivals::enter`].
    pub fn finish<T>(self, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        self.arrivals.0.state.lock().charge(self.need, began.elapsed(), self.steps);
        outcome
    }

    fn poll_step(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.is_paid {
            return Poll::Ready(());
        }
        let (inner, now, has_begun) = (&self.arrivals.0, Instant::now(), self.began.is_some());
        let mut state = inner.state.lock();
        if let Some((index, number)) = self.waiting {
            if let Some(waiter) = state.queues[index].line(has_begun).get_mut(&number) {
                waiter.waker.clone_from(context.waker());
                ledger::note(|notes| notes.push(Note::Queued));
                return Poll::Pending;
            }
        } else {
            let is_lasting = self.began.is_some_and(|began| now - began > BRIEF);
            let (index, number) = (if is_lasting { LASTING } else { self.need as usize }, state.next_number);
            state.next_number += 1;
            self.places.get_or_insert(number);
            let queue = &state.queues[index];
            let is_first =
                queue.begun.is_empty() && (has_begun || queue.waiting.is_empty() && queue.has_places());
            if state.time_left <= 0 || !is_first {
                let waiter =
                    Waiter { since: now, need: self.need, steps: self.steps, waker: context.waker().clone() };
                state.queues[index].line(has_begun).insert(number, waiter);
                self.waiting = Some((index, number));
                let had_rounds = std::mem::replace(&mut state.has_rounds, true);
                drop(state);
                match had_rounds {
                    true => inner.has_changed.notify_one(),
                    false => drop(tokio::spawn(run_rounds(inner.clone()))),
                }
                return Poll::Pending;
            }
            state.give_steps(self.need, self.steps, (!has_begun).then_some((number, now)));
        }
        (self.waiting, self.is_paid, self.began) = (None, true, self.began.or(Some(now)));
        Poll::Ready(())
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (mut state, has_begun) = (self.arrivals.0.state.lock(), self.began.is_some());
        let waiter =
            self.waiting.and_then(|(index, number)| state.queues[index].line(has_begun).remove(&number));
        let queue = &mut state.queues[self.need as usize];
        queue.places_taken -= self.places.and_then(|it| queue.under_way.remove(&it)).map_or(0, |it| it.1);
        let is_awaited = !queue.waiting.is_empty();
        drop(state);
        if waiter.is_some() && !has_begun {
            metrics::counter!("sharedview_queue_departures_total").increment(1);
        }
        if is_awaited {
            self.arrivals.0.has_changed.notify_one();
        }
    }
}

/// Begins a round whenever all the other tasks have had their turn, for as long as anybody waits.
async fn run_rounds(inner: Arc<Inner>) {
    let mut began = Instant::now();
    loop {
        let woken = {
            let mut state = inner.state.lock();
            if state.queues.iter().all(|queue| queue.waiting.is_empty() && queue.begun.is_empty()) {
                return state.has_rounds = false;
            }
            let woken = state.next_round(began.elapsed());
            (!woken.is_empty() || state.time_left <= 0).then_some(woken)
        };
        if let Some(woken) = woken {
            began = Instant::now();
            woken.into_iter().for_each(Waker::wake);
            yield_now().await;
        } else {
            _ = timeout(BRIEF / 8, inner.has_changed.notified()).await;
            began = Instant::now();
        }
    }
}

impl State {
    fn charge(&mut self, need: Need, time: Duration, steps: usize) {
        let [least, most] = STEP_TIMES;
        self.spent += time;
        let mean = &mut self.step_times[need as usize];
        *mean = (15 * *mean + (time.min(most) / steps as u32).max(least)) / 16;
    }

    /// The nanoseconds that the steps are likely to take.
    fn cost(&self, need: Need, steps: usize) -> u64 {
        self.step_times[need as usize].as_nanos() as u64 * steps as u64
    }

    /// `time` is how long the last round took. Returns those who have been given steps.
    fn next_round(&mut self, time: Duration) -> Vec<Waker> {
        let of_others =
            (self.threads * time.min(STEP_TIMES[1])).saturating_sub(std::mem::take(&mut self.spent));
        let slack = PROMISED_DELAY.saturating_sub(self.lag).div_duration_f64(PROMISED_DELAY - EASY_LAG);
        let budget = (self.threads * SLICE).max(of_others / (SHARE - 1)).mul_f64(slack.min(1.0));
        self.time_left =
            self.time_left.min(0) + self.step_times.into_iter().fold(budget, Duration::max).as_nanos() as i64;
        let now = Instant::now();
        let full = self.queues[..Need::Relief as usize].iter_mut().filter(|queue| !queue.has_places());
        full.for_each(|queue| queue.take_back_places(now, BRIEF + self.lag));
        let mut woken = Vec::new();
        while self.time_left > 0
            && let Some(index) = self.next_queue()
        {
            let queue = &mut self.queues[index];
            let (waiter, number) = match queue.begun.pop_first() {
                Some((_, waiter)) => (waiter, None),
                None => {
                    let (number, waiter) = queue.take_next(now);
                    (waiter, Some((number, now)))
                }
            };
            self.clock = self.clock.max(queue.due);
            self.queues[index].due = self.clock + waiter.need.stride() * self.cost(waiter.need, waiter.steps);
            self.give_steps(waiter.need, waiter.steps, number);
            woken.push(waiter.waker);
        }
        woken
    }

    fn next_queue(&self) -> Option<usize> {
        // Even a small share of a takeover's time would keep those who lack a change waiting for that much longer.
        let has_takeovers = !self.queues[Need::Takeover as usize].waiting.is_empty();
        let can_go = |&(index, it): &(usize, &Queue)| {
            let must_wait = has_takeovers && index == Need::Nothing as usize;
            !it.begun.is_empty() || !it.waiting.is_empty() && it.has_places() && !must_wait
        };
        self.queues.iter().enumerate().filter(can_go).min_by_key(|(_, it)| it.due).map(|(index, _)| index)
    }

    /// Work that begins with these steps has a number, and takes its places.
    fn give_steps(&mut self, need: Need, steps: usize, beginning: Option<(u64, Instant)>) {
        self.time_left -= self.cost(need, steps) as i64;
        if let Some((number, now)) = beginning {
            let (queue, places) = (&mut self.queues[need as usize], steps * need.places());
            queue.under_way.insert(number, (now, places));
            queue.places_taken += places;
            queue.allowance = queue.allowance.map(|it| it.saturating_sub(places));
            self.begun_in_tick += 1;
        }
    }
}

impl Queue {
    fn line(&mut self, has_begun: bool) -> &mut BTreeMap<u64, Waiter> {
        if has_begun { &mut self.begun } else { &mut self.waiting }
    }

    fn has_places(&self) -> bool {
        self.places_taken < self.places && self.allowance != Some(0)
    }

    fn take_back_places(&mut self, now: Instant, age: Duration) {
        let lasting = self.under_way.extract_if(.., |_, (began, _)| now - *began > age);
        self.places_taken -= lasting.map(|(_, (_, places))| places).sum::<usize>();
    }

    /// A takeover's clients are all connected and will all be served, so the one whose change is oldest goes first.
    fn take_next(&mut self, now: Instant) -> (u64, Waiter) {
        self.served += 1;
        let oldest = self.waiting.values().next().expect("somebody is waiting");
        let is_in_order =
            !matches!(oldest.need, Need::Resume | Need::Opening) || now - oldest.since < PATIENCE;
        let is_overdue = oldest.need == Need::Resume && now - oldest.since > OVERDUE;
        let takes_oldest =
            is_in_order || self.served.is_multiple_of(if is_overdue { 2 } else { OLDEST_EVERY });
        let next = if takes_oldest { self.waiting.pop_first() } else { self.waiting.pop_last() };
        next.expect("somebody is waiting")
    }
}

#[cfg(test)]
mod tests;
