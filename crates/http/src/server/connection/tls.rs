//! A connection with TLS, which has no buffer while it is idle. The library's own stream would keep 4 KiB to read into.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::rustls::ProtocolVersion;
use tokio_rustls::rustls::server::UnbufferedServerConnection;
use tokio_rustls::rustls::unbuffered::{
    ConnectionState, EncodeError, EncryptError, InsufficientSizeError, UnbufferedStatus,
};

use super::shared::Transport;
use crate::transport::socket::{ANONYMOUS_READ_BYTES, ClientSocket, Tls};

/// The most that one record holds.
const RECORD_BYTES: usize = 16 << 10;
/// One write takes at most this much.
const WRITE_BYTES: usize = 4 * RECORD_BYTES;
/// Only a handshake's message, of at most 64 KiB, is kept for longer than one record.
const MOST_INCOMING_BYTES: usize = 96 << 10;

pub struct TlsSocket(Box<Session>);

struct Session {
    socket: ClientSocket,
    tls: UnbufferedServerConnection,
    /// What has been read and not yet decrypted, decrypted and not yet taken, and encrypted and not yet written.
    incoming: Vec<u8>,
    plain: Vec<u8>,
    outgoing: Vec<u8>,
    has_peer_closed: bool,
    has_closed: bool,
    /// The library would go on after a record that it has refused.
    has_failed: bool,
}

/// What is to be added to the outgoing records.
#[derive(Clone, Copy)]
enum Output<'a> {
    Nothing,
    Text(&'a [u8]),
    Close,
}

impl TlsSocket {
    pub async fn accept(Tls(config): Tls, socket: ClientSocket) -> io::Result<TlsSocket> {
        let tls = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        let (incoming, plain, outgoing, has_peer_closed, has_closed, has_failed) = Default::default();
        let mut session = Box::new(Session {
            socket,
            tls,
            incoming,
            plain,
            outgoing,
            has_peer_closed,
            has_closed,
            has_failed,
        });
        poll_fn(|cx| -> Poll<io::Result<()>> {
            loop {
                let is_over = !session.tls.is_handshaking();
                // TLS 1.3 then has only tickets to send, which can go with the first response.
                if !is_over || session.tls.protocol_version() != Some(ProtocolVersion::TLSv1_3) {
                    ready!(session.poll_send(cx))?;
                }
                if is_over {
                    return Poll::Ready(Ok(()));
                } else if session.has_peer_closed {
                    return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
                }
                ready!(session.poll_receive(cx))?;
            }
        })
        .await?;
        Ok(TlsSocket(session))
    }

    pub fn is_http2(&self) -> bool {
        self.0.tls.alpn_protocol() == Some(b"h2")
    }
}

/// Removes the first bytes, and frees the buffer if those are all.
fn consume(buffer: &mut Vec<u8>, bytes: usize) {
    if bytes == buffer.len() { *buffer = Vec::new() } else { drop(buffer.drain(..bytes)) }
}

/// Appends what `write` makes, which says how much room it needs if the guess is too small.
fn append(
    buffer: &mut Vec<u8>,
    mut room: usize,
    mut write: impl FnMut(&mut [u8]) -> Result<usize, Option<InsufficientSizeError>>,
) -> io::Result<()> {
    let start = buffer.len();
    loop {
        buffer.resize(start + room, 0);
        let outcome = write(&mut buffer[start..]);
        buffer.truncate(start + outcome.unwrap_or(0));
        match outcome {
            Ok(_) => return Ok(()),
            Err(Some(lack)) => room = lack.required_size,
            Err(None) => return Err(io::Error::other("the session can encrypt no more")),
        }
    }
}

impl Session {
    /// Takes in all the whole records that have been read, and then adds the output.
    fn advance(&mut self, output: Output) -> io::Result<()> {
        let lack = |error| if let EncryptError::InsufficientSize(lack) = error { Some(lack) } else { None };
        loop {
            // What it has left to write is an alert, which tells the client what was wrong.
            if self.has_failed && !self.tls.wants_write() {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let UnbufferedStatus { mut discard, state } = self.tls.process_tls_records(&mut self.incoming);
            let mut outcome = None;
            match state {
                Ok(ConnectionState::ReadTraffic(mut records)) => {
                    while let Some(record) = records.next_record().transpose().map_err(io::Error::other)? {
                        discard += record.discard;
                        self.plain.extend_from_slice(record.payload);
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut record)) => append(&mut self.outgoing, 0, |room| {
                    let lack =
                        |it| if let EncodeError::InsufficientSize(lack) = it { Some(lack) } else { None };
                    record.encode(room).map_err(lack)
                })?,
                Ok(ConnectionState::TransmitTlsData(records)) => records.done(),
                Ok(ConnectionState::PeerClosed) => self.has_peer_closed = true,
                Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                    outcome = Some(match output {
                        Output::Nothing => Ok(()),
                        Output::Text(text) => append(&mut self.outgoing, text.len() + 128, |room| {
                            traffic.encrypt(text, room).map_err(lack)
                        }),
                        Output::Close => append(&mut self.outgoing, 64, |room| {
                            traffic.queue_close_notify(room).map_err(lack)
                        }),
                    })
                }
                Ok(_) if matches!(output, Output::Text(_)) => {
                    outcome = Some(Err(io::ErrorKind::BrokenPipe.into()))
                }
                Ok(_) => outcome = Some(Ok(())),
                Err(_) => self.has_failed = true,
            }
            consume(&mut self.incoming, discard);
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut bytes = [MaybeUninit::uninit(); RECORD_BYTES];
        let mut read = ReadBuf::uninit(&mut bytes);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut read))?;
        if read.filled().is_empty() || self.has_failed {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        } else if self.incoming.len() > MOST_INCOMING_BYTES {
            return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
        }
        self.incoming.extend_from_slice(read.filled());
        let outcome = self.advance(Output::Nothing);
        if outcome.is_err() {
            _ = self.poll_send(cx);
        }
        Poll::Ready(outcome)
    }

    fn poll_room(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.socket.is_blocked() { self.poll_send(cx) } else { Poll::Ready(Ok(())) }
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.outgoing.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.outgoing))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken => consume(&mut self.outgoing, taken),
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Transport for TlsSocket {
    fn socket(&self) -> &ClientSocket {
        &self.0.socket
    }
}

impl AsyncRead for TlsSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let session = &mut *self.0;
        while session.plain.is_empty() && !session.has_peer_closed {
            ready!(session.poll_receive(cx))?;
        }
        let most = if session.socket.caller().is_anonymous() { ANONYMOUS_READ_BYTES } else { usize::MAX };
        let length = session.plain.len().min(into.remaining()).min(most);
        into.put_slice(&session.plain[..length]);
        consume(&mut session.plain, length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.0.poll_room(cx))?;
        let text = &bytes[..bytes.len().min(WRITE_BYTES)];
        self.0.advance(Output::Text(text))?;
        _ = self.0.poll_send(cx)?;
        Poll::Ready(Ok(text.len()))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        ready!(self.0.poll_room(cx))?;
        let mut text = Vec::with_capacity(slices.iter().map(|it| it.len()).sum::<usize>().min(WRITE_BYTES));
        slices.iter().for_each(|it| text.extend_from_slice(&it[..it.len().min(WRITE_BYTES - text.len())]));
        self.poll_write(cx, &text)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.poll_send(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if !std::mem::replace(&mut self.0.has_closed, true) {
            self.0.advance(Output::Close)?;
        }
        ready!(self.0.poll_send(cx))?;
        Pin::new(&mut self.0.socket).poll_shutdown(cx)
    }
}
