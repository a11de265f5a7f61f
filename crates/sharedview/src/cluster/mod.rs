//! Starts some of the roles as one node of a cluster. They are the same roles as in a single process, connected
//! through NATS and through calls to peers.

mod arguments;
mod bus;

use std::convert::Infallible;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use sv_cluster::net::{self, AnnouncementChannel, Credentials, Dialer, PeerTls};
use sv_cluster::wire::Secret;
use sv_cluster::{Cluster, ClusterNode, Links, LocalIngester, Roster};
use sv_http::{Edge, Relay, Upstream, Users, Workers};
use sv_jetstream::NodeList;
use sv_ports::NodeId;
use sv_serve::Serve;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

pub use arguments::{ClusterArguments, NatsArguments, Role};

use crate::arguments::{ServeArguments, check_secret_length};
use crate::health::{ClusterView, HealthCheck};
use crate::memory::Memory;
use crate::roles::{Roles, http_config, log_config, serve_config, start_ingest, start_store};
use crate::{status, top};

/// How long the other roles wait for ingest to check that the log on NATS belongs to this node's database.
const INGEST_FIRST: Duration = Duration::from_secs(3);
/// How long a node that is stopping tries to take itself off the list of nodes.
const UNLIST_TIMEOUT: Duration = Duration::from_secs(1);
const ID_FILE: &str = "node-id";

/// This node's membership of the cluster, with the tasks that keep it up.
pub struct Membership {
    node: Arc<ClusterNode>,
    relay: Option<Arc<Relay>>,
    /// It is `None` if the node takes no calls, and so does not announce itself.
    channel: Option<AnnouncementChannel>,
    credentials: Credentials,
    handover_timeout: Duration,
    listing: Listing,
    _tasks: JoinSet<()>,
}

/// This node's entry in the list by which `sharedview status` knows what is missing.
struct Listing {
    list: Arc<NodeList>,
    key: String,
    renewal: AbortHandle,
}

impl Listing {
    fn start(list: NodeList, (key, entry): (String, Vec<u8>), tasks: &mut JoinSet<()>) -> Listing {
        let list = Arc::new(list);
        let (listed, name) = (list.clone(), key.clone());
        let renewal = tasks.spawn(async move { match listed.keep_listed(&name, entry.into()).await {} });
        Listing { list, key, renewal }
    }

    async fn end(&self) {
        self.renewal.abort();
        _ = tokio::time::timeout(UNLIST_TIMEOUT, self.list.remove(&self.key)).await;
    }
}

impl Membership {
    /// Fails once this node must give way to another that has its id. It is given a new id for its next start.
    pub async fn watch_id(&self, data_dir: &Path) -> Result<Infallible> {
        let Some(channel) = &self.channel else { return std::future::pending().await };
        let twin = channel.displaced(&self.node, &self.credentials).await;
        let problem =
            format!("the node at {twin} has this node's id, so one --data-dir is a copy of the other");
        new_node_id(data_dir).with_context(|| format!("{problem}: empty this one"))?;
        bail!("{problem}. This one now has a new id: start the process again")
    }

    /// Has the edges begin to move to other serve nodes.
    pub fn warn_edges(&self) {
        self.relay.iter().for_each(|relay| relay.give_notice());
    }

    pub async fn leave(&self) {
        if let Some(relay) = &self.relay {
            relay.leave().await;
        }
        if tokio::time::timeout(self.handover_timeout, self.node.leave()).await.is_err() {
            tracing::warn!("stopping with the only complete copy of some shards");
        }
        self.listing.end().await;
    }
}

pub async fn start(
    arguments: &ServeArguments,
    memory: &Memory,
    users: Users,
) -> Result<(Roles, Arc<HealthCheck>, Membership)> {
    let flags = &arguments.cluster;
    ensure!(
        !(flags.has(Role::Serve) && flags.has(Role::Edge)),
        "a serve node takes clients itself: give --roles serve or edge, not both"
    );
    let credentials = credentials(arguments)?;
    let (listener, address) = listener(arguments).await?;
    let nats = flags.nats.connect(&arguments.source.name, true).await?;
    let log = match flags.has(Role::Edge) && flags.role_count() == 1 {
        true => nats.saved_log(log_config(arguments)),
        false => nats.log(log_config(arguments)),
    };
    let roster = Arc::new(Roster::new(flags.peer_patience).in_zone(flags.zone.clone()));
    let dialer = Arc::new(Dialer::new(credentials.clone()).with_detours(roster.clone()));
    let cluster = Arc::new(Cluster::new(credentials.id, roster.clone(), dialer.clone()));
    let links = Arc::new(Links::new(credentials.id, roster.clone(), dialer.clone()));

    let mut roles = Roles::default();
    if flags.has(Role::Ingest) {
        log.keep_bookmark(&arguments.data_dir).context("cannot write to --data-dir")?;
        let ingester = roles.ingester.insert(start_ingest(arguments, log.clone(), Some(links.clone()))?);
        tokio::select! {
            biased;
            fix = ingester.misplaced() => bail!(fix),
            _ = tokio::time::timeout(INGEST_FIRST, ingester.started()) => {}
        }
    }
    if flags.has(Role::Store) {
        roles.store = Some(
            start_store((arguments, memory), None, log.clone(), cluster.clone(), cluster.clone()).await?,
        );
    }
    let mut relay = None;
    if flags.has(Role::Serve) {
        let serve =
            Serve::start(serve_config(arguments, memory)?, log.clone(), cluster.clone(), cluster.clone());
        let workers = Workers::start(serve, &http_config(arguments, memory)?);
        relay = listener.is_some().then(|| Relay::start(workers.clone()));
        roles.serving = Some((Upstream::Workers(workers), cluster.clone()));
    } else if flags.has(Role::Edge) {
        let edge = Edge::start(cluster.clone(), cluster.clone(), !flags.no_spares);
        roles.serving = Some((Upstream::Edge(edge), cluster.clone()));
    }

    let ingester = roles.ingester.clone();
    let ingester =
        ingester.map(|it| LocalIngester { ingest: it.clone(), leads: Box::new(move || it.is_leader()) });
    let store = roles.store.clone().map(|store| store as _);
    let node =
        ClusterNode::new(credentials.id, address, ingester, store, roster.clone()).with_copies(flags.copies);
    let node = Arc::new(node.with_links(links.clone()).with_relay(relay.clone().map(|relay| relay as _)));
    let channel = AnnouncementChannel::new(nats.client(), nats.prefix(), credentials.secret.clone());
    let mut tasks = JoinSet::new();
    tasks.spawn(channel.clone().hear(roster.clone()));
    tasks.spawn(node.clone().take_member_list(nats.member_list(), credentials.secret.clone()));
    let (watched, bus) = (links.clone(), bus::NatsBus(nats.clone()));
    tasks.spawn(async move { watched.watch(&bus).await });
    let announcing = listener.is_some().then(|| channel.clone());
    if let Some(listener) = listener {
        tasks.spawn(net::listen(listener, credentials.clone(), node.clone()));
        tasks.spawn(channel.clone().announce(node.clone()));
    }
    let listing =
        Listing::start(nats.node_list(), status::list_entry(&roles, node.announcement()), &mut tasks);
    let health = HealthCheck::start(
        (roles.clone(), memory.clone()),
        log,
        Some(ClusterView { roster: roster.clone(), nats, peers: cluster.clone(), dialer, links }),
        cluster.clone(),
        cluster,
    );
    let (asked, address) = (roles.clone(), node.announcement().address);
    let answer =
        move |inquiry| top::of_member(Vec::from(inquiry), asked.clone(), users.clone(), address.clone());
    tasks.spawn(channel.clone().answer(answer));
    let (reported, checked, reporter) = (roles.clone(), health.clone(), node.clone());
    tasks.spawn(channel.report(move || {
        status::of_member(
            reported.clone(),
            checked.verdict(),
            reporter.announcement(),
            roster.placement().copies,
        )
    }));
    let handover_timeout = flags.handover_timeout;
    Ok((
        roles,
        health,
        Membership {
            node,
            relay,
            channel: announcing,
            credentials,
            handover_timeout,
            listing,
            _tasks: tasks,
        },
    ))
}

/// The key with which nodes authenticate each other. A proxy knows `--secret`, so that alone must never admit a
/// peer.
fn peer_secret(ServeArguments { cluster, access, source, .. }: &ServeArguments) -> Result<Secret> {
    match (&cluster.peer_secret, &access.secret, &source.database_url) {
        (Some(peer_secret), secret, _) => {
            check_secret_length("--peer-secret", peer_secret)?;
            // A file adds a line end, perhaps on only some of the nodes.
            let peer_secret = peer_secret.trim_end();
            ensure!(
                secret.as_deref().map(str::trim_end) != Some(peer_secret),
                "--peer-secret must differ from --secret"
            );
            Ok(Secret::new(peer_secret))
        }
        // The node was started with --insecure.
        (None, None, _) => Ok(Secret::new("")),
        // Whoever knows the URL can read the database already, and gains no rows by being a peer.
        (None, Some(secret), Some(url)) => {
            tracing::warn!(
                "with no --peer-secret, only nodes with the very same --secret and --database-url are peers, \
                 and the peer port is only as safe as that URL is hard to guess"
            );
            Ok(Secret::new(&format!("{secret}\0{url}")))
        }
        (None, Some(_), None) => bail!("give every node the same --peer-secret, which no proxy should know"),
    }
}

fn credentials(arguments @ ServeArguments { cluster, data_dir, .. }: &ServeArguments) -> Result<Credentials> {
    let secret = peer_secret(arguments)?;
    let tls = match (&cluster.peer_tls_certificate, &cluster.peer_tls_key, &cluster.peer_tls_ca) {
        (Some(certificate), Some(key), Some(authority)) => Some(PeerTls::load(certificate, key, authority)?),
        _ => None,
    };
    let id = node_id(data_dir).context("cannot write to --data-dir")?;
    Ok(Credentials { id, secret, tls })
}

/// Reads or creates the node's id. It is kept in the data directory, so that a restarted node is given the
/// shards that it already has.
fn node_id(data_dir: &Path) -> std::io::Result<NodeId> {
    let saved = fs::read(data_dir.join(ID_FILE)).ok().and_then(|bytes| bytes.try_into().ok());
    saved.map_or_else(|| new_node_id(data_dir), |id| Ok(NodeId(u64::from_be_bytes(id))))
}

fn new_node_id(data_dir: &Path) -> std::io::Result<NodeId> {
    let (path, id) = (data_dir.join(ID_FILE), rand::random::<u64>());
    fs::write(&path, id.to_be_bytes())?;
    File::open(&path)?.sync_all()?;
    File::open(data_dir)?.sync_all()?;
    Ok(NodeId(id))
}

/// Binds the listener for peers, and returns it with the address to advertise. Nobody calls an edge, or a serve
/// node that takes no edges, so those have no listener and are known by their `--listen` addresses.
async fn listener(
    ServeArguments { cluster, listen, .. }: &ServeArguments,
) -> Result<(Option<TcpListener>, String)> {
    let nats = cluster.nats.urls()?;
    let takes_edges = cluster.has(Role::Serve) && cluster.peer_listen.is_some();
    if !cluster.has(Role::Ingest) && !cluster.has(Role::Store) && !takes_edges {
        let address = match listen.parse() {
            Ok(address) => net::reachable(address, nats).await,
            Err(_) => None,
        };
        return Ok((None, address.map_or(listen.clone(), |address| address.to_string())));
    }
    let wanted = cluster.peer_listen.as_ref().context("give --peer-listen, such as 0.0.0.0:3001")?;
    let listener = TcpListener::bind(wanted).await.with_context(|| format!("cannot listen on {wanted}"))?;
    let address = match &cluster.peer_advertise {
        Some(address) => address.clone(),
        None => {
            let address = net::reachable(listener.local_addr()?, nats).await;
            address.context("cannot tell this host's address: give --peer-advertise")?.to_string()
        }
    };
    Ok((Some(listener), address))
}
