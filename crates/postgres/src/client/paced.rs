//! A socket that rests between reads.
//!
//! The walsender sends each of a commit's three messages by itself. A reader that waits on the socket is
//! woken for nearly every one, at a cost to both sides. Merely sleeping does not help, since the runtime
//! is still woken, so the socket is taken out of the runtime while it rests.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

pub struct Paced {
    /// At most one of these two is there, and neither only after an error.
    awake: Option<TcpStream>,
    resting: Option<std::net::TcpStream>,
    rest: Duration,
    timer: Pin<Box<Sleep>>,
}

impl Paced {
    /// With no rest, it is an ordinary socket.
    pub fn new(socket: TcpStream, rest: Duration) -> Paced {
        Paced { awake: Some(socket), resting: None, rest, timer: Box::pin(sleep(Duration::ZERO)) }
    }

    fn wake(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if let Some(socket) = self.resting.take() {
            self.awake = Some(TcpStream::from_std(socket)?);
        }
        self.awake.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Paced {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.resting.is_some() {
            ready!(self.timer.as_mut().poll(context));
        }
        ready!(self.wake()?.poll_read(context, buffer))?;
        // A read that fills the buffer has more behind it.
        if buffer.remaining() > 0 && !self.rest.is_zero() {
            self.resting = self.awake.take().map(TcpStream::into_std).transpose()?;
            let until = Instant::now() + self.rest;
            self.timer.as_mut().reset(until);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Paced {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.wake()?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.wake()?.poll_shutdown(context)
    }
}
