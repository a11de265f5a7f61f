//! A socket that rests between reads.
//!
//! The walsender sends each of a commit's three messages by itself. A reader that waits on the socket is
//! woken for nearly every one, at a cost to both sides. Merely sleeping does not help, since the runtime
//! is still woken, so the socket is taken out of the runtime while it rests.
//!
//! Each of those sends is also a packet, unless the TCP window is closed, when it only appends to a buffer.
//! So on loopback the window is kept narrow. Over a network that would cap the rate, so `window` steers it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, Sleep, sleep};

use super::window::Window;

/// The kernel doubles this, and charges each small packet far more than its bytes.
const WINDOW_BYTES: u32 = 32 << 10;
/// A window smaller than a segment reopens only on TCP's 200 ms timer, and loopback's segments are 64 KB.
const SEGMENT_BYTES: u32 = WINDOW_BYTES / 8;
/// A burst of this size may have closed the window, so there may be more behind it.
const FULL_BYTES: usize = WINDOW_BYTES as usize / 4;
/// After a full burst the rest is this many times longer, so that the window is closed for most of it.
const BUSY_RESTS: u32 = 10;
/// With shorter rests, a steered window would be so narrow that the kernel dropped packets.
const STEERED_RESTS: u32 = 2;

pub struct Paced {
    /// At most one of these two is there, and neither only after an error.
    awake: Option<TcpStream>,
    resting: Option<std::net::TcpStream>,
    rest: Duration,
    /// What has been read since the socket was last empty.
    burst: usize,
    narrow: bool,
    /// Whether there has been a full burst since the last rest.
    busy: bool,
    timer: Pin<Box<Sleep>>,
    /// From the window, if it is steered.
    wanted: Option<Arc<AtomicUsize>>,
}

impl Paced {
    /// With no rest, it is an ordinary socket.
    pub async fn connect(host: &str, port: u16, rest: Duration) -> io::Result<(Paced, Option<Window>)> {
        let mut error = io::Error::from(io::ErrorKind::AddrNotAvailable);
        for address in lookup_host((host, port)).await? {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            let narrow = cfg!(target_os = "linux") && !rest.is_zero() && address.ip().is_loopback();
            if narrow {
                socket.set_recv_buffer_size(WINDOW_BYTES)?;
                SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES)?;
            }
            let steered = cfg!(target_os = "linux") && !rest.is_zero() && !narrow;
            let window = if steered { Window::steer(&socket, address).await.ok().flatten() } else { None };
            let rest = if window.is_some() { rest * STEERED_RESTS } else { rest };
            socket.set_nodelay(true)?;
            match socket.connect(address).await {
                Ok(socket) => {
                    let wanted = window.as_ref().map(|window| window.wanted.clone());
                    let (awake, timer) = (Some(socket), Box::pin(sleep(Duration::ZERO)));
                    return Ok((
                        Paced { awake, resting: None, rest, burst: 0, narrow, busy: false, timer, wanted },
                        window,
                    ));
                }
                Err(failure) => error = failure,
            }
        }
        Err(error)
    }

    /// A read promises the sender the whole buffer. Shrinking it just afterwards would drop packets.
    fn resize(&mut self) -> io::Result<()> {
        match self.wanted.as_ref().map_or(0, |wanted| wanted.swap(0, Ordering::Relaxed)) {
            0 => Ok(()),
            bytes => SockRef::from(&*self.wake()?).set_recv_buffer_size(bytes),
        }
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
        self.resize()?;
        let before = buffer.filled().len();
        ready!(self.wake()?.poll_read(context, buffer))?;
        self.burst = self.burst.saturating_add(buffer.filled().len() - before);
        // A read that fills the buffer has more behind it.
        if buffer.remaining() == 0 || self.rest.is_zero() {
            return Poll::Ready(Ok(()));
        }
        if std::mem::take(&mut self.burst) >= FULL_BYTES && self.narrow {
            self.busy = true;
        } else {
            self.resting = self.awake.take().map(TcpStream::into_std).transpose()?;
            let rests = if std::mem::take(&mut self.busy) { BUSY_RESTS } else { 1 };
            let until = Instant::now() + self.rest * rests;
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
