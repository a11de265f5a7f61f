//! Whether a channel's shape that was live has fallen so far behind that it had better start again.
//!
//! Transactions are never merged. So a row that changes thousands of times a second can give its readers more versions than
//! they or their node can ever get through, and the work of trying makes other tenants late.
//!
//! A shape gives up in two cases. It is still behind by the grace period after trying for some seconds. Or it is later than we
//! promise, is losing ground, and what it lacks is mostly versions of a few rows.

use std::time::Duration;

use sv_engine::{Event, TICK, are_of_hot_rows};
use tokio::time::Instant;

use super::Feed;
use crate::lag::PROMISED_DELAY;
use crate::weighing::{ROWS_FACTOR, weigh_rows, weight_of};

/// A client that has merely been asleep catches up within this time, and so is sent all that it missed.
const TRYING_TIME: Duration = Duration::from_secs(5);
/// With fewer changes than this in that time, something else is holding it up, and would hold up a refetch too.
const LEAST_BYTES: u64 = 256 << 10;
/// A shape has lost ground if its lag has grown by this much.
const LOST_TIME: Duration = Duration::from_millis(500);
/// It is not worth asking how late a shorter part of the stream is.
const FEW_EVENTS: usize = 128;

#[derive(Clone, Copy, Default)]
pub(super) enum Backlog {
    /// It has never been current, so the rule for resumes has been applied to it.
    #[default]
    Admitted,
    Recent,
    /// Since then it has been behind by the grace period. It has had so many bytes, and is weighed when they reach `next`.
    Old {
        since: Instant,
        bytes: u64,
        next: u64,
    },
    /// It is losing ground to hot rows, and lacks about so many bytes.
    Outrun(u64),
    Hopeless,
}

impl Feed {
    /// Takes note of a page of catch-up, which is its scope's if the query is narrowed.
    pub(super) fn note_backlog(&mut self, page: &[Event]) {
        let is_old = self.client.front.recent.is_old(self.progress.complete());
        self.backlog = match self.backlog {
            Backlog::Recent if is_old => Backlog::Old { since: Instant::now(), bytes: 0, next: LEAST_BYTES },
            Backlog::Old { since, bytes, next } if is_old => {
                Backlog::Old { since, bytes: bytes + weight_of(page), next }
            }
            Backlog::Old { .. } => Backlog::Recent,
            other => other,
        };
    }

    /// Takes note of the events that come next, which are its scope's if the query is narrowed. Returns whether it must now
    /// ask whether it [gives up](Feed::gives_up).
    pub(super) fn is_outrun_by(&mut self, events: &[Event]) -> bool {
        if events.len() >= FEW_EVENTS
            && let [first, last] = [0, events.len() - 1].map(|index| events[index].candidate.position)
            && let Some(lag) =
                self.client.front.recent.ticks_since(first).and_then(|it| u16::try_from(it).ok())
        {
            let least = *self.least_lag.insert(self.least_lag.map_or(lag, |least| least.min(lag)));
            let [lag, least] = [lag, least].map(|ticks| TICK * u32::from(ticks));
            if lag >= PROMISED_DELAY.max(least + LOST_TIME)
                && are_of_hot_rows(events.iter().map(|it| &*it.candidate))
            {
                let rest = self.client.head().max(last).0 - first.0;
                let bytes = weight_of(events).saturating_mul(rest) / (last.0 - first.0).max(1);
                if bytes >= LEAST_BYTES {
                    (self.backlog, self.least_lag) = (Backlog::Outrun(bytes), None);
                }
            }
        }
        matches!(self.backlog, Backlog::Outrun(_))
    }

    /// Whether its backlog is hopeless, and is several times its result. Any failure gives `false`.
    pub(super) async fn gives_up(&mut self) -> bool {
        let (bytes, otherwise) = match self.backlog {
            Backlog::Old { since, bytes, next } if bytes >= next && since.elapsed() >= TRYING_TIME => {
                (bytes, Backlog::Old { since, bytes, next: 2 * bytes })
            }
            Backlog::Outrun(bytes) => (bytes, Backlog::Recent),
            _ => return false,
        };
        let most = bytes / ROWS_FACTOR;
        let is_hopeless = self.plan().charge != sv_query::Charge::Bytes
            && Box::pin(weigh_rows(&self.client, self.client.head(), most)).await.is_some_and(|it| it < most);
        self.backlog = if is_hopeless { Backlog::Hopeless } else { otherwise };
        self.is_hopeless()
    }

    pub(crate) fn is_hopeless(&self) -> bool {
        matches!(self.backlog, Backlog::Hopeless)
    }
}
