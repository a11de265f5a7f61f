//! The history of changes, indexed by group and position.
//!
//! Each change is stored in a compressed [`Segment`], and is indexed under every group that it touches. The changes
//! of resident groups are also [`clustered`] by group. A segment is first appended to, then *closed* to further
//! records, then *sealed* by writing its index, and at last *retired* by retention, which deletes whole files.
//! Nothing is ever rewritten.
//!
//! The history does not know for which shards it is complete. The replica's `Coverage` records that.

mod block;
mod clustered;
mod files;
mod index;
mod known;
mod merge;
mod record;
mod segment;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use files::SegmentFiles;
use known::RecordFinder;
pub use merge::{HistoryQuery, MergedChanges};
use parking_lot::{Mutex, RwLock};
pub use record::{ChangeRecord, IndexedGroup, IndexedRecord, RecordOrder, USUAL_GROUPS, each_group};
use segment::{Block, Extent, Segment};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use sv_model::{Catalog, Group, Position};
use sv_ports::{Shard, ShardSet, group_hash};

use crate::Config;
use crate::disk::{DiskError, Volume};

/// Closed segments are sealed by the next save, or at once if more than this many are waiting.
const MAX_CLOSED: usize = 2;
/// History that is younger than this is never removed to make room on a full disk.
const SHED_AGE: Duration = Duration::from_secs(600);
/// The memory for caches is divided equally among indexes, blocks and Bloom filters.
const CACHES: u64 = 3;

pub struct History {
    files: SegmentFiles,
    config: Config,
    segments: RwLock<Segments>,
    /// The segment that takes the records of each [`RecordOrigin`].
    appending: [Mutex<Option<Appending>>; 2],
    /// The lock is held while segments are sealed. Its value is the node's uptime at the last save.
    sealing: Mutex<Duration>,
}

#[derive(Default)]
struct Segments {
    /// Changes at or before this position may be gone.
    floor: Position,
    next_file: u64,
    /// Each is listed with its last position, and they are in that order.
    sealed: Vec<(Position, Arc<Segment>)>,
    unsealed: Vec<Arc<Segment>>,
    /// Those of the unsealed segments that take no more records.
    closed: Vec<Arc<Segment>>,
    /// Segments that are below the floor, but whose files a reader may still be using.
    retired: Vec<(Extent, Weak<Segment>)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    floor: Position,
    /// The sealed segments come first, in the order of their last positions.
    extents: Vec<Extent>,
}

#[cfg(test)]
impl Manifest {
    /// As the builds wrote it that did not record each segment's shards.
    pub fn without_shards(mut self) -> Manifest {
        self.extents.iter_mut().for_each(|extent| extent.shards = ShardSet::default());
        self
    }
}

impl Segments {
    fn extents(&self) -> impl Iterator<Item = Extent> {
        let all = self.sealed.iter().map(|(_, segment)| segment).chain(&self.unsealed);
        all.map(|segment| segment.extent().clone())
    }
}

/// Records from the log and records copied from a peer are at different positions, so they go to separate segments.
#[derive(Clone, Copy)]
pub enum RecordOrigin {
    Log,
    Peer,
}

struct Appending {
    segment: Arc<Segment>,
    shards: ShardSet,
    last: RecordOrder,
    /// The node's uptime at the first save after the segment began.
    seen_at: Option<Duration>,
}

/// How far an export has come. It is valid only until the disk is closed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ExportCursor {
    file: u64,
    block: u32,
    /// Files begun since the export did are left out. Otherwise two nodes that copy from each other would
    /// each go on exporting what it had just imported.
    end: Option<u64>,
}

impl History {
    pub fn open(
        volume: Arc<dyn Volume>,
        config: &Config,
        manifest: Manifest,
        catalog: &Catalog,
        now: Duration,
    ) -> Result<History, DiskError> {
        let mut unclaimed: BTreeSet<_> = volume.files()?.into_iter().collect();
        let files = SegmentFiles::new(volume, config.cache_bytes / CACHES);
        let mut segments = Segments { floor: manifest.floor, ..Segments::default() };
        for extent in manifest.extents {
            let (file, last, sealed) = (extent.file, extent.last, extent.seal.is_some());
            segments.next_file = segments.next_file.max(file + 1);
            match (unclaimed.remove(&file), sealed) {
                (true, true) => {
                    segments.sealed.push((last, Segment::recover(&files, extent, catalog)?.into()))
                }
                (true, false) => segments.unsealed.push(Segment::recover(&files, extent, catalog)?.into()),
                // The segment was removed to make room on a full disk.
                (false, true) if segments.sealed.is_empty() => segments.floor = segments.floor.max(last),
                (false, _) => return Err(DiskError::Corrupt(format!("history segment {file} is missing"))),
            }
        }
        // A frame's checksum depends on its file's number. With numbers that no other opening uses, a file from a backup
        // or from another node has the wrong name, or else fails its checksums.
        segments.next_file += files.volume.nonce();
        unclaimed.into_iter().try_for_each(|file| files.volume.remove_file(file))?;
        segments.sealed.sort_by_key(|(last, _)| *last);
        segments.closed = segments.unsealed.clone();
        let (segments, sealing) = (RwLock::new(segments), Mutex::new(now));
        Ok(History { files, config: config.clone(), segments, appending: Default::default(), sealing })
    }

    pub fn cached_bytes(&self) -> usize {
        self.files.cached_bytes()
    }

    /// The records must be in order, and each must name all of its groups that are in the shards.
    pub fn append(
        &self,
        origin: RecordOrigin,
        shards: ShardSet,
        records: &[IndexedRecord],
    ) -> Result<(), DiskError> {
        let mut slot = self.appending[origin as usize].lock();
        for IndexedRecord { record, order, groups } in records {
            // A segment must be sorted, and the parts of a large transaction are each sorted only within themselves.
            if slot.as_ref().is_some_and(|appending| *order <= appending.last || shards != appending.shards) {
                self.close(&mut slot)?;
            }
            let appending = slot.get_or_insert_with(|| self.begin_segment(order, shards));
            appending.last = order.clone();
            if appending.segment.push(&self.files, record, groups, self.config.max_history_bytes / 8)? {
                self.close(&mut slot)?;
            }
        }
        drop(slot);
        if self.segments.read().closed.len() > MAX_CLOSED {
            self.seal_closed(&self.sealing.lock())
        } else {
            Ok(())
        }
    }

    /// Leaves out repeats, and the records that are already here under all the groups that they name.
    pub fn unknown(
        &self,
        catalog: &Catalog,
        mut records: Vec<IndexedRecord>,
    ) -> Result<Vec<IndexedRecord>, DiskError> {
        records.sort_by(|one, other| one.order.cmp(&other.order));
        records.dedup_by(|next, one| next.order == one.order && next.record.change == one.record.change);
        let Some(first) = records.first().map(|first| first.order.0) else { return Ok(records) };
        // The groups of each record under which no segment has been found to have it.
        let mut lacking = Vec::from_iter(records.iter().map(|record| record.groups.clone()));
        for segment in self.reaching_past(first.before()) {
            let Extent { first, last, shards, .. } = *segment.extent();
            let is_indexed = |group: &IndexedGroup| shards.contains(Shard::of_hash(group.hash));
            let mut finder = RecordFinder::new(&self.files, &segment, catalog);
            let start = records.partition_point(|record| record.order.0 < first);
            let within = records[start..].iter().take_while(|record| record.order.0 <= last);
            for (record, lacking) in within.zip(&mut lacking[start..]) {
                if lacking.iter().any(is_indexed) && finder.has(record)? {
                    lacking.retain(|group| !is_indexed(group));
                }
            }
        }
        let unknown = records.into_iter().zip(lacking).filter(|(_, lacking)| !lacking.is_empty());
        Ok(unknown.map(|(record, _)| record).collect())
    }

    /// Closes the origin's segment, because no more records are expected for now.
    pub fn finish(&self, origin: RecordOrigin) -> Result<(), DiskError> {
        self.close(&mut self.appending[origin as usize].lock())
    }

    fn begin_segment(&self, first: &RecordOrder, shards: ShardSet) -> Appending {
        let mut segments = self.segments.write();
        let segment = Arc::new(Segment::new(segments.next_file, first.0, shards));
        segments.next_file += 1;
        segments.unsealed.push(segment.clone());
        Appending { segment, shards, last: first.clone(), seen_at: None }
    }

    fn close(&self, slot: &mut Option<Appending>) -> Result<(), DiskError> {
        let Some(Appending { segment, .. }) = slot.take() else { return Ok(()) };
        segment.flush(&self.files)?;
        self.segments.write().closed.push(segment);
        Ok(())
    }

    fn seal_closed(&self, now: &Duration) -> Result<(), DiskError> {
        let closed = std::mem::take(&mut self.segments.write().closed);
        for segment in closed {
            segment.seal(&self.files, *now)?;
            let last = segment.extent().last;
            let mut segments = self.segments.write();
            segments.unsealed.retain(|other| !Arc::ptr_eq(other, &segment));
            let place = segments.sealed.partition_point(|(other, _)| *other <= last);
            segments.sealed.insert(place, (last, segment));
        }
        Ok(())
    }

    pub fn floor(&self) -> Position {
        self.segments.read().floor
    }

    /// Every segment that has a record after the position, and perhaps a few others.
    fn reaching_past(&self, position: Position) -> Vec<Arc<Segment>> {
        let segments = self.segments.read();
        let sealed = &segments.sealed[segments.sealed.partition_point(|(last, _)| *last <= position)..];
        sealed.iter().map(|(_, segment)| segment).chain(&segments.unsealed).cloned().collect()
    }

    /// How many sealed segments a search for the changes in `(after, through]` looks at.
    pub fn sealed_between(&self, after: Position, through: Position) -> usize {
        let sealed = &self.segments.read().sealed;
        sealed.partition_point(|(last, _)| *last <= through)
            - sealed.partition_point(|(last, _)| *last <= after)
    }

    /// For each group, false only if it has not changed since the position. It reads no file.
    pub fn may_have_changed(&self, groups: &[Group], after: Position) -> Vec<bool> {
        let hashes: SmallVec<[u64; 16]> = groups.iter().map(group_hash).collect();
        let mut changed = vec![false; groups.len()];
        for segment in self.reaching_past(after).iter().filter(|segment| segment.extent().last > after) {
            segment.mark_candidates(&hashes, merge::next(after), &mut changed);
        }
        changed
    }

    pub fn changes<'a>(&'a self, query: HistoryQuery<'a>) -> MergedChanges<'a> {
        MergedChanges::new(
            &self.files,
            self.reaching_past(query.after),
            query,
            self.config.are_many(query.groups.len()),
        )
    }

    /// Visits the records in `(after, through]` a block at a time, starting at the cursor. If the visitor breaks, it
    /// returns the cursor from which to continue.
    pub fn export(
        &self,
        (after, through): (Position, Position),
        from: ExportCursor,
        mut visit: impl FnMut(Vec<ChangeRecord>) -> ControlFlow<()>,
    ) -> Result<Option<ExportCursor>, DiskError> {
        let mut segments: Vec<_> =
            self.reaching_past(after).into_iter().map(|s| (s.extent().file, s.clone())).collect();
        segments.sort_by_key(|(file, _)| *file);
        let end = from.end.unwrap_or_else(|| self.segments.read().next_file);
        for (file, segment) in segments.into_iter().filter(|(file, _)| (from.file..end).contains(file)) {
            for block in if file == from.file { from.block } else { 0 }..u32::MAX {
                let mut records = segment.read(&self.files, &Block::Shared(block))?;
                if records.first().is_none_or(|first| first.position > through) {
                    break;
                }
                records.retain(|record| after < record.position && record.position <= through);
                if visit(records).is_break() {
                    return Ok(Some(ExportCursor { file, block: block + 1, end: Some(end) }));
                }
            }
        }
        Ok(None)
    }

    pub fn bytes(&self) -> u64 {
        self.segments.read().extents().map(|extent| extent.bytes()).sum()
    }

    /// Retires the segments that are too old, that exceed `most_bytes`, or that end at or before `needed_after`.
    /// The floor rises only to a change that was removed, so an offset with no change after it never expires.
    pub fn trim(&self, now: Duration, needed_after: Position, most_bytes: u64) -> Result<(), DiskError> {
        for slot in &self.appending {
            let mut slot = slot.lock();
            let spent = slot.as_mut().is_some_and(|appending| {
                now > *appending.seen_at.get_or_insert(now) + self.config.retention / 8
                    || appending.last.0 <= needed_after && appending.seen_at < Some(now)
            });
            if spent {
                self.close(&mut slot)?;
            }
        }
        let mut sealing = self.sealing.lock();
        *sealing = now;
        self.seal_closed(&sealing)?;
        let mut bytes = self.bytes();
        let mut guard = self.segments.write();
        let segments = &mut *guard;
        for (last, segment) in &segments.sealed {
            let extent = segment.extent();
            // A segment that was sealed between two saves is stamped with the time of the first, so it may be younger
            // than it seems.
            let keep = self.config.retention + self.config.save_interval * 2;
            let expired = extent.seal.as_ref().is_some_and(|seal| now > seal.at + keep);
            if expired || *last <= needed_after.max(segments.floor) || bytes > most_bytes {
                segments.floor = segments.floor.max(*last);
                bytes = bytes.saturating_sub(extent.bytes());
            }
        }
        let retired = segments.sealed.partition_point(|(last, _)| *last <= segments.floor);
        let retire = |(_, segment): (_, Arc<Segment>)| (segment.extent().clone(), Arc::downgrade(&segment));
        segments.retired.extend(segments.sealed.drain(..retired).map(retire));
        segments
            .sealed
            .iter()
            .rev()
            .fold(self.config.cache_bytes / CACHES, |budget, (_, s)| s.fit_filter(budget));
        Ok(())
    }

    /// Writes out all that has been appended, and returns a manifest of it.
    pub fn cut(&self) -> Result<Manifest, DiskError> {
        let slots = self.appending.each_ref().map(Mutex::lock);
        slots
            .iter()
            .flat_map(|slot| &**slot)
            .try_for_each(|appending| appending.segment.flush(&self.files))?;
        let segments = self.segments.read();
        Ok(Manifest { floor: segments.floor, extents: segments.extents().collect() })
    }

    /// Makes what `next` describes durable, given that `previous` is.
    pub fn sync(&self, previous: &Manifest, next: &Manifest) -> Result<(), DiskError> {
        let synced: BTreeMap<_, _> = previous.extents.iter().map(|extent| (extent.file, extent)).collect();
        let mut changed = next.extents.iter().filter(|extent| synced.get(&extent.file) != Some(extent));
        changed.try_for_each(|extent| self.files.volume.sync_file(extent.file))
    }

    /// Deletes the files of retired segments that nobody is reading. A manifest without them must already be durable.
    pub fn remove_retired(&self) -> Result<(), DiskError> {
        let is_dropped = |(_, segment): &mut (_, Weak<Segment>)| segment.upgrade().is_none();
        let dropped: Vec<_> = self.segments.write().retired.extract_if(.., is_dropped).collect();
        dropped.iter().try_for_each(|(extent, _)| self.files.volume.remove_file(extent.file))
    }

    /// Makes room on a full disk by deleting the oldest quarter of the history. No manifest can be written at that
    /// point, so the next opening finds the files missing and raises the floor.
    pub fn shed(&self) -> Result<(), DiskError> {
        let (mut wanted, now) = (self.bytes() / 4, *self.sealing.lock());
        let segments = self.segments.read();
        let old = |extent: &Extent| extent.seal.as_ref().is_some_and(|seal| now > seal.at + SHED_AGE);
        let retired = segments.retired.iter().map(|(extent, _)| extent.clone());
        for extent in retired.chain(segments.extents().take_while(old)) {
            if wanted == 0 {
                break;
            }
            wanted = wanted.saturating_sub(extent.bytes());
            self.files.volume.remove_file(extent.file)?;
        }
        Ok(())
    }
}
