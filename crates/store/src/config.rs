use std::time::Duration;

use sv_limits::Account;
use sv_ports::ShardSet;

#[derive(Clone, Debug)]
pub struct Config {
    /// The shards to keep from the start. With `None`, the node keeps those on its disk until the cluster assigns
    /// others.
    pub shards: Option<ShardSet>,
    /// How long a change stays in the history. Only time for which the node runs counts.
    pub retention: Duration,
    /// Beyond this size the oldest history is removed, even if it is younger than `retention`.
    pub max_history_bytes: u64,
    /// Beyond either of these, the groups that were read longest ago stop being resident.
    pub max_resident_bytes: u64,
    pub max_resident_groups: usize,
    /// A larger group is refused.
    pub max_group_bytes: u64,
    /// The process's memory. The caches below are recorded in it, and the keys and rows get less while it is short.
    pub account: Account,
    /// The memory for the indexes, decoded blocks and Bloom filters of the history.
    pub cache_bytes: u64,
    /// The memory for the sort keys by which ordered reads choose their rows.
    pub sorted_key_bytes: usize,
    /// The memory for the compressed rows of small groups.
    pub cached_row_bytes: usize,
    /// A larger group is only on disk.
    pub cached_group_bytes: usize,
    /// How many rows of cached groups are also written to the disk. A crash loses the groups that this does not cover.
    pub row_writes_per_second: u32,
    /// The memory for directories, which take 4 bytes for each group that has rows.
    pub directory_bytes: usize,
    /// An arrangement that is no larger is filled whole, once many of its groups have been filled one by one.
    pub read_ahead_bytes: u64,
    /// How much of a large transaction, fill or roll-back is worked on in memory at once.
    pub chunk_bytes: usize,
    /// About how many threads work on reads and fills at once.
    pub cores: usize,
    /// How often the node makes its state durable, and enforces its bounds.
    pub save_interval: Duration,
    /// How long a read waits for its position to arrive.
    pub position_timeout: Duration,
    /// How long a read waits for its groups to fill. The fill goes on without it.
    pub fill_timeout: Duration,
}

impl Config {
    /// Whether so many groups are better looked for in the history together than one at a time. By default, 2,048 are.
    pub(crate) fn are_many(&self, groups: usize) -> bool {
        groups >= (self.chunk_bytes / 512).max(2)
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            shards: Some(ShardSet::ALL),
            retention: Duration::from_secs(24 * 60 * 60),
            max_history_bytes: 8 << 30,
            max_resident_bytes: 8 << 30,
            max_resident_groups: 2_000_000,
            max_group_bytes: 2 << 30,
            account: Account::new(8 << 30),
            cache_bytes: 96 << 20,
            sorted_key_bytes: 512 << 20,
            cached_row_bytes: 3 << 29,
            cached_group_bytes: 512 << 10,
            row_writes_per_second: 2000,
            directory_bytes: 128 << 20,
            read_ahead_bytes: 32 << 20,
            chunk_bytes: 1 << 20,
            cores: 8,
            save_interval: Duration::from_secs(1),
            position_timeout: Duration::from_secs(5),
            fill_timeout: Duration::from_secs(30),
        }
    }
}
