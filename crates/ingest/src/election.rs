//! Standing by for the slot, which is the leader lock, and starting to lead.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sv_model::Position;
use sv_ports::{
    IncarnationStart, IngestError, LogError, LogWriter, Opened, Outage, Saved, Source, SourceEvent, watch,
};
use tokio::time::{Instant, sleep};

use crate::continuity::{Break, Proof};
use crate::ingester::{Failures, Role};
use crate::leader::Leader;
use crate::{Config, incarnations};

const POLL: Duration = Duration::from_millis(100);
const PULSE: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(1);

pub const NAME_TAKEN: &str = "the engine of another database is using this log. Give each database a --name \
    of its own, after `sharedview uninstall` has removed the slot that this one made";

/// Why an ingester stopped leading, or could not start.
pub enum Stop {
    Broken(Break),
    Failed(Outage),
    /// The engine of another database is writing this log.
    NameTaken,
}

impl From<IngestError> for Stop {
    fn from(error: IngestError) -> Stop {
        match error {
            IngestError::Unavailable(outage) => Stop::Failed(outage),
            other => Stop::Failed(Outage::Source(other.to_string())),
        }
    }
}

impl From<LogError> for Stop {
    fn from(error: LogError) -> Stop {
        Stop::Failed(Outage::Log(error.to_string()))
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Failed(Outage::Disk(format!("cannot spill a large transaction to disk: {error}")))
    }
}

pub async fn next_events(opened: &mut Opened) -> Result<Vec<SourceEvent>, Stop> {
    Ok(opened
        .events
        .next()
        .await
        .ok_or_else(|| Stop::Failed(Outage::Source("the source ended its stream".into())))??)
}

/// An ingester's whole incarnation: it stands by, leads, and after any failure stands by again.
pub struct Contender {
    config: Arc<Config>,
    source: Arc<dyn Source>,
    log: Arc<dyn LogWriter>,
    role: watch::Sender<Role>,
    failures: watch::Sender<Failures>,
    random: StdRng,
    /// Evictions since another ingester was last heard. Each doubles the wait for the next, since
    /// whoever keeps taking the slot back is alive, though not on this log.
    evictions: u32,
}

impl Contender {
    pub fn new(
        config: Config,
        source: Arc<dyn Source>,
        log: Arc<dyn LogWriter>,
        role: watch::Sender<Role>,
        failures: watch::Sender<Failures>,
    ) -> Contender {
        let random = StdRng::seed_from_u64(config.seed);
        Contender { config: Arc::new(config), source, log, role, failures, random, evictions: 0 }
    }

    pub async fn run(mut self) {
        let mut retry = POLL;
        loop {
            let started = Instant::now();
            let reason = match self.serve().await {
                Err(Stop::Broken(reason)) => Outage::Source(reason.into()),
                Err(Stop::Failed(reason)) => reason,
                Err(Stop::NameTaken) => {
                    self.failures.send_modify(|failures| failures.is_name_taken = true);
                    Outage::Misconfigured(NAME_TAKEN.into())
                }
            };
            self.failures.send_modify(|failures| failures.latest = Some((Instant::now(), reason.clone())));
            if !matches!(&*self.role.borrow(), Role::Failing(known) if *known == reason) {
                tracing::warn!(%reason, "ingest stopped, and will try again");
            }
            self.role.send_replace(Role::Failing(reason));
            retry = if started.elapsed() > LONGEST_RETRY { POLL } else { LONGEST_RETRY.min(retry * 2) };
            sleep(retry).await;
        }
    }

    async fn serve(&mut self) -> Result<Infallible, Stop> {
        // An ingester that cannot reach the log must leave the slot to one that can.
        self.log.tail().await?;
        let mut opened = self.stand_by().await?;
        self.leave_others_alone(&mut opened).await?;
        let pulses = async {
            loop {
                self.log.pulse();
                sleep(PULSE).await;
            }
        };
        tokio::select! {
            biased;
            never = pulses => never,
            stop = self.lead(opened) => stop,
        }
    }

    async fn stand_by(&mut self) -> Result<Opened, Stop> {
        let mut pulses = self.log.pulses_heard();
        let mut patience = self.patience();
        loop {
            match self.source.open(false).await {
                Err(IngestError::NotLeader) => _ = self.role.send_replace(Role::Standby),
                opened => return Ok(opened?),
            }
            // Silence is counted in polls and not by the clock, so that a standby that was itself paused
            // does not blame the leader for it.
            sleep(POLL).await;
            patience = patience.saturating_sub(POLL);
            // An empty log has never had a leader, so the slot may well be another installation's.
            let evict = patience.is_zero() && self.log.tail().await?.saved.is_some();
            if self.log.pulses_heard() != pulses {
                (pulses, self.evictions) = (self.log.pulses_heard(), 0);
                patience = self.patience();
            } else if evict {
                tracing::warn!("the slot's holder is silent: evicting it");
                counter!("sharedview_ingest_evictions_total").increment(1);
                self.evictions += 1;
                // This starts the other standbys' wait again, so that they do not evict this one in turn.
                self.log.pulse();
                match self.source.open(true).await {
                    Err(IngestError::NotLeader) => patience = self.patience(),
                    opened => return Ok(opened?),
                }
            } else if patience.is_zero() {
                patience = self.patience();
            }
        }
    }

    /// Another database's log is taken over only if nobody is writing it. Otherwise two engines would take
    /// it from each other for ever, and each would serve the other's rows half of the time.
    async fn leave_others_alone(&self, opened: &mut Opened) -> Result<(), Stop> {
        if self.log.tail().await?.saved.is_none_or(|saved| opened.is_same_database(&saved.source)) {
            return Ok(());
        }
        let pulses = self.log.pulses_heard();
        sleep(4 * PULSE).await;
        // A single one may be that of a standby of our own.
        if self.log.pulses_heard() > pulses + 1 { Err(Stop::NameTaken) } else { Ok(()) }
    }

    fn patience(&mut self) -> Duration {
        self.config.evict_after.mul_f64(self.random.random_range(1.0..1.2)) * (1 << self.evictions.min(5))
    }

    async fn lead(&self, mut opened: Opened) -> Result<Infallible, Stop> {
        self.role.send_replace(Role::Starting);
        let tail = self.log.tail().await?;
        let reason = match &tail.saved {
            None => "the saved log is empty or cannot be continued",
            Some(saved) => match self.resume(&mut opened, saved).await {
                Err(Stop::Broken(reason)) => reason,
                Err(failure) => return Err(failure),
            },
        };
        let (saved, events) = self.begin_epoch(&mut opened, tail.revision).await?;
        tracing::info!(epoch = %saved.checkpoint.epoch, reason, "began a new epoch");
        counter!("sharedview_ingest_epochs_total").increment(1);
        self.leader(&opened, &saved, saved.broadcast, None, Vec::new()).run(&mut opened, events).await
    }

    async fn resume(&self, opened: &mut Opened, saved: &Saved) -> Result<Infallible, Stop> {
        let head = opened.session.head().await?;
        let proof = Proof::begin(saved, &opened.identity, opened.start, head).map_err(Stop::Broken)?;
        let starts = incarnations::ahead(&*opened.session, saved).await?;
        opened.session.follow(saved.checkpoint.catalog.clone());
        self.leader(opened, saved, head, Some(proof), starts).run(opened, Vec::new()).await
    }

    /// An epoch starts at a transaction committed just now, so it has an anchor from its first moment.
    /// Seeing it also shows that this ingester still had the slot after it read `revision`.
    async fn begin_epoch(
        &self,
        opened: &mut Opened,
        revision: u64,
    ) -> Result<(Saved, Vec<SourceEvent>), Stop> {
        let session = opened.session.clone();
        session.follow(Arc::default());
        let head = session.head().await?;
        session.emit(None).await?;
        loop {
            let mut events = next_events(opened).await?.into_iter();
            while let Some(event) = events.next() {
                if let SourceEvent::Begin(anchor) = event
                    && anchor.position > head
                {
                    let saved = self.log.begin_epoch(revision, opened.identity.clone(), anchor).await?;
                    return Ok((saved, events.collect()));
                }
            }
        }
    }

    fn leader(
        &self,
        opened: &Opened,
        saved: &Saved,
        head: Position,
        proof: Option<Proof>,
        starts: Vec<IncarnationStart>,
    ) -> Leader {
        let (config, session) = (self.config.clone(), opened.session.clone());
        Leader::new(config, session, self.log.resume(saved, head), self.role.clone(), saved, proof, starts)
    }
}
