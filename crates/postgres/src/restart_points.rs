//! Keeps short the WAL that the next leader's walsender must read again before it can send anything.
//!
//! A walsender can start only at a record that lists the running transactions. Postgres writes one every 15 seconds,
//! and the slot is one or two of them behind. Under load that is hundreds of megabytes, which take seconds. So the
//! leader has more of those records written, if its role may. They change nothing that the stream sends.

use sv_model::Position;

use crate::client::Connection;
use crate::error::{Error, Result};

/// The least WAL between two of the records that the leader asks for.
const SPACING_BYTES: u64 = 16 << 20;
/// The walsender waits for the disk at each record, so it is given none while it has more than this to send.
const MOST_UNSENT_BYTES: u64 = SPACING_BYTES / 4;

/// The function came with Postgres 16, and is for superusers unless it has been granted.
const MAY_WRITE: &str = "SELECT to_json(has_function_privilege(\
    to_regprocedure('pg_catalog.pg_log_standby_snapshot()'), 'EXECUTE') IS TRUE)";
const WRITE: &str = "SELECT pg_catalog.pg_log_standby_snapshot()";

#[derive(Default)]
pub struct RestartPoints {
    /// The end of the WAL when one was last due.
    last: Position,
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
}

pub async fn write(connection: &mut Connection) -> Result<()> {
    if !connection.json::<bool>(MAY_WRITE, &[]).await? {
        return Ok(());
    }
    match connection.execute(WRITE, &[]).await {
        // A provider may refuse it all the same.
        Err(Error::Server { .. }) => Ok(()),
        written => written,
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
