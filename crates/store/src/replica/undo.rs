//! Rolling a group back: for each row that changed after a position, what it was before its first change.
//!
//! That is nearly always a few rows, found afresh for each page. When it is many, they are sorted once into
//! a space on disk, so that paging through a busy group takes neither quadratic time nor unbounded memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sv_model::{Catalog, Group, Key, Position, Row};

use super::read::Stretch;
use super::resident::stored_bytes;
use super::space::{self, Lease, row_key};
use super::{Failure, Replica};
use crate::disk::{DiskError, Writes};
use crate::history::Query;

const MAX_SPILLS: usize = 64;
const SPILL_LINGER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Rollback<'a> {
    pub catalog: &'a Catalog,
    pub group: &'a Group,
    pub at: Position,
    /// `at`, or just before it to leave out the rows that were written there.
    pub after: Position,
    pub may_spill: bool,
}

/// Keyed by primary key and then position. An empty value is a row that was absent.
struct Spill {
    lease: Lease,
    through: Position,
}

/// The spills by `(group, at, after)`, each with the time since its last use.
#[derive(Default)]
pub struct Undos(BTreeMap<(Group, Position, Position), (Shared, Duration)>);

type Shared = Arc<Mutex<Spill>>;

impl Undos {
    pub fn age(&mut self, elapsed: Duration) {
        self.0.values_mut().for_each(|(_, idle)| *idle += elapsed);
        self.0.retain(|_, (_, idle)| *idle < SPILL_LINGER);
    }

    fn get(&mut self, rollback: &Rollback<'_>) -> Option<Shared> {
        let (spill, idle) = self.0.get_mut(&(rollback.group.clone(), rollback.at, rollback.after))?;
        *idle = Duration::ZERO;
        Some(spill.clone())
    }

    fn begin(&mut self, rollback: &Rollback<'_>, lease: Lease) -> Shared {
        if self.0.len() >= MAX_SPILLS {
            let idlest = self.0.iter().max_by_key(|(_, (_, idle))| *idle).map(|(key, _)| key.clone());
            idlest.and_then(|key| self.0.remove(&key));
        }
        let spill = Arc::new(Mutex::new(Spill { lease, through: rollback.after }));
        let key = (rollback.group.clone(), rollback.at, rollback.after);
        self.0.entry(key).or_insert((spill, Duration::ZERO)).0.clone()
    }
}

impl Replica {
    /// What to put in place of the newest rows after the key `from`. `paged` says that the group takes
    /// more than one page, so that work which is not kept will be done again. It is `None` if it would
    /// take a spill, and may not.
    pub(super) fn undo(
        &self,
        rollback: &Rollback<'_>,
        from: &Key,
        limit: usize,
        paged: bool,
    ) -> Result<Option<Stretch>, Failure> {
        if let Some(spill) = { self.undos.lock().get(rollback) } {
            return rollback
                .may_spill
                .then(|| self.undo_on_disk(rollback, &mut spill.lock(), from, limit))
                .transpose();
        }
        let (mut undone, mut cost) = (Stretch::default(), 0);
        for undo in self.undo_each(rollback, rollback.after) {
            let (key, _, row) = undo?;
            let bytes = size_of::<Key>() + stored_bytes(row.as_ref()) as usize;
            match (key > *from).then(|| undone.rows.entry(key)) {
                Some(Entry::Vacant(entry)) => _ = entry.insert(row),
                _ if paged => {}
                _ => continue,
            }
            cost += bytes;
            if cost > self.config.chunk_bytes {
                break;
            }
        }
        if cost <= self.config.chunk_bytes {
            return Ok(Some(undone));
        }
        if !rollback.may_spill {
            return Ok(None);
        }
        metrics::counter!("sharedview_store_spills_total").increment(1);
        let spill = self.undos.lock().begin(rollback, self.spaces.lease(1));
        self.undo_on_disk(rollback, &mut spill.lock(), from, limit).map(Some)
    }

    fn undo_on_disk(
        &self,
        rollback: &Rollback<'_>,
        spill: &mut Spill,
        from: &Key,
        limit: usize,
    ) -> Result<Stretch, Failure> {
        let check = || self.check_history(std::slice::from_ref(rollback.group), rollback.after);
        let (space, frontier) = (spill.lease.spaces.start, check()?.mark.frontier());
        let (mut writes, mut bytes) = (Writes::new(), 0);
        for undo in self.undo_each(rollback, spill.through) {
            let (key, position, row) = undo?;
            let key = [&row_key(space, &key)?[..], &position.0.to_be_bytes()].concat();
            let row = row.as_ref().map(super::apply::stored).unwrap_or_default();
            bytes += key.len() + row.len();
            writes.insert(key, Some(row));
            if bytes > self.config.chunk_bytes {
                self.volume.write(std::mem::take(&mut writes))?;
                bytes = 0;
            }
        }
        if !writes.is_empty() {
            self.volume.write(writes)?;
        }
        spill.through = frontier;
        let mut undone = Stretch::default();
        space::scan(&*self.volume, space, from, &mut |key, row| {
            let primary_key = &key[..key.len() - size_of::<Position>()];
            undone.push(primary_key, Some(row).filter(|row| !row.is_empty()), from, limit)
        })?;
        Ok(undone)
    }

    /// Every change after the position, with the row to show in the group if it is the key's first.
    fn undo_each<'a>(
        &'a self,
        rollback: &Rollback<'a>,
        after: Position,
    ) -> impl Iterator<Item = Result<(Key, Position, Option<Row>), DiskError>> + use<'a> {
        let Rollback { catalog, group, at, .. } = *rollback;
        let by = &catalog.arrangements[&group.arrangement].0.by;
        let groups = std::slice::from_ref(group);
        let query = Query { catalog, groups, after, through: Position(u64::MAX), cursor: None };
        self.history.changes(query).map(move |change| {
            let (item, key) = change?;
            let row = item.old.filter(|old| item.position > at && by.key(old) == group.key);
            Ok((key, item.position, row))
        })
    }
}
