//! A listed standby stops streaming, and the engine cannot reach it.

use anyhow::{Result, ensure};
use sv_model::Catalog;
use sv_ports::Source;
use sv_postgres::PostgresSource;
use sv_testbed::{Link, Postgres, PostgresOptions, Proxy, eventually, free_port};

use crate::follower::{Follower, LIMIT, source_config, until};

/// Whether the session goes on once the engine has warned of the standby.
async fn goes_on_after_losing_the_standby(is_promoted: bool) -> Result<bool> {
    let old = Postgres::start().await?;
    let mut standby = old.standby(free_port()?, &[]).await?;
    let line = Proxy::start(standby.port())?;
    let source = PostgresSource::new(source_config(Postgres::url_of_ports(&[old.port(), line.port()])))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    line.set(Link::CUT);
    match is_promoted {
        true => standby.promote().await?,
        false => standby.stop().await,
    }
    until(
        &old,
        "SELECT NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND active)",
    )
    .await?;
    let warns = async || {
        let warnings = source.health().reads.warnings;
        ensure!(warnings.iter().any(|it| it.to_string().contains("If it has been promoted")), "{warnings:?}");
        Ok(())
    };
    eventually("the warning", LIMIT, warns).await?;
    Ok(follower.opened.session.confirm_primary().await.is_ok())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_that_dies_is_warned_of_and_stops_nothing() -> Result<()> {
    assert!(goes_on_after_losing_the_standby(false).await?);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the old primary is still followed")]
async fn known_issue_an_old_primary_is_left_although_the_new_one_cannot_be_reached() {
    assert!(!goes_on_after_losing_the_standby(true).await.unwrap(), "the old primary is still followed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_primary_is_left_once_a_standby_follows_the_new_one() -> Result<()> {
    let old = Postgres::start().await?;
    let new = old.standby(free_port()?, &[]).await?;
    // It gets all its WAL from the other standby, so it is never ahead of that.
    let mut other = old.standby(free_port()?, &[]).await?;
    other.stop().await;
    until(&new, &format!("SELECT pg_last_wal_replay_lsn() - '0/0' >= {}", flushed(&old).await?)).await?;
    other.follow(&new).await?;
    let line = Proxy::start(new.port())?;
    let url = Postgres::url_of_ports(&[old.port(), line.port(), other.port()]);
    let source = PostgresSource::new(source_config(url))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    line.set(Link::CUT);
    new.promote().await?;
    let has_ended = async || {
        ensure!(follower.opened.session.head().await.is_err());
        Ok(())
    };
    eventually("the end of the old primary's session", LIMIT, has_ended).await?;
    let refusal = source.open(false).await.err().map(|it| it.to_string()).unwrap_or_default();
    assert!(refusal.contains("has been replaced"), "{refusal}");
    Ok(())
}

/// A major upgrade or a restore from a dump leaves such a standby, until that is rebuilt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_timeline_of_another_system_replaces_no_primary() -> Result<()> {
    let first =
        Postgres::start_with(PostgresOptions::default().set("log_replication_commands", "on")).await?;
    let former = first.standby(free_port()?, &[]).await?;
    former.promote().await?;
    let leftover = former.standby(free_port()?, &[]).await?;
    let primary = Postgres::start().await?;
    let url = Postgres::url_of_ports(&[primary.port(), leftover.port(), free_port()?]);
    let source = PostgresSource::new(source_config(url))?;
    let follower = Follower::take(&source, Catalog::default()).await?;
    let questions = || leftover.log().matches("IDENTIFY_SYSTEM").count();
    let earlier = questions();
    // The first answer has been acted on when the second question comes.
    let is_asked_twice = async || {
        ensure!(questions() >= earlier + 2);
        Ok(())
    };
    eventually("the standby's timeline", LIMIT, is_asked_twice).await?;
    follower.opened.session.head().await?;
    let refusal = source.open(false).await.err().map(|it| it.to_string()).unwrap_or_default();
    assert!(!refusal.contains("has been replaced"), "{refusal}");
    Ok(())
}

async fn flushed(primary: &Postgres) -> Result<i64> {
    let sql = "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8";
    Ok(primary.connect().await?.query_one(sql, &[]).await?.get(0))
}
