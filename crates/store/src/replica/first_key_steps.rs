//! A group's first key in one order, at each recent position. Most groups of a large read are asked for nothing else.
//!
//! The key is a lower bound. A row that is written may lower it, and only a reader who opens the group raises it. It has a
//! *step* for each of those, so a reader who is behind the log finds its key as quickly as one who is on time.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};
use sv_model::{Position, SortKey};

/// Beyond this, the older half are forgotten.
const MOST_STEPS: usize = 8192;

/// From this position until the next step's, the group has no key between the start and this one, if that is known. The key is
/// usually the group's first, or the end of the order.
type Step = (Position, Option<SortKey>);

pub struct FirstKeySteps {
    /// Nothing is known of the keys before this one.
    pub start: SortKey,
    /// The oldest first. There is at least one.
    steps: SmallVec<[Step; 1]>,
    /// The last step holds up to here, and for as long afterwards as the group has no change.
    pub through: Position,
    pub read_at: u32,
    /// What the steps' keys have on the heap.
    key_bytes: usize,
}

fn key_bytes(steps: &[Step]) -> usize {
    steps.iter().flat_map(|(_, key)| key).map(|key| key.bytes().saturating_sub(size_of::<SortKey>())).sum()
}

fn after(position: Position) -> Position {
    Position(position.0 + 1)
}

impl FirstKeySteps {
    pub fn new(start: SortKey, (from, through): (Position, Position), key: SortKey) -> FirstKeySteps {
        let steps: SmallVec<_> = smallvec![(from, Some(key))];
        FirstKeySteps { start, key_bytes: key_bytes(&steps), steps, through, read_at: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.start.bytes() + self.steps.capacity() * size_of::<Step>() + self.key_bytes
    }

    pub fn since(&self) -> Position {
        self.steps[0].0
    }

    /// How many of the steps have begun by a position.
    fn begun(&self, at: Position) -> usize {
        match self.steps.last() {
            Some((from, _)) if *from <= at => self.steps.len(),
            _ => self.steps.partition_point(|(from, _)| *from <= at),
        }
    }

    /// For a position outside the steps, it gives the nearest step's.
    pub fn key_at(&self, at: Position) -> Option<&SortKey> {
        self.steps[self.begun(at).saturating_sub(1)].1.as_ref()
    }

    /// Takes the key of the next row that has been written after `through`, and no later than the new value of that.
    pub fn lower(&mut self, position: Position, key: SortKey) {
        if self.key_at(position).is_some_and(|first| key < *first) {
            self.replace(self.begun(position.before())..self.steps.len(), [(position, Some(key))]);
        }
    }

    /// Takes a key that holds between two positions, both included.
    pub fn set(&mut self, (from, through): (Position, Position), key: SortKey) {
        let unknown = (self.through < from.before()).then_some((after(self.through), None));
        let rest = || self.key_at(after(through)).filter(|_| self.since() <= after(through)).cloned();
        let rest = (through < self.through).then(|| (after(through), rest()));
        let replaced = self.steps.partition_point(|(its, _)| *its < from)..self.begun(after(through));
        self.replace(replaced, unknown.into_iter().chain([(from, Some(key))]).chain(rest));
        self.through = self.through.max(through);
    }

    /// Forgets the steps that end before a position.
    pub fn trim(&mut self, horizon: Position) {
        self.replace(0..self.begun(horizon).saturating_sub(1), []);
        if self.steps.capacity() >= 2 * self.steps.len() {
            self.steps.shrink_to_fit();
        }
    }

    fn replace(&mut self, places: Range<usize>, steps: impl IntoIterator<Item = Step>) {
        self.key_bytes -= key_bytes(&self.steps[places.clone()]);
        self.steps.drain(places.clone());
        let before = self.steps.len();
        self.steps.insert_many(places.start, steps);
        self.key_bytes += key_bytes(&self.steps[places.start..][..self.steps.len() - before]);
        if self.steps.len() > MOST_STEPS {
            self.replace(0..MOST_STEPS / 2, []);
        }
    }
}
