//! The running node. It has at most one [`Session`], and answers trouble by closing it and opening another.

mod backfill;
mod borrow;
mod fill;
mod flights;
mod peer;
mod session;
mod supervise;

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use session::Session;
use sv_log::Epoch;
use sv_ports::{CopyStatus, Ingest, Log, Page, Peers, Read, ShardSet, Store, StoreCopy, StoreError};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::replica::unavailable;
use crate::{Config, Disk, DiskError};

/// Runs until it is dropped, which is as abrupt as a crash.
pub struct StoreNode {
    context: Arc<Context>,
    session: watch::Receiver<Option<Arc<Session>>>,
    stop: watch::Sender<bool>,
    task: AbortHandle,
}

struct Context {
    config: Config,
    disk: Arc<dyn Disk>,
    log: Arc<dyn Log>,
    ingest: Arc<dyn Ingest>,
    peers: Arc<dyn Peers>,
    shards: watch::Sender<Option<ShardSet>>,
}

impl Context {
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
    /// Fails only for what an operator must fix, such as a disk in another format or in use. A damaged disk
    /// is rebuilt, and a full one is waited for.
    pub async fn start(
        config: Config,
        disk: Arc<dyn Disk>,
        log: Arc<dyn Log>,
        ingest: Arc<dyn Ingest>,
        peers: Arc<dyn Peers>,
    ) -> Result<StoreNode, DiskError> {
        let shards = watch::Sender::new(config.shards);
        let context = Arc::new(Context { config, disk, log, ingest, peers, shards });
        let recovered = match supervise::recover(&context).await {
            Err(error @ (DiskError::Version { .. } | DiskError::Io(_))) => return Err(error),
            other => other,
        };
        let (current, session) = watch::channel(None);
        let stop = watch::Sender::new(false);
        let task = tokio::spawn(supervise::run(context.clone(), recovered, current, stop.subscribe()));
        Ok(StoreNode { context, session, stop, task: task.abort_handle() })
    }

    /// Saves, and closes the disk.
    pub async fn shutdown(&self) {
        self.stop.send_replace(true);
        self.stop.closed().await;
    }

    async fn session(&self, epoch: Epoch) -> Result<Arc<Session>, StoreError> {
        let mut sessions = self.session.clone();
        let current = sessions.wait_for(|session| session.as_ref().is_some_and(|s| s.replica.epoch == epoch));
        let session = timeout(self.context.config.position_timeout, current).await.ok().and_then(Result::ok);
        session
            .and_then(|session| session.clone())
            .ok_or_else(|| unavailable("the store is not in that epoch"))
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
        self.session(read.epoch).await?.read(read, true).await
    }
}

#[async_trait]
impl StoreCopy for StoreNode {
    fn keep(&self, shards: ShardSet) {
        self.context.shards.send_replace(Some(shards));
    }

    fn status(&self) -> CopyStatus {
        self.session.borrow().as_ref().map(|session| session.replica.status()).unwrap_or_default()
    }

    async fn read_held(&self, read: Read) -> Result<Page, StoreError> {
        self.session(read.epoch).await?.read(read, false).await
    }

    async fn answer(&self, request: Bytes) -> Bytes {
        let session = self.session.borrow().clone();
        peer::answer(session, &request).await
    }
}
