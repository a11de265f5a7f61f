//! Makes one page of the answer to a read whose position has arrived.

use std::ops::ControlFlow;

use sv_model::{Catalog, Group, Key, Position};
use sv_ports::{Cursor, Item, Page, Read, Want};

use super::cached_rows::{KeyedRows, Versions};
use super::coverage::Footprint;
use super::filtering;
use super::old_rows::Origin;
use super::resident::{Location, stored_bytes};
use super::rollback::{EarlierRows, Rollback};
use super::space::RowRange;
use super::{Replica, ReplicaError};
use crate::history::HistoryQuery;

/// A page must fit in memory, whatever size is asked for.
pub(super) const MAX_PAGE_BYTES: usize = 16 << 20;
/// A read that may not be slow scans at most this many chunks of rows and of history.
pub(super) const QUICK_CHUNKS: usize = 4;
/// Groups are looked up this many at a time, so that a page does not pay for the groups beyond its end.
const GROUPS_AT_ONCE: usize = 256;

pub enum ReadOutcome {
    Page(Page),
    /// These groups must be filled first.
    Missing(Vec<Group>),
    /// The read needs a long roll-back, which the caller did not allow.
    Slow,
}

/// Why a reader stops before the last group.
enum Interruption {
    PageIsFull,
    /// The group at this index is not resident.
    NotResident(usize),
    Slow,
}

pub struct PageBuilder<'a> {
    replica: &'a Replica,
    read: &'a Read,
    /// The answer depends on the history after this position.
    after: Position,
    may_be_slow: bool,
    /// The replica's last migration when the page was begun.
    migrated_at: Position,
    page: Page,
    bytes: usize,
    limit_bytes: usize,
}

impl<'a> PageBuilder<'a> {
    pub fn new(replica: &'a Replica, read: &'a Read, may_be_slow: bool) -> PageBuilder<'a> {
        let after = match (&read.want, &read.after) {
            (&Want::Changes { after, .. }, Some(cursor)) => after.max(cursor.position.before()),
            (want, _) => want.span().0,
        };
        let limit_bytes = read.limit_bytes.min(MAX_PAGE_BYTES);
        let (migrated_at, page) = (*replica.migrated_at.lock(), Page::default());
        PageBuilder { replica, read, after, may_be_slow, migrated_at, page, bytes: 0, limit_bytes }
    }

    /// Whether memory alone shows that the answer is empty, as it does for most reads of changes.
    pub fn is_known_to_be_empty(&self) -> bool {
        let (history, groups) = (&self.replica.history, &self.read.groups);
        matches!(self.read.want, Want::Changes { .. })
            && self.replica.check_history(&Footprint::of(groups), self.after).is_ok()
            && !history.may_have_changed(groups, self.after).contains(&true)
            && self.after >= history.floor()
    }

    /// Whether it wants only a few rows, and memory has them all.
    pub fn is_in_memory(&self) -> bool {
        let (resident, mut bytes) = (&self.replica.resident, 0);
        let is_at_hand = |group: &Group| {
            resident.get(group).is_some_and(|location| {
                bytes += location.bytes as usize;
                location.bytes == 0 && location.changed_at <= self.after
                    || resident.cached(group, |cached| cached.reaches(self.after) && cached.is_in_memory())
                        == Some(true)
            })
        };
        matches!((&self.read.want, &self.read.filter), (Want::Rows { .. }, None))
            && self.read.groups.iter().all(is_at_hand)
            && bytes <= self.replica.config.chunk_bytes
    }

    /// The groups that must be filled before its first page of rows, if there are any and the history allows a fill.
    pub fn missing(&self) -> Option<Vec<Group>> {
        let (Read { groups, want, after, .. }, resident) = (self.read, &self.replica.resident);
        (after.is_none() && !matches!(want, Want::Changes { .. })).then_some(())?;
        let missing = Vec::from_iter(groups.iter().filter(|group| !resident.contains(group)).cloned());
        let may_fill = || self.replica.check_history(&Footprint::of(groups), self.after).is_ok();
        (!missing.is_empty() && may_fill()).then_some(missing)
    }

    pub fn run(mut self) -> Result<ReadOutcome, ReplicaError> {
        let (replica, read) = (self.replica, self.read);
        match read.want {
            Want::Changes { through, .. } => self.read_changes(through)?,
            Want::Rows { at } => match self.read_rows(at)? {
                ControlFlow::Break(Interruption::Slow) => return Ok(ReadOutcome::Slow),
                ControlFlow::Break(Interruption::NotResident(index)) => {
                    // All the later groups are filled too, so that the source gets one query and not one a page.
                    let rest = &read.groups[index..];
                    replica.check_history(&Footprint::of(rest), self.after)?;
                    let missing = rest.iter().filter(|group| !replica.resident.contains(group));
                    return Ok(ReadOutcome::Missing(missing.cloned().collect()));
                }
                _ => replica.check_migrations(read)?,
            },
            Want::Ordered { .. } => unreachable!("its page is not in the order of cursors"),
        }
        Ok(ReadOutcome::Page(self.page))
    }

    fn read_changes(&mut self, through: Position) -> Result<(), ReplicaError> {
        let (replica, after, cursor) = (self.replica, self.after, self.read.after.as_ref());
        let (first, groups) = self.read.remaining_groups();
        let footprint = Footprint::of(groups);
        let catalog = &replica.check_history(&footprint, after)?.catalog;
        let mut scanned_bytes = 0;
        for change in replica.history.changes(HistoryQuery { catalog, groups, after, through, cursor }) {
            let (mut item, primary_key) = change?;
            scanned_bytes += bytes_of(&item);
            if scanned_bytes > MAX_PAGE_BYTES {
                self.limit_bytes = 0;
            }
            if filtering::is_narrowed_at_once(self.read) {
                filtering::narrow(self.read, &mut item);
            }
            if self.push(Item { group: item.group + first as u32, ..item }, primary_key).is_break() {
                break;
            }
        }
        Ok(replica.check_history(&footprint, after).map(drop)?)
    }

    fn read_rows(&mut self, at: Position) -> Result<ControlFlow<Interruption>, ReplicaError> {
        let (first, groups) = self.read.remaining_groups();
        for (first, groups) in (first..).step_by(GROUPS_AT_ONCE).zip(groups.chunks(GROUPS_AT_ONCE)) {
            let footprint = Footprint::of(groups);
            let coverage = self.replica.check_history(&footprint, self.after)?;
            let flow = self.read_groups(&coverage.catalog, at, first, groups)?;
            self.replica.check_history(&footprint, self.after)?;
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// `first` is the index of the first of the groups in the read.
    fn read_groups(
        &mut self,
        catalog: &Catalog,
        at: Position,
        first: usize,
        groups: &[Group],
    ) -> Result<ControlFlow<Interruption>, ReplicaError> {
        let locations: Option<Vec<_>> =
            groups.iter().map(|group| self.replica.resident.read(group)).collect();
        let Some(locations) = locations else {
            return Ok(ControlFlow::Break(Interruption::NotResident(first)));
        };
        // A group that has no rows now, and then turns out to have had no changes, had no rows at `at` either.
        let may_have_changed = self.replica.history.may_have_changed(groups, self.after);
        for (index, (location, may_have_changed)) in
            (first..).zip(locations.into_iter().zip(may_have_changed))
        {
            if location.bytes > 0 || may_have_changed && location.changed_at > at {
                let flow = self.read_group(catalog, at, index, location)?;
                if flow.is_break() {
                    return Ok(flow);
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn read_group(
        &mut self,
        catalog: &Catalog,
        at: Position,
        index: usize,
        location: Location,
    ) -> Result<ControlFlow<Interruption>, ReplicaError> {
        let group = &self.read.groups[index];
        let cursor =
            self.read.after.as_ref().filter(|cursor| (cursor.position, &cursor.group) == (at, group));
        let from = cursor.map(|cursor| cursor.primary_key.clone()).unwrap_or_default();
        let (rows, end) = match self.rows_at(catalog, at, (index, location), &from)? {
            ControlFlow::Continue(range) => range,
            ControlFlow::Break(why) => return Ok(ControlFlow::Break(why)),
        };
        for (key, row) in rows.into_iter().skip_while(|(key, _)| *key <= from) {
            let item = Item { position: at, group: index as u32, xid: 0, old: None, new: Some(row) };
            if self.push(item, key).is_break() {
                return Ok(ControlFlow::Break(Interruption::PageIsFull));
            }
        }
        Ok(end.map_or(ControlFlow::Continue(()), |end| self.end_page(at, index, end)))
    }

    /// The rows of one of the groups after the primary key `from`, and perhaps earlier ones. If they stop short of the
    /// group's end, the last key that they cover comes with them.
    fn rows_at(
        &self,
        catalog: &Catalog,
        at: Position,
        (index, location): (usize, Location),
        from: &Key,
    ) -> Result<ControlFlow<Interruption, (KeyedRows, Option<Key>)>, ReplicaError> {
        let (replica, group, limit) = (self.replica, &self.read.groups[index], self.limit_bytes - self.bytes);
        let cached = replica.resident.cached(group, Versions::clone);
        if let Some(cached) = cached.as_ref().filter(|cached| cached.reaches(at)) {
            return Ok(ControlFlow::Continue((cached.rows_at(at)?, None)));
        }
        let origin = Origin { space: location.space, at, migrated_at: self.migrated_at };
        if let Some(range) = replica.old_rows.lock().get(origin, from) {
            return Ok(ControlFlow::Continue(present(range)));
        }
        let mut range = match &cached {
            Some(cached) => {
                let rows = cached.rows_at(at)?.into_iter().filter(|(key, _)| key > from);
                RowRange { rows: rows.map(|(key, row)| (key, Some(row))).collect(), end: None }
            }
            None => RowRange::read(&*replica.volume, location.space, from, limit, &[])?,
        };
        // If the group was released meanwhile, the sweep may have deleted some of its rows.
        if replica.resident.get(group).is_none_or(|now| now.space != location.space) {
            return Ok(ControlFlow::Break(Interruption::NotResident(index)));
        }
        let rollback = Rollback { replica, catalog, group, at, may_be_slow: self.may_be_slow };
        let Some(EarlierRows { range: earlier, is_merged }) = rollback.earlier_rows(from, &range, limit)?
        else {
            return Ok(ControlFlow::Break(Interruption::Slow));
        };
        range.end = range.end.into_iter().chain(earlier.end).min();
        range.rows.extend(earlier.rows);
        if is_merged && *from == Key::default() {
            replica.check_history(&Footprint::of(std::slice::from_ref(group)), at)?;
            replica.old_rows.lock().keep(origin, &range, replica.config.chunk_bytes);
        }
        let (rows, end) = present(range);
        if cached.is_none() && end.is_none() && *from == Key::default() {
            replica.resident.offer(group, (location, at), &rows);
        }
        Ok(ControlFlow::Continue((rows, end)))
    }

    fn push(&mut self, item: Item, primary_key: Key) -> ControlFlow<Interruption> {
        self.bytes += bytes_of(&item);
        let (position, index) = (item.position, item.group as usize);
        self.page.items.push(item);
        if self.bytes <= self.limit_bytes {
            ControlFlow::Continue(())
        } else {
            self.end_page(position, index, primary_key)
        }
    }

    fn end_page(&mut self, position: Position, index: usize, primary_key: Key) -> ControlFlow<Interruption> {
        self.page.more = Some(Cursor { position, group: self.read.groups[index].clone(), primary_key });
        ControlFlow::Break(Interruption::PageIsFull)
    }
}

fn bytes_of(item: &Item) -> usize {
    (stored_bytes(item.old.as_ref()) + stored_bytes(item.new.as_ref())) as usize
}

fn present(RowRange { rows, end }: RowRange) -> (KeyedRows, Option<Key>) {
    let covered = rows.into_iter().take_while(|(key, _)| end.as_ref().is_none_or(|end| key <= end));
    (covered.filter_map(|(key, row)| Some((key, row?))).collect(), end)
}
