//! Child processes and folders that do not outlive their owner, however it ends.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

/// A shell that runs a script if this process dies: it waits for the end of a pipe that only we hold.
struct Reaper(Child);

impl Reaper {
    fn new(script: &str, argument: impl AsRef<std::ffi::OsStr>) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("read _; {script}"), "reaper"]).arg(argument);
        // In a group of its own, so that Ctrl-C does not reach it.
        shell.process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(shell.spawn().context("starting sh")?))
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A running program, ended when this is dropped or when this process dies.
pub struct Process {
    child: Child,
    last_signal: Signal,
    reaper: Option<Reaper>,
}

impl Process {
    /// Starts `command`, appending its output to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        Self::spawn_ended_by(Signal::KILL, command, log)
    }

    pub(crate) fn spawn_ended_by(last_signal: Signal, command: &mut Command, log: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("starting {:?}", command.get_program()))?;
        let mut process = Self { child, last_signal, reaper: None };
        let script = format!("kill -{} $1; kill -CONT $1", last_signal.as_raw());
        process.reaper = Some(Reaper::new(&script, process.pid().to_string())?);
        Ok(process)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.child.try_wait().ok().flatten()?;
        self.reaper = None;
        Some(status)
    }

    /// Freezes the process with SIGSTOP.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Wakes the process with SIGCONT.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// Sends SIGTERM, without waiting for the process to end.
    pub fn terminate(&self) {
        self.signal(Signal::TERM);
    }

    pub(crate) fn signal(&self, which: Signal) {
        // A process without a reaper has already been waited for, so its id may belong to another by now.
        if self.reaper.is_some() {
            signal(self.pid(), which);
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(self.last_signal);
        self.signal(Signal::CONT);
        let _ = self.child.wait();
    }
}

pub(crate) fn signal(pid: u32, which: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        let _ = kill_process(pid, which);
    }
}

/// A temporary folder that other users can enter, removed when this is dropped or when this process dies.
pub struct Scratch {
    folder: tempfile::TempDir,
    _reaper: Reaper,
}

impl Scratch {
    pub fn new(name: &str) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix(&format!("sharedview-{name}-")).tempdir()?;
        std::fs::set_permissions(folder.path(), std::os::unix::fs::PermissionsExt::from_mode(0o755))?;
        let _reaper = Reaper::new("sleep 2; rm -rf \"$1\"", folder.path())?;
        Ok(Self { folder, _reaper })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path().join(name)
    }
}

/// Runs a command to its end and returns what it printed.
pub(crate) fn run(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("running {:?}", command.get_program()))?;
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    // `pg_upgrade` gives its reasons on the standard output.
    ensure!(output.status.success(), "{command:?} failed: {stderr}{stdout}");
    Ok(stdout.into_owned())
}

/// The last lines of a log, for an error message.
pub(crate) fn tail(log: &Path, lines: usize) -> String {
    let text = String::from_utf8_lossy(&std::fs::read(log).unwrap_or_default()).into_owned();
    let all: Vec<_> = text.lines().collect();
    all[all.len().saturating_sub(lines)..].join("\n")
}

/// The CPU time that a process has used. It needs Linux.
pub fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    Ok(stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

pub fn resident_bytes(pid: u32) -> Result<f64> {
    let statm = std::fs::read_to_string(format!("/proc/{pid}/statm"))?;
    Ok(statm.split(' ').nth(1).context("no size")?.parse::<f64>()? * 4096.0)
}
