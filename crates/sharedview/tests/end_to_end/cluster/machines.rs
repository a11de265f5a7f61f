//! The smallest cluster: three machines, each with a NATS server and a node that has every role.

use anyhow::{Result, ensure};
use sv_checker::Capture;
use sv_testbed::{Cluster, ClusterOptions, Postgres, eventually};

use super::{small, total};
use crate::scene::{PATIENCE, Scene, TEAMS, TOUCH, visible_to};

/// Waits until `status` says that all is well, or else until it fails with all these words.
async fn status_says(cluster: &Cluster, flags: &[&str], words: &[&str]) -> Result<String> {
    let says = || async {
        let output = cluster.run_status(flags).await?;
        let said = String::from_utf8(output.stderr)?;
        ensure!(
            output.status.success() == words.is_empty() && words.iter().all(|it| said.contains(it)),
            said
        );
        Ok(said)
    };
    eventually("the status", PATIENCE, says).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn losing_the_machine_with_both_leaders_waits_for_no_election_and_status_names_it() -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let capture = Capture::begin(&postgres.url()).await?;
    let options = ClusterOptions { nats_servers: 3, ingest: 0, store: 0, serve: 0, ..small() };
    let mut cluster = Cluster::start(&postgres.url(), options).await?;
    for zone in ["a", "b", "c"] {
        cluster.ingest.push(cluster.spawn_with("ingest,store,serve", small().engine.flag("--zone", zone))?);
    }
    let is_whole = || async {
        let said = status_says(&cluster, &[], &[]).await?;
        ensure!(said.trim().lines().all(|line| line.starts_with("Losing host 127.0.0.1")), said);
        Ok(())
    };
    eventually("a cluster whose one weak spot is this host", PATIENCE, is_whole).await?;
    let urls = cluster.ingest.iter().map(|node| node.url()).collect();
    let mut scene = Scene::around(urls, cluster, postgres, capture)?;
    scene.follow(&visible_to(1)).await?;
    scene.commit_for_all(TOUCH).await?;

    let (leader, server) = (scene.engine.leader().await?, scene.engine.nats.stream_leader().await?);
    scene.engine.nats.kill(server);
    scene.engine.ingest[leader].kill();
    let lost = scene.engine.ingest.remove(leader);
    scene.commit_for_all(TOUCH).await?;
    assert_eq!(total(&scene.engine.ingest, "sharedview_ingest_takeovers_from_memory_total").await?, 1.0);

    let node =
        format!("{} (ingest,store,serve, in zone {}) is missing", lost.peer_address, ["a", "b", "c"][leader]);
    let nats = format!("the NATS server n{server} is missing");
    status_says(&scene.engine, &[], &[&node, &nats, "would stop the log"]).await?;
    status_says(&scene.engine, &["--forget-missing"], &[&nats]).await?;
    scene.engine.ingest[0].stop().await?;
    let said = status_says(&scene.engine, &[], &[&nats, "would leave no ingest node, no serve node"]).await?;
    assert_eq!(said.matches("is missing").count(), 1, "{said}");
    scene.judge().await.map(drop)
}
