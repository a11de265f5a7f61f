//! Bounds the memory of the [crossings](super::crossing) that requests hold, for the node and for each user.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use sv_serve::{Event, Refusal};
use tokio::time::{Instant, sleep};

const NODE_BYTES: usize = 320 << 20;
const USER_BYTES: usize = 128 << 20;
/// How long a request waits for memory before it is told to try again.
const QUEUE_TIME: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const NO_MEMORY: Refusal =
    Refusal::Unavailable("too many clients are catching up after a gap between tokens");

#[derive(Default)]
pub struct CrossingMemory(Mutex<Vec<Share>>);

/// The memory is counted for as long as this exists.
pub struct Reservation(#[expect(dead_code)] Arc<[Event]>);

struct Share {
    user: u64,
    bytes: usize,
    /// The share is free once nobody has these. A response or a channel keeps a leap's events until it has sent them.
    holder: Weak<[Event]>,
}

impl CrossingMemory {
    /// Waits until as much again would be free, so that large shares leave room for small ones.
    pub async fn reserve(&self, user: u64, bytes: usize) -> Result<Reservation, Refusal> {
        let (holder, deadline) = (Arc::from(Vec::new()), Instant::now() + QUEUE_TIME);
        while !self.admit(Share { user, bytes, holder: Arc::downgrade(&holder) }) {
            if Instant::now() >= deadline {
                return Err(NO_MEMORY);
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(Reservation(holder))
    }

    /// Counts a leap that was made under a reservation, in place of that.
    pub fn exchange(&self, _: Reservation, user: u64, leap: &Arc<[Event]>, bytes: usize) {
        self.0.lock().push(Share { user, bytes, holder: Arc::downgrade(leap) });
    }

    fn admit(&self, share: Share) -> bool {
        let mut shares = self.0.lock();
        shares.retain(|it| it.holder.strong_count() > 0);
        let all: usize = shares.iter().map(|it| it.bytes).sum();
        let own: usize = shares.iter().filter(|it| it.user == share.user).map(|it| it.bytes).sum();
        let has_room = all + 2 * share.bytes <= NODE_BYTES && own + 2 * share.bytes <= USER_BYTES;
        shares.extend(has_room.then_some(share));
        has_room
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_users_leave_room_for_a_small_share_and_a_waiter_gets_what_is_freed() {
        let (memory, large) = (CrossingMemory::default(), USER_BYTES / 2);
        let mut held = join_all((0..100).map(|user| memory.reserve(user, large))).await;
        held.retain(Result::is_ok);
        assert_eq!(held.len(), NODE_BYTES / large - 1);
        assert!(memory.reserve(100, 1 << 20).await.is_ok());
        let (waiter, ()) = tokio::join!(memory.reserve(100, large), async { drop(held.pop()) });
        assert!(waiter.is_ok());
    }
}
