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
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, Sleep, sleep};

use super::window::Window;

pub struct Paced {
    /// At most one of these two is there, and neither only after an error.
    awake: Option<TcpStream>,
    resting: Option<std::net::TcpStream>,
    rest: Duration,
    timer: Pin<Box<Sleep>>,
    before: Option<(f64, std::sync::Arc<std::sync::atomic::AtomicUsize>)>,
}

impl Paced {
    /// With no rest, it is an ordinary socket.
    pub async fn connect(host: &str, port: u16, rest: Duration) -> io::Result<(Paced, Option<Window>)> {
        let mut error = io::Error::from(io::ErrorKind::AddrNotAvailable);
        for address in lookup_host((host, port)).await? {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            let window = if rest.is_zero() { None } else { Window::new(&socket).ok() };
            socket.set_nodelay(true)?;
            match socket.connect(address).await {
                Ok(socket) => {
                    let (awake, timer) = (Some(socket), Box::pin(sleep(Duration::ZERO)));
                    let before = window
                        .as_ref()
                        .filter(|_| super::window::knob("BEFORE", 0.0) > 0.0)
                        .map(|it| (it.knobs[0], it.size.clone()));
                    return Ok((Paced { awake, resting: None, rest, timer, before }, window));
                }
                Err(failure) => error = failure,
            }
        }
        Err(error)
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
        if let Some((how, size)) = self.before.clone() {
            match size.swap(0, std::sync::atomic::Ordering::Relaxed) {
                0 => {}
                size => super::window::apply(&socket2::SockRef::from(&*self.wake()?), how, size)?,
            }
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
