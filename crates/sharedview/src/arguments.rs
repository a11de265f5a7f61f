//! The command line. `reference.rs` generates `docs/configuration.md` from the descriptions here.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::BoolishValueParser;
use clap::{Args, Parser, Subcommand, ValueEnum};
use sv_model::TableName;
use sv_query::{Query, Shape};
use sv_serve::{ScanPolicy, TextOrderPolicy};

use crate::cluster::{ClusterArguments, NatsArguments};
use crate::shapes::arguments::{ExplainArguments, ShapesCommand, WhyArguments};
use crate::shapes::types::TypesArguments;
use crate::status::StatusArguments;
use crate::top::TopArguments;

/// Keeps the results of Postgres queries up to date in browsers and apps.
#[derive(Parser)]
#[command(version)]
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run the engine, as a single process or as one node of a cluster.
    Serve(Box<ServeArguments>),
    /// Run the engine for development, on the local database in DATABASE_URL, with no secret and only for this machine.
    Dev(Box<ServeArguments>),
    /// Show the roles, position, lag and load of one process, or with --nats of each node of a cluster.
    Status(StatusArguments),
    /// List the costliest queries and users of one process or of a cluster, or say what one user is waiting for.
    Top(TopArguments),
    /// Check a database, and with --nats the saved log, and print the SQL that fixes it.
    Doctor(DoctorArguments),
    /// Show how the engine finds a query's rows, and which indexes Postgres lacks for it.
    Explain(ExplainArguments),
    /// Say why a user does or does not get a row.
    Why(WhyArguments),
    /// Check a file of named shapes, or write one from row-level security policies.
    #[command(subcommand)]
    Shapes(ShapesCommand),
    /// Print TypeScript's types for the rows of the named shapes.
    Types(TypesArguments),
    /// Remove the engine's slot, publications, triggers and schema from a database.
    Uninstall(SourceArguments),
}

#[derive(Args)]
pub struct DoctorArguments {
    #[command(flatten)]
    pub source: SourceArguments,
    #[command(flatten)]
    pub nats: NatsArguments,
    /// Only print the SQL with which a superuser installs the engine's schema and event triggers.
    #[arg(long)]
    pub install_sql: bool,
    /// Write the SQL of the engine's own schema to this file, and print a line by which psql includes it.
    #[arg(long, value_name = "FILE", conflicts_with = "install_sql")]
    pub installer: Option<PathBuf>,
}

/// The flags of `serve`. They do not implement `Debug`, so that no secret can be logged by accident.
#[derive(Args)]
pub struct ServeArguments {
    /// Where to answer clients, health checks and /metrics.
    #[arg(long, env = "SHAREDVIEW_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:3000")]
    pub listen: String,
    /// Where to keep rows and past changes. It must be empty at first. If it is lost, clients refetch.
    #[arg(long, env = "SHAREDVIEW_DATA_DIR", value_name = "DIR", default_value = "sharedview-data")]
    pub data_dir: PathBuf,
    /// Threads for sockets, the log and the store [default: 1 for an edge without TLS, 4 for one with it, and otherwise one more than the roles, if there are as many cores].
    #[arg(long, env = "SHAREDVIEW_THREADS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    pub threads: Option<u16>,
    /// How many workers a serve node divides its users among. Each has a thread, and follows the whole log [default:
    /// as many as its queries need, up to the cores].
    #[arg(long, env = "SHAREDVIEW_WORKERS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=64))]
    pub workers: Option<u8>,
    /// What to log: a level, or directives such as `info,sv_store=debug`.
    #[arg(long, env = "SHAREDVIEW_LOG", value_name = "FILTER", default_value = "info")]
    pub log: String,
    /// The format of log messages: `text` or `json`.
    #[arg(long, env = "SHAREDVIEW_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    #[command(flatten)]
    pub text_order: TextOrderArgument,
    #[command(flatten)]
    pub source: SourceArguments,
    #[command(flatten)]
    pub access: AccessArguments,
    #[command(flatten)]
    pub http: HttpArguments,
    #[command(flatten)]
    pub limits: LimitArguments,
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// Whether the command is `dev`.
    #[arg(skip)]
    pub is_dev: bool,
}

impl ServeArguments {
    pub fn is_single_process(&self) -> bool {
        self.cluster.nats.nats.is_none()
    }
}

#[derive(Args)]
pub struct TextOrderArgument {
    /// How to order text in a libc or ICU collation: `source` is exactly as Postgres does, and `unicode` is the
    /// engine's own order.
    #[arg(long, env = "SHAREDVIEW_TEXT_ORDER", value_name = "ORDER", default_value = "source")]
    #[arg(value_parser = ["source", "unicode"])]
    text_order: String,
}

impl TextOrderArgument {
    pub fn policy(&self) -> TextOrderPolicy {
        if self.text_order == "unicode" { TextOrderPolicy::Unicode } else { TextOrderPolicy::Source }
    }
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Args)]
#[command(next_help_heading = "Source")]
pub struct SourceArguments {
    /// The Postgres to follow. Only nodes that ingest need it.
    #[arg(long, env = "SHAREDVIEW_DATABASE_URL", value_name = "URL", hide_env_values = true)]
    pub database_url: Option<String>,
    /// Names the engine's schema, publication, slot and stream, so that several can follow one database.
    #[arg(long, env = "SHAREDVIEW_NAME", default_value = "sharedview")]
    pub name: String,
    /// How many connections to Postgres read rows, for the whole cluster. It must be at least 3.
    #[arg(long, env = "SHAREDVIEW_READ_CONNECTIONS", value_name = "N", default_value = "8")]
    #[arg(value_parser = clap::value_parser!(u16).range(3..))]
    pub read_connections: u16,
    /// Create the replication slot even if max_slot_wal_keep_size is unset. It can then fill the database's disk.
    #[arg(long, env = "SHAREDVIEW_UNBOUNDED_SLOT", value_parser = BoolishValueParser::new())]
    pub unbounded_slot: bool,
    /// Poll for migrations before each batch. It adds latency, but spares the walsender, and temporary tables delay nothing.
    #[arg(long, env = "SHAREDVIEW_POLL_CATALOG", value_parser = BoolishValueParser::new())]
    pub poll_catalog: bool,
    /// Set by `dev`.
    #[arg(skip)]
    pub temporary_slot: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Access")]
pub struct AccessArguments {
    /// What requests to /v1/shape must send as `secret`. At least 16 bytes.
    #[arg(long, env = "SHAREDVIEW_SECRET", hide_env_values = true)]
    pub secret: Option<String>,
    /// Let anyone who can connect sync any table.
    #[arg(long, env = "SHAREDVIEW_INSECURE", value_parser = BoolishValueParser::new())]
    pub insecure: bool,
    #[command(flatten)]
    pub tables: TableArguments,
    /// Answer DELETE /v1/shape, which makes a shape's clients refetch. Ingest nodes need it too.
    #[arg(long, env = "SHAREDVIEW_ALLOW_SHAPE_DELETION", value_parser = BoolishValueParser::new())]
    pub allow_shape_deletion: bool,
    /// A TOML file of named shapes, which are open to the holders of tokens.
    #[arg(long, env = "SHAREDVIEW_SHAPES", value_name = "FILE", requires = "keys")]
    pub shapes: Option<PathBuf>,
    /// Switch /v1/shape off, so that not even the secret opens a shape that is not in --shapes.
    #[arg(long, env = "SHAREDVIEW_NAMED_SHAPES_ONLY", value_parser = BoolishValueParser::new())]
    pub named_shapes_only: bool,
    /// Let anyone read /metrics, and the reasons in /v1/health, without the secret.
    #[arg(long, env = "SHAREDVIEW_OPEN_METRICS", value_parser = BoolishValueParser::new())]
    pub open_metrics: bool,
    /// Let a proxy that has the secret ask for tickets, which put its shapes on channels for this long.
    #[arg(long, env = "SHAREDVIEW_TICKET_LIFETIME", value_name = "TIME", value_parser = period)]
    pub ticket_lifetime: Option<Duration>,
    /// Let only pages of these origins open channels, as in `https://app.example.com`.
    #[arg(long, env = "SHAREDVIEW_CHANNEL_ORIGIN", value_name = "ORIGINS", value_delimiter = ',')]
    pub channel_origin: Vec<String>,
    /// The key that signs tokens, for HS256, HS384 or HS512.
    #[arg(long, env = "SHAREDVIEW_JWT_SECRET", value_name = "SECRET", hide_env_values = true)]
    #[arg(group = "keys", requires = "shapes")]
    pub jwt_secret: Option<String>,
    /// Where the issuer of tokens publishes its public keys.
    #[arg(long, env = "SHAREDVIEW_JWKS_URL", value_name = "URL", group = "keys", requires = "shapes")]
    pub jwks_url: Option<String>,
    /// The `iss` that tokens must have.
    #[arg(long, env = "SHAREDVIEW_JWT_ISSUER", value_name = "ISSUER")]
    pub jwt_issuer: Option<String>,
    /// The `aud` that tokens must have, or several with commas. Without it, tokens that have one are refused.
    #[arg(long, env = "SHAREDVIEW_JWT_AUDIENCE", value_name = "AUDIENCE")]
    pub jwt_audience: Option<String>,
    /// Count a token from its `iat`, and not from when a node first sees it. It saves some refetches, but leaks if the issuer
    /// backdates that claim.
    #[arg(long, env = "SHAREDVIEW_JWT_TRUST_IAT", value_parser = BoolishValueParser::new())]
    pub jwt_trust_iat: bool,
}

#[derive(Args)]
pub struct TableArguments {
    /// Refuse every table but these, in subqueries too. Give it to ingest nodes as well as serve nodes.
    #[arg(long, env = "SHAREDVIEW_ALLOW_TABLE", value_name = "TABLE,...", value_delimiter = ',')]
    pub allow_table: Vec<String>,
    /// Refuse a shape that would read a whole table, or whose subquery would. One with no filter does.
    #[arg(long, env = "SHAREDVIEW_REFUSE_SCANS", value_parser = BoolishValueParser::new())]
    pub refuse_scans: bool,
    /// The tables that may be scanned in spite of --refuse-scans.
    #[arg(long, env = "SHAREDVIEW_ALLOW_SCAN", value_name = "TABLE,...", value_delimiter = ',')]
    #[arg(requires = "refuse_scans")]
    pub allow_scan: Vec<String>,
}

impl TableArguments {
    /// The tables in `--allow-table`, or `None` if all are allowed.
    pub fn allowed_tables(&self) -> anyhow::Result<Option<BTreeSet<TableName>>> {
        Ok(Some(table_names("--allow-table", &self.allow_table)?).filter(|tables| !tables.is_empty()))
    }

    pub fn scan_policy(&self) -> anyhow::Result<ScanPolicy> {
        let allowed = table_names("--allow-scan", &self.allow_scan)?;
        Ok(if self.refuse_scans { ScanPolicy::Only(allowed) } else { ScanPolicy::AllowAll })
    }
}

/// Reads each name just as a request's table is read.
fn table_names(flag: &str, names: &[String]) -> anyhow::Result<BTreeSet<TableName>> {
    let mut tables = BTreeSet::new();
    for name in names {
        let query = Query::parse(&Shape { table: name.clone(), ..Shape::default() });
        tables.extend(query.with_context(|| format!("cannot read {flag} {name}"))?.tables());
    }
    Ok(tables)
}

/// Refuses a secret that is short enough to guess. Clap does not do this, since its errors quote the value.
pub fn check_secret_length(flag: &str, secret: &str) -> anyhow::Result<()> {
    const MIN_BYTES: usize = 16;
    anyhow::ensure!(
        secret.len() >= MIN_BYTES,
        "{flag} needs {MIN_BYTES} bytes or more: make one with `openssl rand -hex 16`"
    );
    Ok(())
}

#[derive(Args)]
#[command(next_help_heading = "HTTP")]
pub struct HttpArguments {
    /// A PEM certificate chain. With it the listener speaks only TLS.
    #[arg(long, env = "SHAREDVIEW_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM.
    #[arg(long, env = "SHAREDVIEW_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
    /// The longest that an idle client goes without an `up-to-date`.
    #[arg(long, env = "SHAREDVIEW_HEARTBEAT", value_name = "TIME", default_value = "20s", value_parser = period)]
    pub heartbeat: Duration,
    /// The longest that a channel is silent. Its client looks for another node after one and a half times this.
    #[arg(long, env = "SHAREDVIEW_CHANNEL_HEARTBEAT", value_name = "TIME", default_value = "4s")]
    #[arg(value_parser = period)]
    pub channel_heartbeat: Duration,
    /// How long a client may go without reading before it is disconnected.
    #[arg(long, env = "SHAREDVIEW_LEASE", value_name = "TIME", default_value = "20s", value_parser = period)]
    pub lease: Duration,
    /// How long a connection may take to send a request, its first or its next.
    #[arg(long, env = "SHAREDVIEW_REQUEST_TIMEOUT", value_name = "TIME", default_value = "30s")]
    #[arg(value_parser = period)]
    pub request_timeout: Duration,
    /// How long a client may take over one page of a first sync.
    #[arg(long, env = "SHAREDVIEW_PAGE_TIMEOUT", value_name = "TIME", default_value = "2m", value_parser = period)]
    pub page_timeout: Duration,
    /// How long the node goes on serving after SIGTERM, so that a load balancer can notice its failing health check.
    #[arg(long, env = "SHAREDVIEW_DRAIN_NOTICE", value_name = "TIME", default_value = "1s")]
    #[arg(value_parser = duration)]
    pub drain_notice: Duration,
    /// How long caches may keep a page that does not end in `up-to-date`.
    #[arg(long, env = "SHAREDVIEW_CACHE_MAX_AGE", value_name = "TIME", default_value = "60s")]
    #[arg(value_parser = duration)]
    pub cache_max_age: Duration,
    /// Never gzip, as when a proxy does it.
    #[arg(long, env = "SHAREDVIEW_NO_COMPRESSION", value_parser = BoolishValueParser::new())]
    pub no_compression: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Limits")]
pub struct LimitArguments {
    /// How long a client can stay away and still resume.
    #[arg(long, env = "SHAREDVIEW_RETENTION", value_name = "TIME", default_value = "24h", value_parser = period)]
    pub retention: Duration,
    /// How often to look for new indexes and statistics, which can change how rows are found.
    #[arg(long, env = "SHAREDVIEW_STATISTICS_INTERVAL", value_name = "TIME", default_value = "60s")]
    #[arg(value_parser = period)]
    pub statistics_interval: Duration,
    /// Disk for past changes, on each store node. When it is full, the oldest are deleted, even within --retention.
    #[arg(long, env = "SHAREDVIEW_HISTORY_BYTES", value_name = "SIZE", default_value = "8GiB", value_parser = size)]
    pub history_bytes: usize,
    /// How much of the log is kept for nodes that fall behind. One that misses more rebuilds itself.
    #[arg(long, env = "SHAREDVIEW_REPLAY_AGE", value_name = "TIME", default_value = "1h", value_parser = period)]
    pub replay_age: Duration,
    /// The same bound, by size.
    #[arg(long, env = "SHAREDVIEW_REPLAY_BYTES", value_name = "SIZE", default_value = "2GiB", value_parser = size)]
    pub replay_bytes: usize,
    /// Disk for rows, on each store node. When it is full, the groups that were read longest ago are dropped.
    #[arg(long = "held-bytes", env = "SHAREDVIEW_HELD_BYTES", value_name = "SIZE", default_value = "8GiB", value_parser = size)]
    pub resident_bytes: usize,
    /// The largest size of one group, or of one scanned table. A query that needs more is refused.
    #[arg(long, env = "SHAREDVIEW_GROUP_BYTES", value_name = "SIZE", default_value = "2GiB", value_parser = size)]
    pub group_bytes: usize,
    /// Memory in which a store node caches rows. Those that do not fit cost several times the CPU. Idle ones move to a scratch file, of at most half of --held-bytes [default: a quarter of --memory, up to 1536MiB].
    #[arg(long, env = "SHAREDVIEW_ROW_CACHE_BYTES", value_name = "SIZE", value_parser = size)]
    pub row_cache_bytes: Option<usize>,
    /// Memory in which a store node keeps sort keys, at about 100 bytes for each row and order [default: an eighth of --memory, up to 512MiB].
    #[arg(long, env = "SHAREDVIEW_SORT_BYTES", value_name = "SIZE", value_parser = size)]
    pub sort_bytes: Option<usize>,
    /// Memory for the process, apart from 256 MiB. Caches take what the rest leaves. When it is full, new queries get a 503 [default: what brings the process to three quarters of the machine's or the container's memory].
    #[arg(long, env = "SHAREDVIEW_MEMORY", value_name = "SIZE", value_parser = size)]
    pub memory: Option<usize>,
    /// Memory for the results of subqueries. When it is full, new subscriptions get a 503 [default: half of --memory, up to 2GiB].
    #[arg(long, env = "SHAREDVIEW_VIEW_BYTES", value_name = "SIZE", value_parser = size)]
    pub view_bytes: Option<usize>,
    /// Memory for recent changes. Beyond it, clients that are behind read them from the store [default: an eighth
    /// of --memory, up to 128MiB. Changes that have been delivered may take a sixteenth, up to 384MiB].
    #[arg(long, env = "SHAREDVIEW_BUFFER_BYTES", value_name = "SIZE", value_parser = size)]
    pub buffer_bytes: Option<usize>,
    /// Memory for the rows that windows cache. With less, they read the store more often [default: an eighth of --memory, up to 512MiB].
    #[arg(long, env = "SHAREDVIEW_WINDOW_BYTES", value_name = "SIZE", value_parser = size)]
    pub window_bytes: Option<usize>,
    /// The greatest `limit` that a window may have.
    #[arg(long, env = "SHAREDVIEW_MAX_WINDOW_ROWS", value_name = "COUNT", default_value_t = 1000)]
    pub max_window_rows: u32,
    /// The time between batches of the log at 50,000 commits a second or more. A longer one trades latency for CPU.
    #[arg(long, env = "SHAREDVIEW_BATCH_INTERVAL", value_name = "TIME", default_value = "25ms", value_parser = period)]
    pub batch_interval: Duration,
    /// The size of one page of a first sync, or of missed changes.
    #[arg(long, env = "SHAREDVIEW_PAGE_BYTES", value_name = "SIZE", default_value = "1MiB", value_parser = size)]
    pub page_bytes: usize,
    /// Memory for the pages of first syncs. When it is full, slow clients' pages are dropped and read again [default: a quarter of --memory, up to 256MiB].
    #[arg(long, env = "SHAREDVIEW_FIRST_SYNC_BYTES", value_name = "SIZE", value_parser = size)]
    pub first_sync_bytes: Option<usize>,
    /// How many different queries this node may have. Beyond that, new ones get a 503.
    #[arg(long, env = "SHAREDVIEW_MAX_SUBSCRIPTIONS", value_name = "N", default_value = "1000000")]
    pub max_subscriptions: usize,
    /// Memory for connections that have not authenticated. When it is full, the oldest are closed [default: a quarter of --memory, up to 256MiB].
    #[arg(long, env = "SHAREDVIEW_ANONYMOUS_BYTES", value_name = "SIZE", value_parser = size)]
    pub anonymous_bytes: Option<usize>,
    /// How many authenticated connections this node may have. Beyond that, clients get a 503 [default: what the open-file limit leaves].
    #[arg(long, env = "SHAREDVIEW_MAX_CONNECTIONS", value_name = "N")]
    pub max_connections: Option<usize>,
    /// How long a subscription outlives its last client, unless the node is late or nearly full.
    #[arg(long, env = "SHAREDVIEW_LINGER", value_name = "TIME", default_value = "60s", value_parser = period)]
    pub linger: Duration,
    /// A client that has been behind for less than this is sent what it missed, unless its channel is losing ground to hot rows.
    #[arg(long, env = "SHAREDVIEW_RESUME_GRACE", value_name = "TIME", default_value = "30s", value_parser = period)]
    pub resume_grace: Duration,
    /// A client that was away for longer is told to refetch if it missed more than this plus 8 times its rows.
    #[arg(long, env = "SHAREDVIEW_RESUME_BYTES", value_name = "SIZE", default_value = "8MiB")]
    #[arg(value_parser = size)]
    pub resume_bytes: usize,
}

/// A longer time or a greater size means no limit just as these do, and arithmetic on it could overflow.
const LONGEST_TIME: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
const GREATEST_SIZE: u64 = 1 << 50;

pub fn duration(text: &str) -> Result<Duration, String> {
    Ok(sv_http::parse_duration(text)?.min(LONGEST_TIME))
}

/// The engine divides some of these to get the interval of a timer, which must not be zero.
fn period(text: &str) -> Result<Duration, String> {
    let is_long_enough = |period: &Duration| *period >= Duration::from_micros(1);
    Some(duration(text)?)
        .filter(is_long_enough)
        .ok_or("it must be more than zero, by a microsecond at least".into())
}

fn size(text: &str) -> Result<usize, String> {
    let bytes = usize::try_from(text.parse::<bytesize::ByteSize>()?.as_u64().min(GREATEST_SIZE)).ok();
    bytes.filter(|bytes| *bytes > 0).ok_or("it must be more than zero".into())
}
