//! `sharedview serve`: starts the roles, and listens until it is told to stop.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::ToSocketAddrs;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use metrics_exporter_prometheus::PrometheusHandle;
use parking_lot::Mutex;
use sv_http::{Access, Health, Keys, Server, Tls, Tokens, Upstream, Users};
use sv_ports::Ingest;

use crate::arguments::{ServeArguments, check_secret_length};
use crate::cluster::{self, Membership, Role};
use crate::health::HealthCheck;
use crate::memory::Memory;
use crate::process::DirectoryLock;
use crate::roles::{Roles, http_config, serve_config};
use crate::shapes::keeper::Keeper;
use crate::shapes::{instructions, record};
use crate::sizes::Sizes;
use crate::{data_directory, dev, environment, process, saturation, standby, status, telemetry};

pub fn run(arguments: &ServeArguments) -> Result<()> {
    telemetry::start_logs(&arguments.log, arguments.log_format)?;
    environment::log_ignored();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // The default is few threads, because delivering a batch wakes every one of them. See `journal/cpu.md`.
    let (cluster, is_plain) = (&arguments.cluster, arguments.http.tls_certificate.is_none());
    let wanted = match cluster.roles[..] {
        [Role::Edge] if is_plain => 1,
        // When another edge is lost, its clients' handshakes all come at once.
        [Role::Edge] => 4,
        _ => cluster.role_count() + 1,
    };
    let threads = arguments.threads.map_or(cores.min(wanted), usize::from);
    let sizes = Sizes::of(&arguments.limits)?;
    let saves_memory = arguments.is_single_process() || !sizes.is_large();
    process::allow_huge_pages(
        !saves_memory && [Role::Serve, Role::Store, Role::Edge].into_iter().any(|it| cluster.has(it)),
    );
    if saves_memory {
        crate::memory::give_back_promptly();
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.block_on(serve(arguments, sizes));
    runtime.shutdown_timeout(Duration::from_secs(1));
    outcome
}

async fn serve(arguments: &ServeArguments, sizes: Sizes) -> Result<()> {
    let ServeArguments { listen, http, .. } = arguments;
    let (access, shapes) = access(arguments)?;
    data_directory::claim(&arguments.data_dir)?;
    let lock = DirectoryLock::open(&arguments.data_dir)?;
    let is_standby = !lock.try_acquire()?;
    ensure!(
        !is_standby || arguments.is_single_process(),
        "another sharedview is using {}: give each node its own --data-dir",
        arguments.data_dir.display()
    );
    let tls = http.tls_certificate.as_ref().zip(http.tls_key.as_ref());
    let tls = tls.map(|(certificate, key)| Tls::load(certificate, key)).transpose()?;
    let address = listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let address = address.context("--listen must be HOST:PORT, such as 0.0.0.0:3000")?;
    let metrics = telemetry::start_metrics()?;
    let memory = Memory::start(sizes);
    let config = http_config(arguments, &memory)?;

    let before_start = Mutex::new(Health::Waiting("starting".into()));
    let node = Arc::new(Node {
        running: OnceLock::new(),
        before_start,
        metrics,
        memory,
        shapes,
        users: access.users(),
    });
    tokio::spawn(saturation::report(node.clone()));
    if node.shapes.is_none() && !arguments.is_dev {
        instructions::ignore_hangups()?;
    }
    match &node.shapes {
        Some(shapes) => {
            shapes.clone().spawn(node.clone(), arguments, is_standby)?;
            shapes.check_at_start(arguments).await?;
        }
        None if is_standby => {}
        None => record::note_absence(&arguments.data_dir),
    }
    let mut start = pin!(node.start(arguments, is_standby.then_some(&lock)));
    let bind = || sv_http::listen(address, http.lease).with_context(|| format!("cannot listen on {listen}"));
    let listener = match is_standby.then(|| sv_http::listen(address, http.lease)) {
        Some(Ok(listener)) => listener,
        // The process that this one replaces has the port as well.
        Some(Err(error)) if error.kind() == ErrorKind::AddrInUse => {
            start.as_mut().await?;
            standby::inherit(async || bind()).await?
        }
        Some(Err(_)) => bind()?,
        None => {
            start.as_mut().await?;
            bind()?
        }
    };
    tracing::info!(address = %listener.local_addr()?, version = env!("CARGO_PKG_VERSION"), "listening");
    if arguments.is_dev {
        tokio::spawn(dev::announce(node.clone(), listener.local_addr()?, tls.is_some()));
    }
    let server = Server::new(listener, tls, config, access, node.clone());
    let failure = async {
        if node.running.get().is_none() {
            start.await?;
        }
        let running = node.running.get().expect("the roles have started");
        let watch_directory = async {
            match &running.membership {
                Some(membership) => membership.watch_id(&arguments.data_dir).await,
                None => data_directory::watch_log(&arguments.data_dir).await,
            }
        };
        tokio::select! {
            outcome = running.supervise() => outcome,
            outcome = watch_directory => outcome,
        }
    };
    let stop = process::stop_signal(http.drain_notice)?.inspect(|_| {
        node.running.get().and_then(|it| it.membership.as_ref()).into_iter().for_each(Membership::warn_edges)
    });
    tokio::select! {
        () = server.run(stop) => {}
        Err(error) = failure => return Err(error),
    }
    if let Some(Running { roles, membership, .. }) = node.running.get() {
        if let Some(membership) = membership {
            membership.leave().await;
        }
        roles.stop().await;
    }
    Ok(())
}

fn access(
    all @ ServeArguments { access: arguments, is_dev, .. }: &ServeArguments,
) -> Result<(Access, Option<Arc<Keeper>>)> {
    let mut access = match (&arguments.secret, arguments.insecure) {
        (None, false) => bail!("give --secret, or --insecure to let anyone who can connect sync any table"),
        (Some(_), true) => bail!("give --secret or --insecure, not both"),
        (None, true) if arguments.shapes.is_some() && !is_dev => {
            bail!("--shapes needs --secret, or tokens would guard nothing")
        }
        (None, true) => Access::new(None),
        (Some(secret), false) => {
            check_secret_length("--secret", secret)?;
            Access::new(Some(secret)).with_open_metrics(arguments.open_metrics)
        }
    };
    if let Some(tables) = arguments.tables.allowed_tables()? {
        access = access.only_tables(tables);
    }
    let Some(path) = &arguments.shapes else {
        ensure!(!arguments.named_shapes_only, "--named-shapes-only needs --shapes");
        return Ok((access, None));
    };
    let keys = match &arguments.jwks_url {
        Some(url) => Keys::jwks(url)?,
        None => Keys::secret(arguments.jwt_secret.as_deref().unwrap_or_default())?,
    };
    let tokens = Tokens {
        keys,
        issuer: arguments.jwt_issuer.clone(),
        audience: arguments.jwt_audience.clone(),
        trusts_iat: arguments.jwt_trust_iat,
    };
    let shapes = Arc::new(Keeper::open(path, all)?);
    let takes_clients = all.cluster.has(Role::Serve) || all.cluster.has(Role::Edge);
    Ok((access.with_named_shapes(shapes.in_force.clone(), tokens), takes_clients.then_some(shapes)))
}

struct Node {
    /// It is empty while the process stands by for its data directory.
    running: OnceLock<Running>,
    before_start: Mutex<Health>,
    metrics: PrometheusHandle,
    memory: Memory,
    shapes: Option<Arc<Keeper>>,
    users: Users,
}

impl Node {
    /// Starts the roles, after waiting for the lock if another process has it.
    async fn start(&self, arguments: &ServeArguments, taken: Option<&DirectoryLock>) -> Result<()> {
        let running = match taken {
            Some(lock) => {
                // A mistake in a flag must end this process before it says that it could take over.
                serve_config(arguments, &self.memory)?;
                standby::wait_for_directory(lock, &arguments.source.config()?, &self.before_start).await?;
                self.shapes.iter().for_each(|shapes| shapes.take_over());
                standby::inherit(async || Running::start(arguments, self).await).await?
            }
            None => Running::start(arguments, self).await?,
        };
        if let (Some(shapes), Some(upstream)) = (&self.shapes, running.roles.upstream()) {
            shapes.in_force.follow(upstream);
        }
        assert!(self.running.set(running).is_ok(), "the roles start once");
        Ok(())
    }
}

impl sv_http::Node for Node {
    fn serving(&self) -> Option<(Upstream, Arc<dyn Ingest>)> {
        self.running.get()?.roles.serving.clone()
    }

    fn health(&self) -> Health {
        let health = self.running.get().map_or_else(|| self.before_start.lock().clone(), Running::health);
        match (health, &self.shapes) {
            (Health::Active(warnings), Some(shapes)) => {
                shapes.health().map_or_else(Health::Waiting, |more| Health::Active([warnings, more].concat()))
            }
            (health @ Health::Standby(_), Some(shapes)) => shapes.obstacle().map_or(health, Health::Waiting),
            (health, _) => health,
        }
    }

    fn is_as_good_as_any(&self) -> bool {
        self.running.get().is_some_and(|running| running.health.is_as_good_as_any())
            && self.shapes.as_ref().is_none_or(|shapes| shapes.health().is_ok())
    }

    fn take_shares_to_drain(&self) -> usize {
        self.running.get().map_or(0, |running| running.health.take_shares_due())
    }

    fn hand_over(&self) -> bool {
        self.running.get().is_some_and(|running| running.health.hand_over())
    }

    fn status(&self) -> BoxFuture<'static, serde_json::Value> {
        let roles = self.running.get().map(|running| running.roles.clone()).unwrap_or_default();
        let status = status::of(roles, self.health());
        Box::pin(async { serde_json::json!(status.await) })
    }

    fn metrics(&self) -> String {
        let health = self.health();
        metrics::gauge!("sharedview_healthy").set(u8::from(matches!(health, Health::Active(_))));
        metrics::gauge!("sharedview_standby").set(u8::from(matches!(health, Health::Standby(_))));
        metrics::gauge!("sharedview_memory_bytes").set(process::resident_bytes().unwrap_or_default() as f64);
        self.metrics.render()
    }
}

struct Running {
    roles: Roles,
    health: Arc<HealthCheck>,
    /// A single process has none.
    membership: Option<Membership>,
}

impl Running {
    async fn start(arguments: &ServeArguments, Node { memory, users, .. }: &Node) -> Result<Running> {
        if arguments.is_single_process() {
            let (roles, health) = Roles::start(arguments, memory).await?;
            return Ok(Running { roles, health, membership: None });
        }
        let (roles, health, membership) = cluster::start(arguments, memory, users.clone()).await?;
        Ok(Running { roles, health, membership: Some(membership) })
    }

    /// Returns only if the process must exit.
    async fn supervise(&self) -> Result<Infallible> {
        match (&self.membership, &self.roles.ingester) {
            (None, _) => Ok(standby::watch_slot(&self.roles).await),
            // The log on NATS belongs to another database. The node exits, or its other roles would serve that
            // database's rows.
            (Some(_), Some(ingester)) => bail!(ingester.misplaced().await),
            (Some(_), None) => std::future::pending().await,
        }
    }

    fn health(&self) -> Health {
        let standby = standby::for_slot(&self.roles).filter(|_| self.membership.is_none());
        standby.unwrap_or_else(|| self.health.verdict().map_or_else(Health::Waiting, Health::Active))
    }
}
