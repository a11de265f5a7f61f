//! A bundle's candidates in the order of a window's plan. They are sorted once, and each window then finds the few
//! that it watches by binary search, however large the transaction. Keys that a collation must compare are
//! instead sorted as the windows go, in a [tournament](crate::tournament).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use sv_model::{Group, Position, SortKey};

use crate::budget::Budget;
use crate::event::Candidate;
use crate::ids::{Map, Set};
use crate::plan::SharedPlan;
use crate::tournament::Tournament;

/// A candidate under its old key or its new one.
pub struct Entry {
    /// It is `None` for the small transactions, which are sorted together.
    run: Option<Position>,
    pub key: SortKey,
    pub candidate: Arc<Candidate>,
}

impl AsRef<SortKey> for Entry {
    fn as_ref(&self) -> &SortKey {
        &self.key
    }
}

impl Entry {
    /// Whether all the entries that it is sorted with are of its transaction.
    pub fn is_sorted_apart(&self) -> bool {
        self.run.is_some()
    }
}

#[derive(Default)]
pub struct SortedCandidates {
    /// By run, and then by key.
    pub entries: Vec<Entry>,
    /// If any key is [collated](SortKey::is_collated), each run is here instead.
    pub tournaments: Vec<Tournament<Entry>>,
    /// Those whose keys are [costly](SortKey::is_costly). Even one comparison is long, so each window looks at these one by one.
    pub costly: Vec<Entry>,
    /// Those that have no key. That is an error only for the windows whose filters admit them.
    pub unsortable: Vec<Arc<Candidate>>,
    groups: OnceLock<Set<Group>>,
}

impl SortedCandidates {
    pub fn new<'c>(
        plan: &SharedPlan,
        candidates: impl Iterator<Item = &'c Arc<Candidate>>,
    ) -> SortedCandidates {
        let (mut sorted, order, large) =
            (SortedCandidates::default(), plan.order(), &plan.tuning.sorted_apart);
        for candidate in candidates {
            match candidate.sort_keys(order) {
                Err(_) => sorted.unsortable.push(candidate.clone()),
                Ok([old, new]) => {
                    sorted.entries.extend((old.iter().filter(|_| old != new).chain(new)).map(|key| Entry {
                        run: None,
                        key: key.clone(),
                        candidate: candidate.clone(),
                    }))
                }
            }
        }
        sorted.costly.extend(sorted.entries.extract_if(.., |entry| entry.key.is_costly()));
        if sorted.entries.len() > large.get() {
            let mut counts = Map::<Position, usize>::default();
            sorted.entries.iter().for_each(|entry| *counts.entry(entry.candidate.position).or_default() += 1);
            for Entry { run, candidate, .. } in &mut sorted.entries {
                *run = Some(candidate.position).filter(|position| large.is_exceeded_by(counts[position]));
            }
        }
        if sorted.entries.iter().any(|entry| entry.key.is_collated()) {
            let mut runs = BTreeMap::<_, Vec<_>>::new();
            for entry in std::mem::take(&mut sorted.entries) {
                runs.entry(entry.run).or_default().push(entry);
            }
            sorted.tournaments.extend(runs.into_values().map(Tournament::new));
        }
        sorted.entries.sort_by(|a, b| (a.run, &a.key).cmp(&(b.run, &b.key)));
        sorted
    }

    /// The groups of all the candidates.
    pub fn groups(&self) -> &Set<Group> {
        self.groups.get_or_init(|| {
            let collated = self.tournaments.iter().flat_map(|it| &it.entries);
            let keyed = self.entries.iter().chain(collated).chain(&self.costly);
            let all = keyed.map(|entry| &entry.candidate).chain(&self.unsortable);
            let mut groups = Set::default();
            all.for_each(|candidate| _ = groups.insert(candidate.group.clone()));
            groups
        })
    }

    /// Whether any of them may concern a window that watches these keys. It is true if the budget runs out.
    pub fn is_watched(&self, watched: &Range<&SortKey>, budget: &mut Budget) -> bool {
        !self.unsortable.is_empty()
            || !self.costly.is_empty()
            || self.seek(0, watched).is_some()
            || self
                .tournaments
                .iter()
                .any(|it| !matches!(it.seek(&mut 0, watched, budget), Poll::Ready(None)))
    }

    /// The place of the first entry from `place` on whose key is watched.
    pub fn seek(&self, mut place: usize, watched: &Range<&SortKey>) -> Option<usize> {
        loop {
            let (Entry { run, key, .. }, rest) = (self.entries.get(place)?, &self.entries[place..]);
            place += match key {
                key if key >= watched.end => rest.partition_point(|other| other.run == *run),
                key if key >= watched.start => return Some(place),
                _ => rest.partition_point(|other| other.run == *run && other.key < *watched.start),
            };
        }
    }

    /// Whether the entry's transaction is sorted apart, and has so many more entries before a key.
    pub fn has_run(&self, place: usize, count: usize, end: &SortKey) -> bool {
        let run = self.entries[place].run;
        run.is_some() && self.entries.get(place + count).is_some_and(|it| it.run == run && it.key < *end)
    }

    /// The place of the next entry that may be of another transaction than this one.
    pub fn skip_transaction(&self, place: usize) -> usize {
        match self.entries[place].run {
            None => place + 1,
            run => self.entries.partition_point(|other| other.run <= run),
        }
    }
}
