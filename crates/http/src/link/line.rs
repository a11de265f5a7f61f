//! A worker's way to the side with the sockets.
//!
//! All of a link's conversations share one outbox, which is emptied a turn at a time. A turn has every small write, and
//! only so much of the large ones, so pages and catch-ups do not delay small changes. A conversation stops while its
//! credit is spent or it has a large write waiting. That bounds the outbox. A conversation that has stopped must
//! hold no turn that others wait for, which a channel ensures with [`Channel::during`](sv_serve::Channel::during).

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use sv_limits::{Account, Charge, Class};
use sv_serve::Bursts;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::messages::{CREDIT_BYTES, ConversationId, Down, Signal, Write};
use super::orders::Order;
use super::pace::{INTERVAL, Pace};
use super::probe::Probe;

/// A longer write is large.
const SMALL_BYTES: usize = 8 << 10;
/// A turn takes large writes until it has this much of them.
const TURN_BYTES: usize = 256 << 10;
/// It has at most this many small ones, so that an edge goes on hearing from the node while it writes them.
const TURN_WRITES: usize = 4096;
/// An idle outbox keeps room for at most this many.
const ROOMY_TURN: usize = 256;
/// An outbox is charged in steps of this size, so that few writes touch the account.
const CHARGE_STEP: usize = 256 << 10;

pub type Turn = Vec<(ConversationId, Down)>;

pub struct Outbox {
    queues: Mutex<Queues>,
    bursts: Arc<Bursts>,
    /// A small write gives this notice at the end of its burst.
    has_news: Arc<Notify>,
    has_large: Notify,
}

struct Queues {
    small: VecDeque<(ConversationId, Down)>,
    /// The large writes, and whatever follows one in its conversation.
    large: VecDeque<Large>,
    /// How many small messages have been taken.
    small_taken: usize,
    /// The weights of each queue.
    small_bytes: usize,
    large_bytes: usize,
    charge: Charge,
    pace: Pace,
    is_closed: bool,
}

struct Large {
    line: Line,
    down: Down,
    weight: usize,
    /// How many small messages came before it. Some may be of its conversation, so it waits for those, and for no later one.
    after: usize,
}

impl Queues {
    /// Credit bounds the queues, so nothing is refused here. The caches and new queries give way.
    fn record(&mut self) {
        self.charge.record((self.small_bytes + self.large_bytes) / CHARGE_STEP * CHARGE_STEP);
    }

    fn is_empty(&self) -> bool {
        self.small.is_empty() && self.large.is_empty()
    }

    /// A large write does not wait, since its conversation has stopped.
    fn pause_until(&self) -> Option<Instant> {
        self.pace.pause_until().filter(|_| self.large.is_empty() && self.small.len() < TURN_WRITES)
    }
}

impl Outbox {
    pub fn new(account: &Account, bursts: Arc<Bursts>) -> Arc<Outbox> {
        let (small, large, small_bytes, large_bytes, is_closed) = Default::default();
        let queues = Queues {
            small,
            large,
            small_taken: 0,
            small_bytes,
            large_bytes,
            charge: account.open(Class::Work),
            pace: Pace::new(INTERVAL),
            is_closed,
        };
        Arc::new(Outbox {
            queues: Mutex::new(queues),
            bursts,
            has_news: Arc::default(),
            has_large: Notify::new(),
        })
    }

    pub fn set_interval(&self, interval: Duration) {
        self.queues.lock().pace.interval = interval;
    }

    /// Returns when a turn is due. It is cancel-safe.
    pub async fn await_turn(&self) {
        // Small writes wake nobody during a pause.
        let pause_until = || self.queues.lock().pause_until();
        while let Some(end) = pause_until() {
            _ = timeout_at(end, self.has_large.notified()).await;
        }
        let is_due = |queues: &Queues| !queues.large.is_empty() || queues.small.len() >= TURN_WRITES;
        // The notice of a write that has been sent may still be there.
        self.has_news.notified().now_or_never();
        if !self.queues.lock().is_empty()
            && (is_due(&self.queues.lock()) || !self.bursts.notify_at_end(&self.has_news))
        {
            return;
        }
        loop {
            self.has_news.notified().await;
            if !self.queues.lock().is_empty() {
                return;
            }
        }
    }

    pub fn take_turn(&self) -> Turn {
        let queues = &mut *self.queues.lock();
        let all = queues.small.len();
        let mut turn: Turn = match all > TURN_WRITES {
            true => queues.small.drain(..TURN_WRITES).collect(),
            // The next turn is likely to be about as long.
            false => {
                std::mem::replace(&mut queues.small, VecDeque::with_capacity(all.min(ROOMY_TURN))).into()
            }
        };
        if !turn.is_empty() {
            queues.pace.count_message(turn.iter().map(|(id, _)| *id));
            queues.small_bytes = queues.small_bytes / all * queues.small.len();
        }
        queues.small_taken += turn.len();
        let (mut bytes, small_taken) = (0, queues.small_taken);
        while bytes < TURN_BYTES
            && let Some(Large { line: Line(line), down, weight, .. }) =
                queues.large.pop_front_if(|large| large.after <= small_taken)
        {
            (bytes, queues.large_bytes) = (bytes + length(&down), queues.large_bytes - weight);
            turn.push((line.id, down));
            line.waiting.fetch_sub(1, SeqCst);
            line.waker.wake();
        }
        queues.record();
        turn
    }

    /// Its lines refer to it, so it must be emptied by hand.
    pub fn close(&self) {
        let mut queues = self.queues.lock();
        let unsent = (std::mem::take(&mut queues.small), std::mem::take(&mut queues.large));
        (queues.small_bytes, queues.large_bytes, queues.is_closed) = (0, 0, true);
        queues.record();
        drop((queues, unsent));
    }
}

/// The memory that a message keeps. Bytes that it shares with a page or with other clients are not its own.
fn weight(down: &Down) -> usize {
    let is_own = matches!(down, Down::Write(write) if write.bytes.is_unique());
    size_of::<Large>() + if is_own { length(down) } else { 0 }
}

fn length(down: &Down) -> usize {
    if let Down::Write(write) = down { write.bytes.len() } else { 0 }
}

/// One conversation's part of an outbox.
#[derive(Clone)]
pub struct Line(Arc<LineState>);

struct LineState {
    id: ConversationId,
    outbox: Arc<Outbox>,
    credit: AtomicI64,
    /// How many of its messages are among the large writes.
    waiting: AtomicU32,
    waker: AtomicWaker,
    /// Its task looks for orders whenever it is woken, so they are beside the credit, which it reads then anyway.
    orders: Mutex<(VecDeque<Order>, Option<Waker>)>,
    probe: Probe,
}

impl Line {
    pub fn new(id: ConversationId, outbox: Arc<Outbox>) -> Line {
        let (credit, waiting, waker) = (i64::from(CREDIT_BYTES).into(), 0.into(), AtomicWaker::new());
        Line(Arc::new(LineState {
            id,
            outbox,
            credit,
            waiting,
            waker,
            orders: Mutex::default(),
            probe: Probe::default(),
        }))
    }

    pub fn signal(&self, signal: Signal) {
        self.push(Down::Signal(signal));
    }

    /// Takes a write of any length, and returns whether there is room for another.
    pub fn write_now(&self, write: Write) -> bool {
        self.0.credit.fetch_sub(write.bytes.len() as i64, SeqCst);
        self.push(Down::Write(write));
        self.has_room()
    }

    pub fn write(&self, write: Write) -> impl Future<Output = ()> {
        self.write_now(write);
        self.room()
    }

    pub fn room(&self) -> impl Future<Output = ()> {
        poll_fn(|context| {
            if self.has_room() {
                return Poll::Ready(());
            }
            self.0.waker.register(context.waker());
            if self.has_room() { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    pub fn give_credit(&self, bytes: u32) {
        if self.0.credit.fetch_add(bytes.into(), SeqCst) <= 0 {
            self.0.waker.wake();
        }
    }

    pub fn probe(&self) -> &Probe {
        &self.0.probe
    }

    /// Has its task polled, though it may have nothing to do.
    pub fn wake(&self) {
        self.0.orders.lock().1.iter().for_each(Waker::wake_by_ref);
    }

    pub(super) fn give_order(&self, order: Order) {
        self.0.probe.note_order(&order);
        let (orders, waker) = &mut *self.0.orders.lock();
        order.join(orders);
        waker.iter().for_each(Waker::wake_by_ref);
    }

    pub(super) fn poll_order(&self, context: &mut Context<'_>) -> Poll<Order> {
        let (orders, waker) = &mut *self.0.orders.lock();
        // It is kept even if there is an order, for `Line::wake`.
        waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        orders.pop_front().map(Poll::Ready).unwrap_or_else(|| {
            *orders = VecDeque::new();
            Poll::Pending
        })
    }

    pub fn has_room(&self) -> bool {
        self.0.credit.load(SeqCst) > 0 && self.0.waiting.load(SeqCst) == 0
    }

    fn push(&self, down: Down) {
        let LineState { id, outbox, waiting, .. } = &*self.0;
        let (weight, mut queues) = (weight(&down), outbox.queues.lock());
        let (was_empty, is_large) =
            (queues.is_empty(), length(&down) > SMALL_BYTES || waiting.load(SeqCst) > 0);
        if queues.is_closed {
            return;
        } else if is_large {
            waiting.fetch_add(1, SeqCst);
            let after = queues.small_taken + queues.small.len();
            queues.large.push_back(Large { line: self.clone(), down, weight, after });
            queues.large_bytes += weight;
            outbox.has_large.notify_one();
        } else {
            queues.small.push_back((*id, down));
            queues.small_bytes += weight;
        }
        queues.record();
        drop(queues);
        if is_large || was_empty && !outbox.bursts.notify_at_end(&outbox.has_news) {
            outbox.has_news.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_quiet_link_sends_at_once_and_a_busy_one_gathers_all_but_large_writes() {
        let (easy, loaded, fleet) = ((10, 12), (90, 12), (10, 144));
        for ((load, edges), gap_ms, bytes, turns) in [
            (easy, 3, 10, 100..=100),
            (easy, 1, 10, 45..=55),
            (easy, 1, 9000, 100..=100),
            (loaded, 1, 10, 15..=21),
            (fleet, 1, 10, 23..=29),
        ] {
            let (outbox, taken) =
                (Outbox::new(&Account::new(1 << 30), Arc::default()), Arc::<Mutex<Vec<usize>>>::default());
            outbox.set_interval(crate::link::pace::interval_of_node(load, edges));
            let (emptied, counted) = (outbox.clone(), taken.clone());
            tokio::spawn(async move {
                loop {
                    emptied.await_turn().await;
                    counted.lock().push(emptied.take_turn().len());
                }
            });
            for ids in Vec::from_iter(0..300).chunks(3) {
                for &id in ids {
                    Line::new(id, outbox.clone())
                        .write_now(Write { bytes: vec![0; bytes].into(), ..Write::default() });
                }
                tokio::time::sleep(Duration::from_millis(gap_ms)).await;
            }
            tokio::time::sleep(Duration::from_millis(7)).await;
            let taken = taken.lock();
            assert!(turns.contains(&taken.len()) && taken.iter().sum::<usize>() == 300, "{taken:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_bursts_small_writes_go_together_at_its_end_or_once_it_has_lasted_too_long() {
        let bursts = Arc::<Bursts>::default();
        tokio::spawn(bursts.clone().watch());
        for (bytes, ends, waited_ms) in [(10, true, 0), (10, false, 1), (SMALL_BYTES + 1, false, 0)] {
            let (outbox, burst) = (Outbox::new(&Account::new(1 << 30), bursts.clone()), bursts.begin());
            let (mut turn, began) = (std::pin::pin!(outbox.await_turn()), Instant::now());
            for (id, bytes) in [(0, 10), (1, 10), (2, bytes)] {
                assert!(turn.as_mut().now_or_never().is_none());
                Line::new(id, outbox.clone())
                    .write_now(Write { bytes: vec![0; bytes].into(), ..Write::default() });
            }
            let _lasting = (!ends).then_some(burst);
            turn.await;
            assert_eq!((began.elapsed().as_millis(), outbox.take_turn().len()), (waited_ms, 3));
        }
    }

    #[test]
    fn what_waits_for_a_stalled_edge_is_charged_unless_it_is_shared() {
        let account = Account::new(1 << 30);
        let (outbox, common) = (Outbox::new(&account, Arc::default()), bytes::Bytes::from(vec![0; 1 << 20]));
        let fill = || {
            for (id, bytes) in (0..1000).zip([4 << 10, 12 << 10].into_iter().cycle()) {
                let line = Line::new(id, outbox.clone());
                for bytes in [vec![0; bytes].into(), common.clone()] {
                    line.write_now(Write { bytes, ..Write::default() });
                }
            }
        };
        fill();
        assert_eq!(account.used(), 8 << 20);
        while !outbox.take_turn().is_empty() {}
        assert_eq!(account.used(), 0);
        fill();
        outbox.close();
        assert_eq!(account.used(), 0);
    }

    #[test]
    fn a_large_write_waits_only_for_the_small_ones_that_came_before_it() {
        let outbox = Outbox::new(&Account::new(1 << 30), Arc::default());
        let [busy, other] = [0, 1].map(|id| Line::new(id, outbox.clone()));
        let write =
            |line: &Line, bytes| line.write_now(Write { bytes: vec![0; bytes].into(), ..Write::default() });
        (0..TURN_WRITES).for_each(|_| _ = write(&busy, 0));
        for bytes in [1, SMALL_BYTES + 1] {
            write(&other, bytes);
        }
        let turn = || {
            (0..TURN_WRITES).for_each(|_| _ = write(&busy, 0));
            Vec::from_iter(outbox.take_turn().iter().filter(|(id, _)| *id == 1).map(|(_, down)| length(down)))
        };
        assert_eq!([turn(), turn()], [vec![], vec![1, SMALL_BYTES + 1]]);
    }

    #[test]
    fn a_small_write_overtakes_large_ones_except_those_of_its_own_conversation() {
        let outbox = Outbox::new(&Account::new(1 << 30), Arc::default());
        let lines = Vec::from_iter((0..101).map(|id| Line::new(id, outbox.clone())));
        let write = |id: usize, bytes| {
            lines[id].write_now(Write { bytes: vec![0; bytes].into(), ..Write::default() })
        };
        assert!((0..100).all(|id| !write(id, 32 << 10)) && !write(99, 10) && write(100, 10));
        let turns =
            Vec::from_iter(std::iter::repeat_with(|| outbox.take_turn()).take_while(|it| !it.is_empty()));
        assert!(turns.iter().all(|turn| turn.len() <= 9) && lines.iter().all(Line::has_room));
        let order = turns.iter().flatten().map(|(id, down)| (*id, length(down)));
        assert!(order.eq([(100, 10)].into_iter().chain((0..100).map(|id| (id, 32 << 10))).chain([(99, 10)])));
    }
}
