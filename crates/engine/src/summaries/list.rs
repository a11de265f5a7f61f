//! The first rows of some groups in an order, with their versions. It does not know when each group is in the view.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sv_model::{Key, Position, Row, SortKey, planted};

use crate::budget::Budget;
use crate::event::Candidate;
use crate::plan::SharedPlan;

/// The position at which a row that is still current is replaced.
const NEVER: Position = Position(u64::MAX);
/// What a version takes besides its text and its key.
const VERSION_BYTES: usize = 160;

pub struct Version {
    pub row: Row,
    pub group: Key,
    /// It is zero if the row was written before its group was followed.
    pub written: Position,
}

pub struct List {
    /// By key, and then by the position at which each was replaced.
    versions: BTreeMap<(SortKey, Position), Version>,
    /// Nothing is known of the rows from this key on. It only ever moves earlier.
    end: SortKey,
    /// The changes to rows before the end, oldest first.
    pub changes: VecDeque<Arc<Candidate>>,
    bytes: usize,
}

fn bytes_of(key: &SortKey, version: &Version) -> usize {
    VERSION_BYTES + key.bytes() + version.row.encoded().len()
}

impl List {
    pub fn new() -> List {
        List { versions: BTreeMap::new(), end: SortKey::all().end, changes: VecDeque::new(), bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn end(&self) -> &SortKey {
        &self.end
    }

    /// The rows that are current at a position, in order.
    pub fn at(&self, position: Position) -> impl Iterator<Item = (&SortKey, &Version)> {
        let current = self.all().filter(move |(_, it, replaced)| (it.written..*replaced).contains(&position));
        current.map(|(key, version, _)| (key, version))
    }

    /// Every version, with the position at which it was replaced.
    pub fn all(&self) -> impl ExactSizeIterator<Item = (&SortKey, &Version, Position)> {
        self.versions.iter().map(|((key, replaced), version)| (key, version, *replaced))
    }

    fn insert(&mut self, key: SortKey, replaced: Position, version: Version) {
        self.bytes += bytes_of(&key, &version);
        self.versions.insert((key, replaced), version);
    }

    /// Takes in a change to the candidate's group. It is `None` if the rows cannot be ordered within the budget.
    pub fn apply(&mut self, plan: &SharedPlan, change: &Arc<Candidate>, budget: &mut Budget) -> Option<()> {
        let (by, Candidate { position, group, .. }) = (&plan.only_index()?.by, &**change);
        let (keys, mut is_near) = (change.sort_keys(plan.order()).ok()?, false);
        for (is_new, key, row) in [(false, &keys[0], &change.before), (true, &keys[1], &change.after)] {
            let Some((key, row)) = key.as_ref().zip(row.as_ref()) else { continue };
            budget.spend(key.comparison_work()).filter(|()| !key.is_costly())?;
            if *key >= self.end || !plan.outer().admits(row) {
                continue;
            }
            is_near = true;
            budget.spend(1 + key.comparison_work() * 2 * (self.versions.len() + 1).ilog2() as usize)?;
            let version = |written| Version { row: row.clone(), group: group.key.clone(), written };
            if !by.has_key(row, &group.key) {
                continue;
            }
            // A row that changes groups has a candidate for each, and either may come first.
            let [replaced, current] = [*position, NEVER].map(|at| (key.clone(), at));
            if self.versions.get(&current).is_some_and(|it| it.written < *position) {
                let old = self.versions.remove(&current).expect("it was just seen");
                self.versions.insert(replaced, old);
            } else if !is_new
                && !self.versions.contains_key(&replaced)
                && !planted!("summary-forgets-unread-rows")
            {
                // The group has yet to be read, and that read may not show this version.
                self.insert(key.clone(), *position, version(Position::default()));
            }
            if is_new {
                self.insert(key.clone(), NEVER, version(*position));
            }
        }
        if is_near {
            self.bytes += change.bytes();
            self.changes.push_back(change.clone());
        }
        Some(())
    }

    /// Takes in a row that the store had at a position. Every later change to its group must have been applied.
    pub fn load(&mut self, at: Position, key: SortKey, group: &Key, row: &Row) {
        let later = (key.clone(), Position(at.0 + 1))..=(key.clone(), NEVER);
        if key < self.end && self.versions.range(later).next().is_none() {
            let version = Version { row: row.detached(), group: group.clone(), written: Position::default() };
            self.insert(key, NEVER, version);
        }
    }

    /// Forgets the rows from a key on. Their memory is counted until the next [trim](List::trim).
    pub fn end_at(&mut self, key: SortKey) {
        if key < self.end {
            self.versions.split_off(&(key.clone(), Position::default()));
            self.end = key;
        }
    }

    /// Forgets the history up to a position, and the groups that are no longer followed.
    pub fn trim(&mut self, since: Position, is_followed: impl Fn(&Key) -> bool) {
        self.versions.retain(|(_, replaced), it| *replaced > since && is_followed(&it.group));
        self.changes.drain(..self.changes.partition_point(|it| it.position <= since));
        self.bytes = self.all().map(|(key, version, _)| bytes_of(key, version)).sum::<usize>()
            + self.changes.iter().map(|it| it.bytes()).sum::<usize>();
    }

    /// The key that follows so many rows which have not changed since a position, in groups that pass the test.
    pub fn key_after(&self, rows: usize, since: Position, stays: impl Fn(&Key) -> bool) -> Option<SortKey> {
        let mut lasting =
            self.all().filter(|(_, it, end)| it.written <= since && *end == NEVER && stays(&it.group));
        lasting.nth(rows).map(|(key, ..)| key.clone())
    }
}
