//! The log that carries the source's transactions to every node. Each batch begins at the mark where the one before
//! ends. The leader broadcasts a batch at once, since Postgres has already made it durable, and saves it in the
//! background for followers that miss the broadcast.
//!
//! ```text
//!              ┌── broadcast ──► heard (one per process) ──► follower, follower, …
//! publisher ───┤                                                │ on a gap
//!              └── backlog ──► appender ──► Records ◄── replay ─┤
//!                     ▲                                         │
//!                     └──────────────── repairer ◄──────────────┘
//! ```
//!
//! Batches that many followers ask the repairer for are broadcast again, and each process keeps those in `repairs`.
//!
//! Nothing here trusts the transport, which may lose, repeat, reorder or damage any message. The same code runs over
//! one process's disk, over JetStream, and over memory in the simulation. Start reading at `publisher` and
//! `follower`.

mod appender;
mod backlog;
mod batch_log;
mod bookmark;
mod disk;
mod follower;
mod format;
mod heard;
mod holes;
mod last_end;
mod overrun;
mod pace;
mod publisher;
mod repairer;
mod repairs;
mod replay;
mod transport;
mod vetting;

pub use batch_log::{BatchLog, Config};
pub use transport::{Answerer, Freshness, Network, Records, Stored};
