//! What all the lenses of a worker have in common.

use std::sync::Arc;

use parking_lot::Mutex;
use sv_engine::{Candidate, Map};
use sv_limits::Account;
use sv_model::{Cursor, Group, Key, Position, Row, Xid};
use sv_query::{Digest, Plan};

/// Copies are kept for a tick, and at most so many.
const MOST_COPIES: usize = 4096;

pub(crate) struct Commons {
    account: Account,
    whole_rows: Account,
    /// By the address of a scope's candidate, which each copy keeps alive, and by the format.
    copies: Mutex<Map<(usize, Digest), Arc<Candidate>>>,
    /// The rows that transactions have displaced in windows, by position, primary key and format.
    displaced: Mutex<Map<(Position, Key, Digest), Arc<Candidate>>>,
}

impl Commons {
    pub fn new(account: Account, whole_rows: Account) -> Arc<Commons> {
        Arc::new(Commons { account, whole_rows, copies: Mutex::default(), displaced: Mutex::default() })
    }

    /// Call it at each tick.
    pub fn forget_copies(&self) {
        self.copies.lock().clear();
        self.displaced.lock().clear();
    }
}

impl sv_lens::Commons for Commons {
    fn account(&self) -> &Account {
        &self.account
    }

    fn whole_rows(&self) -> &Account {
        &self.whole_rows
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

    fn displaced(
        &self,
        plan: &Plan,
        (position, xid): (Position, Xid),
        (group, primary_key): (Group, &Key),
        rows: [Option<&Row>; 2],
    ) -> Arc<Candidate> {
        let (mut all, name) = (self.displaced.lock(), (position, primary_key.clone(), plan.format));
        let is_same = |it: &&Arc<Candidate>| it.xid == xid && [it.before.as_ref(), it.after.as_ref()] == rows;
        if let Some(known) = all.get(&name).filter(is_same) {
            return known.clone();
        }
        let (at, [before, after]) = (Cursor { position, group, primary_key: name.1.clone() }, rows);
        let new = Arc::new(Candidate::changed(at, xid, before.cloned(), after.cloned()));
        if all.len() < MOST_COPIES {
            all.insert(name, new.clone());
        }
        new
    }
}
