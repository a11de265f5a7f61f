//! The ingest role, as the rest of the process sees it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{
    Arrangement, ColumnId, Epoch, KeyScan, Position, ScannedKeys, SourceHistory, TableId, TableName,
};
use sv_ports::{
    Fill, FillRequest, Health, Ingest, IngestError, LeaderProgress, LogWriter, Outage, Source, SourceHealth,
    SourceSnapshot, watch,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::clock_watch::{self, ClockWatch};
use crate::election::{Election, NAME_TAKEN};
use crate::leadership::Leadership;
use crate::{Config, Policy, fills};

/// How long a request waits for an ingester that is about to lead.
const START_TIMEOUT: Duration = Duration::from_secs(2);
/// A call that the end of a leadership has cut short is made again after this long.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A handover that takes longer than this is an outage.
const LONGEST_HANDOVER: Duration = Duration::from_secs(3);
/// A failure that is older than this is no longer offered as the reason for a standstill.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
pub enum Status {
    /// The ingester has only just started, or has the slot and is checking the source against the log.
    Starting,
    /// Another process has the slot.
    Standby,
    Leading(Epoch),
    /// The last attempt to lead failed, and another will follow.
    Failing(Outage),
}

/// [`Status`], with what a leader needs to answer requests.
pub enum Phase {
    Starting,
    Standby,
    Leading(Arc<Leadership>),
    Failing(Outage),
}

/// What has gone wrong so far. It outlasts the [`Phase`], which changes with every new attempt.
#[derive(Default)]
pub struct Failures {
    pub latest: Option<(Instant, Outage)>,
    pub is_name_taken: bool,
    /// When it last gave up the slot on purpose, or took one that a leader had freed, unless it has failed since.
    pub handover: Option<Instant>,
}

impl Failures {
    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some_and(|began| began.elapsed() < LONGEST_HANDOVER)
    }
}

/// Leads or stands by until it is dropped.
pub struct Ingester {
    phase: watch::Receiver<Phase>,
    failures: watch::Sender<Failures>,
    source: Arc<dyn Source>,
    log: Arc<dyn LogWriter>,
    policy: Policy,
    clock: Arc<ClockWatch>,
    _tasks: JoinSet<()>,
}

impl Ingester {
    pub fn start(config: Config, source: Arc<dyn Source>, log: Arc<dyn LogWriter>) -> Arc<Ingester> {
        let (sender, phase) = watch::channel(Phase::Starting);
        let (policy, failures) = (config.policy.clone(), watch::Sender::default());
        let mut tasks = JoinSet::new();
        tasks.spawn(Election::new(config, source.clone(), log.clone(), sender, failures.clone()).run());
        let clock = Arc::<ClockWatch>::default();
        tasks.spawn(watch_clock(clock.clone(), phase.clone()));
        Arc::new(Ingester { phase, failures, source, log, policy, clock, _tasks: tasks })
    }

    pub fn status(&self) -> Status {
        match &*self.phase.borrow() {
            Phase::Starting => Status::Starting,
            Phase::Standby => Status::Standby,
            Phase::Leading(leadership) => Status::Leading(leadership.epoch),
            Phase::Failing(reason) => Status::Failing(reason.clone()),
        }
    }

    pub fn is_leader(&self) -> bool {
        matches!(*self.phase.borrow(), Phase::Leading(_))
    }

    /// Whether it leads, and has yet to broadcast some of what was committed before it did.
    pub fn is_catching_up(&self) -> bool {
        matches!(&*self.phase.borrow(), Phase::Leading(leadership) if leadership.is_catching_up())
    }

    /// Whether it has only just begun a planned reconnect, or taken over from a leader that it stood by for.
    pub fn is_handing_over(&self) -> bool {
        self.failures.borrow().is_handing_over()
    }

    /// See [`SourceHealth::promotion_obstacles`].
    pub fn promotion_obstacles(&self) -> Option<Vec<String>> {
        self.source.health().promotion_obstacles.filter(|_| self.is_leader())
    }

    /// Returns once the ingester leads, stands by or has failed.
    pub async fn started(&self) {
        _ = self.phase.clone().wait_for(|phase| !matches!(phase, Phase::Starting)).await;
    }

    /// Resolves only if another database's engine turns out to be writing this log. The text tells the operator
    /// what to do.
    pub async fn misplaced(&self) -> &'static str {
        self.failures.until(|failures| failures.is_name_taken.then_some(NAME_TAKEN)).await
    }

    async fn leadership(&self) -> Result<Arc<Leadership>, IngestError> {
        _ = timeout(START_TIMEOUT, self.started()).await;
        let leadership = match &*self.phase.borrow() {
            Phase::Leading(leadership) => leadership.clone(),
            _ => return Err(IngestError::NotLeader),
        };
        leadership.await_shapes().await?;
        Ok(leadership)
    }

    /// Makes an idempotent call, and makes it again if a planned reconnect cuts it short. After a failure, or if another
    /// ingester has taken over, there is no next leadership to wait for, and the caller is told so.
    async fn call<T, F: Future<Output = Result<T, IngestError>>>(
        &self,
        call: impl Fn(Arc<Leadership>) -> F,
    ) -> Result<T, IngestError> {
        let mut first_cut = None;
        loop {
            match call(self.leadership().await?).await {
                Err(IngestError::NotLeader | IngestError::Unavailable(Outage::Reconnecting(_))) => {}
                outcome => return outcome,
            }
            if first_cut.get_or_insert_with(Instant::now).elapsed() > LONGEST_HANDOVER {
                return Err(IngestError::NotLeader);
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// It outlasts each leadership, since a promotion ends one and may bring another clock.
async fn watch_clock(clock: Arc<ClockWatch>, phase: watch::Receiver<Phase>) {
    loop {
        sleep(clock_watch::INTERVAL).await;
        let leadership = if let Phase::Leading(it) = &*phase.borrow() { it.clone() } else { continue };
        _ = clock.clone().read(leadership).await;
    }
}

#[async_trait]
impl Ingest for Ingester {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        self.policy.check_name(&table)?;
        self.call(|leadership| leadership.join(table.clone())).await
    }

    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError> {
        let arrangements = &arrangements;
        self.call(|leadership| async move {
            let catalog = leadership.catalog();
            arrangements.iter().try_for_each(|wanted| self.policy.check_table(&catalog, wanted.table))?;
            leadership.arrange(arrangements.clone()).await
        })
        .await
    }

    async fn use_columns(&self, columns: Vec<ColumnId>) -> Result<Position, IngestError> {
        let columns = &columns;
        self.call(|leadership| async move { leadership.use_columns(columns.clone()).await }).await
    }

    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError> {
        self.policy.check_shape_deletion()?;
        self.call(|leadership| async move {
            self.policy.check_table(&leadership.catalog(), table)?;
            leadership.delete_shape(table, query).await
        })
        .await
    }

    async fn change_shapes(&self, version: sv_model::ShapesVersion) -> Result<Position, IngestError> {
        self.leadership().await?.change_shapes(version).await
    }

    async fn describe(&self, table: TableName) -> Result<sv_model::Table, IngestError> {
        self.policy.check_name(&table)?;
        let table = &table;
        self.call(|it| async move { it.while_leading(it.session.describe(table.clone())).await }).await
    }

    async fn collation(
        &self,
        history: SourceHistory,
        id: CollationId,
    ) -> Result<CollationReport, IngestError> {
        let id = &id;
        self.call(|leadership| async move { leadership.collation(history, id.clone()).await }).await
    }

    async fn head(&self) -> Result<Position, IngestError> {
        self.call(Leadership::visible_head).await
    }

    async fn head_of_primary(&self) -> Result<(Position, Option<SourceHistory>), IngestError> {
        self.call(Leadership::head_of_primary).await
    }

    async fn confirmed_head(&self) -> Result<Position, IngestError> {
        let (own, head) =
            self.call(|it| async move { Ok(((it.epoch, it.server), it.head().await?)) }).await?;
        let current = self.log.current_writer().await.map_err(|error| Outage::Log(error.to_string()))?;
        if current == Some(own) { Ok(head) } else { Err(IngestError::NotLeader) }
    }

    async fn clock_range(&self, age: Duration) -> Result<Option<[i64; 2]>, IngestError> {
        self.call(|leadership| self.clock.clone().read(leadership)).await?;
        Ok(self.clock.range(age))
    }

    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        self.call(Leadership::snapshot).await
    }

    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError> {
        let leadership = self.leadership().await?;
        self.policy.check_table(&leadership.catalog(), request.arrangement.table)?;
        fills::fill(leadership, request)
    }

    async fn scan_keys(&self, scan: KeyScan) -> Result<ScannedKeys, IngestError> {
        let leadership = self.leadership().await?;
        self.policy.check_table(&leadership.catalog(), scan.arrangement.table)?;
        leadership.while_leading(fills::scan_keys(&leadership, scan)).await
    }

    async fn health(&self) -> Health {
        let SourceHealth { delay, held_back_for, head, reads, .. } = self.source.health();
        let advanced_at = match &*self.phase.borrow() {
            Phase::Standby => return Outage::NoLeader.into(),
            Phase::Failing(outage) => return outage.clone().into(),
            Phase::Leading(leadership) if leadership.is_delivering(delay.is_none()) => {
                let progress = head.map(|head| LeaderProgress { head, broadcast: leadership.frontier() });
                return Health { progress, ..reads };
            }
            Phase::Leading(leadership) => leadership.advanced_at(),
            Phase::Starting => None,
        };
        let unexplained =
            || Outage::Delayed("the leader is sorting a large transaction, or cannot save the log".into());
        let delay = delay.unwrap_or_else(unexplained);
        // An attempt that has yet to get further than the last one is likely to end as that did.
        let outage = match &self.failures.borrow().latest {
            Some((at, failure)) if advanced_at.is_none() && at.elapsed() < FAILURE_MEMORY => {
                Outage::Source(format!("{delay}; the last attempt ended with: {failure}"))
            }
            _ => delay,
        };
        let lasted = advanced_at.map_or(held_back_for, |at| at.elapsed().min(held_back_for));
        Health { lasted, ..outage.into() }
    }
}
