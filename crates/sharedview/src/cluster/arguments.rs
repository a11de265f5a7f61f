//! The flags that make a process one node of a cluster.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};

use crate::arguments::duration;
use sv_jetstream::{Nats, Options};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Role {
    Ingest,
    Store,
    Serve,
    Edge,
}

#[derive(Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterArguments {
    #[command(flatten)]
    pub nats: NatsArguments,
    /// What this node does [default: ingest,store,serve].
    #[arg(long, env = "SHAREDVIEW_ROLES", value_name = "ROLE,...", value_delimiter = ',', requires = "nats")]
    pub roles: Vec<Role>,
    /// The availability zone, rack or host that this node may fail together with. Copies of a shard go to different ones.
    #[arg(long, env = "SHAREDVIEW_ZONE", value_name = "NAME", requires = "nats", value_parser = zone)]
    pub zone: Option<String>,
    /// How many store nodes keep each shard. The greatest number that any store node is given holds [default: 2].
    #[arg(long, env = "SHAREDVIEW_COPIES", value_name = "COUNT", requires = "nats")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=9))]
    pub copies: Option<u8>,
    /// Where to answer other nodes. An edge needs none, and a serve node needs it only to take edges.
    #[arg(long, env = "SHAREDVIEW_PEER_LISTEN", value_name = "HOST:PORT", requires = "nats")]
    pub peer_listen: Option<String>,
    /// Where other nodes should call [default: --peer-listen, with a wildcard made this host's address].
    #[arg(long, env = "SHAREDVIEW_PEER_ADVERTISE", value_name = "HOST:PORT", requires = "peer_listen")]
    pub peer_advertise: Option<String>,
    /// What nodes prove to each other that they know. At least 16 bytes, and not the same as --secret.
    #[arg(long, env = "SHAREDVIEW_PEER_SECRET", value_name = "SECRET", hide_env_values = true)]
    pub peer_secret: Option<String>,
    /// A PEM certificate chain for the advertised host. With it, nodes speak only TLS to each other.
    #[arg(long, env = "SHAREDVIEW_PEER_TLS_CERTIFICATE", value_name = "FILE")]
    #[arg(requires_all = ["peer_tls_key", "peer_tls_ca"])]
    pub peer_tls_certificate: Option<PathBuf>,
    /// That certificate's private key, in PEM.
    #[arg(long, env = "SHAREDVIEW_PEER_TLS_KEY", value_name = "FILE", requires = "peer_tls_certificate")]
    pub peer_tls_key: Option<PathBuf>,
    /// The authority that signed the other nodes' certificates, in PEM.
    #[arg(long, env = "SHAREDVIEW_PEER_TLS_CA", value_name = "FILE", requires = "peer_tls_certificate")]
    pub peer_tls_ca: Option<PathBuf>,
    /// On an edge, keep no query ready on a second serve node. That halves their work, and makes a failover slow.
    #[arg(long, env = "SHAREDVIEW_NO_SPARES")]
    pub no_spares: bool,
    /// How long a silent store node is expected back, before clients that need its history must refetch.
    #[arg(long, env = "SHAREDVIEW_PEER_PATIENCE", value_name = "TIME", default_value = "30s")]
    #[arg(value_parser = duration)]
    pub peer_patience: Duration,
    /// How long a stopping store node waits for others to copy shards that only it has.
    #[arg(long, env = "SHAREDVIEW_HANDOVER_TIMEOUT", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = duration)]
    pub handover_timeout: Duration,
}

/// A name that is read from a file has a line end, which must not make it another zone.
fn zone(name: &str) -> Result<String, &'static str> {
    let name = name.trim();
    let is_valid = (1..=64).contains(&name.len()) && !name.contains(char::is_control);
    is_valid.then(|| name.to_owned()).ok_or("give a name of up to 64 bytes, such as eu-west-1a")
}

impl ClusterArguments {
    pub fn has(&self, role: Role) -> bool {
        self.roles.is_empty() && role != Role::Edge || self.roles.contains(&role)
    }

    pub fn role_count(&self) -> usize {
        Role::value_variants().iter().filter(|role| self.has(**role)).count()
    }
}

#[derive(Args)]
pub struct NatsArguments {
    /// The cluster's NATS servers. A URL may carry `user:password@` or `token@`.
    #[arg(long, env = "SHAREDVIEW_NATS", value_name = "URL,...", hide_env_values = true)]
    pub nats: Option<String>,
    /// A NATS `.creds` file.
    #[arg(long, env = "SHAREDVIEW_NATS_CREDENTIALS", value_name = "FILE")]
    pub nats_credentials: Option<PathBuf>,
    /// The authority that signed the NATS servers' certificates, in PEM. With it, TLS is required.
    #[arg(long, env = "SHAREDVIEW_NATS_TLS_CA", value_name = "FILE")]
    pub nats_tls_ca: Option<PathBuf>,
    /// A PEM certificate, for NATS servers that ask for one.
    #[arg(long, env = "SHAREDVIEW_NATS_TLS_CERTIFICATE", value_name = "FILE", requires = "nats_tls_key")]
    pub nats_tls_certificate: Option<PathBuf>,
    /// The private key of the certificate for NATS, in PEM.
    #[arg(long, env = "SHAREDVIEW_NATS_TLS_KEY", value_name = "FILE", requires = "nats_tls_certificate")]
    pub nats_tls_key: Option<PathBuf>,
}

impl NatsArguments {
    pub fn urls(&self) -> Result<&str> {
        self.nats.as_deref().context("give --nats, such as nats://127.0.0.1:4222")
    }

    /// A `patient` connection waits for servers that are not up yet.
    pub async fn connect(&self, name: &str, patient: bool) -> Result<Nats> {
        let options = Options {
            prefix: name.to_owned(),
            credentials: self.nats_credentials.clone(),
            root_certificates: self.nats_tls_ca.clone(),
            client_certificate: self.nats_tls_certificate.clone().zip(self.nats_tls_key.clone()),
            patient,
            ..Options::new(self.urls()?)
        };
        Ok(Nats::connect(options).await?)
    }
}
