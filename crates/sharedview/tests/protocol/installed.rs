//! The files of a release, installed and used by an ordinary user who has no Rust.
//!
//! They are those in `$SV_DIST`, which `make dist-test` sets. Otherwise the test build is packed by the same script.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use sv_testbed::{Postgres, Process, Scratch, eventually, free_port, http_get};

use crate::client::{Client, PATIENCE};
use crate::{TASKS, dev, ids};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const NOBODY: u32 = 65534;
/// All that is on the user's path.
const PROGRAMS: [&str; 9] = ["sh", "env", "mkdir", "node", "npm", "npx", "tar", "gzip", "sha256sum"];

/// A home folder, with a copy of the release in `dist`.
struct User(Scratch);

impl User {
    fn new() -> Result<User> {
        let home = Scratch::new("user")?;
        fs::set_permissions(home.path(), fs::Permissions::from_mode(0o777))?;
        match std::env::var_os("SV_DIST") {
            Some(dist) => output(Command::new("cp").arg("-r").arg(dist).arg(home.join("dist")))?,
            None => {
                let pack = [&format!("{ROOT}/packaging/pack.mjs"), env!("CARGO_BIN_EXE_sharedview")];
                output(Command::new("node").args(pack).arg(home.join("dist")))?
            }
        };
        fs::create_dir(home.join("bin"))?;
        for program in PROGRAMS {
            let found = output(Command::new("sh").args(["-c", "command -v $0", program]))?;
            symlink(found.trim(), home.join("bin").join(program))?;
        }
        Ok(User(home))
    }

    fn shell(&self, script: &str) -> Command {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-ec", script]).current_dir(self.0.path()).env_clear();
        shell.env("HOME", self.0.path()).env("PATH", self.0.join("bin")).env("npm_config_offline", "true");
        if geteuid().is_root() {
            shell.uid(NOBODY).gid(NOBODY);
        }
        shell
    }

    fn run(&self, script: &str) -> Result<String> {
        output(&mut self.shell(script))
    }
}

fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// A process with its descendants, which a terminal would signal together.
struct Job(Process);

impl Job {
    fn signal(&self, signal: Signal) {
        _ = kill_process_group(Pid::from_raw(self.0.pid() as i32).unwrap(), signal);
    }

    async fn exit_code(&mut self) -> Result<Option<i32>> {
        let ended = || std::future::ready(self.0.exit_status().context("it still runs"));
        Ok(eventually("the process to end", PATIENCE, ended).await?.code())
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        if std::thread::panicking() || self.0.exit_status().is_none() {
            self.signal(Signal::KILL);
        }
    }
}

/// Takes a first sync and then a live change.
async fn syncs(client: &Client, postgres: &Postgres, secret: &str) -> Result<()> {
    let path = format!("/v1/shape?table=tasks&secret={secret}");
    let first = client.get(&format!("{path}&offset=-1")).await;
    assert_eq!(ids(&first.messages()), [1, 2]);
    let mut events = client.events(&path, &first).await;
    postgres.execute("UPDATE tasks SET title = md5(title) WHERE id = 2").await?;
    assert_eq!(ids(&events.changes().await), [2]);
    Ok(())
}

#[tokio::test]
async fn the_packed_files_work_for_an_ordinary_user_with_no_rust() -> Result<()> {
    let (user, postgres) = (User::new()?, Postgres::start().await?);
    postgres.execute(TASKS).await?;
    assert!(user.run("command -v cargo || command -v rustc").is_err());
    assert_eq!(user.run("cd dist; sha256sum --check SHA256SUMS")?.matches(": OK").count(), 4);
    the_npm_packages_work(&user, &postgres).await?;
    the_archive_works_as_its_unit_runs_it(&user, &postgres).await
}

async fn the_npm_packages_work(user: &User, postgres: &Postgres) -> Result<()> {
    let version = format!("sharedview {}\n", env!("CARGO_PKG_VERSION"));
    user.run("echo {} > package.json; npm install --ignore-scripts ./dist/*.tgz")?;
    assert_eq!(user.run("npx sharedview --version")?, version);
    assert_eq!(user.shell("npx sharedview --no-such-flag").output()?.status.code(), Some(2));
    // The adapters' libraries are optional, and the one for PGlite imports only its types.
    for (name, path) in [("createClient", ""), ("pgliteStore", "/pglite")] {
        user.run(&format!(
            r#"node --input-type=module -e 'import {{ {name} }} from "@sharedview/client{path}"'"#
        ))?;
    }

    // Ctrl-C reaches the whole job.
    let (process, client) = dev::start(&mut user.shell("exec npx sharedview dev"), postgres, &user.0).await?;
    let mut job = Job(process);
    syncs(&client, postgres, "").await?;
    assert!(
        user.run(&format!("npx sharedview status --listen 127.0.0.1:{}", client.port))?.contains("active")
    );
    job.signal(Signal::INT);
    job.exit_code().await?;

    // A supervisor signals only the launcher. The engine could not start if the last were still running.
    let launcher = &mut user.shell("exec node_modules/.bin/sharedview dev");
    let (process, client) = dev::start(launcher, postgres, &user.0).await?;
    let mut job = Job(process);
    job.0.terminate();
    assert_eq!(job.exit_code().await?, Some(0));
    assert!(http_get(client.port, "/v1/health").await.is_err());

    // Once it is in a registry, `npx` in an empty folder must find the binary's package by itself.
    let port = free_port()?;
    let mut registry = Command::new("node");
    registry
        .arg(Path::new(ROOT).join("packaging/test-registry.mjs"))
        .arg(user.0.join("dist"))
        .arg(port.to_string());
    let _registry = Process::spawn(&mut registry, &user.0.join("registry.log"))?;
    eventually("the registry", PATIENCE, async || http_get(port, "/").await).await?;
    let empty = Scratch::new("empty")?;
    let mut npx = user.shell("npx --yes sharedview --version");
    npx.env("npm_config_registry", format!("http://127.0.0.1:{port}")).env("npm_config_offline", "false");
    assert_eq!(output(npx.current_dir(empty.path()))?, version);
    Ok(())
}

/// No systemd runs here, so this runs the unit's command with the variables that it would be given.
async fn the_archive_works_as_its_unit_runs_it(user: &User, postgres: &Postgres) -> Result<()> {
    user.run("mkdir unpacked; tar -xzf dist/*.tar.gz -C unpacked --strip-components=1")?;
    let read = |name: &str| fs::read_to_string(user.0.join("unpacked").join(name));
    assert!(read("THIRD-PARTY-NOTICES")?.contains("===== tokio "));
    let (unit, settings) = (read("sharedview.service")?, read("sharedview.env")?);
    let values = |key: &'static str| unit.lines().filter_map(move |line| line.strip_prefix(key));
    let command = values("ExecStart=").next().context("no ExecStart")?.replace("/usr/local/bin", "unpacked");

    let (port, secret) = (free_port()?, "sixteen-bytes-long");
    let mut service = user.shell(&format!("exec {command}"));
    for line in values("Environment=").chain(settings.lines().filter(|line| !line.starts_with('#'))) {
        let name = line.split('=').next().unwrap();
        let value = match name {
            "SHAREDVIEW_DATABASE_URL" => postgres.url(),
            "SHAREDVIEW_SECRET" => secret.into(),
            "SHAREDVIEW_LISTEN" => format!("127.0.0.1:{port}"),
            "SHAREDVIEW_DATA_DIR" => "state".into(),
            _ => panic!("the test has no value for {name}"),
        };
        service.env(name, value);
    }
    let mut job = Job(Process::spawn(&mut service, &user.0.join("service.log"))?);
    let is_healthy = async || {
        ensure!(http_get(port, "/v1/health").await?.0 == 200);
        Ok(())
    };
    eventually("health", PATIENCE, is_healthy).await?;
    syncs(&Client::new(port), postgres, secret).await?;
    job.0.terminate();
    assert_eq!(job.exit_code().await?, Some(0));
    Ok(())
}
