//! The one task that follows the log. It does everything in slices, so that the lock is never held for long
//! and the sockets that it has woken are written before it wakes more.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use sv_model::Mark;
use sv_ports::LogEvent;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout_at};

use crate::moved::{CONCURRENT_READS, Move, Moved};
use crate::node::Node;
use crate::upkeep::{TICK, Upkeep};

/// About five milliseconds of writing to sockets.
const DELIVERY_FUEL: usize = 8192;
const BACKLOG_SLICE: Duration = Duration::from_millis(20);

pub(crate) async fn run(node: Arc<Node>) -> Infallible {
    let mut log = node.log.follow(None);
    let mut reads = JoinSet::<(Move, Option<Moved>)>::new();
    let move_memory = Arc::new(Semaphore::new(node.config.buffer_bytes));
    let mut upkeep = Upkeep::new(node.clone());
    let mut ticks = interval(TICK);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut busy = false;
    loop {
        let mut is_behind = false;
        tokio::select! {
            biased;
            _ = ticks.tick() => upkeep.tick(),
            Some(event) = log.next() => {
                hear(&node, event);
                // A node that is behind takes its backlog in one go, so that each client is written to once
                // for all of it. The busier it is, the less each change costs.
                let heard = Instant::now();
                while !is_behind && let Some(Some(event)) = log.next().now_or_never() {
                    hear(&node, event);
                    is_behind = heard.elapsed() > BACKLOG_SLICE;
                }
            }
            Some(Ok((of, moved))) = reads.join_next() => node.state.write().finish_move(of, moved),
            () = std::future::ready(()), if busy => {}
        }
        {
            let mut state = node.state.write();
            while let Some(Ok((of, moved))) = reads.try_join_next() {
                state.finish_move(of, moved);
            }
            busy = state.deliver(DELIVERY_FUEL);
            state.expire_tails(&node.config);
            // The rows of later moves are kept until the earlier ones arrive, and must leave room for those.
            while reads.len() < CONCURRENT_READS
                && (reads.is_empty() || move_memory.available_permits() > node.config.buffer_bytes / 2)
                && let Some((of, wanted_at)) = state.moves.to_read.pop_front()
            {
                // After that the views will have lost the versions that its subscriptions need.
                let deadline = wanted_at + node.config.lease;
                let (node, epoch, memory) = (node.clone(), state.epoch, move_memory.clone());
                let now = Instant::now();
                let is_of_use = now < deadline && (now - wanted_at < TICK || state.is_needed(&of));
                let plan = state.routing.plan(of.plan).filter(|_| is_of_use).cloned();
                reads.spawn(async move {
                    let read = async { Moved::read(&node, epoch, &*plan?, of.clone(), memory).await };
                    let moved = timeout_at(deadline, read).await.ok().flatten();
                    (of, moved)
                });
            }
        }
        // Otherwise it is about to wait anyway, and a yield on an idle runtime wakes another thread for nothing.
        if busy || is_behind {
            tokio::task::yield_now().await;
        }
    }
}

fn hear(node: &Node, event: LogEvent) {
    let mut state = node.state.write();
    let (progress, is_batch) = match event {
        LogEvent::Start(checkpoint) => {
            let progress = (checkpoint.epoch, Mark::whole(checkpoint.position));
            state.start(checkpoint);
            (progress, false)
        }
        LogEvent::Batch(batch) => {
            state.apply(&batch);
            ((batch.epoch, batch.to), true)
        }
    };
    let before = node.epoch();
    node.progress.send_replace(Some(progress));
    if before != node.epoch() {
        node.left_epoch.notify_waiters();
    }
    node.hearing.note(is_batch);
}
