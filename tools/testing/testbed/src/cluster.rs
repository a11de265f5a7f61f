//! A whole cluster on loopback: NATS, and engine nodes with one role each.

use std::process::{Command, Output};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::{Engine, EngineOptions, Link, Nats, NatsOptions, Proxy, engine_binary, eventually, free_port};

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub nats_servers: usize,
    pub ingest: usize,
    pub store: usize,
    pub serve: usize,
    /// If there are any, clients connect to them and not to the serve nodes.
    pub edge: usize,
    pub nats: NatsOptions,
    /// For every node.
    pub engine: EngineOptions,
    /// Each node reaches NATS, and is reached by its peers, through proxies of its own.
    pub proxied: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let (nats, engine) = Default::default();
        Self { nats_servers: 3, ingest: 2, store: 3, serve: 3, edge: 0, nats, engine, proxied: false }
    }
}

/// An [`Engine`], which it derefs to, with its place in the network.
pub struct Node {
    engine: Engine,
    /// What it advertises, and `sharedview status` shows.
    pub peer_address: String,
    /// Calls that other nodes make to it, if the cluster is `proxied`.
    pub peer_proxy: Option<Proxy>,
    /// Its connection to each NATS server, if the cluster is `proxied`.
    pub nats_proxies: Vec<Proxy>,
}

impl Node {
    /// Cuts or heals the link between two nodes of a `proxied` cluster, and no other.
    pub fn set_cut_from(&self, other: &Node, is_cut: bool) -> Result<()> {
        for (caller, callee) in [(self, other), (other, self)] {
            let link = Link { cut_client: caller.pid().filter(|_| is_cut), ..Link::default() };
            callee.peer_proxy.as_ref().context("the cluster is not proxied")?.set(link);
        }
        Ok(())
    }

    pub fn set_nats_link(&self, link: Link) {
        self.nats_proxies.iter().for_each(|proxy| proxy.set(link));
    }
}

impl std::ops::Deref for Node {
    type Target = Engine;

    fn deref(&self) -> &Engine {
        &self.engine
    }
}

impl std::ops::DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Engine {
        &mut self.engine
    }
}

/// Only ingest nodes are given the database's URL.
pub struct Cluster {
    pub edge: Vec<Node>,
    pub serve: Vec<Node>,
    pub store: Vec<Node>,
    pub ingest: Vec<Node>,
    pub nats: Nats,
    database_url: String,
    options: ClusterOptions,
}

impl Cluster {
    /// Returns once every node is healthy.
    pub async fn start(database_url: &str, options: ClusterOptions) -> Result<Self> {
        let nats = Nats::start_with(options.nats_servers, options.nats.clone()).await?;
        let counts = [options.ingest, options.store, options.serve, options.edge];
        let (edge, serve, store, ingest) = Default::default();
        let mut cluster =
            Self { edge, serve, store, ingest, nats, database_url: database_url.into(), options };
        let spawn = |roles, count| (0..count).map(|_| cluster.spawn(roles)).collect::<Result<Vec<_>>>();
        let nodes = (
            spawn("ingest", counts[0])?,
            spawn("store", counts[1])?,
            spawn("serve", counts[2])?,
            spawn("edge", counts[3])?,
        );
        (cluster.ingest, cluster.store, cluster.serve, cluster.edge) = nodes;
        cluster.wait_until_healthy().await?;
        Ok(cluster)
    }

    /// A healthy edge, which can stand in for a single process. It owns NATS, and one node with the other roles.
    pub async fn start_edge(database_url: &str, engine: EngineOptions) -> Result<Engine> {
        let engine = engine.flag("--peer-secret", "the-secret-of-the-nodes");
        let options =
            ClusterOptions { nats_servers: 1, ingest: 0, store: 0, serve: 0, engine, ..Default::default() };
        let mut cluster = Cluster::start(database_url, options).await?;
        let (node, mut edge) = (cluster.spawn("ingest,store,serve")?, cluster.spawn("edge")?.engine);
        cluster.serve.push(node);
        cluster.wait_until_healthy().await?;
        edge.behind = Some(Box::new(cluster));
        edge.wait_until_healthy().await?;
        Ok(edge)
    }

    /// One more node, such as `"store"` or `"store,serve"`, for the caller to keep. It is not waited for.
    pub fn spawn(&self, roles: &str) -> Result<Node> {
        self.spawn_with(roles, self.options.engine.clone())
    }

    /// The same, with these options in place of the cluster's.
    pub fn spawn_with(&self, roles: &str, options: EngineOptions) -> Result<Node> {
        let (peer_port, proxied) = (free_port()?, self.options.proxied);
        let peer_proxy = proxied.then(|| Proxy::start(peer_port)).transpose()?;
        let peer_address = format!("127.0.0.1:{}", peer_proxy.as_ref().map_or(peer_port, Proxy::port));
        let servers = (0..self.nats.server_count()).filter(|_| proxied);
        let nats_proxies =
            servers.map(|index| Proxy::start(self.nats.port(index))).collect::<Result<Vec<_>>>()?;
        let urls: Vec<_> =
            nats_proxies.iter().map(|proxy| format!("nats://127.0.0.1:{}", proxy.port())).collect();
        let mut options = options
            .flag("--nats", if proxied { urls.join(",") } else { self.nats.url() })
            .flag("--roles", roles)
            .flag("--peer-listen", format!("127.0.0.1:{peer_port}"));
        if proxied {
            options = options.flag("--peer-advertise", &peer_address);
        }
        if roles.contains("ingest") {
            options = options.flag("--database-url", &self.database_url);
        }
        Ok(Node { engine: Engine::spawn(options)?, peer_address, peer_proxy, nats_proxies })
    }

    pub fn nodes(&mut self) -> impl Iterator<Item = &mut Node> {
        self.ingest.iter_mut().chain(&mut self.store).chain(&mut self.serve).chain(&mut self.edge)
    }

    /// Waits for every node that has not been killed or stopped.
    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        for node in self.nodes() {
            if node.pid().is_some() && !node.exit_status().is_some_and(|status| status.success()) {
                node.wait_until_healthy().await?;
            }
        }
        Ok(())
    }

    /// The nodes that clients connect to.
    pub fn front(&self) -> &[Node] {
        if self.edge.is_empty() { &self.serve } else { &self.edge }
    }

    pub fn serve_urls(&self) -> Vec<String> {
        self.front().iter().map(|node| node.url()).collect()
    }

    /// What `sharedview status --json` says: one object for each node that answers.
    pub async fn status(&self) -> Result<Vec<Value>> {
        let Output { stdout, stderr, .. } = self.run_status(&["--json"]).await?;
        let nodes = serde_json::from_slice::<Vec<Value>>(&stdout);
        let nodes = nodes.with_context(|| String::from_utf8_lossy(&stderr).into_owned())?;
        Ok(nodes.into_iter().filter(|node| node["state"] != "missing").collect())
    }

    pub async fn run_status(&self, flags: &[&str]) -> Result<Output> {
        let mut command = Command::new(self.options.engine.binary.clone().map_or_else(engine_binary, Ok)?);
        command
            .args(["status", "--nats", &self.nats.url()])
            .args(flags)
            .envs(self.options.engine.environment.clone());
        Ok(tokio::task::spawn_blocking(move || command.output()).await??)
    }

    /// The index in `ingest` of the one that leads.
    pub async fn leader(&self) -> Result<usize> {
        let find = || async {
            let status = self.status().await?;
            let leaders: Vec<_> = status.iter().filter(|node| node["leading"] == true).collect();
            ensure!(leaders.len() == 1, "{} nodes lead", leaders.len());
            let index = self.ingest.iter().position(|node| leaders[0]["address"] == node.peer_address);
            index.context("the leader is not among the ingest nodes")
        };
        eventually("one leader", Duration::from_secs(60), find).await
    }

    /// Waits until this many store nodes answer, and each shard has exactly its copies, all complete.
    pub async fn wait_until_placed(&self, stores: usize) -> Result<()> {
        let placed = || async {
            let status = self.status().await?;
            let counts = |field| status.iter().filter_map(|node| node[field].as_u64()).collect::<Vec<_>>();
            let (kept, complete) = (counts("shards"), counts("shards_complete"));
            let all_there = kept.len() == stores && kept.iter().sum::<u64>() == 256 * stores.min(2) as u64;
            ensure!(
                all_there && kept == complete && !kept.contains(&0),
                "{complete:?} of {kept:?} are complete"
            );
            Ok(())
        };
        eventually("shards to be placed", Duration::from_secs(120), placed).await
    }
}
