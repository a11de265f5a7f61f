//! Everything that runs in a round, and how each fault is done to it and undone.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sv_checker::{Capture, Clients, Entry, Position, Recorder, migrate};
use sv_testbed::{
    Cluster, ClusterOptions, EngineOptions, Link, NatsOptions, Postgres, PostgresOptions, Proxy, eventually,
    free_port, libraries,
};
use tokio::task::block_in_place;

use crate::access::Shapes;
use crate::disk::Disk;
use crate::everyday;
use crate::losses::Harmed;
use crate::machine::{Machine, corrupt};
use crate::plan::{Down, Fault, NODES, Node, Trouble, Wire};
use crate::restore::Snapshot;
use crate::role::Role;
use crate::timetable::Timetable;
use crate::violations::Violations;
use crate::workload::{Workload, Writers};

/// Nobody sees these rows, so the commits of the writers that follow them are what clients must not miss.
const BACKLOG: &str = "DO $$ BEGIN FOR n IN 1..50000 LOOP
    INSERT INTO tasks (id, project_id, title) VALUES (2000000000 + n % 100, -2, n)
      ON CONFLICT (id) DO UPDATE SET title = excluded.title;
    COMMIT;
  END LOOP; END $$";

pub struct World {
    pub clients: Clients,
    pub writers: Writers,
    pub cluster: Cluster,
    pub postgres: Postgres,
    pub recorder: Recorder,
    pub role: Role,
    pub shapes: Shapes,
    /// The replica that takes over in a failover. It is stopped until then, so it is always behind.
    replica: Option<Postgres>,
    pub snapshot: Option<Snapshot>,
    pub capture: Option<Capture>,
    /// One for each ingest node.
    pub postgres_proxies: Vec<Proxy>,
    /// The same for the other host in their URLs, if the round has promotions.
    pub standby_proxies: Vec<Proxy>,
    /// The standby before a promotion, and the old primary after it.
    pub other_postgres: Option<Postgres>,
    pub former_postgres_logs: Vec<String>,
    /// Each node's clock and disk, in the order of [`NODES`].
    machines: Vec<Machine>,
    /// Their disks in the same order, if the round has power cuts.
    pub disks: Vec<Disk>,
    /// The processes that have been sent SIGTERM.
    stopping: Vec<u32>,
    pub harmed: Harmed,
    pub commits_per_second: u32,
    pub violations: Violations,
    /// How many everyday operations have begun.
    pub operation_number: u32,
    pub random: StdRng,
}

impl World {
    /// A healthy cluster on fresh data, with no clients and no writes yet.
    pub async fn start(
        workload: Workload,
        role: Role,
        recorder: Recorder,
        seed: u64,
        timetable: &Timetable,
    ) -> Result<Self> {
        let has_promotions = timetable.has(|fault| matches!(fault, Fault::Promote(_)));
        let (has_power_cuts, mut disks) =
            (timetable.has(|fault| matches!(fault, Fault::PowerCut(_))), Vec::new());
        let mut options = postgres_options()?.set("wal_keep_size", "2GB");
        if seed % 2 == 1 {
            // Postgres then streams the large transactions before they commit.
            options = options.set("logical_decoding_work_mem", "64kB");
        }
        let postgres = Postgres::start_with(options).await?;
        workload.populate(&postgres.url()).await?;
        role.create(&postgres).await?;
        let capture = Some(Capture::begin(&postgres.url()).await?);
        let nats = NatsOptions { proxy_routes: true, ..NatsOptions::default() };
        let shapes = Shapes::new()?;
        let engine = shapes.given_to_a_peer(EngineOptions::default());
        let options = ClusterOptions {
            ingest: 0,
            store: 0,
            serve: 0,
            nats,
            engine,
            proxied: true,
            ..Default::default()
        };
        let mut cluster = Cluster::start(&Role::url(&[postgres.port()]), options).await?;
        let (mut machines, mut postgres_proxies, mut standby_proxies) = (Vec::new(), Vec::new(), Vec::new());
        for node in NODES {
            let (machine, options) = Machine::new()?;
            let mut options = shapes.given_to_a_peer(options);
            // So that a change of indexes or statistics revises the access paths within an episode.
            options.environment.push(("SHAREDVIEW_STATISTICS_INTERVAL".to_owned(), "2s".to_owned()));
            options.environment.extend(libraries::environment()?);
            if timetable.has(|fault| matches!(fault, Fault::Lose(_))) {
                let (Node::Ingest(zone) | Node::Store(zone) | Node::Serve(zone)) = node;
                options = options.flag("--zone", zone);
            }
            machines.push(machine);
            disks.extend(has_power_cuts.then(|| Disk::attach(&mut options)).transpose()?);
            match node {
                Node::Store(_) => cluster.store.push(cluster.spawn_with("store", options)?),
                Node::Serve(2) if workload.edges => {
                    let mut spared = shapes.given_to_a_peer(EngineOptions::default());
                    spared.environment.extend(libraries::environment()?);
                    cluster.edge.push(cluster.spawn_with("edge", spared)?);
                    cluster.serve.push(cluster.spawn_with("edge", options)?);
                }
                Node::Serve(_) => cluster.serve.push(cluster.spawn_with("serve", options)?),
                Node::Ingest(_) => {
                    let proxy = Proxy::start(postgres.port())?;
                    let standby_proxy = has_promotions.then(|| Proxy::start(free_port()?)).transpose()?;
                    let ports: Vec<_> = [&proxy].into_iter().chain(&standby_proxy).map(Proxy::port).collect();
                    let roles = if workload.is_awkward { "ingest,serve" } else { "ingest" };
                    let mut ingest = cluster.spawn_with(roles, options)?;
                    for url in
                        ingest.options.arguments.iter_mut().filter(|text| text.starts_with("postgres:"))
                    {
                        *url = Role::url(&ports);
                    }
                    ingest.respawn()?;
                    cluster.ingest.push(ingest);
                    postgres_proxies.push(proxy);
                    standby_proxies.extend(standby_proxy);
                }
            }
        }
        cluster.wait_until_healthy().await?;
        cluster.wait_until_placed(3).await?;
        let (clients, writers, random) =
            (Clients::default(), Writers::default(), StdRng::seed_from_u64(seed));
        Ok(Self {
            clients,
            writers,
            cluster,
            postgres,
            recorder,
            role,
            shapes,
            replica: None,
            snapshot: None,
            capture,
            postgres_proxies,
            standby_proxies,
            other_postgres: None,
            former_postgres_logs: Vec::new(),
            machines,
            disks,
            stopping: Vec::new(),
            harmed: Harmed::default(),
            commits_per_second: workload.commits,
            violations: Violations::default(),
            operation_number: 0,
            random,
        })
    }

    /// Records the history so far, and returns its last position. The writers must be paused.
    pub async fn finish_history(&mut self) -> Result<Position> {
        let history =
            self.capture.take().context("no history has begun")?.finish(&self.postgres.url()).await?;
        let end = history.end();
        self.recorder.write(&Entry::History(history));
        Ok(end)
    }

    pub fn kill_everything(&mut self) {
        self.cluster.nodes().for_each(|node| node.kill());
        self.kill_nats();
    }

    /// Kills the ingesters and empties their data directories, so that they forget the last broadcast.
    pub fn wipe_ingesters(&mut self) -> Result<()> {
        self.cluster.ingest.iter_mut().try_for_each(|node| node.wipe())
    }

    pub fn kill_nats(&mut self) {
        (0..3).for_each(|server| self.cluster.nats.kill(server));
    }

    fn kill_stores(&mut self) {
        self.cluster.store.iter_mut().for_each(|store| store.kill());
    }

    fn start_stores(&mut self) -> Result<()> {
        self.cluster.store.iter_mut().try_for_each(|store| store.respawn())
    }

    pub async fn start_everything(&mut self) -> Result<()> {
        self.cluster.nodes().try_for_each(|node| node.respawn())?;
        self.start_nats().await
    }

    pub async fn start_nats(&mut self) -> Result<()> {
        for server in 0..3 {
            self.cluster.nats.restart(server).await?;
        }
        Ok(())
    }

    pub fn node(&mut self, node: Node) -> &mut sv_testbed::Node {
        match node {
            Node::Ingest(index) => &mut self.cluster.ingest[index],
            Node::Store(index) => &mut self.cluster.store[index],
            Node::Serve(index) => &mut self.cluster.serve[index],
        }
    }

    fn machine(&self, node: Node) -> &Machine {
        &self.machines[NODES.iter().position(|&other| other == node).expect("every node is listed")]
    }

    fn proxies(&mut self, wire: Wire) -> Vec<&Proxy> {
        match wire {
            Wire::ToNats(node) => self.node(node).nats_proxies.iter().collect(),
            Wire::FromPeers(node) => self.node(node).peer_proxy.iter().collect(),
            Wire::Around(node) => {
                let node = self.node(node);
                node.nats_proxies.iter().chain(&node.peer_proxy).collect()
            }
            Wire::ToPostgres { ingest } => [&self.postgres_proxies, &self.standby_proxies]
                .into_iter()
                .filter_map(|proxies| proxies.get(ingest))
                .collect(),
            Wire::BetweenNats(server) => self.cluster.nats.route_proxy(server).into_iter().collect(),
        }
    }

    pub async fn inject(&mut self, fault: Fault, duration: Duration) -> Result<()> {
        match fault {
            Fault::Kill(node) | Fault::CorruptDisk(node) => self.node(node).kill(),
            Fault::Pause(node) => self.node(node).pause(),
            Fault::Restart(node) => {
                self.node(node).terminate();
                let pid = self.node(node).pid();
                self.stopping.extend(pid);
            }
            Fault::KillNats(server) => self.cluster.nats.kill(server),
            Fault::PauseNats(server) => {
                self.cluster.nats.process(server).iter().for_each(|server| server.pause())
            }
            Fault::WipeNats(server) => self.cluster.nats.wipe(server)?,
            Fault::KillEverything => self.kill_everything(),
            Fault::Outage(Down::Nats) => self.kill_nats(),
            Fault::Outage(Down::Stores) => self.kill_stores(),
            Fault::Outage(Down::Ingesters) => self.wipe_ingesters()?,
            Fault::Outage(Down::StoresAndNats) => {
                self.kill_stores();
                self.kill_nats();
            }
            Fault::Outage(Down::Site) => {
                self.postgres.crash();
                self.kill_everything();
            }
            Fault::CrashPostgres => self.postgres.crash(),
            Fault::PausePostgres => self.postgres.pause(),
            Fault::RestartPostgres => self.postgres.stop().await,
            Fault::Network(wire, trouble) => {
                self.proxies(wire).iter().for_each(|proxy| proxy.set(link(trouble)))
            }
            Fault::OldDisk(node) => self.back_up(node)?,
            Fault::EmptyDisk(node) => self.node(node).wipe()?,
            Fault::FullDisk(node) => self.machine(node).set_disk_full(true)?,
            Fault::PassingStore => self.cluster.store.push(self.cluster.spawn("store")?),
            Fault::DropSlot => self.drop_slots().await?,
            Fault::Failover => self.leave_a_replica_behind().await?,
            Fault::Promote(promotion) => self.begin_promotion(promotion).await?,
            Fault::HarmlessMigration => self.migrate_harmlessly().await?,
            Fault::RewritingMigration(table) => self.migrate(&rewrite(table)).await?,
            Fault::UnannouncedMigration(table) => {
                self.migrate(&format!("SET LOCAL event_triggers = off; {}", rewrite(table))).await?
            }
            Fault::Restore(restored) => self.take_snapshot(restored).await?,
            Fault::Reshape => {
                self.shapes.revise()?;
                self.announce_shapes().await;
            }
            Fault::ClockJump(node, seconds) => self.machine(node).set_clock_offset(seconds)?,
            Fault::StallClients => self.clients.stall(10, duration),
            Fault::ReconnectWave => self.clients.disconnect(duration),
            // It comes when the episode's other faults are in place.
            Fault::MigrationStorm => {}
            Fault::Everyday(operation) => everyday::begin(self, operation).await?,
            Fault::PowerCut(machines) => self.cut_power(machines),
            Fault::RollingRestarts => {
                for node in NODES.repeat(3) {
                    ensure!(self.node(node).stop().await?.success(), "SIGTERM did not end {node:?} cleanly");
                    self.node(node).restart().await?;
                }
            }
            Fault::Lose(loss) => self.lose(loss).await?,
            Fault::CutLink(one, other) => self.cut_link([one, other]).await?,
            Fault::CutRoute(servers) => self.cluster.nats.set_route_cut(servers, true)?,
            Fault::SlowLeader => self.slow_leader().await?,
            Fault::Starve(node) => self.starve(node)?,
            Fault::Backlog => self.postgres.execute(BACKLOG).await?,
            Fault::CutOffLeader => self.cluster.ingest[self.cluster.leader().await?].set_nats_link(Link::CUT),
        }
        Ok(())
    }

    pub async fn heal(&mut self, fault: Fault) -> Result<()> {
        match fault {
            Fault::Restart(node) => self.restart_once_stopped(node).await?,
            Fault::Kill(node) | Fault::EmptyDisk(node) => self.node(node).respawn()?,
            Fault::Pause(node) => self.node(node).resume(),
            Fault::KillNats(server) | Fault::WipeNats(server) => self.cluster.nats.restart(server).await?,
            Fault::PauseNats(server) => {
                self.cluster.nats.process(server).iter().for_each(|server| server.resume())
            }
            Fault::KillEverything => self.start_everything().await?,
            Fault::Outage(Down::Nats) => self.start_nats().await?,
            Fault::Outage(Down::Stores) => self.start_stores()?,
            Fault::Outage(Down::Ingesters) => {
                self.cluster.ingest.iter_mut().try_for_each(|node| node.respawn())?
            }
            Fault::Outage(Down::StoresAndNats) => {
                self.start_stores()?;
                self.start_nats().await?;
            }
            Fault::Outage(Down::Site) => {
                self.start_everything().await?;
                self.postgres.restart().await?;
            }
            Fault::CrashPostgres | Fault::RestartPostgres => self.postgres.restart().await?,
            Fault::PausePostgres => self.postgres.resume(),
            Fault::Network(wire, trouble) => {
                for proxy in self.proxies(wire) {
                    if trouble == Trouble::Reset {
                        proxy.reset();
                    }
                    proxy.set(Link::default());
                }
            }
            Fault::OldDisk(node) | Fault::CorruptDisk(node) => {
                self.node(node).kill();
                let data_dir = self.node(node).data_dir();
                block_in_place(|| match fault {
                    Fault::OldDisk(_) => self.machine(node).restore(&data_dir),
                    _ => corrupt(&data_dir, &mut self.random),
                })?;
                self.node(node).respawn()?;
            }
            Fault::FullDisk(node) => self.machine(node).set_disk_full(false)?,
            Fault::PassingStore => drop(self.cluster.store.pop()),
            Fault::Failover => self.fail_over().await?,
            Fault::Promote(promotion) => self.end_promotion(promotion).await?,
            Fault::Restore(restored) => self.restore_snapshot(restored).await?,
            Fault::ClockJump(node, _) => self.machine(node).set_clock_offset(0)?,
            Fault::Everyday(operation) => everyday::finish(self, operation).await?,
            Fault::Lose(_) => self.bring_back().await?,
            Fault::CutLink(..) => self.set_link_cut(false)?,
            Fault::CutRoute(servers) => self.cluster.nats.set_route_cut(servers, false)?,
            Fault::SlowLeader | Fault::Starve(_) => self.restore_speed(),
            Fault::PowerCut(machines) => self.restore_power(machines).await?,
            Fault::CutOffLeader => {
                self.cluster.ingest.iter().for_each(|node| node.set_nats_link(Link::default()))
            }
            Fault::DropSlot
            | Fault::RollingRestarts
            | Fault::Backlog
            | Fault::Reshape
            | Fault::HarmlessMigration
            | Fault::MigrationStorm
            | Fault::RewritingMigration(_)
            | Fault::UnannouncedMigration(_)
            | Fault::StallClients
            | Fault::ReconnectWave => {}
        }
        Ok(())
    }

    /// Sends SIGHUP to one serve node that is up, if there is any.
    pub async fn announce_shapes(&self) {
        let first = rand::random_range(0..3);
        for node in self.cluster.serve.iter().cycle().skip(first).take(3) {
            if let Ok(Ok(_)) = tokio::time::timeout(Duration::from_secs(2), node.get("/v1/health")).await {
                return node.hang_up();
            }
        }
    }

    /// Another fault may have killed the process meanwhile, and then there is nothing to wait for.
    async fn restart_once_stopped(&mut self, node: Node) -> Result<()> {
        if self.node(node).pid().is_some_and(|pid| self.stopping.contains(&pid)) {
            let ended = || std::future::ready(self.node(node).exit_status().context("it still runs"));
            let status = eventually("SIGTERM to work", Duration::from_secs(60), ended).await?;
            ensure!(status.success(), "SIGTERM ended it with {status}");
        }
        self.node(node).respawn()
    }

    /// Copies the disk of a frozen node. Half the time an earlier copy is kept instead.
    fn back_up(&mut self, node: Node) -> Result<()> {
        if self.random.random() && self.machine(node).has_backup() {
            return Ok(());
        }
        self.node(node).pause();
        let data_dir = self.node(node).data_dir();
        block_in_place(|| self.machine(node).back_up(&data_dir))?;
        self.node(node).resume();
        Ok(())
    }

    async fn drop_slots(&self) -> Result<()> {
        let theirs = format!(
            "FROM pg_replication_slots WHERE slot_type = 'logical' AND slot_name <> '{}'",
            Capture::SLOT
        );
        let sql = format!(
            "DO $$ BEGIN
               PERFORM pg_terminate_backend(active_pid) {theirs};
               FOR attempt IN 1..1000 LOOP
                 EXIT WHEN NOT EXISTS (SELECT {theirs} AND active);
                 PERFORM pg_sleep(0.001);
               END LOOP;
               PERFORM pg_drop_replication_slot(slot_name) {theirs};
             END $$"
        );
        eventually("the slot to be free", Duration::from_secs(30), || self.postgres.execute(&sql)).await
    }

    pub async fn migrate(&self, sql: &str) -> Result<()> {
        // It can lose a deadlock to a writer.
        let attempt = || async { migrate(&self.postgres.connect().await?, sql).await };
        eventually("a migration", Duration::from_secs(30), attempt).await
    }

    /// No subscription is sent the columns of these tables.
    async fn migrate_harmlessly(&mut self) -> Result<()> {
        let name = format!("extra_{}", self.random.random::<u32>());
        let choices = [
            format!("ALTER TABLE projects ADD {name} int DEFAULT 7"),
            format!("ALTER TABLE team_projects ADD {name} text"),
            format!("CREATE INDEX {name} ON tasks (priority)"),
        ];
        let sql = &choices[self.random.random_range(0..choices.len())];
        self.migrate(sql).await
    }

    async fn leave_a_replica_behind(&mut self) -> Result<()> {
        let mut replica = self.postgres.replica().await?;
        replica.stop().await;
        self.replica = Some(replica);
        Ok(())
    }

    /// The new primary lacks all that was committed, and delivered, during the fault.
    async fn fail_over(&mut self) -> Result<()> {
        let _paused = self.writers.pause().await;
        self.finish_history().await?;
        self.postgres.fail_over_to(self.replica.take().context("no replica")?).await?;
        self.capture = Some(Capture::begin(&self.postgres.url()).await?);
        Ok(())
    }
}

/// A server that has the collations of the workload.
pub fn postgres_options() -> Result<PostgresOptions> {
    Ok(PostgresOptions { environment: libraries::environment()?, ..PostgresOptions::default() })
}

/// A migration that changes values which queries filter by, and leaves the column's type as it was.
fn rewrite(table: &str) -> String {
    let change = if table == "tasks" {
        "priority TYPE int USING 10 - priority"
    } else {
        "org_id TYPE int USING 1 - org_id"
    };
    format!("ALTER TABLE {table} ALTER {change}")
}

fn link(trouble: Trouble) -> Link {
    match trouble {
        Trouble::Cut | Trouble::Reset => Link::CUT,
        Trouble::CutOutward => Link { block_to_server: true, ..Link::default() },
        Trouble::CutInward => Link { block_to_client: true, ..Link::default() },
        Trouble::Delay => Link { delay: Duration::from_millis(300), ..Link::default() },
        Trouble::Loss => Link { loss_percent: 20, ..Link::default() },
    }
}
