//! One agent's browser: a channel with a token, and the rows of each open query.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::{SinkExt, TryStreamExt};
use jsonwebtoken::{EncodingKey, Header};
use kestrel::client::http::escape;
use kestrel::now;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio_tungstenite::tungstenite::Message;

use super::queries::{Answer, Query, Row};
use super::{TOKEN_KEY, Tenant};

pub struct Agent {
    pub id: u32,
    pub tenant: Tenant,
    port: u16,
    token: String,
    pub screen: Mutex<Screen>,
}

#[derive(Default)]
pub struct Screen {
    queries: BTreeMap<u64, Open>,
    next_id: u64,
    connection: Option<(mpsc::UnboundedSender<Value>, AbortHandle)>,
    /// The last checkpoint, and whether it came on this connection and was not behind.
    checkpoint: Value,
    is_live: bool,
    /// When a change was last shown.
    pub changed_at: i64,
    /// One for each transaction that has changed a query.
    pub deliveries: u64,
    /// How long each write took to top the first query's list.
    pub latencies: Vec<i64>,
    newest_write: i64,
    pub failure: Option<String>,
}

struct Open {
    query: Query,
    /// It is `None` until the query has joined.
    handle: Option<Value>,
    aside: Vec<Value>,
    /// By table and key, each with its sort key.
    rows: BTreeMap<(String, String), (String, Row)>,
}

impl Agent {
    pub fn new(tenant: Tenant, id: u32, port: u16) -> Result<Arc<Agent>> {
        let claims = json!({ "sub": id.to_string(), "tenant": tenant.id.to_string(), "exp": now() / 1_000_000 + 7200 });
        let token = jsonwebtoken::encode(
            &Header::default(),
            &claims,
            &EncodingKey::from_secret(TOKEN_KEY.as_bytes())?,
        )?;
        Ok(Arc::new(Agent { id, tenant, port, token, screen: Mutex::default() }))
    }

    /// Resumes any queries that it has.
    pub fn connect(self: &Arc<Self>) {
        let (screen, (sender, frames)) = (&mut *self.screen.lock(), mpsc::unbounded_channel());
        let shapes = screen
            .queries
            .iter()
            .map(|(id, it)| json!({ "id": id, "url": it.query.url(), "handle": it.handle }));
        let mut open = json!({ "type": "open", "token": self.token, "shapes": Value::from_iter(shapes) });
        if let Some(member) = screen.queries.values().next() {
            open["cursor"] = screen.checkpoint["position"].clone();
            open["cursor_check"] = screen.checkpoint["check"].clone();
            open["cursor_handle"] = json!(member.handle);
        }
        _ = sender.send(open);
        let agent = self.clone();
        let task = tokio::spawn(async move {
            agent.screen.lock().failure = None;
            let failure = agent.follow(frames).await.err().map(|error| format!("{error:#}"));
            agent.screen.lock().failure = failure;
        });
        screen.connection = Some((sender, task.abort_handle()));
    }

    async fn follow(&self, mut frames: mpsc::UnboundedReceiver<Value>) -> Result<()> {
        let url = format!("ws://127.0.0.1:{}/v1/channel", self.port);
        let (mut socket, _) = tokio_tungstenite::connect_async_with_config(url, None, true).await?;
        loop {
            tokio::select! {
                Some(frame) = frames.recv() => socket.send(Message::text(frame.to_string())).await?,
                message = socket.try_next() => {
                    let Message::Text(frame) = message?.context("the channel was closed")? else { continue };
                    let too_large = self.screen.lock().receive(serde_json::from_str(&frame)?)?;
                    if let Some(query) = too_large {
                        self.sync_over_http(query).await?;
                    }
                }
            }
        }
    }

    async fn sync_over_http(&self, query: Query) -> Result<()> {
        let (url, mut place, mut messages) = (query.url(), "offset=-1".to_owned(), Vec::new());
        loop {
            let request = reqwest::Client::new().get(format!("http://127.0.0.1:{}{url}&{place}", self.port));
            let response = request.bearer_auth(&self.token).send().await?.error_for_status()?;
            let header = |name| anyhow::Ok(response.headers().get(name).context(name)?.to_str()?.to_owned());
            let (handle, offset) = (header("electric-handle")?, header("electric-offset")?);
            messages.extend(serde_json::from_slice::<Vec<Value>>(&response.bytes().await?)?);
            if messages.last().is_some_and(|last| last["headers"]["control"] == "up-to-date") {
                self.screen.lock().add(query, messages, json!({ "handle": handle, "offset": offset }));
                return Ok(());
            }
            place = format!("handle={}&offset={}", escape(&handle), escape(&offset));
        }
    }
}

impl Screen {
    pub fn open(&mut self, query: Query) {
        self.add(query, Vec::new(), json!({ "offset": "-1" }));
    }

    fn add(&mut self, query: Query, aside: Vec<Value>, mut frame: Value) {
        self.next_id += 1;
        let url = query.url();
        // It takes the place of one that has ended.
        self.queries.retain(|_, open| open.query.url() != url);
        (frame["type"], frame["id"], frame["url"]) = ("add".into(), self.next_id.into(), url.into());
        self.queries.insert(self.next_id, Open { query, handle: None, aside, rows: BTreeMap::new() });
        self.send(frame);
    }

    pub fn close_last(&mut self) {
        let id = self.queries.pop_last().map(|(id, _)| id);
        self.send(json!({ "type": "remove", "id": id }));
    }

    fn send(&self, frame: Value) {
        _ = self.connection.as_ref().map(|(sender, _)| sender.send(frame));
    }

    pub fn disconnect(&mut self) {
        self.connection.take().inspect(|(_, task)| task.abort());
        self.queries.values_mut().for_each(|open| open.aside.clear());
        self.is_live = false;
    }

    /// Whether every query has its rows, and the node has not said that they are old.
    pub fn is_ready(&self) -> bool {
        self.is_live && self.queries.values().all(|open| open.handle.is_some())
    }

    pub fn queries(&self) -> Vec<Query> {
        self.queries.values().map(|open| open.query.clone()).collect()
    }

    pub fn shown(&self, query: &Query) -> Answer {
        let (url, mut answer) = (query.url(), Answer::new());
        let open = self.queries.values().filter(|open| open.query.url() == url);
        let mut rows =
            Vec::from_iter(open.flat_map(|open| &open.rows).map(|((table, _), (sort_key, row))| {
                (table, Some(sort_key).filter(|_| query.window.is_some() && table == query.table()), row)
            }));
        rows.sort();
        rows.into_iter()
            .for_each(|(table, _, row)| answer.entry(table.clone()).or_default().push(row.clone()));
        answer
    }

    /// Returns a query that must be synced over HTTP.
    fn receive(&mut self, mut frame: Value) -> Result<Option<Query>> {
        let open = frame["id"].as_u64().and_then(|id| self.queries.get_mut(&id));
        match (frame["type"].as_str(), open) {
            (Some("page" | "changes"), Some(open)) => {
                let messages: Vec<Value> = serde_json::from_value(frame["messages"].take())?;
                if messages.iter().any(|it| it["headers"]["control"] == "must-refetch") {
                    let query = open.query.clone();
                    self.send(json!({ "type": "remove", "id": frame["id"] }));
                    self.open(query);
                } else {
                    open.aside.extend(messages);
                }
            }
            (Some("ended"), Some(open)) => {
                let query = open.query.clone();
                open.handle = None;
                match frame["status"].as_u64() {
                    Some(413) => return Ok(Some(query)),
                    Some(409 | 503) => self.open(query),
                    _ => bail!("{}: {frame}", query.url()),
                }
            }
            (Some("checkpoint"), _) => self.show(frame)?,
            (Some("closed"), _) => bail!("{frame}"),
            _ => {}
        }
        Ok(None)
    }

    fn show(&mut self, checkpoint: Value) -> Result<()> {
        for joined in checkpoint["joined"].as_array().into_iter().flatten() {
            if let Some(open) = joined["id"].as_u64().and_then(|id| self.queries.get_mut(&id)) {
                open.handle = Some(joined["handle"].clone());
            }
        }
        for open in self.queries.values_mut().filter(|open| open.handle.is_some() && !open.aside.is_empty()) {
            let messages = std::mem::take(&mut open.aside);
            self.changed_at = now();
            self.deliveries +=
                messages.chunk_by(|a, b| a["headers"]["lsn"] == b["headers"]["lsn"]).count() as u64;
            for message in messages.iter().filter(|it| it["headers"]["control"].is_null()) {
                let written = message["value"]["updated_at"].as_str().and_then(|it| it.parse().ok());
                let is_in_list = open.query.window.is_some() && !open.query.include.is_empty();
                if let Some(at) = written.filter(|at| is_in_list && *at > self.newest_write) {
                    self.latencies.push(self.changed_at - at);
                    self.newest_write = at;
                }
                open.apply(message).with_context(|| format!("{}: {message}", open.query.url()))?;
            }
            open.rows.retain(|_, (_, row)| row.get("n").is_none_or(|n| n.as_deref() != Some("0")));
        }
        (self.is_live, self.checkpoint) = (checkpoint["behind"] != true, checkpoint);
        Ok(())
    }
}

impl Open {
    fn apply(&mut self, message: &Value) -> Result<()> {
        let (headers, cells) =
            (&message["headers"], serde_json::from_value::<Row>(message["value"].clone())?);
        let table = headers["relation"][1].as_str().unwrap_or(self.query.table());
        let key = (table.to_owned(), message["key"].as_str().context("it has no key")?.to_owned());
        let operation = headers["operation"].as_str().context("it has no operation")?;
        ensure!(
            operation == "add" || (operation == "insert") != self.rows.contains_key(&key),
            "it is out of place"
        );
        if operation == "delete" {
            self.rows.remove(&key);
            return Ok(());
        }
        let (sort_key, row) = self.rows.entry(key).or_default();
        row.extend(cells);
        headers["sort_key"].as_str().inspect(|new| *sort_key = (*new).to_owned());
        if let Some(more) = message["add"]["n"].as_i64() {
            let count = row.entry("n".into()).or_default();
            *count = Some((count.as_deref().map_or(Ok(0), str::parse::<i64>)? + more).to_string());
        }
        Ok(())
    }
}
