//! The doctor's findings on the tables for which a query would be refused.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::client::Connection;
use crate::config::Target;
use crate::doctor::{Finding, Severity, line, unchecked};
use crate::error::Result;
use crate::installation::{Condition, SchemaState, administrator_script, admission_script};
use crate::neighbours;
use crate::setup::Server;

/// As `is_admitted` in `sql/admission.sql` for a table that is not published, but as a set that Postgres builds once.
const IS_ADMITTED: &str = "(c.oid IN (SELECT relation FROM @name@.admissions() UNION ALL SELECT root FROM @name@.withdrawn) IS TRUE)";

#[derive(Default)]
pub struct TableFindings {
    /// Their SQL is for an administrator.
    pub fixable: Vec<Finding>,
    /// One for each owner whose tables the doctor's reader cannot fix. Their SQL is for that reader.
    pub of_other_owners: Vec<Finding>,
}

/// A role that `is_on_its_own` has no administrator to run the SQL.
pub async fn examine(
    connection: &mut Connection,
    server: &Server,
    installation: &Condition,
    target: &Target,
    is_on_its_own: bool,
) -> Result<TableFindings> {
    let has_admissions = target.sql("SELECT to_json(to_regproc('@name@.admissions') IS NOT NULL)");
    let knows_admissions = installation.can_be_called() && connection.json(&has_admissions, &[]).await?;
    let is_admitted = if knows_admissions { IS_ADMITTED } else { "false" };
    let sql = include_str!("../sql/doctor.sql")
        .replace("@is_admitted@", is_admitted)
        .replace("@is_upgrade@", &(installation.schema == SchemaState::Outdated).to_string())
        .replace("@has_rights@", &installation.has_rights.to_string());
    let problems: Vec<TableProblem> = match connection.json(&target.sql(&sql), &[]).await {
        // The check of sessions says who has the lock.
        Err(error) if error.is_contention() => {
            let fixable = vec![unchecked(Severity::Warning, "the tables cannot be checked", &error)];
            return Ok(TableFindings { fixable, ..TableFindings::default() });
        }
        found => found?,
    };
    // An admitted table is prepared with the rights of the schema's owner, so that must be an administrator.
    let can_admit = !is_on_its_own && server.schema.as_ref().is_none_or(|schema| !schema.is_ours);
    let (mut fixable, mut by_owner, mut admissions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let mut has_withheld = false;
    for TableProblem { table, problem, fix, needs_admission, is_withheld, owner } in problems {
        let mut offer = |fix: &str| {
            has_withheld |= is_withheld;
            comment_if(is_withheld, fix)
        };
        match owner.filter(|owner| is_on_its_own || owner.is_provider || needs_admission && !can_admit) {
            Some(owner) => by_owner.entry(owner).or_default().push((table, is_withheld)),
            None if !needs_admission => {
                fixable.push(Finding { severity: Severity::Warning, problem, fix: offer(&fix) })
            }
            None if can_admit => admissions.push((table, offer(&fix) + "\n")),
            None => {
                let fix = offer(&format!("ALTER PUBLICATION {} OWNER TO {};", target.name, server.role));
                fixable.push(Finding { severity: Severity::Warning, problem, fix });
            }
        }
    }
    // There is no schema to admit them to while installing it would do harm.
    let harms = neighbours::examine(server, installation, target);
    if !admissions.is_empty() && harms.iter().all(|harm| harm.severity != Severity::Error) {
        fixable.push(admit(admissions, server, target));
    }
    fixable.extend(has_withheld.then(|| Finding {
        severity: Severity::Note,
        problem: "some tables may have been withheld from the engine on purpose, so their lines above are comments".into(),
        fix: "-- to sync one, remove the -- from each of its lines".into(),
    }));
    let of_other_owners = by_owner.into_iter().map(|(owner, tables)| owner.summarise(tables, server, target));
    Ok(TableFindings { fixable, of_other_owners: of_other_owners.collect() })
}

fn comment_if(is_withheld: bool, statement: &str) -> String {
    if is_withheld { format!("-- {statement}") } else { statement.into() }
}

/// One finding for the tables that an administrator has yet to admit, each of which comes with its line of SQL.
fn admit(admissions: Vec<(String, String)>, server: &Server, target: &Target) -> Finding {
    let (tables, calls): (Vec<_>, String) = admissions.into_iter().unzip();
    let mut fix = admission_script(target, &calls);
    // The role could install the schema itself, but then nothing in it could alter the tables.
    if server.may_install() {
        fix = format!("{}\n{fix}", administrator_script(server, target));
    }
    let problem = format!("the engine may not publish {}", tables.join(", "));
    Finding { severity: Severity::Warning, problem, fix }
}

/// A row of `sql/doctor.sql`.
#[derive(Deserialize)]
struct TableProblem {
    table: String,
    problem: String,
    #[serde(deserialize_with = "line")]
    fix: String,
    /// If so, `fix` is a line for [`admission_script`].
    needs_admission: bool,
    /// Whether `fix` would open a table that an administrator has had the chance to open, and has not.
    is_withheld: bool,
    /// It is `None` if the engine's role has the owner's rights.
    owner: Option<OtherOwner>,
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct OtherOwner {
    #[serde(deserialize_with = "line")]
    name: String,
    /// Whether it is one of the roles with which a provider keeps tables of its own.
    is_provider: bool,
    /// Whether the engine's role can make itself a member of it.
    is_grantable: bool,
}

impl OtherOwner {
    /// One finding for all of this owner's tables that cannot be synced.
    fn summarise(&self, tables: Vec<(String, bool)>, server: &Server, target: &Target) -> Finding {
        let (owner, role, publication) = (&self.name, &server.role, &target.name);
        let (mut tables, withheld): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
        tables.dedup();
        let (count, examples) = (tables.len(), tables[..tables.len().min(3)].join(", "));
        let fix = match self.is_grantable {
            true => comment_if(withheld.contains(&true), &format!("GRANT {owner} TO {role};")),
            false => format!(
                "-- to sync one, have an administrator run: ALTER ROLE {role} CREATEROLE; \
                GRANT SELECT ON <table> TO {role} WITH GRANT OPTION; SET lock_timeout = '500ms'; \
                ALTER TABLE <table> REPLICA IDENTITY FULL; ALTER PUBLICATION {publication} ADD TABLE <table>;"
            ),
        };
        Finding {
            severity: if self.is_provider { Severity::Note } else { Severity::Warning },
            problem: format!(
                "{role} cannot sync {count} of the tables that {owner} owns, such as {examples}"
            ),
            fix,
        }
    }
}
