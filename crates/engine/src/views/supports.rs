//! The rows behind one value. Rows with the same `rest` are of one kind, and are counted together.
//!
//! Most values have one kind of row. Under a condition such as `due < $1`, a project has as many as it has tasks, so
//! loading, changing or trimming one kind must not visit the others.

use std::hash::Hash;
use std::sync::Arc;

use sv_model::Row;

use super::versions::Versions;
use crate::ids::Map;

/// A kind of row. The deltas of its rows share it.
pub type Rest<R = Row> = Option<Arc<R>>;

pub enum Supports<R = Row> {
    One(Rest<R>, Versions),
    Many(Box<Kinds<R>>),
}

pub struct Kinds<R> {
    each: Map<Rest<R>, Versions>,
    total: Versions,
}

impl<R: Eq + Hash> Supports<R> {
    /// It is zero once the last kind has been forgotten.
    pub fn count(&self) -> usize {
        match self {
            Supports::One(_, versions) => usize::from(!versions.is_empty()),
            Supports::Many(kinds) => kinds.each.len(),
        }
    }

    /// The rows of all kinds, counted together.
    pub fn total(&self) -> &Versions {
        match self {
            Supports::One(_, versions) => versions,
            Supports::Many(kinds) => &kinds.total,
        }
    }

    pub fn get(&self, rest: &Rest<R>) -> Option<(&Rest<R>, &Versions)> {
        match self {
            Supports::One(own, versions) => (own == rest).then_some((own, versions)),
            Supports::Many(kinds) => kinds.each.get_key_value(rest),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Rest<R>, &Versions)> {
        let (one, many) = match self {
            Supports::One(rest, versions) => (Some((rest, versions)), Default::default()),
            Supports::Many(kinds) => (None, kinds.each.iter()),
        };
        one.into_iter().chain(many)
    }

    /// Changes the versions of one kind, which is added if it is new and forgotten if nothing is left of it.
    pub fn update(&mut self, rest: &Rest<R>, change: impl Fn(&mut Versions)) {
        match self {
            Supports::One(own, versions) if own == rest => change(versions),
            Supports::One(own, versions) => {
                let total = versions.clone();
                let each = Map::from_iter([(own.take(), std::mem::take(versions))]);
                *self = Supports::Many(Box::new(Kinds { each, total }));
                self.update(rest, change);
            }
            Supports::Many(kinds) => {
                change(&mut kinds.total);
                let versions = kinds.each.entry(rest.clone()).or_default();
                change(versions);
                if versions.is_empty() {
                    kinds.each.remove(rest);
                    if kinds.each.len() == 1 {
                        let (rest, versions) = kinds.each.drain().next().expect("there is one");
                        *self = Supports::One(rest, versions);
                    } else if kinds.each.capacity() > 8 * kinds.each.len() {
                        kinds.each.shrink_to_fit();
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use sv_model::Position;

    use super::*;

    thread_local!(static VISITS: Cell<usize> = const { Cell::new(0) });

    #[derive(Eq)]
    struct Counted(u64);

    impl PartialEq for Counted {
        fn eq(&self, other: &Counted) -> bool {
            VISITS.set(VISITS.get() + 1);
            self.0 == other.0
        }
    }

    impl Hash for Counted {
        fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
            self.0.hash(state);
        }
    }

    #[test]
    fn loading_changing_and_trimming_one_kind_does_not_visit_the_others() {
        const KINDS: u64 = 2000;
        let rest = |number| Some(Arc::new(Counted(number)));
        let mut supports = Supports::One(rest(1), Versions::default());
        let mut for_each_kind = |change: fn(&mut Versions, Position)| {
            for number in 1..=KINDS {
                supports.update(&rest(number), |versions| {
                    VISITS.set(VISITS.get() + 1);
                    change(versions, Position(number));
                });
            }
            assert!(VISITS.take() < 10 * KINDS as usize);
            (supports.count() as u64, [KINDS - 1, KINDS].map(|at| supports.total().present_at(Position(at))))
        };
        assert_eq!(for_each_kind(|versions, _| versions.load()), (KINDS, [true, true]));
        assert_eq!(for_each_kind(|versions, at| versions.append(at, -1)), (KINDS, [true, false]));
        assert_eq!(for_each_kind(Versions::trim), (0, [false, false]));
    }
}
