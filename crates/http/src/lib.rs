//! What clients talk to: Electric's shape protocol and our own channels, over the serve role.
//!
//! Each module imports only from those before it, and the two protocols do not know each other.
//!
//! | | |
//! |---|---|
//! | `stream` | How a stream is written: its messages, and the handle and the offset that name a place in it. |
//! | `transport` | Sockets and TLS, the limits on each connection, bodies and errors. |
//! | `access` | Who may have which shape: the secret, tokens, tickets and quotas. |
//! | `shared_rows` | The encoded rows that many first syncs have in common. |
//! | `pages` | Reading the pages of first syncs, in bounded memory. |
//! | `admission` | Whether a client may go on from where it says that it is. |
//! | `link` | Carries authorised requests to the `workers`, here or on an edge's serve nodes, and finished bytes back. |
//! | `electric` | Electric's protocol, which `docs/protocol.md` describes from outside. |
//! | `channel` | Many shapes on one connection, at one position: `docs/protocol.md`. |
//! | `top` | What `sharedview top` asks of a node. |
//! | `server` | The listener, HTTP/1 and HTTP/2, and the routing of requests. |
//!
//! A node keeps no session for a client between requests. A handle and an offset tell any node where to go on.

// Proving that a conversation's future is `Send` goes through every await from here to the row cache.
#![recursion_limit = "256"]

mod access;
mod admission;
mod channel;
mod config;
mod detached;
mod electric;
mod link;
mod pages;
mod server;
mod shared_rows;
mod stream;
mod top;
mod transport;
mod upstream;
mod workers;

pub use access::error::AccessError;
pub use access::in_force::{LoadedShapes, ShapesInForce, Withheld};
pub use access::misspellings::nearest as nearest_name;
pub use access::named::NamedShape;
pub use access::quota::parse_duration;
pub use access::rules::Access;
pub use access::shapes_file::ShapesFile;
pub use access::tokens::{Keys, Tokens};
pub use access::users::Users;
pub use channel::local::{LocalChannel, LocalChannels};
pub use config::Config;
pub use link::edge::Edge;
pub use link::placement::Supply;
pub use link::relay::Relay;
pub use server::api::{Health, Node};
pub use server::listener::Server;
pub use server::local::LocalServer;
pub use server::status::{StatusError, fetch_insight, fetch_status};
pub use stream::handle::{parse as parse_handle, text as handle_text};
pub use sv_limits::Account;
pub use top::{Inquiry, Insight, Wait};
pub use transport::socket::{Tls, TlsError, listen};
pub use upstream::Upstream;
pub use workers::Workers;
