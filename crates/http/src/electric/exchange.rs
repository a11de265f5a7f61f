//! The socket's side of a request of Electric's protocol, from when it is sent to a worker.
//!
//! On an edge, a request that has had no answer is simply asked again of another node. An event stream goes on there from
//! its last `up-to-date`, unless it has been sent anything since.

use std::future::pending;
use std::time::Duration;

use async_stream::try_stream;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture};
use hyper::StatusCode;
use sv_model::{Position, planted};
use sv_serve::{Refusal, WITHDRAWN};
use tokio::time::{Instant, sleep, sleep_until};

use super::request::Mode;
use super::silence::{COMMENT_AFTER, HELD_UP, keep_alive};
use crate::link::call::Call;
use crate::link::conversation::{Conversation, Heard};
use crate::link::messages::{Head, Mark, Write};
use crate::link::orders::{Order, Question};
use crate::stream::handle;
use crate::stream::offset::Offset;
use crate::transport::body::{Body, Pieces};
use crate::transport::drain::Drain;
use crate::transport::outlet::{OUTLET, Outlet};
use crate::transport::response::{HANDLE, Response};
use crate::upstream::Upstream;

const BROKEN_OFF: Refusal = Refusal::Unavailable("the response has been broken off");
/// The next node may have just started, or be taking many clients at once. The pauses double up to the longest.
const RETRIES: u8 = 5;
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

pub struct Exchange {
    call: Call,
    /// It is kept only where another node may be asked, or a later poll is compared with it.
    question: Option<Box<Question>>,
    pub drain: Drain,
    has_drained: bool,
    is_events: bool,
    /// Whether the client has been sent the response's head.
    has_begun: bool,
    /// It is set from a handover until the next answer.
    moving: Option<Box<Move>>,
}

struct Move {
    /// How often it may still ask again, if a node to which it has been handed is unavailable.
    retries: u8,
    /// The wait for the next node, and whether the last is lost.
    search: Option<BoxFuture<'static, Result<(Conversation, bool), Refusal>>>,
    /// When a stream is next sent a comment, or a live request that has had no answer is refused.
    due: Option<Instant>,
}

impl Exchange {
    async fn begin(
        upstream: &Upstream,
        mut question: Box<Question>,
        drain: Drain,
        keeps_question: bool,
    ) -> Result<Exchange, Refusal> {
        upstream.edge().map_or(Ok(()), |edge| edge.health())?;
        question.reached =
            upstream.edge().filter(|_| question.continuation.mode == Mode::CatchUp).map(|it| it.reached());
        question.reached.take_if(|_| planted!("up-to-date-behind-the-edge"));
        let call = Call::place(upstream, question.warrant.placement()).await?;
        let (mode, kept) = (question.continuation.mode, keeps_question.then(|| question.clone()));
        // Nobody would pay for what a standby read, so it must wait until the worker has read the same.
        if mode == Mode::LongPoll && question.warrant.bearer.is_none_or(|it| !it.is_metered) {
            call.stay();
        }
        call.send(Order::Answer(question));
        let is_events = mode == Mode::Events;
        Ok(Exchange {
            call,
            question: kept,
            drain,
            has_drained: false,
            is_events,
            has_begun: false,
            moving: None,
        })
    }

    /// Opens an uncompressed event stream, which is then read by [`Exchange::transactions`]. It is `None` if that is refused.
    pub async fn follow(upstream: &Upstream, question: Box<Question>, drain: Drain) -> Option<Exchange> {
        let mut exchange = Exchange::begin(upstream, question, drain, true).await.ok()?;
        let Heard::Head(head) = exchange.next(None).await.ok()? else { return None };
        (head.status == StatusCode::OK).then(|| exchange.note_head(&head))?;
        Some(exchange)
    }

    /// That of an exchange that [follows](Exchange::follow) a stream, with the stream's handle.
    pub fn question(&self) -> &Question {
        self.question.as_ref().expect("it follows a stream")
    }

    /// The next write, if that is whole transactions and their `up-to-date`. Otherwise the stream is of no more use.
    pub async fn transactions(&mut self) -> Option<(Bytes, Mark)> {
        loop {
            match self.next(None).await.ok()? {
                Heard::Write(Write { bytes, mark, .. })
                    if mark.is_resumable() && !bytes.starts_with(b":") =>
                {
                    return Some((bytes, mark));
                }
                Heard::Head(head) if head.status == StatusCode::OK => {}
                _ => return None,
            }
        }
    }

    pub fn has_write(&self) -> bool {
        self.call.has_write()
    }

    pub async fn ask(
        upstream: &Upstream,
        question: Box<Question>,
        drain: Drain,
    ) -> Result<Response, Refusal> {
        let mut exchange = Exchange::begin(upstream, question, drain, upstream.edge().is_some()).await?;
        let mut whole = None;
        loop {
            let (head, body) = match (exchange.next(None).await?, whole.take()) {
                (Heard::Head(head), _) if head.is_whole => {
                    whole = Some(head);
                    continue;
                }
                (Heard::Head(head), _) => {
                    let pieces = exchange.stream(&head);
                    (head, Body::Pieces(pieces))
                }
                (Heard::Write(write), Some(head)) => (head, Body::Whole(write.bytes)),
                _ => return Err(BROKEN_OFF),
            };
            let mut response = Response::new(body);
            *response.status_mut() = StatusCode::from_u16(head.status).map_err(|_| BROKEN_OFF)?;
            *response.headers_mut() = head.headers;
            return Ok(response);
        }
    }

    fn note_head(&mut self, head: &Head) {
        self.has_begun = true;
        if let Some(question) = self.question.as_mut().filter(|_| self.is_events) {
            question.continuation.handle =
                head.headers.get(HANDLE).and_then(|it| handle::parse(it.to_str().ok()?));
            self.call.stay();
        }
    }

    /// The link may write between the pieces, so they must reach the connection unchanged.
    fn stream(mut self, head: &Head) -> Pieces {
        self.note_head(head);
        let pieces = try_stream! {
            let outlet = OUTLET.try_with(Outlet::clone).ok();
            loop {
                match self.next(outlet.as_ref()).await {
                    Ok(Heard::Write(Write { bytes, notes, .. })) => {
                        if let Some((question, note)) = self.question.as_mut().zip(notes.last()) {
                            question.continuation.handle = note.handle;
                        }
                        yield bytes;
                    }
                    Ok(Heard::Head(head)) if head.status == StatusCode::OK => {}
                    Ok(Heard::End) => break,
                    // The client asks again, and the status of that request tells it what is wrong.
                    Ok(Heard::Head(_)) | Err(_) if self.can_go_on() => {
                        if self.question.as_ref().is_some_and(|it| it.continuation.may_gzip) {
                            yield self.call.mark().gzip.unwrap_or_default().end().into();
                        }
                        break;
                    }
                    _ => Err(BROKEN_OFF)?,
                }
            }
        };
        pieces.boxed()
    }

    fn can_go_on(&self) -> bool {
        !self.has_begun || self.is_events && self.call.mark().is_resumable()
    }

    /// Returns what the worker has sent, and deals with all else.
    async fn next(&mut self, outlet: Option<&Outlet>) -> Result<Heard, Refusal> {
        loop {
            let (due, search) = self.moving.as_mut().map_or((None, None), |it| (it.due, it.search.as_mut()));
            let is_searching = search.is_some();
            let timer = async {
                if let Some(due) = due { Box::pin(sleep_until(due)).await } else { pending().await }
            };
            let heard = tokio::select! {
                biased;
                () = self.drain.begun(), if !self.has_drained => {
                    self.call.send(Order::Drain);
                    self.has_drained = true;
                    continue;
                }
                Some(found) = OptionFuture::from(search) => {
                    self.go_on_with(found?)?;
                    continue;
                }
                heard = self.call.next(outlet), if !is_searching => heard,
                () = timer => match self.break_silence()? {
                    Some(comment) => Heard::Write(comment),
                    None => continue,
                },
            };
            let is_due = matches!(heard, Heard::Ready) && self.call.take_offer();
            match (heard, &self.question) {
                (Heard::Review, Some(question)) if self.call.has_withdrawn(&question.warrant.shape.name) => {
                    return Err(WITHDRAWN);
                }
                (Heard::Standby(link), Some(question)) => {
                    self.call.stand_by_on(link, 1);
                    let keep = || Order::Keep(0, sv_serve::KeptShape::new(question.warrant.shape.clone()));
                    self.call.standby().into_iter().for_each(|standby| standby.send(keep()));
                }
                (Heard::Leave { is_lost }, _)
                    if self.can_go_on() && !(is_lost && self.call.may_be_fatal()) =>
                {
                    // A retry takes it off its own node, so the move back must not earn it more.
                    let retries = self.moving.as_ref().filter(|_| !is_lost).map_or(RETRIES, |it| it.retries);
                    self.leave(retries, None, is_lost);
                }
                (Heard::Ready, _) if is_due => self.ask_again()?,
                (Heard::Head(head), _) => {
                    self.call.note_served();
                    self.moving
                        .take_if(|it| it.retries == 0 || head.status != StatusCode::SERVICE_UNAVAILABLE);
                    let Some(left) = self.moving.as_ref().map(|it| it.retries - 1) else {
                        return Ok(Heard::Head(head));
                    };
                    self.leave(left, Some(LONGEST_PAUSE / (1 << left)), false);
                }
                (Heard::Leave { is_lost: true }, _) => return Err(BROKEN_OFF),
                (Heard::Review | Heard::Ready | Heard::Standby(_) | Heard::Leave { .. }, _) => {}
                (heard, _) => return Ok(heard),
            }
        }
    }

    fn leave(&mut self, retries: u8, pause: Option<Duration>, is_lost: bool) {
        let successor = self.call.find_successor();
        let search = async move {
            OptionFuture::from(pause.map(sleep)).await;
            Ok((successor.await?, is_lost))
        };
        let due = match self.has_begun {
            true => Some(Instant::now() + COMMENT_AFTER)
                .into_iter()
                .chain(self.moving.as_ref().and_then(|it| it.due))
                .min(),
            false => self.question.as_ref().and_then(|it| it.deadline).map(|it| it.0),
        };
        self.moving = Some(Box::new(Move { retries, search: Some(Box::pin(search)), due }));
    }

    fn go_on_with(&mut self, (next, is_lost): (Conversation, bool)) -> Result<(), Refusal> {
        self.moving.iter_mut().for_each(|it| it.search = None);
        self.call.go_on_with(next);
        if !is_lost {
            return self.ask_again();
        }
        self.call.offer(1, true);
        Ok(())
    }

    /// Gives a stream's comment, unless a worker has been asked. That has the state of the compression, and writes its own.
    fn break_silence(&mut self) -> Result<Option<Write>, Refusal> {
        let moving = self.moving.as_mut().zip(self.question.as_ref());
        let (moving, question) = moving.filter(|_| self.has_begun).ok_or(HELD_UP)?;
        moving.due = Some(Instant::now() + question.settings.heartbeat);
        let has_no_worker = moving.search.is_some() || self.call.is_offered();
        let comment = has_no_worker.then(|| keep_alive(self.call.mark(), question.continuation.may_gzip));
        Ok(comment.inspect(|comment| self.call.set_mark(comment.mark)))
    }

    fn ask_again(&mut self) -> Result<(), Refusal> {
        let (mut question, mark) = (self.question.clone().ok_or(BROKEN_OFF)?, self.call.mark());
        // A worker would give a request that has just expired time to answer.
        if question.continuation.expiry.is_some_and(|expiry| expiry.0 <= Instant::now()) {
            return Err(BROKEN_OFF);
        }
        question.mark = self.has_begun.then_some(mark);
        if mark.position != Position::default() && !planted!("handover-of-a-stream-repeats") {
            (question.continuation.offset, question.continuation.witness) =
                (Offset::Through(mark.position), mark.witness);
        }
        self.call.send(Order::Answer(question));
        self.has_drained = false;
        Ok(())
    }
}
