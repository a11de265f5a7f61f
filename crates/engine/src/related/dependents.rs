//! From what a subquery has read to the related rows whose filters asked about it.
//!
//! ```text
//! a watch ─► a question, if many rows may ask it ─► a row, its whole group, or all rows
//! ```
//!
//! It may lead to rows that no longer depend on the watch, which are then tested in vain. So nothing is taken out of it
//! until every row is looked up again, and the members of a party can share what any of them has added.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use sv_model::{Key, Position};
use sv_query::SelectId;

use super::lookup::{Lookup, Trace};
use super::references::Reference;
use super::watches::Watch;
use crate::meter::Charge;
use crate::probe::Reader;
use crate::views::Views;

/// A tree's nodes may be half empty, and an edge may have a question of its own.
const EDGE_BYTES: usize = 2 * size_of::<Edge>() + size_of::<Question>();

/// Whether a subquery of the relation with this index has a value.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Question {
    pub index: u8,
    pub select: SelectId,
    pub value: Key,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Watch(Watch),
    Answer(Arc<Question>),
}

/// The row of a group with this primary key, or else all of them.
pub type Suspect = (Reference, Option<Key>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dependent {
    All,
    Answer(Arc<Question>),
    Rows(Suspect),
}

pub type Edge = (Source, Dependent);

#[derive(Clone, Default)]
struct Edges {
    all: BTreeSet<Edge>,
    charge: Option<Charge>,
}

/// Copies share their memory until one is added to.
#[derive(Clone, Default)]
pub struct Dependents {
    edges: Option<Arc<Edges>>,
    /// Whether some have been left out for want of memory. Any row may then depend on any watch.
    is_partial: bool,
}

impl Dependents {
    pub fn count(&self) -> usize {
        self.edges.as_ref().map_or(0, |edges| edges.all.len())
    }

    pub fn is_empty(&self) -> bool {
        self.edges.is_none() && !self.is_partial
    }

    pub fn add(&mut self, mut new: Vec<Edge>, views: &Views) {
        new.retain(|edge| !self.is_partial && !self.edges.as_ref().is_some_and(|it| it.all.contains(edge)));
        if new.is_empty() {
            return;
        }
        // A whole group comes before its rows, and stands for them.
        new.sort_unstable();
        let Edges { all, charge } = Arc::make_mut(self.edges.get_or_insert_default());
        for (source, dependent) in new {
            let whole = |group| (source.clone(), Dependent::Rows((group, None)));
            if !matches!(dependent, Dependent::Rows((group, Some(_))) if all.contains(&whole(group))) {
                all.insert((source, dependent));
            }
        }
        *charge = None;
        *charge = views.charge_for_shortcut(all.len() * EDGE_BYTES);
        if charge.is_none() {
            *self = Dependents { edges: None, is_partial: true };
        }
    }

    pub fn absorb(&mut self, other: Dependents, views: &Views) {
        self.is_partial |= other.is_partial;
        self.add(other.edges.iter().flat_map(|edges| edges.all.iter().cloned()).collect(), views);
    }

    /// Adds the rows that may have entered or left because a transaction rang these watches. It is `None` if any may have.
    pub fn suspects(
        &self,
        (flips, position): (&[Watch], Position),
        (reader, trace): (Reader<'_>, &RefCell<Trace>),
        suspects: &mut Vec<Suspect>,
    ) -> Option<()> {
        if self.is_partial && !flips.is_empty() {
            return None;
        }
        let (mut changed, mut asked) =
            (Vec::from_iter(flips.iter().copied().map(Source::Watch)), BTreeSet::new());
        let mut lookups = Vec::new();
        while let Some((source, edges)) = changed.pop().zip(self.edges.as_ref()) {
            let own = edges.all.range((source.clone(), Dependent::All)..).take_while(|it| it.0 == source);
            for (_, dependent) in own {
                trace.borrow_mut().work += 2;
                match dependent {
                    Dependent::All => return None,
                    Dependent::Rows(suspect) => suspects.push(suspect.clone()),
                    Dependent::Answer(question) if asked.insert(question) => {
                        for index in lookups.len() as u8..=question.index {
                            lookups.push(Lookup::around((reader, None, trace), index, position));
                        }
                        let [before, after] =
                            lookups[usize::from(question.index)].each_ref().map(|it| it.ask(question));
                        if before.is_err() || before != after {
                            changed.push(Source::Answer(question.clone()));
                        }
                    }
                    Dependent::Answer(_) => {}
                }
            }
        }
        Some(())
    }
}
