//! How much WAL the next leader's walsender would have to read again.

use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_testbed::{Postgres, PostgresOptions, eventually};
use tokio::time::{sleep, timeout};

use crate::follower::{Follower, LIMIT, admit, until, versions};

/// Moves the WAL on by a segment a second. Returns whether the slot follows within `patience`.
async fn slot_keeps_up(options: PostgresOptions, grant: &str, patience: Duration) -> Result<bool> {
    let options = options.set("max_wal_size", "4GB").set("checkpoint_timeout", "1h");
    // With no pages to write, the background writer takes a lock only once in its ten seconds.
    let options = options.set("bgwriter_delay", "10s").set("bgwriter_lru_maxpages", 0);
    let postgres = Postgres::start_with(options).await?;
    let url = admit(&postgres).await?;
    postgres.execute(grant).await?;
    let mut follower = Follower::open(&url, Catalog::default()).await?;
    follower.news().await?;

    // It would write a restart point every 15 seconds. It is frozen in its sleep, where it holds no lock.
    let client = postgres.connect().await?;
    let sleeper = "SELECT pid FROM pg_stat_activity WHERE wait_event ILIKE 'bgwriter%'";
    let find = async || Ok(client.query_one(sleeper, &[]).await?.get::<_, i32>(0));
    let writer = eventually("the background writer", LIMIT, find).await?;
    ensure!(Command::new("sh").args(["-c", &format!("kill -STOP {writer}")]).status()?.success());

    // Its last restart point may still be in Postgres's buffers, and must not count.
    let inserted = "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8";
    let start: i64 = client.query_one(inserted, &[]).await?.get(0);
    let has_passed =
        format!("SELECT restart_lsn - '0/0' >= {start} FROM pg_replication_slots WHERE plugin = 'pgoutput'");
    // One restart point is not enough if a transaction is open at it.
    let follow = async {
        while !client.query_one(&has_passed, &[]).await?.get::<_, bool>(0) {
            postgres.execute("SELECT pg_switch_wal()").await?;
            follower.news().await?;
            follower.acknowledge(&postgres, follower.position).await?;
            sleep(Duration::from_secs(1)).await;
        }
        Ok::<_, anyhow::Error>(())
    };
    let outcome = timeout(patience, follow).await;
    postgres.resume();
    until(&postgres, "SELECT NOT bool_or(temporary) FROM pg_replication_slots").await?;
    ensure!(!postgres.log().contains("no_plugin"), "the server's log has an error");
    outcome.map_or(Ok(false), |followed| followed.map(|()| true))
}

/// There is no room for the other way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_slot_keeps_up_if_the_role_may_write_restart_points() {
    for version in versions().into_iter().filter(|version| *version >= 16) {
        let options = PostgresOptions { version, ..Default::default() }.set("max_replication_slots", 3);
        let grant = "GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO engine";
        assert!(slot_keeps_up(options, grant, LIMIT).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_keeps_up_without_that_right_if_three_slots_are_free() {
    for version in versions() {
        let options = PostgresOptions { version, ..Default::default() }.set("max_replication_slots", 4);
        assert!(slot_keeps_up(options, "", LIMIT).await.unwrap(), "the next leader would read it all again");
    }
}

/// Nothing can move the slot, so no speed of the machine changes the outcome.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the next leader would read it all again")]
async fn known_issue_otherwise_it_waits_for_postgres_to_write_one() {
    let options = PostgresOptions::default().set("max_replication_slots", 3);
    let keeps_up = slot_keeps_up(options, "", Duration::from_secs(6)).await.unwrap();
    assert!(keeps_up, "the next leader would read it all again");
}

/// This slot stands for another engine's attempt, or for one that hangs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_second_slot_is_begun_while_one_is_there() {
    let other = "SELECT pg_create_physical_replication_slot('sharedview_restart_point')";
    assert!(!slot_keeps_up(PostgresOptions::default(), other, Duration::from_secs(6)).await.unwrap());
}
