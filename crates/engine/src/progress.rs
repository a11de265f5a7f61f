//! Places in a subscription's stream.
//!
//! The stream has one order, on every node and whether it is live or caught up: by position, then by the
//! group through which the subscription reaches the row, then by primary key. The store answers in the same
//! order, so a transaction of any size can be read and sent a page at a time.

use std::cmp::Ordering;

use sv_model::{Cursor, Group, Key, Position};

/// The transactions in `(after, through]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub after: Position,
    pub through: Position,
}

impl Span {
    /// The span of a single transaction.
    pub fn of(position: Position) -> Span {
        Span { after: position.before(), through: position }
    }

    pub fn contains(self, position: Position) -> bool {
        self.after < position && position <= self.through
    }
}

/// A row's place in the order of the stream.
pub type Order<'a> = (Position, &'a Group, &'a Key);

/// How much of its stream a client has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// Every transaction up to and including this position.
    Through(Position),
    /// Every earlier transaction, and this one up to and including the cursor.
    Within(Box<Cursor>),
}

impl Progress {
    /// Whether a page has stopped just inside a transaction, because that moves too many groups to list at once.
    pub fn is_before_large_move(&self) -> bool {
        self.cursor()
            .is_some_and(|it| it.group.key.encoded().is_empty() && it.primary_key.encoded().is_empty())
    }

    /// Where a page ends that began at `self` and was full at `cursor`. It ends between transactions unless
    /// it would then be empty.
    pub(crate) fn cut_at(&self, cursor: Cursor) -> Progress {
        match cursor.position.before() {
            earlier if earlier > self.complete() => Progress::Through(earlier),
            _ => Progress::Within(Box::new(cursor)),
        }
    }

    /// The last position of which it has everything.
    pub fn complete(&self) -> Position {
        match self {
            Progress::Through(position) => *position,
            Progress::Within(cursor) => cursor.position.before(),
        }
    }

    /// The last position of which it has anything.
    pub fn begun(&self) -> Position {
        match self {
            Progress::Through(position) => *position,
            Progress::Within(cursor) => cursor.position,
        }
    }

    pub(crate) fn cursor(&self) -> Option<&Cursor> {
        if let Progress::Within(cursor) = self { Some(cursor) } else { None }
    }

    pub(crate) fn includes(&self, order: Order<'_>) -> bool {
        match self {
            Progress::Through(position) => order.0 <= *position,
            Progress::Within(cursor) => order <= (cursor.position, &cursor.group, &cursor.primary_key),
        }
    }
}

impl Ord for Progress {
    fn cmp(&self, other: &Progress) -> Ordering {
        (self.complete(), self.cursor()).cmp(&(other.complete(), other.cursor()))
    }
}

impl PartialOrd for Progress {
    fn partial_cmp(&self, other: &Progress) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
