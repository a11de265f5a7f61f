//! Light clients that speak Electric's protocol over real sockets, and the process that holds them.

mod follower;
pub(crate) mod gunzip;
pub mod http;
pub mod ledger;
mod memo;
pub mod message;
pub mod pile;
pub mod real;
pub mod records;
pub mod screen;
mod silent_nodes;
pub mod stages;
pub mod timings;
pub mod tls;
pub(crate) mod websocket;
pub mod worker;

pub use follower::{Shared, idle_connection, shared_preference};
