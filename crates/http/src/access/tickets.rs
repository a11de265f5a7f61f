//! Tickets, by which a team's own proxy lets a client put a shape on a channel.
//!
//! A channel goes round the proxy that sets `where` and adds the secret. So the proxy also adds `ticket_for`, and the
//! response then has a ticket: the request's shape, the user's name, an expiry and the time of issue, encrypted under the
//! secret. The client can neither read nor change it, and gets a new one by asking the proxy again.

use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::access::cipher::{Cipher, Purpose};
use crate::access::term::Term;
use crate::channel::frames::MAX_FRAME_BYTES;
use crate::transport::problem::Problem;

/// What a request has besides its shape. Anything else is kept, and is parsed again when the ticket is used.
const NOT_OF_THE_SHAPE: [&str; 11] = [
    "secret",
    "api_secret",
    "shared_cache_secret",
    "ticket_for",
    "offset",
    "handle",
    "expired_handle",
    "cursor",
    "spare_values",
    "cache-buster",
    "schema_in_body",
];

/// A ticket must fit a channel's frame, beside a cursor and two handles.
const MAX_BYTES: usize = MAX_FRAME_BYTES - 2048;

#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub user: String,
    pub query: String,
    pub expiry: SystemTime,
}

impl Ticket {
    /// The text begins with the lifetime in milliseconds and a dot, so that the client knows when to renew it.
    pub fn issue(cipher: &Cipher, user: &str, query: &str, lifetime: Duration) -> Result<String, Problem> {
        let pairs =
            form_urlencoded::parse(query.as_bytes()).filter(|(name, _)| !NOT_OF_THE_SHAPE.contains(&&**name));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish();
        let issued = SystemTime::now();
        let ticket = Ticket { user: user.to_owned(), query, expiry: issued + lifetime };
        let encrypted = BASE64_URL_SAFE_NO_PAD.encode(cipher.encrypt(Purpose::Ticket, &(ticket, issued)));
        if encrypted.len() > MAX_BYTES {
            let advice = "a ticket holds a query of at most 52 KiB: replace a long list with a subquery";
            return Err(Problem::invalid("ticket_for", advice));
        }
        Ok(format!("{}.{encrypted}", lifetime.as_millis()))
    }

    /// Returns the ticket, the time for which it vouches, and the instant at which it expires. One from an earlier release
    /// has no time of issue, and vouches only from now.
    pub fn open(cipher: &Cipher, text: &str) -> Result<(Ticket, Term, Instant), Problem> {
        let refused = |reason| Problem::other(StatusCode::UNAUTHORIZED, format!("the ticket {reason}"));
        let encrypted = text.split_once('.').and_then(|(_, rest)| BASE64_URL_SAFE_NO_PAD.decode(rest).ok());
        let ticket: Option<(Ticket, SystemTime)> = encrypted.and_then(|encrypted| {
            let undated = || Some((cipher.decrypt(Purpose::Ticket, &encrypted)?, SystemTime::now()));
            cipher.decrypt(Purpose::Ticket, &encrypted).or_else(undated)
        });
        let (ticket, issued) = ticket.ok_or_else(|| refused("was not issued under this engine's secret"))?;
        let left = ticket.expiry.duration_since(SystemTime::now()).map_err(|_| refused("has expired"))?;
        let term = Term::between(issued, ticket.expiry);
        Ok((ticket, term, Instant::now() + left))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::term::seconds_since_1970;

    #[test]
    fn a_ticket_with_no_time_of_issue_opens_and_vouches_for_nothing_in_the_past() {
        let (cipher, expiry) = (Cipher::new("secret"), SystemTime::now() + Duration::from_secs(600));
        let undated = Ticket { user: "ada".into(), query: "table=notes".into(), expiry };
        let text =
            format!("600000.{}", BASE64_URL_SAFE_NO_PAD.encode(cipher.encrypt(Purpose::Ticket, &undated)));
        let Ok((ticket, term, _)) = Ticket::open(&cipher, &text) else { panic!("it is refused") };
        assert_eq!(ticket.user, "ada");
        assert!(term.lapse_after(seconds_since_1970() - 20).is_some());
    }
}
