//! What a new leader learns of how far the last one may have broadcast.

use anyhow::Result;
use sv_model::{Catalog, Checkpoint, Position};
use sv_ports::{Anchor, IncarnationStart, IngestError, RestartRecord, SavedLog};
use sv_testbed::{Postgres, PostgresOptions, free_port};

use crate::follower::{Follower, start, until};

on_each_version!(
    only_a_verified_leader_raises_the_broadcast_limit_which_outlives_a_clean_stop,
    the_first_crash_is_found_and_nothing_else,
    a_search_for_a_crash_goes_on_where_the_last_one_stopped,
    a_record_that_a_crash_tore_was_not_inherited,
    a_promotion_counts_as_a_crash_at_the_fork_unless_one_came_before_it,
    without_the_wal_a_crash_is_still_noticed,
    an_incarnation_is_kept_for_its_epoch_and_only_the_leader_begins_one,
);

/// Records of many sizes, with a switch of file and an ordinary checkpoint among them.
const NOISE: &str =
    "SELECT pg_logical_emit_message(true, 'noise', repeat('x', n * 37)) FROM generate_series(1, 600) n;
    SELECT pg_switch_wal(); CHECKPOINT; SELECT pg_logical_emit_message(true, 'noise', '')";

async fn number(postgres: &Postgres, expression: &str) -> Result<u64> {
    let row = postgres.connect().await?.query_one(&format!("SELECT ({expression})::int8"), &[]).await?;
    Ok(row.get::<_, i64>(0) as u64)
}

/// A log that ends with a transaction that committed just now, by a clock that is far ahead.
async fn saved(follower: &Follower) -> Result<SavedLog> {
    follower.opened.session.record_broadcast_limit().await?;
    follower.opened.session.emit(None).await?;
    let position = follower.opened.session.head().await?;
    let checkpoint = Checkpoint { epoch: Default::default(), position, catalog: Default::default() };
    let anchor = Anchor { position, xid: 0, committed_at: i64::MAX };
    Ok(SavedLog {
        clock: Default::default(),
        checkpoint,
        source: String::new(),
        server: Default::default(),
        anchor,
        broadcast: position,
        was_heard: false,
    })
}

/// It asks twice, since the second search goes on from the last record that the first one noted.
async fn restart_record(postgres: &Postgres, saved: &SavedLog) -> Result<RestartRecord> {
    let follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    let found = follower.opened.session.restart_record(saved).await?;
    assert_eq!(follower.opened.session.restart_record(saved).await?.broadcast_limit, found.broadcast_limit);
    Ok(found)
}

async fn only_a_verified_leader_raises_the_broadcast_limit_which_outlives_a_clean_stop(
    options: PostgresOptions,
) -> Result<()> {
    let (mut postgres, mut follower) = start(options, "").await?;
    let saved = saved(&follower).await?;
    postgres.execute(NOISE).await?;
    follower.news().await?;
    let given = Some(follower.position);
    drop(follower);
    let mut unproven = Follower::open(&postgres.url(), Catalog::default()).await?;
    let RestartRecord { broadcast_limit, is_same_run, .. } =
        unproven.opened.session.restart_record(&saved).await?;
    postgres.execute(NOISE).await?;
    unproven.news().await?;
    assert!(is_same_run && given <= broadcast_limit && broadcast_limit < Some(unproven.position));
    drop(unproven);
    postgres.stop().await;
    postgres.restart().await?;
    let after = restart_record(&postgres, &saved).await?;
    assert_eq!((after.broadcast_limit, after.is_same_run), (broadcast_limit, false));
    Ok(())
}

async fn the_first_crash_is_found_and_nothing_else(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options, "").await?;
    let (mut saved, mut known) = (saved(&follower).await?, Vec::new());
    drop(follower);
    for _ in 0..2 {
        postgres.execute(NOISE).await?;
        let committed = number(&postgres, "pg_logical_emit_message(true, 'noise', '') - '0/0'").await?;
        postgres.crash();
        postgres.restart().await?;
        let record = number(&postgres, "(pg_control_checkpoint()).checkpoint_lsn - '0/0'").await?;
        // A crash may also tear a record of Postgres's own, after the last commit.
        known.push(committed + 1..record);
        let found = restart_record(&postgres, &saved).await?;
        assert!(!found.is_same_run && known[0].contains(&found.broadcast_limit.unwrap().0), "{known:?}");
    }
    // A restore can put a restart behind the saved position, but not behind a transaction that streams again.
    let (at, beyond) = (Position(known[0].end - 1), Position(known[0].end));
    for (anchor, position, passed) in [(at, at, 0), (beyond, beyond, 1), (at, beyond, 0)] {
        (saved.anchor.position, saved.checkpoint.position) = (anchor, position);
        assert!(known[passed].contains(&restart_record(&postgres, &saved).await?.broadcast_limit.unwrap().0));
    }
    // Nor does one count that an incarnation has begun after, even if the saved log has yet to hear of that.
    let follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.opened.session.begin_incarnation(saved.checkpoint.epoch, at).await?;
    assert_eq!(follower.opened.session.restart_record(&saved).await?.broadcast_limit, None);
    Ok(())
}

async fn a_search_for_a_crash_goes_on_where_the_last_one_stopped(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options, "").await?;
    let saved = saved(&follower).await?;
    let file =
        postgres.connect().await?.query_one("SELECT pg_walfile_name(pg_current_wal_lsn())", &[]).await?;
    follower.stop(&postgres).await?;
    for _ in 0..2 {
        postgres.execute(NOISE).await?;
    }
    postgres.crash();
    postgres.restart().await?;
    let mut follower = Follower::open(&postgres.url(), Catalog::default()).await?;
    follower.news().await?;
    let found = follower.opened.session.restart_record(&saved).await?.broadcast_limit;
    assert!(found.is_some());

    // A search that began again would need this file.
    std::fs::remove_file(postgres.data_dir().join("pg_wal").join(file.get::<_, &str>(0)))?;
    assert_eq!(follower.opened.session.restart_record(&saved).await?.broadcast_limit, found);
    Ok(())
}

/// Where the disk was not put back, such a record may be a commit that clients have seen.
async fn a_record_that_a_crash_tore_was_not_inherited(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options, "").await?;
    let saved = saved(&follower).await?;
    drop(follower);
    let size = 16 << 20;
    let end = number(&postgres, &format!("pg_logical_emit_message(true, 'x', repeat('x', {size})) - '0/0'"))
        .await?;
    let last_file =
        postgres.connect().await?.query_one("SELECT pg_walfile_name(pg_current_wal_lsn())", &[]).await?;
    postgres.crash();
    std::fs::remove_file(postgres.data_dir().join("pg_wal").join(last_file.get::<_, &str>(0)))?;
    postgres.restart().await?;
    let found = restart_record(&postgres, &saved).await?.broadcast_limit.unwrap();
    assert!((saved.broadcast.0..end - size).contains(&found.0), "{found:?} after {saved:?}");
    Ok(())
}

async fn a_promotion_counts_as_a_crash_at_the_fork_unless_one_came_before_it(
    options: PostgresOptions,
) -> Result<()> {
    let (mut postgres, follower) = start(options.set("wal_keep_size", "1GB"), "").await?;
    let (mut saved, mut limits) = (saved(&follower).await?, Vec::new());
    drop(follower);
    // There is a crash, and then two promotions. Each must be found from the commit before it.
    for is_promotion in [false, true, true] {
        postgres.execute(NOISE).await?;
        let committed = number(&postgres, "pg_logical_emit_message(true, 'noise', '') - '0/0'").await?;
        if is_promotion {
            let standby = postgres.standby(free_port()?, &[]).await?;
            standby.promote().await?;
            postgres = standby;
        } else {
            postgres.crash();
            postgres.restart().await?;
        }
        limits.push(committed..number(&postgres, "pg_current_wal_flush_lsn() - '0/0'").await?);
    }
    for limit in limits {
        (saved.anchor.position, saved.checkpoint.position) = (Position(limit.start), Position(limit.start));
        let found = restart_record(&postgres, &saved).await?;
        assert!(!found.is_same_run && limit.contains(&found.broadcast_limit.unwrap().0), "{limit:?}");
    }
    Ok(())
}

async fn without_the_wal_a_crash_is_still_noticed(options: PostgresOptions) -> Result<()> {
    let (mut postgres, follower) = start(options.set("max_wal_senders", 1), "").await?;
    let saved = saved(&follower).await?;
    assert!(follower.opened.session.restart_record(&saved).await?.is_same_run);
    drop(follower);
    postgres.execute(NOISE).await?;
    postgres.crash();
    postgres.restart().await?;
    let RestartRecord { broadcast_limit, is_same_run, .. } = restart_record(&postgres, &saved).await?;
    assert_eq!((broadcast_limit, is_same_run), (None, false));
    Ok(())
}

async fn an_incarnation_is_kept_for_its_epoch_and_only_the_leader_begins_one(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, follower) = start(options, "").await?;
    let (mut saved, session) = (saved(&follower).await?, follower.opened.session.clone());
    let (epoch, after) = (saved.checkpoint.epoch, saved.broadcast);
    let (replaced, incarnation) =
        (session.begin_incarnation(epoch, after).await?, session.begin_incarnation(epoch, after).await?);
    assert_ne!(replaced, incarnation);
    drop(follower);
    until(&postgres, "SELECT NOT active FROM pg_replication_slots").await?;
    assert!(matches!(session.begin_incarnation(epoch, after).await, Err(IngestError::Unavailable(_))));
    let stale =
        "SELECT sharedview.begin_incarnation(slot_name::text, 1, '', 1) IS NULL FROM pg_replication_slots";
    until(&postgres, stale).await?;
    assert_eq!(restart_record(&postgres, &saved).await?.starts, [IncarnationStart { after, incarnation }]);
    saved.checkpoint.epoch.number += 1;
    assert_eq!(restart_record(&postgres, &saved).await?.starts, []);
    Ok(())
}
