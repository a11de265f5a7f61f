//! Live responses as server-sent events. A client buffers messages until an `up-to-date`, and resumes from the
//! position in that.

use std::pin::pin;
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use sv_model::Position;
use sv_serve::{Chunk, Feed, Handle, PathChange, Serve};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::stream::framer::Framer;
use crate::transport::body::Pieces;
use crate::transport::jitter::jittered;

/// An SSE comment. It keeps the connection open when the node cannot say that the client is up to date.
const KEEP_ALIVE: Bytes = Bytes::from_static(b": keep-alive\n\n");

/// Streams a feed's changes, beginning with `first`. Between transactions the stream always ends cleanly, even
/// on an error: the client reconnects, and the status of that request tells it what is wrong. Inside a
/// transaction an error aborts the response. If the stream moves to other access paths, a comment names their handle.
/// No `up-to-date` is sent for a position before `exact_from`.
pub fn events(
    (serve, mut handle, expired): (Serve, Handle, Option<Handle>),
    mut feed: Feed,
    (first, exact_from): (Chunk, Position),
    mut framer: Framer,
    heartbeat: Duration,
    expiry: Option<Instant>,
    mut draining: watch::Receiver<bool>,
) -> Pieces {
    let heartbeat = jittered(heartbeat);
    let due = move |sent: Instant| expiry.map_or(sent + heartbeat, |expiry| expiry.min(sent + heartbeat));
    let has_expired = move |now: Instant| expiry.is_some_and(|expiry| expiry <= now);
    Box::pin(try_stream! {
        let mut sent = Instant::now();
        // Resetting the timer for every message would be costly. It is left to fire early, and is then set
        // again.
        let mut timer = pin!(sleep_until(due(sent)));
        let mut drained = pin!(async { _ = draining.wait_for(|draining| *draining).await });
        let (mut next, mut owes_heartbeat) = (Some(first), true);
        let mut path_change = PathChange::default();
        while let Some(chunk) = next.take() {
            for event in chunk.events.iter() {
                framer.change(event);
                if framer.is_full() {
                    for piece in framer.take_text().into_pieces() {
                        yield piece;
                        feed.give_way().await;
                    }
                }
            }
            let through = chunk.through.filter(|at| *at >= exact_from && (owes_heartbeat || framer.is_open()));
            drop(chunk);
            if let Some(through) = through {
                framer.up_to_date(through);
                yield framer.take();
                (sent, owes_heartbeat) = (Instant::now(), false);
            }
            let in_transaction = framer.is_open();
            let mut wants_position = false;
            let outcome = loop {
                let next_chunk = async { if wants_position { feed.now().await } else { feed.next().await } };
                tokio::select! {
                    biased;
                    () = &mut drained, if !in_transaction => break None,
                    () = &mut timer, if !in_transaction => {}
                    chunk = next_chunk => break Some(chunk),
                }
                let now = Instant::now();
                if has_expired(now) {
                    break None;
                }
                if path_change.advance(&serve, &mut feed, &mut handle, expired) {
                    yield format!(": electric-handle {}\n\n", framer.lift().handle_text(handle)).into();
                }
                owes_heartbeat |= due(sent) <= now;
                timer.as_mut().reset(due(if owes_heartbeat { now } else { sent }));
                // The feed cannot report its position while the log is silent, or while a catch-up waits for
                // the store.
                let is_silent = owes_heartbeat && feed.is_waiting_for_log();
                if is_silent || wants_position {
                    yield KEEP_ALIVE;
                }
                wants_position = owes_heartbeat && !is_silent;
            };
            next = if in_transaction { outcome.transpose()? } else { outcome.and_then(Result::ok) };
        }
    })
}
