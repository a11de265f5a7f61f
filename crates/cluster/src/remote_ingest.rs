//! Sends calls to whichever ingester is the leader.

use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use futures::{StreamExt, stream};
use sv_model::collation::{CollationId, CollationReport};
use sv_model::{Arrangement, ColumnId, KeyScan, Position, ScannedKeys, SourceHistory, TableId, TableName};
use sv_ports::{Fill, FillRequest, Health, Ingest, IngestError, Outage, SourceSnapshot};
use tokio::time::{Instant, sleep};

use crate::wire::{NodeReply, NodeRequest};
use crate::{Cluster, Replies, Unreachable};

/// A call other than a fill waits this long for there to be a leader. That is enough for a standby to take over from
/// a paused one. A fill does not wait, because the read that needs it is retried.
const FAILOVER: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_millis(100);

/// Returns the leader's first reply and a stream of the others, or why no leader answered. Every call is
/// idempotent, so it is safe to send to one ingester after another.
async fn ask_leader(cluster: &Cluster, request: &NodeRequest) -> Result<(NodeReply, Replies), Outage> {
    let mut reason = Outage::Peer("no ingest node is known".into());
    for member in cluster.roster.ingesters() {
        let mut replies = cluster.call(&member, request.clone());
        let answered = async {
            match (replies.next().await, request.fallback()) {
                (Some(Ok(NodeReply::Unreadable(_))), Some(older)) => {
                    cluster.call(&member, older).next().await
                }
                (first, _) => first,
            }
        };
        let first = tokio::select! {
            biased;
            first = answered => first,
            () = cluster.roster.deposed(member.id) => Some(Ok(NodeReply::IngestFailed(IngestError::NotLeader))),
        };
        reason = match first {
            Some(Ok(NodeReply::IngestFailed(IngestError::NotLeader))) => Outage::NoLeader,
            Some(Ok(reply)) => return Ok((reply, replies)),
            Some(Err(Unreachable(reason))) => Outage::Peer(reason),
            None => misfit(),
        };
    }
    Err(reason)
}

/// Like [`ask_leader`], for a call with one reply. It waits for there to be a leader.
async fn wait_and_ask(cluster: &Cluster, request: NodeRequest) -> Result<NodeReply, IngestError> {
    let deadline = Instant::now() + FAILOVER;
    loop {
        match ask_leader(cluster, &request).await {
            Ok((NodeReply::IngestFailed(error), _)) => return Err(error),
            Ok((reply, _)) => return Ok(reply),
            Err(reason) if Instant::now() >= deadline => return Err(reason.into()),
            Err(_) => sleep(RETRY).await,
        }
    }
}

async fn ask_position(cluster: &Cluster, request: NodeRequest) -> Result<Position, IngestError> {
    match wait_and_ask(cluster, request).await? {
        NodeReply::Position(position) => Ok(position),
        _ => Err(misfit().into()),
    }
}

fn misfit() -> Outage {
    Outage::Peer("an ingest node's reply does not fit the call".into())
}

#[async_trait]
impl Ingest for Cluster {
    async fn join(&self, table: TableName) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::Join(table)).await
    }

    async fn arrange(&self, arrangements: Vec<Arrangement>) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::Arrange(arrangements)).await
    }

    async fn use_columns(&self, columns: Vec<ColumnId>) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::UseColumns(columns)).await
    }

    async fn delete_shape(&self, table: TableId, query: Option<u64>) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::DeleteShape(table, query)).await
    }

    async fn change_shapes(&self, version: sv_model::ShapesVersion) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::ChangeShapes(version)).await
    }

    async fn describe(&self, table: TableName) -> Result<sv_model::Table, IngestError> {
        match wait_and_ask(self, NodeRequest::Describe(table)).await? {
            NodeReply::Table(table) => Ok(*table),
            _ => Err(misfit().into()),
        }
    }

    async fn collation(
        &self,
        history: SourceHistory,
        id: CollationId,
    ) -> Result<CollationReport, IngestError> {
        match wait_and_ask(self, NodeRequest::Collation(history, id)).await? {
            NodeReply::Collation(report) => Ok(report),
            _ => Err(misfit().into()),
        }
    }

    async fn head(&self) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::Head).await
    }

    async fn head_of_primary(&self) -> Result<(Position, Option<SourceHistory>), IngestError> {
        match wait_and_ask(self, NodeRequest::HeadOfPrimary).await? {
            NodeReply::HeadOfPrimary(head, history) => Ok((head, history)),
            NodeReply::Position(head) => Ok((head, None)),
            _ => Err(misfit().into()),
        }
    }

    async fn confirmed_head(&self) -> Result<Position, IngestError> {
        ask_position(self, NodeRequest::ConfirmedHead).await
    }

    async fn clock_range(&self, age: std::time::Duration) -> Result<Option<[i64; 2]>, IngestError> {
        match wait_and_ask(self, NodeRequest::ClockRange(age)).await? {
            NodeReply::ClockRange(range) => Ok(range),
            _ => Err(misfit().into()),
        }
    }

    async fn snapshot(&self) -> Result<SourceSnapshot, IngestError> {
        match wait_and_ask(self, NodeRequest::Snapshot).await? {
            NodeReply::Snapshot(snapshot) => Ok(snapshot),
            _ => Err(misfit().into()),
        }
    }

    async fn fill(&self, request: FillRequest) -> Result<Fill, IngestError> {
        let (first, rest) = ask_leader(self, &NodeRequest::Fill(request)).await?;
        let parts = stream::iter([Ok(first)]).chain(rest).map(|reply| match reply {
            Ok(NodeReply::Fill(part)) => Ok(part),
            Ok(NodeReply::IngestFailed(error)) => Err(error),
            Ok(_) => Err(misfit().into()),
            Err(Unreachable(reason)) => Err(Outage::Peer(reason).into()),
        });
        Ok(parts.boxed())
    }

    /// It is not sent again if the leader stops answering, since the first scan may still be running.
    async fn scan_keys(&self, scan: KeyScan) -> Result<ScannedKeys, IngestError> {
        match ask_leader(self, &NodeRequest::ScanKeys(scan)).await?.0 {
            NodeReply::IngestFailed(error) => Err(error),
            NodeReply::ScannedKeys(keys) => Ok(keys),
            _ => Err(misfit().into()),
        }
    }

    async fn health(&self) -> Health {
        let mut members = self.roster.ingesters();
        if members
            .first()
            .is_some_and(|first| first.leading == Some(true) && !self.roster.is_silent(first.id))
        {
            members.truncate(1);
        }
        let answers =
            join_all(members.iter().map(|member| self.ask_health(member, NodeRequest::IngestHealth))).await;
        // With no leader, an ingester that has tried to lead knows why it could not.
        let vagueness = |health: &Health| match health.outage {
            None => 0,
            Some(Outage::Peer(_)) => 2,
            Some(Outage::NoLeader) => 3,
            Some(_) => 1,
        };
        let unknown = || Outage::Peer("no ingest node is known".into()).into();
        answers.into_iter().min_by_key(vagueness).unwrap_or_else(unknown)
    }
}
