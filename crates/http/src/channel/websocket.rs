//! A channel over a WebSocket (RFC 6455), with one frame of the channel in each text message.
//!
//! The library only reads and writes the headers of WebSocket frames. Its socket type keeps buffers that never shrink,
//! and a compressor for each connection would be larger still. Here an idle connection has neither.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Cursor};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use flate2::{Decompress, FlushDecompress};
use futures::{Stream, StreamExt};
use hyper::header::{self, HeaderMap};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::encoding::MAX_CONTROL_BYTES;
use super::frames::{Close, MAX_FRAME_BYTES};
use super::reception::{Incoming, Reception};
use crate::transport::callers::Caller;
use crate::transport::outlet::{Framing, OUTLET, Outlet};

/// A socket that is closed with unread input is reset, and its client may then never see why. This is how long the
/// input is read and discarded first.
const LINGER: Duration = Duration::from_secs(1);

/// A client's request to upgrade.
pub struct Handshake {
    accept_key: String,
    pub(super) offers_deflate: bool,
}

impl Handshake {
    pub fn of(headers: &HeaderMap) -> Option<Handshake> {
        let items = |name| {
            let lists = headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
            lists.flat_map(|list| list.split(',')).map(str::trim)
        };
        let has = |name, wanted| items(name).any(|item| item.eq_ignore_ascii_case(wanted));
        let is_upgrade = has(header::CONNECTION, "upgrade")
            && has(header::UPGRADE, "websocket")
            && has(header::SEC_WEBSOCKET_VERSION, "13");
        let key = headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| is_upgrade)?;
        // Compressed text is shared among clients, so none can be given a smaller window.
        let is_deflate = |offer: &str| {
            offer.split(';').next().map(str::trim) == Some("permessage-deflate")
                && !offer.contains("server_max_window_bits")
        };
        let offers_deflate = items(header::SEC_WEBSOCKET_EXTENSIONS).any(is_deflate);
        Some(Handshake { accept_key: derive_accept_key(key.as_bytes()), offers_deflate })
    }
}

/// A handshake that has been accepted, and has yet to be answered.
pub struct Upgrade {
    response: String,
    deflates: bool,
    reception: Box<Reception>,
}

impl Upgrade {
    pub(super) fn new(handshake: Handshake, deflates: bool, reception: Box<Reception>) -> Upgrade {
        let key = handshake.accept_key;
        let extension = "sec-websocket-extensions: \
            permessage-deflate; server_no_context_takeover; client_no_context_takeover\r\n";
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
             sec-websocket-accept: {key}\r\n{}\r\n",
            if deflates { extension } else { "" }
        );
        Upgrade { response, deflates, reception }
    }

    pub async fn serve<T>(self: Box<Self>, mut socket: Outlet<T>) -> io::Result<()>
    where
        T: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let Upgrade { response, deflates, reception } = *{ self };
        let (decoder, caller) = (Decoder::new(deflates), reception.caller().clone());
        let writes = reception.run(Some(Reader { input: socket.clone(), decoder, caller }));
        // The first frame is ready at once, and goes in the same write.
        let mut response = Some(response);
        let mut writes = writes.map(move |bytes| match response.take() {
            Some(response) => [response.as_bytes(), &bytes].concat().into(),
            None => bytes,
        });
        let outlet = socket.lend(Framing::None);
        while let Some(bytes) =
            poll_fn(|context| OUTLET.sync_scope(outlet.clone(), || writes.poll_next_unpin(context))).await
        {
            socket.write_all(&{ bytes }).await?;
            socket.flush().await?;
        }
        drop(writes);
        socket.shutdown().await?;
        let (mut input, mut nowhere) = (tokio::io::AsyncReadExt::take(socket, 16 << 20), tokio::io::sink());
        Box::pin(tokio::time::timeout(LINGER, tokio::io::copy(&mut input, &mut nowhere))).await?.map(drop)
    }
}

struct Reader<R> {
    input: R,
    decoder: Decoder,
    caller: Arc<Caller>,
}

impl<R: AsyncRead + Unpin> Stream for Reader<R> {
    type Item = Result<Incoming, Close>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        loop {
            if let Some(received) = self.decoder.next().transpose() {
                let inflation = std::mem::take(&mut self.decoder.inflation);
                self.caller.charge_for_input(inflation);
                return Poll::Ready(Some(received));
            }
            let mut bytes = [std::mem::MaybeUninit::uninit(); 4096];
            let mut read = ReadBuf::uninit(&mut bytes);
            if ready!(Pin::new(&mut self.input).poll_read(context, &mut read)).is_err()
                || read.filled().is_empty()
            {
                return Poll::Ready(Some(Err(Close::Done("the client has gone"))));
            }
            self.decoder.push(read.filled());
        }
    }
}

/// Turns a client's bytes into messages.
pub struct Decoder {
    may_deflate: bool,
    /// The bytes of a WebSocket frame that has yet to arrive in full, and of any that follow it.
    input: Vec<u8>,
    /// A message whose last fragment is still to come, and whether it is compressed.
    message: Option<(Vec<u8>, bool)>,
    /// How much longer the last compressed message is than what was read for it.
    inflation: usize,
}

impl Decoder {
    pub fn new(may_deflate: bool) -> Decoder {
        Decoder { may_deflate, input: Vec::new(), message: None, inflation: 0 }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.input.extend_from_slice(bytes);
    }

    /// Takes the next WebSocket frame, if it is complete. One that is too large is refused as soon as its header is.
    pub fn next(&mut self) -> Result<Option<Incoming>, Close> {
        const BROKEN: Close = Close::malformed("a WebSocket frame breaks RFC 6455");
        let mut cursor = Cursor::new(&self.input);
        let Some((header, length)) = FrameHeader::parse(&mut cursor).map_err(|_| BROKEN)? else {
            return Ok(None);
        };
        let FrameHeader { is_final, rsv1, rsv2: false, rsv3: false, opcode, mask: Some(mask) } = header
        else {
            return Err(BROKEN);
        };
        let so_far = self.message.as_ref().map(|(message, _)| message.len());
        match (opcode, so_far) {
            (OpCode::Control(_), _) if is_final && !rsv1 && length <= MAX_CONTROL_BYTES as u64 => {}
            (OpCode::Data(Data::Binary), _) => {
                return Err(Close::malformed("a frame must be a text message"));
            }
            (OpCode::Data(_), _) if length > (MAX_FRAME_BYTES - so_far.unwrap_or(0)) as u64 => {
                return Err(Close::TooLarge);
            }
            (OpCode::Data(Data::Text), None) if self.may_deflate || !rsv1 => {}
            (OpCode::Data(Data::Continue), Some(_)) if !rsv1 => {}
            _ => return Err(BROKEN),
        }
        let (start, end) = (cursor.position() as usize, (cursor.position() + length) as usize);
        let Some(masked) = self.input.get(start..end) else { return Ok(None) };
        let payload = Vec::from_iter(masked.iter().enumerate().map(|(at, byte)| byte ^ mask[at % 4]));
        self.input = self.input.split_off(end);
        match opcode {
            OpCode::Control(Control::Close) => Err(Close::Done("the client has closed the channel")),
            OpCode::Control(Control::Ping) => Ok(Some(Incoming::Ping(payload))),
            OpCode::Control(_) => Ok(Some(Incoming::Other)),
            OpCode::Data(_) => {
                self.message.get_or_insert((Vec::new(), rsv1)).0.extend(payload);
                Ok(Some(match self.message.take_if(|_| is_final) {
                    None => Incoming::Other,
                    Some((text, false)) => Incoming::Frame(text),
                    Some((deflated, true)) => {
                        let read = deflated.len();
                        let text = inflate(deflated)?;
                        self.inflation = text.len().saturating_sub(read);
                        Incoming::Frame(text)
                    }
                }))
            }
        }
    }
}

/// Browsers compress even the shortest message, and a new inflater would cost more than all else that is done with it.
fn inflate(mut deflated: Vec<u8>) -> Result<Vec<u8>, Close> {
    thread_local! {
        static INFLATER: RefCell<(Decompress, Vec<u8>)> =
            RefCell::new((Decompress::new(false), Vec::with_capacity(MAX_FRAME_BYTES + 1)));
    }
    deflated.extend([0, 0, 0xff, 0xff]);
    let outcome = INFLATER.with_borrow_mut(|(inflater, text)| {
        inflater.reset(false);
        text.clear();
        inflater.decompress_vec(&deflated, text, FlushDecompress::Sync).map(|_| text.clone())
    });
    let text = outcome.map_err(|_| Close::malformed("a compressed message does not inflate"))?;
    if text.len() > MAX_FRAME_BYTES { Err(Close::TooLarge) } else { Ok(text) }
}

#[test]
fn a_compressed_message_cannot_copy_from_an_earlier_one() {
    use flate2::{Compress, Compression, FlushCompress};
    let (mut compressor, token) =
        (Compress::new(Compression::default(), false), b"the token of another client");
    // The second has only a reference to the first.
    let [first, second] = [(); 2].map(|()| {
        let mut deflated = Vec::with_capacity(100);
        compressor.compress_vec(token, &mut deflated, FlushCompress::Sync).unwrap();
        deflated[..deflated.len() - 4].to_vec()
    });
    for _ in 0..2 {
        assert_eq!(inflate(first.clone()), Ok(token.to_vec()));
        assert_eq!(inflate(second.clone()), Err(Close::malformed("a compressed message does not inflate")));
    }
}
