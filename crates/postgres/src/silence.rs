//! Tells a read that Postgres is still working on from one whose connection has been lost.
//!
//! Both are silent, and no deadline suits both: a scan with no index can take many minutes, while a live client is
//! waiting for the read that a firewall has dropped. So another connection asks what the read's backend is doing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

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
const IS_WORKING: &str = "SELECT to_json(EXISTS (
    SELECT FROM pg_stat_activity WHERE pid = $1::int AND wait_event_type IS DISTINCT FROM 'Client'))";

pub struct Watch {
    backend: String,
    received: Arc<AtomicU64>,
}

impl Watch {
    pub fn of(connection: &Connection) -> Watch {
        Watch { backend: connection.backend.to_string(), received: connection.received.clone() }
    }

    /// Returns once the connection is lost. Until then it sends an empty part now and then, so that the fill's readers
    /// know that it is advancing.
    pub async fn lost(
        self,
        session: &SessionState,
        parts: &mpsc::Sender<Result<FillPart, IngestError>>,
    ) -> Error {
        let (mut received, mut alive_at, mut idle) = (self.received.load(Relaxed), Instant::now(), 0);
        while idle < IDLE_CHECKS && alive_at.elapsed() < UNEXPLAINED_SILENCE {
            sleep(CHECK_INTERVAL).await;
            // The connection is not read while the readers are behind.
            let is_heard = std::mem::replace(&mut received, self.received.load(Relaxed)) != received
                || parts.capacity() == 0;
            let is_working = if is_heard {
                Ok(true)
            } else {
                session.call(Priority::Move, IS_WORKING, &[&self.backend]).await
            };
            match is_working {
                Ok(true) => {
                    (alive_at, idle) = (Instant::now(), 0);
                    _ = parts.try_send(Ok(FillPart::Rows(Vec::new())));
                }
                Ok(false) => idle += 1,
                Err(_) => {}
            }
        }
        Error::Timeout
    }
}
