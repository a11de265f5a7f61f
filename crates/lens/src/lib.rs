//! Derives a narrowed query from its *scope*, which is the whole named shape with the same user's values.
//!
//! A narrowed query's result at a position is its own filter, and then its window or aggregate, applied to the scope's rows
//! at that position. So one subscription in the engine can serve all of a user's queries of a shape. A [`Lens`] is one
//! such query. It has no subscription and keeps no rows:
//!
//! ```text
//! the scope's groups ─► read ─► the scope admits ─► filter ─► rows, first rows or a fold       open
//! the scope's events ─────────────────────────────► filter ─► move a window's fence ─► events  advance
//! ```
//!
//! [Related rows](related) are a further stage, after either of those.
//!
//! It gives the very pages and events that the query's own subscription would. So wherever a case is rare, such as a filter
//! that fails on a row, the lens [gives up](GivesUp), and the caller goes on from the same place with such a subscription.
//!
//! The crate has no I/O. It reads through a [`Source`], always at a position.

mod changes;
mod crossing;
mod difference;
mod fit;
mod guard;
mod opening;
mod packed;
mod related;
mod scan;
mod source;
mod tally;
mod transcript;
mod window;

pub use changes::{Advanced, Memory};
pub use fit::Lens;
pub use guard::{Guard, Version};
pub use opening::Opened;
pub use scan::Reach;
pub use source::{Commons, GivesUp, LookUp, Source, Watch};
pub use tally::Tally;
pub use transcript::Transcript;
