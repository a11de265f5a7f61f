//! Channels: many shapes on one connection, at one position. `docs/protocol.md` describes the protocol.
//!
//! On the side with the socket, `reception` carries out the client's `frames` and keeps a `record` of its shapes. Both
//! transports, `websocket` and `post`, only carry its frames, and `local` does so with no connection. A `poll` is a
//! POST that ends early.
//!
//! On a worker, the serve role's [`Channel`](sv_serve::Channel) decides what may be sent. There `session` admits each
//! `member`, and its `output` writes the answers in the transport's `encoding`.

mod checks;
mod encoding;
mod first_page;
pub mod frames;
pub mod local;
mod member;
pub mod names;
pub mod opening;
mod output;
mod poll;
pub mod post;
pub mod queueing;
mod reception;
mod record;
pub mod session;
pub mod websocket;
