//! The requests of Electric's protocol, once their caller has been authorised.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{HeaderValue, RETRY_AFTER};
use hyper::{Method, StatusCode, Uri};
use sv_ports::Ingest;
use sv_query::{Query, Shape};
use sv_serve::Serve;
use tokio::time::{Instant, timeout};

use super::comparison::Comparison;
use super::reply::{Preferences, TICKET};
use super::request::{Continuation, Mode};
use super::shapes::Shapes;
use crate::access::gate::{Authorized, Gate};
use crate::access::parameters::{NO_SUBSETS, Parameters};
use crate::access::rules::Grant;
use crate::stream::handle;
use crate::stream::offset::Offset;
use crate::transport::body::Body;
use crate::transport::drain::Drain;
use crate::transport::problem::Problem;
use crate::transport::request_log::{self, Subject};
use crate::transport::response::{self, Response};

/// A response holds nothing that was committed after its token expired. So from then on it is cut off only if its client
/// takes none of it for this long, since a transaction that outlasts each token would otherwise never arrive.
const EXPIRED_BODY_PATIENCE: Duration = Duration::from_secs(10);
/// An idle response has this long to end by itself when its token expires.
const EXPIRED_BODY_GRACE: Duration = Duration::from_secs(5);
const MAX_POST_BYTES: usize = 256 << 10;

/// An authorised request for a shape. It owns its data, so the connection's buffers can be freed while it
/// waits.
pub struct ShapeRequest {
    shape: Shape,
    continuation: Continuation,
    preferences: Preferences,
    grant: Option<Grant>,
    ticket: Option<HeaderValue>,
}

impl ShapeRequest {
    pub async fn read(
        gate: &Gate,
        Authorized { parameters, shape, grant, holder }: Authorized<'_>,
        (method, uri): (&Method, &Uri),
        mut preferences: Preferences,
        body: Incoming,
        drain: &Drain,
    ) -> Result<Box<ShapeRequest>, Problem> {
        let ticket_for = parameters.ticket_for.as_deref().filter(|_| grant.is_none());
        let mut ticket = ticket_for.map(|user| gate.issue_ticket(user, uri)).transpose()?;
        let body = match *method {
            Method::POST => Box::pin(read_body(body, gate.config.request_timeout)).await?,
            _ => Bytes::new(),
        };
        let may_gzip = gate.config.compress && preferences.gzip;
        let mut continuation = Continuation { may_gzip, drain: drain.clone(), ..parameters.continuation()? };
        continuation.holder = holder.map(|holder| gate.vouching(holder, grant.as_ref(), continuation.handle));
        continuation.expiry = match &grant {
            Some(grant) => Some(grant.expiry),
            None => holder.map(|_| Instant::now() + gate.consent().least()),
        };
        continuation.comparison = Comparison::read(&body, &shape, &continuation.offset)?;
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
        preferences.public = holder.is_none() && method != Method::POST && !gate.config.local_sites_only;
        Ok(Box::new(ShapeRequest { shape, continuation, preferences, grant, ticket }))
    }

    pub fn is_live(&self) -> bool {
        self.continuation.mode != Mode::CatchUp
    }

    /// The response keeps the request's grant until it has been sent.
    pub async fn answer(mut self: Box<Self>, shapes: &Shapes) -> Response {
        let began = Instant::now();
        let mut response = self.reply(shapes).await.unwrap_or_else(|problem| {
            request_log::refused(Subject::Shape(&self.shape), &problem);
            problem.into_response()
        });
        if response.status() == StatusCode::BAD_REQUEST && Box::pin(self.cannot_be_planned(shapes)).await {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if !self.is_live() {
            request_log::answered(&self.shape, began.elapsed());
        }
        if let Some(ticket) = self.ticket.take().filter(|_| response.status().is_success()) {
            response.headers_mut().insert(TICKET, ticket);
        }
        match self.grant.take() {
            Some(grant) => response.map(|body| {
                body.until_idle(grant.expiry + EXPIRED_BODY_GRACE, EXPIRED_BODY_PATIENCE).holding(grant)
            }),
            None => response,
        }
    }

    /// Whether a first sync is refused before any row is read. A deploy may end that, and asking again costs little.
    async fn cannot_be_planned(&self, shapes: &Shapes) -> bool {
        self.continuation.offset == Offset::Start && shapes.serve.subscribe(&self.shape).await.is_err()
    }

    async fn reply(&self, shapes: &Shapes) -> Result<Response, Problem> {
        let ShapeRequest { shape, continuation, preferences, grant, .. } = self;
        let (grant, config) = (grant.as_ref(), &shapes.admission.gate.config);
        let reply = shapes.serve.replanning(|| shapes.answer(shape, continuation, grant)).await?;
        Ok(reply.into_response(shape, continuation, preferences, config))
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
    serve: &Serve,
    ingest: &dyn Ingest,
    mut parameters: Parameters<'_>,
) -> Result<Response, Problem> {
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
    Ok(response::uncached(StatusCode::ACCEPTED, Body::default()))
}
