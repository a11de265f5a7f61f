//! How long a live request may be silent, and what breaks the silence while its changes are held up.
//!
//! A request that has had no answer has [one deadline](crate::link::orders::Question::deadline), and then gets a 503. An event
//! stream that has begun gets comments. They come from its worker, or from its edge while it has no worker.

use std::time::Duration;

use bytes::Bytes;
use sv_serve::Refusal;

use crate::link::messages::{Mark, Write};
use crate::transport::gzip::Gzip;

/// The deadline is this long after a heartbeat was due. By default that is before the 30 s at which proxies commonly give up.
pub const GRACE: Duration = Duration::from_secs(5);
/// A stream whose heartbeat may be due gets a comment once it has waited this long for something better.
pub const COMMENT_AFTER: Duration = Duration::from_secs(1);
/// An SSE comment. It keeps the connection open when the node cannot say that the client is up to date.
pub const KEEP_ALIVE: Bytes = Bytes::from_static(b": keep-alive\n\n");
pub const HELD_UP: Refusal =
    Refusal::Unavailable("this shape's changes are held up, as by a locked table or a backlog");

/// The comment for a stream that is on its way to another worker, which must go on from the new mark.
pub fn keep_alive(mark: Mark, may_gzip: bool) -> Write {
    let mut gzip = mark.gzip.or(may_gzip.then(Gzip::default));
    let bytes = gzip.as_mut().map_or(KEEP_ALIVE, |gzip| gzip.piece(&KEEP_ALIVE).into());
    Write { bytes, mark: Mark { gzip, ..mark }, notes: Vec::new() }
}
