//! What the engine needs from the operating system.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// File descriptors that authenticated clients may not use. They are for the store's files, peers, the source,
/// and connections that have not authenticated.
const RESERVED_FILES: u64 = 1024;

/// Locks the data directory until the returned file is closed. A crash closes it, so no stale lock is left.
pub fn lock(directory: &Path) -> Result<File> {
    let name = directory.display();
    let file = fs::create_dir_all(directory).and_then(|()| File::create(directory.join("lock")));
    let file = file.with_context(|| format!("cannot write to {name}: give another --data-dir"))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => {
            bail!("another sharedview is using {name}: give each its own --data-dir")
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {name}")),
    }
}

/// Raises the soft limit on open files to the hard one, and says how many connections that leaves.
pub fn room_for_connections() -> Result<usize> {
    let files = rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    Ok((files - RESERVED_FILES.min(files / 2)).min(1 << 24) as usize)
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

/// The process's resident memory. It is known only on Linux.
pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}
