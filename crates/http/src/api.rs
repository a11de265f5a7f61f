//! Routes requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode, Uri};
use serde_json::json;
use sv_ports::Ingest;
use sv_query::{Query, Shape};
use sv_serve::Serve;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::access::{Grant, basic_password};
use crate::body::Body;
use crate::handle;
use crate::problem::Problem;
use crate::reply::{self, Response, Wishes};
use crate::request::{Mode, NO_SUBSETS, Parameters, Place};
use crate::shapes::Shapes;
use crate::{Access, Config};

pub type Request = hyper::Request<Incoming>;

const METHODS: HeaderValue = HeaderValue::from_static("GET, POST, HEAD, DELETE, OPTIONS");
/// Named one by one, since a wildcard would mean nothing behind a proxy that allows credentials.
const EXPOSED: HeaderValue = HeaderValue::from_static(
    "electric-handle,electric-offset,electric-schema,electric-cursor,electric-up-to-date,retry-after",
);
const MAX_POST_BYTES: usize = 64 << 10;

/// The process behind the listener, whatever roles it runs.
pub trait Node: Send + Sync + 'static {
    /// `None` on a node without the serve role, which answers only for its health and metrics.
    fn serving(&self) -> Option<(Serve, Arc<dyn Ingest>)>;

    /// `Err` with the reason, and the fix if there is one, unless every role is doing its work.
    fn health(&self) -> Result<(), String>;

    /// In Prometheus's text format.
    fn metrics(&self) -> String;
}

pub struct Api {
    pub config: Config,
    pub draining: watch::Sender<bool>,
    /// Set ahead of a drain, so that load balancers look elsewhere while requests are still answered.
    pub leaving: AtomicBool,
    access: Access,
    node: Arc<dyn Node>,
    serving: Option<(Shapes, Arc<dyn Ingest>)>,
}

/// All that is kept of a request for a shape while it waits.
pub struct Asked {
    shape: Shape,
    place: Place,
    wishes: Wishes,
    grant: Option<Grant>,
}

impl Asked {
    pub fn is_live(&self) -> bool {
        self.place.mode != Mode::CatchUp
    }
}

/// Routing is apart from answering, so that a connection can put its buffers away before a long wait.
pub enum Routed {
    Answered(Response),
    Asked(Box<Asked>),
}

impl Api {
    pub fn new(config: Config, access: Access, node: Arc<dyn Node>) -> Api {
        let draining = watch::Sender::new(false);
        let shapes = |serve| Shapes::new(serve, &config, access.seal.clone(), draining.clone());
        let serving = node.serving().map(|(serve, ingest)| (shapes(serve), ingest));
        Api { config, draining, leaving: AtomicBool::new(false), access, node, serving }
    }

    /// A `crowded` connection is one too many, and is given nothing that would keep it open.
    pub async fn route(&self, request: Request, crowded: bool) -> Routed {
        match self.dispatch(request, crowded).await {
            Ok(Routed::Answered(response)) => Routed::Answered(finish(Ok(response))),
            Ok(asked) => asked,
            Err(problem) => Routed::Answered(finish(Err(problem))),
        }
    }

    pub async fn answer(&self, mut asked: Box<Asked>) -> Response {
        let expiry = asked.grant.as_ref().map(|grant| grant.expiry);
        let reply = async { self.serving()?.0.answer(&asked.shape, &asked.place, expiry).await }.await;
        let response =
            finish(reply.map(|reply| reply.into_response(&asked.place, &asked.wishes, &self.config)));
        match asked.grant.take() {
            Some(grant) => response.map(|body| body.holding(grant)),
            None => response,
        }
    }

    async fn dispatch(&self, request: Request, crowded: bool) -> Result<Routed, Problem> {
        let name = request.uri().path().strip_prefix("/v1/shapes/");
        let response = match (request.method(), request.uri().path()) {
            (&Method::OPTIONS, _) => preflight(request.headers()),
            (&Method::GET | &Method::HEAD, "/v1/health") => self.health(),
            (&Method::GET | &Method::HEAD, "/metrics") => self.metrics(),
            (&Method::GET | &Method::HEAD, "/status") => self.status(request.headers()),
            (_, path) if path != "/v1/shape" && name.is_none() => {
                return Err(Problem::other(
                    StatusCode::NOT_FOUND,
                    "try GET /v1/shape, /v1/health, /metrics or /status",
                ));
            }
            (_, "/v1/shape") if self.config.named_shapes_only => {
                return Err(Problem::other(StatusCode::NOT_FOUND, "this node has only named shapes"));
            }
            _ if crowded => return Err(Problem::Unavailable("this node has too many connections")),
            (&Method::GET | &Method::HEAD | &Method::POST, _) => {
                return self.ask(request).await.map(Routed::Asked);
            }
            (&Method::DELETE, "/v1/shape") => Box::pin(self.delete(request.uri())).await?,
            _ => not_allowed("use GET"),
        };
        Ok(Routed::Answered(response))
    }

    async fn ask(&self, request: Request) -> Result<Box<Asked>, Problem> {
        let (head, body) = request.into_parts();
        let mut parameters = Parameters::parse(head.uri.query().unwrap_or_default())?;
        let (shape, grant) = match head.uri.path().strip_prefix("/v1/shapes/") {
            Some(name) => {
                let (shape, grant) =
                    Box::pin(self.access.open_named(name, &head.headers, &parameters)).await?;
                (shape, Some(grant))
            }
            None => {
                self.access.check_secret(parameters.secret.as_deref())?;
                (parameters.shape()?, None)
            }
        };
        self.access.check_tables(&shape)?;
        if head.method == Method::POST {
            Box::pin(self.refuse_subset(body)).await?;
        }
        let mut place = parameters.place()?;
        if head.method == Method::HEAD {
            place.mode = Mode::CatchUp;
        }
        let wishes = Wishes::of(&head.headers, grant.is_none() && head.method != Method::POST);
        Ok(Box::new(Asked { shape, place, wishes, grant }))
    }

    fn serving(&self) -> Result<&(Shapes, Arc<dyn Ingest>), Problem> {
        self.serving.as_ref().ok_or(Problem::Unavailable("this node does not have the serve role"))
    }

    /// The body of a POST can only describe a subset. Without one it is as good as a GET.
    async fn refuse_subset(&self, body: Incoming) -> Result<(), Problem> {
        let body = timeout(self.config.request_timeout, Limited::new(body, MAX_POST_BYTES).collect()).await;
        match body.ok().and_then(Result::ok).map(|body| body.to_bytes()) {
            Some(body) if body.is_empty() => Ok(()),
            _ => Err(Problem::invalid("subset", NO_SUBSETS)),
        }
    }

    async fn delete(&self, uri: &Uri) -> Result<Response, Problem> {
        let mut parameters = Parameters::parse(uri.query().unwrap_or_default())?;
        self.access.check_secret(parameters.secret.as_deref())?;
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
        // It is done whether or not this node has caught up, but the caller's next request may come here.
        _ = serve.reach(epoch, position).await;
        Ok(reply::uncached(StatusCode::ACCEPTED, Body::default()))
    }

    fn health(&self) -> Response {
        let (status, reason) = match self.node.health() {
            _ if self.leaving.load(Ordering::Relaxed) => ("draining", "this node is shutting down".into()),
            Err(reason) => ("waiting", reason),
            Ok(()) => return reply::json(StatusCode::OK, &json!({ "status": "active" })),
        };
        reply::json(StatusCode::SERVICE_UNAVAILABLE, &json!({ "status": status, "reason": reason }))
    }

    fn metrics(&self) -> Response {
        document("text/plain; version=0.0.4", self.node.metrics())
    }

    /// The secret is a password here, since a URL would leave it in the browser's history.
    fn status(&self, headers: &header::HeaderMap) -> Response {
        if self.access.check_secret(basic_password(headers.get(header::AUTHORIZATION)).as_deref()).is_ok() {
            return document("text/html; charset=utf-8", include_str!("status.html").to_owned());
        }
        let advice = "sign in with any name, and the engine's secret as the password";
        let mut response = Problem::other(StatusCode::UNAUTHORIZED, advice).into_response();
        let challenge = HeaderValue::from_static(r#"Basic realm="sharedview", charset="UTF-8""#);
        response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        response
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

fn preflight(request: &header::HeaderMap) -> Response {
    let mut response = reply::uncached(StatusCode::NO_CONTENT, Body::default());
    let headers = response.headers_mut();
    headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, METHODS);
    headers.insert(header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400"));
    if let Some(wanted) = request.get(header::ACCESS_CONTROL_REQUEST_HEADERS) {
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, wanted.clone());
    }
    response
}

fn not_allowed(message: &str) -> Response {
    let mut response = Problem::other(StatusCode::METHOD_NOT_ALLOWED, message).into_response();
    response.headers_mut().insert(header::ALLOW, METHODS);
    response
}
