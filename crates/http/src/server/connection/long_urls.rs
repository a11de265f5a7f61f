//! Stops hyper from reading a URL that is too long for it. Its own 414 has no CORS headers, so a browser would report a
//! network error, and the client would retry for ever.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The line of a GET with the longest URL that hyper takes.
const MAX_LINE_BYTES: usize = "GET  HTTP/1.1\r".len() + 65_534;

/// What is known of the next request's first line.
#[derive(Clone, Copy, Default)]
pub enum Line {
    #[default]
    Awaited,
    Begun {
        bytes: usize,
        is_preflight: bool,
    },
    TooLong {
        is_preflight: bool,
    },
    /// It has ended, or comes after a body whose end only hyper knows.
    Unwatched,
}

/// A transport whose read fails once a request's line is too long. Whoever is given each request must reset `line`.
pub struct Watched<T> {
    pub transport: T,
    pub line: Arc<Mutex<Line>>,
}

impl<T: AsyncRead + Unpin> AsyncRead for Watched<T> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.transport).poll_read(cx, buffer))?;
        let (read, mut line) = (&buffer.filled()[start..], self.line.lock());
        let (earlier, is_preflight) = match *line {
            Line::Awaited => (0, read.starts_with(b"O")),
            Line::Begun { bytes, is_preflight } => (bytes, is_preflight),
            Line::TooLong { .. } | Line::Unwatched => return Poll::Ready(Ok(())),
        };
        let end = memchr::memchr(b'\n', read);
        let bytes = earlier + end.unwrap_or(read.len());
        // Hyper may make a line's first read while it is still answering the request before, but no further one.
        if earlier > 0 && bytes > MAX_LINE_BYTES {
            *line = Line::TooLong { is_preflight };
            buffer.set_filled(start);
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        *line = if end.is_some() { Line::Unwatched } else { Line::Begun { bytes, is_preflight } };
        Poll::Ready(Ok(()))
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Watched<T> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}
