//! Inspecting the server, making and taking over the slot, and removing all that the engine has made.

use std::time::Duration;

use serde::Deserialize;
use sv_model::{Position, one_line};
use sv_ports::{HeldStream, IngestError, Outage};

use crate::client::Connection;
use crate::config::{Config, Target};
use crate::error::{Error, Result, code};
use crate::installation::{FORMER_IDENTITIES, uninstall_scripts};
use crate::promotion::FAILOVER_SLOTS_VERSION;

const HAS_TRACES: &str = "SELECT to_json(EXISTS (SELECT FROM pg_publication WHERE pubname = '@name@_facts') \
    OR EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND refobjid = to_regnamespace('@name@')))";

const COUNT_TABLES: &str = "SELECT to_json(greatest(count(*), (SELECT count(*) FROM pg_roles WHERE starts_with(rolname, 'sharedview_reader_')))) \
    FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '@name@'";

/// The statements that drop our triggers from the application's tables. The schema would take those with it, but one
/// transaction cannot lock thousands of partitions.
const DROP_TRIGGERS: &str = "SELECT to_json(ARRAY(SELECT format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass) \
    FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid \
    WHERE tgname IN ('@name@_truncated', '@name@_unchecked') AND pronamespace = to_regnamespace('@name@') AND tgparentid = 0 \
    AND pg_has_role(proowner, relowner, 'USAGE') AND has_schema_privilege(proowner, relnamespace, 'USAGE') ORDER BY tgrelid))";

/// The answer to `sql/server.sql`.
#[derive(Deserialize)]
pub struct Server {
    pub version: u32,
    /// The engine's role, quoted for SQL.
    pub role: String,
    pub is_standby: bool,
    /// See [`sv_ports::SourceServer::started_at`].
    pub started_at: i64,
    pub wal_level: String,
    pub encoding: String,
    pub may_replicate: bool,
    pub may_create: bool,
    pub is_superuser: bool,
    pub provider: Option<Provider>,
    /// Whether the role has an owner's rights on any of the application's tables.
    pub owns_tables: bool,
    /// Whether the walsender can say where the catalog was written. See [`crate::catalog_notices`].
    pub may_use_notices: bool,
    pub synchronous_standbys: String,
    pub slot_wal_is_limited: bool,
    pub max_slots: i64,
    pub free_slots: i64,
    pub max_walsenders: i64,
    pub free_walsenders: i64,
    pub has_publication: bool,
    /// A value that changes when Postgres recovers from a crash. It is set only if the engine's publication is
    /// `FOR ALL TABLES`, since its own walsender can then be the cause. See `sql/detaching.sql`.
    pub last_recovery: Option<String>,
    /// Someone else's publication `FOR ALL TABLES`, which takes in the engine's own tables too.
    pub all_tables_publication: Option<String>,
    /// Whether something else may be reading publications of this database. Postgres does not say which.
    pub may_have_subscribers: bool,
    /// Whether an administrator is running `pg_restore` on this database.
    pub is_restoring: bool,
    /// Whether the application's role has the schema's name, so that its unqualified names would lead there.
    pub schema_captures_tables: bool,
    pub schema: Option<Schema>,
    pub slot_name: String,
    pub slot: Option<Slot>,
}

/// The sign that the server is hosted, so that no customer is a superuser.
#[derive(Deserialize)]
pub struct Provider {
    /// The provider's stand-in for a superuser.
    pub role: String,
    /// Whether the engine's role is a member of that one.
    pub is_administrator: bool,
}

#[derive(Deserialize)]
pub struct Schema {
    pub is_trusted: bool,
    pub is_ours: bool,
    /// Whether an upgrade would add a table and a column, and no operator has said that subscribers have them.
    pub would_outgrow_subscribers: bool,
    /// Whether a subscription writes to its tables what another database's engine does.
    pub is_subscribed: bool,
}

#[derive(Deserialize)]
pub struct Slot {
    pub is_ours: bool,
    pub holder: Option<u32>,
    pub is_temporary: bool,
    /// Whether the holder's ingester has been paused or cut off for 15 seconds.
    pub is_abandoned: bool,
    pub stream: Option<HeldStream>,
    /// The confirmed position, or `None` while the slot is being made.
    pub confirmed: Option<u64>,
    /// Whether it was invalidated, or has `two_phase` and so sends transactions before they commit.
    pub is_lost: bool,
    /// Whether standbys may copy it.
    pub is_failover: bool,
    /// Whether this server copied it from a primary, when it was a standby.
    pub is_copy: bool,
    pub retained_bytes: Option<i64>,
}

impl Slot {
    /// The position after which the slot sends commits. Postgres sends those at or after its confirmed position.
    pub fn start(&self) -> Position {
        Position(self.confirmed.unwrap_or_default()).before()
    }
}

impl Server {
    pub fn has_failover_slots(&self) -> bool {
        self.version >= FAILOVER_SLOTS_VERSION
    }

    pub fn may_install(&self) -> bool {
        self.schema.as_ref().map_or(self.may_create, |schema| schema.is_ours)
    }

    pub async fn inspect(connection: &mut Connection, target: &Target) -> Result<Server> {
        let server: Server = connection.json(&target.sql(include_str!("../sql/server.sql")), &[]).await?;
        Ok(Server { role: one_line(&server.role), ..server })
    }
}

/// Creating a slot waits for every transaction that is writing, however long that takes.
pub async fn create_slot(connection: &mut Connection, server: &Server) -> Result<()> {
    let slot = &*server.slot_name;
    tracing::info!(slot, "creating the replication slot, once the transactions now running have ended");
    let failover = if server.has_failover_slots() { ", failover => true" } else { "" };
    let sql = format!(
        "SELECT pg_create_logical_replication_slot($1, 'pgoutput'{failover}) FROM set_config('lock_timeout', '0', true)"
    );
    connection.execute(&sql, &[slot]).await
}

pub async fn drop_slot(connection: &mut Connection, slot: &str) -> Result<()> {
    let sql = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots \
        WHERE slot_name = $1 AND database = current_database()";
    connection.execute(sql, &[slot]).await
}

/// Ends the walsender that holds the slot, and waits until the slot is free or has another holder.
pub async fn evict(connection: &mut Connection, slot: &str, holder: u32) -> Result<()> {
    let holding = "FROM pg_replication_slots WHERE slot_name = $1 AND active_pid = $2";
    let parameters = [slot, &holder.to_string()];
    // Once is not enough: a walsender whose socket is full blocks again, on telling its client why it ends.
    let terminate = format!("SELECT to_json(count(pg_terminate_backend(active_pid)) > 0) {holding}");
    for _ in 0..400 {
        if !connection.json::<bool>(&terminate, &parameters).await? {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    Err(Error::SlotTaken)
}

/// Removes the slot, publications, triggers, schema and readers, and puts back the tables' replica identities.
pub async fn uninstall(config: &Config) -> Result<(), IngestError> {
    let target = config.validate()?;
    let mut connection = target.connect().await?;
    let server = Server::inspect(&mut connection, &target).await?;
    drop_slot(&mut connection, &server.slot_name).await.map_err(|error| {
        match error.is(code::OBJECT_IN_USE) {
            true => Error::Misconfigured(
                "an ingester is using the slot, and would make it again: stop it first".into(),
            ),
            false => error,
        }
    })?;
    let identities = identity_scripts(&mut connection, &target).await?;
    // If the engine has never been here, a schema or a publication of its name is somebody else's.
    let has_traces = connection.json::<bool>(&target.sql(HAS_TRACES), &[]).await? || server.slot.is_some();
    let mut scripts = Vec::new();
    if has_traces {
        let triggers = brief_transactions(&mut connection, &target.sql(DROP_TRIGGERS)).await?;
        scripts =
            uninstall_scripts(&target, triggers, connection.json(&target.sql(COUNT_TABLES), &[]).await?);
    }
    scripts.extend(identities);
    for (done, script) in scripts.iter().enumerate() {
        let problem = match run_between_locks(&mut connection, script).await {
            Ok(()) => continue,
            Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => {
                format!("run as a superuser:\n{}", scripts[done..].join("\n"))
            }
            Err(error) if error.is_contention() => {
                "run this again once the long transactions in pg_stat_activity have ended".into()
            }
            Err(Error::Server { code, message, .. }) if code == code::RIGHT_REVOKED => message,
            Err(error) => return Err(error.into()),
        };
        return Err(Outage::Misconfigured(format!("the slot is gone. For the rest, {problem}")).into());
    }
    Ok(())
}

/// A relation that another engine or publication needs to log whole rows is left as it is.
async fn identity_scripts(connection: &mut Connection, target: &Target) -> Result<Vec<String>> {
    let marked = "ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgname = 'sharedview_replica_identity')";
    let sql = format!(
        "SELECT to_json(ARRAY(SELECT concat_ws('; ', restoring, forgetting) FROM (\n{}) former \
        WHERE NOT is_needed_by_others ORDER BY relation))",
        FORMER_IDENTITIES.replace("$1", marked)
    );
    brief_transactions(connection, &target.sql(&sql)).await
}

/// A transaction for each statement that the query lists, so that the application waits for one lock at a time.
async fn brief_transactions(connection: &mut Connection, query: &str) -> Result<Vec<String>> {
    let statements: Vec<String> = connection.json(query, &[]).await?;
    let script =
        |statements| format!("BEGIN; SET LOCAL lock_timeout = '500ms'; {}; COMMIT;", one_line(statements));
    Ok(statements.iter().map(|statements| script(statements)).collect())
}

/// Runs a script that gives way at a lock, a few times if need be. The pauses let the application's queue drain.
async fn run_between_locks(connection: &mut Connection, script: &str) -> Result<()> {
    for _ in 0..5 {
        match connection.script(script).await {
            Err(error) if error.is_contention() => connection.script("ROLLBACK").await?,
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    connection.script(script).await
}
