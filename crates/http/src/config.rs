//! The settings of the HTTP layer.

use std::path::PathBuf;
use std::time::Duration;

use sv_limits::Account;

#[derive(Clone, Debug)]
pub struct Config {
    /// The process's memory.
    pub account: Account,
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
