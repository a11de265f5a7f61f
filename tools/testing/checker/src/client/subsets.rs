//! A client that asks for subsets while it follows its shape, as TanStack DB does.

use std::sync::Arc;

use anyhow::{Result, bail};
use rand::seq::IndexedRandom;
use serde_json::{Map, Value, json};

use super::{Client, Place};
use crate::body::Body;
use crate::{Event, Subset, now};

/// What a client does with its shape's stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loading {
    /// It syncs every row, and adopts nothing from a subset's reply.
    Progressive,
    /// It has `log=changes_only`, begins with a subset, and goes on from the offset of each reply.
    OnDemand,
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
        matches!(self.subsets, Some((_, Loading::OnDemand)))
    }

    /// Changes may wait meanwhile, since a subset is a first sync of its rows.
    pub(super) async fn exchange_subset(&mut self, node: String) -> Result<()> {
        let Some((subsets, _)) = &self.subsets else { bail!("it has no subsets") };
        let (subset, sent_at) = (subsets.choose(&mut rand::rng()).expect("there is one").clone(), now());
        let outcome = self.ask(node, subset).await;
        self.record_at(sent_at, Event::Away { until: now() });
        outcome
    }

    async fn ask(&mut self, node: String, subset: Subset) -> Result<()> {
        let (url, parts) = (format!("{node}/v1/shape"), parts(&subset));
        let request = if rand::random() {
            self.nodes.http.post(url).body(Value::Object(parts).to_string())
        } else {
            let text = |value: Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
            let pairs = parts.into_iter().map(|(name, value)| (format!("subset__{name}"), text(value)));
            self.nodes.http.get(url).query(&pairs.collect::<Vec<_>>())
        };
        let (response, mut exchange) = self.send(request, node, false, false).await?;
        let body = Body::new(exchange.headers.contains_key("content-encoding"));
        let body = self.decoded(body.whole(&response.bytes().await?))?;
        let (status, place) = (exchange.status, Place::after(&exchange));
        let (is_adopted, is_cold) = (self.is_on_demand(), exchange.offset == "now");
        let reply = if status == 200 { body } else { std::mem::replace(&mut exchange.refusal, body) };
        self.record(Event::Subset { subset: Box::new(subset), exchange, reply, is_adopted });
        match status {
            200 if is_adopted => {
                let handle = place.handle.filter(|it| !it.is_empty()).or(self.place.handle.take());
                self.place = Place { live: self.place.live, handle, ..place };
            }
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
