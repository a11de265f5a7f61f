//! A channel as server-sent events, for a proxy that cannot upgrade. The request's body has the client's frames, one
//! to a line. The client cannot send any later, so to change anything it makes a new request.

use std::time::Duration;

use futures::future::Abortable;
use futures::{StreamExt, stream};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::header::{CONTENT_ENCODING, HeaderValue};
use tokio::time::timeout;

use super::frames::{Close, MAX_FRAME_BYTES};
use super::poll::Poll;
use super::reception::{CHANNEL_BYTES, Incoming, Reception};
use crate::transport::body::Body;
use crate::transport::problem::Problem;
use crate::transport::response::{self, Response};

/// A line's buffer grows by this much. If it doubled, it would hold more than its caller is charged for.
const LINE_STEP_BYTES: usize = 2048;

/// A request whose body has yet to be read. That is not done while it is routed, since HTTP/2 then reads nothing.
pub struct Post {
    pub(super) reception: Box<Reception>,
    pub(super) body: hyper::body::Incoming,
    pub(super) wants_gzip: bool,
    pub(super) poll: Option<Poll>,
}

impl Post {
    pub async fn answer(self: Box<Self>, patience: Duration) -> Result<Response, Problem> {
        let Post { mut reception, body, wants_gzip, poll } = *self;
        let too_slow = |_| Problem::other(StatusCode::REQUEST_TIMEOUT, "the request's body took too long");
        let evicted =
            |_| Problem::Unavailable("too much memory is held by requests that have no credentials");
        let (stranger, eviction) = reception.caller().for_request();
        stranger.charge(CHANNEL_BYTES);
        reception.stranger = Some(stranger);
        let opening = Abortable::new(timeout(patience, receive_frames(&mut reception, body)), eviction);
        opening.await.map_err(evicted)?.map_err(too_slow)??;
        reception.stranger = None;
        let shapes = reception.shapes();
        let mut writes = reception.run(None::<stream::Empty<_>>);
        if let Some(poll) = poll {
            writes = poll.answer(writes, shapes, wants_gzip);
        }
        let mut response = response::uncached(StatusCode::OK, Body::Pieces(writes.map(Ok).boxed()));
        response::mark_as_events(response.headers_mut());
        response
            .headers_mut()
            .extend(wants_gzip.then_some((CONTENT_ENCODING, HeaderValue::from_static("gzip"))));
        Ok(response)
    }
}

/// Each frame is carried out before the next is read, since the first is what lets a caller send that much.
async fn receive_frames(reception: &mut Reception, mut body: hyper::body::Incoming) -> Result<(), Close> {
    let (mut line, caller) = (Vec::new(), reception.caller().clone());
    while !reception.is_open() {
        // HTTP/2 reads from an anonymous caller only while this waits, since its credentials may take a while to check.
        let (frame, _routing) = caller.reading_until(body.frame()).await;
        let Some(frame) = frame else {
            reception.receive(Incoming::Frame(line)).await?;
            return reception.is_open().then_some(()).ok_or(Close::malformed("the last `open` is missing"));
        };
        let bytes =
            frame.map_err(|_| Close::malformed("the body is cut short"))?.into_data().unwrap_or_default();
        reception.stranger.iter().for_each(|_| caller.refund_decoding(bytes.len()));
        for part in bytes.split_inclusive(|byte| *byte == b'\n') {
            // What follows the first frame is not a stranger's, if that frame has a shape that is authorised.
            reception.stranger.iter().for_each(|stranger| stranger.charge_for_input(part.len()));
            line.reserve_exact((line.len() + part.len()).next_multiple_of(LINE_STEP_BYTES) - line.len());
            line.extend_from_slice(part);
            if line.len() > MAX_FRAME_BYTES + 1 {
                return Err(Close::TooLarge);
            } else if part.ends_with(b"\n") && !reception.is_open() {
                reception.receive(Incoming::Frame(std::mem::take(&mut line))).await?;
            }
        }
    }
    Ok(())
}
