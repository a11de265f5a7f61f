//! What every protocol needs of HTTP: sockets and TLS, the limits on each connection, bodies and errors.

pub mod body;
pub mod browsers;
pub mod callers;
pub mod drain;
pub mod gzip;
pub mod jitter;
pub mod outlet;
pub mod problem;
pub mod request_log;
pub mod response;
pub mod socket;
