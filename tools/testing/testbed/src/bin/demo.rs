//! `make demo`: Postgres, the engine and Kestrel Boards (`examples/boards`), until Ctrl-C.

use std::net::TcpListener;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Parser;
use sv_testbed::{Demo, Engine, Postgres, free_port, until_stopped};

/// Starts Postgres, the engine and an example app. All data is thrown away at the end.
#[derive(Parser)]
struct Options {
    /// The app's folder.
    app: PathBuf,
    /// The app's port [default: 3000 if it is free]
    #[arg(long)]
    port: Option<u16>,
}

#[tokio::main]
async fn main() -> Result<()> {
    until_stopped(run(Options::parse())).await
}

async fn run(Options { app, port }: Options) -> Result<()> {
    println!(
        "Starting Postgres, the engine and the app, with a million tasks. The first run fetches Postgres."
    );
    let postgres = Postgres::start().await?;
    let demo = Demo::prepare(&app, &postgres).await?;
    let options = demo.engine_options().flag("--database-url", postgres.admit("sync").await?);
    let engine = Engine::start_with(options).await?;

    let usual = TcpListener::bind("127.0.0.1:3000").is_ok().then_some(3000);
    let port = port.or(usual).map_or_else(free_port, Ok)?;
    drop(TcpListener::bind(("127.0.0.1", port)).with_context(|| format!("cannot listen on port {port}"))?);
    let mut server = demo.serve(port, &engine.url()).await?;

    let (status_url, secret) = (format!("{}/status", engine.url()), &demo.secret);
    println!("\nDatabase  {}\nStatus    {status_url}  (any name, password {secret})", postgres.url());
    println!("Rows      curl '{}/v1/shape?table=users&offset=-1&secret={secret}'", engine.url());
    println!("\nOpen http://127.0.0.1:{port}  (Ctrl-C stops everything)");
    while server.exit_status().is_none() {
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    bail!("the app has stopped\n{}", demo.log())
}
