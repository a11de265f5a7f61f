//! What holds the stream up, or slows it down, must not go on doing so.

use std::time::Duration;

use anyhow::Result;
use sv_model::Position;
use sv_postgres::{Config, PostgresSource};
use sv_testbed::{Postgres, PostgresOptions};
use tokio::time::timeout;

use crate::follower::{Follower, LIMIT, source_config, start};

on_each_version!(
    the_stream_passes_what_an_open_transaction_has_left_unflushed,
    a_transaction_that_fills_postgress_disk_is_not_decoded_again,
    streaming_returns_once_the_slot_is_past_what_the_spool_could_not_keep,
    a_leader_begins_while_a_transaction_that_analyzed_every_table_is_open,
);

const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, a text); ALTER TABLE t ALTER a SET STORAGE EXTERNAL";

async fn a_transaction_that_fills_postgress_disk_is_not_decoded_again(
    options: PostgresOptions,
) -> Result<()> {
    if !cfg!(target_os = "linux") {
        return Ok(());
    }
    let (postgres, mut follower) = start(options.set("logical_decoding_work_mem", "64kB"), TABLE).await?;
    follower.join("t").await?;
    let (source, catalog) = (PostgresSource::new(source_config(postgres.url()))?, follower.catalog.clone());
    follower.stop(&postgres).await?;
    let mut follower = Follower::take(&source, catalog.clone()).await?;
    follower.news().await?;

    let writer = postgres.connect().await?;
    writer.batch_execute("BEGIN").await?;
    let xid: String = writer.query_one("SELECT pg_current_xact_id()::xid::text", &[]).await?.get(0);
    let slot: String = writer.query_one("SELECT slot_name FROM pg_replication_slots", &[]).await?.get(0);
    let slot = postgres.data_dir().join("pg_replslot").join(slot);
    // Such a file is named after the start of a segment of the WAL.
    for mebibyte in 0..=(postgres.end_of_log().await? >> 20) + 1 {
        let file = format!("xid-{xid}-lsn-0-{:X}.spill", mebibyte << 20);
        std::os::unix::fs::symlink("/dev/full", slot.join(file))?;
    }
    // Postgres cannot send a part of a value, so it spills this one.
    writer.batch_execute("INSERT INTO t VALUES (1, repeat('x', 500000)); COMMIT").await?;
    let committed = Position(postgres.end_of_log().await?);
    follower.end().await?;
    follower.stop(&postgres).await?;
    assert!(postgres.log().contains("No space left on device"));

    let follower = Follower::take(&source, catalog).await?;
    assert!(follower.opened.start >= committed, "the slot was kept");
    Ok(())
}

async fn streaming_returns_once_the_slot_is_past_what_the_spool_could_not_keep(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options.set("logical_decoding_work_mem", "64kB"), TABLE).await?;
    follower.join("t").await?;
    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await?;
    follower.stop(&postgres).await?;
    let source = PostgresSource::new(Config { spool_bytes: 1000, ..source_config(postgres.url()) })?;
    // Only a session that streams can overflow the spool, so the second round shows that streaming has returned.
    for first in [0, 2000] {
        let mut follower = Follower::take(&source, catalog.clone()).await?;
        postgres.execute(&format!("INSERT INTO t SELECT {first} + generate_series(1, 2000)")).await?;
        assert!(follower.end().await?.contains("cannot keep the transactions"));
        drop(follower);

        let mut follower = Follower::take(&source, catalog.clone()).await?;
        let acknowledging = async {
            loop {
                match follower.step().await {
                    Ok(()) => follower.opened.session.acknowledge(follower.position),
                    Err(error) => return error.to_string(),
                }
            }
        };
        let ending = tokio::time::timeout(LIMIT, acknowledging).await.expect("streaming stayed off");
        assert!(ending.contains("usual options"), "{ending}");
        assert_eq!(follower.changes.len(), 2000);
    }
    Ok(())
}

async fn a_leader_begins_while_a_transaction_that_analyzed_every_table_is_open(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, TABLE).await?;
    follower.join("t").await?;
    let catalog = follower.catalog.clone();
    follower.acknowledge(&postgres, follower.position).await?;
    follower.stop(&postgres).await?;
    let job = postgres.connect().await?;
    job.batch_execute("BEGIN; ANALYZE").await?;
    let begin = |call| format!("SET lock_timeout = '200ms'; SELECT sharedview.{call}");
    postgres.execute(&begin("restart_record('')")).await?;

    // It still waits for what a former leader is in the middle of.
    let former = postgres.connect().await?;
    former.batch_execute("BEGIN; LOCK sharedview.lives IN ROW EXCLUSIVE MODE").await?;
    for call in ["restart_record('')", "begin_checks()"] {
        let error = format!("{:?}", postgres.execute(&begin(call)).await.unwrap_err());
        assert!(error.contains("former leader"), "{error}");
    }
    former.batch_execute("COMMIT").await?;

    let mut follower = Follower::open(&postgres.url(), catalog).await?;
    postgres.execute("INSERT INTO t VALUES (1, 'x')").await?;
    assert_eq!(follower.news().await?, ["> 1|x"]);
    assert_eq!(follower.scan("t").await?, ["1|x"]);
    Ok(())
}

/// An application may hand any position to a client, which waits for it.
async fn the_stream_passes_what_an_open_transaction_has_left_unflushed(
    options: PostgresOptions,
) -> Result<()> {
    // Nothing else may flush the WAL: a vacuum does, and so does the background writer every 15 seconds.
    let (postgres, mut follower) = start(options, "CREATE TABLE imports (line text)").await?;
    let client = postgres.connect().await?;
    postgres.execute("ALTER SYSTEM SET autovacuum = off").await?;
    postgres.execute("ALTER SYSTEM SET bgwriter_delay = '10s'").await?;
    postgres.execute("SELECT pg_reload_conf()").await?;
    client.batch_execute("BEGIN").await?;
    let rounds = async {
        for _ in 0..6 {
            client.batch_execute("INSERT INTO imports VALUES ('x')").await?;
            let end: i64 = client.query_one("SELECT sharedview.wal_end() - 1", &[]).await?.get(0);
            follower.reach(Position(end as u64)).await?;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(LIMIT, rounds).await?
}

/// Whether the work succeeds while such a transaction is open. It must succeed afterwards.
async fn passes_an_open_analyze(postgres: &Postgres, mut work: impl AsyncFnMut() -> Result<()>) -> bool {
    let job = postgres.connect().await.unwrap();
    job.batch_execute("BEGIN; ANALYZE").await.unwrap();
    let mut first = Box::pin(work());
    let early = timeout(Duration::from_secs(5), &mut first).await;
    job.batch_execute("COMMIT").await.unwrap();
    match early {
        Ok(Ok(())) => return true,
        Ok(Err(_)) => {
            drop(first);
            work().await.unwrap();
        }
        Err(_) => {
            if first.await.is_err() {
                work().await.unwrap();
            }
        }
    }
    false
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the first sync waited")]
async fn known_issue_a_table_joins_while_a_transaction_that_analyzed_every_table_is_open() {
    let (postgres, mut follower) = start(PostgresOptions::default(), TABLE).await.unwrap();
    assert!(
        passes_an_open_analyze(&postgres, async || follower.join("t").await).await,
        "the first sync waited"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the upgrade waited")]
async fn known_issue_the_engines_schema_is_upgraded_while_such_a_transaction_is_open() {
    let (postgres, follower) = start(PostgresOptions::default(), TABLE).await.unwrap();
    follower.stop(&postgres).await.unwrap();
    let earlier = "ALTER TABLE sharedview.facts ALTER message TYPE json USING message::json;
        COMMENT ON SCHEMA sharedview IS 'version 35, checksum 0'";
    postgres.execute(earlier).await.unwrap();
    let upgrade = async || Follower::open(&postgres.url(), Default::default()).await.map(drop);
    assert!(passes_an_open_analyze(&postgres, upgrade).await, "the upgrade waited");
}
