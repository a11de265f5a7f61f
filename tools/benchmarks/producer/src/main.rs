//! The log producer: an ingest node whose source is generated. Everything after the source is shipped code.

mod database;
mod lookup;
mod source;
mod tables;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Parser;
use kestrel::control::{Part, Peer};
use kestrel::run::Load;
use kestrel::source::{Deadline, History, ProducerRequest};
use sv_cluster::net::{self, AnnouncementChannel, Credentials};
use sv_cluster::wire::Secret;
use sv_cluster::{ClusterNode, Roster};
use sv_ingest::Ingester;
use sv_jetstream::{Nats, Options};
use sv_ports::NodeId;
use tokio::net::TcpListener;
use tokio::time::timeout;

use database::Database;
use source::Generated;

#[derive(Parser)]
#[command(about = "Stands in for Postgres and the ingest role in a Kestrel run")]
struct Arguments {
    #[arg(long, value_name = "HOST:PORT")]
    coordinator: String,
    #[arg(long, value_name = "URL,...")]
    nats: String,
    #[arg(long, value_name = "HOST:PORT")]
    peer_listen: String,
    /// The default is --peer-listen, with a wildcard made this host's address.
    #[arg(long, value_name = "HOST:PORT")]
    peer_advertise: Option<String>,
    /// The secret of the other nodes, unless they run with --insecure.
    #[arg(long, env = "SHAREDVIEW_PEER_SECRET", hide_env_values = true)]
    peer_secret: Option<String>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut coordinator = Peer::join(&arguments.coordinator, Part::Producer).await?;
    let ProducerRequest::Load { profile, seed } = coordinator.receive().await? else {
        bail!("expected a load")
    };
    let database = Database::new(Load::new(profile, seed), coordinator.clock_offset);
    join_cluster(&arguments, Generated(database)).await?;
    coordinator.send(&()).await?;
    while let Ok(request) = coordinator.receive().await {
        match request {
            ProducerRequest::Write { from, until } => {
                let until = Deadline::new(until);
                let (stop, mut writing) =
                    (until.clone(), tokio::task::spawn_blocking(move || database.write(from, &until)));
                while timeout(Duration::from_secs(1), &mut writing).await.ok().transpose()?.is_none() {
                    coordinator.send(&Some(database.take_history())).await?;
                    if coordinator.has_message() {
                        stop.bring_forward(from);
                    }
                }
                coordinator.send(&Some(database.take_history())).await?;
                coordinator.send(&None::<History>).await?;
            }
            ProducerRequest::Stop => {}
            ProducerRequest::Reads => coordinator.send(&database.reads()).await?,
            ProducerRequest::Load { .. } => bail!("a producer has one load"),
        }
    }
    Ok(())
}

/// Starts the ingest role as `sharedview serve --roles ingest` does, with its defaults.
async fn join_cluster(arguments: &Arguments, source: Generated) -> Result<()> {
    let listener = TcpListener::bind(&arguments.peer_listen).await?;
    let reachable =
        net::reachable(listener.local_addr()?, &arguments.nats).await.map(|address| address.to_string());
    let address = arguments.peer_advertise.clone().or(reachable).context("give --peer-advertise")?;
    let nats = Nats::connect(Options { patient: true, ..Options::new(&arguments.nats) }).await?;
    let ingester = Ingester::start(Default::default(), Arc::new(source), nats.log(Default::default()));
    let ingester =
        sv_cluster::LocalIngester { ingest: ingester.clone(), leads: Box::new(move || ingester.is_leader()) };

    let secret = Secret::new(arguments.peer_secret.as_deref().unwrap_or_default());
    let credentials = Credentials { id: NodeId(rand::random()), secret: secret.clone(), tls: None };
    let roster = Arc::new(Roster::new(Duration::from_secs(30)));
    let node = Arc::new(ClusterNode::new(credentials.id, address, Some(ingester), None, roster.clone()));
    let channel = AnnouncementChannel::new(nats.client(), nats.prefix(), secret);
    tokio::spawn(channel.clone().hear(roster));
    tokio::spawn(channel.announce(node.clone()));
    tokio::spawn(net::listen(listener, credentials, node));
    Ok(())
}
