//! Asks the source which transactions have ended, so that first syncs can [say so](crate::snapshot).
//!
//! A node asks when a first sync or a client of Electric needs it, and from then on whenever the log has skipped many ids, but at most twice a
//! second. A first sync waits only for the first attempt since the node started, or since its table joined or was
//! migrated. A write from before then is in no batch that the node has seen. It also waits briefly for a new snapshot if
//! a commit has had to be left unclaimed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use sv_model::{Epoch, Position};
use sv_ports::{SourceSnapshot, watch};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::front::Front;

const INTERVAL: Duration = Duration::from_millis(500);
/// An attempt takes no longer than this, and nobody waits longer for one.
const PATIENCE: Duration = Duration::from_secs(5);
/// A node that is far behind the source is always some commits short, and must not hold up its first syncs for that.
const BRIEFLY: Duration = Duration::from_secs(1);

/// Stands beside the node, and knows when it last asked.
#[derive(Default)]
pub(crate) struct SourceSnapshots {
    is_wanted: Notify,
    /// Where the node was when it began the last attempt that has ended.
    tried_at: watch::Sender<Option<(Epoch, Position)>>,
}

impl SourceSnapshots {
    /// Waits for what a first sync needs, whose tables joined at the position.
    pub async fn await_needed(&self, front: &Front, epoch: Epoch, joined: Position) {
        self.await_one_since(front, epoch, joined).await;
        let unclaimed = front.commits.lock().committed.unclaimed;
        if let Some(position) = unclaimed {
            _ = timeout(BRIEFLY, self.await_one_since(front, epoch, position)).await;
        }
    }

    /// Has the node ask for its first snapshot, unless it has done so.
    pub fn begin(&self) {
        if self.tried_at.borrow().is_none() {
            self.is_wanted.notify_one();
        }
    }

    /// Returns once an attempt has ended that began at the position or later.
    async fn await_one_since(&self, front: &Front, epoch: Epoch, position: Position) {
        let is_tried = |at: &Option<(Epoch, Position)>| at.filter(|at| at.0 == epoch && at.1 >= position);
        if is_tried(&self.tried_at.borrow()).is_some() {
            return;
        }
        let tried = async {
            if front.pass(epoch, position).await.is_ok() && front.epoch() == Some(epoch) {
                self.is_wanted.notify_one();
                self.tried_at.until(is_tried).await;
            }
        };
        _ = timeout(PATIENCE, tried).await;
    }

    pub async fn run(self: Arc<Self>, front: Arc<Front>) -> Infallible {
        self.is_wanted.notified().await;
        let mut has_failed = !self.try_once(&front).await;
        loop {
            let pause = if has_failed { PATIENCE } else { INTERVAL };
            let is_wanted = timeout(pause, self.is_wanted.notified()).await.is_ok();
            if is_wanted || has_failed || front.commits.lock().committed.wants_snapshot() {
                has_failed = !self.try_once(&front).await;
            }
        }
    }

    async fn try_once(&self, front: &Front) -> bool {
        let Some((epoch, mark)) = *front.progress.borrow() else { return false };
        front.commits.lock().since_asking = Some(Vec::new());
        let snapshot = timeout(PATIENCE, passed_snapshot(front, epoch)).await.ok().flatten();
        let is_learnt = {
            let known = &mut *front.commits.lock();
            // The list is gone if the node has started again from a checkpoint.
            let learnt = snapshot.zip(known.since_asking.take()).map(|(snapshot, commits)| {
                known.full_xids.learn(&snapshot);
                known.committed.learn(snapshot);
                commits.into_iter().for_each(|(xid, position)| known.committed.note(xid, position));
            });
            learnt.is_some()
        };
        self.tried_at.send_replace(Some((epoch, mark.frontier())));
        is_learnt
    }
}

/// A crash of the source can lose WAL that a snapshot shows, and its positions and ids are then used again. So the node
/// must pass the snapshot's position within the incarnation that it was in when it asked.
async fn passed_snapshot(front: &Front, epoch: Epoch) -> Option<SourceSnapshot> {
    let incarnation = || front.catalog().lineage.current();
    loop {
        let asked_in = incarnation();
        let ingest = front.ingest.clone();
        let ask = async move { timeout(PATIENCE, ingest.snapshot()).await.ok()?.ok() };
        let snapshot = front.source_snapshot.get(ask).await?;
        front.pass(epoch, snapshot.position).await.ok()?;
        if incarnation() == asked_in {
            return Some(snapshot);
        }
    }
}
