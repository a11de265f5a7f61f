//! An offset says how much of a stream a client has received. Clients can forge offsets, so they are never
//! trusted.

use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use sv_model::Position;
use sv_serve::Received;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Offset {
    /// `-1`: the client has nothing, and wants a first sync.
    Start,
    /// `now`: the client has nothing, and wants only later changes.
    Now,
    /// `<lsn>_p<page>`: part of the first sync at a position.
    Within(Position, Box<PageToken>),
    /// `<lsn>_0`: everything through a position. SSE clients write this form themselves.
    Through(Position),
    /// An offset in the format of Electric's own server, which a client may have saved before it moved here.
    Foreign,
}

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct PageToken {
    /// [`sv_serve::Handle::order`], since a cursor from another order would silently skip rows.
    pub order: u64,
    /// The cursor at which the next page begins, [encrypted](crate::cursor_cipher).
    pub after: Vec<u8>,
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

impl Offset {
    pub fn parse(text: &str) -> Option<Offset> {
        let Some((position, rest)) = text.split_once('_') else {
            return match text {
                "-1" => Some(Offset::Start),
                "now" => Some(Offset::Now),
                _ => None,
            };
        };
        let position = Position(number(position)?);
        let Some(page) = rest.strip_prefix('p') else {
            return match rest {
                "0" => Some(Offset::Through(position)),
                "inf" => Some(Offset::Foreign),
                _ => number(rest).map(|_| Offset::Foreign),
            };
        };
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(page).ok()?;
        let (page, _) = bytes.split_last_chunk().filter(|(page, sum)| **sum == checksum(position, page))?;
        Some(Offset::Within(position, postcard::from_bytes(page).ok()?))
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
            Offset::Within(at, page) => {
                let mut bytes = postcard::to_stdvec(page).expect("plain data encodes");
                bytes.extend(checksum(*at, &bytes));
                write!(f, "{at}_p{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
            }
        }
    }
}
