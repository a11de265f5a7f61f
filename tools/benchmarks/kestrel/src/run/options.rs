//! The command line of a run.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use super::faults::Fault;
use crate::model::overload::Overload;
use crate::model::profile::{Mix, Profile, Size};

/// A run of this length or more must show that its cost levels off.
const LEVEL_SECONDS: u32 = 30 * 60;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, value_enum, default_value = "smoke")]
    pub profile: Size,
    /// What to add to the profile's load. Parts can be named together.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "standard")]
    pub mix: Vec<MixName>,
    /// The default is a fresh one.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Overload the engine for a while, and judge the `overload` gate in place of the usual ones.
    #[arg(long, value_enum, conflicts_with_all = ["faults", "seconds", "nodes"])]
    pub overload: Option<Overload>,
    /// Before the measured run, switch each part of the load on alone for 10 s, and report the CPU for one commit, delivery,
    /// opened query and reconnection. It adds about a minute.
    #[arg(long)]
    pub phases: bool,
    /// Where to write the results.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Where to plot latency and memory. The default is beside the JSON.
    #[arg(long, value_name = "FILE")]
    pub svg: Option<PathBuf>,
    /// The output of `cargo bench -p sv-serve`, for the costs that cannot be seen from outside.
    #[arg(long, value_name = "FILE")]
    pub inside: Option<PathBuf>,
    /// Send each client to any node, instead of all of a subscription's to one.
    #[arg(long)]
    pub no_affinity: bool,
    /// Do not send `Accept-Encoding: gzip`, which real clients do.
    #[arg(long)]
    pub no_gzip: bool,
    /// All clients arrive at once, instead of a few hundred at a time.
    #[arg(long)]
    pub cold_start: bool,
    /// Keep so many cores for the clients alone. On 16 or more, the default is a third, or a fifth in a rough mix other
    /// than `screens`. With the log producer it is up to half, if the clients need that.
    #[arg(long)]
    pub client_cores: Option<usize>,
    #[arg(long, default_value_t = 8)]
    pub real_clients: usize,
    #[command(flatten, next_help_heading = "The engine, when the run starts it")]
    pub engine: EngineOptions,
    #[command(flatten, next_help_heading = "Postgres")]
    pub postgres: crate::postgres::Options,
    #[command(flatten, next_help_heading = "On many machines")]
    pub hosts: Hosts,
    #[command(flatten, next_help_heading = "Experiments, which the results are marked with")]
    pub changes: Changes,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum MixName {
    /// The profile's load with nothing added.
    Standard,
    /// The rough mix less `maintenance`, used by people who each have a dozen queries on a channel, with TLS and a token.
    Screens,
    /// All of the parts below.
    Rough,
    /// A tenth of the commits change a membership or a project, and the large team gains or loses 2,000 projects every 10 s.
    Dependencies,
    /// Every 10 s one transaction edits 5,000 tasks.
    Batches,
    /// A fifth more subscriptions, which filter by two columns, a range, an array, jsonb or an admin test.
    Filters,
    /// A tenth more subscriptions, which are the first 50 of a user's tasks in an order.
    Windows,
    /// A column is added to `tasks`, and one transaction backfills it in a million tasks. It needs Postgres.
    Maintenance,
    /// A tenth of the clients that see their teams' tasks hold three more shapes, all on one channel.
    Channels,
}

#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// The default is the `sharedview` beside this program.
    #[arg(long, value_name = "PATH")]
    pub engine: Option<PathBuf>,
    /// One more argument for every engine process.
    #[arg(long, allow_hyphen_values = true)]
    pub engine_argument: Vec<String>,
    /// Run a cluster with this many. The default is a single process if the clients fit in one, and two behind edges.
    #[arg(long)]
    pub serve_nodes: Option<usize>,
    /// Put this many edges in front of the serve nodes. Without --serve-nodes, the default is as many as the clients need
    /// if they do not fit in one process. Give 0 for an engine that has no such role.
    #[arg(long)]
    pub edges: Option<usize>,
    /// Hold the engine and NATS to so many cores, and all else to the rest. With `--overload commits` or `cores`
    /// the default is 7.
    #[arg(long, conflicts_with = "nodes", value_parser = clap::value_parser!(u16).range(1..))]
    pub engine_cores: Option<u16>,
    #[arg(long, default_value_t = 2)]
    pub store_nodes: usize,
    #[arg(long, default_value_t = 3)]
    pub nats_servers: usize,
    /// Write with the log producer at this path instead of Postgres.
    #[arg(long, value_name = "PATH")]
    pub producer: Option<PathBuf>,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Hosts {
    /// Where workers, meters and a producer join the run.
    #[arg(long, default_value = "127.0.0.1:0", value_name = "HOST:PORT")]
    pub listen: String,
    /// The edges, or else the serve nodes, that you have started. The run then starts no engine.
    #[arg(long, value_delimiter = ',', value_parser = resolve, value_name = "HOST:PORT,…")]
    pub nodes: Vec<SocketAddr>,
    /// The secret of those nodes. Nodes that the run starts get a random one.
    #[arg(long, env = "KESTREL_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
    /// Where `--mix screens` keeps the shapes, the certificate and the key that those nodes need. The default is temporary.
    #[arg(long, value_name = "FOLDER")]
    pub credentials: Option<PathBuf>,
    /// How many `kestrel worker`s to start here. The default is one for each of the clients' cores, or more if their sockets need it.
    #[arg(long, conflicts_with = "remote_workers")]
    pub workers: Option<usize>,
    /// How many `kestrel worker`s to wait for. The default is to start them here.
    #[arg(long)]
    pub remote_workers: Option<usize>,
    /// How many `kestrel meter`s to wait for.
    #[arg(long, default_value_t = 0)]
    pub remote_meters: usize,
    /// Wait for a `kestrel-producer`, instead of starting Postgres.
    #[arg(long)]
    pub remote_producer: bool,
    /// Give each client to a worker on the host of the node that it prefers, to leave out the clients' network.
    #[arg(long, conflicts_with = "no_affinity")]
    pub clients_beside_nodes: bool,
}

fn resolve(address: &str) -> std::io::Result<SocketAddr> {
    address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(std::io::ErrorKind::NotFound.into())
}

#[derive(Clone, Debug, clap::Args)]
pub struct Changes {
    #[arg(long)]
    pub subscriptions: Option<u32>,
    #[arg(long)]
    pub clients: Option<u32>,
    #[arg(long)]
    pub rows: Option<u64>,
    #[arg(long)]
    pub commits_per_second: Option<u32>,
    /// The share of writes that at least one client receives.
    #[arg(long)]
    pub concerned: Option<f64>,
    /// The size of the big views, where 1 is 50,000 values.
    #[arg(long)]
    pub views: Option<f64>,
    /// From 1800 on, the run has a retention of a third of its length, and the `level` gate.
    #[arg(long)]
    pub seconds: Option<u32>,
    /// Gives a run of any length this retention, and the `level` gate.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(70..))]
    pub retention: Option<u32>,
    /// Inject these one after another, and report each. `all` is every one.
    #[arg(long, value_enum, value_delimiter = ',')]
    pub faults: Vec<Fault>,
}

impl Options {
    pub fn faults(&self) -> Vec<Fault> {
        if self.changes.faults.contains(&Fault::All) {
            Fault::EVERY.to_vec()
        } else {
            self.changes.faults.clone()
        }
    }

    /// Whether the source is Postgres, and not the log producer.
    pub fn has_postgres(&self) -> bool {
        self.engine.producer.is_none() && !self.hosts.remote_producer
    }

    pub fn has_outside_faults(&self) -> bool {
        self.changes.faults.iter().any(|fault| fault.is_outside())
    }

    /// How much of the run each fault has to itself.
    pub fn fault_seconds(&self) -> u32 {
        if self.has_outside_faults() {
            self.profile().seconds / self.faults().len() as u32
        } else {
            Fault::SECONDS
        }
    }

    pub fn engine_cores(&self) -> Option<usize> {
        self.engine.engine_cores.map(usize::from).or(self.overload.and_then(Overload::usual_cores))
    }

    /// The profile and the mix that were named, before any experiment.
    fn named_profile(&self) -> Profile {
        let has = |part| self.mix.contains(&part) || self.mix.contains(&MixName::Rough);
        let screens = self.mix.contains(&MixName::Screens);
        let mix = Mix {
            dependencies: has(MixName::Dependencies) || screens,
            batches: has(MixName::Batches) || screens,
            filters: has(MixName::Filters) || screens,
            windows: has(MixName::Windows) || screens,
            maintenance: has(MixName::Maintenance),
            channels: has(MixName::Channels),
            screens,
        };
        let standard = Profile::of(self.profile).with(mix);
        let seconds = self.overload.map_or(standard.seconds, Overload::run_seconds);
        Profile { overload: self.overload, seconds, ..standard }
    }

    pub fn profile(&self) -> Profile {
        let (standard, changes) = (self.named_profile(), &self.changes);
        let each = if self.has_outside_faults() { Fault::OUTSIDE_SECONDS } else { Fault::SECONDS };
        let for_faults = Some(self.faults().len() as u32 * each).filter(|seconds| *seconds > 0);
        let seconds = changes.seconds.or(for_faults).unwrap_or(standard.seconds);
        Profile {
            subscriptions: changes.subscriptions.unwrap_or(standard.subscriptions),
            clients: changes.clients.unwrap_or(standard.clients),
            rows: changes.rows.unwrap_or(standard.rows),
            commits_per_second: changes.commits_per_second.unwrap_or(standard.commits_per_second),
            concerned: changes.concerned.unwrap_or(standard.concerned),
            views: changes.views.unwrap_or(standard.views),
            seconds,
            has_phases: self.phases,
            retention: changes.retention.or((seconds >= LEVEL_SECONDS).then_some(seconds / 3)),
            ..standard
        }
    }

    /// Whether the run is anything other than its profile.
    pub fn is_experiment(&self) -> bool {
        self.profile() != self.named_profile()
            || !self.changes.faults.is_empty()
            || self.postgres.standby
            || self.engine.engine_cores.is_some()
    }
}
