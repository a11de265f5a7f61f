//! Postgres streams no truncation of a partition, so only the engine's trigger tells of one.

use anyhow::Result;
use sv_testbed::PostgresOptions;

use crate::follower::{start, until};

on_each_version!(
    a_truncation_outwaits_its_sessions_lock_timeout_to_write_its_event,
    a_truncation_whose_trigger_runs_out_of_stack_is_not_lost,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)";

async fn a_truncation_outwaits_its_sessions_lock_timeout_to_write_its_event(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    let (vacuum, job) = (postgres.connect().await?, postgres.connect().await?);
    job.batch_execute("SET application_name = job; SET lock_timeout = '1ms'").await?;
    vacuum.batch_execute("BEGIN; LOCK sharedview.facts").await?;
    let release = async {
        let has_waited_or_ended = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'job'
            AND query LIKE '%TRUNCATE%' AND (state = 'idle' OR clock_timestamp() > query_start + '100ms'
                AND pid IN (SELECT pid FROM pg_locks WHERE NOT granted AND waitstart < clock_timestamp() - '100ms'::interval)))";
        until(&postgres, has_waited_or_ended).await?;
        anyhow::Ok(vacuum.batch_execute("COMMIT").await?)
    };
    // The engine's own reads may hold the partition for a moment.
    let truncate =
        "BEGIN; SET LOCAL lock_timeout = 0; LOCK leaf; SET LOCAL lock_timeout = '1ms'; TRUNCATE leaf; COMMIT";
    tokio::try_join!(async { Ok(job.batch_execute(truncate).await?) }, release)?;
    assert_eq!(follower.news().await?, ["truncated"]);
    Ok(())
}

/// The function truncates as deep in the stack as it can.
async fn a_truncation_whose_trigger_runs_out_of_stack_is_not_lost(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    let dive = "CREATE FUNCTION dive() RETURNS void LANGUAGE plpgsql AS $$
        BEGIN PERFORM dive(); EXCEPTION WHEN statement_too_complex THEN TRUNCATE leaf; END $$";
    postgres.execute(dive).await?;
    postgres.execute("SET max_stack_depth = '200kB'; SELECT dive(); RESET max_stack_depth").await?;
    assert_eq!(follower.news().await?, ["truncated"]);
    Ok(())
}
