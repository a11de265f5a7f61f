//! The running store node. It has at most one [`StoreSession`]. If the disk fails or the log cannot be continued, it
//! closes that session and opens another.

mod applied;
mod backfill;
mod bill;
mod directories;
mod fill;
mod fill_queue;
mod handover;
mod mirror;
mod peer;
mod peer_fill;
mod read_ahead;
mod salvage;
mod schedule;
mod session;
mod supervise;
mod wide_reads;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use session::StoreSession;
use supervise::Supervisor;
use sv_model::{CommitTimes, Directory, DirectoryRead, Epoch};
use sv_ports::{
    CommitsRead, CopyStatus, Health, Ingest, Log, Outage, Page, Peers, Read, ShardSet, Store, StoreCopy,
    StoreError, watch,
};
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::{Config, Disk, DiskError};

/// It runs until it is dropped, which stops it as abruptly as a crash. See [`StoreNode::shutdown`].
pub struct StoreNode {
    supervisor: Arc<Supervisor>,
    task: AbortHandle,
    /// The shards that its disk had at the start. If the disk could not be opened because it is full or unreadable, it
    /// may have had any.
    found: ShardSet,
}

struct NodeContext {
    config: Config,
    disk: Arc<dyn Disk>,
    log: Arc<dyn Log>,
    ingest: Arc<dyn Ingest>,
    peers: Arc<dyn Peers>,
    shards: watch::Sender<Option<ShardSet>>,
}

impl NodeContext {
    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if !self.disk.blocks() {
            return work();
        }
        match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
            Ok(result) => result,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and is about to drop this task.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}

impl StoreNode {
    /// Fails only for a problem that an operator must fix, such as a disk that is in use or in another format. The
    /// node rebuilds a damaged disk by itself, and waits for room on a full one.
    pub async fn start(
        config: Config,
        disk: Arc<dyn Disk>,
        log: Arc<dyn Log>,
        ingest: Arc<dyn Ingest>,
        peers: Arc<dyn Peers>,
    ) -> Result<StoreNode, DiskError> {
        let shards = watch::Sender::new(config.shards);
        let context = Arc::new(NodeContext { config, disk, log, ingest, peers, shards });
        let recovered = match supervise::recover(&context).await {
            Err(error @ (DiskError::Unsupported(_) | DiskError::Io(_))) => return Err(error),
            other => other,
        };
        let found = match &recovered {
            Ok(Some(replica)) => replica.coverage().kept(),
            Err(DiskError::Full | DiskError::Unreadable(_)) => ShardSet::ALL,
            _ => ShardSet::default(),
        };
        let supervisor = Arc::new(Supervisor::new(context));
        let task = tokio::spawn(supervisor.clone().run(recovered)).abort_handle();
        Ok(StoreNode { supervisor, task, found })
    }

    /// Saves, and closes the disk.
    pub async fn shutdown(&self) {
        self.supervisor.stop().await;
    }

    async fn session(&self, epoch: Epoch) -> Result<Arc<StoreSession>, StoreError> {
        let current = self
            .supervisor
            .current
            .until(|session| session.clone().filter(|session| session.replica.epoch == epoch));
        let session = timeout(self.supervisor.context.config.position_timeout, current).await;
        session.map_err(|_| StoreError::Unavailable(Outage::Stale))
    }
}

impl Drop for StoreNode {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[async_trait]
impl Store for StoreNode {
    async fn read(&self, read: Read) -> Result<Page, StoreError> {
        self.session(read.history.epoch).await?.read(read, true).await
    }

    async fn read_resident(&self, read: Read) -> Result<Page, StoreError> {
        let session = self.session(read.history.epoch).await?;
        // Another copy is already working on it. Readers hedge their slowest reads, which would double the worst of the load.
        if session.schedule.is_overloaded() {
            return Err(Outage::Overloaded.into());
        }
        session.read(read, false).await
    }

    async fn commit_times(&self, read: CommitsRead) -> Result<CommitTimes, StoreError> {
        self.session(read.history.epoch).await?.commit_times(read).await
    }

    async fn directory(&self, read: DirectoryRead) -> Result<Directory, StoreError> {
        let session = self.session(read.history.epoch).await?;
        let directory = session.while_open(directories::read(&session, read)).await?;
        directory
            .ok_or_else(|| session.directory_wishes.add(directories::Means::PeersOrScan, read.arrangement))
    }

    async fn health(&self) -> Health {
        let outage = match (self.supervisor.current.get(), self.supervisor.disk_error.lock().as_ref()) {
            (Some(session), _) => {
                session.is_silent().then(|| Outage::Log("the store gets nothing from the log".into()))
            }
            (None, Some(error)) => Some(Outage::Disk(format!("the store is out of service: {error}"))),
            (None, None) => Some(Outage::Log("the store has not found its place in the log yet".into())),
        };
        Health { outage, ..Health::default() }
    }

    /// A serve role asks this store directly only in a single process. While that is connected to the source, its
    /// clients would wait just as long anywhere else. Once it is not, it may be the one that is cut off.
    async fn is_log_silent(&self) -> bool {
        matches!(self.supervisor.context.ingest.health().await.outage, None | Some(Outage::Delayed(_)))
    }
}

#[async_trait]
impl StoreCopy for StoreNode {
    fn keep(&self, shards: ShardSet) {
        self.supervisor.context.shards.send_replace(Some(shards));
    }

    fn status(&self) -> CopyStatus {
        // While the disk is closed it still has its history, and peers must know that they should wait for it.
        let closed = || CopyStatus {
            kept: self.supervisor.context.shards.get().unwrap_or(self.found),
            has_failed: self.supervisor.disk_error.lock().is_some(),
            ..Default::default()
        };
        self.supervisor.current.get().map_or_else(closed, |session| session.status())
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        peer::answer(self.supervisor.current.get(), &request).await
    }
}
