//! `make cluster`: a whole cluster on this machine, until Ctrl-C.

use anyhow::Result;
use clap::Parser;
use sv_testbed::{Balancer, Cluster, ClusterOptions, Postgres, engine_binary, free_port, until_stopped};

const EXAMPLE: &str =
    "CREATE TABLE tasks (id serial PRIMARY KEY, project_id int NOT NULL, title text NOT NULL);
    INSERT INTO tasks (project_id, title) VALUES (1, 'Kill a node'), (1, 'Notice nothing'), (2, 'Ship it')";

/// Starts Postgres, NATS and sharedview nodes behind HAProxy. All data is thrown away at the end.
#[derive(Parser)]
struct Options {
    /// NATS servers.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nats: u16,
    /// Ingest nodes.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    ingest: u16,
    /// Store nodes.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    store: u16,
    /// Serve nodes.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    serve: u16,
    /// Edges. If there are any, the load balancer sends clients to them.
    #[arg(long, default_value_t = 0)]
    edge: u16,
    /// The load balancer's port [default: 3000 if it is free]
    #[arg(long)]
    port: Option<u16>,
}

#[tokio::main]
async fn main() -> Result<()> {
    until_stopped(run(Options::parse())).await
}

async fn run(options: Options) -> Result<()> {
    println!("Starting Postgres, NATS, the nodes and HAProxy. The first run fetches what is missing.");
    let postgres = Postgres::start().await?;
    postgres.execute(EXAMPLE).await?;
    let counts = ClusterOptions {
        nats_servers: options.nats.into(),
        ingest: options.ingest.into(),
        store: options.store.into(),
        serve: options.serve.into(),
        edge: options.edge.into(),
        ..Default::default()
    };
    let cluster = Cluster::start(&postgres.admit("sync").await?, counts).await?;
    let usual = std::net::TcpListener::bind("127.0.0.1:3000").is_ok().then_some(3000);
    let port = options.port.or(usual).map_or_else(free_port, Ok)?;
    let balancer = Balancer::start(port, cluster.front().iter().map(|node| node.port())).await?;

    println!("\n{:<8}{:<9}{:<24}LOG", "ROLE", "PID", "HEALTH AND METRICS");
    for (role, nodes) in [
        ("ingest", &cluster.ingest),
        ("store", &cluster.store),
        ("serve", &cluster.serve),
        ("edge", &cluster.edge),
    ] {
        for node in nodes {
            println!(
                "{role:<8}{:<9}{:<24}{}",
                node.pid().unwrap_or(0),
                node.url(),
                node.log_path().display()
            );
        }
    }
    println!("\nDatabase  {}", postgres.url());
    println!("Status    {} status --nats {}", engine_binary()?.display(), cluster.nats.url());
    println!("Try       curl '{}/v1/shape?table=tasks&offset=-1'", balancer.url());
    println!("\nReady at {}. Ctrl-C stops everything.", balancer.url());
    std::future::pending().await
}
