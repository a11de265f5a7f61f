//! The ingest leader and NATS fail.

use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use sv_checker::{Micros, Refetches, now};
use sv_testbed::{ClusterOptions, eventually};
use tokio::time::sleep;

use super::{Stage, small, total};
use crate::scene::{PATIENCE, header, visible_to};

async fn number(stage: &Stage, sql: &str) -> Result<i64> {
    Ok(stage.scene.postgres.connect().await?.query_one(sql, &[]).await?.get(0))
}

/// Ends a test in which all three servers have been down since `from`.
async fn nats_returns_and_nobody_refetches(mut stage: Stage, from: Micros) -> Result<()> {
    for server in 0..3 {
        stage.cluster().nats.restart(server).await?;
    }
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_standby_takes_over_from_a_leader_that_is_killed_paused_or_stopped() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { ingest: 2, ..small() }).await?;
    let first = stage.cluster().leader().await?;
    stage.cluster().ingest[first].wipe()?;
    stage.flows().await?;
    stage.cluster().ingest[first].restart().await?;

    let second = stage.cluster().leader().await?;
    stage.cluster().ingest[second].pause();
    // A group that nobody has read yet needs the new leader's pool as well as its log.
    let unread = "INSERT INTO tasks VALUES (7000, 700); INSERT INTO team_projects VALUES (1, 700)";
    stage.scene.commit(unread).await?;
    stage.flows().await?;
    stage.cluster().ingest[second].resume();
    stage.flows().await?;

    let third = stage.cluster().leader().await?;
    assert!(total(&stage.cluster().ingest, "sharedview_ingest_evictions_total").await? >= 1.0);
    assert!(stage.cluster().ingest[third].stop().await?.success());
    stage.flows().await?;
    assert_eq!(number(&stage, "SELECT count(*) FROM pg_stat_replication").await?, 1);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_lost_with_the_jetstream_leader_or_with_every_process_at_once() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { nats_servers: 3, ingest: 2, ..small() }).await?;
    let leader = stage.cluster().nats.stream_leader().await?;
    stage.cluster().nats.kill(leader);
    stage.flows().await?;
    // Incompressible, and twice what a NATS message holds.
    let large = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 70000))";
    stage.scene.commit_for_all(&format!("UPDATE tasks SET title = {large} WHERE id = 10")).await?;
    stage.scene.commit_for_all("UPDATE tasks SET title = 'small' WHERE id = 10").await?;

    let from = now();
    (0..3).for_each(|server| stage.cluster().nats.kill(server));
    stage.cluster().nodes().for_each(|node| node.kill());
    // The nodes come up first, and find no NATS.
    stage.cluster().nodes().try_for_each(|node| node.respawn())?;
    nats_returns_and_nobody_refetches(stage, from).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_nats_the_slot_stands_still_and_an_emptied_log_starts_an_epoch() -> Result<()> {
    const ACKNOWLEDGED: &str = "SELECT (confirmed_flush_lsn - '0/0')::int8 FROM pg_replication_slots \
        WHERE slot_name <> 'checker' AND NOT temporary";
    let (mut stage, from) = (Stage::start(small()).await?, now());
    stage.cluster().nats.kill(0);
    let unsaved = stage.scene.commit("UPDATE tasks SET title = 'unsaved' WHERE id = 10").await?;
    let unwell = || async {
        for node in stage.scene.engine.serve.iter().chain(&stage.scene.engine.store) {
            ensure!(node.get("/v1/health").await?.0 == 503, "a node says that it is well");
        }
        Ok(())
    };
    eventually("the health checks to fail", PATIENCE, unwell).await?;
    assert!(number(&stage, ACKNOWLEDGED).await? <= unsaved as i64);
    stage.cluster().nats.restart(0).await?;
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);

    let acknowledged = || async {
        ensure!(number(&stage, ACKNOWLEDGED).await? > unsaved as i64);
        Ok(())
    };
    eventually("the slot to move on", PATIENCE, acknowledged).await?;
    let from = now();
    stage.cluster().nats.wipe(0)?;
    stage.cluster().nats.restart(0).await?;
    let ingest = &stage.scene.engine.ingest;
    let began = || async {
        ensure!(total(ingest, "sharedview_ingest_epochs_total").await? >= 2.0);
        Ok(())
    };
    eventually("a new epoch", PATIENCE, began).await?;
    sleep(Duration::from_millis(500)).await;
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::All);
    stage.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn while_no_node_hears_the_log_a_stream_stays_open_and_is_not_told_that_it_is_up_to_date() -> Result<()>
{
    let options = ClusterOptions { engine: small().engine.flag("--heartbeat", "1s"), ..small() };
    let (mut stage, from) = (Stage::start(options).await?, now());
    let shape = format!("{}/v1/shape?table=tasks&where=id%3D10", stage.scene.engine.serve[0].url());
    let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
    let first = http.get(format!("{shape}&offset=-1")).send().await?;
    let (handle, offset) = (header(&first, "electric-handle")?, header(&first, "electric-offset")?);
    let live = format!("{shape}&handle={handle}&offset={offset}&live=true&live_sse=true");
    let mut stream = http.get(live).send().await?;
    let mut next = async || {
        Ok::<_, Error>(String::from_utf8(stream.chunk().await?.context("the stream ended")?.into())?)
    };

    stage.cluster().nats.kill(0);
    stage.scene.commit("UPDATE tasks SET title = 'unheard' WHERE id = 10").await?;
    while !next().await?.contains("keep-alive") {}
    for _ in 0..3 {
        let text = next().await?;
        ensure!(text.contains("keep-alive") && !text.contains("up-to-date"), "{text}");
    }
    stage.cluster().nats.restart(0).await?;
    while !next().await?.contains("unheard") {}
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    stage.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn electrics_client_keeps_its_stream_while_every_nats_server_is_down() -> Result<()> {
    let engine = small().engine.flag("--heartbeat", "1s");
    let mut stage = Stage::start(ClusterOptions { nats_servers: 3, engine, ..small() }).await?;
    let (mut beside, noted) = (stage.stream(&visible_to(1)).await?, stage.scene.folder.join("sse.requests"));
    let streaming = || async {
        let requests = std::fs::read_to_string(&noted)?;
        ensure!(requests.lines().last().is_some_and(|last| last.contains("live_sse")));
        Ok(requests)
    };
    let (requests, from) = (eventually("the client's stream", PATIENCE, streaming).await?, now());

    (0..3).for_each(|server| stage.cluster().nats.kill(server));
    stage.scene.commit("UPDATE tasks SET title = 'unheard' WHERE id = 10").await?;
    // Comments begin when a node that alone was cut off would let its clients go.
    for _ in 0..4 {
        beside.until("keep-alive").await?;
    }
    assert_eq!(std::fs::read_to_string(&noted)?, requests, "the client had to ask again");
    nats_returns_and_nobody_refetches(stage, from).await
}

/// Only the standby comes back, so it must have noted what it merely heard.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handles_stand_when_every_ingester_is_killed() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { ingest: 2, ..small() }).await?;
    stage.flows().await?;
    let (handle, _) = stage.scene.place(&visible_to(1)).await?;
    let standby = 1 - stage.cluster().leader().await?;
    stage.cluster().ingest[standby].kill();
    stage.cluster().ingest[1 - standby].kill();
    stage.cluster().ingest[standby].restart().await?;
    stage.scene.assert_handle_stands(&handle).await
}
