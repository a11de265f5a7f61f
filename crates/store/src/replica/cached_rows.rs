//! The rows of a small group, in memory. A read at a recent position then needs neither the disk nor the history.
//!
//! They are a *base* of compressed blocks, sorted by primary key, and a list of the changes since. The log only appends to that
//! list, and now and then folds its older part into the base. While the cache is large, a base that nobody reads goes to
//! [the shelf](super::shelf), and only the list stays in memory.
//!
//! Writing a row to the LSM tree costs many times as much, mostly in compaction. So the node has an *allowance* of such
//! writes. Beyond it, a cached group's changes stay *unwritten*, and the group has no record on disk. It is written back
//! when it leaves the cache or the node has writes to spare. After a crash it is filled again.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use sv_model::{Key, Position, Row, planted};

use super::shelf::{Shelf, Shelved};
use crate::Config;
use crate::disk::{DiskError, Volume};

/// The changes are folded once they take one part in this many of the base's size, and of the largest group's.
const FOLDED_FRACTIONS: [usize; 2] = [4, 512];
/// The newest changes, up to one part in this many of them, stay in the list for readers that are a little behind.
const KEPT_FRACTION: usize = 4;
/// A group may take one part in this many of the cache.
const GROUP_FRACTION: usize = 16;
/// The largest group has about this many blocks. A reader of a few rows decompresses only theirs.
const MOST_BLOCKS: usize = 32;
/// Nothing is shelved until one part in this many of the cache is in use.
const UNSHELVED_FRACTION: usize = 12;
/// Nor is a base that is smaller than one part in this many of the largest group.
const LEAST_SHELVED_FRACTION: usize = 2048;
/// The allowance is saved up for this many seconds, so that a burst of writes or fills reaches the disk whole.
const SAVED_SECONDS: i64 = 120;
/// A row counts as one more write for each time that it has this size.
const WRITE_BYTES: usize = 512;

/// In the order of their primary keys.
pub type KeyedRows = Vec<(Key, Row)>;

/// The bounds that all cached groups share.
pub struct RowCache {
    bytes: AtomicUsize,
    /// It is less than the configured bound while the process is short of memory.
    max_bytes: AtomicUsize,
    max_group_bytes: usize,
    allowance: AtomicI64,
    writes_per_second: i64,
    shelf: Arc<Shelf>,
}

impl RowCache {
    pub fn new(volume: Arc<dyn Volume>, config: &Config) -> Arc<RowCache> {
        let writes_per_second = i64::from(config.row_writes_per_second);
        Arc::new(RowCache {
            bytes: AtomicUsize::new(0),
            max_bytes: config.cached_row_bytes.into(),
            max_group_bytes: (config.cached_row_bytes / GROUP_FRACTION).min(config.cached_group_bytes),
            allowance: AtomicI64::new(SAVED_SECONDS * writes_per_second),
            writes_per_second,
            shelf: Shelf::new(volume, config.max_resident_bytes / 2),
        })
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    pub fn max_bytes(&self) -> usize {
        self.max_bytes.load(Relaxed)
    }

    pub fn set_max_bytes(&self, bytes: usize) {
        self.max_bytes.store(bytes, Relaxed);
    }

    /// Whether a group of this size may enter the cache. It leaves some room for those inside to grow.
    pub fn admits(&self, group_bytes: u64) -> bool {
        group_bytes < self.max_group_bytes as u64 / 4 * 3 && self.bytes() < self.max_bytes() / 32 * 31
    }

    /// Whether some groups should leave.
    pub fn is_nearly_full(&self) -> bool {
        self.bytes() > self.max_bytes() / 32 * 30
    }

    /// Whether idle bases should go to the shelf.
    pub fn is_large(&self) -> bool {
        self.bytes() > self.max_bytes() / UNSHELVED_FRACTION
    }

    /// Returns the same base, with its blocks on the shelf. It is `None` if they do not all fit.
    pub fn shelve(&self, base: &Base) -> Option<Arc<Base>> {
        let shelve = |block: &Block| {
            let compressed = Place::Shelf(self.shelf.put(&block.compressed().ok()?)?);
            Some(Block { last_key: block.last_key.clone(), compressed, bytes: block.bytes })
        };
        let blocks = base.blocks.iter().map(shelve).collect::<Option<_>>()?;
        Some(Arc::new(Base { blocks, has_been_read: AtomicBool::new(false) }))
    }

    pub fn add_allowance(&self, elapsed: Duration) {
        let earned = (elapsed.as_secs_f64() * self.writes_per_second as f64).ceil() as i64;
        self.allowance.fetch_add(earned, Relaxed);
        self.allowance.fetch_min(SAVED_SECONDS * self.writes_per_second, Relaxed);
    }

    pub fn has_writes_to_spare(&self) -> bool {
        self.allowance.load(Relaxed) > SAVED_SECONDS * self.writes_per_second / 2
    }

    /// Takes the cost of writing a row out of the allowance, and returns whether there was any left.
    pub fn spend(&self, row: Option<&Row>) -> bool {
        let cost = 1 + row.map_or(0, |row| row.encoded().len() / WRITE_BYTES) as i64;
        self.allowance.fetch_update(Relaxed, Relaxed, |left| (left > 0).then_some(left - cost)).is_ok()
    }
}

/// A row as a transaction left it, or its absence.
#[derive(Clone, Copy)]
struct Entry<'a> {
    position: Position,
    key: &'a [u8],
    row: Option<&'a [u8]>,
    encoded: &'a [u8],
}

fn encode(list: &mut Vec<u8>, position: Position, key: &Key, row: Option<&Row>) {
    let (key, row, header) = (key.encoded(), row.map(Row::encoded), &mut [0; 32]);
    let header = postcard::to_slice(&(position, key.len(), row.map(<[u8]>::len)), header).expect("it fits");
    let parts = [header, key, row.unwrap_or_default()];
    let length = parts.iter().map(|part| part.len()).sum();
    // Doubling would leave a quarter of all the lists' memory unused.
    if list.capacity() - list.len() < length {
        list.reserve_exact(length + list.len() / 2);
    }
    parts.iter().for_each(|part| list.extend_from_slice(part));
}

fn entries(mut list: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        let ((position, key, row), mut rest): ((_, usize, Option<usize>), _) =
            postcard::take_from_bytes(list).ok()?;
        let (key, row) = (rest.split_off(..key)?, row.and_then(|length| rest.split_off(..length)));
        Some(Entry { position, key, row, encoded: list.split_off(..list.len() - rest.len())? })
    })
}

/// The last entry for each primary key, in their order.
fn merge<'a>(base: &'a [u8], changes: impl Iterator<Item = Entry<'a>>) -> impl Iterator<Item = Entry<'a>> {
    let (mut base, mut changes) = (entries(base).peekable(), Vec::from_iter(changes));
    changes.reverse();
    changes.sort_by(|one, other| other.key.cmp(one.key));
    changes.dedup_by_key(|change| change.key);
    std::iter::from_fn(move || {
        let Some(change) = changes.last() else { return base.next() };
        base.next_if(|entry| entry.key < change.key).or_else(|| {
            let change = changes.pop()?;
            base.next_if(|entry| entry.key == change.key);
            Some(change)
        })
    })
}

enum Place {
    Memory(Box<[u8]>),
    Shelf(Shelved),
}

struct Block {
    last_key: Key,
    compressed: Place,
    bytes: usize,
}

impl Block {
    fn compressed(&self) -> Result<Cow<'_, [u8]>, DiskError> {
        match &self.compressed {
            Place::Memory(compressed) => Ok(Cow::Borrowed(compressed)),
            Place::Shelf(shelved) => shelved.read().map(Cow::Owned),
        }
    }

    fn held_bytes(&self) -> usize {
        if let Place::Memory(compressed) = &self.compressed { compressed.len() } else { 0 }
    }
}

#[derive(Default)]
pub struct Base {
    blocks: Box<[Block]>,
    /// Since the cache last looked for bases to shelve.
    has_been_read: AtomicBool,
}

fn pack<'a>(entries: impl Iterator<Item = Entry<'a>>, block_bytes: usize) -> Arc<Base> {
    let (mut entries, mut blocks, mut block) =
        (entries.peekable(), Vec::new(), Vec::with_capacity(2 * block_bytes));
    while let Some(entry) = entries.next() {
        block.extend_from_slice(entry.encoded);
        if block.len() >= block_bytes || entries.peek().is_none() {
            let compressed = Place::Memory(lz4_flex::compress(&block)[..].into());
            blocks.push(Block { last_key: Key::from_encoded(entry.key), compressed, bytes: block.len() });
            block.clear();
        }
    }
    Arc::new(Base { blocks: blocks.into(), has_been_read: AtomicBool::new(false) })
}

/// A group's rows at every position from `since` on. Cloning it copies only the list of changes.
#[derive(Clone, Default)]
pub struct Versions {
    base: Arc<Base>,
    /// The size of the base before compression.
    base_bytes: usize,
    changes: Vec<u8>,
    since: Position,
}

impl Versions {
    pub fn reaches(&self, at: Position) -> bool {
        self.since <= at
    }

    /// Whether a read of its rows would not touch the disk.
    pub fn is_in_memory(&self) -> bool {
        self.base.blocks.iter().all(|block| matches!(block.compressed, Place::Memory(_)))
    }

    /// Some blocks of the base, followed by the changes.
    fn unpack<'a>(&self, blocks: impl Iterator<Item = &'a Block> + Clone) -> Result<Vec<u8>, DiskError> {
        let mut all = vec![0; blocks.clone().map(|block| block.bytes).sum::<usize>() + self.changes.len()];
        let mut rest = &mut all[..];
        for block in blocks {
            let own = rest.split_off_mut(..block.bytes).expect("the sizes add up");
            lz4_flex::decompress_into(&block.compressed()?, own).expect("this process compressed it");
        }
        rest.copy_from_slice(&self.changes);
        Ok(all)
    }

    /// Visits the rows, and those that have been deleted lately, with the positions of their last changes. For a
    /// position that it does not reach, it gives the earliest that it does.
    fn visit(&self, unpacked: Vec<u8>, at: Position, mut visit: impl FnMut(Position, Key, Option<Row>)) {
        let all = Bytes::from(unpacked);
        let (base, changes) = all.split_at(all.len() - self.changes.len());
        let changes = entries(changes).take_while(|change| change.position <= at.max(self.since));
        for Entry { position, key, row, .. } in merge(base, changes) {
            visit(position, Key::from_encoded(key), row.map(|row| Row::from_encoded(all.slice_ref(row))));
        }
    }

    /// If it does not reach the position, the caller must undo the later changes. The rows share one allocation.
    pub fn rows_at(&self, at: Position) -> Result<KeyedRows, DiskError> {
        Ok(self.rows_in(self.unpack(self.base.blocks.iter())?, at))
    }

    fn rows_in(&self, unpacked: Vec<u8>, at: Position) -> KeyedRows {
        self.base.has_been_read.store(true, Relaxed);
        let mut rows = Vec::with_capacity(unpacked.len() / 128);
        self.visit(unpacked, at, |_, key, row| rows.extend(row.map(|row| (key, row))));
        rows
    }

    /// The same for some primary keys, each with its own memory, or with `None` if it has no row.
    pub fn rows_of(&self, at: Position, keys: &[&Key]) -> Result<BTreeMap<Key, Option<Row>>, DiskError> {
        let blocks = &self.base.blocks;
        let places =
            BTreeSet::from_iter(keys.iter().map(|key| blocks.partition_point(|it| it.last_key < **key)));
        let rows = self.rows_in(self.unpack(places.iter().filter_map(|place| blocks.get(*place)))?, at);
        let find = |key: &Key| Some(rows[rows.binary_search_by(|it| it.0.cmp(key)).ok()?].1.detached());
        Ok(keys.iter().map(|key| ((*key).clone(), find(key))).collect())
    }

    /// The rows that were written in `(after, through]`, if it reaches `after`.
    pub fn written_in(&self, after: Position, through: Position) -> Option<Vec<(Position, Row)>> {
        let written = entries(&self.changes).filter(|it| after < it.position && it.position <= through);
        let rows =
            written.filter_map(|it| Some((it.position, Row::from_encoded(Bytes::copy_from_slice(it.row?)))));
        self.reaches(after).then(|| rows.collect())
    }

    /// What the transactions from a position on have left of the rows that they changed.
    pub fn changed_from(&self, from: Position) -> Result<Vec<(Key, Option<Row>)>, DiskError> {
        let (all, mut changed) = (self.unpack(self.base.blocks.iter())?, Vec::new());
        self.visit(all, Position::MAX, |at, key, row| changed.extend((at >= from).then_some((key, row))));
        Ok(changed)
    }
}

pub struct CachedRows {
    pub versions: Versions,
    /// The disk may lack the changes from this position on.
    pub unwritten_from: Option<Position>,
    cache: Arc<RowCache>,
    packed_bytes: usize,
    counted_bytes: usize,
}

impl Drop for CachedRows {
    fn drop(&mut self) {
        self.cache.bytes.fetch_sub(self.counted_bytes, Relaxed);
    }
}

impl CachedRows {
    /// The group must not have changed after `since`.
    pub fn new(cache: &Arc<RowCache>, rows: &[(Key, Row)], since: Position) -> Box<CachedRows> {
        let (versions, cache) = (Versions { since, ..Versions::default() }, cache.clone());
        let mut cached =
            Box::new(CachedRows { versions, unwritten_from: None, cache, packed_bytes: 0, counted_bytes: 0 });
        rows.iter().for_each(|(key, row)| encode(&mut cached.versions.changes, Position(0), key, Some(row)));
        cached.fold(0).expect("it has no base to read");
        cached
    }

    /// Its base, if that is worth shelving and has not been read since the last call.
    pub fn idle_base(&self) -> Option<Arc<Base>> {
        let base = &self.versions.base;
        let held_bytes: usize = base.blocks.iter().map(Block::held_bytes).sum();
        let is_large = held_bytes > self.cache.max_group_bytes / LEAST_SHELVED_FRACTION;
        (is_large && !base.has_been_read.swap(false, Relaxed)).then(|| base.clone())
    }

    /// Takes the [shelved](RowCache::shelve) form of a base, unless it has another base by now.
    pub fn replace_base(&mut self, base: &Arc<Base>, shelved: Arc<Base>) {
        if Arc::ptr_eq(&self.versions.base, base) {
            self.set_base(shelved);
            self.count();
        }
    }

    fn set_base(&mut self, base: Arc<Base>) {
        self.packed_bytes = base.blocks.iter().map(|block| size_of::<Block>() + block.held_bytes()).sum();
        self.versions.base_bytes = base.blocks.iter().map(|block| block.bytes).sum();
        self.versions.base = base;
    }

    /// Whether it may stay in the cache with one more row.
    pub fn has_room_for(&self, row: Option<&Row>) -> bool {
        let bytes = self.versions.base_bytes + row.map_or(0, |row| row.encoded().len());
        bytes <= self.cache.max_group_bytes && self.cache.bytes() <= self.cache.max_bytes()
    }

    /// Takes the next change, and returns whether the caller must write it to the disk. A fill's rows have position zero.
    pub fn put(&mut self, position: Position, key: &Key, row: Option<&Row>) -> Result<bool, DiskError> {
        if self.unwritten_from.is_none() && !self.cache.spend(row) {
            self.unwritten_from = Some(position);
        }
        encode(&mut self.versions.changes, position, key, row);
        let Versions { base_bytes, ref changes, .. } = self.versions;
        let least_bytes = self.cache.max_group_bytes / FOLDED_FRACTIONS[1];
        if position == Position(0) && changes.len() > base_bytes.max(self.cache.max_group_bytes / 8) {
            self.fold(0)?;
        } else if position > Position(0) && changes.len() > least_bytes.max(base_bytes / FOLDED_FRACTIONS[0])
        {
            self.fold(changes.len() / KEPT_FRACTION)?;
        }
        self.count();
        Ok(self.unwritten_from.is_none())
    }

    /// A fill has gone on to another group. A wide one would otherwise hold all its rows uncompressed.
    pub fn pause_fill(&mut self) -> Result<(), DiskError> {
        let least_bytes = self.cache.max_group_bytes / FOLDED_FRACTIONS[1];
        if self.versions.changes.len() > least_bytes.max(self.versions.base_bytes) {
            self.fold(0)?;
        }
        Ok(())
    }

    /// Ends a fill. The group must not have changed after `since`.
    pub fn begin_at(&mut self, since: Position) {
        self.versions.since = since;
    }

    /// Folds all but the newest changes into the base. Those that are kept take at least so many bytes.
    pub fn fold(&mut self, kept_bytes: usize) -> Result<(), DiskError> {
        let (Versions { base_bytes, changes, .. }, mut folded_bytes) = (&self.versions, 0);
        let mut since = self.versions.since;
        for change in entries(changes) {
            if changes.len() - folded_bytes - change.encoded.len() < kept_bytes {
                break;
            }
            (folded_bytes, since) = (folded_bytes + change.encoded.len(), since.max(change.position));
        }
        if folded_bytes > 0 {
            let all = self.versions.unpack(self.versions.base.blocks.iter())?;
            // A deletion is kept until the disk has had it.
            let is_unwritten = |entry: &Entry| {
                self.unwritten_from.is_some_and(|from| from <= entry.position)
                    && !planted!("unwritten-deletion-forgotten")
            };
            let kept = merge(&all[..*base_bytes], entries(&changes[..folded_bytes]))
                .filter(|entry| entry.row.is_some() || is_unwritten(entry));
            let base = pack(kept, self.cache.max_group_bytes / MOST_BLOCKS);
            (self.versions.changes, self.versions.since) = (changes[folded_bytes..].to_vec(), since);
            self.set_base(base);
        }
        self.count();
        Ok(())
    }

    fn count(&mut self) {
        let bytes = size_of::<CachedRows>() + self.packed_bytes + self.versions.changes.capacity();
        if bytes != self.counted_bytes {
            self.cache.bytes.fetch_add(bytes.wrapping_sub(self.counted_bytes), Relaxed);
            self.counted_bytes = bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;
    use crate::memory_disk::MemoryDisk;

    #[test]
    fn it_gives_the_state_at_each_recent_position_and_all_that_the_disk_lacks() {
        let config = Config { cached_group_bytes: 1 << 9, row_writes_per_second: 1, ..Config::default() };
        let (cache, mut random) =
            (RowCache::new(Arc::new(MemoryDisk::default()), &config), SmallRng::seed_from_u64(1));
        let (mut cached, mut disk) = (CachedRows::new(&cache, &[], Position(0)), BTreeMap::new());
        let put = |state: &mut BTreeMap<Key, Row>, key: Key, row: Option<Row>| match row {
            Some(row) => state.insert(key, row),
            None => state.remove(&key),
        };
        let mut states = vec![BTreeMap::new()];
        for now in 1..200 {
            let mut state = states[now - 1].clone();
            for id in (0..8).filter(|_| random.random_bool(0.3)) {
                let key = Key::from_encoded(&[id]);
                let row = (now % 3 > 0).then(|| Row::new([Some(now.to_string().as_bytes())]));
                if cached.put(Position(now as u64), &key, row.as_ref()).unwrap() {
                    put(&mut disk, key.clone(), row.clone());
                }
                put(&mut state, key, row);
            }
            states.push(state);
            if let Some(base) = cached.idle_base().or_else(|| cached.idle_base()).filter(|_| now % 4 == 0) {
                cached.replace_base(&base, cache.shelve(&base).unwrap());
                assert!(!cached.versions.is_in_memory());
            }
            for (at, state) in (0..).map(Position).zip(&states) {
                match cached.versions.reaches(at) {
                    true => assert_eq!(cached.versions.rows_at(at), Ok(Vec::from_iter(state.clone()))),
                    false => assert!(at.0 < now as u64),
                }
            }
            let keys = [0; 3].map(|_| Key::from_encoded(&[random.random_range(0..9)]));
            let chosen = cached.versions.rows_of(Position::MAX, &keys.each_ref()).unwrap();
            assert!(keys.iter().all(|key| chosen[key].as_ref() == states[now].get(key)));
            let mut written = disk.clone();
            for (key, row) in
                cached.unwritten_from.iter().flat_map(|it| cached.versions.changed_from(*it).unwrap())
            {
                put(&mut written, key, row);
            }
            assert_eq!(written, states[now]);
            assert!(cache.bytes() < 1000);
        }
        assert!(cached.unwritten_from.is_some() && !cached.versions.reaches(Position(150)));
        drop(cached);
        assert_eq!(cache.bytes(), 0);
    }
}
