//! Holds the whole process to `--memory`, and not only those parts of it that charge the account.
//!
//! Whatever else is resident is recorded in the account too, so caches make way for it and new queries are refused at the limit.
//! What the allocator keeps looks the same from outside, but new queries can use that. So a process that is too large is
//! held to not *growing*. See `journal/memory-of-a-process.md`.

use std::time::{Duration, Instant};

use sv_limits::{Account, Charge, Class};

use crate::process::resident_bytes;
use crate::sizes::Sizes;

const INTERVAL: Duration = Duration::from_millis(100);
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// A process has grown once it has gained one part in this many of its bound.
const GROWTH_SHARE: usize = 32;
/// One that is too large takes new queries again once it has not grown for this long. The time doubles whenever it then grows.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// It begins again if queries have been taken for this long without growth.
const CALM: Duration = Duration::from_secs(60);

/// The process's one account, and the sizes that follow from it.
#[derive(Clone)]
pub struct Memory {
    pub account: Account,
    pub sizes: Sizes,
}

impl Memory {
    /// The account follows the process for as long as the runtime runs.
    pub fn start(sizes: Sizes) -> Memory {
        let account = Account::new(sizes.account);
        let (mut rest, gauge) =
            (Uncharged::new(&account, sizes.free), metrics::gauge!("sharedview_accounted_bytes"));
        metrics::gauge!("sharedview_memory_limit_bytes").set(sizes.account as f64);
        tokio::spawn(async move {
            loop {
                resident_bytes()
                    .into_iter()
                    .for_each(|resident| rest.note(resident as usize, Instant::now()));
                gauge.set(rest.account.used() as f64);
                tokio::time::sleep(INTERVAL).await;
            }
        });
        tokio::spawn(release_freed_memory(sizes));
        Memory { account, sizes }
    }

    /// For the health check. The node still serves the queries that it has, so this is no failure.
    pub fn warning(&self) -> Option<String> {
        let state = if self.account.is_full() { "full, so it refuses new queries" } else { "nearly full" };
        self.account
            .is_nearly_full()
            .then(|| format!("this node's memory is {state}: raise --memory, or add nodes"))
    }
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
async fn release_freed_memory(sizes: Sizes) {
    loop {
        tokio::time::sleep(RELEASE_INTERVAL).await;
        if resident_bytes().is_some_and(|resident| resident as usize > sizes.free + high_mark(sizes.account))
        {
            _ = tokio::task::spawn_blocking(|| mimalloc::collect(true)).await;
        }
    }
}

/// A process is *high* while it has more than this of the limit.
fn high_mark(limit: usize) -> usize {
    limit - limit / 8
}

struct Uncharged {
    account: Account,
    charge: Charge,
    free: usize,
    /// The most that has been resident.
    peak: usize,
    high: Option<High>,
}

/// What has happened since the process was last under its high mark.
struct High {
    /// The most that has been charged. The allocator has kept what has been given up since, and uses it again.
    most_charged: usize,
    /// When it last grew, and what work had charged then.
    grown: (Instant, usize),
    /// The least that has been resident since.
    least: usize,
    pause: Duration,
}

impl High {
    /// Returns whether the process has stopped growing.
    fn note(&mut self, (resident, step): (usize, usize), work: usize, now: Instant) -> bool {
        let (since, former_work) = self.grown;
        let open_for = (now - since).checked_sub(self.pause);
        self.least = self.least.min(resident);
        if resident > self.least + step {
            self.pause =
                open_for.map_or(self.pause, |time| if time < CALM { 2 * self.pause } else { FIRST_PAUSE });
            (self.grown, self.least) = ((now, work), resident);
        } else if work < former_work / 2 {
            self.pause = FIRST_PAUSE;
        }
        now - self.grown.0 >= self.pause
    }
}

impl Uncharged {
    fn new(account: &Account, free: usize) -> Uncharged {
        Uncharged { account: account.clone(), charge: account.open(Class::Work), free, peak: 0, high: None }
    }

    /// What a cache frees stays resident until the allocator uses it again. If that were charged, each eviction would cause
    /// the next. So the charge rises only when the process is larger than ever, or is high.
    ///
    /// A high process may never shrink again. So queries that end there make room for others, and while it does not grow, a
    /// quarter of the limit is left for them, whatever the caches cannot give back.
    fn note(&mut self, resident: usize, now: Instant) {
        self.account.note_resident(resident);
        let (limit, resident) = (self.account.limit(), resident.saturating_sub(self.free));
        let charged = self.account.used().saturating_sub(self.charge.bytes());
        let cached = self.account.cached();
        let work = charged.saturating_sub(cached);
        if resident > high_mark(limit) {
            let new = High { most_charged: 0, grown: (now, work), least: resident, pause: FIRST_PAUSE };
            let high = self.high.get_or_insert(new);
            high.most_charged = high.most_charged.max(charged);
            let is_steady = high.note((resident, (limit + self.free) / GROWTH_SHARE), work, now);
            let most = if is_steady { (limit - limit / 4).saturating_sub(cached) } else { usize::MAX };
            self.charge.record(resident.saturating_sub(high.most_charged).min(most));
        } else {
            self.high = None;
            let rest = resident.saturating_sub(charged);
            if rest < self.charge.bytes() || resident > self.peak {
                self.charge.record(rest);
            }
        }
        self.peak = self.peak.max(resident);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A process with a limit of 1,600, and a clock.
    struct Process(Uncharged, Instant);

    impl Process {
        fn new() -> (Process, Account) {
            let account = Account::new(1600);
            (Process(Uncharged::new(&account, 0), Instant::now()), account)
        }

        fn stay_at(&mut self, resident: usize, time: Duration) {
            for _ in 0..time.div_duration_f64(INTERVAL).round() as usize {
                self.1 += INTERVAL;
                self.0.note(resident, self.1);
            }
        }
    }

    #[test]
    fn caches_make_way_once_for_what_nobody_charges_and_work_is_refused_at_the_limit() {
        for resident in [1350, 1450] {
            let (mut process, account) = Process::new();
            let mut cache = account.reserve(Class::Cache, 900).unwrap();
            process.stay_at(resident, INTERVAL);
            assert_eq!(account.to_evict(900), resident - 1200);
            cache.record(2100 - resident);
            process.stay_at(resident, CALM);
            assert_eq!(account.to_evict(cache.bytes()), 0, "the allocator has kept what was freed");
            process.stay_at(1601 + resident - 1200, INTERVAL);
            assert!(account.is_full() && account.reserve(Class::Work, 1).is_err());
            process.stay_at(1000, INTERVAL);
            assert_eq!(account.used(), 1000);
        }
    }

    #[test]
    fn a_process_that_never_shrinks_takes_queries_in_place_of_those_that_end() {
        let (mut process, account) = Process::new();
        let mut queries = account.reserve(Class::Work, 700).unwrap();
        process.stay_at(1610, CALM);
        assert!(account.is_full());
        queries.record(500);
        process.stay_at(1610, INTERVAL);
        assert!(!account.is_full());
        assert!(account.reserve(Class::Work, 190).is_ok() && account.reserve(Class::Work, 191).is_err());
        drop(queries);
        let _cache = account.reserve(Class::Cache, 450).unwrap();
        process.stay_at(8000, INTERVAL);
        assert!(account.is_full(), "it has just grown");
        process.stay_at(8000, 2 * FIRST_PAUSE);
        assert!(account.reserve(Class::Work, 400).is_ok() && account.reserve(Class::Work, 401).is_err());
    }

    #[test]
    fn queries_that_charge_next_to_nothing_are_stopped_by_their_real_size_until_they_leave() {
        for bytes_a_tick in [1, 10, 40] {
            let (mut process, account) = Process::new();
            let (mut queries, mut resident) = (account.open(Class::Work), 0);
            for _ in 0..36_000 {
                resident += if account.is_full() { 0 } else { bytes_a_tick };
                queries.record(resident / 100);
                process.stay_at(resident, INTERVAL);
            }
            assert!(account.is_full() && resident < 1600 * 3 / 2, "it has {resident} after an hour");
            drop(queries);
            process.stay_at(resident, FIRST_PAUSE);
            assert!(!account.is_full());
        }
    }
}
