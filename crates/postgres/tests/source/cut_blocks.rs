//! Streamed transactions that Postgres decodes with an old catalog, since it has cut a block short at a savepoint.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use sv_ports::Source;
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, LIMIT, source_config};

on_each_version!(
    a_rollback_that_postgres_does_not_report_prints_no_old_label,
    a_partition_that_comes_or_goes_during_a_rolled_back_savepoint_is_followed,
    a_transaction_that_rolls_nothing_back_is_streamed_across_a_join
);

const SCHEMA: &str = "CREATE TYPE mood AS ENUM ('sad', 'ok'); CREATE TABLE u (id int PRIMARY KEY, m mood);
    CREATE TABLE parted (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE unsynced (id int);
    CREATE TABLE leaf PARTITION OF parted FOR VALUES FROM (0) TO (5); CREATE TABLE loose (LIKE parted)";
const PADDING: &str = "INSERT INTO unsynced SELECT generate_series(1, 5000)";

async fn start(options: PostgresOptions) -> Result<(Postgres, Follower)> {
    let options = options.set("logical_decoding_work_mem", "64kB");
    let (postgres, mut follower) = crate::follower::start(options, SCHEMA).await?;
    follower.join("u").await?;
    Ok((postgres, follower))
}

/// No walsender runs during `meanwhile` and the `ending`, and the next one spills the `beginning`.
async fn news(
    (postgres, mut follower): (Postgres, Follower),
    [beginning, meanwhile, ending]: [&str; 3],
) -> Result<Vec<String>> {
    let (catalog, writer) = (follower.catalog.clone(), postgres.connect().await?);
    writer.batch_execute(beginning).await?;
    follower.news().await?;
    follower.stop(&postgres).await?;
    // The session's own writes to the catalog would start a block too soon.
    postgres.execute("CHECKPOINT").await?;
    let advance =
        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    postgres.execute(advance).await?;
    postgres.execute(meanwhile).await?;
    writer.batch_execute(ending).await?;
    let source = PostgresSource::new(source_config(postgres.url()))?;
    let first = Follower::take(&source, catalog.clone()).await?.news().await;
    if first.is_ok() { first } else { Follower::take(&source, catalog).await?.news().await }
}

/// The block is cut at the last of over 4,096 spilled changes, which is the first to need the catalog.
async fn a_rollback_that_postgres_does_not_report_prints_no_old_label(
    options: PostgresOptions,
) -> Result<()> {
    let beginning = format!("BEGIN; {PADDING}; SAVEPOINT s; {PADDING}; INSERT INTO loose VALUES (1)");
    let rename = "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'";
    let ending = "ROLLBACK TO s; INSERT INTO u VALUES (2, 'fine'); COMMIT";
    assert_eq!(
        news(start(options).await?, [&beginning, rename, ending]).await?,
        ["Columns([1])", "> 2|fine"]
    );
    Ok(())
}

async fn a_partition_that_comes_or_goes_during_a_rolled_back_savepoint_is_followed(
    options: PostgresOptions,
) -> Result<()> {
    let attach = "ALTER TABLE parted ATTACH PARTITION loose DEFAULT";
    let mut seen = Vec::new();
    for (migration, write) in [
        (attach, "INSERT INTO parted VALUES (7)"),
        (&format!("INSERT INTO loose VALUES (6); {attach}"), "INSERT INTO parted VALUES (7)"),
        ("ALTER TABLE parted DETACH PARTITION leaf", "INSERT INTO leaf VALUES (1)"),
    ] {
        let (postgres, mut follower) = start(options.clone()).await?;
        follower.join("parted").await?;
        let beginning = "BEGIN; SAVEPOINT s; INSERT INTO u VALUES (1, 'sad')";
        let ending = format!("{PADDING}; ROLLBACK TO s; {write}; COMMIT");
        seen.push(news((postgres, follower), [beginning, migration, &ending]).await?);
    }
    assert_eq!(seen, [vec!["Columns([])", "> 7"], vec!["Everything", "> 7"], vec!["Everything"]]);
    Ok(())
}

async fn a_transaction_that_rolls_nothing_back_is_streamed_across_a_join(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options).await?;
    let writer = postgres.connect().await?;
    writer.batch_execute(&format!("BEGIN; SAVEPOINT s; {PADDING}; RELEASE s")).await?;
    follower.join("parted").await?;
    writer.batch_execute("INSERT INTO parted VALUES (1); COMMIT").await?;
    assert_eq!(follower.news().await?, ["> 1"]);
    Ok(())
}

/// The changes of a streamed transaction come sorted by key, and those of a whole one as they were written.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn streaming_comes_back_once_the_slot_is_past_a_transaction_in_doubt() {
    let (postgres, follower) = start(PostgresOptions::default()).await.unwrap();
    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await.unwrap();
    follower.stop(&postgres).await.unwrap();
    let linger_after_doubt = Duration::from_secs(5);
    let source = PostgresSource::new(Config { linger_after_doubt, ..source_config(postgres.url()) }).unwrap();
    let mut follower = Follower::take(&source, catalog.clone()).await.unwrap();
    let writer = postgres.connect().await.unwrap();
    writer.batch_execute(&format!("BEGIN; SAVEPOINT s; {PADDING}")).await.unwrap();
    follower.news().await.unwrap();
    follower.join("parted").await.unwrap();
    writer.batch_execute("ROLLBACK TO s; COMMIT").await.unwrap();
    assert!(follower.end().await.unwrap().contains("may have rolled a savepoint back"));
    drop(follower);

    let doubted_at = Instant::now();
    let mut follower = Follower::take(&source, catalog).await.unwrap();
    let acknowledging = async {
        loop {
            match follower.step().await {
                Ok(()) => follower.opened.session.acknowledge(follower.position),
                Err(error) => return error.to_string(),
            }
        }
    };
    let end = tokio::time::timeout(LIMIT, acknowledging).await.expect("streaming stayed off");
    assert!(end.contains("usual options"), "{end}");
    assert!(doubted_at.elapsed() >= linger_after_doubt, "it reconnected at once");
    let catalog = follower.catalog.clone();
    drop(follower);

    let mut follower = Follower::take(&source, catalog).await.unwrap();
    follower.news().await.unwrap();
    postgres.execute(&format!("INSERT INTO u VALUES (2, 'ok'), (1, 'ok'); {PADDING}")).await.unwrap();
    assert_eq!(follower.news().await.unwrap(), ["> 1|ok", "> 2|ok"], "it was not streamed");
}

/// So the reconnect that turns streaming on again can bring on the next doubt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "may have rolled a savepoint back")]
async fn known_issue_a_reconnect_and_any_rollback_put_an_open_transaction_in_doubt() {
    let (postgres, mut follower) = start(PostgresOptions::default()).await.unwrap();
    let writer = postgres.connect().await.unwrap();
    follower.acknowledge(&postgres, follower.position).await.unwrap();
    writer.batch_execute(&format!("BEGIN; INSERT INTO u VALUES (1, 'ok'); {PADDING}")).await.unwrap();
    follower.news().await.unwrap();
    let (catalog, position) = (follower.catalog.clone(), follower.position);
    follower.stop(&postgres).await.unwrap();

    let source = PostgresSource::new(source_config(postgres.url())).unwrap();
    let opened = source.open(false).await.unwrap();
    opened.session.resume(Arc::new(catalog.clone()), position);
    let mut follower = Follower::of(opened, catalog);
    follower.news().await.unwrap();
    postgres.execute("BEGIN; INSERT INTO unsynced VALUES (1); ROLLBACK").await.unwrap();
    writer.batch_execute("COMMIT").await.unwrap();
    assert_eq!(follower.news().await.unwrap(), ["> 1|ok"]);
}
