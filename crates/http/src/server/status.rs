//! Both sides of the request with which `sharedview status` asks one process for its report.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use hyper::header::{self, HeaderValue};

use crate::transport::problem::Problem;
use crate::transport::response::Response;
use crate::transport::socket::client_tls;

pub const REPORT: &str = "/status.json";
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
    // A proxy in the environment is for the internet, and must not be shown the secret.
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(FETCH_TIME));
    let request = config.tls_config(client_tls()).build().new_agent().get(format!("{url}{REPORT}"));
    let password = BASE64_STANDARD.encode(format!(":{}", secret.unwrap_or_default()));
    let response = request.header("authorization", format!("Basic {password}")).call();
    response.and_then(|mut response| response.body_mut().read_to_string()).map_err(|error| match error {
        ureq::Error::StatusCode(401) => StatusError::Unauthorized,
        other => StatusError::Failed(other),
    })
}
