//! The sort keys of resident groups, kept in memory for ordered reads.
//!
//! This is only a cache. The log does not maintain it: a [`SortedRun`] is exact at one position, and the next reader
//! brings it up to date from the history. An order that nobody reads therefore costs nothing but its memory.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use sv_model::{Key, Order, Position, SortKey};

use super::first_key_steps::FirstKeySteps;
use super::space::Space;

/// The least that a run takes, since a tree allocates a whole node for its first key.
const RUN_BYTES: usize = 1024;
/// However short of memory the cache is, a run may be this large.
const SMALLEST_RUN_LIMIT: usize = 2 * RUN_BYTES;
/// A run that has not been read for this many ticks is dropped, even if there is room for it.
const LONGEST_IDLE: u32 = 3600;
/// The same for one that is kept for readers who are behind, beside a later one.
const LONGEST_IDLE_BEHIND: u32 = 60;
/// Groups' first keys are kept for readers who are so many ticks behind.
const LONGEST_LATENESS: usize = 300;
/// A run that has been read within this many ticks is shortened before it is dropped.
const SHORTEST_IDLE: u32 = 8;

/// The keys of all the rows that one group had at one position, in one stretch of an order.
#[derive(Clone)]
pub struct SortedRun {
    pub at: Position,
    pub covers: Range<SortKey>,
    /// Each with the row's primary key.
    pub keys: BTreeMap<SortKey, Key>,
    pub read_at: u32,
    bytes: usize,
}

/// A tree's nodes are about two-thirds full.
pub fn entry_bytes(key: &SortKey, primary_key: &Key) -> usize {
    let spilled = Some(primary_key.encoded().len()).filter(|length| *length > 16).unwrap_or(0);
    (size_of::<(SortKey, Key)>()) / 2 + key.bytes() + size_of::<Key>() + spilled
}

impl SortedRun {
    pub fn new(at: Position) -> SortedRun {
        SortedRun { at, covers: SortKey::all(), keys: BTreeMap::new(), read_at: 0, bytes: RUN_BYTES }
    }

    pub fn insert(&mut self, key: SortKey, primary_key: Key) {
        if self.covers.contains(&key) {
            self.bytes += entry_bytes(&key, &primary_key);
            self.keys.insert(key, primary_key);
        }
    }

    pub fn remove(&mut self, key: &SortKey) {
        if let Some((key, primary_key)) = self.keys.remove_entry(key) {
            self.bytes -= entry_bytes(&key, &primary_key);
        }
    }

    /// Covers less until it fits, but goes on covering `wanted` and the first key from there. It exceeds the
    /// limit to keep `needed` keys from there, for as long as they take no more than `room`.
    #[expect(clippy::mutable_key_type, reason = "what a key caches does not change its order")]
    pub fn shrink_to(&mut self, limit: usize, wanted: &SortKey, (needed, room): (usize, usize)) {
        if self.bytes > limit && self.covers.start < *wanted {
            let later = self.keys.split_off(wanted);
            let earlier = std::mem::replace(&mut self.keys, later);
            self.bytes -= earlier.iter().map(|(key, it)| entry_bytes(key, it)).sum::<usize>();
            self.covers.start = wanted.clone();
        }
        while self.bytes > limit && self.keys.len() > 1 && (self.keys.len() > needed || self.bytes > room) {
            let (key, primary_key) = self.keys.pop_last().expect("there are several");
            self.bytes -= entry_bytes(&key, &primary_key);
            self.covers.end = key;
        }
    }
}

/// One group's runs in one order, from the one that was read longest ago. Nearly always there is one, which covers the whole group.
#[derive(Default)]
pub struct Runs(pub Vec<SortedRun>);

impl Runs {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|run| run.bytes).sum()
    }
}

#[derive(Default)]
pub struct GroupKeys {
    pub first: Option<FirstKeySteps>,
    pub runs: Arc<Mutex<Runs>>,
    /// The size of the runs when it was last looked at. It stands in for them while a reader has their lock.
    pub run_bytes: usize,
    /// How often its rows have been sorted with no run being kept.
    pub sorts: u8,
}

impl GroupKeys {
    pub fn first_bytes(&self) -> usize {
        self.first.as_ref().map_or(0, |first| size_of::<(Space, GroupKeys)>() + first.bytes())
    }
}

/// The keys in one order, by their groups' spaces. A space is never used again, so the runs of a group that has been
/// evicted or migrated are simply never read.
pub type OrderIndex = Mutex<HashMap<Space, GroupKeys, BuildHasherDefault<SpaceHasher>>>;

/// Groups that were filled together have consecutive spaces, and a read asks for them in that order. This keeps runs of
/// them side by side in the table, so that the processor can fetch them ahead.
#[derive(Default)]
pub struct SpaceHasher(u64);

impl Hasher for SpaceHasher {
    fn write(&mut self, _: &[u8]) {
        unreachable!("a space is one number")
    }

    fn write_u64(&mut self, space: u64) {
        // The table chooses a bucket by the low bits, and tells neighbours apart by the top seven.
        self.0 = FixedState::default().hash_one(space >> 6).wrapping_add(space & 63) ^ space << 57;
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

pub struct SortedKeys {
    orders: Mutex<BTreeMap<Order, Arc<OrderIndex>>>,
    /// Readers add to it as their runs grow, and it is counted afresh whenever runs are dropped.
    bytes: AtomicUsize,
    /// It is less than the configured bound while the process is short of memory.
    max_bytes: AtomicUsize,
    /// It falls while the runs that are in use do not fit. Every group then keeps its first keys, which are read most.
    run_limit: AtomicUsize,
    /// The clock by which runs age. It ticks with each save.
    tick: AtomicU32,
    /// How far the log had come at the last ticks, the newest first.
    frontiers: Mutex<VecDeque<Position>>,
    /// One sweep runs at a time. Several would each tighten the limits, and together empty the cache.
    sweeping: Mutex<()>,
    /// How many runs are being built, and their size.
    sorting: Mutex<(usize, usize)>,
}

/// Accounts for a run while it is being built. All of those together may take about as much as the largest run.
pub struct Sorting<'a> {
    keys: &'a SortedKeys,
    bytes: usize,
}

impl Sorting<'_> {
    /// Notes the run's size, and returns its limit. That is what the others leave, or else an equal share.
    pub fn limit(&mut self, run: &SortedRun) -> usize {
        let (count, total) = &mut *self.keys.sorting.lock();
        let (room, others) = (self.keys.max_bytes() / 2, *total - self.bytes);
        let limit =
            room.saturating_sub(others).max(room / *count).clamp(SMALLEST_RUN_LIMIT, self.keys.run_limit());
        self.bytes = run.bytes.min(limit);
        *total = others + self.bytes;
        limit
    }
}

impl Drop for Sorting<'_> {
    fn drop(&mut self) {
        let (count, total) = &mut *self.keys.sorting.lock();
        (*count, *total) = (*count - 1, *total - self.bytes);
    }
}

impl SortedKeys {
    pub fn new(max_bytes: usize) -> SortedKeys {
        let (orders, bytes, tick, frontiers, sweeping, sorting) = Default::default();
        SortedKeys {
            orders,
            bytes,
            max_bytes: max_bytes.into(),
            run_limit: (max_bytes / 2).into(),
            tick,
            frontiers,
            sweeping,
            sorting,
        }
    }

    pub fn index(&self, order: &Order) -> Arc<OrderIndex> {
        self.orders.lock().entry(order.clone()).or_default().clone()
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    fn max_bytes(&self) -> usize {
        self.max_bytes.load(Relaxed)
    }

    /// Changes the bound, and makes room if it must.
    pub fn set_max_bytes(&self, bytes: usize) {
        self.max_bytes.store(bytes, Relaxed);
        self.run_limit.fetch_min(bytes / 2, Relaxed);
        if self.bytes() > bytes {
            self.make_room();
        }
    }

    pub fn begin_sort(&self) -> Sorting<'_> {
        self.sorting.lock().0 += 1;
        Sorting { keys: self, bytes: 0 }
    }

    fn run_limit(&self) -> usize {
        self.run_limit.load(Relaxed).max(SMALLEST_RUN_LIMIT)
    }

    pub fn now(&self) -> u32 {
        self.tick.load(Relaxed)
    }

    /// Accounts for runs that have grown, and makes room if it must. The caller must hold no lock of the cache.
    pub fn grow(&self, bytes: usize) {
        if bytes > 0 && self.bytes.fetch_add(bytes, Relaxed) + bytes > self.max_bytes() {
            self.make_room();
        }
    }

    fn make_room(&self) {
        let Some(_sweeping) = self.sweeping.try_lock() else { return };
        let mut idle = LONGEST_IDLE;
        while self.sweep(idle) > self.max_bytes() / 4 * 3 && idle > 0 {
            if idle <= SHORTEST_IDLE && self.run_limit() > SMALLEST_RUN_LIMIT {
                self.run_limit.store(self.run_limit() / 4, Relaxed);
            } else {
                idle /= 4;
            }
        }
    }

    pub fn tick(&self, frontier: Position) {
        let mut frontiers = self.frontiers.lock();
        frontiers.push_front(frontier);
        frontiers.truncate(LONGEST_LATENESS + 1);
        drop(frontiers);
        if self.tick.fetch_add(1, Relaxed).is_multiple_of(LONGEST_IDLE / 60)
            && let Some(_sweeping) = self.sweeping.try_lock()
        {
            self.sweep(LONGEST_IDLE);
        }
        if self.bytes() < self.max_bytes() / 2 {
            self.run_limit.store((2 * self.run_limit()).min(self.max_bytes() / 2), Relaxed);
        }
    }

    /// Drops the runs that have been idle for so many ticks, and shortens the others. Returns the bytes that are left,
    /// apart from those of the runs that are being read.
    fn sweep(&self, idle: u32) -> usize {
        let (now, limit, mut bytes) = (self.now(), self.run_limit(), 0);
        let (before, mut busy_bytes) = (self.bytes(), 0);
        let horizon = self.frontiers.lock().get(LONGEST_LATENESS.min(idle as usize)).copied();
        let mut keep = |keys: &mut GroupKeys| {
            keys.first.take_if(|first| now.saturating_sub(first.read_at) >= idle);
            keys.first.iter_mut().zip(horizon).for_each(|(first, horizon)| first.trim(horizon));
            bytes += keys.first_bytes();
            let GroupKeys { first, runs, run_bytes, .. } = keys;
            // A reader that is sorting a large group is not waited for. It accounts for what it adds.
            let Some(mut runs) = runs.try_lock() else {
                busy_bytes += *run_bytes;
                return true;
            };
            // The run behind a first key that is in use will be needed when the group next changes.
            let is_first =
                |run: &SortedRun| first.as_ref().is_some_and(|first| run.covers.contains(&first.start));
            let newest = runs.0.iter().max_by_key(|run| run.at).filter(|_| runs.0.len() > 1);
            let newest = newest.map(|run| (run.at, run.covers.clone()));
            runs.0.retain(|run| match &newest {
                Some((at, covers)) if run.at < *at && covers.contains(&run.covers.start) => {
                    now.saturating_sub(run.read_at) < idle.min(LONGEST_IDLE_BEHIND)
                }
                _ => now.saturating_sub(run.read_at) < idle || is_first(run),
            });
            runs.0.iter_mut().for_each(|run| run.shrink_to(limit, &run.covers.start.clone(), (0, 0)));
            *run_bytes = runs.bytes();
            bytes += *run_bytes;
            !runs.0.is_empty() || first.is_some()
        };
        // Only the readers of the order that is being swept wait.
        let indexes = Vec::from_iter(self.orders.lock().values().cloned());
        indexes.into_iter().for_each(|index| index.lock().retain(|_, keys| keep(keys)));
        self.orders.lock().retain(|_, index| Arc::strong_count(index) > 1 || !index.lock().is_empty());
        // What readers have added meanwhile stays counted.
        self.bytes.fetch_add(bytes + busy_bytes, Relaxed);
        self.bytes.fetch_sub(before, Relaxed);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_BYTES: usize = 1 << 20;

    fn run_of(bytes: usize) -> SortedRun {
        SortedRun { bytes, ..SortedRun::new(Position(1)) }
    }

    /// Gives a group a run, and returns its runs.
    fn add(keys: &SortedKeys, space: Space, bytes: usize) -> Arc<Mutex<Runs>> {
        let runs = Arc::new(Mutex::new(Runs(vec![run_of(bytes)])));
        let group = GroupKeys { runs: runs.clone(), run_bytes: bytes, ..GroupKeys::default() };
        keys.index(&Order { columns: Vec::new() }).lock().insert(space, group);
        keys.grow(bytes);
        runs
    }

    #[test]
    fn a_reader_leaves_the_limits_alone_while_another_is_making_room() {
        let keys = SortedKeys::new(MAX_BYTES);
        let sweeping = keys.sweeping.lock();
        let runs = Vec::from_iter((0..8).map(|space| add(&keys, space, MAX_BYTES / 4)));
        assert!(keys.run_limit() == MAX_BYTES / 2 && runs.iter().all(|runs| runs.lock().bytes() > 0));
        drop(sweeping);
        keys.grow(1);
        assert!(keys.bytes() <= MAX_BYTES);
    }

    #[test]
    fn a_first_key_is_kept_though_its_group_has_no_run() {
        let (keys, order) = (SortedKeys::new(MAX_BYTES), Order { columns: Vec::new() });
        let first =
            Some(FirstKeySteps::new(SortKey::all().start, (Position(1), Position(1)), SortKey::all().end));
        keys.index(&order).lock().insert(0, GroupKeys { first, ..GroupKeys::default() });
        keys.tick(Position(1));
        assert_eq!(keys.index(&order).lock().len(), 1);
    }

    #[test]
    fn runs_that_are_being_read_stay_counted() {
        let keys = SortedKeys::new(MAX_BYTES);
        let runs = add(&keys, 0, MAX_BYTES / 2);
        let _reader = runs.lock();
        keys.tick(Position(1));
        assert_eq!(keys.bytes(), MAX_BYTES / 2);
    }

    #[test]
    fn sorts_that_run_at_once_share_the_room_of_one() {
        let (keys, huge) = (SortedKeys::new(MAX_BYTES), run_of(MAX_BYTES));
        let mut sorts = Vec::from_iter((0..16).map(|_| keys.begin_sort()));
        let mut round = || sorts.iter_mut().map(|sort| sort.limit(&huge)).sum::<usize>();
        assert_eq!((round(), round()).1, MAX_BYTES / 2);
        sorts.truncate(1);
        assert_eq!(sorts[0].limit(&huge), MAX_BYTES / 2);
    }
}
