//! What all the tasks of a serve node share, and the ways to wait for the log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use sv_model::{Catalog, ColumnId, Epoch, Mark, Position};
use sv_ports::{Ingest, Log, Store, watch};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::column_leases::{ColumnLeases, LEASES_PER_RETENTION};
use crate::config::Config;
use crate::hearing::Hearing;
use crate::held_pages::HeldPages;
use crate::kept_shape::Dictionaries;
use crate::overload::OverloadWatch;
use crate::recent::RecentFrontiers;
use crate::refusal::Refusal;
use crate::stalls::StallWatch;
use crate::state::State;
use crate::witnesses::Witnesses;

/// How long a request waits for the log, or for its turn, before it is told to try again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// While a node catches up, it asks for the source's head this often, and sooner after a failure.
const HEAD_INTERVAL: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);
/// An offset this far beyond the source's log is put down to a restore that nobody has noticed, and not to a mistake.
const UNDONE_BYTES: u64 = 1 << 30;
/// How many responses may be encoding a long run of rows at once.
const CONCURRENT_ENCODERS: usize = 16;
/// Nobody is waiting for these, and each may have the source fill new groups.
const CONCURRENT_PATH_CHANGES: usize = 4;

pub(crate) struct Node {
    pub config: Config,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub ingest: Arc<dyn Ingest>,
    /// It is never held across an await, and only for a few milliseconds at a time.
    pub state: RwLock<State>,
    /// Tells the driver that a request has given the engine something to do.
    pub has_work: Notify,
    /// How much of the log the engine has applied, for those who wait on it.
    pub progress: watch::Sender<Option<(Epoch, Mark)>>,
    pub hearing: Hearing,
    pub held_pages: HeldPages,
    pub overload: OverloadWatch,
    pub stalls: Mutex<StallWatch>,
    pub recent: RecentFrontiers,
    pub witnesses: Witnesses,
    /// The turns of clients that stay connected, and are being moved to better access paths.
    pub path_changes: Semaphore,
    pub dictionaries: Dictionaries,
    pub column_leases: ColumnLeases,
    encoders: Arc<Semaphore>,
}

impl Node {
    pub fn new(config: Config, log: Arc<dyn Log>, store: Arc<dyn Store>, ingest: Arc<dyn Ingest>) -> Node {
        Node {
            state: RwLock::new(State::new(&config)),
            held_pages: HeldPages::new(config.buffer_bytes),
            recent: RecentFrontiers::new(config.resume_grace),
            hearing: Hearing::new(config.silence),
            witnesses: Witnesses::new(store.clone(), config.recent_commits),
            config,
            log,
            store,
            ingest,
            has_work: Notify::new(),
            progress: watch::Sender::new(None),
            overload: OverloadWatch::new(),
            stalls: Mutex::default(),
            dictionaries: Dictionaries::default(),
            column_leases: ColumnLeases::default(),
            path_changes: Semaphore::new(CONCURRENT_PATH_CHANGES),
            encoders: Arc::new(Semaphore::new(CONCURRENT_ENCODERS)),
        }
    }

    /// Changes the state on a client's behalf, and has the driver do any work that results.
    pub fn submit<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.state.write());
        self.has_work.notify_one();
        outcome
    }

    /// A pause between the slices of a long response. If thousands of responses only yielded, each step of a
    /// bystander's change would queue behind a slice of every one of them. This way they queue among themselves.
    pub async fn give_way(&self) {
        let encoders = self.encoders.clone();
        // It is a task of its own, because the response to a client that has stopped reading is not polled.
        let turn = tokio::spawn(async move {
            let _turn = encoders.acquire().await;
            tokio::task::yield_now().await;
        });
        _ = turn.await;
    }

    pub fn health(&self) -> Result<(), Refusal> {
        match self.hearing.hears() {
            Err(_) if self.epoch().is_none() => Err(Refusal::unavailable("waiting for the log to start")),
            outcome => outcome,
        }
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.progress.borrow().map(|(epoch, _)| epoch)
    }

    pub async fn wait(&self, limit: Duration, done: impl Fn(Epoch, Mark) -> bool) -> Result<(), Refusal> {
        let mut progress = self.progress.subscribe();
        let reached = progress.wait_for(|progress| progress.is_some_and(|(epoch, mark)| done(epoch, mark)));
        timeout(limit, reached)
            .await
            .map(drop)
            .map_err(|_| Refusal::unavailable("this node is behind the log"))
    }

    /// Takes or renews leases on the columns. Any of them that was omitted has been restored by the time this returns.
    pub async fn lease_columns(
        &self,
        epoch: Epoch,
        catalog: &Catalog,
        columns: BTreeSet<ColumnId>,
    ) -> Result<(), Refusal> {
        let (asked, position) = self.column_leases.confirm(self.ingest.clone(), epoch, &columns).await?;
        self.pass(epoch, position).await?;
        let expires = asked + self.config.retention / LEASES_PER_RETENTION;
        self.column_leases.grant(epoch, catalog, columns, expires);
        Ok(())
    }

    /// Returns once the node has reached the position, or has left the epoch.
    pub async fn pass(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        self.wait(PATIENCE, |ours, mark| ours != epoch || mark.frontier() >= position).await
    }

    /// Returns once the node has all that the source had committed at some moment since the call.
    pub async fn catch_up_with_source(&self) {
        let mut target = None;
        loop {
            // The head is asked for again, since a restore may take the source back before the node gets there.
            target = target.into_iter().chain(self.ingest.confirmed_head().await.ok()).min();
            if let Some(target) = target
                && self.wait(HEAD_INTERVAL, |_, mark| mark.frontier() >= target).await.is_ok()
                && self.log.current_epoch().await.is_ok_and(|current| current == self.epoch())
            {
                return;
            }
            sleep(RETRY).await;
        }
    }

    /// Passes the source's head, and makes sure that the history in which it has done so is the current one.
    pub async fn pass_head(&self, epoch: Epoch) -> Result<(), Refusal> {
        let pass = async {
            self.pass(epoch, self.ingest.confirmed_head().await?).await?;
            self.confirm(epoch).await
        };
        self.hearing.unless_let_go(pass).await
    }

    pub async fn between_transactions(&self) -> Result<(), Refusal> {
        self.wait(PATIENCE, |_, mark| mark.is_whole()).await
    }

    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        let arrived = |ours, mark: Mark| ours == epoch && mark.frontier() >= position;
        if self.epoch() != Some(epoch) {
            self.confirm(epoch).await?;
        }
        // Most such clients come from a node that was a batch ahead.
        if self.wait(Duration::from_secs(1), arrived).await.is_ok() {
            return Ok(());
        }
        let head = self.ingest.confirmed_head().await;
        self.confirm(epoch).await?;
        if let Some(head) = head.ok().filter(|head| *head < position) {
            if position.0 - head.0 <= UNDONE_BYTES {
                return Err(Refusal::Refetch("restored"));
            }
            let message = "this offset lies beyond the end of the database's log: start again from offset=-1";
            return Err(Refusal::invalid("offset", message));
        }
        self.wait(PATIENCE, arrived).await
    }

    /// A refetch is only ordered by a node that is in the current history, since it names the next handle.
    async fn confirm(&self, epoch: Epoch) -> Result<(), Refusal> {
        let current = self.log.current_epoch().await?;
        if current == Some(epoch) {
            return Ok(());
        }
        self.wait(PATIENCE, |ours, _| Some(ours) == current).await?;
        Err(Refusal::Refetch("epoch"))
    }
}
