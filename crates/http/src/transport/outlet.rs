//! A connection that another task may write to while its own has nothing to send.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use futures::FutureExt;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::unconstrained;

use crate::stream::spare;

tokio::task_local! {
    /// The connection to which this task writes a body or a channel. Whenever that is polled, all that it has given is written.
    pub static OUTLET: Outlet;
}

pub struct Outlet<T: ?Sized = dyn AsyncWrite + Send + Unpin>(Arc<Mutex<Line<T>>>);

/// What is put around each write of a borrower.
#[derive(PartialEq)]
pub enum Framing {
    None,
    Chunk,
}

struct Line<T: ?Sized> {
    /// The rest of a write that the socket did not take. It goes before anything else.
    unsent: Vec<u8>,
    framing: Framing,
    transport: T,
}

impl<T: ?Sized> Clone for Outlet<T> {
    fn clone(&self) -> Self {
        Outlet(self.0.clone())
    }
}

impl<T: AsyncWrite + Send + Unpin + 'static> Outlet<T> {
    pub fn new(transport: T) -> Outlet<T> {
        Outlet(Arc::new(Mutex::new(Line { unsent: Vec::new(), framing: Framing::None, transport })))
    }

    pub fn lend(&self, framing: Framing) -> Outlet {
        self.0.lock().framing = framing;
        Outlet(self.0.clone())
    }

    pub fn transport(&self) -> MappedMutexGuard<'_, T> {
        MutexGuard::map(self.0.lock(), |line| &mut line.transport)
    }

    /// It panics if the connection is still lent.
    pub fn into_transport(self) -> T {
        Arc::into_inner(self.0).expect("a response's body has been dropped").into_inner().transport
    }
}

impl Outlet {
    /// Takes all the bytes without waiting. Returns false if some are still to be sent, which the connection's own task
    /// must then do with a flush.
    pub fn write_now(&self, bytes: &[u8]) -> bool {
        let line = &mut *self.0.lock();
        assert!(line.unsent.is_empty(), "a connection is flushed before it is lent again");
        let chunk = (line.framing == Framing::Chunk).then(|| add_chunk(spare::take(), bytes));
        let bytes = chunk.as_deref().unwrap_or(bytes);
        let write = async {
            let (mut transport, context) =
                (Pin::new(&mut line.transport), &mut Context::from_waker(Waker::noop()));
            let taken = match transport.as_mut().poll_write(context, bytes) {
                Poll::Ready(Ok(taken)) => taken,
                _ => 0,
            };
            line.unsent = bytes[taken..].to_vec();
            line.unsent.is_empty() && matches!(transport.poll_flush(context), Poll::Ready(Ok(())))
        };
        // The runtime would otherwise make a busy task's writes pending, as if their sockets were full.
        let is_sent = unconstrained(write).now_or_never().expect("it awaits nothing");
        chunk.into_iter().for_each(spare::give);
        is_sent
    }
}

impl<T: AsyncWrite + Unpin> Line<T> {
    fn poll_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Pin<&mut T>>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.transport).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken => self.unsent = self.unsent[taken..].to_vec(),
            }
        }
        Poll::Ready(Ok(Pin::new(&mut self.transport)))
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Outlet<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().transport).poll_read(context, into)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Outlet<T> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.0.lock().poll_unsent(context))?.poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.0.lock().poll_unsent(context))?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.0.lock().poll_unsent(context))?.poll_shutdown(context)
    }
}

/// A piece of a body in HTTP/1.1's chunked encoding.
pub fn chunk(piece: &[u8]) -> Vec<u8> {
    add_chunk(Vec::new(), piece)
}

fn add_chunk(mut chunk: Vec<u8>, piece: &[u8]) -> Vec<u8> {
    chunk.reserve(piece.len() + 16);
    // An empty chunk would end the body.
    if !piece.is_empty() {
        let digit = |place: u32| b"0123456789abcdef"[piece.len() >> (4 * place) & 15];
        chunk.extend((0..=piece.len().ilog(16)).rev().map(digit).chain(*b"\r\n"));
        chunk.extend_from_slice(piece);
        chunk.extend_from_slice(b"\r\n");
    }
    chunk
}
