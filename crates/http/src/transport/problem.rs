//! The errors that a request can get, grouped by what the client should do next.

use hyper::StatusCode;
use hyper::header::{CONTENT_TYPE, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use serde_json::json;
use sv_ports::IngestError;
use sv_query::QueryError;
use sv_serve::{Handle, Refusal, Rejection};

use crate::electric::reply::{self, Response};
use crate::electric::start::Start;
use crate::stream::handle;
use crate::stream::lift::Lift;
use crate::transport::body::Body;

#[derive(Clone, Debug, PartialEq)]
pub enum Problem {
    /// A 400, with the parameter at fault and what to change.
    Invalid(&'static str, String),
    /// A 409, with the reason and the handle to start again with.
    Refetch(&'static str, Option<Handle>),
    /// A 409 to a client that wants only changes. Its handle names the position from which the client's stream will
    /// start if it next asks for a subset. Without a reason to refetch, the 409 is only for giving it that position.
    StartAt {
        refetch: Option<&'static str>,
        handle: Handle,
        start: Start,
    },
    /// A 409 to a client that has seen positions beyond the end of the log.
    Lifted(&'static str, Handle, Lift),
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
            Problem::Refetch(reason, handle) => return must_refetch(Some(reason), handle.map(handle::text)),
            Problem::StartAt { refetch, handle, start } => {
                return must_refetch(refetch, Some(handle::text_with_note(handle, start)));
            }
            Problem::Lifted(reason, handle, lift) => {
                return must_refetch(Some(reason), Some(lift.handle_text(handle)));
            }
            Problem::Invalid(parameter, message) => (
                StatusCode::BAD_REQUEST,
                json!({ "message": "Invalid request", "errors": { parameter: [message] } }),
            ),
            Problem::Unavailable(message) => (StatusCode::SERVICE_UNAVAILABLE, json!({ "message": message })),
            Problem::Other(status, message) => (status, json!({ "message": message })),
        };
        metrics::counter!("sharedview_refusals_total", "status" => status.as_str().to_owned()).increment(1);
        let mut response = reply::json(status, &body);
        let (name, value) = match status {
            StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => (RETRY_AFTER, "1"),
            StatusCode::UNAUTHORIZED => (WWW_AUTHENTICATE, "Bearer"),
            _ => return response,
        };
        response.headers_mut().insert(name, HeaderValue::from_static(value));
        response
    }
}

/// Older clients pass this body on to the application, and do so only if its type is JSON.
fn must_refetch(reason: Option<&'static str>, handle: Option<String>) -> Response {
    if let Some(reason) = reason {
        metrics::counter!("sharedview_refetches_total", "reason" => reason).increment(1);
    }
    let body = Body::from(r#"[{"headers":{"control":"must-refetch"}}]"#.to_owned());
    let mut response = reply::uncached(StatusCode::CONFLICT, body);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, reply::JSON);
    headers.insert(reply::REFETCH_REASON, reply::value(reason.unwrap_or("subset_start")));
    headers.extend(handle.map(|handle| (reply::HANDLE, reply::value(handle))));
    response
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
            Refusal::Refetch(reason) => Problem::Refetch(reason, next_handle),
            refusal => refusal.into(),
        }
    }
}

impl From<IngestError> for Problem {
    fn from(error: IngestError) -> Problem {
        Refusal::from(error).into()
    }
}
