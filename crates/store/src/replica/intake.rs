//! Turning rows that were read elsewhere into resident groups.
//!
//! The rows go to disk as they come. They reflect every transaction up to some position and any number of
//! later ones, so the history since that position is written over them: each row that it touches gets its
//! last word, and the others were right already.

use std::sync::Arc;

use sv_model::{Arrangement, ArrangementId, Group, Position, Row, Table};
use sv_ports::{Outage, StoreError};

use super::apply::{Stamp, stored};
use super::resident::stored_bytes;
use super::space::{Lease, Space, row_key};
use super::{Failure, Replica};
use crate::disk::Writes;
use crate::history::Query;

/// How often the history is chased before the log is held up for the rest.
const OVERLAY_PASSES: usize = 3;
/// The log's own writes wait behind each of a fill's.
const ROWS_PER_WRITE: usize = 256;

pub struct Intake {
    pub arrangement: Arrangement,
    /// Ascending. The other lists and the spaces are in the same order.
    pub groups: Vec<Group>,
    sizes: Vec<u64>,
    refusals: Vec<Option<StoreError>>,
    lease: Lease,
    id: ArrangementId,
    table: Arc<Table>,
    stamp: Stamp,
}

impl Intake {
    /// No more rows are of any use.
    pub fn is_refused(&self) -> bool {
        self.refusals.iter().all(Option::is_some)
    }

    pub fn refusals(&self) -> impl Iterator<Item = (Group, StoreError)> {
        let refused =
            |(group, refusal): (&Group, &Option<_>)| refusal.clone().map(|why| (group.clone(), why));
        self.groups.iter().zip(&self.refusals).filter_map(refused)
    }

    fn space(&self, group: usize) -> Space {
        self.lease.spaces.start + group as u64
    }

    fn group_of(&self, row: &Row) -> Option<usize> {
        let key = self.arrangement.by.key(row);
        self.groups.binary_search_by(|group| group.key.cmp(&key)).ok()
    }

    fn put(&mut self, group: usize, row: &Row, present: bool, writes: &mut Writes) {
        match row_key(self.space(group), &self.table.primary_key_of(row)) {
            Ok(key) if self.refusals[group].is_none() => _ = writes.insert(key, present.then(|| stored(row))),
            Ok(_) => {}
            Err(refusal) => self.refusals[group] = Some(refusal),
        }
    }
}

impl Replica {
    /// The groups must be of one arrangement, ascending and distinct.
    pub fn begin_intake(&self, id: ArrangementId, groups: Vec<Group>) -> Result<Intake, StoreError> {
        let catalog = &self.coverage().catalog;
        let stamp = Stamp::of(catalog, id).ok_or(StoreError::Unavailable(Outage::Stale))?;
        let arrangement = catalog.arrangements[&id].0.clone();
        let table = catalog.tables[&arrangement.table].clone();
        let (sizes, refusals) = (vec![0; groups.len()], vec![None; groups.len()]);
        let lease = self.spaces.lease(groups.len());
        Ok(Intake { arrangement, groups, sizes, refusals, lease, id, table, stamp })
    }

    pub fn take_rows(&self, intake: &mut Intake, rows: &[Row]) -> Result<(), Failure> {
        rows.chunks(ROWS_PER_WRITE).try_for_each(|rows| self.write_taken(intake, rows))?;
        let kept = intake.sizes.iter().zip(&intake.refusals).filter(|(_, refusal)| refusal.is_none());
        if kept.map(|(size, _)| size).sum::<u64>() > self.config.max_resident_bytes {
            let advice = "narrow the query, or raise the store's limit on resident rows";
            return Err(StoreError::Invalid(format!(
                "this needs more rows than the store can hold: {advice}"
            ))
            .into());
        }
        Ok(())
    }

    fn write_taken(&self, intake: &mut Intake, rows: &[Row]) -> Result<(), Failure> {
        let limit = self.config.max_group_bytes.min(self.config.max_resident_bytes);
        let mut writes = Writes::new();
        for row in rows {
            let Some(group) = intake.group_of(row) else { continue };
            intake.sizes[group] += stored_bytes(Some(row));
            if intake.sizes[group] > limit && intake.refusals[group].is_none() {
                intake.refusals[group] = Some(StoreError::Invalid(format!(
                    "this would read over {limit} bytes of {} at once: narrow the query with an equality \
                     on a selective column, or raise the store's limit on the size of a group",
                    intake.table.name
                )));
            }
            intake.put(group, row, true, &mut writes);
        }
        Ok(self.volume.write(writes)?)
    }

    /// Holds the groups that were not refused. The rows must reflect every transaction up to
    /// `visible_through`, and none that has not been applied here.
    pub fn finish_intake(&self, intake: &mut Intake, visible_through: Position) -> Result<(), Failure> {
        let mut after = visible_through;
        for _ in 0..OVERLAY_PASSES {
            let through = self.coverage().mark.frontier();
            self.overlay(intake, after, through)?;
            after = after.max(through);
        }
        let mut writer = self.writer.lock();
        self.overlay(intake, after, Position(u64::MAX))?;
        let stamp = Stamp::of(&self.coverage().catalog, intake.id);
        if stamp.is_none_or(|stamp| stamp != intake.stamp || visible_through < stamp.rewritten_at) {
            return Err(StoreError::Unavailable(Outage::Stale).into());
        }
        let mut groups = Vec::new();
        for (index, group) in intake.groups.iter().enumerate() {
            let space = intake.space(index);
            if intake.refusals[index].is_none() && !self.holds(group) {
                groups.push((group.clone(), space, intake.sizes[index]));
            } else {
                self.spaces.discard(space..space + 1);
            }
        }
        intake.lease.spaces = 0..0;
        Ok(self.hold_groups(&mut writer, groups)?)
    }

    fn overlay(&self, intake: &mut Intake, after: Position, through: Position) -> Result<(), Failure> {
        let groups = intake.groups.clone();
        let check = || {
            let outrun = |_| StoreError::Unavailable(Outage::Stale);
            self.check_history(&groups, after).map_err(outrun)
        };
        let query = Query { catalog: &check()?.catalog, groups: &groups, after, through, cursor: None };
        let (mut writes, mut bytes) = (Writes::new(), 0);
        for change in self.history.changes(query) {
            let (item, _) = change?;
            let group = item.group as usize;
            let inside = item.new.as_ref().filter(|row| intake.group_of(row) == Some(group));
            if let Some(row) = inside.or(item.old.as_ref()) {
                intake.put(group, row, inside.is_some(), &mut writes);
                bytes += row.encoded().len();
            }
            if bytes > self.config.chunk_bytes {
                self.volume.write(std::mem::take(&mut writes))?;
                bytes = 0;
            }
        }
        if !writes.is_empty() {
            self.volume.write(writes)?;
        }
        check()?;
        Ok(())
    }
}
