//! Answers an HTTP/1 request whose URL or headers are too long.
//!
//! Hyper answers those by itself, with no CORS headers. A browser reports that as a network error, which clients retry for
//! ever. Hyper has no hook for it, so its answer is held back on the way to the socket.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use hyper::StatusCode;
use hyper::header::HeaderValue;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::server::api::{finish, preflight};
use crate::transport::problem::Problem;
use crate::transport::response::Response;

/// No body of ours has a bare line break, so none can be taken for one of these.
const REFUSALS: [&[u8]; 2] =
    [b"HTTP/1.1 414 URI Too Long\r\n", b"HTTP/1.1 431 Request Header Fields Too Large\r\n"];
const MAX_URL_BYTES: usize = 65_534;

/// The transport as hyper sees it.
pub struct Intercepted<T> {
    pub transport: T,
    /// Whether hyper has tried to refuse a request for its size.
    pub has_refused: bool,
}

/// The answer to the request that begins with these bytes. A preflight passes, or the page would never see the refusal.
pub fn answer(request: &[u8]) -> Response {
    finish(if request.starts_with(b"OPTIONS ") {
        Ok(preflight(Some(&HeaderValue::from_static("authorization, *"))))
    } else if request.iter().take(MAX_URL_BYTES).any(|byte| *byte == b'\n') {
        let advice = "a request may have 100 headers, and 96 KiB with its URL";
        Err(Problem::other(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, advice))
    } else {
        let advice = "a URL must be under 64 KiB: keep a long list in a table, and use a subquery";
        Err(Problem::other(StatusCode::URI_TOO_LONG, advice))
    })
}

impl<T: AsyncRead + Unpin> AsyncRead for Intercepted<T> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_read(cx, into)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Intercepted<T> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        match slices {
            [head] if REFUSALS.iter().any(|line| head.starts_with(line)) => {
                self.has_refused = true;
                Poll::Ready(Ok(head.len()))
            }
            _ => Pin::new(&mut self.transport).poll_write_vectored(cx, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.has_refused { Poll::Ready(Ok(())) } else { Pin::new(&mut self.transport).poll_shutdown(cx) }
    }
}
