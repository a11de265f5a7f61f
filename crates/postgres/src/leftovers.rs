//! Removing the roles and temporary functions that were made to read a table, once they are of no use. See
//! `sql/leftovers.sql`.

use std::time::Duration;

use tokio::time::Instant;

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::SessionState;

const INTERVAL: Duration = Duration::from_secs(3);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

/// The part of the monitor that does so.
#[derive(Default)]
pub struct Sweeper {
    /// It is `None` while nothing can be left over.
    due: Option<Instant>,
}

impl Sweeper {
    pub async fn sweep_if_due(
        &mut self,
        connection: &mut Connection,
        session: &SessionState,
        may_have_changed: bool,
    ) -> Result<()> {
        if may_have_changed {
            self.due.get_or_insert_with(|| Instant::now() + INTERVAL);
        }
        if self.due.is_none_or(|due| Instant::now() < due) {
            return Ok(());
        }
        let pause = match sweep(connection, session).await {
            Ok(is_clean) => (!is_clean).then_some(INTERVAL),
            Err(error) if error.is_contention() => Some(INTERVAL),
            Err(error @ Error::Server { .. }) => {
                tracing::warn!(%error, "cannot remove the reader of a dropped table");
                Some(PAUSE_AFTER_FAILURE)
            }
            Err(error) => return Err(error),
        };
        self.due = pause.map(|pause| Instant::now() + pause);
        Ok(())
    }
}

/// Returns whether nothing is left.
async fn sweep(connection: &mut Connection, session: &SessionState) -> Result<bool> {
    let target = &session.target;
    let stale: Vec<u32> =
        answered(connection.json(&target.sql("SELECT to_json(@name@.stale_copies())"), &[])).await?;
    // Unlike DROP FUNCTION, this takes no rights on a former owner's copy.
    let discard = target.sql("SELECT @name@.skip_check(); DISCARD TEMP");
    let has_stale =
        |pooled: &Connection| stale.iter().any(|table| pooled.temporary_functions.contains_key(table));
    for mut pooled in Vec::from_iter(std::iter::from_fn(|| session.pool.lease_idle(has_stale))) {
        let discard = discard.clone();
        // The connection may have gone silent, and the monitor must not wait for it. After a failure the next sweep tries again.
        tokio::spawn(async move {
            if answered(pooled.script(&discard)).await.is_ok() {
                pooled.temporary_functions.clear();
            }
        });
    }
    let drop_readers = target.sql("SELECT to_json(@name@.drop_unused_readers(make_interval(secs => $1)))");
    let seconds = target.reader_retention.as_secs().min(u32::MAX.into()).to_string();
    Ok(answered(connection.json::<bool>(&drop_readers, &[&seconds])).await? && stale.is_empty())
}
