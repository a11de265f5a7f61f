//! The engine never drops or changes an object that it did not make, wherever that object is.

use anyhow::Result;
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::{Config, PostgresSource, doctor, install_sql, uninstall};
use sv_testbed::{Postgres, PostgresOptions, Scratch};

use crate::follower::{Follower, refusal, start, until, url_as};

on_each_version!(
    a_schema_of_the_engines_name_is_left_alone,
    what_the_application_puts_in_the_schema_or_builds_on_it_is_never_dropped,
    a_refused_script_changes_nothing_even_if_psql_goes_on,
    a_schema_that_would_take_in_the_applications_tables_is_not_made,
    uninstall_takes_nothing_from_a_role_that_is_named_like_a_reader,
);

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";

async fn refused_to_open(config: &Config) -> String {
    refusal(async { PostgresSource::new(config.clone())?.open(false).await }.await)
}

/// Starting, the administrator's script and `uninstall` must each refuse, and name the object.
async fn assert_all_refuse(postgres: &Postgres, object: &str) -> Result<()> {
    let config = Config::new(postgres.url());
    let script = install_sql(&config).await?;
    for said in [
        refused_to_open(&config).await,
        format!("{:?}", postgres.execute(&script).await),
        refusal(uninstall(&config).await),
    ] {
        assert!(said.contains(object) && said.contains("did not make"), "{object}: {said}");
    }
    Ok(())
}

async fn a_schema_of_the_engines_name_is_left_alone(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    postgres.execute("CREATE ROLE app; CREATE SCHEMA sharedview").await?;
    // Some have the names of the engine's own objects.
    for (object, definition) in [
        ("TABLE sharedview.notes", "(id int); ALTER TABLE sharedview.notes OWNER TO app"),
        ("TABLE sharedview.settings", "(name text, value text)"),
        ("TABLE sharedview.judged", "(id int)"),
        ("FUNCTION sharedview.head()", "RETURNS int RETURN 1"),
        ("TYPE sharedview.mood", "AS ENUM ()"),
        ("PUBLICATION sharedview_facts", "FOR ALL TABLES"),
        ("PUBLICATION sharedview_facts", "FOR TABLES IN SCHEMA public"),
    ] {
        postgres.execute(&format!("CREATE {object} {definition}")).await?;
        let name = object.split_once(' ').unwrap().1;
        assert_all_refuse(&postgres, name).await?;
        assert!(format!("{:?}", doctor(&Config::new(postgres.url())).await?).contains(name));
        postgres.execute(&format!("DROP {object}")).await?;
    }
    postgres.execute("CREATE PUBLICATION sharedview").await?;
    uninstall(&Config::new(postgres.url())).await?;
    postgres.execute("DROP SCHEMA sharedview; DROP PUBLICATION sharedview").await
}

async fn what_the_application_puts_in_the_schema_or_builds_on_it_is_never_dropped(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, follower) = start(options, &format!("{TABLE}; CREATE ROLE app")).await?;
    let identity = follower.stop(&postgres).await?;
    let migration = "CREATE TABLE sharedview.invoices (id int); GRANT INSERT ON sharedview.invoices TO app;
        CREATE FUNCTION sharedview.members(team text) RETURNS int RETURN 1";
    postgres.execute(migration).await?;
    // The engine's own objects are sound, so it carries on.
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("t").await?;
    assert_eq!(follower.stop(&postgres).await?, identity);

    for sql in [
        "COMMENT ON SCHEMA sharedview IS 'Installed by sharedview: version 13, checksum 0'",
        "DROP TABLE sharedview.followed",
    ] {
        postgres.execute(sql).await?;
        assert_all_refuse(&postgres, "sharedview.invoices").await?;
    }
    let untouched = "SELECT has_table_privilege('app', 'sharedview.invoices', 'INSERT')
        AND NOT has_table_privilege('pg_database_owner', 'sharedview.invoices', 'SELECT')";
    until(&postgres, untouched).await?;
    postgres.execute("DROP TABLE sharedview.invoices; DROP FUNCTION sharedview.members(text)").await?;

    for (name, make, unmake) in [
        ("audit", "CREATE TABLE audit (entry sharedview.lives)", "ALTER TABLE audit DROP entry"),
        ("report", "CREATE VIEW report AS TABLE sharedview.lives", "DROP VIEW report"),
        ("archive", "CREATE TABLE archive () INHERITS (sharedview.lives)", "DROP TABLE archive"),
        ("stamped", "CREATE TABLE stamped (at int8 DEFAULT sharedview.head())", "DROP TABLE stamped"),
        (
            "sharedview.lapses",
            "DROP TABLE sharedview.lapses; CREATE TABLE sharedview.lapses (policy int)",
            "DROP TABLE sharedview.lapses",
        ),
    ] {
        postgres.execute("COMMENT ON SCHEMA sharedview IS NULL").await?;
        Follower::open(&postgres.url(), Catalog::default()).await?.stop(&postgres).await?;
        postgres.execute(&format!("{make}; DROP TABLE sharedview.followed")).await?;
        assert_all_refuse(&postgres, name).await?;
        postgres.execute(unmake).await?;
    }
    Follower::open(&postgres.url(), Catalog::default()).await?.join("t").await
}

/// With `ON_ERROR_ROLLBACK`, which many have in their `.psqlrc`, an error undoes only its own statement.
async fn a_refused_script_changes_nothing_even_if_psql_goes_on(options: PostgresOptions) -> Result<()> {
    let (postgres, scratch) = (Postgres::start_with(options).await?, Scratch::new("script")?);
    postgres
        .execute("CREATE SCHEMA sharedview; CREATE FUNCTION sharedview.tax() RETURNS int RETURN 1")
        .await?;
    let script = scratch.join("install.sql");
    std::fs::write(&script, install_sql(&Config::new(postgres.url())).await?)?;
    let errors = postgres.shell(&format!("psql -v ON_ERROR_ROLLBACK=on -f {}", script.display())).await?;
    assert!(errors[0].contains("did not make"), "{errors:?}");
    postgres.execute("DROP FUNCTION sharedview.tax; DROP SCHEMA sharedview").await
}

/// The default `search_path` begins with the schema that has the role's name.
async fn a_schema_that_would_take_in_the_applications_tables_is_not_made(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let role = "CREATE ROLE sharedview LOGIN REPLICATION PASSWORD 'password';
        ALTER DATABASE postgres OWNER TO sharedview";
    postgres.execute(role).await?;
    let config = Config::new(url_as(&postgres, "sharedview"));
    let fix = "ALTER ROLE sharedview SET search_path = public";
    assert!(refused_to_open(&config).await.contains(fix));
    postgres.execute(fix).await?;
    Follower::open(&config.url, Catalog::default()).await.map(drop)
}

async fn uninstall_takes_nothing_from_a_role_that_is_named_like_a_reader(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    follower.stop(&postgres).await?;
    let others = "CREATE ROLE sharedview_reader_reports; GRANT SELECT ON t TO sharedview_reader_reports;
        CREATE ROLE sharedview_reader_0123456789abcdef_u;
        CREATE TABLE u (); ALTER TABLE u OWNER TO sharedview_reader_0123456789abcdef_u";
    postgres.execute(others).await?;
    uninstall(&Config::new(postgres.url())).await?;
    postgres.execute("TABLE u; SET ROLE sharedview_reader_reports; TABLE t").await?;
    until(&postgres, "SELECT count(*) = 2 FROM pg_roles WHERE rolname LIKE 'sharedview%'").await
}
