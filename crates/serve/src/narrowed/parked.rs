//! Narrowed queries whose clients have just gone, as between two long polls. Like a subscription, each lingers for its client
//! to come back, which then costs no planning and no read of its window.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::{Map, TICK};
use sv_lens::Memory;
use sv_limits::Account;
use sv_model::Position;
use sv_query::Digest;
use tokio::time::{Instant, sleep};

use super::Narrowed;
use crate::shared::Shared;

/// A query may linger for one part in this many longer than it should.
const SWEEPS: u32 = 8;

/// A query and its scope, either of which may have ended. It does not count as a client of the scope, which lingers by its own rule.
pub(crate) type Lingering = (Arc<Narrowed>, Arc<Shared>);

struct Entry {
    query: Lingering,
    since: Instant,
    /// Whether a client has left it after catching up. One that has only asked for the rows may want no more.
    was_live: bool,
    /// The scope's count of changes when the query was last given out to be followed.
    changes: u64,
}

/// The query may have other clients, who would keep its events for as long as they stay.
impl Drop for Entry {
    fn drop(&mut self) {
        self.query.0.left.withdraw();
    }
}

#[derive(Default)]
pub(crate) struct Parked {
    all: Mutex<Map<Digest, Entry>>,
    /// Whether the node has no time for absent clients.
    pub is_node_busy: AtomicBool,
}

impl Parked {
    /// The query has had no event between the two positions, and the memory is that of the second.
    pub fn keep(&self, (narrowed, scope): Lingering, quiet: [Position; 2], memory: Memory, was_live: bool) {
        let all = &mut *self.all.lock();
        let is_same_stream = |Entry { query: (other, its_scope), .. }: &Entry| {
            Arc::ptr_eq(its_scope, &scope)
                && Arc::ptr_eq(&other.form, &narrowed.form)
                && (other.identity, other.paths) == (narrowed.identity, narrowed.paths)
        };
        let former = all.remove(&narrowed.name).filter(is_same_stream);
        let was_live = was_live || former.as_ref().is_some_and(|it| it.was_live);
        let stretch = former.and_then(|it| it.query.0.left.withdraw());
        narrowed.left.after_feed(quiet, memory, stretch);
        all.insert(
            narrowed.name,
            Entry { query: (narrowed, scope), since: Instant::now(), was_live, changes: 0 },
        );
    }

    /// The query with this name. It goes on lingering if more clients have left it than have come back.
    pub fn take(&self, name: Digest) -> Option<Lingering> {
        let all = &mut *self.all.lock();
        let query = all.get(&name)?.query.clone();
        if !query.0.left.note_return() {
            all.remove(&name);
        }
        Some(query)
    }

    /// Those that were left within so long, and whose scopes have changed since they were last returned.
    pub fn changed(&self, within: Duration) -> Vec<Lingering> {
        if self.is_node_busy.load(Relaxed) {
            return Vec::new();
        }
        let (mut all, now) = (self.all.lock(), Instant::now());
        let recent = all.values_mut().filter(|entry| entry.was_live && now - entry.since < within);
        Vec::from_iter(recent.filter_map(|Entry { query, changes, .. }| {
            let latest = query.1.changes();
            (std::mem::replace(changes, latest) != latest).then(|| query.clone())
        }))
    }

    pub async fn sweep(self: Arc<Self>, linger: Duration, account: Account) -> Infallible {
        loop {
            sleep(TICK.max(linger / SWEEPS)).await;
            let (mut all, now) = (self.all.lock(), Instant::now());
            // A node that is nearly full cannot afford to wait for clients who may come back.
            let has_room = !account.is_nearly_full();
            all.retain(|_, entry| has_room && now - entry.since < linger);
            let room = 2 * all.len();
            all.shrink_to(room);
        }
    }
}
