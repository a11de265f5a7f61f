//! Holds the whole process to `--memory`, and not only those parts of it that charge the account.
//!
//! Whatever else is resident is recorded in the account too, so caches make way for it and new queries are refused at the limit.

use std::time::Duration;

use sv_limits::{Account, Charge, Class};

use crate::process::resident_bytes;

const INTERVAL: Duration = Duration::from_millis(100);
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
    account
}

struct Uncharged {
    account: Account,
    charge: Charge,
    /// The most that has been resident.
    peak: usize,
}

impl Uncharged {
    fn new(account: &Account) -> Uncharged {
        Uncharged { account: account.clone(), charge: account.open(Class::Work), peak: 0 }
    }

    /// What a cache frees stays resident until the allocator uses it again. If that were charged, each eviction would cause
    /// the next. So the charge rises only when the process is larger than ever, or is at its limit.
    fn note(&mut self, resident: usize) {
        let rest = (resident + self.charge.bytes()).saturating_sub(self.account.used());
        if rest < self.charge.bytes() || resident > self.peak.min(self.account.limit()) {
            self.charge.record(rest);
        }
        self.peak = self.peak.max(resident);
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
}
