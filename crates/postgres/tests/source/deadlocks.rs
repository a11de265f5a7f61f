//! A trigger that waits in a lock's queue can close a cycle, and Postgres then cancels one of the application's commands.

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::start;

on_each_version!(
    a_trigger_that_waits_for_another_migration_causes_no_deadlock,
    a_command_on_one_partition_keeps_no_lock_on_its_table,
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
        "CREATE PUBLICATION other FOR TABLE t1 (id)",
    ] {
        assert!(!locks_the_table(options.clone(), command).await?, "{command}");
    }
    Ok(())
}

/// The trigger must change the table's replica identity, or its updates would fail. That lock can then close a cycle.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the trigger kept a lock")]
async fn known_issue_a_column_list_keeps_its_table_from_being_read() {
    let (postgres, mut follower) =
        start(PostgresOptions::default(), "CREATE TABLE t (id int PRIMARY KEY, n int)").await.unwrap();
    follower.join("t").await.unwrap();
    let client = postgres.connect().await.unwrap();
    client.batch_execute("BEGIN; CREATE PUBLICATION other FOR TABLE t (id)").await.unwrap();
    postgres
        .execute("BEGIN; LOCK t IN ACCESS SHARE MODE NOWAIT; END")
        .await
        .expect("the trigger kept a lock");
}
