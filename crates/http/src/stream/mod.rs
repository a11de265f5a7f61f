//! How a stream is written for its clients, in either protocol: its messages, and the handle and the offset that
//! name a place in it.

pub mod cursor;
mod differences;
pub mod escapes;
pub mod framer;
pub mod handle;
pub mod layout;
pub mod lift;
pub mod message;
pub mod offset;
mod rule;
mod runs;
pub mod schema;
pub mod spare;
pub mod text;
