//! The store, as serve nodes see it. A read is split among the nodes that keep its shards, and their pages are
//! merged. A part that fails goes to the shard's other copy. A part that is slow is *hedged*: it is sent to the other
//! copy as well.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use sv_model::{CommitTimes, Directory, DirectoryRead};
use sv_ports::{CommitsRead, Health, NodeId, Outage, Page, Read, Shard, Store, StoreError, Want};
use tokio::sync::{OnceCell, SemaphorePermit};
use tokio::time::sleep;

use crate::merge::{PartialPage, merge, narrow};
use crate::roster::{MemberInfo, Placement};
use crate::wire::{NodeReply, NodeRequest};
use crate::{Cluster, Unreachable};

/// After this long the other copy is asked too. It answers only if the groups are resident there.
pub(crate) const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A node that answers pings, but has not answered a read for this long, is taken to be stuck. The other copy may
/// then fill the groups.
const STUCK_AFTER: Duration = Duration::from_secs(20);
/// Each read earns one credit, and a hedge costs this many. A cluster that is slow everywhere therefore gets a tenth
/// more reads, and not twice as many. A read that cannot afford a hedge still fails over once pings show that the
/// node is paused.
const HEDGE_COST: u32 = 10;
pub(crate) const MOST_CREDITS: u32 = 64 * HEDGE_COST;
/// An ordered read of more groups is not hedged. The other copy lacks their sort keys, and would sort every group.
const MOST_HEDGED_GROUPS: usize = 256;
const CONCURRENT_SHARDS: usize = 16;
/// A part is large if it has a row of more than this.
const LARGE_ROW_BYTES: usize = 4 << 20;
/// The memory for each priority's large parts, while their reads wait for other nodes.
pub(crate) const SEATS_BYTES: usize = 256 << 20;
/// A read is charged for its first large part, but others may follow. So it is never charged less than this.
const LEAST_SEAT_BYTES: usize = SEATS_BYTES / 8;

/// A read's right to keep large parts until the rest have come. It takes one seat for all of them, so that it never
/// waits for a seat while it has one.
type Seat<'a> = OnceCell<SemaphorePermit<'a>>;

/// Indexes into the read's groups, by shard.
type Shards = BTreeMap<Shard, Vec<u32>>;

#[async_trait]
impl Store for Cluster {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        self.credits.fetch_update(Relaxed, Relaxed, |credits| Some(MOST_CREDITS.min(credits + 1))).ok();
        read.in_windows(|window| read_page(self, window, true)).await
    }

    async fn read_resident(&self, read: Read) -> Result<Page, StoreError> {
        read.in_windows(|window| read_page(self, window, false)).await
    }

    async fn commit_times(&self, read: CommitsRead) -> Result<CommitTimes, StoreError> {
        crate::commit_times::read(self, read).await
    }

    /// Each node that is asked may scan the source. So it goes by the shard's owners, whose order does not change when
    /// one is slow, and asks the second only if the first cannot be reached.
    async fn directory(&self, read: DirectoryRead) -> Result<Directory, StoreError> {
        for member in self.roster.placement().of(Shard::of_directory(read.arrangement)).owners.iter() {
            match self.call(member, NodeRequest::Directory(read)).next().await {
                Some(Ok(NodeReply::Directory(directory))) => return Ok(directory),
                Some(Ok(NodeReply::StoreFailed(error))) => return Err(error),
                _ => {}
            }
        }
        Err(Outage::Peer("no store node answered".into()).into())
    }

    /// One working node is enough, since it is given the shards of the others. While all is well, they are
    /// asked in turn, which also shows how far away each is.
    async fn health(&self) -> Health {
        let ask = async |member: MemberInfo| self.ask_health(&member, NodeRequest::StoreHealth).await;
        let mut members = self.roster.stores();
        let turn = self.health_checks.fetch_add(1, Relaxed) % members.len().max(1);
        members.rotate_left(turn);
        members.sort_by_key(|member| self.roster.is_silent(member.id));
        let Some(first) = members.first().cloned() else {
            return Outage::Peer("no store node is known".into()).into();
        };
        let health = ask(first).await;
        if health.outage.is_none() {
            return health;
        }
        let mut others: FuturesUnordered<_> = members.into_iter().skip(1).map(ask).collect();
        while let Some(other) = others.next().await {
            if other.outage.is_none() {
                return other;
            }
        }
        health
    }

    async fn is_log_silent(&self) -> bool {
        let ask = async |member: MemberInfo| match self.call(&member, NodeRequest::Silence).next().await {
            Some(Ok(NodeReply::Silent(silent))) => silent,
            _ => None,
        };
        let ask_all = |members: Vec<MemberInfo>| join_all(members.into_iter().map(ask));
        let (stores, ingesters) = join(ask_all(self.roster.stores()), ask_all(self.roster.ingesters())).await;
        // A few store nodes may be cut off together with this node, so it takes most of them to show that the log has
        // stopped. But if every ingester is cut off, nobody is left to broadcast.
        let most_stores = 2 * stores.iter().flatten().count() > stores.len();
        let every_ingester = !ingesters.is_empty() && ingesters.iter().all(|silent| *silent == Some(true));
        !stores.contains(&Some(false)) && (most_stores || every_ingester)
    }

    async fn is_out_of_reach(&self) -> bool {
        let mut awake = self.roster.stores();
        awake.retain(|store| self.roster.member(store.id).is_some_and(|(_, silent)| !silent));
        let fails = async |member: MemberInfo| {
            !matches!(self.call(&member, NodeRequest::Silence).next().await, Some(Ok(_)))
        };
        let failures = join_all(awake.into_iter().map(fails)).await;
        failures.contains(&true) && !failures.contains(&false)
    }
}

impl Cluster {
    /// Has an outage if some shard's holders announce themselves, but none of them works for this node. Those that are
    /// silent are soon replaced. Unless the caller `is_in_doubt`, nobody is asked before a call to one has failed.
    pub async fn health_of_shards(&self, is_in_doubt: bool) -> Health {
        let mut stores = self.roster.awake();
        stores.retain(|member| member.shards.is_some());
        if !is_in_doubt && !stores.iter().any(|member| self.roster.is_suspected(member.id)) {
            return Health::default();
        }
        let ask = async |member: MemberInfo| {
            Some((member.id, self.ask_health(&member, NodeRequest::StoreHealth).await.outage?))
        };
        let outages = BTreeMap::from_iter(join_all(stores.into_iter().map(ask)).await.into_iter().flatten());
        let placement = self.roster.placement();
        let lacking = Shard::all().map(|shard| placement.of(shard)).find_map(|shard| {
            let awake = shard.holders[..shard.awake].iter();
            awake.map(|member| outages.get(&member.id)).collect::<Option<Vec<_>>>()?.pop()
        });
        let outage = lacking.map(|cause| Outage::Peer(format!("some shards have no working copy: {cause}")));
        Health { outage, ..Health::default() }
    }
}

/// Splits the read among the store nodes, and merges their pages.
async fn read_page(cluster: &Cluster, read: Read, may_fill: bool) -> Result<Page, StoreError> {
    let mut shards = Shards::new();
    for (index, group) in (0..).zip(&read.groups) {
        shards.entry(Shard::of(group)).or_default().push(index);
    }
    let (placement, seat, dropped_fills) = (cluster.roster.placement(), Seat::new(), AtomicU64::new(0));
    let search = Search {
        cluster,
        seat: (shards.len() > 1).then_some(&seat),
        dropped_fills: &dropped_fills,
        placement: &placement,
        read: &read,
        asked: Vec::new(),
        failure: None,
        is_lacking: false,
        may_fill,
    };
    let parts = match search.gather(shards.clone()).await {
        // Each node may have lacked the history of a different shard, so the shards are now asked for one at a time.
        Err(StoreError::TooOld) if shards.len() > 1 => {
            let singly: Vec<_> =
                shards.into_iter().map(|shard| search.gather(Shards::from([shard]))).collect();
            stream::iter(singly).buffered(CONCURRENT_SHARDS).try_concat().await?
        }
        parts => parts?,
    };
    let page = merge(read, parts).await?;
    Ok(Page { filled_bytes: page.filled_bytes.saturating_add(dropped_fills.into_inner()), ..page })
}

/// A copy that fails in this way is not away, so it does not matter that another lacks the history.
fn is_due_to_a_migration(outage: &Outage) -> bool {
    matches!(outage, Outage::Stale | Outage::TableLocked(_))
}

/// The state of getting one part of a read, from one holder after another.
#[derive(Clone)]
struct Search<'a, 'c> {
    cluster: &'c Cluster,
    /// It is `None` if the read has only one part.
    seat: Option<&'a Seat<'c>>,
    /// The `filled_bytes` of the parts that were dropped, for which the reader must still be charged.
    dropped_fills: &'a AtomicU64,
    placement: &'a Placement,
    read: &'a Read,
    asked: Vec<NodeId>,
    /// It is `None` if every node that was asked said that the history is too old.
    failure: Option<Outage>,
    /// Whether any node answered that it does not have the history.
    is_lacking: bool,
    may_fill: bool,
}

impl Search<'_, '_> {
    /// Sends each shard's groups to the best of its holders that has not been asked yet.
    fn gather(&self, shards: Shards) -> BoxFuture<'_, Result<Vec<PartialPage>, StoreError>> {
        async move {
            let mut by_node = BTreeMap::<NodeId, (&MemberInfo, Shards)>::new();
            for (shard, groups) in shards {
                let mut holders = self.placement.of(shard).holders.iter();
                let next = holders.find(|member| !self.asked.contains(&member.id));
                let member = next.ok_or_else(|| self.verdict(shard))?;
                by_node.entry(member.id).or_insert((member, Shards::new())).1.insert(shard, groups);
            }
            let asks = by_node.into_values().map(|(member, shards)| self.ask(member, shards));
            Ok(try_join_all(asks).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    /// The error to give when every holder of a shard has failed. `TooOld` makes clients refetch, which is expensive
    /// and cannot be taken back. So if any node might still have the history, the reader is told to try again
    /// instead.
    fn verdict(&self, shard: Shard) -> StoreError {
        let now = self.cluster.roster.placement();
        let unasked = now.of(shard).holders.iter().any(|member| !self.asked.contains(&member.id));
        match &self.failure {
            Some(reason) if is_due_to_a_migration(reason) => StoreError::Unavailable(reason.clone()),
            Some(_) if self.is_lacking => StoreError::Awaited,
            Some(reason) => StoreError::Unavailable(reason.clone()),
            None if self.asked.is_empty() => Outage::Peer("no store node is known".into()).into(),
            None if unasked || !self.cluster.roster.knows_everyone() => StoreError::Awaited,
            None => StoreError::TooOld,
        }
    }

    async fn ask(&self, member: &MemberInfo, shards: Shards) -> Result<Vec<PartialPage>, StoreError> {
        let mut groups: Vec<u32> = shards.values().flatten().copied().collect();
        groups.sort_unstable();
        let read = narrow(self.read, &groups);
        let request = if self.may_fill { NodeRequest::Read(read) } else { NodeRequest::ReadResident(read) };
        let mut replies = self.cluster.call(member, request);
        let mut others = self.clone();
        others.asked.push(member.id);
        let reply = tokio::select! {
            biased;
            reply = replies.next() => reply,
            Some(parts) = others.hedge(member.id, &shards), if self.may_fill => {
                metrics::counter!("sharedview_hedges_won_total").increment(1);
                self.cluster.roster.suspect(member.id);
                return Ok(parts);
            }
        };
        match reply {
            Some(Ok(NodeReply::Page(page))) => {
                drop(replies);
                return match self.keep(page).await {
                    Some(page) => Ok(vec![PartialPage { groups, page }]),
                    None => self.gather(shards).await,
                };
            }
            Some(Ok(NodeReply::StoreFailed(StoreError::TooOld))) => others.is_lacking = true,
            Some(Ok(NodeReply::StoreFailed(StoreError::Awaited))) => {
                others.is_lacking = true;
                others.failure.get_or_insert(Outage::NotResident);
            }
            Some(Ok(NodeReply::StoreFailed(refused @ StoreError::Invalid(_)))) => return Err(refused),
            Some(Ok(NodeReply::StoreFailed(StoreError::Unavailable(outage)))) => {
                if others.failure.is_none() || (others.is_lacking && is_due_to_a_migration(&outage)) {
                    others.failure = Some(outage);
                }
            }
            Some(Err(Unreachable(reason))) => _ = others.failure.get_or_insert(Outage::Peer(reason)),
            _ => others.failure = Some(Outage::Peer("a store node's reply does not fit the read".into())),
        }
        others.gather(shards).await
    }

    /// Drops a large part if the read has to wait for a seat. The part must then be asked for again.
    async fn keep(&self, page: Page) -> Option<Page> {
        let bytes = page.bytes_of_rows_over(LARGE_ROW_BYTES);
        let Some(seat) = self.seat.filter(|_| bytes > 0) else { return Some(page) };
        let (seats, bytes) = (&self.cluster.seats, bytes.clamp(LEAST_SEAT_BYTES, SEATS_BYTES));
        let take = || seats[self.read.priority as usize].acquire_many(bytes as u32);
        let mut seating = pin!(seat.get_or_try_init(take));
        if seating.as_mut().now_or_never().is_some() {
            return Some(page);
        }
        self.dropped_fills.fetch_add(page.filled_bytes, Relaxed);
        drop(page);
        seating.await.expect("it is never closed");
        None
    }

    /// Returns the pages of the other copies, or `None` if they fail. Their errors are ignored, since the first copy
    /// may still answer. They may fill the groups once the first has gone silent, or is stuck.
    async fn hedge(&self, first: NodeId, shards: &Shards) -> Option<Vec<PartialPage>> {
        sleep(HEDGE_AFTER).await;
        let held = async {
            self.cluster
                .credits
                .fetch_update(Relaxed, Relaxed, |credits| credits.checked_sub(HEDGE_COST))
                .ok()?;
            metrics::counter!("sharedview_hedges_total").increment(1);
            Search { may_fill: false, ..self.clone() }.gather(shards.clone()).await.ok()
        };
        // The pings of bulk work take seconds to fail. A node that was silent already was asked as a last resort, and its
        // reads must not all be doubled.
        let was_awake = shards
            .keys()
            .map(|shard| self.placement.of(*shard))
            .any(|shard| shard.holders[..shard.awake].iter().any(|member| member.id == first));
        let once_silent = self.cluster.roster.silenced(first).then(|()| self.gather(shards.clone()));
        let is_wide =
            matches!(self.read.want, Want::Ordered { .. }) && self.read.groups.len() > MOST_HEDGED_GROUPS;
        tokio::select! {
            biased;
            Some(parts) = held, if !is_wide => Some(parts),
            Ok(parts) = once_silent, if was_awake => Some(parts),
            parts = sleep(STUCK_AFTER).then(|()| self.gather(shards.clone())) => parts.ok(),
        }
    }
}
