//! The calls and announcements between nodes, and their framing.

use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, ColumnId, CommitTimes, DecodeError, Directory, DirectoryRead, KeyScan, Position,
    ScannedKeys, SourceHistory, TableId, TableName, UnknownFields, Want, format,
};
use sv_ports::{
    CommitsRead, FillPart, FillRequest, Health, IngestError, NodeId, Page, Priority, Read, ShardSet,
    SourceSnapshot, StoreError, Tab,
};

/// Nodes call each other only if they have the same version. A new field or variant needs no new one: see
/// `CONTRIBUTING.md`.
pub const VERSION: u8 = 5;
/// The first byte of an announcement or a list of members, which are stored.
const SEALED_FORMAT: u8 = 3;

/// The limit on a request, and on a reply that a refetch can replace.
pub const MAX_FRAME_BYTES: usize = 512 << 20;
/// Any other reply holds about a page, but always at least one row, and Postgres can send a row of up to 1 GiB.
pub const MAX_REPLY_BYTES: usize = 1536 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeRequest {
    Read(Read),
    /// A hedged read. It never goes to the source, so it cannot cause a second fill of the same group.
    ReadResident(Read),
    CommitTimes(CommitsRead),
    Directory(DirectoryRead),
    ScanKeys(KeyScan),
    /// A call from one store node to another. Only the store understands its contents.
    Copy {
        priority: Priority,
        request: Bytes,
    },
    Join(TableName),
    Arrange(Vec<Arrangement>),
    UseColumns(Vec<ColumnId>),
    DeleteShape(TableId, Option<u64>),
    ChangeShapes(sv_model::ShapesVersion),
    Describe(TableName),
    Collation(SourceHistory, CollationId),
    Head,
    ConfirmedHead,
    ClockRange(std::time::Duration),
    HeadOfPrimary,
    Snapshot,
    /// It has a reply for each part.
    Fill(FillRequest),
    /// Asks a store node whether the log has stopped reaching it, or an ingester whether NATS has. The call does not
    /// go through NATS, since that may be what has failed.
    Silence,
    IngestHealth,
    StoreHealth,
    /// Asks which nodes' announcements are reaching the node.
    Hears,
    /// Asks the node to call that one.
    Reaches(NodeId),
    /// Says that nobody waits for the page of a read any more. Its [call](Tab::call) stays open for its charges.
    Withdraw {
        call: u64,
        priority: Priority,
    },
}

impl NodeRequest {
    /// What to ask instead of a node whose build is too old to read this request.
    pub fn fallback(&self) -> Option<NodeRequest> {
        // Such a leader omits no column, so any position will do. Nor can it confirm its head or its primary.
        matches!(self, NodeRequest::UseColumns(_) | NodeRequest::ConfirmedHead | NodeRequest::HeadOfPrimary)
            .then_some(NodeRequest::Head)
    }

    /// What to answer if the reply is over [`MAX_FRAME_BYTES`]. A client that refetches no longer needs that part of the
    /// history. A first sync's rows have no such answer, since it would only be told to start again for ever.
    pub fn reply_if_too_large(&self) -> Option<NodeReply> {
        let (NodeRequest::Read(read) | NodeRequest::ReadResident(read)) = self else { return None };
        let is_history = matches!(read.want, Want::Changes { .. }) || read.priority <= Priority::Resume;
        is_history.then_some(NodeReply::StoreFailed(StoreError::TooOld))
    }

    pub(crate) fn tab(&mut self) -> Option<&mut Tab> {
        match self {
            NodeRequest::Read(read) | NodeRequest::ReadResident(read) => read.tab.as_mut(),
            _ => None,
        }
    }

    /// Each priority has a connection of its own.
    pub fn priority(&self) -> Priority {
        match self {
            NodeRequest::Read(read) | NodeRequest::ReadResident(read) => read.priority,
            NodeRequest::Fill(fill) => fill.priority,
            NodeRequest::Withdraw { priority, .. } => *priority,
            NodeRequest::CommitTimes(_) | NodeRequest::ChangeShapes(_) | NodeRequest::Describe(_) => {
                Priority::Resume
            }
            NodeRequest::Directory(_) | NodeRequest::ScanKeys(_) => Priority::Background,
            NodeRequest::Copy { priority: Priority::Background, .. } => Priority::Background,
            // Clients are waiting, and a peer that is slow to say what it has is passed over.
            NodeRequest::Copy { .. }
            | NodeRequest::Silence
            | NodeRequest::Hears
            | NodeRequest::Reaches(_)
            | NodeRequest::Head
            | NodeRequest::HeadOfPrimary
            | NodeRequest::Snapshot
            | NodeRequest::ClockRange(_)
            | NodeRequest::ConfirmedHead => Priority::Move,
            NodeRequest::IngestHealth
            | NodeRequest::StoreHealth
            | NodeRequest::Collation(..)
            | NodeRequest::UseColumns(_) => Priority::Move,
            NodeRequest::Join(_) | NodeRequest::Arrange(_) | NodeRequest::DeleteShape(..) => Priority::Move,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeReply {
    Page(Page),
    CommitTimes(CommitTimes),
    Directory(Directory),
    ScannedKeys(ScannedKeys),
    StoreFailed(StoreError),
    Copy(Bytes),
    Position(Position),
    HeadOfPrimary(Position, Option<SourceHistory>),
    Table(Box<sv_model::Table>),
    Collation(CollationReport),
    Snapshot(SourceSnapshot),
    ClockRange(Option<[i64; 2]>),
    Fill(FillPart),
    IngestFailed(IngestError),
    /// It is `None` if the node has not started to follow the log.
    Silent(Option<bool>),
    /// The request is from a build that the receiver cannot read.
    Unreadable(String),
    Health(Health),
    /// Bytes to charge to a read's tab.
    Charge(u64),
    Relay(Bytes),
    /// It is `None` unless the node reaches the saved log.
    Hears(Option<Vec<NodeId>>),
    /// It is `None` if the node does not know that one.
    Reaches(Option<bool>),
    Withdrawn,
}

/// What a node that takes calls tells everyone about itself, twice a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    pub id: NodeId,
    /// The address at which it takes calls, as `HOST:PORT`.
    pub address: String,
    /// Whether it leads, if it is an ingester.
    pub leading: Option<bool>,
    pub shards: Option<ShardStatus>,
    /// The node is about to stop, and should be given no new shards.
    pub leaving: bool,
    /// Whether it is a serve node that edges can follow.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub relays: bool,
    /// The group of machines that it may fail together with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// How many copies of each shard it asks for, if it is a store node that was given a number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<u8>,
    /// Nodes copy each other's announcements into the member list.
    #[serde(flatten)]
    pub unknown: UnknownFields,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub kept: ShardSet,
    pub complete: ShardSet,
}

pub const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum WireError {
    #[error("a message of {0} bytes is over the limit")]
    TooLarge(usize),
    #[error(transparent)]
    Unreadable(#[from] DecodeError),
    #[error("a node announces itself with another peer secret")]
    Forged,
}

/// Encodes a message, with its length in four bytes in front.
pub fn frame(message: &impl Serialize) -> Result<Bytes, WireError> {
    frame_within(message, MAX_FRAME_BYTES)
}

pub(crate) fn frame_within(message: &impl Serialize, limit: usize) -> Result<Bytes, WireError> {
    let mut frame = format::append(vec![0; 4], message);
    let length = frame.len() - 4;
    if length > limit {
        return Err(WireError::TooLarge(length));
    }
    frame[..4].copy_from_slice(&(length as u32).to_be_bytes());
    Ok(frame.into())
}

/// Splits a stream of bytes into messages. It allocates for the bytes that have arrived, and not for what a length
/// claims.
pub struct Frames {
    bytes: BytesMut,
    limit: usize,
}

impl Default for Frames {
    fn default() -> Frames {
        Frames::within(MAX_FRAME_BYTES)
    }
}

impl Frames {
    pub(crate) fn within(limit: usize) -> Frames {
        Frames { bytes: BytesMut::new(), limit }
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn take<T: DeserializeOwned>(&mut self) -> Result<Option<T>, WireError> {
        let Some((length, rest)) = self.bytes.split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes(*length) as usize;
        if length > self.limit {
            return Err(WireError::TooLarge(length));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let message = format::decode(body)?;
        self.bytes.advance(4 + length);
        Ok(Some(message))
    }
}

/// The key that nodes share. It does not implement `Debug`, so that it cannot be logged by mistake.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn new(secret: &str) -> Secret {
        Secret(blake3::derive_key("sharedview 2027-01-01 peer secret", secret.as_bytes()))
    }

    pub(crate) fn sign(&self, purpose: &[u8], message: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.0).update(purpose).update(b":").update(message).finalize()
    }

    /// Encodes an announcement behind a signature and the version.
    pub fn seal(&self, announcement: &Announcement) -> Bytes {
        let body = format::append(vec![SEALED_FORMAT], announcement);
        [self.sign(b"announcement", &body).as_bytes(), &body[..]].concat().into()
    }

    pub fn open(&self, sealed: &[u8]) -> Result<Announcement, WireError> {
        let (signature, body) = sealed.split_first_chunk::<32>().ok_or(DecodeError::Damaged)?;
        if self.sign(b"announcement", body) != *signature {
            return Err(WireError::Forged);
        }
        match body {
            [SEALED_FORMAT, rest @ ..] => Ok(format::decode(rest)?),
            [version, ..] => Err(DecodeError::version(*version, SEALED_FORMAT).into()),
            [] => Err(DecodeError::Damaged.into()),
        }
    }
}
