//! Counts the memory of a process, or of one user's part of it, against a limit.
//!
//! ```text
//! 0                                   3/4       7/8  15/16 limit
//! ├────────────────────────────────────┼─────────┼────┼────┤
//!                    caches evict down to here   │    │    └ work is refused
//!                                                │    └ new queries are refused
//!                                                └ caches are refused
//! ```
//!
//! Caches make way by themselves: each asks [`Account::to_evict`] regularly. So the account calls nobody back, and takes
//! no lock. The gaps between the marks leave room for new entries and for work until the caches have done so.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What some memory is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// It can be dropped at any time, which costs only speed.
    Cache,
    /// A client is served with it, and would be refused without it.
    Work,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is not enough memory")]
pub struct Full;

/// Its clones are the same account.
#[derive(Clone, Debug)]
pub struct Account(Arc<Ledger>);

#[derive(Debug)]
struct Ledger {
    limit: usize,
    used: AtomicUsize,
    /// The part of `used` that is of [`Class::Cache`].
    cached: AtomicUsize,
    resident: AtomicUsize,
    parent: Option<Account>,
}

impl Ledger {
    fn eviction_mark(&self) -> usize {
        self.limit - self.limit / 4
    }

    fn ceiling(&self, class: Class) -> usize {
        match class {
            Class::Cache => self.limit - self.limit / 8,
            Class::Work => self.limit,
        }
    }
}

impl Account {
    pub fn new(limit: usize) -> Account {
        Account::under(None, limit)
    }

    /// An account with a limit of its own, such as one user's, whose charges also count in this one.
    pub fn child(&self, limit: usize) -> Account {
        Account::under(Some(self.clone()), limit)
    }

    fn under(parent: Option<Account>, limit: usize) -> Account {
        let (used, cached) = Default::default();
        Account(Arc::new(Ledger { limit, used, cached, resident: usize::MAX.into(), parent }))
    }

    /// Whether it has a clone, a child or a charge.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn limit(&self) -> usize {
        self.0.limit
    }

    pub fn used(&self) -> usize {
        self.0.used.load(Relaxed)
    }

    pub fn cached(&self) -> usize {
        self.0.cached.load(Relaxed)
    }

    /// The size of the whole process, or `usize::MAX` until that is noted. No part of it can be larger.
    pub fn resident(&self) -> usize {
        self.0.resident.load(Relaxed)
    }

    pub fn note_resident(&self, bytes: usize) {
        self.0.resident.store(bytes, Relaxed);
    }

    /// Whether so much is in use that caches are refused.
    pub fn is_nearly_full(&self) -> bool {
        self.used() > self.0.ceiling(Class::Cache)
    }

    /// Whether new queries must be refused. What is left is for those that are open, and for their clients.
    pub fn is_full(&self) -> bool {
        self.used() > self.limit() - self.limit() / 16
    }

    /// How much more work there could be, once the caches had made way.
    pub fn room_for_work(&self) -> usize {
        self.limit().saturating_sub(self.used().saturating_sub(self.cached()))
    }

    /// A charge of nothing, which can grow.
    pub fn open(&self, class: Class) -> Charge {
        Charge { account: self.clone(), class, bytes: 0 }
    }

    pub fn reserve(&self, class: Class, bytes: usize) -> Result<Charge, Full> {
        let mut charge = self.open(class);
        charge.resize(bytes).map(|()| charge)
    }

    /// How much a cache that holds `own_bytes` of this account should free now. All caches free the same fraction.
    pub fn to_evict(&self, own_bytes: usize) -> usize {
        let share_of_excess = |ledger: &Ledger| {
            let excess = ledger.used.load(Relaxed).saturating_sub(ledger.eviction_mark());
            let cached = ledger.cached.load(Relaxed).max(1);
            (own_bytes as u128 * excess.min(cached) as u128).div_ceil(cached as u128) as usize
        };
        self.ledgers().map(share_of_excess).max().unwrap_or_default()
    }

    /// The most that such a cache may hold until it asks again.
    pub fn allowance(&self, own_bytes: usize) -> usize {
        let room = |ledger: &Ledger| ledger.eviction_mark().saturating_sub(ledger.used.load(Relaxed));
        (own_bytes - self.to_evict(own_bytes))
            .saturating_add(self.ledgers().map(room).min().unwrap_or_default())
    }

    /// Its own, and then those of its ancestors.
    fn ledgers(&self) -> impl Iterator<Item = &Ledger> {
        std::iter::successors(Some(&*self.0), |ledger| ledger.parent.as_ref().map(|parent| &*parent.0))
    }

    /// Adds to every ledger, or to none. Each must stay within `ceiling`.
    fn add(&self, class: Class, bytes: usize, ceiling: impl Fn(&Ledger) -> usize) -> Result<(), Full> {
        for (depth, ledger) in self.ledgers().enumerate() {
            let within = |used: usize| used.checked_add(bytes).filter(|sum| *sum <= ceiling(ledger));
            if ledger.used.fetch_update(Relaxed, Relaxed, within).is_err() {
                self.ledgers().take(depth).for_each(|earlier| _ = earlier.used.fetch_sub(bytes, Relaxed));
                return Err(Full);
            }
        }
        if class == Class::Cache {
            self.ledgers().for_each(|ledger| _ = ledger.cached.fetch_add(bytes, Relaxed));
        }
        Ok(())
    }

    fn subtract(&self, class: Class, bytes: usize) {
        for ledger in self.ledgers() {
            ledger.used.fetch_sub(bytes, Relaxed);
            if class == Class::Cache {
                ledger.cached.fetch_sub(bytes, Relaxed);
            }
        }
    }
}

/// Some bytes of an account, which are given back when it is dropped.
#[derive(Debug)]
#[must_use]
pub struct Charge {
    account: Account,
    class: Class,
    bytes: usize,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Only growing can fail, and it then leaves the charge as it was.
    pub fn resize(&mut self, bytes: usize) -> Result<(), Full> {
        let class = self.class;
        self.set(bytes, |ledger| ledger.ceiling(class))
    }

    /// Records memory that is in use already and has a bound of its own, such as the engine's views. It may take the account
    /// past its limit, which makes the caches evict and refuses other work.
    pub fn record(&mut self, bytes: usize) {
        self.set(bytes, |_| usize::MAX).expect("the memory exists, so its size fits in a word");
    }

    fn set(&mut self, bytes: usize, ceiling: impl Fn(&Ledger) -> usize) -> Result<(), Full> {
        if bytes > self.bytes {
            self.account.add(self.class, bytes - self.bytes, ceiling)?;
        } else if bytes < self.bytes {
            self.account.subtract(self.class, self.bytes - bytes);
        }
        self.bytes = bytes;
        Ok(())
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.record(0);
    }
}
