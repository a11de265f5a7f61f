//! Polls Postgres once a second for what the stream cannot show: which commits have become visible, how much WAL
//! the slot retains, what the walsender is doing, the state of the standbys, damage to the engine's schema, and
//! changes that no trigger saw.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use serde::Deserialize;
use sv_model::{Catalog, Position, Table, TableId};
use sv_ports::{CatalogEvent, Priority};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::catalog_check::Detection;
use crate::client::{Connection, answered, array};
use crate::doctor::counts_us_as_standby;
use crate::error::{Error, Result};
use crate::installation::{INSTALLATION, Installation, log_repairs, repair_publication};
use crate::lateness::HeadReading;
use crate::leftovers::Sweeper;
use crate::money::{self, MoneyLocale};
use crate::promotion::{self, REPLICATION, Replication};
use crate::restart_points::RestartPoints;
use crate::session::{SessionState, seconds_since_1970};
use crate::symptoms::Walsender;
use crate::visibility::Snapshot;
use crate::zone;

const INTERVAL: Duration = Duration::from_secs(1);
const RETRIES: u32 = 2;
/// An application may give its clients any position to wait for, and the stream reaches only those that are flushed. What
/// an open transaction has written stays in memory until something commits. This commit waits for nothing and is not
/// streamed, but has Postgres flush all before it.
const FLUSH_SOON: &str = "SELECT set_config('synchronous_commit', 'off', true), pg_current_xact_id()";

/// The answer to `sql/survey.sql`.
#[derive(Deserialize)]
struct Survey {
    snapshot: Snapshot,
    installation: Installation,
    /// The damage to the schema that has just been undone.
    repairs: Vec<String>,
    /// See `sql/publications.sql`.
    may_crash_postgres: bool,
    money: MoneyLocale,
    synchronous_standbys: String,
    retained_bytes: Option<i64>,
    lag_bytes: Option<i64>,
    /// The walsender's row of `pg_stat_activity`, or `None` if it has gone.
    walsender: Option<Activity>,
    replication: Replication,
    /// The end of the flushed WAL.
    head: Position,
    read_at: String,
    /// The same time, in seconds since 1970.
    seconds: f64,
    has_unflushed_wal: bool,
    fingerprints: Vec<String>,
}

#[derive(Deserialize)]
struct Activity {
    wait_event_type: Option<String>,
    wait_event: Option<String>,
}

impl Activity {
    fn is_working(&self) -> bool {
        matches!(self.wait_event_type.as_deref(), None | Some("IO" | "LWLock"))
    }

    fn state(&self, unsent_bytes: u64) -> Walsender {
        // The flushed WAL can end inside a record, which the walsender cannot send yet.
        let awaits_wal =
            self.wait_event.as_ref().is_some_and(|it| it.eq_ignore_ascii_case("WalSenderWaitForWal"));
        match self.wait_event_type.as_deref() {
            _ if awaits_wal || unsent_bytes == 0 => Walsender::CaughtUp,
            Some("Lock") => Walsender::Blocked,
            _ => Walsender::Behind(unsent_bytes),
        }
    }
}

pub fn spawn(connection: Connection, session: Arc<SessionState>) {
    tokio::spawn(async move {
        let mut monitor = Monitor {
            connection,
            session: &session,
            checked: HashMap::new(),
            last_head: Position::default(),
            settled: None,
            restart_points: RestartPoints::default(),
            sweeper: Sweeper::default(),
        };
        let Err(error) = session.during(monitor.run()).await;
        session.end(error);
        report_slot(None);
        report_standbys(false, false);
    });
}

/// Sets the slot's metrics. With `None` it clears them, since the slot is now another node's to report on.
fn report_slot(survey: Option<&Survey>) {
    let (retained, lag) = survey.map_or((None, None), |survey| (survey.retained_bytes, survey.lag_bytes));
    metrics::gauge!("sharedview_slot_held").set(u8::from(survey.is_some()));
    metrics::gauge!("sharedview_slot_retained_bytes").set(retained.unwrap_or_default() as f64);
    metrics::gauge!("sharedview_slot_lag_bytes").set(lag.unwrap_or_default() as f64);
}

fn report_standbys(is_awaited: bool, is_promotion_free: bool) {
    metrics::gauge!("sharedview_source_waits_for_standby").set(u8::from(is_awaited));
    metrics::gauge!("sharedview_promotion_is_free").set(u8::from(is_promotion_free));
}

struct Monitor<'a> {
    connection: Connection,
    session: &'a SessionState,
    /// Each table's definition and fingerprint when `recheck` last wrote it to the log.
    checked: HashMap<TableId, (Arc<Table>, String)>,
    /// The end of the flushed WAL at the previous survey.
    last_head: Position,
    /// The engine's catalog at the last round, if that left no table to be checked.
    settled: Option<Arc<Catalog>>,
    restart_points: RestartPoints,
    sweeper: Sweeper,
}

impl Monitor<'_> {
    async fn run(&mut self) -> Result<Infallible> {
        let _ = self.session.catalog.subscribe().wait_for(Option::is_some).await;
        let mut failures = 0;
        loop {
            let primary = &self.session.acquired.primary;
            // A server that is shutting down refuses this, and then waits for us to end the stream.
            if !self.connection.is_reusable() {
                self.connection = primary.connect().await?;
            }
            // A standby may have gone because it was promoted, and the host's name may lead to it by now.
            if self.session.symptoms.lock().awaited_standby().is_some()
                && let Ok(Err(error @ Error::WrongServer)) = timeout(INTERVAL, primary.connect()).await
            {
                return Err(error);
            }
            match self.round(failures == RETRIES).await {
                Ok(()) => failures = 0,
                // A migration that commits in the middle of a statement can make it fail.
                Err(error @ Error::Server { .. }) if failures < RETRIES => {
                    tracing::debug!(%error, "checking the source again");
                    failures += 1;
                }
                Err(error) => return Err(error),
            }
            self.pause().await;
        }
    }

    /// Waits for the next round. Without event triggers, a migration can make a table's updates fail until the engine has
    /// given that table up, so that step does not wait.
    async fn pause(&mut self) {
        let end = Instant::now() + INTERVAL;
        while timeout_at(end, self.session.table_changed.notified()).await.is_ok() && Instant::now() < end {
            let began = Instant::now();
            // The round deals with any failure.
            if self.keep_tables_writable().await.is_err() {
                return sleep_until(end).await;
            }
            sleep_until(end.min(began + 4 * began.elapsed())).await;
        }
    }

    /// On the last try, a table that cannot be checked leaves, so that it does not stop all the others.
    async fn round(&mut self, is_last_try: bool) -> Result<()> {
        let catalog = self.session.catalog.borrow().clone().unwrap_or_default();
        // Polling misses a change to what it does not watch, such as a role.
        let has_changed = self.session.has_catalog_changed.swap(false, Ordering::SeqCst)
            || self.session.acquired.detection != Detection::Notices;
        let is_settled =
            self.settled.take().is_some_and(|settled| Arc::ptr_eq(&settled, &catalog)) && !has_changed;
        self.checked.retain(|table, _| is_settled || catalog.tables.contains_key(table));
        let tables = if is_settled { Vec::new() } else { catalog.tables.values().cloned().collect() };
        let changed = answered(self.survey(tables)).await?;
        if let Some(new) = answered(zone::check(&mut self.connection, self.session)).await? {
            self.connection = new;
        }
        let mut is_complete = is_settled || self.session.check_rules(&mut self.connection).await?;
        is_complete &= is_settled || self.keep_tables_writable().await?;
        for (table, fingerprint) in changed {
            match self.recheck(table.id).await {
                Ok(true) => drop(self.checked.insert(table.id, (table, fingerprint))),
                Ok(false) => is_complete = false,
                Err(error @ (Error::Server { .. } | Error::Misconfigured(_)))
                    if is_last_try || matches!(error, Error::Misconfigured(_)) =>
                {
                    tracing::warn!(%error, table = %table.name, "cannot check a table, so its clients refetch");
                    let depart = self.session.target.sql("SELECT @name@.record_departure($1)");
                    answered(self.connection.execute(&depart, &[&table.id.0.to_string()])).await?;
                }
                Err(error) => return Err(error),
            }
        }
        is_complete &= is_settled || self.put_back_identities().await?;
        self.settled = is_complete.then_some(catalog);
        self.sweeper.sweep_if_due(&mut self.connection, self.session, !is_settled).await
    }

    /// Returns false if the table was locked, or if reads left no room to lock its partitions.
    async fn recheck(&mut self, table: TableId) -> Result<bool> {
        let SessionState { target, lock_budget, .. } = self.session;
        let recheck = async {
            let needs = lock_budget.needs(&mut self.connection, table).await?;
            let admission = lock_budget.admit(&needs, needs.relations, Priority::Move);
            let Ok(allowance) = timeout(INTERVAL / 2, admission).await else { return Ok(false) };
            let _allowance = allowance?;
            let sql = target.sql("SELECT @name@.recheck($1), @name@.depart_if_unscanned($1)");
            answered(self.connection.execute(&sql, &[&table.0.to_string()])).await.map(|()| true)
        };
        recheck.await.or_else(|error: Error| if error.is_contention() { Ok(false) } else { Err(error) })
    }

    /// Does what the event triggers have missed, or what they would do if there are none. Returns false if a table was locked.
    async fn keep_tables_writable(&mut self) -> Result<bool> {
        let sql = match self.session.acquired.installation.watchers {
            Some(_) => {
                "SELECT to_json(@name@.keep_missed_writable_as_installer() AND @name@.keep_missed_writable())"
            }
            None => "SELECT to_json(@name@.keep_all_writable(NULL, true))",
        };
        answered(self.connection.json(&self.session.target.sql(sql), &[])).await
    }

    /// Returns false if some are left. A join gives a table its identity before it publishes it, so this waits for those.
    async fn put_back_identities(&mut self) -> Result<bool> {
        if self.session.is_preparing() {
            return Ok(false);
        }
        let sql = "SELECT to_json(@name@.guard_against_pg_upgrade(NULL) \
            AND @name@.put_back_identities_as_installer() AND @name@.put_back_identities())";
        answered(self.connection.json(&self.session.target.sql(sql), &[])).await
    }

    /// Returns those of the tables that may have changed since they were checked.
    async fn survey(&mut self, tables: Vec<Arc<Table>>) -> Result<Vec<(Arc<Table>, String)>> {
        let SessionState { target, acquired, .. } = self.session;
        let sql = target.sql(
            &include_str!("../sql/survey.sql")
                .replace("@installation@", INSTALLATION)
                .replace("@replication@", REPLICATION)
                .replace("@money@", money::LOCALE),
        );
        let oids = array(tables.iter().map(|table| table.id.0.to_string()));
        let asked = seconds_since_1970();
        let survey: Survey =
            self.connection.json(&sql, &[&acquired.slot, &acquired.walsender, &oids]).await?;
        let answered = seconds_since_1970();

        report_slot(Some(&survey));
        log_repairs(&survey.repairs);
        if survey.installation != acquired.installation || counts_us_as_standby(&survey.synchronous_standbys)
        {
            return Err(Error::SetupChanged);
        }
        if survey.money != acquired.money {
            return Err(Error::MoneyLocaleChanged);
        }
        if survey.may_crash_postgres {
            repair_publication(&mut self.connection, target).await?;
        }
        // A slow answer does not count as a skew.
        let skew = (survey.seconds - asked.max(survey.seconds).min(answered)).round() as i64;
        let news = self.session.catalog.borrow().as_ref().and_then(|catalog| catalog.skews.news(skew));
        if let Some(skew) = news {
            let change = CatalogEvent::SkewChanged { skew, now: answered.ceil() as u32 };
            self.session.announce(&mut self.connection, change).await?;
        }
        self.session.pending_commits.lock().remove_visible(&survey.snapshot);
        let unsent_bytes = survey.head.0.saturating_sub(self.session.decoded.borrow().0);
        self.session.symptoms.lock().head = Some(survey.head);
        self.session
            .recent_heads
            .lock()
            .note(HeadReading { head: survey.head, read_at: survey.read_at.clone() });
        if let Some(walsender) = &survey.walsender {
            self.session.symptoms.lock().note_walsender(walsender.state(unsent_bytes));
            // A walsender that is decoding a huge transaction can be silent for a long time, and is not lost.
            if walsender.is_working() {
                self.session.unanswered.store(0, Ordering::Relaxed);
            }
        }

        if survey.has_unflushed_wal {
            self.connection.execute(FLUSH_SOON, &[]).await?;
        }
        self.note_standbys(&survey);
        let retained_bytes = survey.retained_bytes.unwrap_or_default().max(0) as u64;
        if self.restart_points.take_due(survey.head, retained_bytes, unsent_bytes) {
            self.restart_points.write(&mut self.connection, acquired).await?;
        }

        let is_new = |found: &(Arc<Table>, String)| self.checked.get(&found.0.id) != Some(found);
        Ok(tables.into_iter().zip(survey.fingerprints).filter(is_new).collect())
    }

    fn note_standbys(&mut self, survey: &Survey) {
        let SessionState { target, acquired, symptoms, standbys, .. } = self.session;
        standbys.lock().note(&survey.replication);
        let awaited = survey.replication.standby_behind(std::mem::replace(&mut self.last_head, survey.head));
        let obstacles =
            promotion::obstacles(&survey.replication, &target.hosts.others(&acquired.primary.address));
        report_standbys(awaited.is_some(), obstacles.is_empty());
        let mut symptoms = symptoms.lock();
        symptoms
            .note_awaited_standby(awaited.map(|found| format!("{}. Fix: {}", found.problem, found.remedy)));
        symptoms.note_promotion_obstacles(obstacles.into_iter().map(|found| found.problem).collect());
    }
}
