//! A bundle's candidates in the order of a window's plan. They are sorted once, and each window then finds the few
//! that it watches by binary search, however large the transaction.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use sv_model::{Group, Order, Position, SortKey};

use crate::event::Candidate;
use crate::ids::{Map, Set};

/// A transaction with more candidates than this is sorted apart, so that a window can stop part of the way through it.
const LARGE_TRANSACTION: usize = 64;

/// A candidate under its old key or its new one.
pub struct Entry {
    /// It is `None` for the small transactions, which are sorted together.
    run: Option<Position>,
    pub key: SortKey,
    pub candidate: Arc<Candidate>,
}

#[derive(Default)]
pub struct SortedCandidates {
    /// By run, and then by key.
    pub entries: Vec<Entry>,
    /// Those whose keys are [costly](SortKey::is_costly). A sort cannot pause, so each window looks at these one by one.
    pub costly: Vec<Entry>,
    /// Those that have no key. That is an error only for the windows whose filters admit them.
    pub unsortable: Vec<Arc<Candidate>>,
    groups: OnceLock<Set<Group>>,
}

impl SortedCandidates {
    pub fn new<'c>(order: &Order, candidates: impl Iterator<Item = &'c Arc<Candidate>>) -> SortedCandidates {
        let mut sorted = SortedCandidates::default();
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
        if sorted.entries.len() > LARGE_TRANSACTION {
            let mut counts = Map::<Position, usize>::default();
            sorted.entries.iter().for_each(|entry| *counts.entry(entry.candidate.position).or_default() += 1);
            for Entry { run, candidate, .. } in &mut sorted.entries {
                *run = Some(candidate.position).filter(|position| counts[position] > LARGE_TRANSACTION);
            }
        }
        sorted.entries.sort_by(|a, b| (a.run, &a.key).cmp(&(b.run, &b.key)));
        sorted
    }

    /// The groups of all the candidates.
    pub fn groups(&self) -> &Set<Group> {
        self.groups.get_or_init(|| {
            let all =
                self.entries.iter().chain(&self.costly).map(|entry| &entry.candidate).chain(&self.unsortable);
            let mut groups = Set::default();
            all.for_each(|candidate| _ = groups.insert(candidate.group.clone()));
            groups
        })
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

    /// The place of the next entry that may be of another transaction than this one.
    pub fn skip_transaction(&self, place: usize) -> usize {
        match self.entries[place].run {
            None => place + 1,
            run => self.entries.partition_point(|other| other.run <= run),
        }
    }
}
