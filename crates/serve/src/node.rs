//! The serve role's front door.

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::RwLock;
use sv_model::{Catalog, Epoch, Group, Incarnation, Mark, Position};
use sv_ports::{
    Cursor, Ingest, Log, Outage, Page, Priority, Read, SharedReading, Store, StoreError, Want, watch,
};
use sv_query::{Digest, Params, Plan, Query, Shape};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::hearing::{self, Hearing};
use crate::state::State;
use crate::subscription::Shared;
use crate::{Config, Refusal, Subscription, follower};

/// How long a request waits for the log, or for its turn, before it is told to try again.
const PATIENCE: Duration = Duration::from_secs(10);
/// A client's own retry starts at a second, so a short outage of the store is cheaper to wait out here.
const STORE_RETRIES: Duration = Duration::from_secs(3);
/// Between two tries of one read.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(320);
/// An offset this far beyond the source's log is put down to a restore that nobody has noticed, and not to a mistake.
const UNDONE_BYTES: u64 = 1 << 30;
const SHORT_FILTER_BYTES: usize = 1024;

#[derive(Clone, Debug)]
pub struct Status {
    pub epoch: Option<Epoch>,
    pub frontier: Position,
    pub subscriptions: usize,
    pub view_bytes: usize,
}

#[derive(Clone)]
pub struct Serve {
    node: Arc<Node>,
    _tasks: Arc<JoinSet<Infallible>>,
}

pub(crate) struct Node {
    pub config: Config,
    pub log: Arc<dyn Log>,
    pub store: Arc<dyn Store>,
    pub ingest: Arc<dyn Ingest>,
    /// Never held across an await, and held for a bounded slice of work.
    pub state: RwLock<State>,
    /// How far `state` has come, for those who wait on it.
    pub progress: watch::Sender<Option<(Epoch, Mark)>>,
    /// Told when `progress` has moved to another epoch.
    pub left_epoch: Notify,
    pub hearing: Hearing,
    pub out_of_reach: SharedReading<bool>,
    /// Each bounds the pages in memory, and they are apart so that none can crowd out another.
    pub first_syncs: Semaphore,
    pub scans: Semaphore,
    pub catch_ups: Semaphore,
    pub resumes: Semaphore,
    pub scan_catch_ups: Semaphore,
    /// The views of a wave of resuming clients are loaded this few at a time, or live moves would wait for all.
    pub resume_loads: Semaphore,
    long_filters: Semaphore,
    /// Tasks with long work that may be in the runtime's queue at once.
    pub bulk: Arc<Semaphore>,
}

impl Serve {
    /// Spawns the tasks that follow the log. They end when the last clone is dropped.
    pub fn start(config: Config, log: Arc<dyn Log>, store: Arc<dyn Store>, ingest: Arc<dyn Ingest>) -> Serve {
        let node = Arc::new(Node {
            config,
            log,
            store,
            ingest,
            state: RwLock::default(),
            progress: watch::Sender::new(None),
            left_epoch: Notify::new(),
            hearing: Hearing::new(),
            out_of_reach: SharedReading::new(Duration::from_millis(250)),
            first_syncs: Semaphore::new(128),
            scans: Semaphore::new(8),
            catch_ups: Semaphore::new(256),
            resumes: Semaphore::new(256),
            scan_catch_ups: Semaphore::new(16),
            resume_loads: Semaphore::new(64),
            long_filters: Semaphore::new(2),
            bulk: Arc::new(Semaphore::new(16)),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(follower::run(node.clone()));
        tasks.spawn(hearing::watch(node.clone()));
        Serve { node, _tasks: Arc::new(tasks) }
    }

    /// `Err` with the reason while the node is starting or cut off from the log.
    pub fn health(&self) -> Result<(), Refusal> {
        self.node.health()
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.node.state.read().catalog.clone()
    }

    pub fn status(&self) -> Status {
        let state = self.node.state.read();
        Status {
            epoch: self.node.epoch(),
            frontier: state.views.upper(),
            subscriptions: state.subscriptions.len(),
            view_bytes: state.views.bytes(),
        }
    }

    /// Waits until this node has reached a position that a client brought. Call it before `subscribe`,
    /// so that a lagging node does not judge a handle by an older catalog. A dead epoch is a refetch, a
    /// position beyond the source's log is invalid, and a node that stays behind is unavailable.
    pub async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        self.health()?;
        if self
            .node
            .progress
            .borrow()
            .is_some_and(|(ours, mark)| ours == epoch && mark.frontier() >= position)
        {
            return Ok(());
        }
        Box::pin(self.node.hearing.unless_let_go(self.node.reach(epoch, position))).await
    }

    /// [`Serve::reach`], and then as far as it takes for [`Subscription::continues`] to judge the client: it may
    /// come from an incarnation of the source that this node has yet to hear of.
    pub async fn retrace(
        &self,
        epoch: Epoch,
        incarnation: Incarnation,
        position: Position,
    ) -> Result<(), Refusal> {
        let reached = self.reach(epoch, position).await;
        match reached {
            Ok(()) if !self.catalog().lineage.knows(incarnation) => {
                Box::pin(self.node.pass_head(epoch)).await
            }
            Err(Refusal::Invalid(_)) => {
                Box::pin(self.node.pass_head(epoch)).await?;
                if self.catalog().lineage.current() == incarnation {
                    reached
                } else {
                    Err(Refusal::Refetch("restored"))
                }
            }
            _ => reached,
        }
    }

    /// A transaction's catalog comes with its first part, and only after its last does the frontier follow.
    pub async fn between_transactions(&self) -> Result<(), Refusal> {
        self.node.between_transactions().await
    }

    /// Finds or makes the subscription, joining tables and beginning arrangements as needed.
    pub async fn subscribe(&self, shape: &Shape) -> Result<Subscription, Refusal> {
        self.health()?;
        let name = name_of(shape);
        let known = self.node.state.read().find(name);
        let shared = match known {
            Some(shared) => shared,
            None => Box::pin(self.node.hearing.unless_let_go(self.node.subscribe(name, shape))).await?,
        };
        shared.used.store(true, Ordering::Relaxed);
        Ok(Subscription { node: self.node.clone(), shared })
    }
}

/// Subscriptions are found by their exact words, so that a returning client costs no parsing.
fn name_of(shape: &Shape) -> Digest {
    struct Words(Vec<u8>);
    impl Hasher for Words {
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }
        fn finish(&self) -> u64 {
            0
        }
    }
    let mut words = Words(Vec::with_capacity(512));
    shape.hash(&mut words);
    *blake3::hash(&words.0).as_bytes().first_chunk().expect("32 bytes")
}

impl Node {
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

    /// Returns once the node has reached the position, or has left the epoch.
    pub async fn pass(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        self.wait(PATIENCE, |ours, mark| ours != epoch || mark.frontier() >= position).await
    }

    async fn pass_head(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.hearing.unless_let_go(async { self.pass(epoch, self.ingest.head().await?).await }).await
    }

    pub async fn between_transactions(&self) -> Result<(), Refusal> {
        self.wait(PATIENCE, |_, mark| mark.is_whole()).await
    }

    async fn reach(&self, epoch: Epoch, position: Position) -> Result<(), Refusal> {
        let arrived = |ours, mark: Mark| ours == epoch && mark.frontier() >= position;
        if self.epoch() != Some(epoch) {
            self.confirm(epoch).await?;
        }
        // Most such clients come from a node that was a batch ahead.
        if self.wait(Duration::from_secs(1), arrived).await.is_ok() {
            return Ok(());
        }
        let head = self.ingest.head().await;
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

    /// A refetch is only ordered by a node that is in the current epoch, since it names the next handle.
    async fn confirm(&self, epoch: Epoch) -> Result<(), Refusal> {
        let current = self.log.current_epoch().await?;
        if current == Some(epoch) {
            return Ok(());
        }
        self.wait(PATIENCE, |ours, _| Some(ours) == current).await?;
        Err(Refusal::Refetch("epoch"))
    }

    async fn subscribe(self: &Arc<Self>, name: Digest, shape: &Shape) -> Result<Arc<Shared>, Refusal> {
        let words = shape.filter.iter().chain(shape.params.values()).map(String::len).sum();
        let shape = shape.clone();
        let query = self.think(words, move || Query::parse(&shape)).await??;
        // A round ends early when it has changed the catalog, or a migration has.
        for _ in 0..8 {
            let (epoch, catalog) = self.state.read().catalog();
            let Some((plan, params)) = self.prepare(&query, words, epoch, &catalog).await? else { continue };
            let mut state = self.state.write();
            if Arc::ptr_eq(&state.catalog, &catalog) {
                return state.subscribe(&self.config, name, query.hash(), plan, params);
            }
        }
        Err(Refusal::unavailable("the catalog keeps changing"))
    }

    /// Plans the query, or else brings the catalog closer to what it needs and returns `None`.
    async fn prepare(
        &self,
        query: &Query,
        words: usize,
        epoch: Epoch,
        catalog: &Arc<Catalog>,
    ) -> Result<Option<(Plan, Params)>, Refusal> {
        let absent: Vec<_> =
            query.tables().into_iter().filter(|name| catalog.table_named(name).is_none()).collect();
        if !absent.is_empty() {
            let joined =
                futures::future::try_join_all(absent.into_iter().map(|name| self.ingest.join(name))).await?;
            return self.pass(epoch, joined.into_iter().max().unwrap_or_default()).await.map(|()| None);
        }
        let (to_plan, against) = (query.clone(), catalog.clone());
        let (plan, params) = match self.think(words, move || to_plan.plan(&against)).await? {
            Ok(planned) => planned,
            Err(_) if self.catalog_moves_on(catalog).await => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let arrangements = plan.arrangements();
        if arrangements.iter().any(|arrangement| !catalog.arrangements.contains_key(&arrangement.id())) {
            let begun = self.ingest.arrange(arrangements).await?;
            return self.pass(epoch, begun).await.map(|()| None);
        }
        Ok(Some((plan, params)))
    }

    /// A long filter can take a tenth of a second to parse or plan, so it does that on another thread.
    async fn think<T: Send + 'static>(
        &self,
        words: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        if words <= SHORT_FILTER_BYTES {
            return Ok(work());
        }
        let _turn = turn(&self.long_filters).await?;
        tokio::task::spawn_blocking(work)
            .await
            .map_err(|_| Refusal::unavailable("this node is shutting down"))
    }

    /// A 400 stops a client for good, so it must not come from a migration that is still on its way here.
    async fn catalog_moves_on(&self, catalog: &Arc<Catalog>) -> bool {
        if let Ok(head) = self.ingest.head().await {
            let _ = self.wait(Duration::from_secs(1), |_, mark| mark.frontier() >= head.before()).await;
        }
        !Arc::ptr_eq(&self.state.read().catalog, catalog)
    }

    /// A page of the usual size.
    pub fn read(
        &self,
        epoch: Epoch,
        groups: &[Group],
        want: Want,
        after: Option<Cursor>,
        priority: Priority,
    ) -> impl Future<Output = Result<Page, StoreError>> {
        self.read_up_to(self.config.page_bytes, epoch, groups, want, after, priority)
    }

    /// One page. It ends with its epoch: the store would keep it waiting, and with it a turn that the next epoch needs.
    pub async fn read_up_to(
        &self,
        limit_bytes: usize,
        epoch: Epoch,
        groups: &[Group],
        want: Want,
        after: Option<Cursor>,
        priority: Priority,
    ) -> Result<Page, StoreError> {
        let as_of_now = || {
            // Any subscription that a migration up to here has made wrong has been ended.
            let heard = self.progress.borrow().map_or(want.span().1, |(_, mark)| mark.frontier());
            let incarnation = self.state.read().catalog.lineage.current();
            let (groups, after) = (groups.to_vec(), after.clone());
            Read { epoch, incarnation, groups, want, heard, after, limit_bytes, priority }
        };
        let left = self.left_epoch.notified();
        if self.epoch() == Some(epoch) {
            tokio::select! {
                biased;
                () = left => {}
                outcome = self.read_with_retries(as_of_now) => return outcome,
            }
        }
        Err(Outage::Stale.into())
    }

    async fn read_with_retries(&self, as_of_now: impl Fn() -> Read) -> Result<Page, StoreError> {
        let (give_up, mut pause) = (Instant::now() + STORE_RETRIES, Duration::from_millis(20));
        loop {
            let read = as_of_now();
            if read.groups.is_empty() {
                return Ok(Page::default());
            }
            match self.store.read(read).await {
                Err(StoreError::Unavailable(_)) if Instant::now() < give_up => sleep(pause).await,
                outcome => return outcome,
            }
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}

pub(crate) async fn turn(semaphore: &Semaphore) -> Result<SemaphorePermit<'_>, Refusal> {
    let permit = timeout(PATIENCE, semaphore.acquire()).await;
    permit.ok().and_then(Result::ok).ok_or_else(|| Refusal::unavailable("too many clients are syncing"))
}
