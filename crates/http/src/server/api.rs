//! Routes each request, and answers those that are not for a shape: health, metrics, status and preflights.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode, Uri};
use serde_json::json;
use sv_ports::Ingest;
use sv_query::{Query, Shape};
use sv_serve::Serve;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Access;
use crate::Config;
use crate::access::{Grant, Ticket, basic_password, bearer_token};
use crate::channel::post::Post;
use crate::channel::websocket::Upgrade;
use crate::channel::{self, Opening};
use crate::electric::reply::{self, Preferences, Response};
use crate::electric::request::{Continuation, Mode, Parameters};
use crate::electric::shapes::Shapes;
use crate::electric::subset_request::SubsetRequest;
use crate::electric::subsets::SubsetAnswer;
use crate::server::status;
use crate::stream::handle;
use crate::transport::body::Body;
use crate::transport::browsers;
use crate::transport::callers::Caller;
use crate::transport::problem::Problem;

pub const NAMED_SHAPES: &str = "/v1/shapes/";
/// How long after its token has expired a response that is under way may go on.
const EXPIRED_BODY_GRACE: Duration = Duration::from_secs(5);
const METHODS: HeaderValue = HeaderValue::from_static("GET, POST, HEAD, DELETE, OPTIONS");
/// The response headers that browser scripts may read. They are listed, because a browser ignores a wildcard
/// when a proxy allows credentials.
const EXPOSED: HeaderValue = HeaderValue::from_static(
    "electric-handle,electric-offset,electric-schema,electric-cursor,electric-up-to-date,electric-snapshot,\
     retry-after,sharedview-ticket",
);
const MAX_POST_BYTES: usize = 256 << 10;
/// A preflight's list of headers is echoed, unless it is longer than this.
const MAX_ECHO_BYTES: usize = 2048;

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
    /// `None` on a node without the serve role, which answers only for its health and metrics. A standby
    /// gains the role when it takes over, and no node loses it.
    fn serving(&self) -> Option<(Serve, Arc<dyn Ingest>)>;

    fn health(&self) -> Health;

    /// What `sharedview status` shows of the node.
    fn status(&self) -> BoxFuture<'static, serde_json::Value>;

    /// The node's metrics, in Prometheus's text format.
    fn metrics(&self) -> String;
}

pub struct Api {
    pub config: Config,
    pub draining: watch::Sender<bool>,
    /// Set ahead of a drain, so that load balancers look elsewhere while requests are still answered.
    pub leaving: AtomicBool,
    access: Access,
    node: Arc<dyn Node>,
    serving: OnceLock<(Shapes, Arc<dyn Ingest>)>,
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
        let opening = (uri.path() == channel::PATH).then(|| Box::new(Opening::of(version, &uri, &headers)));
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

/// An authorised request for a shape. It owns its data, so the connection's buffers can be freed while it
/// waits.
pub struct ShapeRequest {
    shape: Shape,
    continuation: Continuation,
    subset: Option<Box<SubsetRequest>>,
    preferences: Preferences,
    grant: Option<Grant>,
    ticket: Option<HeaderValue>,
}

/// A shape that a caller may have.
pub struct Authorized<'a> {
    pub parameters: Parameters<'a>,
    pub shape: Shape,
    /// It is `None` if the caller has the secret.
    pub grant: Option<Grant>,
}

impl ShapeRequest {
    pub fn is_live(&self) -> bool {
        self.continuation.mode != Mode::CatchUp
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
        let draining = watch::Sender::new(false);
        let (leaving, serving) = Default::default();
        Api { config, draining, leaving, access, node, serving, six_connections_warning: Once::new() }
    }

    /// Keeps the record that `max_offset_age` needs, if that is set. It never returns.
    pub async fn track_offset_ages(&self) {
        while self.serving().is_err() {
            sleep(SERVING_INTERVAL).await;
        }
        match self.serving.get() {
            Some((Shapes { serve, offset_ages: Some(ages), .. }, _)) => ages.track(serve).await,
            _ => std::future::pending().await,
        }
    }

    pub async fn route(self: &Arc<Self>, request: Request) -> Routed {
        let caller = request.caller.clone();
        let response = match self.dispatch(request).await {
            Ok(Routed::Answered(response)) => finish(Ok(response)),
            Ok(request) => return request,
            Err(problem) => finish(Err(problem)),
        };
        Routed::Answered(response.map(|body| match &body {
            Body::Whole(bytes) if caller.is_anonymous() => {
                let charge = caller.charge_for_response(bytes.len());
                body.holding(charge)
            }
            _ => body,
        }))
    }

    pub async fn answer(&self, mut request: Box<ShapeRequest>) -> Response {
        let mut response = finish(self.reply(&request).await);
        if let Some(ticket) = request.ticket.take().filter(|_| response.status().is_success()) {
            response.headers_mut().insert(reply::TICKET, ticket);
        }
        match request.grant.take() {
            Some(grant) => response.map(|body| body.until(grant.expiry + EXPIRED_BODY_GRACE).holding(grant)),
            None => response,
        }
    }

    async fn reply(&self, request: &ShapeRequest) -> Result<Response, Problem> {
        let ShapeRequest { shape, continuation, subset, preferences, grant, .. } = request;
        let (shapes, grant) = (&self.serving()?.0, grant.as_ref());
        if let Some(request) = subset {
            let answer = || {
                SubsetAnswer { shapes, shape, request, continuation, grant, attempts: Default::default() }
                    .reply()
            };
            let reply = Box::pin(shapes.serve.replanning(answer)).await?;
            return Ok(reply.into_response(preferences, &self.config));
        }
        let reply = shapes.serve.replanning(|| shapes.answer(shape, continuation, grant)).await?;
        Ok(reply.into_response(continuation, preferences, &self.config))
    }

    pub async fn answer_post(&self, post: Box<Post>) -> Response {
        finish(post.answer(self.config.request_timeout).await)
    }

    async fn dispatch(self: &Arc<Self>, mut request: Request) -> Result<Routed, Problem> {
        if self.config.local_sites_only && request.is_for_remote_site {
            let advice =
                "`sharedview dev` answers only pages on localhost: use `sharedview serve` for others";
            return Err(Problem::other(StatusCode::FORBIDDEN, advice));
        }
        if let Some(opening) = request.opening.take().filter(|_| request.method != Method::OPTIONS) {
            return channel::route(self, request, *opening);
        }
        let response = match (&request.method, request.uri.path()) {
            (&Method::OPTIONS, _) => preflight(request.preflight_headers.as_ref()),
            (&Method::GET | &Method::HEAD, "/v1/health") => self.health(),
            (&Method::GET | &Method::HEAD, "/metrics") => self.metrics(),
            (&Method::GET | &Method::HEAD, "/status" | status::REPORT) => {
                Box::pin(self.status(request)).await
            }
            (_, path) if let Err(problem) = self.check_path(path) => return Err(problem),
            (&Method::GET | &Method::HEAD | &Method::POST, _) => {
                return self.ask(request).await.map(Routed::Shape);
            }
            (&Method::DELETE, "/v1/shape") => Box::pin(self.delete(request)).await?,
            _ => not_allowed("use GET"),
        };
        Ok(Routed::Answered(response))
    }

    fn check_path(&self, path: &str) -> Result<(), Problem> {
        let advice = match path {
            "/v1/shape" if self.config.named_shapes_only => "this node has only named shapes",
            _ if path == "/v1/shape" || path.starts_with(NAMED_SHAPES) => return Ok(()),
            _ => "try GET /v1/shape, /v1/health, /metrics or /status",
        };
        Err(Problem::other(StatusCode::NOT_FOUND, advice))
    }

    /// Parses the query string of a request that must have the secret in it.
    async fn with_secret<'a>(&self, uri: &'a Uri, caller: &Caller) -> Result<Parameters<'a>, Problem> {
        let attempt = self.access.secret.attempt(caller).await;
        let parameters = Parameters::parse(uri.query().unwrap_or_default())?;
        attempt.check(parameters.secret.as_deref())?;
        caller.authenticate(None)?;
        Ok(parameters)
    }

    /// Decides whether a caller may have the shape that a URL names, by HTTP and on a channel alike.
    pub async fn authorize<'a>(
        &self,
        uri: &'a Uri,
        token: Option<&str>,
        caller: &Caller,
    ) -> Result<Authorized<'a>, Problem> {
        self.check_path(uri.path())?;
        let (parameters, shape, grant) = match uri.path().strip_prefix(NAMED_SHAPES) {
            Some(name) => {
                let token = Box::pin(self.access.verify_token(token)).await?;
                let parameters = Parameters::parse(uri.query().unwrap_or_default())?;
                let (shape, grant) = Box::pin(self.access.open_named(name, token, &parameters)).await?;
                caller.authenticate(Some(&grant.user.connections))?;
                (parameters, shape, Some(grant))
            }
            None => {
                let mut parameters = self.with_secret(uri, caller).await?;
                let shape = parameters.shape()?;
                (parameters, shape, None)
            }
        };
        self.access.check_tables(&shape)?;
        Ok(Authorized { parameters, shape, grant })
    }

    /// A ticket stands for a request to `/v1/shape`, so it opens nothing that such a request could not.
    pub async fn redeem(&self, ticket: &str, caller: &Caller) -> Result<(Shape, Grant), Problem> {
        self.check_path("/v1/shape")?;
        self.ticket_lifetime()?;
        let (shape, grant) = self.access.open_ticket(ticket).await?;
        caller.authenticate(Some(&grant.user.connections))?;
        self.access.check_tables(&shape)?;
        Ok((shape, grant))
    }

    fn issue_ticket(&self, user: &str, uri: &Uri) -> Result<HeaderValue, Problem> {
        let query = uri.query().unwrap_or_default();
        Ok(reply::value(Ticket::issue(&self.access.cipher, user, query, self.ticket_lifetime()?)))
    }

    fn ticket_lifetime(&self) -> Result<Duration, Problem> {
        let advice = "tickets are off: start the engine with --ticket-lifetime";
        self.config.ticket_lifetime.ok_or_else(|| Problem::other(StatusCode::FORBIDDEN, advice))
    }

    async fn ask(&self, request: Request) -> Result<Box<ShapeRequest>, Problem> {
        let Request {
            method, uri, authorization, mut preferences, body, caller, has_six_connections, ..
        } = request;
        let Authorized { mut parameters, shape, mut grant } =
            self.authorize(&uri, bearer_token(authorization.as_ref()), &caller).await?;
        let ticket_for = parameters.ticket_for.as_deref().filter(|_| grant.is_none());
        let ticket = ticket_for.map(|user| self.issue_ticket(user, &uri)).transpose()?;
        if method == Method::POST {
            parameters.subset.add_body(&Box::pin(self.read_body(body)).await?)?;
        }
        let mut continuation = parameters.continuation()?;
        let queryable_columns = match &mut grant {
            Some(grant) => grant.queryable_columns.take(),
            None => parameters.queryable_columns(),
        };
        let subset = parameters.into_subset(queryable_columns)?;
        if method == Method::HEAD || subset.is_some() {
            continuation.mode = Mode::CatchUp;
        }
        if has_six_connections && continuation.mode != Mode::CatchUp {
            self.six_connections_warning.call_once(|| tracing::warn!("{}", browsers::SIX_CONNECTIONS));
        }
        // A browser's cache would give a response to any site's page, without asking the node about that site.
        preferences.public =
            grant.is_none() && ticket.is_none() && method != Method::POST && !self.config.local_sites_only;
        Ok(Box::new(ShapeRequest { shape, continuation, subset, preferences, grant, ticket }))
    }

    pub fn shapes(&self) -> Result<&Shapes, Problem> {
        Ok(&self.serving()?.0)
    }

    fn serving(&self) -> Result<&(Shapes, Arc<dyn Ingest>), Problem> {
        if let Some(serving) = self.serving.get() {
            return Ok(serving);
        }
        let absent = Problem::Unavailable("this node is a standby, or does not have the serve role");
        let (serve, ingest) = self.node.serving().ok_or(absent)?;
        let shapes = || Shapes::new(serve, &self.config, &self.access, self.draining.clone());
        Ok(self.serving.get_or_init(|| (shapes(), ingest)))
    }

    async fn read_body(&self, body: Incoming) -> Result<Bytes, Problem> {
        let body = timeout(self.config.request_timeout, Limited::new(body, MAX_POST_BYTES).collect()).await;
        match body {
            Ok(Ok(body)) => Ok(body.to_bytes()),
            Ok(Err(_)) => {
                Err(Problem::invalid("subset", format!("the body must be under {MAX_POST_BYTES} bytes")))
            }
            Err(_) => Err(Problem::Unavailable("the request's body came too slowly")),
        }
    }

    async fn delete(&self, request: Request) -> Result<Response, Problem> {
        let mut parameters = self.with_secret(&request.uri, &request.caller).await?;
        if !self.config.allow_delete {
            return Ok(not_allowed("deleting shapes is off: start the engine with --allow-shape-deletion"));
        }
        let (Shapes { serve, .. }, ingest) = self.serving()?;
        serve.health()?;
        let not_found = || Problem::other(StatusCode::NOT_FOUND, "there is no such shape");
        let epoch = serve.status().epoch.ok_or_else(not_found)?;
        let (table, query) = if let Some(handle) = &parameters.handle {
            let handle = handle::parse(handle).filter(|handle| handle.identity.epoch == epoch);
            handle.map(|handle| (handle.table, Some(handle.identity.query))).ok_or_else(not_found)?
        } else {
            let shape = parameters.shape()?;
            let query = Query::parse(&shape)?;
            let table = serve.catalog().table_named(&query.tables()[0]).ok_or_else(not_found)?.id;
            let whole_table = shape == Shape { table: shape.table.clone(), ..Shape::default() };
            (table, (!whole_table).then(|| query.hash()))
        };
        let position = ingest.delete_shape(table, query).await?;
        // The shape is already deleted. This node waits to see that, because the caller's next request may come
        // here.
        _ = serve.reach(epoch, position).await;
        Ok(reply::uncached(StatusCode::ACCEPTED, Body::default()))
    }

    fn health(&self) -> Response {
        let (status, reason) = match self.node.health() {
            _ if self.leaving.load(Ordering::Relaxed) => ("draining", "this node is shutting down".into()),
            Health::Waiting(reason) => ("waiting", reason),
            Health::Standby(reason) => {
                return reply::json(StatusCode::ACCEPTED, &json!({ "status": "standby", "reason": reason }));
            }
            Health::Active(none) if none.is_empty() => {
                return reply::json(StatusCode::OK, &json!({ "status": "active" }));
            }
            Health::Active(warnings) => {
                return reply::json(StatusCode::OK, &json!({ "status": "active", "warnings": warnings }));
            }
        };
        reply::json(StatusCode::SERVICE_UNAVAILABLE, &json!({ "status": status, "reason": reason }))
    }

    fn metrics(&self) -> Response {
        document("text/plain; version=0.0.4", self.node.metrics())
    }

    /// The secret is a password here, since a URL would leave it in the browser's history.
    async fn status(&self, request: Request) -> Response {
        let attempt = self.access.secret.attempt(&request.caller).await;
        match attempt.check(basic_password(request.authorization.as_ref()).as_deref()) {
            Err(_) => status::challenge(),
            Ok(_) if request.uri.path() == status::REPORT => {
                reply::json(StatusCode::OK, &self.node.status().await)
            }
            Ok(_) => document("text/html; charset=utf-8", include_str!("status.html").to_owned()),
        }
    }
}

fn document(content_type: &'static str, text: String) -> Response {
    let mut response = reply::uncached(StatusCode::OK, text.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}

fn finish(outcome: Result<Response, Problem>) -> Response {
    let mut response = outcome.unwrap_or_else(Problem::into_response);
    response.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    response.headers_mut().insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED);
    response
}

fn preflight(wanted: Option<&HeaderValue>) -> Response {
    let mut response = reply::uncached(StatusCode::NO_CONTENT, Body::default());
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
