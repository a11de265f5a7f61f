//! What the engine made for a table goes when the table, its owner or the engine does.

use std::time::Duration;

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, PostgresSource, uninstall};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, Role, set_up, source_config, start, until};

on_each_version!(
    a_dropped_table_leaves_no_role_and_no_function,
    a_former_owner_can_be_dropped_and_a_recent_dump_still_finds_its_roles,
);

const TABLES: &str =
    "CREATE SCHEMA s; CREATE TABLE s.kept (id int PRIMARY KEY); CREATE TABLE s.gone (id int PRIMARY KEY)";
const READERS: &str = "FROM pg_roles WHERE starts_with(rolname, 'sharedview_reader_')";
const COPIES: &str = "FROM pg_proc WHERE proname ~ '^sharedview_[0-9]+$'";

async fn a_dropped_table_leaves_no_role_and_no_function(options: PostgresOptions) -> Result<()> {
    let run = async |role| {
        let postgres = Postgres::start_with(options.clone()).await?;
        let url = set_up(&postgres, role, TABLES).await?;
        postgres.execute("ALTER ROLE app CREATEROLE").await?;
        let source = PostgresSource::new(Config { reader_retention: Duration::ZERO, ..source_config(url) })?;
        let mut follower = Follower::take(&source, Catalog::default()).await?;
        for table in ["s.kept", "s.gone"] {
            follower.join(table).await?;
            follower.scan(table).await?;
        }
        postgres.execute("DROP TABLE s.gone").await?;
        follower.next_news().await?;
        until(&postgres, &format!("SELECT bool_and(rolname ~ 'kept') {READERS}")).await?;
        until(
            &postgres,
            &format!("SELECT count(*) = 0 {COPIES} AND proname <> 'sharedview_' || 's.kept'::regclass::oid"),
        )
        .await?;
        postgres.execute("INSERT INTO s.kept VALUES (1)").await?;
        assert_eq!(follower.news().await?, ["> 1"]);
        assert_eq!(follower.scan("s.kept").await?, ["1"]);
        anyhow::Ok(())
    };
    tokio::try_join!(run(Role::Admitted), run(Role::Owner)).map(drop)
}

async fn a_former_owner_can_be_dropped_and_a_recent_dump_still_finds_its_roles(
    options: PostgresOptions,
) -> Result<()> {
    let owned = "CREATE ROLE former; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
        ALTER TABLE t OWNER TO former, ENABLE ROW LEVEL SECURITY";
    let (postgres, mut follower) = start(options, &format!("{TABLES}; {owned}")).await?;
    for table in ["t", "s.gone"] {
        follower.join(table).await?;
        follower.scan(table).await?;
    }
    postgres.execute("ALTER TABLE t OWNER TO postgres; DROP TABLE s.gone").await?;
    until(&postgres, &format!("SELECT count(*) = 0 {COPIES}")).await?;
    postgres.execute("DROP ROLE former").await?;
    let is_retired =
        format!("SELECT NOT has_schema_privilege(oid, 's', 'USAGE') {READERS} AND rolname ~ 'gone'");
    until(&postgres, &is_retired).await?;
    postgres.execute("SELECT sharedview.drop_unused_readers('1 hour')").await?;
    until(&postgres, &is_retired).await?;
    assert_eq!(follower.scan("t").await?, ["1"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_partitions_than_one_transaction_can_lock_are_uninstalled() -> Result<()> {
    let options = PostgresOptions::default().set("max_locks_per_transaction", 10).set("max_connections", 20);
    let postgres = Postgres::start_with(options).await?;
    let for_each = |statement: &str| {
        format!(
            "DO $$ BEGIN FOR n IN 1..2000 LOOP EXECUTE format('{statement}', n); COMMIT; END LOOP; END $$"
        )
    };
    postgres.execute(&for_each("CREATE TABLE part%s ()")).await?;
    Follower::open(&postgres.url(), Catalog::default()).await?.stop(&postgres).await?;
    // Joins would take a minute to make as many triggers and readers.
    postgres.execute("DROP EVENT TRIGGER sharedview_altered, sharedview_starting").await?;
    postgres.execute(&for_each("CREATE TRIGGER sharedview_truncated AFTER TRUNCATE ON part%s EXECUTE FUNCTION sharedview.truncated()")).await?;
    postgres.execute(&for_each("ALTER PUBLICATION sharedview ADD TABLE part%1$s; CREATE ROLE sharedview_reader_0123456789abcdef_%1$s")).await?;
    uninstall(&Config::new(postgres.url())).await?;
    until(&postgres, &format!("SELECT to_regnamespace('sharedview') IS NULL AND count(*) = 0 {READERS}"))
        .await
}
