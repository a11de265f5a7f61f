//! Charges one worker's engine and tails to the process's account, and tells them what the account leaves.

use sv_engine::{Part, Statistics, Usage};
use sv_limits::{Account, Charge, Class};

/// What a subscription takes in the engine, in its routing and beside it, and what a plan does. See `journal/memory-of-a-process.md`.
const SUBSCRIPTION_BYTES: usize = 1536;
const PLAN_BYTES: usize = 24 << 10;

/// These shrink when they are told to, which costs only reads of the store.
const CACHES: [Part; 6] =
    [Part::EmptyGroups, Part::OwnRows, Part::Windows, Part::Summaries, Part::Tallies, Part::Tails];
/// A query is refused if it would have one of these grow beyond what it is told.
const LOADS: [Part; 3] = [Part::Views, Part::PrivateViews, Part::Watches];
/// However full the account is, each of those may have one part in this many of it. With no tail, every client would catch up
/// from the store, which takes more memory than it saves.
const LEAST_CACHE_SHARE: usize = 32;
const LEAST_LOAD_SHARE: usize = 8;

pub(crate) struct Memory {
    account: Account,
    work: Charge,
    caches: Charge,
}

impl Memory {
    pub fn new(account: &Account) -> Memory {
        Memory {
            account: account.clone(),
            work: account.open(Class::Work),
            caches: account.open(Class::Cache),
        }
    }

    /// Records what the worker takes now, and adds the most that it may take until the next call to the others' usage.
    pub fn settle(&mut self, (statistics, own): (&Statistics, Usage), mut others: Usage) -> Usage {
        let cached: usize = CACHES.iter().map(|part| own[*part]).sum();
        let queries = statistics.subscriptions * SUBSCRIPTION_BYTES
            + statistics.plans * PLAN_BYTES
            + own[Part::Constants];
        // Each page of a window counts all its rows, though many pages may share one copy with the cache of groups.
        self.caches.record(cached.min(self.account.resident()));
        self.work.record(queries + statistics.bytes() + own[Part::Tails] - cached);
        let account = &self.account;
        for part in CACHES {
            others =
                others.with_most(part, account.allowance(own[part]).max(account.limit() / LEAST_CACHE_SHARE));
        }
        for part in LOADS {
            let most = own[part].saturating_add(account.room_for_work());
            others = others.with_most(part, most.max(account.limit() / LEAST_LOAD_SHARE));
        }
        others
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_that_count_the_same_rows_many_times_do_not_fill_a_small_process() {
        let (account, own) = (Account::new(512), Usage::default().with(Part::Windows, 900));
        let (mut memory, statistics) =
            (Memory::new(&account), Statistics { window_bytes: 900, ..Default::default() });
        for (resident, is_full) in [(200, false), (900, true)] {
            account.note_resident(resident);
            memory.settle((&statistics, own), Usage::default());
            assert_eq!(account.is_full(), is_full, "with {resident} resident");
        }
    }
}
