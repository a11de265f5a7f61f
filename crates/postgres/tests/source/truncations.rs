//! Postgres streams no truncation of a partition, so only the engine's trigger tells of one.

use anyhow::Result;
use sv_testbed::{Postgres, PostgresOptions, eventually, free_port};

use crate::follower::{Follower, LIMIT, name, start};
use crate::inferred::Owner;

on_each_version!(
    a_truncation_that_cannot_write_its_event_goes_ahead_and_its_table_leaves,
    so_it_does_while_the_engine_is_down,
    nor_is_it_lost_if_a_standby_is_then_promoted,
    a_truncation_that_can_write_nothing_fails_at_its_lock_timeout,
    a_truncation_whose_trigger_runs_out_of_stack_is_not_lost,
);

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF t DEFAULT; INSERT INTO t VALUES (1)";

/// Whether there are event triggers, and whether the schema is large. A large schema has notices, and a small one polls
/// unless it has no event triggers.
const MODES: [(bool, bool); 3] = [(true, false), (true, true), (false, false)];

async fn start_in(mode: (bool, bool), options: PostgresOptions) -> Result<(Postgres, String, Follower)> {
    let large = "DO $$ BEGIN FOR id IN 100..140 LOOP
        EXECUTE format('CREATE TABLE leaf_%1$s PARTITION OF t FOR VALUES FROM (%1$s) TO (%1$s + 1)', id); END LOOP; END $$";
    let (has_triggers, is_large) = mode;
    println!("triggers: {has_triggers}, large: {is_large}");
    let Owner { postgres, url } = Owner::start(options).await?;
    let url = if has_triggers { postgres.url() } else { url };
    postgres
        .execute(&format!("SET ROLE app; {SCHEMA}; CREATE TABLE other (id int PRIMARY KEY); RESET ROLE"))
        .await?;
    let mut follower = Follower::open(&url, Default::default()).await?;
    if is_large {
        postgres.execute(large).await?;
        follower.opened.session.join(name("t")).await?;
        follower.stop(&postgres).await?;
        follower = Follower::open(&url, Default::default()).await?;
    }
    follower.join("other").await?;
    follower.join("t").await?;
    Ok((postgres, url, follower))
}

/// The session has no `lock_timeout`.
async fn truncate_without_event(postgres: &Postgres) -> Result<()> {
    let vacuum = postgres.connect().await?;
    vacuum.batch_execute("BEGIN; LOCK sharedview.facts").await?;
    postgres.execute("SET statement_timeout = '20s'; TRUNCATE leaf; INSERT INTO t VALUES (2)").await?;
    postgres.execute("INSERT INTO other VALUES (3)").await?;
    vacuum.batch_execute("COMMIT").await?;
    Ok(())
}

async fn a_truncation_that_cannot_write_its_event_goes_ahead_and_its_table_leaves(
    options: PostgresOptions,
) -> Result<()> {
    for mode in MODES {
        let (postgres, _, mut follower) = start_in(mode, options.clone()).await?;
        truncate_without_event(&postgres).await?;
        let news = follower.news().await?;
        assert_eq!([&news[0], &news[news.len() - 1]], ["left", "> 3"]);
        follower.join("t").await?;
        assert_eq!(follower.scan("t").await?, ["2"]);
    }
    Ok(())
}

/// Each of two leaders must hear of it, unless the history has ended.
async fn assert_a_later_leader_hears(options: PostgresOptions, is_promoted: bool) -> Result<()> {
    for mode in MODES {
        let (mut postgres, mut url, follower) = start_in(mode, options.clone()).await?;
        let catalog = follower.catalog.clone();
        follower.acknowledge(&postgres, follower.position).await?;
        let identity = follower.stop(&postgres).await?;
        truncate_without_event(&postgres).await?;
        if is_promoted {
            let client = postgres.connect().await?;
            let slot = client.query_one("SELECT slot_name::text FROM pg_replication_slots", &[]).await?;
            let standby = postgres.standby(free_port()?, &[slot.get(0)]).await?;
            standby.promote().await?;
            url = url.replace(&format!(":{}/", postgres.port()), &format!(":{}/", standby.port()));
            postgres = standby;
        }
        for _ in 0..2 {
            let hear = async || {
                let mut follower = Follower::open(&url, catalog.clone()).await?;
                if follower.opened.identity != identity {
                    assert!(is_promoted, "every client had to refetch");
                    return Ok(follower);
                }
                let news = follower.news().await;
                let first = follower.history.first().map(|(_, news)| news.as_str());
                assert!(first == Some("left") || first.is_none() && news.is_err(), "{:?}", follower.history);
                news.map(|_| follower)
            };
            eventually("a stream that works", LIMIT, hear).await?.stop(&postgres).await?;
        }
    }
    Ok(())
}

async fn so_it_does_while_the_engine_is_down(options: PostgresOptions) -> Result<()> {
    assert_a_later_leader_hears(options, false).await
}

async fn nor_is_it_lost_if_a_standby_is_then_promoted(options: PostgresOptions) -> Result<()> {
    assert_a_later_leader_hears(options, true).await
}

async fn a_truncation_that_can_write_nothing_fails_at_its_lock_timeout(
    options: PostgresOptions,
) -> Result<()> {
    let (postgres, mut follower) = start(options, SCHEMA).await?;
    follower.join("t").await?;
    let (vacuum, job) = (postgres.connect().await?, postgres.connect().await?);
    vacuum.batch_execute("BEGIN; LOCK sharedview.lapses, sharedview.facts").await?;
    job.batch_execute("SET statement_timeout = '20s'; SET lock_timeout = '10ms'").await?;
    let error = job.batch_execute("TRUNCATE leaf").await.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("55P03"));
    vacuum.batch_execute("COMMIT").await?;
    assert_eq!(follower.scan("t").await?, ["1"]);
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
