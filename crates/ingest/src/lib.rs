//! Ingest turns the source's replication stream into the log, and is the other roles' only way to the source.
//!
//! Only the ingester that holds the replication slot leads. In the order that a leader's work happens:
//!
//! 1. `election` waits for the slot, and starts again after any failure. `slow_leader` tells it when to take the slot
//!    from a leader that cannot keep up.
//! 2. `continuity` verifies that the source still has the history that was broadcast. If it does not, a new epoch
//!    begins. `incarnations` decides whether the source may have been restored without that showing.
//! 3. `leader` reads the stream. `netting` reduces each transaction to one change for each primary key,
//!    `catalog_events` applies its schema changes to the catalog, and `batcher` packs the result into batches. All
//!    three are pure functions of the stream, so two leaders can never disagree about a transaction.
//! 4. `leadership` and `fills` answer the other roles' requests, within the operator's `policy`. `omissions` finds
//!    the wide columns that no query uses.
//!
//! `ingester` is the handle that the rest of the process holds.

mod acknowledgements;
mod batcher;
mod catalog_events;
mod claim;
mod clock;
mod clock_watch;
mod config;
mod continuity;
mod election;
mod fills;
mod findings;
mod incarnations;
mod ingester;
mod leader;
mod leadership;
mod named_shapes;
mod netting;
mod omissions;
mod policy;
mod published;
mod replicated;
mod slow_leader;

pub use config::Config;
pub use ingester::{Ingester, Status};
pub use policy::Policy;
