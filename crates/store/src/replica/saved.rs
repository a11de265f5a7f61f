//! What a restart begins from. One record says how far the history on disk is complete, and it is written only
//! after that history is durable. Whatever came later is replayed from the log.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sv_model::{DecodeError, Epoch, Incarnation, Mark, format};
use sv_ports::Anchor;

use super::commit_times::StoredCommits;
use super::coverage::Coverage;
use crate::disk::{DiskError, Volume, WriteBatch};
use crate::history::Manifest;

const SAVED_KEY: &[u8] = b"s";
const ROWS_MARK_KEY: &[u8] = b"m";

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedState {
    pub epoch: Epoch,
    pub coverage: Arc<Coverage>,
    pub history: Manifest,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub commits: Option<StoredCommits>,
    /// How often the disk has been opened.
    pub openings: u64,
    /// The clock by which history ages. It stands still while the node is down.
    pub uptime: Duration,
}

impl SavedState {
    /// It is compressed, because the catalog in it repeats the names of its fields for every column. The `writes`
    /// become durable with it, or not at all.
    pub fn write(&self, volume: &dyn Volume, mut writes: WriteBatch) -> Result<(), DiskError> {
        let record = lz4_flex::compress_prepend_size(&format::encode(self));
        writes.insert(SAVED_KEY.into(), Some(record.into()));
        volume.write(writes)?;
        volume.sync()
    }

    pub fn read(volume: &dyn Volume) -> Result<Option<SavedState>, DiskError> {
        let Some(record) = volume.get(SAVED_KEY)? else { return Ok(None) };
        let record = lz4_flex::decompress_size_prepended(&record).map_err(|_| DecodeError::Damaged)?;
        Ok(Some(format::decode(&record)?))
    }
}

/// How far the resident rows on disk have followed the log. They can reach the disk before the history does, so
/// this is written together with them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RowsMark {
    pub mark: Mark,
    pub incarnation: Incarnation,
    /// The newest commit that they may reflect. A restore can give its position to another, in the same incarnation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last: Option<Anchor>,
}

impl RowsMark {
    pub fn add_to(self, writes: &mut WriteBatch) {
        writes.insert(ROWS_MARK_KEY.into(), Some(format::encode(&self).into()));
    }

    pub fn read(volume: &dyn Volume) -> Result<Option<RowsMark>, DiskError> {
        Ok(volume.get(ROWS_MARK_KEY)?.map(|record| format::decode(&record)).transpose()?)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use sv_fixtures::{golden, sample};
    use sv_model::{Checkpoint, Group, Position};
    use sv_ports::ShardSet;

    use super::*;
    use crate::history::ChangeRecord;
    use crate::memory_disk::MemoryDisk;
    use crate::replica::{Intake, Replica};
    use crate::{Config, Disk};

    /// It has a resident group, and a change to that group at each of the positions. Where those descend, one
    /// segment of history is sealed and another begins.
    fn volume(positions: &[u64]) -> Arc<dyn Volume> {
        let (volume, batch) = (MemoryDisk::default().open().unwrap(), sample::batch());
        let start =
            Checkpoint { epoch: batch.epoch, position: batch.from.position, catalog: sample::catalog() };
        let replica = Replica::create(volume.clone(), &Config::default(), start, ShardSet::ALL).unwrap();
        let group = Group { key: sample::arrangement().by.key(&sample::full_row()), ..sample::group("") };
        let mut intake =
            Intake::begin(&replica, (group.arrangement, sv_ports::Priority::Move), vec![group]).unwrap();
        intake.take_rows(&replica, &[sample::full_row()]).unwrap();
        intake.finish(&replica, batch.from.position).unwrap();
        let change = sv_model::Change { old: None, new: Some(sample::full_row()), ..sample::change() };
        for position in positions.iter().copied().map(Position) {
            let record = ChangeRecord { position, xid: 7, change: change.clone() };
            crate::replica::transfer::import(&replica, ShardSet::ALL, vec![record]).unwrap();
        }
        assert!(replica.apply(&batch).unwrap());
        replica.save(Duration::from_secs(1)).unwrap();
        volume
    }

    #[test]
    fn other_builds_can_read_and_extend_every_record() {
        let clustered = SavedState::read(&*volume(&[12, 13, 11])).unwrap().unwrap();
        golden::check("store-manifest-with-shards", &clustered.history);
        golden::check("store-manifest-clustered", &clustered.history.without_shards());
        let volume = volume(&[12, 11]);
        let saved = SavedState::read(&*volume).unwrap().unwrap();
        golden::check("store-stored-commits", &saved.commits);
        let block = volume.get(b"c\xff\xff\xff\xff\xff\xff\xff\xff").unwrap().unwrap();
        assert_eq!(golden::bytes("store-commit-times", &block), block);
        let history = saved.history.without_shards();
        golden::check("store-saved-state", &SavedState { history, commits: None, ..saved });
        let rows = RowsMark::read(&*volume).unwrap().unwrap();
        golden::check("store-rows-mark", &RowsMark { last: None, ..rows });
        golden::check("store-rows-mark-with-commit", &rows);
        let record = volume.get(&[&b"h"[..], &(1u64 << 36).to_be_bytes()].concat()).unwrap().unwrap();
        golden::check(
            "store-group",
            &format::decode::<super::super::resident::GroupRecord>(&record).unwrap(),
        );
    }

    #[test]
    fn a_block_of_history_keeps_its_layout() {
        let (mut block, position, change) = (Vec::new(), Position(300), sample::change());
        ChangeRecord { position, xid: 7, change: change.clone() }.encode(&mut block);
        assert_eq!(golden::bytes("store-history-block", &block), block);
        let record = ChangeRecord::decode_all(&Bytes::from(block)).unwrap().remove(0);
        assert_eq!((record.position, record.xid, record.change), (position, 7, change));
    }
}
