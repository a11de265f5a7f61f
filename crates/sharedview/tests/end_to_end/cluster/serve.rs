//! Serve nodes come and go, and keep nothing that matters.

use anyhow::{Context, Result, ensure};
use sv_checker::{Capture, Refetches, Transport, now};
use sv_testbed::{Balancer, Cluster, ClusterOptions, Link, Postgres, eventually, free_port, http_get};
use tokio::time::timeout;

use super::{Events, MORE_TEAMS, Stage, small};
use crate::scene::{PATIENCE, Scene, TEAMS, visible_to};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_go_on_when_a_node_is_killed_paused_or_cut_off_from_the_log() -> Result<()> {
    let mut stage = Stage::start(ClusterOptions { serve: 3, proxied: true, ..small() }).await?;
    stage.cluster().serve[0].wipe()?;
    stage.flows().await?;
    stage.cluster().serve[0].restart().await?;

    let from = now();
    stage.cluster().serve[1].pause();
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    stage.cluster().serve[1].resume();
    stage.flows().await?;

    // It stays cut off, so clients get anywhere only if it lets them go.
    stage.cluster().serve[2].set_nats_link(Link::CUT);
    stage.flows().await?;
    let cut_off = &stage.scene.engine.serve[2];
    let unwell = || async {
        ensure!(cut_off.get("/v1/health").await?.0 == 503);
        Ok(())
    };
    eventually("the health check to fail", PATIENCE, unwell).await?;
    assert_eq!(cut_off.get("/v1/shape?table=team_members&offset=-1").await?.0, 503);
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

/// Clients of a store that is merely down would be kept for three leases, which here is longer than the test.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_hears_the_log_but_reaches_no_store_lets_its_waiting_clients_go() -> Result<()> {
    let engine = small().engine.flag("--lease", "10m");
    let stage = Stage::start(ClusterOptions { proxied: true, engine, ..small() }).await?;
    let (Events(waiting), from) = (stage.stream(&visible_to(1)).await?, now());
    let Cluster { store, serve, .. } = &stage.scene.engine;
    let set_links = |link| store.iter().flat_map(|node| &node.peer_proxy).for_each(|proxy| proxy.set(link));

    set_links(Link::CUT);
    // The rows of these projects must be read from the store.
    stage.scene.commit("INSERT INTO team_projects SELECT 1, p FROM generate_series(1000, 1299) p").await?;
    timeout(PATIENCE, waiting.bytes()).await.context("the client was kept")??;
    assert!(!serve[0].log().contains("letting clients go"), "it was the log that the node had lost");
    set_links(Link::default());
    stage.flows().await?;
    stage.scene.excuse(from, Refetches::None);
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_haproxy_a_rolling_restart_fails_no_request() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS};{MORE_TEAMS}")).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let cluster = Cluster::start(&postgres.url(), ClusterOptions { serve: 3, store: 2, ..small() }).await?;
    let port = free_port()?;
    let balancer = Balancer::start(port, cluster.serve.iter().map(|node| node.port())).await?;
    let mut stage = Stage::around(Scene::around(vec![balancer.url()], cluster, postgres, capture)?).await?;
    for index in 0..3 {
        let probe = async {
            loop {
                let (status, body) = http_get(port, "/v1/shape?table=team_projects&offset=-1").await?;
                ensure!(status == 200, "{status} {body}");
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        let node = &mut stage.cluster().serve[index];
        let restart = async {
            ensure!(node.stop().await?.success());
            node.restart().await
        };
        tokio::select! { outcome = probe => outcome?, outcome = restart => outcome? }
        stage.flows().await?;
    }
    assert_eq!(stage.judge().await?.refetches, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_of_one_team_sync_its_rows_while_they_change() -> Result<()> {
    let stage = Stage::start(small()).await?;
    stage.scene.commit("INSERT INTO team_members SELECT 20, u FROM generate_series(100, 199) u").await?;
    for user in 100..200 {
        stage.scene.synced(&visible_to(user), Transport::LongPoll).await?.leave();
        stage
            .scene
            .commit(&format!("UPDATE tasks SET project_id = 100 + {user} % 9 WHERE id = 1000"))
            .await?;
    }
    stage.judge().await.map(drop)
}
