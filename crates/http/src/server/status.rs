//! Both sides of the requests with which `sharedview status` and `sharedview top` ask one process for a report.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use hyper::StatusCode;
use hyper::header::{self, HeaderValue};

use crate::top::Inquiry;
use crate::transport::problem::Problem;
use crate::transport::response::Response;
use crate::transport::socket::client_tls;

pub const REPORT: &str = "/status.json";
/// Its query string is an [`Inquiry`] as JSON, in Base64.
pub const TOP: &str = "/top.json";
const FETCH_TIME: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum StatusError {
    #[error("give its --secret")]
    Unauthorized,
    #[error("{0}. Give the process's --listen, or --nats for a cluster")]
    Failed(ureq::Error),
}

/// The answer to a request for the status page, the report or the metrics that lacks the secret.
pub fn challenge(advice: &str) -> Response {
    let mut response = Problem::other(StatusCode::UNAUTHORIZED, advice).into_response();
    let challenge = HeaderValue::from_static(r#"Basic realm="sharedview", charset="UTF-8""#);
    response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    response
}

/// Returns [`Node::status`](crate::Node::status) of the process at this URL, as JSON. It blocks.
pub fn fetch_status(url: &str, secret: Option<&str>) -> Result<String, StatusError> {
    fetch(&format!("{url}{REPORT}"), secret, FETCH_TIME)
}

/// Returns the [`Insight`](crate::Insight) of the process at this URL, as JSON. It blocks.
pub fn fetch_insight(url: &str, secret: Option<&str>, inquiry: &Inquiry) -> Result<String, StatusError> {
    let query = BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(inquiry).expect("plain data encodes"));
    fetch(&format!("{url}{TOP}?{query}"), secret, inquiry.time() + FETCH_TIME)
}

pub fn inquiry_in(query: Option<&str>) -> Option<Inquiry> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(query?).ok()?).ok()
}

fn fetch(url: &str, secret: Option<&str>, time: Duration) -> Result<String, StatusError> {
    // A proxy in the environment is for the internet, and must not be shown the secret.
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(time));
    let request = config.tls_config(client_tls()).build().new_agent().get(url);
    let password = BASE64_STANDARD.encode(format!(":{}", secret.unwrap_or_default()));
    let response = request.header("authorization", format!("Basic {password}")).call();
    response.and_then(|mut response| response.body_mut().read_to_string()).map_err(|error| match error {
        ureq::Error::StatusCode(401) => StatusError::Unauthorized,
        other => StatusError::Failed(other),
    })
}
