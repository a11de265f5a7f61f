//! A single process that waits for another to end, so that it can replace it.
//!
//! What it waits for decides what the handover costs. If the other process has its data directory, it takes over the
//! log and the history, exactly as in a restart, and no client refetches. If the other has only the replication
//! slot, it begins an epoch of its own. `journal/standby.md` has the reasoning.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use sv_http::Health;
use sv_postgres::Severity;
use tokio::time::{Instant, sleep};

use crate::process::DirectoryLock;
use crate::roles::Roles;

const FOR_DIRECTORY: &str = "another sharedview is using this --data-dir. This one takes over when that one \
    ends, and clients resume. To run both, give each its own --data-dir and --name";
const FOR_SLOT: &str = "another process holds the replication slot. This one takes over when the slot is \
    free, and clients then refetch unless this --data-dir has that process's log";

const LOCK_INTERVAL: Duration = Duration::from_millis(10);
const SLOT_INTERVAL: Duration = Duration::from_millis(50);
const DOCTOR_INTERVAL: Duration = Duration::from_secs(2);
/// How long after one of its files is closed a dying process may still have others open.
const EXIT_TIME: Duration = Duration::from_secs(3);

/// Waits until the directory is this process's, and meanwhile keeps `health` up to date.
pub async fn wait_for_directory(
    lock: &DirectoryLock,
    source: &sv_postgres::Config,
    health: &Mutex<Health>,
) -> Result<()> {
    let acquire = async {
        while !lock.try_acquire()? {
            sleep(LOCK_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        acquired = acquire => acquired?,
        never = check_source(source, health) => match never {},
    }
    tracing::info!("the other process has ended: taking over");
    *health.lock() = Health::Waiting("taking over the data directory".into());
    Ok(())
}

/// A deployment ends the old process once the new one says that it stands by. So it says that only after it has
/// found that it could use the database.
async fn check_source(source: &sv_postgres::Config, health: &Mutex<Health>) -> Infallible {
    tracing::info!("the data directory is in use: checking the database, in order to stand by");
    while let Some(problem) = source_problem(source).await {
        let reason = format!("this process could not take over from the one in its --data-dir: {problem}");
        if !matches!(&*health.lock(), Health::Waiting(known) if *known == reason) {
            tracing::warn!(%reason, "this node is not healthy");
        }
        *health.lock() = Health::Waiting(reason);
        sleep(DOCTOR_INTERVAL).await;
    }
    tracing::info!(reason = FOR_DIRECTORY, "standing by");
    *health.lock() = Health::Standby(FOR_DIRECTORY);
    std::future::pending().await
}

async fn source_problem(source: &sv_postgres::Config) -> Option<String> {
    match sv_postgres::doctor(source).await {
        Ok(findings) => findings.into_iter().find(|it| it.severity == Severity::Error).map(|it| it.problem),
        Err(error) => Some(error.to_string()),
    }
}

/// Takes something else that the predecessor had, such as its port. The kernel closes the files of a process in no
/// particular order, so the first attempts may fail.
pub async fn inherit<T>(mut take: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + EXIT_TIME;
    loop {
        match take().await {
            Err(_) if Instant::now() < deadline => sleep(LOCK_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

/// The health of a single process while another holds its slot.
pub fn for_slot(roles: &Roles) -> Option<Health> {
    roles.waits_for_slot().then_some(Health::Standby(FOR_SLOT))
}

/// Sends the clients of a single process away whenever another holds its slot, since only that one hears of changes.
pub async fn watch_slot(roles: &Roles) -> Infallible {
    let mut was_standby = false;
    loop {
        let is_standby = roles.waits_for_slot();
        match (was_standby, is_standby) {
            (false, true) => tracing::info!(reason = FOR_SLOT, "standing by"),
            (true, false) => tracing::info!("no longer standing by"),
            _ => {}
        }
        if is_standby && let Some(serve) = roles.serve() {
            serve.let_clients_go();
        }
        was_standby = is_standby;
        sleep(SLOT_INTERVAL).await;
    }
}
