//! Applying the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use sv_model::{
    ArrangementId, Batch, Catalog, Change, Group, Mark, Position, Row, Slot, Transaction, format,
};
use sv_ports::{Anchor, Shard, group_hash};

use super::save::{ROWS_MARK, RowsMark};
use super::space::row_key;
use super::{Coverage, Replica};
use crate::disk::{DiskError, Writes};
use crate::history::{Filed, Origin, Record, each_group};

/// The parts of a large transaction are gathered up to this many chunks, so that the history has few
/// sorted runs of it to merge.
const GATHERED_CHUNKS: usize = 16;

pub struct Writer {
    /// The end of the last batch. It is ahead of the replica's mark by `unfinished`.
    received: Mark,
    unfinished: Option<Transaction>,
    /// The number of the next group to be resident.
    pub next_resident: u64,
}

impl Writer {
    pub fn new(mark: Mark, next_resident: u64) -> Writer {
        Writer { received: mark, unfinished: None, next_resident }
    }
}

/// Resident rows of an arrangement are good for as long as this stays the same.
#[derive(PartialEq)]
pub struct Stamp {
    start: Position,
    pub rewritten_at: Position,
    primary_key: Vec<Slot>,
}

impl Stamp {
    pub fn of(catalog: &Catalog, id: ArrangementId) -> Option<Stamp> {
        let (arrangement, start) = catalog.arrangements.get(&id)?;
        let table = catalog.tables.get(&arrangement.table)?;
        Some(Stamp {
            start: *start,
            rewritten_at: table.rewritten_at(),
            primary_key: table.primary_key.clone(),
        })
    }
}

pub fn stored(row: &Row) -> Bytes {
    Bytes::copy_from_slice(row.encoded())
}

/// What some transactions add to the disk.
#[derive(Default)]
struct Effects {
    records: Vec<Filed>,
    rows: Writes,
    unholdable: BTreeSet<Group>,
}

impl Replica {
    /// Drops what it has seen already. Returns false, having done nothing, if the batch leaves a gap.
    pub fn apply(&self, batch: &Batch) -> Result<bool, DiskError> {
        let mut writer = self.writer.lock();
        if batch.epoch != self.epoch || batch.from > writer.received {
            return Ok(false);
        }
        if batch.to <= writer.received {
            return Ok(true);
        }
        let fresh = batch.after(writer.received).transactions;
        let (transactions, mark) = self.gather(&mut writer, fresh, batch.to);
        let mut effects = Effects::default();
        let mut coverage = self.coverage();
        let last = transactions.last().map(Anchor::of).or(coverage.last);
        for transaction in transactions {
            if let Some(catalog) = transaction.catalog.clone() {
                self.write(&mut writer, std::mem::take(&mut effects), mark)?;
                self.change_catalog(&mut writer, catalog, transaction.position)?;
                coverage = self.coverage();
            }
            self.route(&coverage, transaction, &mut effects);
        }
        self.write(&mut writer, effects, mark)?;
        self.update_coverage(&mut writer, |coverage| (coverage.mark, coverage.last) = (mark, last));
        Ok(true)
    }

    /// Returns what is to be applied now, and the mark after it.
    fn gather(&self, writer: &mut Writer, mut fresh: Vec<Transaction>, to: Mark) -> (Vec<Transaction>, Mark) {
        writer.received = to;
        if let Some(mut unfinished) = writer.unfinished.take() {
            if fresh.first().is_some_and(|first| first.position == unfinished.position) {
                unfinished.changes.append(&mut fresh.remove(0).changes);
            }
            fresh.insert(0, unfinished);
        }
        let limit = self.config.chunk_bytes * GATHERED_CHUNKS;
        // The mark moves up to just before it, which may already be in the incarnation that its catalog begins.
        writer.unfinished = fresh.pop_if(|last| {
            last.position > to.frontier()
                && last.catalog.is_none()
                && last.changes.iter().map(Change::bytes).sum::<usize>() < limit
        });
        let mark = if writer.unfinished.is_some() { Mark::whole(to.frontier()) } else { to };
        (fresh, mark.max(self.coverage().mark))
    }

    fn change_catalog(
        &self,
        writer: &mut Writer,
        catalog: Arc<Catalog>,
        at: Position,
    ) -> Result<(), DiskError> {
        let before = self.coverage().catalog.clone();
        if before
            .tables
            .iter()
            .any(|(id, old)| catalog.tables.get(id).is_some_and(|new| new.columns != old.columns))
        {
            let mut migrated_at = self.migrated_at.lock();
            *migrated_at = at.max(*migrated_at);
        }
        // The rows were ahead of the history, and a restore has undone what they had seen.
        if !catalog.lineage.includes(before.lineage.current(), self.rows_ready_at().position) {
            self.release_groups(writer, |_, _| true)?;
            (*self.rows_ready_at.lock(), *self.migrated_at.lock()) = (self.coverage().mark, at);
        }
        let changed = |id: &&ArrangementId| Stamp::of(&before, **id) != Stamp::of(&catalog, **id);
        let spoiled: BTreeSet<_> = before.arrangements.keys().filter(changed).collect();
        if !spoiled.is_empty() {
            self.release_groups(writer, |group, _| spoiled.contains(&group.arrangement))?;
        }
        self.update_coverage(writer, |coverage| coverage.catalog = catalog);
        Ok(())
    }

    fn route(&self, coverage: &Coverage, transaction: Transaction, effects: &mut Effects) {
        let resident = self.resident.read();
        for change in transaction.changes {
            let record = Record { position: transaction.position, xid: transaction.xid, change };
            let order = record.order(&coverage.catalog);
            let mut groups = SmallVec::new();
            each_group(&coverage.catalog, &record.change, |group, rows| {
                let hash = group_hash(&group);
                if coverage.range(Shard::of_hash(hash)).is_none() {
                    return;
                }
                groups.push(hash);
                let Some(entry) = resident.get(&group) else { return };
                resident.resize(&group, entry, rows, &mut effects.rows);
                match row_key(entry.space, &order.2) {
                    Ok(key) => _ = effects.rows.insert(key, rows[1].map(stored)),
                    Err(_) => _ = effects.unholdable.insert(group),
                }
            });
            if !groups.is_empty() {
                effects.records.push(Filed { record, order, groups });
            }
        }
    }

    fn write(&self, writer: &mut Writer, effects: Effects, mark: Mark) -> Result<(), DiskError> {
        metrics::counter!("sharedview_store_changes_total").increment(effects.records.len() as u64);
        self.history.append(Origin::Log, effects.records)?;
        self.write_rows(writer, effects.rows, mark)?;
        if effects.unholdable.is_empty() {
            return Ok(());
        }
        self.release_groups(writer, |group, _| effects.unholdable.contains(group))
    }

    /// Resident rows can reach the disk before the history does, so they say how far they have come.
    pub(super) fn write_rows(&self, _: &mut Writer, mut writes: Writes, mark: Mark) -> Result<(), DiskError> {
        if writes.is_empty() {
            return Ok(());
        }
        let reached = RowsMark { mark: mark.max(self.rows_ready_at()), incarnation: self.incarnation() };
        writes.insert(ROWS_MARK.into(), Some(format::encode(&reached).into()));
        self.volume.write(writes)
    }
}
