//! The resident groups: those whose rows this node has, and are kept current from the log.
//!
//! Most of them may have no rows, since a subquery's values each name a group whether or not any row has that
//! value. Such a group has one small record on disk, and reading it touches only memory.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use sv_model::{Group, Key, Position, Row, format, planted};
use sv_ports::{Shard, group_hash};

use super::cached_rows::{CachedRows, KeyedRows, RowCache, Versions};
use super::shared::{Placed, References, SharedRow, SharedRows};
use super::space::{Space, Spaces, row_key, row_value};
use crate::Config;
use crate::disk::{DiskError, Volume, WriteBatch};

const KEY_PREFIX: u8 = b'h';
/// Eviction frees one part in this many. Fills and the log wait behind its writes, so it must not free much at once.
const FREED_FRACTION: u64 = 50;
/// Keys are kept in memory. So a group counts once more among the groups for each time that its key has this size.
const LONG_KEY_BYTES: u64 = 128;
/// About the memory that a write takes besides its key and its value.
const WRITE_OVERHEAD_BYTES: usize = 96;
/// Each shard has this many words of [hints](ResidentGroups::may_contain).
const HINT_WORDS: usize = 512;
/// When the cache is nearly full, one in this many of a shard's cached groups leaves it at a time.
const UNCACHED_FRACTION: usize = 16;

pub struct ResidentGroups {
    pub spaces: Arc<Spaces>,
    pub shared: Arc<SharedRows>,
    pub cache: Arc<RowCache>,
    volume: Arc<dyn Volume>,
    /// A table for each shard, so that neither growing one nor evicting from it stops the log for long.
    shards: Vec<Mutex<ShardTable>>,
    hints: Vec<[AtomicU64; HINT_WORDS]>,
    by_number: Mutex<BTreeMap<u64, Group>>,
    next_number: AtomicU64,
    /// The clock by which groups age. It ticks with each save.
    tick: AtomicU32,
    max_bytes: u64,
    max_groups: u64,
}

#[derive(Default)]
struct ShardTable {
    groups: HashMap<Group, ResidentEntry, FixedState>,
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub groups: u64,
    groups_with_rows: u64,
    /// The number of groups, where one with a long key counts as several.
    pub(super) weight: u64,
    pub bytes: u64,
}

struct ResidentEntry {
    /// The key of its record. Groups are numbered as they become resident, so that a peer can ask for the new ones.
    number: u64,
    location: Location,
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

/// A group whose fill has ended.
pub type FilledGroup = (Group, Location, References, Option<Box<CachedRows>>);

/// Writes to rows and to their groups' records, which must reach the disk together.
#[derive(Default)]
pub struct RowWrites {
    pub batch: WriteBatch,
    pub bytes: usize,
    /// Shared rows that have been replaced. Dropping one takes other locks.
    replaced: Vec<Arc<SharedRow>>,
}

impl RowWrites {
    fn put(&mut self, space: Space, primary_key: &Key, value: Option<Bytes>) {
        let key = row_key(space, primary_key).expect("a group is released before it gains such a key");
        self.bytes += WRITE_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len);
        self.batch.insert(key, value);
    }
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
    /// Only a group whose rows could be read after a restart has a record on disk.
    fn has_record(&self) -> bool {
        self.references.is_empty() && self.cached.as_ref().is_none_or(|it| it.unwritten_from.is_none())
    }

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
            cache: RowCache::new(volume.clone(), config),
            spaces,
            volume,
            shards: Shard::all().map(|_| Mutex::default()).collect(),
            hints: Shard::all().map(|_| [const { AtomicU64::new(0) }; _]).collect(),
            by_number: Mutex::default(),
            next_number: first_number.into(),
            tick: AtomicU32::new(0),
            max_bytes: config.max_resident_bytes,
            max_groups: config.max_resident_groups as u64,
        };
        let (mut used, mut failure) = (Vec::new(), None);
        resident.volume.scan(&record_key(0)[..]..&[KEY_PREFIX + 1], &mut |key, value| {
            let Ok(GroupRecord { group, space, bytes }) =
                format::decode(value).map_err(|it| failure = Some(it))
            else {
                return ControlFlow::Break(());
            };
            let number = key.last_chunk().map_or(0, |number| u64::from_be_bytes(*number));
            let location = Location { space, bytes, changed_at };
            resident.insert(group, resident.new_entry(number, location, References::default(), None));
            used.push(space);
            ControlFlow::Continue(())
        })?;
        failure.map_or(Ok(()), Err)?;
        resident.spaces.discard_all_but(used);
        Ok(resident)
    }

    /// Up to `count` groups with their numbers, in the order of those, starting at `from`.
    pub fn numbered(&self, from: u64, count: usize) -> Vec<(u64, Group)> {
        self.by_number.lock().range(from..).take(count).map(|(number, it)| (*number, it.clone())).collect()
    }

    pub fn has_references(&self, group: &Group) -> bool {
        self.table(group).groups.get(group).is_some_and(|entry| !entry.references.is_empty())
    }

    fn hint(&self, hash: u64) -> (&AtomicU64, u64) {
        (&self.hints[Shard::of_hash(hash).index()][hash as usize / 64 % HINT_WORDS], 1 << (hash % 64))
    }

    /// False only if no group with this hash is resident. Most of a change's groups are not, and this takes no lock and
    /// seldom misses the processor's cache. Only the holder of the writer's lock may ask.
    pub(super) fn may_contain(&self, hash: u64) -> bool {
        let (word, bit) = self.hint(hash);
        word.load(Relaxed) & bit != 0
    }

    fn add_hint(&self, group: &Group) {
        let (word, bit) = self.hint(group_hash(group));
        word.fetch_or(bit, Relaxed);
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

    /// If it is `None`, the group's rows on disk had every change that had been applied.
    pub fn cached<T>(&self, group: &Group, read: impl FnOnce(&Versions) -> T) -> Option<T> {
        Some(read(&self.table(group).groups.get(group)?.cached.as_ref()?.versions))
    }

    /// Offers all the rows that the group had at an applied position. They are cached if they are few, and still current.
    pub(super) fn offer(&self, group: &Group, (read, at): (Location, Position), rows: &KeyedRows) {
        if !self.cache.admits(read.bytes) || read.changed_at > at {
            return;
        }
        let rows = CachedRows::new(&self.cache, rows, read.changed_at);
        if let Some(ResidentEntry { location, cached: cached @ None, references, .. }) =
            self.table(group).groups.get_mut(group)
            && (location.space, location.changed_at) == (read.space, read.changed_at)
            && references.is_empty()
        {
            *cached = Some(rows);
        }
    }

    /// Makes groups resident, once `write` has put their records on the disk.
    pub(super) fn add(
        &self,
        groups: Vec<FilledGroup>,
        write: impl FnOnce(WriteBatch) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let first = self.next_number.fetch_add(groups.len() as u64, Relaxed);
        let entry = |(number, (group, location, references, cached))| {
            (group, self.new_entry(number, location, references, cached))
        };
        let (entries, mut writes) = (Vec::from_iter((first..).zip(groups).map(entry)), WriteBatch::new());
        for (group, entry) in entries.iter().filter(|(_, entry)| entry.has_record()) {
            add_record(&mut writes, entry.number, group, entry.location);
        }
        write(writes)?;
        entries.into_iter().for_each(|(group, entry)| self.insert(group, entry));
        Ok(())
    }

    fn new_entry(
        &self,
        number: u64,
        location: Location,
        references: References,
        cached: Option<Box<CachedRows>>,
    ) -> ResidentEntry {
        let now = self.tick.load(Relaxed);
        ResidentEntry { number, location, references, cached, filled_at: now, read_at: now }
    }

    fn insert(&self, group: Group, entry: ResidentEntry) {
        self.add_hint(&group);
        let mut table = self.table(&group);
        self.by_number.lock().insert(entry.number, group.clone());
        table.totals.add(entry.totals(&group));
        let earlier = table.groups.insert(group, entry);
        assert!(earlier.is_none(), "a group is resident only once");
    }

    /// Puts one row in the place of another, if the group is resident. The history must have the change already. `shared`
    /// is set for a row that groups may share. It returns false, having done nothing, if the group must first leave the cache.
    pub(super) fn replace_row(
        &self,
        group: &Group,
        ([old, new], (position, primary_key)): ([Option<&Row>; 2], (Position, &Key)),
        shared: Option<Placed>,
        writes: &mut RowWrites,
    ) -> Result<bool, DiskError> {
        let ShardTable { groups, totals } = &mut *self.table(group);
        let Some(entry) = groups.get_mut(group) else { return Ok(true) };
        if entry.cached.as_ref().is_some_and(|cached| shared.is_some() || !cached.has_room_for(new)) {
            return Ok(false);
        }
        let (before, had_record) = (entry.location.bytes, entry.has_record());
        let must_write =
            entry.cached.as_mut().map_or(Ok(true), |cached| cached.put(position, primary_key, new))?;
        totals.remove(entry.totals(group));
        let ResidentEntry { location, references, .. } = entry;
        let (value, shared) = shared.map_or((None, None), |placed| (Some(placed.value), placed.shared));
        writes.replaced.extend(references.replace(primary_key, shared));
        location.changed_at = location.changed_at.max(position);
        location.bytes = (before + stored_bytes(new)).saturating_sub(stored_bytes(old)).max(1);
        if must_write {
            writes.put(location.space, primary_key, value.or_else(|| new.map(row_value)));
        }
        // The record is rewritten only when one of the size's four leading bits changes.
        let is_resized = (before ^ location.bytes) > before.max(location.bytes) >> 4;
        match (had_record, entry.has_record()) {
            (true, false) if planted!("unwritten-group-recovered") => {}
            (true, false) => _ = writes.batch.insert(record_key(entry.number), None),
            (_, true) if is_resized || !had_record => {
                add_record(&mut writes.batch, entry.number, group, entry.location)
            }
            _ => {}
        }
        totals.add(entry.totals(group));
        Ok(true)
    }

    /// Gives `write` all that the disk lacks of a cached group, and then takes the group out of the cache if it `leaves`.
    /// The caller must hold the writer's lock.
    pub(super) fn write_back(
        &self,
        group: &Group,
        leaves: bool,
        write: impl FnOnce(WriteBatch) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let unwritten = |entry: &ResidentEntry| {
            let cached = entry.cached.as_ref()?;
            Some((cached.unwritten_from?, cached.versions.clone(), entry.number, entry.location))
        };
        let unwritten = self.table(group).groups.get(group).and_then(unwritten);
        if let Some((from, versions, number, location)) = unwritten {
            let mut writes = RowWrites::default();
            for (key, row) in versions.changed_from(from)? {
                self.cache.spend(row.as_ref());
                writes.put(location.space, &key, row.as_ref().map(row_value));
            }
            add_record(&mut writes.batch, number, group, location);
            write(writes.batch)?;
        }
        if let Some(ResidentEntry { cached, .. }) = self.table(group).groups.get_mut(group) {
            cached.take_if(|_| leaves);
            cached.iter_mut().for_each(|cached| cached.unwritten_from = None);
        }
        Ok(())
    }

    /// Those of a shard's cached groups that were read longest ago.
    pub(super) fn least_read_cached(&self, shard: Shard) -> Vec<Group> {
        let table = self.shards[shard.index()].lock();
        let cached = table.groups.iter().filter(|(_, entry)| entry.cached.is_some());
        let mut cached = Vec::from_iter(cached.map(|(group, entry)| (entry.read_at, group)));
        cached.sort_unstable_by_key(|(read_at, _)| *read_at);
        cached[..cached.len().div_ceil(UNCACHED_FRACTION)].iter().map(|(_, it)| (*it).clone()).collect()
    }

    /// Takes the bases of a shard's idle groups out of memory.
    pub(super) fn shelve(&self, shard: Shard) {
        let idle_base = |(group, entry): (&Group, &ResidentEntry)| {
            entry.cached.as_ref()?.idle_base().map(|base| (group.clone(), base))
        };
        let idle = Vec::from_iter(self.shards[shard.index()].lock().groups.iter().filter_map(idle_base));
        for (group, base) in idle {
            if let Some(shelved) = self.cache.shelve(&base)
                && let Some(ResidentEntry { cached: Some(cached), .. }) =
                    self.table(&group).groups.get_mut(&group)
            {
                cached.replace_base(&base, shelved);
            }
        }
    }

    pub(super) fn unwritten(&self, shard: Shard) -> Vec<Group> {
        let is_unwritten = |entry: &ResidentEntry| entry.references.is_empty() && !entry.has_record();
        let table = self.shards[shard.index()].lock();
        table.groups.iter().filter(|(_, it)| is_unwritten(it)).map(|(group, _)| group.clone()).collect()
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
        for (table, hints) in self.shards.iter().zip(&self.hints) {
            let (_guard, mut table, mut writes) = (lock(), table.lock(), WriteBatch::new());
            let ShardTable { groups, totals } = &mut *table;
            for (group, entry) in groups.extract_if(|group, entry| unwanted(group, entry)) {
                totals.remove(entry.totals(&group));
                writes.insert(record_key(entry.number), None);
                released.push(entry.location);
                self.by_number.lock().remove(&entry.number);
            }
            if !writes.is_empty() {
                hints.iter().for_each(|word| word.store(0, Relaxed));
                groups.keys().for_each(|group| self.add_hint(group));
            }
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
