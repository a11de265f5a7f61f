//! The interfaces between roles. Ingest, store and serve know each other only through these, so the same
//! code runs in one process, across a cluster, and in the simulation.
//!
//! ```text
//! Source ──► ingest ──LogWriter──► Log ──► store, serve
//!              ▲                            ▲       │
//!              └────── Ingest ──────────────┴─Store─┘
//! ```

mod health;
mod ingest;
mod log;
mod outage;
mod pace;
mod reading;
mod shard;
mod source;
mod store;
pub mod watch;

pub use health::{Health, SourceHealth};
pub use ingest::{Fill, FillPart, FillRequest, Ingest, IngestError};
pub use log::{
    Anchor, Conflict, Log, LogError, LogEvent, LogWriter, Place, Publisher, Register, Saved, Tail,
};
pub use outage::Outage;
pub use pace::Pace;
pub use reading::SharedReading;
pub use shard::{CopyStatus, NoPeers, NodeId, Peers, SHARDS, Shard, ShardSet, StoreCopy, group_hash};
pub use source::{
    CatalogEvent, IncarnationStart, Opened, RestartRecord, Rewritten, Source, SourceEvent, SourceSession,
};
pub use store::{Read, Store, StoreError};
pub use sv_model::{Cursor, Item, Page, Priority, Want};
