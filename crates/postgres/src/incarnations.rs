//! What `sql/incarnations.sql` remembers for the next leader: the incarnations that have begun, and how far the last was broadcast.

use std::sync::atomic::Ordering;

use serde::Deserialize;
use sv_model::{Epoch, Incarnation, Position, Priority};
use sv_ports::{IncarnationStart, RestartRecord, SavedLog};

use crate::catalog_check;
use crate::error::{Error, Result};
use crate::session::{AcquiredSlot, SessionState};
use crate::{promotion, restarts};

const RECORD_LIMIT: &str = "SELECT json_build_array(setval('@name@.vouched', @name@.head()), \
    setval('@name@.vouched_run', @name@.server_start_time())) FROM pg_replication_slots WHERE slot_name = $1 AND active_pid = $2";

#[derive(Deserialize)]
struct Notes {
    starts: Vec<IncarnationStart>,
    /// Every restart of Postgres up to this position has already begun an incarnation.
    noted: Position,
    broadcast_limit: Option<Position>,
    is_same_run: bool,
}

pub async fn restart_record(session: &SessionState, saved: &SavedLog) -> Result<RestartRecord> {
    let epoch = saved.checkpoint.epoch.to_string();
    let Notes { starts, noted, mut broadcast_limit, is_same_run } =
        session.call(Priority::Move, "SELECT @name@.restart_record($1)", &[&epoch]).await?;
    if broadcast_limit.is_none() {
        // Providers refuse physical replication in many ways, so any failure counts as a refusal. If the server has
        // gone, the whole session ends anyway.
        let walk = restarts::first(
            &session.acquired.primary,
            noted.max(saved.proven_through()),
            &session.target.searched,
        );
        broadcast_limit = session.during(walk).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot see where Postgres crashed: clients ahead of the log will refetch");
            None
        });
    }
    Ok(RestartRecord { starts, broadcast_limit, is_same_run })
}

pub async fn begin(session: &SessionState, epoch: Epoch, after: Position) -> Result<Incarnation> {
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    let parameters = [slot, walsender, &*epoch.to_string(), &*after.to_string()];
    let sql = "SELECT @name@.begin_incarnation($1, $2, $3, $4)";
    let begun: Option<Incarnation> = session.call(Priority::Move, sql, &parameters).await?;
    let begun = begun.ok_or_else(|| session.lost_slot(Error::SlotTaken))?;
    session.target.searched.forget();
    Ok(begun)
}

/// Raises the broadcast limit to cover what the gate has passed. The gate keeps it up to date from now on.
pub async fn record_broadcast_limit(session: &SessionState) -> Result<()> {
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    session.records_limit.store(true, Ordering::SeqCst);
    let set: Option<[u64; 2]> = session.call(Priority::Move, RECORD_LIMIT, &[slot, walsender]).await?;
    let [limit, _] = set.ok_or_else(|| session.lost_slot(Error::SlotTaken))?;
    // The new incarnation's row may come later in the WAL than its first transaction. A standby that was promoted
    // with only the transaction would not know the incarnation, and its clients would refetch.
    promotion::wait_for_standbys(session, Position(limit)).await
}

/// Raises the broadcast limit to cover all that has been streamed, if the leader may broadcast it.
pub async fn raise_broadcast_limit(session: &SessionState) -> Result<()> {
    if !session.records_limit.load(Ordering::SeqCst) {
        return Ok(());
    }
    let AcquiredSlot { slot, walsender, .. } = &session.acquired;
    let sql = "SELECT @name@.raise_broadcast_limit($1, $2)";
    catalog_check::call::<Position>(session, sql, &[slot, walsender]).await.map(drop)
}
