//! What the writer keeps about the outer tables, so that a move waits for the store only for rows that it will deliver.
//!
//! Both caches are filled by *fetches*, which are calls to the store that no subscription waits for, and are then kept
//! current from the log. They have bounds in bytes, and affect only speed: without them, moves read the store.

mod directories;
mod own_rows;

use sv_model::{ArrangementId, Directory, Page, Position};

pub use self::directories::Directories;
pub use self::own_rows::{OwnRows, PlanRows};
use crate::interface::{ReadFailure, ReadRequest};
use crate::tuning::Tuning;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FetchId(pub(crate) u64);

#[derive(Debug)]
pub enum Fetch {
    /// A directory that is complete up to a position.
    Directory {
        arrangement: ArrangementId,
        through: Position,
        limit_bytes: usize,
    },
    Rows(ReadRequest),
}

pub enum Fetched {
    Directory(Result<Directory, ReadFailure>),
    Rows(Result<Page, ReadFailure>),
}

/// How many ticks must pass before a fetch that has failed is tried again.
fn pause_after(failure: ReadFailure, tuning: &Tuning) -> u64 {
    let pause = if failure == ReadFailure::Invalid { &tuning.cache_rest } else { &tuning.fetch_pause };
    pause.count(true);
    pause.ticks()
}
