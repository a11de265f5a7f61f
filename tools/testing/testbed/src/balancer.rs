//! A real HAProxy or nginx in front of serve nodes.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::{Process, Scratch, tail};
use crate::{eventually, http_get, install};

pub struct Balancer {
    _process: Process,
    port: u16,
    _scratch: Scratch,
}

impl Balancer {
    /// HAProxy, which sends each request to the next healthy node.
    pub async fn start(port: u16, serve_ports: impl IntoIterator<Item = u16>) -> Result<Self> {
        let server = |port| format!("    server serve-{port} 127.0.0.1:{port}\n");
        let servers: String = serve_ports.into_iter().map(server).collect();
        let configuration = format!("{}    bind 127.0.0.1:{port}\n{servers}", include_str!("haproxy.cfg"));
        Self::run("haproxy", &["-db", "-f"], configuration, port).await
    }

    /// nginx, which also caches, and says whether it did in `x-cache`.
    pub async fn caching(port: u16, serve_ports: impl IntoIterator<Item = u16>) -> Result<Self> {
        let servers: String =
            serve_ports.into_iter().map(|port| format!("server 127.0.0.1:{port} max_fails=0; ")).collect();
        let configuration =
            include_str!("nginx.conf").replace("@servers@", &servers).replace("@port@", &port.to_string());
        let arguments = ["-p", ".", "-e", "stderr", "-g", "daemon off; master_process off;", "-c"];
        Self::run("nginx", &arguments, configuration, port).await
    }

    /// Returns once a health check passes through it.
    async fn run(name: &'static str, arguments: &[&str], configuration: String, port: u16) -> Result<Self> {
        let scratch = Scratch::new(name)?;
        let (file, log) = (scratch.join("configuration"), scratch.join("log"));
        fs::write(&file, configuration)?;
        let mut command = tokio::task::spawn_blocking(|| install::debian_program(name)).await??;
        let process = Process::spawn(command.args(arguments).arg(file).current_dir(scratch.path()), &log)?;
        let healthy = || async {
            ensure!(http_get(port, "/v1/health").await?.0 == 200, "no serve node is healthy");
            Ok(())
        };
        eventually(name, Duration::from_secs(30), healthy).await.with_context(|| tail(&log, 20))?;
        Ok(Self { _process: process, port, _scratch: scratch })
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }
}
