//! The leader's loop: events in, batches out, acknowledgements back.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use metrics::{counter, gauge, histogram};
use sv_model::{Batch, Checkpoint, Position};
use sv_ports::{Anchor, IncarnationStart, Opened, Publisher, Saved, SourceEvent, SourceSession, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep_until};

use crate::Config;
use crate::continuity::Proof;
use crate::cutter::Cutter;
use crate::election::{Stop, next_events};
use crate::ingester::Role;
use crate::netting::Netting;
use crate::spill::Spill;
use crate::term::{Published, Term};

/// The least time between batches that only move the frontier, and between those that do not even that.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Batches that wait until the source has proved itself: the stretch that was broadcast but not saved.
struct Unproven {
    proof: Proof,
    /// Each is encoded.
    batches: Vec<Bytes>,
    bytes: usize,
    spill: Spill,
}

pub struct Leader {
    config: Arc<Config>,
    term: Arc<Term>,
    publisher: Box<dyn Publisher>,
    role: watch::Sender<Role>,
    published: watch::Sender<Published>,
    unproven: Option<Unproven>,
    /// Those that no transaction has followed yet. The frontier waits at the first, where the present incarnation ends.
    starts: Vec<IncarnationStart>,
    netting: Netting,
    cutter: Cutter,
    /// The transaction that is streaming in, unless the log has it already.
    open: Option<Anchor>,
    last_batch: Instant,
    last_transactions: Instant,
    /// Whether the source has shown since the last batch that it is alive.
    alive: bool,
    chores: JoinSet<()>,
}

impl Leader {
    pub fn new(
        config: Arc<Config>,
        session: Arc<dyn SourceSession>,
        publisher: Box<dyn Publisher>,
        role: watch::Sender<Role>,
        saved: &Saved,
        proof: Option<Proof>,
        starts: Vec<IncarnationStart>,
    ) -> Leader {
        let Checkpoint { epoch, position, catalog } = saved.checkpoint.clone();
        let netting = Netting::new(catalog, config.transaction_memory_bytes, config.spill_directory.clone());
        let published = watch::Sender::new(Published::new(saved));
        let last_birth = starts.last().map(|start| start.after);
        Leader {
            term: Term::new(config.clone(), epoch, last_birth, session, published.subscribe()),
            unproven: proof.map(|proof| Unproven {
                proof,
                batches: Vec::new(),
                bytes: 0,
                spill: Spill::default(),
            }),
            cutter: Cutter::new(epoch, position, config.batch_bytes),
            open: None,
            last_batch: Instant::now(),
            last_transactions: Instant::now(),
            alive: false,
            chores: JoinSet::new(),
            config,
            publisher,
            role,
            published,
            starts,
            netting,
        }
    }

    /// `events` have already been taken from the stream.
    pub async fn run(mut self, opened: &mut Opened, events: Vec<SourceEvent>) -> Result<Infallible, Stop> {
        self.chores.spawn(self.term.clone().commit_anchors(self.unproven.is_some()));
        if self.unproven.is_none() {
            self.take_office().await?;
        }
        self.take(events).await?;
        let mut hurried = self.term.hurried();
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            let due = self.due(*hurried.borrow_and_update());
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
                _ = hurried.changed() => {}
            }
        }
    }

    /// When to cut the next batch. On a quiet source that is as soon as there is a transaction.
    fn due(&self, hurried: Position) -> Option<Instant> {
        if self.unproven.is_some() {
            None
        } else if self.published.borrow().frontier < hurried && hurried <= self.cutter.frontier() {
            Some(self.last_batch + self.config.batch_interval / 8)
        } else if self.cutter.has_transactions() {
            Some(self.last_transactions + self.config.batch_interval)
        } else if self.cutter.has_progress() {
            Some(self.last_batch + PROGRESS_INTERVAL)
        } else {
            self.alive.then(|| self.last_batch + HEARTBEAT_INTERVAL)
        }
    }

    fn acknowledge(&self, position: Position) {
        if self.unproven.is_none() {
            self.term.session.acknowledge(position);
        }
    }

    async fn take(&mut self, events: Vec<SourceEvent>) -> Result<(), Stop> {
        self.alive = true;
        for event in events {
            if self.proves(&event)? {
                self.take_office().await?;
            }
            match event {
                SourceEvent::Begin(anchor) => self.begin(anchor),
                SourceEvent::Change(change, written_at) if self.open.is_some() => {
                    self.netting.change(change, written_at)?
                }
                SourceEvent::CatalogEvent(catalog_event) if self.open.is_some() => {
                    self.netting.catalog_event(catalog_event)
                }
                SourceEvent::Commit => self.commit().await?,
                SourceEvent::Progress(position) if self.open.is_none() => {
                    self.cutter
                        .progress(self.starts.first().map_or(position, |next| position.min(next.after)));
                }
                SourceEvent::Change(..) | SourceEvent::CatalogEvent(_) | SourceEvent::Progress(_) => {}
            }
        }
        // A source that always has more must not keep the pulse from being sent.
        tokio::task::coop::consume_budget().await;
        Ok(())
    }

    fn proves(&mut self, event: &SourceEvent) -> Result<bool, Stop> {
        let verdict = match (&mut self.unproven, event) {
            (Some(unproven), SourceEvent::Begin(anchor)) => unproven.proof.transaction(*anchor),
            (Some(unproven), SourceEvent::Progress(position)) => unproven.proof.progress(*position),
            _ => Ok(false),
        };
        verdict.map_err(Stop::Broken)
    }

    async fn take_office(&mut self) -> Result<(), Stop> {
        self.term.session.record_broadcast_limit().await?;
        if let Some(Unproven { batches, spill, .. }) = self.unproven.take() {
            for batch in spill.into_runs().flatten().chain(batches.into_iter().map(Ok)) {
                self.publish(Batch::decode(&batch?).map_err(std::io::Error::other)?).await?;
            }
        }
        self.flush().await?;
        tracing::info!(epoch = %self.term.epoch, position = %self.cutter.frontier(), "leading");
        self.chores.spawn(self.term.clone().abandon_unused());
        self.role.send_replace(Role::Leading(self.term.clone()));
        Ok(())
    }

    fn begin(&mut self, anchor: Anchor) {
        self.open = Some(anchor).filter(|anchor| anchor.position > self.cutter.frontier());
        self.netting.begin(anchor.position);
        let passed = self.starts.partition_point(|start| start.after < anchor.position);
        // An incarnation without a transaction was never named to anybody.
        if passed > 0 {
            self.netting.begin_incarnation(self.starts[0].after, self.starts[passed - 1].incarnation);
            self.starts.drain(..passed);
        }
    }

    async fn commit(&mut self) -> Result<(), Stop> {
        let Some(anchor) = self.open.take() else { return Ok(()) };
        let netted = self.netting.commit()?;
        if let Some(catalog) = &netted.catalog {
            self.term.session.follow(catalog.clone());
        }
        self.cutter.begin(anchor, netted.catalog);
        for change in netted.changes {
            if let Some(batch) = self.cutter.push(change?) {
                self.publish(batch).await?;
            }
        }
        self.cutter.progress(anchor.position);
        if self.cutter.is_full() { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> Result<(), Stop> {
        let batch = self.cutter.cut();
        self.publish(batch).await
    }

    async fn publish(&mut self, batch: Batch) -> Result<(), Stop> {
        let bytes = batch.bytes();
        if let Some(unproven) = &mut self.unproven {
            unproven.bytes += bytes;
            unproven.batches.push(batch.encode());
            if unproven.bytes > self.config.transaction_memory_bytes {
                unproven
                    .spill
                    .write_run(&self.config.spill_directory, &std::mem::take(&mut unproven.batches))?;
                unproven.bytes = 0;
            }
        } else {
            while self.publisher.backlog_bytes() > self.config.backlog_bytes {
                let released = self.publisher.released().await?;
                self.acknowledge(released);
            }
            (self.last_batch, self.alive) = (Instant::now(), false);
            if !batch.transactions.is_empty() {
                self.last_transactions = self.last_batch;
            }
            measure(&batch);
            // First, or a node that has heard of a table's end could be told that it has joined already.
            self.published.send_modify(|published| published.advance(&batch));
            self.publisher.publish(Arc::new(batch));
        }
        // Cutting a large transaction never waits for anything, and would starve the pulse.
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
