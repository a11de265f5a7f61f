//! Whether a new leader goes on in the same incarnation.
//!
//! It may do so only if it heard its predecessor's broadcasts, and the source has not stopped since. Otherwise the
//! source may have been restored from a backup, and a client may hold a position that now names another state. The
//! leader then ends the incarnation at the broadcast limit that the source itself has recorded. If there was no
//! restore, no client is past that limit, and so none has to refetch.
//!
//! A source that is restored with its memory has not stopped, and an ingester may go on beside it unawares. The only
//! trace is then in the log itself: the commits of the time that was undone are missing. See [`Timekeeper`].

use std::time::Duration;

use metrics::counter;
use sv_model::{Checkpoint, Epoch, Position};
use sv_ports::{Anchor, IncarnationStart, IngestError, RestartRecord, SavedLog, SourceSession};

/// This many of an idle leader's anchors must be missing before the log counts as having a gap.
pub const MISSING_ANCHORS: u32 = 6;

/// Finds the gaps in the commits' times, which a leader's anchors would have filled. Each ends the incarnation. If it
/// was only that no leader was at work, no client is past the end, so a wrong clock costs no more than a new handle.
pub struct Timekeeper {
    /// The newest transaction, with the latest time of any. Those that a subscriber applies have their origin's.
    latest: Anchor,
    /// How far earlier leaders had broadcast.
    broadcast: Position,
    /// How far the source had come before the last gap's incarnation was named. No other history with that name can
    /// differ up to here, so the many gaps of one long outage need only one incarnation.
    pub settled: Position,
    longest_gap: Duration,
}

impl Timekeeper {
    pub fn new(saved: &SavedLog, anchor_interval: Duration) -> Timekeeper {
        Timekeeper {
            latest: saved.anchor,
            broadcast: saved.broadcast,
            settled: Position::default(),
            longest_gap: MISSING_ANCHORS * anchor_interval,
        }
    }

    /// Notes the next transaction. If a gap precedes it, returns the last position that was broadcast before that.
    pub fn gap_before(&mut self, next: Anchor, frontier: Position) -> Option<Position> {
        if next.position <= self.latest.position {
            return None;
        }
        let passed = next.committed_at.saturating_sub(self.latest.committed_at);
        self.latest = Anchor { committed_at: next.committed_at.max(self.latest.committed_at), ..next };
        let is_gap = passed > self.longest_gap.as_micros() as i64 && next.position > self.settled;
        is_gap.then(|| frontier.max(self.broadcast))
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

/// Returns the incarnations that begin after the end of the saved log, in order. It begins a new one if it must.
pub async fn ahead(
    session: &dyn SourceSession,
    saved: &SavedLog,
) -> Result<Vec<IncarnationStart>, IngestError> {
    let Checkpoint { epoch, position, catalog } = &saved.checkpoint;
    let RestartRecord { mut starts, broadcast_limit, is_same_run } = session.restart_record(saved).await?;
    if !(saved.was_heard && is_same_run) {
        let end = broadcast_limit.unwrap_or(saved.broadcast.max(saved.anchor.position));
        let after = starts.last().map_or(end, |last| end.max(last.after));
        starts.push(begin(session, *epoch, after).await?);
    }
    let passed = starts.iter().position(|start| start.incarnation == catalog.lineage.current());
    let ahead = starts.into_iter().skip(passed.map_or(0, |index| index + 1));
    // A restore may go back to between the anchor and the saved position. Neither history has a transaction there.
    Ok(ahead.map(|start| IncarnationStart { after: start.after.max(*position), ..start }).collect())
}
