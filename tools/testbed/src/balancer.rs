//! A real HAProxy in front of serve nodes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::{Process, Scratch, run, tail};
use crate::{eventually, http_get, install};

/// All but the addresses.
const CONFIGURATION: &str = include_str!("haproxy.cfg");

/// Sends each request to the next healthy node.
pub struct Balancer {
    _process: Process,
    port: u16,
    _scratch: Scratch,
}

impl Balancer {
    /// Returns once a health check passes through it.
    pub async fn start(port: u16, serve_ports: impl IntoIterator<Item = u16>) -> Result<Self> {
        let scratch = Scratch::new("haproxy")?;
        let (file, log) = (scratch.join("haproxy.cfg"), scratch.join("log"));
        let servers =
            serve_ports.into_iter().map(|port| format!("    server serve-{port} 127.0.0.1:{port}\n"));
        fs::write(
            &file,
            format!("{CONFIGURATION}    bind 127.0.0.1:{port}\n{}", String::from_iter(servers)),
        )?;
        let mut command = tokio::task::spawn_blocking(haproxy).await??;
        let process = Process::spawn(command.arg("-db").arg("-f").arg(file), &log)?;
        let healthy = || async {
            ensure!(http_get(port, "/v1/health").await?.0 == 200, "no serve node is healthy");
            Ok(())
        };
        eventually("HAProxy", Duration::from_secs(30), healthy).await.with_context(|| tail(&log, 20))?;
        Ok(Self { _process: process, port, _scratch: scratch })
    }

    pub fn url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }
}

/// The machine's own, or else Debian's packages unpacked into the cache, which needs no privileges.
fn haproxy() -> Result<Command> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    let folders = std::env::split_paths(&path).chain([PathBuf::from("/usr/sbin")]);
    if let Some(program) = folders.map(|folder| folder.join("haproxy")).find(|program| program.is_file()) {
        return Ok(Command::new(program));
    }
    let root =
        install::cached("haproxy", unpack).context("install HAProxy, which is fetched only with apt")?;
    let libraries =
        ["usr/lib", "lib"].map(|lib| root.join(format!("{lib}/{}-linux-gnu", std::env::consts::ARCH)));
    let mut command = Command::new(root.join("usr/sbin/haproxy"));
    command
        .env("LD_LIBRARY_PATH", std::env::join_paths(libraries.into_iter().chain([root.join("usr/lib")]))?);
    Ok(command)
}

fn unpack(root: &Path) -> Result<()> {
    let apt = root.join("apt");
    for folder in ["lists/partial", "archives/partial"] {
        fs::create_dir_all(apt.join(folder))?;
    }
    let private =
        [format!("Dir::State::Lists={}/lists", apt.display()), format!("Dir::Cache={}", apt.display())];
    let apt_get = |arguments: &[&str]| {
        let options = ["-o", &private[0], "-o", &private[1], "-o", "Debug::NoLocking=1"];
        run(Command::new("apt-get").args(options).args(arguments))
    };
    apt_get(&["update"])?;
    apt_get(&["install", "--download-only", "--yes", "--no-install-recommends", "haproxy"])?;
    for entry in fs::read_dir(apt.join("archives"))? {
        let package = entry?.path();
        if package.extension().is_some_and(|extension| extension == "deb") {
            run(Command::new("dpkg-deb").arg("--extract").arg(package).arg(root))?;
        }
    }
    Ok(fs::remove_dir_all(apt)?)
}
