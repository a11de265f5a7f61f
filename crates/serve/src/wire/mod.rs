//! The messages between an edge and a serve node's relay. They follow the rules in `CONTRIBUTING.md`.
//!
//! A session is one ordered stream of [`Update`]s after a [`Hello`]. Everything else is a [`Call`] beside that stream,
//! so that no page of rows is ever in front of a live change.

mod events;
mod refusals;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sv_model::{Catalog, Cursor, Epoch, Mark, Position, Row, SourceHistory, format};
use sv_query::Shape;

pub(crate) use self::events::{EventReader, EventWriter, Events, ListId};
pub(crate) use self::refusals::SentRefusal;
use crate::outbox::{Key, Outline};

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub session: u64,
    pub place: Place,
}

/// Where a node is in the log.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    pub epoch: Epoch,
    pub mark: Mark,
    pub catalog: Arc<Catalog>,
    pub catalog_since: Position,
}

/// The edge applies its parts in their order here.
#[derive(Serialize, Deserialize)]
pub(crate) struct Update {
    /// It reaches every position that the rest names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<Outline>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended: Vec<(Key, SentRefusal)>,
    #[serde(with = "format::packed")]
    pub events: Events,
    #[serde(with = "format::packed")]
    pub tails: Vec<(Key, TailChange)>,
    /// It is left out while some tail's events before it have yet to be sent.
    #[serde(with = "format::packed")]
    pub frontiers: Option<Frontiers>,
    pub condition: Condition,
    /// Whether the node fails its health check.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_failing: bool,
    /// Whether a read has failed through a fault since the last update.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_failed_read: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TailChange {
    NotLive,
    /// Every event after the position follows.
    Live(Position),
    Events(Position, ListId),
    /// It has been sent every event through the position, and from now on is at least as far as the lane.
    Reached(Position, u64),
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Frontiers {
    pub node: Position,
    /// The lanes that are short of that.
    pub held: Vec<(u64, Position)>,
}

/// An edge prefers the nodes that come first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Condition {
    Fit,
    /// It delivers changes, but late.
    Busy,
    /// It delivers none, as when it does not hear the log.
    Stuck,
    Leaving,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Paths {
    Best,
    Except(Vec<u64>),
    Exactly(u64),
}

/// From where a subscription should be live when the node answers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Start {
    /// Its first client makes it live.
    OnDemand,
    Now,
    /// The edge's tail ends here.
    After(Position),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    /// Whether the node's history includes what the edge has seen. If it does not, the refusal is a refetch.
    Confirm {
        history: SourceHistory,
        position: Position,
        witness: Option<u64>,
    },
    CurrentEpoch,
    /// The node first comes as far as the edge has `seen`.
    Subscribe {
        shape: Box<Shape>,
        paths: Paths,
        seen: (Epoch, Position),
        start: Start,
    },
    /// An edge has one such call in flight at a time, so notes keep their order.
    Notes(#[serde(with = "format::packed")] Vec<(Key, Note)>),
    FirstSync {
        key: Key,
        user: u32,
        at: Position,
        /// Whether the node may answer with [`Answer::LaterRows`].
        #[serde(default)]
        or_later: bool,
        after: Option<Cursor>,
    },
    CatchUp {
        key: Key,
        from: SentProgress,
        earlier_pages: u32,
    },
    Hydrate(Key),
    /// The node keeps the call's tab.
    PayForTicks(Key),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Note {
    /// The edge knows the key, so the tail's changes can be sent. A call that names the key says so too.
    Follow,
    Await(Position),
    Release,
    /// The edge knows the key, but wants only that the subscription stays live. It is told if that ends.
    Keep,
    /// The edge will follow a subscription that it has kept. Its own tail ends here.
    Promote(Option<Position>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The session has ended, so the call can be made again in another.
    NoSession,
    Answer {
        /// The edge must first have applied so many updates, since the answer may rely on them.
        after_updates: u64,
        outcome: Result<Answer, SentRefusal>,
        /// As in the subscription that the call named.
        has_unreadable_group: bool,
        source_bytes: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    /// There is nothing to say, or there are no such access paths.
    Nothing,
    Epoch(Option<Epoch>),
    Subscribed(Subscribed),
    Rows(#[serde(with = "format::packed")] Vec<Row>, Option<Cursor>),
    LaterRows(Position, #[serde(with = "format::packed")] Vec<Row>, Option<Cursor>),
    Events(#[serde(with = "format::packed")] Events, SentProgress),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Subscribed {
    pub key: Key,
    pub history: SourceHistory,
    pub query: u64,
    pub version: u64,
    pub since: Position,
    pub paths: u64,
    pub chosen_at: Position,
    /// [`sv_query::Plan::outline`]. Many subscriptions have the same, so the edge decodes it once.
    pub plan: Bytes,
}

impl Subscribed {
    pub fn identity(&self) -> sv_engine::Identity {
        let Subscribed { query, version, since, .. } = *self;
        sv_engine::Identity { epoch: self.history.epoch, query, version, since }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SentProgress {
    Through(Position),
    Within(Box<Cursor>),
}

impl From<sv_engine::Progress> for SentProgress {
    fn from(progress: sv_engine::Progress) -> SentProgress {
        match progress {
            sv_engine::Progress::Through(position) => SentProgress::Through(position),
            sv_engine::Progress::Within(cursor) => SentProgress::Within(cursor),
        }
    }
}

impl From<SentProgress> for sv_engine::Progress {
    fn from(progress: SentProgress) -> sv_engine::Progress {
        match progress {
            SentProgress::Through(position) => sv_engine::Progress::Through(position),
            SentProgress::Within(cursor) => sv_engine::Progress::Within(cursor),
        }
    }
}
