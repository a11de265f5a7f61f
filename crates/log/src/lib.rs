//! The log: batches that chain by position, broadcast at once and saved alongside.
//!
//! ```text
//!              ┌── broadcast ──► heard (one per process) ──► follower, follower, …
//! publisher ───┤                                                │ on a gap
//!              └── backlog ──► appender ──► Records ◄── replay ─┤
//!                     ▲                                         │
//!                     └──────────────── repairer ◄──────────────┘
//! ```
//!
//! What a crowd asks of the repairer is broadcast again, and kept in each process's `repairs`.
//!
//! Nothing here trusts the transport: it may lose, repeat, reorder or damage anything. The same code
//! runs over one process's disk, over JetStream, and over memory in a simulation.

mod appender;
mod backlog;
mod batch_log;
mod bookmark;
mod disk;
mod follower;
mod format;
mod heard;
mod overrun;
mod publisher;
mod repairer;
mod repairs;
mod replay;
mod transport;

pub use batch_log::{BatchLog, Config};
pub use transport::{Answerer, Freshness, Network, Records, Stored};
