//! Lets an anonymous HTTP/2 connection make one request at a time.
//!
//! HTTP/2's own limits are fixed at the handshake, and must suit a proxy: 128 streams, each with long headers.
//! Header compression lets a few hundred bytes fill all of that. So until the connection has authenticated, the
//! library is handed one frame at a time, and nothing while a request is being routed. A header block is held back
//! until it is complete, because its decoded form can be a hundred times its size.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::shared::Transport;

/// RFC 9113, sections 3.4, 4.1, 6.2 and 6.10.
const PREFACE_BYTES: usize = 24;
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS: u8 = 1;
const PUSH_PROMISE: u8 = 5;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

pub struct FrameByFrame<T> {
    transport: T,
    /// Read from the transport, and not yet handed over.
    buffer: Vec<u8>,
    /// How much of the buffer may be handed over now.
    released: usize,
    /// Where the first frame that has not been looked at begins.
    scanned: usize,
    /// Set after a frame, so that the library starts the request in it before it is given the next.
    must_yield: bool,
}

impl<T: Transport> FrameByFrame<T> {
    pub fn new(transport: T) -> FrameByFrame<T> {
        FrameByFrame { transport, buffer: Vec::new(), released: 0, scanned: PREFACE_BYTES, must_yield: false }
    }

    /// Where the first whole frame in the buffer ends, or the last frame of the first whole header block.
    fn end_of_frame(&mut self) -> Option<usize> {
        loop {
            let &[a, b, c, kind, flags] = self.buffer.get(self.scanned..)?.first_chunk()?;
            let end = self.scanned + FRAME_HEADER_BYTES + u32::from_be_bytes([0, a, b, c]) as usize;
            if end > self.buffer.len() {
                return None;
            }
            self.scanned = end;
            if !matches!(kind, HEADERS | PUSH_PROMISE | CONTINUATION) || flags & END_HEADERS != 0 {
                return Some(std::mem::take(&mut self.scanned));
            }
        }
    }

    /// Waits until another frame may be handed over, and gives its length. It is zero at the end of the stream.
    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<usize>> {
        if std::mem::take(&mut self.must_yield) {
            return yield_now(cx);
        }
        ready!(self.transport.socket().caller().poll_routed(cx));
        // More requests would only queue more responses. The socket wakes this task when it takes a write.
        if self.transport.socket().is_blocked() {
            return Poll::Pending;
        }
        let mut end = self.end_of_frame();
        if end.is_none() {
            let mut bytes = [0; 4096];
            let mut read = ReadBuf::new(&mut bytes);
            ready!(Pin::new(&mut self.transport).poll_read(cx, &mut read))?;
            self.buffer.extend_from_slice(read.filled());
            end = if read.filled().is_empty() { Some(0) } else { self.end_of_frame() };
        }
        // The read may have had this connection evicted, which takes effect when its task is next polled.
        let Some(end) = end else { return yield_now(cx) };
        self.must_yield = true;
        Poll::Ready(Ok(end))
    }
}

fn yield_now<T>(cx: &mut Context<'_>) -> Poll<T> {
    cx.waker().wake_by_ref();
    Poll::Pending
}

impl<T: Transport> AsyncRead for FrameByFrame<T> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !this.transport.socket().caller().is_anonymous() {
            if this.buffer.is_empty() {
                return Pin::new(&mut this.transport).poll_read(cx, into);
            }
            this.released = this.buffer.len();
        } else if this.released == 0 {
            this.released = ready!(this.poll_frame(cx))?;
        }
        let length = this.released.min(into.remaining());
        into.put_slice(&this.buffer[..length]);
        this.buffer = this.buffer.split_off(length);
        this.released -= length;
        Poll::Ready(Ok(()))
    }
}

impl<T: Transport> AsyncWrite for FrameByFrame<T> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.transport).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.transport.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.transport).poll_shutdown(cx)
    }
}
