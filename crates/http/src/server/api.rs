//! Routes each request, and answers those that are not for a shape: health, metrics, status and preflights.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode, Uri};
use serde_json::json;
use sv_ports::Ingest;
use tokio::time::sleep;

use super::status;
use crate::access::gate::Gate;
use crate::access::parameters::Parameters;
use crate::access::rules::{Access, basic_password, bearer_token};
use crate::channel::opening::{self, Opened, Opening};
use crate::channel::post::Post;
use crate::channel::websocket::Upgrade;
use crate::config::Config;
use crate::electric::endpoint::{self, ShapeRequest};
use crate::electric::polls::Polls;
use crate::electric::reply::Preferences;
use crate::transport::body::Body;
use crate::transport::browsers;
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;
use crate::transport::request_log::{self, Subject};
use crate::transport::response::{self, Response};
use crate::upstream::Upstream;

const METHODS: HeaderValue = HeaderValue::from_static("GET, POST, HEAD, DELETE, OPTIONS");
/// The response headers that browser scripts may read. They are listed, because a browser ignores a wildcard
/// when a proxy allows credentials.
const EXPOSED: HeaderValue = HeaderValue::from_static(
    "electric-handle,electric-offset,electric-schema,electric-cursor,electric-up-to-date,\
     retry-after,sharedview-refetch-reason,sharedview-refusal,sharedview-ticket",
);
/// A preflight's list of headers is echoed, unless it is longer than this.
const MAX_ECHO_BYTES: usize = 2048;

/// What a stranger is told in place of a reason or a warning.
const WITHHELD: &str = "it is in the node's log. To see it here, send the engine's secret as a bearer token, or give --open-metrics";

const SERVING_INTERVAL: Duration = Duration::from_millis(100);

/// What a node says of itself at `/v1/health`. The texts are for the operator.
#[derive(Clone, Debug)]
pub enum Health {
    /// A 200: the node is doing its work. It comes with any warnings.
    Active(Vec<String>),
    /// A 202: the node is ready to replace another process, and serves nobody until that has ended.
    Standby(&'static str),
    /// A 503, with the reason and any fix.
    Waiting(String),
}

/// What the HTTP layer needs from the process that it runs in.
pub trait Node: Send + Sync + 'static {
    /// `None` on a node that is neither a serve node nor an edge, and so answers only for its health and metrics. A standby
    /// gains the role when it takes over, and no node loses it.
    fn serving(&self) -> Option<(Upstream, Arc<dyn Ingest>)>;

    fn health(&self) -> Health;

    /// Whether it can take clients although its health is bad, and no other node would do better.
    fn is_as_good_as_any(&self) -> bool {
        false
    }

    /// How many more 32nds of its connections the node should close, because other nodes would serve them sooner.
    fn take_shares_to_drain(&self) -> usize {
        0
    }

    /// A node that is stopping calls it until it returns false. Other nodes take over its clients meanwhile, a share at a time.
    fn hand_over(&self) -> bool {
        false
    }

    /// What `sharedview status` shows of the node.
    fn status(&self) -> BoxFuture<'static, serde_json::Value>;

    /// The node's metrics, in Prometheus's text format.
    fn metrics(&self) -> String;
}

pub struct Api {
    pub gate: Arc<Gate>,
    /// Set ahead of a drain, so that load balancers look elsewhere while requests are still answered.
    pub leaving: AtomicBool,
    pub node: Arc<dyn Node>,
    serving: OnceLock<(Upstream, Arc<dyn Ingest>)>,
    polls: Arc<Polls>,
    six_connections_warning: Once,
}

/// The parts of a request that routing reads. The other headers are dropped at once, since they can be large, and
/// a request may wait before it has authenticated.
pub struct Request {
    pub method: Method,
    uri: Uri,
    authorization: Option<HeaderValue>,
    preflight_headers: Option<HeaderValue>,
    opening: Option<Box<Opening>>,
    has_six_connections: bool,
    is_for_remote_site: bool,
    pub preferences: Preferences,
    pub body: Incoming,
    pub caller: Arc<Caller>,
}

impl Request {
    pub fn new(request: hyper::Request<Incoming>, caller: Arc<Caller>) -> Request {
        let (Parts { method, uri, version, mut headers, .. }, body) = request.into_parts();
        let opening = (uri.path() == opening::PATH).then(|| Box::new(Opening::of(version, &uri, &headers)));
        let authorization = headers.remove(header::AUTHORIZATION);
        let preflight_headers = headers.remove(header::ACCESS_CONTROL_REQUEST_HEADERS);
        Request {
            has_six_connections: browsers::has_six_connections(version, &headers),
            is_for_remote_site: browsers::is_for_remote_site(&uri, &headers),
            method,
            uri,
            authorization,
            preflight_headers,
            opening,
            preferences: Preferences::of(&headers),
            body,
            caller,
        }
    }
}

/// The result of routing. A request for a shape is answered in a second step, so that its connection can free
/// its buffers before a long wait.
pub enum Routed {
    Answered(Response),
    Shape(Box<ShapeRequest>),
    /// A channel, by either of its transports.
    Post(Box<Post>),
    WebSocket(Box<Upgrade>),
}

impl Api {
    pub fn new(config: Config, access: Access, node: Arc<dyn Node>) -> Api {
        let (leaving, serving, polls) = Default::default();
        let gate = Gate::new(config, access);
        Api { gate, leaving, node, serving, polls, six_connections_warning: Once::new() }
    }

    /// Keeps the record that `max_offset_age` needs, if that is set. It never returns.
    pub async fn track_offset_ages(&self) {
        while self.serving().is_err() {
            sleep(SERVING_INTERVAL).await;
        }
        match self.serving.get() {
            Some((Upstream::Workers(workers), _)) => {
                workers.track_offset_ages(|| self.gate.access.max_offset_age()).await
            }
            _ => std::future::pending().await,
        }
    }

    pub async fn route(self: &Arc<Self>, request: Request) -> Routed {
        let (caller, url) = (request.caller.clone(), request_log::keep_url(&request.uri));
        let response = match self.dispatch(request).await {
            Ok(Routed::Answered(response)) => finish(Ok(response)),
            Ok(request) => return request,
            Err(problem) => {
                url.iter().for_each(|url| request_log::refused(Subject::Url(url), &problem));
                finish(Err(problem))
            }
        };
        Routed::Answered(response.map(|body| match &body {
            Body::Whole(bytes) if caller.is_anonymous() => {
                let charge = caller.charge_for_response(bytes.len());
                body.holding(charge)
            }
            _ => body,
        }))
    }

    pub async fn answer(&self, request: Box<ShapeRequest>) -> Response {
        finish(match self.serving() {
            Ok((upstream, _)) => request.answer(upstream, &self.polls).await,
            Err(problem) => Err(problem),
        })
    }

    pub async fn answer_post(&self, post: Box<Post>) -> Response {
        finish(post.answer(self.gate.config.request_timeout).await)
    }

    async fn dispatch(self: &Arc<Self>, mut request: Request) -> Result<Routed, Problem> {
        if self.gate.config.local_sites_only && request.is_for_remote_site {
            let advice =
                "`sharedview dev` answers only pages on localhost: use `sharedview serve` for others";
            return Err(Problem::other(StatusCode::FORBIDDEN, advice));
        }
        if let Some(opening) = request.opening.take().filter(|_| request.method != Method::OPTIONS) {
            opening.check_origin(&self.gate.config.channel_origins)?;
            let Request { method, body, caller, preferences, .. } = request;
            let node = (&self.gate, &self.serving()?.0);
            return Ok(match opening.open(node, caller, &method, body, preferences.gzip)? {
                Opened::Post(post) => Routed::Post(post),
                Opened::WebSocket(upgrade) => Routed::WebSocket(upgrade),
            });
        }
        let response = match (&request.method, request.uri.path()) {
            (&Method::OPTIONS, _) => preflight(request.preflight_headers.as_ref()),
            (&Method::GET | &Method::HEAD, "/v1/health") if request.uri.query() == Some("for=balancer") => {
                self.readiness()
            }
            (&Method::GET | &Method::HEAD, "/v1/health") => {
                self.health(Box::pin(self.is_operator(&request)).await)
            }
            (&Method::GET | &Method::HEAD, "/metrics") => Box::pin(self.metrics(request)).await,
            (&Method::GET | &Method::HEAD, "/status" | status::REPORT | status::TOP) => {
                Box::pin(self.status(request)).await
            }
            (&Method::GET | &Method::HEAD, "/v1/shapes") => Box::pin(self.claims(request)).await?,
            (_, path) if let Err(problem) = self.gate.check_path(path) => return Err(problem),
            (&Method::GET | &Method::HEAD | &Method::POST, _) => {
                return self.ask(request).await.map(Routed::Shape);
            }
            (&Method::DELETE, "/v1/shape") => Box::pin(self.delete(request)).await?,
            _ => not_allowed("use GET"),
        };
        Ok(Routed::Answered(response))
    }

    fn serving(&self) -> Result<&(Upstream, Arc<dyn Ingest>), Problem> {
        if let Some(serving) = self.serving.get() {
            return Ok(serving);
        }
        let absent = Problem::Unavailable("this node is a standby, or does not have the serve role");
        let serving = self.node.serving().ok_or(absent)?;
        Ok(self.serving.get_or_init(|| serving))
    }

    /// Tells a client by which claims a pending write may belong to another organization.
    async fn claims(&self, request: Request) -> Result<Response, Problem> {
        self.serving()?;
        let claims = self.gate.access.claims_in_use(bearer_token(request.authorization.as_ref())).await?;
        Ok(response::json(StatusCode::OK, &json!({ "claims": claims })))
    }

    async fn delete(&self, request: Request) -> Result<Response, Problem> {
        let parameters = self.gate.with_secret(&request.uri, &request.caller).await?;
        if !self.gate.config.allow_delete {
            return Ok(not_allowed("deleting shapes is off: start the engine with --allow-shape-deletion"));
        }
        let (upstream, ingest) = self.serving()?;
        endpoint::delete(upstream, &**ingest, parameters).await
    }

    async fn ask(&self, request: Request) -> Result<Box<ShapeRequest>, Problem> {
        let Request { method, uri, authorization, preferences, body, caller, has_six_connections, .. } =
            request;
        let authorized = self.gate.authorize(&uri, bearer_token(authorization.as_ref()), &caller).await?;
        let request =
            ShapeRequest::read(&self.gate, authorized, (&method, &uri), preferences, body, &caller.drain)
                .await?;
        if has_six_connections && request.is_live() {
            self.six_connections_warning.call_once(|| tracing::warn!("{}", browsers::SIX_CONNECTIONS));
        }
        Ok(request)
    }

    /// Whether the caller may read the metrics and the details of health, which name tables, roles and hosts. Monitoring
    /// tools differ in how they can send a secret. One that sends none, as a load balancer does, never waits.
    async fn is_operator(&self, request: &Request) -> bool {
        let Access { secret, has_open_metrics, .. } = &self.gate.access;
        if *has_open_metrics || !secret.is_set() {
            return true;
        }
        let authorization = request.authorization.as_ref();
        let in_url = || Some(Parameters::parse(request.uri.query()?).ok()?.secret?.into_owned());
        let given = basic_password(authorization).or_else(|| bearer_token(authorization).map(String::from));
        let Some(given) = given.or_else(in_url) else { return false };
        secret.attempt(&request.caller).await.check(Some(&given)).is_ok()
    }

    /// The health check as a load balancer needs it.
    fn readiness(&self) -> Response {
        let health = self.health(false);
        let is_staying = !self.leaving.load(Ordering::Relaxed);
        match health.status() == StatusCode::SERVICE_UNAVAILABLE
            && is_staying
            && self.node.is_as_good_as_any()
        {
            true => response::json(StatusCode::OK, &json!({ "status": "degraded" })),
            false => health,
        }
    }

    fn health(&self, is_operator: bool) -> Response {
        let shown = |text: String| if is_operator { text } else { WITHHELD.into() };
        let (status, reason) = match self.node.health() {
            _ if self.leaving.load(Ordering::Relaxed) => ("draining", "this node is shutting down".into()),
            Health::Waiting(reason) => ("waiting", shown(reason)),
            Health::Standby(reason) => {
                return response::json(
                    StatusCode::ACCEPTED,
                    &json!({ "status": "standby", "reason": reason }),
                );
            }
            Health::Active(none) if none.is_empty() => {
                return response::json(StatusCode::OK, &json!({ "status": "active" }));
            }
            Health::Active(warnings) => {
                let warnings = Vec::from_iter(warnings.into_iter().map(shown));
                return response::json(StatusCode::OK, &json!({ "status": "active", "warnings": warnings }));
            }
        };
        response::json(StatusCode::SERVICE_UNAVAILABLE, &json!({ "status": status, "reason": reason }))
    }

    async fn metrics(&self, request: Request) -> Response {
        match self.is_operator(&request).await {
            true => document("text/plain; version=0.0.4", self.node.metrics()),
            false => status::challenge(
                "send the engine's secret as a bearer token or a password, or start the engine with --open-metrics",
            ),
        }
    }

    /// The secret is a password here, since a URL would leave it in the browser's history.
    async fn status(&self, request: Request) -> Response {
        let attempt = self.gate.access.secret.attempt(&request.caller).await;
        match attempt.check(basic_password(request.authorization.as_ref()).as_deref()) {
            Err(_) => status::challenge("sign in with any name, and the engine's secret as the password"),
            Ok(_) if request.uri.path() == status::REPORT => {
                response::json(StatusCode::OK, &self.node.status().await)
            }
            Ok(_) if request.uri.path() == status::TOP => {
                self.top(&request).await.unwrap_or_else(Problem::into_response)
            }
            Ok(_) => document("text/html; charset=utf-8", include_str!("status.html").to_owned()),
        }
    }

    async fn top(&self, Request { uri, caller, .. }: &Request) -> Result<Response, Problem> {
        // A node that has no room for another client must still answer.
        _ = caller.authenticate(None);
        let unknown = || Problem::other(StatusCode::BAD_REQUEST, "use this build's `sharedview top`");
        let inquiry = status::inquiry_in(uri.query()).ok_or_else(unknown)?;
        let insight = inquiry.answer(&self.gate.access.users(), self.serving().ok().map(|it| &it.0)).await;
        Ok(response::json(StatusCode::OK, &json!(insight)))
    }
}

fn document(content_type: &'static str, text: String) -> Response {
    let mut response = response::uncached(StatusCode::OK, text.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

pub fn finish(outcome: Result<Response, Problem>) -> Response {
    let mut response = outcome.unwrap_or_else(Problem::into_response);
    // A client asks again after a gateway's refusal, which lacks this.
    if response.status().is_client_error() {
        response.headers_mut().insert("sharedview-refusal", HeaderValue::from_static("true"));
    }
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED);
    response
}

pub fn preflight(wanted: Option<&HeaderValue>) -> Response {
    let mut response = response::uncached(StatusCode::NO_CONTENT, Body::default());
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, METHODS);
    headers.insert(header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400"));
    if let Some(wanted) = wanted.filter(|wanted| wanted.len() <= MAX_ECHO_BYTES) {
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, wanted.clone());
    }
    response
}

fn not_allowed(message: &str) -> Response {
    let mut response = Problem::other(StatusCode::METHOD_NOT_ALLOWED, message).into_response();
    response.headers_mut().insert(header::ALLOW, METHODS);
    response
}
