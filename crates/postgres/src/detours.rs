//! Options that the stream has only until the slot is past the reason for them. The session then ends, and the next has
//! the usual ones.

use std::sync::Arc;
use std::time::Duration;

use sv_model::{Position, Priority};
use tokio::time::{Instant, sleep, sleep_until};

use crate::error::{Error, Result};
use crate::session::SessionState;

const INTERVAL: Duration = Duration::from_millis(500);

/// The slot moves only behind a transaction, so this commits one.
const HAS_PASSED: &str = "SELECT to_json(EXISTS (SELECT FROM pg_replication_slots \
    WHERE slot_name = $1 AND confirmed_flush_lsn - '0/0' > $2)) FROM @name@.write_watermark()";

/// What is asked of `pgoutput`.
#[derive(Clone, Copy, Default)]
pub struct Options {
    /// Whether large transactions are sent while they are open.
    pub streaming: bool,
    /// Whether the stream comes from a copy of the slot, so that it can [skip](crate::skipping) a transaction.
    pub skipping: bool,
}

/// Ends a session without streaming once the transactions that are now open are behind the slot, since the stream failed
/// on one of them. It goes on for at least `linger` first.
pub fn outlast_open_transactions(session: Arc<SessionState>, linger: Duration) {
    let earliest = Instant::now() + linger;
    spawn(session, move |session| async move {
        sleep_until(earliest).await;
        let ours: String =
            session.call(Priority::Move, "SELECT to_json(pg_current_xact_id()::text)", &[]).await?;
        let end = "SELECT CASE WHEN pg_snapshot_xmin(pg_current_snapshot()) > $1::xid8 \
            THEN pg_current_wal_insert_lsn() - '0/0' END";
        loop {
            match session.call(Priority::Move, end, &[&ours]).await? {
                Some(end) => return pass(&session, end).await,
                None => sleep(INTERVAL).await,
            }
        }
    });
}

/// Ends the session once `wait` has succeeded. It is tried again after any failure.
fn spawn<F: Future<Output = Result<()>> + Send>(
    session: Arc<SessionState>,
    wait: impl Fn(Arc<SessionState>) -> F + Send + Sync + 'static,
) {
    let waited = session.clone();
    let attempts = async move {
        while wait(waited.clone()).await.is_err() {
            sleep(INTERVAL).await;
        }
        Ok(())
    };
    tokio::spawn(async move {
        _ = session.during(attempts).await;
        session.end(Error::DetourOver);
    });
}

async fn pass(session: &SessionState, end: Position) -> Result<()> {
    while !session
        .call::<bool>(Priority::Move, HAS_PASSED, &[&session.acquired.slot, &end.to_string()])
        .await?
    {
        sleep(INTERVAL).await;
    }
    Ok(())
}
