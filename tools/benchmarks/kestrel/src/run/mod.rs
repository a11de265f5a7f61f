//! The coordinator: it sets a run up, conducts it, and gathers what happened.

mod conduct;
pub mod cores;
mod deployment;
pub mod faults;
mod gather;
mod health_checks;
mod log;
pub mod options;
mod workers;

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sv_testbed::{Process, Scratch};
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use self::cores::Cores;
use self::deployment::{Deployment, peer_secret, processes_for};
use self::faults::Fault;
use self::options::Options;
use self::workers::Workers;
use crate::client::records::{Assignment, Count, Request};
use crate::client::{idle_connection, shared_preference};
use crate::control::{Part, Peer};
use crate::meter::{Meter, RemoteMeter, usage_of};
use crate::model::overload::Overload;
use crate::model::profile::Profile;
use crate::model::subscribers::{Habit, Subscribers, Subscription};
use crate::model::world::World;
use crate::people::credentials::Credentials;
use crate::people::crowd::Setting;
use crate::postgres::{Database, ENGINE_ROLES};
use crate::report::{Gathering, Results};
use crate::source::ProducerRequest;

const IDLE_CONNECTIONS: u64 = 3_000;
const ARRIVALS_AT_ONCE: usize = 80;

/// The data and the subscribers, which are a function of the profile and the seed.
pub struct Load {
    pub profile: Profile,
    pub world: Arc<World>,
    pub subscribers: Subscribers,
}

impl Load {
    pub fn new(profile: Profile, seed: u64) -> Load {
        let world = Arc::new(World::new(&profile, seed));
        Load { subscribers: Subscribers::new(&profile, &world), profile, world }
    }
}

/// Everything that takes part in a run. Fields are dropped in order: clients first, and the source last.
struct Stage {
    options: Options,
    load: Arc<Load>,
    began: i64,
    children: Vec<(&'static str, Process)>,
    workers: Workers,
    meters: Vec<RemoteMeter>,
    producer: Option<Peer>,
    deployment: Deployment,
    database: Option<Database>,
    meter: Meter,
    cores: Cores,
    scratch: Scratch,
}

pub async fn run(options: Options) -> Result<Results> {
    let mut stage = Stage::set(options).await?;
    let idle_connection_bytes = stage.weigh_idle_connections().await?;
    let gathering = stage.connect_clients().await?;
    if stage.load.profile.has_phases {
        stage.await_quiet(&gathering.samples).await;
    }
    let conducted = stage.conduct().await?;
    Ok(Results { idle_connection_bytes, gathering, ..stage.gather_results(conducted).await? })
}

/// Listens with a long backlog. Every process of the run may be waiting to join while Postgres loads, and one
/// that finds the backlog full is reset.
async fn listen(address: &str) -> Result<TcpListener> {
    let address = lookup_host(address).await?.next().context("--listen names no address")?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket.listen(4096)?)
}

impl Stage {
    async fn set(mut options: Options) -> Result<Stage> {
        options.postgres.standby |= options.faults().contains(&Fault::Promote);
        let began = crate::now();
        let seed = options.seed.unwrap_or(began as u64 % 1_000_000_000);
        let has_producer = !options.has_postgres();
        let cores =
            Cores::divide(options.engine_cores(), options.client_cores, &options.profile(), !has_producer)?;
        if options.hosts.nodes.is_empty() {
            let random = || format!("{:032x}", RandomState::new().hash_one(began));
            options.hosts.secret.get_or_insert_with(random);
        }
        ensure!(
            !(options.profile().mix.maintenance
                && (has_producer || options.faults().contains(&Fault::Promote))),
            "`maintenance` needs one Postgres for the whole run, for its bare reader"
        );
        let (listener, scratch) = (listen(&options.hosts.listen).await?, Scratch::new("kestrel")?);
        let mut credentials = None;
        ensure!(
            !options.has_outside_faults()
                || !options.hosts.nodes.is_empty() && options.fault_seconds() >= Fault::SECONDS,
            "faults that you cause yourself need --nodes, and at least {} s each",
            Fault::SECONDS
        );
        ensure!(
            !matches!(options.overload, Some(Overload::Surge | Overload::Outage))
                || options.profile().mix.screens,
            "this overload needs `--mix screens`"
        );
        ensure!(options.overload != Some(Overload::Outage) || !has_producer, "an outage needs Postgres");
        if options.profile().mix.screens {
            ensure!(options.mix.len() == 1, "`screens` cannot be named with another mix");
            let secret = options.hosts.secret.as_ref().context("`screens` needs the nodes' --secret")?;
            let folder = options.hosts.credentials.clone().unwrap_or(scratch.join("credentials"));
            // Electric's client has no channel.
            (credentials, options.real_clients) = (Some(Credentials::in_folder(&folder, secret)?), 0);
        }
        let mut stage = Stage {
            load: Arc::new(Load::new(options.profile(), seed)),
            options,
            began,
            children: Vec::new(),
            workers: Workers::default(),
            meters: Vec::new(),
            producer: None,
            deployment: Deployment::default(),
            database: None,
            meter: Meter::default(),
            cores,
            scratch,
        };
        stage.say(format!("seed {seed}: loading {} rows", stage.load.world.row_count()));
        let mut urls = Vec::new();
        if !has_producer {
            let database = Database::load(&stage.load, &stage.options.postgres).await?;
            urls.extend((0..ENGINE_ROLES.len()).map(|ingester| database.engine_url(ingester)));
            stage.database = Some(database);
            stage.say(format!("Postgres is ready at {}", urls[0]));
        }
        stage.deployment =
            Deployment::start(&stage.options, stage.load.subscribers.clients.len(), &urls, credentials)
                .await?;
        stage.admit_peers(&listener).await?;
        if let Some(producer) = &mut stage.producer {
            producer.ask::<()>(&ProducerRequest::Load { profile: stage.load.profile.clone(), seed }).await?;
        }
        stage.deployment.wait_until_healthy().await?;
        if let Some(database) = &stage.database {
            database.synchronize_standby().await?;
        }
        stage.deployment.prepare_for(stage.options.overload)?;
        stage.say(format!("{} nodes are ready for clients", stage.deployment.nodes.len()));
        Ok(stage)
    }

    fn say(&self, line: String) {
        eprintln!("[{:5.1}] {line}", (crate::now() - self.began) as f64 / 1e6);
    }

    fn spawn(&mut self, role: &'static str, program: &Path, arguments: &[&str]) -> Result<()> {
        let process = Process::spawn(Command::new(program).args(arguments), &self.scratch.join("log"))?;
        self.children.push((role, process));
        Ok(())
    }

    async fn admit_peers(&mut self, listener: &TcpListener) -> Result<()> {
        let address = listener.local_addr()?.to_string();
        let remote = self.options.hosts.remote_workers;
        let needed = processes_for(self.load.subscribers.clients.len());
        let spare = self.cores.clients.len().min(self.cores.all.len() / 2);
        let workers = remote.or(self.options.hosts.workers).unwrap_or(needed.max(spare).max(2));
        ensure!(workers >= needed, "these clients need at least {needed} workers");
        for _ in 0..if remote.is_none() { workers } else { 0 } {
            self.spawn("clients", &std::env::current_exe()?, &["worker", "--coordinator", &address])?;
        }
        if let Some(program) = self.options.engine.producer.clone() {
            let nats = self.deployment.nats.as_ref().context("with --nodes, use --remote-producer")?.url();
            let peer = format!("127.0.0.1:{}", sv_testbed::free_port()?);
            let secret = peer_secret(&self.options);
            let arguments = [
                "--coordinator",
                &address,
                "--nats",
                &nats,
                "--peer-listen",
                &peer,
                "--peer-secret",
                &secret,
            ];
            self.spawn("producer", &program, &arguments)?;
        }
        let expected = workers + self.options.hosts.remote_meters + usize::from(self.database.is_none());
        for joined in 0..expected {
            let admitted = tokio::time::timeout(Duration::from_secs(900), Peer::admit(listener)).await;
            match admitted.with_context(|| format!("only {joined} of {expected} processes joined"))?? {
                (Part::Worker, peer) => self.workers.admit(peer)?,
                (Part::Meter, peer) => self.meters.push(RemoteMeter::new(peer)),
                (Part::Producer, peer) => self.producer = Some(peer),
            }
        }
        Ok(())
    }

    /// Returns the bytes that a node needs for one idle connection. This is measured before the clients
    /// arrive, while the node has no freed memory to reuse.
    async fn weigh_idle_connections(&mut self) -> Result<Option<f64>> {
        if self.load.profile.mix.screens {
            return Ok(None);
        }
        let nobody = Subscription::Visible(self.load.world.users.cold.end);
        let mut connect =
            idle_connection(self.deployment.nodes[0], self.options.hosts.secret.clone(), nobody).await?;
        let before = self.node_bytes().await?;
        let mut held = Vec::new();
        for _ in 0..IDLE_CONNECTIONS {
            held.push(connect().await?);
        }
        tokio::time::sleep(Duration::from_millis(300)).await;
        let after = self.node_bytes().await?;
        Ok(before
            .zip(after)
            .map(|(before, after)| after.saturating_sub(before) as f64 / IDLE_CONNECTIONS as f64))
    }

    async fn node_bytes(&mut self) -> Result<Option<u64>> {
        let usage = match self.deployment.with_clients().first() {
            Some(node) => node.pid().and_then(usage_of),
            None => {
                let mut reading = self.read_meters(Default::default()).await.usage;
                reading.remove("edge").or(reading.remove("serve"))
            }
        };
        Ok(usage.map(|usage| usage.resident_bytes))
    }

    /// Divides the clients among the workers. Where possible a client is kept off the host of its node, so that
    /// it crosses the network.
    fn deal_clients(&self) -> Result<Vec<Vec<(Subscription, Habit)>>> {
        let candidates = |node: &SocketAddr| -> Vec<_> {
            let (beside, apart): (Vec<_>, _) =
                (0..self.workers.all.len()).partition(|worker| self.workers.all[*worker].host == node.ip());
            if self.options.hosts.clients_beside_nodes || apart.is_empty() { beside } else { apart }
        };
        let candidates: Vec<_> = self.deployment.nodes.iter().map(candidates).collect();
        let mut hands = vec![Vec::new(); self.workers.all.len()];
        for client in &self.load.subscribers.clients {
            let candidates = &candidates[shared_preference(client.0).below(candidates.len())];
            let least_busy = candidates.iter().min_by_key(|worker| hands[**worker].len());
            hands[*least_busy.context("a serve node has no worker on its host")?].push(*client);
        }
        Ok(hands)
    }

    async fn assign_clients(&mut self) -> Result<()> {
        let (subscribers, workers, hands) =
            (&self.load.subscribers, self.workers.all.len(), self.deal_clients()?);
        let [run, longest_absence] = [self.load.profile.seconds, self.load.profile.longest_absence()]
            .map(|seconds| Duration::from_secs(seconds.into()));
        for (index, (worker, clients)) in self.workers.all.iter_mut().zip(hands).enumerate() {
            let assignment = Assignment {
                index,
                seed: self.load.world.seed,
                nodes: self.deployment.nodes.clone(),
                affinity: !self.options.no_affinity,
                gzip: !self.options.no_gzip,
                secret: self.options.hosts.secret.clone(),
                columns: self.load.profile.listed_columns(),
                channels: self.load.profile.mix.channels,
                screens: self
                    .deployment
                    .certificate
                    .clone()
                    .map(|certificate| Setting { profile: self.load.profile.clone(), certificate }),
                clients,
                unread: subscribers.unread.iter().copied().skip(index).step_by(workers).collect(),
                churn_per_second: self.load.profile.churn_per_second() / workers as f64,
                longest_absence,
                sleepers_leave_after: run.saturating_sub(longest_absence),
                arrivals_at_once: if self.options.cold_start {
                    subscribers.clients.len()
                } else {
                    ARRIVALS_AT_ONCE
                },
            };
            worker.peer.as_mut().context("a worker has left")?.send(&assignment).await?;
        }
        Ok(())
    }

    /// Connects all the clients, and waits until every one is current. If some never are, the run begins without them,
    /// and they count with their whole wait.
    async fn connect_clients(&mut self) -> Result<Gathering> {
        self.assign_clients().await?;
        let (began, everybody) = (crate::now(), self.load.subscribers.clients.len() as u64);
        let (mut best, mut gathering) = ((0, began), Gathering::default());
        let seconds = || (crate::now() - began) as f64 / 1e6;
        for poll in 1.. {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let progress = self.tell_workers(&Request::Progress).await;
            let log = || std::fs::read_to_string(self.scratch.join("log")).unwrap_or_default();
            ensure!(self.workers.lost.is_empty(), "a worker was lost before the run began\n{}", log());
            // A worker answers only once it has built its data, which is no part of the cost of a row.
            if poll == 1 {
                gathering.samples.push(self.sample(&Request::Progress).await);
            }
            for (reached, percent) in gathering.shares_current.iter_mut().zip([50, 90]) {
                *reached = reached.or((progress.current * 100 >= everybody * percent).then(seconds));
            }
            if progress.current == everybody {
                break;
            }
            if poll % 25 == 0 {
                let (current, asleep) = (progress.current, progress.get(Count::Slept));
                self.say(format!("{current} of {everybody} clients are current, and {asleep} asleep"));
            }
            let served = progress.current + progress.get(Count::Slept);
            if served > best.0 {
                best = (served, crate::now());
            }
            ensure!(self.deployment.deaths.is_empty(), "{}", self.deployment.deaths.join("\n"));
            if crate::now() - best.1 > 60 * crate::model::profile::SECOND {
                let stuck = format!(
                    "stuck at {} of {everybody} clients: {:?}",
                    progress.current, progress.complaints
                );
                // A worker connects its last clients only as earlier ones become current.
                ensure!(progress.current + progress.behind == everybody, stuck);
                self.say(stuck);
                break;
            }
        }
        gathering.seconds = seconds();
        gathering.samples.push(self.sample(&Request::Progress).await);
        Ok(gathering)
    }
}
