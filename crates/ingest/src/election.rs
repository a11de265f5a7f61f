//! Leader election. Postgres lets one connection hold a replication slot, so the slot is the leader's lock.
//!
//! A leader that dies frees the slot at once. One that is paused or cut off does not, so the leader sends
//! keepalives over the log's network, and a standby that hears none ends the leader's walsender.
//!
//! After a promotion there are two slots, and the old primary may still have a leader. So the saved log names one
//! server, and a leader on another has it changed before doing anything else. That stops the old leader.
//!
//! The leader's machine often has a NATS server too, and the saved log then gives no answer until JetStream has held an
//! election. A leader may broadcast meanwhile, by a lease that belongs to its epoch and its server. So a standby on the
//! same server goes on under that lease, from the end of the saved log as it last read it. Whatever would change the
//! epoch, the incarnation or the server still waits for the saved log.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_model::Position;
use sv_ports::{
    Conflict, IncarnationStart, IngestError, LogEnd, LogError, LogWriter, OpenedSource, Outage, SavedLog,
    Source, SourceEvent, SourceServer, TAIL_REFRESH_INTERVAL, database_of, watch,
};
use tokio::time::{Instant, sleep, timeout};

use crate::claim::{Claim, old_primary};
use crate::continuity::{Discontinuity, Proof};
use crate::ingester::{Failures, Phase};
use crate::leader::Leader;
use crate::slow_leader::SlowLeaderWatch;
use crate::{Config, incarnations};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The most that one poll adds to the leader's silence, however long it took.
const LONGEST_COUNTED_POLL: Duration = Duration::from_millis(200);
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A leader that has sent this many keepalives has had time to name its server in the saved log.
const SETTLED_KEEPALIVES: u64 = 4;
const LONGEST_RETRY: Duration = Duration::from_secs(1);
/// The saved log gets this long to answer, before a standby goes by what it remembers.
const HEAD_START: Duration = Duration::from_millis(150);

pub const NAME_TAKEN: &str = "the engine of another database is using this log. Give each database a --name \
    of its own, after `sharedview uninstall` has removed the slot that this one made. If this database \
    replaces that one, stop every ingest node and delete the JetStream stream <name>_log";

/// Why an ingester stopped leading, or could not start.
pub enum StepDown {
    /// The log cannot be continued, so a new epoch must begin.
    Discontinuous(Discontinuity),
    Failed(Outage),
    /// The engine of another database is writing this log.
    NameTaken,
}

impl From<IngestError> for StepDown {
    fn from(error: IngestError) -> StepDown {
        match error {
            IngestError::Unavailable(outage) => StepDown::Failed(outage),
            other => StepDown::Failed(Outage::Source(other.to_string())),
        }
    }
}

impl From<LogError> for StepDown {
    fn from(error: LogError) -> StepDown {
        StepDown::Failed(Outage::Log(error.to_string()))
    }
}

impl From<io::Error> for StepDown {
    fn from(error: io::Error) -> StepDown {
        StepDown::Failed(Outage::Disk(format!("cannot spill a large transaction to disk: {error}")))
    }
}

/// The server that the log last followed, unless that was another database's.
fn last_server(tail: &LogEnd, opened: &OpenedSource) -> Option<SourceServer> {
    tail.followed.as_ref().filter(|(source, _)| opened.is_same_database(source)).map(|(_, server)| *server)
}

pub async fn next_events(opened: &mut OpenedSource) -> Result<Vec<SourceEvent>, StepDown> {
    Ok(opened
        .events
        .next()
        .await
        .ok_or_else(|| StepDown::Failed(Outage::Source("the source ended its stream".into())))??)
}

/// How an ingester knows where the saved log ends.
#[derive(Clone, Copy, PartialEq)]
enum Knowledge {
    Read,
    Remembered,
}

/// An ingester's main loop: it stands by, leads, and after any failure stands by again.
pub struct Election {
    config: Arc<Config>,
    source: Arc<dyn Source>,
    log: Arc<dyn LogWriter>,
    phase: watch::Sender<Phase>,
    failures: watch::Sender<Failures>,
    claim: Claim,
    random: StdRng,
    slow_leader: SlowLeaderWatch,
    /// How often this ingester has evicted the slot's holder since it last heard a keepalive. Each eviction doubles
    /// the wait for the next: a holder that keeps taking the slot back is alive, and is writing some other log.
    evictions: u32,
    /// How many keepalives it had heard at the last eviction.
    keepalives_at_eviction: u64,
}

impl Election {
    pub fn new(
        config: Config,
        source: Arc<dyn Source>,
        log: Arc<dyn LogWriter>,
        phase: watch::Sender<Phase>,
        failures: watch::Sender<Failures>,
    ) -> Election {
        let random = StdRng::seed_from_u64(config.seed);
        let claim = Claim::new(&*source, config.data_directory.as_deref());
        log.set_claim(source.addresses(), source.deployment());
        Election {
            config: Arc::new(config),
            source,
            log,
            phase,
            failures,
            claim,
            random,
            slow_leader: SlowLeaderWatch::default(),
            evictions: 0,
            keepalives_at_eviction: 0,
        }
    }

    pub async fn run(mut self) {
        let mut retry = POLL_INTERVAL;
        loop {
            let started = Instant::now();
            let outcome = self.attempt().await;
            retry =
                if started.elapsed() > LONGEST_RETRY { POLL_INTERVAL } else { LONGEST_RETRY.min(retry * 2) };
            let reason = match outcome {
                Err(StepDown::Failed(Outage::Reconnecting(reason))) => {
                    tracing::info!(%reason, "ingest stopped on purpose, and will reconnect");
                    self.begin_handover();
                    self.phase.send_replace(Phase::Starting);
                    sleep(retry).await;
                    continue;
                }
                Err(StepDown::Discontinuous(reason)) => Outage::Source(reason.to_string()),
                Err(StepDown::Failed(reason)) => reason,
                Err(StepDown::NameTaken) => {
                    self.failures.send_modify(|failures| failures.is_name_taken = true);
                    Outage::Misconfigured(NAME_TAKEN.into())
                }
            };
            self.failures.send_modify(|failures| {
                (failures.latest, failures.handover) = (Some((Instant::now(), reason.clone())), None);
            });
            if !matches!(&*self.phase.borrow(), Phase::Failing(known) if *known == reason) {
                tracing::warn!(%reason, "ingest stopped, and will try again");
            }
            self.phase.send_replace(Phase::Failing(reason));
            sleep(retry).await;
        }
    }

    fn begin_handover(&self) {
        self.failures.send_modify(|failures| failures.handover = Some(Instant::now()));
    }

    /// Stands by until the slot is free, and then leads until something fails.
    async fn attempt(&mut self) -> Result<Infallible, StepDown> {
        // An ingester that is cut off from the log must leave the slot to one that is not.
        self.tail_or(self.remembered_tail()).await?;
        let (log, is_shared) = (self.log.clone(), !self.config.has_private_log);
        let keep_fresh = async {
            loop {
                _ = tokio::join!(log.refresh_tail(), sleep(TAIL_REFRESH_INTERVAL));
            }
        };
        let mut opened = tokio::select! {
            biased;
            opened = self.stand_by() => opened?,
            never = keep_fresh, if is_shared => never,
        };
        let can_continue = |saved: &SavedLog| {
            saved.server == opened.server
                && saved.source == opened.identity
                && opened.start <= saved.checkpoint.position
        };
        let remembered = self.remembered_tail().filter(|tail| tail.saved.as_ref().is_some_and(can_continue));
        let (tail, knowledge) = self.tail_or(remembered).await?;
        if !self.config.has_private_log {
            self.claim.check(&tail, &mut opened, &*self.source, &*self.log).await?;
            self.claim.add_database(&opened.identity);
        }
        let keepalives = async {
            loop {
                self.log.send_keepalive();
                sleep(KEEPALIVE_INTERVAL).await;
            }
        };
        let stop = tokio::select! {
            biased;
            never = keepalives => never,
            stop = self.lead(opened, &tail, knowledge) => stop,
        };
        self.slow_leader.note_end_of_leading();
        stop
    }

    /// A standby that is cut off with a few others would take the slot from those who can use it.
    fn remembered_tail(&self) -> Option<LogEnd> {
        let (tail, read_at) = self.log.remembered_tail()?;
        self.config.majority.as_ref()?.is_heard(read_at).then_some(tail)
    }

    /// Reads the end of the saved log. If that fails or is slow, the remembered one will do while it still holds.
    async fn tail_or(&self, remembered: Option<LogEnd>) -> Result<(LogEnd, Knowledge), LogError> {
        let mut read = pin!(self.log.tail());
        let early = timeout(HEAD_START, &mut read).await;
        let is_same = |now: &LogEnd| remembered.is_some_and(|then| then.revision == now.revision);
        let tail = match (early, self.remembered_tail().filter(is_same)) {
            (Ok(Err(_)) | Err(_), Some(tail)) => return Ok((tail, Knowledge::Remembered)),
            (Ok(tail), _) => tail,
            (Err(_), None) => read.await,
        };
        Ok((tail?, Knowledge::Read))
    }

    /// Returns once this ingester has the slot.
    async fn stand_by(&mut self) -> Result<OpenedSource, StepDown> {
        let first_keepalives = self.log.keepalives_heard();
        let mut keepalives = first_keepalives;
        let mut silence = Duration::ZERO;
        let mut patience = self.draw_patience();
        let mut note_at = Some(keepalives + SETTLED_KEEPALIVES);
        let (mut holder, mut held_since) = (None, Instant::now());
        loop {
            let polled_at = Instant::now();
            match self.source.open(false).await {
                // Its last walsender has yet to exit, so requests go on waiting for this ingester.
                Err(IngestError::NotLeader)
                    if self.source.is_held_slot_own() && self.failures.borrow().is_handing_over() => {}
                Err(IngestError::NotLeader) => _ = self.phase.send_replace(Phase::Standby),
                opened => {
                    // It has heard a leader, so this is not its start, nor its own next attempt.
                    if keepalives != first_keepalives {
                        self.begin_handover();
                    }
                    return Ok(opened?);
                }
            }
            // Another standby may have taken over unheard, and the last holder's silence says nothing about it.
            let walsender = self.source.held_stream().map(|stream| stream.walsender);
            if std::mem::replace(&mut holder, walsender) != walsender {
                (silence, held_since) = (Duration::ZERO, Instant::now());
            }
            // A poll is slower on busy cores, where the wait can least afford to grow. But a standby that was
            // itself paused must not blame the leader for it.
            sleep(POLL_INTERVAL).await;
            silence += polled_at.elapsed().min(LONGEST_COUNTED_POLL);
            // The walsender of a connection that broke can hold the slot too, and is no rival.
            if self.log.keepalives_heard() != self.keepalives_at_eviction || self.source.is_held_slot_own() {
                self.evictions = 0;
            }
            let is_due = silence >= patience * (1 << self.evictions.min(5));
            let evict = is_due && self.may_evict().await?;
            if self.is_leader_slow(patience) {
                tracing::warn!(
                    "the leader keeps falling behind, though Postgres could send more: evicting it"
                );
                counter!("sharedview_ingest_slow_leaders_total").increment(1);
                self.slow_leader.note_eviction();
                match self.source.open(true).await {
                    Err(IngestError::NotLeader) => {}
                    opened => return Ok(opened?),
                }
            } else if self.is_leader_unreachable(held_since) {
                tracing::warn!("most nodes can call this one, and not the leader: evicting it");
                counter!("sharedview_ingest_evictions_total").increment(1);
                match self.source.open(true).await {
                    Err(IngestError::NotLeader) => held_since = Instant::now(),
                    opened => return Ok(opened?),
                }
            } else if self.log.keepalives_heard() != keepalives {
                keepalives = self.log.keepalives_heard();
                (silence, patience) = (Duration::ZERO, self.draw_patience());
                if note_at.is_some_and(|at| keepalives >= at) {
                    let is_noted = self.claim.note_standing_by(&*self.source, &*self.log).await;
                    note_at = (!is_noted).then_some(keepalives + SETTLED_KEEPALIVES);
                }
            } else if evict {
                tracing::warn!("the slot's holder is silent: evicting it");
                counter!("sharedview_ingest_evictions_total").increment(1);
                (self.evictions, self.keepalives_at_eviction) = (self.evictions + 1, keepalives);
                // This starts the other standbys' wait again, so that they do not evict this one in turn.
                self.log.send_keepalive();
                match self.source.open(true).await {
                    Err(IngestError::NotLeader) => {
                        (silence, patience) = (Duration::ZERO, self.draw_patience())
                    }
                    opened => return Ok(opened?),
                }
            } else if is_due {
                (silence, patience) = (Duration::ZERO, self.draw_patience());
            }
        }
    }

    /// It goes by the saved log as well as by the broadcasts, so a standby whose own link is slow blames nobody.
    fn is_leader_slow(&mut self, period: Duration) -> bool {
        let (Some(stream), Some((LogEnd { saved: Some(saved), .. }, read_at))) =
            (self.source.held_stream(), self.log.remembered_tail())
        else {
            return false;
        };
        !self.config.has_private_log
            && self.is_holders_database(&saved)
            && self.slow_leader.condemns(stream, (saved.broadcast, read_at), period)
            && read_at.elapsed() < 2 * TAIL_REFRESH_INTERVAL
    }

    /// What was found of the last holder says nothing about one that has only just taken the slot.
    fn is_leader_unreachable(&self, held_since: Instant) -> bool {
        held_since.elapsed() >= self.config.evict_after
            && self.config.majority.as_ref().is_some_and(|majority| majority.reaches_only_standby())
            && self
                .remembered_tail()
                .and_then(|tail| tail.saved)
                .is_some_and(|it| self.is_holders_database(&it))
    }

    fn is_holders_database(&self, saved: &SavedLog) -> bool {
        self.source.held_slot_database().is_none_or(|held| held == database_of(&saved.source))
    }

    /// Whether the slot's holder may be an earlier writer of this log. Any other holder sends its keepalives
    /// elsewhere, so its silence means nothing, and evicting it would make all its clients refetch.
    async fn may_evict(&self) -> Result<bool, StepDown> {
        // An empty log has never had a leader.
        let Some(saved) = self.tail_or(self.remembered_tail()).await?.0.saved else { return Ok(false) };
        if !self.is_holders_database(&saved) {
            return Ok(false);
        }
        // A log's own writer keeps the slot behind the anchor.
        let is_slot_ahead = self.source.held_slot_start().is_some_and(|start| start >= saved.anchor.position);
        Ok(!(self.config.has_private_log && is_slot_ahead))
    }

    /// Returns the end of the saved log, which no leader on another server can move any more. `claimed` is
    /// where it ended when this ingester found that it may take it.
    async fn take_log(&self, opened: &mut OpenedSource, claimed: &LogEnd) -> Result<LogEnd, StepDown> {
        loop {
            let tail = self.log.tail().await?;
            if tail.followed != claimed.followed && last_server(&tail, opened) != Some(opened.server) {
                return Err(LogError::Superseded(Conflict::OtherServer).into());
            }
            let Some(previous) = last_server(&tail, opened).filter(|it| *it != opened.server) else {
                return Ok(tail);
            };
            // The only server that is given may be a backup, restored on purpose. One of several is the old primary.
            if opened.server.timeline < previous.timeline && self.source.has_several_servers() {
                return Err(old_primary(opened.server, previous));
            }
            match self.log.change_server(tail.revision, opened.server).await {
                Ok(()) if opened.server.timeline > previous.timeline => {
                    tracing::info!(timeline = opened.server.timeline, "following a promoted standby");
                    counter!("sharedview_ingest_promotions_total").increment(1);
                }
                Ok(()) | Err(LogError::Superseded(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// How long the leader may be silent. Two standbys that evict at the same moment end the same walsender, and
    /// Postgres gives the slot to one of them, so the random part can be small.
    fn draw_patience(&mut self) -> Duration {
        self.config.evict_after.mul_f64(self.random.random_range(1.0..1.04))
    }

    async fn lead(
        &self,
        mut opened: OpenedSource,
        claimed: &LogEnd,
        knowledge: Knowledge,
    ) -> Result<Infallible, StepDown> {
        self.phase.send_replace(Phase::Starting);
        if let Some(saved) = claimed.saved.as_ref().filter(|_| knowledge == Knowledge::Remembered)
            && incarnations::goes_on(&*opened.session, saved).await?
        {
            tracing::info!("the saved log does not answer: going on from where it last ended");
            counter!("sharedview_ingest_takeovers_from_memory_total").increment(1);
            return self.resume(&mut opened, saved).await;
        }
        let tail = self.take_log(&mut opened, claimed).await?;
        let reason = match &tail.saved {
            None => Discontinuity::NoSavedLog,
            Some(saved) => match self.resume(&mut opened, saved).await {
                Err(StepDown::Discontinuous(reason)) => reason,
                Err(failure) => return Err(failure),
            },
        };
        let (saved, events) = self.begin_epoch(&mut opened, &tail).await?;
        tracing::info!(epoch = %saved.checkpoint.epoch, reason = reason.to_string(), "began a new epoch");
        counter!("sharedview_ingest_epochs_total").increment(1);
        self.leader(&opened, &saved, saved.broadcast, None, Vec::new()).run(&mut opened, events).await
    }

    /// Continues the saved log, provided that the source passes the proof of continuity.
    async fn resume(&self, opened: &mut OpenedSource, saved: &SavedLog) -> Result<Infallible, StepDown> {
        let head = opened.session.head().await?;
        let proof =
            Proof::begin(saved, &opened.identity, opened.start, head).map_err(StepDown::Discontinuous)?;
        let ahead = incarnations::ahead(&*opened.session, saved).await?;
        opened.session.resume(saved.checkpoint.catalog.clone(), saved.checkpoint.position);
        self.leader(opened, saved, head, Some(proof), ahead).run(opened, Vec::new()).await
    }

    /// Commits an empty transaction, and begins an epoch there, so that the epoch has an anchor from its first
    /// moment. Seeing that commit on the stream also shows that this ingester still had the slot after it read
    /// `tail`. Returns the events that were read past the anchor.
    async fn begin_epoch(
        &self,
        opened: &mut OpenedSource,
        tail: &LogEnd,
    ) -> Result<(SavedLog, Vec<SourceEvent>), StepDown> {
        let session = opened.session.clone();
        session.follow(Arc::default());
        crate::named_shapes::carry_over(&*session, tail.saved.as_ref()).await?;
        let head = session.head().await?;
        session.emit(None).await?;
        let mut is_replicated = false;
        loop {
            let mut events = next_events(opened).await?.into_iter();
            while let Some(event) = events.next() {
                is_replicated |= matches!(event, SourceEvent::Replicated);
                if let SourceEvent::Begin(anchor) = event
                    && !std::mem::take(&mut is_replicated)
                    && anchor.position > head
                {
                    let identity = opened.identity.clone();
                    let saved = self.log.begin_epoch(tail.revision, identity, opened.server, anchor).await?;
                    return Ok((saved, events.collect()));
                }
            }
        }
    }

    fn leader(
        &self,
        opened: &OpenedSource,
        saved: &SavedLog,
        head: Position,
        proof: Option<Proof>,
        ahead: Vec<IncarnationStart>,
    ) -> Leader {
        let (config, session) = (self.config.clone(), opened.session.clone());
        Leader::new(config, session, self.log.resume(saved, head), self.phase.clone(), saved, proof, ahead)
    }
}
