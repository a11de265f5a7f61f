//! Ingest turns the source's stream into the log, and is the other roles' only way to the source.
//!
//! One ingester leads, by holding the source's slot, and the others stand by (`election`). A leader
//! proves that the source continues the log, or else begins an epoch (`continuity`). It then nets each
//! transaction (`netting`), folds its catalog events into the catalog (`catalog_events`), and cuts the result into batches
//! (`cutter`), all as a pure function of the source's log. `leader` drives these, and `term` and `fills`
//! answer requests for as long as it leads.

mod catalog_events;
mod config;
mod continuity;
mod cutter;
mod election;
mod fills;
mod flights;
mod incarnations;
mod ingester;
mod leader;
mod netting;
mod policy;
mod spill;
mod term;

pub use config::Config;
pub use ingester::{Ingester, Status};
pub use policy::Policy;
