//! Carries [`Offers`] as a queue group of NATS, which gives each question to one of its members.

use std::convert::Infallible;

use async_nats::Client;
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::{Consent, Offers};

pub struct NatsOffers {
    client: Client,
    subject: String,
}

impl NatsOffers {
    pub fn new(client: Client, prefix: &str, role: &str) -> NatsOffers {
        NatsOffers { client, subject: format!("{prefix}.offers.{role}") }
    }
}

#[async_trait]
impl Offers for NatsOffers {
    async fn offer(&self, agrees: &mut (dyn FnMut(usize) -> Consent + Send)) -> Infallible {
        let subscribed = self.client.queue_subscribe(self.subject.clone(), "offers".into()).await;
        let mut questions = stream::iter(subscribed).flatten();
        while let Some(question) = questions.next().await {
            if let Some(reply) = question.reply {
                let clients = question.payload.first_chunk().map_or(0, |it| u32::from_be_bytes(*it));
                _ = self.client.publish(reply, vec![agrees(clients as usize) as u8].into()).await;
            }
        }
        std::future::pending().await
    }

    async fn ask(&self, clients: usize) -> Option<Consent> {
        let question = Bytes::copy_from_slice(&(clients as u32).to_be_bytes());
        let answer = self.client.request(self.subject.clone(), question).await.ok()?.payload;
        let consent = [Consent::Given, Consent::OnTrial].into_iter().find(|it| answer[..] == [*it as u8]);
        Some(consent.unwrap_or(Consent::Withheld))
    }
}
