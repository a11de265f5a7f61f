//! Whether a new leader goes on in the same incarnation.
//!
//! It may only if it heard its predecessor, and the source has not stopped since. Otherwise the source may have been
//! put back, and a client may hold a position that now names another state. So the incarnation ends as far on as the
//! source itself says that it was broadcast. If nothing was put back, no client is past that.

use metrics::counter;
use sv_model::Checkpoint;
use sv_ports::{IncarnationStart, IngestError, RestartRecord, Saved, SourceSession};

/// The incarnations that the saved log has yet to come to, in order.
pub async fn ahead(session: &dyn SourceSession, saved: &Saved) -> Result<Vec<IncarnationStart>, IngestError> {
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
