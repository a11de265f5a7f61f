//! Makes groups resident from rows that were read from the source or from a peer.
//!
//! The rows are stored as they arrive. They reflect every transaction up to some position, and any number of later
//! ones. So the history since that position is then written over them. Each row that it touches ends with its
//! latest value, and the other rows were right already.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use sv_model::{Arrangement, ArrangementId, Group, Item, Position, Row, Table, planted};
use sv_ports::{Outage, Priority, StoreError};

use super::cached_rows::CachedRows;
use super::coverage::Footprint;
use super::resident::{Location, stored_bytes};
use super::shared::{Placer, References};
use super::space::{Space, SpaceLease, check_length, row_key, row_value};
use super::writer::RowsVersion;
use super::{Replica, ReplicaError};
use crate::disk::ChunkedWrites;
use crate::history::HistoryQuery;

/// The history is written over the rows this often while the log goes on, before the log is stopped for the rest.
const OVERLAY_PASSES: usize = 3;
/// The log's own writes wait behind each of a fill's, so those are kept small.
const WRITE_BYTES: usize = 64 << 10;
/// The log is stopped while this many groups at most become resident.
const GROUPS_AT_ONCE: usize = 1024;

pub struct Intake {
    pub priority: Priority,
    pub arrangement: Arrangement,
    /// In ascending order. The other lists and the spaces are in the same order.
    pub groups: Vec<Group>,
    /// See [`Location::bytes`].
    sizes: Vec<u64>,
    /// What each group has added to the disk, which is less than its size if it shares rows.
    added_bytes: Vec<u64>,
    references: Vec<References>,
    cached: Vec<Option<Box<CachedRows>>>,
    /// The group that was last given a row.
    last: usize,
    /// What the groups that have not been refused have added. The parts of one fill share it.
    pub accepted_bytes: Arc<AtomicU64>,
    /// The size of the rows that have come for each group, whether or not they are kept.
    pub read_bytes: Arc<[AtomicU64]>,
    refusals: Vec<Option<StoreError>>,
    refused_count: usize,
    first_space: Space,
    /// The spaces of the groups that are not resident yet.
    lease: SpaceLease,
    id: ArrangementId,
    table: Arc<Table>,
    pub version: RowsVersion,
}

impl Intake {
    pub fn begin(
        replica: &Replica,
        (id, priority): (ArrangementId, Priority),
        groups: Vec<Group>,
    ) -> Result<Intake, StoreError> {
        assert!(groups.is_sorted_by(|one, next| one < next), "a fill's groups are ascending and distinct");
        assert!(groups.iter().all(|group| group.arrangement == id), "a fill is of one arrangement");
        let catalog = &replica.coverage().catalog;
        let version = RowsVersion::of(catalog, id).ok_or(Outage::Stale)?;
        let (arrangement, lease) =
            (catalog.arrangements[&id].0.clone(), replica.resident.spaces.lease(groups.len()));
        Ok(Intake {
            priority,
            table: catalog.tables[&arrangement.table].clone(),
            sizes: vec![0; groups.len()],
            added_bytes: vec![0; groups.len()],
            references: groups.iter().map(|_| References::default()).collect(),
            cached: groups.iter().map(|_| None).collect(),
            last: 0,
            accepted_bytes: Arc::default(),
            read_bytes: groups.iter().map(|_| AtomicU64::new(0)).collect(),
            refusals: vec![None; groups.len()],
            refused_count: 0,
            first_space: lease.spaces.start,
            arrangement,
            groups,
            lease,
            id,
            version,
        })
    }

    /// Whether every group has been refused, so that no more rows are of any use.
    pub fn is_refused(&self) -> bool {
        self.refused_count == self.groups.len()
    }

    pub fn refusals(&self) -> impl Iterator<Item = (Group, StoreError)> {
        let refusals = self.groups.iter().zip(&self.refusals);
        refusals.filter_map(|(group, refusal)| refusal.clone().map(|why| (group.clone(), why)))
    }

    fn refuse(&mut self, group: usize, why: StoreError) {
        self.refusals[group] = Some(why);
        self.refused_count += 1;
        self.accepted_bytes.fetch_sub(self.added_bytes[group], Relaxed);
        (self.references[group], self.cached[group]) = Default::default();
    }

    fn groups_of(&self, row: &Row) -> SmallVec<[usize; 1]> {
        let keys = self.arrangement.by.keys(row).into_iter();
        keys.filter_map(|key| self.groups.binary_search_by(|group| group.key.cmp(&key)).ok()).collect()
    }

    /// Gives the group the row, or without a placer deletes it there. Returns what that adds to the resident bytes.
    fn put(
        &mut self,
        replica: &Replica,
        (group, row): (usize, &Row),
        placer: Option<&mut Placer>,
        writes: &mut ChunkedWrites,
    ) -> Result<u64, ReplicaError> {
        if self.refusals[group].is_some() {
            return Ok(0);
        }
        let (space, primary_key) = (self.first_space + group as u64, self.table.primary_key_of(row));
        let Ok(()) = check_length(&primary_key).map_err(|why| self.refuse(group, why)) else { return Ok(0) };
        let last = std::mem::replace(&mut self.last, group);
        self.cached[last].iter_mut().filter(|_| last != group).try_for_each(|cached| cached.pause_fill())?;
        let (new, cached) = (placer.is_some().then_some(row), &mut self.cached[group]);
        if self.sizes[group] == 0 && replica.resident.cache.admits(0) {
            *cached = Some(CachedRows::new(&replica.resident.cache, &[], Position(0)));
        }
        self.sizes[group] = self.sizes[group].max(1);
        let shared =
            placer.filter(|it| it.may_share(|| &self.arrangement.by)).map(Placer::place).transpose()?;
        if let Some(left) = cached.take_if(|cached| shared.is_some() || !cached.has_room_for(new)) {
            let unwritten = left.unwritten_from.map(|from| left.versions.changed_from(from)).transpose()?;
            for (key, row) in unwritten.into_iter().flatten() {
                writes.push(row_key(space, &key)?, row.as_ref().map(row_value))?;
            }
        }
        let (value, shared, added_bytes) =
            shared.map_or((None, None, stored_bytes(new)), |it| (Some(it.value), it.shared, it.added_bytes));
        self.references[group].replace(&primary_key, shared);
        if cached.as_mut().map_or(Ok(true), |cached| cached.put(Position(0), &primary_key, new))? {
            writes.push(row_key(space, &primary_key)?, value.or_else(|| new.map(row_value)))?;
        }
        Ok(added_bytes)
    }

    /// Takes rows from the source, which sends each once, however many of the groups it is in.
    pub fn take_rows(&mut self, replica: &Replica, rows: &[Row]) -> Result<(), ReplicaError> {
        let mut writes = ChunkedWrites::new(&*replica.volume, WRITE_BYTES);
        for row in rows {
            let groups = self.groups_of(row);
            groups
                .iter()
                .for_each(|group| _ = self.read_bytes[*group].fetch_add(stored_bytes(Some(row)), Relaxed));
            self.take(replica, row, &groups, &mut writes)?;
        }
        Ok(writes.flush()?)
    }

    /// Takes a page from a peer, which has a row once for each of its groups.
    pub fn take_items(&mut self, replica: &Replica, items: &[Item]) -> Result<(), ReplicaError> {
        let mut writes = ChunkedWrites::new(&*replica.volume, WRITE_BYTES);
        for (row, index) in items.iter().filter_map(|item| Some((item.new.as_ref()?, item.group as usize))) {
            if self.groups.get(index).is_some_and(|group| self.arrangement.by.has_key(row, &group.key)) {
                self.take(replica, row, &[index], &mut writes)?;
            }
        }
        Ok(writes.flush()?)
    }

    fn take(
        &mut self,
        replica: &Replica,
        row: &Row,
        groups: &[usize],
        writes: &mut ChunkedWrites,
    ) -> Result<(), ReplicaError> {
        let limit = replica.config.max_group_bytes.min(replica.config.max_resident_bytes);
        let mut placer = Placer::new(&replica.resident.shared, row);
        for &group in groups {
            let size = self.sizes[group] + stored_bytes(Some(row));
            let added_bytes = self.put(replica, (group, row), Some(&mut placer), writes)?;
            self.sizes[group] = size.max(1);
            self.added_bytes[group] += added_bytes;
            self.accepted_bytes.fetch_add(added_bytes, Relaxed);
            if self.sizes[group] > limit && self.refusals[group].is_none() {
                let why = format!(
                    "this would read over {limit} bytes of {} at once: narrow the query with an equality \
                     on a selective column, or raise the store's limit on the size of a group",
                    self.table.name
                );
                self.refuse(group, StoreError::Invalid(why));
            }
        }
        if self.accepted_bytes.load(Relaxed) > replica.config.max_resident_bytes {
            let why = "this needs more rows than the store can hold: narrow the query, or raise the store's \
                       limit on resident rows";
            return Err(StoreError::Invalid(why.into()).into());
        }
        Ok(())
    }

    /// Makes the groups resident, except those that were refused. The rows must reflect every transaction up to
    /// `visible_through`, and none that the replica has not applied.
    pub fn finish(&mut self, replica: &Replica, visible_through: Position) -> Result<(), ReplicaError> {
        for first in (0..self.groups.len()).step_by(GROUPS_AT_ONCE) {
            self.finish_groups(
                replica,
                first..self.groups.len().min(first + GROUPS_AT_ONCE),
                visible_through,
            )?;
        }
        Ok(())
    }

    fn finish_groups(
        &mut self,
        replica: &Replica,
        indexes: Range<usize>,
        visible_through: Position,
    ) -> Result<(), ReplicaError> {
        let groups = self.groups[indexes.clone()].to_vec();
        self.cached[indexes.clone()].iter_mut().flatten().try_for_each(|cached| cached.fold(0))?;
        let mut after = visible_through;
        if planted!("overlay-skipped") {
            after = after.max(replica.coverage().mark.frontier());
        }
        for _ in 0..OVERLAY_PASSES {
            let through = replica.coverage().mark.frontier();
            if after < through {
                self.overlay(replica, indexes.start, &groups, after..through)?;
                after = through;
            }
        }
        let mut writer = replica.writer();
        self.overlay(replica, indexes.start, &groups, after..Position(u64::MAX))?;
        let version = RowsVersion::of(&replica.coverage().catalog, self.id);
        if version.is_none_or(|version| version != self.version || visible_through < version.rewritten_at) {
            return Err(StoreError::from(Outage::Stale).into());
        }
        self.lease.spaces.start = self.first_space + indexes.end as u64;
        let changed_at = replica.coverage().mark.max(replica.rows_ready_at()).position;
        let mut accepted = Vec::with_capacity(groups.len());
        for (index, group) in indexes.zip(groups) {
            let location =
                Location { space: self.first_space + index as u64, bytes: self.sizes[index], changed_at };
            if self.refusals[index].is_none() && !replica.resident.contains(&group) {
                let mut cached = self.cached[index].take();
                cached.iter_mut().for_each(|cached| cached.begin_at(changed_at));
                accepted.push((group, location, std::mem::take(&mut self.references[index]), cached));
            } else if location.bytes > 0 {
                replica.resident.spaces.discard(location.space..location.space + 1);
            }
        }
        Ok(writer.make_resident(accepted)?)
    }

    /// Applies the changes after the start of `span` and through its end. `first` is the index of the first group.
    fn overlay(
        &mut self,
        replica: &Replica,
        first: usize,
        groups: &[Group],
        span: Range<Position>,
    ) -> Result<(), ReplicaError> {
        let (after, through, footprint) = (span.start, span.end, Footprint::of(groups));
        let check = || replica.check_history(&footprint, after).map_err(|_| StoreError::from(Outage::Stale));
        let query = HistoryQuery { catalog: &check()?.catalog, groups, after, through, cursor: None };
        let mut writes = ChunkedWrites::new(&*replica.volume, WRITE_BYTES);
        for change in replica.history.changes(query) {
            let (item, _) = change?;
            let group = first + item.group as usize;
            let inside =
                item.new.as_ref().filter(|row| self.arrangement.by.has_key(row, &self.groups[group].key));
            if let Some(row) = inside.or(item.old.as_ref()) {
                let mut placer = inside.map(|row| Placer::new(&replica.resident.shared, row));
                self.put(replica, (group, row), placer.as_mut(), &mut writes)?;
            }
        }
        writes.flush()?;
        Ok(check().map(drop)?)
    }
}
