//! Takes a window through one transaction.
//!
//! A changed row is in the window if it does not come after the *fence*, which is the window's last row. So a window needs
//! to know only how many rows it has, and which are the last few, since those are pushed out when others enter. If too few
//! are left, the rows that follow the fence are read.
//!
//! A read takes time for each group. So a window over many groups has a *margin*: it keeps all its rows, and some that follow
//! them, which then leave and enter with no read. Its fence is the last of those.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use sv_engine::{Candidate, Event};
use sv_limits::Weigh;
use sv_model::{Cells, Edge, Order, Position, Row, Slot, SortKey, Xid, planted};

use crate::difference::{AFTER, BEFORE, Difference};
use crate::fit::{Lens, window_group};
use crate::source::{Commons, GivesUp};

/// A window remembers this many of its last rows, or a quarter of them if that is more. When entering rows have pushed
/// those out, it reads all its rows again.
const LAST_ROWS: usize = 8;
/// From then on it remembers this many. A list of the newest rows gains one with most changes, and then never reads again.
const LAST_ROWS_IF_MOVING: usize = 64;
/// The rows in a margin. A number of rows that goes up and down at random uses it up after about the square of this.
const MARGIN: usize = 16;

/// A window while a transaction is applied to it.
pub(crate) struct Window<'r> {
    /// How many of its rows come before `last`.
    earlier: usize,
    /// In the window's order.
    last: SmallVec<[Kept<'r>; LAST_ROWS_IF_MOVING + 4]>,
    /// The key of the last row. It is `None` if the window has every row that passes its filter.
    fence: Option<SortKey>,
    has_margin: bool,
}

/// A window's first rows at a position. They are all that there are, unless they fill it and any margin.
pub(crate) struct FirstRows {
    pub rows: Vec<Row>,
    pub has_margin: bool,
}

#[derive(Clone, Copy)]
enum Kept<'r> {
    Whole(&'r Row),
    /// An encoded row that may lack the columns which a delete does not send.
    Packed(&'r [u8]),
}

impl<'r> Kept<'r> {
    fn row(self) -> Cow<'r, Row> {
        match self {
            Kept::Whole(row) => Cow::Borrowed(row),
            Kept::Packed(row) => Cow::Owned(Row::from_encoded(Bytes::copy_from_slice(row))),
        }
    }
}

/// The same between transactions, in a fraction of the memory.
pub(crate) struct Packed {
    earlier: u32,
    has_margin: bool,
    /// Each cell is a row.
    last: Bytes,
    pub fence: Option<SortKey>,
}

impl Weigh for Packed {
    fn heap_bytes(&self) -> usize {
        // A key of a collated text has that text, which the last row has too.
        let last_row = || Cells::of(&self.last).last().flatten().map_or(0, <[u8]>::len);
        self.last.len()
            + self.fence.as_ref().filter(|fence| fence.is_collated()).map_or(0, |_| 128 + last_row())
    }
}

impl Packed {
    pub fn unpack(&self) -> Window<'_> {
        let last = Cells::of(&self.last).flatten().map(Kept::Packed).collect();
        Window {
            earlier: self.earlier as usize,
            last,
            fence: self.fence.clone(),
            has_margin: self.has_margin,
        }
    }
}

/// A row that a transaction has written, in each version that passes the filter and was not beyond the fence, and its
/// change as the scope has it.
pub(crate) struct Written<'e>(pub [Option<(SortKey, &'e Row)>; 2], pub &'e Arc<Candidate>);

pub(crate) enum Step {
    /// It says whether the window's new fence is known.
    Done(bool),
    /// It needs all the rows that it had before the transaction.
    NeedsRows,
    /// It needs so many of the rows that follow an edge after the transaction.
    NeedsNext(Edge, usize),
}

impl Window<'_> {
    pub fn fence(&self) -> Option<&SortKey> {
        self.fence.as_ref()
    }

    /// Keeps only `slots` of each row, or all if that is `None` or it has a margin. One that is not full needs only its count.
    pub fn pack(&self, (limit, is_moving): (usize, bool), slots: Option<&[Slot]>) -> Packed {
        let most = if is_moving { LAST_ROWS_IF_MOVING } else { LAST_ROWS }.max(limit / 4);
        let (most, slots) = match self.has_margin {
            true => (usize::MAX, None),
            false => (if self.earlier + self.last.len() < limit { 0 } else { most }, slots),
        };
        let dropped = self.last.len().saturating_sub(most);
        let kept = &self.last[dropped..];
        let whole = kept.iter().filter_map(|row| if let Kept::Whole(row) = row { Some(*row) } else { None });
        let cut = SmallVec::<[Row; 2]>::from_iter(
            whole.map(|row| slots.map_or_else(|| row.clone(), |it| row.keep(it))),
        );
        let mut cut = cut.iter().map(Row::encoded);
        let last = Row::new(
            kept.iter().map(|row| if let Kept::Packed(row) = row { Some(*row) } else { cut.next() }),
        );
        let (earlier, has_margin) = ((self.earlier + dropped) as u32, self.has_margin);
        Packed { earlier, has_margin, last: last.into_encoded(), fence: self.fence.clone() }
    }

    /// Where a key is or belongs among the last rows. It is `None` if it belongs among the earlier ones.
    fn search(
        &self,
        order: &Order,
        Boundary { first, has_all }: &Boundary,
        key: &SortKey,
    ) -> Option<Result<usize, usize>> {
        let compare = |row: &Kept<'_>| order.key(&row.row()).expect("it has had a key before").cmp(key);
        match first {
            Some(first) if key >= first => Some(self.last.binary_search_by(compare)),
            // It comes before every row that was packed.
            _ if *has_all => {
                let new = self.last.iter().take_while(|row| matches!(row, Kept::Whole(_))).count();
                Some(self.last[..new].binary_search_by(compare))
            }
            _ => None,
        }
    }
}

/// Where a window's last rows began before a transaction.
struct Boundary {
    first: Option<SortKey>,
    /// Whether there were no earlier ones.
    has_all: bool,
}

impl Lens {
    pub(crate) fn order(&self) -> &Order {
        self.plan.window.as_ref().expect("only a window has an order")
    }

    /// How many rows a window reads, and follows.
    pub(crate) fn room(&self, has_margin: bool) -> usize {
        self.limit() + if has_margin { MARGIN } else { 0 }
    }

    pub(crate) fn window_of<'r>(
        &self,
        &FirstRows { ref rows, has_margin }: &'r FirstRows,
    ) -> Result<Window<'r>, GivesUp> {
        let fence = rows.get(self.room(has_margin) - 1).map(|row| self.order().key(row)).transpose()?;
        Ok(Window { earlier: 0, last: rows.iter().map(Kept::Whole).collect(), fence, has_margin })
    }

    /// Applies a transaction's rows, and adds its events if it is done. `next` answers an earlier [`Step::NeedsNext`].
    /// Otherwise the window is of no more use.
    pub(crate) fn step<'r>(
        &self,
        window: &mut Window<'r>,
        (transaction, written): ((Position, Xid), &[Written<'r>]),
        next: Option<&'r [Row]>,
        (commons, out): (&dyn Commons, &mut Vec<Event>),
    ) -> Result<Step, GivesUp> {
        let (order, limit, at) = (self.order(), self.limit(), transaction.0);
        let (fence_row, mut difference) = (window.last.last().copied(), Difference::default());
        let first = window.last.first().map(|first| order.key(&first.row())).transpose()?;
        let boundary = Boundary { first, has_all: window.earlier == 0 };
        // The key of the first row that is known and that the client lacks.
        let first_out = |window: &Window<'_>| {
            let row = limit.checked_sub(window.earlier).and_then(|place| window.last.get(place));
            row.map(|row| order.key(&row.row())).transpose()
        };
        let was_out = first_out(window)?;
        // All removals come first, since one row may take the key that another has just given up.
        for (key, row) in written.iter().filter_map(|it| it.0[BEFORE].as_ref()) {
            match window.search(order, &boundary, key) {
                Some(Ok(place)) => _ = window.last.remove(place),
                None if window.earlier > 0 => window.earlier -= 1,
                _ => return Err(GivesUp::Inconsistent),
            }
            let was_in = was_out.as_ref().is_none_or(|out| key < out) || planted!("lens-margin-row-deleted");
            difference.set(BEFORE, self.window_cursor(at, row), was_in.then(|| (*row).clone()));
        }
        for (key, row) in written.iter().filter_map(|it| it.0[AFTER].as_ref()) {
            match window.search(order, &boundary, key) {
                Some(Err(place)) => window.last.insert(place, Kept::Whole(row)),
                None => window.earlier += 1,
                Some(Ok(_)) => return Err(GivesUp::Inconsistent),
            }
        }
        let Some(inside) = limit.checked_sub(window.earlier) else { return Ok(Step::NeedsRows) };
        let (known, room) = (window.last.len(), self.room(window.has_margin) - window.earlier);
        let mut is_full = window.fence.is_some() || known > room;
        if known < inside && is_full && !planted!("lens-window-not-refilled") {
            let Some(next) = next else {
                let row = fence_row.expect("a full window knows its last row").row().keep(&order.slots());
                return Ok(Step::NeedsNext(
                    Edge { row, columns: order.columns.len(), is_after: true },
                    room - known,
                ));
            };
            window.last.extend(next.iter().map(Kept::Whole));
            is_full = window.last.len() == room;
        }
        let is_out = first_out(window)?;
        for (key, row) in written.iter().filter_map(|it| it.0[AFTER].as_ref()) {
            let is_in = is_out.as_ref().is_none_or(|out| key < out);
            difference.set(AFTER, self.window_cursor(at, row), is_in.then(|| (*row).clone()));
        }
        // The rows that lie between the former end and the new one have entered, or have been pushed out.
        let count_before = |out: &SortKey| {
            window.last.partition_point(|row| order.key(&row.row()).is_ok_and(|key| key < *out))
        };
        let (former_end, end) = (was_out.as_ref().map_or(known, count_before), inside.min(window.last.len()));
        let rows = |range| {
            window.last.get(range).into_iter().flat_map(<[Kept<'_>]>::iter).map(|row| row.row().into_owned())
        };
        rows(former_end..end).for_each(|row| difference.set(AFTER, self.window_cursor(at, &row), Some(row)));
        rows(end..former_end).for_each(|row| difference.push_out(self.window_cursor(at, &row), row));
        window.last.truncate(room);
        for Written(_, of_scope) in written {
            difference.share(commons.copy(of_scope, &self.plan, window_group()));
        }
        difference.write(self, transaction, out);
        window.fence = window.last.last().filter(|_| is_full).map(|row| order.key(&row.row())).transpose()?;
        Ok(Step::Done(window.fence.is_some() == is_full))
    }
}
