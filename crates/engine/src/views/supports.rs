//! The rows behind one value. Rows with the same `rest` are of one kind, and are counted together.
//!
//! Most values have one kind of row. Under a condition such as `due < $1`, a project has as many as it has tasks, so
//! loading, changing or trimming one kind must not visit the others. A row that is often written leaves a kind for each
//! version, so a question about one position must not visit them all either.

use std::hash::Hash;
use std::sync::Arc;

use sv_model::{Position, Row};

use super::lifetimes::{Life, Lifetimes};
use super::versions::Versions;
use crate::ids::Map;
use crate::progress::Span;

/// So many kinds need no index.
const FEW_KINDS: usize = 4;

/// A kind of row. The deltas of its rows share it.
pub type Rest<R = Row> = Option<Arc<R>>;

pub enum Supports<R = Row> {
    One(Rest<R>, Versions),
    Many(Box<Kinds<R>>),
}

pub struct Kinds<R> {
    each: Map<Rest<R>, Kind>,
    total: Versions,
    lifetimes: Option<Lifetimes<Rest<R>>>,
    last_serial: u64,
}

struct Kind {
    versions: Versions,
    serial: u64,
}

impl Kind {
    fn life(&self) -> Life {
        (self.versions.lifetime(), self.serial)
    }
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
            Supports::Many(kinds) => kinds.each.get_key_value(rest).map(|(own, kind)| (own, &kind.versions)),
        }
    }

    /// The kinds of all retained positions. There are as many as a row has had versions.
    pub fn iter(&self) -> impl Iterator<Item = (&Rest<R>, &Versions)> {
        let (one, many) = match self {
            Supports::One(rest, versions) => (Some((rest, versions)), Default::default()),
            Supports::Many(kinds) => (None, kinds.each.iter()),
        };
        one.into_iter().chain(many.map(|(rest, kind)| (rest, &kind.versions)))
    }

    fn lifetimes(&self) -> Option<&Lifetimes<Rest<R>>> {
        let Supports::Many(kinds) = self else { return None };
        kinds.lifetimes.as_ref()
    }

    /// The kinds that are present at a position, and perhaps some that are present only before or after it.
    pub fn around(&self, position: Position) -> impl Iterator<Item = (&Rest<R>, &Versions)> {
        // It is boxed, since nearly every value has one kind and is asked about in the innermost loops.
        let (mut near, mut all) = (self.lifetimes().map(|it| Box::new(it.around(position))), self.iter());
        std::iter::from_fn(move || match &mut near {
            Some(near) => near.next().map(|rest| self.get(rest).expect("a kind leaves both at once")),
            None => all.next(),
        })
    }

    /// The first position in a span at which a kind comes or goes, or an earlier one at which a kind changes.
    pub fn next_flip(&self, span: Span) -> Option<Position> {
        match self.lifetimes() {
            Some(_) => self.total().changes_in(span).next().map(|(position, _)| position),
            None => self.iter().filter_map(|(_, versions)| versions.flips(span).next()).min(),
        }
    }

    /// Changes the versions of one kind, which is added if it is new and forgotten if nothing is left of it.
    pub fn update(&mut self, rest: &Rest<R>, change: impl Fn(&mut Versions)) {
        match self {
            Supports::One(own, versions) if own == rest => change(versions),
            Supports::One(own, versions) => {
                let total = versions.clone();
                let each =
                    Map::from_iter([(own.take(), Kind { versions: std::mem::take(versions), serial: 0 })]);
                *self = Supports::Many(Box::new(Kinds { each, total, lifetimes: None, last_serial: 0 }));
                self.update(rest, change);
            }
            Supports::Many(kinds) => {
                kinds.update(rest, change);
                if kinds.each.len() == 1 {
                    let (rest, kind) = kinds.each.drain().next().expect("there is one");
                    *self = Supports::One(rest, kind.versions);
                }
            }
        }
    }
}

impl<R: Eq + Hash> Kinds<R> {
    fn update(&mut self, rest: &Rest<R>, change: impl Fn(&mut Versions)) {
        let Kinds { each, total, lifetimes, last_serial } = self;
        change(total);
        *last_serial += 1;
        let kind =
            each.entry(rest.clone()).or_insert(Kind { versions: Versions::default(), serial: *last_serial });
        let own = lifetimes.as_mut().and_then(|all| all.remove(kind.life()));
        change(&mut kind.versions);
        if kind.versions.is_empty() {
            each.remove(rest);
            lifetimes.take_if(|_| each.len() <= FEW_KINDS / 2);
            if each.capacity() > 8 * each.len() {
                each.shrink_to_fit();
            }
        } else if let Some(all) = lifetimes {
            all.insert(kind.life(), own.unwrap_or_else(|| rest.clone()));
        } else if each.len() > FEW_KINDS {
            *lifetimes = Some(Lifetimes::of(each.iter().map(|(rest, kind)| (kind.life(), rest.clone()))));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::prelude::*;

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

    /// One row has a version at each of these positions. The view begins halfway, and is later extended and trimmed.
    #[test]
    fn a_position_finds_its_own_version_among_few_others() {
        let random = &mut StdRng::seed_from_u64(1);
        let gaps = (0..2000).map(|_| 1 << random.random_range(0..20));
        let written = Vec::from_iter(gaps.scan(0, |at, gap: u64| Some(Position((*at += gap, *at).1))));
        let (rest, mut supports) =
            (|it: usize| Some(Arc::new(it)), Supports::One(Some(Arc::new(1000)), Versions::default()));
        for (number, side) in (1001..2000).flat_map(|it| [(it, 1), (it, 0)]) {
            supports.update(&rest(number - side), |it| it.append(written[number], [1, -1][side]));
        }
        supports.update(&rest(1000), Versions::load);
        for (number, side) in (1..=1000).rev().flat_map(|it| [(it, 0), (it, 1)]) {
            supports.update(&rest(number - side), |it| it.prepend(written[number], [1, -1][side]));
        }
        (0..=100).for_each(|number| supports.update(&rest(number), |it| it.trim(written[100])));
        for (number, at) in (100..1999).flat_map(|it| [(it, written[it]), (it, written[it + 1].before())]) {
            let present = supports.around(at).filter(|(_, versions)| versions.present_at(at));
            assert!(present.map(|(it, _)| it.clone()).eq([rest(number)]));
            assert!(supports.around(at).count() < 24);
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
