//! Making the schema, triggers, publication and slot, and removing them again.

use std::time::Duration;

use serde::Deserialize;
use sv_model::{Position, TableId};
use sv_ports::{IngestError, Outage};

use crate::client::Connection;
use crate::config::{Config, Target};
use crate::error::{Error, Result, code};

/// Raise it whenever a script changes, and they are run again.
const VERSION: u32 = 12;
const SCRIPTS: [&str; 8] = [
    include_str!("../sql/schema.sql"),
    include_str!("../sql/catalog_events.sql"),
    include_str!("../sql/incarnations.sql"),
    include_str!("../sql/look.sql"),
    include_str!("../sql/tables.sql"),
    include_str!("../sql/unseen.sql"),
    include_str!("../sql/identity.sql"),
    include_str!("../sql/triggers.sql"),
];
const WATCH: &str = include_str!("../sql/watch.sql");

pub const INSTALLATION: &str = "SELECT json_build_object('secret', secret, 'version', version, \
    'watchers', @name@.watchers(), 'channel', @name@.channel(), 'facts', '@name@.facts'::regclass::oid::int8, \
    'publication', (SELECT oid FROM pg_publication WHERE pubname = '@name@')) FROM @name@.settings";

/// The answer to `sql/server.sql`.
#[derive(Deserialize)]
pub struct Server {
    pub version: u32,
    /// Quoted.
    pub role: String,
    pub is_standby: bool,
    pub wal_level: String,
    pub encoding: String,
    pub may_replicate: bool,
    pub may_create: bool,
    pub is_superuser: bool,
    pub synchronous_standbys: String,
    pub slot_wal_is_limited: bool,
    pub max_slots: i64,
    pub free_slots: i64,
    pub has_publication: bool,
    pub schema: Option<Schema>,
    pub slot_name: String,
    pub slot: Option<Slot>,
}

#[derive(Deserialize)]
pub struct Schema {
    pub is_trusted: bool,
    pub is_ours: bool,
    pub is_usable: bool,
    pub is_filled: bool,
}

#[derive(Deserialize)]
pub struct Slot {
    pub is_ours: bool,
    pub holder: Option<u32>,
    /// `None` while it is being made.
    pub confirmed: Option<u64>,
    pub is_lost: bool,
    pub retained_bytes: Option<i64>,
}

impl Slot {
    /// It sends the commits after this, which are those at or after its confirmed position.
    pub fn start(&self) -> Position {
        Position(self.confirmed.unwrap_or_default()).before()
    }
}

/// A session lasts only as long as this stays the same.
#[derive(Clone, Deserialize, PartialEq)]
pub struct Installation {
    pub secret: String,
    version: u32,
    pub watchers: Option<String>,
    /// The table whose rows are catalog events.
    #[serde(rename = "facts")]
    pub catalog_events: TableId,
    /// `None` if they are not all published.
    channel: Option<String>,
    publication: Option<String>,
}

impl Installation {
    pub fn is_outdated(&self) -> bool {
        self.version < VERSION || self.channel.is_none()
    }
}

impl Server {
    pub async fn inspect(connection: &mut Connection, target: &Target) -> Result<Server> {
        connection.json(&target.sql(include_str!("../sql/server.sql")), &[]).await
    }

    pub async fn installation(
        &self,
        connection: &mut Connection,
        target: &Target,
    ) -> Result<Option<Installation>> {
        match &self.schema {
            Some(schema) if schema.is_trusted && schema.is_usable && schema.is_filled => {
                connection.json(&target.sql(INSTALLATION), &[]).await
            }
            _ => Ok(None),
        }
    }

    fn render(&self, target: &Target, script: &str) -> String {
        // Without the last, Postgres 18 fails updates to a table that has a generated column.
        let options = format!(
            "publish = 'insert, update, delete, truncate', publish_via_partition_root = true{}",
            if self.version >= 180_000 { ", publish_generated_columns = stored" } else { "" }
        );
        target.sql(script).replace("@options@", &options).replace("@version@", &VERSION.to_string())
    }

    pub fn publication_script(&self, target: &Target) -> String {
        self.render(target, "CREATE PUBLICATION @name@ WITH (@options@);")
    }

    /// For a superuser to run on the engine's behalf. The triggers run with their owner's rights, so nothing
    /// that another role made is kept, and the engine's role may use the schema but not change it.
    pub fn administrator_script(&self, target: &Target) -> String {
        let role = &self.role;
        let grants = format!(
            "GRANT USAGE ON SCHEMA {0} TO {role};\n\
             GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA {0} TO {role};\n\
             GRANT SELECT, UPDATE ON ALL SEQUENCES IN SCHEMA {0} TO {role};\n\
             GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {0} TO {role};",
            target.name
        );
        let scripts = format!("DROP SCHEMA IF EXISTS @name@ CASCADE;\n{}\n{WATCH}", SCRIPTS.join("\n"));
        format!("BEGIN;\n{}{grants}\nCOMMIT;", self.render(target, &scripts))
    }
}

/// Makes whatever is missing, apart from the slot. Ingesters that start together take turns.
pub async fn install(connection: &mut Connection, target: &Target) -> Result<Installation> {
    // Any role can hold the lock below, so it is taken only if there is work to do.
    let server = Server::inspect(connection, target).await?;
    if let Some(found) = server.installation(connection, target).await?
        && server.has_publication
        && !found.is_outdated()
        && found.watchers.is_some()
    {
        return Ok(found);
    }
    connection
        .script(
            &target.sql(
                "BEGIN; SET LOCAL lock_timeout = '8s'; SELECT pg_advisory_xact_lock(hashtext('@name@'))",
            ),
        )
        .await?;
    let server = Server::inspect(connection, target).await?;
    let found = server.installation(connection, target).await?;
    let is_outdated = found.as_ref().is_none_or(Installation::is_outdated);
    if !server.has_publication || found.as_ref().is_none_or(|found| found.channel.is_none()) {
        // A slot cannot decode anything from a time when one of its publications did not exist.
        drop_slot(connection, &server.slot_name).await?;
    }
    if is_outdated {
        connection.script(&server.render(target, &SCRIPTS.concat())).await?;
    }
    if is_outdated || found.is_some_and(|found| found.watchers.is_none()) {
        match connection.script(&format!("SAVEPOINT watch; {}", target.sql(WATCH))).await {
            Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => {
                connection.script("ROLLBACK TO watch").await?
            }
            other => other?,
        }
    }
    if !server.has_publication {
        connection.script(&server.publication_script(target)).await?;
    }
    let installation = connection.json(&target.sql(INSTALLATION), &[]).await?;
    connection.script("COMMIT").await?;
    Ok(installation)
}

/// This waits for every transaction that is writing, however long that takes.
pub async fn create_slot(connection: &mut Connection, slot: &str) -> Result<()> {
    tracing::info!(slot, "creating the replication slot, once the transactions now running have ended");
    let sql = "SELECT pg_create_logical_replication_slot($1, 'pgoutput') FROM set_config('lock_timeout', '0', true)";
    connection.execute(sql, &[slot]).await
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

/// Removes the slot, publication, triggers and schema. Tables keep their replica identity.
pub async fn uninstall(config: &Config) -> Result<(), IngestError> {
    let target = config.validate()?;
    let mut connection = Connection::open(&target.address).await?;
    let server = Server::inspect(&mut connection, &target).await?;
    drop_slot(&mut connection, &server.slot_name).await.map_err(|error| {
        match error.is(code::OBJECT_IN_USE) {
            true => Error::Misconfigured(
                "an ingester is using the slot, and would make it again: stop it first".into(),
            ),
            false => error,
        }
    })?;
    let script =
        target.sql("DROP SCHEMA IF EXISTS @name@ CASCADE; DROP PUBLICATION IF EXISTS @name@, @name@_facts;");
    match connection.script(&script).await {
        Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => Err(Outage::Misconfigured(format!(
            "the slot is gone. For the rest, run as a superuser: {script}"
        ))
        .into()),
        other => Ok(other?),
    }
}
