//! Clients of an edge keep their sockets, whatever happens to the serve nodes behind it.

use anyhow::{Context, Result, ensure};
use sv_checker::{Refetches, now};
use sv_testbed::{ClusterOptions, Link, eventually};

use super::{Events, Stage, small, total};
use crate::scene::{PATIENCE, visible_to};

/// With so many users, each serve node has some.
const USERS: std::ops::Range<u32> = 100..140;

async fn open_streams(stage: &Stage) -> Result<Vec<Events>> {
    let (first, last) = (USERS.start, USERS.end - 1);
    let team = format!(
        "INSERT INTO team_members SELECT 77, u FROM generate_series({first}, {last}) u;
         INSERT INTO team_projects VALUES (77, 777); INSERT INTO tasks VALUES (7777, 777, 'task')"
    );
    stage.scene.commit(&team).await?;
    futures::future::try_join_all(USERS.map(async |user| stage.stream(&visible_to(user)).await)).await
}

async fn all_hear(stage: &Stage, streams: &mut [Events], title: &str) -> Result<()> {
    stage.scene.commit(&format!("UPDATE tasks SET title = '{title}' WHERE id = 7777")).await?;
    for stream in streams {
        stream.until(title).await?;
    }
    stage.flows().await
}

/// Waits until the edge has moved subscriptions so many times in all.
async fn has_moved(stage: &Stage, times: f64) -> Result<()> {
    let moved = || async {
        ensure!(stage.scene.engine.edge[0].metric("sharedview_edge_resumes_total").await? >= times);
        Ok(())
    };
    eventually("subscriptions to move", PATIENCE, moved).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_streams_outlast_a_serve_node_that_is_killed_paused_stopped_or_cut_off() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { serve: 4, edge: 1, proxied: true, ..small() }).await?;
    let (mut streams, from) = (open_streams(&stage).await?, now());
    let resumes =
        async |stage: &Stage| stage.scene.engine.edge[0].metric("sharedview_edge_resumes_total").await;

    stage.cluster().serve[0].wipe()?;
    all_hear(&stage, &mut streams, "after-the-kill").await?;
    stage.cluster().serve[1].pause();
    all_hear(&stage, &mut streams, "after-the-pause").await?;
    stage.cluster().serve[2].set_nats_link(Link::CUT);
    all_hear(&stage, &mut streams, "after-the-cut").await?;

    // The last node has every subscription now, and gives some back to one that returns.
    let before = resumes(&stage).await?;
    stage.cluster().serve[0].restart().await?;
    has_moved(&stage, before + 1.0).await?;
    ensure!(stage.cluster().serve[3].stop().await?.success());
    all_hear(&stage, &mut streams, "after-the-stop").await?;

    stage.cluster().serve[1].resume();
    stage.scene.excuse(from, Refetches::None);
    let report = stage.judge().await?;
    assert_eq!((report.refetches, report.failed_requests), (0, 0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_crosses_to_an_edge_once_and_a_paused_edge_holds_up_nobody() -> Result<()> {
    const ROW_BYTES: f64 = 100_000.0;
    let stage = Stage::start(ClusterOptions { serve: 1, edge: 1, ..small() }).await?;
    let (mut streams, serve) = (open_streams(&stage).await?, &stage.scene.engine.serve);
    let mut paused = stage.scene.engine.spawn("edge")?;
    paused.wait_until_healthy().await?;

    let before = total(serve, "sharedview_relayed_bytes_total").await?;
    stage.scene.commit(&format!("INSERT INTO tasks VALUES (7778, 777, repeat('x', {ROW_BYTES}))")).await?;
    all_hear(&stage, &mut streams, "after-the-wide-row").await?;
    let copies = (total(serve, "sharedview_relayed_bytes_total").await? - before) / ROW_BYTES;
    assert!((1.0..USERS.len() as f64 / 4.0).contains(&copies), "{copies}, with the other writes");

    let (query, http) =
        ("table=tasks&where=project_id%3D888", reqwest::Client::builder().no_proxy().build()?);
    let start = http.get(format!("{}/v1/shape?{query}&offset=now", paused.url())).send().await?;
    let [handle, offset] =
        ["electric-handle", "electric-offset"].map(|name| crate::scene::header(&start, name));
    let live =
        format!("{}/v1/shape?{query}&handle={}&live=true&live_sse=true&offset=", paused.url(), handle?);
    let mut offset = offset?;
    let mut stalled = Events(http.get(format!("{live}{offset}")).send().await?);
    stalled.until("up-to-date").await?;
    paused.pause();
    // This is more than the connection holds.
    stage
        .scene
        .commit("INSERT INTO tasks SELECT n, 888, repeat('x', 100000) FROM generate_series(8000, 8099) n")
        .await?;
    all_hear(&stage, &mut streams, "during-the-pause").await?;
    let is_cut_loose = || async {
        ensure!(total(serve, "sharedview_edges").await? == 1.0);
        Ok(())
    };
    eventually("the edge to be cut loose", PATIENCE, is_cut_loose).await?;
    stage.scene.commit("INSERT INTO tasks VALUES (8888, 888, 'what-it-missed')").await?;
    paused.resume();
    // It has a part of the large transaction, so its response is broken off, and it resumes from its last offset.
    let (mut applied, mut aside, mut text) = (Vec::<u32>::new(), Vec::new(), String::new());
    let read = async {
        while applied.last() != Some(&8888) {
            match stalled.0.chunk().await {
                Ok(chunk) => text += std::str::from_utf8(&chunk.context("the stream ended")?)?,
                Err(_) => {
                    (aside, text) = Default::default();
                    stalled = Events(http.get(format!("{live}{offset}")).send().await?.error_for_status()?);
                }
            }
            let whole: String = text.drain(..text.rfind('\n').map_or(0, |at| at + 1)).collect();
            for event in whole.lines().filter_map(|line| line.strip_prefix("data: ")) {
                let message: serde_json::Value = serde_json::from_str(event)?;
                aside.extend(message["value"]["id"].as_str().and_then(|id| id.parse::<u32>().ok()));
                if let Some(reached) = message["headers"]["offset"].as_str() {
                    offset = reached.into();
                    applied.append(&mut aside);
                }
            }
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(PATIENCE, read).await??;
    applied.sort();
    assert_eq!(applied, Vec::from_iter((8000..8100).chain([8888])));
    stage.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edge_that_is_added_has_another_give_up_some_of_its_clients() -> Result<()> {
    let stage = Stage::start(ClusterOptions { serve: 1, edge: 1, ..small() }).await?;
    let mut open = tokio::task::JoinSet::new();
    for _ in 0..400 {
        let mut events = stage.stream(&visible_to(100)).await?;
        open.spawn(async move { while let Ok(Some(_)) = events.0.chunk().await {} });
    }
    let mut added = stage.scene.engine.spawn("edge")?;
    added.wait_until_healthy().await?;
    tokio::time::timeout(PATIENCE, open.join_next()).await.context("no stream has ended")?;
    let shares = || async {
        ensure!(stage.scene.engine.edge[0].metric("sharedview_drained_shares_total").await? > 0.0);
        Ok(())
    };
    eventually("a share to be counted", PATIENCE, shares).await
}
