//! A node that has been restarted fails its health check until it has caught up, and no longer.

use anyhow::{Result, ensure};
use sv_testbed::{Cluster, ClusterOptions, Postgres};

use crate::scene::{TEAMS, TOUCH, answers, under_writes};

async fn start() -> Result<(Postgres, Cluster)> {
    let postgres = Postgres::start().await?;
    postgres.execute(TEAMS).await?;
    let options = ClusterOptions { nats_servers: 1, ingest: 1, store: 1, serve: 1, ..Default::default() };
    let cluster = Cluster::start(&postgres.url(), options).await?;
    Ok((postgres, cluster))
}

async fn restart_every_node(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes().try_for_each(|node| node.respawn())?;
    cluster.wait_until_healthy().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_node_is_not_ready_until_it_has_what_was_committed_before_it_started() -> Result<()> {
    let (postgres, mut cluster) = start().await?;
    // The leader still answers, but can cut no batch.
    let locker = postgres.connect().await?;
    locker.batch_execute("BEGIN; LOCK sharedview.watched").await?;
    // A write to a catalog stops the stream for a check, which meets that lock.
    postgres.execute("CREATE ROLE unused").await?;
    postgres.execute(TOUCH).await?;
    cluster.store[0].respawn()?;
    let store = &cluster.store[0];
    answers(store, 503, "catching up").await?;
    // Every node says that for a moment. This one must go on saying it until the outage is reported too.
    answers(store, 503, "is locked").await?;
    let health = store.get("/v1/health").await?;
    ensure!(health.1.contains("catching up"), "{health:?}");
    drop(locker);
    answers(store, 200, "").await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_catch_up_behind_an_open_transaction_whether_or_not_others_commit() -> Result<()> {
    let (postgres, mut cluster) = start().await?;
    let open = postgres.connect().await?;
    open.batch_execute(
        "BEGIN; INSERT INTO tasks SELECT n, 1, 'open', 0 FROM generate_series(10000, 110000) n",
    )
    .await?;
    restart_every_node(&mut cluster).await?;
    under_writes(&postgres, restart_every_node(&mut cluster)).await
}
