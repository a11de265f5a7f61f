//! HTTP/2, which lets a browser follow more than six shapes.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use hyper::Method;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::frames::FrameByFrame;
use super::shared::{BUFFER_BYTES, Transport};
use crate::server::api::{Api, Request, Routed};
use crate::transport::body::{Body, Pieces};
use crate::transport::browsers;
use crate::transport::callers::Routing;
use crate::transport::response::Response;
use crate::transport::socket::stalled;

const MAX_STREAMS: u32 = 128;

pub async fn serve(api: &Arc<Api>, transport: impl Transport) {
    let streams = TaskTracker::new();
    let caller = transport.socket().caller().clone();
    let retired = CancellationToken::new();
    // This part runs on the connection's task, before it reads another frame.
    let service = service_fn(|request| {
        let retired = browsers::is_browser(request.headers()).then(|| retired.clone());
        respond(api.clone(), Request::new(request, caller.clone()), caller.begin_routing(), retired)
    });
    let connection = Builder::new(StallTimeouts { lease: api.gate.config.lease, streams: streams.clone() })
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(BUFFER_BYTES as u32)
        // Bodies are small and are read at once, so this is the protocol's least and not hyper's megabyte.
        .initial_connection_window_size(65_535)
        .max_send_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(FrameByFrame::new(transport)), service);
    let mut connection = pin!(connection);
    let idle = || async {
        // Two checks in a row must find no stream, so that the gap between two long polls is not mistaken for
        // idleness.
        let mut idle_checks = 0;
        while idle_checks < 2 {
            sleep(api.gate.config.request_timeout / 2).await;
            idle_checks = if streams.is_empty() { idle_checks + 1 } else { 0 };
        }
    };
    tokio::select! {
        biased;
        _ = &mut connection => return,
        // It needs no waker of its own: the connection is woken whenever an anonymous request has been routed.
        () = poll_fn(|_| if caller.should_close() { Poll::Ready(()) } else { Poll::Pending }) => {}
        () = caller.drain.begun() => {}
        () = retired.cancelled() => {}
        () = idle() => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        () = idle() => {}
    }
}

/// A browser's connection takes no more requests once it has a channel. If it died in silence, the browser would send the
/// channel's resume on it too, and a page cannot ask for another.
async fn respond(
    api: Arc<Api>,
    request: Request,
    routing: Option<Routing>,
    retired: Option<CancellationToken>,
) -> Result<Response, Infallible> {
    let is_head = request.method == Method::HEAD;
    let routed = Box::pin(api.route(request)).await;
    drop(routing);
    let response = match routed {
        Routed::Shape(request) => Box::pin(api.answer(request)).await,
        Routed::Post(post) => {
            let response = Box::pin(api.answer_post(post)).await;
            retired.filter(|_| response.status().is_success()).iter().for_each(CancellationToken::cancel);
            response
        }
        Routed::Answered(response) => response,
        Routed::WebSocket(_) => unreachable!("only HTTP/1.1 can upgrade"),
    };
    note_wait(WaitingFor::Client);
    // Hyper leaves out the body of a HEAD only on HTTP/1.
    Ok(response.map(|body| if is_head { Body::default() } else { body.map_pieces(noting_waits) }))
}

/// Whom a stream is waiting for.
#[derive(Clone, Copy)]
enum WaitingFor {
    Engine,
    Client,
}

tokio::task_local! {
    /// Set whenever a stream begins a new wait. [`StallTimeouts`] reads it after each poll of the stream's
    /// task.
    static WAITING_FOR: Cell<Option<WaitingFor>>;
}

fn note_wait(waiting_for: WaitingFor) {
    WAITING_FOR.with(|latest| latest.set(Some(waiting_for)));
}

/// Hyper asks for a piece only when the client has taken the one before, which is the only sign that the client
/// is reading. So a large row is handed over in parts, or a slow client would be taken for a stalled one.
fn noting_waits(mut pieces: Pieces) -> Pieces {
    let mut rest = Bytes::new();
    Box::pin(stream::poll_fn(move |cx| {
        let piece = match rest.is_empty() {
            true => pieces.poll_next_unpin(cx),
            false => Poll::Ready(Some(Ok(std::mem::take(&mut rest)))),
        };
        let piece = piece.map_ok(|mut piece| {
            if piece.len() > BUFFER_BYTES {
                rest = piece.split_off(BUFFER_BYTES);
            }
            piece
        });
        note_wait(if piece.is_ready() { WaitingFor::Client } else { WaitingFor::Engine });
        piece
    }))
}

/// Runs each stream as a task, and resets a stream whose client reads nothing for a lease. The socket's own
/// timeout is not enough: a client can stall one stream while the socket flows, and behind a proxy the other
/// streams belong to other clients.
#[derive(Clone)]
struct StallTimeouts {
    lease: Duration,
    /// Each stream's task holds a strong reference, so the count says whether the connection is idle.
    streams: TaskTracker,
}

impl<F: Future + Send + 'static> hyper::rt::Executor<F> for StallTimeouts {
    fn execute(&self, stream: F) {
        let (lease, counted) = (self.lease, self.streams.token());
        let (mut stream, mut blocked) = (Box::pin(stream), None);
        let timed = poll_fn(move |cx| {
            let _counted = &counted;
            if stream.poll_unpin(cx).is_ready() {
                return Poll::Ready(());
            }
            match WAITING_FOR.with(Cell::take) {
                Some(WaitingFor::Engine) => blocked = None,
                Some(WaitingFor::Client) => blocked = Some(Box::pin(sleep(lease))),
                None => {}
            }
            blocked
                .as_mut()
                .map_or(Poll::Pending, |timer| timer.poll_unpin(cx))
                .map(|()| stalled().increment(1))
        });
        tokio::spawn(WAITING_FOR.scope(Cell::new(None), timed));
    }
}
