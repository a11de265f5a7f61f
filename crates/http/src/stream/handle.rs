//! A [`Handle`] as the text that clients carry.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use bytes::{Buf, BufMut};
use sv_model::{Epoch, Incarnation, Position, TableId};
use sv_serve::{FirstSync, Handle, Identity, Receipt, Seal};

const FORMAT: u8 = 3;
/// It has the same fields. A node that would take a [lifted](crate::stream::lift) offset for a true one does not know it.
const LIFTED_FORMAT: u8 = 4;
const BYTES: usize = 61;
/// A [`Seal`] follows the other fields. It is a multiple of three bytes, so the last character still has only two bits.
const SEALED_BYTES: usize = BYTES + 24;
/// Then come the seal's other fields, unless all are zero. These are a multiple of three bytes too.
const TIMED_BYTES: usize = SEALED_BYTES + 21;

/// A handle can be followed by this character and a note.
const NOTE_SEPARATOR: char = '.';

const LIFT: &str = "lift";
/// An earlier release put this last note on the handle of a client that held rows of a subset from beyond its offset.
const AHEAD: &str = ".ahead";

pub fn lifted_text(handle: Handle, lift: u64) -> String {
    format!("{}{NOTE_SEPARATOR}{LIFT}{lift}", encode(LIFTED_FORMAT, handle))
}

/// The lift in a handle's note, or zero.
pub fn lift(text: &str) -> u64 {
    text.split_once(NOTE_SEPARATOR).and_then(|(_, note)| note.strip_prefix(LIFT)?.parse().ok()).unwrap_or(0)
}

pub fn parse(text: &str) -> Option<Handle> {
    if text.ends_with(AHEAD) {
        return None;
    }
    let format = if lift(text) == 0 { FORMAT } else { LIFTED_FORMAT };
    let text = text.split_once(NOTE_SEPARATOR).map_or(text, |(handle, _)| handle);
    let mut bytes = [0; TIMED_BYTES];
    let length = BASE64_URL_SAFE_NO_PAD.decode_slice(text, &mut bytes).ok()?;
    let mut bytes = &bytes[..];
    if ![BYTES, SEALED_BYTES, TIMED_BYTES].contains(&length) || bytes.get_u8() != format {
        return None;
    }
    let identity = Identity {
        epoch: Epoch { number: bytes.get_u32(), nonce: bytes.get_u64() },
        query: bytes.get_u64(),
        version: bytes.get_u64(),
        since: Position(bytes.get_u64()),
    };
    let incarnation = Incarnation(bytes.get_u64());
    let (table, salt, paths) = (TableId(bytes.get_u32()), bytes.get_u32(), bytes.get_u64());
    let seal = Seal {
        start: Position(bytes.get_u64()),
        user: bytes.get_u64(),
        signature: bytes.get_u64(),
        until: bytes.get_u32(),
        receipt: Receipt { time: bytes.get_u32(), signature: bytes.get_u32() },
        lapse_end: Position(bytes.get_u64()),
        first_sync: match bytes.get_u8() {
            0 => FirstSync::Over,
            1 => FirstSync::UnderWay,
            2 => FirstSync::Ending,
            _ => return None,
        },
    };
    let seal = (length >= SEALED_BYTES).then_some(seal);
    Some(Handle { identity, incarnation, table, salt, paths, seal })
}

pub fn text(handle: Handle) -> String {
    encode(FORMAT, handle)
}

fn encode(format: u8, handle: Handle) -> String {
    let Identity { epoch, query, version, since } = handle.identity;
    let mut bytes = Vec::with_capacity(TIMED_BYTES);
    bytes.put_u8(format);
    bytes.put_u32(epoch.number);
    for number in [epoch.nonce, query, version, since.0, handle.incarnation.0] {
        bytes.put_u64(number);
    }
    bytes.put_u32(handle.table.0);
    bytes.put_u32(handle.salt);
    bytes.put_u64(handle.paths);
    for number in handle.seal.iter().flat_map(|seal| [seal.start.0, seal.user, seal.signature]) {
        bytes.put_u64(number);
    }
    if let Some(seal) = handle.seal.filter(|seal| seal.until != 0 || seal.receipt != Receipt::default()) {
        for number in [seal.until, seal.receipt.time, seal.receipt.signature] {
            bytes.put_u32(number);
        }
        bytes.put_u64(seal.lapse_end.0);
        bytes.put_u8(seal.first_sync as u8);
    }
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// How a handle crosses a link.
pub mod as_text {
    use std::borrow::Borrow;

    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{Handle, parse, text};

    pub fn serialize<S: Serializer>(
        handle: &Option<impl Borrow<Handle>>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        handle.as_ref().map(|it| text(*it.borrow())).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: From<Handle>>(input: D) -> Result<Option<T>, D::Error> {
        let read = |text| parse(text).ok_or_else(|| D::Error::custom("a handle is of an unknown format"));
        Option::<&str>::deserialize(input)?.map(|text| read(text).map(T::from)).transpose()
    }
}
