//! Finding where the server was down, which is the only place where its history can fork.

use anyhow::Result;
use sv_log::{Catalog, Checkpoint, Position};
use sv_ports::{Anchor, Restart, Saved};
use sv_testbed::{Postgres, PostgresOptions};

use crate::follower::{Follower, start};

on_each_version!(
    every_stop_and_crash_is_found_and_nothing_else,
    a_record_that_a_crash_tore_was_not_inherited,
    without_the_wal_a_restart_is_put_just_after_what_was_broadcast,
);

/// Records of many sizes, with a switch of file and an ordinary checkpoint among them.
const NOISE: &str =
    "SELECT pg_logical_emit_message(true, 'noise', repeat('x', n * 37)) FROM generate_series(1, 600) n;
    SELECT pg_switch_wal(); CHECKPOINT; SELECT pg_logical_emit_message(true, 'noise', '')";

async fn number(postgres: &Postgres, expression: &str) -> Result<u64> {
    let row = postgres.connect().await?.query_one(&format!("SELECT ({expression})::int8"), &[]).await?;
    Ok(row.get::<_, i64>(0) as u64)
}

/// A log that ends with a transaction that committed just now.
async fn saved(postgres: &Postgres, follower: &Follower) -> Result<Saved> {
    let committed_at = number(postgres, "extract(epoch FROM now()) * 1000000").await? as i64;
    follower.opened.session.emit(None).await?;
    let position = follower.opened.session.head().await?;
    let checkpoint = Checkpoint { epoch: Default::default(), position, catalog: Default::default() };
    let anchor = Anchor { position, xid: 0, committed_at };
    Ok(Saved { checkpoint, source: String::new(), anchor, broadcast: position })
}

async fn restarts(postgres: &Postgres, saved: &Saved) -> Result<Vec<Position>> {
    let follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    let found = follower.opened.session.restarts(saved).await?;
    Ok(found.into_iter().map(|Restart { last, .. }| last).collect())
}

async fn every_stop_and_crash_is_found_and_nothing_else(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options, "").await?;
    let (mut saved, mut known) = (saved(&postgres, &follower).await?, Vec::new());
    drop(follower);
    for clean in [false, true, false] {
        postgres.execute(NOISE).await?;
        let committed = number(&postgres, "pg_logical_emit_message(true, 'noise', '') - '0/0'").await?;
        assert_eq!(restarts(&postgres, &saved).await?, known);
        if clean {
            postgres.stop().await
        } else {
            postgres.crash()
        }
        postgres.restart().await?;
        let record = number(&postgres, "(pg_control_checkpoint()).checkpoint_lsn - '0/0'").await?;
        let found = restarts(&postgres, &saved).await?;
        // A crash may also tear a record of Postgres's own, after the last commit.
        assert!(found.starts_with(&known) && found[known.len()].0 > committed, "{found:?} after {committed}");
        assert_eq!(found.last(), Some(&Position(record).before()));
        known = found;
    }
    // A restore can put a restart behind the saved position, but not behind a transaction that streams again.
    let (at, past) = (known[0], Position(known[0].0 + 1));
    for (anchor, position, passed) in [(at, at, 0), (at, past, 0), (past, past, 1)] {
        (saved.anchor.position, saved.checkpoint.position) = (anchor, position);
        assert_eq!(restarts(&postgres, &saved).await?, known[passed..]);
    }
    Ok(())
}

/// Where the disk was not put back, such a record may be a commit that clients have seen.
async fn a_record_that_a_crash_tore_was_not_inherited(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options, "").await?;
    let saved = saved(&postgres, &follower).await?;
    drop(follower);
    let size = 16 << 20;
    let end = number(&postgres, &format!("pg_logical_emit_message(true, 'x', repeat('x', {size})) - '0/0'"))
        .await?;
    let last_file =
        postgres.connect().await?.query_one("SELECT pg_walfile_name(pg_current_wal_lsn())", &[]).await?;
    postgres.crash();
    std::fs::remove_file(postgres.data_dir().join("pg_wal").join(last_file.get::<_, &str>(0)))?;
    postgres.restart().await?;
    let found = restarts(&postgres, &saved).await?;
    assert!((saved.broadcast.0..end - size).contains(&found[0].0), "{found:?} after {saved:?}");
    Ok(())
}

async fn without_the_wal_a_restart_is_put_just_after_what_was_broadcast(
    options: PostgresOptions,
) -> Result<()> {
    let (mut postgres, follower) = start(options.set("max_wal_senders", 1), "").await?;
    let saved = saved(&postgres, &follower).await?;
    assert_eq!(follower.opened.session.restarts(&saved).await?, []);
    drop(follower);
    postgres.execute(NOISE).await?;
    postgres.crash();
    postgres.restart().await?;
    assert_eq!(restarts(&postgres, &saved).await?, [saved.broadcast]);
    Ok(())
}
