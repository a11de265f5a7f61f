//! An administrator runs the SQL that the doctor prints, and the names in it are chosen by others.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, admit, name, refusal, url_as};

on_each_version!(no_name_leaves_its_line);

async fn no_name_leaves_its_line(options: PostgresOptions) -> Result<()> {
    let has_plain_roles = options.version >= 19;
    let postgres = Postgres::start_with(options).await?;
    let evil = |name: &str| format!("\"{name}\\\"\"\r\nCREATE ROLE escaped; --\u{1b}\"");
    let [keyless, busy, publication, owner] = ["keyless", "busy", "publication", "owner"].map(evil);
    // From 19, Postgres refuses a line break in a role's name.
    let owner = if has_plain_roles { owner.replace(['\r', '\n'], "") } else { owner };
    let schema = format!(
        "CREATE TABLE {keyless} (n int); CREATE TABLE {busy} (id int PRIMARY KEY); INSERT INTO {busy} VALUES (1);
        CREATE TABLE listed (id int PRIMARY KEY, n int); CREATE PUBLICATION {publication} FOR TABLE listed (id);
        CREATE ROLE {owner}; ALTER TABLE listed OWNER TO {owner};
        CREATE ROLE app LOGIN PASSWORD 'password'; GRANT CREATE ON DATABASE postgres TO app;
        CREATE TABLE apps (); ALTER TABLE apps OWNER TO app;
        CREATE ROLE weak LOGIN PASSWORD 'password';
        UPDATE {busy} SET id = 2; ANALYZE {busy}; SELECT pg_stat_force_next_flush()"
    );
    postgres.execute(&schema).await?;
    for role in ["postgres", "app", "weak"] {
        for finding in doctor(&Config::new(url_as(&postgres, role))).await? {
            assert!(!finding.problem.contains(char::is_control), "{finding:?}");
            assert!(!finding.fix.contains("\nCREATE ROLE escaped"), "{finding:?}");
            assert!(!finding.fix.contains(['\r', '\u{1b}']), "{finding:?}");
        }
    }

    // The escaped names still name their tables.
    let mut follower = Follower::open(&admit(&postgres).await?, Catalog::default()).await?;
    let unquoted = |quoted: &str| quoted[1..quoted.len() - 1].replace("\"\"", "\"");
    follower.join(&unquoted(&busy)).await?;
    assert_eq!(follower.scan(&unquoted(&busy)).await?, ["2"]);
    let said = refusal(follower.opened.session.join(name(&unquoted(&keyless))).await);
    assert!(!said.contains(char::is_control), "{said}");
    postgres.execute(&said.split_once("Fix: ").unwrap().1.replace("<columns>", "n")).await?;
    postgres.execute("CREATE ROLE escaped").await
}
