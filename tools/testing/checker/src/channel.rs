//! A client of a channel, which does as `docs/protocol.md` says.
//!
//! Each of its shapes is a [`Client`] with a record of its own. At a checkpoint every member records the changes that
//! were kept aside for it, followed by an `up-to-date` at the checkpoint's position. So the judge holds every member
//! to its query at that one position, which is the fifth promise.

mod connection;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

pub use self::connection::Carrier;
use self::connection::{Connection, InternalError};
use crate::{Client, Event, Micros, Nodes, Position, now};

/// One and a half times the default heartbeat, for a node that has not yet named its own.
const FIRST_SILENCE: Duration = Duration::from_secs(6);

#[derive(Deserialize)]
struct Frame {
    r#type: String,
    #[serde(default)]
    id: u32,
    heartbeat: Option<u64>,
    #[serde(default)]
    messages: Vec<Box<RawValue>>,
    position: Option<String>,
    check: Option<u64>,
    #[serde(default)]
    joined: Vec<Joined>,
    #[serde(default)]
    status: u16,
    #[serde(default)]
    headers: BTreeMap<String, String>,
    #[serde(default)]
    body: Value,
    code: Option<u16>,
    #[serde(default)]
    handle: String,
    #[serde(default)]
    offset: String,
    #[serde(default)]
    schema: Value,
}

#[derive(Deserialize)]
struct Joined {
    id: u32,
    handle: String,
}

/// A shape that the channel carries, or will when it next connects.
struct Shape {
    client: Client,
    kept_aside: Vec<Box<RawValue>>,
    /// Whether it is at the cursor. Otherwise it is at an offset of its own.
    is_member: bool,
    /// Whether a checkpoint on this connection has listed it.
    was_listed: bool,
    /// When it was last described to a node.
    sent_at: Micros,
}

impl Shape {
    fn entry(&mut self, id: u32) -> Value {
        self.client.renew_token();
        self.sent_at = now();
        let (url, handle) = (self.client.shape_url(), self.client.handle().unwrap_or_default());
        let mut entry = json!({ "id": id, "url": url, "handle": handle });
        if let Some(token) = self.client.token() {
            entry["token"] = token.into();
        }
        if !self.is_member {
            entry["offset"] = self.client.offset().into();
        }
        entry
    }
}

/// Dropping any of its futures is a disconnection, from which the next call resumes.
pub struct Channel {
    nodes: Nodes,
    carrier: Carrier,
    is_restless: bool,
    opens_shapes: bool,
    shapes: BTreeMap<u32, Shape>,
    next_id: u32,
    cursor: Option<Position>,
    /// The `check` of that checkpoint. A node that computed another would order a refetch, which the judge would find.
    cursor_check: Option<u64>,
    /// Shapes that are left out until a time.
    resting: Vec<(Instant, Client)>,
    /// Shapes that are syncing over HTTP.
    syncing: JoinSet<Client>,
    /// When it chose not to read, and until when, for the shapes that it was not carrying then.
    absences: Vec<(Micros, Micros)>,
    failed_node: Option<usize>,
}

impl Channel {
    pub fn new(nodes: &Nodes, carrier: Carrier) -> Self {
        Self {
            nodes: nodes.clone(),
            carrier,
            is_restless: false,
            opens_shapes: false,
            shapes: BTreeMap::new(),
            next_id: 0,
            cursor: None,
            cursor_check: None,
            resting: Vec::new(),
            syncing: JoinSet::new(),
            absences: Vec::new(),
            failed_node: None,
        }
    }

    /// Every second or so it then removes a shape and adds it later, stops reading, or drops its connection.
    pub fn restless(self) -> Self {
        Self { is_restless: true, ..self }
    }

    /// It then asks for a shape's first rows on the channel itself. If it is restless, half of the shapes that it removes
    /// come back as new clients.
    pub fn opening_shapes(self) -> Self {
        Self { opens_shapes: true, ..self }
    }

    /// The client syncs over HTTP after `delay`, and is then added.
    pub fn add(&mut self, mut client: Client, delay: Duration) {
        client.record(Event::InChannel { is_restless: self.is_restless });
        self.rest(client, delay);
    }

    /// The shapes that should always be current.
    pub(crate) fn steady_clients(&self) -> impl Iterator<Item = &Client> {
        let is_steady = |until: &Instant| !self.is_restless && *until <= Instant::now();
        self.resting.iter().filter(move |(until, _)| is_steady(until)).map(|(_, client)| client)
    }

    fn rest(&mut self, mut client: Client, duration: Duration) {
        client.record(Event::Away { until: now() + duration.as_micros() as u64 });
        self.resting.push((Instant::now() + duration, client));
    }

    /// Reads nothing until then.
    pub(crate) async fn stay_away(&mut self, until: Micros) {
        if self.resting.is_empty() && self.syncing.is_empty() {
            self.absences.clear();
        }
        self.absences.push((now(), until));
        self.shapes.values_mut().for_each(|shape| shape.client.record(Event::Away { until }));
        sleep(Duration::from_micros(until.saturating_sub(now()))).await;
    }

    pub async fn follow(&mut self) -> std::convert::Infallible {
        self.run(|_| false).await;
        unreachable!("it is never done")
    }

    /// Goes on until every shape is a member, at a checkpoint at `position` or later.
    pub async fn catch_up(&mut self, position: Position) {
        self.is_restless = false;
        self.resting.iter_mut().for_each(|(until, _)| *until = Instant::now());
        self.run(|channel| {
            let is_there = |shape: &Shape| shape.is_member && shape.client.position() >= position;
            channel.resting.is_empty() && channel.syncing.is_empty() && channel.shapes.values().all(is_there)
        })
        .await;
    }

    async fn run(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            if self.shapes.is_empty() {
                let _ = timeout(Duration::from_secs(1), self.next_added()).await;
                continue;
            }
            let (index, node) = self.nodes.choose(self.failed_node.take());
            if let Err(error) = self.use_connection(&node, &is_done).await {
                self.failed_node = Some(index);
                self.record(Event::Failure(format!("{node}: {error:#}")));
                self.shapes.values().for_each(|shape| shape.client.note_stream_ended());
                let retry_at = Instant::now() + Duration::from_millis(rand::random_range(50..400));
                while timeout_at(retry_at, self.next_added()).await.is_ok() {}
            }
        }
    }

    fn record(&mut self, event: Event) {
        self.shapes.values_mut().for_each(|shape| shape.client.record(event.clone()));
    }

    /// Waits until another shape can be added, and returns its id.
    async fn next_added(&mut self) -> u32 {
        let mut client = loop {
            self.resting.sort_by_key(|(until, _)| std::cmp::Reverse(*until));
            let rested_at = self.resting.last().map(|(until, _)| *until);
            tokio::select! {
                Some(synced) = self.syncing.join_next() => {
                    let client = synced.expect("a client does not panic");
                    if client.is_live() { break client }
                }
                () = sleep_until(rested_at.unwrap_or_else(Instant::now)), if rested_at.is_some() => {
                    let (_, client) = self.resting.pop().expect("one has rested");
                    if client.is_live() || self.opens_shapes && client.is_new() { break client }
                    self.sync(client);
                }
                else => std::future::pending().await,
            }
        };
        self.absences.iter().for_each(|&(from, until)| client.record_at(from, Event::Away { until }));
        self.next_id += 1;
        let shape = Shape { client, kept_aside: Vec::new(), is_member: false, was_listed: false, sent_at: 0 };
        self.shapes.insert(self.next_id, shape);
        self.next_id
    }

    fn sync(&mut self, mut client: Client) {
        self.syncing.spawn(async move {
            client.catch_up(0).await;
            client
        });
    }

    /// Fails unless the connection ends by this client's own choice.
    async fn use_connection(&mut self, node: &str, is_done: &impl Fn(&Self) -> bool) -> Result<()> {
        for shape in self.shapes.values_mut() {
            (shape.kept_aside, shape.was_listed) = (Vec::new(), false);
        }
        let shapes: Vec<_> = self.shapes.iter_mut().map(|(id, shape)| shape.entry(*id)).collect();
        let cursor = self.cursor.map(|cursor| cursor.to_string());
        let open =
            json!({ "type": "open", "cursor": cursor, "cursor_check": self.cursor_check, "shapes": shapes });
        let opening = Connection::open(&self.nodes, node, self.carrier, &open);
        let (mut silence, mut heard_at) = (FIRST_SILENCE, Instant::now());
        let mut connection = match timeout(silence, opening).await.context("no answer")? {
            Err(error) if error.is::<InternalError>() => return self.breach(&error.to_string()),
            outcome => outcome?,
        };
        let mut fidget_at = Instant::now() + Duration::from_millis(rand::random_range(20..2000));
        while !is_done(self) && !self.shapes.is_empty() {
            let is_restless = self.is_restless;
            let renew_at = self.shapes.values().filter_map(|shape| shape.client.renew_at()).min();
            let until_renewal = Duration::from_micros(renew_at.unwrap_or_default().saturating_sub(now()));
            let request = tokio::select! {
                text = timeout_at(heard_at + silence, connection.receive()) => {
                    let text = text.context("the node is silent")??;
                    silence = self.take_in(&text, node)?.map_or(silence, |heartbeat| heartbeat * 3 / 2);
                    self.stall().await;
                    heard_at = Instant::now();
                    continue;
                }
                id = self.next_added() => {
                    let mut add = self.shapes.get_mut(&id).expect("it has been added").entry(id);
                    add["type"] = "add".into();
                    add
                }
                () = sleep(until_renewal), if renew_at.is_some() => self.renew_tokens(),
                () = sleep_until(fidget_at), if is_restless => {
                    fidget_at += Duration::from_millis(rand::random_range(20..2000));
                    match rand::random_range(0..4) {
                        0 => {
                            drop(connection);
                            self.stay_away(now() + rand::random_range(0..3_000_000)).await;
                            return Ok(());
                        }
                        1 => {
                            self.stay_away(now() + rand::random_range(0..500_000)).await;
                            continue;
                        }
                        _ => self.remove_one(),
                    }
                }
            };
            if !connection.send(&request).await? {
                break;
            }
        }
        Ok(())
    }

    async fn stall(&mut self) {
        let orders = self.shapes.values().map(|shape| shape.client.progress.stalled_until.load(Relaxed));
        if let Some(until) = orders.max().filter(|until| *until > now()) {
            self.stay_away(until).await;
        }
    }

    /// Shapes whose tokens expire must all be one user's, and have the channel to themselves.
    fn renew_tokens(&mut self) -> Value {
        let mut token = None;
        // The token may change while it is being handed out.
        while self.shapes.values().any(|shape| shape.client.token() != token.as_deref()) {
            for Shape { client, .. } in self.shapes.values_mut() {
                client.renew_token();
                token = client.token().map(String::from);
            }
        }
        json!({ "type": "token", "token": token })
    }

    /// The shape comes back later, with the offset that it has now.
    fn remove_one(&mut self) -> Value {
        let id = *self.shapes.keys().nth(rand::random_range(0..self.shapes.len())).expect("there is one");
        let shape = self.shapes.remove(&id).expect("it is listed");
        let delay = Duration::from_millis(rand::random_range(0..4000));
        if self.opens_shapes && rand::random() {
            self.add(shape.client.successor(), delay);
        } else {
            self.rest(shape.client, delay);
        }
        json!({ "type": "remove", "id": id })
    }

    /// Acts on a frame, and returns the heartbeat if the frame names one.
    fn take_in(&mut self, text: &str, node: &str) -> Result<Option<Duration>> {
        let Ok(frame) = serde_json::from_str::<Frame>(text) else { return self.breach(text) };
        match &frame.r#type[..] {
            "changes" => {
                if let Some(shape) = self.shapes.get_mut(&frame.id) {
                    shape.kept_aside.extend(frame.messages);
                }
            }
            "checkpoint" => {
                let position = frame.position.and_then(|position| position.parse().ok());
                let Some(position) = position else { return self.breach(text) };
                for Joined { id, handle } in frame.joined {
                    if let Some(shape) = self.shapes.get_mut(&id) {
                        (shape.is_member, shape.was_listed) = (true, true);
                        shape.client.join(handle);
                    }
                }
                if self.shapes.values().any(|shape| shape.is_member && !shape.was_listed) {
                    return self
                        .breach(&format!("a checkpoint without a shape that was at the cursor: {text}"));
                }
                for shape in self.shapes.values_mut().filter(|shape| shape.is_member) {
                    shape
                        .client
                        .reach_checkpoint(&std::mem::take(&mut shape.kept_aside), (position, frame.check));
                }
                (self.cursor, self.cursor_check) = (Some(position), frame.check);
            }
            "page" => {
                if let Some(Shape { client, sent_at, .. }) = self.shapes.get_mut(&frame.id) {
                    let headers = [frame.handle, frame.offset, frame.schema.to_string()];
                    client.take_page((node, *sent_at), headers, &frame.messages);
                }
            }
            "ended" => {
                if let Some(Shape { mut client, .. }) = self.shapes.remove(&frame.id) {
                    let has_wrong_clock = frame.status == 401 && client.has_good_token();
                    // That status sends a new shape to HTTP.
                    if frame.status != 413 || !client.is_new() {
                        client.end_in_channel(frame.status, frame.headers, frame.body.to_string());
                    }
                    self.sync(client);
                    ensure!(!has_wrong_clock, "the node refuses a good token");
                }
            }
            "closed" if !matches!(frame.code, Some(1000 | 1013)) => return self.breach(text),
            "closed" => bail!("{text}"),
            _ => {}
        }
        Ok(frame.heartbeat.map(Duration::from_millis))
    }

    fn breach<T>(&mut self, what: &str) -> Result<T> {
        self.record(Event::Garbled(format!("{what:.500}")));
        bail!("the node broke the protocol")
    }
}
