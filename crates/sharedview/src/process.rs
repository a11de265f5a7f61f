//! What the engine needs from the operating system.

use std::fs::{File, TryLockError};
use std::mem::ManuallyDrop;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::signal::unix::{SignalKind, signal};

/// File descriptors that authenticated clients may not use. They are for peers, the source, the log, and connections
/// that have not authenticated. The store has a share besides.
const RESERVED_FILES: u64 = 1024;
const MOST_STORE_FILES: u64 = 2048;

/// The lock on the data directory. Only the end of the process releases it, however that comes. So no stale lock is
/// left, and no thread of this process can still be writing when its successor begins.
pub struct DirectoryLock(ManuallyDrop<File>);

impl DirectoryLock {
    pub fn open(directory: &Path) -> Result<DirectoryLock> {
        let file = File::create(directory.join("lock"));
        let advice = || format!("cannot write to {}: give another --data-dir", directory.display());
        Ok(DirectoryLock(ManuallyDrop::new(file.with_context(advice)?)))
    }

    /// Returns false if another process has the lock.
    pub fn try_acquire(&self) -> Result<bool> {
        match self.0.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error).context("cannot lock --data-dir"),
        }
    }
}

/// Raises the soft limit on open files to the hard one, and says how many connections that leaves.
pub fn room_for_connections(has_store: bool) -> Result<usize> {
    let (clients, store) = share_files(file_limit()?);
    Ok(if has_store { clients } else { clients + store })
}

/// How many files the store may keep open.
pub fn room_for_store_files() -> Result<usize> {
    Ok(share_files(file_limit()?).1)
}

/// The memory of the machine, or of the container if the process is in one.
pub fn available_memory() -> Result<usize> {
    let (mut system, own) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let cgroup = system.process(own).and_then(Process::cgroup_limits);
    Ok(cgroup.map_or(system.total_memory(), |limits| limits.total_memory) as usize)
}

fn file_limit() -> Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")
}

/// The clients' share of the descriptors, and the store's.
fn share_files(limit: u64) -> (usize, usize) {
    let shared = limit - RESERVED_FILES.min(limit / 2);
    let store = MOST_STORE_FILES.min(shared / 16);
    ((shared - store).min(1 << 24) as usize, store as usize)
}

/// Waits for SIGTERM or Ctrl-C, and resolves with how long load balancers should be warned before the drain.
/// Ctrl-C gives no warning.
pub fn stop_signal(notice: Duration) -> Result<impl Future<Output = Duration>> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Ok(async move {
        let notice = tokio::select! {
            _ = terminate.recv() => notice,
            _ = interrupt.recv() => Duration::ZERO,
        };
        tracing::info!("draining");
        notice
    })
}

/// Makes every build end at a panic, as a release does. A task that died unnoticed would leave a node looking healthy.
pub fn abort_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print(panic);
        std::process::abort();
    }));
}

/// Huge pages save a cluster's large nodes about 7% of their CPU, but make a small process up to 70% larger. See
/// `journal/with-postgres.md`.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables, reason = "only Linux has them"))]
pub fn allow_huge_pages(are_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = nix::sys::prctl::set_thp_disable(!are_allowed);
}

/// The process's resident memory. It is known only on Linux.
pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_and_the_store_together_leave_the_reserved_descriptors() {
        assert_eq!([1024, 20_000, 1 << 20].map(share_files), [(480, 32), (17_790, 1186), (1_045_504, 2048)]);
    }

    #[test]
    fn the_memory_of_the_machine_is_found() {
        assert!((64 << 20..1 << 48).contains(&available_memory().unwrap()));
    }
}
