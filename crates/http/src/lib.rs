//! Electric's HTTP shape protocol, over the serve role. `docs/protocol.md` describes it from outside.
//!
//! A request passes through the modules in this order:
//!
//! 1. `server` accepts the connection, and `callers` limits what it may use until it has authenticated.
//! 2. `connection` speaks TLS, HTTP/1 or HTTP/2 on it.
//! 3. `api` routes the request. `access` checks the secret or the token, and `request` parses the query string.
//! 4. `shapes` asks the serve role for a page of rows (`page_start`, `pages`), for the changes since an offset, or for a stream
//!    of them (`events`). `subsets` asks it for some of the rows.
//! 5. `message` encodes each row as JSON, `framer` joins the messages into a `body`, `gzip` compresses it, and
//!    `reply` adds the headers.
//!
//! A node keeps no session for a client. The `handle` and the `offset` in a request tell any node where to go on.
//! A `channel` carries the live requests of many shapes on one connection.

mod access;
mod channel;
mod electric;
mod server;
mod stream;
mod transport;

use std::path::PathBuf;
use std::time::Duration;

pub use access::{Access, AccessError, Keys, Tokens};
pub use server::api::{Health, Node};
pub use server::listener::Server;
pub use server::status::{StatusError, fetch_status};
pub use transport::socket::{Tls, TlsError, listen};

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a long poll is held, and roughly how often an idle stream is sent the frontier.
    pub heartbeat: Duration,
    /// The longest that a channel is silent. Its client takes a longer silence for a dead node.
    pub channel_heartbeat: Duration,
    /// The origins whose pages may open channels. If it is empty, any may that sends no cookies.
    pub channel_origins: Vec<String>,
    /// How long a ticket is good for. If it is `None`, none is issued or accepted.
    pub ticket_lifetime: Option<Duration>,
    /// How long a client may go without reading before it is disconnected.
    pub lease: Duration,
    /// How long a connection may take to send a request, its first or its next.
    pub request_timeout: Duration,
    /// How long a client may take over one page of a first sync.
    pub page_timeout: Duration,
    /// [`sv_serve::Config::subset_rewind`].
    pub subset_rewind: Duration,
    /// The limit on authenticated connections. Beyond it, requests for shapes get a 503.
    pub max_connections: usize,
    /// Memory for all the connections that have not authenticated. At the bound, the oldest are closed.
    pub anonymous_bytes: usize,
    /// Memory for all the first-sync pages that are being read or sent.
    pub first_sync_bytes: usize,
    /// The memory that is reserved for one such page while it is read.
    pub page_bytes: usize,
    /// How long caches may keep a page that does not claim to be up to date.
    pub cache_max_age: Duration,
    pub compress: bool,
    pub allow_delete: bool,
    /// Whether `/v1/shape` is switched off.
    pub named_shapes_only: bool,
    /// Whether to refuse requests that a browser makes for a site which is not on this machine.
    pub local_sites_only: bool,
    /// Where the node keeps the times at which it passed recent positions, if offsets have a greatest age.
    pub offset_ages_file: PathBuf,
}
