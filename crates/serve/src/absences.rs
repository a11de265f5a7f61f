//! Takes the narrowed queries of clients who have just left through the changes that they are missing.
//!
//! A subscription goes on by itself while it lingers, so its client's return costs little more than sending its tail. A lens
//! works only for a reader. Without this, the whole absence would be worked out at the return, with its reads of related rows,
//! and after a failure of the network all clients return at once. The work is wasted on those who stay away, so it is done only
//! at first, and only by a node that is nearly idle. `journal/absences.md` has the measurements.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use sv_limits::Account;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::client::Client;
use crate::feed::Feed;
use crate::front::Front;
use crate::narrowed::{Lingering, Parked};

/// A node whose workers together use more than this share of one core follows nobody who is absent.
pub(crate) const MOST_LOAD: f64 = 0.5;
const FOLLOWED_FOR: Duration = Duration::from_secs(20);
/// A lens takes several transactions for little more than one, so they are gathered for this long.
const INTERVAL: Duration = Duration::from_millis(200);
/// So many queries may be waiting for rows. The worker's other tasks run after each has had a step.
const AT_ONCE: usize = 8;

pub(crate) async fn follow(front: Arc<Front>, parked: Arc<Parked>) -> Infallible {
    let account = front.config.account.child(front.config.buffer_bytes);
    loop {
        sleep(INTERVAL).await;
        if front.health().is_ok() && account.to_evict(account.used()) == 0 {
            let changed = stream::iter(parked.changed(FOLLOWED_FOR));
            changed.for_each_concurrent(AT_ONCE, |query| step(&front, query, &account)).await;
        }
    }
}

/// A query that fails here is followed no further, and its client meets the failure itself.
async fn step(front: &Arc<Front>, (narrowed, scope): Lingering, account: &Account) {
    yield_now().await;
    let Some((after, memory)) = narrowed.left.lend() else { return };
    let feed = Feed::new(Client::new(front.clone(), scope).narrowed_by(narrowed.clone()), after);
    if let Some(missed) = feed.through_tail(memory).await {
        narrowed.left.extend(after, missed, account);
    }
}
