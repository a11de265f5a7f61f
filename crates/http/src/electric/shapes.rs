//! Answers a request for a shape: once it is admitted, sends a page of rows or the changes since.

use std::convert::Infallible;
use std::future::pending;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use sv_model::{Position, SourceHistory};
use sv_query::Shape;
use sv_serve::{
    Asked, Chunk, Feed, FirstSync, Handle, Received, Refusal, Rejection, Resumption, Serve, Snapshot,
    Subscription,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::access::cipher::Cipher;
use crate::access::holder::sealed;
use crate::access::newcomers::Asking;
use crate::access::quota::Meter;
use crate::access::warrant::Grant;
use crate::admission::{Admission, check_expiry, confirm, with_payer};
use crate::electric::comparison::ComparisonMemory;
use crate::electric::events::Events;
use crate::electric::growth::SmallerWindow;
use crate::electric::page_start::{FoundPage, KnownCursors, PageStart};
use crate::electric::relay::{Relays, Writer};
use crate::electric::reply::Reply;
use crate::electric::request::{Continuation, Mode};
use crate::electric::silence::{COMMENT_AFTER, GRACE, HELD_UP, keep_alive};
use crate::link::line::Line;
use crate::link::messages::Mark;
use crate::link::orders::{Question, Settings};
use crate::pages::PageReader;
use crate::stream::framer::{Dialect, Format, Framer};
use crate::stream::lift::Lift;
use crate::stream::offset::{Offset, PageToken};
use crate::transport::body::Body;
use crate::transport::drain::Drain;
use crate::transport::gzip::Gzip;
use crate::transport::jitter::jittered;
use crate::transport::problem::Problem;

/// An event stream whose client compares the time ends after this long, so that its next request meets the user's budget.
const TIME_FILTER_STREAM: Duration = Duration::from_secs(30);

/// What a worker's requests share.
#[derive(Default)]
pub struct ShapesMemory {
    known_cursors: KnownCursors,
    comparisons: ComparisonMemory,
    relays: Arc<Relays>,
}

/// All that one request is answered with.
pub struct Shapes {
    pub serve: Serve,
    pub admission: Arc<Admission>,
    memory: Arc<ShapesMemory>,
    heartbeat: Duration,
    page_timeout: Duration,
    cipher: Cipher,
    /// An event stream writes to it by itself.
    line: Line,
    /// Where another worker has left the event stream, and whether the stream now writes for itself.
    mark: Option<Mutex<(Mark, bool)>>,
    reached: Option<(SourceHistory, Position)>,
    drain: Drain,
    asked: Instant,
    /// [`Question::deadline`].
    deadline: Option<Instant>,
}

impl Shapes {
    pub fn new(
        (admission, memory): (Arc<Admission>, Arc<ShapesMemory>),
        question: &Question,
        line: Line,
        drain: Drain,
    ) -> Shapes {
        let Settings { cipher, heartbeat, page_timeout, .. } = question.settings.clone();
        let (serve, mark, reached) = (admission.serve.clone(), question.mark, question.reached);
        let asked = Instant::now();
        Shapes {
            serve,
            admission,
            memory,
            heartbeat,
            page_timeout,
            cipher,
            line,
            mark: mark.map(|mark| Mutex::new((mark, false))),
            reached,
            drain,
            asked,
            deadline: question.deadline.map(|it| it.0),
        }
    }

    /// Run it beside [`Shapes::answer`]. It keeps a stream that has begun alive, and gives any other live request's refusal.
    pub async fn break_silence(&self, may_gzip: bool) -> Problem {
        match (&self.mark, self.deadline) {
            (Some(mark), _) => match Box::pin(self.keep_alive(mark, may_gzip)).await {},
            (None, Some(deadline)) => sleep_until(deadline).await,
            (None, None) => pending().await,
        }
        HELD_UP.into()
    }

    async fn keep_alive(&self, mark: &Mutex<(Mark, bool)>, may_gzip: bool) -> Infallible {
        sleep(COMMENT_AFTER).await;
        loop {
            if let (mark, false) = &mut *mark.lock()
                && self.line.has_room()
            {
                let write = keep_alive(*mark, may_gzip);
                *mark = write.mark;
                self.line.write_now(write);
            }
            sleep(self.heartbeat).await;
        }
    }

    /// A request with a token has a grant, and a live response then ends when the token expires.
    pub async fn answer(
        &self,
        shape: &Shape,
        continuation: &Continuation,
        grant: Option<&Grant>,
    ) -> Result<Reply, Problem> {
        if let Some(limit) = continuation.grows_from {
            return Box::pin(self.grow((shape, limit), continuation, grant)).await;
        }
        // Its `up-to-date` must mean that the client has all that the node has. A later page never ends with one.
        if continuation.mode == Mode::CatchUp && !matches!(continuation.offset, Offset::Within(..)) {
            self.serve.overtake_others(self.reached).await?;
        }
        let asked = Asked::new(&self.serve, shape);
        let meter = match grant {
            Some(grant) if grant.metered.is_some() || !shape.relations.is_empty() => {
                Box::pin(self.admission.meter(&asked, continuation.offset.clone(), grant)).await?
            }
            _ => None,
        };
        let client = continuation.resumption();
        let respond = |subscription: Subscription, handle| {
            if continuation.mode == Mode::Events {
                subscription.keep_shape(shape);
            }
            self.continue_from(with_payer(subscription, grant), handle, continuation, grant, &meter)
        };
        let answer = asked.admit(&client, respond).await;
        check_expiry(grant)?;
        answer.map_err(|rejection| self.with_lift(rejection, continuation.seen, continuation.lift))
    }

    /// Answers with the first page of the rows that follow those of a [`SmallerWindow`].
    async fn grow(
        &self,
        (shape, limit): (&Shape, NonZeroU32),
        continuation: &Continuation,
        grant: Option<&Grant>,
    ) -> Result<Reply, Problem> {
        let smaller = &SmallerWindow::admit(&self.admission, (shape, limit), continuation, grant).await?;
        let asked = Asked::new(&self.serve, shape);
        let meter = &match grant {
            Some(grant) => self.admission.meter(&asked, Offset::Start, grant).await?,
            None => None,
        };
        let respond = |best, handle| async move {
            let holder = continuation.holder.as_ref();
            let (larger, handle) = smaller.larger(&self.serve, (shape, holder), (best, handle)).await?;
            let reader = self.admission.page_reader(&larger, smaller.at, grant);
            let start = PageStart::after_first(smaller.limit.get(), &reader);
            let (offset, up_to_date, body) =
                self.page(handle, reader, Some(start), None, continuation, meter.clone()).await?;
            let (plan, witness) = (larger.plan().clone(), larger.witness(smaller.at).await?);
            Ok(Reply { plan: Some(plan), handle, offset, witness, up_to_date, body })
        };
        let client = Resumption { received: Received::Nothing, handle: None, expired_handle: None };
        let answer = asked.admit(&client, respond).await;
        check_expiry(grant)?;
        Ok(answer?)
    }

    /// Offers a [`Lift`] with a refetch, if the client has seen a later position than it will now be sent.
    fn with_lift(&self, rejection: Rejection, seen: Option<Position>, former: Lift) -> Problem {
        match (Problem::from(rejection), seen) {
            (Problem::Refetch(reason, Some(handle)), Some(seen)) => {
                let lift = former.or_over(seen, self.serve.status().frontier);
                Problem::RefetchWith(reason, lift.handle_text(*handle))
            }
            (problem, _) => problem,
        }
    }

    /// The rare paths are boxed, because an idle long poll keeps this future in memory.
    async fn continue_from(
        &self,
        subscription: Subscription,
        handle: Handle,
        continuation: &Continuation,
        grant: Option<&Grant>,
        meter: &Option<Arc<Meter>>,
    ) -> Result<Reply, Refusal> {
        let subscription = &subscription;
        let holder = continuation.holder.as_ref();
        let (mut handle, leap) = match continuation.offset {
            Offset::Through(at) | Offset::Within(at, _) => {
                let is_polling_again =
                    continuation.mode == Mode::CatchUp && first_sync(handle) == FirstSync::Ending;
                // An event stream cannot send a leap, since its handle precedes its changes.
                let can_leap = continuation.mode != Mode::Events
                    && !is_polling_again
                    && !continuation.wants_only_changes;
                let place = (handle, &continuation.offset);
                let checked =
                    self.admission.check_or_leap(subscription, place, (holder, grant), can_leap).await?;
                Box::pin(confirm(subscription, at, continuation.witness)).await?;
                checked
            }
            _ => {
                Box::pin(self.admission.await_source(subscription, holder, Asking::since(self.asked)))
                    .await?;
                // A holder has just waited for the source.
                if continuation.holder.is_none() && !Box::pin(self.serve.await_backlog()).await? {
                    return Err(HELD_UP);
                }
                self.admission.earliest_offset(subscription, grant);
                (handle, None)
            }
        };
        if matches!(continuation.offset, Offset::Through(_))
            && (continuation.mode != Mode::CatchUp || first_sync(handle) == FirstSync::Ending)
        {
            handle = holder.map_or(handle, |holder| holder.syncing(handle, FirstSync::Over));
        }
        let dialect = continuation.dialect();
        let reader = |at| self.admission.page_reader(subscription, at, grant);
        let (offset, up_to_date, body) = match &continuation.offset {
            Offset::Through(_) if let Some(leap) = leap => {
                let end = leap.through.expect("a leap is whole");
                let up_to_date =
                    leap.current && !self.serve.is_source_past(end) || continuation.mode == Mode::LongPoll;
                let framer = Framer::new(subscription.plan(), Format::Array)
                    .speaking(dialect)
                    .with_full_xids(self.serve.full_xids());
                let body = Box::pin(changes_through(end, up_to_date, leap, subscription.follow(end), framer));
                // Other leaps may be waiting for its memory.
                (
                    Offset::Through(end),
                    up_to_date,
                    body.await?.until_idle(Instant::now() + self.page_timeout, self.page_timeout),
                )
            }
            Offset::Through(after) => self.changes(subscription, handle, *after, continuation, grant).await?,
            Offset::Start => {
                let earliest = subscription.head();
                Box::pin(self.serve.await_snapshot(subscription)).await;
                // A migration's catalog arrives before its rows. Waiting makes the schema header match the rows
                // that are sent.
                Box::pin(self.serve.between_transactions()).await?;
                let (at, snapshot) = subscription.start_with_snapshot(earliest);
                handle = sealed(continuation.holder.as_ref(), handle, at);
                Box::pin(self.page(handle, reader(at), None, snapshot, continuation, meter.clone())).await?
            }
            Offset::Within(at, page) => {
                let start = PageStart::decrypt(&self.cipher, &page.after)
                    .ok_or(Refusal::Refetch("unknown_handle"))?;
                Box::pin(self.page(handle, reader(*at), Some(start), None, continuation, meter.clone()))
                    .await?
            }
            Offset::Foreign => unreachable!("an offset of another engine is never admitted"),
            Offset::Now => {
                let earliest = subscription.head();
                Box::pin(self.serve.await_snapshot(subscription)).await;
                let (at, snapshot) = subscription.start_with_snapshot(earliest);
                handle = sealed(continuation.holder.as_ref(), handle, at);
                let mut framer = Framer::new(subscription.plan(), Format::Array);
                // No change will name the transactions before this point, and the client may be waiting for one.
                if let Some(snapshot) = snapshot.filter(|_| continuation.wants_only_changes) {
                    framer.snapshot_end(&snapshot);
                }
                let witness = subscription.witness(at).await?;
                (Offset::Through(at), true, Body::Whole(framer.finish(Some((at, witness)))))
            }
        };
        let stage = match (&continuation.offset, first_sync(handle), up_to_date) {
            (Offset::Start, _, false) => FirstSync::UnderWay,
            (_, FirstSync::UnderWay, true) => FirstSync::Ending,
            (_, stage, _) => stage,
        };
        handle = holder.map_or(handle, |holder| holder.syncing(handle, stage));
        let witness = match offset {
            Offset::Through(at) | Offset::Within(at, _) => subscription.witness(at).await?,
            _ => None,
        };
        // A receipt is good for one offset and is renewed only by getting further. A comparison can go round for ever.
        let is_on_its_way = !up_to_date && offset != continuation.offset && continuation.comparison.is_none();
        if let Some((grant, holder)) = grant.zip(holder)
            && is_on_its_way
            && grant.max_offset_age.is_some()
        {
            handle = holder.with_receipt(handle, &offset);
        }
        Ok(Reply { plan: Some(subscription.plan().clone()), handle, offset, witness, up_to_date, body })
    }

    /// Answers with one page of a first sync. If that is the only page, it is current and says `up-to-date`. A
    /// longer first sync may have taken any time, so its client must catch up first.
    async fn page(
        &self,
        handle: Handle,
        mut reader: PageReader,
        start: Option<PageStart>,
        snapshot: Option<Snapshot>,
        continuation: &Continuation,
        meter: Option<Arc<Meter>>,
    ) -> Result<Answer, Refusal> {
        let (at, dialect) = (reader.at, continuation.dialect());
        let offset_of = |next: Option<PageStart>| match next.map(|next| next.encrypt(&self.cipher)) {
            Some(after) => Offset::Within(at, Box::new(PageToken { order: handle.order(), after })),
            None => Offset::Through(at),
        };
        if let Some(comparison) = &continuation.comparison {
            let shared = (&self.memory.known_cursors, &self.memory.comparisons);
            let (next, body) = comparison.answer((reader, start.unwrap_or_default()), shared, meter).await?;
            return Ok((offset_of(next), false, body.until(Instant::now() + self.page_timeout)));
        }
        let is_first = start.is_none();
        let FoundPage { rows, skip, next } =
            start.unwrap_or_default().read(&mut reader, &self.memory.known_cursors, meter).await?;
        let subscription = &reader.subscription;
        let up_to_date = is_first && reader.after.is_none() && next.is_none();
        let offset = offset_of(next);
        if up_to_date {
            // Its client's next request, or its channel, then goes on from the window that has just been read.
            self.serve.park(&mut subscription.follow_to_send(at));
        }
        let reached = if up_to_date { Some((at, subscription.witness(at).await?)) } else { None };
        let framer = Framer::new(subscription.plan(), Format::Array).speaking(dialect);
        let body = reader.send(rows, skip, framer, move |mut framer| {
            if is_first {
                framer.describe_relations();
            }
            if let Some(snapshot) = &snapshot {
                framer.snapshot_end(snapshot);
            }
            framer.finish(reached)
        });
        Ok((offset, up_to_date, body.await?.until(Instant::now() + self.page_timeout)))
    }

    async fn changes(
        &self,
        subscription: &Subscription,
        handle: Handle,
        after: Position,
        continuation: &Continuation,
        grant: Option<&Grant>,
    ) -> Result<Answer, Refusal> {
        let &Continuation { mode, wants_only_changes, expired_handle, .. } = continuation;
        let (expiry, dialect) = (continuation.expiry.map(|it| it.0), continuation.dialect());
        // A node that has just started must learn them before the change comes.
        let full_xids = self.serve.full_xids();
        let mut feed = subscription.follow_to_send(after);
        if mode == Mode::Events {
            // The first chunk is read before the headers are sent, so that a refusal can still be an HTTP
            // status.
            let first = feed.next().await?;
            let has_time_filter = grant.is_some_and(|grant| grant.time_filter.get().is_some());
            let expiry = expiry
                .map(|at| if has_time_filter { at.min(Instant::now() + TIME_FILTER_STREAM) } else { at });
            let framer =
                Framer::new(subscription.plan(), Format::Events).speaking(dialect).with_full_xids(full_xids);
            // Nothing would tell the client of another handle, and its offsets are good only with their own.
            let bare = |handle: Handle| Handle { seal: None, ..handle };
            if self.mark.is_some() && continuation.handle.map(bare) != Some(bare(handle)) {
                return Err(Refusal::overtaken());
            }
            let mut mark = self.mark.as_ref().map_or_else(Mark::default, |mark| {
                let (mark, has_writer) = &mut *mark.lock();
                *has_writer = true;
                *mark
            });
            mark.gzip = mark.gzip.or(continuation.may_gzip.then(Gzip::default));
            let mut events = Box::new(Events {
                serve: self.serve.clone(),
                handle,
                expired_handle: expired_handle.map(Box::new),
                feed,
                relays: self.memory.relays.clone(),
                framer,
                writer: Writer { line: self.line.clone(), mark },
                heartbeat: jittered(self.heartbeat),
                expiry,
                drain: self.drain.clone(),
            });
            let events = async move { events.run(first).await.map(|()| Bytes::new()) };
            let body = Body::Pieces(events.into_stream().boxed());
            // Clients adopt this offset at once, so any later one would skip rows if the stream broke.
            return Ok((Offset::Through(after), false, body));
        }
        let wait = jittered(self.heartbeat);
        let arrived = self.deadline.and_then(|deadline| deadline.checked_sub(self.heartbeat + GRACE));
        let due = arrived.unwrap_or_else(Instant::now) + wait;
        let later = self.deadline.into_iter().fold(due + wait, Instant::min);
        let deadlines = [due, later].map(|at| expiry.map_or(at, |expiry| expiry.min(at)));
        let (chunk, end) = wait_for_changes(&mut feed, after, mode, deadlines, &self.drain).await?;
        if mode == Mode::CatchUp && chunk.current && self.serve.is_source_past(end) {
            drop((chunk, feed));
            return Box::pin(self.changes_after_backlog(subscription, after, dialect)).await;
        }
        // Weighing the rows may read the source, which a metered request may do only under its meter.
        let may_refetch =
            mode == Mode::CatchUp && !wants_only_changes && grant.is_none_or(|grant| grant.metered.is_none());
        if may_refetch && !chunk.current && Box::pin(subscription.is_refetch_cheaper(&chunk)).await {
            return Err(Refusal::Refetch("too_far_behind"));
        }
        if chunk.through.is_some() {
            self.serve.park(&mut feed);
        }
        // Some client libraries show their rows after every live response, and others only at an `up-to-date`.
        // Ending every long poll with one makes them all show the same states.
        let up_to_date = chunk.current || mode == Mode::LongPoll;
        let framer =
            Framer::new(subscription.plan(), Format::Array).speaking(dialect).with_full_xids(full_xids);
        let body = Box::pin(changes_through(end, up_to_date, chunk, feed, framer)).await?;
        Ok((Offset::Through(end), up_to_date, body))
    }

    /// Ends a sync while the log reaches the node late. It is up to date only once it has what the source had when it asked.
    /// All of that goes into one response, since a further request would have to wait for a further backlog.
    async fn changes_after_backlog(
        &self,
        subscription: &Subscription,
        after: Position,
        dialect: Dialect,
    ) -> Result<Answer, Refusal> {
        let up_to_date = self.serve.await_backlog().await?;
        let end = subscription.head().max(after);
        // Clients treat an empty answer at the same offset as a broken cache.
        if !up_to_date && end == after {
            return Err(HELD_UP);
        }
        let mut feed = subscription.follow(after);
        let framer = Framer::new(subscription.plan(), Format::Array)
            .speaking(dialect)
            .with_full_xids(self.serve.full_xids());
        let body = changes_through(end, up_to_date, feed.next().await?, feed, framer).await?;
        Ok((Offset::Through(end), up_to_date, body))
    }
}

fn first_sync(handle: Handle) -> FirstSync {
    handle.seal.unwrap_or_default().first_sync
}

/// The next offset, whether it is up to date, and the messages that lead there.
type Answer = (Offset, bool, Body);

/// Waits for a chunk that is worth a response, and returns it with the position at which that response will
/// end. Clients treat repeated empty answers at one offset as a broken cache, so a long poll gives none before
/// `deadline`. While the log is silent or the feed is stalled it waits until `later`, since its only other answer would be a 503.
async fn wait_for_changes(
    feed: &mut Feed,
    after: Position,
    mode: Mode,
    [deadline, later]: [Instant; 2],
    drain: &Drain,
) -> Result<(Chunk, Position), Refusal> {
    let mut timer = std::pin::pin!(sleep_until(deadline));
    let mut may_wait = true;
    loop {
        let chunk = tokio::select! {
            biased;
            () = drain.begun(), if may_wait => None,
            () = &mut timer, if may_wait => None,
            chunk = feed.next(), if may_wait => Some(chunk?),
            else => None,
        };
        if chunk.is_none() && timer.deadline() < later && feed.is_waiting_for_log() {
            timer.as_mut().reset(later);
            continue;
        }
        may_wait = chunk.is_some();
        let chunk = match chunk {
            Some(chunk) if mode == Mode::LongPoll && !chunk.current => Box::pin(feed.top_up(chunk)).await?,
            Some(chunk) => chunk,
            // A request that is not live may be told that it is up to date only at the node's position.
            None if mode == Mode::CatchUp => feed.next().await?,
            None => feed.now().await?,
        };
        // A long poll can end only with `up-to-date` or an error.
        if !may_wait && mode != Mode::CatchUp && chunk.events.is_empty() && feed.is_stalled() {
            if timer.deadline() >= later {
                return Err(HELD_UP);
            }
            timer.as_mut().reset(later);
            may_wait = true;
            continue;
        }
        let end = match (chunk.events.last(), chunk.through) {
            (Some(last), through) => through.unwrap_or(last.candidate.position),
            (None, Some(through)) if chunk.current && (mode == Mode::CatchUp || !may_wait) => through,
            (None, Some(through)) if through > after && !may_wait => through,
            (None, _) => continue,
        };
        return Ok((chunk, end));
    }
}

/// The response's headers already name `end` as its offset. So the body must hold exactly the changes through
/// `end`, even if that transaction spans several chunks, or the last chunk holds later ones.
async fn changes_through(
    end: Position,
    up_to_date: bool,
    mut chunk: Chunk,
    mut feed: Feed,
    mut framer: Framer,
) -> Result<Body, Refusal> {
    let reached = if up_to_date { Some((end, feed.witness(end).await?)) } else { None };
    let pieces = try_stream! {
        loop {
            let wanted = chunk.events.partition_point(|event| event.candidate.position <= end);
            let mut rest = &chunk.events[..wanted];
            while framer.next_changes(&mut rest) {
                if framer.has_added_a_run() {
                    feed.give_way().await;
                }
                if framer.is_full() {
                    for piece in framer.take_text().into_pieces() {
                        yield piece;
                        feed.give_way().await;
                    }
                }
            }
            if wanted < chunk.events.len() || chunk.through.is_some_and(|through| through >= end) {
                break;
            }
            chunk = feed.next().await?;
        }
        yield framer.finish(reached);
    };
    Body::from_pieces(pieces.boxed()).await
}
