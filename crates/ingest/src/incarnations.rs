//! Whether a new leader goes on in the same incarnation.
//!
//! It may do so only if it heard its predecessor's broadcasts, and the source has not stopped since. Otherwise the
//! source may have been restored from a backup, and a client may hold a position that now names another state. The
//! leader then ends the incarnation at the broadcast limit that the source itself has recorded. If there was no
//! restore, no client is past that limit, and so none has to refetch.
//!
//! A source that is restored with its memory has not stopped, and an ingester may go on beside it unawares. The only
//! trace is then in the time: the commits of the time that was undone are missing. See [`Timekeeper`].

use std::ops::Range;
use std::time::Duration;

use metrics::counter;
use sv_model::{Checkpoint, Epoch, Position, planted};
use sv_ports::{Anchor, IncarnationStart, IngestError, RestartRecord, SavedLog, SourceSession};
use tokio::time::Instant;

use crate::replicated::Origin;

/// This many of an idle leader's anchors must be missing before the log counts as having a gap.
pub const MISSING_ANCHORS: u32 = 6;

/// The source's clock has jumped if it gains this much at once on the leader's count of the time that it has run.
const LONGEST_STEP_MICROS: i64 = 2_000_000;

/// Finds the time that a restore has undone: a gap in the commits' times, which a leader's anchors would have filled, or
/// a jump of the source's clock under a leader that was restored with it. Each ends the incarnation. If nothing was
/// undone, no client is past the end, so a wrong clock costs no more than a new handle.
pub struct Timekeeper {
    /// The newest transaction, with the latest time of any.
    latest: Anchor,
    /// How far earlier leaders had broadcast.
    broadcast: Position,
    /// How far the source had come before the last gap's incarnation was named. No other history with that name can
    /// differ up to here, so the many gaps of one long outage need only one incarnation.
    settled: Position,
    longest_gap: Duration,
    /// The latest stretch of the source's time in which its clock has been heard with no gap.
    heard: Range<i64>,
    last_reading: Option<i64>,
    /// An instant, and the latest time that the source's clock can then have shown if it has not jumped since. A reading
    /// that is delayed only seems earlier, so no pause or backlog looks like a jump.
    compared: Option<(Instant, i64)>,
    /// Whether it has jumped since the last incarnation was named.
    has_jumped: bool,
}

impl Timekeeper {
    pub fn new(saved: &SavedLog, anchor_interval: Duration) -> Timekeeper {
        Timekeeper {
            latest: saved.anchor,
            broadcast: saved.broadcast,
            settled: Position::default(),
            longest_gap: MISSING_ANCHORS * anchor_interval,
            heard: saved.anchor.committed_at..saved.anchor.committed_at,
            last_reading: None,
            compared: None,
            has_jumped: false,
        }
    }

    pub async fn compare_clocks(&mut self, session: &dyn SourceSession) -> Result<(), IngestError> {
        let asked_at = Instant::now();
        self.compared = session.clock().await?.map(|time| (asked_at, time));
        Ok(())
    }

    /// Notes a reading of the source's clock. Returns whether progress must wait for a transaction from now on.
    pub fn note_clock(&mut self, time: i64) -> bool {
        let was_in_doubt = self.is_in_doubt();
        self.last_reading = Some(time);
        if self.is_gap(self.heard.end, time) {
            self.heard.start = time;
        }
        self.heard.end = self.heard.end.max(time);
        if let Some((instant, then)) = &mut self.compared {
            let implied = time.saturating_sub(instant.elapsed().as_micros() as i64);
            self.has_jumped |= implied.saturating_sub(*then) > LONGEST_STEP_MICROS;
            *then = implied.max(*then);
        }
        self.is_in_doubt() && !was_in_doubt
    }

    /// Progress that may come after a restore must not join the incarnation that the next transaction will end.
    pub fn limit_progress(&self, position: Position) -> Position {
        if self.is_in_doubt() { position.min(self.broadcast) } else { position }
    }

    fn is_in_doubt(&self) -> bool {
        self.has_jumped || self.is_gap(self.latest.committed_at, self.heard.start)
    }

    fn is_gap(&self, from: i64, to: i64) -> bool {
        to.saturating_sub(from) > self.longest_gap.as_micros() as i64
    }

    /// Notes the next transaction. If a gap precedes it, returns the last position that was broadcast before that.
    pub fn gap_before(&mut self, mut next: Anchor, origin: Origin, frontier: Position) -> Option<Position> {
        // A publisher's time says nothing of the source's clock, even if the saved log ended with it.
        if let Origin::Replicated(last_local) = origin {
            next.committed_at = self.last_reading.or(last_local).unwrap_or(self.latest.committed_at);
            if next.position == self.latest.position {
                self.latest.committed_at = last_local.unwrap_or(self.latest.committed_at);
                self.heard = next.committed_at..next.committed_at;
            }
        }
        if next.position <= self.latest.position {
            return None;
        }
        let is_late = self.has_jumped || self.is_gap(self.latest.committed_at, next.committed_at);
        self.latest = Anchor { committed_at: next.committed_at.max(self.latest.committed_at), ..next };
        let is_gap = is_late && next.position > self.settled;
        is_gap.then(|| frontier.max(self.broadcast))
    }

    /// Notes that an incarnation is about to be named, while the source's log ends at `head`.
    pub fn settle(&mut self, head: Position) {
        (self.settled, self.has_jumped) = (head, false);
    }
}

pub async fn begin(
    session: &dyn SourceSession,
    epoch: Epoch,
    after: Position,
) -> Result<IncarnationStart, IngestError> {
    let incarnation = session.begin_incarnation(epoch, after).await?;
    counter!("sharedview_ingest_incarnations_total").increment(1);
    Ok(IncarnationStart { after, incarnation })
}

/// Whether [`ahead`] would find none, and begin none.
pub async fn goes_on(session: &dyn SourceSession, saved: &SavedLog) -> Result<bool, IngestError> {
    let RestartRecord { starts, is_same_run, .. } = session.restart_record(saved).await?;
    let current = saved.checkpoint.catalog.lineage.current();
    Ok(saved.was_heard && is_same_run && starts.last().is_none_or(|start| start.incarnation == current))
}

/// The incarnations that begin beyond the end of the saved log, in order. It begins a new one if it must.
pub async fn ahead(
    session: &dyn SourceSession,
    saved: &SavedLog,
) -> Result<Vec<IncarnationStart>, IngestError> {
    let Checkpoint { epoch, position, catalog } = &saved.checkpoint;
    let RestartRecord { mut starts, broadcast_limit, is_same_run } = session.restart_record(saved).await?;
    if !((saved.was_heard || planted!("memory-restore-unnoticed")) && is_same_run) {
        let end = broadcast_limit.unwrap_or(saved.broadcast.max(saved.anchor.position));
        let after = starts.last().map_or(end, |last| end.max(last.after));
        starts.push(begin(session, *epoch, after).await?);
    }
    let passed = starts.iter().position(|start| start.incarnation == catalog.lineage.current());
    let ahead = starts.into_iter().skip(passed.map_or(0, |index| index + 1));
    // A restore may go back to between the anchor and the saved position. Neither history has a transaction there.
    Ok(ahead.map(|start| IncarnationStart { after: start.after.max(*position), ..start }).collect())
}
