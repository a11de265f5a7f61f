//! The libraries that apps use, unmodified. The scripts in `tests/clients` write, kill nodes and judge.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use sv_testbed::{
    Balancer, Cluster, ClusterOptions, EngineOptions, Postgres, Process, Scratch, eventually, free_port,
};

use super::{MORE_TEAMS, small};
use crate::electric_client::script;
use crate::scene::{PATIENCE, TEAMS};

/// Runs a script with the proxy's name, the URLs of the proxy and the database, and the ids of two nodes to kill.
async fn run(name: &str, proxy: &str, engine: EngineOptions) -> Result<()> {
    let postgres = Postgres::start().await?;
    postgres.execute(&format!("{TEAMS};{MORE_TEAMS}")).await?;
    let cluster = Cluster::start(&postgres.url(), ClusterOptions { store: 2, engine, ..small() }).await?;
    cluster.wait_until_placed(2).await?;
    let ports = cluster.serve.iter().map(|node| node.port());
    let balancer = match proxy {
        "nginx" => Balancer::caching(free_port()?, ports).await?,
        _ => Balancer::start(free_port()?, ports).await?,
    };

    let folder = Scratch::new("clients")?;
    let mut node = Command::new("node");
    node.arg(script(name)?).args([proxy, &balancer.url(), &postgres.url()]);
    node.args(
        [&cluster.serve[0], &cluster.store[0]].iter().flat_map(|node| node.pid()).map(|pid| pid.to_string()),
    );
    let mut clients = Process::spawn(&mut node, &folder.join("log"))?;
    let ended = || std::future::ready(clients.exit_status().context("they have not ended"));
    let status = eventually("the clients", 4 * PATIENCE, ended).await;
    println!("{}", std::fs::read_to_string(folder.join("log"))?);
    ensure!(status?.success(), "the clients failed");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_library_follows_moves_while_nodes_are_killed() -> Result<()> {
    run("ecosystem.mjs", "haproxy", small().engine).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn behind_nginx_they_are_as_exact_and_their_requests_collapse() -> Result<()> {
    run("ecosystem.mjs", "nginx", small().engine).await
}
