use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use sv_ports::Majority;

use crate::Policy;

#[derive(Clone, Debug)]
pub struct Config {
    pub policy: Policy,
    /// How long the store keeps history. An arrangement unused for longer is abandoned.
    pub retention: Duration,
    /// A batch is cut at this size, and a transaction that is larger is split.
    pub batch_bytes: usize,
    /// A transaction that is larger than this waits for its commit on disk.
    pub transaction_memory_bytes: usize,
    pub spill_directory: PathBuf,
    /// While this much of the log is not durable, the source is not read.
    pub backlog_bytes: usize,
    /// A standby evicts a leader that has been silent for this long, and up to 4% more.
    pub evict_after: Duration,
    /// Whether no other ingester can write this log, as in a single process. No keepalives are then heard.
    pub has_private_log: bool,
    /// Without it, a standby takes over only while it can read the saved log.
    pub majority: Option<Arc<dyn Majority>>,
    /// Where the ingester notes what it must know after a restart to tell whether the log is its database's.
    pub data_directory: Option<PathBuf>,
    /// How often an idle leader commits an anchor, which is what lets the slot move on.
    pub anchor_interval: Duration,
    /// How often the leader compares the source's indexes and statistics with those in the catalog.
    pub statistics_interval: Duration,
    /// Seeds the random delay that keeps standbys from evicting at the same moment.
    pub seed: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            policy: Policy::ALLOW_ALL,
            retention: Duration::from_secs(24 * 3600),
            batch_bytes: 1 << 20,
            transaction_memory_bytes: 16 << 20,
            spill_directory: std::env::temp_dir(),
            backlog_bytes: 128 << 20,
            evict_after: Duration::from_millis(2500),
            has_private_log: false,
            majority: None,
            data_directory: None,
            anchor_interval: Duration::from_secs(10),
            statistics_interval: Duration::from_secs(60),
            seed: rand::random(),
        }
    }
}
