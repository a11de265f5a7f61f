//! Asks a second replica before a reader gives up on batches that have not been trimmed.
//!
//! A replica that kept records which the others lost has those in place of some true ones, and [can lead](crate::vetting).
//! Only the leader can be asked by name, so the reader has another elected.

use sv_model::{Epoch, Mark};
use sv_ports::LogError;

use crate::Freshness;
use crate::batch_log::LogContext;
use crate::replay::{self, Replay};
use crate::vetting::vet;

/// The same replica may be elected again, as when several readers ask at once.
const MOST_ELECTIONS: u32 = 8;

/// The replica that first lacked the batch after a place.
pub struct Hole {
    place: (Epoch, Mark),
    replica: String,
    elections: u32,
}

/// What the stream's leader has after the place. It says `NotYet` while another replica is being elected.
pub async fn search(shared: &LogContext, place: (Epoch, Mark)) -> Result<Replay, LogError> {
    let records = &*shared.records;
    let ask = || async { vet(shared, replay::after(records, place, Freshness::Latest).await?).await };
    let found = ask().await?;
    if !matches!(found, Replay::Lost) || !replay::spans(records, place).await? {
        return Ok(found);
    }
    let Some(replica) = records.replaceable_leader().await? else { return Ok(found) };
    // The first answer may have been an earlier leader's.
    let found = ask().await?;
    if !matches!(found, Replay::Lost) {
        return Ok(found);
    }
    if records.replaceable_leader().await?.as_ref() != Some(&replica) {
        return Ok(Replay::NotYet);
    }
    {
        let mut hole = shared.hole.lock();
        hole.take_if(|hole| hole.place != place);
        let hole = hole.get_or_insert_with(|| Hole { place, replica: replica.clone(), elections: 0 });
        if hole.replica != replica || hole.elections == MOST_ELECTIONS {
            return Ok(found);
        }
        hole.elections += 1;
    }
    tracing::warn!(replica, "the saved log's leader lacks batches that were not trimmed: electing another");
    records.replace_leader().await.map(|()| Replay::NotYet)
}
