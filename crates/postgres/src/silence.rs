//! Tells a read that Postgres is still working on from one whose connection has been lost.
//!
//! Both are silent, and no deadline suits both: a scan with no index can take many minutes, while a live client is
//! waiting for the read that a firewall has dropped. So another connection asks what the read's backend is doing.
//!
//! Postgres cannot tell a backend that hangs from one that is slow. So a read that stays silent is given up in the end,
//! and the next is allowed twice as long. A slow read then still ends, after at most three times its own length.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use sv_model::TableId;
use sv_ports::{FillPart, IngestError, Priority};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::client::Connection;
use crate::error::Error;
use crate::session::SessionState;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The connection is lost if its backend is found waiting for the engine this many times, with nothing heard in between.
const IDLE_CHECKS: usize = 4;
/// How long a silence may last if the question cannot be asked, as when every connection is busy.
const UNEXPLAINED_SILENCE: Duration = Duration::from_secs(300);
/// A backend that has begun the statement and waits for the rest may be on a link as slow as this, in bytes a second.
const SLOWEST_LINK: usize = 4 << 10;
/// Whether the backend is working, and whether it is waiting for the rest of a statement.
const ACTIVITY: &str = "SELECT json_build_array(
        count(*) FILTER (WHERE wait_event_type IS DISTINCT FROM 'Client') > 0,
        count(*) FILTER (WHERE state = 'active' AND wait_event = 'ClientRead') > 0)
    FROM pg_stat_activity WHERE pid = $1::int";
/// A read with no index is allowed this many times as long as one with.
const SCAN_FACTOR: u32 = 5;

/// A table, and whether its read has an index.
pub type ReadKind = (TableId, bool);

/// How long a read may be silent while Postgres says that it is working.
pub struct Patience {
    first: Duration,
    raised: Mutex<HashMap<ReadKind, Duration>>,
}

impl Patience {
    pub fn new(first: Duration) -> Patience {
        Patience { first, raised: Mutex::default() }
    }

    fn of(&self, kind @ (_, is_indexed): ReadKind) -> Duration {
        let first = if is_indexed { self.first } else { self.first * SCAN_FACTOR };
        self.raised.lock().get(&kind).copied().unwrap_or(first)
    }

    fn note_exhausted(&self, kind: ReadKind, allowed: Duration) {
        let mut raised = self.raised.lock();
        let patience = raised.entry(kind).or_default();
        *patience = allowed.saturating_mul(2).max(*patience);
    }
}

pub struct Watch {
    kind: ReadKind,
    backend: String,
    received: Arc<AtomicU64>,
    /// By then the read's keys should have reached Postgres.
    sent_by: Instant,
}

impl Watch {
    pub fn of(connection: &Connection, kind: ReadKind, key_bytes: usize) -> Watch {
        let sent_by = Instant::now() + Duration::from_secs((key_bytes / SLOWEST_LINK) as u64);
        Watch {
            kind,
            backend: connection.backend.to_string(),
            received: connection.received.clone(),
            sent_by,
        }
    }

    /// Returns once the read is given up. Until then it sends an empty part now and then, so that the fill's readers
    /// know that it is advancing.
    pub async fn lost(
        self,
        session: &SessionState,
        parts: &mpsc::Sender<Result<FillPart, IngestError>>,
    ) -> Error {
        let (mut received, mut alive_at, mut idle) = (self.received.load(Relaxed), Instant::now(), 0);
        let mut heard_at = Instant::now();
        while idle < IDLE_CHECKS && alive_at.elapsed() < UNEXPLAINED_SILENCE {
            sleep(CHECK_INTERVAL).await;
            // The connection is not read while the readers are behind.
            let is_heard = std::mem::replace(&mut received, self.received.load(Relaxed)) != received
                || parts.capacity() == 0;
            let patience = session.target.patience.of(self.kind);
            let activity = if is_heard {
                heard_at = Instant::now();
                Ok((true, false))
            } else {
                session.call(Priority::Move, ACTIVITY, &[&self.backend]).await
            };
            match activity {
                Ok((true, _)) if !is_heard && heard_at.elapsed() > patience => {
                    tracing::warn!(
                        backend = self.backend,
                        ?patience,
                        "giving up a silent read, in case its backend hangs"
                    );
                    session.target.patience.note_exhausted(self.kind, patience);
                    let cancel = "SELECT to_json(pg_cancel_backend($1))";
                    _ = session.call::<bool>(Priority::Move, cancel, &[&self.backend]).await;
                    break;
                }
                Ok((true, _)) => {
                    (alive_at, idle) = (Instant::now(), 0);
                    _ = parts.try_send(Ok(FillPart::Rows(Vec::new())));
                }
                Ok((false, true)) if Instant::now() < self.sent_by => {}
                Ok((false, _)) => idle += 1,
                // Whatever has dropped two connections has probably dropped the others too.
                Err(Error::Timeout) => session.pool.replace_idle().await,
                Err(_) => {}
            }
        }
        Error::Timeout
    }
}
