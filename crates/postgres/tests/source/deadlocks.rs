//! A trigger that waits in a lock's queue can close a cycle, and Postgres then cancels one of the application's commands.

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::start;

on_each_version!(a_trigger_that_waits_for_another_migration_causes_no_deadlock);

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
