//! How much a cohort takes on for one page of catch-up.

use sv_model::{Cursor, Group, Key, Position};

use crate::member::Member;
use crate::plan::SharedPlan;
use crate::progress::Progress;
use crate::scan::grown;
use crate::tuning::Tuning;

/// A cohort's page is as large as this many of its members' pages, at most.
const MOST_PAGES: usize = 4;
/// Or this many, or as many as one of them has had so far. Each page costs every member a request and
/// a write, which must not come to more for each change than live delivery does.
const MOST_PAGES_WHILE_BEHIND: usize = 16;
/// A candidate takes about this many times the memory of its row.
const CANDIDATE_OVERHEAD: usize = 4;

/// A view delta takes about this much of a page, as the key of a group that is read.
const DELTA_BYTES: usize = 32;
/// A page has at least this much room for each value in the views that its members reach.
const BYTES_PER_VALUE: usize = 64;

/// How much of the node's memory for catch-up a cohort of this size takes.
pub fn pages_for(members: &[Member]) -> usize {
    if members.iter().any(|member| member.needs_room) {
        return MOST_PAGES_WHILE_BEHIND;
    }
    let earlier_pages = members.iter().map(|member| member.earlier_pages as usize).max().unwrap_or(0);
    members.len().min(earlier_pages.clamp(MOST_PAGES, MOST_PAGES_WHILE_BEHIND))
}

/// Whether a cohort of so many pages could be given more.
pub fn can_grow(pages: usize) -> bool {
    pages < MOST_PAGES_WHILE_BEHIND
}

/// Every page walks its members' views, and lists the groups that their values name, however few rows it then has
/// room for. It must have room in proportion, or a backlog would take time in the product of the two sizes.
///
/// It also takes several round trips, so small pages grow for a client that stays behind.
pub fn widened<'m>(
    tuning: &Tuning,
    page_bytes: usize,
    values: usize,
    members: impl Iterator<Item = &'m Member>,
) -> usize {
    let earlier_pages = members.map(|member| member.earlier_pages).max().unwrap_or(0);
    grown(tuning, page_bytes, earlier_pages).max(tuning.widened_page_bytes.cap(BYTES_PER_VALUE * values))
}

pub fn most_deltas(tuning: &Tuning, page_bytes: usize) -> usize {
    tuning.fewest_deltas.floor(page_bytes / DELTA_BYTES)
}

/// The memory for moved rows.
pub fn candidate_bytes(tuning: &Tuning, page_bytes: usize) -> usize {
    tuning.fewest_candidate_bytes.floor(CANDIDATE_OVERHEAD.saturating_mul(page_bytes))
}

/// Keeps those of some ascending groups that a page has room for, if it goes on from a cursor. Returns where the page
/// must end, if that is before its transaction does.
pub fn keep_groups_from(tuning: &Tuning, cursor: &Cursor, groups: &mut Vec<Group>) -> Option<Progress> {
    groups.drain(..groups.partition_point(|group| *group < cursor.group));
    let next = groups.drain(tuning.groups_per_page.cap(groups.len())..).next()?;
    Some(Progress::Within(start_of_group(cursor.position, next).into()))
}

/// The place before all that a transaction did to a plan's rows.
pub fn start_of_transaction(position: Position, plan: &SharedPlan) -> Cursor {
    let arrangement = plan.outer().paths.iter().map(|path| path.index.arrangement).min();
    start_of_group(position, Group { arrangement: arrangement.expect("it has a path"), key: Key::default() })
}

/// The empty key comes before every primary key.
fn start_of_group(position: Position, group: Group) -> Cursor {
    Cursor { position, group, primary_key: Key::default() }
}
