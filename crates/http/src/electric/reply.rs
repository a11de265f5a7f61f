//! The headers of a successful response, which decide what clients and caches do next.
//!
//! A cache cannot make an answer wrong: a URL names a handle and a position, and its response leads from there
//! to another exact state. A cache can only make an answer late, so a response that says `up-to-date` may be
//! cached only briefly.

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};
use serde::{Deserialize, Serialize};
use sv_model::Witness;
use sv_query::{Plan, Shape};
use sv_serve::Handle;

use crate::electric::request::{Continuation, Mode};
use crate::stream::cursor;
use crate::stream::handle;
use crate::stream::offset::Offset;
use crate::stream::schema::{schema, with_rule};
use crate::transport::body::Body;
use crate::transport::response::{HANDLE, JSON, NO_STORE, Response, mark_as_events, value};

pub const OFFSET: HeaderName = HeaderName::from_static("electric-offset");
const SCHEMA: HeaderName = HeaderName::from_static("electric-schema");
const CURSOR: HeaderName = HeaderName::from_static("electric-cursor");
const UP_TO_DATE: HeaderName = HeaderName::from_static("electric-up-to-date");
pub const TICKET: HeaderName = HeaderName::from_static("sharedview-ticket");

/// A longer `If-None-Match` is ignored, since it is copied before its sender has authenticated.
const MAX_TAGS_BYTES: usize = 4096;
/// With the other headers, this fits the 4 KiB that nginx allows by default.
const MAX_SHORT_SCHEMA_BYTES: usize = 2048;
/// So does this, beside such a schema.
const MAX_SHORT_TICKET_BYTES: usize = 1024;

/// The request headers that affect the form of the response. They are copied, since a borrowed header would
/// keep the connection's read buffer alive for the whole of a long poll.
#[derive(Clone, Serialize, Deserialize)]
pub struct Preferences {
    pub gzip: bool,
    if_none_match: Option<String>,
    /// Whether the URL alone decides the response, so that a shared cache may keep it.
    pub public: bool,
    /// Whether a long schema may leave its header for the body. It comes from the URL.
    pub schema_in_body: bool,
    /// A long ticket that has left its header for the same reason.
    ticket_in_body: Option<String>,
}

impl Preferences {
    pub fn of(headers: &HeaderMap) -> Preferences {
        let text = |name| headers.get(name).and_then(|value| value.to_str().ok());
        let accepts_gzip = |coding: &str| match coding.split_once(';') {
            None => coding.trim() == "gzip",
            Some((name, weight)) => {
                name.trim() == "gzip" && weight.trim().trim_end_matches(['0', '.']) != "q="
            }
        };
        Preferences {
            gzip: text(header::ACCEPT_ENCODING).is_some_and(|codings| codings.split(',').any(accepts_gzip)),
            if_none_match: text(header::IF_NONE_MATCH)
                .filter(|tags| tags.len() <= MAX_TAGS_BYTES)
                .map(str::to_owned),
            public: false,
            schema_in_body: false,
            ticket_in_body: None,
        }
    }

    /// Takes the ticket of a request for a page, if it is to go in the body.
    pub fn take_long_ticket(&mut self, ticket: &mut Option<String>) {
        self.ticket_in_body = ticket.take_if(|it| self.schema_in_body && it.len() > MAX_SHORT_TICKET_BYTES);
        // A 304 would leave the client with an earlier body's ticket.
        self.if_none_match.take_if(|_| self.ticket_in_body.is_some());
    }
}

/// The rows or changes that take a client from the offset in its request to `offset`.
pub struct Reply {
    /// A live response has no schema, and so needs none.
    pub plan: Option<Arc<Plan>>,
    pub handle: Handle,
    pub offset: Offset,
    pub witness: Option<Witness>,
    pub up_to_date: bool,
    pub body: Body,
}

impl Reply {
    pub fn into_response(
        mut self,
        shape: &Shape,
        continuation: &Continuation,
        preferences: &Preferences,
        max_age: Duration,
    ) -> Response {
        let mut headers = HeaderMap::with_capacity(12);
        let mut status = StatusCode::OK;
        headers.insert(HANDLE, value(continuation.lift.handle_text(self.handle)));
        headers.insert(OFFSET, value(shown(&self.offset, continuation).text(self.witness)));
        headers.insert(header::CACHE_CONTROL, self.cache_control(continuation, preferences, max_age));
        headers.insert(header::CONTENT_TYPE, JSON);
        if self.up_to_date {
            headers.insert(UP_TO_DATE, HeaderValue::from_static("true"));
        }
        if continuation.mode == Mode::Events {
            mark_as_events(&mut headers);
        }
        if let Some(plan) = self.plan.as_ref().filter(|_| continuation.mode == Mode::CatchUp) {
            let tag = self.tag(continuation);
            let schema = schema(plan, continuation.offset == Offset::Start);
            let schema = with_rule(&schema, shape, plan);
            let ticket = preferences.ticket_in_body.as_ref().map(|it| format!(r#""ticket":"{it}","#));
            if ticket.is_some() || preferences.schema_in_body && schema.len() > MAX_SHORT_SCHEMA_BYTES {
                let start = format!(r#"{{{}"schema":{schema},"body":"#, ticket.unwrap_or_default());
                self.body = self.body.between(start.into(), "}".into());
            } else {
                headers.insert(SCHEMA, value(schema));
            }
            headers.insert(header::ETAG, value(format_args!("W/{tag}")));
            if preferences.if_none_match.as_ref().is_some_and(|tags| tags.contains(&tag)) {
                (status, self.body) = (StatusCode::NOT_MODIFIED, Body::default());
            }
        } else {
            headers.insert(CURSOR, value(self.cursor(continuation)));
        }
        // An event stream compresses itself.
        let is_compressed = continuation.may_gzip && (continuation.mode == Mode::Events || self.body.gzip());
        response(status, headers, self.body, is_compressed)
    }

    fn cache_control(
        &self,
        continuation: &Continuation,
        preferences: &Preferences,
        max_age: Duration,
    ) -> HeaderValue {
        HeaderValue::from_static(match (continuation.mode, &continuation.offset) {
            _ if !preferences.public => "private, no-store",
            (Mode::Events, _) | (_, Offset::Now) => return NO_STORE,
            (Mode::LongPoll, _) => "public, max-age=5, stale-while-revalidate=5",
            _ if !self.up_to_date => {
                return value(format_args!("public, max-age={}", max_age.as_secs()));
            }
            // One second lets a shared cache answer a burst of clients, and a browser that reloads still gets
            // current rows.
            (_, Offset::Start) => "public, max-age=0, s-maxage=1",
            // A client that joins several shapes makes this request to learn the current position, so it must
            // reach a node.
            _ => "public, no-cache",
        })
    }

    /// The ETag. It need not hash the body, since the same range of the same stream always holds the same
    /// messages.
    fn tag(&self, continuation: &Continuation) -> String {
        let stretch = format!(
            "{} {} {} {}",
            handle::text(self.handle),
            continuation.offset,
            self.offset.text(self.witness),
            self.up_to_date
        );
        format!("\"{}\"", &blake3::hash(stretch.as_bytes()).to_hex()[..32])
    }

    fn cursor(&self, continuation: &Continuation) -> u64 {
        let has_stayed = shown(&self.offset, continuation) == shown(&continuation.offset, continuation);
        cursor::next(has_stayed.then_some(continuation.cursor))
    }
}

fn shown(offset: &Offset, continuation: &Continuation) -> Offset {
    match offset {
        Offset::Through(position) => Offset::Through(continuation.lift.shown(*position)),
        other => other.clone(),
    }
}

fn response(status: StatusCode, mut headers: HeaderMap, body: Body, is_compressed: bool) -> Response {
    headers.insert(header::VARY, HeaderValue::from_static("accept-encoding"));
    if is_compressed {
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    }
    let mut response = Response::new(body);
    (*response.status_mut(), *response.headers_mut()) = (status, headers);
    response
}
