//! Just enough HTTP/1.1, with no buffer of its own for each connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::task::{Poll, ready};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeValLike;
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::{TcpSocket, TcpStream};

use super::tls::Tls;

/// How long a response may be silent before the client gives up, as in the real client.
const SILENCE: Duration = Duration::from_secs(45);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

thread_local! {
    /// One client works through at most this much while the others wait.
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 16 << 10]);
}

#[derive(Debug, Default)]
pub struct Head {
    pub status: u16,
    pub handle: Option<String>,
    pub offset: Option<String>,
    pub cursor: Option<String>,
    pub refetch_reason: Option<String>,
    pub closes: bool,
    pub gzipped: bool,
}

pub enum Piece<'a> {
    Head(Head),
    Body(&'a [u8]),
}

pub struct Connection {
    stream: TcpStream,
    tls: Option<Box<Tls>>,
    /// The microseconds that this end has taken over the handshake and over what it has read since, counted from when
    /// the bytes reached the socket.
    pub own_delay: i64,
}

impl Connection {
    /// On loopback, `source` picks one of many addresses, so that ports do not run out.
    pub async fn open(node: SocketAddr, source: u8, receive_buffer: Option<u32>) -> Result<Connection> {
        super::silent_nodes::check(node)?;
        let socket = if node.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        if node.is_ipv4() && node.ip().is_loopback() {
            setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
            socket.bind((Ipv4Addr::new(127, 0, 1, source), 0).into())?;
        }
        receive_buffer.map(|bytes| socket.set_recv_buffer_size(bytes)).transpose()?;
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, socket.connect(node)).await??;
        stream.set_nodelay(true)?;
        setsockopt(&stream, sockopt::ReceiveTimestamp, &true)?;
        Ok(Connection { stream, tls: None, own_delay: 0 })
    }

    pub async fn secure(mut self, tls: Box<Tls>) -> Result<Connection> {
        self.tls = Some(tls);
        self.write(&[]).await?;
        while self.tls.as_ref().is_some_and(|tls| tls.is_handshaking()) {
            self.read(&mut Response::default(), |_| Ok(())).await?;
            self.write(&[]).await?;
        }
        Ok(self)
    }

    /// Drops every packet that arrives from now on, so that the kernel acknowledges none, as if a laptop had been shut.
    pub fn fall_silent(&self) -> io::Result<()> {
        const RETURN: u16 = 0x06;
        SockRef::from(&self.stream).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)])
    }

    /// Makes a request, and reads all of its response.
    pub async fn exchange(&mut self, target: &str, headers: &str) -> Result<(Head, Vec<u8>)> {
        let (mut response, mut head, mut body) =
            (self.request(target, headers).await?, Head::default(), Vec::new());
        while !response.is_complete() {
            let take = |piece: Piece| {
                match piece {
                    Piece::Head(whole) => head = whole,
                    Piece::Body(bytes) => body.extend(bytes),
                }
                Ok(())
            };
            self.read(&mut response, take).await?;
        }
        Ok((head, body))
    }

    pub async fn get(&mut self, target: &str, gzip: bool) -> Result<Response> {
        let accept = if gzip { "accept-encoding: gzip, deflate\r\n" } else { "" };
        self.request(target, accept).await
    }

    /// After a 101, all that the server sends is the body of the response.
    pub async fn request(&mut self, target: &str, headers: &str) -> Result<Response> {
        self.write(format!("GET {target} HTTP/1.1\r\nhost: kestrel\r\n{headers}\r\n").as_bytes()).await?;
        Ok(Response::default())
    }

    /// Waits for the head of the response, which must have a status. Returns as much of the body as came with it.
    pub async fn expect(&mut self, response: &mut Response, status: u16) -> Result<Vec<u8>> {
        let (mut found, mut body) = (0, Vec::new());
        while response.expecting == Expecting::Head {
            let take = |piece: Piece| {
                match piece {
                    Piece::Head(head) => found = head.status,
                    Piece::Body(bytes) => body.extend(bytes),
                }
                Ok(())
            };
            self.read(response, take).await?;
        }
        ensure!(found == status, "status {found}: {}", String::from_utf8_lossy(&body));
        Ok(body)
    }

    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let records = self.tls.as_mut().map(|tls| tls.encrypt(bytes)).transpose()?;
        Ok(self.stream.write_all(records.as_deref().unwrap_or(bytes)).await?)
    }

    /// Waits for more of the response, and passes its head or body bytes to `take`.
    pub async fn read(
        &mut self,
        response: &mut Response,
        mut take: impl FnMut(Piece) -> Result<()>,
    ) -> Result<()> {
        let arrived = self.read_timed(response, |piece, _| take(piece)).await?;
        self.own_delay += crate::now() - arrived;
        Ok(())
    }

    /// The same, but tells `take` when the bytes reached the socket, returns that time, and leaves the caller to count it.
    pub async fn read_timed(
        &mut self,
        response: &mut Response,
        mut take: impl FnMut(Piece, i64) -> Result<()>,
    ) -> Result<i64> {
        let read = poll_fn(|context| {
            BUFFER.with_borrow_mut(|buffer| {
                loop {
                    ready!(self.stream.poll_read_ready(context))?;
                    let Some((length, arrived)) = self.try_receive(buffer)? else { continue };
                    let mut feed = |bytes: &[u8]| response.feed(bytes, &mut |piece| take(piece, arrived));
                    let fed = match &mut self.tls {
                        Some(tls) => tls.decrypt(&buffer[..length], feed),
                        None => feed(&buffer[..length]),
                    };
                    return Poll::Ready(fed.map(|()| (length, arrived)));
                }
            })
        });
        let (length, arrived) = tokio::time::timeout(SILENCE, read).await.context("silence")??;
        if length > 8 << 10 && !response.is_complete() {
            // A first sync must not hold up the clients beside it.
            tokio::task::yield_now().await;
        }
        Ok(arrived)
    }

    /// Returns how many bytes it read, and the kernel's time of arrival of the last of them.
    fn try_receive(&self, buffer: &mut [u8]) -> io::Result<Option<(usize, i64)>> {
        let (mut received, room) = (None, buffer.len());
        let outcome = self.stream.try_io(Interest::READABLE, || {
            let (mut parts, mut control) = ([IoSliceMut::new(buffer)], [0; 64]);
            let message =
                recvmsg::<()>(self.stream.as_raw_fd(), &mut parts, Some(&mut control), MsgFlags::empty())?;
            let arrived = match message.cmsgs()?.next() {
                Some(ControlMessageOwned::ScmTimestamp(time)) => time.num_microseconds(),
                // The end of a stream has none.
                _ => crate::now(),
            };
            received = Some((message.bytes, arrived));
            // A short read has emptied the socket. Saying so saves the call that would find it out.
            if message.bytes < room { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        match outcome {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(received),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Expecting {
    #[default]
    Head,
    Body(usize),
    ChunkSize,
    Chunk(usize),
    ChunkEnd,
    Trailer,
    Nothing,
}

#[derive(Default)]
pub struct Response {
    expecting: Expecting,
    line: Vec<u8>,
}

impl Response {
    pub fn is_complete(&self) -> bool {
        self.expecting == Expecting::Nothing
    }

    fn feed(&mut self, mut bytes: &[u8], take: &mut impl FnMut(Piece) -> Result<()>) -> Result<()> {
        ensure!(!bytes.is_empty(), "closed");
        while !bytes.is_empty() {
            let used = match self.expecting {
                Expecting::Nothing => anyhow::bail!("bytes after the response"),
                Expecting::Head => self.head(bytes, take)?,
                Expecting::Body(left) | Expecting::Chunk(left) => {
                    let used = left.min(bytes.len());
                    take(Piece::Body(&bytes[..used]))?;
                    self.expecting = match (self.expecting, left - used) {
                        (Expecting::Body(_), 0) => Expecting::Nothing,
                        (Expecting::Body(_), left) => Expecting::Body(left),
                        (_, 0) => Expecting::ChunkEnd,
                        (_, left) => Expecting::Chunk(left),
                    };
                    used
                }
                _ => self.framing(bytes)?,
            };
            bytes = &bytes[used..];
        }
        Ok(())
    }

    fn framing(&mut self, bytes: &[u8]) -> Result<usize> {
        let Some(end) = bytes.iter().position(|byte| *byte == b'\n') else {
            self.line.extend(bytes);
            return Ok(bytes.len());
        };
        self.line.extend(&bytes[..end]);
        self.expecting = match self.expecting {
            Expecting::ChunkEnd => Expecting::ChunkSize,
            Expecting::Trailer => Expecting::Nothing,
            _ => match usize::from_str_radix(str::from_utf8(&self.line)?.trim(), 16)? {
                0 => Expecting::Trailer,
                size => Expecting::Chunk(size),
            },
        };
        self.line.clear();
        Ok(end + 1)
    }

    fn head(&mut self, bytes: &[u8], take: &mut impl FnMut(Piece) -> Result<()>) -> Result<usize> {
        let before = self.line.len();
        let bytes = &bytes[..bytes.len().min(2 << 10)];
        self.line.extend(bytes);
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut parsed = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(length) = parsed.parse(&self.line)? else { return Ok(bytes.len()) };
        let header = |name: &str| {
            let header = parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            Some(String::from_utf8_lossy(header.value).into_owned())
        };
        self.expecting = match header("content-length").map(|length| length.parse()).transpose()? {
            None if parsed.code == Some(101) => Expecting::Body(usize::MAX),
            None if header("transfer-encoding").is_some() => Expecting::ChunkSize,
            None | Some(0) => Expecting::Nothing,
            Some(length) => Expecting::Body(length),
        };
        take(Piece::Head(Head {
            status: parsed.code.unwrap_or_default(),
            handle: header("electric-handle"),
            offset: header("electric-offset"),
            cursor: header("electric-cursor"),
            refetch_reason: header("sharedview-refetch-reason"),
            closes: header("connection").is_some_and(|value| value.eq_ignore_ascii_case("close")),
            gzipped: header("content-encoding").is_some_and(|value| value == "gzip"),
        }))?;
        self.line = Vec::new();
        Ok(length - before)
    }
}

pub fn escape(text: &str) -> String {
    const HEX: &[u8; 16] = b"0123456789ABCDEF";
    let mut escaped = String::with_capacity(2 * text.len());
    for byte in text.bytes() {
        match byte {
            b' ' => escaped.push('+'),
            _ if byte.is_ascii_alphanumeric() || b"-_.".contains(&byte) => escaped.push(byte.into()),
            _ => escaped
                .extend([b'%', HEX[usize::from(byte >> 4)], HEX[usize::from(byte & 15)]].map(char::from)),
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_are_timed_from_when_they_reached_the_socket() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut connection = Connection::open(listener.local_addr().unwrap(), 1, None).await.unwrap();
        let mut server = listener.accept().await.unwrap().0;
        // The kernel begins to take times a moment after the first socket asks for them.
        for _ in 0..1000 {
            let before = crate::now();
            server.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            tokio::time::sleep(Duration::from_millis(5)).await;
            let (read_at, mut arrived) = (crate::now(), 0);
            let take = |_: Piece, at| {
                arrived = at;
                Ok(())
            };
            connection.read_timed(&mut Response::default(), take).await.unwrap();
            if (before..read_at).contains(&arrived) {
                return;
            }
        }
        panic!("every read had the time at which it was made");
    }

    #[test]
    fn a_chunked_response_may_be_cut_anywhere() {
        let wire =
            b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\nA\r\n0123456789\r\n0\r\n\r\n";
        for size in 1..wire.len() {
            let (mut response, mut body) = (Response::default(), Vec::<u8>::new());
            let mut take = |piece: Piece| {
                if let Piece::Body(bytes) = piece {
                    body.extend(bytes);
                }
                Ok(())
            };
            wire.chunks(size).for_each(|bytes| response.feed(bytes, &mut take).unwrap());
            assert!(response.is_complete());
            assert_eq!(body, b"ab0123456789");
        }
    }
}
