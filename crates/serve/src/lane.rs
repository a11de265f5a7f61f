//! How far many subscriptions have come, in one number, so that one with no events advances at no cost.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::task::Waker;

use parking_lot::Mutex;
use sv_model::Position;

/// A position that one thread publishes. A reader sees all that the thread did beforehand.
#[derive(Default)]
pub(crate) struct Frontier(AtomicU64, Mutex<Vec<Waker>>);

impl Frontier {
    pub fn get(&self) -> Position {
        Position(self.0.load(Acquire))
    }

    pub fn set(&self, position: Position) {
        if self.0.swap(position.0, Release) != position.0 {
            let waiting = std::mem::take(&mut *self.1.lock());
            waiting.into_iter().for_each(Waker::wake);
        }
    }

    /// Wakes a channel once, when it is no longer at the position.
    pub fn wake_after(&self, position: Position, channel: Waker) {
        let mut waiting = self.1.lock();
        if self.get() == position { waiting.push(channel) } else { channel.wake() }
    }
}

/// Some live subscriptions of one writer. It keeps up with the writer's frontier unless it is held back, so a batch
/// costs nothing for the lanes that it does not concern.
pub(crate) struct Lane {
    writer: Arc<Frontier>,
    held_at: Arc<Frontier>,
}

impl Lane {
    pub fn new(writer: Arc<Frontier>) -> Lane {
        Lane { writer, held_at: Frontier(u64::MAX.into(), Mutex::default()).into() }
    }

    /// One that stays at the start of the log until it is held elsewhere, or released.
    pub fn held(writer: Arc<Frontier>) -> Lane {
        Lane { writer, held_at: Arc::default() }
    }

    /// The tail of each of its subscriptions has been given every event through this position.
    pub fn frontier(&self) -> Position {
        // The writer holds a lane back before it moves on, so the two are read in the other order.
        let writer = self.writer.get();
        writer.min(self.held_at.get())
    }

    /// The frontier that must move before the lane can, where that is, and whether the lane is short of its writer.
    pub fn limit(&self) -> (&Arc<Frontier>, Position, bool) {
        let (writer, held_at) = (self.writer.get(), self.held_at.get());
        if held_at < writer { (&self.held_at, held_at, true) } else { (&self.writer, writer, false) }
    }

    /// Keeps the lane at a position, or where it is if that is later. Call it before the writer's frontier passes there.
    pub fn hold_at(&self, position: Position) {
        self.held_at.set(position.max(self.frontier()));
    }

    /// Takes the lane to the writer's frontier, and lets it follow that.
    pub fn release(&self) {
        self.held_at.set(Position(u64::MAX));
    }
}
