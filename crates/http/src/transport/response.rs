//! Builds the parts that the responses of every protocol have.

use std::fmt::Display;

use hyper::StatusCode;
use hyper::header::{self, HeaderMap, HeaderName, HeaderValue};

use crate::transport::body::Body;

pub type Response = hyper::Response<Body>;

pub const HANDLE: HeaderName = HeaderName::from_static("electric-handle");
pub const REFETCH_REASON: HeaderName = HeaderName::from_static("sharedview-refetch-reason");
const BUFFERING: HeaderName = HeaderName::from_static("x-accel-buffering");

pub const JSON: HeaderValue = HeaderValue::from_static("application/json");
pub const NO_STORE: HeaderValue = HeaderValue::from_static("no-store");

pub fn value(text: impl Display) -> HeaderValue {
    HeaderValue::try_from(text.to_string()).expect("our own headers are printable")
}

pub fn uncached(status: StatusCode, body: Body) -> Response {
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(header::CACHE_CONTROL, NO_STORE);
    response
}

pub fn json(status: StatusCode, body: &serde_json::Value) -> Response {
    let mut response = uncached(status, body.to_string().into());
    response.headers_mut().insert(header::CONTENT_TYPE, JSON);
    response
}

pub fn mark_as_events(headers: &mut HeaderMap) {
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("text/event-stream"));
    headers.insert(BUFFERING, HeaderValue::from_static("no"));
}
