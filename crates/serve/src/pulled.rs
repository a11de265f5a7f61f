//! The pages that a subscription's clients have just pulled, for those who are waiting to pull the same.
//!
//! Only a catch-up's last page fits on the tail. A slow store makes for short pages, so without these it
//! would be asked once for each client just when it could least afford that.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use sv_model::Position;

use crate::{Chunk, Event};

const MAX_PAGES: usize = 8;

/// The clients that are pulling. They take turns, and the pages go with the last of them.
#[derive(Default)]
pub(crate) struct CatchingUp(Mutex<Weak<tokio::sync::Mutex<Pulled>>>);

impl CatchingUp {
    pub fn join(&self) -> Arc<tokio::sync::Mutex<Pulled>> {
        let mut crowd = self.0.lock();
        let joined = crowd.upgrade().unwrap_or_default();
        *crowd = Arc::downgrade(&joined);
        joined
    }
}

/// Each has all the events after one position, through another.
#[derive(Default)]
pub(crate) struct Pulled(VecDeque<(Position, Position, Arc<[Event]>)>);

impl Pulled {
    /// It never has more pages than there are clients `waiting`.
    pub fn keep(&mut self, after: Position, through: Position, events: &Arc<[Event]>, waiting: usize) {
        self.0.push_front((after, through, events.clone()));
        self.0.truncate(waiting.min(MAX_PAGES));
    }

    pub fn after(&self, position: Position) -> Option<Chunk> {
        let (_, through, events) =
            self.0.iter().find(|(after, through, _)| (*after..*through).contains(&position))?;
        let events = match events.partition_point(|event| event.candidate.position <= position) {
            0 => events.clone(),
            seen => events[seen..].into(),
        };
        Some(Chunk { events, through: Some(*through), current: false })
    }
}
