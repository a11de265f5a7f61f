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
use sv_model::{Position, Witness};
use sv_serve::Received;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offset {
    /// `-1`: the client has nothing, and wants a first sync.
    Start,
    /// `now`: the client has nothing, and wants only later changes.
    Now,
    /// `<lsn>_p<page>`: part of the first sync at a position.
    Within(Position, Box<PageToken>),
    /// `<lsn>_0`: everything through a position.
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

/// Whether a client saved this offset from the reply to one of Electric's subsets, which an earlier release could answer.
/// That client may hold rows from beyond the offset, so it must refetch.
pub fn is_of_subset(text: &str) -> bool {
    parts(text).is_some_and(|[.., rest]| rest.starts_with('s'))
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
            _ if is_of_subset(text) => Some(Offset::Foreign),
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
