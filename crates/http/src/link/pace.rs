//! How often a link carries a message in each direction.
//!
//! A message wakes a thread at each end, which costs as much as several writes to sockets. So a quiet link sends at once,
//! and a busy one gathers.

use std::time::Duration;

use tokio::time::Instant;

use super::messages::ConversationId;

pub const INTERVAL: Duration = Duration::from_millis(2);
/// That of orders which open a query, whose client waits much longer for the rows anyway, and of most credit.
pub const OPENING_INTERVAL: Duration = Duration::from_millis(8);
/// So many messages may go before the interval applies.
const BURST: u32 = 3;
/// Pauses gather nothing while a client or two ask and wait in turn. After a few messages for so few conversations, only
/// one in `TRIAL` waits.
const FEW: usize = 2;
const TRIAL: u32 = 64;

/// The interval of a serve node's messages to each edge. A node gathers for longer if its workers are busy for much of their
/// time, or if it has so many edges that each has little to be told.
pub fn interval_of_node(load_percent: u8, edges: usize) -> Duration {
    let for_load = Duration::from_micros(100 * u64::from(load_percent)).min(3 * INTERVAL);
    INTERVAL.max(for_load).max(Duration::from_micros(125 * edges as u64).min(2 * INTERVAL))
}

pub struct Pace {
    pub interval: Duration,
    /// How many messages in a row have been for [`FEW`] conversations.
    sparse_messages: u32,
    /// A leaky bucket.
    forgiven_at: Option<Instant>,
}

impl Pace {
    pub fn new(interval: Duration) -> Pace {
        Pace { interval, sparse_messages: 0, forgiven_at: None }
    }

    /// When the next message may go, unless it may now.
    pub fn pause_until(&self) -> Option<Instant> {
        let may_gather = self.sparse_messages <= BURST || self.sparse_messages.is_multiple_of(TRIAL);
        self.forgiven_at?
            .checked_sub((BURST - 1) * self.interval)
            .filter(|at| may_gather && *at > Instant::now())
    }

    /// A message that could not wait does not lengthen the next pause beyond the interval.
    pub fn count_message(&mut self, conversations: impl Iterator<Item = ConversationId>) {
        let mut last = None;
        let is_sparse = conversations.filter(|id| last.replace(*id) != Some(*id)).nth(FEW).is_none();
        self.sparse_messages = if is_sparse { self.sparse_messages.wrapping_add(1) } else { 0 };
        let now = Instant::now();
        self.forgiven_at = Some(
            self.forgiven_at.unwrap_or(now).clamp(now, now + (BURST - 1) * self.interval) + self.interval,
        );
    }
}
