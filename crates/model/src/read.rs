//! What a reader can ask of the store, and the pages in which it is answered.

use serde::{Deserialize, Serialize};

use crate::{Group, Key, Position, Row, Xid};

/// The question that a read asks about each of its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Want {
    /// The rows at a position. A group that is not resident is first read from Postgres.
    Rows { at: Position },
    /// The same, less the rows that the transaction at exactly that position wrote: those that it can
    /// only have moved.
    Untouched { at: Position },
    /// Every change in `(after, through]` whose old or new row is in the group. It needs no fill.
    Changes { after: Position, through: Position },
}

impl Want {
    /// The answer is made from the state at the first position, and the changes from there to the second.
    pub fn span(self) -> (Position, Position) {
        match self {
            Want::Rows { at } => (at, at),
            Want::Untouched { at } => (at.before(), at),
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
}

/// Who is waiting for a read. Moves have connections reserved for them, since they hold up live clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    Move,
    FirstSync,
    /// Clients that resume from another node or from long ago. They come in waves, which must not hold up the
    /// others.
    Resume,
}
