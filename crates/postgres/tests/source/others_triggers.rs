//! The application's own event triggers, which can make the engine's DDL fail.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, Severity, doctor};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, ROLES, name, refusal, set_up, start};

on_each_version!(a_failing_event_trigger_stops_no_read_and_is_named_where_it_stops_a_join);

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
    CREATE TABLE later (id int PRIMARY KEY); CREATE TABLE ddl_log (tag text)";
const AUDIT: &str = "CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
      AS 'BEGIN INSERT INTO ddl_log VALUES (tg_tag); END';
    CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION on_ddl()";

async fn a_failing_event_trigger_stops_no_read_and_is_named_where_it_stops_a_join(
    options: PostgresOptions,
) -> Result<()> {
    for role in ROLES {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, TABLES).await?;
        let mut follower = Follower::open(&url, Catalog::default()).await?;
        follower.join("t").await?;
        postgres.execute(AUDIT).await?;
        assert_eq!(follower.scan("t").await?, ["1"]);
        assert!(refusal(follower.opened.session.join(name("later")).await).contains("public.on_ddl()"));
        assert!(format!("{:?}", doctor(&Config::new(&url)).await?).contains("public.on_ddl()"));

        postgres.execute("ALTER FUNCTION on_ddl SET search_path = public; TRUNCATE ddl_log").await?;
        assert!(!format!("{:?}", doctor(&Config::new(&url)).await?).contains("on_ddl"));
        follower.join("later").await?;
        let audited =
            postgres.connect().await?.query("SELECT FROM ddl_log WHERE tag = 'ALTER TABLE'", &[]).await?;
        assert_eq!(audited.len(), 1);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_doctor_fails_if_an_event_trigger_would_stop_the_installation() -> Result<()> {
    let postgres = Postgres::start().await?;
    let freeze = "CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no DDL now'; END $$;
        CREATE EVENT TRIGGER refuse ON ddl_command_start EXECUTE FUNCTION refuse()";
    postgres.execute(freeze).await?;
    let finding = doctor(&Config::new(postgres.url())).await?.remove(0);
    assert!(
        finding.severity == Severity::Error && finding.problem.contains("public.refuse()"),
        "{finding:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "public.on_ddl()")]
async fn known_issue_a_failing_event_trigger_that_always_fires_stops_no_read() {
    let (postgres, mut follower) = start(PostgresOptions::default(), TABLES).await.unwrap();
    follower.join("t").await.unwrap();
    postgres.execute(&format!("{AUDIT}; ALTER EVENT TRIGGER audit ENABLE ALWAYS")).await.unwrap();
    assert_eq!(follower.scan("t").await.unwrap(), ["1"]);
}
