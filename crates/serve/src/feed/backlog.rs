//! Whether a channel's shape that was live has fallen so far behind that it had better start again.
//!
//! Transactions are never merged. So a row that changes thousands of times a second can give its readers more versions than
//! they or their node can ever get through, and the work of trying makes other tenants late.
//!
//! A shape gives up in two cases. It is later than we promise, and is losing ground to [hot rows](crate::heat). Or it is still
//! behind by the grace period after trying for some seconds, whatever its changes are.
//!
//! A lens is never weighed, since its backlog is its scope's. It goes on with its own subscription, to which these rules apply.

use std::time::Duration;

use futures::future::BoxFuture;
use sv_engine::{Event, are_of_hot_rows};
use sv_model::Position;
use tokio::time::{Instant, sleep};

use super::Feed;
use crate::heat::LATE_TICKS;
use crate::tail::{Found, MESSAGE_BYTES};
use crate::weighing::{ROWS_FACTOR, weigh_rows, weight_of};

/// A client that has merely been asleep catches up within this time, and so is sent all that it missed.
const TRYING_TIME: Duration = Duration::from_secs(5);
/// With fewer changes than this in that time, something else is holding it up, and would hold up a refetch too.
const LEAST_BYTES: u64 = 256 << 10;
/// A shape that has yet to be current is losing ground once its lag has grown by so many ticks.
const LOST_TICKS: usize = 10;
const WATCH_INTERVAL: Duration = Duration::from_millis(250);
/// A shorter part of the stream is soon dealt with.
const FEW_EVENTS: usize = 256;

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
    /// Takes note of a page of catch-up.
    pub(super) fn note_backlog(&mut self, page: &[Event]) {
        let is_old = !self.reads_scope && self.client.front.recent.is_old(self.progress.complete());
        self.backlog = match self.backlog {
            Backlog::Recent if is_old => Backlog::Old { since: Instant::now(), bytes: 0, next: LEAST_BYTES },
            Backlog::Old { since, bytes, next } if is_old => {
                Backlog::Old { since, bytes: bytes + weight_of(self.plan(), page), next }
            }
            Backlog::Old { .. } => Backlog::Recent,
            other => other,
        };
    }

    /// The events come next.
    pub(super) fn look_for_hot_rows(&self, events: &[Event]) {
        let heat = &self.client.shared.heat;
        if events.len() >= FEW_EVENTS
            && !self.reads_scope
            && let [first, last] = [0, events.len() - 1].map(|index| &events[index].candidate)
            && first.position.max(heat.last()) < last.position
            && are_of_hot_rows(events.iter().map(|it| &*it.candidate))
        {
            heat.note(
                &self.client.front.recent,
                [first.position, last.position],
                [events.len(), MESSAGE_BYTES as usize + last.row_bytes()],
            );
        }
    }

    fn lack_of_hot_rows(&self) -> Option<(usize, u64)> {
        let heat = Some(&self.client.shared.heat).filter(|_| !self.reads_scope)?;
        heat.after(&self.client.front.recent, self.progress.complete())
    }

    /// How many ticks it may fall behind hot rows, if it is so many behind when it first meets them.
    fn patience_at(&self, lag: usize) -> usize {
        match (self.patience, self.backlog) {
            (0, Backlog::Admitted) => LATE_TICKS.max(lag + LOST_TICKS),
            (0, _) => LATE_TICKS,
            (patience, _) => patience.into(),
        }
    }

    /// Whether hot rows have left it so far behind that it must ask whether it [gives up](Feed::gives_up).
    pub(super) fn is_outrun(&mut self) -> bool {
        let Some((lag, _)) = self.lack_of_hot_rows() else { return false };
        self.be_patient_for(self.patience_at(lag));
        lag >= self.patience.into()
    }

    /// It is ready once that is so, if the feed stays where it is. There is none for a feed that has no cause to wait long.
    pub(super) fn outrun(&mut self) -> Option<BoxFuture<'static, ()>> {
        let (position, front, shared) = (self.progress.complete(), &self.client.front, &self.client.shared);
        if self.reads_scope || shared.heat.last() == Position::default() && !self.is_behind_tail() {
            return None;
        }
        let (front, shared) = (front.clone(), shared.clone());
        let lag = self.lack_of_hot_rows().map(|it| it.0).or(front.recent.ticks_since(position));
        let patience = self.patience_at(lag.unwrap_or_default());
        self.be_patient_for(patience);
        Some(Box::pin(async move {
            loop {
                sleep(WATCH_INTERVAL).await;
                if shared.heat.after(&front.recent, position).is_some_and(|(lag, _)| lag >= patience) {
                    return;
                }
            }
        }))
    }

    fn be_patient_for(&mut self, ticks: usize) {
        self.patience = ticks.try_into().unwrap_or(u16::MAX);
    }

    /// Whether its backlog is hopeless, and is several times its result. Any failure gives `false`.
    pub(super) async fn gives_up(&mut self) -> bool {
        // Pages of catch-up show heat only once they have been read, and a lens that has given up brings no word of it.
        if self.is_outrun() || !self.reads_scope && self.is_behind_tail() {
            let shared = &self.client.shared;
            let later = shared.tail.lock().known_after(shared.heat.last());
            if let Found::Events(events, ..) = later {
                self.look_for_hot_rows(&events);
            }
        }
        let outrun = self.is_outrun().then(|| self.lack_of_hot_rows()).flatten();
        let bytes = match (outrun, self.backlog) {
            (Some((lag, bytes)), _) => {
                self.be_patient_for(lag + lag / 2);
                bytes
            }
            (_, Backlog::Old { since, bytes, next }) if bytes >= next && since.elapsed() >= TRYING_TIME => {
                self.backlog = Backlog::Old { since, bytes, next: 2 * bytes };
                bytes
            }
            _ => return false,
        };
        let most = bytes / ROWS_FACTOR;
        if bytes >= LEAST_BYTES
            && self.plan().charge != sv_query::Charge::Bytes
            && Box::pin(weigh_rows(&self.client, self.client.head(), most)).await.is_some_and(|it| it < most)
        {
            self.backlog = Backlog::Hopeless;
        }
        self.is_hopeless()
    }

    pub(crate) fn is_hopeless(&self) -> bool {
        matches!(self.backlog, Backlog::Hopeless)
    }
}
