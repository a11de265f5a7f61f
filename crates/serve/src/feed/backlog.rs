//! Whether a channel's shape that was live has fallen so far behind that it had better start again.
//!
//! Transactions are never merged. So a row that changes thousands of times a second can give its readers more versions than
//! they or their node can ever get through, and the work of trying makes other tenants late.
//!
//! A shape gives up in two cases. It is later than we promise, and is losing ground to [hot rows](crate::heat). Or it is still
//! behind by the grace period after trying for some seconds, whatever its changes are.

use std::time::Duration;

use sv_engine::{Event, Progress, TICK, are_of_hot_rows};
use tokio::time::Instant;

use super::Feed;
use crate::heat::LATE_TICKS;
use crate::tail::Found;
use crate::weighing::{ROWS_FACTOR, weigh_rows, weight_of};

/// A client that has merely been asleep catches up within this time, and so is sent all that it missed.
const TRYING_TIME: Duration = Duration::from_secs(5);
/// With fewer changes than this in that time, something else is holding it up, and would hold up a refetch too.
const LEAST_BYTES: u64 = 256 << 10;
/// A shape that has yet to be current is losing ground once its lag has grown by so many ticks.
const LOST_TICKS: usize = 10;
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

    /// The events come next, and are its scope's if the query is narrowed.
    pub(super) fn look_for_hot_rows(&self, events: &[Event]) {
        let heat = &self.client.shared.heat;
        if events.len() >= FEW_EVENTS
            && let [first, last] = [0, events.len() - 1].map(|index| &events[index].candidate)
            && first.position.max(heat.last()) < last.position
            && are_of_hot_rows(events.iter().map(|it| &*it.candidate))
        {
            heat.note(
                &self.client.front.recent,
                [first.position, last.position],
                [events.len(), last.row_bytes()],
            );
        }
    }

    fn lack_of_hot_rows(&self) -> Option<(usize, u64)> {
        self.client.shared.heat.after(&self.client.front.recent, self.progress.complete())
    }

    /// If it lacks versions of hot rows, how long it may stay where it is before it must ask whether it [gives up](Feed::gives_up).
    pub(super) fn time_left(&mut self) -> Option<Duration> {
        let (lag, _) = self.lack_of_hot_rows()?;
        if self.patience == 0 {
            let trying = if matches!(self.backlog, Backlog::Admitted) { lag + LOST_TICKS } else { 0 };
            self.be_patient_for(LATE_TICKS.max(trying));
        }
        Some(TICK * usize::from(self.patience).saturating_sub(lag) as u32)
    }

    fn be_patient_for(&mut self, ticks: usize) {
        self.patience = ticks.try_into().unwrap_or(u16::MAX);
    }

    /// Whether its backlog is hopeless, and is several times its result. Any failure gives `false`.
    pub(super) async fn gives_up(&mut self) -> bool {
        let outrun = self.time_left().filter(Duration::is_zero).and_then(|_| {
            let shared = &self.client.shared;
            let later = shared.tail.lock().after(&Progress::Through(shared.heat.last()));
            if let Found::Events(events, ..) = later {
                self.look_for_hot_rows(&events);
            }
            self.lack_of_hot_rows()
        });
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
