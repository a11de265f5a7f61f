//! `sharedview dev`: one process for a developer's own machine, which needs no flag and no secret.
//!
//! It is `serve` with other defaults, and takes the same flags. Since nothing is authenticated, it keeps to this
//! machine on both sides. A `DATABASE_URL` that happens to name production must not get a slot and triggers.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sv_http::{Health, Node};
use sv_postgres::{Config, Severity};

use crate::arguments::ServeArguments;
use crate::{database, serve};

pub fn run(mut arguments: ServeArguments) -> Result<()> {
    arguments.is_dev = true;
    arguments.source.temporary_slot = true;
    arguments.access.insecure |= arguments.access.secret.is_none();
    let url = arguments.source.database_url.take().or_else(|| std::env::var("DATABASE_URL").ok());
    let url = url.context("set DATABASE_URL, such as postgres://postgres:password@localhost:5432/app")?;
    arguments.source.database_url = Some(url);

    ensure!(arguments.is_single_process(), "`dev` is one process: use `sharedview serve` with --nats");
    ensure!(
        is_loopback(&*arguments.listen),
        "`dev` listens only on loopback, such as 127.0.0.1:3000: use `sharedview serve` for {}",
        arguments.listen
    );
    let source = arguments.source.config()?;
    for host in source.hosts()? {
        ensure!(
            host.starts_with('/') || is_loopback((&*host, 0)),
            "`dev` follows only a database on this machine: use `sharedview serve` for the one on {host}"
        );
    }
    check_database(&source)?;

    // The folder is likely to be made inside a repository, and it holds rows.
    if std::fs::create_dir(&arguments.data_dir).is_ok() {
        std::fs::write(arguments.data_dir.join(".gitignore"), "*\n")?;
    }
    serve::run(&arguments)?;
    eprintln!(
        "The engine's schema and triggers stay, and so does its replication slot unless `dev` made it. To remove them:\n  \
         sharedview uninstall --name {} --database-url \"$DATABASE_URL\"",
        source.name
    );
    Ok(())
}

fn is_loopback(host: impl ToSocketAddrs) -> bool {
    host.to_socket_addrs().is_ok_and(|mut addresses| addresses.all(|address| address.ip().is_loopback()))
}

/// `serve` waits for a database to be put right. A person at a terminal is better off with the fix and a prompt.
#[tokio::main(flavor = "current_thread")]
async fn check_database(source: &Config) -> Result<()> {
    let mut findings = sv_postgres::doctor(source).await?;
    findings.retain(|finding| finding.severity == Severity::Error);
    if !findings.is_empty() {
        database::print_findings(&findings);
        bail!("this database is not ready: apply the fixes above, and run `sharedview dev` again");
    }
    Ok(())
}

/// Says what to try, once it would work.
pub async fn announce(node: Arc<dyn Node>, address: SocketAddr, has_tls: bool) {
    while !matches!(node.health(), Health::Active(_)) {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let url = format!("{}://{address}", if has_tls { "https" } else { "http" });
    println!(
        "\nsharedview is ready at {url}, for this machine only.\n\n  \
         sync a table   curl '{url}/v1/shape?table=YOUR_TABLE&offset=-1'\n  \
         watch it work  {url}/status\n"
    );
    if !has_tls {
        println!("Over plain HTTP/1.1 a browser follows at most six live shapes. A channel carries more.\n");
    }
}
