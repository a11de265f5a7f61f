//! The real network: calls over HTTP/2, and announcements over NATS. Nothing outside this module does I/O.
//!
//! A call is one HTTP/2 stream, whose two bodies are [frames](crate::wire::frame). HTTP/2 supplies the
//! multiplexing, the backpressure, the cancelling and the pings.

mod detours;
mod dialer;
mod handshake;
mod link;
mod listener;
mod nats;
mod offers;

use futures::{Stream, stream};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde::de::DeserializeOwned;

pub use dialer::Dialer;
pub use handshake::{Credentials, PeerTls};
pub use listener::listen;
pub use nats::{AnnouncementChannel, inquire, reachable, survey};
pub use offers::NatsOffers;

use crate::wire::Frames;

/// How much a sender may have in flight on one call.
const CALL_WINDOW_BYTES: u32 = 2 << 20;
/// The same for a whole connection. It is far larger, so that calls which nobody reads do not stall the rest.
const CONNECTION_WINDOW_BYTES: u32 = 256 << 20;
const HTTP2_FRAME_BYTES: u32 = 256 << 10;

/// The messages in a body, each of at most `limit` bytes. An error is the last item.
fn messages<T: DeserializeOwned>(body: Incoming, limit: usize) -> impl Stream<Item = Result<T, String>> {
    stream::try_unfold((body, Frames::within(limit)), |(mut body, mut frames)| async {
        loop {
            if let Some(message) = frames.take().map_err(|error| error.to_string())? {
                return Ok(Some((message, (body, frames))));
            }
            match body.frame().await {
                Some(frame) => frames.push(&frame.map_err(describe)?.into_data().unwrap_or_default()),
                None if frames.is_empty() => return Ok(None),
                None => return Err("the last message is cut short".to_owned()),
            }
        }
    })
}

fn describe(error: hyper::Error) -> String {
    match std::error::Error::source(&error) {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    }
}
