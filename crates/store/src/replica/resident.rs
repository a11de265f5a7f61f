//! The resident groups: those whose rows are on this disk, and are kept current from the log.
//!
//! Most of them may have no rows, since a subquery's values each name a group whether or not any row has that
//! value. Such a group has one small record on disk, and reading it touches only memory.

use std::cmp::Ordering;
use std::collections::{HashMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use foldhash::fast::FixedState;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use sv_model::{Group, Key, Position, Row, format};
use sv_ports::Shard;

use super::cached_rows::{CachedRows, KeyedRows};
use super::shared::{References, SharedRow, SharedRows};
use super::space::{Space, Spaces};
use crate::Config;
use crate::disk::{DiskError, Volume, WriteBatch};

const KEY_PREFIX: u8 = b'h';
/// Eviction frees one part in this many. Fills and the log wait behind its writes, so it must not free much at once.
const FREED_FRACTION: u64 = 50;
/// Keys are kept in memory. So a group counts once more among the groups for each time that its key has this size.
const LONG_KEY_BYTES: u64 = 128;

pub struct ResidentGroups {
    pub spaces: Arc<Spaces>,
    pub shared: Arc<SharedRows>,
    volume: Arc<dyn Volume>,
    /// A table for each shard, so that neither growing one nor evicting from it stops the log for long.
    shards: Vec<Mutex<ShardTable>>,
    next_number: AtomicU64,
    /// The clock by which groups age. It ticks with each save.
    tick: AtomicU32,
    max_bytes: u64,
    max_groups: u64,
    /// The bound on each shard's cached rows.
    max_cached_bytes: usize,
}

#[derive(Default)]
struct ShardTable {
    groups: HashMap<Group, ResidentEntry, FixedState>,
    totals: Totals,
    /// The groups whose rows are cached, each with the tick at which it joined the queue.
    cached: VecDeque<(Group, u32)>,
    cached_bytes: usize,
}

impl ShardTable {
    /// Drops cached rows, the oldest first. A group that has been read since it joined the queue joins it again.
    fn trim_cache(&mut self, max_bytes: usize, now: u32) {
        while self.cached_bytes > max_bytes
            && let Some((group, queued_at)) = self.cached.pop_front()
        {
            let entry = self.groups.get_mut(&group).expect("a released group leaves the queue");
            if entry.read_at.min(now) > queued_at {
                self.cached.push_back((group, now));
            } else {
                self.cached_bytes -= entry.cached.take().map_or(0, |rows| rows.bytes);
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub groups: u64,
    groups_with_rows: u64,
    /// The number of groups, where one with a long key counts as several.
    weight: u64,
    pub bytes: u64,
}

struct ResidentEntry {
    /// The key of its record. Groups are numbered as they become resident, so that a peer can ask for the new ones.
    number: u64,
    location: Location,
    /// The group has a record only while this is empty.
    references: References,
    cached: Option<Box<CachedRows>>,
    filled_at: u32,
    read_at: u32,
}

/// Where a resident group's rows are.
#[derive(Clone, Copy)]
pub struct Location {
    pub space: Space,
    /// An estimate of their size, since a change that is replayed can count twice. It is zero exactly if no row
    /// was ever written to the space.
    pub bytes: u64,
    /// No transaction after this position has changed the group. It moves before the rows on disk do.
    pub changed_at: Position,
}

/// A resident group's record on disk.
#[derive(Serialize, Deserialize)]
pub struct GroupRecord {
    #[serde(with = "format::packed")]
    pub group: Group,
    space: Space,
    bytes: u64,
}

fn record_key(number: u64) -> Vec<u8> {
    [&[KEY_PREFIX][..], &number.to_be_bytes()].concat()
}

fn add_record(writes: &mut WriteBatch, number: u64, group: &Group, Location { space, bytes, .. }: Location) {
    let record = format::append(Vec::with_capacity(64), &GroupRecord { group: group.clone(), space, bytes });
    writes.insert(record_key(number), Some(record.into()));
}

pub fn stored_bytes(row: Option<&Row>) -> u64 {
    row.map_or(0, |row| row.encoded().len() as u64)
}

/// What the group's key adds to its size. Only a long key adds anything.
pub fn long_key_bytes(group: &Group) -> u64 {
    Some(group.key.encoded().len() as u64).filter(|bytes| *bytes >= LONG_KEY_BYTES).unwrap_or(0)
}

impl Totals {
    fn add(&mut self, other: Totals) {
        self.groups += other.groups;
        self.groups_with_rows += other.groups_with_rows;
        self.weight += other.weight;
        self.bytes += other.bytes;
    }

    fn remove(&mut self, other: Totals) {
        self.groups -= other.groups;
        self.groups_with_rows -= other.groups_with_rows;
        self.weight -= other.weight;
        self.bytes -= other.bytes;
    }
}

impl ResidentEntry {
    /// What the group counts for, without the shared rows.
    fn totals(&self, group: &Group) -> Totals {
        let (row_bytes, key_bytes) = (self.location.bytes, long_key_bytes(group));
        Totals {
            groups: 1,
            groups_with_rows: u64::from(row_bytes > 0),
            weight: 1 + key_bytes / LONG_KEY_BYTES,
            bytes: row_bytes.saturating_sub(self.references.saved_bytes()) + key_bytes,
        }
    }

    /// About what releasing the group would free.
    fn freed(&self, group: &Group) -> Totals {
        let own = self.totals(group);
        Totals { bytes: own.bytes + self.references.share_of_bytes(), ..own }
    }

    /// A flood of empty groups that are each read once must not push out the groups that are in use.
    fn has_been_useful(&self) -> bool {
        self.location.bytes > 0 || self.read_at > self.filled_at + 1
    }
}

impl ResidentGroups {
    /// Numbers from `first_number` on must never have been used on this volume, and no row on it may be of a later
    /// transaction than `changed_at`.
    pub fn open(
        volume: Arc<dyn Volume>,
        config: &Config,
        first_number: u64,
        changed_at: Position,
    ) -> Result<ResidentGroups, DiskError> {
        let spaces = Spaces::new(first_number);
        let resident = ResidentGroups {
            shared: SharedRows::new(volume.clone(), spaces.clone(), config.chunk_bytes),
            spaces,
            volume,
            shards: Shard::all().map(|_| Mutex::default()).collect(),
            next_number: first_number.into(),
            tick: AtomicU32::new(0),
            max_bytes: config.max_resident_bytes,
            max_groups: config.max_resident_groups as u64,
            max_cached_bytes: config.cached_row_bytes / Shard::all().count(),
        };
        let mut used = Vec::new();
        resident.scan(0, |number, GroupRecord { group, space, bytes }| {
            resident.insert(number, group, Location { space, bytes, changed_at }, References::default());
            used.push(space);
            ControlFlow::Continue(())
        })?;
        resident.spaces.discard_all_but(used);
        Ok(resident)
    }

    /// Visits the records on disk in the order of their numbers, starting at `from`.
    pub fn scan(
        &self,
        from: u64,
        mut visit: impl FnMut(u64, GroupRecord) -> ControlFlow<()>,
    ) -> Result<(), DiskError> {
        let mut failure = None;
        self.volume.scan(&record_key(from)[..]..&[KEY_PREFIX + 1], &mut |key, value| {
            let number = key.last_chunk().map_or(0, |number| u64::from_be_bytes(*number));
            let record = format::decode(value).map_err(|error| failure = Some(error));
            record.map_or(ControlFlow::Break(()), |record| visit(number, record))
        })?;
        failure.map_or(Ok(()), |error| Err(error.into()))
    }

    fn table(&self, group: &Group) -> MutexGuard<'_, ShardTable> {
        self.shards[Shard::of(group).index()].lock()
    }

    pub fn totals(&self) -> Totals {
        let mut totals = Totals { bytes: self.shared.bytes(), ..Totals::default() };
        self.shards.iter().for_each(|table| totals.add(table.lock().totals));
        totals
    }

    /// Whether to copy more groups that nobody here has asked for. Eviction stops well above this, so a node does not
    /// take back what it has evicted.
    pub fn has_room(&self) -> bool {
        let totals = self.totals();
        totals.bytes < self.max_bytes / 5 * 4 && totals.groups_with_rows < self.max_groups / 5 * 4
    }

    pub fn get(&self, group: &Group) -> Option<Location> {
        self.table(group).groups.get(group).map(|entry| entry.location)
    }

    pub fn contains(&self, group: &Group) -> bool {
        self.get(group).is_some()
    }

    /// Like `get`, but also counts as a use of the group.
    pub fn read(&self, group: &Group) -> Option<Location> {
        let mut table = self.table(group);
        let entry = table.groups.get_mut(group)?;
        entry.read_at = self.tick.load(Relaxed);
        Some(entry.location)
    }

    pub fn cached<T>(&self, group: &Group, read: impl FnOnce(&CachedRows) -> Option<T>) -> Option<T> {
        read(self.table(group).groups.get(group)?.cached.as_ref()?)
    }

    /// Offers all the rows that the group had at an applied position. They are cached if they are few, and still current.
    pub(super) fn cache(&self, group: &Group, (read, at): (Location, Position), rows: &KeyedRows) {
        if read.bytes > self.max_cached_bytes as u64 / 4 {
            return;
        }
        let (table, now) = (&mut *self.table(group), self.tick.load(Relaxed));
        let Some(ResidentEntry { location, cached: cached @ None, .. }) = table.groups.get_mut(group) else {
            return;
        };
        if location.space == read.space && location.changed_at <= at {
            table.cached_bytes +=
                cached.insert(CachedRows::new(rows.clone(), location.changed_at).into()).bytes;
            table.cached.push_back((group.clone(), now));
            table.trim_cache(self.max_cached_bytes, now);
        }
    }

    /// Makes groups resident, once `write` has put their records on the disk.
    pub(super) fn add(
        &self,
        groups: Vec<(Group, Location, References)>,
        write: impl FnOnce(WriteBatch) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let (first, mut writes) =
            (self.next_number.fetch_add(groups.len() as u64, Relaxed), WriteBatch::new());
        for (number, (group, location, references)) in (first..).zip(&groups) {
            if references.is_empty() {
                add_record(&mut writes, number, group, *location);
            }
        }
        write(writes)?;
        for (number, (group, location, references)) in (first..).zip(groups) {
            self.insert(number, group, location, references);
        }
        Ok(())
    }

    fn insert(&self, number: u64, group: Group, location: Location, references: References) {
        let (mut table, now) = (self.table(&group), self.tick.load(Relaxed));
        let entry =
            ResidentEntry { number, location, references, cached: None, filled_at: now, read_at: now };
        table.totals.add(entry.totals(&group));
        let earlier = table.groups.insert(group, entry);
        assert!(earlier.is_none(), "a group is resident only once");
    }

    /// Accounts for one row taking the place of another in a resident group. The caller must write the row and `writes`
    /// together. If the old row was shared, it is returned, and the caller must keep it until then.
    pub(super) fn replace_row(
        &self,
        group: &Group,
        [old, new]: [Option<&Row>; 2],
        (position, primary_key): (Position, &Key),
        shared: Option<Arc<SharedRow>>,
        writes: &mut WriteBatch,
    ) -> Option<Arc<SharedRow>> {
        let mut table = self.table(group);
        let ShardTable { groups, totals, cached_bytes, .. } = &mut *table;
        let entry = groups.get_mut(group).expect("groups are released only under the writer's lock");
        totals.remove(entry.totals(group));
        let ResidentEntry { number, location, references, .. } = entry;
        let (before, had_record) = (location.bytes, references.is_empty());
        let replaced = references.replace(primary_key, shared);
        location.changed_at = location.changed_at.max(position);
        location.bytes = (before + stored_bytes(new)).saturating_sub(stored_bytes(old)).max(1);
        // The record is rewritten only when one of the size's four leading bits changes.
        let is_resized = (before ^ location.bytes) > before.max(location.bytes) >> 4;
        match (had_record, references.is_empty()) {
            (true, false) => _ = writes.insert(record_key(*number), None),
            (_, true) if is_resized || !had_record => add_record(writes, *number, group, *location),
            _ => {}
        }
        totals.add(entry.totals(group));
        if let Some(cached) = &mut entry.cached {
            *cached_bytes -= cached.bytes;
            cached.apply(position, primary_key, new);
            *cached_bytes += cached.bytes;
            table.trim_cache(self.max_cached_bytes, self.tick.load(Relaxed));
        }
        replaced
    }

    /// The groups stop being resident, and their rows are left for the sweep.
    pub(super) fn release(&self, unwanted: impl Fn(&Group) -> bool) -> Result<(), DiskError> {
        self.release_by_shard(|| (), |group, _| unwanted(group)).map(drop)
    }

    /// Returns how many it released. It holds the result of `lock` for one shard at a time.
    fn release_by_shard<Guard>(
        &self,
        lock: impl Fn() -> Guard,
        mut unwanted: impl FnMut(&Group, &ResidentEntry) -> bool,
    ) -> Result<usize, DiskError> {
        let mut released = Vec::new();
        for table in &self.shards {
            let (_guard, mut table, mut writes) = (lock(), table.lock(), WriteBatch::new());
            let ShardTable { groups, totals, cached, cached_bytes } = &mut *table;
            for (group, entry) in groups.extract_if(|group, entry| unwanted(group, entry)) {
                totals.remove(entry.totals(&group));
                writes.insert(record_key(entry.number), None);
                released.push(entry.location);
                *cached_bytes -= entry.cached.map_or(0, |rows| rows.bytes);
            }
            cached.retain(|(group, _)| groups.contains_key(group));
            drop(table);
            if !writes.is_empty() {
                self.volume.write(writes)?;
            }
        }
        // The records go before the rows, or a crash could leave a group resident with half of its rows.
        released.sort_unstable_by_key(|location| location.space);
        for run in released.chunk_by(|one, next| one.space + 1 == next.space) {
            if run.iter().any(|location| location.bytes > 0) {
                self.spaces.discard(run[0].space..run[0].space + run.len() as u64);
            }
        }
        Ok(released.len())
    }

    /// Once a bound is passed, releases the groups that were read longest ago, until a little room is free.
    /// `lock_writer` keeps the log from being applied for as long as its result is held.
    pub(super) fn evict<Guard>(&self, lock_writer: impl Fn() -> Guard) -> Result<(), DiskError> {
        let (now, totals) = (self.tick.fetch_add(1, Relaxed) + 1, self.totals());
        let has_too_many = totals.weight > self.max_groups;
        if totals.bytes <= self.max_bytes && !has_too_many {
            return Ok(());
        }
        // Releasing empty groups helps only with the bound on their number.
        let rank = |entry: &ResidentEntry| (!has_too_many || entry.has_been_useful(), entry.read_at);
        let mut by_rank = HashMap::<_, Totals, FixedState>::default();
        for table in &self.shards {
            table
                .lock()
                .groups
                .iter()
                .for_each(|(group, entry)| by_rank.entry(rank(entry)).or_default().add(entry.freed(group)));
        }
        let mut by_rank = Vec::from_iter(by_rank);
        by_rank.sort_unstable_by_key(|(rank, _)| *rank);

        // Every group below the last rank goes, and as many of that rank as it takes.
        let over = |total: u64, bound: u64| total.saturating_sub(bound - bound / FREED_FRACTION);
        let (mut groups, mut bytes) =
            (over(totals.weight, self.max_groups), over(totals.bytes, self.max_bytes));
        let mut last = None;
        for (rank, tied) in by_rank {
            last = Some(rank);
            if tied.weight >= groups && tied.bytes >= bytes {
                break;
            }
            (groups, bytes) = (groups.saturating_sub(tied.weight), bytes.saturating_sub(tied.bytes));
        }
        let is_unwanted = |group: &Group, entry: &ResidentEntry| match Some(rank(entry)).cmp(&last) {
            // It has been filled or read since the ranking began, so a reader is waiting for it.
            _ if entry.read_at == now => false,
            Ordering::Equal if groups > 0 || bytes > 0 && entry.freed(group).bytes > 0 => {
                let freed = entry.freed(group);
                (groups, bytes) = (groups.saturating_sub(freed.weight), bytes.saturating_sub(freed.bytes));
                true
            }
            order => order.is_lt(),
        };
        let evicted = self.release_by_shard(lock_writer, is_unwanted)?;
        metrics::counter!("sharedview_store_evictions_total").increment(evicted as u64);
        Ok(())
    }
}
