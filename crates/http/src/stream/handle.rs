//! A [`Handle`] as the text that clients carry.

use std::fmt::Display;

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

/// A handle can be followed by this character and a note, such as a [`Start`](crate::electric::start::Start).
const NOTE_SEPARATOR: char = '.';

/// The ending for [`Handle::takes_upserts`]. It is no note, since a node that knows no upserts ignores those, and would
/// send updates of rows that the client lacks. It cannot read this handle, and so orders a refetch.
const UPSERTS: &str = "-upserts";

/// It ends the handle of a client that may have rows from beyond its offset, after any note.
const PROVISIONAL: &str = ".ahead";

/// It ends the handle of a response that only says that changes are [due](crate::electric::request::Due).
pub const DUE: &str = ".due";

/// The note on a provisional handle, before the position of the offset that came with it.
const FROM: &str = "from";
const LIFT: &str = "lift";

pub fn provisional_text(handle: Handle, from: Option<Position>) -> String {
    let note = from.map(|from| format!("{NOTE_SEPARATOR}{FROM}{from}")).unwrap_or_default();
    text(handle) + &note + PROVISIONAL
}

/// The position from which the rows that came with this provisional handle need every change.
pub fn provisional_from(text: &str) -> Option<Position> {
    note(text).filter(|_| is_provisional(text))?.strip_prefix(FROM)?.parse().ok().map(Position)
}

pub fn is_provisional(text: &str) -> bool {
    text.ends_with(PROVISIONAL)
}

pub fn text_with_note(handle: Handle, note: impl Display) -> String {
    format!("{}{NOTE_SEPARATOR}{note}", encode(FORMAT, handle))
}

pub fn lifted_text(handle: Handle, lift: u64) -> String {
    format!("{}{NOTE_SEPARATOR}{LIFT}{lift}", encode(LIFTED_FORMAT, handle))
}

/// The lift in a handle's note, or zero.
pub fn lift(text: &str) -> u64 {
    note(text).and_then(|note| note.strip_prefix(LIFT)?.parse().ok()).unwrap_or(0)
}

/// What [`text_with_note`] added.
pub fn note(text: &str) -> Option<&str> {
    Some(text.strip_suffix(PROVISIONAL).unwrap_or(text).split_once(NOTE_SEPARATOR)?.1)
}

pub fn parse(text: &str) -> Option<Handle> {
    let format = if lift(text) == 0 { FORMAT } else { LIFTED_FORMAT };
    let text = text.split_once(NOTE_SEPARATOR).map_or(text, |(handle, _)| handle);
    // A plain handle's last character has only two bits, so it never ends like this.
    let (text, takes_upserts) = text.strip_suffix(UPSERTS).map_or((text, false), |text| (text, true));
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
    Some(Handle { identity, incarnation, table, salt, paths, takes_upserts, seal })
}

pub fn text(handle: Handle) -> String {
    encode(FORMAT, handle) + if handle.takes_upserts { UPSERTS } else { "" }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// An earlier build decodes all that comes before the first note, and wants exactly a handle's bytes.
    #[test]
    fn a_node_that_knows_no_upserts_cannot_read_a_handle_that_takes_them() {
        let handle = Handle { takes_upserts: true, ..parse(&format!("Aw{}", "A".repeat(80))).unwrap() };
        for text in
            [text(handle), provisional_text(handle, None), provisional_text(handle, Some(Position(7)))]
        {
            assert_eq!(parse(&text), Some(handle));
            let decoded = BASE64_URL_SAFE_NO_PAD.decode(text.split(NOTE_SEPARATOR).next().unwrap());
            assert_ne!(decoded.map(|bytes| bytes.len()), Ok(BYTES));
        }
    }
}
