//! Starts the ingest, store and serve roles, and connects them through the log and the interfaces in
//! `sv_ports`.

use std::sync::Arc;

use anyhow::{Context, Result};
use sv_http::{Upstream, Workers};
use sv_ingest::{Ingester, Status};
use sv_log::BatchLog;
use sv_ports::{Ingest, Log, LogWriter, Majority, NoPeers, Peers, ShardSet};
use sv_postgres::PostgresSource;
use sv_serve::Serve;
use sv_store::{DirectoryDisk, StoreNode};

use crate::arguments::ServeArguments;
use crate::health::HealthCheck;
use crate::memory::Memory;

/// The roles that this process runs.
#[derive(Clone, Default)]
pub struct Roles {
    pub ingester: Option<Arc<Ingester>>,
    pub store: Option<Arc<StoreNode>>,
    /// The serve or the edge role, and the interface through which it asks the leading ingester to delete shapes.
    pub serving: Option<(Upstream, Arc<dyn Ingest>)>,
}

impl Roles {
    /// Starts all three roles for a single process, with the log on its own disk.
    pub async fn start(arguments: &ServeArguments, memory: &Memory) -> Result<(Roles, Arc<HealthCheck>)> {
        let log = BatchLog::on_disk(arguments.data_dir.join("log"), log_config(arguments));
        let log = log.context("cannot open the log in --data-dir")?;
        let ingester = start_ingest(arguments, log.clone(), None)?;
        let shards = Some(ShardSet::ALL);
        let store =
            start_store((arguments, memory), shards, log.paced(), ingester.clone(), Arc::new(NoPeers))
                .await?;
        let serve =
            Serve::start(serve_config(arguments, memory)?, log.clone(), store.clone(), ingester.clone());
        let roles = Roles {
            serving: Some((
                Upstream::Workers(Workers::start(serve, &http_config(arguments, memory)?)),
                ingester.clone(),
            )),
            ingester: Some(ingester.clone()),
            store: Some(store.clone()),
        };
        Ok((roles.clone(), HealthCheck::start((roles, memory.clone()), log, None, ingester, store)))
    }

    pub fn upstream(&self) -> Option<&Upstream> {
        self.serving.as_ref().map(|(upstream, _)| upstream)
    }

    pub fn serve(&self) -> Option<&Serve> {
        self.upstream()?.serve()
    }

    /// Whether this process has an ingester, and another holds the replication slot.
    pub fn waits_for_slot(&self) -> bool {
        self.ingester.as_ref().is_some_and(|ingester| ingester.status() == Status::Standby)
    }

    pub async fn stop(&self) {
        if let Some(store) = &self.store {
            store.shutdown().await;
        }
    }
}

pub fn log_config(ServeArguments { limits, .. }: &ServeArguments) -> sv_log::Config {
    sv_log::Config { max_age: limits.replay_age, max_bytes: limits.replay_bytes as u64, ..Default::default() }
}

/// See [`sv_ports::Source::deployment`]. Whoever reads the log or the engine's tables can see it.
fn deployment(ServeArguments { cluster, access, .. }: &ServeArguments) -> u64 {
    let secret = cluster.peer_secret.as_deref().or(access.secret.as_deref()).unwrap_or_default();
    let hash =
        blake3::derive_key("sharedview: the deployment that claims a log", secret.trim_end().as_bytes());
    u64::from_le_bytes(*hash.first_chunk().expect("32 bytes"))
}

pub fn start_ingest(
    arguments: &ServeArguments,
    log: Arc<dyn LogWriter>,
    majority: Option<Arc<dyn Majority>>,
) -> Result<Arc<Ingester>> {
    let spill_directory = arguments.data_dir.join("spill");
    std::fs::create_dir_all(&spill_directory).context("cannot write to --data-dir")?;
    let source = sv_postgres::Config {
        batch_interval: arguments.limits.batch_interval,
        spool_directory: spill_directory.clone(),
        reader_retention: arguments.limits.retention,
        deployment: Some(deployment(arguments)),
        ..arguments.source.config()?
    };
    let config = sv_ingest::Config {
        policy: sv_ingest::Policy {
            tables: arguments.access.tables.allowed_tables()?,
            allows_shape_deletion: arguments.access.allow_shape_deletion,
        },
        retention: arguments.limits.retention,
        has_private_log: arguments.is_single_process(),
        majority,
        data_directory: (!arguments.is_single_process()).then(|| arguments.data_dir.clone()),
        statistics_interval: arguments.limits.statistics_interval,
        spill_directory,
        ..sv_ingest::Config::default()
    };
    Ok(Ingester::start(config, Arc::new(PostgresSource::new(source)?), log))
}

pub async fn start_store(
    (ServeArguments { data_dir, limits, .. }, Memory { account, sizes }): (&ServeArguments, &Memory),
    shards: Option<ShardSet>,
    log: Arc<dyn Log>,
    ingest: Arc<dyn Ingest>,
    peers: Arc<dyn Peers>,
) -> Result<Arc<StoreNode>> {
    let most = sv_store::Config::default();
    let config = sv_store::Config {
        shards,
        retention: limits.retention,
        max_history_bytes: limits.history_bytes as u64,
        max_resident_bytes: limits.resident_bytes as u64,
        max_resident_groups: sizes.share(1024, most.max_resident_groups),
        max_group_bytes: limits.group_bytes as u64,
        account: account.clone(),
        sorted_key_bytes: limits.sort_bytes.unwrap_or(sizes.share(8, most.sorted_key_bytes)),
        cached_row_bytes: limits.row_cache_bytes.unwrap_or(sizes.share(4, most.cached_row_bytes)),
        cache_bytes: sizes.share(16, most.cache_bytes as usize) as u64,
        directory_bytes: sizes.share(16, most.directory_bytes),
        cores: std::thread::available_parallelism().map_or(1, usize::from).clamp(4, 16),
        ..most
    };
    let disk = DirectoryDisk::new(data_dir.join("store")).with_cache(sizes.share(8, 64 << 20) as u64);
    let disk = Arc::new(disk.with_open_files(crate::process::room_for_store_files()?));
    let store = StoreNode::start(config, disk, log, ingest, peers).await;
    Ok(Arc::new(store.context("cannot open the store in --data-dir")?))
}

pub fn serve_config(
    ServeArguments { limits, http, access, text_order, workers, .. }: &ServeArguments,
    Memory { account, sizes }: &Memory,
) -> Result<sv_serve::Config> {
    let most = sv_serve::Config::default();
    let config = sv_serve::Config {
        account: account.clone(),
        cached_row_bytes: sizes.memory,
        // The engine's bounds on work in hand are seldom all reached at once, so only a small account lowers them.
        tuning: sv_serve::Tuning::within(sizes.account.saturating_mul(4)),
        page_bytes: limits.page_bytes,
        view_bytes: sizes.view_bytes(limits),
        buffer_bytes: limits.buffer_bytes.unwrap_or(sizes.share(8, most.buffer_bytes)),
        window_bytes: limits.window_bytes.unwrap_or(sizes.share(8, most.window_bytes)),
        max_window_rows: limits.max_window_rows,
        max_subscriptions: limits.max_subscriptions,
        scans: access.tables.scan_policy()?,
        text_order: text_order.policy(),
        linger: limits.linger,
        resume_grace: limits.resume_grace,
        resume_bytes: limits.resume_bytes,
        // This is longer than the HTTP lease, so that a stalled client is disconnected before its views are
        // trimmed.
        lease: http.lease * 3 / 2,
        retention: limits.retention,
        ..most
    };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let config = if limits.buffer_bytes.is_none() { config.with_long_tails() } else { config };
    Ok(match workers {
        Some(count) => sv_serve::Config { worker_queries: 0, ..config }.with_workers((*count).into()),
        None => config.with_workers(cores),
    })
}

pub fn http_config(
    ServeArguments { http, limits, access, data_dir, is_dev, cluster, .. }: &ServeArguments,
    Memory { account, sizes }: &Memory,
) -> Result<sv_http::Config> {
    let room = crate::process::room_for_connections(cluster.has(crate::cluster::Role::Store))?;
    Ok(sv_http::Config {
        account: account.clone(),
        heartbeat: http.heartbeat,
        channel_heartbeat: http.channel_heartbeat,
        channel_origins: access.channel_origin.clone(),
        ticket_lifetime: access.ticket_lifetime,
        lease: http.lease,
        request_timeout: http.request_timeout,
        max_connections: limits.max_connections.map_or(room, |wanted| wanted.min(room)),
        anonymous_bytes: limits.anonymous_bytes.unwrap_or(sizes.share(4, 256 << 20)),
        page_timeout: http.page_timeout,
        offset_ages_file: data_dir.join("offset-ages.json"),
        first_sync_bytes: limits.first_sync_bytes.unwrap_or(sizes.share(4, 256 << 20)),
        page_bytes: limits.page_bytes,
        // A client that was given a cached page from before the retained history would only have to refetch.
        cache_max_age: http.cache_max_age.min(limits.retention / 2),
        compress: !http.no_compression,
        allow_delete: access.allow_shape_deletion,
        named_shapes_only: access.named_shapes_only,
        local_sites_only: *is_dev,
    })
}
