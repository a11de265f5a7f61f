//! Postgres as the source: loading it, writing to it, and reading back what it did.

pub mod bare;
mod kept;
pub mod load;
pub mod log;
pub mod maintenance;
mod reads;
pub mod writer;

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use sv_testbed::{Postgres, PostgresOptions, Scratch, free_port};

use self::kept::Kept;
use self::writer::Writer;
use crate::model::maintenance::original_columns;
use crate::model::overload::Overload;
use crate::model::task::{Cells, Digest};
use crate::model::world::World;
use crate::people::query::Query;
use crate::run::Load;
use crate::source::{Deadline, History, SourceRead};

/// The roles of the engine's ingesters, whose statements are logged.
pub const ENGINE_ROLES: [&str; 2] = ["engine0", "engine1"];

#[derive(Clone, Debug, clap::Args)]
#[group(id = "postgres")]
pub struct Options {
    /// The engine reaches Postgres through TLS.
    #[arg(long)]
    pub tls: bool,
    /// Where Postgres listens as well as on loopback, for an ingester on another machine.
    #[arg(long, value_name = "HOST:PORT")]
    pub postgres_listen: Option<SocketAddr>,
    /// Run a standby beside Postgres, on the next port, and have the stream wait for it. `--faults promote` implies it.
    #[arg(long)]
    pub standby: bool,
    #[arg(long, value_name = "NAME=VALUE")]
    pub postgres_setting: Vec<String>,
    /// Keep a copy of the loaded data in this folder, in place of any other. A run with the same seed, size and mix
    /// starts from it.
    #[arg(long, value_name = "FOLDER")]
    pub keep_data: Option<PathBuf>,
    /// The writers' connections. The default is one for every 100 commits a second, since each waits for the disk.
    #[arg(long)]
    pub writers: Option<u32>,
}

pub struct Database {
    server: Postgres,
    /// The standby until it is promoted, and then the primary that crashed.
    other: Option<Postgres>,
    options: Options,
    /// The writers connect ahead of time, so that the first writes are not late.
    /// They stay open to the end. Hundreds of backends that exit together would hold up the last deliveries.
    writers: Vec<Arc<Writer>>,
    _data: Scratch,
}

impl Database {
    pub async fn load(Load { world, profile, .. }: &Load, options: &Options) -> Result<Database> {
        let connections = options.writers.unwrap_or((profile.commits_per_second / 100).max(16));
        let buffers_mib =
            (world.row_count() * if world.has_details { 500 } else { 300 } / (1 << 20)).clamp(128, 16 << 10);
        let port = options.postgres_listen.map(|address| address.port());
        let for_loading = PostgresOptions { tls: options.tls, port, ..PostgresOptions::default() }
            .set("shared_buffers", format!("{buffers_mib}MB"))
            .set("wal_level", "minimal")
            .set("max_wal_senders", 0)
            .set("max_wal_size", "4GB")
            .set("full_page_writes", "off")
            .set("max_connections", connections + 100)
            .set("max_worker_processes", 32)
            .set("max_parallel_workers", 32)
            .set("log_line_prefix", "%n %u ");
        let (data, contents) =
            (Scratch::new("kestrel-postgres")?, (for_loading.version, load::contents(world, profile.mix)));
        let kept = options.keep_data.as_ref().map(|folder| Kept::open(folder, contents)).transpose()?;
        let is_loaded = kept.as_ref().map_or(Ok(false), |kept| kept.restore(&data.join("data")))?;
        let mut server =
            Postgres::start_with(PostgresOptions { data_dir: Some(data.join("data")), ..for_loading })
                .await?;
        if !is_loaded {
            load::load(&server.url(), world, profile.mix).await?;
            // Stopping makes a checkpoint too, but is cut short if that takes long.
            server.execute("CHECKPOINT").await?;
        }
        if let Some(kept) = kept.filter(|_| !is_loaded) {
            server.stop().await;
            kept.save(server.data_dir())?;
            server.restart().await?;
        }

        // The engine refuses to make a slot that could fill the disk. And whoever fills a GIN index's pending list must merge
        // it, which at the default size puts that writer 2 s behind its schedule.
        let for_running = "wal_level=logical max_wal_senders=16 fsync=on checkpoint_timeout=30min max_wal_size=16GB \
            max_slot_wal_keep_size=256GB gin_pending_list_limit=256kB";
        let settings = for_running.split(' ').chain(options.postgres_setting.iter().map(String::as_str));
        settings
            .filter_map(|setting| setting.split_once('='))
            .for_each(|(name, value)| server.set(name, value));
        if let Some(address) = options.postgres_listen {
            server.set("listen_addresses", format!("127.0.0.1,{}", address.ip()));
            let mut rules =
                std::fs::File::options().append(true).open(server.data_dir().join("pg_hba.conf"))?;
            writeln!(rules, "host all,replication {} all scram-sha-256", ENGINE_ROLES.join(","))?;
        }
        maintenance::admit_bare_reader(&server).await?;
        server.stop().await;
        // Otherwise the run's first fsync would wait for the whole load.
        nix::unistd::syncfs(std::fs::File::open(server.data_dir())?)?;
        server.restart().await?;
        for role in ENGINE_ROLES {
            let create = format!("CREATE ROLE {role} SUPERUSER LOGIN PASSWORD 'password'");
            server.execute(&format!("{create}; ALTER ROLE {role} SET log_statement = 'all'")).await?;
        }
        log::start_recording(&server.connect().await?).await?;
        let mut other = None;
        if options.standby {
            ensure!(
                server.has_failover_slots() && !options.tls,
                "a standby needs Postgres 17 or later, and no --tls"
            );
            other =
                Some(server.standby(port.map_or_else(free_port, |port| Ok(port + 1))?, &[log::SLOT]).await?);
        }
        let url = server.url();
        let mut writers = try_join_all((0..=connections).map(|_| Writer::connect(&url))).await?;
        let next_url =
            other.as_ref().map(once_promoted).or((profile.overload == Some(Overload::Outage)).then_some(url));
        writers.iter_mut().for_each(|writer| writer.standby_url = next_url.clone());
        Ok(Database {
            server,
            other,
            options: options.clone(),
            writers: writers.into_iter().map(Arc::new).collect(),
            _data: data,
        })
    }

    pub fn engine_url(&self, ingester: usize) -> String {
        let host = self.options.postgres_listen.map_or([127, 0, 0, 1].into(), |address| address.ip());
        let address = |server: &Postgres| SocketAddr::new(host, server.port()).to_string();
        let addresses = self.servers().map(address).collect::<Vec<_>>().join(",");
        let mode = if self.options.tls { "require" } else { "disable" };
        format!("postgres://{}:password@{addresses}/postgres?sslmode={mode}", ENGINE_ROLES[ingester])
    }

    fn servers(&self) -> impl Iterator<Item = &Postgres> {
        [&self.server].into_iter().chain(&self.other)
    }

    /// Makes the promotion of the standby free, if there is one. The engine must be running.
    pub async fn synchronize_standby(&self) -> Result<()> {
        let Some(standby) = &self.other else { return Ok(()) };
        self.server.wait_for_slot_copy(standby).await?;
        self.server.synchronize_with(&[standby]).await
    }

    /// Stops the primary cleanly, or starts it again.
    pub async fn set_running(&mut self, is_running: bool) -> Result<()> {
        if is_running {
            return self.server.restart().await;
        }
        self.server.stop().await;
        Ok(())
    }

    /// Crashes the primary, and returns once its standby accepts writes.
    pub async fn promote_standby(&mut self) -> Result<()> {
        let standby =
            self.other.as_mut().filter(|other| other.pid().is_some()).context("no standby is left")?;
        tokio::task::block_in_place(|| self.server.crash());
        standby.promote().await?;
        std::mem::swap(&mut self.server, standby);
        Ok(())
    }

    /// Commits the load's writes. The history lacks the last of its commits, or all, which [`Database::complete`] adds.
    pub fn write(
        &self,
        load: Arc<Load>,
        from: i64,
        until: Deadline,
    ) -> impl Future<Output = Result<History>> + use<> {
        let (url, port, writers) = (self.server.url(), self.server.port(), self.writers.clone());
        let standby_url = writers[0].standby_url.clone();
        async move {
            let maintaining =
                maintenance::maintain(&url, port, load.clone(), from + load.profile.lead_in(), &until);
            // A promotion could undo what had been read.
            let is_followed = load.profile.retention.is_some() && standby_url.is_none();
            let following = async {
                if !is_followed {
                    return Ok(Vec::new());
                }
                tokio::spawn(log::follow_recording(sv_testbed::connect(&url).await?, until.clone())).await?
            };
            let writing = writer::write(writers, load, from, until.clone());
            let mut sent = Vec::new();
            let watching = async {
                match (watch_walsender(&url, &until, &mut sent).await, &standby_url) {
                    (Err(_), Some(url)) => watch_walsender(url, &until, &mut sent).await,
                    (outcome, _) => outcome,
                }
            };
            let (lateness, (), maintenance, commits) =
                tokio::try_join!(writing, watching, maintaining, following)?;
            Ok(History { commits, lateness, sent, maintenance, ..History::default() })
        }
    }

    pub async fn complete(&self, history: &mut History) -> Result<()> {
        history.commits.extend(log::read_recording(&self.server.connect().await?).await?);
        history.reads = Some(self.reads()).filter(|reads| !reads.is_empty());
        Ok(())
    }

    fn reads(&self) -> Vec<SourceRead> {
        self.other.iter().chain([&self.server]).flat_map(|server| reads::parse(&server.log())).collect()
    }

    /// Postgres's own answers to some subscriptions' queries. The writes must have ended.
    pub async fn answers(&self, world: &World, queries: &[Query]) -> Result<Vec<Digest>> {
        let client = self.server.connect().await?;
        // The large teams skew the statistics, and the planner would scan all the tasks for each user.
        client
            .batch_execute("SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off")
            .await?;
        client.batch_execute("SET jit = off").await?;
        let (mut answers, columns) = (Vec::new(), original_columns(world.has_details));
        for clause in queries.iter().map(Query::sql) {
            let mut rows = Digest::default();
            for message in client.simple_query(&format!("SELECT {columns} FROM tasks WHERE {clause}")).await?
            {
                let tokio_postgres::SimpleQueryMessage::Row(row) = message else { continue };
                let mut cells = Cells::default();
                (0..row.len())
                    .for_each(|column| cells.set(column, row.get(column).unwrap_or_default().as_bytes()));
                rows.add(cells.row_hash());
            }
            answers.push(rows);
        }
        Ok(answers)
    }

    /// The number of the ingester that is streaming.
    pub async fn leading_ingester(&self) -> Result<usize> {
        let row = self
            .server
            .connect()
            .await?
            .query_one(
                "SELECT usename::text FROM pg_stat_replication WHERE usename LIKE 'engine%' LIMIT 1",
                &[],
            )
            .await?;
        Ok(ENGINE_ROLES.iter().position(|role| *role == row.get::<_, &str>(0)).unwrap_or(0))
    }

    pub async fn engine_connections(&self) -> Result<i64> {
        let count = "SELECT count(*) FROM pg_stat_activity WHERE usename LIKE 'engine%'";
        Ok(self.server.connect().await?.query_one(count, &[]).await?.get(0))
    }

    /// The role and process id of every backend. The engine's are reported apart from the rest.
    pub fn processes(&self) -> Vec<(String, u32)> {
        let read = |path: String| std::fs::read_to_string(path).unwrap_or_default();
        let children = |postmaster: u32| read(format!("/proc/{postmaster}/task/{postmaster}/children"));
        let children = self.servers().filter_map(Postgres::pid).map(children).collect::<Vec<_>>().join(" ");
        let with_role = |pid: u32| {
            // The engine's walsender names its role, and a standby's does not.
            let role = match read(format!("/proc/{pid}/cmdline")) {
                title if title.contains("walsender engine") => "walsender",
                title if ENGINE_ROLES.iter().any(|role| title.contains(role)) => crate::meter::READS,
                _ => "postgres",
            };
            (role.to_owned(), pid)
        };
        children.split_whitespace().filter_map(|pid| pid.parse().ok()).map(with_role).collect()
    }
}

/// A URL at which connections to a standby fail until it has been promoted.
fn once_promoted(standby: &Postgres) -> String {
    standby.url() + "?target_session_attrs=read-write"
}

/// Samples how far the engine's own walsender has got, which costs far less than a second walsender would.
async fn watch_walsender(url: &str, until: &Deadline, sent: &mut Vec<(i64, u64)>) -> Result<()> {
    let client =
        sv_testbed::eventually("a primary", writer::PROMOTION_TIMEOUT, || sv_testbed::connect(url)).await?;
    let progress = client
        .prepare(
            "SELECT (max(sent_lsn) - '0/0')::int8 FROM pg_stat_get_wal_senders() \
        WHERE pid IN (SELECT active_pid FROM pg_get_replication_slots() WHERE slot_type = 'logical' AND NOT temporary)",
        )
        .await?;
    while crate::now() < until.at() + crate::model::profile::SECOND {
        let position: Option<i64> = client.query_one(&progress, &[]).await?.get(0);
        let highest = sent.last().map_or(0, |(_, position)| *position);
        sent.extend(position.map(|position| (crate::now(), highest.max(position as u64))));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    Ok(())
}
