//! What a delivery costs in CPU, and an idle client in memory, through each interface, beside the least that they
//! could cost.
//!
//! `cargo bench -p sharedview --bench fan_out -- --help`
//!
//! Each server is a process of its own. In a round it sends one change to every client, and the next
//! round starts when all have it. The engine's figures include all three roles, fed by a real Postgres.

mod client;
mod least;

use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use sv_testbed::{Cluster, Engine, EngineOptions, Postgres, cpu_seconds, eventually, resident_bytes};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use client::{Interface, Target};

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Load {
    /// The default is all of them.
    interfaces: Vec<Interface>,
    #[arg(long, default_value_t = 10_000)]
    clients: u32,
    /// How many different queries the clients have.
    #[arg(long, default_value_t = 1)]
    subscriptions: u32,
    /// Divides the queries among so many teams. A round then has a commit for each team, a millisecond after the last.
    #[arg(long, default_value_t = 1, value_parser = 1..=1000)]
    teams: i64,
    #[arg(long, default_value_t = 100)]
    rounds: u32,
    /// How many queries each channel has. Only the first of them changes.
    #[arg(long, default_value_t = 1)]
    shapes: u32,
    #[arg(long)]
    tls: bool,
    /// Put an edge in front of the engine. The figures are then the edge's, and in brackets those of the node behind it.
    #[arg(long)]
    edge: bool,
    /// Each client first takes a sync of 250 KB on the same connection.
    #[arg(long)]
    sync_first: bool,
    /// Another build of the engine.
    #[arg(long)]
    engine: Option<PathBuf>,
    /// Flags for the engine.
    #[arg(last = true)]
    flags: Vec<String>,
    /// Be the first interface's server.
    #[arg(long, hide = true)]
    serve: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let load = Load::parse_from(std::env::args().filter(|argument| argument != "--bench"));
    let interfaces = match &load.interfaces[..] {
        [Interface::Bare] if load.serve => return least::bare(load.clients),
        [Interface::Hyper] if load.serve => return least::hyper().await,
        [] => Interface::value_variants(),
        chosen => chosen,
    };
    println!("| interface | KiB a client | µs a delivery | ms a round |\n|---|--:|--:|--:|");
    for &interface in interfaces {
        match interface {
            Interface::Bare | Interface::Hyper => baseline(interface, &load).await?,
            _ => engine(interface, &load).await?,
        }
    }
    Ok(())
}

async fn baseline(interface: Interface, load: &Load) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args([
        &format!("{interface:?}").to_lowercase(),
        "--serve",
        "--clients",
        &load.clients.to_string(),
    ]);
    let mut server = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut port = [0; 2];
    server.stdout.take().context("no output")?.read_exact(&mut port)?;
    let mut trigger = server.stdin.take().context("no input")?;
    let target =
        Target { interface, port: u16::from_be_bytes(port), tls: None, syncs_first: false, shapes: 1 };
    measure(target, &[server.id()], load, async || Ok(trigger.write_all(b"\n")?)).await?;
    server.kill()?;
    Ok(server.wait().map(drop)?)
}

async fn engine(interface: Interface, load: &Load) -> Result<()> {
    let postgres = Postgres::start().await?;
    let database = postgres.connect().await?;
    let table = "CREATE TABLE tasks (id int PRIMARY KEY, project_id int, version int, title text);
                 INSERT INTO tasks SELECT id, 1, 0, repeat('x', 100) FROM generate_series(1, 1000) id";
    database.batch_execute(table).await?;
    database.execute("UPDATE tasks SET project_id = id WHERE id <= $1::int8", &[&load.teams]).await?;
    let options = EngineOptions {
        arguments: load.flags.clone(),
        binary: load.engine.clone(),
        ..EngineOptions::default()
    };
    let options = options.flag("--heartbeat", "1h").flag("--channel-heartbeat", "1h");
    let mut engine = match load.edge {
        true => Cluster::start_edge(&postgres.url(), options).await?,
        false => Engine::start_with(options.flag("--database-url", postgres.url())).await?,
    };
    let folder = tempfile::tempdir()?;
    let tls = load.tls.then(|| restart_with_tls(&mut engine, folder.path())).transpose()?;
    let target =
        Target { interface, port: engine.port(), tls, syncs_first: load.sync_first, shapes: load.shapes };
    let answers = async || {
        client::get(&mut target.connect().await?, "/v1/shape?table=tasks&where=id=0&offset=now").await
    };
    eventually("the engine", PATIENCE, answers).await?;
    let change = async || {
        let mut pace = tokio::time::interval(Duration::from_millis(1));
        for team in 1..=load.teams {
            pace.tick().await;
            database
                .batch_execute(&format!("UPDATE tasks SET version = version + 1 WHERE id = {team}"))
                .await?;
        }
        Ok(())
    };
    let behind = engine.behind.iter().map(|cluster| cluster.serve[0].pid());
    let pids: Option<Vec<_>> = [engine.pid()].into_iter().chain(behind).collect();
    measure(target, &pids.context("it has stopped")?, load, change).await
}

fn restart_with_tls(engine: &mut Engine, folder: &Path) -> Result<TlsConnector> {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let (certificate, key) = (folder.join("certificate"), folder.join("key"));
    std::fs::write(&certificate, made.cert.pem())?;
    std::fs::write(&key, made.signing_key.serialize_pem())?;
    let options = engine.options.clone().flag("--tls-certificate", certificate.display());
    engine.options = options.flag("--tls-key", key.display());
    engine.respawn()?;
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone())?;
    let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
    let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
    Ok(Arc::new(config.with_no_client_auth()).into())
}

async fn measure(
    target: Target,
    pids: &[u32],
    load: &Load,
    mut send: impl AsyncFnMut() -> Result<()>,
) -> Result<()> {
    let read = |gauge: fn(u32) -> Result<f64>| pids.iter().copied().map(gauge).collect::<Result<Vec<_>>>();
    let growth = |before: Vec<f64>, after: Vec<f64>, unit: f64| {
        let mut each =
            before.iter().zip(after).map(|(before, after)| (after - before) / unit / f64::from(load.clients));
        let first = format!("{:.1}", each.next().unwrap_or_default());
        each.fold(first, |text, behind| format!("{text} ({behind:.1})"))
    };
    let empty = read(resident_bytes)?;
    let (arrived, mut clients) = (Arc::new(Semaphore::new(0)), JoinSet::new());
    let all_arrive = async |count| {
        tokio::time::timeout(PATIENCE, arrived.acquire_many(count)).await??.forget();
        anyhow::Ok(())
    };
    for started in 1..=load.clients {
        let subscription = i64::from(started % load.subscriptions);
        let client =
            client::follow(target.clone(), [1 + subscription % load.teams, subscription], arrived.clone());
        clients.spawn(async { client.await.inspect_err(|error| eprintln!("{error}")) });
        if started > 32 {
            all_arrive(1).await?;
        }
    }
    all_arrive(load.clients.min(32)).await?;
    let (before, began) = (read(cpu_seconds)?, std::time::Instant::now());
    for _ in 0..load.rounds {
        send().await?;
        all_arrive(load.clients).await?;
    }
    let each = growth(before, read(cpu_seconds)?, f64::from(load.rounds) / 1e6);
    let round = (began.elapsed() / load.rounds).as_secs_f64();
    tokio::time::sleep(Duration::from_secs(if load.sync_first { 3 } else { 0 })).await;
    let memory = growth(empty, read(resident_bytes)?, 1024.0);
    println!("| {:?} | {memory} | {each} | {:.1} |", target.interface, round * 1e3);
    clients.shutdown().await;
    Ok(())
}
