//! This node as its peers see it: what it announces, and how it answers them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use sv_model::Position;
use sv_ports::{Ingest, IngestError, NodeId, Outage, Page, Register, Relay, StoreCopy, StoreError};
use tokio::time::{Instant, sleep};

use crate::member_list::{MemberList, entry};
use crate::roster::ABSENT;
use crate::wire::{ANNOUNCE_EVERY, Announcement, NodeReply, NodeRequest, Secret, ShardStatus};
use crate::{Links, Roster, ShardHolders, charges};

/// How often the node checks for something new to announce, such as a change of leader or of shards.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A node that is leaving waits this long, so that its peers learn of that and it learns whether they are leaving
/// too.
const NOTICE: Duration = Duration::from_millis(300);
/// A disk that has failed this often is not relied on, however briefly it failed each time.
const REPEATED_FAILURES: u32 = 3;
/// A disk's failures are forgotten once it has worked for this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(30);

/// The ingester in this process, and a way to ask whether it is the leader.
pub struct LocalIngester {
    pub ingest: Arc<dyn Ingest>,
    pub leads: Box<dyn Fn() -> bool + Send + Sync>,
}

pub struct ClusterNode {
    id: NodeId,
    address: String,
    ingester: Option<LocalIngester>,
    store: Option<Arc<dyn StoreCopy>>,
    relay: Option<Arc<dyn Relay>>,
    copies: Option<u8>,
    links: Option<Arc<Links>>,
    pub(crate) roster: Arc<Roster>,
    leaving: AtomicBool,
    /// Since when the store's disk has been full or broken.
    failed_at: Mutex<Option<Instant>>,
    /// How often it has failed lately, and when it was last seen to be failing.
    failures: Mutex<Option<(u32, Instant)>>,
    open_reads: charges::OpenReads,
}

impl ClusterNode {
    pub fn new(
        id: NodeId,
        address: String,
        ingester: Option<LocalIngester>,
        store: Option<Arc<dyn StoreCopy>>,
        roster: Arc<Roster>,
    ) -> ClusterNode {
        ClusterNode {
            id,
            address,
            ingester,
            store,
            relay: None,
            copies: None,
            links: None,
            roster,
            leaving: AtomicBool::new(false),
            failed_at: Mutex::default(),
            failures: Mutex::default(),
            open_reads: charges::OpenReads::default(),
        }
    }

    pub fn with_relay(self, relay: Option<Arc<dyn Relay>>) -> ClusterNode {
        ClusterNode { relay, ..self }
    }

    pub fn with_links(self, links: Arc<Links>) -> ClusterNode {
        ClusterNode { links: Some(links), ..self }
    }

    /// Asks for this many copies of each shard, if this is a store node. The greatest number that any asks for holds.
    pub fn with_copies(self, copies: Option<u8>) -> ClusterNode {
        ClusterNode { copies: copies.filter(|_| self.store.is_some()), ..self }
    }

    /// A store whose disk has failed is treated like a node that is down. It soon says that it is leaving, so that its
    /// shards are copied elsewhere, and in the end that it has none, so that nobody waits for its history. One whose disk
    /// keeps failing says that it is leaving even while the disk works.
    pub fn announcement(&self) -> Announcement {
        let status = self.store.as_ref().map(|store| store.status());
        let mut failed_at = self.failed_at.lock();
        let has_failed = status.as_ref().is_some_and(|status| status.has_failed);
        let mut failures = self.failures.lock();
        failures.take_if(|(_, latest)| latest.elapsed() > FAILURE_MEMORY);
        let count = failures.map_or(0, |(count, _)| count) + u32::from(has_failed && failed_at.is_none());
        if has_failed {
            *failures = Some((count, Instant::now()));
        }
        *failed_at = has_failed.then(|| failed_at.unwrap_or_else(Instant::now));
        let has_failed_for = |time| failed_at.is_some_and(|at| at.elapsed() >= time);
        let status = status
            .map(|status| if has_failed_for(self.roster.patience) { Default::default() } else { status });
        Announcement {
            id: self.id,
            address: self.address.clone(),
            leading: self.ingester.as_ref().map(|ingester| (ingester.leads)()),
            shards: status.map(|status| ShardStatus { kept: status.kept, complete: status.complete }),
            leaving: self.leaving.load(Ordering::Relaxed)
                || has_failed_for(ABSENT)
                || count >= REPEATED_FAILURES,
            relays: self.relay.is_some(),
            zone: self.roster.zone.clone(),
            copies: self.copies,
            unknown: Default::default(),
        }
    }

    /// Announces this node, and tells its store which shards to keep, until the future is dropped. `announce` must
    /// deliver to every node's roster, including this node's own.
    pub async fn run(&self, announce: impl Fn(&Announcement)) {
        let (mut announced, mut kept) = (None::<(Announcement, Instant)>, None);
        let mut cut_off_at = None::<Instant>;
        loop {
            let now = self.announcement();
            // In a zone that is cut off, a store could do nothing with the others' shards but take longer to catch up.
            let is_cut_off = self.roster.misses_most_stores() && {
                let status = self.store.as_ref().map(|store| store.status());
                if status.is_some_and(|status| status.silent && !status.kept.is_empty()) {
                    cut_off_at = Some(Instant::now());
                }
                cut_off_at.is_some_and(|at| at.elapsed() < ABSENT)
            };
            if let (Some(store), Some(holdings)) = (&self.store, now.shards)
                // What a failed store announces would make it discard history that no other node may have.
                && self.failed_at.lock().is_none()
                && !is_cut_off
                && self.roster.is_settled()
                && self.roster.member(self.id).is_some_and(|(_, silent)| !silent)
            {
                let shards = self.roster.placement().to_keep(self.id, holdings.kept);
                if kept.replace(shards) != Some(shards) {
                    tracing::info!(shards = shards.len(), "this store node's shards have changed");
                    store.keep(shards);
                }
            }
            if announced.as_ref().is_none_or(|(last, at)| *last != now || at.elapsed() >= ANNOUNCE_EVERY) {
                announce(&now);
                announced = Some((now, Instant::now()));
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Tells the roster which store nodes to expect. A store node also maintains the member list, until the future is
    /// dropped.
    pub async fn take_member_list(self: Arc<ClusterNode>, register: Arc<dyn Register>, secret: Secret) {
        let member_list = MemberList { register: &*register, secret: &secret, roster: &self.roster };
        if self.store.is_none() {
            return member_list.learn().await;
        }
        member_list.keep(entry(&self.announcement())).await;
    }

    /// Announces that this node is leaving. It then waits until each of its shards has a complete copy on a node that
    /// is staying, or has no other node to go to. The caller must bound the wait.
    pub async fn leave(&self) {
        self.leaving.store(true, Ordering::Relaxed);
        let Some(store) = &self.store else { return };
        sleep(NOTICE).await;
        loop {
            let placement = self.roster.placement();
            let mut places = store.status().kept.iter().map(|shard| placement.of(shard));
            let safe = |places: &ShardHolders| places.complete.iter().any(|member| !member.leaving);
            if places.all(|places| safe(places) || places.owners.iter().all(|owner| owner.id == self.id)) {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// A node that is no serve node ends the link at once.
    pub fn link(&self, orders: BoxStream<'static, Bytes>) -> BoxStream<'static, NodeReply> {
        let messages = self.relay.as_ref().map(|relay| relay.link(orders));
        futures::stream::iter(messages).flatten().map(NodeReply::Relay).boxed()
    }

    pub fn answer(self: Arc<ClusterNode>, request: NodeRequest) -> BoxStream<'static, NodeReply> {
        let NodeRequest::Fill(request) = request else {
            let answer = |request| async move { self.answer_once(request).await };
            return charges::with_answer(request, answer, |reply| reply);
        };
        let fill = async move { self.ingest()?.fill(request).await };
        let parts =
            fill.try_flatten_stream().map(|part| part.map_or_else(NodeReply::IngestFailed, NodeReply::Fill));
        parts.boxed()
    }

    pub(crate) async fn answer_once(&self, request: NodeRequest) -> NodeReply {
        let page = |page: Result<Page, _>| page.map_or_else(NodeReply::StoreFailed, NodeReply::Page);
        let position = |position: Result<Position, _>| {
            position.map_or_else(NodeReply::IngestFailed, NodeReply::Position)
        };
        match (request, &self.store, self.ingest()) {
            (NodeRequest::Read(read), Some(store), _) => {
                page(self.open_reads.unless_withdrawn(read, |read| store.read(read)).await)
            }
            (NodeRequest::ReadResident(read), Some(store), _) => {
                page(self.open_reads.unless_withdrawn(read, |read| store.read_resident(read)).await)
            }
            (NodeRequest::Withdraw { call, .. }, ..) => {
                self.open_reads.withdraw(call);
                NodeReply::Withdrawn
            }
            (NodeRequest::CommitTimes(read), Some(store), _) => {
                store.commit_times(read).await.map_or_else(NodeReply::StoreFailed, NodeReply::CommitTimes)
            }
            (NodeRequest::Directory(read), Some(store), _) => {
                store.directory(read).await.map_or_else(NodeReply::StoreFailed, NodeReply::Directory)
            }
            (NodeRequest::Copy { request, .. }, Some(store), _) => {
                NodeReply::Copy(store.answer(request).await)
            }
            (NodeRequest::Read(_) | NodeRequest::ReadResident(_) | NodeRequest::Copy { .. }, None, _) => {
                NodeReply::StoreFailed(StoreError::Unavailable(Outage::NotResident))
            }
            (NodeRequest::Silence, Some(store), _) => {
                let status = store.status();
                NodeReply::Silent(status.frontier.map(|_| status.silent))
            }
            (NodeRequest::Silence, None, _) => NodeReply::Silent(Some(self.roster.is_quiet())),
            (NodeRequest::Hears, ..) if let Some(links) = &self.links => NodeReply::Hears(links.heard()),
            (NodeRequest::Reaches(id), ..) if let Some(links) = &self.links => {
                NodeReply::Reaches(links.reaches(id).await)
            }
            (NodeRequest::StoreHealth, Some(store), _) => NodeReply::Health(store.health().await),
            (NodeRequest::IngestHealth, _, Ok(ingest)) => NodeReply::Health(ingest.health().await),
            (NodeRequest::Join(table), _, Ok(ingest)) => position(ingest.join(table).await),
            (NodeRequest::Arrange(arrangements), _, Ok(ingest)) => {
                position(ingest.arrange(arrangements).await)
            }
            (NodeRequest::UseColumns(columns), _, Ok(ingest)) => position(ingest.use_columns(columns).await),
            (NodeRequest::DeleteShape(table, query), _, Ok(ingest)) => {
                position(ingest.delete_shape(table, query).await)
            }
            (NodeRequest::ChangeShapes(version), _, Ok(ingest)) => {
                position(ingest.change_shapes(version).await)
            }
            (NodeRequest::Describe(table), _, Ok(ingest)) => ingest
                .describe(table)
                .await
                .map(Box::new)
                .map_or_else(NodeReply::IngestFailed, NodeReply::Table),
            (NodeRequest::Collation(history, id), _, Ok(ingest)) => {
                ingest.collation(history, id).await.map_or_else(NodeReply::IngestFailed, NodeReply::Collation)
            }
            (NodeRequest::ScanKeys(scan), _, Ok(ingest)) => {
                ingest.scan_keys(scan).await.map_or_else(NodeReply::IngestFailed, NodeReply::ScannedKeys)
            }
            (NodeRequest::Snapshot, _, Ok(ingest)) => {
                ingest.snapshot().await.map_or_else(NodeReply::IngestFailed, NodeReply::Snapshot)
            }
            (NodeRequest::ClockRange(age), _, Ok(ingest)) => {
                ingest.clock_range(age).await.map_or_else(NodeReply::IngestFailed, NodeReply::ClockRange)
            }
            (NodeRequest::Head, _, Ok(ingest)) => position(ingest.head().await),
            (NodeRequest::HeadOfPrimary, _, Ok(ingest)) => {
                let head = ingest.head_of_primary().await;
                head.map_or_else(NodeReply::IngestFailed, |(head, history)| {
                    NodeReply::HeadOfPrimary(head, history)
                })
            }
            (NodeRequest::ConfirmedHead, _, Ok(ingest)) => position(ingest.confirmed_head().await),
            _ => NodeReply::IngestFailed(IngestError::NotLeader),
        }
    }

    fn ingest(&self) -> Result<&dyn Ingest, IngestError> {
        self.ingester.as_ref().map(|ingester| &*ingester.ingest).ok_or(IngestError::NotLeader)
    }
}
