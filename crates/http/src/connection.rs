//! One connection: TLS or not, then HTTP/1.1 or HTTP/2.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use async_stream::try_stream;
use futures::{FutureExt, StreamExt};
use hyper::Version;
use hyper::header::HeaderMap;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::Mutex;
use sv_serve::Refusal;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;

use crate::Tls;
use crate::api::{Api, Request};
use crate::body::{Body, Pieces};
use crate::socket::{Leased, count_stalled};

/// Bounds both a request's head and what hyper queues for a slow reader.
const BUFFER_BYTES: usize = 96 << 10;
const MAX_STREAMS: u32 = 256;
/// All that a connection beyond the limit gets, which is time for a 503 or a health check.
const CROWDED_TIME: Duration = Duration::from_secs(2);

type Endless = (HeaderMap, Pieces);

trait Transport: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn is_blocked(&self) -> bool;
}

impl Transport for Leased {
    fn is_blocked(&self) -> bool {
        Leased::is_blocked(self)
    }
}

impl Transport for Box<TlsStream<Leased>> {
    fn is_blocked(&self) -> bool {
        self.get_ref().0.is_blocked()
    }
}

/// Errors are the client's own business, and are not logged: they can hold a URL, and so the secret.
pub async fn serve(api: Arc<Api>, tls: Option<Tls>, stream: TcpStream, crowded: bool) {
    if crowded {
        _ = Box::pin(timeout(CROWDED_TIME, negotiate(&api, tls, stream, true))).await;
    } else {
        _ = negotiate(&api, tls, stream, false).await;
    }
}

async fn negotiate(api: &Arc<Api>, tls: Option<Tls>, stream: TcpStream, crowded: bool) -> io::Result<()> {
    let (patience, lease) = (api.config.request_timeout, api.config.lease);
    if let Some(Tls(acceptor)) = tls {
        let stream = Box::pin(timeout(patience, acceptor.accept(Leased::new(stream, lease))));
        let stream = stream.map(|stream| stream?.map(Box::new)).await?;
        let http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        return speak(api, stream, http2, crowded).await;
    }
    let mut start = [0; 3];
    tokio::select! {
        peeked = Box::pin(timeout(patience, stream.peek(&mut start))) => peeked??,
        () = Box::pin(draining(api)) => return Ok(()),
    };
    speak(api, Leased::new(stream, lease), start == *b"PRI", crowded).await
}

/// Each stage is boxed, so that a connection pays only for the one that it is in.
async fn speak(api: &Arc<Api>, transport: impl Transport, http2: bool, crowded: bool) -> io::Result<()> {
    if http2 {
        Box::pin(speak_http2(api, transport, crowded)).await;
    } else if let Some((transport, endless)) = Box::pin(speak_http1(api, transport, crowded)).await {
        Box::pin(send_endless(transport, endless)).await?;
    }
    Ok(())
}

async fn draining(api: &Api) {
    _ = api.draining.subscribe().wait_for(|draining| *draining).await;
}

/// Gives the socket back if a response is endless. Nothing else will be asked on that connection, so
/// hyper's buffers, and its work on every write, would be waste.
async fn speak_http1<T: Transport>(api: &Arc<Api>, transport: T, crowded: bool) -> Option<(T, Endless)> {
    let endless = Arc::new(Mutex::new(None));
    let (shared, slot) = (api.clone(), endless.clone());
    let service = service_fn(move |request: Request| {
        let (api, slot, chunked) = (shared.clone(), slot.clone(), request.version() == Version::HTTP_11);
        let response = async move {
            match api.respond(request, crowded).await.into_parts() {
                (head, Body::Endless(pieces)) if chunked => *slot.lock() = Some((head.headers, pieces)),
                (head, body) => return Ok::<_, Infallible>(hyper::Response::from_parts(head, body)),
            }
            pending().await
        };
        response.boxed()
    });
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(api.config.request_timeout)
        .max_buf_size(BUFFER_BYTES)
        .keep_alive(!crowded)
        .serve_connection(TokioIo::new(transport), service);
    let mut draining = pin!(draining(api).fuse());
    let taken = poll_fn(|cx| {
        if draining.poll_unpin(cx).is_ready() {
            std::pin::Pin::new(&mut connection).graceful_shutdown();
        }
        match connection.poll_unpin(cx) {
            Poll::Ready(_) => Poll::Ready(None),
            Poll::Pending => endless.lock().take().map_or(Poll::Pending, |taken| Poll::Ready(Some(taken))),
        }
    })
    .await?;
    let transport = connection.into_parts().io.into_inner();
    // If it is blocked, the client pipelines, and hyper still had part of an earlier response.
    (!transport.is_blocked()).then_some((transport, taken))
}

/// One write for each piece. On an error the last chunk is never sent, which is how HTTP/1.1 aborts.
async fn send_endless(mut transport: impl Transport, (headers, mut pieces): Endless) -> io::Result<()> {
    let mut frame = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\nconnection: close\r\n".to_vec();
    for (name, value) in &{ headers } {
        frame.extend([name.as_str().as_bytes(), b": ", value.as_bytes(), b"\r\n"].concat());
    }
    frame.extend(b"\r\n");
    loop {
        transport.write_all(&std::mem::take(&mut frame)).await?;
        transport.flush().await?;
        let piece = tokio::select! {
            biased;
            piece = pieces.next() => piece.transpose().map_err(io::Error::other)?,
            _ = transport.read_u8() => return Ok(()),
        };
        let Some(piece) = piece else {
            transport.write_all(b"0\r\n\r\n").await?;
            return transport.shutdown().await;
        };
        frame.reserve(piece.len() + 16);
        write!(frame, "{:x}\r\n", piece.len())?;
        frame.extend_from_slice(&piece);
        frame.extend_from_slice(b"\r\n");
    }
}

async fn speak_http2(api: &Arc<Api>, transport: impl Transport, crowded: bool) {
    // Each request holds a clone until its body is done, so that an idle connection can be told.
    let requests = Arc::new(());
    let (shared, counted) = (api.clone(), Arc::downgrade(&requests));
    let service = service_fn(move |request: Request| {
        let (api, request_guard) = (shared.clone(), counted.upgrade());
        async move {
            let response = api.respond(request, crowded).await;
            let lease = |pieces| leased(pieces, api.config.lease);
            Ok::<_, Infallible>(response.map(|body| body.holding(request_guard).map_pieces(lease)))
        }
    });
    let connection = http2::Builder::new(TokioExecutor::new())
        .max_concurrent_streams(MAX_STREAMS)
        .max_header_list_size(BUFFER_BYTES as u32)
        .max_send_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(transport), service);
    let mut connection = pin!(connection);
    let idle = || async {
        // Twice in a row, so that the gap between two long polls is not mistaken for idleness.
        let mut idle_checks = 0;
        while idle_checks < 2 {
            sleep(api.config.request_timeout / 2).await;
            idle_checks = if Arc::strong_count(&requests) == 1 { idle_checks + 1 } else { 0 };
        }
    };
    tokio::select! {
        _ = &mut connection => return,
        () = draining(api) => {}
        () = idle() => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        _ = connection => {}
        () = idle() => {}
    }
}

/// In HTTP/2 a client can stall one stream while its socket flows. Then nothing polls that body, so a
/// task of its own makes the pieces and watches the lease.
fn leased(mut pieces: Pieces, lease: Duration) -> Pieces {
    let (sender, mut receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        loop {
            let piece = tokio::select! {
                piece = pieces.next() => piece,
                () = sender.closed() => return,
            };
            let last = piece.is_none();
            match sender.send_timeout(piece, lease).await {
                Ok(()) if !last => {}
                Err(mpsc::error::SendTimeoutError::Timeout(_)) => return count_stalled(),
                _ => return,
            }
        }
    });
    let stalled = || Refusal::Unavailable("the client stopped reading".into());
    Box::pin(try_stream! {
        while let Some(piece) = receiver.recv().await.ok_or_else(stalled)? {
            yield piece?;
        }
    })
}
