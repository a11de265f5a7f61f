//! Carries out the `maintenance` part, with a [bare reader](super::bare) beside the engine.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sv_testbed::Postgres;

use super::bare::{BareReader, ReadTimes};
use super::log::SLOT;
use crate::model::maintenance::NEW_COLUMN;
use crate::model::profile::SECOND;
use crate::model::task::content;
use crate::run::Load;
use crate::source::Deadline;
use crate::{now, sleep_until};

const READER_ROLE: &str = "bare_reader";
/// The bare reader's walsender takes a core, so it stops this long after the backfill.
const READS_ON_FOR: i64 = 45 * SECOND;

#[derive(Serialize, Deserialize)]
pub struct Maintenance {
    /// When the backfill's statement was sent.
    pub began: i64,
    pub read_times: ReadTimes,
}

/// It takes effect when the server next starts.
pub async fn admit_bare_reader(server: &Postgres) -> Result<()> {
    let path = server.data_dir().join("pg_hba.conf");
    let rules = std::fs::read_to_string(&path)?;
    std::fs::write(path, format!("host all {READER_ROLE} 127.0.0.1/32 trust\n{rules}"))?;
    server.execute(&format!("CREATE ROLE {READER_ROLE} LOGIN REPLICATION")).await
}

/// `start` is that of the measured run, and the writes end at `until`. It returns `None` if the mix lacks this part.
pub async fn maintain(
    url: &str,
    port: u16,
    load: Arc<Load>,
    start: i64,
    until: &Deadline,
) -> Result<Option<Maintenance>> {
    if !load.profile.mix.maintenance {
        return Ok(None);
    }
    let (client, [column_due, backfill_due]) =
        (sv_testbed::connect(url).await?, load.profile.maintenance_times().map(|after| start + after));
    sleep_until(column_due).await;
    client.batch_execute(&format!("ALTER TABLE tasks ADD {NEW_COLUMN} int4")).await?;
    let reader = tokio::task::spawn_blocking(move || BareReader::start(port, READER_ROLE, SLOT)).await??;

    sleep_until(backfill_due).await;
    let (began, ids) = (now(), &load.world.backfilled);
    let backfill = format!(
        "UPDATE tasks SET {NEW_COLUMN} = id % 40, updated_at = $1, title = $2, status = $3, priority = $4 \
         WHERE id >= {} AND id < {}",
        ids.start, ids.end
    );
    let (updated_at, (title, status, priority)) =
        (UNIX_EPOCH + Duration::from_micros(began as u64), content(began));
    client.execute(&backfill, &[&updated_at, &title, &status, &priority]).await?;
    sleep_until(until.at().min(now() + READS_ON_FOR)).await;
    Ok(Some(Maintenance { began, read_times: reader.finish()? }))
}
