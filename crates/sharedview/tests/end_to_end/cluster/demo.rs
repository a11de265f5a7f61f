//! The demo in Chromium, on a cluster behind HAProxy. `examples/boards/check` uses it, and judges what it shows.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sv_testbed::{
    Balancer, Cluster, ClusterOptions, Demo, Postgres, Process, Scratch, eventually, free_port, install,
};
use tokio::time::sleep;

use super::channels::copy_package;
use crate::scene::PATIENCE;

/// Lays the app and the client out as they are in the repository, and returns the app's folder.
fn install_app(folder: &Path) -> Result<PathBuf> {
    let (clients, app) = (folder.join("clients"), folder.join("examples/boards"));
    fs::create_dir(&clients)?;
    let package = copy_package(&clients)?;
    fs::rename(package, clients.join("typescript"))?;

    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/boards");
    let [manifest, lock] =
        ["package.json", "package-lock.json"].map(|name| fs::read_to_string(source.join(name)));
    let files = [("package.json", &manifest?[..]), ("package-lock.json", &lock?[..])];
    let installed = install::built(&files, "npm ci --ignore-scripts --no-audit")?;
    fs::create_dir_all(&app)?;
    let parts = [
        "check",
        "web",
        "server.ts",
        "colleagues.ts",
        "schema.sql",
        "shapes.toml",
        "package.json",
        "tsconfig.json",
    ]
    .map(|name| source.join(name));
    ensure!(Command::new("cp").arg("-R").args(parts).arg(&app).status()?.success());
    symlink(installed.join("node_modules"), app.join("node_modules"))?;
    Ok(app)
}

/// Every node is away for a second, and one NATS server too. Each is back before the next is killed.
async fn kill_each_node(cluster: &mut Cluster) -> Result<()> {
    const AWAY: Duration = Duration::from_secs(1);
    for node in cluster.nodes() {
        node.kill();
        sleep(AWAY).await;
        node.restart().await?;
    }
    let leader = cluster.nats.stream_leader().await?;
    cluster.nats.kill(leader);
    sleep(AWAY).await;
    cluster.nats.restart(leader).await?;
    cluster.wait_until_healthy().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_demo_shows_only_what_postgres_had_while_every_node_is_killed() -> Result<()> {
    let (postgres, folder) = (Postgres::start().await?, Scratch::new("boards")?);
    let demo = Demo::prepare(&install_app(folder.path())?, &postgres).await?;
    let engine = demo.engine_options().flag("--peer-secret", "the-secret-of-the-nodes").flag("--threads", 2);
    let options =
        ClusterOptions { nats_servers: 3, ingest: 2, store: 2, serve: 2, engine, ..Default::default() };
    let mut cluster = Cluster::start(&postgres.admit("sync").await?, options).await?;
    cluster.wait_until_placed(2).await?;
    let balancer = Balancer::start(free_port()?, cluster.serve.iter().map(|node| node.port())).await?;
    let port = free_port()?;
    let _server = demo.serve(port, &balancer.url()).await?;

    let (browser, faults, log) = (install::chromium()?, folder.join("faults"), folder.join("log"));
    let mut node = demo.script("check/main.ts", port);
    node.envs(browser.get_envs().filter_map(|(name, value)| Some((name, value?))));
    node.env("CHROMIUM", browser.get_program()).env("FAULTS", &faults);
    node.env("SERVE_URLS", cluster.serve_urls().join(",")).env("STATUS_PASSWORD", &demo.secret);
    let mut check = Process::spawn(&mut node, &log)?;
    let status = async {
        let asks = || {
            std::future::ready((faults.exists() || check.exit_status().is_some()).then_some(()).context("no"))
        };
        eventually("the check to ask for faults", 8 * PATIENCE, asks).await?;
        if faults.exists() {
            kill_each_node(&mut cluster).await?;
            fs::remove_file(&faults)?;
        }
        let ended = || std::future::ready(check.exit_status().context("it has not ended"));
        eventually("the check", 4 * PATIENCE, ended).await
    }
    .await;
    println!("{}{}", fs::read_to_string(log)?, demo.log());
    ensure!(status?.success(), "the check failed");
    Ok(())
}
