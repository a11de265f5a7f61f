//! The positions at which the slot may rest.
//!
//! A source may fold into a transaction something that happened before its commit, as Postgres does with a migration
//! that no trigger announced. It does that again for the next leader only if the slot has not passed it. So the slot
//! moves only to positions that the source itself has reported, and never to one just before a commit.

use std::collections::VecDeque;

use sv_model::Position;

pub struct Acknowledgements {
    /// The position of the source's last transaction, or of later progress.
    reported: Position,
    /// What had been reported when that transaction began.
    before_last: Position,
    /// `before_last` as it was at each batch, until the log has released it.
    waiting: VecDeque<Position>,
}

impl Acknowledgements {
    /// `start` is a position that the slot may move to in any case.
    pub fn new(start: Position) -> Acknowledgements {
        Acknowledgements { reported: start, before_last: start, waiting: VecDeque::new() }
    }

    pub fn begin(&mut self, position: Position) {
        self.before_last = self.reported;
        self.progress(position);
    }

    pub fn progress(&mut self, position: Position) {
        self.reported = self.reported.max(position);
    }

    pub fn note_batch(&mut self) {
        if self.waiting.back() != Some(&self.before_last) {
            self.waiting.push_back(self.before_last);
        }
    }

    /// The furthest that the slot may move, now that the log needs nothing up to `released`.
    pub fn through(&mut self, released: Position) -> Option<Position> {
        let count = self.waiting.partition_point(|position| *position <= released);
        self.waiting.drain(..count).next_back()
    }
}
