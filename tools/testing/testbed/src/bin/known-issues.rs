//! `make known-issues`: runs the scripts in `tests/known-issues`. Each shows an open bug, and is expected to fail.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use serde_json::{Map, Value};
use sv_testbed::{Process, Scratch, engine_binary, free_port, install};

/// No script starts servers on more ports than this.
const PORTS: usize = 200;
const PATIENCE: Duration = Duration::from_secs(600);
/// The cores that a script gets, unless `expected.json` says.
const CORES: u64 = 3;
/// Scripts read the metrics, and leave Postgres's limit on slots unset.
const SWITCHES: [&str; 2] = ["SHAREDVIEW_OPEN_METRICS", "SHAREDVIEW_UNBOUNDED_SLOT"];
/// What scripts say if even their control is late.
const TOO_SLOW: [&str; 2] = ["the machine is too busy", "the control"];

/// Fails unless each script fails in the way that `expected.json` says.
#[derive(Parser)]
struct Options {
    /// The folder of the scripts.
    folder: PathBuf,
    /// Run only the scripts whose names contain one of these.
    only: Vec<String>,
    /// Run the scripts that measure time or memory, in place of the others.
    #[arg(long)]
    timed: bool,
}

struct Script {
    name: String,
    /// A part of the message with which it fails.
    says: String,
    /// Its verdict depends on how fast the machine is.
    is_timed: bool,
    /// What a timed script says, besides [`TOO_SLOW`], if the machine did not keep the pace that its set-up needs.
    if_busy: Option<String>,
    needs_namespaces: bool,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    FailedAsExpected,
    /// This machine was fast enough to hide the bug, or so slow that the script's control was late too.
    Inconclusive,
    Passed,
    FailedOtherwise,
}

impl Script {
    fn judge(&self, status: Option<i32>, output: &str) -> Verdict {
        let failure = output.lines().last().filter(|line| line.starts_with("FAIL"));
        match status {
            Some(1) if failure.is_some_and(|line| line.contains(&self.says)) => Verdict::FailedAsExpected,
            Some(0) if self.is_timed => Verdict::Inconclusive,
            Some(2)
                if self.is_timed
                    && TOO_SLOW.into_iter().chain(self.if_busy.as_deref()).any(|it| output.contains(it)) =>
            {
                Verdict::Inconclusive
            }
            Some(0) => Verdict::Passed,
            _ => Verdict::FailedOtherwise,
        }
    }
}

/// A copy of the scripts, beside the packages that they import, and the programs that they start.
struct Bench {
    copy: Scratch,
    variables: Vec<(&'static str, PathBuf)>,
    /// Whether this user may make network and mount namespaces.
    has_namespaces: bool,
}

/// A cached folder with the packages that this one's `package.json` names.
fn packages(folder: &Path) -> Result<PathBuf> {
    let read = |name| fs::read_to_string(folder.join(name));
    let (manifest, lock) = (read("package.json")?, read("package-lock.json")?);
    let files = [("package.json", &manifest[..]), ("package-lock.json", &lock[..])];
    install::built(&files, "npm ci --ignore-scripts --no-audit")
}

/// Writes a program that runs the command with its variables.
fn write_launcher(path: &Path, command: &Command) -> Result<()> {
    let variables = command
        .get_envs()
        .filter_map(|(name, value)| Some(format!("{}='{}' ", name.display(), value?.display())));
    let (variables, program) = (String::from_iter(variables), command.get_program().display());
    fs::write(path, format!("#!/bin/sh\n{variables}exec '{program}' \"$@\"\n"))?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o755))?)
}

impl Bench {
    fn new(folder: &Path) -> Result<Bench> {
        let (copy, project) = (Scratch::new("known-issues")?, folder.join("../..").canonicalize()?);
        symlink(packages(folder)?.join("node_modules"), copy.join("node_modules"))?;
        let copied = Command::new("cp").arg("-rn").arg(folder.join(".")).arg(copy.path()).status()?;
        ensure!(copied.success(), "cannot copy {}", folder.display());
        let programs = copy.join("programs");
        fs::create_dir(&programs)?;
        for (name, command) in [
            ("chromium", install::chromium()?),
            ("haproxy", install::debian_program("haproxy")?),
            ("nginx", install::debian_program("nginx")?),
            ("nft", install::debian_program_at("nftables", "usr/sbin/nft")?),
            ("ip", install::debian_program_at("iproute2", "bin/ip")?),
        ] {
            write_launcher(&programs.join(name), &command)?;
        }
        let variables = vec![
            ("SHAREDVIEW", engine_binary()?.canonicalize()?),
            ("SHAREDVIEW_CLIENT", project.join("clients/typescript")),
            ("CLIENTS", packages(&project.join("tests/clients"))?),
            ("PROJECT", project),
            ("PG_BIN", install::postgres(18)?),
            ("FULL_PG_BIN", install::postgres_clients()?),
            ("OLD_PG_BIN", install::upgradable_postgres()?),
            ("NATS_SERVER", install::nats_server()?),
            ("CHROMIUM", programs.join("chromium")),
            ("PATH", format!("{}:{}", programs.display(), std::env::var("PATH")?).into()),
        ];
        let has_namespaces = Command::new("unshare").args(["-nm", "true"]).output()?.status.success();
        Ok(Bench { copy, variables, has_namespaces })
    }

    fn run(&self, script: &Script, ports: &str) -> Result<Verdict> {
        if script.needs_namespaces && !self.has_namespaces {
            println!("{}: not run, since it needs root", script.name);
            return Ok(Verdict::Inconclusive);
        }
        let (scratch, began) = (Scratch::new("known-issue")?, Instant::now());
        let mut node = Command::new("node");
        node.arg(format!("{}.mjs", script.name)).current_dir(self.copy.path());
        node.envs(self.variables.clone()).env("PORTS", ports).env("SCRATCH", scratch.path());
        node.envs(SWITCHES.map(|name| (name, "true")));
        let mut node = Process::spawn(&mut node, &scratch.join("log"))?;
        let status = loop {
            match node.exit_status() {
                Some(status) => break status,
                None if began.elapsed() > 2 * PATIENCE => bail!("{} does not stop", script.name),
                // On this signal a script stops its servers.
                None if began.elapsed() > PATIENCE => node.terminate(),
                None => {}
            }
            std::thread::sleep(Duration::from_millis(100));
        };
        let output = String::from_utf8_lossy(&fs::read(scratch.join("log"))?).into_owned();
        let verdict = script.judge(status.code(), &output);
        let evidence = match verdict {
            Verdict::FailedOtherwise => output.trim_end(),
            _ => output.lines().last().unwrap_or_default(),
        };
        println!("{}: {verdict:?} in {} s\n    {evidence}", script.name, began.elapsed().as_secs());
        Ok(verdict)
    }

    fn run_all(&self, scripts: VecDeque<Script>, cores_each: usize) -> Result<Vec<Verdict>> {
        let at_once = (std::thread::available_parallelism()?.get() / cores_each).clamp(1, 12);
        let (queue, verdicts) = (Mutex::new(scripts), Mutex::new(Vec::new()));
        let next = || queue.lock().unwrap().pop_front();
        let work = || {
            let ports = (0..PORTS).map(|_| Ok(free_port()?.to_string())).collect::<Result<Vec<_>>>()?;
            while let Some(script) = next() {
                let verdict = self.run(&script, &ports.join(","))?;
                verdicts.lock().unwrap().push(verdict);
            }
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let workers = Vec::from_iter((0..at_once).map(|_| scope.spawn(work)));
            workers.into_iter().try_for_each(|worker| worker.join().unwrap())
        })?;
        Ok(verdicts.into_inner()?)
    }
}

fn main() -> Result<()> {
    let Options { folder, only, timed } = Options::parse();
    let expected: Map<String, Value> = serde_json::from_slice(&fs::read(folder.join("expected.json"))?)?;
    let mut by_cores = BTreeMap::<u64, VecDeque<Script>>::new();
    for (name, entry) in expected {
        let says = entry["says"].as_str().with_context(|| format!("{name} has no `says`"))?.to_owned();
        let if_busy = entry["if_busy"].as_str().map(String::from);
        let (is_timed, needs_namespaces) = (entry["timed"] == true, entry["root"] == true);
        if is_timed == timed && (only.is_empty() || only.iter().any(|part| name.contains(part))) {
            let queue = by_cores.entry(entry["cores"].as_u64().unwrap_or(CORES)).or_default();
            queue.push_back(Script { name, says, is_timed, if_busy, needs_namespaces });
        }
    }
    ensure!(
        only.is_empty() || !by_cores.is_empty(),
        "no {} script has such a name",
        if timed { "timed" } else { "untimed" }
    );
    let bench = Bench::new(&folder)?;
    let mut verdicts = Vec::new();
    for (cores, scripts) in by_cores {
        verdicts.extend(bench.run_all(scripts, cores as usize)?);
    }

    let count = |wanted| verdicts.iter().filter(|verdict| **verdict == wanted).count();
    let (as_expected, inconclusive) = (count(Verdict::FailedAsExpected), count(Verdict::Inconclusive));
    let unexpected = verdicts.len() - as_expected - inconclusive;
    println!("{as_expected} failed as expected, {inconclusive} were inconclusive, {unexpected} were neither");
    ensure!(
        count(Verdict::Passed) == 0,
        "a script passes. If its bug is fixed, it is no longer a known issue"
    );
    ensure!(unexpected == 0, "a script failed, but not in the way that expected.json says");
    Ok(())
}

#[test]
fn a_script_must_fail_for_its_own_reason() {
    let script = |is_timed| Script {
        name: "a".into(),
        says: "got a 400".into(),
        is_timed,
        if_busy: None,
        needs_namespaces: false,
    };
    for script in [script(false), script(true)] {
        assert_eq!(script.judge(Some(1), "FAIL a: it got a 400\n"), Verdict::FailedAsExpected);
        assert_eq!(script.judge(Some(1), "FAIL a: it got a wrong row\n"), Verdict::FailedOtherwise);
        assert_eq!(script.judge(Some(1), "Error: it got a 400\n"), Verdict::FailedOtherwise);
        assert_eq!(script.judge(Some(2), "set-up failed: it got a 400\n"), Verdict::FailedOtherwise);
        assert_eq!(script.judge(None, ""), Verdict::FailedOtherwise);
    }
    assert_eq!(script(false).judge(Some(0), "ok a\n"), Verdict::Passed);
    assert_eq!(script(true).judge(Some(0), "ok a\n"), Verdict::Inconclusive);
}
