//! Nodes that are alive, and cut off in only one way.

use anyhow::{Result, ensure};
use sv_checker::{Refetches, now};
use sv_testbed::{ClusterOptions, Link, NatsOptions, eventually};

use super::{Stage, small};
use crate::scene::{PATIENCE, answers};

/// No store node has the rows of this project, so they must come from the leader.
const MOVE_TO_UNREAD_ROWS: &str =
    "INSERT INTO tasks VALUES (7777, 777, 'task'); INSERT INTO team_projects VALUES (1, 777)";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_nobody_can_call_fails_every_check_until_a_standby_replaces_it() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { serve: 1, edge: 1, proxied: true, ..small() }).await?;
    let from = now();
    stage.cluster().ingest[0].peer_proxy.iter().for_each(|proxy| proxy.set(Link::CUT));
    stage.scene.commit(MOVE_TO_UNREAD_ROWS).await?;
    answers(&stage.cluster().ingest[0], 503, "--peer-advertise").await?;
    answers(&stage.cluster().serve[0], 503, "cannot reach").await?;
    answers(&stage.cluster().edge[0], 503, "every serve node").await?;

    let _standby = stage.cluster().spawn("ingest")?;
    stage.cluster().serve[0].wait_until_healthy().await?;
    stage.cluster().edge[0].wait_until_healthy().await?;
    stage.flows().await?;
    assert!(!stage.cluster().run_status(&[]).await?.status.success());
    stage.scene.excuse(from, Refetches::None);
    stage.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_go_round_the_broken_links_on_their_way() -> Result<()> {
    let stage = Stage::start(ClusterOptions { store: 1, serve: 1, proxied: true, ..small() }).await?;
    let (cluster, from) = (&stage.scene.engine, now());
    for (caller, callee) in [(&cluster.store[0], &cluster.ingest[0]), (&cluster.serve[0], &cluster.store[0])]
    {
        caller.set_cut_from(callee, true)?;
        answers(caller, 200, "only through another node").await?;
        stage
            .scene
            .commit("DELETE FROM tasks WHERE id = 7777; DELETE FROM team_projects WHERE project_id = 777")
            .await?;
        stage.scene.commit_for_all(MOVE_TO_UNREAD_ROWS).await?;
        stage.flows().await?;
        caller.set_cut_from(callee, false)?;
    }
    stage.scene.excuse(from, Refetches::None);
    stage.judge().await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_change_nats_server_when_the_route_between_theirs_breaks() -> Result<()> {
    let nats = NatsOptions { proxy_routes: true, ..Default::default() };
    let options = ClusterOptions { nats_servers: 3, nats, store: 1, serve: 1, proxied: true, ..small() };
    let (mut stage, from) = (Stage::start(options).await?, now());
    // Each node is first left with a way to only one server.
    let cluster = &stage.scene.engine;
    for (node, server) in [(&cluster.ingest[0], 0), (&cluster.serve[0], 1)] {
        let connections = || node.log().matches("connected to NATS").count();
        let before = connections();
        node.nats_proxies.iter().for_each(|proxy| proxy.redirect(cluster.nats.port(server)));
        node.nats_proxies.iter().for_each(|proxy| proxy.reset());
        let has_moved = || async {
            ensure!(connections() > before);
            Ok(())
        };
        eventually("a new connection", PATIENCE, has_moved).await?;
        (0..).zip(&node.nats_proxies).for_each(|(index, proxy)| proxy.redirect(cluster.nats.port(index)));
    }
    cluster.nats.set_route_cut([0, 1], true)?;
    stage.scene.commit_for_all(MOVE_TO_UNREAD_ROWS).await?;
    stage.flows().await?;
    assert!(stage.cluster().nodes().any(|node| node.log().contains("changing server")));
    stage.scene.excuse(from, Refetches::None);
    stage.judge().await.map(drop)
}
