//! Which cores each part runs on, and what it uses.

use std::fs;

use anyhow::{Result, ensure};
use kestrel::meter::usage_of;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

pub struct Cores {
    pub server: Vec<usize>,
    pub postgres: Vec<usize>,
    pub clients: Vec<usize>,
}

impl Cores {
    /// Eight each for the server and Postgres, or three fifths and one fifth of a small machine. This thread gets the rest.
    pub fn divide() -> Result<Cores> {
        let allowed = sched_getaffinity(THIS_THREAD)?;
        let all: Vec<_> = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect();
        let (server, rest) = all.split_at((all.len() * 3 / 5).min(8));
        let (postgres, clients) = rest.split_at((rest.len() / 2).min(8));
        ensure!(all.len() >= 3, "this needs three cores, and is meant for 24 or more");
        let [server, postgres, clients] = [server, postgres, clients].map(<[usize]>::to_vec);
        pin(&clients)?;
        Ok(Cores { server, postgres, clients })
    }

    /// What `start` spawns from this thread inherits `cores`, as under `taskset`.
    pub async fn on<T>(&self, cores: &[usize], start: impl Future<Output = Result<T>>) -> Result<T> {
        pin(cores)?;
        let started = start.await;
        pin(&self.clients)?;
        started
    }
}

fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|core| set.set(*core))?;
    Ok(sched_setaffinity(THIS_THREAD, &set)?)
}

/// Seconds for which these cores have been busy, whoever used them.
pub fn busy_seconds(cores: &[usize]) -> f64 {
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    let busy = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|core| cores.contains(core))?;
        let ticks: Vec<f64> = fields.flat_map(str::parse).collect();
        let &[user, nice, system, _idle, _disk, interrupts, soft, ..] = &ticks[..] else { return None };
        Some((user + nice + system + interrupts + soft) / 100.0)
    };
    stat.lines().filter_map(busy).sum()
}

/// A process and its descendants.
pub fn family(root: u32) -> Vec<u32> {
    let parent_of = |pid: u32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        Some((pid, stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse::<u32>().ok()?))
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let all: Vec<_> =
        entries.filter_map(|entry| parent_of(entry.file_name().to_str()?.parse().ok()?)).collect();
    let (mut family, mut next) = (vec![root], 0);
    while let Some(&member) = family.get(next) {
        family.extend(all.iter().filter(|(_, parent)| *parent == member).map(|(pid, _)| pid));
        next += 1;
    }
    family
}

pub fn cpu_seconds(pids: &[u32]) -> f64 {
    pids.iter().filter_map(|pid| usage_of(*pid)).map(|used| used.user_seconds + used.system_seconds).sum()
}

pub fn resident_mib(pids: &[u32]) -> u64 {
    pids.iter().filter_map(|pid| usage_of(*pid)).map(|used| used.resident_bytes).sum::<u64>() >> 20
}

/// Counts pages that the processes share only once. Reading it is too slow to do while timing.
pub fn proportional_mib(pids: &[u32]) -> u64 {
    let kib = |pid: &u32| {
        let sizes = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
        sizes.split_once("Pss:")?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    pids.iter().filter_map(kib).sum::<u64>() >> 10
}
