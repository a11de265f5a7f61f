//! Rolls a group back to a position: for each row that has changed since, finds what it was before its first change.
//!
//! That is nearly always a few rows, which are found afresh for each page. When it is many, they are sorted once
//! into a space on disk, so that paging through a busy group takes neither quadratic time nor unbounded memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::{Catalog, Group, Key, Position, Row};

use super::coverage::Footprint;
use super::resident::stored_bytes;
use super::space::{RowRange, SpaceLease, row_key, row_value};
use super::{Replica, ReplicaError};
use crate::disk::{ChunkedWrites, DiskError};
use crate::history::HistoryQuery;

const MAX_SORTED_UNDOS: usize = 64;
const SORTED_UNDO_LINGER: Duration = Duration::from_secs(60);

pub struct Rollback<'a> {
    pub replica: &'a Replica,
    pub catalog: &'a Catalog,
    pub group: &'a Group,
    pub at: Position,
    /// Whether the caller allows sorting on disk.
    pub may_be_slow: bool,
}

/// The old rows of a group's changes up to `through`, on disk by primary key and then position. An empty value
/// stands for a row that was absent.
struct SortedUndo {
    lease: SpaceLease,
    through: Position,
}

/// A group, and the position that it is rolled back to.
type UndoKey = (Group, Position);

/// Each is listed with the time since its last use.
#[derive(Default)]
pub struct SortedUndos(BTreeMap<UndoKey, (Arc<Mutex<SortedUndo>>, Duration)>);

impl SortedUndos {
    pub fn age(&mut self, elapsed: Duration) {
        self.0.values_mut().for_each(|(_, idle)| *idle += elapsed);
        self.0.retain(|_, (_, idle)| *idle < SORTED_UNDO_LINGER);
    }

    fn get(&mut self, key: &UndoKey) -> Option<Arc<Mutex<SortedUndo>>> {
        let (sorted, idle) = self.0.get_mut(key)?;
        *idle = Duration::ZERO;
        Some(sorted.clone())
    }

    fn insert(&mut self, key: UndoKey, sorted: SortedUndo) -> Arc<Mutex<SortedUndo>> {
        if self.0.len() >= MAX_SORTED_UNDOS {
            let idlest = self.0.iter().max_by_key(|(_, (_, idle))| *idle).map(|(key, _)| key.clone());
            idlest.and_then(|key| self.0.remove(&key));
        }
        self.0.entry(key).or_insert((Arc::new(Mutex::new(sorted)), Duration::ZERO)).0.clone()
    }
}

impl Rollback<'_> {
    /// The rows to show in place of the newest ones, after the primary key `from`. `is_paged` says that the group
    /// takes several pages, each of which would repeat this work. Returns `None` if the rows would have to be
    /// sorted on disk and the caller has not allowed that.
    pub fn earlier_rows(
        &self,
        from: &Key,
        limit: usize,
        is_paged: bool,
    ) -> Result<Option<RowRange>, ReplicaError> {
        let (undos, key) = (&self.replica.sorted_undos, (self.group.clone(), self.at));
        let sorted = undos.lock().get(&key);
        if sorted.is_none()
            && let Some(rows) = self.in_memory(from, is_paged)?
        {
            return Ok(Some(rows));
        }
        if !self.may_be_slow {
            return Ok(None);
        }
        let sorted = sorted.unwrap_or_else(|| {
            metrics::counter!("sharedview_store_spills_total").increment(1);
            undos
                .lock()
                .insert(key, SortedUndo { lease: self.replica.resident.spaces.lease(1), through: self.at })
        });
        self.on_disk(&mut sorted.lock(), from, limit).map(Some)
    }

    /// Gives up once the work passes a chunk.
    fn in_memory(&self, from: &Key, is_paged: bool) -> Result<Option<RowRange>, DiskError> {
        let (mut earlier, mut cost) = (RowRange::default(), 0);
        for change in self.changes_after(self.at) {
            let (key, _, row) = change?;
            let bytes = size_of::<Key>() + stored_bytes(row.as_ref()) as usize;
            match (key > *from).then(|| earlier.rows.entry(key)) {
                Some(Entry::Vacant(entry)) => _ = entry.insert(row),
                _ if is_paged => {}
                _ => continue,
            }
            cost += bytes;
            if cost > self.replica.config.chunk_bytes {
                return Ok(None);
            }
        }
        Ok(Some(earlier))
    }

    fn on_disk(&self, sorted: &mut SortedUndo, from: &Key, limit: usize) -> Result<RowRange, ReplicaError> {
        let (volume, space) = (&*self.replica.volume, sorted.lease.spaces.start);
        let coverage =
            self.replica.check_history(&Footprint::of(std::slice::from_ref(self.group)), self.at)?;
        let mut writes = ChunkedWrites::new(volume, self.replica.config.chunk_bytes);
        for change in self.changes_after(sorted.through) {
            let (key, position, row) = change?;
            let key = [&row_key(space, &key)?[..], &position.0.to_be_bytes()].concat();
            writes.push(key, Some(row.as_ref().map(row_value).unwrap_or_default()))?;
        }
        writes.flush()?;
        sorted.through = coverage.mark.frontier();
        Ok(RowRange::read(volume, space, from, limit, size_of::<Position>())?)
    }

    /// Every change after the position, with the row to show in the group if it is the first to its key.
    fn changes_after(
        &self,
        after: Position,
    ) -> impl Iterator<Item = Result<(Key, Position, Option<Row>), DiskError>> {
        let Rollback { replica, catalog, group, .. } = *self;
        let by = &catalog.arrangements[&group.arrangement].0.by;
        let groups = std::slice::from_ref(group);
        let query = HistoryQuery { catalog, groups, after, through: Position(u64::MAX), cursor: None };
        replica.history.changes(query).map(move |change| {
            let (item, key) = change?;
            let row = item.old.filter(|old| by.has_key(old, &group.key));
            Ok((key, item.position, row))
        })
    }
}
