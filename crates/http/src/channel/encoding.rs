//! A node's frames as bytes for the socket, on either transport.
//!
//! Each WebSocket message is compressed by itself (RFC 7692), so that a large transaction is compressed once for all its
//! clients.

use std::sync::LazyLock;

use bytes::Bytes;
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use super::frames::NodeFrame;
use crate::link::orders::Encoding;
use crate::stream::spare;
use crate::transport::gzip::{self, Gzip, WORTH_COMPRESSING_BYTES};

pub const MAX_CONTROL_BYTES: usize = 125;

pub fn encode(frames: &[NodeFrame], encoding: Encoding, gzip: &mut Option<Gzip>) -> Bytes {
    let mut encoder = Encoder::new(encoding);
    frames.iter().for_each(|frame| encoder.add(frame, gzip));
    encoder.take(gzip)
}

/// A heartbeat's bytes, if they are the same wherever they are written.
pub fn heartbeat(encoding: Encoding, gzip: Option<Gzip>) -> Option<&'static [u8]> {
    static BYTES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
        let encodings = [Encoding::WebSocket { deflates: false }, Encoding::Events];
        encodings.map(|encoding| encode(&[NodeFrame::heartbeat()], encoding, &mut None))
    });
    gzip.is_none().then(|| &BYTES[usize::from(encoding == Encoding::Events)][..])
}

/// Puts one write together at a time. It has no buffer between two.
pub struct Encoder {
    encoding: Encoding,
    out: Vec<u8>,
    /// How much at the end of `out` is text that has yet to be given to the response's gzip.
    plain_bytes: usize,
}

/// Whether some text begins its frame, whether it ends it, and whether other clients may be sent a part of it.
#[derive(Clone, Copy)]
struct Kind {
    is_first: bool,
    is_last: bool,
    is_shared: bool,
}

impl Encoder {
    pub fn new(encoding: Encoding) -> Encoder {
        Encoder { encoding, out: Vec::new(), plain_bytes: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.out.is_empty()
    }

    pub fn add(&mut self, frame: &NodeFrame, gzip: &mut Option<Gzip>) {
        // A page has its shape's id and offset, so nobody else is sent the same text.
        let ((is_first, is_last), is_shared) = (frame.edges(), !matches!(frame, NodeFrame::Text(_)));
        frame.with_text(|parts| self.write(parts, Kind { is_first, is_last, is_shared }, gzip));
        let control = |code| header_of(OpCode::Control(code));
        match (frame, self.encoding) {
            (NodeFrame::Pong(payload), Encoding::WebSocket { .. }) => {
                write_frame(&mut self.out, control(Control::Pong), &[payload])
            }
            (NodeFrame::Closed(close), Encoding::WebSocket { .. }) => {
                let reason = &close.reason()[..close.reason().floor_char_boundary(MAX_CONTROL_BYTES - 2)];
                let payload = [&close.code().to_be_bytes(), reason.as_bytes()];
                write_frame(&mut self.out, control(Control::Close), &payload);
            }
            _ => {}
        }
    }

    /// Adds a whole frame, of which other clients may be sent the longest part.
    pub fn add_text(&mut self, parts: &[&[u8]], gzip: &mut Option<Gzip>) {
        self.write(parts, Kind { is_first: true, is_last: true, is_shared: true }, gzip);
    }

    pub fn take(&mut self, gzip: &mut Option<Gzip>) -> Bytes {
        if let (Some(gzip), Encoding::Events) = (gzip, self.encoding) {
            self.compress_plain(gzip);
            gzip::flush(&mut self.out);
        }
        spare::finish(std::mem::take(&mut self.out)).into()
    }

    fn write(&mut self, parts: &[&[u8]], kind: Kind, gzip: &mut Option<Gzip>) {
        if self.out.capacity() == 0 {
            self.out = spare::take();
        }
        match self.encoding {
            Encoding::WebSocket { deflates } => self.write_message(parts, kind, deflates),
            Encoding::Events => self.write_event(parts, kind, gzip),
        }
    }

    fn write_message(
        &mut self,
        parts: &[&[u8]],
        Kind { is_first, is_last, is_shared }: Kind,
        deflates: bool,
    ) {
        let opcode = OpCode::Data(if is_first { Data::Text } else { Data::Continue });
        let header = FrameHeader { is_final: is_last, ..header_of(opcode) };
        let is_short = parts.iter().all(|part| part.len() < WORTH_COMPRESSING_BYTES);
        if !deflates || is_first && is_last && is_short {
            return write_frame(&mut self.out, header, parts);
        }
        let (mut deflated, write) =
            (spare::take(), if is_shared { gzip::write_blocks } else { gzip::write_unshared });
        parts.iter().for_each(|part| write(&mut deflated, part));
        // A message ends with an empty block, of which the receiver supplies all but the first byte.
        deflated.extend(is_last.then_some(0));
        write_frame(&mut self.out, FrameHeader { rsv1: is_first, ..header }, &[&deflated]);
        spare::give(deflated);
    }

    fn write_event(
        &mut self,
        parts: &[&[u8]],
        Kind { is_first, is_last, .. }: Kind,
        gzip: &mut Option<Gzip>,
    ) {
        let (start, end) = (if is_first { "data: " } else { "" }, if is_last { "\n\n" } else { "" });
        for part in [&[start.as_bytes()], parts, &[end.as_bytes()]].into_iter().flatten() {
            match gzip.as_mut().filter(|_| part.len() >= WORTH_COMPRESSING_BYTES) {
                Some(gzip) => {
                    self.compress_plain(gzip);
                    gzip.write(&mut self.out, part);
                }
                None => {
                    self.out.extend_from_slice(part);
                    self.plain_bytes += if gzip.is_some() { part.len() } else { 0 };
                }
            }
        }
    }

    fn compress_plain(&mut self, gzip: &mut Gzip) {
        let (mut text, start) = (spare::take(), self.out.len() - std::mem::take(&mut self.plain_bytes));
        text.extend_from_slice(&self.out[start..]);
        self.out.truncate(start);
        gzip.write(&mut self.out, &text);
        spare::give(text);
    }
}

fn header_of(opcode: OpCode) -> FrameHeader {
    FrameHeader { opcode, ..FrameHeader::default() }
}

fn write_frame(out: &mut Vec<u8>, header: FrameHeader, payload: &[&[u8]]) {
    let length = payload.iter().map(|part| part.len()).sum::<usize>();
    out.reserve(header.len(length as u64) + length);
    header.format(length as u64, out).expect("memory takes any write");
    payload.iter().for_each(|part| out.extend_from_slice(part));
}
