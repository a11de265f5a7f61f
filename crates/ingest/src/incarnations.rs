//! Whether a new leader goes on in the same incarnation.
//!
//! It may do so only if it heard its predecessor's broadcasts, and the source has not stopped since. Otherwise the
//! source may have been restored from a backup, and a client may hold a position that now names another state. The
//! leader then ends the incarnation at the broadcast limit that the source itself has recorded. If there was no
//! restore, no client is past that limit, and so none has to refetch.

use metrics::counter;
use sv_model::Checkpoint;
use sv_ports::{IncarnationStart, IngestError, RestartRecord, SavedLog, SourceSession};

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
        starts.push(IncarnationStart { after, incarnation: session.begin_incarnation(*epoch, after).await? });
        counter!("sharedview_ingest_incarnations_total").increment(1);
    }
    let passed = starts.iter().position(|start| start.incarnation == catalog.lineage.current());
    let ahead = starts.into_iter().skip(passed.map_or(0, |index| index + 1));
    // A restore may go back to between the anchor and the saved position. Neither history has a transaction there.
    Ok(ahead.map(|start| IncarnationStart { after: start.after.max(*position), ..start }).collect())
}
