//! Finds the few things that may be present at a position, among many that have come and gone.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use sv_model::Position;

/// Things are in the order of the number of bits in the length of their life, and then of its first position. So those of
/// one class that include a position are close together, among few that do not.
pub struct Lifetimes<T>(BTreeMap<(u32, u64, u64), T>);

/// The first and the last position at which something may be present, and a number that nothing else has.
pub type Life = (RangeInclusive<Position>, u64);

fn place_of((positions, serial): Life) -> (u32, u64, u64) {
    let (Position(first), Position(last)) = positions.into_inner();
    (u64::BITS - (last - first).leading_zeros(), first, serial)
}

impl<T> Lifetimes<T> {
    pub fn of(all: impl Iterator<Item = (Life, T)>) -> Lifetimes<T> {
        Lifetimes(all.map(|(life, thing)| (place_of(life), thing)).collect())
    }

    pub fn insert(&mut self, life: Life, thing: T) {
        self.0.insert(place_of(life), thing);
    }

    pub fn remove(&mut self, life: Life) -> Option<T> {
        self.0.remove(&place_of(life))
    }

    /// All whose lives include the position, and perhaps some whose lives ended shortly before it.
    pub fn around(&self, Position(at): Position) -> impl Iterator<Item = &T> {
        let class_from = |bits: u32| self.0.range((bits, 0, 0)..).next().map(|(place, _)| place.0);
        std::iter::successors(class_from(0), move |bits| class_from(bits + 1)).flat_map(move |bits| {
            let longest = u64::MAX.unbounded_shr(u64::BITS - bits);
            self.0.range((bits, at.saturating_sub(longest), 0)..=(bits, at, u64::MAX)).map(|(_, it)| it)
        })
    }
}
