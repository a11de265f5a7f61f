//! The leader's care of the log's [`Clock`]. Any commit can make it tick, so only an idle source needs commits for that.
//!
//! A replicated transaction is the exception. All that dates it is the source's own commits around it, and those are missing
//! if nobody kept time. The clock then stops before it, and its clients refetch. So that every leader stops it at the same
//! place, the one that finds the lapse begins an incarnation there, which the source remembers.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use sv_model::Clock;
use sv_ports::{CatalogEvent, Fill, FillPart, FillRequest, IngestError, Outage};
use tokio::time::{Instant, sleep_until, timeout};

use crate::leadership::Leadership;

const STEP: Duration = Duration::from_micros(Clock::STEP_MICROS as u64);
/// If the source's time is put back by more than this, the clock starts again, and its clients refetch. Otherwise it waits.
const MOST_AHEAD_MICROS: i64 = 60_000_000;
/// A query joins the clock's table and then arranges it. If that has not happened for so long, nobody uses it.
const UNUSED_AFTER: Duration = Duration::from_secs(60);
/// Time has been kept if the source's own commits are no further apart than this.
const LONGEST_LAPSE: Duration = STEP.saturating_mul(2);

pub fn is_lapse(from: i64, to: i64) -> bool {
    to.saturating_sub(from) > LONGEST_LAPSE.as_micros() as i64
}

/// The last of the source's own commits that the leader has read.
#[derive(Clone, Copy)]
pub struct LocalCommit {
    pub time: i64,
    pub read_at: Instant,
}

impl Leadership {
    /// Whether a replicated transaction surely committed soon after `last`. The source sent it at `sent_at`.
    pub fn is_soon_after(&self, last: LocalCommit, sent_at: i64) -> bool {
        let is_next = |tick: &Range<i64>| last.time < tick.start && !is_lapse(last.time, tick.end);
        !is_lapse(last.time, sent_at) && last.read_at.elapsed() <= LONGEST_LAPSE
            || self.ticks.lock().iter().any(is_next)
    }

    /// Commits the event, and notes between which times of the source's it did.
    async fn tick(&self, event: Option<CatalogEvent>, reading: i64) -> Result<(), IngestError> {
        let began = Instant::now();
        self.session.emit(event).await?;
        if let Some(end) = self.session.clock().await? {
            let mut ticks = self.ticks.lock();
            ticks.retain(|tick| tick.end >= reading);
            ticks.push(end - began.elapsed().as_micros() as i64..end);
        }
        Ok(())
    }

    /// Whether the log has yet to reach this leader's last tick.
    fn is_behind(&self, Clock(reading): Clock) -> bool {
        self.ticks.lock().last().zip(reading).is_some_and(|(tick, it)| tick.end >= it + Clock::STEP_MICROS)
    }

    /// Commits an empty transaction whenever a tick is due, for as long as some query uses the clock.
    pub async fn keep_time(self: Arc<Self>) {
        let (mut used_at, mut ticked_at) = (Instant::now(), Instant::now());
        loop {
            let (clock, due) = {
                let published = self.published.borrow();
                (published.clock, published.tick_due)
            };
            // A tick that is read late says nothing of when the next is due.
            let due = due.map(|due| if self.is_behind(clock) { due.min(ticked_at + STEP) } else { due });
            let is_arranged = self.catalog().arrangements.values().any(|(it, _)| it.table == Clock::TABLE);
            if is_arranged || clock.is_stopped() {
                used_at = Instant::now();
            }
            let is_unused = used_at.elapsed() > UNUSED_AFTER;
            if let Some(due) = due.filter(|due| *due > Instant::now() && !is_unused) {
                sleep_until(due).await;
                continue;
            } else if let Clock(Some(reading)) = clock {
                let is_ahead = |time: Option<i64>| time.is_some_and(|it| reading > it + MOST_AHEAD_MICROS);
                let event = if is_unused {
                    Some(CatalogEvent::Left(Clock::TABLE))
                } else {
                    (due.is_none_or(|due| due.elapsed() > STEP)
                        && self.session.clock().await.is_ok_and(is_ahead))
                    .then_some(CatalogEvent::Truncated(Clock::TABLE))
                };
                ticked_at = Instant::now();
                if let Err(error) = self.tick(event, reading).await {
                    tracing::warn!(%error, "cannot commit a tick, so now() stands still until something else commits");
                }
            }
            // The tick says when the next is due. A whole step from now would be later in its second each time.
            let mut published = self.published.clone();
            if let Ok(Err(_)) = timeout(STEP, published.wait_for(|it| it.clock != clock)).await {
                return;
            }
        }
    }

    /// Reads the clock's row at the frontier.
    pub fn fill_clock(
        &self,
        FillRequest { arrangement, keys, .. }: &FillRequest,
    ) -> Result<Fill, IngestError> {
        let published = self.published.borrow();
        let at = published.frontier;
        published.catalog.start_of(arrangement).filter(|start| *start <= at).ok_or(Outage::Stale)?;
        let row = published.clock.row().filter(|row| keys.iter().any(|key| arrangement.by.has_key(row, key)));
        let parts =
            [FillPart::Rows(Vec::from_iter(row)), FillPart::End { visible_through: at, watermark: at }];
        Ok(stream::iter(parts.map(Ok)).boxed())
    }
}
