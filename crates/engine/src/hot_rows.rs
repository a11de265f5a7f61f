//! Tells a backlog that is mostly versions of a few rows from any other.
//!
//! Transactions are never merged, so such a backlog has no bound, however small the result is. See `journal/hot-rows.md`.

use crate::event::Candidate;
use crate::ids::Set;

/// Fewer changes than this say nothing, and more are not looked at.
pub const FEWEST_CHANGES: usize = 256;
pub const MOST_CHANGES: usize = 1024;
const VERSIONS_PER_ROW: usize = 8;

/// Whether the first of the changes are many versions of each of their rows. A change may be listed more than once.
pub fn are_of_hot_rows<'a>(changes: impl IntoIterator<Item = &'a Candidate>) -> bool {
    let written = changes.into_iter().take(MOST_CHANGES).filter(|it| !it.is_moved);
    let versions = Set::from_iter(written.map(|it| (&it.primary_key, it.position)));
    let rows = Set::from_iter(versions.iter().map(|(key, _)| key));
    versions.len() >= FEWEST_CHANGES.max(VERSIONS_PER_ROW * rows.len())
}
