//! A table's first use must not make a backup or an index build fail, as merely waiting for the table's lock can.

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{start, until};

on_each_version!(
    a_join_does_not_queue_behind_a_dump,
    a_join_does_not_queue_behind_an_index_build,
    a_join_gives_up_before_another_session_would_find_a_deadlock,
    a_short_deadlock_timeout_does_not_keep_a_busy_table_out,
);

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY)";
const PREPARE: &str = "SET deadlock_timeout = '100ms'; SET statement_timeout = '60s';
    SELECT sharedview.prepare('t'::regclass, 't'::regclass, '10min')";
const BUILD_IS_WAITING: &str =
    "SELECT EXISTS (SELECT FROM pg_stat_progress_create_index WHERE lockers_total > 0)";

/// Takes the step of a join that locks the table, which must fail. Returns whether it waited in the lock's queue. Only the
/// step itself can limit that wait to less than the statement's timeout.
async fn queues(postgres: &Postgres) -> Result<bool> {
    let error = format!("{:?}", postgres.execute(PREPARE).await.unwrap_err());
    assert!(error.contains("lock timeout") || error.contains("a dump or an index build"), "{error}");
    Ok(error.contains("lock timeout"))
}

/// Each worker of `pg_dump --jobs` locks its table again with `NOWAIT`, which fails behind any request in the queue.
async fn a_join_does_not_queue_behind_a_dump(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    let dump = postgres.connect().await?;
    dump.batch_execute("SET application_name = pg_dump; BEGIN; LOCK t IN ACCESS SHARE MODE").await?;
    assert!(!queues(&postgres).await?);
    dump.batch_execute("COMMIT").await?;
    follower.join("t").await
}

/// The build ends by waiting for every older snapshot, such as that of a statement which waits for the build's lock.
async fn a_join_does_not_queue_behind_an_index_build(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    let writer = postgres.connect().await?;
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await?;
    let meanwhile = async {
        until(&postgres, BUILD_IS_WAITING).await?;
        assert!(!queues(&postgres).await?);
        Ok(writer.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(postgres.execute("CREATE INDEX CONCURRENTLY ON t (id)"), meanwhile)?;
    follower.join("t").await
}

async fn a_join_gives_up_before_another_session_would_find_a_deadlock(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, _follower) = start(options, TABLE).await?;
    let holder = postgres.connect().await?;
    holder.batch_execute("BEGIN; LOCK t IN SHARE UPDATE EXCLUSIVE MODE; CREATE TABLE u (id int)").await?;
    assert!(queues(&postgres).await?);

    // This reader could come to wait for the build on the other table, and that for the join's snapshot.
    holder.batch_execute("COMMIT; BEGIN; TABLE t; INSERT INTO u VALUES (1)").await?;
    let meanwhile = async {
        until(&postgres, BUILD_IS_WAITING).await?;
        assert!(queues(&postgres).await?);
        Ok(holder.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(postgres.execute("CREATE INDEX CONCURRENTLY ON u (id)"), meanwhile).map(drop)
}

/// Where transactions overlap, the join gets its lock only by staying in the queue until those ahead of it have ended.
async fn a_short_deadlock_timeout_does_not_keep_a_busy_table_out(options: PostgresOptions) -> Result<()> {
    let (postgres, _follower) = start(options, TABLE).await?;
    let reader = postgres.connect().await?;
    reader.batch_execute("BEGIN; TABLE t").await?;
    let meanwhile = async {
        let has_waited = "SELECT EXISTS (SELECT FROM pg_locks
            WHERE relation = 't'::regclass AND waitstart < now() - interval '1s')";
        until(&postgres, has_waited).await?;
        Ok(reader.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(postgres.execute(PREPARE), meanwhile).map(drop)
}
