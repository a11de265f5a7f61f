//! A client that asks for subsets while it follows its shape, as TanStack DB does.

use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use rand::seq::IndexedRandom;
use serde_json::{Map, Value, json};

use super::{Client, Place};
use crate::body::Body;
use crate::record::Exchange;
use crate::{Event, Subset, now};

/// What a client does with its shape's stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loading {
    /// It syncs every row, and adopts nothing from a subset's reply.
    Progressive,
    /// It has `log=changes_only`, begins with a subset, and goes on from the offset of each reply.
    OnDemand,
    /// The same, but it begins with three subsets at once, whose requests and replies are delayed on their way.
    Concurrent,
}

/// One of several first subsets, with what its request named.
pub(super) struct OpenSubset {
    subset: Subset,
    place: Place,
    expired: Option<String>,
    reply: Result<(Box<Exchange>, Vec<u8>)>,
}

impl Client {
    /// Makes it interrupt its stream every second or so, to ask for one of these.
    pub fn with_subsets(self, subsets: &[Subset], loading: Loading) -> Self {
        let subsets = Some((Arc::from(subsets), loading));
        let mut client = Self { subsets, ..self };
        client.start_again(None);
        client
    }

    pub(super) fn is_on_demand(&self) -> bool {
        matches!(self.subsets, Some((_, Loading::OnDemand | Loading::Concurrent)))
    }

    pub(super) fn lacks_first_subsets(&self) -> bool {
        self.place.offset == "now" || !self.open.is_empty()
    }

    /// Changes may wait meanwhile, since a subset is a first sync of its rows.
    pub(super) async fn exchange_subset(&mut self, node: String) -> Result<()> {
        let Some((subsets, loading)) = self.subsets.clone() else { bail!("it has no subsets") };
        if loading == Loading::Concurrent && self.lacks_first_subsets() {
            self.ask_at_once(&subsets).await;
            return Ok(());
        }
        let (subset, sent_at) = (subsets.choose(&mut rand::rng()).expect("there is one").clone(), now());
        let outcome = self.ask(node, subset).await;
        self.record_at(sent_at, Event::Away { until: now() });
        outcome
    }

    /// As in Electric's client, a 409 replaces the handle and never the offset, the last reply's offset is kept, and a
    /// request that fails is repeated as it was.
    async fn ask_at_once(&mut self, subsets: &[Subset]) {
        if self.open.is_empty() {
            subsets.choose_multiple(&mut rand::rng(), 3).for_each(|subset| self.open_subset(subset.clone()));
        }
        let mut since = now();
        while let Some(joined) = self.open.join_next().await {
            let OpenSubset { subset, place, expired, reply } = joined.expect("a request does not panic");
            self.record_at(replace(&mut since, now()), Event::Away { until: now() });
            match reply.and_then(|reply| self.record_subset(subset.clone(), reply)) {
                Ok((200, next)) => self.adopt(next),
                Ok((409, next)) => {
                    (self.place.handle, self.expired) = (next.handle, place.handle.or(self.expired.take()));
                    self.open_subset(subset);
                }
                outcome => {
                    self.record(Event::Failure(format!("{outcome:?}")));
                    let present = (replace(&mut self.place, place), replace(&mut self.expired, expired));
                    self.open_subset(subset);
                    (self.place, self.expired) = present;
                }
            }
        }
    }

    fn open_subset(&mut self, subset: Subset) {
        let delay = |most: u64| tokio::time::sleep(Duration::from_millis(rand::random_range(0..most)));
        let (place, expired) = (self.place.clone(), self.expired.clone());
        let reply = self.fetch(self.nodes.choose(None).1, &subset);
        self.open.spawn(async move {
            delay(600).await;
            let reply = reply.await;
            delay(200).await;
            OpenSubset { subset, place, expired, reply }
        });
    }

    /// An empty header leaves the client's own value.
    fn adopt(&mut self, place: Place) {
        let handle = place.handle.filter(|it| !it.is_empty()).or(self.place.handle.take());
        let offset = if place.offset.is_empty() { self.place.offset.clone() } else { place.offset };
        self.place = Place { live: self.place.live, handle, offset, ..place };
    }

    fn fetch(
        &self,
        node: String,
        subset: &Subset,
    ) -> impl Future<Output = Result<(Box<Exchange>, Vec<u8>)>> + use<> {
        let (url, parts) = (format!("{node}/v1/shape"), parts(subset));
        let request = if rand::random() {
            self.nodes.http.post(url).body(Value::Object(parts).to_string())
        } else {
            let text = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            let pairs = parts.into_iter().map(|(name, value)| (format!("subset__{name}"), text(value)));
            self.nodes.http.get(url).query(&pairs.collect::<Vec<_>>())
        };
        let sent = self.send(request, node, false, false);
        async {
            let (response, exchange) = sent.await?;
            Ok((exchange, response.bytes().await?.into()))
        }
    }

    /// Returns the reply's status, and the place that it names.
    fn record_subset(&mut self, subset: Subset, reply: (Box<Exchange>, Vec<u8>)) -> Result<(u16, Place)> {
        let (mut exchange, bytes) = reply;
        let body = Body::new(exchange.headers.contains_key("content-encoding"));
        let body = self.decoded(body.whole(&bytes))?;
        let (status, place) = (exchange.status, Place::after(&exchange));
        let is_adopted = self.is_on_demand();
        let reply = if status == 200 { body } else { replace(&mut exchange.refusal, body) };
        self.record(Event::Subset { subset: Box::new(subset), exchange, reply, is_adopted });
        Ok((status, place))
    }

    async fn ask(&mut self, node: String, subset: Subset) -> Result<()> {
        let (is_adopted, is_cold) = (self.is_on_demand(), self.place.offset == "now");
        let reply = self.fetch(node, &subset).await?;
        let (status, place) = self.record_subset(subset, reply)?;
        match status {
            200 if is_adopted => self.adopt(place),
            200 => {}
            409 if is_cold => self.start_again(place.handle),
            _ => bail!("status {status} for a subset"),
        }
        Ok(())
    }
}

fn parts(subset: &Subset) -> Map<String, Value> {
    let params: Map<_, _> = (1..).zip(&subset.params).map(|(n, it)| (n.to_string(), json!(it))).collect();
    let mut parts =
        Map::from_iter([("where".into(), json!(subset.predicate)), ("params".into(), params.into())]);
    if let Some((order_by, limit)) = &subset.first {
        parts.extend([("order_by".into(), json!(order_by)), ("limit".into(), json!(limit))]);
        parts.extend((subset.skip > 0).then(|| ("offset".into(), json!(subset.skip))));
    }
    parts
}
