//! Carries announcements and status reports over core NATS. That needs no JetStream leader, so an election stops
//! neither.
//!
//! Serve nodes only listen. The announcements that each node receives therefore do not grow with the number of serve
//! nodes.

use std::future::ready;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use async_nats::connection::State;
use async_nats::{Client, ServerAddr};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Credentials;
use crate::wire::{Announcement, Secret, WireError};
use crate::{ClusterNode, Roster, until_displaced};

const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
const CONCURRENT_REPORTS: usize = 16;

/// The NATS subjects of one cluster. Each of its asynchronous methods runs until it is dropped.
#[derive(Clone)]
pub struct AnnouncementChannel {
    client: Client,
    prefix: String,
    secret: Secret,
}

impl AnnouncementChannel {
    pub fn new(client: Client, prefix: &str, secret: Secret) -> AnnouncementChannel {
        AnnouncementChannel { client, prefix: prefix.to_owned(), secret }
    }

    /// The client subscribes again by itself after a reconnect, so this fails only once it has closed.
    async fn subscribe(&self, subject: &str) -> impl Stream<Item = async_nats::Message> + Unpin + use<> {
        stream::iter(self.client.subscribe(format!("{}.{subject}", self.prefix)).await).flatten()
    }

    pub async fn hear(self, roster: Arc<Roster>) {
        let (mut messages, mut complained) = (self.subscribe("members").await, None::<Instant>);
        while let Some(message) = messages.next().await {
            let opened = self.secret.open(&message.payload);
            if opened == Err(WireError::Forged) {
                roster.note_stranger();
            }
            match opened {
                Ok(announcement) => roster.hear(announcement),
                Err(error) if complained.is_none_or(|at| at.elapsed() > COMPLAIN_EVERY) => {
                    tracing::error!(%error, "ignoring an announcement");
                    complained = Some(Instant::now());
                }
                Err(_) => {}
            }
        }
    }

    /// Resolves, with the other node's address, once this node must give way to one that has the same id.
    pub async fn displaced(&self, node: &ClusterNode, credentials: &Credentials) -> String {
        let Announcement { id, address, .. } = node.announcement();
        let messages = self.subscribe("members").await;
        let announcements = messages.filter_map(|message| ready(self.secret.open(&message.payload).ok()));
        let is_there = |twin: String| async move { credentials.finds_twin(&twin).await };
        until_displaced(id, &address, announcements, is_there).await
    }

    /// Runs the node, and publishes its announcements. They are dropped while NATS is unreachable, since a late
    /// announcement is worse than none.
    pub async fn announce(self, node: Arc<ClusterNode>) {
        let (newest, mut unsent) = watch::channel(Bytes::new());
        let send = async {
            while unsent.changed().await.is_ok() {
                let sealed = unsent.borrow_and_update().clone();
                if self.client.connection_state() == State::Connected {
                    self.client.publish(format!("{}.members", self.prefix), sealed).await.ok();
                }
            }
        };
        tokio::join!(
            node.run(|announcement| drop(newest.send_replace(self.secret.seal(announcement)))),
            send
        );
    }

    /// Answers each [`survey`].
    pub async fn report<F: Future<Output: Serialize>>(self, status: impl Fn() -> F) {
        let answer = async |request: async_nats::Message| {
            let status = serde_json::to_vec(&status().await).ok()?;
            self.client.publish(request.reply?, status.into()).await.ok()
        };
        let requests = self.subscribe("status").await;
        requests.map(answer).buffer_unordered(CONCURRENT_REPORTS).count().await;
    }
}

/// Asks every node for its status, and collects answers until none has come for `quiet`.
pub async fn survey<T: DeserializeOwned>(
    client: &Client,
    prefix: &str,
    quiet: Duration,
) -> Result<Vec<T>, async_nats::Error> {
    let inbox = client.new_inbox();
    let mut replies = client.subscribe(inbox.clone()).await?;
    client.publish_with_reply(format!("{prefix}.status"), inbox, Bytes::new()).await?;
    let mut nodes = Vec::new();
    while let Ok(Some(reply)) = timeout(quiet, replies.next()).await {
        nodes.extend(serde_json::from_slice(&reply.payload));
    }
    Ok(nodes)
}

/// The address at which other nodes can reach a listener. A wildcard becomes the address from which this host reaches
/// NATS.
pub async fn reachable(listening: SocketAddr, nats_urls: &str) -> Option<SocketAddr> {
    if !listening.ip().is_unspecified() {
        return Some(listening);
    }
    for server in nats_urls.split(',').filter_map(|url| url.trim().parse::<ServerAddr>().ok()) {
        for address in server.socket_addrs().await.into_iter().flatten() {
            // Connecting a datagram socket only looks up the route. Nothing is sent.
            let socket = UdpSocket::bind((listening.ip(), 0)).ok()?;
            if let Ok(local) = socket.connect(address).and_then(|()| socket.local_addr()) {
                return Some(SocketAddr::new(local.ip().to_canonical(), listening.port()));
            }
        }
    }
    None
}
