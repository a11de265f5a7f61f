//! Takes a window through one transaction.
//!
//! A changed row is in the window if it does not come after the *fence*, which is the window's last row. So a window needs
//! to know only how many rows it has, and which are the last few, since those are pushed out when others enter. If too few
//! are left, the rows that follow the fence are read.

use bytes::Bytes;
use sv_engine::Event;
use sv_limits::Weigh;
use sv_model::{Cells, Edge, Order, Position, Row, Slot, SortKey, Xid, planted};

use crate::difference::{AFTER, BEFORE, Difference};
use crate::fit::Lens;
use crate::source::GivesUp;

/// A window remembers this many of its last rows, or a quarter of them if that is more. When entering rows have pushed
/// those out, it reads all its rows again.
const LAST_ROWS: usize = 16;

/// A window while a transaction is applied to it.
pub(crate) struct Window {
    /// How many of its rows come before `last`.
    earlier: usize,
    /// In the window's order. They may lack the columns that a delete does not send.
    last: Vec<Row>,
    /// The key of the last row. It is `None` if the window has every row that passes its filter.
    fence: Option<SortKey>,
}

/// The same between transactions, in a fraction of the memory.
pub(crate) struct Packed {
    earlier: usize,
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
    pub fn unpack(&self) -> Window {
        let last = Cells::of(&self.last).flatten().map(|row| Row::from_encoded(self.last.slice_ref(row)));
        Window { earlier: self.earlier, last: last.collect(), fence: self.fence.clone() }
    }
}

/// A row that a transaction has written, in each version that passes the filter and was not beyond the fence.
pub(crate) struct Written<'e>(pub [Option<(SortKey, &'e Row)>; 2]);

pub(crate) enum Step {
    /// The window is `None` if its new fence is not known.
    Done(Option<Window>),
    /// It needs all the rows that it had before the transaction.
    NeedsRows,
    /// It needs so many of the rows that follow an edge after the transaction.
    NeedsNext(Edge, usize),
}

impl Window {
    pub fn fence(&self) -> Option<&SortKey> {
        self.fence.as_ref()
    }

    /// Keeps only `slots` of each row, or all if that is `None`. One that is not full needs only its count.
    pub fn pack(mut self, limit: usize, slots: Option<&[Slot]>) -> Packed {
        let kept = if self.earlier + self.last.len() < limit { 0 } else { LAST_ROWS.max(limit / 4) };
        let earlier = self.earlier + self.last.drain(..self.last.len().saturating_sub(kept)).count();
        // Most were cut down when the window was last packed, and have no cell beyond those.
        let is_whole = |row: &&mut Row| slots.is_some_and(|slots| has_others(row, slots));
        self.last.iter_mut().filter(is_whole).for_each(|row| *row = row.keep(slots.unwrap_or_default()));
        let last = Row::new(self.last.iter().map(|row| Some(row.encoded()))).into_encoded();
        Packed { earlier, last, fence: self.fence }
    }

    /// Where a key is or belongs among the last rows. It is `None` if it belongs among the earlier ones.
    fn search(&self, order: &Order, boundary: &Boundary, key: &SortKey) -> Option<Result<usize, usize>> {
        let compare = |row: &Row| order.key(row).expect("it has had a key before").cmp(key);
        boundary.is_passed_by(key).then(|| self.last.binary_search_by(compare))
    }
}

fn has_others(row: &Row, slots: &[Slot]) -> bool {
    (0..).zip(row.cells()).any(|(slot, cell)| cell.is_some() && !slots.contains(&slot))
}

/// Where a window's last rows begin.
enum Boundary {
    Start,
    At(SortKey),
    End,
}

impl Boundary {
    fn is_passed_by(&self, key: &SortKey) -> bool {
        match self {
            Boundary::Start => true,
            Boundary::At(first) => key >= first,
            Boundary::End => false,
        }
    }
}

impl Lens {
    pub(crate) fn order(&self) -> &Order {
        self.plan.window.as_ref().expect("only a window has an order")
    }

    /// The window that has just these rows.
    pub(crate) fn window_of(&self, rows: &[Row]) -> Result<Window, GivesUp> {
        let fence = rows.get(self.limit() - 1).map(|row| self.order().key(row)).transpose()?;
        Ok(Window { earlier: 0, last: rows.to_vec(), fence })
    }

    /// Applies a transaction's rows, and adds its events if it is done. `next` answers an earlier [`Step::NeedsNext`].
    pub(crate) fn step(
        &self,
        mut window: Window,
        (transaction, written): ((Position, Xid), &[Written<'_>]),
        next: Option<&[Row]>,
        out: &mut Vec<Event>,
    ) -> Result<Step, GivesUp> {
        let (order, limit, at) = (self.order(), self.limit(), transaction.0);
        let (fence_row, mut difference) = (window.last.last().cloned(), Difference::default());
        let boundary = match window.last.first() {
            _ if window.earlier == 0 => Boundary::Start,
            Some(first) => Boundary::At(order.key(first)?),
            None => Boundary::End,
        };
        // All removals come first, since one row may take the key that another has just given up.
        for (key, row) in written.iter().filter_map(|it| it.0[BEFORE].as_ref()) {
            match window.search(order, &boundary, key) {
                Some(Ok(place)) => drop(window.last.remove(place)),
                None if window.earlier > 0 => window.earlier -= 1,
                _ => return Err(GivesUp::Inconsistent),
            }
            difference.set(BEFORE, self.window_cursor(at, row), (*row).clone());
        }
        for (key, row) in written.iter().filter_map(|it| it.0[AFTER].as_ref()) {
            match window.search(order, &boundary, key) {
                Some(Err(place)) => window.last.insert(place, (*row).clone()),
                None => window.earlier += 1,
                Some(Ok(_)) => return Err(GivesUp::Inconsistent),
            }
            difference.set(AFTER, self.window_cursor(at, row), (*row).clone());
        }
        let count = window.earlier + window.last.len();
        let mut is_full = window.fence.is_some() || count > limit;
        if count > limit {
            let Some(kept) = limit.checked_sub(window.earlier) else { return Ok(Step::NeedsRows) };
            window.last.drain(kept..).for_each(|row| difference.push_out(self.window_cursor(at, &row), row));
        } else if count < limit && is_full && !planted!("lens-window-not-refilled") {
            let Some(next) = next else {
                let row = fence_row.expect("a full window knows its last row").keep(&order.slots());
                return Ok(Step::NeedsNext(
                    Edge { row, columns: order.columns.len(), is_after: true },
                    limit - count,
                ));
            };
            next.iter().for_each(|row| difference.set(AFTER, self.window_cursor(at, row), row.clone()));
            window.last.extend_from_slice(next);
            is_full = count + next.len() == limit;
        }
        difference.write(self, transaction, out);
        window.fence = window.last.last().filter(|_| is_full).map(|row| order.key(row)).transpose()?;
        Ok(Step::Done(Some(window).filter(|window| window.fence.is_some() == is_full)))
    }
}
