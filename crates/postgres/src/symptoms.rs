//! What the tasks of a session have observed, kept for the health check.

use std::collections::BTreeMap;
use std::time::Duration;

use sv_model::{Position, TableName};
use sv_ports::{IngestError, Outage};
use tokio::time::Instant;

/// The monitor asks once a second, so an older answer means that Postgres has stopped answering.
const FRESH: Duration = Duration::from_millis(2500);
/// The monitor needs up to two rounds to see that a standby is stuck.
const TIME_TO_NOTICE: Duration = Duration::from_secs(2);
/// A table's failure is reported for this long, unless a later request succeeds.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
const MAX_FAILED_TABLES: usize = 16;

/// What the monitor found the walsender doing.
pub enum Walsender {
    CaughtUp,
    /// The walsender is waiting for a lock on a system catalog, or on the row type of a column.
    Blocked,
    /// The walsender has this many bytes of WAL yet to send.
    Behind(u64),
}

#[derive(Default)]
pub struct Symptoms {
    walsender: Option<(Instant, Walsender)>,
    /// The end of the flushed WAL.
    pub head: Option<Position>,
    /// Why a check of the catalog is holding the stream up.
    pub catalog_check: Option<&'static str>,
    failed_tables: BTreeMap<TableName, (Instant, Outage)>,
    /// Which standby Postgres is keeping the stream back for, and what to do about it.
    awaited_standby: Option<String>,
    awaited_since: Option<Instant>,
    promotion_obstacles: Option<Vec<String>>,
}

impl Symptoms {
    pub fn note_walsender(&mut self, walsender: Walsender) {
        self.walsender = Some((Instant::now(), walsender));
    }

    pub fn note_awaited_standby(&mut self, problem: Option<String>) {
        match &problem {
            same if *same == self.awaited_standby => {}
            Some(problem) => tracing::error!("{problem}"),
            None => tracing::info!("Postgres no longer keeps the stream back for a standby"),
        }
        self.awaited_since = problem.as_ref().map(|_| self.awaited_since.unwrap_or_else(Instant::now));
        self.awaited_standby = problem;
    }

    /// See [`sv_ports::SourceHealth::held_back_for`].
    pub fn held_back_for(&self) -> Duration {
        self.awaited_since.map_or(Duration::ZERO, |noticed| noticed.elapsed() + TIME_TO_NOTICE)
    }

    pub fn awaited_standby(&self) -> Option<Outage> {
        self.awaited_standby.clone().map(Outage::Delayed)
    }

    pub fn note_promotion_obstacles(&mut self, obstacles: Vec<String>) {
        match &self.promotion_obstacles {
            Some(known) if *known == obstacles => {}
            _ if obstacles.is_empty() => tracing::info!("a promotion would now cost no refetch"),
            Some(_) => tracing::warn!(why = obstacles.join("; "), "a promotion may make clients refetch"),
            // The engine has only just connected, perhaps to a database that has no standby.
            None => {}
        }
        self.promotion_obstacles = Some(obstacles);
    }

    pub fn promotion_obstacles(&self) -> Option<Vec<String>> {
        self.promotion_obstacles.clone()
    }

    /// Records how a join or a read ended. A failure that an operator may have to act on is also logged, once.
    pub fn note_request(&mut self, table: &TableName, failure: Option<&IngestError>) {
        self.failed_tables.retain(|_, (at, _)| at.elapsed() < FAILURE_MEMORY);
        let outage = match failure {
            None => return drop(self.failed_tables.remove(table)),
            Some(IngestError::Unavailable(Outage::Source(error))) => {
                Outage::Source(format!("{table}: {error}"))
            }
            Some(IngestError::Unavailable(
                it @ (Outage::Misconfigured(_) | Outage::TableLocked(_) | Outage::Delayed(_)),
            )) => it.clone(),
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
        Some(Outage::Delayed(match (self.catalog_check, walsender) {
            (_, None) => return Some(Outage::Source("Postgres is not answering".into())),
            _ if self.awaited_standby.is_some() => return self.awaited_standby(),
            (Some(reason), _) => reason.into(),
            (None, Some((_, Walsender::CaughtUp))) => return None,
            (None, Some((_, Walsender::Blocked))) => {
                "the walsender is waiting for a lock on a system catalog or a column's row type".into()
            }
            (None, Some((_, Walsender::Behind(bytes)))) => format!(
                "Postgres is still decoding a large transaction, or WAL from before a restart, \
                 and {bytes} bytes of WAL wait behind that"
            ),
        }))
    }
}
