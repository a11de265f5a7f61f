//! An offset says how much of a stream a client has received. Clients can forge offsets, so they are never
//! trusted.
//!
//! The text of an offset also has the [`Witness`] of its position: in place of the zero of `<lsn>_0`, or with a dot
//! before a page's token. [`Offset`] leaves it out, and [`witness`] reads it.
//!
//! On an event stream, Electric's client makes its own offset by adding `_0` to the text of a position, which it must also be
//! able to parse. So there the witness follows the digits as *padding*: a space or a tab for each of its bits.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sv_model::{Position, SourceHistory, Witness};
use sv_serve::{Handle, Receipt, Received};

use crate::stream::handle;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Offset {
    /// `-1`: the client has nothing, and wants a first sync.
    Start,
    /// `now`: the client has nothing, and wants only later changes.
    Now,
    /// `<lsn>_p<page>`: part of the first sync at a position.
    Within(Position, Box<PageToken>),
    /// `<lsn>_0`: everything through a position. SSE clients write this form themselves. A [`SubsetOffset`] is
    /// read as one too.
    Through(Position),
    /// An offset in the format of Electric's own server, which a client may have saved before it moved here.
    Foreign,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageToken {
    /// [`sv_serve::Handle::order`], since a cursor from another order would silently skip rows.
    pub order: u64,
    /// [Where the next page begins](crate::electric::page_start), [encrypted](crate::access::cipher).
    pub after: Vec<u8>,
}

/// `<lsn>_s<token>`: the offset in a subset's reply. The stream goes on from it as from `<lsn>_0`.
pub struct SubsetOffset {
    pub through: Position,
    /// It makes the offset *provisional*: the client may have rows from a later position, from this reply or from
    /// one that this reply overtook.
    pub ahead: Option<ReadAhead>,
    /// Each subset interrupts the client's stream. A client that has asked from the same offset five times in half a
    /// second blames a cache, and silently starts again from `now`. So no two replies spell their offset alike.
    pub nonce: u32,
    /// A hash of the handle that the rows were read under, if the reply did not repeat it. A 409 may have given the client
    /// another meanwhile.
    read_under: Option<u64>,
    /// A position that the client has rows from, and the witness there.
    pub witness: Option<(Position, Witness)>,
}

/// Where a subset's rows were read, which can be ahead of the client's offset.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadAhead {
    /// The history of the client's handle. A restore may have undone its rows in any other.
    pub history: SourceHistory,
    pub position: Position,
}

impl SubsetOffset {
    pub fn new(through: Position, ahead: Option<ReadAhead>, nonce: u32) -> SubsetOffset {
        SubsetOffset { through, ahead, nonce, read_under: None, witness: None }
    }

    pub fn with_witness(self, witness: Option<(Position, Witness)>) -> SubsetOffset {
        SubsetOffset { witness, ..self }
    }

    pub fn only_under(self, handle: Handle) -> SubsetOffset {
        SubsetOffset { read_under: Some(hash(handle)), ..self }
    }

    pub fn goes_with(&self, handle: Option<Handle>) -> bool {
        self.read_under.is_none() || self.read_under == handle.map(hash)
    }

    pub fn parse(text: &str) -> Option<SubsetOffset> {
        let (position, token) = text.split_once('_')?;
        let through = Position(number(position)?);
        let token = token.strip_prefix('s')?;
        // An earlier build writes only the first two or three fields, and reads no further.
        let ((ahead, nonce), read_under, witness): (_, _, Option<_>) = read_token(through, token)
            .or_else(|| read_token(through, token).map(|(first, read_under)| (first, read_under, None)))
            .or_else(|| read_token(through, token).map(|first| (first, None, None)))?;
        let witness = witness.and_then(|(at, number)| Some((at, Witness::from_number(number)?)));
        Some(SubsetOffset { through, ahead, nonce, read_under, witness })
    }
}

/// It leaves out the parts of a seal that a new token or another page changes.
pub fn hash(mut handle: Handle) -> u64 {
    if let Some(seal) = &mut handle.seal {
        seal.receipt = Receipt::default();
        if seal.until != 0 {
            (seal.until, seal.first_sync, seal.signature) = Default::default();
        }
    }
    let hash = blake3::hash(handle::text(handle).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
}

impl fmt::Display for SubsetOffset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let witness = self.witness.map(|(at, witness)| (at, witness.number()));
        let token = write_token(self.through, &(self.ahead, self.nonce, self.read_under, witness));
        write!(f, "{}_s{token}", self.through)
    }
}

fn write_token(at: Position, token: &impl Serialize) -> String {
    let mut bytes = postcard::to_stdvec(token).expect("plain data encodes");
    bytes.extend(checksum(at, &bytes));
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

fn read_token<T: DeserializeOwned>(at: Position, text: &str) -> Option<T> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
    let (token, _) = bytes.split_last_chunk().filter(|(token, sum)| **sum == checksum(at, token))?;
    postcard::from_bytes(token).ok()
}

const CHECKSUM_BYTES: usize = 4;

/// The checksum of a page's offset. It tells a damaged offset, which gets a 400, from one that was encrypted
/// under another secret, which gets a refetch.
pub fn checksum(at: Position, page: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::Hasher::new().update(&at.0.to_le_bytes()).update(page).finalize();
    *hash.as_bytes().first_chunk().expect("32 bytes")
}

fn number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|_| !text.starts_with('+'))
}

/// Writes the witness as padding, inside a JSON string.
pub fn write_padding(json: &mut Vec<u8>, witness: Witness) {
    for bit in (0..Witness::BITS).rev() {
        json.extend_from_slice(if witness.number() >> bit & 1 == 1 { br"\t" } else { b" " });
    }
}

/// Splits an offset into its position, its padding and the rest. A proxy may fail to decode a `+` as a space.
fn parts(text: &str) -> Option<[&str; 3]> {
    let (padded, rest) = text.split_once('_')?;
    let (position, padding) = padded.split_at(padded.trim_end_matches([' ', '+', '\t']).len());
    Some([position, padding, rest])
}

/// The witness in the text of an offset.
pub fn witness(text: &str) -> Option<Witness> {
    let [_, padding, rest] = parts(text)?;
    if padding.len() == Witness::BITS as usize {
        return Witness::from_number(padding.bytes().fold(0, |bits, it| bits << 1 | u64::from(it == b'\t')));
    }
    let of_page = rest.strip_prefix('p').and_then(|page| page.split_once('.'));
    Witness::from_number(number(of_page.map_or(rest, |(witness, _)| witness))?)
}

impl Offset {
    pub fn text(&self, witness: Option<Witness>) -> String {
        match (self, witness) {
            (Offset::Through(position), Some(witness)) => format!("{position}_{witness}"),
            (Offset::Within(at, page), Some(witness)) => {
                format!("{at}_p{witness}.{}", write_token(*at, page))
            }
            _ => self.to_string(),
        }
    }

    pub fn parse(text: &str) -> Option<Offset> {
        let Some([position, _, rest]) = parts(text) else {
            return match text {
                "-1" => Some(Offset::Start),
                "now" => Some(Offset::Now),
                _ => None,
            };
        };
        let position = Position(number(position)?);
        match rest {
            "0" => Some(Offset::Through(position)),
            "inf" => Some(Offset::Foreign),
            _ if let Some(page) = rest.strip_prefix('p') => {
                let page = page.split_once('.').filter(|_| witness(text).is_some()).map_or(page, |it| it.1);
                Some(Offset::Within(position, read_token(position, page)?))
            }
            _ if rest.starts_with('s') => SubsetOffset::parse(text).map(|_| Offset::Through(position)),
            // An offset of Electric's can have as large a number, but its handle is not one of ours.
            _ => number(rest)
                .map(|it| Witness::from_number(it).map_or(Offset::Foreign, |_| Offset::Through(position))),
        }
    }

    pub fn received(&self) -> Received {
        match self {
            Offset::Start | Offset::Now => Received::Nothing,
            Offset::Within(at, page) => Received::Pages { at: *at, order: page.order },
            Offset::Through(position) => Received::Through(*position),
            Offset::Foreign => Received::Foreign,
        }
    }
}

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Offset::Start => f.write_str("-1"),
            Offset::Now => f.write_str("now"),
            Offset::Foreign => f.write_str("0_inf"),
            Offset::Through(position) => write!(f, "{position}_0"),
            Offset::Within(at, page) => write!(f, "{at}_p{}", write_token(*at, page)),
        }
    }
}
