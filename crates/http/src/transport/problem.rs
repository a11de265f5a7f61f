//! The errors that a request can get, grouped by what the client should do next.

use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use serde_json::json;
use sv_ports::IngestError;
use sv_query::QueryError;
use sv_serve::{Handle, Refusal, Rejection};

use crate::stream::handle;
use crate::transport::body::Body;
use crate::transport::response::{self, Response};

#[derive(Clone, Debug, PartialEq)]
pub enum Problem {
    /// A 400, with the parameter at fault and what to change.
    Invalid(&'static str, String),
    /// A 409, with the reason and the handle to start again with.
    Refetch(&'static str, Option<Box<Handle>>),
    /// A 409 whose handle has a note for the client's next request.
    RefetchWith(&'static str, String),
    /// A 503. The client should try again, on any node.
    Unavailable(&'static str),
    Other(StatusCode, String),
}

impl Problem {
    pub fn invalid(parameter: &'static str, message: impl Into<String>) -> Problem {
        Problem::Invalid(parameter, message.into())
    }

    pub fn other(status: StatusCode, message: impl Into<String>) -> Problem {
        Problem::Other(status, message.into())
    }

    pub fn into_response(self) -> Response {
        let (status, body) = match self {
            Problem::Refetch(reason, handle) => {
                return must_refetch(reason, handle.map(|it| handle::text(*it)));
            }
            Problem::RefetchWith(reason, handle) => return must_refetch(reason, Some(handle)),
            Problem::Invalid(parameter, message) => (
                StatusCode::BAD_REQUEST,
                json!({ "message": "Invalid request", "errors": { parameter: [message] } }),
            ),
            Problem::Unavailable(message) => (StatusCode::SERVICE_UNAVAILABLE, json!({ "message": message })),
            Problem::Other(status, message) => (status, json!({ "message": message })),
        };
        metrics::counter!("sharedview_refusals_total", "status" => status.as_str().to_owned()).increment(1);
        let mut response = response::json(status, &body);
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        let seconds = match status {
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => "1",
            // A secret may be in the middle of being changed, and a new token needs no wait. A proxy's own 401, for its
            // user, has no such mark.
            StatusCode::UNAUTHORIZED => "0",
            _ => return response,
        };
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static(seconds));
        response
    }
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Problem::Invalid(parameter, message) => write!(f, "400: {parameter}: {message}"),
            Problem::Refetch(reason, _) | Problem::RefetchWith(reason, _) => write!(f, "409: {reason}"),
            Problem::Unavailable(message) => write!(f, "503: {message}"),
            Problem::Other(status, message) => write!(f, "{}: {message}", status.as_str()),
        }
    }
}

/// Older clients pass this body on to the application, and do so only if its type is JSON.
fn must_refetch(reason: &'static str, handle: Option<String>) -> Response {
    metrics::counter!("sharedview_refetches_total", "reason" => reason).increment(1);
    let body = Body::from(r#"[{"headers":{"control":"must-refetch"}}]"#.to_owned());
    let mut response = response::uncached(StatusCode::CONFLICT, body);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, response::JSON);
    headers.insert(response::REFETCH_REASON, response::value(reason));
    headers.extend(handle.map(|handle| (response::HANDLE, response::value(handle))));
    response
}

impl From<sv_limits::Full> for Problem {
    fn from(_: sv_limits::Full) -> Problem {
        Problem::Unavailable("this node has no memory for another client or query")
    }
}

impl From<QueryError> for Problem {
    fn from(error: QueryError) -> Problem {
        Problem::Invalid(error.parameter, error.message)
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Problem {
        match refusal {
            Refusal::Invalid(error) | Refusal::UnprovenOrder(error) => error.into(),
            Refusal::Refetch(reason) => Problem::Refetch(reason, None),
            Refusal::Unavailable(message) => Problem::Unavailable(message),
        }
    }
}

impl From<Rejection> for Problem {
    fn from(Rejection { refusal, next_handle }: Rejection) -> Problem {
        match refusal {
            Refusal::Refetch(reason) => Problem::Refetch(reason, next_handle.map(Box::new)),
            refusal => refusal.into(),
        }
    }
}

impl From<IngestError> for Problem {
    fn from(error: IngestError) -> Problem {
        Refusal::from(error).into()
    }
}
