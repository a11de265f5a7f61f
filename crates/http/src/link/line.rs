//! A worker's way to the side with the sockets.
//!
//! All of a link's conversations share one outbox, which is emptied a turn at a time. A turn has every small write, and
//! only so much of the large ones, so pages and catch-ups do not delay small changes. A conversation stops while its
//! credit is spent or it has a large write waiting. That bounds the outbox, and a blocked client costs its worker nothing.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU32};
use std::task::Poll;
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::messages::{CREDIT_BYTES, ConversationId, Down, Signal, Write};

/// A longer write is large.
const SMALL_BYTES: usize = 8 << 10;
/// A turn takes large writes until it has this much of them.
const TURN_BYTES: usize = 256 << 10;
/// It has at most this many small ones, so that an edge goes on hearing from the node while it writes them.
const TURN_WRITES: usize = 4096;
/// A turn costs both ends about as much as a write to a socket. So after one, small writes gather for this long.
const TURN_INTERVAL: Duration = Duration::from_millis(1);

pub type Turn = Vec<(ConversationId, Down)>;

#[derive(Default)]
pub struct Outbox {
    queues: Mutex<Queues>,
    has_news: Notify,
}

#[derive(Default)]
struct Queues {
    small: VecDeque<(ConversationId, Down)>,
    /// The large writes, and whatever follows one in its conversation.
    large: VecDeque<(Line, Down)>,
    last_turn: Option<Instant>,
    is_closed: bool,
}

impl Outbox {
    /// Returns when a turn is due. It is cancel-safe.
    pub async fn await_turn(&self) {
        loop {
            let last_turn = match &*self.queues.lock() {
                Queues { large, .. } if !large.is_empty() => return,
                Queues { small, last_turn, .. } => (!small.is_empty()).then_some(*last_turn),
            };
            match last_turn {
                Some(Some(at)) if at.elapsed() < TURN_INTERVAL => {
                    return sleep_until(at + TURN_INTERVAL).await;
                }
                Some(_) => return,
                None => self.has_news.notified().await,
            }
        }
    }

    pub fn take_turn(&self) -> Turn {
        let mut queues = self.queues.lock();
        if queues.small.len() > TURN_WRITES {
            queues.last_turn = None;
            return queues.small.drain(..TURN_WRITES).collect();
        }
        let (mut turn, mut bytes) = (Vec::from(std::mem::take(&mut queues.small)), 0);
        while bytes < TURN_BYTES
            && let Some((Line(line), down)) = queues.large.pop_front()
        {
            bytes += length(&down);
            turn.push((line.id, down));
            line.waiting.fetch_sub(1, SeqCst);
            line.waker.wake();
        }
        // A lone conversation is a request and its answer, which nothing should delay.
        queues.last_turn = turn.iter().any(|(id, _)| *id != turn[0].0).then(Instant::now);
        turn
    }

    /// Its lines refer to it, so it must be emptied by hand.
    pub fn close(&self) {
        let closed = Queues { is_closed: true, ..Queues::default() };
        let _unsent = std::mem::replace(&mut *self.queues.lock(), closed);
    }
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
}

impl Line {
    pub fn new(id: ConversationId, outbox: Arc<Outbox>) -> Line {
        let (credit, waiting, waker) = (i64::from(CREDIT_BYTES).into(), 0.into(), AtomicWaker::new());
        Line(Arc::new(LineState { id, outbox, credit, waiting, waker }))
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

    pub async fn write(&self, write: Write) {
        if !self.write_now(write) {
            self.room().await;
        }
    }

    pub async fn room(&self) {
        poll_fn(|context| {
            self.0.waker.register(context.waker());
            if self.has_room() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    pub fn give_credit(&self, bytes: u32) {
        if self.0.credit.fetch_add(bytes.into(), SeqCst) <= 0 {
            self.0.waker.wake();
        }
    }

    fn has_room(&self) -> bool {
        self.0.credit.load(SeqCst) > 0 && self.0.waiting.load(SeqCst) == 0
    }

    fn push(&self, down: Down) {
        let LineState { id, outbox, waiting, .. } = &*self.0;
        let mut queues = outbox.queues.lock();
        let was_empty = queues.small.is_empty() && queues.large.is_empty();
        if queues.is_closed {
            return;
        } else if length(&down) > SMALL_BYTES || waiting.load(SeqCst) > 0 {
            waiting.fetch_add(1, SeqCst);
            queues.large.push_back((self.clone(), down));
        } else {
            queues.small.push_back((*id, down));
        }
        drop(queues);
        if was_empty {
            outbox.has_news.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_write_overtakes_large_ones_except_those_of_its_own_conversation() {
        let outbox = Arc::<Outbox>::default();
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
