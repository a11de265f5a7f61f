//! The log's transport in a cluster. Broadcasts and repairs by the leader are plain NATS messages, so they
//! go on through a JetStream election. The saved log is one stream, read by sequence and never through
//! consumers. What makes a log of these is in `sv-log`.

mod connection;
mod network;
mod node_list;
mod replicas;
mod stream;

pub use connection::{ConnectError, Nats, Options};
pub use node_list::{LogReplica, NodeList};
pub use replicas::drop_replica;
