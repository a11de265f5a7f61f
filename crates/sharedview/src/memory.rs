//! Holds the whole process to `--memory`, and not only those parts of it that charge the account.
//!
//! Whatever else is resident is recorded in the account too, so caches make way for it and new queries are refused at the limit.

use std::time::Duration;

use sv_limits::{Account, Charge, Class};

use crate::process::resident_bytes;

const INTERVAL: Duration = Duration::from_millis(100);
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// The program, its threads and their buffers may take this much besides.
const FREE_BYTES: usize = 256 << 20;

/// Returns an account that follows the process for as long as the runtime runs.
pub fn account(limit: usize) -> Account {
    let account = Account::new(limit);
    let mut rest = Uncharged::new(&account);
    tokio::spawn(async move {
        while let Some(resident) = resident_bytes() {
            rest.note((resident as usize).saturating_sub(FREE_BYTES));
            tokio::time::sleep(INTERVAL).await;
        }
    });
    tokio::spawn(release_freed_memory(account.clone()));
    account
}

/// Has the allocator give back what is freed after a tenth of a second, in pieces of 64 KiB. By default it waits for seconds,
/// and keeps any piece that is smaller than a huge page. What one stage of a large transaction has freed then adds to the
/// next stage's peak. This is for a process without huge pages. See `journal/flaky-tests.md`.
pub fn give_back_promptly() {
    use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_arena_purge_mult, mi_option_purge_delay};
    mimalloc::option_set(mi_option_purge_delay, 25);
    mimalloc::option_set(mi_option_arena_purge_mult, 4);
    mimalloc::option_set(mi_option_arena_purge_min_size, 64);
}

/// The allocator may keep what a burst has freed for as long as the process runs, which would leave the account full.
async fn release_freed_memory(account: Account) {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        if account.is_nearly_full() {
            _ = tokio::task::spawn_blocking(|| mimalloc::collect(true)).await;
        }
    }
}

struct Uncharged {
    account: Account,
    charge: Charge,
    /// The most that has been resident.
    peak: usize,
    /// The most that work has charged since the process was last within its limit.
    most_work: usize,
}

impl Uncharged {
    fn new(account: &Account) -> Uncharged {
        Uncharged { account: account.clone(), charge: account.open(Class::Work), peak: 0, most_work: 0 }
    }

    /// What a cache frees stays resident until the allocator uses it again. If that were charged, each eviction would cause
    /// the next. So the charge rises only when the process is larger than ever, or is at its limit.
    ///
    /// A process may never shrink to its limit again. So queries that end there make room for others, and an eighth of the limit
    /// is always left for them.
    fn note(&mut self, resident: usize) {
        let (limit, cached) = (self.account.limit(), self.account.cached());
        let work = self.account.used().saturating_sub(cached + self.charge.bytes());
        self.most_work = if resident > limit { self.most_work.max(work) } else { work };
        let rest = resident.saturating_sub(self.most_work + cached).min(limit - limit / 8);
        if rest < self.charge.bytes() || resident > self.peak.min(limit) {
            self.charge.record(rest);
        }
        self.peak = self.peak.max(resident);
        self.account.note_measurement(resident.min(self.account.used()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_make_way_once_for_what_nobody_charges_and_work_is_refused_at_the_limit() {
        let account = Account::new(1000);
        let (mut rest, mut cache) = (Uncharged::new(&account), account.reserve(Class::Cache, 600).unwrap());
        rest.note(900);
        assert_eq!(account.to_evict(600), 150);
        cache.record(450);
        rest.note(900);
        assert_eq!(account.to_evict(450), 0, "the allocator has kept what was freed");
        rest.note(1001);
        assert!(account.is_full() && account.reserve(Class::Work, 1).is_err());
        rest.note(500);
        assert_eq!(account.used(), 500);
    }

    #[test]
    fn a_process_that_never_shrinks_takes_queries_in_place_of_those_that_end() {
        let account = Account::new(1000);
        let (mut rest, mut queries) = (Uncharged::new(&account), account.reserve(Class::Work, 400).unwrap());
        rest.note(1010);
        assert!(account.is_full());
        queries.record(300);
        rest.note(1010);
        assert!(account.reserve(Class::Work, 90).is_ok() && account.reserve(Class::Work, 91).is_err());
        drop(queries);
        rest.note(5000);
        assert!(account.reserve(Class::Work, 125).is_ok() && account.reserve(Class::Work, 126).is_err());
    }
}
