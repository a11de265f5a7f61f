//! What a reader can ask of the store, and the pages in which it is answered.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Group, Key, OrderedRange, Position, Row, Xid};

/// The question that a read asks about each of its groups.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Want {
    /// The rows at a position. A group that is not resident is first read from Postgres.
    Rows { at: Position },
    /// Every change in `(after, through]` whose old or new row is in the group. It needs no fill.
    Changes { after: Position, through: Position },
    /// The first rows at a position of all the groups together, which must be of one table. They come in the range's
    /// order and not in that of their cursors, so the reader goes on by asking for the range after the last row. A row
    /// that is in several of the groups is an item of each, and a page has all of those items or none. Only if
    /// they are very large may a page end among them, after at least the one of the first group.
    /// It then has a cursor, and the others are never sent.
    Ordered { at: Position, range: Arc<OrderedRange> },
}

impl Want {
    /// The answer is made from the state at the first position, and the changes from there to the second.
    pub fn span(&self) -> (Position, Position) {
        match *self {
            Want::Rows { at } | Want::Ordered { at, .. } => (at, at),
            Want::Changes { after, through } => (after, through),
        }
    }
}

/// An item's place in an answer. Every answer is sorted by these fields, so a reader can resume after one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub position: Position,
    pub group: Group,
    pub primary_key: Key,
}

/// One change, or one row of a group. A row is in `new`, and has the position that was asked for and an `xid`
/// of zero. A change that takes a row from one group to another is an item of both groups, with both rows
/// each time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Item {
    pub position: Position,
    /// An index into the groups that were asked for.
    pub group: u32,
    pub xid: Xid,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The items, in the order of their [`Cursor`]s.
    #[serde(with = "crate::format::packed")]
    pub items: Vec<Item>,
    /// Set if the answer may go on. The page then holds everything up to and including this cursor, which
    /// is later than the one in the request.
    pub more: Option<Cursor>,
    /// The size of the groups that had to be filled for this read. It is for accounting, and no part of the answer.
    pub filled_bytes: u64,
    /// The indexes of the groups of which the read's filter may have left out an item, in no order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub filtered_out: Vec<u32>,
    /// The sort columns of the row at which an ordered page is cut short, if that may not be its last item.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_seen: Option<Row>,
    /// About how many hash lookups it took this process to make the page from memory. It is no part of the answer.
    #[serde(skip)]
    pub work: usize,
}

impl Page {
    /// The row after which an ordered read goes on.
    pub fn last_row(&self) -> Option<&Row> {
        self.last_seen.as_ref().or_else(|| self.items.last()?.new.as_ref())
    }

    /// The size of those of its rows that each have more than so many bytes.
    pub fn bytes_of_rows_over(&self, bytes: usize) -> usize {
        let rows = self.items.iter().flat_map(|item| item.old.iter().chain(&item.new));
        rows.map(|row| row.encoded().len()).filter(|size| *size > bytes).sum()
    }
}

/// Who is waiting for a piece of work, the most urgent first. Every queue between a client and the source keeps
/// separate turns for these, so that no kind of work can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Live clients, which need the rows of a move.
    Move,
    /// Clients that come from another node, or from long ago. They arrive in waves. The values of their subqueries
    /// are read at this priority too, and so are those of first syncs.
    Resume,
    FirstSync,
    /// Anybody who needs a whole table. The store lowers a fill to this by itself.
    Scan,
    /// Nobody: one store node is copying from another.
    Background,
}

impl Priority {
    /// In order, so that `priority as usize` is an index into it.
    pub const ALL: [Priority; 5] =
        [Priority::Move, Priority::Resume, Priority::FirstSync, Priority::Scan, Priority::Background];

    /// The priority at which this reader gets a group's rows.
    pub fn for_rows_of(self, group: &Group) -> Priority {
        if group.is_whole_table() { self.max(Priority::Scan) } else { self }
    }
}
