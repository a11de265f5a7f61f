//! A channel over a WebSocket (RFC 6455), with one frame of the channel in each text message.
//!
//! The library only reads and writes the headers of WebSocket frames. Its socket type keeps buffers that never shrink,
//! and a compressor for each connection would be larger still. Here an idle connection has no buffer, and each
//! message is compressed by itself (RFC 7692), so that a large transaction is compressed once for all its clients.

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

use super::frames::{Close, MAX_FRAME_BYTES, NodeFrame};
use super::session::{Incoming, Session};
use crate::transport::callers::Caller;
use crate::transport::gzip::{self, WORTH_COMPRESSING_BYTES};

const MAX_CONTROL_BYTES: usize = 125;
/// A socket that is closed with unread input is reset, and its client may then never see why. This is how long the
/// input is read and discarded first.
const LINGER: Duration = Duration::from_secs(1);

/// A client's request to upgrade.
pub struct Handshake {
    accept_key: String,
    offers_deflate: bool,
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
    session: Box<Session>,
}

impl Upgrade {
    pub(super) fn new(handshake: Handshake, may_compress: bool, session: Box<Session>) -> Upgrade {
        let (key, deflates) = (handshake.accept_key, may_compress && handshake.offers_deflate);
        let extension = "sec-websocket-extensions: \
            permessage-deflate; server_no_context_takeover; client_no_context_takeover\r\n";
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
             sec-websocket-accept: {key}\r\n{}\r\n",
            if deflates { extension } else { "" }
        );
        Upgrade { response, deflates, session }
    }

    pub async fn serve<T>(self: Box<Self>, mut transport: T) -> io::Result<()>
    where
        T: AsyncRead + AsyncWrite + Unpin + Send,
    {
        let Upgrade { response, deflates, session } = *{ self };
        transport.write_all({ response }.as_bytes()).await?;
        let (mut input, mut output) = tokio::io::split(transport);
        let (decoder, caller) = (Decoder::new(deflates), session.caller().clone());
        let mut writes = session.run(Some(Reader { input: &mut input, decoder, caller }));
        while let Some(bytes) = writes.next().await.map(|frames| encode(&frames, deflates)) {
            output.write_all(&bytes).await?;
            output.flush().await?;
        }
        drop(writes);
        output.shutdown().await?;
        let (mut input, mut nowhere) = (tokio::io::AsyncReadExt::take(input, 16 << 20), tokio::io::sink());
        Box::pin(tokio::time::timeout(LINGER, tokio::io::copy(&mut input, &mut nowhere))).await?.map(drop)
    }
}

fn encode(frames: &[NodeFrame], deflates: bool) -> Vec<u8> {
    let mut out = Vec::with_capacity(frames.iter().map(|frame| frame.bytes() + 64).sum());
    for frame in frames {
        let (is_first, is_final) = frame.edges();
        let header = FrameHeader {
            is_final,
            ..header_of(OpCode::Data(if is_first { Data::Text } else { Data::Continue }))
        };
        frame.with_text(|parts| {
            if !deflates || is_first && is_final && frame.bytes() < WORTH_COMPRESSING_BYTES {
                return write_frame(&mut out, header, parts);
            }
            let mut deflated = Vec::new();
            // A page has its shape's id and offset, so nobody else is sent the same text.
            let write =
                if let NodeFrame::Text(_) = frame { gzip::write_unshared } else { gzip::write_blocks };
            parts.iter().for_each(|part| write(&mut deflated, part));
            // A message ends with an empty block, of which the receiver supplies all but the first byte.
            deflated.extend(is_final.then_some(0));
            write_frame(&mut out, FrameHeader { rsv1: is_first, ..header }, &[&deflated]);
        });
        match frame {
            NodeFrame::Pong(payload) => {
                write_frame(&mut out, header_of(OpCode::Control(Control::Pong)), &[payload])
            }
            NodeFrame::Closed(close) => {
                let reason = &close.reason()[..close.reason().floor_char_boundary(MAX_CONTROL_BYTES - 2)];
                let payload = [&close.code().to_be_bytes(), reason.as_bytes()];
                write_frame(&mut out, header_of(OpCode::Control(Control::Close)), &payload);
            }
            NodeFrame::Changes(..) | NodeFrame::Part { .. } | NodeFrame::Text(_) => {}
        }
    }
    out
}

fn header_of(opcode: OpCode) -> FrameHeader {
    FrameHeader { opcode, ..FrameHeader::default() }
}

fn write_frame(out: &mut Vec<u8>, header: FrameHeader, payload: &[&[u8]]) {
    header.format(payload.iter().map(|part| part.len() as u64).sum(), out).expect("memory takes any write");
    payload.iter().for_each(|part| out.extend_from_slice(part));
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
        let payload: Vec<u8> =
            masked.iter().zip(mask.iter().cycle()).map(|(byte, mask)| byte ^ mask).collect();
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

fn inflate(mut deflated: Vec<u8>) -> Result<Vec<u8>, Close> {
    deflated.extend([0, 0, 0xff, 0xff]);
    let mut text = Vec::with_capacity(MAX_FRAME_BYTES + 1);
    let outcome = Decompress::new(false).decompress_vec(&deflated, &mut text, FlushDecompress::Sync);
    outcome.map_err(|_| Close::malformed("a compressed message does not inflate"))?;
    text.shrink_to_fit();
    if text.len() > MAX_FRAME_BYTES { Err(Close::TooLarge) } else { Ok(text) }
}
