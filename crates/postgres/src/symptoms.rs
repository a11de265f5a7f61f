//! What the tasks of a session have observed, kept for the health check.

use std::collections::BTreeMap;
use std::time::Duration;

use sv_model::TableName;
use sv_ports::{IngestError, Outage};
use tokio::time::Instant;

/// The monitor asks once a second, so an older answer means that Postgres has stopped answering.
const FRESH: Duration = Duration::from_millis(2500);
/// A table's failure is reported for this long, unless a later request succeeds.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
const MAX_FAILED_TABLES: usize = 16;

/// What the monitor found the walsender doing.
pub enum Walsender {
    CaughtUp,
    /// The walsender is waiting for a lock on a system catalog.
    Blocked,
    /// The walsender has this many bytes of WAL yet to send.
    Behind(u64),
}

#[derive(Default)]
pub struct Symptoms {
    walsender: Option<(Instant, Walsender)>,
    /// Why the gate is holding events back.
    pub gate: Option<&'static str>,
    failed_tables: BTreeMap<TableName, (Instant, Outage)>,
}

impl Symptoms {
    pub fn note_walsender(&mut self, walsender: Walsender) {
        self.walsender = Some((Instant::now(), walsender));
    }

    /// Records how a join or a read ended. A failure that an operator may have to act on is also logged, once.
    pub fn note_request(&mut self, table: &TableName, failure: Option<&IngestError>) {
        self.failed_tables.retain(|_, (at, _)| at.elapsed() < FAILURE_MEMORY);
        let outage = match failure {
            None => return drop(self.failed_tables.remove(table)),
            Some(IngestError::Unavailable(Outage::Source(error))) => {
                Outage::Source(format!("{table}: {error}"))
            }
            Some(IngestError::Unavailable(it @ (Outage::Misconfigured(_) | Outage::TableLocked(_)))) => {
                it.clone()
            }
            Some(_) => return,
        };
        let is_known = self.failed_tables.contains_key(table);
        if is_known || self.failed_tables.len() < MAX_FAILED_TABLES {
            let earlier = self.failed_tables.insert(table.clone(), (Instant::now(), outage.clone()));
            if earlier.is_none_or(|(_, earlier)| earlier != outage) {
                tracing::warn!(%outage, "a table cannot be read");
            }
        }
    }

    pub fn failed_tables(&self) -> impl Iterator<Item = Outage> {
        let recent = self.failed_tables.values().filter(|(at, _)| at.elapsed() < FAILURE_MEMORY);
        recent.map(|(_, outage)| outage.clone())
    }

    /// See [`sv_ports::SourceHealth::delay`].
    pub fn delay(&self) -> Option<Outage> {
        let walsender = self.walsender.as_ref().filter(|(at, _)| at.elapsed() < FRESH);
        Some(Outage::Delayed(match (self.gate, walsender) {
            (_, None) => return Some(Outage::Source("Postgres is not answering".into())),
            (Some(reason), _) => reason.into(),
            (None, Some((_, Walsender::CaughtUp))) => return None,
            (None, Some((_, Walsender::Blocked))) => {
                "the walsender is waiting for a lock on a system catalog".into()
            }
            (None, Some((_, Walsender::Behind(bytes)))) => format!(
                "Postgres is still decoding a large transaction, or WAL from before a restart, \
                 and {bytes} bytes of WAL wait behind that"
            ),
        }))
    }
}
