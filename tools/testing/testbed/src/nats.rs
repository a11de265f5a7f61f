//! Throwaway NATS servers with JetStream.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::process::{Process, Scratch, run, tail};
use crate::{Link, Proxy, eventually, free_port, http_get, install};

#[derive(Clone, Debug, Default)]
pub struct NatsOptions {
    /// Added to each server's configuration file: authorization, TLS, limits.
    pub configuration: String,
    /// Servers reach each other through [`Nats::route_proxy`].
    pub proxy_routes: bool,
}

struct Server {
    process: Option<Process>,
    port: u16,
    route_port: u16,
    monitor_port: u16,
    route_proxy: Option<Proxy>,
}

impl Server {
    /// What it reports of its own replicas.
    async fn streams(&self) -> Result<Vec<Value>> {
        let report: Value = serde_json::from_str(&http_get(self.monitor_port, "/jsz?streams=1").await?.1)?;
        let accounts = report["account_details"].as_array().into_iter().flatten();
        Ok(accounts.filter_map(|account| account["stream_detail"].as_array()).flatten().cloned().collect())
    }
}

/// One server, or a cluster of them, that fsyncs every write. Servers are numbered from 0.
pub struct Nats {
    servers: Vec<Server>,
    program: PathBuf,
    /// A change to these takes effect at the next restart.
    pub options: NatsOptions,
    scratch: Scratch,
}

impl Nats {
    pub async fn start(servers: usize) -> Result<Self> {
        Self::start_with(servers, NatsOptions::default()).await
    }

    pub async fn start_with(servers: usize, options: NatsOptions) -> Result<Self> {
        let program = tokio::task::spawn_blocking(install::nats_server).await??;
        let mut nats = Self { servers: Vec::new(), program, options, scratch: Scratch::new("nats")? };
        for _ in 0..servers {
            let (port, route_port, monitor_port) = (free_port()?, free_port()?, free_port()?);
            let route_proxy = nats.options.proxy_routes.then(|| Proxy::start(route_port)).transpose()?;
            nats.servers.push(Server { process: None, port, route_port, monitor_port, route_proxy });
        }
        for index in 0..servers {
            nats.restart(index).await?;
        }
        nats.wait_until_ready().await?;
        Ok(nats)
    }

    pub fn server_count(&self) -> usize {
        self.servers.len()
    }

    /// Every server's URL, separated by commas.
    pub fn url(&self) -> String {
        (0..self.servers.len()).map(|index| self.url_of(index)).collect::<Vec<_>>().join(",")
    }

    pub fn url_of(&self, index: usize) -> String {
        format!("nats://127.0.0.1:{}", self.port(index))
    }

    pub fn port(&self, index: usize) -> u16 {
        self.servers[index].port
    }

    /// The server's process while it runs, to pause it or to ask for its id.
    pub fn process(&self, index: usize) -> Option<&Process> {
        self.servers[index].process.as_ref()
    }

    /// What the other servers' connections to this one pass through.
    pub fn route_proxy(&self, index: usize) -> Option<&Proxy> {
        self.servers[index].route_proxy.as_ref()
    }

    /// Cuts or heals the route between two servers, and no other. It needs `proxy_routes`.
    pub fn set_route_cut(&self, [one, other]: [usize; 2], is_cut: bool) -> Result<()> {
        for (from, to) in [(one, other), (other, one)] {
            let pid = self.process(from).map(Process::pid);
            let link = Link { cut_client: pid.filter(|_| is_cut), ..Link::default() };
            self.route_proxy(to).context("the routes are not proxied")?.set(link);
        }
        Ok(())
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.scratch.join(format!("data-{index}"))
    }

    pub fn log_path(&self, index: usize) -> PathBuf {
        self.scratch.join(format!("log-{index}"))
    }

    /// Ends the process with SIGKILL.
    pub fn kill(&mut self, index: usize) {
        self.servers[index].process = None;
    }

    /// Shuts the server down cleanly, and waits until it has exited.
    pub async fn stop(&mut self, index: usize) -> Result<()> {
        let Some(mut process) = self.servers[index].process.take() else { return Ok(()) };
        process.terminate();
        let exited = || std::future::ready(process.exit_status().map(drop).context("it still runs"));
        eventually("NATS to exit", Duration::from_secs(60), exited).await
    }

    /// Kills the server and empties its disk.
    pub fn wipe(&mut self, index: usize) -> Result<()> {
        self.kill(index);
        Ok(fs::remove_dir_all(self.data_dir(index))?)
    }

    /// Copies the disk of a running server, which is paused meanwhile.
    pub fn back_up(&self, index: usize) -> Result<()> {
        let process = self.process(index).context("the server is not running")?;
        process.pause();
        let copied = run(Command::new("cp").arg("-a").arg(self.data_dir(index)).arg(self.backup_dir(index)));
        process.resume();
        copied.map(drop)
    }

    /// Kills the server, and puts back the disk that [`Nats::back_up`] copied.
    pub fn restore(&mut self, index: usize) -> Result<()> {
        self.wipe(index)?;
        Ok(fs::rename(self.backup_dir(index), self.data_dir(index))?)
    }

    fn backup_dir(&self, index: usize) -> PathBuf {
        self.scratch.join(format!("backup-{index}"))
    }

    /// Kills the server if it runs, starts it, and waits until it listens. It may have no quorum yet.
    pub async fn restart(&mut self, index: usize) -> Result<()> {
        self.kill(index);
        let configuration = self.scratch.join(format!("{index}.conf"));
        fs::write(&configuration, self.configuration(index))?;
        let mut command = Command::new(&self.program);
        let log = self.log_path(index);
        self.servers[index].process = Some(Process::spawn(command.arg("-c").arg(configuration), &log)?);
        let address = ("127.0.0.1", self.port(index));
        let listens = || async { Ok(tokio::net::TcpStream::connect(address).await.map(drop)?) };
        eventually("NATS to listen", Duration::from_secs(60), listens).await.with_context(|| tail(&log, 20))
    }

    fn configuration(&self, index: usize) -> String {
        let Server { port, route_port, monitor_port, .. } = &self.servers[index];
        let store = self.data_dir(index);
        let mut text = format!(
            "server_name: n{index}\nlisten: 127.0.0.1:{port}\nhttp: 127.0.0.1:{monitor_port}\n\
             jetstream {{ store_dir: {store:?}, sync_interval: always }}\n{}\n",
            self.options.configuration
        );
        let route = |server: &Server| server.route_proxy.as_ref().map_or(server.route_port, Proxy::port);
        let routes: Vec<_> = self.servers.iter().map(|s| format!("nats://127.0.0.1:{}", route(s))).collect();
        if routes.len() > 1 {
            // Clients are not told of other servers, so a test decides which ones each can reach.
            text += &format!(
                "cluster {{ name: testbed, listen: 127.0.0.1:{route_port}, advertise: \"127.0.0.1:{}\", \
                 no_advertise: true, routes: {routes:?} }}\n",
                route(&self.servers[index])
            );
        }
        text
    }

    /// Waits until JetStream is healthy on every running server.
    pub async fn wait_until_ready(&self) -> Result<()> {
        for (index, server) in self.servers.iter().enumerate().filter(|(_, s)| s.process.is_some()) {
            let healthy = || async {
                let (status, body) = http_get(server.monitor_port, "/healthz").await?;
                ensure!(status == 200, "{body}");
                Ok(())
            };
            let outcome = eventually("JetStream", Duration::from_secs(120), healthy).await;
            outcome.with_context(|| tail(&self.log_path(index), 20))?;
        }
        Ok(())
    }

    /// The last sequence number and the bytes of each server's replica of a stream. It fails if a server has none.
    pub async fn replica_sizes(&self, stream: &str) -> Result<Vec<(u64, u64)>> {
        let mut sizes = Vec::new();
        for server in &self.servers {
            let replica = server.streams().await?.into_iter().find(|it| it["name"] == stream);
            let size =
                replica.and_then(|it| it["state"]["last_seq"].as_u64().zip(it["state"]["bytes"].as_u64()));
            sizes.push(size.context("a server has no replica")?);
        }
        Ok(sizes)
    }

    /// Drops all but a stream's last few messages, as `nats stream purge --keep` does.
    pub async fn purge(&self, stream: &str, keep: u64) -> Result<()> {
        let (mut socket, request) =
            (TcpStream::connect(("127.0.0.1", self.port(0))).await?, format!("{{\"keep\":{keep}}}"));
        let publish = format!("PUB $JS.API.STREAM.PURGE.{stream} reply {}\r\n{request}", request.len());
        socket.write_all(format!("CONNECT {{}}\r\nSUB reply 1\r\n{publish}\r\n").as_bytes()).await?;
        let mut lines = BufReader::new(socket).lines();
        while !lines.next_line().await?.context("NATS hung up")?.starts_with("MSG") {}
        let reply = lines.next_line().await?.unwrap_or_default();
        ensure!(reply.contains("\"success\":true"), "{reply}");
        Ok(())
    }

    /// The server that leads the stream with the most messages, as the first running server knows it.
    pub async fn stream_leader(&self) -> Result<usize> {
        let server = self.servers.iter().find(|s| s.process.is_some()).context("no server runs")?;
        let streams = server.streams().await?.into_iter();
        let busiest =
            streams.max_by_key(|stream| stream["state"]["last_seq"].as_u64()).context("no stream")?;
        let name = busiest["cluster"]["leader"].as_str().context("the stream has no leader")?;
        Ok(name.trim_start_matches('n').parse()?)
    }
}
