//! What store nodes ask of each other, and how they answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sv_model::format::{self, packed};
use sv_model::{CommitTime, DecodeError, DirectoryRead, Group, Mark, Position, SourceHistory};
use sv_ports::{NodeId, Outage, Priority, Read, ShardSet, StoreError};
use tokio::time::timeout;

use super::fill_queue::WIDE_FILL_GROUPS;
use super::session::{SessionId, StoreSession};
use super::{directories, handover};
use crate::history::{ChangeRecord, ExportCursor};
use crate::replica::Replica;
use crate::replica::transfer::{self, ExportRequest, HistoryInventory, ResidentList};

/// The first byte of every message. The types below grow by the rules in `CONTRIBUTING.md`, without a new one.
const VERSION: u8 = 4;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct PeerCall {
    /// The caller's. It is answered only from the same one.
    history: SourceHistory,
    priority: Priority,
    request: PeerRequest,
}

/// Each has its own type of reply.
#[derive(Serialize, Deserialize)]
pub enum PeerRequest {
    /// Asks for a [`ResidencyReply`].
    Residency(#[serde(with = "packed")] Vec<Group>),
    /// Asks for a page, from resident groups only.
    Read(Read),
    /// Asks for an [`HistoryInventory`].
    Inventory,
    /// Asks for an [`ExportReply`].
    Export(ExportRequest),
    /// Asks for a [`CommitRange`](crate::replica::CommitRange) that ends at the position.
    CommitTimes(Position),
    /// Asks for a [`ListReply`].
    ListResident { shards: ShardSet, from: u64 },
    /// Shows the caller's inventory, and asks for the shards in which the receiver is complete and has all of that history.
    Compare(HistoryInventory),
    /// Asks for a [`Directory`](sv_model::Directory), if the peer has one.
    Directory(DirectoryRead),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Residency {
    Absent,
    /// The node is reading the group from the source, or will unless a peer objects.
    Claimed,
    Resident,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ResidencyReply {
    /// In the order of the request.
    #[serde(with = "packed")]
    pub groups: Vec<Residency>,
}

#[derive(Serialize, Deserialize)]
pub struct ExportReply {
    #[serde(with = "packed")]
    pub records: Vec<ChangeRecord>,
    /// It is valid only in the same `session`.
    pub next: Option<ExportCursor>,
    /// As it was after the records were read.
    pub inventory: HistoryInventory,
    pub session: SessionId,
}

#[derive(Serialize, Deserialize)]
pub struct ListReply {
    /// Its numbers are valid only in the same `session`.
    pub list: ResidentList,
    pub session: SessionId,
}

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum PeerError {
    /// The peer has no history of this epoch, and is not about to open a disk that might.
    #[error("the peer has nothing of this epoch")]
    OtherEpoch,
    #[error(transparent)]
    Failed(#[from] StoreError),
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
    session: &StoreSession,
    node: NodeId,
    priority: Priority,
    request: PeerRequest,
) -> Result<T, PeerError> {
    let call = encode(&PeerCall { history: session.replica.source_history(), priority, request });
    let reply = timeout(TIMEOUT, session.context.peers.ask(node, priority, call)).await;
    let reply = reply.unwrap_or_else(|_| Err(Outage::Peer("a store peer did not answer in time".into())));
    decode::<Result<T, PeerError>>(&reply.map_err(StoreError::from)?)?
}

/// There is no session while the disk is closed.
pub async fn answer(session: Option<Arc<StoreSession>>, call: &[u8]) -> Bytes {
    let reply = async {
        let PeerCall { history, priority, request } = decode(call)?;
        let session = session.ok_or(StoreError::from(Outage::NotResident))?;
        if session.replica.epoch != history.epoch {
            return Err(PeerError::OtherEpoch);
        }
        let reply = session.while_open(reply(&session, priority, request)).await;
        Ok(session.replica.check_source_history(history).and(reply)?)
    };
    reply.await.unwrap_or_else(|error: PeerError| encode(&Err::<(), _>(error)))
}

async fn reply(
    session: &Arc<StoreSession>,
    priority: Priority,
    request: PeerRequest,
) -> Result<Bytes, StoreError> {
    fn ok(reply: impl Serialize) -> Bytes {
        encode(&Ok::<_, PeerError>(reply))
    }
    let replica = &session.replica;
    Ok(match request {
        PeerRequest::Residency(groups) => {
            // A fill ends only once the log has brought its watermark, so a node that lags must keep nobody waiting.
            // Reading very many groups again takes longer than a lag usually lasts.
            let is_wide = groups.len() >= WIDE_FILL_GROUPS && !session.is_silent();
            let is_worth_waiting_for = is_wide || session.caught_up.load(Relaxed);
            let is_claimed = |group| is_worth_waiting_for && session.fills.is_claimed(group);
            // The claim is looked at first, so that a fill which ends in between is not missed.
            let residency = |group| match (is_claimed(group), replica.resident.contains(group)) {
                (_, true) => Residency::Resident,
                (true, false) => Residency::Claimed,
                (false, false) => Residency::Absent,
            };
            ok(ResidencyReply { groups: groups.iter().map(residency).collect() })
        }
        PeerRequest::Read(read) => ok(session.read(read, false).await?),
        PeerRequest::Directory(read) => ok(directories::read(session, read).await?),
        PeerRequest::Compare(theirs) => ok(handover::answer(session, &theirs).await),
        PeerRequest::Inventory => ok(HistoryInventory::of(replica)),
        PeerRequest::Export(request) => {
            session.wait_for(Mark::whole(request.through), TIMEOUT / 2).await?;
            let (records, next) =
                session.work_at(priority, move |replica| transfer::export(replica, request)).await?;
            ok(ExportReply { records, next, inventory: HistoryInventory::of(replica), session: session.id })
        }
        PeerRequest::CommitTimes(through) => {
            session.wait_for(Mark::whole(through), TIMEOUT / 2).await?;
            let page = session.context.config.chunk_bytes / size_of::<CommitTime>();
            let read =
                move |replica: &Replica| replica.commits.read_back(through, |commits| commits.len() > page);
            ok(session.work_at(priority, read).await?)
        }
        PeerRequest::ListResident { shards, from } => {
            let list =
                session.work_at(priority, move |replica| ResidentList::of(replica, shards, from)).await?;
            ok(ListReply { list, session: session.id })
        }
    })
}

#[cfg(test)]
mod tests {
    use sv_fixtures::{golden, sample};
    use sv_model::Checkpoint;

    use super::*;
    use crate::memory_disk::MemoryDisk;
    use crate::{Config, Disk};

    #[test]
    fn other_builds_can_read_and_extend_every_message() {
        let (position, shards) = (Position(9), [sv_ports::Shard(70)].into_iter().collect());
        let start = Checkpoint { epoch: sample::EPOCH, position, catalog: sample::catalog() };
        let replica =
            Replica::create(MemoryDisk::default().open().unwrap(), &Config::default(), start, shards)
                .unwrap();
        let (inventory, groups, from) =
            (HistoryInventory::of(&replica), vec![sample::group("1")], ExportCursor::default());
        let requests = [
            PeerRequest::Residency(groups.clone()),
            PeerRequest::Inventory,
            PeerRequest::Export(ExportRequest { shards, after: Position(1), through: position, from }),
            PeerRequest::ListResident { shards, from: 3 },
            PeerRequest::Compare(inventory.clone()),
        ];
        let call =
            |request| PeerCall { history: replica.source_history(), priority: Priority::Scan, request };
        golden::check("store-calls", &requests.map(call));

        let records = vec![ChangeRecord { position, xid: 7, change: sample::change() }];
        let replies = (
            ResidencyReply { groups: vec![Residency::Absent, Residency::Claimed, Residency::Resident] },
            ExportReply { records, next: Some(from), inventory, session: 5 },
            ListReply { list: ResidentList { groups, next: 4, more: true }, session: 5 },
            [Ok(shards), Err(PeerError::OtherEpoch), Err(StoreError::TooOld.into())],
        );
        golden::check("store-replies", &replies);
    }
}
