//! Clients of Electric's protocol, each following one subscription with server-sent events.
//!
//! They are streams of a few HTTP/2 connections, since a process may have only 20,000 open files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use h2::client::SendRequest;
use kestrel::client::http::escape;
use kestrel::client::ledger::Ledger;
use kestrel::client::message::{Message, Splitter};
use kestrel::model::oracle::Claim;
use kestrel::model::subscribers::Subscription;
use kestrel::now;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;

use crate::data::{BYSTANDER, BYSTANDER_ID, BYSTANDER_SCHEMA};

const STREAMS_PER_CONNECTION: usize = 100;
/// One client in this many keeps its rows, as an application would. The others keep only digests.
const KEEPS_ROWS: usize = 100;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What all the clients have seen since it was last taken.
#[derive(Default)]
pub struct Events {
    /// The position of a transaction, and when one client could show it.
    pub receipts: Vec<(u64, i64)>,
    /// The last time that a client finished a first sync or a resume.
    pub caught_up_at: i64,
    pub refetches: u64,
    /// Why requests failed, and how often. They were retried.
    pub failures: BTreeMap<String, u64>,
}

pub struct Clients {
    port: u16,
    all: Vec<Arc<Client>>,
    running: JoinSet<()>,
    pub events: Arc<Mutex<Events>>,
}

impl Clients {
    pub fn new(port: u16) -> Clients {
        Clients { port, all: Vec::new(), running: JoinSet::new(), events: Arc::default() }
    }

    /// Starts one more client, which holds `permit` until its first sync is over.
    pub fn add(&mut self, subscription: Subscription, permit: OwnedSemaphorePermit) {
        let client = self.create(subscription, Some(permit));
        self.running.spawn(client.follow());
    }

    /// Adds a client that makes requests only in [`Client::catch_up`].
    pub fn add_away(&mut self, subscription: Subscription) -> Arc<Client> {
        self.create(subscription, None)
    }

    fn create(&mut self, subscription: Subscription, permit: Option<OwnedSemaphorePermit>) -> Arc<Client> {
        let connection = match self.all.last() {
            Some(last) if !self.all.len().is_multiple_of(STREAMS_PER_CONNECTION) => last.connection.clone(),
            _ => Connection::new(self.port),
        };
        let ledger = Ledger::new(self.all.len() % KEEPS_ROWS == 1);
        let (events, is_away) = (self.events.clone(), permit.is_none());
        let state = State { ledger, offset: "-1".into(), permit, ..State::default() };
        let client = Arc::new(Client { subscription, is_away, connection, events, state: state.into() });
        self.all.push(client.clone());
        client
    }

    pub async fn disconnect(&mut self) {
        self.running.shutdown().await;
    }

    /// Every client resumes from its offset, all at once.
    pub fn reconnect(&mut self) {
        for client in &self.all {
            client.state.lock().lose_connection();
            self.running.spawn(client.clone().follow());
        }
    }

    /// The rows in all the first syncs so far.
    pub fn rows_synced(&self) -> u64 {
        self.all
            .iter()
            .flat_map(|client| client.claims(false).0.into_iter().take(1))
            .map(|claim| claim.rows.count)
            .sum()
    }

    pub fn all(&self) -> &[Arc<Client>] {
        &self.all
    }
}

pub struct Connection {
    port: u16,
    requests: tokio::sync::Mutex<Option<SendRequest<Bytes>>>,
}

impl Connection {
    pub fn new(port: u16) -> Arc<Connection> {
        Arc::new(Connection { port, requests: Default::default() })
    }

    pub async fn get(&self, url: &str) -> Result<http::Response<h2::RecvStream>> {
        let (response, _) = self.ready().await?.send_request(http::Request::get(url).body(())?, true)?;
        Ok(response.await?)
    }

    /// Connects again if the engine has closed the connection.
    async fn ready(&self) -> Result<SendRequest<Bytes>> {
        let mut requests = self.requests.lock().await;
        if let Some(open) = requests.clone()
            && let Ok(ready) = open.ready().await
        {
            return Ok(ready);
        }
        let socket = TcpStream::connect(("127.0.0.1", self.port)).await?;
        socket.set_nodelay(true)?;
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(1 << 20).initial_connection_window_size(16 << 20);
        let (opened, connection) = builder.handshake(socket).await?;
        tokio::spawn(connection);
        Ok(requests.insert(opened).clone().ready().await?)
    }
}

/// What it took one client to be up to date.
#[derive(Clone, Copy, Default)]
pub struct Transfer {
    pub ms: f64,
    /// The size of the responses' bodies.
    pub bytes: f64,
    pub refetched: bool,
}

pub struct Client {
    pub subscription: Subscription,
    /// It does not follow the stream, so nothing waits for it to be current.
    pub is_away: bool,
    connection: Arc<Connection>,
    events: Arc<Mutex<Events>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ledger: Ledger,
    handle: Option<String>,
    offset: String,
    /// The position of the last up-to-date.
    position: u64,
    /// Whether it has caught up since it last connected. Only then does it ask for a live stream.
    live: bool,
    /// What it received before each refetch.
    earlier_claims: Vec<Claim>,
    broken_rules: Vec<&'static str>,
    permit: Option<OwnedSemaphorePermit>,
    transfer: Transfer,
}

impl State {
    fn lose_connection(&mut self) {
        self.ledger.drop_unkept();
        self.live = false;
    }
}

impl Client {
    /// Whether it is live, and has been told that it has everything up to `position`.
    pub fn has_reached(&self, position: u64) -> bool {
        let state = self.state.lock();
        state.live && state.position >= position
    }

    /// All that it received, for the oracle, and the rules of the protocol that it saw broken.
    pub fn claims(&self, complete: bool) -> (Vec<Claim>, Vec<&'static str>) {
        let state = self.state.lock();
        let rows = state.ledger.sample(self.subscription).filter(|_| state.live);
        let latest = state.ledger.claim(self.subscription, complete).into_iter().chain(rows);
        (state.earlier_claims.iter().cloned().chain(latest).collect(), state.broken_rules.clone())
    }

    async fn follow(self: Arc<Self>) {
        loop {
            self.request_or_pause().await;
        }
    }

    /// Syncs or resumes, and stops at the first up-to-date.
    pub async fn catch_up(&self) -> Transfer {
        let began = now();
        self.state.lock().lose_connection();
        while !self.has_reached(0) {
            self.request_or_pause().await;
        }
        Transfer { ms: (now() - began) as f64 / 1e3, ..std::mem::take(&mut self.state.lock().transfer) }
    }

    async fn request_or_pause(&self) {
        if let Err(error) = self.request().await {
            self.state.lock().lose_connection();
            *self.events.lock().failures.entry(format!("{error:#}")).or_default() += 1;
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    fn url(&self) -> String {
        let (table, (clause, parameters)) = match self.subscription {
            BYSTANDER => {
                (format!("{BYSTANDER_SCHEMA}.tasks"), ("id = $1".into(), vec![BYSTANDER_ID.to_string()]))
            }
            subscription => ("tasks".into(), subscription.query()),
        };
        let state = self.state.lock();
        let mut url = format!("http://sweep/v1/shape?table={table}&where={}", escape(&clause));
        url.extend(
            (1..).zip(parameters).map(|(number, value)| format!("&params%5B{number}%5D={}", escape(&value))),
        );
        url += &format!("&offset={}", escape(&state.offset));
        url.extend(state.handle.iter().map(|handle| format!("&handle={}", escape(handle))));
        url + if state.live { "&live=true&live_sse=true" } else { "" }
    }

    async fn request(&self) -> Result<()> {
        let (url, streams) = (self.url(), self.state.lock().live);
        let (head, mut body) = self.connection.get(&url).await?.into_parts();
        let header = |name| anyhow::Ok(head.headers.get(name).context(name)?.to_str()?.to_owned());
        match head.status.as_u16() {
            200 => {}
            409 => {
                self.refetch(header("electric-handle").ok());
                return Ok(());
            }
            status => bail!("status {status}: {:?}", body.data().await.transpose()?.unwrap_or_default()),
        }
        let schema = if self.subscription == BYSTANDER { BYSTANDER_SCHEMA } else { "public" };
        let (mut splitter, mut last) = (Splitter::in_schema(schema), Message::default());
        while let Some(bytes) = body.data().await.transpose()? {
            body.flow_control().release_capacity(bytes.len())?;
            let state = &mut *self.state.lock();
            state.transfer.bytes += bytes.len() as f64;
            splitter.feed(&bytes, |message| {
                state.broken_rules.extend(state.ledger.receive(&message).err());
                if let (true, Some(offset)) = (streams, message.resumes_from()) {
                    state.offset = offset;
                    self.keep(state, &message);
                }
                last = message;
            });
        }
        let state = &mut *self.state.lock();
        state.handle = Some(header("electric-handle")?);
        if streams {
            state.ledger.drop_unkept();
        } else {
            state.offset = header("electric-offset")?;
            self.keep(state, &last);
        }
        Ok(())
    }

    /// Keeps what has been received up to `last`. That is when an application would be shown it.
    fn keep(&self, state: &mut State, last: &Message) {
        let (at, mut events) = (now(), self.events.lock());
        let kept = state.ledger.keep(last.up_to_date, |position| events.receipts.push((position, at)));
        state.broken_rules.extend(kept.err());
        if let (true, Some(position)) = (last.up_to_date, last.position) {
            if !state.live {
                events.caught_up_at = at;
            }
            (state.position, state.live, state.permit) = (position, true, None);
        }
    }

    fn refetch(&self, handle: Option<String>) {
        let state = &mut *self.state.lock();
        state.earlier_claims.extend(state.ledger.claim(self.subscription, false));
        state.ledger = Ledger::new(state.ledger.keeps_rows());
        (state.handle, state.offset, state.live) = (handle, "-1".into(), false);
        state.transfer.refetched = true;
        self.events.lock().refetches += 1;
    }
}
