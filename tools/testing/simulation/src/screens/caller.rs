//! One user's requests over HTTP, each of which goes to any node.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use metrics::counter;
use rand::prelude::*;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::copy::{Copy, position_of};
use super::{Judge, Query, door};
use crate::client::Readers;
use crate::world::{Place, World};

const LONG_POLL: Duration = Duration::from_millis(500);

/// A 400 or a 409.
#[derive(Clone, Debug, PartialEq)]
pub enum Refusal {
    Invalid(String),
    Refetch(String),
}

impl Refusal {
    /// Returns `None` for a status that only asks the client to try again.
    pub fn of(status: u64, reason: Option<&str>, body: &Value) -> Result<Option<Refusal>, String> {
        match (status, reason) {
            (400, _) => Ok(Some(Refusal::Invalid(body["errors"].to_string()))),
            (409, Some(reason)) => Ok(Some(Refusal::Refetch(reason.into()))),
            (429 | 503, _) => Ok(None),
            _ => Err(format!("Protocol: a query gets a {status}: {body}")),
        }
    }
}

#[derive(Clone)]
pub struct Caller {
    pub world: Arc<World>,
    all: Arc<Readers>,
    pub token: String,
    pub queries: Vec<Query>,
    pub judge: Arc<dyn Judge>,
}

/// All the responses up to an `up-to-date`.
#[derive(Default)]
struct Fetched {
    /// The handle and the offset that came first, and those that came last.
    first: Option<(String, String)>,
    last: Option<(String, String)>,
    schema: Value,
    messages: Vec<Value>,
}

pub fn is_change(message: &Value) -> bool {
    !["up-to-date", "snapshot-end"].iter().any(|control| message["headers"]["control"] == *control)
}

impl Caller {
    pub fn new(
        world: &Arc<World>,
        all: Arc<Readers>,
        claims: &Value,
        queries: Vec<Query>,
        judge: Arc<dyn Judge>,
    ) -> Caller {
        Caller { world: world.clone(), all, token: door::token(claims), queries, judge }
    }

    pub fn query(&self, number: usize) -> &Query {
        self.queries.iter().find(|query| query.number == number).expect("it is one of the user's")
    }

    pub fn any_node(&self) -> Place {
        *self.all.balancer.choose(&mut *self.world.random()).expect("some node serves")
    }

    pub async fn back_off(&self) {
        let pause = 20 << self.world.random().random_range(0..4);
        sleep(Duration::from_millis(pause)).await;
    }

    /// Makes a first sync. It returns `None` for a 400.
    pub async fn sync(&self, query: usize) -> Result<Option<Copy>, String> {
        loop {
            match self.fetch(query, None, "").await? {
                Ok(fetched) if let Some(copy) = self.begin(query, None, &fetched)? => return Ok(Some(copy)),
                Err(Refusal::Invalid(_)) => return Ok(None),
                _ => self.back_off().await,
            }
        }
    }

    /// Returns `None` if the client must begin again.
    pub async fn poll(&self, copy: &Copy, is_live: bool) -> Result<Option<Copy>, String> {
        let live = if is_live { "&live=true" } else { "" };
        let Ok(Fetched { last, messages, .. }) = self.fetch(copy.query, Some(copy), live).await? else {
            return Ok(None);
        };
        let (handle, offset) = last.expect("there has been a response");
        counter!("simulation_screens_checked", "by" => "poll").increment(1);
        self.advance(copy, &messages, (&handle, offset))
    }

    /// Follows an event stream for a while. It returns the copy as of the last `up-to-date`, or `None` if the client must
    /// begin again.
    pub async fn stream(&self, mut copy: Copy, time: Duration) -> Result<Option<Copy>, String> {
        let (url, Copy { handle, offset, .. }) = (&self.query(copy.query).url, &copy);
        let url = format!("{url}&offset={offset}&handle={handle}&live=true&live_sse=true");
        let pieces = door::events(&self.world, self.any_node(), &url, &self.token);
        let mut pieces = pin!(pieces.take_until(sleep(time)));
        let (mut text, mut handle, mut held) = (Vec::new(), String::new(), Vec::new());
        while let Some(piece) = pieces.next().await {
            text.extend(piece);
            let whole = text.iter().rposition(|byte| *byte == b'\n').map_or(0, |end| end + 1);
            for line in String::from_utf8_lossy(text.drain(..whole).as_slice()).lines() {
                if let Some(next) = line.strip_prefix(": electric-handle ") {
                    handle = next.into();
                }
                let Some(message) = line.strip_prefix("data: ") else { continue };
                let message: Value = message.parse().map_err(|_| format!("Protocol: {url} gets {line}"))?;
                let Some(offset) = message["headers"]["offset"].as_str() else {
                    held.extend(Some(message).filter(is_change));
                    continue;
                };
                counter!("simulation_screens_checked", "by" => "stream").increment(1);
                let after = self.advance(&copy, &std::mem::take(&mut held), (&handle, offset.into()));
                let Some(after) = after.map_err(|it| format!("{it}; on an event stream"))? else {
                    return Ok(None);
                };
                copy = after;
            }
        }
        Ok(Some(copy))
    }

    /// Whether it is a window that grows, and has as many rows as it may.
    pub fn is_full(&self, copy: &Copy) -> bool {
        let own = copy.rows.keys().filter(|(relation, _)| *relation == 0).count();
        self.query(copy.query).grows.is_some_and(|(_, limit)| own == limit as usize)
    }

    /// Returns `None` if the query is no window that grows, or the larger one needs a first sync.
    pub async fn grow(&self, copy: &Copy) -> Result<Option<Copy>, String> {
        let Some((larger, limit)) = self.query(copy.query).grows else { return Ok(None) };
        match self.fetch(larger, Some(copy), &format!("&grows_from={limit}")).await? {
            Ok(fetched) => self.begin(larger, Some(copy), &fetched),
            Err(_) => Ok(None),
        }
    }

    /// A first sync of several pages ends with the changes since its position.
    fn begin(&self, query: usize, smaller: Option<&Copy>, all: &Fetched) -> Result<Option<Copy>, String> {
        let (first, last) = all.first.clone().zip(all.last.clone()).expect("there has been a response");
        let mut copy = Copy::empty(query, all.schema.clone());
        copy.rows = smaller.map(|it| it.rows.clone()).unwrap_or_default();
        let rows = all.messages.iter().take_while(|message| message["headers"]["lsn"].is_null()).count();
        let (rows, changes) = all.messages.split_at(rows);
        // Nothing tells an aggregate's changes from its pages.
        let (handle, offset) = if copy.is_aggregate() { last.clone() } else { first };
        let Some(copy) = copy.at(&handle, offset)?.with(rows)? else { return Ok(None) };
        counter!("simulation_screens_checked", "by" => smaller.map_or("sync", |_| "growth")).increment(1);
        self.judge.synced(&copy, rows, smaller.is_some())?;
        self.advance(&copy, changes, (&last.0, last.1))
    }

    /// Returns `None` if the client must begin again.
    pub fn advance(
        &self,
        before: &Copy,
        messages: &[Value],
        (handle, offset): (&str, String),
    ) -> Result<Option<Copy>, String> {
        let Some(after) = before.clone().at(handle, offset)?.with(messages)? else { return Ok(None) };
        self.world.trace(format_args!("query {} comes to {}", after.query, after.position));
        if after.position < before.position {
            return Err(format!("OutOfOrder: {} follows {}", after.position, before.position));
        }
        self.judge.advanced(before, messages, &after).map(|()| Some(after))
    }

    /// `extra` goes only with the first request.
    async fn fetch(
        &self,
        query: usize,
        from: Option<&Copy>,
        mut extra: &str,
    ) -> Result<Result<Fetched, Refusal>, String> {
        let last = from.map(|copy| (copy.handle.clone(), copy.offset.clone()));
        let mut all = Fetched { last, ..Fetched::default() };
        loop {
            let place = all.last.as_ref().map(|(handle, offset)| format!("{offset}&handle={handle}"));
            let url = format!("{}&offset={}{extra}", self.query(query).url, place.as_deref().unwrap_or("-1"));
            let (request, is_live) =
                (door::get(&self.world, self.any_node(), &url, &self.token), extra.contains("live"));
            let response = match is_live {
                true => timeout(LONG_POLL, request).await.ok().flatten(),
                false => request.await,
            };
            extra = if is_live { "" } else { extra };
            let Some(response) = response else {
                self.back_off().await;
                continue;
            };
            let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
            let malformed = || format!("Protocol: {url} gets {response:?}");
            let body: Value = serde_json::from_slice(response.body()).map_err(|_| malformed())?;
            if !response.status().is_success() {
                self.world.trace(format_args!("query {query} gets {body}"));
                let status = response.status().as_u16().into();
                let Some(refusal) = Refusal::of(status, header("sharedview-refetch-reason"), &body)? else {
                    self.back_off().await;
                    continue;
                };
                // Any page of a first sync may meet a row that fails.
                let is_beginning = from.is_none() && matches!(refusal, Refusal::Invalid(_));
                let from = all.last.as_ref().filter(|_| !is_beginning);
                let from = from.map(|(handle, offset)| position_of(offset).map(|at| (&**handle, at)));
                self.judge.refused(query, from.transpose()?, &refusal)?;
                return Ok(Err(refusal));
            }
            *self.all.last_served.lock() = self.world.now();
            let place = header("electric-handle").zip(header("electric-offset")).ok_or_else(malformed)?;
            (all.last, extra) = (Some((place.0.into(), place.1.into())), "");
            if all.first.is_none() {
                all.first = all.last.clone();
                all.schema = header("electric-schema").and_then(|it| it.parse().ok()).unwrap_or_default();
            }
            let messages = body.as_array().ok_or_else(malformed)?;
            all.messages.extend(messages.iter().filter(|message| is_change(message)).cloned());
            if messages.last().is_some_and(|last| last["headers"]["control"] == "up-to-date") {
                return Ok(Ok(all));
            }
        }
    }
}
