//! A session lasts from taking the replication slot until losing it. If its stream, gate or monitor fails, all of
//! it ends.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, Catalog, Clock, Column, Epoch, Incarnation, Position, ShapesVersion, Table, TableId,
    TableName,
};
use sv_ports::{
    CatalogEvent, Fill, IngestError, KeysToRead, Outage, Priority, ReplicatedTime, RestartRecord, SavedLog,
    SourceHealth, SourceSession, SourceSnapshot,
};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::catalog_check::{CHECK_IS_LONG, Detection, Passed};
use crate::client::{Connection, answered};
use crate::config::Target;
use crate::duplicates::{self, Scans};
use crate::error::{Error, Result, code};
use crate::hosts::Primary;
use crate::installation::Installation;
use crate::lateness::RecentHeads;
use crate::lock_budget::LockBudget;
use crate::locks::LockedTables;
use crate::money::MoneyLocale;
use crate::named_shapes::ShapesWatch;
use crate::pool::Pool;
use crate::promotion::{self, StandbyCount};
use crate::symptoms::Symptoms;
use crate::visibility::{PendingCommits, Snapshot};
use crate::{collations, incarnations, read};

const KEPT_SHAPES: &str = "SELECT coalesce(json_agg(version), '[]') \
    FROM @name@.facts, json_array_elements(message::json) version WHERE history = 'shapes'";
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the application may be queued behind one attempt to lock its table, in milliseconds. The longest
/// is under Postgres's `deadlock_timeout`, so that in a deadlock it is the engine that gives way.
const PATIENCE: [u64; 5] = [50, 100, 200, 400, 500];
/// Only this many joins wait for a lock at a time, since each keeps a connection. The others give way sooner.
const PATIENT_JOINS: usize = 2;
const IMPATIENT_LOCK_TIMEOUT: &str = "10ms";
/// The `lock_timeout` of everything but reads. It is longer than `deadlock_timeout`, after which autovacuum gives
/// way.
const LOCK_TIMEOUT: &str = "2s";
/// How often Postgres is asked whether it is still working on a call that the stream waits for.
const WORK_INTERVAL: Duration = Duration::from_secs(3);

/// A join fails once this many rounds in a row have left the same things to prepare.
const FRUITLESS_ROUNDS: usize = 5;

/// What was true when the slot was taken, and must stay so for as long as the session lasts.
pub struct AcquiredSlot {
    pub primary: Primary,
    pub slot: String,
    /// The process id of the walsender.
    pub walsender: String,
    pub identity: String,
    pub start: Position,
    pub installation: Installation,
    pub money: MoneyLocale,
    pub detection: Detection,
    /// Whether streaming is off because the stream has failed on a transaction that was still open, or that it must skip.
    pub avoids_open_transactions: bool,
}

/// The session as ingest uses it, through [`SourceSession`].
pub struct Session(pub Arc<SessionState>);

/// What the stream, the monitor and the reads of one session share.
pub struct SessionState {
    pub target: Arc<Target>,
    pub acquired: AcquiredSlot,
    pub pool: Pool,
    pub catalog: watch::Sender<Option<Arc<Catalog>>>,
    /// The decoder starts from the first catalog, however soon another follows it. It comes with its position.
    pub first_catalog: OnceLock<(Arc<Catalog>, Position)>,
    /// It is set before anything is decoded.
    pub passed_before: OnceLock<Passed>,
    /// The spans from a migration to the transaction that carries it, until the slot has passed them. See
    /// [`Decoder::take_carried`](crate::decoder::Decoder::take_carried).
    pub carried: Mutex<Vec<Range<Position>>>,
    pub acknowledged: AtomicU64,
    pub decoded: watch::Sender<Position>,
    pub pending_commits: Mutex<PendingCommits>,
    /// How many status updates have been sent since the walsender was last known to be alive.
    pub unanswered: AtomicU32,
    /// Whether the leader may broadcast the batches that it is given, so that each must raise the broadcast limit.
    pub records_limit: AtomicBool,
    /// Set by each check of the catalog, and cleared by the monitor.
    pub has_catalog_changed: AtomicBool,
    /// The same, but it is cleared by the [`PolicyWatch`](crate::policy_watch::PolicyWatch).
    pub may_policies_have_changed: AtomicBool,
    /// Without event triggers, it tells the monitor of each check that finds a followed table changed.
    pub table_changed: Notify,
    pub recent_heads: Mutex<RecentHeads>,
    /// Set when another connection finds that the walsender no longer has the slot.
    pub has_lost_slot: AtomicBool,
    pub locked: Mutex<LockedTables>,
    pub lock_budget: LockBudget,
    pub symptoms: Mutex<Symptoms>,
    pub key_scans: Scans,
    pub standbys: Mutex<StandbyCount>,
    shapes: tokio::sync::Mutex<ShapesWatch>,
    patient_joins: Semaphore,
    /// Has one permit, for the other joins that have met a lock. Many of those would otherwise fill the pool's queue.
    impatient_retries: Semaphore,
    /// It comes with the process id of its backend.
    stream_connection: tokio::sync::Mutex<Option<(Connection, String)>>,
    ended: CancellationToken,
    reason: OnceLock<IngestError>,
}

impl SessionState {
    pub fn new(target: Arc<Target>, pool: Pool, acquired: AcquiredSlot) -> SessionState {
        SessionState {
            target,
            pool,
            catalog: watch::Sender::new(None),
            first_catalog: OnceLock::new(),
            passed_before: OnceLock::new(),
            carried: Mutex::default(),
            acknowledged: AtomicU64::new(acquired.start.0),
            decoded: watch::Sender::new(acquired.start),
            pending_commits: Mutex::new(PendingCommits::new(acquired.start)),
            unanswered: AtomicU32::new(0),
            records_limit: AtomicBool::new(false),
            has_catalog_changed: AtomicBool::new(false),
            may_policies_have_changed: AtomicBool::new(false),
            table_changed: Notify::new(),
            recent_heads: Mutex::default(),
            has_lost_slot: AtomicBool::new(false),
            locked: Mutex::default(),
            lock_budget: LockBudget::default(),
            symptoms: Mutex::default(),
            key_scans: Scans::default(),
            standbys: Mutex::default(),
            shapes: tokio::sync::Mutex::default(),
            patient_joins: Semaphore::new(PATIENT_JOINS),
            impatient_retries: Semaphore::new(1),
            stream_connection: tokio::sync::Mutex::default(),
            ended: CancellationToken::new(),
            reason: OnceLock::new(),
            acquired,
        }
    }

    pub fn end(&self, reason: Error) {
        self.reason.get_or_init(|| reason.into());
        self.ended.cancel();
    }

    /// Notes that the walsender no longer has the slot, so that the stream looks for the reason before it closes.
    pub fn lost_slot(&self, error: Error) -> Error {
        self.has_lost_slot.store(true, Ordering::SeqCst);
        error
    }

    pub fn reason_ended(&self) -> IngestError {
        self.reason.get().cloned().unwrap_or(IngestError::NotLeader)
    }

    /// Does the work, but gives it up with an error if the session ends first.
    pub async fn during<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.ended.run_until_cancelled(work).await;
        outcome.unwrap_or_else(|| Err(Error::SessionEnded(self.reason_ended())))
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        priority: Priority,
        sql: &str,
        parameters: &[&str],
    ) -> Result<T> {
        let call = async {
            let mut connection = self.pool.lease(priority).await?;
            connection.set_next_lock_timeout(LOCK_TIMEOUT)?;
            connection.json(&self.target.sql(sql), parameters).await
        };
        self.during(answered(call)).await
    }

    /// Makes a call that the stream waits for. These have a connection of their own, so that no read can delay them,
    /// and always the same one, in which the catalog check keeps its prepared statements. A call may take as long as
    /// Postgres is seen to work on it, since it would only have to start again.
    pub async fn call_for_stream<T: DeserializeOwned>(&self, sql: &str, parameters: &[&str]) -> Result<T> {
        let mut kept = self.stream_connection.lock().await;
        let (connection, backend) = match &mut *kept {
            Some(kept) => kept,
            None => {
                let mut connection = self.acquired.primary.connect().await?;
                // A long check must be able to commit after its leader has gone, or every leader might begin it again.
                let prepare = "SELECT to_json(pg_backend_pid()::text) \
                    FROM set_config('client_connection_check_interval', '0', false)";
                let backend = answered(connection.json(prepare, &[])).await?;
                kept.insert((connection, backend))
            }
        };
        let sql = self.target.sql(sql);
        tokio::select! {
            biased;
            outcome = connection.json(&sql, parameters) => outcome,
            error = self.silence_of(backend) => Err(error),
        }
    }

    /// Returns once the backend has not been seen to work for as long as an answer may take.
    async fn silence_of(&self, backend: &str) -> Error {
        let is_working = "SELECT to_json(EXISTS (SELECT FROM pg_stat_get_activity($1) \
            WHERE wait_event_type IS DISTINCT FROM 'Client'))";
        let sign_of_work = || async {
            loop {
                sleep(WORK_INTERVAL).await;
                if let Ok(true) = Box::pin(self.call(Priority::Move, is_working, &[backend])).await {
                    return Ok(());
                }
            }
        };
        loop {
            match answered(sign_of_work()).await {
                Ok(()) => _ = self.symptoms.lock().catalog_check.get_or_insert(CHECK_IS_LONG),
                Err(error) => return error,
            }
        }
    }

    pub fn health(&self) -> SourceHealth {
        let (symptoms, mut reads) = (self.symptoms.lock(), self.pool.health());
        if self.catalog.borrow().as_ref().is_none_or(|catalog| catalog.tables.is_empty()) {
            // Clients are asking, and nothing syncs. A lock or one table's own defect is no fault of the node's.
            let mut failures = symptoms.failed_tables();
            reads.outage = reads.outage.or(failures.find(|outage| matches!(outage, Outage::Source(_))));
        }
        reads.warnings.extend(symptoms.failed_tables());
        reads.warnings.extend(symptoms.awaited_standby());
        reads.warnings.extend(promotion::unwatched_hosts(self));
        SourceHealth {
            delay: symptoms.delay(),
            held_back_for: symptoms.held_back_for(),
            head: symptoms.head,
            reads,
            promotion_obstacles: symptoms.promotion_obstacles(),
        }
    }

    /// Commits a catalog event on a connection that the caller has already.
    pub async fn announce(&self, connection: &mut Connection, event: CatalogEvent) -> Result<()> {
        let message = in_ascii(&serde_json::json!({ "Fact": event }));
        connection.execute(&self.target.sql("SELECT @name@.emit($1)"), &[&message]).await
    }

    /// See [`SourceSession::announce_rules`]. Returns false if a lock kept it from reading them all.
    pub async fn check_rules(&self, connection: &mut Connection) -> Result<bool> {
        let has_origins = match answered(crate::origins::check(connection, self)).await {
            Err(error) if error.is_contention() => false,
            checked => checked.map(|()| true)?,
        };
        Ok(answered(self.shapes.lock().await.check(connection, self)).await? && has_origins)
    }

    /// Whether a join is between giving a table its replica identity and publishing it.
    pub fn is_preparing(&self) -> bool {
        self.patient_joins.available_permits() < PATIENT_JOINS
    }

    /// Makes every later change to the table reach the log, and returns its oid.
    async fn publish(&self, table: &TableName, patience: u64, is_locked: &mut bool) -> Result<u32> {
        let (turn, patience) = (self.patient_joins.try_acquire(), format!("{patience}ms"));
        let (lock_timeout, patience) = match turn {
            Ok(_) => (LOCK_TIMEOUT, &*patience),
            Err(_) => (IMPATIENT_LOCK_TIMEOUT, IMPATIENT_LOCK_TIMEOUT),
        };
        let mut retry = match *is_locked && turn.is_err() {
            true => self.impatient_retries.acquire().await.ok(),
            false => None,
        };
        let mut connection = self.pool.lease(Priority::FirstSync).await?;
        let publish = self.target.sql("SELECT @name@.publish($1, $2) FROM @name@.skip_check()");
        let prepare = self
            .target
            .sql("SELECT @name@.prepare_or_refuse($1, nullif($2::oid, 0), $3) FROM @name@.skip_check()");
        let (mut previous, mut repeats) = (Vec::new(), 0);
        loop {
            connection.set_next_lock_timeout(lock_timeout)?;
            let (oid, unprepared): (u32, Vec<Option<u32>>) =
                connection.json(&publish, &[&table.schema, &table.name]).await?;
            if unprepared.is_empty() {
                return Ok(oid);
            }
            repeats = if unprepared == previous { repeats + 1 } else { 0 };
            if repeats == FRUITLESS_ROUNDS {
                return Err(Error::CannotPrepare);
            }
            previous = unprepared;
            for relation in &previous {
                let [root, relation] = [oid, relation.unwrap_or(0)].map(|oid| oid.to_string());
                connection.set_next_lock_timeout(lock_timeout)?;
                connection.execute(&prepare, &[&root, &relation, patience]).await?;
                *is_locked = false;
                drop(retry.take());
            }
        }
    }

    /// Makes one attempt to join the table. Returns false if a migration changed the table meanwhile.
    async fn try_join(
        self: &Arc<Self>,
        table: &TableName,
        patience: u64,
        is_locked: &mut bool,
    ) -> Result<bool> {
        let id = TableId(self.during(self.publish(table, patience, is_locked)).await?);
        let oid = [&*id.0.to_string()];
        let versions = "SELECT json_build_array(@name@.overtaking_versions($1), @name@.key_version($1))";
        let (versions, key_version): (String, Option<String>) =
            self.call(Priority::FirstSync, versions, &oid).await?;
        // Polling `pg_locks`, rather than taking a lock, holds nobody up and needs no privilege.
        let writers =
            || self.call::<Vec<String>>(Priority::FirstSync, "SELECT to_json(@name@.writers($1))", &oid);
        let mut earlier = writers().await?;
        let mut pause = Duration::from_millis(2);
        while !earlier.is_empty() {
            *is_locked = true;
            sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(200));
            let now = writers().await?;
            earlier.retain(|writer| now.contains(writer));
        }
        *is_locked = false;
        if let Some(version) = key_version
            && !duplicates::is_unique(self, id, version).await?
        {
            return Ok(false);
        }
        // The last step locks every partition.
        let count = async {
            let mut connection = self.pool.lease(Priority::FirstSync).await?;
            self.lock_budget.needs(&mut connection, id).await
        };
        let needs = self.during(count).await?;
        let _allowance = self.lock_budget.admit(&needs, needs.relations, Priority::FirstSync).await?;
        let announce = "SELECT to_json(@name@.announce_join($1, $2, true)) FROM @name@.skip_check($1)";
        self.call(Priority::FirstSync, announce, &[oid[0], &versions]).await
    }

    /// It keeps `is_locked` saying whether another transaction is in its way, for a caller that gives it up.
    async fn join(self: &Arc<Self>, table: &TableName, is_locked: &mut bool) -> Result<()> {
        crate::zone::announce_before_join(self).await?;
        for patience in PATIENCE.into_iter().chain(std::iter::repeat(PATIENCE[PATIENCE.len() - 1])) {
            match self.try_join(table, patience, is_locked).await {
                Ok(true) => break,
                Err(error) if !error.is_contention() => return Err(error),
                outcome => *is_locked = outcome.is_err(),
            }
            sleep(Duration::from_millis(2 * patience)).await;
        }
        Ok(())
    }
}

/// A file of shapes can have characters that the database's encoding lacks.
pub fn in_ascii(json: &serde_json::Value) -> String {
    let write =
        |unit: u16| if unit < 0x80 { char::from(unit as u8).into() } else { format!("\\u{unit:04x}") };
    json.to_string().encode_utf16().map(write).collect()
}

pub fn seconds_since_1970() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

#[async_trait]
impl SourceSession for Session {
    fn follow(&self, catalog: Arc<Catalog>) {
        self.resume(catalog, self.0.acquired.start);
    }

    fn resume(&self, mut catalog: Arc<Catalog>, position: Position) {
        self.0.first_catalog.get_or_init(|| (catalog.clone(), position));
        // The monitor would find that Postgres has no such table.
        if catalog.tables.contains_key(&Clock::TABLE) {
            Arc::make_mut(&mut catalog).tables.remove(&Clock::TABLE);
        }
        self.0.catalog.send_replace(Some(catalog));
    }

    fn acknowledge(&self, position: Position) {
        self.0.acknowledged.fetch_max(position.0, Ordering::Relaxed);
    }

    async fn join(&self, table: TableName) -> Result<(), IngestError> {
        let mut is_locked = false;
        let outcome = match timeout(JOIN_TIMEOUT, self.0.join(&table, &mut is_locked)).await {
            // The name has a character that Postgres cannot store, such as a zero byte.
            Ok(Err(error)) if error.is(code::INVALID_BYTES) || error.is(code::UNTRANSLATABLE) => {
                Err(IngestError::Invalid(format!("the table {table} does not exist")))
            }
            Ok(outcome) => outcome.map_err(IngestError::from),
            Err(_) if is_locked => Err(Outage::TableLocked(table.clone()).into()),
            Err(_) => {
                Err(Outage::Delayed(format!("{table} is not ready to be synced after {JOIN_TIMEOUT:?}"))
                    .into())
            }
        };
        self.0.symptoms.lock().note_request(&table, outcome.as_ref().err());
        outcome
    }

    async fn emit(&self, catalog_event: Option<CatalogEvent>) -> Result<(), IngestError> {
        let Some(catalog_event) = catalog_event else {
            let sql = "SELECT NULL FROM @name@.write_watermark()";
            return Ok(self.0.call(Priority::Move, sql, &[]).await?);
        };
        let message = in_ascii(&serde_json::json!({ "Fact": catalog_event }));
        if let CatalogEvent::Omitted(_) = catalog_event {
            // A leader that has lost the slot does not know which uses its successor has confirmed.
            let sql = "SELECT NULL FROM @name@.require_slot($2, $3), @name@.emit($1)";
            let (slot, walsender) = (&self.0.acquired.slot, &self.0.acquired.walsender);
            return Ok(self.0.call(Priority::Move, sql, &[&message, slot, walsender]).await?);
        }
        Ok(self.0.call(Priority::Move, "SELECT NULL FROM @name@.emit($1)", &[&message]).await?)
    }

    async fn announce_rules(&self) -> Result<(), IngestError> {
        let check =
            async { self.0.check_rules(&mut *answered(self.0.pool.lease(Priority::Move)).await?).await };
        self.0.during(check).await?;
        // With no table there is no stream, and so no handle.
        let lacks_time = |it: &Arc<Catalog>| it.terms_since.is_none() && !it.tables.is_empty();
        if self.0.catalog.borrow().as_ref().is_some_and(lacks_time) {
            self.emit(Some(CatalogEvent::TermsBegan(seconds_since_1970() as u32))).await?;
        }
        Ok(())
    }

    fn database(&self) -> &str {
        sv_ports::database_of(&self.0.acquired.identity)
    }

    async fn were_shapes_kept_elsewhere(&self) -> Result<bool, IngestError> {
        #[derive(serde::Deserialize)]
        struct Kept {
            addresses: Option<Vec<u64>>,
            deployment: Option<u64>,
        }
        let kept: Vec<Kept> = self.0.call(Priority::Move, KEPT_SHAPES, &[]).await?;
        let here = self.0.target.hosts.hashes();
        Ok(kept.into_iter().any(|Kept { addresses, deployment }| {
            addresses.is_some_and(|at| !at.iter().any(|it| here.contains(it)))
                || deployment.is_some() && deployment != self.0.target.deployment
        }))
    }

    async fn kept_shapes(&self) -> Result<Vec<Arc<ShapesVersion>>, IngestError> {
        Ok(self.0.call(Priority::Move, KEPT_SHAPES, &[]).await?)
    }

    /// This row stays in `facts`. The decoder ignores it, as another history's. A table of its own
    /// would stop every subscriber to a publication `FOR ALL TABLES` at the upgrade.
    async fn keep_shapes(&self, versions: &[Arc<ShapesVersion>]) -> Result<(), IngestError> {
        let sql = "WITH former AS (DELETE FROM @name@.facts WHERE history = 'shapes') \
            INSERT INTO @name@.facts SELECT 'shapes', $1::json FROM @name@.require_slot($2, $3) RETURNING NULL";
        let AcquiredSlot { slot, walsender, .. } = &self.0.acquired;
        let mut kept = serde_json::json!(versions);
        for version in kept.as_array_mut().into_iter().flatten() {
            version["addresses"] = self.0.target.hosts.hashes().into();
            version["deployment"] = self.0.target.deployment.into();
        }
        Ok(self.0.call(Priority::Move, sql, &[&in_ascii(&kept), slot, walsender]).await?)
    }

    async fn keep_time(&self, time: ReplicatedTime) -> Result<bool, IngestError> {
        let AcquiredSlot { slot, walsender, .. } = &self.0.acquired;
        let (sql, time) =
            ("SELECT to_json(@name@.keep_time($1, $2, $3))", serde_json::json!(time).to_string());
        let is_kept = self.0.call(Priority::Move, sql, &[slot, walsender, &time]).await?;
        promotion::wait_for_standbys(&self.0, self.head().await?).await?;
        Ok(is_kept)
    }

    async fn kept_times(&self) -> Result<Vec<ReplicatedTime>, IngestError> {
        let sql = "SELECT coalesce(json_agg(message::json), '[]') FROM @name@.facts WHERE history = 'times'";
        Ok(self.0.call(Priority::Move, sql, &[]).await?)
    }

    async fn describe(&self, table: TableName) -> Result<Table, IngestError> {
        let functions = self.0.target.sql("@name@");
        let read = async {
            crate::describe::table(&mut *self.0.pool.lease(Priority::FirstSync).await?, &functions, &table)
                .await
        };
        self.0.during(answered(read)).await?.map_err(IngestError::Invalid)
    }

    async fn statistics(&self, table: TableId) -> Result<Vec<Column>, IngestError> {
        // The pool's short lock timeout stays in force, so a table that is locked is left for next time.
        let sql = self.0.target.sql("SELECT coalesce(@name@.describe($1) -> 'columns', '[]')");
        let read =
            async { self.0.pool.lease(Priority::FirstSync).await?.json(&sql, &[&table.0.to_string()]).await };
        Ok(self.0.during(answered(read)).await?)
    }

    async fn collation(&self, id: CollationId) -> Result<CollationReport, IngestError> {
        let report = async {
            let mut connection = self.0.pool.lease(Priority::FirstSync).await?;
            Ok(collations::report(&mut connection, &self.0.target.sql("@name@"), &id).await)
        };
        self.0.during(answered(report)).await?
    }

    async fn head(&self) -> Result<Position, IngestError> {
        Ok(self.0.call(Priority::Move, "SELECT @name@.head()", &[]).await?)
    }

    async fn visible_head(&self) -> Result<Position, IngestError> {
        promotion::confirm_primary_if_in_doubt(&self.0).await?;
        Ok(self.0.call(Priority::Move, "SELECT @name@.wal_end() - 1", &[]).await?)
    }

    async fn confirm_primary(&self) -> Result<(), IngestError> {
        Ok(promotion::confirm_primary(&self.0).await?)
    }

    async fn clock(&self) -> Result<Option<i64>, IngestError> {
        let sql = "SELECT to_json((extract(epoch FROM clock_timestamp()) * 1000000)::int8)";
        Ok(self.0.call(Priority::Move, sql, &[]).await?)
    }

    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        // The statement's snapshot is taken before the position is read. An asynchronous commit is visible before it
        // is flushed, so the position is the end of what has been written.
        let sql = "SELECT json_build_array(pg_current_snapshot()::text, pg_current_wal_insert_lsn() - '0/0')";
        let (snapshot, end): (Snapshot, Position) = self.0.call(Priority::Move, sql, &[]).await?;
        Ok(snapshot.ending_at(end.before()))
    }

    async fn restart_record(&self, saved: &SavedLog) -> Result<RestartRecord, IngestError> {
        Ok(incarnations::restart_record(&self.0, saved).await?)
    }

    async fn begin_incarnation(&self, epoch: Epoch, after: Position) -> Result<Incarnation, IngestError> {
        Ok(incarnations::begin(&self.0, epoch, after).await?)
    }

    async fn record_broadcast_limit(&self) -> Result<(), IngestError> {
        Ok(incarnations::record_broadcast_limit(&self.0).await?)
    }

    async fn read(
        &self,
        table: Arc<Table>,
        arrangement: Arrangement,
        keys: KeysToRead<'_>,
        priority: Priority,
    ) -> Result<Fill, IngestError> {
        Ok(read::start(self.0.clone(), table, arrangement.by, Some(keys), priority).await?)
    }

    async fn scan_keys(&self, table: Arc<Table>, arrangement: Arrangement) -> Result<Fill, IngestError> {
        Ok(read::start(self.0.clone(), table, arrangement.by, None, Priority::Scan).await?)
    }
}
