//! Electric's HTTP shape protocol, over the serve role. `docs/protocol.md` describes it from outside.
//!
//! ```text
//! server ─► connection ─► api ─► access, request ─► shapes ─► sv_serve
//!                                                     │
//!                    reply ◄── gzip ◄── framer ◄── message
//! ```
//!
//! Nothing is remembered between requests: a `handle` and an `offset` say all that any node needs.

mod access;
mod api;
mod body;
mod callers;
mod connection;
mod events;
mod framer;
#[cfg(test)]
mod fuzz;
mod gzip;
mod handle;
mod message;
mod offset;
mod pages;
mod problem;
mod reply;
mod request;
mod schema;
mod seal;
mod server;
mod shapes;
mod socket;

use std::path::PathBuf;
use std::time::Duration;

pub use access::{Access, AccessError, Keys, Tokens};
pub use api::Node;
pub use server::Server;
pub use socket::{Tls, TlsError};

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a long poll is held, and roughly how often an idle stream is sent the frontier.
    pub heartbeat: Duration,
    /// How long a client may go without reading before it is disconnected.
    pub lease: Duration,
    /// How long a connection may take to send a request, its first or its next.
    pub request_timeout: Duration,
    /// How long a client may take over one page of a first sync.
    pub page_timeout: Duration,
    /// Connections that have authenticated. Beyond this many, requests for shapes get a 503.
    pub max_connections: usize,
    /// Memory for all the connections that have not. At the bound, the oldest are closed.
    pub anonymous_bytes: usize,
    /// The pages of first syncs that are being read or sent, all together. At the bound, others wait.
    pub first_sync_bytes: usize,
    /// The most that one such page is expected to hold.
    pub page_bytes: usize,
    /// How long caches may keep a page that does not claim to be up to date.
    pub cache_max_age: Duration,
    pub compress: bool,
    pub allow_delete: bool,
    /// Whether `/v1/shape` is switched off.
    pub named_shapes_only: bool,
    /// Where the node keeps the times at which it passed recent positions, if offsets have a greatest age.
    pub offset_ages_file: PathBuf,
}
