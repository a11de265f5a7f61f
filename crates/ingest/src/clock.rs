//! The leader's care of the log's [`Clock`]. Any commit can make it tick, so only an idle source needs commits for that.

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

impl Leadership {
    /// Commits an empty transaction whenever a tick is due, for as long as some query uses the clock.
    pub async fn keep_time(self: Arc<Self>) {
        let mut used_at = Instant::now();
        loop {
            let (clock, due) = {
                let published = self.published.borrow();
                (published.clock, published.tick_due)
            };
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
                if let Err(error) = self.session.emit(event).await {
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
