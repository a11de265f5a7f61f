//! A socket that pauses ("rests") between reads, so that each read returns many messages.
//!
//! The walsender sends each of a commit's three messages by itself. A reader that waits on the socket is
//! woken for nearly every one, at a cost to both sides. Merely sleeping does not help, since the runtime
//! is still woken, so the socket is taken out of the runtime while it rests.
//!
//! The rests are in proportion to the load, so a quiet stream has none. They also give a narrow `window` time to close.
//! They stop while the stream is [late](Window::is_late).

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::{SockRef, Socket};
use sv_ports::Pace;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use super::window::{WIDEST_BYTES, Window};
use super::{Connection, buffer, dial};

/// What the steering asks of the socket.
#[derive(Default)]
struct Wanted {
    /// The width to give the window after each rest, or 0 to leave it alone.
    width: AtomicUsize,
    skips_rests: AtomicBool,
}

/// Sets the width of a `Paced` socket's window, from above TLS, where the messages can be read.
pub struct Steering {
    socket: Socket,
    window: Window,
    origin: Instant,
    /// In seconds. See [`Connection::note_commit`].
    unsent_for: f64,
    wanted: Arc<Wanted>,
}

impl Steering {
    /// Notes a read, and when the newest message so far was sent by the source's clock.
    pub fn observe(&mut self, received: usize, sent_micros: i64) {
        let now = self.origin.elapsed().as_secs_f64();
        let round_trip = buffer::round_trip(&self.socket).unwrap_or(0.0);
        self.window.observe(now, received, sent_micros as f64 / 1e6, round_trip);
        let bytes = self.window.relax(now, std::mem::take(&mut self.unsent_for));
        self.wanted.width.store(bytes, Ordering::Relaxed);
        self.wanted.skips_rests.store(self.window.is_late, Ordering::Relaxed);
    }
}

impl Connection {
    /// Tells the steering how long after its commit the walsender sent a transaction.
    pub fn note_commit(&mut self, unsent_micros: i64) {
        self.steering.iter_mut().for_each(|steering| steering.unsent_for = unsent_micros as f64 / 1e6);
    }
}

pub struct Paced {
    /// At most one of these two is there, and neither only after an error.
    awake: Option<TcpStream>,
    resting: Option<std::net::TcpStream>,
    /// `None` for an ordinary socket.
    pace: Option<Pace>,
    timer: Pin<Box<Sleep>>,
    wanted: Arc<Wanted>,
    /// The width that the window was last given.
    width: usize,
}

impl Paced {
    /// `rest` is the longest rest. If that is zero, the result behaves as an ordinary socket.
    pub async fn connect(addresses: &[SocketAddr], rest: Duration) -> io::Result<(Paced, Option<Steering>)> {
        let prepare = |socket: &SockRef<'_>| !rest.is_zero() && buffer::prepare(socket).is_ok();
        let (socket, is_steered) = dial::any(addresses.iter().copied(), prepare).await?;
        let (origin, wanted) = (Instant::now(), Arc::<Wanted>::default());
        let copy = is_steered.then(|| SockRef::from(&socket).try_clone()).transpose()?;
        let steering = copy.map(|socket| Steering {
            socket,
            window: Window::new(),
            origin,
            unsent_for: 0.0,
            wanted: wanted.clone(),
        });
        let (awake, timer) = (Some(socket), Box::pin(sleep(Duration::ZERO)));
        let pace = (!rest.is_zero()).then(|| Pace::new(rest, origin));
        Ok((Paced { awake, resting: None, pace, timer, wanted, width: 0 }, steering))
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
        let was_resting = self.resting.is_some();
        if was_resting {
            ready!(self.timer.as_mut().poll(context));
        }
        let wanted = self.wanted.width.load(Ordering::Relaxed);
        let stays_open = wanted.min(self.width) == WIDEST_BYTES;
        if wanted > self.width || (was_resting && wanted > 0 && !stays_open) {
            buffer::resize(&SockRef::from(&*self.wake()?), wanted)?;
            self.width = wanted;
        }
        let room = buffer.remaining();
        ready!(self.wake()?.poll_read(context, buffer))?;
        if let Some(pace) = &mut self.pace {
            let now = Instant::now();
            pace.note_batch(now, room - buffer.remaining());
            let due = pace.due();
            // A read that fills the buffer has more behind it.
            if buffer.remaining() > 0 && due > now && !self.wanted.skips_rests.load(Ordering::Relaxed) {
                self.resting = self.awake.take().map(TcpStream::into_std).transpose()?;
                self.timer.as_mut().reset(due);
            }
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
