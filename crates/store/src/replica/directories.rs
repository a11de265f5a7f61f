//! The [directories](Directory) that this node keeps current from the log. They are only in memory, and cover all shards.
//!
//! The node collects the keys of changes from before it asks for a scan or a peer's copy. A row that existed at any
//! later position is then either in that answer, or in a change that was collected.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use sv_model::{Arrangement, ArrangementId, Change, Directory, Group, KeyFilter, Position};
use sv_ports::{Outage, StoreError};

use super::Replica;

#[derive(Default)]
pub struct Directories(Mutex<BTreeMap<ArrangementId, (Arrangement, Keys)>>);

enum Keys {
    Collecting { hashes: BTreeSet<u64>, most: usize },
    Complete(Directory),
}

/// Where the collecting of an arrangement's keys began.
pub struct Collecting {
    pub arrangement: Arrangement,
    pub since: Position,
    /// The last transaction that was not collected whole. A scan is of use only if it saw this.
    pub missed: Position,
}

impl Directories {
    /// Forgets the arrangement's directory, and collects up to `most` keys for a new one.
    pub fn begin(replica: &Replica, id: ArrangementId, most: usize) -> Result<Collecting, StoreError> {
        let _writer = replica.writer();
        let coverage = replica.coverage();
        let (arrangement, _) = coverage.catalog.arrangements.get(&id).cloned().ok_or(Outage::Stale)?;
        let keys = Keys::Collecting { hashes: BTreeSet::new(), most };
        replica.directories.0.lock().insert(id, (arrangement.clone(), keys));
        let since = coverage.mark.position;
        Ok(Collecting { arrangement, since, missed: coverage.last.map_or(since, |last| last.position) })
    }

    /// Adds what has been collected. It fails if that was dropped meanwhile.
    pub fn complete(&self, id: ArrangementId, mut directory: Directory) -> Result<(), StoreError> {
        let mut all = self.0.lock();
        let (_, keys) = all.get_mut(&id).ok_or(Outage::Stale)?;
        if let Keys::Collecting { hashes, .. } = keys {
            hashes.iter().for_each(|hash| directory.keys.insert(*hash));
            *keys = Keys::Complete(directory);
        }
        Ok(())
    }

    pub fn forget(&self, unwanted: impl Fn(&ArrangementId) -> bool) {
        self.0.lock().retain(|id, _| !unwanted(id));
    }

    /// The writer calls it before the replica's mark passes the changes.
    pub(super) fn add(&self, changes: &[Change]) {
        self.0.lock().retain(|_, (arrangement, keys)| match keys {
            Keys::Complete(directory) => {
                // A row that keeps its key is in the directory already.
                let keeps_key = |change: &Change| {
                    change
                        .old
                        .as_ref()
                        .zip(change.new.as_ref())
                        .is_some_and(|it| arrangement.by.is_same_in(it.0, it.1))
                };
                changes.iter().filter(|it| !keeps_key(it)).for_each(|it| directory.add(arrangement, it));
                true
            }
            Keys::Collecting { hashes, most } => {
                for change in changes.iter().filter(|change| change.table == arrangement.table) {
                    change.each_key(&arrangement.by, |key| _ = hashes.insert(KeyFilter::hash(key)));
                }
                hashes.len() <= *most
            }
        });
    }

    pub fn with<T>(&self, id: ArrangementId, look: impl FnOnce(&Directory) -> Option<T>) -> Option<T> {
        match self.0.lock().get(&id)? {
            (_, Keys::Complete(directory)) => look(directory),
            (_, Keys::Collecting { .. }) => None,
        }
    }

    /// Takes out the groups that certainly had no rows at the position, which the replica must have applied.
    pub fn take_empty(&self, id: ArrangementId, groups: &mut Vec<Group>, at: Position) -> Vec<Group> {
        let take = |Directory { since, keys }: &Directory| {
            let is_empty = |group: &mut Group| !keys.may_have(KeyFilter::hash(group.key.encoded()));
            (*since <= at).then(|| groups.extract_if(.., is_empty).collect())
        };
        self.with(id, take).unwrap_or_default()
    }

    /// The size of the directories of all arrangements but that one.
    pub fn bytes_without(&self, id: Option<ArrangementId>) -> usize {
        let bytes = |keys: &Keys| if let Keys::Complete(it) = keys { it.keys.bytes() } else { 0 };
        self.0.lock().iter().filter(|(other, _)| Some(**other) != id).map(|(_, (_, keys))| bytes(keys)).sum()
    }
}
