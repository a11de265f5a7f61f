//! Merges sorted lists of rows, and sorts a group by doing so.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::sync::{Arc, OnceLock};

use sv_model::Row;

use crate::slab::{RowId, Slab};
use crate::sorted::{By, Entry, LEAF_ROWS, Leaf, Place, Sorted};
use crate::steps::Steps;

/// What is left of one list. Its place is that of its first row.
pub(crate) struct List<'a> {
    /// Of two rows with one place, that of the lesser group comes first.
    pub group: u32,
    pub slab: &'a Slab,
    by: &'a By,
    /// It is never empty.
    entries: &'a [Entry],
    later: &'a [Leaf],
    /// Whether the slab is a group's own, and not that of some rows from its changes.
    pub is_main: bool,
    place: OnceLock<Box<Place>>,
}

impl<'a> List<'a> {
    /// The rows from a place on. It is `None` if there are none.
    pub fn new(
        group: u32,
        (slab, sorted): (&'a Slab, &'a Sorted),
        from: Option<&Place>,
        is_main: bool,
    ) -> Option<List<'a>> {
        let (leaf, index) = from.map_or((0, 0), |from| sorted.seek(slab, from, None));
        let (first, later) = sorted.leaves()[leaf..].split_first()?;
        let entries = Some(&first[index..]).filter(|it| !it.is_empty())?;
        Some(List { group, slab, by: &sorted.by, entries, later, is_main, place: OnceLock::new() })
    }

    pub fn first(&self) -> Entry {
        self.entries[0]
    }

    pub fn row(&self) -> Row {
        self.slab.row(self.first().id)
    }

    fn place(&self) -> &Place {
        self.place.get_or_init(|| Place::of_entry(self.first(), self.by, self.slab).into())
    }

    pub fn compare_to(&self, place: &Place) -> Ordering {
        self.first().prefix().cmp(&place.prefix).then_with(|| self.place().cmp(place))
    }

    /// Passes over so many rows, and then over those that are not wanted. It stops at the start of a leaf in any case, so
    /// that a step is short. Returns how many rows it has passed, or `None` at the end.
    #[inline]
    pub fn skip(&mut self, rows: usize, mut is_wanted: impl FnMut(RowId) -> bool) -> Option<usize> {
        self.place.take();
        let all = self.entries.len();
        if let Some(more) = self.entries[rows..].iter().position(|entry| is_wanted(entry.id)) {
            self.entries = &self.entries[rows + more..];
            return Some(rows + more);
        }
        self.entries = self.later.split_off_first()?;
        Some(all)
    }
}

impl Ord for List<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.first().prefix().cmp(&other.first().prefix()).then_with(|| {
            let [a, b] = [self, other].map(|it| (it.place(), it.group, it.first().id));
            a.cmp(&b)
        })
    }
}

impl PartialOrd for List<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for List<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for List<'_> {}

#[derive(Default)]
pub(crate) struct Merge<'a>(BinaryHeap<Reverse<Box<List<'a>>>>);

impl<'a> Merge<'a> {
    pub fn add(&mut self, list: List<'a>) {
        self.0.push(Reverse(list.into()));
    }

    /// The list that has the least row.
    pub fn first(&self) -> Option<&List<'a>> {
        self.0.peek().map(|it| &*it.0)
    }

    /// Has that list [skip](List::skip) some rows, and returns how many.
    #[inline]
    pub fn advance(&mut self, skip: impl FnOnce(&mut List<'a>) -> Option<usize>) -> usize {
        let mut first = self.0.peek_mut().expect("there is a least row");
        skip(&mut first.0).unwrap_or_else(|| PeekMut::pop(first).0.entries.len())
    }
}

/// Sorts those of the slab's rows that have these numbers. It is `None` if one of them has no place in the order.
pub(crate) async fn sort(
    by: Arc<By>,
    slab: &Slab,
    ids: impl Iterator<Item = RowId>,
    steps: &mut Steps<'_>,
) -> Option<Sorted> {
    let (mut runs, mut ids, work) = (Vec::new(), ids.peekable(), by.work());
    while ids.peek().is_some() {
        let (mut places, mut run, mut bytes) = (Vec::new(), Sorted::new(by.clone()), 0);
        for id in ids.by_ref().take(LEAF_ROWS) {
            if let Some(row) = Some(slab.row(id)).filter(|row| !row.encoded().is_empty()) {
                places.push((by.place(&row)?, id));
                bytes += row.encoded().len();
            }
        }
        places.sort_unstable();
        run.push_leaf(&Vec::from_iter(places.iter().map(|(place, id)| Entry::new(place.prefix, *id))));
        runs.push(run);
        steps.spend(places.len() * work + bytes / 1024).await;
    }
    if runs.len() == 1 {
        return runs.pop();
    }
    let (mut merge, mut sorted, mut leaf) = (Merge::default(), Sorted::new(by), Vec::new());
    for list in runs.iter().filter_map(|run| List::new(0, (slab, run), None, true)) {
        merge.add(list);
        steps.spend(work).await;
    }
    while let Some(entry) = merge.first().map(List::first) {
        leaf.push(entry);
        merge.advance(|list| list.skip(1, |_| true));
        if leaf.len() == LEAF_ROWS {
            sorted.push_leaf(&std::mem::take(&mut leaf));
            steps.spend(LEAF_ROWS * work).await;
        }
    }
    sorted.push_leaf(&leaf);
    Some(sorted)
}
