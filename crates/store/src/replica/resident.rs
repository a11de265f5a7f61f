//! The groups whose rows are on disk and kept current.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use sv_model::{Group, Row};

use super::Replica;
use super::apply::Writer;
use super::space::Space;
use crate::disk::{DiskError, Volume, Writes};

const RESIDENT: u8 = b'h';

#[derive(Default)]
pub struct Resident {
    groups: HashMap<Group, ResidentGroup, FixedState>,
    bytes: AtomicU64,
    /// Counts the times that the bounds were enforced.
    tick: AtomicU32,
}

pub struct ResidentGroup {
    /// The key of its record. Groups are numbered as they come to be resident, so a peer can ask for the new ones.
    number: u64,
    pub space: Space,
    /// An estimate: a change that is laid over a fill, or replayed after a crash, can count twice.
    bytes: AtomicU64,
    read_at: AtomicU32,
}

fn record_key(number: u64) -> Vec<u8> {
    [&[RESIDENT][..], &number.to_be_bytes()].concat()
}

fn record(number: u64, group: &Group, space: Space, bytes: u64, writes: &mut Writes) {
    let value = postcard::to_stdvec(&(group, space, bytes)).expect("plain data encodes");
    writes.insert(record_key(number), Some(value.into()));
}

pub fn stored_bytes(row: Option<&Row>) -> u64 {
    row.map_or(0, |row| row.encoded().len() as u64)
}

impl Resident {
    /// Visits the groups on disk in the order of their numbers, starting at `from`.
    pub fn scan(
        volume: &dyn Volume,
        from: u64,
        mut visit: impl FnMut(u64, Group, Space, u64) -> ControlFlow<()>,
    ) -> Result<(), DiskError> {
        let mut result = Ok(());
        volume.scan(&record_key(from)[..]..&[RESIDENT + 1], &mut |key, value| match postcard::from_bytes(
            value,
        ) {
            Ok((group, space, bytes)) => {
                visit(key.last_chunk().map_or(0, |number| u64::from_be_bytes(*number)), group, space, bytes)
            }
            Err(error) => {
                result = Err(error.into());
                ControlFlow::Break(())
            }
        })?;
        result
    }

    pub fn count(&self) -> usize {
        self.groups.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn get(&self, group: &Group) -> Option<&ResidentGroup> {
        self.groups.get(group)
    }

    /// The same for a reader, which keeps the group warm.
    pub fn read(&self, group: &Group) -> Option<Space> {
        let entry = self.get(group)?;
        entry.read_at.store(self.tick.load(Relaxed), Relaxed);
        Some(entry.space)
    }

    pub fn insert(&mut self, number: u64, group: Group, space: Space, bytes: u64) {
        *self.bytes.get_mut() += bytes;
        let read_at = AtomicU32::new(self.tick.load(Relaxed));
        self.groups.insert(group, ResidentGroup { number, space, bytes: AtomicU64::new(bytes), read_at });
    }

    /// Accounts for one row replacing another.
    pub fn resize(&self, group: &Group, entry: &ResidentGroup, rows: [Option<&Row>; 2], writes: &mut Writes) {
        let before = entry.bytes.load(Relaxed);
        let after = (before + stored_bytes(rows[1])).saturating_sub(stored_bytes(rows[0]));
        entry.bytes.store(after, Relaxed);
        self.bytes.fetch_add(after.wrapping_sub(before), Relaxed);
        // The size on disk is only rewritten when one of its four leading bits changes.
        if (before ^ after) > before.max(after) >> 4 {
            record(entry.number, group, entry.space, after, writes);
        }
    }
}

impl Replica {
    pub fn holds(&self, group: &Group) -> bool {
        self.resident.read().get(group).is_some()
    }

    /// The size of those of the groups that are resident.
    pub fn resident_bytes_of(&self, groups: &[Group]) -> u64 {
        let resident = self.resident.read();
        groups.iter().filter_map(|group| resident.get(group)).map(|entry| entry.bytes.load(Relaxed)).sum()
    }

    /// The rows in the spaces must be current at the mark.
    pub(super) fn hold_groups(
        &self,
        writer: &mut Writer,
        groups: Vec<(Group, Space, u64)>,
    ) -> Result<(), DiskError> {
        let mut writes = Writes::new();
        let first = writer.next_resident;
        writer.next_resident += groups.len() as u64;
        for (number, (group, space, bytes)) in (first..).zip(&groups) {
            record(number, group, *space, *bytes, &mut writes);
        }
        self.write_rows(writer, writes, self.coverage().mark)?;
        let mut resident = self.resident.write();
        for (number, (group, space, bytes)) in (first..).zip(groups) {
            resident.insert(number, group, space, bytes);
        }
        Ok(())
    }

    pub(super) fn release_groups(
        &self,
        _: &mut Writer,
        unwanted: impl Fn(&Group, &ResidentGroup) -> bool,
    ) -> Result<(), DiskError> {
        let (mut numbers, mut spaces) = (Vec::new(), Vec::new());
        let mut resident = self.resident.write();
        let Resident { groups, bytes, .. } = &mut *resident;
        for (_, entry) in groups.extract_if(|group, entry| unwanted(group, entry)) {
            *bytes.get_mut() -= entry.bytes.into_inner();
            numbers.push(entry.number);
            spaces.push(entry.space);
        }
        drop(resident);
        numbers.sort_unstable();
        spaces.sort_unstable();
        // The records go before the rows, or a crash could leave a group resident with half of its rows.
        for numbers in numbers.chunks(4096) {
            self.volume.write(numbers.iter().map(|number| (record_key(*number), None)).collect())?;
        }
        for run in spaces.chunk_by(|one, next| one + 1 == *next) {
            self.spaces.discard(run[0]..run[0] + run.len() as u64);
        }
        Ok(())
    }

    /// Once a bound is passed, releases the coldest groups until a tenth of it is free.
    pub(super) fn evict(&self) -> Result<(), DiskError> {
        let (max_bytes, max_count) = (self.config.max_resident_bytes, self.config.max_resident_groups);
        let resident = self.resident.read();
        resident.tick.fetch_add(1, Relaxed);
        let (mut bytes, mut count) = (resident.bytes(), resident.count());
        if bytes <= max_bytes && count <= max_count {
            return Ok(());
        }
        let age = |entry: &ResidentGroup| (entry.read_at.load(Relaxed), entry.space);
        let mut by_age: Vec<_> =
            resident.groups.values().map(|entry| (age(entry), entry.bytes.load(Relaxed))).collect();
        drop(resident);
        by_age.sort_unstable();
        let mut newest = (0, 0);
        for (age, size) in by_age {
            if bytes <= max_bytes - max_bytes / 10 && count <= max_count - max_count / 10 {
                break;
            }
            (newest, bytes, count) = (age, bytes.saturating_sub(size), count - 1);
            metrics::counter!("sharedview_store_evictions_total").increment(1);
        }
        self.release_groups(&mut self.writer.lock(), |_, entry| age(entry) <= newest)
    }
}
