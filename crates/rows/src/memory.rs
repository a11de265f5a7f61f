//! The cache's part of the process's account.
//!
//! ```text
//! 0                         5/8        11/16         3/4                limit
//! ├──────────────────────────┼───────────┼────────────┼───────────────────┤
//!   idle groups leave sooner ┘           │            └ the account has groups evicted
//!                                        └ nothing more is filled
//! ```
//!
//! So a fill never evicts anything. A working set that is too large leaves some reads to the store, and does not make every
//! read fetch whole groups.

use sv_limits::{Account, Charge, Class};

/// What an `Arc` and a `Bytes` allocate to count their clones.
pub(crate) const ARC_BYTES: usize = 16;
pub(crate) const SHARING_BYTES: usize = 24;

/// The most that the groups of [`Demand::Occasional`] may take. See `journal/row-cache.md`.
const OCCASIONAL_BYTES: usize = 1 << 30;
/// The most that one fill fetches, and so the largest group.
const FILL_BYTES: usize = 256 << 20;
const PAGE_BYTES: usize = 1 << 20;
/// The [traces](crate::traces) take one part in so many of the limit, and at most so many bytes.
const TRACES_FRACTION: usize = 2048;
const TRACES_BYTES: usize = 4 << 20;
/// Changes are kept for long while they take less than this, or less than a quarter of the cache.
const FREE_HISTORY_BYTES: usize = 64 << 20;

/// Who reads a group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    /// Subscriptions of their own, which read their rows once and then follow the log.
    Occasional,
    /// Narrowed queries, which read them whenever one is opened.
    Constant,
}

pub(crate) struct Memory {
    process: Account,
    all: Account,
    occasional: Account,
    history: Account,
}

impl Memory {
    pub fn new(process: &Account, limit_bytes: usize) -> Memory {
        let all = process.child(limit_bytes.min(process.limit()));
        let (occasional, history) = (all.child(OCCASIONAL_BYTES.min(all.limit())), all.child(all.limit()));
        Memory { process: process.clone(), all, occasional, history }
    }

    fn account(&self, demand: Demand) -> &Account {
        if demand == Demand::Constant { &self.all } else { &self.occasional }
    }

    pub fn reserve(&self, demand: Demand, bytes: usize) -> Option<Charge> {
        self.account(demand).reserve(Class::Cache, bytes).ok()
    }

    pub fn reserve_for_change(&self, bytes: usize) -> Option<Charge> {
        self.history.reserve(Class::Cache, bytes).ok()
    }

    /// Their size is fixed, so they are charged to the process and not among the groups.
    pub fn reserve_for_traces(&self) -> Option<(usize, Charge)> {
        let bytes = (self.all.limit() / TRACES_FRACTION).clamp(1, TRACES_BYTES);
        Some((bytes, self.process.reserve(Class::Cache, bytes).ok()?))
    }

    pub fn bytes(&self) -> usize {
        self.all.used()
    }

    fn is_below(&self, demand: Demand, sixteenths: usize) -> bool {
        [&self.process, &self.all, self.account(demand)]
            .iter()
            .all(|it| it.used() < it.limit() / 16 * sixteenths)
    }

    pub fn has_room(&self, demand: Demand) -> bool {
        self.is_below(demand, 11)
    }

    pub fn is_crowded(&self, demand: Demand) -> bool {
        !self.is_below(demand, 10)
    }

    pub fn is_large(&self) -> bool {
        self.bytes() > OCCASIONAL_BYTES.min(self.all.limit() / 4)
    }

    pub fn has_much_history(&self) -> bool {
        self.history.used() > FREE_HISTORY_BYTES.max(self.bytes() / 4)
    }

    /// How much the groups of this demand, together with those of any lesser one, should shrink.
    pub fn to_evict(&self, demand: Demand) -> usize {
        self.account(demand).to_evict(self.account(demand).used())
    }

    pub fn fill_bytes(&self, demand: Demand) -> usize {
        FILL_BYTES.min(self.account(demand).limit() / 8)
    }

    pub fn page_bytes(&self) -> usize {
        PAGE_BYTES.min(self.all.limit() / 64)
    }
}
