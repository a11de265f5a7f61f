//! Logs the requests that are refused or slow, at the level `debug`. A URL holds secrets and values, so a line says
//! only which shape was asked for.

use std::time::Duration;

use hyper::Uri;
use sv_query::Shape;

use super::problem::Problem;

const TARGET: &str = "sv_http::requests";
const SLOW: Duration = Duration::from_secs(1);

/// What a line says of its request.
pub enum Subject<'a> {
    Url(&'a str),
    Shape(&'a Shape),
}

impl Subject<'_> {
    /// The name of the named shape, or else the table.
    fn name(&self) -> String {
        let name = match self {
            Subject::Shape(shape) => shape.name.as_ref().map_or(&shape.table, |it| &it.name).into(),
            Subject::Url(url) if let Some(name) = url.strip_prefix("/v1/shapes/") => name.into(),
            Subject::Url(url) => {
                let mut parameters =
                    form_urlencoded::parse(url.split_once('?').unwrap_or_default().1.as_bytes());
                parameters.find(|(name, _)| name == "table").unwrap_or_default().1
            }
        };
        // In a URL that was put together wrongly, the name runs on into the secret.
        name.chars().take_while(|it| it.is_alphanumeric() || "_-.\"".contains(*it)).take(64).collect()
    }
}

/// A copy of the URL, if refusals are being logged.
pub fn keep_url(uri: &Uri) -> Option<Box<str>> {
    let url = uri.path_and_query().filter(|_| tracing::enabled!(target: TARGET, tracing::Level::DEBUG));
    url.map(|it| it.as_str().into())
}

pub fn refused(subject: Subject<'_>, problem: &Problem) {
    tracing::debug!(target: TARGET, shape = %subject.name(), answer = %without_values(problem), "refused a request");
}

/// For a request that does not wait for changes.
pub fn answered(shape: &Shape, time: Duration) {
    if time >= SLOW {
        let (shape, seconds) = (Subject::Shape(shape), time.as_millis() as f64 / 1000.0);
        tracing::debug!(target: TARGET, shape = %shape.name(), seconds, "a request was slow");
    }
}

/// A message about SQL puts a value in single quotes, and a piece of the SQL in backquotes. A parser says what it found last.
fn without_values(problem: &Problem) -> String {
    let mut text = problem.to_string();
    if let Problem::Invalid(
        "where" | "params" | "subset" | "select" | "group_by" | "order_by" | "include",
        _,
    ) = problem
    {
        for mark in [", found: ", ": invalid type: ", ": invalid value: "] {
            text.truncate(text.find(mark).unwrap_or(text.len()));
        }
        if let Some((first, last)) = text.find(['\'', '`']).zip(text.rfind(['\'', '`'])) {
            text.replace_range(first..if last > first { last + 1 } else { text.len() }, "…");
        }
    }
    text
}
