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
use tokio::time::{Instant, timeout_at};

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
        self.reply_on("status", |_| status()).await;
    }

    /// Answers each call of [`inquire`].
    pub async fn answer<F: Future<Output: Serialize>>(self, reply: impl Fn(Bytes) -> F) {
        self.reply_on("top", reply).await;
    }

    async fn reply_on<F: Future<Output: Serialize>>(&self, subject: &str, reply: impl Fn(Bytes) -> F) {
        let answer = async |request: async_nats::Message| {
            let reply = serde_json::to_vec(&reply(request.payload).await).ok()?;
            self.client.publish(request.reply?, reply.into()).await.ok()
        };
        let requests = self.subscribe(subject).await;
        requests.map(answer).buffer_unordered(CONCURRENT_REPORTS).count().await;
    }
}

/// Asks every node for its status, and collects answers until none has come for `quiet`.
pub async fn survey<T: DeserializeOwned>(
    client: &Client,
    prefix: &str,
    quiet: Duration,
) -> Result<Vec<T>, async_nats::Error> {
    ask_all(client, format!("{prefix}.status"), Bytes::new(), [Duration::ZERO, quiet]).await
}

/// Puts a question of `sharedview top` to every node. The first of the times is how long a node may work on it, and the second
/// is as in a [`survey`].
pub async fn inquire<T: DeserializeOwned>(
    client: &Client,
    prefix: &str,
    question: Vec<u8>,
    times: [Duration; 2],
) -> Result<Vec<T>, async_nats::Error> {
    ask_all(client, format!("{prefix}.top"), question.into(), times).await
}

async fn ask_all<T: DeserializeOwned>(
    client: &Client,
    subject: String,
    question: Bytes,
    [work, quiet]: [Duration; 2],
) -> Result<Vec<T>, async_nats::Error> {
    let inbox = client.new_inbox();
    let mut replies = client.subscribe(inbox.clone()).await?;
    client.publish_with_reply(subject, inbox, question).await?;
    let (mut nodes, due) = (Vec::new(), Instant::now() + work);
    while let Ok(Some(reply)) = timeout_at(due.max(Instant::now()) + quiet, replies.next()).await {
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
