//! Which segments there are: across a restart, and as they age.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use sv_model::{Catalog, Position};

use super::files::Files;
use super::segment::{Extent, Segment};
use super::{History, Segments};
use crate::Config;
use crate::disk::{DiskError, Volume};

/// A full disk never costs history that is younger than this.
const SHED_AGE: Duration = Duration::from_secs(600);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    floor: Position,
    /// The sealed ones come first, ascending by last position.
    extents: Vec<Extent>,
}

impl Segments {
    fn extents(&self) -> impl Iterator<Item = Extent> {
        let all = self.sealed.iter().map(|(_, segment)| segment).chain(&self.unsealed);
        all.map(|segment| segment.extent().clone())
    }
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
        let files = Files::new(volume, config.cache_bytes / 2);
        let mut segments = Segments { floor: manifest.floor, ..Segments::default() };
        for extent in manifest.extents {
            let (file, last, sealed) = (extent.file, extent.last, extent.seal.is_some());
            segments.next_file = segments.next_file.max(file + 1);
            match (unclaimed.remove(&file), sealed) {
                (true, true) => {
                    segments.sealed.push((last, Segment::recover(&files, extent, catalog)?.into()))
                }
                (true, false) => segments.unsealed.push(Segment::recover(&files, extent, catalog)?.into()),
                // It was shed.
                (false, true) if segments.sealed.is_empty() => segments.floor = segments.floor.max(last),
                (false, _) => return Err(DiskError::Corrupt(format!("history segment {file} is missing"))),
            }
        }
        unclaimed.into_iter().try_for_each(|file| files.volume.remove_file(file))?;
        segments.sealed.sort_by_key(|(last, _)| *last);
        segments.closed = segments.unsealed.clone();
        let (segments, sealing) = (RwLock::new(segments), Mutex::new(now));
        Ok(History { files, config: config.clone(), segments, appending: Default::default(), sealing })
    }

    pub fn bytes(&self) -> u64 {
        self.segments.read().extents().map(|extent| extent.bytes()).sum()
    }

    /// Retires what is too old, too much, or before `needed_after`. The floor only ever rises to a change
    /// that was removed, so an offset with no change after it never ages.
    pub fn trim(&self, now: Duration, needed_after: Position) -> Result<(), DiskError> {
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
            // A segment that was sealed between two saves has the time of the first.
            let keep = self.config.retention + self.config.save_interval * 2;
            let expired = extent.seal.as_ref().is_some_and(|seal| now > seal.at + keep);
            if expired || *last <= needed_after.max(segments.floor) || bytes > self.config.max_history_bytes {
                segments.floor = segments.floor.max(*last);
                bytes = bytes.saturating_sub(extent.bytes());
            }
        }
        let retired = segments.sealed.partition_point(|(last, _)| *last <= segments.floor);
        segments.retired.extend(segments.sealed.drain(..retired).map(|(_, segment)| segment));
        segments.sealed.iter().rev().fold(self.config.cache_bytes / 2, |budget, (_, s)| s.fit_filter(budget));
        Ok(())
    }

    /// Writes out, and describes, all that has been appended.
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

    /// Removes the retired segments that nobody is reading. A manifest without them must be durable.
    pub fn release(&self) -> Result<(), DiskError> {
        let unused: Vec<_> =
            self.segments.write().retired.extract_if(.., |s| Arc::strong_count(s) == 1).collect();
        unused.iter().try_for_each(|segment| self.files.volume.remove_file(segment.extent().file))
    }

    /// Makes room on a full disk, where no manifest can be written, by removing the oldest quarter.
    pub fn shed(self) -> Result<(), DiskError> {
        let (mut wanted, now) = (self.bytes() / 4, *self.sealing.lock());
        let segments = self.segments.into_inner();
        let old = |extent: &Extent| extent.seal.as_ref().is_some_and(|seal| now > seal.at + SHED_AGE);
        let retired = segments.retired.iter().map(|segment| segment.extent().clone());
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
