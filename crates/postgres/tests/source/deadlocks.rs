//! A trigger that waits in a lock's queue can close a cycle, and Postgres then cancels one of the application's commands.

use anyhow::Result;
use sv_model::Catalog;
use sv_postgres::{Config, install_sql};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, start, until, url_as};

on_each_version!(
    a_trigger_that_waits_for_another_migration_causes_no_deadlock,
    a_command_on_one_partition_keeps_no_lock_on_its_table,
    an_upgrade_of_the_schema_gives_way_to_a_trigger,
);

async fn a_trigger_that_waits_for_another_migration_causes_no_deadlock(
    options: PostgresOptions,
) -> Result<()> {
    let schema = "CREATE TYPE status AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, s status);
        CREATE TABLE unsynced (n int); INSERT INTO unsynced VALUES (0)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let (first, second) = (postgres.connect().await?, postgres.connect().await?);
    first.batch_execute("SET deadlock_timeout = '100ms'; BEGIN; ALTER TABLE t ADD a int").await?;
    second.batch_execute("SET deadlock_timeout = '100ms'; BEGIN; UPDATE unsynced SET n = 1").await?;
    tokio::try_join!(
        second.batch_execute("ALTER TYPE status ADD VALUE 'done'; COMMIT"),
        first.batch_execute("UPDATE unsynced SET n = 2; COMMIT"),
    )?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await?;
    postgres.execute("INSERT INTO t VALUES (1, 'done', 1)").await?;
    assert_eq!(follower.news().await?, ["> 1|done|1"]);
    Ok(())
}

/// Whether the command, whose transaction is still open, has a lock that another partition's migration would wait for.
async fn locks_the_table(options: PostgresOptions, command: &str) -> Result<bool> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let client = postgres.connect().await?;
    client.batch_execute(&format!("BEGIN; {command}")).await?;
    let locks = "SELECT FROM pg_locks
        WHERE pid = pg_backend_pid() AND relation = 't'::regclass AND mode <> 'AccessShareLock'";
    if !client.query(locks, &[]).await?.is_empty() {
        return Ok(true);
    }
    client.batch_execute("INSERT INTO t VALUES (1, 0); UPDATE t SET n = 1; COMMIT").await?;
    client.batch_execute("DROP PUBLICATION IF EXISTS other").await?;
    assert_eq!(follower.news().await?, ["left"]);
    follower.join("t").await?;
    postgres.execute("UPDATE t SET n = 2").await?;
    assert_eq!(follower.news().await?, ["1|1 > 1|2"]);
    Ok(false)
}

async fn a_command_on_one_partition_keeps_no_lock_on_its_table(options: PostgresOptions) -> Result<()> {
    for command in [
        "ALTER TABLE t1 DISABLE TRIGGER ALL",
        "ALTER TABLE t1 REPLICA IDENTITY DEFAULT",
        "ALTER TABLE t1 SET UNLOGGED; ALTER TABLE t1 SET LOGGED",
        "ALTER TABLE t1 REPLICA IDENTITY DEFAULT; CREATE PUBLICATION other FOR TABLE t1 (id)",
    ] {
        assert!(!locks_the_table(options.clone(), command).await?, "{command}");
    }
    Ok(())
}

/// The triggers take the engine's tables in no fixed order. The session here stands for one that is halfway through.
async fn an_upgrade_of_the_schema_gives_way_to_a_trigger(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, "").await?;
    follower.news().await?;
    follower.stop(&postgres).await?;
    postgres.execute("COMMENT ON SCHEMA sharedview IS 'version 31, checksum 0'").await?;
    let (trigger, url) = (postgres.connect().await?, postgres.url());
    trigger.batch_execute("SET deadlock_timeout = '500ms'; BEGIN; TABLE sharedview.watched").await?;
    let finish = async {
        until(&postgres, "SELECT bool_or(NOT granted) FROM pg_locks").await?;
        Ok(trigger.batch_execute("TABLE sharedview.settings; COMMIT").await?)
    };
    tokio::try_join!(Follower::open(&url, Catalog::default()), finish).map(drop)
}

/// A provider's administrator may make event triggers, but may not write to the catalog.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_hosted_server_a_column_list_keeps_no_table_from_being_read() {
    let postgres = Postgres::start().await.unwrap();
    let admin = "CREATE ROLE admin LOGIN SUPERUSER REPLICATION PASSWORD 'password'; ALTER DATABASE postgres OWNER TO admin;
        SET ROLE admin; CREATE TABLE t (id int PRIMARY KEY, n int)";
    postgres.execute(admin).await.unwrap();
    let config = Config::new(url_as(&postgres, "admin"));
    let install = install_sql(&config).await.unwrap();
    postgres
        .execute(&format!("SET ROLE admin; {install}; RESET ROLE; ALTER ROLE admin NOSUPERUSER"))
        .await
        .unwrap();
    let mut follower = Follower::open(&config.url, Catalog::default()).await.unwrap();
    follower.join("t").await.unwrap();
    let client = postgres.connect().await.unwrap();
    let refusal = client.batch_execute("BEGIN; CREATE PUBLICATION other FOR TABLE t (id)").await.unwrap_err();
    assert!(refusal.as_db_error().unwrap().message().contains("would leave out a column of public.t"));
    postgres
        .execute("BEGIN; LOCK t IN ACCESS SHARE MODE NOWAIT; END")
        .await
        .expect("the trigger kept a lock");
}
