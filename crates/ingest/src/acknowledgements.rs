//! The positions at which the slot may rest.
//!
//! A source may fold into a transaction something that happened before its commit, as Postgres does with a migration
//! that no trigger announced. It does that again for the next leader only if the slot has not passed it. So the slot
//! moves only to positions that the source itself has reported, and never to one just before a commit.
//!
//! It stays behind the source's last own commit, from which the next leader computes the [times](crate::replicated) of
//! the replicated transactions after it, or else behind one whose time the source has stored.
//!
//! In a cluster the slot also stays behind the end of the saved log as the standbys last read it, since one of them may
//! have to take over from there.

use std::collections::VecDeque;
use std::time::Duration;

use sv_model::Position;
use sv_ports::TAIL_REFRESH_INTERVAL;
use tokio::time::Instant;

use crate::replicated::Origin;

/// By this long after something was saved, every standby has read that, if the saved log has kept answering.
const READ_BY_STANDBYS: Duration = TAIL_REFRESH_INTERVAL.saturating_add(Duration::from_millis(300));

pub struct Acknowledgements {
    /// The position of the source's last transaction, or of later progress.
    reported: Position,
    /// What had been reported when the last transaction began whose time the next leader can know by itself.
    before_last: Position,
    /// `before_last` as it was at each batch, until the log has released it.
    waiting: VecDeque<Position>,
    /// What the log has released, and from when the slot may move there.
    released: VecDeque<(Position, Instant)>,
    delay: Duration,
}

impl Acknowledgements {
    /// `start` is a position that the slot may move to in any case.
    pub fn new(start: Position, standbys_remember: bool) -> Acknowledgements {
        let (waiting, released) = Default::default();
        let delay = if standbys_remember { READ_BY_STANDBYS } else { Duration::ZERO };
        Acknowledgements { reported: start, before_last: start, waiting, released, delay }
    }

    pub fn begin(&mut self, position: Position, origin: Origin) {
        if origin == Origin::Local {
            self.before_last = self.reported;
        }
        self.progress(position);
    }

    pub fn reported(&self) -> Position {
        self.reported
    }

    /// The source has stored the time of the transaction that began when this had been [reported](Self::reported).
    pub fn note_kept_time(&mut self, reported: Position) {
        self.before_last = self.before_last.max(reported);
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
        let now = Instant::now();
        self.released.push_back((released, now + self.delay));
        let due = self.released.partition_point(|(_, from)| *from <= now);
        // The saved log may have lost its end since.
        let released = released.min(self.released.drain(..due).next_back()?.0);
        let count = self.waiting.partition_point(|position| *position <= released);
        self.waiting.drain(..count).next_back()
    }
}
