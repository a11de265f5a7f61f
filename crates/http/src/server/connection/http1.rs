//! HTTP/1.1. Hyper parses every request, but the response to a live one is written directly to the socket. It
//! may last for hours, and hyper would keep 20 KiB of buffers for it. `journal/fan-out.md` has the
//! measurements.
//!
//! Responses to HTTP/1.0, which nginx speaks by default, are written directly too. That version has no chunked
//! encoding, so only the way in which the connection closes tells a whole response from a truncated one.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, SystemTime};

use futures::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper::{Method, StatusCode, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::oversized::{self, Intercepted};
use super::shared::{BUFFER_BYTES, Transport, await_request};
use crate::channel::websocket::Upgrade;
use crate::electric::endpoint::ShapeRequest;
use crate::server::api::{Api, Request, Routed};
use crate::transport::body::{Body, Pieces};
use crate::transport::callers::Caller;
use crate::transport::outlet::{Framing, OUTLET, Outlet, chunk};
use crate::transport::response::Response;

const LINGER: Duration = Duration::from_secs(5);

pub async fn serve<T: Transport>(api: &Arc<Api>, mut transport: T) -> io::Result<()> {
    let drain = transport.socket().caller().drain.clone();
    while let Some((mut raw, request)) = Box::pin(until_live(api, transport)).await {
        let response = match request {
            Live::Shape(request) => raw.unless_closed(Box::pin(api.answer(request))).await?,
            Live::Events(response) => *response,
            Live::WebSocket(upgrade) => return Box::pin(upgrade.serve(raw.outlet)).await,
        };
        raw.last |= drain.has_begun();
        raw.send(response).await?;
        if raw.last {
            return Box::pin(close(raw.outlet.into_transport())).await;
        }
        transport = raw.outlet.into_transport();
        // Hyper's buffers are allocated only once the next request arrives. Otherwise a change that ends
        // thousands of long polls would allocate them for all at once.
        await_request(api, &drain, transport.socket().stream().readable()).await?;
    }
    Ok(())
}

/// Lets hyper serve the connection until it has read a live request.
async fn until_live<T: Transport>(api: &Arc<Api>, transport: T) -> Option<(RawConnection<T>, Live)> {
    let (live, drain) = (Arc::new(Mutex::new(None)), transport.socket().caller().drain.clone());
    let (shared, caller, cell) = (api.clone(), transport.socket().caller().clone(), live.clone());
    let service =
        service_fn(move |request| respond(shared.clone(), request, caller.clone(), cell.clone()).boxed());
    let mut connection = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(api.gate.config.request_timeout)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(Intercepted { transport, has_refused: false }), service);
    let mut draining = pin!(drain.begun().fuse());
    let handover = poll_fn(|cx| {
        if draining.poll_unpin(cx).is_ready() {
            Pin::new(&mut connection).graceful_shutdown();
        }
        match connection.poll_unpin(cx) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => live.lock().take().map_or(Poll::Pending, |live| Poll::Ready(Some(live))),
        }
    })
    .await;
    let parts = connection.into_parts();
    let Intercepted { transport, has_refused } = parts.io.into_inner();
    if has_refused {
        let mut raw = RawConnection { outlet: Outlet::new(transport), version: Version::HTTP_11, last: true };
        Box::pin(raw.send(oversized::answer(&parts.read_buf))).await.ok()?;
        _ = Box::pin(close(raw.outlet.into_transport())).await;
        return None;
    }
    let Some(Handover { request, close, version }) = handover else {
        // A client that has stopped reading would not get its answer anyway.
        if !transport.socket().is_blocked() {
            _ = Box::pin(close(transport)).await;
        }
        return None;
    };
    let last = close || version == Version::HTTP_10 || !parts.read_buf.is_empty();
    // A blocked socket means that the client pipelines, and that hyper had not written all of an earlier
    // response. That part is lost, so the connection is closed.
    (!transport.socket().is_blocked())
        .then(|| (RawConnection { outlet: Outlet::new(transport), version, last }, request))
}

/// Closing a socket that has unread input resets the connection. The client would lose the answer, and a proxy that is still
/// sending the body would take the node for dead. So this discards the input until the client has closed too.
async fn close(mut transport: impl Transport) -> io::Result<()> {
    transport.shutdown().await?;
    let socket = transport.socket();
    // It reads beneath the transport, which would charge an anonymous caller for bytes that take no memory.
    let read = || socket.stream().try_read(&mut [0; 32 << 10]);
    let discard = async {
        while socket.stream().readable().await.is_ok() {
            match read() {
                Ok(0) => break,
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => break,
                _ => tokio::task::yield_now().await,
            }
        }
    };
    tokio::select! {
        biased;
        _ = timeout(LINGER, discard) => Ok(()),
        () = socket.caller().drain.begun() => Ok(()),
    }
}

/// A request that hyper has parsed, and whose response is to be written directly to the socket.
struct Handover {
    request: Live,
    /// Whether the connection is to be closed afterwards.
    close: bool,
    version: Version,
}

enum Live {
    Shape(Box<ShapeRequest>),
    /// A channel that was opened by POST.
    Events(Box<Response>),
    WebSocket(Box<Upgrade>),
}

type HandoverCell = Arc<Mutex<Option<Handover>>>;

async fn respond(
    api: Arc<Api>,
    request: hyper::Request<Incoming>,
    caller: Arc<Caller>,
    live: HandoverCell,
) -> Result<Response, Infallible> {
    let version = request.version();
    let has_body = !hyper::body::Body::is_end_stream(request.body());
    let is_plain = request.method() == Method::GET && !has_body;
    let lacks_chunks = version == Version::HTTP_10 && request.method() != Method::HEAD;
    let close = request
        .headers()
        .get(CONNECTION)
        .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"close"));
    let hand_over = |request| {
        // Only hyper knows how much of a body is unread, and the rest would be taken for the next request.
        let close = close || has_body || caller.should_close();
        *live.lock() = Some(Handover { request, close, version });
        pending()
    };
    let mut response = match api.route(Request::new(request, caller.clone())).await {
        Routed::Shape(request) if lacks_chunks || is_plain && request.is_live() => {
            hand_over(Live::Shape(request)).await
        }
        Routed::Shape(request) => Box::pin(api.answer(request)).await,
        Routed::Post(post) => match Box::pin(api.answer_post(post)).await {
            response if response.status().is_success() => hand_over(Live::Events(Box::new(response))).await,
            refusal => refusal,
        },
        Routed::WebSocket(upgrade) => hand_over(Live::WebSocket(upgrade)).await,
        Routed::Answered(response) => response,
    };
    if caller.should_close() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// A connection that has been taken back from hyper, and is written to directly.
struct RawConnection<T> {
    outlet: Outlet<T>,
    version: Version,
    /// Whether the connection closes after this response. A client that has pipelined more requests must send
    /// them again.
    last: bool,
}

impl<T: Transport> RawConnection<T> {
    /// Waits for `work`, and fails if the client closes the connection first.
    async fn unless_closed<W: Future + Unpin>(&mut self, mut work: W) -> io::Result<W::Output> {
        loop {
            let mut unwanted = [0; 64];
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                read = self.outlet.read(&mut unwanted) => if read? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                },
            }
            self.last = true;
        }
    }

    /// Writes a whole body at once, or a streamed one a chunk at a time. After an error the final chunk is
    /// never sent, which is how HTTP/1.1 aborts a response.
    async fn send(&mut self, response: Response) -> io::Result<()> {
        let status = response.status();
        let (mut head, body) = head(response, self.last)?;
        let mut pieces = match body {
            _ if status == StatusCode::NOT_MODIFIED => {
                return self.write([&head, &b"\r\n"[..]].concat()).await;
            }
            Body::Pieces(pieces) if self.version == Version::HTTP_10 => {
                return Box::pin(self.send_until_close(head, pieces)).await;
            }
            Body::Pieces(pieces) => pieces,
            Body::Whole(body) => {
                write!(head, "content-length: {}\r\n\r\n", body.len())?;
                head.extend_from_slice(&body);
                return self.write(head).await;
            }
        };
        head.extend_from_slice(b"transfer-encoding: chunked\r\n\r\n");
        self.write(head).await?;
        let outlet = self.outlet.lend(Framing::Chunk);
        let mut next =
            poll_fn(|context| OUTLET.sync_scope(outlet.clone(), || pieces.poll_next_unpin(context)));
        while let Some(piece) = self.unless_closed(&mut next).await? {
            self.write(chunk(&piece.map_err(io::Error::other)?)).await?;
        }
        self.write(b"0\r\n\r\n".into()).await
    }

    /// Until the body is complete, closing the socket resets the connection, even if the process is killed.
    async fn send_until_close(&mut self, mut head: Vec<u8>, mut pieces: Pieces) -> io::Result<()> {
        self.outlet.transport().socket().reset_on_close(true)?;
        head.extend_from_slice(b"\r\n");
        self.write(head).await?;
        while let Some(piece) = self.unless_closed(pieces.next()).await? {
            self.write(piece.map_err(io::Error::other)?.into()).await?;
        }
        self.outlet.transport().socket().reset_on_close(false)
    }

    async fn write(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        self.outlet.write_all(&bytes).await?;
        self.outlet.flush().await
    }
}

/// Encodes the status line and the headers, except for `content-length` or `transfer-encoding`.
fn head(response: Response, last: bool) -> io::Result<(Vec<u8>, Body)> {
    let mut head = Vec::with_capacity(2048);
    let date = httpdate::HttpDate::from(SystemTime::now());
    write!(head, "HTTP/1.1 {}\r\ndate: {date}\r\n", response.status())?;
    for (name, value) in response.headers() {
        for part in [name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"] {
            head.extend_from_slice(part);
        }
    }
    if last {
        head.extend_from_slice(b"connection: close\r\n");
    }
    Ok((head, response.into_body()))
}
