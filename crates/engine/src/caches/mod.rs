//! What the writer keeps about the outer tables, so that a move waits for the store only for rows that it will deliver.
//!
//! Both caches are filled by *fetches*, which are calls to the store that no subscription waits for, and are then kept
//! current from the log. They have bounds in bytes, and affect only speed: without them, moves read the store.

mod directories;
mod own_rows;

pub use self::directories::Directories;
pub use self::own_rows::{OwnRows, PlanRows};
use crate::interface::ReadFailure;
use crate::tuning::Tuning;

/// How many ticks must pass before a fetch that has failed is tried again.
fn pause_after(failure: ReadFailure, tuning: &Tuning) -> u64 {
    let pause = if failure == ReadFailure::Invalid { &tuning.cache_rest } else { &tuning.fetch_pause };
    pause.count(true);
    pause.ticks()
}
