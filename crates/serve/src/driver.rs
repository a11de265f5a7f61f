//! The one task that feeds the engine: with the log, with the store's answers, with ticks, and with turns to work.
//!
//! It works in slices. The lock is therefore never held for long, and the sockets that one slice has woken are
//! written before the next wakes more.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use sv_engine::{ReadFailure, TICK};
use sv_ports::LogEvent;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::fetches::Fetches;
use crate::node::Node;
use crate::reads::{Finished, Reads};
use crate::upkeep::Upkeep;

/// A slice ends when the clients that it has woken have about five milliseconds of writing to do.
const SLICE_ROWS: usize = 8192;
const SLICE_TIME: Duration = Duration::from_millis(2);
/// This bounds a slice where time stands still, as it does in the simulation.
const SLICE_TURNS: usize = 256;
const BACKLOG_SLICE: Duration = Duration::from_millis(20);
/// Wide rows take no time to hear, and much memory until they are delivered. So the log waits once one part in this
/// many of the buffer has been filled in one go, and for at most this many slices of work.
const BACKLOG_SHARE: usize = 8;
const SLICES_TO_MAKE_ROOM: usize = 16;

pub(crate) async fn run(node: Arc<Node>) -> Infallible {
    let (mut events, mut reads) = (node.log.follow(None), Reads::new(node.store.clone()));
    let mut fetches = Fetches::new(node.store.clone());
    let mut log = stream::poll_fn(|context| {
        let event = events.poll_next_unpin(context);
        if event.is_pending() {
            node.overload.note_log_drained();
        }
        event
    });
    let (mut upkeep, mut ticks) = (Upkeep::new(node.clone()), interval(TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut is_busy, mut slices_owed) = (false, 0_usize);
    loop {
        let mut is_behind = false;
        tokio::select! {
            biased;
            _ = ticks.tick() => upkeep.tick(),
            Some(event) = log.next(), if slices_owed == 0 => {
                let buffered = || node.state.read().engine.buffered_bytes();
                let enough = buffered() + node.config.buffer_bytes / BACKLOG_SHARE;
                hear(&node, event);
                // A node that is behind takes its backlog in one go, so that each client is written to once
                // for all of it. The busier the node is, the less each change costs.
                let heard = Instant::now();
                while !is_behind && buffered() <= enough && let Some(Some(event)) = log.next().now_or_never() {
                    hear(&node, event);
                    is_behind = heard.elapsed() > BACKLOG_SLICE;
                }
                if buffered() > enough {
                    (is_behind, slices_owed) = (true, SLICES_TO_MAKE_ROOM);
                }
            }
            finished = reads.next() => take_answer(&node, finished),
            fetched = fetches.next() => node.state.write().step(fetched),
            () = node.requests.has_work.notified() => {}
            () = std::future::ready(()), if is_busy => {}
        }
        while let Some(finished) = reads.next().now_or_never() {
            take_answer(&node, finished);
        }
        fetches.next().now_or_never().into_iter().for_each(|fetched| node.state.write().step(fetched));
        is_busy = work(&node, &mut reads, &mut fetches);
        slices_owed = if is_busy { slices_owed.saturating_sub(1) } else { 0 };
        // Otherwise it is about to wait anyway, and a yield on an idle runtime wakes another thread for nothing.
        if is_busy || is_behind {
            tokio::task::yield_now().await;
        }
    }
}

fn hear(node: &Node, event: LogEvent) {
    let mut state = node.state.write();
    match event {
        LogEvent::Start(checkpoint) => {
            node.stalls.lock().forget_positions();
            state.start(checkpoint);
        }
        LogEvent::Batch(batch) => state.follow(batch),
    }
}

fn take_answer(node: &Node, finished: Finished) {
    let Finished { read, asker, outcome, .. } = finished;
    match outcome {
        Ok(page) => node.state.write().take_page(read, asker, page),
        Err((failure, error)) => {
            if !matches!(failure, ReadFailure::TooOld | ReadFailure::Invalid) {
                node.recent.forget();
            }
            node.state.write().read_failed(read, failure, &error);
        }
    }
}

/// Does one slice of the engine's work, starts the reads that it wants, and returns whether it has more to do.
fn work(node: &Node, reads: &mut Reads, fetches: &mut Fetches) -> bool {
    let (state, began) = (&mut *node.state.write(), Instant::now());
    state.woken = 0;
    state.take_requests();
    for _ in 0..SLICE_TURNS {
        if !state.engine.has_work() || state.woken >= SLICE_ROWS || began.elapsed() > SLICE_TIME {
            break;
        }
        state.work();
    }
    state.publish();
    for order in std::mem::take(&mut state.orders) {
        reads.carry_out(order, &state.engine, |id| state.shared(id).map(Arc::downgrade));
    }
    fetches.start(&mut state.engine);
    state.engine.has_work()
}
