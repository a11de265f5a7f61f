//! The store in a cluster: groups hash to shards, and each store node keeps a copy of some shards.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sv_model::{Epoch, Group, Position};

use crate::{Outage, Priority, Store};

pub const SHARDS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u8);

impl Shard {
    /// Its nodes are asked for the arrangement's directory, so that only one of them scans the source.
    pub fn of_directory(arrangement: sv_model::ArrangementId) -> Shard {
        Shard::of(&Group { arrangement, key: Default::default() })
    }

    pub fn of(group: &Group) -> Shard {
        Shard::of_hash(group_hash(group))
    }

    pub fn of_hash(group_hash: u64) -> Shard {
        Shard(group_hash.to_be_bytes()[0])
    }

    pub fn all() -> impl Iterator<Item = Shard> {
        (0..=u8::MAX).map(Shard)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }
}

/// Disks and every node's routing depend on this, so it can never change.
pub fn group_hash(group: &Group) -> u64 {
    hash_of_key(group.arrangement, group.key.encoded())
}

/// The [`group_hash`] of the group that has an encoded key.
#[inline]
pub fn hash_of_key(arrangement: sv_model::ArrangementId, key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(key, arrangement.0)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardSet([u64; SHARDS / 64]);

impl ShardSet {
    pub const ALL: ShardSet = ShardSet([u64::MAX; SHARDS / 64]);

    pub fn contains(&self, shard: Shard) -> bool {
        self.0[shard.index() / 64] >> (shard.index() % 64) & 1 == 1
    }

    pub fn insert(&mut self, shard: Shard) {
        self.0[shard.index() / 64] |= 1 << (shard.index() % 64);
    }

    pub fn iter(self) -> impl Iterator<Item = Shard> {
        Shard::all().filter(move |shard| self.contains(*shard))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == ShardSet::default()
    }
}

impl FromIterator<Shard> for ShardSet {
    fn from_iter<I: IntoIterator<Item = Shard>>(shards: I) -> ShardSet {
        let mut set = ShardSet::default();
        shards.into_iter().for_each(|shard| set.insert(shard));
        set
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    /// Rendezvous hashing: a thing belongs to the nodes that score highest for its number, so a node that comes or goes
    /// moves only its own share. This is SplitMix64's finaliser, and all versions must agree on it.
    pub fn score(self, number: u64) -> u64 {
        let mut bits = self.0 ^ number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ bits >> 31
    }
}

/// How a store node reaches the other store nodes. Only the store understands the messages.
#[async_trait]
pub trait Peers: Send + Sync + 'static {
    /// The other nodes that own the shard or still keep it, best first. It is `None` until the cluster's members are
    /// known. This node's copy is not complete until each of them has answered, or has left this list.
    fn holders(&self, shard: Shard) -> Option<Vec<NodeId>>;

    /// Whether that node is so much further away than the source that rows are sooner read than asked about.
    fn is_beyond_source(&self, _node: NodeId) -> bool {
        false
    }

    /// Calls [`StoreCopy::answer`] on that node, and fails soon if it is dead or paused. Requests and replies are at
    /// most a few megabytes, plus one row.
    async fn ask(&self, node: NodeId, priority: Priority, request: Bytes) -> Result<Bytes, Outage>;
}

/// The peers of a store that runs alone.
pub struct NoPeers;

#[async_trait]
impl Peers for NoPeers {
    fn holders(&self, _: Shard) -> Option<Vec<NodeId>> {
        Some(Vec::new())
    }

    async fn ask(&self, _: NodeId, _: Priority, _: Bytes) -> Result<Bytes, Outage> {
        Err(Outage::Peer("this store has no peers".into()))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyStatus {
    /// How far the node has applied the log, or `None` if it has not started to follow it.
    pub frontier: Option<(Epoch, Position)>,
    /// Whether it has had no batch for a second.
    pub silent: bool,
    /// Whether it is out of service because its disk is full or has failed.
    #[serde(default)]
    pub has_failed: bool,
    /// The shards that it keeps current.
    pub kept: ShardSet,
    /// Those of them for which it has nothing left to copy. It is empty until the node has caught up with its peers
    /// in the log.
    pub complete: ShardSet,
    pub resident_groups: u64,
    pub resident_bytes: u64,
    pub history_bytes: u64,
}

/// One store node, as the cluster controls it. Its [`Store::read`] gives `Unavailable` for a shard that it does not
/// keep, and `Awaited` for history that it is still copying. Its `TooOld` says nothing about other copies. The cursor
/// that ends a page always names one of the read's groups.
#[async_trait]
pub trait StoreCopy: Store {
    /// Starts to keep these shards. Any other shard is discarded once its other holders have all of its history.
    /// Until the first call, a node keeps the shards that are on its disk.
    fn keep(&self, shards: ShardSet);

    fn status(&self) -> CopyStatus;

    /// The serving side of [`Peers::ask`].
    async fn answer(&self, request: Bytes) -> Bytes;
}
