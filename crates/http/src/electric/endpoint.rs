//! The requests of Electric's protocol, once their caller has been authorised.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::HeaderValue;
use hyper::{Method, StatusCode, Uri};
use sv_ports::Ingest;
use sv_query::{Query, Shape};
use tokio::time::{Instant, timeout};

use super::comparison::Comparison;
use super::exchange::Exchange;
use super::polls::Polls;
use super::reply::{Preferences, TICKET};
use super::request::{Continuation, Mode};
use super::silence::GRACE;
use crate::access::gate::{Authorized, Gate};
use crate::access::parameters::{NO_SUBSETS, Parameters};
use crate::access::rules::Permit;
use crate::access::warrant::Deadline;
use crate::config::Config;
use crate::link::orders::{Question, Settings};
use crate::stream::handle;
use crate::transport::body::Body;
use crate::transport::drain::Drain;
use crate::transport::problem::Problem;
use crate::transport::response::{self, Response};
use crate::upstream::Upstream;

/// A response holds nothing that was committed after its token expired. So from then on it is cut off only if its client
/// takes none of it for this long, since a transaction that outlasts each token would otherwise never arrive.
const EXPIRED_BODY_PATIENCE: Duration = Duration::from_secs(10);
/// An idle response has this long to end by itself when its token expires.
const EXPIRED_BODY_GRACE: Duration = Duration::from_secs(5);
const MAX_POST_BYTES: usize = 256 << 10;

/// An authorised request for a shape. It owns its data, so the connection's buffers can be freed while it
/// waits.
pub struct ShapeRequest {
    question: Box<Question>,
    permit: Option<Permit>,
    ticket: Option<HeaderValue>,
    drain: Drain,
}

impl ShapeRequest {
    pub async fn read(
        gate: &Gate,
        (parameters, (mut warrant, permit)): (Parameters<'_>, Authorized),
        (method, uri): (&Method, &Uri),
        mut preferences: Preferences,
        body: Incoming,
        drain: &Drain,
    ) -> Result<Box<ShapeRequest>, Problem> {
        let ticket_for = parameters.ticket_for.as_deref().filter(|_| permit.is_none());
        let mut ticket = ticket_for.map(|user| gate.issue_ticket(user, uri)).transpose()?;
        let body = match *method {
            Method::POST => Box::pin(read_body(body, gate.config.request_timeout)).await?,
            _ => Bytes::new(),
        };
        let may_gzip = gate.config.compress && preferences.gzip;
        let mut continuation = Continuation { may_gzip, ..parameters.continuation()? };
        continuation.expiry = permit.as_ref().map(|permit| Deadline(permit.expiry));
        // A caller with the secret has its proxy's consent.
        if let Some(holder) = warrant.holder.as_mut().filter(|_| permit.is_none()) {
            *holder = holder.during(Some(gate.consent().term(continuation.handle)));
            continuation.expiry = Some(Deadline(Instant::now() + gate.consent().least()));
        }
        continuation.comparison = Comparison::read(&body, &warrant.shape, &continuation.offset)?;
        preferences.schema_in_body = parameters.takes_schema_in_body;
        if parameters.asks_for_subset || continuation.comparison.is_none() && !body.is_empty() {
            return Err(Problem::invalid("subset", NO_SUBSETS));
        }
        if method == Method::HEAD {
            continuation.mode = Mode::CatchUp;
        } else if continuation.mode == Mode::CatchUp {
            preferences.take_long_ticket(&mut ticket);
        }
        let ticket = ticket.map(response::value);
        // A browser's cache would give a response to any site's page, without asking the node about that site.
        preferences.public =
            warrant.holder.is_none() && method != Method::POST && !gate.config.local_sites_only;
        let Config { heartbeat, page_timeout, cache_max_age, .. } = gate.config;
        let settings = Settings {
            cipher: gate.access.cipher.clone(),
            consent: gate.consent(),
            heartbeat,
            page_timeout,
            cache_max_age,
        };
        let is_live = continuation.mode != Mode::CatchUp;
        let deadline = is_live.then(|| Deadline(Instant::now() + heartbeat + GRACE));
        let question = Box::new(Question {
            warrant,
            continuation,
            preferences,
            settings,
            deadline,
            mark: None,
            reached: None,
        });
        Ok(Box::new(ShapeRequest { question, permit, ticket, drain: drain.clone() }))
    }

    pub fn is_live(&self) -> bool {
        self.question.continuation.mode != Mode::CatchUp
    }

    /// The response keeps the request's permit until it has been sent.
    pub async fn answer(
        self: Box<Self>,
        upstream: &Upstream,
        polls: &Arc<Polls>,
    ) -> Result<Response, Problem> {
        let ShapeRequest { question, permit, ticket, drain } = *{ self };
        let mut response = match question.continuation.mode {
            Mode::LongPoll => polls.answer(upstream, question, drain).await?,
            _ => Exchange::ask(upstream, question, drain).await?,
        };
        if let Some(ticket) = ticket.filter(|_| response.status().is_success()) {
            response.headers_mut().insert(TICKET, ticket);
        }
        Ok(match permit {
            Some(permit) => response.map(|body| {
                body.until_idle(permit.expiry + EXPIRED_BODY_GRACE, EXPIRED_BODY_PATIENCE).holding(permit)
            }),
            None => response,
        })
    }
}

async fn read_body(body: Incoming, patience: Duration) -> Result<Bytes, Problem> {
    let body = timeout(patience, Limited::new(body, MAX_POST_BYTES).collect()).await;
    match body {
        Ok(Ok(body)) => Ok(body.to_bytes()),
        Ok(Err(_)) => {
            Err(Problem::invalid("compare", format!("the body must be under {MAX_POST_BYTES} bytes")))
        }
        Err(_) => Err(Problem::Unavailable("the request's body came too slowly")),
    }
}

/// Makes the clients of a shape, or of a whole table, refetch.
pub async fn delete(
    upstream: &Upstream,
    ingest: &dyn Ingest,
    mut parameters: Parameters<'_>,
) -> Result<Response, Problem> {
    upstream.health()?;
    let not_found = || Problem::other(StatusCode::NOT_FOUND, "there is no such shape");
    let epoch = upstream.epoch().ok_or_else(not_found)?;
    let (table, query) = if let Some(handle) = &parameters.handle {
        let handle = handle::parse(handle).filter(|handle| handle.identity.epoch == epoch);
        handle.map(|handle| (handle.table, Some(handle.identity.query))).ok_or_else(not_found)?
    } else {
        let shape = parameters.shape()?;
        let query = Query::parse(&shape)?;
        let table = upstream.catalog().table_named(&query.tables()[0]).ok_or_else(not_found)?.id;
        let whole_table = shape == Shape { table: shape.table.clone(), ..Shape::default() };
        (table, (!whole_table).then(|| query.hash()))
    };
    let position = ingest.delete_shape(table, query).await?;
    // The shape is already deleted. This node waits to see that, because the caller's next request may come
    // here.
    _ = upstream.reach(epoch, position).await;
    Ok(response::uncached(StatusCode::ACCEPTED, Body::default()))
}
