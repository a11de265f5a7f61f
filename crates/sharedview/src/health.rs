//! Whether this node is doing its work, and if not, why.
//!
//! A node notices by itself that the log has gone silent. It cannot see the cause, nor a failure that leaves the
//! log's heartbeats flowing, such as a replication stream that dies at the same transaction every time. So it
//! also asks the leading ingester and the store, wherever they run.
//!
//! An *obstacle* stops only some of a node's work: it cannot call the leader, or any copy of some shards. Every node may
//! have the same one. So it fails the check only once it holds up a client, or if another node is free of it.

mod delay;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use sv_cluster::net::{Dialer, NatsOffers};
use sv_cluster::{Cluster, Links, Punctuality, Relief, Roster};
use sv_http::{Edge, Supply, Upstream};
use sv_ingest::{Ingester, Status};
use sv_jetstream::Nats;
use sv_log::BatchLog;
use sv_ports::{Health, Ingest, Log, Outage, Store, StoreCopy};
use sv_serve::Serve;
use tokio::time::{Instant, sleep, timeout};

use self::delay::Delay;
use crate::memory::Memory;
use crate::roles::Roles;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// An outage elsewhere fails the health check once it has lasted this long. A failover is over sooner, and must
/// not take every node out of the load balancer.
const TOLERANCE: Duration = Duration::from_secs(5);
/// A stall has lasted for 5 s already, so its obstacle need only be more than a lost call.
const OBSTACLE_TOLERANCE: Duration = Duration::from_secs(3);
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(50);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const OUTDONE: &str = "this node is behind the others, and is giving up its clients";
const UNSUPPLIED: &str = "every serve node fails its health check";
const UNREACHED: &str = "no other node can call this one: check its --peer-advertise, and any firewall";
const STRANGERS: &str = "some nodes have another peer secret: give all the same --peer-secret. Without that flag, \
    a change of --secret or --database-url changes the peer secret, and needs all nodes restarted together";

pub struct HealthCheck {
    roles: Roles,
    memory: Memory,
    log: Arc<BatchLog>,
    cluster: Option<ClusterView>,
    ingest: Mutex<Report>,
    store: Mutex<Report>,
    own_store: Mutex<Report>,
    shards: Mutex<Report>,
    delay: Mutex<Delay>,
    /// For lateness that is the node's own, which any node that is on time can relieve.
    relief: Relief,
    /// For clients that wait, perhaps for what no node can get. Only a node that has many on time shows otherwise.
    relief_from_waits: Relief,
    /// Whether the store role has had all that was committed before this process started.
    has_store_caught_up: AtomicBool,
}

/// What a node of a cluster knows of the others, and of its way to them.
pub struct ClusterView {
    pub roster: Arc<Roster>,
    pub nats: Nats,
    pub peers: Arc<Cluster>,
    pub dialer: Arc<Dialer>,
    pub links: Arc<Links>,
}

/// Another role's latest answer.
#[derive(Clone, Default)]
struct Report {
    health: Health,
    /// The start of the present unbroken run of outages.
    failing_since: Option<Instant>,
}

impl Report {
    fn note(&mut self, health: Health, asked: Instant) {
        let began = asked.min(Instant::now().checked_sub(health.lasted).unwrap_or(asked));
        self.failing_since = health.outage.as_ref().map(|_| self.failing_since.unwrap_or(began).min(began));
        self.health = health;
    }

    fn has_lasted(&self) -> bool {
        self.failing_since.is_some_and(|since| since.elapsed() >= TOLERANCE)
    }
}

impl HealthCheck {
    /// `ingest` and `store` are the ways by which this node reaches those roles, here or on other nodes.
    pub fn start(
        (roles, memory): (Roles, Memory),
        log: Arc<BatchLog>,
        cluster: Option<ClusterView>,
        ingest: Arc<dyn Ingest>,
        store: Arc<dyn Store>,
    ) -> Arc<HealthCheck> {
        let (ingest_report, store_report, own_store) = Default::default();
        let check = Arc::new(HealthCheck {
            roles,
            memory,
            log,
            cluster,
            ingest: ingest_report,
            store: store_report,
            own_store,
            shards: Mutex::default(),
            delay: Mutex::default(),
            relief: Relief::default(),
            relief_from_waits: Relief::default(),
            has_store_caught_up: AtomicBool::new(false),
        });
        let this = check.clone();
        tokio::spawn(async move {
            // A node that only ingests answers for itself, and a standby is not to blame for the leader.
            let ask_ingest = async || match &this.roles.ingester {
                Some(own) if this.is_ingest_only() && own.status() == Status::Standby => Health::default(),
                Some(own) if this.is_ingest_only() => own.health().await,
                _ => ingest.health().await,
            };
            let ask_own_store = async || match &this.roles.store {
                Some(own) => own.health().await,
                None => Health::default(),
            };
            // A serve node needs some store node to work, which need not be its own.
            let ask_store = async || match this.roles.serving {
                Some(_) => store.health().await,
                None => ask_own_store().await,
            };
            let ask_shards = async || match (&this.cluster, this.roles.upstream()) {
                (Some(cluster), Some(upstream)) => {
                    cluster.peers.health_of_shards(upstream.serve().and_then(Serve::stall).is_some()).await
                }
                _ => Health::default(),
            };
            tokio::join!(
                poll(&this.shards, ask_shards),
                poll(&this.ingest, ask_ingest),
                poll(&this.store, ask_store),
                poll(&this.own_store, ask_own_store),
                this.watch_store_catch_up(&*ingest),
                this.watch_delay(),
                this.trade_clients(),
                this.tell_edges(),
                this.log_changes(),
            )
        });
        check
    }

    /// `Ok` with any warnings, or `Err` with the reason. Both are for the operator.
    pub fn verdict(&self) -> Result<Vec<String>, String> {
        let (ingest, store) = (self.ingest.lock().clone(), self.store.lock().clone());
        let shards = self.shards.lock().clone();
        let own_status = self.roles.ingester.as_ref().map(|ingester| ingester.status());

        // If only the way to the ingester is broken, that is an obstacle.
        let is_ingest_down = ingest.has_lasted() && !matches!(ingest.health.outage, Some(Outage::Peer(_)));
        let own_failure = match own_status {
            Some(Status::Failing(outage)) => Some(outage),
            _ => None,
        };
        let symptom = self.symptom();
        if symptom.is_none() && !is_ingest_down && !store.has_lasted() {
            let lasting = [&ingest, &*self.own_store.lock(), &shards]
                .map(|it| it.health.outage.clone().filter(|_| it.has_lasted()));
            let minor = lasting.into_iter().chain([own_failure, self.log.outage()]).flatten();
            let warnings = minor.chain(ingest.health.warnings).map(|outage| outage.to_string());
            let stall = self.roles.serve().and_then(Serve::stall);
            let lateness = [self.delay.lock().warning(), stall.map(|stall| stall.to_string())];
            let warnings = warnings.chain(lateness.into_iter().flatten()).chain(self.broken_links());
            return Ok(distinct(warnings.chain(self.roles.upstream().and_then(|_| self.memory.warning()))));
        }
        // From the source downstream, since the first is the likeliest cause of the rest.
        let causes =
            [own_failure, ingest.health.outage, self.log.outage(), store.health.outage, shards.health.outage];
        let causes = causes.into_iter().flatten().map(|outage| outage.to_string());
        let strangers =
            self.cluster.iter().filter(|it| it.roster.hears_strangers()).map(|_| STRANGERS.into());
        Err(distinct(self.nats_failure().into_iter().chain(causes).chain(symptom).chain(strangers))
            .join("; "))
    }

    /// Whether the node should stay in the load balancer although it fails its check. A fault that all nodes share must not take
    /// them all out, since channels can still resume.
    pub fn is_as_good_as_any(&self) -> bool {
        self.roles.upstream().is_some_and(|upstream| upstream.takes_channels().is_ok())
            && self.nats_failure().is_none()
            && !self.relief.is_another_healthy()
    }

    /// How many more shares of its clients the node should now give up.
    pub fn take_shares_due(&self) -> usize {
        self.relief.take_shares_due() + self.relief_from_waits.take_shares_due()
    }

    /// [`Relief::hand_over`].
    pub fn hand_over(&self) -> bool {
        self.cluster.is_some()
            && self.relief.hand_over(self.roles.upstream().map_or(0, Upstream::conversations))
    }

    /// For how long this node has had an obstacle.
    fn obstructed_for(&self) -> Duration {
        let ingest = self.ingest.lock().clone();
        let leader = ingest.failing_since.filter(|_| matches!(ingest.health.outage, Some(Outage::Peer(_))));
        let since = leader.into_iter().chain(self.shards.lock().failing_since).min();
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn unreached(&self) -> Option<String> {
        self.cluster.as_ref()?.links.is_unreached().then(|| UNREACHED.into())
    }

    fn broken_links(&self) -> impl Iterator<Item = String> {
        let addresses = self.cluster.iter().flat_map(|cluster| cluster.dialer.broken_links());
        addresses
            .map(|it| format!("this node reaches {it} only through another node"))
            .chain(self.unreached())
    }

    /// What this node sees for itself. A node that can serve is healthy whatever its other roles are doing, since
    /// load balancers are the ones who ask.
    fn symptom(&self) -> Option<String> {
        if let Some(upstream) = self.roles.upstream() {
            let lacks_shards =
                self.cluster.as_ref().is_some_and(|cluster| !cluster.roster.has_seen_every_shard());
            // An overloaded node may also think that it is cut off, because it has no time to listen.
            let overload = upstream.serve().and_then(Serve::overload).map(|overload| overload.to_string());
            let refusal = overload.or_else(|| upstream.health().err().map(|refusal| refusal.to_string()));
            let outdone =
                (self.relief.is_outdone() || self.relief_from_waits.is_outdone()).then(|| OUTDONE.into());
            let stall = upstream
                .serve()
                .and_then(Serve::stall)
                .filter(|_| self.obstructed_for() >= OBSTACLE_TOLERANCE)
                .map(|stall| stall.to_string());
            let unsupplied =
                (upstream.edge().map(Edge::supply) == Some(Supply::Failed)).then(|| UNSUPPLIED.into());
            let undelivered = stall.or(unsupplied).or(self.delay.lock().of_edge());
            return refusal
                .or(undelivered)
                .or(outdone)
                .or(lacks_shards.then(|| "waiting for store nodes".into()));
        }
        match self.settled_ingester().map(Ingester::status) {
            Some(Status::Failing(outage)) => Some(outage.to_string()),
            Some(Status::Starting) => Some("ingest is starting".into()),
            _ if self.roles.store.as_ref().is_some_and(|store| store.status().frontier.is_none()) => {
                Some("the store is not open".into())
            }
            _ => self
                .nats_failure()
                .or(self.unreached())
                .or(self.is_catching_up().then(|| "catching up with the database".into()))
                .or(self.delay.lock().of_leader().filter(|_| self.is_ingest_only())),
        }
    }

    /// This node's ingester, except during a handover, when it is no symptom that it has yet to lead or to catch up.
    fn settled_ingester(&self) -> Option<&Ingester> {
        self.roles.ingester.as_deref().filter(|ingester| !ingester.is_handing_over())
    }

    /// Neither role gives a stale answer meanwhile, but a deployment must not go on to stop the next node.
    fn is_catching_up(&self) -> bool {
        self.settled_ingester().is_some_and(Ingester::is_catching_up)
            || self.roles.store.is_some() && !self.has_store_caught_up.load(Ordering::Relaxed)
    }

    async fn watch_store_catch_up(&self, ingest: &dyn Ingest) {
        let (Some(store), None) = (&self.roles.store, &self.roles.serving) else { return };
        let mut target = None;
        loop {
            // The head is asked for again, since a restore may take the source back before the store gets there.
            target = target.into_iter().chain(ingest.confirmed_head().await.ok()).min();
            if let Some(((epoch, frontier), target)) = store.status().frontier.zip(target)
                && frontier >= target
                && self.log.current_epoch().await.is_ok_and(|current| current == Some(epoch))
            {
                return self.has_store_caught_up.store(true, Ordering::Relaxed);
            }
            sleep(CATCH_UP_INTERVAL).await;
        }
    }

    async fn watch_delay(&self) {
        loop {
            let served = self.roles.upstream().map(Upstream::frontier);
            let stored = || Some(self.roles.store.as_ref()?.status().frontier?.1);
            let Health { progress, outage, .. } = self.ingest.lock().health.clone();
            self.delay.lock().note(progress, served.or_else(stored));
            if let Some((serve, frontier)) = self.roles.serve().zip(served) {
                let is_held_up = progress.is_none() && matches!(outage, Some(Outage::Delayed(_)));
                serve.await_source(self.delay.lock().awaited(frontier, is_held_up));
            }
            let supply = self.roles.upstream().and_then(Upstream::edge).map(Edge::supply);
            self.delay.lock().note_supply(supply);
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn trade_clients(&self) {
        let (Some(upstream), Some(ClusterView { nats, .. })) = (self.roles.upstream(), &self.cluster) else {
            return;
        };
        let role = if upstream.edge().is_some() { "edge" } else { "serve" };
        let [offers, offers_for_waits, offers_to_newcomers, healthy] =
            [role, "waits", &format!("new-{role}"), &format!("healthy-{role}")]
                .map(|group| NatsOffers::new(nats.client(), nats.prefix(), group));
        let last_arrival = Mutex::new(None);
        let own = || {
            if upstream.take_arrival() {
                *last_arrival.lock() = Some(Instant::now());
            }
            let (engine, behind_leader) =
                (upstream.serve().map(Serve::lag).unwrap_or_default(), self.delay.lock().behind_leader);
            let lag = engine.of_node().max(behind_leader).max(self.obstructed_for());
            // Edges go by the node's load. To fail its check for a queue would move even the clients that are on time.
            let queued = upstream.serve().filter(|_| upstream.conversations() > 0).map(Serve::queue_time);
            let lag = lag.max(queued.unwrap_or_default());
            Punctuality {
                lag,
                is_healthy: self.verdict().is_ok(),
                has_room: upstream.takes_moves(),
                edge_clients: upstream.edge().map_or(0, Edge::conversations),
                last_arrival: *last_arrival.lock(),
            }
        };
        let of_clients = || {
            // Those who wait for a locked table would wait as long on any node.
            let is_locked =
                self.ingest.lock().health.warnings.iter().any(|it| matches!(it, Outage::TableLocked(_)));
            own().of_clients(upstream.serve().and_then(|serve| serve.lag().of_most()).filter(|_| !is_locked))
        };
        tokio::join!(
            self.relief.run(&offers, own),
            self.relief_from_waits.run(&offers_for_waits, of_clients),
            self.relief.compare_health(&healthy, || self.verdict().is_ok() && !self.relief.is_leaving()),
            self.relief.even_out(&offers_to_newcomers, own, || upstream.conversations()),
        );
    }

    async fn tell_edges(&self) {
        let (Some(Upstream::Workers(workers)), Some(_)) = (self.roles.upstream(), &self.cluster) else {
            return;
        };
        loop {
            workers.note_verdict(self.verdict().is_ok());
            sleep(POLL_INTERVAL / 2).await;
        }
    }

    fn is_ingest_only(&self) -> bool {
        self.roles.serving.is_none() && self.roles.store.is_none()
    }

    fn nats_failure(&self) -> Option<String> {
        let cluster = self.cluster.as_ref().filter(|cluster| cluster.roster.is_cut_off())?;
        Some(match cluster.nats.connection_error() {
            Some(error) => format!("this node is cut off from NATS ({error})"),
            None => "this node is cut off from NATS, or no store or ingest node is up".into(),
        })
    }

    /// Logs the reason while the node is unhealthy, so that nobody has to ask for it.
    async fn log_changes(&self) {
        let mut logged = None::<Instant>;
        sleep(TOLERANCE).await;
        loop {
            match self.verdict() {
                // A single process that stands by is doing what it should, and says so itself.
                _ if self.cluster.is_none() && self.roles.waits_for_slot() => {}
                Err(reason) if logged.is_none_or(|at| at.elapsed() > LOG_INTERVAL) => {
                    tracing::warn!(%reason, "this node is not healthy");
                    logged = Some(Instant::now());
                }
                Ok(_) if logged.take().is_some() => tracing::info!("this node is healthy again"),
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

async fn poll<F: Future<Output = Health>>(report: &Mutex<Report>, ask: impl Fn() -> F) {
    loop {
        let asked = Instant::now();
        let silent = |_| Outage::Peer("another node does not answer".into()).into();
        let health = timeout(ANSWER_TIMEOUT, ask()).await.unwrap_or_else(silent);
        report.lock().note(health, asked);
        sleep(POLL_INTERVAL).await;
    }
}

/// In their order.
fn distinct(texts: impl Iterator<Item = String>) -> Vec<String> {
    texts.fold(Vec::new(), |mut kept, text| {
        if !kept.contains(&text) {
            kept.push(text);
        }
        kept
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_counts_from_when_the_role_says_that_it_began() {
        let (mut report, outage) = (Report::default(), Health::from(Outage::NoLeader));
        report.note(Health { lasted: TOLERANCE, ..outage.clone() }, Instant::now());
        report.note(outage, Instant::now());
        assert!(report.has_lasted());
        report.note(Health::default(), Instant::now());
        assert!(!report.has_lasted());
    }
}
