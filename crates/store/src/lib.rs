//! A store node: it follows the log, keeps the history of its shards and the rows of the groups that
//! somebody has asked for, and answers [`sv_ports::Store`]'s one question.
//!
//! ```text
//! node      tasks and time: following the log, flights to the source, calls to peers
//! replica   the rules: what a batch, a fill or a read does. No runtime, no clock
//! history   changes by group and position
//! disk      the seam: a directory, or memory for the simulation
//! ```

// A unit test cannot use the fixtures crate's disk, which implements the traits of the library proper.
#[cfg(test)]
extern crate self as sv_store;
#[cfg(test)]
#[allow(dead_code)]
#[path = "../../../tools/testing/fixtures/src/disk.rs"]
mod memory_disk;

mod config;
mod disk;
mod history;
mod node;
mod replica;

pub use config::Config;
pub use disk::{DirectoryDisk, Disk, DiskError, Visit, Volume, WriteBatch};
pub use node::StoreNode;
