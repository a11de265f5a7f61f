//! Keeps short the WAL that the next leader's walsender must read again before it can send anything.
//!
//! A walsender can start only at a record that lists the running transactions. Postgres writes one every 15 seconds,
//! and the slot is one or two of them behind. Under load that is hundreds of megabytes, which take seconds. So the
//! leader has more of those records written. They change nothing that the stream sends.

use sv_model::Position;
use tokio::task::JoinHandle;

use crate::client::{Connection, answered};
use crate::error::{Error, Result};
use crate::session::AcquiredSlot;

/// The least WAL between two of the records that the leader asks for.
const SPACING_BYTES: u64 = 16 << 20;
/// The walsender waits for the disk at each record, so it is given none while it has more than this to send.
const MOST_UNSENT_BYTES: u64 = SPACING_BYTES / 4;

/// The function came with Postgres 16, and is for superusers unless it has been granted.
const MAY_WRITE: &str = "SELECT to_json(has_function_privilege(\
    to_regprocedure('pg_catalog.pg_log_standby_snapshot()'), 'EXECUTE') IS TRUE)";
const WRITE: &str = "SELECT pg_catalog.pg_log_standby_snapshot()";
/// Postgres also writes one when it begins to make a logical slot, before it loads the plugin or waits for any
/// transaction. So this names a plugin that does not exist, and catches the error to keep it out of the server's log. The
/// half-made slot may last as long as the session, so the timeout ends that of an ingester that has been paused. Two slots
/// stay free, for [skipping](crate::skipping) and for others. The name is fixed, so that all the engines of a server, and
/// attempts that hang, hold one slot between them.
const BEGIN_SLOT: &str = "SET idle_session_timeout = '5s'; DO $$ BEGIN \
    PERFORM pg_create_logical_replication_slot('sharedview_restart_point', 'sharedview_has_no_plugin', true) \
    WHERE current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots) > 2; \
    EXCEPTION WHEN OTHERS THEN NULL; END $$";

#[derive(Default)]
pub struct RestartPoints {
    /// The end of the WAL when one was last due.
    last: Position,
    /// The last attempt with [`BEGIN_SLOT`]. It needs a new connection, which the monitor must not wait for.
    attempt: Option<JoinHandle<()>>,
}

impl RestartPoints {
    /// Whether to write one now that the WAL ends at `head`. If so, the next is due only after further WAL.
    pub fn take_due(&mut self, head: Position, retained_bytes: u64, unsent_bytes: u64) -> bool {
        let is_due = retained_bytes.min(head.0.saturating_sub(self.last.0)) > SPACING_BYTES
            && unsent_bytes <= MOST_UNSENT_BYTES;
        if is_due {
            self.last = head;
        }
        is_due
    }

    pub async fn write(&mut self, connection: &mut Connection, acquired: &AcquiredSlot) -> Result<()> {
        if connection.json::<bool>(MAY_WRITE, &[]).await? {
            match connection.execute(WRITE, &[]).await {
                // A provider may refuse it all the same.
                Err(Error::Server { .. }) => {}
                written => return written,
            }
        }
        if self.attempt.as_ref().is_none_or(JoinHandle::is_finished) {
            let primary = acquired.primary.clone();
            self.attempt = Some(tokio::spawn(async move {
                if let Err(error) =
                    answered(async { primary.connect().await?.script(BEGIN_SLOT).await }).await
                {
                    tracing::debug!(%error, "cannot have a restart point written");
                }
            }));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_is_due_only_after_much_wal_that_the_slot_retains_and_the_walsender_has_sent() {
        let (mut points, much) = (RestartPoints::default(), SPACING_BYTES + 1);
        assert!(!points.take_due(Position(5 * much), SPACING_BYTES, 0));
        assert!(!points.take_due(Position(5 * much), much, much));
        assert!(points.take_due(Position(5 * much), much, 0));
        assert!(!points.take_due(Position(6 * much - 1), 2 * much, 0));
        assert!(points.take_due(Position(6 * much), 2 * much, 0));
    }
}
