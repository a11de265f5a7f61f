//! What another subscriber receives while the triggers take `REPLICA IDENTITY FULL` away from a table.

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, start, until};

on_each_version!(
    an_update_that_spans_the_migrations_commit_keeps_its_old_key,
    so_does_one_that_is_decoded_on_a_standby,
    writers_are_kept_out_for_a_standby_that_may_be_away,
    so_do_the_migrations_own_updates,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1);
    ALTER TABLE t ALTER body SET STORAGE EXTERNAL; CREATE PUBLICATION other FOR TABLE t";
const SUBSCRIBE: &str = "SELECT pg_create_logical_replication_slot('other', 'pgoutput')";
const COLUMN_LIST: &str = "ALTER PUBLICATION other SET TABLE t (id)";
/// Opening the TOAST table makes Postgres read the table's definition again, in the middle of the update.
const MOVE: &str = "UPDATE t SET id = id + 1, body = repeat('x', 10000)";
const IS_PUT_BACK: &str = "SELECT relreplident = 'd' FROM pg_class WHERE oid = 't'::regclass";

/// For each update that the subscriber has yet to receive, whether it says which row it replaces.
async fn have_old_keys(postgres: &Postgres) -> Result<Vec<bool>> {
    let updates = "SELECT chr(get_byte(data, 5)) IN ('K', 'O')
        FROM pg_logical_slot_get_binary_changes('other', NULL, NULL, 'proto_version', '1', 'publication_names', 'other')
        WHERE chr(get_byte(data, 0)) = 'U'";
    Ok(postgres.connect().await?.query(updates, &[]).await?.iter().map(|row| row.get(0)).collect())
}

/// A row lock keeps the update waiting until the migration has committed.
async fn update_across_commit(postgres: &Postgres, before_update: &str, after_update: &str) -> Result<()> {
    let (locker, migration) = (postgres.connect().await?, postgres.connect().await?);
    locker.batch_execute("BEGIN; SELECT FROM t FOR UPDATE").await?;
    migration.batch_execute(&format!("BEGIN; {before_update}")).await?;
    let commit = async {
        until(postgres, "SELECT bool_or(wait_event_type = 'Lock') IS TRUE FROM pg_stat_activity WHERE query ^@ 'UPDATE t'")
            .await?;
        migration.batch_execute(&format!("{after_update}; COMMIT")).await?;
        Ok(locker.batch_execute("COMMIT").await?)
    };
    tokio::try_join!(postgres.execute(MOVE), commit)?;
    until(postgres, IS_PUT_BACK).await
}

async fn an_update_that_spans_the_migrations_commit_keeps_its_old_key(
    options: PostgresOptions,
) -> Result<()> {
    for (before_update, after_update) in [(COLUMN_LIST, ""), ("", COLUMN_LIST)] {
        let (postgres, mut follower) = start(options.clone(), SCHEMA).await?;
        follower.join("t").await?;
        postgres.execute(SUBSCRIBE).await?;
        update_across_commit(&postgres, before_update, after_update).await?;
        assert_eq!(have_old_keys(&postgres).await?, [true], "{before_update}");
    }
    Ok(())
}

async fn so_does_one_that_is_decoded_on_a_standby(options: PostgresOptions) -> Result<()> {
    if options.version < 16 {
        return Ok(());
    }
    let (postgres, standby, _follower) = with_a_subscribed_standby(options, SCHEMA).await?;
    update_across_commit(&postgres, COLUMN_LIST, "").await?;
    until(&standby, "SELECT id = 2 FROM t").await?;
    assert_eq!(have_old_keys(&standby).await?, [true]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the update has lost its old key")]
async fn known_issue_so_does_one_at_the_first_publication_while_the_standby_is_away() {
    let schema = format!("{SCHEMA}; DROP PUBLICATION other");
    let (postgres, mut standby, _follower) =
        with_a_subscribed_standby(PostgresOptions::default(), &schema).await.unwrap();
    standby.stop().await;
    let is_away =
        "SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND datid IS NULL)";
    until(&postgres, is_away).await.unwrap();
    update_across_commit(&postgres, "CREATE PUBLICATION other FOR TABLE t (id)", "").await.unwrap();
    standby.restart().await.unwrap();
    until(&standby, "SELECT id = 2 FROM t").await.unwrap();
    assert_ne!(have_old_keys(&standby).await.unwrap(), [false], "the update has lost its old key");
}

async fn with_a_subscribed_standby(
    options: PostgresOptions,
    schema: &str,
) -> Result<(Postgres, Postgres, Follower)> {
    let mut postgres = Postgres::start_with(options.set("hot_standby_feedback", "on")).await?;
    postgres.execute(schema).await?;
    let standby = postgres.replica().await?;
    let mut follower = Follower::open(&postgres.url(), Default::default()).await?;
    follower.join("t").await?;
    // A standby can make a slot only once its primary has logged a snapshot.
    let keep_logging = "SELECT pg_log_standby_snapshot() IS NULL";
    tokio::select! {
        subscribed = standby.execute(SUBSCRIBE) => subscribed?,
        failed = until(&postgres, keep_logging) => failed?,
    }
    Ok((postgres, standby, follower))
}

/// A standby that has no physical slot does not show on its primary while it restarts, or while it reads an archive.
async fn writers_are_kept_out_for_a_standby_that_may_be_away(options: PostgresOptions) -> Result<()> {
    if options.version < 16 {
        return Ok(());
    }
    let (drop, create) = ("DROP PUBLICATION other", "CREATE PUBLICATION other FOR TABLE t (id)");
    for (options, before, command) in [
        (options.clone(), "", COLUMN_LIST),
        (options.clone(), "", &format!("{drop}; {create}")),
        (options.clone(), "", &format!("ALTER PUBLICATION other SET (publish = 'update'); {COLUMN_LIST}")),
        (options.clone().set("wal_keep_size", "16MB"), drop, create),
        (options.set("archive_mode", "on"), drop, create),
    ] {
        let (postgres, mut follower) = start(options, &format!("{SCHEMA}; {before}")).await?;
        follower.join("t").await?;
        let migration = postgres.connect().await?;
        migration.batch_execute(&format!("BEGIN; {command}")).await?;
        let lock = "SELECT FROM pg_locks
            WHERE pid = pg_backend_pid() AND relation = 't'::regclass AND mode = 'ShareRowExclusiveLock'";
        assert_eq!(migration.query(lock, &[]).await?.len(), 1, "{command}");
    }
    Ok(())
}

async fn so_do_the_migrations_own_updates(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options.set("max_prepared_transactions", 1), SCHEMA).await?;
    postgres.execute(SUBSCRIBE).await?;
    let migration = postgres.connect().await?;
    for level in ["READ COMMITTED", "SERIALIZABLE"] {
        for end in [&["COMMIT"][..], &["PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"]] {
            follower.join("t").await?;
            let undone = format!("SAVEPOINT s; {COLUMN_LIST}; {MOVE}; ROLLBACK TO s");
            let steps =
                format!("BEGIN ISOLATION LEVEL {level}; {MOVE}; {undone}; {MOVE}; {COLUMN_LIST}; {MOVE}");
            migration.batch_execute(&steps).await?;
            // Readers go on, and a vacuum, which writes the table's catalog row in place, stays away.
            postgres.execute("SET lock_timeout = '10s'; TABLE t").await?;
            postgres.execute("VACUUM (ANALYZE, SKIP_LOCKED) t, pg_class, pg_index").await?;
            for step in end {
                migration.batch_execute(step).await?;
            }
            postgres.execute(MOVE).await?;
            assert_eq!(have_old_keys(&postgres).await?, [true; 4], "{level}, {end:?}");
            assert!(follower.news().await?.contains(&"left".into()));
            postgres.execute("ALTER PUBLICATION other SET TABLE t").await?;
        }
    }
    Ok(())
}

/// That is what keeps their old keys, and it can close a cycle with a writer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the trigger kept a lock")]
async fn known_issue_beside_another_subscriber_a_column_list_holds_up_writers() {
    let (postgres, mut follower) = start(PostgresOptions::default(), SCHEMA).await.unwrap();
    follower.join("t").await.unwrap();
    postgres.execute(SUBSCRIBE).await.unwrap();
    let migration = postgres.connect().await.unwrap();
    migration.batch_execute(&format!("BEGIN; {COLUMN_LIST}")).await.unwrap();
    postgres
        .execute("BEGIN; LOCK t IN ROW EXCLUSIVE MODE NOWAIT; END")
        .await
        .expect("the trigger kept a lock");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "an update failed beside an open writer")]
async fn known_issue_a_column_list_makes_updates_fail_while_a_writer_is_open() {
    let (postgres, mut follower) = start(PostgresOptions::default(), SCHEMA).await.unwrap();
    follower.join("t").await.unwrap();
    postgres.execute(SUBSCRIBE).await.unwrap();
    let writer = postgres.connect().await.unwrap();
    writer.batch_execute("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    postgres.execute(COLUMN_LIST).await.unwrap();
    postgres.execute("UPDATE t SET body = 'x'").await.expect("an update failed beside an open writer");
}
