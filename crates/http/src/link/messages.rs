//! What a worker sends to the side with the socket.

use std::sync::Arc;

use bytes::Bytes;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};
use sv_model::{Catalog, Epoch, Position, SourceHistory, Witness};
use sv_serve::Handle;

use crate::stream::handle;
use crate::transport::gzip::Gzip;

/// The side with the socket chooses it, and never uses it twice on one link.
pub type ConversationId = u64;
/// Names one shape of a conversation. A client chooses the ids of its shapes, and may use one twice.
pub type Key = u32;

/// A worker stops once it is this far ahead of a conversation's socket.
pub const CREDIT_BYTES: u32 = 64 << 10;

pub enum Down {
    Write(Write),
    Signal(Signal),
}

#[derive(Serialize, Deserialize)]
pub enum Signal {
    /// The start of an HTTP response.
    Head(Box<Head>),
    /// All has been written.
    End,
    /// The client must not take what it has been sent for the whole.
    Abort,
    /// The worker takes up an [offer](super::orders::Offer), and expects the order to begin.
    Ready,
    /// The answer to [`Order::Locate`](super::orders::Order::Locate), if there is one.
    Home(u64),
}

/// Bytes for the socket, framed and compressed.
#[derive(Default)]
pub struct Write {
    pub bytes: Bytes,
    pub mark: Mark,
    pub notes: Vec<Note>,
}

/// Where a write leaves the client. It is packed, so its fields can never change.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Mark {
    pub standing: Standing,
    /// That of the last checkpoint or `up-to-date`. It is zero if the conversation has had none.
    pub position: Position,
    pub witness: Option<Witness>,
    /// The state of the response's compression, if it has any.
    pub gzip: Option<Gzip>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// The client has been sent nothing beyond the position, so any worker can go on from there.
    #[default]
    Resumable,
    /// It has been sent more only of shapes that have yet to join its channel. The others can go on once those have ended.
    Joining,
    /// It has been sent a part of what leads to a later position.
    Unfinished,
    /// It has been sent a part of a frame, so no other frame may follow.
    Torn,
}

impl Mark {
    pub fn at(position: Position, witness: Option<Witness>) -> Mark {
        Mark { position, witness, ..Mark::default() }
    }

    pub fn with(self, standing: Standing, gzip: Option<Gzip>) -> Mark {
        Mark { standing, gzip, ..self }
    }

    pub fn is_resumable(&self) -> bool {
        self.standing == Standing::Resumable
    }
}

/// What a write has told the client of one shape.
#[derive(Serialize, Deserialize)]
pub struct Note {
    pub key: Key,
    /// The handle with which it goes on from each later mark. It is `None` if the shape has ended.
    #[serde(with = "handle::as_text")]
    pub handle: Option<Handle>,
    /// Whether the worker derives it from its scope, which is then all that a standby needs.
    pub is_derived: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Head {
    pub status: u16,
    #[serde(with = "lines")]
    pub headers: HeaderMap,
    /// Whether the body is the one write that follows.
    pub is_whole: bool,
}

/// The headers cross as one text, since a string for each costs more than the rest of a long poll's answer.
mod lines {
    use serde::de::Error;

    use super::*;

    pub fn serialize<S: serde::Serializer>(headers: &HeaderMap, output: S) -> Result<S::Ok, S::Error> {
        let mut text = Vec::with_capacity(1024);
        for part in headers.iter().flat_map(|(name, value)| [name.as_ref(), value.as_bytes()]) {
            text.extend_from_slice(part);
            text.push(b'\n');
        }
        output.serialize_bytes(&text)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(input: D) -> Result<HeaderMap, D::Error> {
        let (text, mut headers) = (Bytes::deserialize(input)?, HeaderMap::with_capacity(12));
        let mut start = 0;
        let mut lines =
            memchr::memchr_iter(b'\n', &text).map(|end| std::mem::replace(&mut start, end + 1)..end);
        while let Some((name, value)) = lines.next().zip(lines.next()) {
            let name = HeaderName::from_bytes(&text[name]).map_err(D::Error::custom)?;
            headers
                .append(name, HeaderValue::from_maybe_shared(text.slice(value)).map_err(D::Error::custom)?);
        }
        Ok(headers)
    }
}

/// What a serve node says of itself to its edges.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub condition: Condition,
    /// Whether it takes new clients.
    pub hears_log: bool,
    /// Whether it takes channels, as it also does while no node hears the log.
    pub takes_channels: bool,
    /// [`sv_serve::Serve::takes_moves`].
    pub takes_moves: bool,
    /// Whether it fails its health check.
    pub is_failing: bool,
    /// [`sv_serve::Serve::load`].
    pub load: u8,
    pub history: SourceHistory,
    pub frontier: Position,
}

/// An edge prefers the nodes that come first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    Fit,
    /// It delivers changes, but late.
    Busy,
    /// It delivers none, as when it does not hear the log.
    Stuck,
    Leaving,
}

/// A catalog, with the place in the log from which it holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Edition {
    pub epoch: Epoch,
    pub since: Position,
    pub catalog: Arc<Catalog>,
}

impl Edition {
    pub fn history(&self) -> SourceHistory {
        SourceHistory { epoch: self.epoch, incarnation: self.catalog.lineage.current() }
    }

    /// The later of two workers' editions. Two epochs have no order of their own, so the node's `newest` history decides.
    pub fn or_later(self, other: Edition, newest: impl Fn() -> Option<SourceHistory>) -> Edition {
        let is_later = other.precedes(&self)
            || self.epoch != other.epoch && newest().is_some_and(|it| it.epoch == self.epoch);
        if is_later { self } else { other }
    }

    /// Whether this one is known to be no later. Positions go back at a restore, so they count only within one history.
    pub fn precedes(&self, other: &Edition) -> bool {
        let (ours, theirs) = (self.history(), other.history());
        if ours == theirs {
            self.since <= other.since
        } else if ours.epoch == theirs.epoch {
            other.catalog.lineage.includes(ours.incarnation, Position::default())
        } else {
            false
        }
    }
}

#[test]
fn the_edition_of_a_worker_that_has_begun_a_new_epoch_is_the_later_in_either_order() {
    let of = |nonce, since| Edition {
        epoch: Epoch { number: 1, nonce },
        since: Position(since),
        ..Edition::default()
    };
    for (earlier, later) in [(of(1, 10), of(1, 20)), (of(2, 10), of(1, 5))] {
        for (one, other) in [(&earlier, &later), (&later, &earlier)] {
            assert_eq!(one.clone().or_later(other.clone(), || Some(later.history())).since, later.since);
        }
    }
}
