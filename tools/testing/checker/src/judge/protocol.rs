//! The rules about statuses and headers that Electric's clients depend on.

use super::Kind;
use super::stream::{Verdict, require};
use crate::record::Exchange;

/// `up_to_date` is whether its body ended in an up-to-date, and `was_invalid` whether a migration had lately made
/// the query invalid.
pub(super) fn check(exchange: &Exchange, up_to_date: bool, was_invalid: bool) -> Verdict {
    let Exchange { handle, offset, live, sse, gzip, status, refusal, .. } = exchange;
    let header = |name: &str| exchange.headers.get(name);
    let rule = |holds: bool, rule: &str| {
        require!(holds, Protocol, "{rule}: {exchange:?}");
        Ok(())
    };
    let encoding = header("content-encoding");
    rule(encoding.is_none_or(|encoding| *gzip && encoding == "gzip"), "an encoding that was not asked for")?;
    let varies = header("vary").is_some_and(|names| names.to_lowercase().contains("accept-encoding"));
    rule(encoding.is_none() || varies, "a cache could give gzip to anybody")?;
    match status {
        200 => {
            let moved = header("electric-offset") != Some(offset);
            rule(
                header("electric-handle").and(header("electric-offset")).is_some(),
                "no handle or no offset",
            )?;
            rule(header("electric-cursor").is_some() == *live, "a cursor belongs on live responses alone")?;
            rule(*live || header("electric-schema").is_some(), "no schema")?;
            rule(!(*sse && *gzip) || encoding.is_some(), "a stream is not gzipped")?;
            let stays = !moved || header("electric-offset").is_some_and(|it| is_plain_spelling(it, offset));
            rule(!*sse || stays, "a stream must open at the request's offset")?;
            rule(*live || moved || up_to_date, "it neither advances nor is up to date")
        }
        409 => {
            rule(header("electric-handle").is_some_and(|new| Some(new) != handle.as_ref()), "no new handle")?;
            rule(header("content-type").is_some_and(|kind| kind.contains("application/json")), "not JSON")?;
            let body: serde_json::Value = serde_json::from_str(refusal).unwrap_or_default();
            rule(body[0]["headers"]["control"] == "must-refetch", "no must-refetch")
        }
        503 => rule(header("retry-after").is_some(), "no Retry-After"),
        400 if was_invalid => Ok(()),
        // The rules for tokens judge a 401.
        401 | 429 | 500.. => Ok(()),
        _ => rule(false, "a good request got a status that ends the client's stream"),
    }
}

/// A stream spells its position and witness in the plain way, if they came with white space for bits.
fn is_plain_spelling(plain: &str, offset: &str) -> bool {
    let Some((position, Ok(witness))) = plain.split_once('_').map(|(at, rest)| (at, rest.parse::<u64>()))
    else {
        return false;
    };
    let padding = format!("{witness:053b}").replace('0', " ").replace('1', "\t");
    offset == format!("{position}{padding}_0")
}
