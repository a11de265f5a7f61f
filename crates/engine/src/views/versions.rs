//! How many rows support a value, at every retained position.
//!
//! The count is kept as it is *now*, with what it was before each change. So loading, following the log
//! and extending backwards commute, and a view can do all three at once.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use sv_model::Position;

use crate::progress::Span;

#[derive(Clone, Default)]
pub struct Versions {
    /// It can be negative while the view is loading.
    now: i32,
    /// Each change, oldest first, and the count before it. Boxed, since most values have none.
    #[expect(clippy::box_collection)]
    changes: Option<Box<VecDeque<(Position, i32)>>>,
}

impl Versions {
    pub fn present_at(&self, position: Position) -> bool {
        self.first_change_after(position).unwrap_or(self.now) > 0
    }

    pub fn changed_at(&self, position: Position) -> bool {
        self.changes.as_ref().is_some_and(|all| all.binary_search_by_key(&position, |(at, _)| *at).is_ok())
    }

    /// True if it is present at either end of the span or in between, and perhaps if it only changed in it.
    pub fn present_during(&self, span: Span) -> bool {
        self.present_at(span.after) || self.changes_in(span).next().is_some()
    }

    pub fn present_throughout(&self, span: Span) -> bool {
        self.present_at(span.after) && self.flips(span).next().is_none()
    }

    /// The positions at which the count rose from zero or fell to it.
    pub fn flips(&self, span: Span) -> impl Iterator<Item = Position> {
        let flipped = |(position, before): &(Position, i32)| (*before > 0) != self.present_at(*position);
        self.changes_in(span).filter(flipped).map(|(position, _)| position)
    }

    /// The positions at which it changed, each with the count before.
    pub fn changes_in(&self, span: Span) -> impl Iterator<Item = (Position, i32)> {
        self.changes.iter().flat_map(move |changes| {
            let first = changes.partition_point(|(at, _)| *at <= span.after);
            changes.range(first..).copied().take_while(move |(at, _)| *at <= span.through)
        })
    }

    /// It is present at no position outside these.
    pub fn lifetime(&self) -> RangeInclusive<Position> {
        let changes = self.changes.as_deref();
        let first = changes.and_then(VecDeque::front).filter(|(_, before)| *before <= 0);
        let last = changes.and_then(VecDeque::back).filter(|_| self.now <= 0);
        first.map_or(Position(0), |(at, _)| *at)..=last.map_or(Position(u64::MAX), |(at, _)| *at)
    }

    fn first_change_after(&self, position: Position) -> Option<i32> {
        let changes = self.changes.as_ref()?;
        changes.get(changes.partition_point(|(at, _)| *at <= position)).map(|(_, before)| *before)
    }

    pub fn is_empty(&self) -> bool {
        self.now == 0 && self.changes.is_none()
    }

    /// Counts a row that was there before every recorded change.
    pub fn load(&mut self) {
        self.now += 1;
        self.changes.iter_mut().flat_map(|changes| changes.iter_mut()).for_each(|(_, before)| *before += 1);
    }

    /// Records a change no older than any other.
    pub fn append(&mut self, position: Position, delta: i32) {
        let changes = self.changes.get_or_insert_default();
        if changes.back().is_none_or(|(last, _)| *last < position) {
            changes.push_back((position, self.now));
        }
        self.now += delta;
    }

    /// Records a change no newer than any other, whose effect is already counted.
    pub fn prepend(&mut self, position: Position, delta: i32) {
        let changes = self.changes.get_or_insert_default();
        match changes.front_mut() {
            Some((first, before)) if *first == position => *before -= delta,
            Some(&mut (_, after)) => changes.push_front((position, after - delta)),
            None => changes.push_front((position, self.now - delta)),
        }
    }

    /// Forgets what it was before `position`.
    pub fn trim(&mut self, position: Position) {
        if let Some(changes) = &mut self.changes {
            changes.drain(..changes.partition_point(|(at, _)| *at <= position));
        }
        self.changes.take_if(|changes| changes.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two rows support a value at 30. One came at 10 and one at 20, and they go at 40 and 50.
    #[test]
    fn loading_following_and_extending_commute() {
        let steps: [&dyn Fn(&mut Versions); 3] = [
            &|versions| (0..2).for_each(|_| versions.load()),
            &|versions| [40, 50].into_iter().for_each(|at| versions.append(Position(at), -1)),
            &|versions| [20, 10].into_iter().for_each(|at| versions.prepend(Position(at), 1)),
        ];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let mut versions = Versions::default();
            order.into_iter().for_each(|step| steps[step](&mut versions));
            for at in 0..60 {
                assert_eq!(versions.present_at(Position(at)), (10..50).contains(&at), "{order:?} at {at}");
            }
            let whole = Span { after: Position(0), through: Position(60) };
            assert!(versions.flips(whole).eq([Position(10), Position(50)]));
            versions.trim(Position(49));
            assert!(versions.present_at(Position(49)));
            versions.trim(Position(50));
            assert!(versions.is_empty());
        }
    }
}
