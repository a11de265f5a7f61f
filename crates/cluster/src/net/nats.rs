//! Announcements and status, over core NATS. It needs no JetStream leader, so an election stops neither.
//!
//! Serve nodes only listen. The traffic is therefore the store and ingest nodes times all nodes, and a
//! serve node's own share of it does not grow with the number of serve nodes.

use std::time::Duration;

use async_nats::Client;
use bytes::Bytes;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::wire::Secret;
use crate::{Node, Roster};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// One line of `sharedview status`. It travels as JSON, so that any version can read any other's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub id: String,
    pub version: String,
    pub address: String,
    pub roles: Vec<String>,
    /// `active`, or why it is not.
    pub state: String,
    pub leading: bool,
    pub epoch: Option<String>,
    /// That of whichever of its roles is furthest behind.
    pub position: Option<u64>,
    /// From the source's commit to this node, for the newest transaction.
    pub lag_ms: Option<u64>,
    pub subscriptions: Option<usize>,
    pub shards: Option<usize>,
    pub shards_complete: Option<usize>,
    pub stored_bytes: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub cores: Option<f64>,
}

/// One cluster's subjects.
#[derive(Clone)]
pub struct Channel {
    client: Client,
    members: String,
    status: String,
}

impl Channel {
    pub fn new(client: Client, prefix: &str) -> Channel {
        Channel { client, members: format!("{prefix}.members"), status: format!("{prefix}.status") }
    }

    /// Feeds the roster until it is dropped.
    pub async fn hear(&self, secret: &Secret, roster: &Roster) -> Result<(), async_nats::Error> {
        let mut messages = self.client.subscribe(self.members.clone()).await?;
        let mut complained = None::<Instant>;
        while let Some(message) = messages.next().await {
            match secret.open(&message.payload) {
                Ok(announcement) => roster.hear(announcement),
                Err(error) if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) => {
                    tracing::error!(%error, "ignoring an announcement");
                    complained = Some(Instant::now());
                }
                Err(_) => {}
            }
        }
        Err("the NATS client has closed".into())
    }

    /// Runs the node until it is dropped. While NATS is away, only its newest announcement waits.
    pub async fn announce(&self, secret: &Secret, node: &Node) {
        let (newest, mut unsent) = watch::channel(Bytes::new());
        let send = async {
            while unsent.changed().await.is_ok() {
                let sealed = unsent.borrow_and_update().clone();
                if self.client.connection_state() == async_nats::connection::State::Connected {
                    self.client.publish(self.members.clone(), sealed).await.ok();
                }
            }
        };
        tokio::join!(node.run(|announcement| drop(newest.send_replace(secret.seal(announcement)))), send);
    }

    /// Answers [`Channel::survey`] until it is dropped.
    pub async fn report(&self, mut status: impl AsyncFnMut() -> NodeStatus) -> Result<(), async_nats::Error> {
        let mut requests = self.client.subscribe(self.status.clone()).await?;
        while let Some(request) = requests.next().await {
            if let Some(inbox) = request.reply {
                self.client.publish(inbox, serde_json::to_vec(&status().await)?.into()).await.ok();
            }
        }
        Err("the NATS client has closed".into())
    }

    /// Asks every node, and collects answers until none has come for `quiet`.
    pub async fn survey(&self, quiet: Duration) -> Result<Vec<NodeStatus>, async_nats::Error> {
        let inbox = self.client.new_inbox();
        let mut replies = self.client.subscribe(inbox.clone()).await?;
        self.client.publish_with_reply(self.status.clone(), inbox, Default::default()).await?;
        let mut nodes = Vec::new();
        while let Ok(Some(reply)) = timeout(quiet, replies.next()).await {
            nodes.extend(serde_json::from_slice::<NodeStatus>(&reply.payload));
        }
        Ok(nodes)
    }
}
