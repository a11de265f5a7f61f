//! The leader's loop: events in, batches out, acknowledgements back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::StreamExt;
use metrics::{counter, gauge, histogram};
use sv_model::{Batch, Change, Checkpoint, Clock, Position, TableId, planted};
use sv_ports::{
    Anchor, IncarnationStart, OpenedSource, Publisher, SavedLog, SourceEvent, SourceSession, watch,
};
use sv_sort::Sorter;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep_until};

use crate::Config;
use crate::acknowledgements::Acknowledgements;
use crate::batcher::Batcher;
use crate::continuity::{Discontinuity, Proof};
use crate::election::{StepDown, next_events};
use crate::findings::Findings;
use crate::incarnations::{self, Timekeeper};
use crate::ingester::Phase;
use crate::leadership::Leadership;
use crate::netting::{Changes, Netting};
use crate::published::Published;
use crate::replicated::{Origin, ReplicatedTimes};

/// The least time between batches that have no transactions, and only advance the position.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
/// The time between empty batches while the source is idle. They show readers that the log is alive.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// A new leader's first batches, which repeat what its predecessor broadcast but did not save. They are kept back
/// until the proof of continuity is complete.
struct Unproven {
    proof: Proof,
    /// The batches, encoded. They all have the same key, and so stay in order.
    batches: Sorter,
}

pub struct Leader {
    config: Arc<Config>,
    leadership: Arc<Leadership>,
    publisher: Box<dyn Publisher>,
    phase: watch::Sender<Phase>,
    published: watch::Sender<Published>,
    unproven: Option<Unproven>,
    /// The incarnations that have had no transaction yet. The frontier does not pass the start of the first until
    /// one comes, since only a transaction can carry the new incarnation to readers.
    starts: Vec<IncarnationStart>,
    timekeeper: Timekeeper,
    replicated_times: ReplicatedTimes,
    /// The storing of one of those times. If that succeeds, it gives a position to which the slot may move.
    keeping_time: JoinSet<Option<Position>>,
    clock: Clock,
    netting: Netting,
    findings: Findings,
    batcher: Batcher,
    acknowledgements: Acknowledgements,
    /// The transaction that is being received. It is `None` between transactions, and during one that the log
    /// already has.
    open: Option<(Anchor, Origin)>,
    last_batch: Instant,
    /// Whether the source has shown since the last batch that it is alive.
    alive: bool,
    background_tasks: JoinSet<()>,
}

impl Leader {
    pub fn new(
        config: Arc<Config>,
        session: Arc<dyn SourceSession>,
        publisher: Box<dyn Publisher>,
        phase: watch::Sender<Phase>,
        saved: &SavedLog,
        proof: Option<Proof>,
        starts: Vec<IncarnationStart>,
    ) -> Leader {
        let Checkpoint { epoch, position, catalog } = saved.checkpoint.clone();
        let netting = Netting::new(catalog, config.transaction_memory_bytes, config.spill_directory.clone());
        let published = watch::Sender::new(Published::new(saved));
        // An epoch that has just begun needs nothing from before its anchor.
        let needless = if proof.is_none() { position.before() } else { Position::default() };
        let mut replicated_times = ReplicatedTimes::default();
        if proof.is_none() {
            replicated_times.next(saved.anchor);
        }
        Leader {
            leadership: Leadership::new(
                config.clone(),
                saved,
                starts.last().copied(),
                session,
                published.subscribe(),
            ),
            unproven: proof.map(|proof| Unproven { proof, batches: Sorter::default() }),
            batcher: Batcher::new(epoch, position, config.batch_bytes),
            acknowledgements: Acknowledgements::new(needless, config.majority.is_some()),
            timekeeper: Timekeeper::new(saved, config.anchor_interval),
            findings: Findings::new(saved),
            replicated_times,
            keeping_time: JoinSet::new(),
            clock: saved.clock,
            open: None,
            last_batch: Instant::now(),
            alive: false,
            background_tasks: JoinSet::new(),
            config,
            publisher,
            phase,
            published,
            starts,
            netting,
        }
    }

    /// Leads until something fails. `events` are those that the caller has already taken from the stream.
    pub async fn run(
        mut self,
        opened: &mut OpenedSource,
        events: Vec<SourceEvent>,
    ) -> Result<Infallible, StepDown> {
        self.background_tasks.spawn(self.leadership.clone().commit_anchors(self.unproven.is_some()));
        if self.unproven.is_none() {
            self.start_leading().await?;
        } else {
            self.replicated_times.kept = self.leadership.session.kept_times().await?;
        }
        self.take(events).await?;
        let mut flush_through = self.leadership.flush_requests();
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            let due = self.due(*flush_through.borrow_and_update());
            if due.is_some_and(|due| due <= Instant::now()) {
                self.flush().await?;
                continue;
            }
            if let Some(due) = due.filter(|due| *due != timer.deadline()) {
                timer.as_mut().reset(due);
            }
            tokio::select! {
                biased;
                released = self.publisher.released() => self.acknowledge(released?),
                events = next_events(opened) => self.take(events?).await?,
                () = &mut timer, if due.is_some() => {}
                _ = flush_through.changed() => {}
            }
        }
    }

    /// When the next batch is due, if one is. Transactions never wait, since the source has already gathered them.
    /// `flush_through` is a position that a fill is waiting for.
    fn due(&self, flush_through: Position) -> Option<Instant> {
        let is_awaited =
            self.published.borrow().frontier < flush_through && flush_through <= self.batcher.frontier();
        if self.unproven.is_some() {
            None
        } else if is_awaited || self.batcher.has_transactions() {
            Some(self.last_batch)
        } else if self.batcher.has_progress() {
            Some(self.last_batch + PROGRESS_INTERVAL)
        } else {
            self.alive.then(|| self.last_batch + HEARTBEAT_INTERVAL)
        }
    }

    fn acknowledge(&mut self, released: Position) {
        if self.unproven.is_none()
            && let Some(position) = self.acknowledgements.through(released)
        {
            self.leadership.session.acknowledge(position);
        }
    }

    async fn take(&mut self, events: Vec<SourceEvent>) -> Result<(), StepDown> {
        self.alive = true;
        for event in events {
            if let SourceEvent::Progress(position) = event {
                self.prove(|proof| proof.progress(position)).await?;
            }
            match event {
                SourceEvent::Replicated => {
                    if self.replicated_times.announce() {
                        self.commit_anchor();
                    }
                }
                SourceEvent::Begin(sent) => {
                    let (anchor, origin) = self.replicated_times.next(sent);
                    // An earlier release saved a replicated transaction as it was sent. If it was only broadcast, this
                    // leader could not broadcast it again alike.
                    let is_saved = sent.position <= self.batcher.frontier();
                    let logged = |proof: &Proof| if is_saved && proof.awaits(sent) { sent } else { anchor };
                    self.prove(|proof| proof.transaction(logged(proof))).await?;
                    self.end_incarnation_at_gap(anchor, origin).await?;
                    if origin != Origin::Local {
                        self.keep_time_if_due(sent);
                    }
                    self.begin(anchor, origin);
                }
                SourceEvent::Change(change, written_at) if self.open.is_some() => {
                    self.note_write(change.table);
                    self.netting.change(change, written_at)?
                }
                SourceEvent::CatalogEvent(catalog_event) if self.open.is_some() => {
                    self.findings.catalog_event(catalog_event, &mut self.netting)
                }
                SourceEvent::Sorted(changes) if self.open.is_some() => {
                    changes.first_writes().keys().for_each(|table| self.note_write(*table));
                    self.netting.sorted(changes)
                }
                SourceEvent::Commit => self.commit().await?,
                SourceEvent::Progress(position) if self.open.is_none() => {
                    self.acknowledgements.progress(position);
                    self.batcher.progress(match self.starts.first() {
                        _ if self.findings.hold_progress() => position.min(self.batcher.frontier()),
                        Some(next) => position.min(next.after),
                        None => self.timekeeper.limit_progress(position),
                    });
                }
                SourceEvent::Clock(time) => self.note_clock(time),
                SourceEvent::Found(finding) => {
                    self.findings.push(finding);
                    if self.findings.hold_progress() {
                        self.commit_anchor();
                    }
                }
                SourceEvent::Change(..)
                | SourceEvent::CatalogEvent(_)
                | SourceEvent::Sorted(_)
                | SourceEvent::Progress(_) => {}
            }
        }
        // Yields now and then, or a busy source would keep this task from sending keepalives.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    /// Takes a step in the proof of continuity, and starts to lead if that completes it.
    async fn prove(
        &mut self,
        step: impl FnOnce(&mut Proof) -> Result<bool, Discontinuity>,
    ) -> Result<(), StepDown> {
        if let Some(unproven) = &mut self.unproven
            && step(&mut unproven.proof).map_err(StepDown::Discontinuous)?
        {
            self.start_leading().await?;
        }
        Ok(())
    }

    /// Publishes what was kept back during the proof, and starts to answer requests.
    async fn start_leading(&mut self) -> Result<(), StepDown> {
        self.timekeeper.compare_clocks(&*self.leadership.session).await?;
        self.leadership.session.record_broadcast_limit().await?;
        self.leadership.session.announce_rules().await?;
        let took_over_at = self.leadership.session.head().await?;
        self.published.send_modify(|published| published.took_over_at = took_over_at);
        if let Some(unproven) = self.unproven.take() {
            let mut batches = unproven.batches.finish().merge()?;
            while let Some(batch) = batches.next_entry()? {
                self.publish(Batch::decode(batch.value).map_err(std::io::Error::other)?).await?;
            }
        }
        self.flush().await?;
        tracing::info!(epoch = %self.leadership.epoch, position = %self.batcher.frontier(), "leading");
        let first_turn = self.leadership.omissions.deciding.clone().lock_owned().await;
        self.background_tasks.spawn(self.leadership.clone().omit_unused_columns(took_over_at, first_turn));
        self.background_tasks.spawn(self.leadership.clone().reach_heads());
        self.background_tasks.spawn(crate::fills::overtake(self.leadership.clone()));
        self.background_tasks.spawn(self.leadership.clone().hasten_visible_heads());
        self.background_tasks.spawn(self.leadership.clone().abandon_unused());
        self.background_tasks.spawn(self.leadership.clone().revise_statistics());
        self.background_tasks.spawn(self.leadership.clone().keep_time());
        self.background_tasks.spawn(self.leadership.clone().restore_shapes());
        self.phase.send_replace(Phase::Leading(self.leadership.clone()));
        Ok(())
    }

    fn note_clock(&mut self, time: i64) {
        if self.timekeeper.note_clock(time) {
            self.commit_anchor();
        }
    }

    fn commit_anchor(&mut self) {
        while self.background_tasks.try_join_next().is_some() {}
        let session = self.leadership.session.clone();
        self.background_tasks.spawn(async move { _ = session.emit(None).await });
    }

    fn keep_time_if_due(&mut self, sent: Anchor) {
        if let Some(time) = self.replicated_times.due_to_keep(sent).filter(|_| self.keeping_time.is_empty()) {
            let (session, before) = (self.leadership.session.clone(), self.acknowledgements.reported());
            self.keeping_time.spawn(async move {
                let warn =
                    |error: &_| tracing::warn!(%error, "cannot store a time, so the slot cannot move on");
                session.keep_time(time).await.inspect_err(warn).ok()?.then_some(before)
            });
        }
    }

    async fn end_incarnation_at_gap(&mut self, next: Anchor, origin: Origin) -> Result<(), StepDown> {
        let gap = self.timekeeper.gap_before(next, origin, self.batcher.frontier());
        if let Some(after) = gap.filter(|_| self.starts.is_empty()) {
            tracing::info!(%after, "the source's time has a gap, which a restore could explain");
            let Leadership { session, epoch, .. } = &*self.leadership;
            self.timekeeper.settle(session.head().await?);
            self.starts.push(incarnations::begin(&**session, *epoch, after).await?);
            // This also waits until the standbys know of the incarnation.
            session.record_broadcast_limit().await?;
        }
        Ok(())
    }

    fn note_write(&mut self, table: TableId) {
        if let Some((_, Origin::Replicated(_))) = self.open {
            self.netting.note_replicated(table);
        }
    }

    fn begin(&mut self, anchor: Anchor, origin: Origin) {
        self.open = (anchor.position > self.batcher.frontier()).then_some((anchor, origin));
        self.acknowledgements.begin(anchor.position, origin);
        self.netting.begin(anchor.position);
        let passed = self.starts.partition_point(|start| start.after < anchor.position);
        // No client can know of an incarnation that had no transaction, so all but the last are skipped.
        if passed > 0 {
            self.netting.begin_incarnation(self.starts[0].after, self.starts[passed - 1].incarnation);
            self.starts.drain(..passed);
        }
        if self.open.is_some() {
            self.findings.begin(anchor.position, &mut self.netting);
        }
    }

    async fn commit(&mut self) -> Result<(), StepDown> {
        let Some((anchor, origin)) = self.open.take() else { return Ok(()) };
        let mut netted = self.netting.commit()?;
        netted.catalog = netted.catalog.or_else(|| self.findings.owed_catalog(&self.netting));
        if let Some(catalog) = &netted.catalog {
            self.leadership.session.follow(catalog.clone());
        }
        self.batcher.begin(anchor, netted.catalog);
        if origin == Origin::Local
            && let Some(tick) =
                self.clock.advance(self.netting.catalog(), anchor.position, anchor.committed_at)
        {
            self.push([tick]).await?;
        }
        match netted.changes {
            Changes::Few(changes) => self.push(changes).await?,
            Changes::Many(mut parts) => {
                while let Some(part) = parts.next().await {
                    self.push(part?).await?;
                    // Reading a part from disk never awaits anything, and it may net to nothing.
                    yield_now().await;
                }
            }
        }
        self.batcher.progress(anchor.position);
        if self.batcher.is_full() { self.flush().await } else { Ok(()) }
    }

    async fn push(&mut self, changes: impl IntoIterator<Item = Change>) -> Result<(), StepDown> {
        for change in changes {
            if let Some(batch) = self.batcher.push(change) {
                self.publish(batch).await?;
            }
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), StepDown> {
        let batch = self.batcher.cut();
        self.publish(batch).await
    }

    async fn publish(&mut self, batch: Batch) -> Result<(), StepDown> {
        let bytes = batch.bytes();
        if let Some(Ok(Some(before))) = self.keeping_time.try_join_next() {
            self.acknowledgements.note_kept_time(before);
        }
        self.acknowledgements.note_batch();
        if let Some(unproven) = &mut self.unproven {
            unproven.batches.push(&[], &[&batch.encode()]);
            if unproven.batches.memory_bytes() > self.config.transaction_memory_bytes {
                unproven.batches.spill(&self.config.spill_directory)?;
            }
        } else {
            while self.publisher.backlog_bytes() > self.config.backlog_bytes {
                let released = self.publisher.released().await?;
                self.acknowledge(released);
            }
            (self.last_batch, self.alive) = (Instant::now(), false);
            if planted!("slot-acknowledged-early")
                && let Some(last) = batch.transactions.last()
            {
                self.leadership.session.acknowledge(last.position.before());
            }
            measure(&batch);
            self.leadership.omissions.note_batch(&batch);
            // This must come before the broadcast. Otherwise a node could hear that a table has left, ask for it to
            // join, and be told from the old catalog that it already has.
            self.published.send_modify(|published| published.advance(&batch, self.publisher.is_in_doubt()));
            self.publisher.publish(Arc::new(batch));
        }
        // Splitting a large transaction into batches never awaits anything, so it would starve the keepalives.
        if bytes >= self.config.batch_bytes / 2 {
            yield_now().await;
        }
        Ok(())
    }
}

fn measure(batch: &Batch) {
    let changes = batch.transactions.iter().map(|transaction| transaction.changes.len() as u64).sum();
    counter!("sharedview_ingest_batches_total").increment(1);
    counter!("sharedview_ingest_changes_total").increment(changes);
    counter!("sharedview_ingest_transactions_total").increment(batch.transactions.len() as u64);
    gauge!("sharedview_ingest_position").set(batch.to.frontier().0 as f64);
    if let (Some(oldest), Ok(now)) =
        (batch.transactions.first(), SystemTime::now().duration_since(UNIX_EPOCH))
    {
        let committed = Duration::from_micros(oldest.committed_at.max(0) as u64);
        histogram!("sharedview_ingest_commit_to_broadcast_seconds").record(now.saturating_sub(committed));
    }
}
