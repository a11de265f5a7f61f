//! A worker's part in a request of Electric's protocol: it makes the response, and writes it to the link.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::StatusCode;
use hyper::header::{HeaderValue, RETRY_AFTER};
use sv_query::Shape;
use sv_serve::ledger::{self, Note, Phase, Subject, charged};
use sv_serve::{KeptShape, Need, Serve, Ticket};
use tokio::time::{Instant, timeout};

use super::request::{Continuation, Mode};
use super::shapes::{Shapes, ShapesMemory};
use crate::access::warrant::Grant;
use crate::admission::Admission;
use crate::link::line::Line;
use crate::link::messages::{Head, Mark, Signal, Standing, Write};
use crate::link::orders::{Order, Question};
use crate::link::peer::Orders;
use crate::stream::framer::PIECE_BYTES;
use crate::stream::offset::Offset;
use crate::transport::body::Body;
use crate::transport::drain::Drain;
use crate::transport::problem::Problem;
use crate::transport::request_log;
use crate::transport::response::Response;

/// A longer body or piece is written in parts, so that the side with the socket never holds much of it.
const WRITE_BYTES: usize = 2 * PIECE_BYTES;
/// Our client gives a request twice this long.
const QUEUE_TIME: Duration = Duration::from_secs(5);

/// Returns how the response has ended.
pub async fn answer(
    (admission, memory): (Arc<Admission>, Arc<ShapesMemory>),
    (question, ticket): (Box<Question>, Option<Box<Ticket>>),
    line: &Line,
    mut orders: Orders,
) -> Signal {
    let drain = Drain::default();
    // A stream that has moved here keeps its place until it has begun. A poll may have nothing to wait for but a change.
    let ticket = ticket.filter(|_| question.continuation.mode == Mode::Events);
    let write = async {
        let shapes = Shapes::new((admission, memory), &question, line.clone(), drain.clone());
        let (response, _grant) = Box::pin(respond(shapes, question)).await;
        drop(ticket);
        send(response, line).await
    };
    let obey = async {
        if let Some(Order::Drain) = orders.next().await {
            drain.begin();
        }
        pending().await
    };
    tokio::select! {
        biased;
        never = obey => never,
        last = write => last,
    }
}

async fn respond(shapes: Shapes, mut question: Box<Question>) -> (Response, Option<Grant>) {
    let Question { warrant, continuation, preferences, settings, mark, .. } = &mut *question;
    let (began, node) = (Instant::now(), &shapes.admission.node);
    let mut grant = match warrant.grant(&node.quotas) {
        Ok(grant) => grant,
        Err(problem) => return (problem.into_response(), None),
    };
    // An edge that has room passes on new clients of open queries, which nothing else here would refuse.
    let account = shapes.serve.account();
    if matches!(continuation.offset, Offset::Start | Offset::Now) && account.used() > account.limit() {
        return (Problem::from(sv_limits::Full).into_response(), None);
    }
    // The offset is then a worker's own.
    grant.iter_mut().filter(|_| mark.is_some()).for_each(|grant| grant.max_offset_age = None);
    continuation.holder =
        warrant.holder.map(|holder| shapes.admission.recalling(holder, continuation.handle));
    let (shape, continuation) = (&warrant.shape, &*continuation);
    let answer = || shapes.answer(shape, continuation, grant.as_ref());
    let answered = {
        let answering = pin!(async {
            match take_turn(&shapes.serve, &continuation.offset).await? {
                Some(mut ticket) => ticket.run(pin!(shapes.serve.replanning(answer))).await,
                None => shapes.serve.replanning(answer).await,
            }
        });
        tokio::select! {
            biased;
            answered = charged(|| Some(subject(shape, continuation)), answering) => answered,
            problem = shapes.break_silence(continuation.may_gzip) => Err(problem),
        }
    };
    let mut response = match answered {
        Ok(reply) => reply.into_response(shape, continuation, preferences, settings.cache_max_age),
        Err(problem) => {
            request_log::refused(request_log::Subject::Shape(shape), &problem);
            problem.into_response()
        }
    };
    // A deploy may end a refusal that comes before any row is read, and asking again costs little.
    if response.status() == StatusCode::BAD_REQUEST
        && continuation.offset == Offset::Start
        && Box::pin(shapes.serve.subscribe(shape)).await.is_err()
    {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    if continuation.mode == Mode::CatchUp {
        request_log::answered(shape, began.elapsed());
    }
    (response, grant)
}

/// Tells `sharedview top` which query the request is for.
fn subject(shape: &Shape, Continuation { offset, mode, .. }: &Continuation) -> Subject {
    let phase = match mode {
        _ if *offset == Offset::Start => Phase::Opening,
        Mode::CatchUp => Phase::CatchingUp,
        _ => Phase::Polling,
    };
    let shape = KeptShape::new(shape.clone());
    ledger::note(|notes| notes.push(Note::Query(shape.clone(), phase)));
    Subject::query(0, &shape)
}

/// A first sync waits for its turn. It cannot be sent heartbeats, so after a while it is refused, before any work is done.
async fn take_turn(serve: &Serve, offset: &Offset) -> Result<Option<Box<Ticket>>, Problem> {
    if *offset != Offset::Start {
        return Ok(None);
    }
    let turn = Box::pin(timeout(QUEUE_TIME, serve.arrivals().enter(Need::Opening, 1))).await;
    turn.map(|ticket| Some(Box::new(ticket))).map_err(|_| {
        metrics::counter!("sharedview_queries_shed_total").increment(1);
        Problem::Unavailable("this node is too busy to begin another query")
    })
}

async fn send(response: Response, line: &Line) -> Signal {
    let (parts, body) = response.into_parts();
    let is_whole = matches!(&body, Body::Whole(bytes) if bytes.len() <= WRITE_BYTES);
    line.signal(Signal::Head(Box::new(Head {
        status: parts.status.as_u16(),
        headers: parts.headers,
        is_whole,
    })));
    let write =
        |bytes: Bytes| Write { bytes, mark: Mark::default().with(Standing::Torn, None), notes: Vec::new() };
    let mut pieces = match body {
        Body::Whole(bytes) if is_whole => {
            line.write_now(write(bytes));
            return Signal::End;
        }
        Body::Whole(bytes) => stream::iter([Ok(bytes)]).boxed(),
        Body::Pieces(pieces) => pieces,
    };
    while let Some(piece) = pieces.next().await {
        let Ok(mut piece) = piece else { return Signal::Abort };
        while !piece.is_empty() {
            line.write(write(piece.split_to(piece.len().min(WRITE_BYTES)))).await;
        }
    }
    Signal::End
}
