//! Whether a channel's shape that was live has fallen so far behind that it had better start again.
//!
//! Transactions are never merged. So a row that changes thousands of times a second can give its readers more versions than
//! they or their node can ever get through, and the work of trying makes other tenants late.

use std::time::Duration;

use sv_engine::Event;
use tokio::time::Instant;

use super::Feed;
use crate::weighing::{ROWS_FACTOR, weigh_rows, weight_of};

/// A client that has merely been asleep catches up within this time, and so is sent all that it missed.
const TRYING_TIME: Duration = Duration::from_secs(5);
/// With fewer changes than this in that time, something else is holding it up, and would hold up a refetch too.
const LEAST_BYTES: u64 = 256 << 10;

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

    /// Whether it is still old after working through several times its result in changes. Any failure gives `false`.
    pub(super) async fn gives_up(&mut self) -> bool {
        let Backlog::Old { since, bytes, next } = self.backlog else { return false };
        if bytes < next || since.elapsed() < TRYING_TIME || self.plan().charge == sv_query::Charge::Bytes {
            return false;
        }
        let most = bytes / ROWS_FACTOR;
        let rows = Box::pin(weigh_rows(&self.client, self.client.head(), most)).await;
        self.backlog = match rows.is_some_and(|rows| rows < most) {
            true => Backlog::Hopeless,
            false => Backlog::Old { since, bytes, next: 2 * bytes },
        };
        self.is_hopeless()
    }

    pub(crate) fn is_hopeless(&self) -> bool {
        matches!(self.backlog, Backlog::Hopeless)
    }
}
