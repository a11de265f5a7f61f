//! The doctor's findings on what the engine's schema would do to the application's own objects and subscribers.

use crate::config::Target;
use crate::doctor::{Finding, Severity};
use crate::installation::{Condition, SchemaState};
use crate::setup::Server;

/// How many objects a finding names.
const LISTED_OBJECTS: usize = 10;

pub fn examine(server: &Server, found: &Condition, target: &Target) -> Vec<Finding> {
    let name = &target.name;
    let error_if = |is_error| if is_error { Severity::Error } else { Severity::Warning };
    let mut findings = Vec::new();
    if !found.others_objects.is_empty() {
        let listed = found.others_objects[..found.others_objects.len().min(LISTED_OBJECTS)].join(", ");
        findings.push(Finding {
            severity: error_if(found.schema != SchemaState::Current),
            problem: format!(
                "the engine cannot install, upgrade or remove the schema {name} without changing what it did not \
                make: {listed}"
            ),
            fix: "-- move or rename that, or give the engine another --name".into(),
        });
    }
    if found.schema != SchemaState::Current
        && server.schema.as_ref().is_some_and(|schema| schema.is_subscribed)
    {
        findings.push(Finding {
            severity: Severity::Error,
            problem: format!("a subscription feeds the tables in the schema {name}, so the engine cannot be installed there"),
            fix: "-- drop the subscription first, or give the engine another --name".into(),
        });
    }
    if server.schema_captures_tables {
        findings.push(Finding {
            severity: error_if(server.schema.is_none()),
            problem: format!(
                "the schema {name} comes first in the search path of the role {name}, so that role's new tables \
                would go there, and the engine's would hide its own"
            ),
            fix: format!("-- give the engine another --name, or: ALTER ROLE {name} SET search_path = public;"),
        });
    }
    if let Some(publication) = &server.all_tables_publication
        && server.may_have_subscribers
        && server.schema.as_ref().is_some_and(|schema| schema.would_outgrow_subscribers)
    {
        findings.push(Finding {
            severity: Severity::Error,
            problem: format!(
                "the publication {publication} is FOR ALL TABLES, and the upgrade adds a table and a column to the \
                schema {name}. A Postgres subscriber that lacks them would stop replicating"
            ),
            // The types are the real ones, since the subscriber may be a full copy. Such a one finds a row by comparing
            // all of its columns, which it cannot do with the types that three of them had.
            fix: format!(
                "-- on each Postgres subscriber, run: ALTER TABLE {name}.watched ADD IF NOT EXISTS key_indexes jsonb; \
                CREATE TABLE IF NOT EXISTS {name}.key_choices (rank int, relation oid, key_numbers int2[], schema_name name, \
                table_name name, key_names name[]); ALTER TABLE {name}.key_choices REPLICA IDENTITY FULL; \
                ALTER TABLE {name}.judged ALTER snapshot TYPE text; ALTER TABLE {name}.inferred ALTER migration TYPE text; \
                ALTER TABLE {name}.facts ALTER message TYPE text;\n\
                -- then, or if there is none, run here: COMMENT ON TABLE {name}.watched IS 'subscribers have key_indexes';"
            ),
        });
    } else if let Some(publication) = &server.all_tables_publication {
        // An operator who makes the schema, even an empty one, has chosen to go ahead.
        let is_unasked = server.schema.is_none() && server.may_have_subscribers;
        let mut fix = format!(
            "-- publish FOR TABLES IN SCHEMA instead, or make the tables of {name} on each Postgres subscriber, as \
            docs/postgres.md says"
        );
        if is_unasked {
            let role = &server.role;
            fix +=
                &format!("\n-- to go ahead as it is, first run: CREATE SCHEMA {name} AUTHORIZATION {role};");
        }
        findings.push(Finding {
            severity: error_if(is_unasked),
            problem: format!(
                "the publication {publication} is FOR ALL TABLES, so it carries the tables in the schema {name}. \
                A Postgres subscriber that lacks them stops replicating"
            ),
            fix,
        });
    }
    findings
}
