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
        self.caches.record(cached);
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
