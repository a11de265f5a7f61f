//! The leader's end of the log. It broadcasts each batch, and runs the tasks that save batches and answer followers.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use metrics::counter;
use parking_lot::Mutex;
use sv_model::{Batch, Catalog, Clock, Position};
use sv_ports::{Anchor, Conflict, LogError, Publisher, SavedLog, SourceServer, watch};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::appender::Appender;
use crate::backlog::Backlog;
use crate::batch_log::LogContext;
use crate::format::{Broadcast, Envelope, seal, split};
use crate::heard::Arrival;
use crate::repairer::Repairer;

/// A leader may broadcast for this long after the saved log last showed that it still leads. That outlasts an election
/// in JetStream, during which nobody else can take the log either.
pub const LEASE: Duration = Duration::from_secs(20);
/// The lease of a leader that hears nothing from the network either, and so is probably the one that is cut off.
const LEASE_WHEN_CUT_OFF: Duration = Duration::from_secs(3);

pub struct BatchPublisher {
    shared: Arc<LogContext>,
    backlog: Arc<Mutex<Backlog>>,
    published: Arc<Notify>,
    released: watch::Receiver<Result<Position, LogError>>,
    /// When the saved log was last known to be this publisher's.
    confirmed: Arc<Mutex<Instant>>,
    server: SourceServer,
    /// `anchor` is the newest transaction that any leader has broadcast, and `last` is the one that this publisher
    /// broadcast last. They differ while a new leader repeats what the old one had not saved.
    anchor: Anchor,
    last: Option<Anchor>,
    source_head: Position,
    /// Both are as of the last transaction that has been published in full.
    catalog: Arc<Catalog>,
    clock: Clock,
    /// The catalog of a transaction that has been published only in part, and the clock after it.
    coming_catalog: Option<Arc<Catalog>>,
    coming_clock: Clock,
    _tasks: JoinSet<()>,
}

impl BatchPublisher {
    pub fn start(
        shared: Arc<LogContext>,
        saved: &SavedLog,
        source_head: Position,
        confirmed: Instant,
    ) -> BatchPublisher {
        let (backlog, published) = (Arc::<Mutex<Backlog>>::default(), Arc::new(Notify::new()));
        let (release, released) = watch::channel(Ok(Position::default()));
        let epoch = saved.checkpoint.epoch;
        let confirmed = Arc::new(Mutex::new(confirmed));
        let mut tasks = JoinSet::new();
        tasks.spawn({
            let appender = Appender::new(shared.clone(), saved, confirmed.clone());
            let (backlog, published) = (backlog.clone(), published.clone());
            async move { appender.run(&backlog, &published, release).await }
        });
        if let Some(network) = &shared.network {
            let repairer = Mutex::new(Repairer::new(backlog.clone(), network.clone(), epoch));
            tasks.spawn(network.answer(Box::new(move |question| seal(&repairer.lock().answer(question)))));
        }
        BatchPublisher {
            shared,
            backlog,
            published,
            released,
            confirmed,
            server: saved.server,
            anchor: saved.anchor,
            last: Some(saved.anchor).filter(|anchor| anchor.position <= saved.checkpoint.position),
            catalog: saved.checkpoint.catalog.clone(),
            clock: saved.clock,
            source_head,
            coming_catalog: None,
            coming_clock: saved.clock,
            _tasks: tasks,
        }
    }

    fn track(&mut self, batch: &Batch) {
        for transaction in &batch.transactions {
            let position = transaction.position;
            self.last = Some(Anchor::of(transaction));
            if position > self.anchor.position {
                self.anchor = Anchor::of(transaction);
            }
            if let Some(catalog) = &transaction.catalog {
                // An incarnation begins before its first transaction does. A checkpoint that is saved in the middle
                // of that transaction must therefore have the new lineage already.
                if catalog.lineage != self.catalog.lineage {
                    Arc::make_mut(&mut self.catalog).lineage = catalog.lineage.clone();
                }
                self.coming_catalog = Some(catalog.clone());
            }
            if let Some(catalog) = self.coming_catalog.take_if(|_| position <= batch.to.frontier()) {
                self.catalog = catalog;
            }
            let catalog = self.coming_catalog.as_ref().unwrap_or(&self.catalog);
            self.coming_clock = self.coming_clock.after_logged(catalog, transaction);
            if position <= batch.to.frontier() {
                self.clock = self.coming_clock;
            }
        }
    }
}

#[async_trait]
impl Publisher for BatchPublisher {
    fn publish(&mut self, batch: Arc<Batch>) {
        let previous = self.last;
        self.track(&batch);
        let incarnation = self.catalog.lineage.current();
        let envelope =
            Envelope::new(&batch, previous, self.anchor, incarnation, self.source_head, self.server);
        counter!("sharedview_log_published_bytes_total").increment(envelope.encoded.len() as u64);
        if batch.from < batch.to {
            if let Some(bookmark) = self.shared.bookmark.get() {
                let earlier = self.shared.heard.borrow().tip(batch.epoch);
                bookmark.write(earlier.map_or(envelope.tip, |earlier| earlier.merge(envelope.tip)));
            }
            self.backlog.lock().push(envelope.clone(), self.catalog.clone(), self.clock);
            self.published.notify_one();
        }
        if self.is_in_doubt() {
            return;
        }
        if let Some(network) = &self.shared.network {
            for part in split(&std::slice::from_ref(&envelope), network.max_message_bytes()) {
                network.broadcast(seal(&Broadcast::Envelopes {
                    sender: self.shared.id(),
                    tip: envelope.tip,
                    part,
                }));
            }
        }
        self.shared.heard.send_modify(|heard| heard.push(Arrival::new(envelope, Some(batch))));
    }

    fn backlog_bytes(&self) -> usize {
        self.backlog.lock().unsaved_bytes()
    }

    fn is_in_doubt(&self) -> bool {
        let is_cut_off = self.shared.last_message.lock().elapsed() > LEASE_WHEN_CUT_OFF;
        // Nobody can take over the log of a single process.
        self.shared.network.is_some()
            && self.confirmed.lock().elapsed() > if is_cut_off { LEASE_WHEN_CUT_OFF } else { LEASE }
    }

    async fn released(&mut self) -> Result<Position, LogError> {
        let stopped = self.released.changed().await.is_err();
        match self.released.borrow_and_update().clone() {
            Ok(_) if stopped => Err(LogError::Superseded(Conflict::WriterStopped)),
            released => released,
        }
    }
}
