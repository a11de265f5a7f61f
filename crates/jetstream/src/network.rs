//! Broadcasts, and questions to the leader, as plain NATS messages.

use async_nats::connection::State;
use async_nats::{Client, Message, Subject};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use sv_log::{Answerer, Network};
use tokio::sync::mpsc;

use crate::connection::max_message_bytes;

/// When this many broadcasts are waiting to be sent, further ones are dropped. Readers then repair the gap.
const QUEUED_BROADCASTS: usize = 128;

pub struct NatsNetwork {
    client: Client,
    broadcasts: Subject,
    questions: Subject,
    outgoing: mpsc::Sender<Bytes>,
}

impl NatsNetwork {
    pub fn new(client: Client, prefix: &str) -> NatsNetwork {
        let broadcasts = Subject::from(format!("{prefix}.log.broadcast"));
        let (outgoing, queued) = mpsc::channel(QUEUED_BROADCASTS);
        tokio::spawn(send(client.clone(), broadcasts.clone(), queued));
        NatsNetwork { client, broadcasts, questions: format!("{prefix}.log.question").into(), outgoing }
    }

    /// The client renews a subscription whenever it reconnects.
    fn subscribe(&self, subject: &Subject) -> BoxStream<'static, Message> {
        let (client, subject) = (self.client.clone(), subject.clone());
        let subscribe = async move {
            let subscribed = client.subscribe(subject).await;
            stream::iter(
                subscribed.inspect_err(|error| tracing::error!(%error, "cannot subscribe to the log")),
            )
        };
        subscribe.flatten_stream().flatten().boxed()
    }
}

async fn send(client: Client, subject: Subject, mut queued: mpsc::Receiver<Bytes>) {
    while let Some(message) = queued.recv().await {
        // Nothing is queued during a disconnection. A late batch would be of no use, and a late keepalive would
        // tell standbys that this leader is connected when it is not.
        if client.connection_state() != State::Connected
            || client.publish(subject.clone(), message).await.is_err()
        {
            metrics::counter!("sharedview_log_dropped_broadcasts_total").increment(1);
        }
    }
}

#[async_trait]
impl Network for NatsNetwork {
    fn max_message_bytes(&self) -> usize {
        max_message_bytes(&self.client)
    }

    fn broadcast(&self, message: Bytes) {
        if self.outgoing.try_send(message).is_err() {
            metrics::counter!("sharedview_log_dropped_broadcasts_total").increment(1);
        }
    }

    fn listen(&self) -> BoxStream<'static, Bytes> {
        self.subscribe(&self.broadcasts).map(|message| message.payload).boxed()
    }

    async fn ask(&self, question: Bytes) -> Option<Bytes> {
        self.client.request(self.questions.clone(), question).await.ok().map(|answer| answer.payload)
    }

    fn answer(&self, answerer: Answerer) -> BoxFuture<'static, ()> {
        let (client, mut questions) = (self.client.clone(), self.subscribe(&self.questions));
        Box::pin(async move {
            while let Some(Message { reply, payload, .. }) = questions.next().await {
                if let Some(reply) = reply {
                    // If the reply is lost, the reader falls back on the saved log.
                    _ = client.publish(reply, answerer(&payload)).await;
                }
            }
        })
    }
}
