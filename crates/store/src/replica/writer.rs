//! Applies the log to the history and to the resident rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::MutexGuard;
use smallvec::SmallVec;
use sv_model::{
    ArrangementId, Batch, Catalog, Change, CommitTime, Group, Mark, Position, Slot, Transaction, planted,
};
use sv_ports::{Anchor, Shard, group_hash};

use super::Replica;
use super::coverage::Coverage;
use super::resident::{FilledGroup, RowWrites};
use super::saved::RowsMark;
use super::shared::Placer;
use super::space::check_length;
use crate::disk::{DiskError, WriteBatch};
use crate::history::{
    ChangeRecord, IndexedGroup, IndexedRecord, RecordOrder, RecordOrigin, USUAL_GROUPS, each_group,
};

/// Each sorted run of a transaction becomes a segment of history. To keep those few, the parts of a large
/// transaction are gathered up to this many chunks before they are applied. Applying them takes about six times
/// their size in memory.
const GATHERED_CHUNKS: usize = 8;

/// How far the log has been received. That is ahead of the replica's mark by the transaction that is being gathered.
pub struct LogProgress {
    mark: Mark,
    unfinished: Option<Transaction>,
    /// The newest commit that has been applied since the disk was opened, or is being applied.
    last: Option<Anchor>,
    /// The commit that the rows had reached before a crash, until the log has repeated it.
    unconfirmed: Option<Anchor>,
}

impl LogProgress {
    pub fn new(mark: Mark, unconfirmed: Option<Anchor>) -> LogProgress {
        LogProgress { mark, unfinished: None, last: None, unconfirmed }
    }
}

/// The resident rows of an arrangement stay valid for as long as this stays the same.
#[derive(Clone, PartialEq)]
pub struct RowsVersion {
    start: Position,
    pub rewritten_at: Position,
    primary_key: Vec<Slot>,
}

impl RowsVersion {
    pub fn of(catalog: &Catalog, id: ArrangementId) -> Option<RowsVersion> {
        let (arrangement, start) = catalog.arrangements.get(&id)?;
        let table = catalog.tables.get(&arrangement.table)?;
        let primary_key = table.primary_key.clone();
        Some(RowsVersion { start: *start, rewritten_at: table.rewritten_at(), primary_key })
    }
}

/// What some transactions add to the disk.
#[derive(Default)]
struct PendingWrites {
    records: Vec<IndexedRecord>,
    /// Each group of each record, with the record's index, and whether its old and new rows are in the group.
    placements: Vec<(Group, usize, [bool; 2])>,
    /// The memory of the lists of groups.
    bytes: usize,
}

/// The exclusive right to change the replica's coverage and its resident groups. The log waits while one exists.
pub struct Writer<'a> {
    replica: &'a Replica,
    received: MutexGuard<'a, LogProgress>,
}

impl<'a> Writer<'a> {
    pub fn new(replica: &'a Replica, received: MutexGuard<'a, LogProgress>) -> Writer<'a> {
        Writer { replica, received }
    }

    pub fn update_coverage(&mut self, update: impl FnOnce(&mut Coverage)) {
        update(Arc::make_mut(&mut self.replica.coverage.lock()));
    }

    /// The rows at the locations must be current at the replica's mark.
    pub fn make_resident(&mut self, groups: Vec<FilledGroup>) -> Result<(), DiskError> {
        let (replica, mark) = (self.replica, self.replica.coverage().mark);
        replica.resident.add(groups, |records| self.write_rows(records, mark))
    }

    /// Brings a cached group's rows on disk up to date, and takes it out of the cache if it `leaves`.
    pub fn write_back(&mut self, group: &Group, leaves: bool) -> Result<(), DiskError> {
        let (replica, mark) = (self.replica, self.replica.coverage().mark);
        replica.resident.write_back(group, leaves, |writes| self.write_rows(writes, mark))
    }

    pub fn release(&mut self, unwanted: impl Fn(&Group) -> bool) -> Result<(), DiskError> {
        self.replica.resident.release(unwanted)
    }

    pub fn apply(&mut self, batch: &Batch) -> Result<bool, DiskError> {
        if batch.epoch != self.replica.epoch || batch.from > self.received.mark {
            return Ok(false);
        }
        if batch.to <= self.received.mark {
            return Ok(true);
        }
        let (transactions, mark) = self.gather(batch.after(self.received.mark).transactions, batch.to);
        let (mut pending, mut coverage) = (PendingWrites::default(), self.replica.coverage());
        pending.records.reserve(transactions.len());
        pending
            .placements
            .reserve(transactions.len() * coverage.catalog.arrangements.len().min(USUAL_GROUPS));
        let last = transactions.last().map(Anchor::of).or(coverage.last);
        self.received.last = last;
        if let Some(seen) = self.received.unconfirmed.take_if(|it| it.position <= mark.position)
            && !transactions.iter().any(|it| Anchor::of(it) == seen)
        {
            self.release_undone_rows()?;
        }
        self.replica.commits.note(transactions.iter().map(CommitTime::of));
        for transaction in transactions {
            if let Some(catalog) = transaction.catalog.clone() {
                self.write(std::mem::take(&mut pending), mark)?;
                self.change_catalog(catalog, transaction.position)?;
                coverage = self.replica.coverage();
            }
            self.take(&coverage, transaction, &mut pending, mark)?;
        }
        self.write(pending, mark)?;
        self.update_coverage(|coverage| (coverage.mark, coverage.last) = (mark, last));
        Ok(true)
    }

    /// Returns the transactions to apply now, and the mark after them.
    fn gather(&mut self, mut fresh: Vec<Transaction>, to: Mark) -> (Vec<Transaction>, Mark) {
        let received = &mut *self.received;
        received.mark = to;
        if let Some(mut unfinished) = received.unfinished.take() {
            if fresh.first().is_some_and(|first| first.position == unfinished.position) {
                unfinished.changes.append(&mut fresh.remove(0).changes);
            }
            fresh.insert(0, unfinished);
        }
        let limit = self.replica.config.chunk_bytes * GATHERED_CHUNKS;
        // A part with a catalog is never held back. The mark moves to just before its transaction, and that
        // position may already be in the incarnation that the catalog begins.
        received.unfinished = fresh.pop_if(|last| {
            last.position > to.frontier()
                && last.catalog.is_none()
                && last.changes.iter().map(Change::bytes).sum::<usize>() < limit
        });
        let mark = if received.unfinished.is_some() { Mark::whole(to.frontier()) } else { to };
        (fresh, mark.max(self.replica.coverage().mark))
    }

    fn release_undone_rows(&mut self) -> Result<(), DiskError> {
        self.received.unconfirmed = None;
        self.release(|_| !planted!("undone-rows-kept"))
    }

    fn change_catalog(&mut self, catalog: Arc<Catalog>, at: Position) -> Result<(), DiskError> {
        let (replica, before) = (self.replica, self.replica.coverage().catalog.clone());
        let mut tables = before.tables.iter();
        if tables.any(|(id, old)| catalog.tables.get(id).is_some_and(|new| !new.has_same_columns(old))) {
            let mut migrated_at = replica.migrated_at.lock();
            *migrated_at = at.max(*migrated_at);
        }
        let start_of = |id| catalog.arrangements.get(id).map(|(_, start)| start);
        if before.arrangements.iter().any(|(id, (_, start))| start_of(id) != Some(start)) {
            *replica.dropped_at.lock() = at;
        }
        // After a crash the rows were ahead of the history, and a restore has since undone what they had seen.
        if !catalog.lineage.includes(before.lineage.current(), replica.rows_ready_at().position) {
            self.release_undone_rows()?;
            (*replica.rows_ready_at.lock(), *replica.migrated_at.lock()) = (replica.coverage().mark, at);
            *replica.dropped_at.lock() = at;
        }
        let has_changed =
            |id: &&ArrangementId| RowsVersion::of(&before, **id) != RowsVersion::of(&catalog, **id);
        let outdated: BTreeSet<_> = before.arrangements.keys().filter(has_changed).collect();
        let is_restored = catalog.lineage.current() != before.lineage.current();
        replica.directories.forget(|id| is_restored || outdated.contains(id));
        if !outdated.is_empty() {
            self.release(|group| outdated.contains(&group.arrangement))?;
        }
        self.update_coverage(|coverage| coverage.catalog = catalog);
        Ok(())
    }

    /// A row can have thousands of groups, so what a transaction adds can be far larger than the transaction. It is
    /// therefore written in parts, which are in the history's order so that they continue one segment.
    fn take(
        &mut self,
        coverage: &Coverage,
        transaction: Transaction,
        pending: &mut PendingWrites,
        mark: Mark,
    ) -> Result<(), DiskError> {
        let Transaction { position, xid, changes, .. } = transaction;
        self.replica.directories.add(&changes);
        let records = changes.into_iter().map(|change| ChangeRecord { position, xid, change });
        let mut records = SmallVec::<[_; 4]>::from_iter(records.map(|it| (it.order(&coverage.catalog), it)));
        records.sort_by(|one, other| one.0.cmp(&other.0));
        for (order, record) in records {
            self.route(coverage, order, record, pending);
            if pending.bytes > self.replica.config.chunk_bytes * GATHERED_CHUNKS {
                self.write(std::mem::take(pending), mark)?;
            }
        }
        Ok(())
    }

    /// Finds the change's groups that are in this node's shards.
    fn route(
        &self,
        coverage: &Coverage,
        order: RecordOrder,
        record: ChangeRecord,
        pending: &mut PendingWrites,
    ) {
        let mut groups = SmallVec::new();
        each_group(&coverage.catalog, &record.change, |group, rows| {
            let hash = group_hash(&group);
            if coverage.range(Shard::of_hash(hash)).is_some() {
                groups.push(IndexedGroup { hash, is_resident: false });
                pending.bytes += size_of::<Group>() + group.key.encoded().len();
                pending.placements.push((group, pending.records.len(), rows.map(|row| row.is_some())));
            }
        });
        if !groups.is_empty() {
            pending.bytes += size_of_val(&groups[..]);
            pending.records.push(IndexedRecord { record, order, groups });
        }
    }

    /// Appends the records to the history, and then places their rows in the resident groups.
    fn write(&mut self, mut pending: PendingWrites, mark: Mark) -> Result<(), DiskError> {
        metrics::counter!("sharedview_store_changes_total").increment(pending.records.len() as u64);
        let (resident, coverage) = (&self.replica.resident, self.replica.coverage());
        // Nothing in this loop depends on an answer, so the lookups wait for memory together.
        let groups = pending.records.iter_mut().flat_map(|record| &mut record.groups);
        groups.for_each(|group| group.is_resident = resident.may_contain(group.hash));
        let mut groups = pending.records.iter().flat_map(|record| &record.groups);
        pending.placements.retain(|_| groups.next().is_some_and(|group| group.is_resident));
        self.replica.history.append(RecordOrigin::Log, coverage.kept(), &pending.records)?;
        let (mut writes, mut unstorable) = (RowWrites::default(), BTreeSet::new());
        for placements in pending.placements.chunk_by(|one, next| one.1 == next.1) {
            let IndexedRecord { record, order: (position, _, key), .. } = &pending.records[placements[0].1];
            if check_length(key).is_err() {
                unstorable.extend(placements.iter().map(|(group, ..)| group));
                continue;
            }
            let Change { old, new, .. } = &record.change;
            let mut placer = new.as_ref().map(|row| Placer::new(&resident.shared, row));
            for (group, _, [has_old, has_new]) in placements {
                let by = || &coverage.catalog.arrangements[&group.arrangement].0.by;
                let sharer =
                    placer.as_mut().filter(|it| *has_new && it.may_share(by) && resident.contains(group));
                let shared = sharer.map(Placer::place).transpose()?;
                let rows = [old.as_ref().filter(|_| *has_old), new.as_ref().filter(|_| *has_new)];
                while !resident.replace_row(group, (rows, (*position, key)), shared.clone(), &mut writes)? {
                    self.write_rows(std::mem::take(&mut writes).batch, mark)?;
                    resident.write_back(group, true, |writes| self.write_rows(writes, mark))?;
                }
                if writes.bytes > self.replica.config.chunk_bytes * GATHERED_CHUNKS {
                    self.write_rows(std::mem::take(&mut writes).batch, mark)?;
                }
            }
        }
        self.write_rows(writes.batch, mark)?;
        if unstorable.is_empty() { Ok(()) } else { self.release(|group| unstorable.contains(group)) }
    }

    fn write_rows(&mut self, mut writes: WriteBatch, mark: Mark) -> Result<(), DiskError> {
        if writes.is_empty() {
            return Ok(());
        }
        let (mark, incarnation) =
            (mark.max(self.replica.rows_ready_at()), self.replica.source_history().incarnation);
        let last = self.received.unconfirmed.or(self.received.last);
        RowsMark { mark, incarnation, last }.add_to(&mut writes);
        self.replica.volume.write(writes)
    }
}
