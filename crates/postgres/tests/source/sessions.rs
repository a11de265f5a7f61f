//! What the engine's own sessions do when the database works against them.

use anyhow::{Context, Result};
use futures::StreamExt;
use sv_model::{Arrangement, Catalog, Key, KeySpec};
use sv_ports::{Priority, SourceEvent};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, LIMIT, start, until};

on_each_version!(
    a_login_trigger_does_not_change_how_values_print,
    a_statement_that_the_engine_gave_up_does_not_run_on,
    a_table_that_cannot_be_described_costs_only_itself,
    a_table_that_is_never_free_for_long_can_be_read,
    the_stream_tells_the_time_before_a_commit_and_while_idle,
    two_leaders_that_begin_together_neither_lose_nor_revive_what_was_cleared,
);

async fn a_login_trigger_does_not_change_how_values_print(options: PostgresOptions) -> Result<()> {
    if options.version < 17 {
        return Ok(());
    }
    let schema = "CREATE TABLE t (z timestamptz PRIMARY KEY, y bytea);
        CREATE FUNCTION welcome() RETURNS event_trigger LANGUAGE plpgsql AS $$
          BEGIN SET TIME ZONE 'Asia/Tokyo'; SET bytea_output = escape; END $$;
        CREATE EVENT TRIGGER welcome ON login EXECUTE FUNCTION welcome()";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    postgres.execute("INSERT INTO t VALUES ('2020-01-02 03:04+00', 'a')").await?;
    let row = r"2020-01-02 03:04:00+00|\x61";
    assert_eq!(follower.news().await?, [format!("> {row}")]);
    assert_eq!(follower.read("t", &[0], &["2020-01-02 03:04:00+00"]).await?.shown(), [row]);
    Ok(())
}

/// It would keep its lock on the table, and each retry would add another such statement.
async fn a_statement_that_the_engine_gave_up_does_not_run_on(options: PostgresOptions) -> Result<()> {
    let schema = "CREATE TABLE t (id int PRIMARY KEY);
        CREATE FUNCTION slow() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT 1 $$;
        CREATE INDEX ON t (id) WHERE id > slow()";
    let (postgres, mut follower) = start(options, schema).await?;
    follower.join("t").await?;
    let slow = "CREATE OR REPLACE FUNCTION slow() RETURNS int LANGUAGE sql IMMUTABLE AS $$ SELECT 1 FROM pg_sleep(600) $$";
    postgres.execute(slow).await?;
    let table = follower.table("t");
    let everything = Arrangement { table: table.id, by: KeySpec(Vec::new()) };
    let keys = Box::new(|| Ok(vec![Key::default()]));
    let _fill = follower.opened.session.read(table, everything, keys, Priority::Move).await?;
    let running = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    until(&postgres, &format!("SELECT count(*) = 1 {running}")).await?;
    drop(follower);
    until(&postgres, &format!("SELECT count(*) = 0 {running}")).await
}

async fn a_table_that_cannot_be_described_costs_only_itself(options: PostgresOptions) -> Result<()> {
    let postgres = Postgres::start_with(options).await?;
    let schema = "CREATE TABLE good (id int PRIMARY KEY); CREATE TABLE bad (id int PRIMARY KEY);
        INSERT INTO good VALUES (1); ALTER TABLE good ALTER id SET (n_distinct = 1e30); ANALYZE good";
    postgres.execute(schema).await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.join("good").await?;
    follower.join("bad").await?;
    // The grant makes the monitor check the table again.
    let sabotage = "GRANT SELECT ON bad TO PUBLIC; ALTER FUNCTION sharedview.describe RENAME TO sound;
        CREATE FUNCTION sharedview.describe(root oid) RETURNS json LANGUAGE sql AS $$
          SELECT sharedview.sound(root) WHERE 1 / (root <> 'public.bad'::regclass)::int = 1 $$";
    postgres.execute(sabotage).await?;
    while !follower.next_news().await?.contains(&"left".into()) {}
    postgres.execute("INSERT INTO good VALUES (2)").await?;
    assert_eq!(follower.news().await?, ["> 2"]);
    let error = follower.join("bad").await.unwrap_err().to_string();
    assert!(error.contains("division by zero"), "{error}");
    Ok(())
}

/// Workers take turns at `LOCK TABLE`, as they do to number invoices without gaps. Each holds it only briefly, but
/// the next is always waiting, so only a read that keeps its place in the queue gets a turn.
async fn a_table_that_is_never_free_for_long_can_be_read(options: PostgresOptions) -> Result<()> {
    let (postgres, mut follower) =
        start(options, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await?;
    follower.join("t").await?;
    let work =
        || postgres.execute("DO $$ BEGIN LOOP LOCK t; PERFORM pg_sleep(0.02); COMMIT; END LOOP; END $$");
    let reads = async {
        until(&postgres, "SELECT count(*) = 2 FROM pg_locks WHERE NOT granted").await?;
        for _ in 0..5 {
            while follower.scan("t").await.is_err() {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        }
        anyhow::Ok(())
    };
    tokio::select! {
        ended = futures::future::try_join3(work(), work(), work()) => panic!("{ended:?}"),
        read = tokio::time::timeout(LIMIT, reads) => read?,
    }
}

/// Ingest compares these times with those of commits, and with the answer to a query.
async fn the_stream_tells_the_time_before_a_commit_and_while_idle(options: PostgresOptions) -> Result<()> {
    let (_postgres, Follower { mut opened, .. }) = start(options, "").await?;
    opened.session.emit(None).await?;
    let (asked, mut told) = (opened.session.clock().await?.context("no clock")?, None);
    while told < Some(asked) {
        for event in opened.events.next().await.context("the stream ended")?? {
            match event {
                SourceEvent::Clock(time) => told = Some(time),
                SourceEvent::Begin(anchor) => assert!(told > Some(anchor.committed_at - 100_000)),
                _ => {}
            }
        }
    }
    assert!(told <= opened.session.clock().await?);
    Ok(())
}

/// A former leader that polls is between the two steps of `begin_polling` when one that has notices begins.
async fn two_leaders_that_begin_together_neither_lose_nor_revive_what_was_cleared(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, follower) = start(options, "").await?;
    follower.stop(&postgres).await?;
    let (former, next) = (postgres.connect().await?, postgres.connect().await?);
    let keep = "SELECT setval('sharedview.cleared', 77)";
    former
        .batch_execute(&format!("BEGIN; LOCK sharedview.lives IN ROW EXCLUSIVE MODE; {keep}; COMMIT"))
        .await?;
    former.batch_execute("BEGIN; SELECT sharedview.begin_checks()").await?;
    let begin = async { Ok(next.query_one("SELECT sharedview.begin_checks() ->> 'cleared'", &[]).await?) };
    let finish = async {
        let has_begun = "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE '%>> _cleared_' \
            AND wait_event_type = 'Lock'";
        until(&postgres, has_begun).await?;
        anyhow::Ok(former.batch_execute(&format!("{keep}; COMMIT")).await?)
    };
    let (begun, ()) = tokio::try_join!(begin, finish)?;
    assert_eq!(begun.get::<_, Option<&str>>(0), Some("77"));
    assert!(!next.query_one("SELECT is_called FROM sharedview.cleared", &[]).await?.get::<_, bool>(0));
    Ok(())
}
