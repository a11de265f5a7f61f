//! HTTP/1.1. Hyper reads every request, but a live one is answered on the bare socket: it may wait for
//! hours, and hyper would keep 20 KiB of buffers for it. `journal/fan-out.md` has the measurements.
//!
//! HTTP/1.0, which nginx speaks by default, is answered on the bare socket too. It has no chunks, so only the
//! way in which the connection closes tells a whole response from one that was cut short.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, Write};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::SystemTime;

use futures::{FutureExt, StreamExt};
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper::{Method, StatusCode, Version};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{BUFFER_BYTES, Transport, draining, patiently};
use crate::api::{Api, Asked, Request, Routed};
use crate::body::{Body, Pieces};
use crate::callers::Caller;
use crate::reply::Response;

pub async fn speak<T: Transport>(api: &Arc<Api>, mut transport: T) -> io::Result<()> {
    while let Some((mut bare, asked)) = Box::pin(until_live(api, transport)).await {
        let response = bare.unless_closed(Box::pin(api.answer(asked))).await?;
        bare.last |= *api.draining.borrow();
        bare.send(response).await?;
        if bare.last {
            return bare.transport.shutdown().await;
        }
        transport = bare.transport;
        // A change that wakes a crowd would otherwise give every one of them hyper's buffers at once.
        patiently(api, transport.socket().stream().readable()).await?;
    }
    Ok(())
}

/// Lets hyper serve the connection until it has read a live request.
async fn until_live<T: Transport>(api: &Arc<Api>, transport: T) -> Option<(Bare<T>, Box<Asked>)> {
    let live = Arc::new(Mutex::new(None));
    let (shared, caller, slot) = (api.clone(), transport.socket().caller().clone(), live.clone());
    let service =
        service_fn(move |request| respond(shared.clone(), request, caller.clone(), slot.clone()).boxed());
    let mut connection = Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(api.config.request_timeout)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(transport), service);
    let mut draining = pin!(draining(api).fuse());
    let Handover { asked, close, version } = poll_fn(|cx| {
        if draining.poll_unpin(cx).is_ready() {
            Pin::new(&mut connection).graceful_shutdown();
        }
        match connection.poll_unpin(cx) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => live.lock().take().map_or(Poll::Pending, |live| Poll::Ready(Some(live))),
        }
    })
    .await?;
    let parts = connection.into_parts();
    let last = close || version == Version::HTTP_10 || !parts.read_buf.is_empty();
    let bare = Bare { transport: parts.io.into_inner(), version, last };
    // If it is blocked, the client pipelines, and hyper still had part of an earlier response.
    (!bare.transport.socket().is_blocked()).then_some((bare, asked))
}

/// A request that hyper has read, and that is to be answered on the bare socket.
struct Handover {
    asked: Box<Asked>,
    /// Whether its client wants the connection closed afterwards.
    close: bool,
    version: Version,
}

type Slot = Arc<Mutex<Option<Handover>>>;

async fn respond(
    api: Arc<Api>,
    request: hyper::Request<Incoming>,
    caller: Arc<Caller>,
    live: Slot,
) -> Result<Response, Infallible> {
    let version = request.version();
    let is_plain = request.method() == Method::GET && hyper::body::Body::is_end_stream(request.body());
    let lacks_chunks = version == Version::HTTP_10 && request.method() != Method::HEAD;
    let close = request
        .headers()
        .get(CONNECTION)
        .is_some_and(|value| value.as_bytes().eq_ignore_ascii_case(b"close"));
    let mut response = match api.route(Request::new(request, caller.clone())).await {
        Routed::Asked(asked) if lacks_chunks || is_plain && asked.is_live() => {
            *live.lock() = Some(Handover { asked, close: close || caller.should_close(), version });
            pending().await
        }
        Routed::Asked(asked) => Box::pin(api.answer(asked)).await,
        Routed::Answered(response) => response,
    };
    if caller.should_close() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// A connection that hyper has let go of.
struct Bare<T> {
    transport: T,
    version: Version,
    /// Whether it closes after this response. A client that has sent more must then send it again.
    last: bool,
}

impl<T: Transport> Bare<T> {
    /// Waits for `work`, but not for a client that has left.
    async fn unless_closed<W: Future + Unpin>(&mut self, mut work: W) -> io::Result<W::Output> {
        loop {
            let mut unwanted = [0; 64];
            tokio::select! {
                biased;
                done = &mut work => return Ok(done),
                read = self.transport.read(&mut unwanted) => if read? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                },
            }
            self.last = true;
        }
    }

    /// One write for a whole body, or for each piece. After an error the last chunk is never sent, which
    /// is how HTTP/1.1 aborts a response.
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
        while let Some(piece) = self.unless_closed(pieces.next()).await? {
            self.write(chunk(piece.map_err(io::Error::other)?)?).await?;
        }
        self.write(b"0\r\n\r\n".into()).await
    }

    /// Until the body is complete, closing the socket resets the connection, even if the process is killed.
    async fn send_until_close(&mut self, mut head: Vec<u8>, mut pieces: Pieces) -> io::Result<()> {
        self.transport.socket().reset_on_close(true)?;
        head.extend_from_slice(b"\r\n");
        self.write(head).await?;
        while let Some(piece) = self.unless_closed(pieces.next()).await? {
            self.write(piece.map_err(io::Error::other)?.into()).await?;
        }
        self.transport.socket().reset_on_close(false)
    }

    async fn write(&mut self, bytes: Vec<u8>) -> io::Result<()> {
        self.transport.write_all(&bytes).await?;
        self.transport.flush().await
    }
}

/// All but the header that says how the body is framed.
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

fn chunk(piece: bytes::Bytes) -> io::Result<Vec<u8>> {
    let mut chunk = Vec::with_capacity(piece.len() + 16);
    // An empty chunk would end the body.
    if !piece.is_empty() {
        write!(chunk, "{:x}\r\n", piece.len())?;
        chunk.extend_from_slice(&piece);
        chunk.extend_from_slice(b"\r\n");
    }
    Ok(chunk)
}
