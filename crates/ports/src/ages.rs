//! How long ago a position was passed, by this process's own clock.

use std::collections::VecDeque;
use std::time::Duration;

use sv_model::Position;
use tokio::time::Instant;

/// Beyond this many, later heads are not noted until the reader has passed some.
const MAX_HEADS: usize = 4096;

/// The ends that a log has had, from which the lag of its reader follows.
#[derive(Default)]
pub struct HeadAges {
    /// Each head that the reader has yet to reach, with the time at which the log was first seen to be past it.
    passed: VecDeque<(Position, Instant)>,
    /// It may be inside a record of Postgres's WAL, and so out of reach until more is written.
    latest: Option<Position>,
}

impl HeadAges {
    pub fn note(&mut self, head: Position) {
        match self.latest.replace(head) {
            // The source was restored.
            Some(last) if head < last => self.passed.clear(),
            Some(last) if head > last && self.passed.len() < MAX_HEADS => {
                self.passed.push_back((last, Instant::now()))
            }
            _ => {}
        }
    }

    /// The least that a reader was late by, if it had come to `frontier` at that time.
    pub fn lag(&mut self, frontier: Position, at: Instant) -> Duration {
        self.passed.drain(..self.passed.partition_point(|(head, _)| *head <= frontier));
        self.passed.front().map_or(Duration::ZERO, |(_, since)| at.saturating_duration_since(*since))
    }
}
