//! Narrowed queries whose clients have just gone, as between two long polls. Like a subscription, each lingers for its client
//! to come back, which then costs no planning and no read of its window.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_engine::{Map, TICK};
use sv_query::Digest;
use tokio::time::{Instant, sleep};

use super::Narrowed;
use crate::shared::Shared;

/// A query may linger for one part in this many longer than it should.
const SWEEPS: u32 = 8;

/// It does not count as a client of its scope, which lingers by its own rule.
struct Entry {
    narrowed: Arc<Narrowed>,
    scope: Arc<Shared>,
    since: Instant,
}

#[derive(Default)]
pub(crate) struct Parked(Mutex<Map<Digest, Entry>>);

impl Parked {
    pub fn keep(&self, narrowed: Arc<Narrowed>, scope: Arc<Shared>) {
        self.0.lock().insert(narrowed.name, Entry { narrowed, scope, since: Instant::now() });
    }

    /// The query with this name and its scope, either of which may have ended.
    pub fn take(&self, name: Digest) -> Option<(Arc<Narrowed>, Arc<Shared>)> {
        self.0.lock().remove(&name).map(|Entry { narrowed, scope, .. }| (narrowed, scope))
    }

    pub async fn sweep(self: Arc<Self>, linger: Duration) -> Infallible {
        loop {
            sleep(TICK.max(linger / SWEEPS)).await;
            let (mut all, now) = (self.0.lock(), Instant::now());
            all.retain(|_, entry| now - entry.since < linger);
            let room = 2 * all.len();
            all.shrink_to(room);
        }
    }
}
