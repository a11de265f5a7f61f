//! `sharedview serve`: starts the roles, and listens until it is told to stop.

use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use metrics_exporter_prometheus::PrometheusHandle;
use sv_http::{Access, Keys, Server, Tls, Tokens};
use sv_ports::Ingest;
use sv_serve::Serve;

use crate::arguments::{AccessArguments, ServeArguments, check_secret_length};
use crate::cluster::{self, Membership};
use crate::health::HealthCheck;
use crate::roles::Roles;
use crate::{process, telemetry};

pub fn run(arguments: &ServeArguments) -> Result<()> {
    telemetry::start_logs(&arguments.log, arguments.log_format)?;
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    // The default is few threads, because delivering a batch wakes every one of them. See `journal/cpu.md`.
    let threads = arguments.threads.map_or(cores.min(arguments.cluster.role_count() + 1), usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let _lock = process::lock(&arguments.data_dir)?;
    let outcome = runtime.block_on(serve(arguments));
    runtime.shutdown_timeout(Duration::from_secs(1));
    outcome
}

async fn serve(arguments: &ServeArguments) -> Result<()> {
    let ServeArguments { listen, http, .. } = arguments;
    let access = access(&arguments.access)?;
    ensure!(
        access.max_offset_age().is_none_or(|age| age >= 3 * http.heartbeat),
        "max_offset_age must be at least three times --heartbeat, or idle clients would keep refetching"
    );
    let tls = http.tls_certificate.as_ref().zip(http.tls_key.as_ref());
    let tls = tls.map(|(certificate, key)| Tls::load(certificate, key)).transpose()?;
    let address = listen.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
    let address = address.context("--listen must be HOST:PORT, such as 0.0.0.0:3000")?;
    let config = http_config(arguments)?;
    let metrics = telemetry::start_metrics()?;

    let (roles, health, membership) = match arguments.cluster.nats.nats {
        None => Roles::start(arguments).await.map(|(roles, health)| (roles, health, None))?,
        Some(_) => cluster::start(arguments).await.map(|(roles, health, it)| (roles, health, Some(it)))?,
    };
    let node = Arc::new(Node { roles, health, membership, metrics });
    let server = Server::bind(address, tls, config, access, node.clone());
    let server = server.with_context(|| format!("cannot listen on {listen}"))?;
    tracing::info!(address = %server.address()?, version = env!("CARGO_PKG_VERSION"), "listening");
    tokio::select! {
        () = server.run(process::stop_signal(http.drain_notice)?) => {}
        // The log on NATS belongs to another database. The node exits, or its other roles would serve that
        // database's rows.
        Some(fix) = async { Some(node.roles.ingester.as_ref()?.misplaced().await) } => bail!(fix),
    }
    if let Some(membership) = &node.membership {
        membership.leave().await;
    }
    node.roles.stop().await;
    Ok(())
}

fn http_config(
    ServeArguments { http, limits, access, data_dir, .. }: &ServeArguments,
) -> Result<sv_http::Config> {
    let room = process::room_for_connections()?;
    Ok(sv_http::Config {
        heartbeat: http.heartbeat,
        lease: http.lease,
        request_timeout: http.request_timeout,
        max_connections: limits.max_connections.map_or(room, |wanted| wanted.min(room)),
        anonymous_bytes: limits.anonymous_bytes,
        page_timeout: http.page_timeout,
        offset_ages_file: data_dir.join("offset-ages.json"),
        first_sync_bytes: limits.first_sync_bytes,
        page_bytes: limits.page_bytes,
        // A client that was given a cached page from before the retained history would only have to refetch.
        cache_max_age: http.cache_max_age.min(limits.retention / 2),
        compress: !http.no_compression,
        allow_delete: access.allow_shape_deletion,
        named_shapes_only: access.named_shapes_only,
    })
}

fn access(arguments: &AccessArguments) -> Result<Access> {
    let mut access = match (&arguments.secret, arguments.insecure) {
        (None, false) => bail!("give --secret, or --insecure to let anyone who can connect sync any table"),
        (Some(_), true) => bail!("give --secret or --insecure, not both"),
        (None, true) if arguments.shapes.is_some() => {
            bail!("--shapes needs --secret, or tokens would guard nothing")
        }
        (None, true) => Access::new(None),
        (Some(secret), false) => {
            check_secret_length("--secret", secret)?;
            Access::new(Some(secret))
        }
    };
    if let Some(tables) = arguments.allowed_tables()? {
        access = access.only_tables(tables);
    }
    let Some(path) = &arguments.shapes else {
        ensure!(!arguments.named_shapes_only, "--named-shapes-only needs --shapes");
        return Ok(access);
    };
    let keys = match &arguments.jwks_url {
        Some(url) => Keys::jwks(url)?,
        None => Keys::secret(arguments.jwt_secret.as_deref().unwrap_or_default())?,
    };
    let tokens =
        Tokens { keys, issuer: arguments.jwt_issuer.clone(), audience: arguments.jwt_audience.clone() };
    let unreadable = || format!("cannot read the shapes in {}", path.display());
    let file = std::fs::read_to_string(path).with_context(unreadable)?;
    access.with_named_shapes(&file, tokens).with_context(unreadable)
}

struct Node {
    roles: Roles,
    health: Arc<HealthCheck>,
    membership: Option<Membership>,
    metrics: PrometheusHandle,
}

impl sv_http::Node for Node {
    fn serving(&self) -> Option<(Serve, Arc<dyn Ingest>)> {
        self.roles.serve.clone()
    }

    fn health(&self) -> Result<Vec<String>, String> {
        self.health.verdict()
    }

    fn metrics(&self) -> String {
        metrics::gauge!("sharedview_healthy").set(u8::from(self.health().is_ok()));
        metrics::gauge!("sharedview_memory_bytes").set(process::resident_bytes().unwrap_or_default() as f64);
        self.metrics.render()
    }
}
