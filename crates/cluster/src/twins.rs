//! Two nodes that were started from copies of one data directory have the same id, and are *twins*.
//!
//! Each one's announcements replace the other's in every roster. If one of them leads, no node can reach the leader for
//! long. So one must give way, and come back under another id.

use std::time::Duration;

use futures::{Stream, StreamExt};
use sv_ports::NodeId;
use tokio::time::Instant;

use crate::roster::ABSENT;
use crate::wire::Announcement;

/// A node that finds its twin this soon after it has started is probably the copy.
const YOUTH: Duration = Duration::from_secs(3);

/// For how long a node hears its twin before it gives way. The times differ, so that only one of the two does. None is
/// zero, since NATS often delivers a last announcement of the node's former process, which had another address.
fn patience(is_young: bool, has_greater_address: bool) -> Duration {
    match (is_young, has_greater_address) {
        (true, true) => Duration::from_secs(1),
        (true, false) => Duration::from_secs(3),
        (false, true) => Duration::from_secs(6),
        (false, false) => Duration::MAX,
    }
}

/// Resolves, with the twin's address, once this node must give way to a twin. Announcements can be late by any time, so
/// it does so only if `is_there` then finds a node with this id at that address.
pub async fn until_displaced<F: Future<Output = bool>>(
    id: NodeId,
    address: &str,
    mut announcements: impl Stream<Item = Announcement> + Unpin,
    is_there: impl Fn(String) -> F,
) -> String {
    let (started, mut heard) = (Instant::now(), None::<[Instant; 2]>);
    while let Some(other) = announcements.next().await {
        if other.id != id || other.address == address {
            continue;
        }
        let now = Instant::now();
        let first = heard.filter(|[_, latest]| now - *latest < ABSENT).map_or(now, |[first, _]| first);
        heard = Some([first, now]);
        if now - first >= patience(first - started < YOUTH, address > other.address.as_str()) {
            if is_there(other.address.clone()).await {
                return other.address;
            }
            heard = None;
        }
    }
    std::future::pending().await
}
