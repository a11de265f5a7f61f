//! The feeds' side of a node: what its clients know of the log, and the ways to wait for it.
//!
//! It sees no rows and no engine. The driver keeps it up to date.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use sv_limits::Scheduler;
use sv_model::{Catalog, Epoch, KeyedBatch, Mark, Position};
use sv_ports::watch;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::arrivals::Arrivals;
use crate::commits::Commits;
use crate::common::Common;
use crate::forms::Forms;
use crate::hearing::{self, Hearing};
use crate::lag::{Lag, PROMISED_DELAY};
use crate::lane::Frontier;
use crate::lens_commons::Commons;
use crate::named_shapes::NamedShapes;
use crate::recent::RecentFrontiers;
use crate::refusal::Refusal;
use crate::registry::Registry;
use crate::shares::Shares;
use crate::watches::Watches;
use crate::witnesses::{KnownCommits, Witnesses};

/// How long a request waits for the log, or for its turn, before it is told to try again.
pub(crate) const PATIENCE: Duration = Duration::from_secs(10);
/// While a node catches up, it asks for the source's head this often, and sooner after a failure.
const HEAD_INTERVAL: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);
/// The engine's SQL keeps positions as `int8`, so no node has ever given out a greater one.
const LAST_POSITION: Position = Position(i64::MAX as u64);
/// How many responses may be encoding a long run of rows at once.
const CONCURRENT_ENCODERS: usize = 16;

pub(crate) struct Front {
    pub common: Arc<Common>,
    pub registry: RwLock<Registry>,
    /// How much of the log the node has applied, for those who wait on it. It changes only under the lock of `commits`.
    pub progress: watch::Sender<Option<(Epoch, Mark)>>,
    /// The frontier of `progress`, for those who read it at every change.
    frontier: Frontier,
    /// The frontier at the last tick, and at the one before.
    at_ticks: [Frontier; 2],
    /// How far every client should be by now. It is beyond the log while the node itself is late.
    due: Frontier,
    /// Whether a query has been asked for since this was last cleared.
    pub has_arrival: AtomicBool,
    /// When it last refused a query because the views had no room.
    pub lacked_room: Mutex<Option<Instant>>,
    pub commits: Mutex<Commits>,
    pub hearing: Hearing,
    pub recent: RecentFrontiers,
    pub witnesses: Witnesses,
    pub named_shapes: NamedShapes,
    pub forms: Forms,
    /// The groups on which narrowed queries' related rows depend.
    pub watches: Watches,
    pub shares: Shares,
    pub lenses: Arc<Commons>,
    /// How many channels it has opened.
    pub channels: AtomicU64,
    /// Shares the time that narrowed queries take outside the engine.
    pub scheduler: Arc<Scheduler>,
    pub arrivals: Arrivals,
    encoders: Arc<Semaphore>,
}

impl std::ops::Deref for Front {
    type Target = Common;

    fn deref(&self) -> &Common {
        &self.common
    }
}

impl Front {
    pub fn new(common: Arc<Common>) -> Front {
        let config = &common.config;
        Front {
            commits: Mutex::new(Commits::new(config.lease.max(PROMISED_DELAY))),
            recent: RecentFrontiers::new(config.resume_grace),
            hearing: Hearing::new(config.silence),
            witnesses: Witnesses::new(common.store.clone()),
            scheduler: Scheduler::new(2 * config.tuning.turn.get(), 4 * config.tuning.turn.get()),
            forms: Forms::default(),
            watches: Default::default(),
            shares: Default::default(),
            lenses: Commons::new(config.account.clone(), common.whole_rows.clone()),
            channels: AtomicU64::new(0),
            arrivals: Arrivals::with_places(1, config.arriving_queries),
            common,
            registry: RwLock::default(),
            progress: watch::Sender::new(None),
            frontier: Frontier::default(),
            at_ticks: Default::default(),
            due: Frontier::default(),
            has_arrival: AtomicBool::new(false),
            lacked_room: Mutex::default(),
            named_shapes: NamedShapes::default(),
            encoders: Arc::new(Semaphore::new(CONCURRENT_ENCODERS)),
        }
    }

    /// Judges the log's silences, and catches up with the source after each.
    pub async fn keep_hearing(self: Arc<Self>) -> Infallible {
        tokio::select! {
            biased;
            never = hearing::watch(&self.hearing, &*self.store, || self.wake_all_clients()) => never,
            never = self.hearing.after_each_return(|| self.catch_up_with_source()) => never,
        }
    }

    /// The node starts afresh from the log. Its subscriptions must have ended, so that none is given a witness of what
    /// follows, and the catalog must have been published.
    pub fn start(&self, epoch: Epoch, position: Position, commits: KnownCommits) {
        self.recent.clear();
        self.due.set(Position::default());
        self.witnesses.start(commits);
        self.watches.start(position);
        self.move_to(epoch, Mark::whole(position), Commits::forget);
        self.hearing.note(false);
    }

    /// Call it once the batch's catalog has been published and its commits noted, and before any tail or lane gets as far
    /// as the batch.
    pub fn advance(&self, batch: &KeyedBatch) {
        self.move_to(batch.epoch, batch.to, |commits| {
            commits.note(batch);
        });
        self.hearing.note(true);
    }

    fn move_to(&self, epoch: Epoch, mark: Mark, change: impl FnOnce(&mut Commits)) {
        let mut commits = self.commits.lock();
        change(&mut commits);
        self.frontier.set(mark.frontier());
        self.progress.send_replace(Some((epoch, mark)));
    }

    pub fn tick(&self, lag: &Lag) {
        self.arrivals.tick(lag.of_node());
        self.arrivals.set_pace(lag.is_uneasy() || self.health_for_channels().is_err());
        self.lenses.forget_copies();
        self.at_ticks[1].set(self.at_ticks[0].get());
        self.at_ticks[0].set(self.frontier());
        if self.epoch().is_some() {
            let mut commits = self.commits.lock();
            commits.tick(self.frontier());
            self.due.set(match PROMISED_DELAY.checked_sub(lag.log) {
                Some(age) => (commits.timeline.position_ago(age, Position::default()))
                    .unwrap_or(self.due.get().min(self.frontier())),
                None => Position(u64::MAX),
            });
        }
        // A client that the node keeps waiting has not been away, and must not refetch for that.
        let keeps_up = lag.overload().is_none() && self.arrivals.backlog() < PROMISED_DELAY;
        self.recent.tick(self.frontier());
        if !keeps_up || self.hearing.hears().is_err() {
            self.recent.forget();
        }
    }

    /// Clients may be waiting for it, and that is no absence of theirs.
    pub fn note_failed_read(&self) {
        self.recent.forget();
    }

    pub fn frontier(&self) -> Position {
        self.frontier.get()
    }

    /// Where the node was between one and two ticks ago.
    pub fn earlier_frontier(&self) -> Position {
        self.at_ticks[1].get()
    }

    /// Whether a client at this position lacks a part of the log that it should have had by now, even if this node does too.
    pub fn is_late(&self, position: Position) -> bool {
        position < self.due.get().max(self.awaited.get())
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.registry.read().catalog.clone()
    }

    /// Idle clients wait on their own subscriptions alone, so that a delivery takes no lock that all of them share.
    pub fn wake_all_clients(&self) {
        let all = Vec::from_iter(self.registry.read().all().cloned());
        if !all.is_empty() {
            tracing::warn!("other nodes may hear the log: letting clients go");
        }
        all.iter().for_each(|shared| shared.wake_all_clients());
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

    /// [`Front::health`] for a client that can be told that it is behind. While no node hears the log, as when Postgres is down,
    /// it can still be given all that the node has.
    pub fn health_for_channels(&self) -> Result<(), Refusal> {
        if self.hearing.is_silence_shared() && self.epoch().is_some() { Ok(()) } else { self.health() }
    }

    /// Whether it has channels only because no other node hears the log either.
    pub fn is_deaf(&self) -> bool {
        self.hearing.is_silence_shared() && self.health().is_err()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.progress.borrow().map(|(epoch, _)| epoch)
    }

    pub async fn wait(&self, limit: Duration, done: impl Fn(Epoch, Mark) -> bool) -> Result<(), Refusal> {
        if self.progress.borrow().is_some_and(|(epoch, mark)| done(epoch, mark)) {
            return Ok(());
        }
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
        if head.is_ok_and(|head| head < position) {
            // A restore can undo any amount of the log.
            if position <= LAST_POSITION {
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
