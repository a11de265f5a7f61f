//! Takes a window through one transaction.
//!
//! A window follows its rows and a few more, which are its *margin*. The last of them is its *fence*, and a change beyond that
//! does not concern it. It needs to know only how many rows it has, and which are the last few, since those are pushed out
//! when others enter:
//!
//! ```text
//!  earlier, only counted │ known, by their keys │ the margin │
//! ───────────────────────┴──────────────────────┴── limit ───┴── fence
//! ```
//!
//! When a row leaves, the first of the margin takes its place, and is looked up in the row cache. The window is read again only
//! when the margin or the known rows have run out. A window whose rows are not in that cache keeps those that it knows
//! whole, if there is room.

use std::borrow::Cow;
use std::sync::Arc;

use smallvec::SmallVec;
use sv_engine::{Candidate, Event};
use sv_limits::Weigh;
use sv_model::{Edge, Order, Position, Row, Slot, SortKey, planted};
use sv_query::Index;

use crate::difference::{AFTER, BEFORE, Difference};
use crate::fit::{Lens, groups_in};
use crate::packed::{Kept, Packed};
use crate::source::{Commons, GivesUp, LookUp};

/// A window remembers this many of its last rows, or a quarter of them if that is more. When entering rows have pushed
/// those out, it reads all its rows again.
const LAST_ROWS: usize = 8;
/// From then on it remembers this many, as does one over many groups. A list of the newest rows gains one with most changes, and
/// then never reads again.
const LAST_ROWS_IF_MOVING: usize = 64;
/// The rows in a margin. A number of rows that goes up and down at random uses it up after about the square of this.
const MARGIN: usize = 8;
/// The same for a window over many groups, since a read takes time for each.
const WIDE_MARGIN: usize = 16;

/// A window between transactions.
#[derive(Default)]
pub(crate) struct Window {
    /// How many of its rows come before those that it knows.
    earlier: usize,
    /// The key of the last row. It is `None` if the window has every row that passes its filter.
    pub fence: Option<SortKey>,
    has_many_groups: bool,
    /// Otherwise a row has only what its delete needs, and what finds it in the row cache.
    pub has_whole_rows: bool,
    /// Whether a delete needs the whole row, which must then be looked up too.
    pub sends_deleted_rows: bool,
    known: Packed,
    /// With these, the rows can be fetched into the processor's cache at the same time as their order.
    landmarks: [u32; 3],
}

/// What a window is to become, once nothing can undo the transaction.
pub(crate) struct Draft<'r> {
    earlier: usize,
    pub fence: Option<SortKey>,
    pub has_many_groups: bool,
    known: SmallVec<[Kept<'r>; LAST_ROWS_IF_MOVING + 2 * MARGIN]>,
    /// The window's entries that it has no more.
    gone: SmallVec<[u32; 4]>,
}

/// A window's first rows at a position. They are all that there are, unless they fill it and its margin.
pub(crate) struct FirstRows {
    pub rows: Vec<Row>,
    pub has_many_groups: bool,
}

/// A row that a transaction has written, in each version that passes the filter and was not beyond the fence, and its
/// change as the scope has it.
pub(crate) struct Written<'e>(pub [Option<(SortKey, &'e Row)>; 2], pub &'e Arc<Candidate>);

pub(crate) enum Step {
    /// It says whether it has looked up a row, and whether the window's new fence is known.
    Done { has_looked_up: bool, has_fence: bool },
    /// It needs all the rows that it had before the transaction.
    NeedsRows(Lack),
    /// It needs so many of the rows that follow an edge after the transaction.
    NeedsNext(Edge, usize),
}

pub(crate) enum Lack {
    /// Entering rows have pushed out all that it knew.
    LastRows,
    Margin,
    /// A row of its margin is not in the row cache.
    WholeRow,
}

impl Weigh for Window {
    fn heap_bytes(&self) -> usize {
        self.known.bytes() + self.fence.as_ref().map_or(0, |fence| fence.bytes() - size_of::<SortKey>())
    }
}

impl Window {
    pub fn draft<'r>(&self) -> Draft<'r> {
        let Window { earlier, has_many_groups, .. } = *self;
        let (fence, known) = (self.fence.clone(), self.known.rows().collect());
        Draft { earlier, fence, has_many_groups, known, gone: SmallVec::new() }
    }

    /// See [`sv_engine::prefetch`].
    pub fn glance(&self) -> impl Sized + use<> {
        self.known.glance(self.landmarks)
    }

    /// The draft must be its own, or have been made of rows that were read. It is `None` if the window is then of no use.
    pub fn set(&mut self, lens: &Lens, draft: &mut Draft<'_>, is_moving: bool) -> Option<()> {
        let most = if is_moving || draft.has_many_groups { LAST_ROWS_IF_MOVING } else { LAST_ROWS };
        let earlier = lens.limit().saturating_sub(most.max(lens.limit() / 4));
        let dropped = earlier.saturating_sub(draft.earlier).min(draft.known.len());
        draft.gone.extend(draft.known[..dropped].iter().filter_map(start_of));
        (self.earlier, self.fence) = (draft.earlier + dropped, draft.fence.take());
        self.has_many_groups = draft.has_many_groups;
        let rows = &draft.known[dropped..];
        let slots = (!self.has_whole_rows && !rows.is_empty()).then(|| lens.kept_slots());
        self.known.set((rows, &draft.gone), lens.order(), slots.as_deref())?;
        self.landmarks = self.known.landmarks((lens.limit() - 1).wrapping_sub(self.earlier));
        Some(())
    }
}

impl Draft<'_> {
    /// Whether it is full, and a row that the transaction wrote is now its first, as in a list of the newest rows.
    pub fn has_new_head(&self) -> bool {
        self.fence.is_some() && self.earlier == 0 && matches!(self.known.first(), Some(Kept::Written(..)))
    }
}

fn start_of(row: &Kept<'_>) -> Option<u32> {
    if let Kept::Packed(start) = row { Some(*start) } else { None }
}

/// Where a window's known rows began before a transaction.
struct Boundary {
    first: Option<SortKey>,
    /// Whether there were no earlier ones.
    has_all: bool,
}

impl Boundary {
    /// Where a key is or belongs among the known rows. It is `None` if it belongs among the earlier ones.
    fn search(
        &self,
        known: &[Kept<'_>],
        key_of: impl Fn(Kept<'_>) -> SortKey,
        key: &SortKey,
    ) -> Option<Result<usize, usize>> {
        let candidates = match &self.first {
            Some(first) if key >= first => known.len(),
            // It comes before every row that the window had.
            _ if self.has_all => known.iter().take_while(|row| matches!(row, Kept::Written(..))).count(),
            _ => return None,
        };
        Some(known[..candidates].binary_search_by(|row| key_of(*row).cmp(key)))
    }
}

impl Lens {
    pub(crate) fn order(&self) -> &Order {
        self.plan.window.as_ref().expect("only a window has an order")
    }

    /// How many rows a window reads, and follows.
    pub(crate) fn room(&self, has_many_groups: bool) -> usize {
        self.limit() + if has_many_groups { WIDE_MARGIN } else { MARGIN }
    }

    /// The indexes in whose groups the row cache may have a row of the window.
    fn cached_indexes(&self) -> impl Iterator<Item = &Index> {
        let paths = self.scope.outer().paths.iter().chain(&self.plan.outer().paths);
        paths.map(|path| &path.index).filter(|index| index.by.is_plain())
    }

    /// The columns by which a row is deleted when it is pushed out, and looked up when it comes back.
    fn kept_slots(&self) -> SmallVec<[Slot; 16]> {
        let parents = self.plan.relations.iter().filter(|it| it.link.parent == 0).map(|it| &it.parent_key);
        let keys = parents.chain(self.cached_indexes().map(|index| &index.by));
        let mut slots = SmallVec::from_iter(keys.flat_map(|key| &key.0).map(|(slot, _)| *slot));
        slots.extend_from_slice(&self.plan.table.primary_key);
        // A collated key can only be made again from its row.
        if self.order().may_have_reserved_keys() {
            slots.extend(self.order().columns.iter().map(|column| column.slot));
        }
        slots.sort_unstable();
        slots
    }

    pub(crate) fn draft_of<'r>(&self, first: &'r FirstRows) -> Result<Draft<'r>, GivesUp> {
        let FirstRows { ref rows, has_many_groups } = *first;
        let fence = rows.get(self.room(has_many_groups) - 1).map(|row| self.order().key(row)).transpose()?;
        let known = rows.iter().map(Kept::Read).collect();
        Ok(Draft { earlier: 0, fence, has_many_groups, known, gone: SmallVec::new() })
    }

    /// Applies a transaction's rows to a draft of the window, and adds its events if it is done. Otherwise the draft is of no more
    /// use. `next` answers an earlier [`Step::NeedsNext`].
    pub(crate) fn step<'r>(
        &self,
        (window, draft): (&Window, &mut Draft<'r>),
        (written, next): (&'r [Written<'r>], Option<&'r [Row]>),
        (commons, look_up): (&dyn Commons, LookUp<'_>),
        out: &mut Vec<Event>,
    ) -> Result<Step, GivesUp> {
        let (order, limit, Candidate { position, xid, .. }) = (self.order(), self.limit(), &**written[0].1);
        let key_of = |row: Kept<'_>| window.known.key(order, row);
        let Draft { earlier, known, gone, .. } = draft;
        let boundary = Boundary { first: known.first().copied().map(key_of), has_all: *earlier == 0 };
        // Of the known rows that the transaction did not write, the client has those before this place.
        let (mut former_end, fence_row) = (known.len().min(limit - *earlier), known.last().copied());
        let mut sides = SmallVec::<[[Option<&Row>; 2]; 4]>::from_iter(
            written.iter().map(|it| it.0.each_ref().map(|side| side.as_ref().map(|(_, row)| *row))),
        );
        // All removals come first, since one row may take the key that another has just given up.
        for (sides, Written([before, _], _)) in sides.iter_mut().zip(written) {
            let Some((key, _)) = before else { continue };
            match boundary.search(known, key_of, key) {
                Some(Ok(place)) => {
                    gone.extend(start_of(&known.remove(place)));
                    sides[BEFORE].take_if(|_| place >= former_end && !planted!("lens-margin-row-deleted"));
                    former_end -= usize::from(place < former_end);
                }
                None if *earlier > 0 => *earlier -= 1,
                _ => return Err(GivesUp::Inconsistent),
            }
        }
        for (index, Written([_, after], _)) in (0..).zip(written) {
            let Some(after) = after else { continue };
            match boundary.search(known, key_of, &after.0) {
                Some(Err(place)) => {
                    known.insert(place, Kept::Written(index, after));
                    former_end += usize::from(place < former_end);
                }
                None => *earlier += 1,
                Some(Ok(_)) => return Err(GivesUp::Inconsistent),
            }
        }
        let Some(inside) = limit.checked_sub(*earlier) else { return Ok(Step::NeedsRows(Lack::LastRows)) };
        let room = self.room(draft.has_many_groups) - *earlier;
        let mut is_full = draft.fence.is_some() || known.len() > room;
        if known.len() < inside && is_full && !planted!("lens-window-not-refilled") {
            let Some(next) = next else { return Ok(self.refill(window, fence_row, room - known.len())) };
            known.extend(next.iter().map(Kept::Read));
            is_full = known.len() == room;
        }
        let (end, mut difference, mut has_looked_up) =
            (inside.min(known.len()), Difference::default(), false);
        for row in &known[end..] {
            if let Kept::Written(index, _) = row {
                sides[*index as usize][AFTER] = None;
            }
        }
        sides.iter().zip(written).for_each(|(sides, it)| difference.add_written(it.1, *sides));
        // The rows that lie between the former end and the new one have entered, or have been pushed out.
        let side = if former_end < end { AFTER } else { BEFORE };
        for row in &known[former_end.min(end)..former_end.max(end)] {
            let row = match *row {
                Kept::Written(..) => continue,
                Kept::Read(row) => Cow::Borrowed(row),
                Kept::Packed(start)
                    if window.has_whole_rows || side == BEFORE && !window.sends_deleted_rows =>
                {
                    Cow::Owned(window.known.row(start))
                }
                Kept::Packed(start) => {
                    has_looked_up = true;
                    match self.whole(&window.known.row(start), *position, look_up) {
                        Some(row) => Cow::Owned(row),
                        None => return Ok(Step::NeedsRows(Lack::WholeRow)),
                    }
                }
            };
            difference.add_displaced(self, side, row);
        }
        difference.write(self, (*position, *xid), commons, out);
        gone.extend(known.drain(room.min(known.len())..).filter_map(|row| start_of(&row)));
        draft.fence = known.last().copied().filter(|_| is_full).map(key_of);
        Ok(Step::Done { has_looked_up, has_fence: draft.fence.is_some() == is_full })
    }

    /// How to get so many of the rows that follow the former fence.
    fn refill(&self, window: &Window, fence_row: Option<Kept<'_>>, count: usize) -> Step {
        let row = match fence_row.expect("a full window knows its last row") {
            Kept::Read(row) => row.clone(),
            Kept::Packed(start) if window.has_whole_rows => window.known.row(start),
            _ => return Step::NeedsRows(Lack::Margin),
        };
        let order = self.order();
        Step::NeedsNext(
            Edge { row: row.keep(&order.slots()), columns: order.columns.len(), is_after: true },
            count,
        )
    }

    fn whole(&self, kept: &Row, at: Position, look_up: LookUp<'_>) -> Option<Row> {
        let primary_key = self.plan.table.primary_key_of(kept);
        let mut groups = self.cached_indexes().flat_map(|index| groups_in(index, kept));
        groups.find_map(|group| look_up(&group, &primary_key, at))
    }
}
