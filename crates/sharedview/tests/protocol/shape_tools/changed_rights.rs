//! An imported shape is refused once its role would get other rows from Postgres, by whatever means, and only then.

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};
use tempfile::NamedTempFile;

use super::changed_policies::{ends_stream, import, serve};
use super::with_file;
use crate::client::PATIENCE;
use crate::ids;
use crate::shape_changes::{file_of, user};
use crate::shape_deploys::serves;

const ROLES: &str =
    "CREATE ROLE authenticated; CREATE ROLE staff; CREATE ROLE barred; CREATE ROLE keeper BYPASSRLS;
    CREATE ROLE other; GRANT staff TO authenticated";
const LOWEST: &str = "CREATE OR REPLACE FUNCTION app.lowest() RETURNS int LANGUAGE sql STABLE AS 'SELECT 0'";
/// Postgres prints the `IN`, the `BETWEEN` and the `SELECT 'x'` differently once it has parsed its own text.
const READING: &str = "CREATE POLICY reading ON mine FOR SELECT TO staff USING (id BETWEEN 0 AND 9 AND kind IN ('a', 'b')
    AND is_open(id) AND team IN (SELECT id FROM teams) AND team IN (SELECT my_teams()) AND at::date > '2020-01-01'
    AND state = 'open' AND EXISTS (SELECT 'x' FROM teams t WHERE t.id = mine.team))";

fn schema() -> String {
    format!(
        "CREATE SCHEMA app; GRANT USAGE ON SCHEMA app TO authenticated; {LOWEST};
        CREATE TYPE app.state AS ENUM ('open', 'hidden');
        CREATE TABLE mine (id int PRIMARY KEY, team int, kind varchar(9) DEFAULT 'a', at timestamptz DEFAULT now(),
          state app.state DEFAULT 'open');
        CREATE TABLE teams (id int PRIMARY KEY, name text); CREATE TABLE members (id int PRIMARY KEY);
        CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1);
        INSERT INTO mine VALUES (1, 1), (2, 2); INSERT INTO teams VALUES (1), (2); INSERT INTO members VALUES (1), (2);
        CREATE FUNCTION is_open(id int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT id > app.lowest()';
        CREATE FUNCTION my_teams() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT id FROM members';
        ALTER FUNCTION my_teams OWNER TO keeper; GRANT SELECT ON members TO keeper;
        GRANT SELECT ON mine, teams, kept TO authenticated; ALTER TABLE members ENABLE ROW LEVEL SECURITY;
        ALTER TABLE mine ENABLE ROW LEVEL SECURITY; ALTER TABLE kept ENABLE ROW LEVEL SECURITY;
        {READING}; CREATE POLICY barring ON mine AS RESTRICTIVE TO barred USING (false); CREATE POLICY reading ON kept USING (true)"
    )
}

async fn database(options: PostgresOptions) -> Result<Postgres> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute(&format!("{ROLES}; {}", schema())).await?;
    Ok(postgres)
}

async fn served() -> Result<(Postgres, NamedTempFile, Engine)> {
    let postgres = database(PostgresOptions::default()).await?;
    let (file, engine) = serve(&postgres, &import(&postgres)).await?;
    Ok((postgres, file, engine))
}

#[tokio::test]
async fn each_loss_of_a_right_ends_the_shapes_streams_at_its_commit() -> Result<()> {
    let (postgres, _file, engine) = served().await?;
    let revoked = ["SELECT ON mine", "SELECT ON teams", "USAGE ON SCHEMA app", "staff"]
        .map(|it| (format!("REVOKE {it} FROM authenticated"), format!("GRANT {it} TO authenticated")));
    let others = [
        (
            "REVOKE SELECT ON mine FROM authenticated; GRANT SELECT (id, team) ON mine TO authenticated",
            "GRANT SELECT ON mine TO authenticated",
        ),
        (
            "REVOKE SELECT ON teams FROM authenticated; GRANT SELECT (name) ON teams TO authenticated",
            "GRANT SELECT (id) ON teams TO authenticated",
        ),
        (
            "REVOKE EXECUTE ON FUNCTION app.lowest FROM PUBLIC",
            "GRANT EXECUTE ON FUNCTION app.lowest TO staff",
        ),
        (
            "ALTER TYPE app.state RENAME VALUE 'open' TO 'shown'",
            "ALTER TYPE app.state RENAME VALUE 'shown' TO 'open'",
        ),
        ("GRANT barred TO staff", "REVOKE barred FROM staff"),
        ("ALTER ROLE keeper NOBYPASSRLS", "ALTER ROLE keeper BYPASSRLS"),
        ("REVOKE SELECT ON members FROM keeper", "GRANT SELECT ON members TO keeper"),
        ("ALTER FUNCTION my_teams OWNER TO other", "ALTER FUNCTION my_teams OWNER TO postgres"),
        (
            "ALTER ROLE authenticated SET timezone = 'Asia/Tokyo'",
            "ALTER ROLE authenticated SET timezone = 'UTC'",
        ),
        (
            "CREATE TABLE app.members (id int); ALTER ROLE authenticated SET search_path = app, public",
            "DROP TABLE app.members",
        ),
        (
            "ALTER ROLE staff RENAME TO former; CREATE ROLE staff; REVOKE former FROM authenticated",
            "GRANT former TO authenticated",
        ),
    ];
    for (loss, undoing) in revoked.iter().map(|(loss, undoing)| (&**loss, &**undoing)).chain(others) {
        ends_stream(&postgres, &engine, loss).await?;
        postgres.execute(undoing).await?;
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

/// No event trigger fires for it, and it writes to nothing that a poll of the tables watches.
#[tokio::test]
async fn a_lost_membership_ends_streams_while_the_catalog_is_polled() -> Result<()> {
    let postgres = database(PostgresOptions::default()).await?;
    let (_file, flags) = file_of(&import(&postgres))?;
    let engine =
        Engine::start_with(flags.switch("--poll-catalog").flag("--database-url", postgres.url())).await?;
    ends_stream(&postgres, &engine, "REVOKE staff FROM authenticated").await
}

#[tokio::test]
async fn a_change_that_keeps_the_meaning_ends_no_stream_even_if_a_lock_follows() -> Result<()> {
    let (postgres, _file, engine) = served().await?;
    let first = user(&engine).get("/v1/shapes/mine?offset=-1").await;
    let mut events = user(&engine).events("/v1/shapes/mine?", &first).await;
    let locker = postgres.connect().await?;
    for harmless in [
        LOWEST,
        &format!("DROP POLICY reading ON mine; {READING}"),
        "ALTER POLICY reading ON mine RENAME TO renamed",
        "CREATE POLICY theirs ON mine TO other USING (true); GRANT SELECT ON mine TO other",
        "CREATE POLICY own ON members TO authenticated USING (false)",
        "GRANT INSERT ON mine TO authenticated; GRANT SELECT ON teams TO staff; REVOKE SELECT ON teams FROM authenticated",
        "ALTER TABLE mine FORCE ROW LEVEL SECURITY",
        "ALTER ROLE authenticated SET statement_timeout = '8s'; CREATE ROLE newcomer IN ROLE authenticated",
        "ALTER ROLE newcomer SET row_security = off",
        "CREATE SCHEMA archive; CREATE TABLE archive.members (id int)",
    ] {
        postgres.execute(harmless).await?;
        locker.batch_execute("BEGIN; LOCK teams").await?;
        postgres.execute("UPDATE mine SET at = now() WHERE id = 1").await?;
        assert_eq!(ids(&events.changes().await), [1], "{harmless}");
        locker.batch_execute("COMMIT").await?;
    }
    postgres.execute(&LOWEST.replace("SELECT 0", "select  0; -- the first id is 1")).await?;
    serves(&engine, &[1, 2]).await
}

#[tokio::test]
async fn a_file_serves_a_restored_dump_and_another_version_of_postgres() -> Result<()> {
    let old = database(PostgresOptions { version: 15, ..Default::default() }).await?;
    let new = database(PostgresOptions::default()).await?;
    let copy = "pg_dump -f dump postgres && psql -c 'DROP SCHEMA app, public CASCADE; CREATE SCHEMA public' \
        -c 'GRANT USAGE ON SCHEMA public TO PUBLIC' -f dump";
    let shapes = import(&old);
    assert_eq!(new.shell(copy).await?, [""; 0]);
    let (has_passed, said) = with_file(&old, &import(&new), &["shapes", "check"]);
    assert!(has_passed, "{said}");
    serve(&new, &shapes).await.map(drop)
}

/// The work of watching is in proportion to what is imported, and not to the database's policies.
#[tokio::test]
async fn no_policy_is_looked_at_unless_a_shape_is_imported() -> Result<()> {
    let postgres = database(PostgresOptions::default().set("log_statement", "all")).await?;
    let (_file, engine) = serve(&postgres, "shapes.mine = { table = 'mine', public = true }").await?;
    postgres.execute("CREATE FUNCTION unused() RETURNS int RETURN 1; INSERT INTO mine VALUES (3, 1)").await?;
    serves(&engine, &[1, 2, 3]).await?;
    eventually("the log", PATIENCE, async || {
        ensure!(postgres.log().contains("unused()"));
        Ok(())
    })
    .await?;
    assert!(!postgres.log().contains("polqual::text"));
    Ok(())
}
