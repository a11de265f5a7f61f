//! Live responses as server-sent events. A client buffers messages until an `up-to-date`, and resumes from the
//! position in that.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use sv_model::Position;
use sv_serve::{Chunk, Feed, Handle, PathChange, Refusal, Serve};
use tokio::time::{Instant, sleep_until, timeout};

use super::relay::{Relays, Writer};
use super::silence::{COMMENT_AFTER, KEEP_ALIVE};
use crate::link::messages::Standing;
use crate::stream::framer::Framer;
use crate::transport::drain::Drain;

/// It is kept apart from the future that runs it, which would hold each argument twice.
pub struct Events {
    pub serve: Serve,
    pub handle: Handle,
    pub expired_handle: Option<Box<Handle>>,
    pub feed: Feed,
    pub relays: Arc<Relays>,
    pub framer: Framer,
    pub writer: Writer,
    pub heartbeat: Duration,
    pub expiry: Option<Instant>,
    pub drain: Drain,
}

impl Events {
    /// Streams a feed's changes, beginning with `first`. Between transactions the stream always ends cleanly, even
    /// on an error: the client reconnects, and the status of that request tells it what is wrong. Inside a
    /// transaction an error aborts the response. If the stream moves to other access paths, a comment names their handle.
    /// After `expiry`, it only finishes the transaction that it is in.
    pub async fn run(&mut self, first: Chunk) -> Result<(), Refusal> {
        let Events { serve, handle, expired_handle, feed, relays, framer, writer, heartbeat, expiry, drain } =
            self;
        let has_expired = |now: Instant| expiry.is_some_and(|expiry| expiry <= now);
        let due =
            |sent: Instant| expiry.iter().copied().fold(relays.with_others(sent + *heartbeat), Instant::min);
        let mut sent = Instant::now();
        // Resetting the timer for every message would be costly. It is left to fire early, and is then set
        // again.
        let mut timer = pin!(sleep_until(due(sent)));
        let mut drained = pin!(drain.begun());
        let (mut next, mut owes_heartbeat) = (Some(first), true);
        let mut path_change = PathChange::default();
        // The furthest transaction that it has begun while the token was good.
        let mut begun = Position::default();
        while let Some(mut chunk) = next.take() {
            let is_finishing = framer.is_open() && has_expired(Instant::now());
            if !is_finishing {
                begun = chunk.events.last().map_or(begun, |last| begun.max(last.candidate.position));
            }
            let mut rest = &chunk.events[..chunk.events.partition_point(|it| it.candidate.position <= begun)];
            let is_last = is_finishing && (rest.len() < chunk.events.len() || chunk.through >= Some(begun));
            if is_last {
                chunk.through = Some(begun);
            }
            while framer.next_changes(&mut rest) {
                if framer.has_added_a_run() {
                    feed.give_way().await;
                }
                if framer.is_full() {
                    for piece in framer.take_text().into_pieces() {
                        writer.write(piece, Standing::Unfinished).await;
                        feed.give_way().await;
                    }
                }
            }
            let through = chunk.through.filter(|_| owes_heartbeat || framer.is_open());
            let is_current = chunk.current;
            drop(chunk);
            if through.is_some() && !framer.is_open() && feed.is_stalled() {
                writer.comment(KEEP_ALIVE, None).await;
            } else if let Some(through) = through {
                let witness = framer.up_to_date_with(feed, through).await?;
                (writer.mark.position, writer.mark.witness) = (through, witness);
                writer.write(framer.take(), Standing::Resumable).await;
                // An idle client that resumes must not be left at the end of its first step.
                (sent, owes_heartbeat) = (Instant::now(), owes_heartbeat && !is_current);
            }
            if is_last {
                break;
            }
            let in_transaction = framer.is_open();
            let (mut wants_position, mut has_commented, mut may_sit) = (false, false, !in_transaction);
            let outcome = loop {
                let seat = (may_sit && !owes_heartbeat)
                    .then(|| relays.seat((feed, framer), (sent, writer), *expiry))
                    .flatten();
                let next_chunk = async {
                    match &seat {
                        Some(seat) => {
                            poll_fn(|context| seat.poll_dismissed(context).map(|()| Wake::Dismissed)).await
                        }
                        None if wants_position => Box::pin(find_position(feed, has_commented)).await,
                        None => Wake::Chunk(feed.next().await),
                    }
                };
                let wake = tokio::select! {
                    biased;
                    () = &mut drained, if !in_transaction => Wake::Drained,
                    () = &mut timer, if !in_transaction => Wake::Timer,
                    wake = next_chunk => wake,
                };
                if let Some(place) = seat.map(|seat| seat.leave()) {
                    feed.skip_to(place.at);
                    (sent, writer.mark) = (place.sent, place.mark);
                    writer.line.room().await;
                }
                match wake {
                    Wake::Drained => break None,
                    Wake::Chunk(chunk) => break Some(chunk),
                    Wake::Dismissed => {
                        may_sit = false;
                        if !has_expired(Instant::now()) {
                            continue;
                        }
                    }
                    Wake::Timer => {}
                }
                let now = Instant::now();
                if has_expired(now) {
                    break None;
                }
                if path_change.advance(serve, feed, handle, expired_handle.as_deref().copied()) {
                    let comment =
                        format!(": electric-handle {}\n\n", framer.dialect().lift.handle_text(*handle));
                    writer.comment(comment.into(), Some(*handle)).await;
                }
                owes_heartbeat |= due(sent) <= now;
                timer.as_mut().reset(due(if owes_heartbeat { now } else { sent }));
                // The feed cannot report its position while the log is silent, or while a catch-up waits for
                // the store.
                let is_silent = owes_heartbeat && feed.is_waiting_for_log();
                has_commented = is_silent || wants_position;
                if has_commented {
                    writer.comment(KEEP_ALIVE, None).await;
                }
                wants_position = owes_heartbeat && !is_silent;
            };
            next = if in_transaction { outcome.transpose()? } else { outcome.and_then(Result::ok) };
        }
        writer.end();
        Ok(())
    }
}

/// That may take a read of the store. Unless the client has just had a comment, it gives up early, so that it gets one.
async fn find_position(feed: &mut Feed, has_commented: bool) -> Wake {
    match has_commented {
        true => Wake::Chunk(feed.now().await),
        false => timeout(COMMENT_AFTER, feed.now()).await.map_or(Wake::Timer, Wake::Chunk),
    }
}

/// What has woken a stream.
enum Wake {
    Drained,
    Timer,
    /// Its relay has left something for it to do by itself.
    Dismissed,
    Chunk(Result<Chunk, Refusal>),
}
