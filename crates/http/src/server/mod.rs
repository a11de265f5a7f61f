//! Accepts connections, speaks HTTP on them, and routes each request to its protocol.

pub mod api;
pub mod connection;
pub mod listener;
pub mod local;
pub mod status;
