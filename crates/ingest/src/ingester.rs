//! The role as the rest of the process sees it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use sv_model::{Arrangement, Epoch, Position, TableId, TableName};
use sv_ports::{Fill, FillRequest, Ingest, IngestError, LogWriter, Source, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::election::{Contender, NAME_TAKEN};
use crate::term::Term;
use crate::{Config, Policy, fills};

/// How long a request waits for an ingester that is about to lead.
const START_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq)]
pub enum Status {
    /// It has only just started, or has the slot and is checking the source against the log.
    Starting,
    /// Another process has the slot.
    Standby,
    Leading(Epoch),
    /// It keeps trying. The message says what is wrong, and how to fix it where the source knows.
    Failing(String),
}

pub enum Role {
    Starting,
    Standby,
    Leading(Arc<Term>),
    Failing(String),
}

/// Leads or stands by until it is dropped.
pub struct Ingester {
    role: watch::Receiver<Role>,
    policy: Policy,
    _contender: JoinSet<()>,
}

impl Ingester {
    pub fn start(config: Config, source: Arc<dyn Source>, log: Arc<dyn LogWriter>) -> Arc<Ingester> {
        let (sender, role) = watch::channel(Role::Starting);
        let policy = config.policy.clone();
        let mut contender = JoinSet::new();
        contender.spawn(Contender::new(config, source, log, sender).run());
        Arc::new(Ingester { role, policy, _contender: contender })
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
        let taken = |role: &Role| matches!(role, Role::Failing(reason) if reason == NAME_TAKEN);
        if self.role.clone().wait_for(taken).await.is_err() {
            std::future::pending().await
        }
        NAME_TAKEN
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
}
