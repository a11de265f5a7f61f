//! Durability. One record says how far the history on disk is complete, and is written only after that
//! history is durable. Whatever came later is replayed from the log.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use sv_model::{Checkpoint, DecodeError, Epoch, Incarnation, Mark, format};
use sv_ports::{Shard, ShardSet};

use super::apply::Writer;
use super::resident::Resident;
use super::space::Spaces;
use super::{Coverage, Range, Replica};
use crate::Config;
use crate::disk::{DiskError, FailStop, Volume, Writes};
use crate::history::{History, Manifest};

const SAVED: &[u8] = b"s";
pub const ROWS_MARK: &[u8] = b"m";
/// Each opening takes this many bits' worth of new numbers, for spaces and for resident groups.
const SPACE_BITS: u32 = 36;

#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    epoch: Epoch,
    coverage: Arc<Coverage>,
    history: Manifest,
    openings: u64,
    /// The clock by which history ages.
    uptime: Duration,
}

/// How far the resident rows on disk have followed the log. It is written together with them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RowsMark {
    pub mark: Mark,
    pub incarnation: Incarnation,
}

impl Saved {
    /// It is compressed, because the catalog in it repeats the names of its fields for every column.
    fn write(&self, volume: &dyn Volume) -> Result<(), DiskError> {
        let record = lz4_flex::compress_prepend_size(&format::encode(self));
        volume.write(Writes::from([(SAVED.into(), Some(record.into()))]))?;
        volume.sync()
    }

    fn read(volume: &dyn Volume) -> Result<Option<Saved>, DiskError> {
        let Some(record) = volume.get(SAVED)? else { return Ok(None) };
        let record = lz4_flex::decompress_size_prepended(&record).map_err(|_| DecodeError::Damaged)?;
        Ok(Some(format::decode(&record)?))
    }
}

impl Replica {
    /// Starts on an empty volume. The shards are in its first save, so that after a crash the log is replayed
    /// for them.
    pub fn create(
        volume: Arc<dyn Volume>,
        config: &Config,
        start: Checkpoint,
        shards: ShardSet,
    ) -> Result<Replica, DiskError> {
        let range =
            |shard| shards.contains(shard).then_some(Range { since: start.position, complete: false });
        let ranges = Shard::all().map(range).collect();
        let coverage =
            Coverage { mark: Mark::whole(start.position), last: None, catalog: start.catalog, ranges };
        let (coverage, history) = (Arc::new(coverage), Manifest::default());
        let saved = Saved { epoch: start.epoch, coverage, history, openings: 0, uptime: Duration::ZERO };
        Replica::open(volume, config, saved)
    }

    /// `None` if nothing was ever saved on the volume.
    pub fn recover(volume: Arc<dyn Volume>, config: &Config) -> Result<Option<Replica>, DiskError> {
        Saved::read(&*volume)?.map(|saved| Replica::open(volume, config, saved)).transpose()
    }

    fn open(volume: Arc<dyn Volume>, config: &Config, mut saved: Saved) -> Result<Replica, DiskError> {
        let (volume, coverage) = (FailStop::wrap(volume), saved.coverage.clone());
        let history =
            History::open(volume.clone(), config, saved.history.clone(), &coverage.catalog, saved.uptime)?;
        saved.openings += 1;
        saved.write(&*volume)?;
        let (mut resident, mut used) = (Resident::default(), Vec::new());
        Resident::scan(&*volume, 0, |number, group, space, bytes| {
            resident.insert(number, group, space, bytes);
            used.push(space);
            ControlFlow::Continue(())
        })?;
        used.sort_unstable();
        let rows: Option<RowsMark> = volume.get(ROWS_MARK)?.map(|it| format::decode(&it)).transpose()?;
        // Rows that are a whole incarnation of the source ahead of the history may be of one that the log never reaches.
        let astray = rows.is_some_and(|rows| !coverage.catalog.lineage.knows(rows.incarnation));
        let rows_mark = rows.filter(|_| !astray).map_or(coverage.mark, |rows| rows.mark);
        let replica = Replica {
            epoch: saved.epoch,
            rows_ready_at: Mutex::new(rows_mark),
            migrated_at: Mutex::new(rows_mark.max(coverage.mark).position),
            config: config.clone(),
            volume,
            history,
            coverage: Mutex::new(coverage.clone()),
            resident: RwLock::new(resident),
            writer: Mutex::new(Writer::new(coverage.mark, saved.openings << SPACE_BITS)),
            spaces: Spaces::new(saved.openings << SPACE_BITS, used.into_iter()),
            undos: Mutex::default(),
            saved: Mutex::new(saved),
        };
        // Replaying the log would not keep a group current if its shard or arrangement came after the save.
        replica.release_groups(&mut replica.writer.lock(), |group, _| {
            astray
                || coverage.range(Shard::of(group)).is_none()
                || !coverage.catalog.arrangements.contains_key(&group.arrangement)
        })?;
        Ok(replica)
    }

    /// Enforces the bounds, and makes all that has been applied durable. `elapsed` is since the last call.
    pub fn save(&self, elapsed: Duration) -> Result<(), DiskError> {
        let mut saved = self.saved.lock();
        let uptime = saved.uptime + elapsed;
        self.evict()?;
        self.undos.lock().age(elapsed);
        let coverage = self.coverage();
        let frontier = coverage.mark.frontier();
        self.history.trim(uptime, coverage.first_start().map_or(frontier, |start| start.min(frontier)))?;
        let writer = self.writer.lock();
        let next = Saved { coverage: self.coverage(), history: self.history.cut()?, uptime, ..*saved };
        drop(writer);
        // An idle node leaves its disk alone, but for its clock.
        let idle = (&next.coverage, &next.history) == (&saved.coverage, &saved.history);
        if !idle || uptime.as_secs() / 60 != saved.uptime.as_secs() / 60 {
            self.history.sync(&saved.history, &next.history)?;
            next.write(&*self.volume)?;
        }
        *saved = next;
        self.history.release()
    }

    /// Gives up the oldest history to make room on a full disk.
    pub fn shed(self) -> Result<(), DiskError> {
        self.history.shed()
    }

    /// Frees a little of the space of groups that are no longer resident, and says whether there may be more.
    pub fn sweep(&self) -> Result<bool, DiskError> {
        self.spaces.sweep(&*self.volume)
    }
}
