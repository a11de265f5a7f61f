//! CPU, memory and disk, as the kernel counts them.

mod threads;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use nix::unistd::{SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

pub use self::threads::Thread;
use crate::control::{Part, Peer};

/// Processes in these roles are measured, but are not the engine's.
pub const OUTSIDE_ENGINE: [&str; 8] =
    ["postgres", READS, "walsender", "proxy", GENERATOR, "writers", OTHERS, STOLEN];
/// The backends of Postgres that answer the engine's queries.
pub const READS: &str = "postgres_reads";
/// The workers.
pub const GENERATOR: &str = "clients";
/// The rest of the machine, which shows whether the run had it to itself.
const OTHERS: &str = "others";
/// The time for which a virtual machine's cores waited for the host's.
pub const STOLEN: &str = "stolen";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub user_seconds: f64,
    /// Time in the kernel, which is mostly spent on sockets.
    pub system_seconds: f64,
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub free_disk_bytes: u64,
}

impl Usage {
    pub fn seconds(&self) -> f64 {
        self.user_seconds + self.system_seconds
    }
}

pub type Reading = BTreeMap<String, Usage>;

/// One reading of one machine.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    pub roles: Reading,
    pub threads: Vec<Thread>,
}

pub fn add(reading: &mut Reading, role: &str, usage: Usage) {
    let total = reading.entry(role.to_owned()).or_default();
    total.user_seconds += usage.user_seconds;
    total.system_seconds += usage.system_seconds;
    total.resident_bytes += usage.resident_bytes;
    total.disk_bytes += usage.disk_bytes;
    total.free_disk_bytes += usage.free_disk_bytes;
}

/// Remembers the CPU time of processes that have ended, so that a role's total never falls.
#[derive(Default)]
pub struct Meter {
    processes: BTreeMap<u32, (String, Usage)>,
}

impl Meter {
    pub fn read(&mut self, processes: &[(String, u32)], folders: &[(String, PathBuf)]) -> Host {
        self.processes.values_mut().for_each(|(_, usage)| usage.resident_bytes = 0);
        for (role, pid) in processes {
            if let Some(usage) = usage_of(*pid) {
                self.processes.insert(*pid, (role.clone(), usage));
            }
        }
        let mut reading = Reading::new();
        self.processes.values().for_each(|(role, usage)| add(&mut reading, role, *usage));
        if let Some((mut others, stolen)) = machine_usage() {
            for usage in reading.values() {
                others.user_seconds -= usage.user_seconds;
                others.system_seconds -= usage.system_seconds;
            }
            add(&mut reading, OTHERS, others);
            add(&mut reading, STOLEN, Usage { system_seconds: stolen, ..Usage::default() });
        }
        for (role, folder) in folders {
            add(&mut reading, role, Usage { disk_bytes: disk_bytes(folder), ..Usage::default() });
        }
        // All of one machine's folders are taken to share a disk.
        if let Some((role, folder)) = folders.iter().find(|(_, folder)| folder.exists()) {
            let free =
                nix::sys::statvfs::statvfs(folder).map(|disk| disk.blocks_available() * disk.fragment_size());
            add(&mut reading, role, Usage { free_disk_bytes: free.unwrap_or(0), ..Usage::default() });
        }
        let threads = processes.iter().flat_map(|(role, pid)| threads::threads_of(role, *pid)).collect();
        Host { name: "coordinator".into(), roles: reading, threads }
    }
}

/// The `stat` file of a process or a thread.
struct Stat(String);

impl Stat {
    fn read(folder: &Path) -> Option<Stat> {
        fs::read_to_string(folder.join("stat")).ok().map(Stat)
    }

    fn name(&self) -> Option<&str> {
        Some(self.0.rsplit_once(") ")?.0.split_once('(')?.1)
    }

    /// They are numbered as in proc(5).
    fn field(&self, number: usize) -> Option<&str> {
        self.0.rsplit_once(") ")?.1.split(' ').nth(number - 3)
    }

    /// Outside the kernel, and in it.
    fn seconds(&self) -> Option<(f64, f64)> {
        let ticks = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
        let seconds = |number| Some(self.field(number)?.parse::<f64>().ok()? / ticks);
        seconds(14).zip(seconds(15))
    }
}

pub fn usage_of(pid: u32) -> Option<Usage> {
    let stat = Stat::read(format!("/proc/{pid}").as_ref())?;
    let (user_seconds, system_seconds) = stat.seconds()?;
    let resident_bytes = stat.field(24)?.parse::<u64>().ok()? * sysconf(SysconfVar::PAGE_SIZE).ok()?? as u64;
    Some(Usage { user_seconds, system_seconds, resident_bytes, ..Usage::default() })
}

/// The whole machine's, and the seconds that were [`STOLEN`].
fn machine_usage() -> Option<(Usage, f64)> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let ticks = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
    let seconds: Vec<f64> = stat.split_whitespace().skip(1).map_while(|field| field.parse().ok()).collect();
    let &[user, nice, system, _idle, _disk, interrupts, soft_interrupts, stolen, ..] = &seconds[..] else {
        return None;
    };
    let system_seconds = (system + interrupts + soft_interrupts) / ticks;
    Some((Usage { user_seconds: (user + nice) / ticks, system_seconds, ..Usage::default() }, stolen / ticks))
}

fn disk_bytes(folder: &Path) -> u64 {
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(bytes).sum()
}

/// The coordinator's end of [`serve`]. If a machine is slow to answer or has gone, its last reading is used.
pub struct RemoteMeter {
    /// The next reading. It is requested when first awaited, and is kept if the wait times out.
    answer: Option<BoxFuture<'static, Result<(Peer, Host)>>>,
    last: Host,
}

impl RemoteMeter {
    const PATIENCE: Duration = Duration::from_millis(500);

    pub fn new(peer: Peer) -> RemoteMeter {
        RemoteMeter { answer: Some(Box::pin(Self::ask(peer))), last: Host::default() }
    }

    async fn ask(mut peer: Peer) -> Result<(Peer, Host)> {
        let reading = Host { name: peer.host.to_string(), ..peer.ask(&()).await? };
        Ok((peer, reading))
    }

    pub async fn read(&mut self) -> &Host {
        let Some(answer) = &mut self.answer else { return &self.last };
        match tokio::time::timeout(Self::PATIENCE, answer).await {
            Ok(Ok((peer, last))) => *self = RemoteMeter { last, ..RemoteMeter::new(peer) },
            Ok(Err(_)) => self.answer = None,
            Err(_) => {}
        }
        &self.last
    }
}

/// Reports on another machine's processes until the run ends.
pub async fn serve(
    coordinator: &str,
    processes: &[(String, u32)],
    pid_files: &[(String, PathBuf)],
    folders: &[(String, PathBuf)],
) -> Result<()> {
    let mut peer = Peer::join(coordinator, Part::Meter).await?;
    let mut meter = Meter::default();
    while peer.receive::<()>().await.is_ok() {
        let read = |(role, file): &(String, PathBuf)| {
            Some((role.clone(), fs::read_to_string(file).ok()?.trim().parse().ok()?))
        };
        let processes = Vec::from_iter(processes.iter().cloned().chain(pid_files.iter().filter_map(read)));
        peer.send(&meter.read(&processes, folders)).await?;
    }
    Ok(())
}
