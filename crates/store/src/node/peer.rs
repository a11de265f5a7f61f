//! What store nodes say to each other, and the answering side of it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sv_model::format::{self, packed};
use sv_model::{DecodeError, Epoch, Group, Incarnation};
use sv_ports::{NodeId, Outage, Read, Shard, ShardSet, StoreError};
use tokio::time::timeout;

use super::handover;
use super::session::{Lane, Session};
use crate::history::{Bookmark, Record};
use crate::replica::{Inventory, Wanted};

/// The first byte of every message. The types below grow by the rules in `docs/formats.md`, without a new one.
const VERSION: u8 = 4;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Call {
    epoch: Epoch,
    incarnation: Incarnation,
    lane: Lane,
    request: Request,
}

/// Each has its own type of reply.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// A [`Holding`] for each group.
    Holdings(#[serde(with = "packed")] Vec<Group>),
    /// A page, from resident groups only.
    Read(Read),
    /// The sender has filled these from the source, and the receiver should hold them too. No reply.
    Offer(#[serde(with = "packed")] Vec<Group>),
    /// An [`Inventory`].
    Inventory,
    /// An [`Export`].
    Export(Wanted, Bookmark),
    /// A [`Listing`] of the resident groups in the shards, from a number on.
    ListResident(ShardSet, u64),
    /// The shards in which the receiver is complete, and has all the history that the sender has.
    Compare(Inventory),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holding {
    No,
    /// It is being read from the source, or will be unless a peer objects.
    Soon,
    Yes,
}

#[derive(Serialize, Deserialize)]
pub struct Export {
    #[serde(with = "packed")]
    pub records: Vec<Record>,
    pub next: Option<Bookmark>,
    /// As it was after the records were read.
    pub inventory: Inventory,
    /// Bookmarks are good only while this stays the same.
    pub session: [u8; 8],
}

/// Groups are numbered in the order in which they came to be resident.
#[derive(Serialize, Deserialize)]
pub struct Listing {
    #[serde(with = "packed")]
    pub groups: Vec<Group>,
    pub next: u64,
    /// Whether there may be some from `next` on already.
    pub more: bool,
    /// The numbers are good only while this stays the same.
    pub session: [u8; 8],
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum PeerError {
    /// It has nothing of this epoch, and is not about to open a disk that might.
    #[error("the peer has nothing of this epoch")]
    Nothing,
    #[error(transparent)]
    Failed(#[from] StoreError),
}

fn peer_failed(error: impl ToString) -> StoreError {
    Outage::Peer(error.to_string()).into()
}

fn encode(message: &impl Serialize) -> Bytes {
    format::append(vec![VERSION], message).into()
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T, StoreError> {
    let decoded = match message.split_first() {
        Some((&VERSION, body)) => format::decode(body),
        Some((&version, _)) => Err(DecodeError::version(version, VERSION)),
        None => Err(DecodeError::Damaged),
    };
    decoded.map_err(|error| {
        tracing::error!(%error, "cannot read a message from a store peer");
        Outage::Peer(error.to_string()).into()
    })
}

pub async fn ask<T: DeserializeOwned>(
    session: &Session,
    node: NodeId,
    lane: Lane,
    request: Request,
) -> Result<T, PeerError> {
    let (epoch, incarnation) = (session.replica.epoch, session.replica.incarnation());
    let request = encode(&Call { epoch, incarnation, lane, request });
    let call = session.context.peers.ask(node, lane != Lane::Copy, request);
    let reply = timeout(TIMEOUT, call).await.map_err(peer_failed)?.map_err(peer_failed)?;
    decode::<Result<T, PeerError>>(&reply)?
}

pub async fn answer(session: Option<Arc<Session>>, request: &[u8]) -> Bytes {
    let reply = async {
        let Call { epoch, incarnation, lane, request } = decode(request)?;
        let session = session.ok_or(StoreError::Unavailable(Outage::NotResident))?;
        if session.replica.epoch != epoch {
            return Err(PeerError::Nothing);
        }
        let reply = session.while_open(reply(&session, lane, request)).await;
        Ok(session.replica.check_incarnation(incarnation).and(reply)?)
    };
    reply.await.unwrap_or_else(|error: PeerError| encode(&Err::<(), _>(error)))
}

async fn reply(session: &Arc<Session>, lane: Lane, request: Request) -> Result<Bytes, StoreError> {
    fn ok(reply: impl Serialize) -> Bytes {
        encode(&Ok::<_, PeerError>(reply))
    }
    let replica = &session.replica;
    Ok(match request {
        Request::Holdings(groups) => {
            // In this order, a fill that ends in between is not missed.
            let holding = |group| match (session.flights.is_claimed(group), replica.holds(group)) {
                (_, true) => Holding::Yes,
                (true, false) => Holding::Soon,
                (false, false) => Holding::No,
            };
            ok(groups.iter().map(holding).collect::<Vec<_>>())
        }
        Request::Read(read) => ok(session.read_in(lane, read, false).await?),
        Request::Offer(mut groups) => {
            let coverage = replica.coverage();
            groups.retain(|group| coverage.range(Shard::of(group)).is_some() && !replica.holds(group));
            ok(session.flights.book(groups, |_| Lane::Copy, false).map(drop)?)
        }
        Request::Compare(theirs) => ok(handover::answer(session, &theirs).await),
        Request::Inventory => ok(replica.inventory()),
        Request::Export(wanted, from) => {
            session.reach(sv_model::Mark::whole(wanted.through), TIMEOUT / 2).await?;
            let (records, next) = session.work_in(lane, move |replica| replica.export(wanted, from)).await?;
            ok(Export { records, next, inventory: replica.inventory(), session: session.id })
        }
        Request::ListResident(shards, from) => {
            let (groups, next, more) =
                session.work_in(lane, move |it| it.list_resident(shards, from)).await?;
            ok(Listing { groups, next, more, session: session.id })
        }
    })
}
