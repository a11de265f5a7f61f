//! The interfaces between roles. Ingest, store and serve know each other only through these, so the same
//! code runs in one process, across a cluster, and in the simulation.
//!
//! ```text
//! Source ──► ingest ──LogWriter──► Log ──► store, serve
//!              ▲                            ▲       │
//!              └────── Ingest ──────────────┴─Store─┘
//! ```

mod ages;
mod backlog;
mod full_xids;
mod health;
mod ingest;
mod log;
mod outage;
mod pace;
mod relay;
mod room;
mod shard;
mod single_flight;
mod source;
mod store;
mod tab;
mod turns;
pub mod watch;

pub use ages::HeadAges;
pub use backlog::with_backlog;
pub use full_xids::FullXids;
pub use health::{Health, LeaderProgress, SourceHealth};
pub use ingest::{Fill, FillPart, FillRequest, Ingest, IngestError, PRIMARY_CHECK_INTERVAL, SourceSnapshot};
pub use log::{
    Anchor, Conflict, Log, LogEnd, LogError, LogEvent, LogWriter, Majority, Publisher, Register, ResumePoint,
    SavedLog, TAIL_REFRESH_INTERVAL,
};
pub use outage::Outage;
pub use pace::Pace;
pub use relay::{Relay, Relays};
pub use room::{Reserved, Reserving, Room};
pub use shard::{
    CopyStatus, NoPeers, NodeId, Peers, SHARDS, Shard, ShardSet, StoreCopy, group_hash, hash_of_key,
};
pub use single_flight::{SharedReading, SingleFlight};
pub use source::{
    CatalogEvent, Finding, HeldStream, IncarnationStart, KeysToRead, Kinship, OpenedSource, ReplicatedTime,
    RestartRecord, Rewritten, SortedChanges, Source, SourceEvent, SourceServer, SourceSession, database_of,
};
pub use store::{CommitsRead, Read, Store, StoreError};
pub use sv_model::{Cursor, Item, Page, Priority, Want};
pub use tab::{Charges, Tab};
pub use turns::{Turn, Turns};
