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
use crate::transport::gzip::{self, Gzip, WORTH_COMPRESSING_BYTES};

pub const MAX_CONTROL_BYTES: usize = 125;

pub fn encode(frames: &[NodeFrame], encoding: Encoding, gzip: &mut Option<Gzip>) -> Bytes {
    match encoding {
        Encoding::WebSocket { deflates } => as_messages(frames, deflates).into(),
        Encoding::Events => as_events(frames, gzip),
    }
}

/// A heartbeat's bytes, if they are the same wherever they are written.
pub fn heartbeat(encoding: Encoding, gzip: Option<Gzip>) -> Option<&'static [u8]> {
    static BYTES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
        let encodings = [Encoding::WebSocket { deflates: false }, Encoding::Events];
        encodings.map(|encoding| encode(&[NodeFrame::heartbeat()], encoding, &mut None))
    });
    gzip.is_none().then(|| &BYTES[usize::from(encoding == Encoding::Events)][..])
}

fn as_messages(frames: &[NodeFrame], deflates: bool) -> Vec<u8> {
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

fn as_events(frames: &[NodeFrame], gzip: &mut Option<Gzip>) -> Bytes {
    let mut out = Vec::new();
    let mut text = Vec::with_capacity(frames.iter().map(|frame| frame.bytes() + 64).sum());
    for frame in frames {
        let (is_first, is_last) = frame.edges();
        let (start, end) = (if is_first { "data: " } else { "" }, if is_last { "\n\n" } else { "" });
        frame.with_text(|parts| {
            for part in [&[start.as_bytes()], parts, &[end.as_bytes()]].into_iter().flatten() {
                match gzip.as_mut().filter(|_| part.len() >= WORTH_COMPRESSING_BYTES) {
                    Some(gzip) => {
                        gzip.write(&mut out, &std::mem::take(&mut text));
                        gzip.write(&mut out, part);
                    }
                    None => text.extend_from_slice(part),
                }
            }
        });
    }
    let Some(open) = gzip else { return text.into() };
    out.extend(open.piece(&text));
    out.into()
}
