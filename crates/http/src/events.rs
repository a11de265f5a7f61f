//! Server-sent events. Clients hold messages until an `up-to-date`, and resume from its position.

use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use sv_serve::{Chunk, Feed};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::body::Pieces;
use crate::framer::Framer;

/// A comment, for when there is no position to vouch for.
const KEEP_ALIVE: Bytes = Bytes::from_static(b": keep-alive\n\n");

/// Up to a quarter less, so that clients that arrived together are not all woken together for ever.
pub fn jittered(interval: Duration) -> Duration {
    static SPREAD: AtomicU32 = AtomicU32::new(0);
    // Steps of the golden ratio cover the range evenly.
    let fraction = f64::from(SPREAD.fetch_add(0x9e37_79b9, Ordering::Relaxed)) / f64::from(u32::MAX);
    interval.mul_f64(1.0 - fraction / 4.0)
}

/// Between transactions the stream ends cleanly, whatever the cause: the client comes back, and its next
/// request is told why by a status. Inside a transaction it can only be aborted.
pub fn events(
    mut feed: Feed,
    first: Chunk,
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
        // Set once for each heartbeat, not for each message: when it fires early it is put back.
        let mut timer = pin!(sleep_until(due(sent)));
        let mut drained = pin!(async { _ = draining.wait_for(|draining| *draining).await });
        let (mut next, mut announce) = (Some(first), true);
        while let Some(chunk) = next.take() {
            for event in chunk.events.iter() {
                framer.change(event);
                if framer.is_full() {
                    yield framer.take();
                    feed.give_way().await;
                }
            }
            let through = chunk.through.filter(|_| announce || framer.is_open());
            drop(chunk);
            if let Some(through) = through {
                framer.up_to_date(through);
                yield framer.take();
                (sent, announce) = (Instant::now(), false);
            }
            let inside = framer.is_open();
            let mut is_asking = false;
            let outcome = loop {
                let news = async { if is_asking { feed.now().await } else { feed.next().await } };
                tokio::select! {
                    biased;
                    () = &mut drained, if !inside => break None,
                    () = &mut timer, if !inside => {}
                    chunk = news => break Some(chunk),
                }
                let now = Instant::now();
                if has_expired(now) {
                    break None;
                }
                announce |= due(sent) <= now;
                timer.as_mut().reset(due(if announce { now } else { sent }));
                // There is no position to be had while nobody hears the log, or a catch-up waits for the store.
                let is_silent = announce && feed.is_waiting_for_log();
                if is_silent || is_asking {
                    yield KEEP_ALIVE;
                }
                is_asking = announce && !is_silent;
            };
            next = if inside { outcome.transpose()? } else { outcome.and_then(Result::ok) };
        }
    })
}
