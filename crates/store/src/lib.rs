//! A store node follows the log, and answers [`sv_ports::Store`]'s reads. It keeps the history of every group in its
//! shards, but the rows only of the groups that somebody has asked for. Start reading at `replica`.
//!
//! ```text
//! node      tasks and timers: following the log, fills, and calls to peers
//! replica   what a batch, a fill or a read does to the data. It has no runtime and no clock
//! history   changes by group and position
//! disk      the interface to storage, and its implementation in a directory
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
