//! The serve role, which drives the [engine](sv_engine) and stands between it and the clients.
//!
//! A node has several `workers`, which share the log. Each of them is all of this, on one thread:
//!
//! ```text
//!  log ───► driver ◄──► reads ◄──► store
//!             │ step
//!             ▼
//!           engine ◄──► state                                   the engine's side: `node`
//!  ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ │ ─ ▲ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─
//!            tail_writer │   └──────── requests ─────────┐      the feeds' side: `front`
//!                        ▼                               │
//!              a subscription's tail and lane ──► each client's feed
//! ```
//!
//! The role keeps nothing that matters. A client is a [`Feed`], which is only a place in a stream, so it can go on
//! from there on any node. `admission` judges the handle that it brings, and `hearing` decides whether it would be
//! better off on another node. A [`Channel`] merges the feeds of one client's shapes.

mod absences;
mod admission;
mod arrivals;
mod asked;
mod bursts;
mod capacity;
mod channel;
mod client;
mod collations;
mod column_leases;
mod commits;
mod common;
mod config;
mod delays;
mod driver;
mod feed;
mod fetches;
mod forms;
mod front;
mod hearing;
mod heat;
mod held_pages;
mod homes;
mod inspection;
mod intake;
mod kept_shape;
mod label;
mod lag;
mod lane;
pub mod ledger;
mod lens_commons;
mod listeners;
mod memory;
mod named_shapes;
mod narrowed;
mod narrowing;
mod node;
mod path_change;
mod planner;
mod reads;
mod recent;
mod refusal;
mod registry;
mod replanning;
mod reports;
mod requests;
mod resume;
mod scan_limit;
mod scans;
mod serve;
mod shared;
mod shared_log;
mod shares;
mod snapshot;
mod source_snapshots;
mod state;
mod subscription;
mod tag;
mod tail;
mod tail_writer;
mod templates;
mod timeline;
mod upkeep;
mod watches;
mod weighing;
mod witnesses;
mod workers;

pub use admission::{FirstSync, Handle, Receipt, Received, Rejection, Resumption, Seal, admit};
pub use arrivals::{Arrivals, Expected, Need, Ticket};
pub use asked::Asked;
pub use bursts::Bursts;
pub use channel::{Admitted, Changes, Channel, ChannelShape, Checkpoint, ShapeId, Update};
pub use collations::{TextOrderPolicy, unicode_collation};
pub use config::Config;
pub use feed::Feed;
pub use inspection::Costs;
pub use kept_shape::KeptShape;
pub use lag::{Lag, Overload, PROMISED_DELAY, Stall};
pub use named_shapes::{ShapesJudge, WITHDRAWN};
pub use narrowing::explain_narrowing;
pub use path_change::PathChange;
pub use refusal::Refusal;
pub use requests::SyncPage;
pub use scans::ScanPolicy;
pub use serve::{Serve, Status};
pub use snapshot::Snapshot;
pub use subscription::Subscription;
pub use sv_engine::{Candidate, Encoding, Event, Identity, LATEST, Operation, Pace, Relation, Tuning};
pub use tail::Chunk;
