//! What is wrong with a database, and the SQL that fixes it.
//!
//! The SQL is for one of two readers. A role that owns tables and can install the schema is on its own, so it is given
//! only what it can run, and the rest is in comments. Any other role depends on an administrator, who is given it all.

use std::time::Duration;

use serde::{Deserialize, Deserializer};
use sv_model::one_line;
use sv_ports::IngestError;
use tokio::time::sleep;

use crate::client::{Connection, array, settings};
use crate::config::{Config, SlotPolicy, Target};
use crate::error::{Error, Result};
use crate::installation::{
    Condition, SchemaState, administrator_script, grants_script, publication_script, upgrade_script,
};
use crate::setup::Server;
use crate::{lock_budget, neighbours, others_triggers, promotion, unfit_tables, wal_cost};

/// The fix for a role that works without the administrator's script, which is long and which it may have nobody to
/// run.
const OPTIONAL_INSTALLATION: &str = "-- if you have a role that can make event triggers, have it run what `sharedview doctor --install-sql` prints";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub enum Severity {
    /// The engine will not start.
    Error,
    Warning,
    /// It needs no action.
    Note,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Finding {
    pub severity: Severity,
    pub problem: String,
    /// SQL to run. What is not SQL, or is not for this reader, is in a comment.
    #[serde(deserialize_with = "line")]
    pub fix: String,
}

/// Reads text that Postgres has put names into. A line break in one would end a comment, and the rest would be run.
pub fn line<'de, D: Deserializer<'de>>(text: D) -> Result<String, D::Error> {
    Ok(one_line(&String::deserialize(text)?))
}

/// Examines the database without changing it. If there are no findings, the engine can keep all of its promises.
pub async fn doctor(config: &Config) -> Result<Vec<Finding>, IngestError> {
    let target = config.validate()?;
    let mut connection = match target.connect().await {
        Ok(connection) => connection,
        Err(error) => return Ok(vec![unchecked(Severity::Error, "the engine cannot connect", &error)]),
    };
    let server = Server::inspect(&mut connection, &target).await?;
    let installation = Condition::inspect(&mut connection, &server, &target).await?;
    let mut findings = examine(&server, &installation, &target);
    findings.extend(examine_rival(&server, target.slot));
    let is_on_its_own =
        !server.is_superuser && server.may_install() && (server.owns_tables || server.provider.is_some());
    let tables =
        unfit_tables::examine(&mut connection, &server, &installation, &target, is_on_its_own).await?;
    findings.extend(tables.fixable);
    findings.extend(examine_skipping(&mut connection, &server).await?);
    findings.extend(examine_sessions(&mut connection, &target, config).await?);
    findings.extend(examine_walsender(&mut connection, &server).await?);
    findings.extend(others_triggers::examine(&mut connection, installation.schema).await?);
    findings.extend(examine_lock_room(&mut connection, &server).await?);
    findings.extend(wal_cost::examine(&mut connection).await?);
    findings.extend(promotion::examine(&mut connection, &target).await?);
    // A running engine may have the last walsender that the server allows.
    if server.may_replicate
        && server.slot.as_ref().is_none_or(|slot| slot.holder.is_none())
        && let Err(error) = Connection::open_for_replication(&*target.hosts.primary().await?).await
    {
        findings.push(unchecked(Severity::Error, "the engine cannot connect for replication", &error));
    }
    if is_on_its_own {
        findings.iter_mut().for_each(|finding| leave_to_administrator(finding, &server));
    } else if !server.is_superuser && findings.iter().any(|finding| finding.fix.lines().any(is_statement)) {
        let problem = format!("the role {} cannot run these statements itself", server.role);
        findings.push(Finding {
            severity: Severity::Note,
            problem,
            fix: "-- have an administrator run them".into(),
        });
    }
    findings.extend(tables.of_other_owners);
    findings.iter_mut().for_each(|finding| finding.problem = one_line(&finding.problem));
    findings.sort_by_key(|finding| finding.severity);
    Ok(findings)
}

/// Finds a running engine from which `dev` would take over at its next restart, and so keep it from serving.
fn examine_rival(server: &Server, policy: SlotPolicy) -> Option<Finding> {
    let is_in_use = server.slot.as_ref().is_some_and(|slot| !slot.is_temporary && slot.holder.is_some());
    (policy == SlotPolicy::Temporary && is_in_use).then(|| Finding {
        severity: Severity::Error,
        problem: format!("another engine is reading the slot {}", server.slot_name),
        fix: "-- stop it, or give `dev` another --name".into(),
    })
}

/// Finds what the engine lacks to get past a value that Postgres cannot stream. Any writer could then make every
/// client refetch.
async fn examine_skipping(connection: &mut Connection, server: &Server) -> Result<Vec<Finding>> {
    let (mut findings, role) = (Findings::default(), &server.role);
    let is_streaming = server.slot.as_ref().is_some_and(|slot| slot.holder.is_some());
    for (setting, max, spare, needed) in [
        ("max_replication_slots", server.max_slots, server.free_slots - i64::from(server.slot.is_none()), 1),
        ("max_wal_senders", server.max_walsenders, server.free_walsenders - i64::from(!is_streaming), 2),
    ] {
        if spare < needed {
            findings.warning(
                format!("{setting} leaves no room to skip a value that Postgres cannot stream, so every client would refetch"),
                format!("ALTER SYSTEM SET {setting} = {}; -- then restart Postgres", max + 4),
            );
        }
    }
    let may_deepen = "SELECT to_json(has_parameter_privilege('max_stack_depth', 'SET'))";
    match &server.provider {
        // Only a superuser can grant that.
        Some(provider) => findings.0.iter_mut().for_each(|finding| fit_to_provider(finding, &provider.role)),
        None if server.version < 150_000 || connection.json(may_deepen, &[]).await? => {}
        None => findings.warning(
            "a deeply nested value can overflow the walsender's stack, and every client would then refetch",
            format!("GRANT SET ON PARAMETER max_stack_depth TO {role};"),
        ),
    }
    Ok(findings.0)
}

async fn examine_lock_room(connection: &mut Connection, server: &Server) -> Result<Vec<Finding>> {
    let mut findings = match lock_budget::examine(connection).await {
        // The check of sessions says who has the lock.
        Err(error) if error.is_contention() => Vec::new(),
        found => found?,
    };
    if let Some(provider) = &server.provider {
        findings.iter_mut().for_each(|finding| fit_to_provider(finding, &provider.role));
    }
    Ok(findings)
}

/// The SQL with which a superuser installs the schema and the event triggers for the engine's role.
pub async fn install_sql(config: &Config) -> Result<String, IngestError> {
    let target = config.validate()?;
    let server = Server::inspect(&mut target.connect().await?, &target).await?;
    Ok(administrator_script(&server, &target))
}

/// Rewrites a fix for a server on which nobody may run `ALTER SYSTEM`.
fn fit_to_provider(finding: &mut Finding, provider_role: &str) {
    let is_rds = provider_role == "rds_superuser";
    if let Some(setting) = finding.fix.strip_prefix("ALTER SYSTEM SET ").and_then(|it| it.split(';').next()) {
        let setting =
            if is_rds && setting.starts_with("wal_level") { "rds.logical_replication = 1" } else { setting };
        finding.fix = format!("-- in your provider's console, set {setting}");
    } else if let Some(role) =
        finding.fix.strip_prefix("ALTER ROLE ").and_then(|it| it.strip_suffix(" REPLICATION;"))
        && is_rds
    {
        finding.fix = format!("GRANT rds_replication TO {role};");
    }
}

fn is_statement(line: &str) -> bool {
    !line.starts_with("--")
}

/// Makes a comment of a fix that a role which is on its own cannot run.
fn leave_to_administrator(finding: &mut Finding, server: &Server) {
    let grants_replication = finding.fix.ends_with(" REPLICATION;") || finding.fix.starts_with("GRANT rds_");
    let may_run = grants_replication && server.provider.as_ref().is_some_and(|it| it.is_administrator);
    if may_run || !finding.fix.lines().any(is_statement) {
        return;
    }
    finding.fix = match finding.fix.lines().count() {
        ..=2 => format!("-- have an administrator run: {}", finding.fix.replace('\n', "\n-- ")),
        _ => "-- have an administrator run what `sharedview doctor --install-sql` prints".into(),
    };
}

pub fn unchecked(severity: Severity, what: &str, error: &Error) -> Finding {
    let fix = "-- correct that, and run the doctor again".into();
    Finding { severity, problem: format!("{what}: {error}"), fix }
}

/// Finds a walsender that has WAL to send while its slot stands still. This takes two seconds only if it does.
async fn examine_walsender(connection: &mut Connection, server: &Server) -> Result<Option<Finding>> {
    let busy_at = "SELECT to_json(confirmed_flush_lsn) FROM pg_replication_slots, pg_stat_get_activity(active_pid) \
        WHERE slot_name = $1 AND pid = active_pid AND pg_has_role(usesysid, 'USAGE') \
        AND lower(wait_event) IS DISTINCT FROM 'walsenderwaitforwal'";
    let first: Option<String> = connection.json(busy_at, &[&server.slot_name]).await?;
    for _ in 0..20 {
        if first.is_none() || connection.json::<Option<String>>(busy_at, &[&server.slot_name]).await? != first
        {
            return Ok(None);
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(Some(Finding {
        severity: Severity::Warning,
        problem: "the replication stream is held up, probably behind a large transaction".into(),
        fix: "-- wait, and split bulk writes into smaller transactions".into(),
    }))
}

async fn examine_sessions(
    connection: &mut Connection,
    target: &Target,
    config: &Config,
) -> Result<Vec<Finding>> {
    // Besides the pool there are the stream, the gate and the monitor.
    let connections = (config.read_connections + 3).to_string();
    let overridden = array(settings::all().map(|(name, _)| name.to_lowercase()));
    connection
        .json(&target.sql(include_str!("../sql/doctor_sessions.sql")), &[&connections, &overridden])
        .await
}

/// Whether Postgres would take our walsender for a synchronous standby. Commits would then wait for our
/// acknowledgement, while that waits for them to become visible.
pub fn counts_us_as_standby(synchronous_standbys: &str) -> bool {
    let mut names = synchronous_standbys.split([',', '(', ')', ' ', '"']);
    names.any(|name| name == "*" || name.eq_ignore_ascii_case("sharedview"))
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn error(&mut self, problem: impl Into<String>, fix: impl Into<String>) {
        self.0.push(Finding { severity: Severity::Error, problem: problem.into(), fix: fix.into() });
    }

    fn warning(&mut self, problem: impl Into<String>, fix: impl Into<String>) {
        self.0.push(Finding { severity: Severity::Warning, problem: problem.into(), fix: fix.into() });
    }
}

pub fn examine(server: &Server, installation: &Condition, target: &Target) -> Vec<Finding> {
    let mut findings = Findings::default();
    examine_settings(server, &mut findings);
    examine_slot(server, target.slot, &mut findings);
    let harms = neighbours::examine(server, installation, target);
    // An administrator must not be given a script that would do the harm.
    if harms.iter().all(|harm| harm.severity != Severity::Error) {
        examine_installation(server, installation, target, &mut findings);
    }
    findings.0.extend(harms);
    if let Some(provider) = &server.provider {
        findings.0.iter_mut().for_each(|finding| fit_to_provider(finding, &provider.role));
    }
    findings.0
}

/// Each major version that the engine is tested on, with the first minor release that it accepts. Earlier ones can leave
/// a newly published table's changes out of the stream, or let any role make the walsender take gigabytes of memory.
///
/// A later major version is refused, since the engine reads catalogs and WAL records that any of them may change.
const RELEASES: [(u32, u32); 5] = [(15, 14), (16, 10), (17, 6), (18, 0), (19, 0)];

/// Why a server with this `server_version_num` is refused, and the fix.
fn unfit_release(version: u32) -> Option<(String, String)> {
    let (major, minor) = (version / 10_000, version % 10_000);
    let [(oldest, _), .., (newest, _)] = RELEASES;
    match RELEASES.iter().find(|(known, _)| *known == major) {
        Some((_, first)) if minor >= *first => None,
        Some((_, first)) => Some((
            format!(
                "Postgres {major}.{minor} can leave changes out of its stream, or run out of memory in decoding them"
            ),
            format!("-- upgrade to {major}.{first} or a later minor release"),
        )),
        None if major < oldest => {
            Some((format!("Postgres {major} is older than {oldest}"), "-- upgrade it".into()))
        }
        None => Some((
            format!("Postgres {major} is newer than this engine, which knows {oldest} to {newest}"),
            format!("-- upgrade sharedview, or use Postgres {newest}"),
        )),
    }
}

fn examine_settings(server: &Server, findings: &mut Findings) {
    if let Some((problem, fix)) = unfit_release(server.version) {
        findings.error(problem, fix);
    }
    if server.is_standby {
        findings.error("this server is a standby", "-- point the database URL at the primary");
    }
    if server.wal_level != "logical" {
        let problem = format!("wal_level is {}, not logical", server.wal_level);
        findings.error(problem, "ALTER SYSTEM SET wal_level = logical; -- then restart Postgres");
    }
    if server.encoding.starts_with("EUC_") || server.encoding == "MULE_INTERNAL" {
        let problem = format!(
            "the encoding is {}, in which different texts may convert to the same UTF-8",
            server.encoding
        );
        findings.error(problem, "-- move to a database with ENCODING 'UTF8'");
    }
    if !server.may_replicate {
        let role = &server.role;
        findings
            .error(format!("the role {role} may not replicate"), format!("ALTER ROLE {role} REPLICATION;"));
    }
    if counts_us_as_standby(&server.synchronous_standbys) {
        findings.error(
            "synchronous_standby_names would count the engine as a synchronous standby",
            "-- list the real standbys by name in synchronous_standby_names, without *",
        );
    }
}

fn examine_slot(server: &Server, policy: SlotPolicy, findings: &mut Findings) {
    let name = &server.slot_name;
    match &server.slot {
        None if server.free_slots <= 0 => findings.error(
            "every replication slot is in use",
            format!(
                "ALTER SYSTEM SET max_replication_slots = {}; -- then restart Postgres",
                server.max_slots + 4
            ),
        ),
        Some(slot) if !slot.is_ours => findings.error(
            format!("the slot {name} belongs to another database or program"),
            "-- give the engine another --name",
        ),
        Some(slot) if slot.is_lost => findings.warning(
            format!("the slot {name} was invalidated, or was made with two_phase"),
            "-- nothing: the engine makes a new one, and clients refetch",
        ),
        Some(slot) if slot.holder.is_none() && slot.retained_bytes > Some(1 << 30) => findings.warning(
            format!("the slot {name} is idle, and retains over a gigabyte of WAL"),
            format!("-- start the engine, or: SELECT pg_drop_replication_slot('{name}');"),
        ),
        _ => {}
    }
    let needs_slot = server.slot.as_ref().is_none_or(|slot| slot.is_lost || slot.is_temporary);
    if server.slot_wal_is_limited || policy == SlotPolicy::Temporary && needs_slot {
        return;
    }
    let problem = "max_slot_wal_keep_size is unset, so the slot can fill the disk while the engine is down";
    let fix = "ALTER SYSTEM SET max_slot_wal_keep_size = '50GB'; /* or what the disk can spare */\n\
        SELECT pg_reload_conf();";
    match policy == SlotPolicy::Bounded && needs_slot {
        true => findings.error(format!("{problem}, and the engine makes none without --unbounded-slot"), fix),
        false => findings.warning(problem, fix),
    }
}

fn examine_installation(server: &Server, found: &Condition, target: &Target, findings: &mut Findings) {
    let (name, role) = (&target.name, &server.role);
    let mut replace = |problem: String| {
        let fix = match server.slot.as_ref().is_some_and(|slot| slot.holder.is_some()) {
            true => "-- an engine is using it: run the doctor as that engine's role, or stop the engine and run it again".into(),
            false => administrator_script(server, target),
        };
        findings.error(
            format!("{problem}. It must be dropped and installed again, so every client refetches"),
            fix,
        );
    };
    if server.schema.as_ref().is_some_and(|schema| !schema.is_trusted) {
        replace(format!("the schema {name} belongs to a role with fewer rights than {role}"));
    } else if found.schema != SchemaState::Current && !server.may_install() {
        let may_not = |verb| format!("the role {role} may not {verb} the schema {name}");
        match found.schema {
            SchemaState::Broken => replace(may_not("install")),
            SchemaState::Outdated => findings.error(may_not("upgrade"), upgrade_script(server, target)),
            SchemaState::Ungranted => findings.error(may_not("use"), grants_script(server, target)),
            _ => findings.error(may_not("install"), administrator_script(server, target)),
        }
    } else if !found.has_event_triggers && !server.is_superuser {
        let (severity, cost) = match server.may_use_notices {
            true => (Severity::Note, "a migration sometimes makes all the clients of its table refetch"),
            false => (
                Severity::Warning,
                "a migration makes every client refetch, since this role may not call lo_create and lo_unlink",
            ),
        };
        let problem = format!("unless the role {role} can make event triggers, {cost}");
        findings.0.push(Finding { severity, problem, fix: OPTIONAL_INSTALLATION.into() });
    }
    if found.schema == SchemaState::Broken {
        findings.warning(
            format!("the schema {name} is incomplete, or holds another role's objects"),
            "-- it must be installed again, which the engine does if it may, and every client then refetches",
        );
    }
    for (problem, remedy) in &found.damage {
        findings.warning(format!("{problem} (the engine repairs this when it runs)"), one_line(remedy));
    }
    if !server.has_publication && !server.may_create {
        let mut fix = publication_script(server, target);
        // Only a superuser can give a publication to a role that may not create one.
        if server.provider.is_none() {
            fix += &format!("\nALTER PUBLICATION {name} OWNER TO {role};");
        }
        findings.error(format!("the role {role} may not create the publication {name}"), fix);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_is_refused_unless_it_is_known_to_be_sound() {
        for version in [150_014, 160_010, 170_006, 180_000, 190_000, 190_012] {
            assert_eq!(unfit_release(version), None);
        }
        for (version, fix) in [
            (140_020, "upgrade it"),
            (150_013, "upgrade to 15.14"),
            (160_009, "upgrade to 16.10"),
            (170_000, "upgrade to 17.6"),
            (170_005, "upgrade to 17.6"),
            (200_000, "upgrade sharedview"),
        ] {
            assert!(unfit_release(version).unwrap().1.contains(fix), "{version}");
        }
    }
}
