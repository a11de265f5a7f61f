//! The schema, triggers and publications that the engine keeps in the database: installing, upgrading and
//! repairing them.

use serde::Deserialize;
use sv_model::{Clock, TableId};

use crate::client::Connection;
use crate::config::Target;
use crate::error::{Error, Result, code};
use crate::own_objects;
use crate::setup::{Server, drop_slot};

/// Raise this whenever a script changes. An engine that finds a lower version installed runs the scripts again, and one
/// that finds a higher version uses it. So keep what earlier builds call: see `CONTRIBUTING.md`.
const VERSION: u32 = 40;
const SCRIPTS: &[&str] = &[
    include_str!("../sql/schema.sql"),
    include_str!("../sql/publications.sql"),
    include_str!("../sql/catalog_events.sql"),
    include_str!("../sql/incarnations.sql"),
    include_str!("../sql/stuck.sql"),
    include_str!("../sql/catalog_check.sql"),
    include_str!("../sql/detaching.sql"),
    include_str!("../sql/keys.sql"),
    include_str!("../sql/locks.sql"),
    include_str!("../sql/joining.sql"),
    include_str!("../sql/admission.sql"),
    include_str!("../sql/unannounced.sql"),
    include_str!("../sql/unstreamed.sql"),
    include_str!("../sql/identity.sql"),
    include_str!("../sql/major_upgrades.sql"),
    include_str!("../sql/serializable.sql"),
    include_str!("../sql/triggers.sql"),
    include_str!("../sql/inference.sql"),
    include_str!("../sql/dead_rows.sql"),
    include_str!("../sql/doubts.sql"),
    include_str!("../sql/released.sql"),
    include_str!("../sql/column_versions.sql"),
    include_str!("../sql/temporary.sql"),
    include_str!("../sql/reads.sql"),
    include_str!("../sql/leftovers.sql"),
    include_str!("../sql/clean_restores.sql"),
    include_str!("../sql/repair.sql"),
];
const EVENT_TRIGGERS: &str = include_str!("../sql/event_triggers.sql");
const DAMAGE: &str = include_str!("../sql/damage.sql");
pub const FORMER_IDENTITIES: &str = include_str!("../sql/former_identities.sql");
const OTHERS_OBJECTS: &str = include_str!("../sql/others_objects.sql");
/// Every script that installs, upgrades or drops the schema begins with this.
const LEAVE_OTHERS_ALONE: &str = include_str!("../sql/leave_others_alone.sql");
const DROP_SCHEMA: &str = include_str!("../sql/drop_schema.sql");
/// This commits first. A command would otherwise wait in a trigger for the schema's tables, and fail once they had gone.
const DROP_EVENT_TRIGGERS: &str = "\
DO $$ DECLARE ours name; BEGIN
  FOR ours IN SELECT evtname FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
      WHERE pronamespace = to_regnamespace('@name@') AND starts_with(evtname, '@name@_') LOOP
    EXECUTE format('DROP EVENT TRIGGER %I', ours);
  END LOOP;
END $$;\n";
const DROP_PUBLICATIONS: &str = "DROP PUBLICATION IF EXISTS @name@, @name@_facts;\n";
const TABLES_IN_A_TRANSACTION: usize = 200;
const SAFE_SEARCH_PATH: &str = "SET LOCAL search_path = pg_catalog, pg_temp;\n";
const REQUIRE_OWN_SCHEMA: &str = include_str!("../sql/require_own_schema.sql");

pub const INSTALLATION: &str = "SELECT json_build_object('secret', secret, \
    'watchers', @name@.event_trigger_versions(), 'channel', @name@.events_publication_version(), 'facts', '@name@.facts'::regclass::oid::int8, \
    'publication', (SELECT oid FROM pg_publication WHERE pubname = '@name@')) FROM @name@.settings";

/// Identifies what is installed. A session lasts only as long as this stays the same.
#[derive(Clone, Deserialize, PartialEq)]
pub struct Installation {
    pub secret: String,
    /// Identifies the event triggers, or is `None` unless all of them fire.
    pub watchers: Option<String>,
    /// The table whose rows are catalog events.
    #[serde(rename = "facts")]
    pub catalog_events: TableId,
    /// Identifies the publication of that table.
    channel: Option<String>,
    /// Identifies the publication of the application's tables.
    publication: Option<String>,
}

/// The answer to `sql/inventory.sql`.
#[derive(Deserialize)]
struct Inventory {
    /// `None` for the early versions, which did not record it in the schema's comment.
    version: Option<u32>,
    /// Whether the schema has the checksum that was recorded with the version.
    is_as_installed: bool,
    has_tables: bool,
    /// As on a subscriber, where the tables have our names but not our types.
    has_only_tables: bool,
    /// As after a restore that stopped before the indexes. The scripts add none to a table that exists.
    lacks_keys: bool,
    has_rights: bool,
    /// Whether a role with fewer rights has added a function, a table or a trigger, which we would run.
    has_foreign_objects: bool,
    publishes_events: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum SchemaState {
    /// There is no schema, or it is empty, or this role cannot trust it.
    Missing,
    /// Parts are missing, or are not ours. It must be dropped and installed again.
    Broken,
    /// The scripts must be run over it.
    Outdated,
    /// It is sound, but this role has yet to be given the rights to it.
    Ungranted,
    Current,
}

/// What an inspection finds of the installation.
pub struct Condition {
    pub schema: SchemaState,
    /// Whether this role has the rights that an engine needs on what is in the schema.
    pub has_rights: bool,
    pub has_event_triggers: bool,
    /// The rows of `sql/damage.sql`: each a problem, and the SQL that undoes it.
    pub damage: Vec<(String, String)>,
    /// What the engine did not make, and would have to change or drop in order to install the schema.
    pub others_objects: Vec<String>,
    publishes_events: bool,
}

impl Condition {
    /// Leaves the database unchanged.
    pub async fn inspect(connection: &mut Connection, server: &Server, target: &Target) -> Result<Condition> {
        let others = format!(
            "SELECT to_json(ARRAY(SELECT pg_describe_object(classid, objid, 0) FROM (\n{OTHERS_OBJECTS}) o ORDER BY objid))"
        );
        let mut condition = Condition {
            schema: SchemaState::Missing,
            has_rights: false,
            has_event_triggers: false,
            damage: Vec::new(),
            others_objects: connection.json(&render(target, &others), &[]).await?,
            publishes_events: false,
        };
        if !server.schema.as_ref().is_some_and(|schema| schema.is_trusted) {
            return Ok(condition);
        }
        let inventory = render(target, include_str!("../sql/inventory.sql"));
        let Some(found): Option<Inventory> = connection.json(&inventory, &[]).await? else {
            return Ok(condition);
        };
        condition.has_rights = found.has_rights;
        condition.schema = match found.version {
            _ if found.has_foreign_objects || found.has_only_tables || found.lacks_keys => {
                SchemaState::Broken
            }
            Some(VERSION) if !found.is_as_installed => SchemaState::Broken,
            _ if !found.has_tables => SchemaState::Missing,
            Some(VERSION..) if found.publishes_events && found.has_rights => SchemaState::Current,
            Some(VERSION..) if found.publishes_events => SchemaState::Ungranted,
            _ => SchemaState::Outdated,
        };
        if condition.can_be_called() {
            condition.publishes_events = found.publishes_events;
            let damage =
                format!("SELECT coalesce(json_agg(ARRAY[problem, remedy]), '[]') FROM (\n{DAMAGE}) d");
            condition.damage = connection.json(&render(target, &damage), &[]).await?;
        }
        if condition.schema == SchemaState::Current {
            let watched = target.sql("SELECT to_json(@name@.event_trigger_versions() IS NOT NULL)");
            condition.has_event_triggers = connection.json(&watched, &[]).await?;
        }
        Ok(condition)
    }

    /// Whether the schema is what this version or an earlier one installed, and this role may use it.
    pub fn can_be_called(&self) -> bool {
        self.schema == SchemaState::Current
            || self.schema == SchemaState::Outdated && self.has_rights && self.others_objects.is_empty()
    }

    pub fn is_complete(&self, server: &Server) -> bool {
        self.schema == SchemaState::Current && self.has_event_triggers && server.has_publication
    }
}

/// The result does not depend on the server's version, since `pg_upgrade` and a dump take what is installed to another.
fn render(target: &Target, script: &str) -> String {
    let script = script
        .replace("@damage@", DAMAGE)
        .replace("@drop_guard@", include_str!("../sql/drop_guard.sql"))
        .replace("@former_signatures@", &own_objects::former_signatures())
        .replace("@clock@", &Clock::TABLE.0.to_string())
        .replace("@former_identities@", FORMER_IDENTITIES)
        .replace("@others_objects@", OTHERS_OBJECTS)
        .replace("@checksum@", include_str!("../sql/checksum.sql"))
        .replace("@contents@", &own_objects::fill_in(include_str!("../sql/contents.sql"), SCRIPTS));
    target.sql(&script).replace("@version@", &VERSION.to_string())
}

/// If the database moves to a later version, [`repair_publication`] gives it the options of that one.
pub fn publication_script(server: &Server, target: &Target) -> String {
    let generated = if server.version >= 180_000 { ", publish_generated_columns = stored" } else { "" };
    format!("CREATE PUBLICATION {} WITH (publish_via_partition_root = true{generated});", target.name)
}

/// The script that a superuser runs on the engine's behalf. The triggers run with their owner's rights, so nothing
/// that another role made is kept, and the engine's role may use the schema but not change it.
pub fn administrator_script(server: &Server, target: &Target) -> String {
    // Making the schema fails if another role has made one since it was dropped.
    let parts = [&[DROP_SCHEMA, "CREATE SCHEMA @name@;\n"], SCRIPTS, &[EVENT_TRIGGERS]].concat();
    with_grants(server, target, &parts)
}

/// The script with which an administrator upgrades a schema that is [`SchemaState::Outdated`]. It keeps the tables and
/// the event triggers, so that no client refetches.
pub fn upgrade_script(server: &Server, target: &Target) -> String {
    with_grants(server, target, &[&[REQUIRE_OWN_SCHEMA], SCRIPTS].concat())
}

/// The script for a schema that is [`SchemaState::Ungranted`]. It does not disturb an engine that runs as another role.
pub fn grants_script(server: &Server, target: &Target) -> String {
    with_grants(server, target, &[REQUIRE_OWN_SCHEMA])
}

/// The script with which an administrator runs these calls of `admit`. It refuses a lesser role's schema, whose function
/// that would be.
pub fn admission_script(target: &Target, calls: &str) -> String {
    let calls = format!("{calls}  PERFORM {}.note_offered();\n", target.name);
    as_one_statement(target, &[SAFE_SEARCH_PATH, REQUIRE_OWN_SCHEMA], &calls)
}

/// The scripts that remove all that the engine has made for this many tables, apart from the slot. `triggers` are those that
/// take its triggers off the application's tables.
pub fn uninstall_scripts(target: &Target, triggers: Vec<String>, tables: usize) -> Vec<String> {
    let shares = tables / TABLES_IN_A_TRANSACTION + 1;
    let share = |share: usize| {
        include_str!("../sql/uninstall.sql")
            .replace("@shares@", &shares.to_string())
            .replace("@share@", &share.to_string())
    };
    let mut scripts = vec![as_one_statement(target, &[LEAVE_OTHERS_ALONE, DROP_EVENT_TRIGGERS], "")];
    scripts.extend(triggers);
    scripts.extend((1..shares).map(|it| as_one_statement(target, &[SAFE_SEARCH_PATH, &share(it)], "")));
    scripts.push(as_one_statement(
        target,
        &[LEAVE_OTHERS_ALONE, DROP_SCHEMA, DROP_PUBLICATIONS, &share(0)],
        "",
    ));
    scripts
}

/// psql can be set to go on after an error. A script is therefore one statement, so that nothing runs after a refusal.
/// `last` is run as it is, since it may have a role's name.
fn as_one_statement(target: &Target, scripts: &[&str], last: &str) -> String {
    let unused = |tag: &String| !last.contains(tag);
    let tag = (1..).map(|number| format!("$script{number}$")).find(unused).expect("they never run out");
    let execute = |script: &&str| format!("EXECUTE $part$\n{}$part$;\n", render(target, script));
    let parts = String::from_iter(scripts.iter().map(execute));
    format!(
        "BEGIN;\nDO {tag} BEGIN\nSET LOCAL standard_conforming_strings = on;\n{parts}{last}END {tag};\nCOMMIT;"
    )
}

fn with_grants(server: &Server, target: &Target, scripts: &[&str]) -> String {
    let grants = format!(
        "GRANT USAGE ON SCHEMA {0} TO {1};\n\
         GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA {0} TO {1};\n\
         REVOKE INSERT, UPDATE, DELETE ON {0}.withdrawn, {0}.admitted FROM {1};\n\
         GRANT SELECT, UPDATE ON ALL SEQUENCES IN SCHEMA {0} TO {1};\n\
         GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA {0} TO {1};\n",
        target.name, server.role
    );
    as_one_statement(target, &[&[LEAVE_OTHERS_ALONE], scripts].concat(), &grants)
}

/// If this script installs or upgrades the schema, returns the grants with which it ends.
pub fn grants_of_installer(script: &str) -> Option<&str> {
    let (_, last) = script.rsplit_once("$part$;\n")?;
    last.starts_with("GRANT USAGE ON SCHEMA").then_some(last.rsplit_once("END $script")?.0)
}

/// Makes or repairs whatever needs it, apart from the slot.
pub async fn install(
    connection: &mut Connection,
    server: &Server,
    found: &Condition,
    target: &Target,
) -> Result<Installation> {
    if !found.is_complete(server) {
        complete(connection, target).await?;
    }
    log_repairs(&connection.json::<Vec<String>>(&target.sql("SELECT to_json(@name@.repair())"), &[]).await?);
    repair_publication(connection, target).await?;
    let installation: Option<Installation> = connection.json(&target.sql(INSTALLATION), &[]).await?;
    installation.ok_or(Error::SetupChanged)
}

pub async fn repair_publication(connection: &mut Connection, target: &Target) -> Result<()> {
    connection.execute(&target.sql("SELECT @name@.repair_publication()"), &[]).await
}

pub fn log_repairs(problems: &[String]) {
    problems.iter().for_each(|problem| tracing::warn!(problem, "repaired the engine's schema"));
}

/// Ingesters that start together take turns, so each inspects the database again. Any role can hold the lock
/// that they queue for, which is why it is taken only when there is work to do.
async fn complete(connection: &mut Connection, target: &Target) -> Result<()> {
    let begin = "BEGIN; SET LOCAL lock_timeout = '8s'; SELECT pg_advisory_xact_lock(hashtext('@name@'))";
    connection.script(&target.sql(begin)).await?;
    let server = Server::inspect(connection, target).await?;
    let found = Condition::inspect(connection, &server, target).await?;
    // These can refuse, so they come before the one step that no rollback undoes.
    if found.schema != SchemaState::Current {
        connection.script(&render(target, LEAVE_OTHERS_ALONE)).await?;
    }
    if found.schema == SchemaState::Broken {
        connection.script(&render(target, DROP_SCHEMA)).await?;
    }
    if !server.has_publication || !found.publishes_events {
        // A slot cannot decode anything from a time when one of its publications did not exist.
        drop_slot(connection, &server.slot_name).await?;
    }
    if found.schema != SchemaState::Current {
        connection.script(&render(target, &SCRIPTS.concat())).await?;
    }
    // The event triggers are made only if they are missing, since making them again costs every table a refetch.
    if connection.json(&target.sql("SELECT to_json(@name@.event_trigger_versions() IS NULL)"), &[]).await? {
        match connection.script(&format!("SAVEPOINT watch; {}", target.sql(EVENT_TRIGGERS))).await {
            Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => {
                connection.script("ROLLBACK TO watch").await?
            }
            other => other?,
        }
    }
    if !server.has_publication {
        connection.script(&publication_script(&server, target)).await?;
    }
    connection.script("COMMIT").await
}
