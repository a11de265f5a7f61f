//! What all the lenses of a worker have in common.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_engine::{Candidate, Map};
use sv_limits::Account;
use sv_model::Group;
use sv_query::{Digest, Plan};

/// Copies are kept for a tick, and at most so many.
const MOST_COPIES: usize = 4096;

pub(crate) struct Commons {
    account: Account,
    /// By the address of a scope's candidate, which each copy keeps alive, and by the format.
    copies: Mutex<Map<(usize, Digest), Arc<Candidate>>>,
}

impl Commons {
    pub fn new(account: Account) -> Arc<Commons> {
        Arc::new(Commons { account, copies: Mutex::default() })
    }

    /// Call it at each tick.
    pub fn forget_copies(&self) {
        self.copies.lock().clear();
    }
}

impl sv_lens::Commons for Commons {
    fn account(&self) -> &Account {
        &self.account
    }

    fn copy(&self, of_scope: &Arc<Candidate>, plan: &Plan, group: Group) -> Arc<Candidate> {
        let (mut copies, name) = (self.copies.lock(), (Arc::as_ptr(of_scope).addr(), plan.format));
        if let Some(known) = copies.get(&name).filter(|known| known.group == group) {
            return known.clone();
        }
        let copy = Arc::new(of_scope.copy(group, false));
        if copies.len() < MOST_COPIES {
            copies.insert(name, copy.clone());
        }
        copy
    }
}
