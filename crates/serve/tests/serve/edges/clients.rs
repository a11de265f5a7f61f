//! Clients of each protocol, which follow `docs/protocol.md` and report the tasks that they have applied.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use sv_http::{
    Access, Config, Health, Keys, LoadedShapes, LocalChannel, LocalChannels, LocalServer, Node,
    ShapesInForce, Tokens, Upstream,
};
use sv_ports::Ingest;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const RETRY: Duration = Duration::from_millis(100);
const SECRET: &str = "the-secret-of-these-tests-and-of-their-tokens";

pub fn http_config() -> Config {
    let long = Duration::from_secs(600);
    Config {
        heartbeat: Duration::from_secs(20),
        channel_heartbeat: Duration::from_secs(4),
        channel_origins: Vec::new(),
        ticket_lifetime: None,
        lease: long,
        request_timeout: long,
        page_timeout: long,
        max_connections: 100_000,
        anonymous_bytes: 1 << 30,
        account: sv_http::Account::new(8 << 30),
        first_sync_bytes: 1 << 30,
        page_bytes: 1 << 16,
        cache_max_age: Duration::ZERO,
        compress: true,
        allow_delete: false,
        named_shapes_only: false,
        local_sites_only: false,
        offset_ages_file: Default::default(),
    }
}

/// A node's HTTP layer.
pub struct Door {
    server: LocalServer,
    pub channels: LocalChannels,
}

struct Serving(Upstream, Arc<dyn Ingest>);

impl Node for Serving {
    fn serving(&self) -> Option<(Upstream, Arc<dyn Ingest>)> {
        Some((self.0.clone(), self.1.clone()))
    }

    fn health(&self) -> Health {
        unreachable!("clients ask only for shapes")
    }

    fn status(&self) -> BoxFuture<'static, Value> {
        unreachable!("clients ask only for shapes")
    }

    fn metrics(&self) -> String {
        unreachable!("clients ask only for shapes")
    }
}

impl Door {
    pub fn new(upstream: Upstream, ingest: Arc<dyn Ingest>) -> Arc<Door> {
        Door::with_access(upstream, ingest, || Access::new(None))
    }

    /// The file has named shapes, which each [`token`] opens.
    pub fn with_shapes(upstream: Upstream, ingest: Arc<dyn Ingest>, file: &str) -> Arc<Door> {
        let shapes =
            Arc::new(ShapesInForce::new(LoadedShapes::first(file.into()).unwrap().into(), None, 1 << 30));
        shapes.follow(&upstream);
        shapes.confirm();
        let tokens = || Tokens {
            keys: Keys::secret(SECRET).unwrap(),
            issuer: None,
            audience: None,
            trusts_iat: false,
        };
        Door::with_access(upstream, ingest, || {
            Access::new(Some(SECRET)).with_named_shapes(shapes.clone(), tokens())
        })
    }

    fn with_access(upstream: Upstream, ingest: Arc<dyn Ingest>, access: impl Fn() -> Access) -> Arc<Door> {
        let node = Arc::new(Serving(upstream.clone(), ingest));
        let server = LocalServer::new(http_config(), access(), node);
        Arc::new(Door { server, channels: LocalChannels::new(upstream, http_config(), access()) })
    }

    pub async fn get(&self, url: &str, coding: &str) -> Response<Incoming> {
        self.send(Request::get(url).header("accept-encoding", coding)).await
    }

    pub async fn send(&self, request: hyper::http::request::Builder) -> Response<Incoming> {
        let (ours, theirs) = tokio::io::duplex(1 << 12);
        tokio::spawn(self.server.serve(theirs));
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(ours)).await.unwrap();
        tokio::spawn(connection);
        sender.send_request(request.body(Empty::<Bytes>::new()).unwrap()).await.unwrap()
    }
}

pub fn token(user: i64) -> String {
    token_until(user, u32::MAX.into())
}

pub fn token_until(user: i64, expiry: u64) -> String {
    let claims = json!({ "sub": user.to_string(), "iat": 1, "exp": expiry });
    let key = jsonwebtoken::EncodingKey::from_secret(SECRET.as_bytes()).unwrap();
    jsonwebtoken::encode(&Default::default(), &claims, &key).unwrap()
}

pub fn url(filter: &str) -> String {
    format!(
        "/v1/shape?table=tasks&where={}",
        String::from_iter(form_urlencoded::byte_serialize(filter.as_bytes()))
    )
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Protocol {
    Channel,
    Events,
    GzippedEvents,
    LongPolls,
}

pub const PROTOCOLS: [Protocol; 4] =
    [Protocol::Channel, Protocol::Events, Protocol::GzippedEvents, Protocol::LongPolls];

#[derive(Debug, PartialEq)]
pub enum News {
    Task(i64),
    /// Its connection or its request has failed, and it resumes.
    Interrupted,
    /// It stops there.
    Refetch(String),
}

pub struct Client {
    pub protocol: Protocol,
    news: UnboundedReceiver<News>,
    _task: AbortOnDropHandle<()>,
}

impl Client {
    /// Follows the tasks that pass the filter from now on.
    pub async fn start(door: &Arc<Door>, filter: &str, protocol: Protocol) -> Client {
        let (url, (reports, news)) = (url(filter), unbounded_channel());
        let response = door.get(&format!("{url}&offset=now"), "identity").await;
        let [handle, offset] = ["electric-handle", "electric-offset"].map(|name| header(&response, name));
        let mut follower = Follower { door: door.clone(), url, handle, offset, aside: Vec::new(), reports };
        let follow = async move {
            loop {
                let news = match protocol {
                    Protocol::Channel => follower.follow_channel().await,
                    _ => follower.request(protocol).await,
                };
                let is_over = matches!(news, Some(News::Refetch(_)));
                follower.aside.clear();
                if let Some(news) = news {
                    _ = follower.reports.send(news);
                    sleep(if is_over { Duration::MAX } else { RETRY }).await;
                }
            }
        };
        Client { protocol, news, _task: AbortOnDropHandle::new(tokio::spawn(follow)) }
    }

    /// The next so many things that happen to it, which must come in the time that is promised.
    pub async fn next(&mut self, count: usize) -> Vec<News> {
        let mut all = Vec::new();
        while all.len() < count {
            let news = timeout(Duration::from_secs(2), self.news.recv()).await;
            all.extend(
                news.unwrap_or_else(|_| panic!("a change is late for {:?}, after {all:?}", self.protocol)),
            );
        }
        all
    }

    /// All that has happened to it so far.
    pub fn take(&mut self) -> Vec<News> {
        std::iter::from_fn(|| self.news.try_recv().ok()).collect()
    }
}

fn header(response: &Response<Incoming>, name: &str) -> String {
    response.headers()[name].to_str().unwrap().into()
}

struct Follower {
    door: Arc<Door>,
    url: String,
    handle: String,
    offset: String,
    aside: Vec<i64>,
    reports: UnboundedSender<News>,
}

impl Follower {
    fn keep_aside(&mut self, messages: &[Value]) {
        self.aside.extend(messages.iter().filter_map(|it| it["value"]["id"].as_str()?.parse::<i64>().ok()));
    }

    fn apply(&mut self, offset: String) {
        self.offset = offset;
        self.aside.drain(..).for_each(|id| _ = self.reports.send(News::Task(id)));
    }

    async fn request(&mut self, protocol: Protocol) -> Option<News> {
        let Follower { url, handle, offset, .. } = &self;
        let url = format!(
            "{url}&handle={handle}&offset={offset}&live=true&live_sse={}",
            protocol != Protocol::LongPolls
        );
        let response =
            self.door.get(&url, if protocol == Protocol::GzippedEvents { "gzip" } else { "identity" }).await;
        match response.status().as_u16() {
            200 => self.handle = header(&response, "electric-handle"),
            409 => return Some(News::Refetch(header(&response, "sharedview-refetch-reason"))),
            503 => return Some(News::Interrupted),
            status => panic!("{status}"),
        }
        if protocol == Protocol::LongPolls {
            let offset = header(&response, "electric-offset");
            let Ok(body) = response.into_body().collect().await else { return Some(News::Interrupted) };
            self.keep_aside(&serde_json::from_slice::<Vec<Value>>(&body.to_bytes()).unwrap());
            self.apply(offset);
            return None;
        }
        let (mut body, mut text) = (response.into_body(), flate2::write::GzDecoder::new(Vec::new()));
        while let Some(frame) = body.frame().await {
            let Ok(bytes) = frame.map(|it| it.into_data().unwrap()) else { return Some(News::Interrupted) };
            match protocol {
                Protocol::GzippedEvents => text.write_all(&bytes).and_then(|()| text.flush()).unwrap(),
                _ => text.get_mut().extend(bytes),
            }
            let whole = text.get_ref().iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
            let lines = String::from_utf8(text.get_mut().drain(..whole).collect()).unwrap();
            for event in lines.lines().filter_map(|line| line.strip_prefix("data: ")) {
                let message: Value = serde_json::from_str(event).unwrap();
                match message["headers"]["offset"]
                    .as_str()
                    .filter(|_| message["headers"]["control"] == "up-to-date")
                {
                    Some(offset) => self.apply(offset.into()),
                    None => self.keep_aside(&[message]),
                }
            }
        }
        if protocol == Protocol::GzippedEvents {
            text.finish().expect("a clean end has the checksum of all that any node has sent");
        }
        Some(News::Interrupted)
    }

    async fn follow_channel(&mut self) -> Option<News> {
        let Some(LocalChannel { to_node, mut from_node }) = self.door.channels.open() else {
            return Some(News::Interrupted);
        };
        let shape = json!({ "id": 1, "url": self.url, "handle": self.handle, "offset": self.offset });
        to_node.unbounded_send(json!({ "type": "open", "shapes": [shape] }).to_string()).unwrap();
        while let Some(frame) = from_node.next().await {
            let frame: Value = serde_json::from_str(&frame).unwrap();
            match frame["type"].as_str().unwrap() {
                "changes" => self.keep_aside(frame["messages"].as_array().unwrap()),
                "checkpoint" => {
                    self.handle = frame["joined"][0]["handle"].as_str().unwrap_or(&self.handle).into();
                    self.apply(format!(
                        "{}_{}",
                        frame["position"].as_str().unwrap(),
                        frame["check"].as_u64().unwrap_or(0)
                    ));
                }
                "ended" if frame["status"] == 409 => {
                    return Some(News::Refetch(
                        frame["headers"]["sharedview-refetch-reason"].as_str().unwrap().into(),
                    ));
                }
                "ended" => break,
                "closed" => assert_eq!(frame["code"], 1013),
                _ => {}
            }
        }
        Some(News::Interrupted)
    }
}
