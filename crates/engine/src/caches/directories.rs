//! Which groups have no rows, and so need not be read.
//!
//! A team may have 50,000 projects of which ten have tasks, and may gain hundreds more each second. Once a node has read
//! many empty groups of an arrangement, it asks the store for the arrangement's [`Directory`]. It collects keys from the
//! log while it waits, and adds them to the answer. From then on, a key that is absent names an empty group.
//!
//! So a directory is dropped whole, and never by entry. That happens if rows can have changed without being streamed.

use std::collections::BTreeMap;
use std::sync::Arc;

use sv_model::{
    Arrangement, ArrangementId, Catalog, Directory, Group, KeyFilter, KeyedBatch, Position, planted,
};

use crate::ids::Set;
use crate::interface::{Fetch, FetchId, ReadFailure};
use crate::tuning::Tuning;

/// The memory of one hash in a set.
const HASH_BYTES: usize = 16;

struct Entry {
    arrangement: Arrangement,
    /// How many empty groups have been read since the last directory came.
    empty_reads: usize,
    directory: Option<Directory>,
    /// The fetch that is under way, and the hashes of the keys that rows have entered since it began.
    fetch: Option<(FetchId, Set<u64>)>,
    /// How many ticks must pass before the next fetch.
    pause: u64,
}

impl Entry {
    fn bytes(&self) -> usize {
        self.directory.as_ref().map_or(0, |it| it.keys.bytes())
            + self.fetch.as_ref().map_or(0, |(_, hashes)| hashes.len() * HASH_BYTES)
    }
}

pub struct Directories {
    tuning: Arc<Tuning>,
    entries: BTreeMap<ArrangementId, Entry>,
}

impl Directories {
    pub fn new(tuning: Arc<Tuning>) -> Directories {
        Directories { tuning, entries: BTreeMap::new() }
    }

    pub fn bytes(&self) -> usize {
        self.entries.values().map(Entry::bytes).sum()
    }

    /// Whether the group is known to be empty at this position, and at every later one that has been applied.
    pub fn is_empty_from(&self, group: &Group, position: Position) -> bool {
        let directory = self.entries.get(&group.arrangement).and_then(|entry| entry.directory.as_ref());
        directory.is_some_and(|Directory { since, keys }| {
            (*since <= position || planted!("directory-backdated"))
                && !keys.may_have(KeyFilter::hash(group.key.encoded()))
        })
    }

    /// Notes that a read has found one of the arrangement's groups empty.
    pub fn count_empty(&mut self, catalog: &Catalog, id: ArrangementId) {
        let Some((arrangement, _)) = catalog.arrangements.get(&id) else { return };
        let entry = self.entries.entry(id).or_insert_with(|| Entry {
            arrangement: arrangement.clone(),
            empty_reads: 0,
            directory: None,
            fetch: None,
            pause: 0,
        });
        entry.empty_reads += 1;
    }

    pub fn apply(&mut self, batch: &KeyedBatch) {
        for Entry { arrangement: Arrangement { table, by }, directory, fetch, .. } in
            self.entries.values_mut().filter(|it| it.directory.is_some() || it.fetch.is_some())
        {
            batch.each_key(*table, by, |key| {
                // The keys of the old row are there already.
                if key.may_be_new
                    && !(planted!("directory-misses-an-update") && batch.change(key.of).1.old.is_some())
                {
                    let hash = KeyFilter::hash(key.encoded);
                    directory.iter_mut().for_each(|it| it.keys.insert(hash));
                    fetch.iter_mut().for_each(|(_, hashes)| _ = hashes.insert(hash));
                }
            });
        }
    }

    /// A truncation, a rewrite of a key's column or a restore can change groups without any change in the log.
    pub fn migrate(&mut self, before: &Catalog, after: &Catalog) {
        self.entries.retain(|_, Entry { arrangement, .. }| {
            let versions = |catalog: &Catalog| {
                let table = catalog.tables.get(&arrangement.table)?;
                let columns = arrangement.by.0.iter().map(|(slot, _)| table.column(*slot));
                let columns =
                    columns.map(|it| it.map(|it| (it.schema_version, it.altered_at, it.is_omitted)));
                let start = catalog.start_of(arrangement)?;
                Some((start, table.schema_version, Vec::from_iter(columns), catalog.lineage.current()))
            };
            versions(before) == versions(after)
        });
    }

    /// Drops the largest directories until the rest fit.
    pub fn tick(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.pause = entry.pause.saturating_sub(1));
        while self.tuning.directory_bytes.is_exceeded_by(self.bytes()) {
            let largest = self.entries.values_mut().max_by_key(|entry| entry.bytes()).expect("one has bytes");
            (largest.directory, largest.fetch, largest.pause) = (None, None, self.tuning.cache_rest.ticks());
        }
    }

    /// A directory that has become crowded stays in use until a larger one has come.
    pub fn next_fetch(&mut self, id: FetchId, through: Position) -> Option<Fetch> {
        let is_due = |entry: &Entry| {
            entry.pause == 0
                && entry.fetch.is_none()
                && entry.directory.as_ref().is_none_or(|it| it.keys.is_crowded())
                && self.tuning.empty_reads.is_reached_by(entry.empty_reads)
        };
        let (&arrangement, entry) = self.entries.iter_mut().find(|(_, entry)| is_due(entry))?;
        entry.fetch = Some((id, Set::default()));
        let room = self.tuning.directory_bytes.get() + entry.bytes();
        Some(Fetch::Directory { arrangement, through, limit_bytes: room.saturating_sub(self.bytes()) })
    }

    pub fn take(&mut self, id: FetchId, answer: Result<Directory, ReadFailure>) {
        let mut entries = self.entries.values_mut();
        let asker = entries.find_map(|entry| Some((entry.fetch.take_if(|(own, _)| *own == id)?.1, entry)));
        let Some((hashes, entry)) = asker else { return };
        match answer {
            Ok(mut directory) => {
                let hashes = hashes.into_iter().filter(|_| !planted!("directory-misses-its-wait"));
                hashes.for_each(|hash| directory.keys.insert(hash));
                (entry.directory, entry.empty_reads) = (Some(directory), 0);
                entry.pause = self.tuning.fetch_pause.ticks();
            }
            Err(failure) => entry.pause = super::pause_after(failure, &self.tuning),
        }
    }
}
