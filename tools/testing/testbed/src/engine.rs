//! A `sharedview` process, driven only through its command line and HTTP.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};

use crate::process::{Process, Scratch, tail};
use crate::{eventually, free_port, http_get};

/// `$SV_BINARY`, or the `sharedview` that Cargo built in the same profile as this program.
pub fn engine_binary() -> Result<PathBuf> {
    if let Some(binary) = std::env::var_os("SV_BINARY") {
        return Ok(binary.into());
    }
    let program = std::env::current_exe()?;
    let mut beside = program.ancestors().skip(1).take(2).map(|folder| folder.join("sharedview"));
    beside.find(|path| path.is_file()).context("run `cargo build -p sharedview` first, or set SV_BINARY")
}

#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    /// The default is [`engine_binary`].
    pub binary: Option<PathBuf>,
    /// What follows `serve --listen … --data-dir …`. `--insecure` is added unless `--secret` is here.
    pub arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// The default is a temporary folder.
    pub data_dir: Option<PathBuf>,
}

impl EngineOptions {
    pub fn flag(mut self, name: &str, value: impl ToString) -> Self {
        self.arguments.extend([name.to_owned(), value.to_string()]);
        self
    }

    pub fn switch(mut self, name: &str) -> Self {
        self.arguments.push(name.to_owned());
        self
    }
}

/// Its port and data directory stay the same through restarts. When it is dropped the end of its log is
/// printed, which a test shows only if it fails; with `$SV_KEEP_LOGS` the whole log is copied to that folder.
pub struct Engine {
    process: Option<Process>,
    /// A change to these takes effect at the next restart.
    pub options: EngineOptions,
    /// The time just before each start of its process.
    pub starts: Vec<SystemTime>,
    port: u16,
    scratch: Scratch,
    /// The other nodes, if it is an edge that stands in for a single process. Their metrics count as its own.
    pub behind: Option<Box<crate::Cluster>>,
}

impl Engine {
    /// A single process with every role, once it is healthy.
    pub async fn start(database_url: &str) -> Result<Self> {
        Self::start_with(EngineOptions::default().flag("--database-url", database_url)).await
    }

    pub async fn start_with(options: EngineOptions) -> Result<Self> {
        let mut engine = Self::spawn(options)?;
        engine.wait_until_healthy().await?;
        Ok(engine)
    }

    /// Does not wait for health, which may depend on nodes that are yet to start.
    pub fn spawn(options: EngineOptions) -> Result<Self> {
        let mut engine = Self {
            process: None,
            options,
            starts: Vec::new(),
            port: free_port()?,
            scratch: Scratch::new("engine")?,
            behind: None,
        };
        engine.respawn()?;
        Ok(engine)
    }

    /// Starts another process with the very same command, port and data directory.
    pub fn twin(&self) -> Result<Self> {
        let options = EngineOptions { data_dir: Some(self.data_dir()), ..self.options.clone() };
        let mut twin = Self {
            process: None,
            options,
            starts: Vec::new(),
            port: self.port,
            scratch: Scratch::new("engine")?,
            behind: None,
        };
        twin.respawn()?;
        Ok(twin)
    }

    /// Kills it if it runs, and starts it without waiting for health.
    pub fn respawn(&mut self) -> Result<()> {
        self.kill();
        let mut command = Command::new(self.options.binary.clone().map_or_else(engine_binary, Ok)?);
        command.args(["serve", "--listen", &format!("127.0.0.1:{}", self.port), "--data-dir"]);
        // Tests read the metrics and the reasons of health without the secret, unless their environment says otherwise.
        command.env("SHAREDVIEW_OPEN_METRICS", "true");
        command.arg(self.data_dir()).args(&self.options.arguments).envs(self.options.environment.clone());
        if !self.options.arguments.iter().any(|argument| argument == "--secret" || argument == "--insecure") {
            command.arg("--insecure");
        }
        self.starts.push(SystemTime::now());
        self.process = Some(Process::spawn(&mut command, &self.log_path())?);
        Ok(())
    }

    /// Kills it if it runs, starts it, and waits for health.
    pub async fn restart(&mut self) -> Result<()> {
        self.respawn()?;
        self.wait_until_healthy().await
    }

    pub async fn wait_until_healthy(&mut self) -> Result<()> {
        let started = Instant::now();
        loop {
            let answer = self.get("/v1/health").await;
            if matches!(answer, Ok((200, _))) {
                return Ok(());
            }
            let ended = self.exit_status();
            if ended.is_some() || started.elapsed() > Duration::from_secs(120) {
                bail!("the engine is not healthy: {answer:?}, {ended:?}\n{}", tail(&self.log_path(), 30));
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    }

    /// Ends the process with SIGKILL.
    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Sends SIGTERM, without waiting for the process to end.
    pub fn terminate(&self) {
        self.process.iter().for_each(Process::terminate);
    }

    /// Sends SIGHUP, which makes it read its file of shapes.
    pub fn hang_up(&self) {
        self.process.iter().for_each(|process| process.signal(rustix::process::Signal::HUP));
    }

    /// Sends SIGTERM, and waits for the process to end.
    pub async fn stop(&mut self) -> Result<ExitStatus> {
        self.terminate();
        let ended = || std::future::ready(self.exit_status().context("it still runs"));
        eventually("the engine to stop", Duration::from_secs(60), ended).await
    }

    /// Kills it and removes its data directory.
    pub fn wipe(&mut self) -> Result<()> {
        self.kill();
        if self.data_dir().exists() {
            fs::remove_dir_all(self.data_dir())?;
        }
        Ok(())
    }

    pub fn pause(&self) {
        self.process.iter().for_each(Process::pause);
    }

    pub fn resume(&self) {
        self.process.iter().for_each(Process::resume);
    }

    /// How it ended, if it has ended other than by [`Self::kill`].
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.as_mut()?.exit_status()
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Process::pid)
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    /// `http://127.0.0.1:PORT`
    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    pub fn data_dir(&self) -> PathBuf {
        self.options.data_dir.clone().unwrap_or_else(|| self.scratch.join("data"))
    }

    pub fn log_path(&self) -> PathBuf {
        self.scratch.join("log")
    }

    pub fn log(&self) -> String {
        tail(&self.log_path(), usize::MAX)
    }

    /// Makes a GET request, and returns its status and body.
    pub async fn get(&self, path: &str) -> Result<(u16, String)> {
        http_get(self.port, path).await
    }

    /// The sum of the Prometheus series that begin with `prefix`.
    pub async fn metric(&self, prefix: &str) -> Result<f64> {
        let (_, mut text) = self.get("/metrics").await?;
        for node in self.behind.iter().flat_map(|cluster| &cluster.serve) {
            text += &node.get("/metrics").await?.1;
        }
        let series = text.lines().filter(|line| line.starts_with(prefix));
        Ok(series.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum())
    }

    /// Waits for a moment at which none of its threads is running, or waiting for a core. Linux only.
    pub async fn wait_until_idle(&self) -> Result<()> {
        let threads = format!("/proc/{}/task", self.pid().context("it is not running")?);
        let is_runnable = |thread: fs::DirEntry| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") R "))
        };
        while fs::read_dir(&threads)?.flatten().any(is_runnable) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// The most resident memory it has had since it started. Linux only.
    pub fn peak_memory_bytes(&self) -> Result<u64> {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.pid().context("it is not running")?))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
        Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
    }

    /// How far that has risen above an earlier reading. The kernel's count is approximate, and can fall a little.
    pub fn peak_growth_bytes(&self, before: u64) -> Result<u64> {
        Ok(self.peak_memory_bytes()?.saturating_sub(before))
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.kill();
        if let Some(folder) = std::env::var_os("SV_KEEP_LOGS") {
            let _ = fs::create_dir_all(&folder);
            let _ = fs::copy(self.log_path(), Path::new(&folder).join(format!("engine-{}.log", self.port)));
        } else if std::thread::current().name() != Some("main") || std::thread::panicking() {
            eprintln!(
                "--- end of the log of the engine on port {}\n{}",
                self.port,
                tail(&self.log_path(), 30)
            );
        }
    }
}
