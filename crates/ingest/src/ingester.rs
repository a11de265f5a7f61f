//! The role as the rest of the process sees it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sv_model::{Arrangement, Epoch, Position, TableId, TableName};
use sv_ports::{
    Fill, FillRequest, Health, Ingest, IngestError, LogWriter, Outage, Source, SourceHealth, watch,
};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::election::{Contender, NAME_TAKEN};
use crate::term::Term;
use crate::{Config, Policy, fills};

/// How long a request waits for an ingester that is about to lead.
const START_PATIENCE: Duration = Duration::from_secs(2);
/// A failure that is older than this is no longer offered as the reason for a standstill.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
pub enum Status {
    /// It has only just started, or has the slot and is checking the source against the log.
    Starting,
    /// Another process has the slot.
    Standby,
    Leading(Epoch),
    /// It keeps trying. The message says what is wrong, and how to fix it where the source knows.
    Failing(Outage),
}

pub enum Role {
    Starting,
    Standby,
    Leading(Arc<Term>),
    Failing(Outage),
}

/// What has gone wrong so far. It outlasts the [`Role`], which changes with every new attempt.
#[derive(Default)]
pub struct Failures {
    pub latest: Option<(Instant, Outage)>,
    pub is_name_taken: bool,
}

/// Leads or stands by until it is dropped.
pub struct Ingester {
    role: watch::Receiver<Role>,
    failures: watch::Sender<Failures>,
    source: Arc<dyn Source>,
    policy: Policy,
    _contender: JoinSet<()>,
}

impl Ingester {
    pub fn start(config: Config, source: Arc<dyn Source>, log: Arc<dyn LogWriter>) -> Arc<Ingester> {
        let (sender, role) = watch::channel(Role::Starting);
        let (policy, failures) = (config.policy.clone(), watch::Sender::default());
        let mut contender = JoinSet::new();
        contender.spawn(Contender::new(config, source.clone(), log, sender, failures.clone()).run());
        Arc::new(Ingester { role, failures, source, policy, _contender: contender })
    }

    pub fn status(&self) -> Status {
        match &*self.role.borrow() {
            Role::Starting => Status::Starting,
            Role::Standby => Status::Standby,
            Role::Leading(term) => Status::Leading(term.epoch),
            Role::Failing(reason) => Status::Failing(reason.clone()),
        }
    }

    pub fn is_leader(&self) -> bool {
        matches!(*self.role.borrow(), Role::Leading(_))
    }

    /// Returns once it leads, stands by or has failed.
    pub async fn started(&self) {
        _ = self.role.clone().wait_for(|role| !matches!(role, Role::Starting)).await;
    }

    /// Returns, with the fix, if the log turns out to be that of another database's engine.
    pub async fn misplaced(&self) -> &'static str {
        self.failures.until(|failures| failures.is_name_taken.then_some(NAME_TAKEN)).await
    }

    async fn term(&self) -> Result<Arc<Term>, IngestError> {
        _ = timeout(START_PATIENCE, self.started()).await;
        match &*self.role.borrow() {
            Role::Leading(term) => Ok(term.clone()),
            _ => Err(IngestError::NotLeader),
        }
    }
}

#[async_trait]
impl Ingest for Ingester {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        self.policy.check_name(&table)?;
        self.term().await?.join(table).await
    }

    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError> {
        let term = self.term().await?;
        let catalog = term.catalog();
        arrangements.iter().try_for_each(|wanted| self.policy.check_table(&catalog, wanted.table))?;
        term.arrange(arrangements).await
    }

    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError> {
        self.policy.check_shape_deletion()?;
        let term = self.term().await?;
        self.policy.check_table(&term.catalog(), table)?;
        term.delete_shape(table, query).await
    }

    async fn head(&self) -> Result<Position, IngestError> {
        self.term().await?.head().await
    }

    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError> {
        let term = self.term().await?;
        self.policy.check_table(&term.catalog(), request.arrangement.table)?;
        fills::fill(term, request)
    }

    async fn health(&self) -> Health {
        let SourceHealth { delay, reads } = self.source.health();
        let has_advanced = match &*self.role.borrow() {
            Role::Standby => return Outage::NoLeader.into(),
            Role::Failing(outage) => return outage.clone().into(),
            Role::Leading(term) if term.is_delivering(delay.is_none()) => return reads,
            Role::Leading(term) => term.has_advanced(),
            Role::Starting => false,
        };
        let unexplained =
            || Outage::Delayed("the leader is sorting a large transaction, or cannot save the log".into());
        let delay = delay.unwrap_or_else(unexplained);
        // An attempt that has yet to get further than the last one is likely to end as that did.
        match &self.failures.borrow().latest {
            Some((at, failure)) if !has_advanced && at.elapsed() < FAILURE_MEMORY => {
                Outage::Source(format!("{delay}; the last attempt ended with: {failure}")).into()
            }
            _ => delay.into(),
        }
    }
}
