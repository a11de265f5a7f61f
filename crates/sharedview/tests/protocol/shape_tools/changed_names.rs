//! An imported shape is refused once a name in its policies or their functions means something else, and only then.

use anyhow::Result;
use sv_testbed::Postgres;

use super::changed_policies::{comes_to_refuse, ends_stream, import, serve};
use super::with_file;
use crate::ids;
use crate::shape_changes::{change, user};
use crate::shape_deploys::serves;

const SCHEMA: &str = r#"CREATE ROLE authenticated; CREATE ROLE keeper BYPASSRLS IN ROLE authenticated; CREATE EXTENSION citext;
    CREATE SCHEMA private; GRANT USAGE ON SCHEMA private TO PUBLIC; CREATE SCHEMA AUTHORIZATION keeper; CREATE SCHEMA locked;
    CREATE TYPE state AS ENUM ('open', 'hidden'); CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1);
    CREATE TABLE mine (id int PRIMARY KEY, team int, rival int, state state DEFAULT 'open'); INSERT INTO mine VALUES (1, 1), (2, 2);
    CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1), (2); CREATE TABLE drafts (id int PRIMARY KEY);
    CREATE TABLE members (team int PRIMARY KEY, status varchar(9) DEFAULT 'ok', email citext DEFAULT 'A'); INSERT INTO members VALUES (1), (2);
    CREATE TABLE locked.members (LIKE members);
    CREATE FUNCTION is_open() RETURNS bool LANGUAGE sql STABLE AS 'SELECT true';
    CREATE FUNCTION geöffnet() RETURNS bool LANGUAGE sql STABLE AS 'SELECT true';
    CREATE FUNCTION differs(varchar, varchar) RETURNS bool RETURN false;
    CREATE FUNCTION is_valid(n bigint) RETURNS bool LANGUAGE sql STABLE AS 'SELECT n > 0';
    CREATE FUNCTION is_member(wanted int) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER SET search_path = "$user", locked, private, public
      AS $$ SELECT EXISTS (SELECT FROM members m WHERE m.team = wanted AND status <> 'banned' AND upper(status) = 'OK' AND email = 'a'
        AND public.is_valid(m.team)) AND geöffnet() AND -- Nobody reads while we are closed.
        is_open() $$;
    ALTER FUNCTION is_member OWNER TO keeper; GRANT SELECT ON mine, kept, teams, drafts, members TO authenticated;
    ALTER TABLE mine ENABLE ROW LEVEL SECURITY; ALTER TABLE kept ENABLE ROW LEVEL SECURITY; CREATE POLICY reading ON kept USING (true);
    CREATE POLICY reading ON mine USING (is_member(team) AND state = 'open' AND team IN (SELECT id FROM teams))"#;

/// What the last release's `import-rls` wrote for [`SCHEMA`].
const EARLIER_IMPORT: &str = r#"# Policies: reading
[shapes.kept]
table = "kept"
public = true
policies = { "public.kept" = "37353c1ed8251d0c" }

# Policies: reading
[shapes.mine]
table = "mine"
where = "((EXISTS (SELECT FROM public.members m WHERE (m.team = mine.team) AND (m.status::text <> 'banned'::text) AND (upper(m.status::text) = 'OK'::text) AND (m.email = 'a'::public.citext) AND ((m.team::bigint) > 0))) AND true AND true) AND (mine.state = 'open'::public.state) AND (mine.team IN (SELECT teams.id FROM public.teams))"
public = true
policies = { "public.mine" = "c6b1733be6c1ba6e" }
"#;

/// Migrations that leave the text of the policy and of `is_member` alone, each with its undoing.
const MIGRATIONS: [(&str, &str); 12] = [
    (
        "CREATE OR REPLACE FUNCTION is_open() RETURNS bool LANGUAGE sql STABLE AS 'SELECT false'",
        "CREATE OR REPLACE FUNCTION is_open() RETURNS bool LANGUAGE sql STABLE AS 'SELECT true'",
    ),
    (
        "CREATE OR REPLACE FUNCTION geöffnet() RETURNS bool LANGUAGE sql STABLE AS 'SELECT false'",
        "CREATE OR REPLACE FUNCTION geöffnet() RETURNS bool LANGUAGE sql STABLE AS 'SELECT true'",
    ),
    (
        "CREATE ROLE other; ALTER FUNCTION is_member OWNER TO other",
        "ALTER FUNCTION is_member OWNER TO keeper",
    ),
    ("CREATE TABLE private.members (LIKE members)", "DROP TABLE private.members"),
    ("ALTER TABLE members ALTER status TYPE citext", "ALTER TABLE members ALTER status TYPE varchar"),
    ("ALTER TABLE members ADD wanted int", "ALTER TABLE members DROP wanted"),
    ("CREATE TABLE keeper.members (LIKE members)", "DROP TABLE keeper.members"),
    ("GRANT USAGE ON SCHEMA locked TO keeper", "REVOKE USAGE ON SCHEMA locked FROM keeper"),
    ("CREATE FUNCTION is_valid(int) RETURNS bool RETURN false", "DROP FUNCTION is_valid(int)"),
    ("CREATE FUNCTION public.upper(varchar) RETURNS text RETURN ''", "DROP FUNCTION public.upper(varchar)"),
    (
        "CREATE OPERATOR <> (leftarg = varchar, rightarg = varchar, function = differs)",
        "DROP OPERATOR <> (varchar, varchar)",
    ),
    (
        "CREATE SCHEMA extensions; ALTER EXTENSION citext SET SCHEMA extensions",
        "ALTER EXTENSION citext SET SCHEMA public",
    ),
];

async fn database() -> Result<Postgres> {
    let postgres = Postgres::start().await?;
    postgres.execute(SCHEMA).await?;
    Ok(postgres)
}

async fn is_refused_until_undone(postgres: &Postgres, shapes: &str) -> Result<()> {
    let (_file, engine) = serve(postgres, shapes).await?;
    for (migration, undoing) in MIGRATIONS {
        ends_stream(postgres, &engine, migration).await?;
        postgres.execute(undoing).await?;
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_migration_that_changes_what_a_helper_does_ends_streams_at_its_commit() -> Result<()> {
    let postgres = database().await?;
    is_refused_until_undone(&postgres, &import(&postgres)).await
}

#[tokio::test]
async fn it_does_so_for_a_file_of_the_last_release_too() -> Result<()> {
    is_refused_until_undone(&database().await?, EARLIER_IMPORT).await
}

/// PostgREST searches the schema of the table that it is asked for first.
#[tokio::test]
async fn a_table_in_the_shapes_own_schema_could_hide_a_helpers() -> Result<()> {
    let postgres = database().await?;
    let moving = "ALTER FUNCTION is_member RESET search_path; DROP SCHEMA locked CASCADE; ALTER TABLE mine SET SCHEMA private";
    postgres.execute(moving).await?;
    let shapes = import(&postgres);
    assert!(with_file(&postgres, &shapes, &["shapes", "check"]).0);
    postgres.execute("CREATE TABLE private.members (LIKE members)").await?;
    let (_, said) = with_file(&postgres, &shapes, &["shapes", "check"]);
    assert!(said.contains("private_mine would be refused"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_migration_that_gives_no_name_another_meaning_refuses_nothing() -> Result<()> {
    for is_earlier in [false, true] {
        let postgres = database().await?;
        let shapes = if is_earlier { EARLIER_IMPORT.into() } else { import(&postgres) };
        let (_file, engine) = serve(&postgres, &shapes).await?;
        let first = user(&engine).get("/v1/shapes/mine?offset=-1").await;
        let mut events = user(&engine).events("/v1/shapes/mine?", &first).await;
        for harmless in [
            "CREATE SCHEMA archive; GRANT USAGE ON SCHEMA archive TO PUBLIC; CREATE TABLE archive.members (id int)",
            "CREATE OPERATOR archive.<> (leftarg = varchar, rightarg = varchar, function = differs)",
            "CREATE EXTENSION hstore; CREATE EXTENSION pg_trgm",
        ] {
            postgres.execute(harmless).await?;
            postgres.execute("UPDATE mine SET rival = coalesce(rival, 0) + 1 WHERE id = 1").await?;
            assert_eq!(ids(&events.changes().await), [1], "{harmless}");
        }
        // The last release's hash has every function of that name.
        if !is_earlier {
            postgres.execute("CREATE FUNCTION archive.upper(varchar) RETURNS text RETURN ''").await?;
        }
        // These end the responses of any shape that reads the table.
        postgres
            .execute(
                "ALTER TABLE members ADD id int, ADD m int, ALTER status TYPE text, ALTER team TYPE bigint",
            )
            .await?;
        let (has_passed, said) = with_file(&postgres, &shapes, &["shapes", "check"]);
        assert!(has_passed, "{said}");
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

/// A policy follows what was renamed, and the shape's text would follow the name.
#[tokio::test]
async fn a_name_that_a_policy_gives_up_gets_its_shape_refused_until_the_next_import() -> Result<()> {
    let postgres = database().await?;
    let (file, engine) = serve(&postgres, &import(&postgres)).await?;
    for renaming in [
        "ALTER TABLE teams RENAME id TO number",
        "ALTER TABLE mine RENAME team TO squad; ALTER TABLE mine RENAME rival TO team",
        "ALTER TABLE teams RENAME TO squads; ALTER TABLE drafts RENAME TO teams",
        "ALTER TYPE state RENAME VALUE 'open' TO 'shown'; ALTER TYPE state RENAME VALUE 'hidden' TO 'open'",
    ] {
        postgres.execute(renaming).await?;
        comes_to_refuse(&engine, "mine").await?;
        change(&engine, &file, &import(&postgres))?;
        serves(&engine, &[1, 2]).await?;
    }
    Ok(())
}

/// Libraries print `policies` as tables of its own, so a line that is added below them lands inside.
#[tokio::test]
async fn a_key_below_the_policies_is_refused() -> Result<()> {
    let postgres = database().await?;
    for below in [
        "[shapes.kept.policies]\n'public.kept' = '37353c1ed8251d0c'\ncolumns = 'id'",
        "[[shapes.kept.policies]]\ncheck = 'usage'\nof = ['public']\ncolumns = ['id']",
    ] {
        let shapes = format!("[shapes.kept]\ntable = 'kept'\npublic = true\n{below}");
        let (has_passed, said) = with_file(&postgres, &shapes, &["shapes", "check"]);
        assert!(!has_passed && said.contains("`columns` is inside `policies`"), "{said}");
    }
    Ok(())
}
