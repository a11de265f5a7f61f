//! A client of the shape protocol that does as Electric's does, and records it all.

mod member;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rand::seq::IteratorRandom;
use reqwest::{RequestBuilder, Response};
use serde::Deserialize;

use crate::body::Body;
use crate::record::Exchange;
use crate::tokens::Token;
use crate::{Entry, Event, Micros, Position, Query, Recorder, Tokens, now};

/// Electric's client gives up on a silent connection after this long.
const SILENCE: Duration = Duration::from_secs(45);
const RECORDED_HEADERS: [&str; 9] = [
    "electric-handle",
    "electric-offset",
    "electric-cursor",
    "electric-schema",
    "content-type",
    "content-encoding",
    "retry-after",
    "vary",
    "sharedview-refetch-reason",
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    LongPoll,
    Sse,
}

/// How a client behaves while it follows its query. The time for which it chooses not to read is not held against
/// the engine.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Habit {
    Steady,
    /// It rests for up to 400 ms after each read.
    Slow,
    /// It drops its connection every few seconds, and stays away for a few more.
    Resuming,
}

/// The nodes that clients use. Every request goes to one of them at random, but like a load balancer, a client does
/// not retry on the node that has just failed it.
#[derive(Clone)]
pub struct Nodes {
    urls: Arc<[String]>,
    pub(crate) http: reqwest::Client,
    recorder: Recorder,
    secret: Option<Arc<str>>,
}

impl Nodes {
    pub fn new(urls: Vec<String>, recorder: Recorder) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().read_timeout(SILENCE).build()?;
        Ok(Self { urls: urls.into(), http, recorder, secret: None })
    }

    /// Its clients then stand behind a proxy that adds this secret. Their handles are shared, unless they are signed.
    pub fn with_secret(self, secret: &str) -> Self {
        Self { secret: Some(secret.into()), ..self }
    }

    /// The number and the URL of a node, which is not the one that has just failed if there is another.
    pub(crate) fn choose(&self, failed: Option<usize>) -> (usize, String) {
        let count = self.urls.len();
        let index = (0..count).filter(|&node| count == 1 || Some(node) != failed).choose(&mut rand::rng());
        index.map(|index| (index, self.urls[index].clone())).expect("there is a node")
    }

    pub fn client(&self, query: &Query, transport: Transport) -> Client {
        let mut client = Client {
            nodes: self.clone(),
            name: new_name(),
            query: query.clone(),
            transport,
            habit: Habit::Steady,
            failed_node: None,
            gzip: false,
            is_signed: false,
            tokens: None,
            token: None,
            place: Place::start(None),
            events: 0,
            rejected: false,
            places: None,
            progress: Arc::default(),
        };
        client.record(Event::Start(query.clone()));
        client
    }
}

fn new_name() -> String {
    format!("{:012x}", rand::random::<u64>() >> 16)
}

/// All that a client needs in order to resume.
#[derive(Clone, Debug)]
struct Place {
    handle: Option<String>,
    offset: String,
    cursor: String,
    live: bool,
}

impl Place {
    fn start(handle: Option<String>) -> Self {
        Self { handle, offset: "-1".to_owned(), cursor: String::new(), live: false }
    }

    fn after(exchange: &Exchange) -> Self {
        let header = |name: &str| exchange.headers.get(name).cloned();
        Self {
            handle: header("electric-handle"),
            offset: header("electric-offset").unwrap_or_default(),
            cursor: header("electric-cursor").unwrap_or_default(),
            live: exchange.live,
        }
    }
}

/// What others can see of a client, and do to it, while it runs.
#[derive(Default)]
pub(crate) struct Progress {
    /// The position of its last up-to-date, or 0 while it has none.
    pub position: AtomicU64,
    pub stalled_until: AtomicU64,
    /// The SSE streams that ended or broke, other than by its own choice.
    pub streams_ended: AtomicU64,
}

/// Dropping any of its futures is a disconnection, from which the next call resumes.
pub struct Client {
    nodes: Nodes,
    name: String,
    pub(crate) query: Query,
    transport: Transport,
    habit: Habit,
    failed_node: Option<usize>,
    gzip: bool,
    is_signed: bool,
    /// If it has these, it shows the latest that it has taken from them, in place of the query's own token.
    tokens: Option<Tokens>,
    token: Option<Token>,
    place: Place,
    events: usize,
    /// It got a status after which Electric's client does not ask again.
    rejected: bool,
    /// Each place that it has been at, and how many events it had by then.
    places: Option<Vec<(Place, usize)>>,
    pub(crate) progress: Arc<Progress>,
}

#[derive(Deserialize)]
struct Glance {
    headers: GlanceHeaders,
}

#[derive(Deserialize)]
struct GlanceHeaders {
    control: Option<String>,
    global_last_seen_lsn: Option<String>,
}

impl Glance {
    fn up_to_date(&self) -> Option<Position> {
        self.headers.control.as_ref().filter(|control| *control == "up-to-date")?;
        self.headers.global_last_seen_lsn.as_ref()?.trim_end().parse().ok()
    }
}

impl Client {
    pub(crate) fn record(&mut self, event: Event) {
        self.record_at(now(), event);
    }

    pub(crate) fn record_at(&mut self, at: Micros, event: Event) {
        self.events += 1;
        self.nodes.recorder.write(&Entry::Client { name: self.name.clone(), at, event });
    }

    /// Makes it ask for gzip or not. Browsers and Node do.
    pub fn accepting_gzip(self, gzip: bool) -> Self {
        Self { gzip, ..self }
    }

    /// Its proxy does not allow shared caches, so its handles are signed if the nodes have a secret.
    pub fn signed(mut self) -> Self {
        if self.nodes.secret.is_some() {
            self.record(Event::Signed);
        }
        Self { is_signed: true, ..self }
    }

    pub fn with_tokens(self, tokens: &Tokens) -> Self {
        Self { tokens: Some(tokens.clone()), ..self }
    }

    /// Takes the present token, if its own can expire.
    pub(crate) fn renew_token(&mut self) {
        let present = self.tokens.as_ref().map(Tokens::present);
        if let Some(token) = present.filter(|present| Some(present) != self.token.as_ref()) {
            self.record(Event::Token { expires_at: token.expires_at });
            self.token = Some(token);
        }
    }

    /// The query, and any secret that it needs.
    fn url_parameters(&self) -> Vec<(String, String)> {
        let name = if self.is_signed { "secret" } else { "shared_cache_secret" };
        let secret = self.nodes.secret.as_deref().filter(|_| self.query.named.is_none());
        let mut parameters = self.query.url_parameters();
        parameters.extend(secret.map(|secret| (name.to_owned(), secret.to_owned())));
        parameters
    }

    pub fn with_habit(mut self, habit: Habit) -> Self {
        if habit == Habit::Slow {
            self.record(Event::ReadsSlowly);
        }
        Self { habit, ..self }
    }

    /// Exempts it from the limit on delays, as for a client that is tied to one node.
    pub fn untimed(mut self) -> Self {
        self.record(Event::Away { until: Micros::MAX });
        self
    }

    /// Records that the test has kept it from making requests from that time until now.
    pub fn was_away_since(&mut self, from: Micros) {
        self.record_at(from, Event::Away { until: now() });
    }

    /// Makes it keep every offset that it is given, for [`Self::resumers`].
    pub fn remembering_offsets(self) -> Self {
        Self { places: Some(Vec::new()), ..self }
    }

    /// A new client for each offset that this one was given, holding the rows that this one had then.
    pub fn resumers(&self) -> impl Iterator<Item = Self> {
        self.places.iter().flatten().map(|(place, events)| {
            let mut resumer = Self {
                nodes: self.nodes.clone(),
                name: new_name(),
                query: self.query.clone(),
                place: Place { live: false, ..place.clone() },
                events: *events,
                places: None,
                tokens: self.tokens.clone(),
                token: None,
                progress: Arc::default(),
                ..*self
            };
            resumer.record(Event::Resume { client: self.name.clone(), events: *events });
            resumer
        })
    }

    pub fn handle(&self) -> Option<&str> {
        self.place.handle.as_deref()
    }

    /// The position of its last up-to-date, or 0.
    pub fn position(&self) -> Position {
        self.progress.position.load(Relaxed)
    }

    /// Reads [`Self::position`] while the client runs elsewhere.
    pub fn position_gauge(&self) -> impl Fn() -> Position + use<> {
        let progress = self.progress.clone();
        move || progress.position.load(Relaxed)
    }

    /// Ends it without the duty to have the source's last state.
    pub fn leave(mut self) {
        self.record(Event::Left);
    }

    pub async fn follow(&mut self) -> std::convert::Infallible {
        while !self.rejected {
            if self.habit != Habit::Resuming || !self.place.live {
                self.request().await;
                continue;
            }
            let stay = Duration::from_millis(rand::random_range(50..3000));
            if tokio::time::timeout(stay, self.request()).await.is_err() || rand::random_ratio(1, 10) {
                self.rest_for(rand::random_range(50_000..4_000_000));
                self.stall().await;
                // Electric's client asks without `live` after a pause, and with it after a lost connection.
                self.place.live &= rand::random::<bool>();
            }
        }
        std::future::pending().await
    }

    fn rest_for(&self, duration: Micros) {
        self.progress.stalled_until.fetch_max(now() + duration, Relaxed);
    }

    /// Asks without `live` until it is up to date at `position` or later.
    pub async fn catch_up(&mut self, position: Position) {
        while !self.rejected {
            self.place.live = false;
            self.request().await;
            if self.place.live {
                if self.position() >= position {
                    return;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }

    /// One request, followed by a short pause if it failed.
    pub async fn request(&mut self) {
        self.stall().await;
        self.renew_token();
        let (index, node) = self.nodes.choose(self.failed_node.take());
        if let Err(error) = self.exchange(node).await {
            self.failed_node = Some(index);
            self.record(Event::Failure(format!("{error:#}")));
            tokio::time::sleep(Duration::from_millis(rand::random_range(50..400))).await;
        }
    }

    async fn stall(&mut self) {
        if self.habit == Habit::Slow && self.place.live {
            self.rest_for(rand::random_range(0..400_000));
        }
        let until = self.progress.stalled_until.load(Relaxed);
        if let Some(rest) = until.checked_sub(now()) {
            self.record(Event::Away { until });
            tokio::time::sleep(Duration::from_micros(rest)).await;
            // On a busy machine it wakes late, and it has read nothing in that time either.
            self.record_at(until, Event::Away { until: now() });
        }
    }

    /// Completes the request with the shape and the client's place in it, and waits for the response's headers.
    fn send(
        &self,
        mut request: RequestBuilder,
        node: String,
        live: bool,
        sse: bool,
    ) -> impl Future<Output = Result<(Response, Box<Exchange>)>> + use<> {
        let Place { handle, offset, cursor, .. } = self.place.clone();
        let mut parameters = vec![("log", "full"), ("offset", &offset)];
        parameters.extend(handle.as_deref().map(|handle| ("handle", handle)));
        if live {
            parameters.extend([("live", "true"), ("cursor", &cursor)]);
        }
        if sse {
            parameters.extend([("live_sse", "true"), ("experimental_live_sse", "true")]);
        }
        if let Some(token) = self.token() {
            request = request.bearer_auth(token);
        }
        if self.gzip {
            request = request.header("accept-encoding", "gzip, deflate");
        }
        let (request, gzip) = (request.query(&self.url_parameters()).query(&parameters), self.gzip);
        async move {
            let sent_at = Some(now());
            let response = request.send().await.map_err(reqwest::Error::without_url).context(node.clone())?;
            let header = |name: &str| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
            let headers =
                RECORDED_HEADERS.iter().filter_map(|&name| Some((name.to_owned(), header(name)?))).collect();
            let (status, refusal) = (response.status().as_u16(), String::new());
            let exchange =
                Exchange { node, sent_at, handle, offset, live, sse, gzip, status, headers, refusal };
            Ok((response, Box::new(exchange)))
        }
    }

    async fn exchange(&mut self, node: String) -> Result<()> {
        let (request, live) = (self.nodes.http.get(format!("{node}{}", self.query.path())), self.place.live);
        let sse = live && self.transport == Transport::Sse;
        let (response, mut exchange) = self.send(request, node, live, sse).await?;
        let (status, place) = (exchange.status, Place::after(&exchange));
        let body = Body::new(exchange.headers.contains_key("content-encoding"));
        if status != 200 {
            exchange.refusal = self.decoded(body.whole(&response.bytes().await?))?;
            self.record(Event::Response(exchange));
            return self.refused(status, place.handle);
        }
        if sse {
            self.record(Event::Response(exchange));
            self.place = place;
            let ending = self.read_events(response, body).await;
            self.note_stream_ended();
            return ending;
        }
        let body = self.decoded(body.whole(&response.bytes().await?))?;
        self.record(Event::Response(exchange));
        let messages: Vec<Glance> = serde_json::from_str(&body).unwrap_or_default();
        self.deliver(body, place, messages.last().and_then(Glance::up_to_date));
        Ok(())
    }

    pub(crate) fn note_stream_ended(&self) {
        self.progress.streams_ended.fetch_add(1, Relaxed);
    }

    /// Records a body that cannot be decoded, since a retry would otherwise hide it.
    fn decoded<T>(&mut self, outcome: std::io::Result<T>) -> Result<T> {
        Ok(outcome.inspect_err(|error| self.record(Event::Garbled(error.to_string())))?)
    }

    fn refused(&mut self, status: u16, handle: Option<String>) -> Result<()> {
        if let (401, Some(tokens), Some(token)) = (status, &self.tokens, &self.token) {
            tokens.note_refusal(token);
            bail!("its token was refused");
        } else if status != 409 {
            // A migration can make such a query invalid for a while. The judge decides whether one did.
            let is_retried = status == 429 || (status == 400 && self.query.is_noted());
            self.rejected = status < 500 && !is_retried;
            bail!("status {status}");
        }
        self.record(Event::Refetch);
        self.start_again(handle);
        Ok(())
    }

    fn start_again(&mut self, handle: Option<String>) {
        self.place = Place::start(handle);
        self.progress.position.store(0, Relaxed);
    }

    fn deliver(&mut self, messages: String, place: Place, up_to_date: Option<Position>) {
        self.record(Event::Messages(messages));
        let moved = place.offset != self.place.offset;
        self.place = Place { live: place.live || up_to_date.is_some(), ..place };
        if let Some(position) = up_to_date {
            self.progress.position.store(position, Relaxed);
        }
        if let Some(places) = self.places.as_mut().filter(|_| moved) {
            places.push((self.place.clone(), self.events));
        }
    }

    /// Messages are held until an up-to-date, and dropped if the stream ends first.
    async fn read_events(&mut self, mut response: Response, mut body: Body) -> Result<()> {
        let (mut line, mut held) = (Vec::new(), Vec::new());
        while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
            for piece in self.decoded(body.feed(&chunk))?.split_inclusive(|&byte| byte == b'\n') {
                line.extend_from_slice(piece);
                if !line.ends_with(b"\n") {
                    continue;
                }
                let text = String::from_utf8(std::mem::take(&mut line))?;
                if let Some(handle) = text.strip_prefix(": electric-handle ") {
                    self.record(Event::NewHandle(handle.trim().to_owned()));
                }
                let Some(message) = text.strip_prefix("data:").map(str::trim) else { continue };
                held.push(message.to_owned());
                if let Ok(glance) = serde_json::from_str::<Glance>(message)
                    && let Some((position, text)) =
                        glance.up_to_date().zip(glance.headers.global_last_seen_lsn)
                {
                    let place = Place { offset: format!("{text}_0"), ..self.place.clone() };
                    self.deliver(format!("[{}]", std::mem::take(&mut held).join(",")), place, Some(position));
                }
            }
            self.stall().await;
        }
        self.decoded(body.finish())
    }
}
