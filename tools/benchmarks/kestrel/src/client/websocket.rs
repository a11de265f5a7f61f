//! Just enough of a WebSocket's client, with no buffer of its own while it is idle.

use std::io::Cursor;

use anyhow::{Context, Result, bail};
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

use super::gunzip::with_inflated;

/// The headers of a request to upgrade. Browsers always offer compression.
pub fn handshake(offers_deflate: bool) -> String {
    let extension = if offers_deflate { "sec-websocket-extensions: permessage-deflate\r\n" } else { "" };
    format!(
        "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13\r\n\
         sec-websocket-key: a2VzdHJlbC1rZXN0cmVsIQ==\r\n{extension}"
    )
}

pub fn text_message(text: String) -> Result<Vec<u8>> {
    let (mut frame, mut bytes) = (Frame::message(text, OpCode::Data(Data::Text), true), Vec::new());
    frame.header_mut().mask = Some(*b"mask");
    frame.format(&mut bytes)?;
    Ok(bytes)
}

/// Splits the node's bytes into messages. A node never fragments one, and compresses each by itself.
#[derive(Default)]
pub struct Messages {
    unfinished: Vec<u8>,
}

impl Messages {
    pub fn feed(&mut self, bytes: &[u8], mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut joined = std::mem::take(&mut self.unfinished);
        let is_continued = !joined.is_empty();
        joined.extend_from_slice(if is_continued { bytes } else { &[] });
        let mut rest = if is_continued { &joined } else { bytes };
        loop {
            let mut cursor = Cursor::new(rest);
            let Some((header, length)) = FrameHeader::parse(&mut cursor)? else { break };
            let after_header = &rest[cursor.position() as usize..];
            let Some((payload, after)) = after_header.split_at_checked(length as usize) else { break };
            match header {
                FrameHeader { opcode: OpCode::Data(Data::Text), is_final: true, rsv1: false, .. } => {
                    take(payload)?
                }
                FrameHeader { opcode: OpCode::Data(Data::Text), is_final: true, .. } => {
                    let blocks = [payload, &[0, 0, 0xff, 0xff]];
                    with_inflated(&blocks, &mut take).context("a message that does not inflate")??
                }
                _ => bail!("a WebSocket frame of type {}", header.opcode),
            }
            rest = after;
        }
        // A long message is not copied again for each of its pieces.
        self.unfinished = if is_continued && rest.len() == joined.len() { joined } else { rest.to_vec() };
        Ok(())
    }
}
