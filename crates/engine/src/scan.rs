//! Reading many groups in order, a page at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use sv_model::{Cursor, Group, Key, OrderedRange, Page, Position, Want};

use crate::tuning::Tuning;

/// The size of a page that follows some others. Small pages double, so that a long read is not all round trips.
pub fn grown(tuning: &Tuning, page_bytes: usize, pages_read: u32) -> usize {
    page_bytes.max(tuning.grown_page_bytes.cap(page_bytes << pages_read.min(16)))
}

/// Each read asks for a window of the groups that are left. The window follows the number of groups that fit in
/// a page, so that 100,000 empty groups take a few reads, and large groups are not listed again for every page.
#[derive(Clone)]
pub struct Scan {
    at: Position,
    groups: VecDeque<Group>,
    after: Option<Cursor>,
    window: usize,
    pages_read: u32,
    /// What is left of an ordered scan, which asks for all its groups each time.
    range: Option<Arc<OrderedRange>>,
}

impl Scan {
    /// A scan of the rows at a position, after a cursor whose own position does not matter.
    pub fn new(mut groups: Vec<Group>, at: Position, after: Option<Cursor>, window: usize) -> Scan {
        groups.retain(|group| after.as_ref().is_none_or(|cursor| cursor.group <= *group));
        groups.sort_unstable();
        groups.dedup();
        Scan {
            at,
            groups: groups.into(),
            after: after.map(|cursor| Cursor { position: at, ..cursor }),
            window,
            pages_read: 0,
            range: None,
        }
    }

    /// A scan of the rows of all the groups together, in an order. Each page has more rows than the one before.
    pub fn ordered(groups: Vec<Group>, at: Position, range: OrderedRange) -> Scan {
        Scan { range: Some(Arc::new(range)), ..Scan::new(groups, at, None, usize::MAX) }
    }

    /// Changes the number of rows in an ordered scan's next page.
    pub fn change_rows(&mut self, change: impl FnOnce(usize) -> usize) {
        if let Some(range) = &mut self.range {
            Arc::make_mut(range).rows = change(range.rows);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn want(&self) -> Want {
        self.range.clone().map_or(Want::Rows { at: self.at }, |range| Want::Ordered { at: self.at, range })
    }

    pub fn page_bytes(&self, tuning: &Tuning) -> usize {
        grown(tuning, tuning.limits.page_bytes, self.pages_read)
    }

    /// The groups and the cursor of the next read, or `None` if the scan is finished.
    pub fn next_read(&self) -> Option<(Arc<[Group]>, Option<Cursor>)> {
        let groups = self.groups.iter().take(self.window).cloned();
        (!self.groups.is_empty()).then(|| (groups.collect(), self.after.clone()))
    }

    /// Moves past a page of the groups that [`Scan::next_read`] gave.
    pub fn advance(&mut self, asked: &[Group], page @ Page { more, .. }: &Page, tuning: &Tuning) {
        self.pages_read += 1;
        if let (Some(range), Some(_)) = (&mut self.range, more) {
            let last = page.last_row().expect("the page ends with a row");
            *range = Arc::new(range.after(last));
            return;
        }
        let done =
            more.as_ref().map_or(asked.len(), |more| asked.partition_point(|group| *group < more.group));
        self.groups.drain(..done);
        self.window = tuning.fewest_groups.floor(2 * done);
        self.after.clone_from(more);
    }

    /// Drops groups that are no longer wanted. No read may be under way.
    pub fn retain(&mut self, keep: impl FnMut(&Group) -> bool) {
        self.groups.retain(keep);
    }

    /// Where another scan could take over, or `None` if this one is finished.
    pub fn resume_point(&self) -> Option<Cursor> {
        let group = self.groups.front()?.clone();
        // The empty key comes before every primary key.
        Some(self.after.clone().unwrap_or(Cursor { position: self.at, group, primary_key: Key::default() }))
    }
}
