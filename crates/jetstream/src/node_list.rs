//! The nodes that ought to be running, and the servers that keep the log. Only `sharedview status` reads either.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use sv_log::{Freshness, Records};
use sv_ports::LogError;
use tokio::time::sleep;

use crate::Nats;
use crate::stream::StreamRecords;

/// That is enough for about 5,000 nodes.
const MAX_BYTES: u64 = 2 << 20;
/// How long a node stays in the list after it has died.
const MAX_AGE: Duration = Duration::from_secs(24 * 3600);
const RENEW_EVERY: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_secs(2);

/// A stream that keeps the last entry of each node, under a subject of its own. Nodes therefore never contend for it.
pub struct NodeList(StreamRecords);

/// A NATS server that has a replica of the log.
pub struct LogReplica {
    pub server: String,
    pub is_reachable: bool,
}

impl Nats {
    pub fn node_list(&self) -> NodeList {
        NodeList(StreamRecords::new(self.client(), self.prefix(), "nodes", MAX_BYTES).keyed(MAX_AGE))
    }

    pub async fn log_replicas(&self) -> Result<Vec<LogReplica>, LogError> {
        StreamRecords::new(self.client(), self.prefix(), "log", 0).replicas().await
    }
}

impl NodeList {
    pub async fn keep_listed(&self, node: &str, entry: Bytes) -> Infallible {
        loop {
            let outcome = self.0.put(node, entry.clone()).await;
            let outcome =
                outcome.inspect_err(|error| tracing::debug!(%error, "cannot enter the list of nodes"));
            sleep(if outcome.is_ok() { RENEW_EVERY } else { RETRY }).await;
        }
    }

    pub async fn remove(&self, node: &str) -> Result<(), LogError> {
        self.0.put(node, Bytes::new()).await
    }

    /// Any replica may answer, since the list is most wanted when a machine has just been lost.
    pub async fn entries(&self) -> Result<Vec<Bytes>, LogError> {
        let (mut entries, mut next) = (Vec::new(), 1);
        while let Some(stored) = self.0.first_from(next, Freshness::Any).await? {
            entries.extend(Some(stored.bytes).filter(|bytes| !bytes.is_empty()));
            next = stored.sequence + 1;
        }
        Ok(entries)
    }
}
