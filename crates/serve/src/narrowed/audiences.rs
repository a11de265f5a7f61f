//! What a node has learnt about the scopes and queries for which deriving does not pay.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sv_query::Digest;
use tokio::time::Instant;

/// A scope that had too many groups, or too large a team, is tried again after this long.
const LARGE_FOR: Duration = Duration::from_secs(20 * 60);
/// With more such scopes than this, the one with the least name is forgotten.
const MOST_LARGE: usize = 1 << 16;
/// A query that so many clients of a crowded scope have open gets a subscription, which its further clients share.
const POPULAR: usize = 8;

#[derive(Default)]
pub(crate) struct Audiences {
    /// Each comes with the reason for which a lens gave up.
    large_scopes: Mutex<BTreeMap<Digest, (Instant, &'static str)>>,
    /// Each open query of a crowded scope holds a clone. The number is the map's size after its last sweep.
    seats: Mutex<(BTreeMap<Digest, Weak<()>>, usize)>,
}

impl Audiences {
    pub fn note_large(&self, scope: Digest, reason: &'static str) {
        let mut all = self.large_scopes.lock();
        if all.len() == MOST_LARGE {
            all.pop_first();
        }
        all.insert(scope, (Instant::now(), reason));
    }

    /// Why the scope is too large, if it is.
    pub fn largeness(&self, scope: Digest) -> Option<&'static str> {
        self.large_scopes.lock().get(&scope).filter(|(noted, _)| noted.elapsed() < LARGE_FOR).map(|it| it.1)
    }

    /// Counts one more client of a query for as long as the seat is held. There is none if the query is popular.
    pub fn take_seat(&self, query: Digest) -> Option<Arc<()>> {
        let (all, swept) = &mut *self.seats.lock();
        if let Some(seat) = all.get(&query).and_then(Weak::upgrade) {
            return (Arc::strong_count(&seat) <= POPULAR).then_some(seat);
        }
        if all.len() > 2 * *swept {
            all.retain(|_, seat| seat.strong_count() > 0);
            *swept = all.len();
        }
        let seat = Arc::new(());
        all.insert(query, Arc::downgrade(&seat));
        Some(seat)
    }
}
