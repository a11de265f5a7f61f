//! An imported shape is refused once the policies that it came from have changed.

use anyhow::{Result, ensure};
use sv_testbed::{Engine, Postgres, PostgresOptions, eventually};
use tempfile::NamedTempFile;

use super::with_file;
use crate::client::PATIENCE;
use crate::program::run;
use crate::shape_changes::{change, file_of, refuses, rows, user, warns};
use crate::shape_deploys::{drop_slots, first_rows, serves};

pub const SCHEMA: &str = "CREATE ROLE authenticated;
    CREATE FUNCTION lowest() RETURNS int LANGUAGE sql STABLE SET search_path = public AS 'SELECT 0';
    CREATE FUNCTION is_open(id int) RETURNS bool LANGUAGE sql STABLE SET search_path = public AS 'SELECT id > lowest()';
    CREATE TABLE mine (id int PRIMARY KEY, team int); CREATE TABLE teams (id int PRIMARY KEY);
    CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1);
    INSERT INTO mine VALUES (1, 1), (2, 2); INSERT INTO teams VALUES (1), (2);
    GRANT SELECT ON mine, teams, kept TO authenticated;
    ALTER TABLE mine ENABLE ROW LEVEL SECURITY; ALTER TABLE kept ENABLE ROW LEVEL SECURITY;
    CREATE POLICY reading ON mine FOR SELECT USING (is_open(id) AND team IN (SELECT id FROM teams));
    CREATE POLICY reading ON kept USING (true)";
pub const TIGHTENING: &str = "ALTER POLICY reading ON mine USING (id = 1)";
pub const SECURING: &str = "ALTER TABLE teams ENABLE ROW LEVEL SECURITY";

pub fn redefine(lowest: u32) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION lowest() RETURNS int LANGUAGE sql STABLE SET search_path = public AS 'SELECT {lowest}'"
    )
}

pub fn import(postgres: &Postgres) -> String {
    let (_, said) = run(&["shapes", "import-rls", "--any-token", "--database-url", &postgres.url()]);
    said.split_once("Wrote shapes").expect(&said).0.into()
}

pub async fn database() -> Result<Postgres> {
    let postgres = Postgres::start().await?;
    postgres.execute(SCHEMA).await?;
    Ok(postgres)
}

pub async fn serve(postgres: &Postgres, shapes: &str) -> Result<(NamedTempFile, Engine)> {
    let (file, flags) = file_of(shapes)?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    assert_eq!(first_rows(&engine).await?, [1, 2]);
    Ok((file, engine))
}

pub async fn comes_to_refuse(engine: &Engine, shapes: &str) -> Result<()> {
    warns(engine, "that they were imported from have changed").await?;
    refuses(engine, shapes).await
}

#[tokio::test]
async fn each_kind_of_change_ends_the_shapes_streams_until_it_is_undone_or_imported() -> Result<()> {
    // A file that was imported from one database serves another with the same schema.
    let (postgres, other) = (database().await?, database().await?);
    let including = "[shapes.including]\ntable = 'teams'\npublic = true\nrelations.mine = { shape = 'mine', on = { id = 'team' } }";
    let shapes = import(&other) + including;
    let (file, engine) = serve(&postgres, &shapes).await?;
    for (tightening, undoing) in [
        ("CREATE POLICY narrow ON mine AS RESTRICTIVE USING (id = 1)", "DROP POLICY narrow ON mine"),
        ("ALTER POLICY reading ON mine TO postgres", "ALTER POLICY reading ON mine TO PUBLIC"),
        (SECURING, "ALTER TABLE teams DISABLE ROW LEVEL SECURITY"),
        (&redefine(1), &redefine(0)),
    ] {
        let first = user(&engine).get("/v1/shapes/mine?offset=-1").await;
        let mut events = user(&engine).events("/v1/shapes/mine?", &first).await;
        postgres.execute(tightening).await?;
        comes_to_refuse(&engine, "including, mine").await?;
        postgres.execute("UPDATE mine SET team = 3 - team").await?;
        assert_eq!(events.rest().await, [0; 0]);
        let (has_passed, said) = with_file(&postgres, &shapes, &["shapes", "check"]);
        assert!(!has_passed && said.contains("including, mine would be refused"), "{said}");
        postgres.execute(undoing).await?;
        serves(&engine, &[1, 2]).await?;
    }
    postgres.execute(TIGHTENING).await?;
    comes_to_refuse(&engine, "including, mine").await?;
    assert_eq!(user(&engine).get("/v1/shapes").await.status, 200, "writes wait for this answer");
    change(&engine, &file, &import(&postgres))?;
    assert_eq!(first_rows(&engine).await?, [1]);
    Ok(())
}

#[tokio::test]
async fn a_lock_or_a_change_that_concerns_no_reader_refuses_nothing() -> Result<()> {
    let postgres = database().await?;
    let (_file, engine) = serve(&postgres, &import(&postgres)).await?;
    let harmless = "CREATE POLICY writing ON mine FOR INSERT WITH CHECK (false); CREATE FUNCTION unused() RETURNS int RETURN 1";
    postgres.execute(harmless).await?;
    let locker = postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK teams").await?;
    postgres.execute("ALTER POLICY reading ON kept USING (false)").await?;
    warns(&engine, "the shapes kept are refused").await?;
    assert_eq!(rows(&engine, "mine").await?, [1, 2]);
    Ok(())
}

#[tokio::test]
async fn an_open_stream_gets_nothing_that_commits_with_the_change_or_after_it() -> Result<()> {
    for tightening in [TIGHTENING, "DROP POLICY reading ON mine", &redefine(1)] {
        let postgres = database().await?;
        let (_file, engine) = serve(&postgres, &import(&postgres)).await?;
        let first = user(&engine).get("/v1/shapes/mine?offset=-1").await;
        let mut events = user(&engine).events("/v1/shapes/mine?", &first).await;
        postgres.execute(&format!("{tightening}; UPDATE mine SET team = 3 - team")).await?;
        assert_eq!(events.rest().await, [0; 0], "{tightening}");
    }
    Ok(())
}

#[tokio::test]
async fn no_first_sync_follows_a_tables_new_row_level_security_or_its_taking_anothers_name() -> Result<()> {
    let swap = "CREATE TABLE next (LIKE mine INCLUDING ALL); INSERT INTO next VALUES (3, 1);
        ALTER TABLE next ENABLE ROW LEVEL SECURITY; ALTER TABLE mine RENAME TO former; ALTER TABLE next RENAME TO mine";
    for migration in [SECURING, swap] {
        let postgres = database().await?;
        let (_file, engine) = serve(&postgres, &import(&postgres)).await?;
        postgres.execute(migration).await?;
        eventually("the refusal", PATIENCE, async || {
            let page = user(&engine).get("/v1/shapes/mine?offset=-1").await;
            assert_ne!(page.status, 200, "the former policy is served after {migration}");
            ensure!(page.text().contains("run import-rls again"));
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_shape_with_no_record_of_its_policies_is_refused_until_it_is_taken_over() -> Result<()> {
    let postgres = database().await?;
    let shapes = import(&postgres);
    let (kept, mine) = shapes.split_at(shapes.rfind("# Policies").unwrap());
    let mine = Vec::from_iter(mine.lines().filter(|it| !it.starts_with("policies = "))).join("\r\n");
    let (file, flags) = file_of(&format!("{kept}{mine}"))?;
    let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
    comes_to_refuse(&engine, "mine").await?;
    change(&engine, &file, &format!("{kept}{}", mine.replace("# Policies", "# By hand")))?;
    serves(&engine, &[1, 2]).await
}

/// The engine's role may make no event triggers.
async fn serve_without_triggers(postgres: &Postgres) -> Result<(NamedTempFile, Engine)> {
    let url = postgres.create_role("owner").await?;
    let owning = ["DATABASE postgres", "TABLE mine", "TABLE teams", "TABLE kept"]
        .map(|it| format!("ALTER {it} OWNER TO owner"));
    postgres.execute(&format!("ALTER ROLE owner REPLICATION BYPASSRLS; {}", owning.join(";"))).await?;
    let (file, flags) = file_of(&import(postgres))?;
    let engine = Engine::start_with(flags.flag("--database-url", url)).await?;
    assert_eq!(first_rows(&engine).await?, [1, 2]);
    Ok((file, engine))
}

/// Commits the change with a write, and requires an open stream to end without that.
pub async fn ends_stream(postgres: &Postgres, engine: &Engine, change: &str) -> Result<()> {
    let first = eventually("rows", PATIENCE, async || {
        let page = user(engine).get("/v1/shapes/mine?offset=-1").await;
        ensure!(page.status == 200);
        Ok(page)
    })
    .await?;
    let mut events = user(engine).events("/v1/shapes/mine?", &first).await;
    postgres.execute(&format!("{change}; UPDATE mine SET team = 3 - team")).await?;
    assert_eq!(events.rest().await, [0; 0], "{change}");
    comes_to_refuse(engine, "mine").await
}

#[tokio::test]
async fn without_event_triggers_no_stream_outlasts_its_policy_either() -> Result<()> {
    let restricting = "CREATE POLICY narrow ON mine AS RESTRICTIVE USING (id = 1)";
    let cases = [(TIGHTENING, true), (&redefine(1), true), (restricting, true), (restricting, false)];
    for (change, has_notices) in cases {
        let postgres = database().await?;
        if !has_notices {
            postgres.execute("REVOKE ALL ON FUNCTION lo_create FROM PUBLIC").await?;
        }
        let (_file, engine) = serve_without_triggers(&postgres).await?;
        ends_stream(&postgres, &engine, change).await?;
    }
    Ok(())
}

#[tokio::test]
async fn without_event_triggers_no_first_sync_follows_a_change_of_policy() -> Result<()> {
    let postgres = database().await?;
    let (_file, engine) = serve_without_triggers(&postgres).await?;
    postgres.execute(TIGHTENING).await?;
    assert_eq!(user(&engine).get("/v1/shapes/mine?offset=-1").await.status, 503);
    comes_to_refuse(&engine, "mine").await?;
    postgres
        .execute("ALTER POLICY reading ON mine USING (is_open(id) AND team IN (SELECT id FROM teams))")
        .await?;
    serves(&engine, &[1, 2]).await
}

#[tokio::test]
async fn forcing_row_level_security_ends_streams_at_its_commit() -> Result<()> {
    for polls in [false, true] {
        let postgres = database().await?;
        postgres.execute(&format!("{SECURING}; ALTER TABLE teams OWNER TO authenticated")).await?;
        let (_file, flags) = file_of(&import(&postgres))?;
        let flags = if polls { flags.switch("--poll-catalog") } else { flags };
        let engine = Engine::start_with(flags.flag("--database-url", postgres.url())).await?;
        ends_stream(&postgres, &engine, "ALTER TABLE teams FORCE ROW LEVEL SECURITY").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_policy_that_cannot_be_printed_stops_no_other_shape() -> Result<()> {
    let initdb_arguments = vec!["--encoding=SQL_ASCII".into(), "--locale=C".into()];
    let postgres = Postgres::start_with(PostgresOptions { initdb_arguments, ..Default::default() }).await?;
    postgres.execute(SCHEMA).await?;
    let (_file, engine) = serve(&postgres, &import(&postgres)).await?;
    postgres.execute("DO $$ BEGIN EXECUTE format('ALTER POLICY reading ON mine USING (id::text = %L)', chr(255)); END $$").await?;
    comes_to_refuse(&engine, "mine").await
}

/// What the last release's `import-rls` wrote for [`SCHEMA`].
const EARLIER_IMPORT: &str = r#"# Policies: reading
[shapes.kept]
table = "kept"
public = true
policies = { "public.kept" = "37353c1ed8251d0c" }

# Policies: reading
[shapes.mine]
table = "mine"
where = "(mine.id > 0) AND (mine.team IN (SELECT teams.id FROM public.teams))"
public = true
policies = { "public.mine" = "e88dfdecf98e96b6" }
"#;

#[tokio::test]
async fn a_file_of_the_last_release_is_served_until_its_policies_or_grants_change() -> Result<()> {
    let postgres = database().await?;
    let (_file, engine) = serve(&postgres, EARLIER_IMPORT).await?;
    warns(&engine, "imported by an earlier release").await?;
    for (tightening, undoing) in [
        (SECURING, "ALTER TABLE teams DISABLE ROW LEVEL SECURITY"),
        (&redefine(1), &redefine(0)),
        ("REVOKE SELECT ON teams FROM authenticated", "GRANT SELECT ON teams TO authenticated"),
        ("REVOKE EXECUTE ON FUNCTION lowest FROM PUBLIC", "GRANT EXECUTE ON FUNCTION lowest TO PUBLIC"),
    ] {
        ends_stream(&postgres, &engine, tightening).await?;
        postgres.execute(undoing).await?;
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_revoke_before_the_upgrade_reaches_a_file_of_the_last_release_that_names_its_role() -> Result<()> {
    let postgres = database().await?;
    let shapes = format!("{EARLIER_IMPORT}require = {{ role = 'authenticated' }}");
    assert!(with_file(&postgres, &shapes, &["shapes", "check"]).0);
    postgres.execute("REVOKE SELECT ON mine FROM authenticated").await?;
    let (_file, flags) = file_of(&shapes)?;
    comes_to_refuse(&Engine::start_with(flags.flag("--database-url", postgres.url())).await?, "mine").await
}

#[tokio::test]
async fn a_change_while_the_engine_is_down_is_noticed_before_any_row_is_served() -> Result<()> {
    let revoking = "REVOKE SELECT ON teams FROM authenticated";
    for (is_earlier, tightening) in
        [(false, TIGHTENING), (false, revoking), (true, TIGHTENING), (true, revoking)]
    {
        let postgres = database().await?;
        let shapes = if is_earlier { EARLIER_IMPORT.into() } else { import(&postgres) };
        let (_file, mut engine) = serve(&postgres, &shapes.replace('\n', "\r\n")).await?;
        for keeps_log in [true, false] {
            engine.stop().await?;
            postgres.execute(tightening).await?;
            if !keeps_log {
                engine.wipe()?;
                drop_slots(&postgres).await?;
            }
            engine.respawn()?;
            eventually("the refusal", PATIENCE, async || {
                engine.get("/v1/health").await?;
                let page = user(&engine).get("/v1/shapes/mine?offset=-1").await;
                assert_ne!(page.status, 200, "the former policy is served");
                ensure!(page.text().contains("run import-rls again"));
                Ok(())
            })
            .await?;
        }
    }
    Ok(())
}
