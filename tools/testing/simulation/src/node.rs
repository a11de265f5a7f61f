//! The real roles, wired as `crates/sharedview` wires them, with limits small enough to be met.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use foldhash::fast::FixedState;
use rand::prelude::*;
use sv_cluster::wire::Secret;
use sv_cluster::{Cluster, ClusterNode, Roster};
use sv_fixtures::MemoryDisk;
use sv_http::{Edge, LocalChannels, Relay, Upstream, Workers};
use sv_ingest::Ingester;
use sv_log::BatchLog;
use sv_ports::{NodeId, StoreCopy};
use sv_query::Shape;
use sv_serve::Serve;
use sv_store::StoreNode;

use crate::network::Port;
use crate::process::{Process, Running};
use crate::screens::Door;
use crate::session;
use crate::short_log::ShortLog;
use crate::world::{Place, World};
use crate::zones::Flags;

pub const PEER_PATIENCE: Duration = Duration::from_secs(30);
const FOR_EVER: Duration = Duration::from_secs(24 * 3600);

/// A node's machine: the roles, the id and the disk that outlive its process.
#[derive(Clone)]
pub struct Machine {
    pub number: usize,
    pub id: NodeId,
    pub ingests: bool,
    pub disk: Option<MemoryDisk>,
    pub serves: bool,
    /// How long the log and the store keep history, if that can run out.
    pub retention: Option<Duration>,
    /// With this the other roles have their default limits. Without, all limits are drawn at each boot.
    pub serve_config: Option<sv_serve::Config>,
}

pub struct Roles {
    pub id: NodeId,
    pub node: Arc<ClusterNode>,
    pub store: Option<Arc<StoreNode>>,
    pub serve: Option<Serve>,
    pub upstream: Option<Upstream>,
    pub channels: Option<LocalChannels>,
    pub door: Option<Door>,
}

impl Machine {
    /// A machine with no other role is an edge.
    pub fn is_edge(&self) -> bool {
        !self.ingests && self.disk.is_none() && !self.serves
    }

    pub fn boot(&self, world: &Arc<World>) -> Running {
        let mut running = Running::start(world, Place::Node(self.number));
        running.core.slowness = *[1, 1, 4, 16].choose(&mut *world.random()).expect("there are four");
        let port = Arc::new(Port { world: world.clone(), place: running.process.place });
        running.process.handle.spawn(self.clone().run(port, running.process.clone(), world.dice()));
        running
    }

    async fn run(self, port: Arc<Port>, process: Arc<Process>, mut random: StdRng) {
        let (random, retention) = (&mut random, self.retention.unwrap_or(FOR_EVER));
        let config = sv_log::Config { max_age: retention, seed: random.random(), ..Default::default() };
        let log = BatchLog::new(port.clone(), Some(port.clone()), config);
        let Flags { zone, copies } = port.world.zones.lock().start(self.number);
        let roster = Arc::new(Roster::new(PEER_PATIENCE).in_zone(zone.map(|it| it.to_string())));
        let cluster = Arc::new(Cluster::new(self.id, roster.clone(), port.clone()));
        let (is_drawn, is_edge) = (self.serve_config.is_none(), self.is_edge());
        let ingester = self.ingests.then(|| {
            let config = match is_drawn {
                true => ingest_config(random, retention),
                false => sv_ingest::Config { seed: random.random(), ..Default::default() },
            };
            let ingest = Ingester::start(
                sv_ingest::Config { majority: Some(roster.clone()), ..config },
                port.clone(),
                log.clone(),
            );
            sv_cluster::LocalIngester { ingest: ingest.clone(), leads: Box::new(move || ingest.is_leader()) }
        });
        let mut store = None;
        if let Some(disk) = self.disk {
            let config = if is_drawn {
                store_config(random, retention)
            } else {
                sv_store::Config { shards: None, ..Default::default() }
            };
            let log = Arc::new(ShortLog(log.clone(), port.world.clone()));
            let started = StoreNode::start(config, Arc::new(disk), log, cluster.clone(), cluster.clone());
            store = Some(Arc::new(started.await.expect("only an operator's mistake stops a store")));
        }
        let config =
            self.serve_config.unwrap_or_else(|| serve_config(random, retention, port.world.draw_tuning()));
        let serve = self.serves.then(|| Serve::start(config, log.clone(), cluster.clone(), cluster.clone()));
        let workers = serve.clone().map(|serve| Workers::start(serve, &session::config()));
        let relay = workers.clone().map(|workers| Relay::start(workers) as _);
        let edge = is_edge.then(|| Upstream::Edge(Edge::start(cluster.clone(), cluster.clone(), true)));
        let upstream = workers.map(Upstream::Workers).or(edge);
        let copy = store.clone().map(|store| store as Arc<dyn StoreCopy>);
        let node = Arc::new(
            ClusterNode::new(self.id, self.number.to_string(), ingester, copy, roster.clone())
                .with_relay(relay)
                .with_copies(copies),
        );
        let channels = upstream.clone().map(session::channels);
        let door = upstream.clone().and_then(|upstream| Door::new(&port.world, upstream, cluster));
        let roles = Arc::new(Roles { id: self.id, node, store, serve, upstream, channels, door });
        process.roles.get_or_init(|| Arc::downgrade(&roles));
        tokio::spawn(roles.node.clone().take_member_list(port.clone(), Secret::new("")));
        let mut announcements = port.announcements();
        tokio::spawn(async move {
            while let Some(announcement) = announcements.recv().await {
                roster.hear(announcement);
            }
        });
        roles.node.run(|announcement| port.announce(announcement)).await;
    }
}

/// The worker that has the shape.
pub fn worker_for(serve: &Serve, shape: &Shape) -> Serve {
    serve.place(FixedState::default().hash_one(shape))
}

/// A random power of two.
fn sized(random: &mut StdRng, least: u32, most: u32) -> usize {
    1 << random.random_range(least..=most)
}

fn ingest_config(random: &mut StdRng, retention: Duration) -> sv_ingest::Config {
    sv_ingest::Config {
        retention,
        batch_bytes: sized(random, 8, 13),
        // A large transaction spills to a real file. That is slow, but keeps the run deterministic.
        transaction_memory_bytes: sized(random, 11, 20),
        backlog_bytes: sized(random, 12, 24),
        anchor_interval: Duration::from_secs(random.random_range(1..10)),
        statistics_interval: Duration::from_millis(700),
        seed: random.random(),
        ..Default::default()
    }
}

fn store_config(random: &mut StdRng, retention: Duration) -> sv_store::Config {
    let config = sv_store::Config {
        shards: None,
        retention,
        max_resident_groups: sized(random, 3, 9),
        cache_bytes: sized(random, 8, 20) as u64,
        chunk_bytes: sized(random, 6, 16),
        sorted_key_bytes: sized(random, 12, 20),
        ..Default::default()
    };
    // A copy of the dice leaves the rest of each seed as it was.
    let random = &mut random.clone();
    sv_store::Config {
        cached_row_bytes: sized(random, 10, 20),
        cached_group_bytes: sized(random, 7, 18),
        row_writes_per_second: [0, 1, 4000, 4000][random.random_range(0..4)],
        ..config
    }
}

fn serve_config(random: &mut StdRng, retention: Duration, tuning: sv_serve::Tuning) -> sv_serve::Config {
    sv_serve::Config {
        page_bytes: sized(random, 5, 12),
        buffer_bytes: sized(random, 13, 24),
        window_bytes: sized(random, 11, 18),
        cached_row_bytes: sized(&mut random.clone(), 8, 24),
        derives_narrowed_queries: random.clone().random::<u64>() % 4 > 0,
        linger: Duration::from_secs(random.random_range(0..3)),
        lease: Duration::from_secs(sized(random, 0, 3) as u64),
        retention,
        recent_commits: sized(random, 2, 12),
        tuning,
        workers: [1, 2, 4, 4][random.clone().random_range(0..4)],
        arriving_queries: [8, 32, 2048][random.clone().random_range(0..3)],
        worker_queries: random.clone().random_range(0..2),
        ..Default::default()
    }
}
