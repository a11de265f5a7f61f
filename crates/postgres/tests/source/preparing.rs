//! A join prepares each partition in a transaction of its own, so thousands of those must fit within its limit.

use anyhow::{Context, Result};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{start, until};

on_each_version!(
    an_ordinary_partition_is_prepared_without_a_look_at_notes_or_keys,
    a_preparation_gives_way_to_a_note_that_is_committed_meanwhile,
);

const PREPARE: &str = "SELECT sharedview.prepare('t'::regclass, 'leaf'::regclass, '0')";

/// No engine is left running, since its checks would delete the notes.
async fn install(options: PostgresOptions) -> Result<Postgres> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF t DEFAULT";
    let (postgres, follower) = start(options, schema).await?;
    follower.stop(&postgres).await?;
    Ok(postgres)
}

async fn an_ordinary_partition_is_prepared_without_a_look_at_notes_or_keys(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = install(options).await?;
    let joiner = postgres.connect().await?;
    joiner.batch_execute(&format!("BEGIN; SET LOCAL track_functions = pl; {PREPARE}")).await?;
    // Only `released_rows` would read the labels of enums.
    let work = "SELECT seq_scan + idx_scan,
            coalesce(pg_stat_get_xact_function_calls('sharedview.deferrable_keys'::regproc), 0)
        FROM pg_stat_xact_sys_tables WHERE relname = 'pg_enum'";
    let work = joiner.query_one(work, &[]).await?;
    assert_eq!((work.get::<_, i64>(0), work.get::<_, i64>(1)), (0, 0));
    Ok(())
}

async fn a_preparation_gives_way_to_a_note_that_is_committed_meanwhile(
    options: PostgresOptions,
) -> Result<()> {
    let postgres = install(options).await?;
    let (joiner, releaser) = (postgres.connect().await?, postgres.connect().await?);
    let release =
        "BEGIN; TABLE leaf; SELECT sharedview.release_objects('t'::regclass, ARRAY['leaf'::regclass])";
    releaser.batch_execute(release).await?;
    // `prepare` has its lock by this step, so it is called by itself in order to wait there.
    let step = "SELECT sharedview.run_and_account('leaf'::regclass,
        ARRAY(SELECT statement FROM sharedview.relation_preparations(ARRAY['leaf'::regclass])))";
    let (prepared, released) = tokio::join!(joiner.batch_execute(step), async {
        until(
            &postgres,
            "SELECT EXISTS (SELECT FROM pg_locks WHERE relation = 'leaf'::regclass AND NOT granted)",
        )
        .await?;
        anyhow::Ok(releaser.batch_execute("COMMIT").await?)
    });
    released?;
    let error = prepared.err().context("it did not account for its commands")?;
    assert_eq!(error.code().map(|code| code.code()), Some("55P03"));

    joiner.batch_execute(&format!("{PREPARE}; SELECT sharedview.doubt_released()")).await?;
    let doubts = joiner.query("SELECT FROM sharedview.lapses WHERE doubted IS NOT NULL", &[]).await?;
    assert!(doubts.is_empty());
    Ok(())
}
