//! The serve role's limits.

use std::sync::Arc;
use std::time::Duration;

use sv_engine::{Limits, Tuning};
use sv_limits::Account;
use sv_ports::Store;
use sv_rows::RowCache;

use crate::collations::TextOrderPolicy;
use crate::scans::ScanPolicy;

/// A node that is late can deliver a whole buffer before its clients have read the last, so its tails hold this many.
pub(crate) const TAILS_WHILE_LATE: usize = 3;
/// Long tails take at most one part in this many of the account.
const TAILS_SHARE: usize = 16;

#[derive(Clone, Debug)]
pub struct Config {
    /// The process's memory. The parts that have bounds of their own below are recorded in it, and get less while it is short.
    pub account: Account,
    /// The rows in one page of a first sync or a catch-up.
    pub page_bytes: usize,
    /// All views together. At the bound no more are loaded, and their history may take a quarter of it.
    /// Subscriptions' constants may take half as much again, and the cache of empty groups a thirty-second.
    pub view_bytes: usize,
    /// Recent events, and as much again for the rows that live delivery has in hand. Past either bound clients
    /// catch up from the store instead. A large transaction raises both for some seconds, to eight times as much at most.
    pub buffer_bytes: usize,
    /// Recent events may take this much, if it is more than `buffer_bytes`.
    pub tail_bytes: usize,
    /// The rows that windows cache near their fences. With less, they read the store more often.
    pub window_bytes: usize,
    /// The row cache, which by default takes whatever the account leaves. Tests lower it, to have the store read.
    pub cached_row_bytes: usize,
    /// Whether narrowed queries are lenses on their named shapes. Tests turn it off, to reach the engine's own way with
    /// small data.
    pub derives_narrowed_queries: bool,
    /// The greatest limit that a window may have.
    pub max_window_rows: u32,
    pub max_subscriptions: usize,
    /// How many of the latest commits' times are kept in memory, at 16 bytes each. Half as many of the older ones are
    /// cached from the store.
    pub recent_commits: usize,
    pub scans: ScanPolicy,
    pub text_order: TextOrderPolicy,
    /// How long a subscription outlives its last client.
    pub linger: Duration,
    /// How long views keep their history, and how long a hold may keep them from trimming it. A live
    /// client waits for the store for three leases: at most one in a move, and the rest in the catch-up that follows.
    pub lease: Duration,
    /// How long the store keeps history. Arrangements in use are renewed well within it.
    pub retention: Duration,
    /// A client that has been behind for less than this is sent what it missed, unless its channel is losing ground to hot rows.
    pub resume_grace: Duration,
    /// So is one that missed less than this, plus several times its rows. Any other may be told to refetch.
    pub resume_bytes: usize,
    /// After this long without a batch, the node takes itself to be cut off from the log. Its clients stay
    /// while the store hears nothing either, and this much longer.
    pub silence: Duration,
    /// The engine's thresholds. Its limits are ignored, in favour of those above.
    pub tuning: Tuning,
    /// The most workers that the node may have.
    pub workers: usize,
    /// Another worker is started once `n` have on average `n` times this many subscriptions, or all have long been busy
    /// for half of their time. Narrowed queries count for a third each, with those that it stands by for.
    pub worker_queries: usize,
    /// How many queries of each [need](crate::arrivals::Need) a worker may be taking on at once. Tests lower it, to have clients wait.
    pub arriving_queries: usize,
    /// Whether each worker has a thread. By default all are tasks of the caller's runtime, which a test with a paused clock
    /// needs. A real node has [`Config::with_workers`].
    pub has_threads: bool,
}

impl Default for Config {
    fn default() -> Config {
        let tuning = Tuning::default();
        let Limits { page_bytes, view_bytes, buffer_bytes, window_bytes, max_subscriptions, lease } =
            tuning.limits;
        Config {
            account: Account::new(8 << 30),
            page_bytes,
            view_bytes,
            buffer_bytes,
            tail_bytes: 0,
            window_bytes,
            cached_row_bytes: usize::MAX,
            derives_narrowed_queries: true,
            max_window_rows: 1000,
            max_subscriptions,
            recent_commits: 1 << 20,
            scans: ScanPolicy::AllowAll,
            text_order: TextOrderPolicy::Source,
            linger: Duration::from_secs(60),
            lease,
            retention: Duration::from_secs(24 * 3600),
            resume_grace: Duration::from_secs(30),
            resume_bytes: 8 << 20,
            silence: Duration::from_secs(6),
            tuning,
            workers: 1,
            worker_queries: 4000,
            arriving_queries: crate::arrivals::PLACES,
            has_threads: false,
        }
    }
}

impl Config {
    /// Up to so many workers, each on a thread of its own.
    pub fn with_workers(self, workers: usize) -> Config {
        Config { workers, has_threads: true, ..self }
    }

    /// Lets recent events take as much at all times as they may while the node is late, if the account is large. A busy node
    /// fills one buffer in a few seconds, which is less than the clients of a lost node have missed.
    pub fn with_long_tails(self) -> Config {
        let most = self.buffer_bytes.saturating_mul(TAILS_WHILE_LATE);
        Config { tail_bytes: most.min(self.account.limit() / TAILS_SHARE), ..self }
    }

    pub(crate) fn row_cache(&self, store: Arc<dyn Store>) -> RowCache {
        let (account, limit_bytes) = (self.account.clone(), self.cached_row_bytes);
        RowCache::new(store, &sv_rows::Config { account, limit_bytes, retention: self.retention })
    }

    pub(crate) fn engine_tuning(&self) -> Tuning {
        self.tuning.clone().with_limits(self.engine_limits())
    }

    pub(crate) fn engine_limits(&self) -> Limits {
        let Config { page_bytes, view_bytes, buffer_bytes, window_bytes, max_subscriptions, lease, .. } =
            *self;
        Limits { page_bytes, view_bytes, buffer_bytes, window_bytes, max_subscriptions, lease }
    }
}
