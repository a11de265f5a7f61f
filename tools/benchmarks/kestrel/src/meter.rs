//! CPU, memory and disk, as the kernel counts them.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use nix::unistd::{SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

use crate::control::{Part, Peer};

/// Processes in these roles are measured, but are not the engine's.
pub const OUTSIDE_ENGINE: [&str; 7] =
    ["postgres", "walsender", "proxy", "clients", "writers", OTHERS, STOLEN];
/// The rest of the machine, which shows whether the run had it to itself.
const OTHERS: &str = "others";
/// The time for which a virtual machine's cores waited for the host's.
const STOLEN: &str = "stolen";

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub user_seconds: f64,
    /// Time in the kernel, which is mostly spent on sockets.
    pub system_seconds: f64,
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub free_disk_bytes: u64,
}

pub type Reading = BTreeMap<String, Usage>;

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
    pub fn read(&mut self, processes: &[(String, u32)], folders: &[(String, PathBuf)]) -> Reading {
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
        reading
    }
}

pub fn usage_of(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // Numbered as in proc(5).
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let ticks = sysconf(SysconfVar::CLK_TCK).ok()?? as f64;
    Some(Usage {
        user_seconds: field(14)? as f64 / ticks,
        system_seconds: field(15)? as f64 / ticks,
        resident_bytes: field(24)? * sysconf(SysconfVar::PAGE_SIZE).ok()?? as u64,
        ..Usage::default()
    })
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
    answer: Option<BoxFuture<'static, Result<(Peer, Reading)>>>,
    last: Reading,
}

impl RemoteMeter {
    const PATIENCE: Duration = Duration::from_millis(500);

    pub fn new(peer: Peer) -> RemoteMeter {
        RemoteMeter { answer: Some(Box::pin(Self::ask(peer))), last: Reading::new() }
    }

    async fn ask(mut peer: Peer) -> Result<(Peer, Reading)> {
        let reading = peer.ask(&()).await?;
        Ok((peer, reading))
    }

    pub async fn read(&mut self) -> &Reading {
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
