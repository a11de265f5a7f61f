//! Keeps the groups that clients read in memory, and answers reads of them as the store would.
//!
//! A process has one [`RowCache`], which all its workers read, each at its own position. For each [group](group) the cache
//! has every change from some position on, and usually the [rows](rows) as they were after some of those changes. The
//! rows at any other position are those with the changes in between done or undone.
//!
//! | who | what they do |
//! |---|---|
//! | The [writer](register) | It appends each change of the log to the groups that have the row, and [sweeps](sweep) out idle groups. |
//! | A reader | It applies a group's last few changes to the rows, takes a [view](view) of them, and makes a [page](pages) with no lock held. |
//! | A [fill](fill) | It is a task that fetches the groups which a reader lacks. |
//!
//! A read that the cache cannot answer goes to the store, less the groups that the [traces](traces) show to have no changes.
//! Workers share the reads of their [moves](moves).
//!
//! Rows are kept in short blocks that never change. So a change replaces one block of the [slab](slab) and one of each
//! [order](sorted), however large its group is, and a reader's rows are slices of the blocks.

mod cache;
mod fill;
mod group;
mod look_up;
mod memory;
mod merge;
mod moves;
mod pages;
mod register;
mod rows;
mod sieve;
mod slab;
mod sorted;
mod steps;
mod sweep;
mod traces;
mod underway;
mod view;
mod wide_rows;

pub use cache::{Config, RowCache};
