//! What the engine needs from the operating system.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// For the store's files, peers, the source, and connections that are only told that there is no room.
const RESERVED_FILES: u64 = 1024;

/// The lock lasts as long as the file is open, so it cannot outlive a crash.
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

/// Resolves with the notice that load balancers should get. Whoever presses Ctrl-C wants none.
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

/// Only Linux says.
pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? * 1024)
}
