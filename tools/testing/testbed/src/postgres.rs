//! A throwaway Postgres.

mod standby;
mod upgrade;

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use tokio_postgres::{Client, NoTls};

use crate::process::{Process, Scratch, run, signal, tail};
use crate::{engine_binary, eventually, free_port, install};

/// Postgres refuses to run as root, so root runs it as this user.
const NOBODY: u32 = 65534;
const PASSWORD: &str = "password";

#[derive(Clone, Debug)]
pub struct PostgresOptions {
    /// 15 to 19. The default is `$SV_POSTGRES_VERSION`, or 18.
    pub version: u32,
    /// Also accept TLS, with a certificate for `localhost` and `127.0.0.1` signed by
    /// [`Postgres::root_certificate`]. Needs `openssl`.
    pub tls: bool,
    /// These win over the defaults, which include `wal_level = logical` and `fsync = off`.
    pub settings: Vec<(String, String)>,
    /// These win over the defaults, `--locale=C --encoding=UTF8`.
    pub initdb_arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// A data directory to keep, and to reuse if it is already initialised.
    pub data_dir: Option<PathBuf>,
    pub port: Option<u16>,
}

impl Default for PostgresOptions {
    fn default() -> Self {
        let version = std::env::var("SV_POSTGRES_VERSION").ok().and_then(|text| text.parse().ok());
        Self {
            version: version.unwrap_or(18),
            tls: false,
            settings: Vec::new(),
            initdb_arguments: Vec::new(),
            environment: Vec::new(),
            data_dir: None,
            port: None,
        }
    }
}

impl PostgresOptions {
    pub fn set(mut self, name: &str, value: impl ToString) -> Self {
        self.settings.push((name.to_owned(), value.to_string()));
        self
    }
}

/// A server with logical replication and SCRAM. User and database are `postgres`, the password `password`.
pub struct Postgres {
    process: Option<Process>,
    options: PostgresOptions,
    programs: PathBuf,
    data_dir: PathBuf,
    port: u16,
    scratch: Scratch,
}

impl Postgres {
    pub async fn start() -> Result<Self> {
        Self::start_with(PostgresOptions::default()).await
    }

    pub async fn start_with(options: PostgresOptions) -> Result<Self> {
        let mut postgres = tokio::task::spawn_blocking(|| Self::prepare(options)).await??;
        postgres.restart().await?;
        Ok(postgres)
    }

    fn prepare(options: PostgresOptions) -> Result<Self> {
        Self::prepare_from(install::postgres(options.version)?, options)
    }

    fn prepare_from(programs: PathBuf, options: PostgresOptions) -> Result<Self> {
        let scratch = Scratch::new("postgres")?;
        let data_dir = options.data_dir.clone().unwrap_or_else(|| scratch.join("data"));
        let port = options.port.map_or_else(free_port, Ok)?;
        let postgres = Self { process: None, options, programs, data_dir, port, scratch };
        give_to_postgres(postgres.scratch.path())?;
        if !postgres.data_dir.join("PG_VERSION").exists() {
            postgres.initialise()?;
        }
        if postgres.options.tls {
            postgres.make_certificates()?;
        }
        Ok(postgres)
    }

    fn initialise(&self) -> Result<()> {
        fs::create_dir_all(&self.data_dir)?;
        give_to_postgres(&self.data_dir)?;
        fs::write(self.scratch.join("password"), PASSWORD)?;
        give_to_postgres(&self.scratch.join("password"))?;
        let mut initdb = self.command("initdb");
        initdb.args(["--username=postgres", "--pwfile=password", "--auth=scram-sha-256", "--no-sync"]);
        run(initdb.args(["--locale=C", "--encoding=UTF8"]).args(&self.options.initdb_arguments)).map(drop)
    }

    fn make_certificates(&self) -> Result<()> {
        let request = "req -x509 -days 30 -nodes -newkey rsa:2048";
        let root = "-subj /CN=testbed -keyout root.key -out root.crt";
        let server = "-subj /CN=localhost -keyout server.key -out server.crt -CA root.crt -CAkey root.key \
            -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:localhost,IP:127.0.0.1";
        for certificate in [root, server] {
            let arguments = request.split_whitespace().chain(certificate.split_whitespace());
            run(Command::new("openssl").args(arguments).current_dir(self.scratch.path()))?;
        }
        fs::set_permissions(self.scratch.join("server.key"), fs::Permissions::from_mode(0o600))?;
        give_to_postgres(&self.scratch.join("server.key"))?;
        give_to_postgres(&self.scratch.join("server.crt"))
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.programs.join(program));
        command.current_dir(self.scratch.path()).arg("-D").arg(&self.data_dir);
        command.envs(self.options.environment.iter().cloned());
        if rustix::process::geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    pub fn url(&self) -> String {
        self.url_of("postgres")
    }

    pub fn url_of(&self, database: &str) -> String {
        format!("postgres://postgres:{PASSWORD}@127.0.0.1:{}/{database}", self.port)
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Process::pid)
    }

    pub fn data_dir(&self) -> &Path {
        &self.data_dir
    }

    /// The PEM file that signed the server's certificate, with the `tls` option.
    pub fn root_certificate(&self) -> PathBuf {
        self.scratch.join("root.crt")
    }

    pub fn log(&self) -> String {
        tail(&self.scratch.join("log"), usize::MAX)
    }

    pub async fn connect(&self) -> Result<Client> {
        connect(&self.url()).await
    }

    /// Runs statements on a connection of their own.
    pub async fn execute(&self, sql: &str) -> Result<()> {
        self.connect().await?.batch_execute(sql).await.with_context(|| sql.to_owned())
    }

    /// The position at which the WAL that has been written ends.
    pub async fn end_of_log(&self) -> Result<u64> {
        let end = self.connect().await?.query_one("SELECT (pg_current_wal_lsn() - '0/0')::int8", &[]).await?;
        Ok(end.get::<_, i64>(0) as u64)
    }

    /// Makes a role for the engine that owns nothing, runs the SQL that `sharedview doctor` prints for it, and
    /// returns its URL. That admits the tables that exist now.
    pub async fn admit(&self, role: &str) -> Result<String> {
        let url = self.create_role(role).await?;
        self.follow_doctor(&engine_binary()?, &url).await.map(|()| url)
    }

    /// Makes a role that can only log in, and returns its URL.
    pub async fn create_role(&self, role: &str) -> Result<String> {
        self.execute(&format!("CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}'")).await?;
        Ok(self.url().replace("//postgres:", &format!("//{role}:")))
    }

    /// Runs, as a superuser, the SQL that this build's doctor prints for the role in `url`.
    pub async fn follow_doctor(&self, binary: &Path, url: &str) -> Result<()> {
        let advice = Command::new(binary).args(["doctor", "--database-url", url]).output()?.stdout;
        // ALTER SYSTEM cannot share a string with other statements, and these servers do without it.
        let advice = String::from_utf8(advice)?;
        let sql: Vec<_> = advice.lines().filter(|line| !line.starts_with("ALTER SYSTEM")).collect();
        self.execute(&sql.join("\n")).await
    }

    /// Runs a shell script in which `pg_dump`, `pg_restore` and `psql` connect to this server, and returns the
    /// errors that they printed. Servers before 17 reject one setting of every dump, which is not counted.
    pub async fn shell(&self, script: &str) -> Result<Vec<String>> {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).current_dir(self.scratch.path());
        shell.envs([("PGHOST", "127.0.0.1"), ("PGUSER", "postgres"), ("PGPASSWORD", PASSWORD)]);
        shell.env("PGPORT", self.port.to_string());
        let output = tokio::task::spawn_blocking(move || {
            let path = format!("{}:{}", install::postgres_clients()?.display(), std::env::var("PATH")?);
            anyhow::Ok(shell.env("PATH", path).output()?)
        });
        let said = String::from_utf8(output.await??.stderr)?;
        let is_error = |line: &&str| line.to_lowercase().contains("error:") || line.starts_with("sh:");
        let errors = said.lines().filter(is_error).filter(|line| !line.contains("transaction_timeout"));
        Ok(errors.map(str::to_owned).collect())
    }

    /// Restarts a server of version 18 as if its transaction ids had wrapped around so many times.
    pub async fn set_wraparounds(&mut self, count: u32) -> Result<()> {
        self.stop().await;
        let program = tokio::task::spawn_blocking(install::postgres_clients).await??.join("pg_resetwal");
        run(self.command(&program.to_string_lossy()).arg(format!("--epoch={count}")))?;
        self.restart().await
    }

    /// Changes a setting from the next restart on.
    pub fn set(&mut self, name: &str, value: impl ToString) {
        self.options.settings.push((name.to_owned(), value.to_string()));
    }

    /// Replaces the server's environment from the next restart on.
    pub fn set_environment(&mut self, environment: Vec<(String, String)>) {
        self.options.environment = environment;
    }

    /// Shuts down cleanly. That waits for replication clients, so after 10 s it crashes instead.
    pub async fn stop(&mut self) {
        self.resume();
        let started = Instant::now();
        self.signal_postmaster(Signal::INT);
        while self.process.as_mut().is_some_and(|process| process.exit_status().is_none())
            && started.elapsed() < Duration::from_secs(10)
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.crash();
    }

    /// Ends every process at once, with no checkpoint, and losing the WAL that was still in memory.
    pub fn crash(&mut self) {
        self.signal_postmaster(Signal::QUIT);
        self.resume();
        self.process = None;
    }

    /// Freezes the server and all its backends.
    pub fn pause(&self) {
        self.signal_postmaster(Signal::STOP);
        self.signal_backends(Signal::STOP);
    }

    pub fn resume(&self) {
        self.signal_backends(Signal::CONT);
        self.signal_postmaster(Signal::CONT);
    }

    fn signal_postmaster(&self, which: Signal) {
        if let Some(process) = &self.process {
            process.signal(which);
        }
    }

    fn signal_backends(&self, which: Signal) {
        let Some(postmaster) = self.pid() else { return };
        let children = fs::read_to_string(format!("/proc/{postmaster}/task/{postmaster}/children"))
            .or_else(|_| run(Command::new("pgrep").arg("-P").arg(postmaster.to_string())))
            .unwrap_or_default();
        children.split_whitespace().filter_map(|pid| pid.parse().ok()).for_each(|pid| signal(pid, which));
    }

    /// Starts it on the same port and data, stopping it first if it runs, and waits until it answers.
    pub async fn restart(&mut self) -> Result<()> {
        self.stop().await;
        let log = self.scratch.join("log");
        let mut process = Process::spawn_ended_by(Signal::QUIT, &mut self.server_command(), &log)?;
        let started = Instant::now();
        while let Err(error) = self.connect().await {
            if process.exit_status().is_some() || started.elapsed() > Duration::from_secs(300) {
                bail!("Postgres did not start: {error:#}\n{}", tail(&log, 20));
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        self.process = Some(process);
        Ok(())
    }

    fn server_command(&self) -> Command {
        let mut command = self.command("postgres");
        let defaults = "listen_addresses=127.0.0.1 unix_socket_directories= wal_level=logical fsync=off \
            max_connections=200 max_wal_senders=32 max_replication_slots=32 max_slot_wal_keep_size=1TB timezone=UTC";
        command.args(defaults.split_whitespace().map(|setting| format!("--{setting}")));
        command.arg(format!("--port={}", self.port));
        if self.options.tls {
            command.arg("--ssl=on");
            command.arg(format!("--ssl_cert_file={}", self.scratch.join("server.crt").display()));
            command.arg(format!("--ssl_key_file={}", self.scratch.join("server.key").display()));
        }
        command.args(self.options.settings.iter().map(|(name, value)| format!("--{name}={value}")));
        command
    }

    /// Starts a streaming replica. This server is restarted once, to be copied.
    pub async fn replica(&mut self) -> Result<Self> {
        self.stop().await;
        let scratch = Scratch::new("replica")?;
        give_to_postgres(scratch.path())?;
        let data_dir = scratch.join("data");
        run(Command::new("cp").arg("-pR").arg(&self.data_dir).arg(&data_dir))?;
        // A base backup leaves slots behind too.
        for slot in fs::read_dir(data_dir.join("pg_replslot"))? {
            fs::remove_dir_all(slot?.path())?;
        }
        fs::write(data_dir.join("standby.signal"), "")?;
        self.restart().await?;
        let options =
            PostgresOptions { tls: false, ..self.options.clone() }.set("primary_conninfo", self.url());
        let programs = self.programs.clone();
        let mut replica = Self { process: None, options, programs, data_dir, port: free_port()?, scratch };
        replica.restart().await?;
        Ok(replica)
    }

    /// Crashes this server, and promotes `replica` at its address with whatever it has received.
    pub async fn fail_over_to(&mut self, mut replica: Self) -> Result<()> {
        self.crash();
        replica.crash();
        replica.port = self.port;
        replica.set("primary_conninfo", "");
        // Otherwise the rest of the replay can wait 30 s for the statement that asks for promotion.
        replica.set("max_standby_archive_delay", 0);
        replica.set("max_standby_streaming_delay", 0);
        *self = replica;
        self.restart().await?;
        let promote = "SELECT pg_promote(true, 120) WHERE pg_is_in_recovery()";
        eventually("promotion", Duration::from_secs(120), || self.execute(promote)).await
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}

fn give_to_postgres(path: &Path) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        chown(path, Some(NOBODY), Some(NOBODY))?;
    }
    Ok(())
}

/// A connection without TLS, driven by a task of its own.
pub async fn connect(url: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}
