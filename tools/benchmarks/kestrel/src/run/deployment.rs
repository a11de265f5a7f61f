//! The engine's processes: one, or a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use sv_testbed::{Engine, Nats, engine_binary, eventually, free_port};
use tokio::net::TcpStream;

use super::options::Options;
use crate::client::http::{Connection, escape};
use crate::client::tls::{Tls, trusting};
use crate::client::worker::MOST_SOCKETS;
use crate::model::overload::Overload;
use crate::people::credentials::Credentials;
use crate::report::Counters;

/// The gates allow no refetch, and in nine minutes a client of the busiest project misses up to 70 MB of changes. By
/// default the engine would rather send it its thousand rows again.
const RESUME_BYTES: &str = "256MiB";
/// The node that survives a kill has all of `machine`'s queries, and those that were closed in the last minute.
const SCREENS_SUBSCRIPTIONS: &str = "4000000";

#[derive(Default)]
pub struct Deployment {
    /// Where clients connect. These are the edges if there are any, and otherwise the serve nodes, in the same order.
    pub nodes: Vec<SocketAddr>,
    /// What those show, in PEM, if they take only TLS.
    pub certificate: Option<String>,
    /// This and the fields below are empty if somebody else started the engine.
    pub edge: Vec<Engine>,
    pub serve: Vec<Engine>,
    pub store: Vec<Engine>,
    pub ingest: Vec<Engine>,
    pub nats: Option<Nats>,
    secret: Option<String>,
    /// The processes that have ended by themselves, each with the end of its log.
    pub deaths: Vec<String>,
}

/// The secret that the nodes of a run show each other.
pub fn peer_secret(options: &Options) -> String {
    format!("peer-{}", options.hosts.secret.as_deref().unwrap_or_default())
}

/// How many processes it takes to hold some sockets, when they are not spread quite evenly.
pub fn processes_for(sockets: usize) -> usize {
    sockets.div_ceil(MOST_SOCKETS * 14 / 15)
}

impl Deployment {
    /// Starts the processes, without waiting for them to be healthy. If there is no database, the caller must
    /// start a log producer on [`Deployment::nats`].
    pub async fn start(
        options: &Options,
        sockets: usize,
        database_urls: &[String],
        credentials: Option<Credentials>,
    ) -> Result<Deployment> {
        let (certificate, for_people) = credentials.map(|it| (it.certificate, it.arguments)).unzip();
        let mut deployment =
            Deployment { certificate, secret: options.hosts.secret.clone(), ..Deployment::default() };
        if !options.hosts.nodes.is_empty() {
            return Ok(Deployment { nodes: options.hosts.nodes.clone(), ..deployment });
        }
        let wanted = &options.engine;
        let binary = wanted.engine.clone().map_or_else(engine_binary, Ok)?;
        let needs_cluster =
            sockets > MOST_SOCKETS || database_urls.is_empty() || !options.faults().is_empty();
        let mut base = sv_testbed::EngineOptions {
            binary: Some(binary),
            arguments: wanted.engine_argument.clone(),
            ..Default::default()
        };
        if let Some(secret) = &deployment.secret {
            base = base.flag("--secret", secret);
        }
        if let Some(retention) = options.profile().retention.map(|seconds| format!("{seconds}s")) {
            base = base.flag("--retention", &retention).flag("--replay-age", &retention);
            base = base.flag("--resume-bytes", RESUME_BYTES);
        }
        if for_people.is_some() {
            base = base.flag("--max-subscriptions", SCREENS_SUBSCRIPTIONS);
        }
        let mut front = base.clone();
        front.arguments.extend(for_people.into_iter().flatten());
        // One more than the clients need, since one is killed.
        let for_clients = processes_for(sockets) + 1;
        let needs_edges = sockets > MOST_SOCKETS && wanted.serve_nodes.is_none();
        let edges = wanted.edges.unwrap_or(if needs_edges { for_clients } else { 0 });
        if needs_cluster || wanted.serve_nodes.is_some() || edges > 0 {
            let nats = Nats::start(wanted.nats_servers).await?;
            let node = |role: &str, settings: sv_testbed::EngineOptions| {
                let peer = format!("127.0.0.1:{}", free_port()?);
                Engine::spawn(
                    settings
                        .flag("--peer-secret", peer_secret(options))
                        .flag("--nats", nats.url())
                        .flag("--peer-listen", peer)
                        .flag("--roles", role),
                )
            };
            let settings =
                |role| if role == if edges > 0 { "edge" } else { "serve" } { &front } else { &base };
            let nodes =
                |role, count| (0..count).map(|_| node(role, settings(role).clone())).collect::<Result<_>>();
            let ingester = |url| node("ingest", base.clone().flag("--database-url", url));
            deployment.ingest = database_urls.iter().map(ingester).collect::<Result<_>>()?;
            deployment.store = nodes("store", wanted.store_nodes)?;
            deployment.serve =
                nodes("serve", wanted.serve_nodes.unwrap_or(if edges > 0 { 2 } else { for_clients }))?;
            deployment.edge = nodes("edge", edges)?;
            deployment.nats = Some(nats);
        } else {
            deployment.serve = vec![Engine::spawn(front.flag("--database-url", &database_urls[0]))?];
        }
        deployment.nodes =
            deployment.with_clients().iter().map(|node| ([127, 0, 0, 1], node.port()).into()).collect();
        Ok(deployment)
    }

    /// Stops any node that the overload adds later.
    pub fn prepare_for(&mut self, overload: Option<Overload>) -> Result<()> {
        if let Some(overload @ (Overload::SlowNode | Overload::NewNode | Overload::NewEdge)) = overload {
            let is_edge = overload == Overload::NewEdge;
            ensure!(
                self.edge.len() > usize::from(is_edge) && (is_edge || self.serve.len() > 1),
                "this overload needs two nodes of its role, and edges: give --edges"
            );
            self.newcomer(overload)
                .filter(|_| overload != Overload::SlowNode)
                .into_iter()
                .for_each(Engine::kill);
        }
        Ok(())
    }

    pub fn newcomer(&mut self, overload: Overload) -> Option<&mut Engine> {
        if overload == Overload::NewEdge { self.edge.last_mut() } else { self.serve.last_mut() }
    }

    /// The processes of [`Deployment::nodes`].
    pub fn with_clients(&self) -> &[Engine] {
        if self.edge.is_empty() { &self.serve } else { &self.edge }
    }

    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let has_tls = |it: &Engine| {
            self.certificate.is_some() && self.nodes.iter().any(|node| node.port() == it.port())
        };
        for engine in
            self.serve.iter_mut().chain(&mut self.store).chain(&mut self.edge).filter(|it| !has_tls(it))
        {
            engine.wait_until_healthy().await?;
        }
        for node in &self.nodes {
            eventually(&format!("{node}"), Duration::from_secs(900), || self.get(*node, "/v1/health"))
                .await?;
        }
        Ok(())
    }

    fn engines(&self) -> impl Iterator<Item = (&'static str, &Engine)> {
        let serve = if self.nats.is_some() { "serve" } else { "engine" };
        let roles =
            [("edge", &self.edge), (serve, &self.serve), ("store", &self.store), ("ingest", &self.ingest)];
        roles.into_iter().flat_map(|(role, engines)| engines.iter().map(move |engine| (role, engine)))
    }

    fn nats_servers(&self) -> impl Iterator<Item = (&Nats, usize)> {
        self.nats.iter().flat_map(|nats| (0..nats.server_count()).map(move |index| (nats, index)))
    }

    pub fn processes(&self) -> Vec<(String, u32)> {
        let engines = self.engines().filter_map(|(role, engine)| Some((role.into(), engine.pid()?)));
        let nats =
            self.nats_servers().filter_map(|(nats, index)| Some(("nats".into(), nats.process(index)?.pid())));
        engines.chain(nats).collect()
    }

    pub fn folders(&self) -> Vec<(String, PathBuf)> {
        let engines = self.engines().map(|(role, engine)| (role.into(), engine.data_dir()));
        engines
            .chain(self.nats_servers().map(|(nats, index)| ("nats".into(), nats.data_dir(index))))
            .collect()
    }

    /// Adds to [`Deployment::deaths`] the processes that have ended, and that the run did not kill.
    pub fn note_deaths(&mut self) {
        for engine in
            self.serve.iter_mut().chain(&mut self.store).chain(&mut self.edge).chain(&mut self.ingest)
        {
            if let Some(status) = engine.exit_status() {
                let log = engine.log();
                let lines: Vec<_> = log.lines().collect();
                let end = lines[lines.len().saturating_sub(30)..].join("\n");
                self.deaths.push(format!("an engine process ended, {status}:\n{end}"));
                engine.kill();
            }
        }
    }

    /// Each node's counters, or `None` if it does not answer.
    pub async fn counters(&self) -> Vec<Option<Counters>> {
        let counter = |line: &str| {
            let (series, value) = line.rsplit_once(' ')?;
            let name = series.split('{').next().filter(|name| name.starts_with("sharedview_"))?;
            let counts = ["_total", "_sum", "_count"].iter().any(|ending| name.ends_with(ending));
            counts.then_some((series.to_owned(), value.parse().ok()?))
        };
        let behind_edges = self.serve.iter().filter(|_| !self.edge.is_empty());
        let others = behind_edges
            .chain(&self.store)
            .chain(&self.ingest)
            .map(|node| ([127, 0, 0, 1], node.port()).into());
        let scrape =
            async |node| Some(self.get(node, "/metrics").await.ok()?.lines().filter_map(counter).collect());
        join_all(self.nodes.iter().copied().chain(others).map(scrape)).await
    }

    /// What each node of the newcomer's role has sent so far, or nothing if one of them does not answer.
    pub async fn sent_by_role_of(&self, overload: Overload) -> Vec<f64> {
        let (before, count, counter) = match overload {
            Overload::NewEdge => (0, self.edge.len(), "sharedview_relayed_writes_total"),
            _ => (self.nodes.len(), self.serve.len(), "sharedview_relayed_bytes_total"),
        };
        let nodes = self.counters().await.into_iter().skip(before).take(count);
        let sent = |node: Counters| node.get(counter).copied().unwrap_or(0.0);
        nodes.map(|node| node.map(sent)).collect::<Option<_>>().unwrap_or_default()
    }

    /// Those of somebody else's nodes that nothing listens at any more, which are taken to have been killed. One of the
    /// run's own that does not answer has hung, and its clients' waits count in full.
    pub async fn dead_nodes(&self) -> Vec<u16> {
        if !self.serve.is_empty() {
            return Vec::new();
        }
        let listens = async |node: &SocketAddr| {
            matches!(tokio::time::timeout(Duration::from_secs(3), TcpStream::connect(node)).await, Ok(Ok(_)))
        };
        let listening = join_all(self.nodes.iter().map(listens)).await;
        (0..).zip(listening).filter(|(_, listens)| !listens).map(|(node, _)| node).collect()
    }

    async fn get(&self, node: SocketAddr, path: &str) -> Result<String> {
        let query =
            self.secret.as_ref().map(|secret| format!("?secret={}", escape(secret))).unwrap_or_default();
        let exchange = async {
            let mut connection = Connection::open(node, 1, None).await?;
            if let Some(certificate) = self.certificate.as_ref().filter(|_| self.nodes.contains(&node)) {
                connection = connection.secure(Tls::new(&trusting(certificate)?)?).await?;
            }
            connection.exchange(&format!("{path}{query}"), "").await
        };
        let (head, body) = tokio::time::timeout(Duration::from_secs(3), exchange).await??;
        let body = String::from_utf8(body)?;
        ensure!(head.status == 200, "status {}: {body}", head.status);
        Ok(body)
    }
}
