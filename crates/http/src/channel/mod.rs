//! Channels: many shapes on one connection, at one position. `docs/protocol.md` describes the protocol.
//!
//! The serve role's [`Channel`](sv_serve::Channel) decides what may be sent. Here `session` carries out the client's
//! `frames`, authorises each `member` as its HTTP request would be, and encodes the answers. Both transports,
//! `websocket` and `post`, only carry the session's frames, and `local` does so with no connection.

mod first_page;
pub mod frames;
pub mod local;
mod member;
pub mod names;
pub mod opening;
pub mod post;
mod session;
pub mod websocket;
